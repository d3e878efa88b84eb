"""`Efface-Recent` spares a request the look at the bundle, and shows a thawed machine's caller nobody erased."""

import asyncio
import secrets

import pytest

from efface.api import schemas as s
from efface.base.errors import Unavailable
from efface.base.tasks import attempt
from efface.bundle.succession import HEARTBEAT_S
from efface.cluster.bundling.leasing import LONG_LEASE_S
from efface.gate import recent
from tests.simulation.bundle.test_claim_checks import ELSEWHERE, count_looks, resume_after_a_restore_and_a_move
from tests.simulation.bundle.test_stopped_machines import resume_after_a_restore
from tests.simulation.loop import current
from tests.simulation.mirror_faults import place_away
from tests.simulation.plain import record
from tests.simulation.scripted import simulated

OLD, NEW = b"o" * 32, b"n" * 32
CANARY = s.Search(text="canary")


async def read_with(shop, header, times=1, pause_s=0.0):
    """Gets, plain searches and streamed ones."""
    shop.world.recent = lambda: header
    for _ in range(times):
        assert await shop.once("get_record", id="a")
        assert (await shop.once("search", CANARY)).hits
        await asyncio.sleep(pause_s)


async def settled(shop):
    await shop.store(record("a", "canary", who="ada"))
    await asyncio.sleep(3 * HEARTBEAT_S)  # until the bundle has the terms of the lease
    return count_looks(shop)


@simulated(nodes=1, workers=2)
async def test_a_nodes_processes_look_once_for_a_value_and_never_for_one_that_came_in_time(shop):
    looks = await settled(shop)
    await read_with(shop, OLD, 20)
    assert len(looks) == 1
    await read_with(shop, OLD + b", " + NEW, 10, HEARTBEAT_S / 2)
    await read_with(shop, NEW, 20)
    assert len(looks) == 1


@pytest.mark.parametrize(("lease_s", "header"), [(LONG_LEASE_S - 1, OLD), (900.0, b"short")])
def test_the_header_is_ignored_under_a_short_lease_or_if_it_is_malformed(lease_s, header):
    @simulated(nodes=1, bundle_lease_s=lease_s)
    async def run(shop):
        looks = await settled(shop)
        await read_with(shop, header, 10, 1.0)
        assert len(looks) == 20

    run()


@pytest.mark.parametrize("fails", [False, True])
def test_no_value_is_cleared_by_a_look_that_was_under_way_or_that_failed(fails):
    @simulated(nodes=1)
    async def run(shop):
        await settled(shop)
        ((_, service),), get = shop.world.machines["n1"].services.values(), shop.bundle.get
        began = asyncio.Event()

        async def slow(name):
            if "/serve/" not in current().name or fails:
                await asyncio.Future()
            began.set()
            stored = await get(name)
            await asyncio.sleep(0.5)
            return stored

        shop.bundle.get = slow
        await asyncio.sleep(0.1)
        shop.world.recent = lambda: OLD
        reading = shop.world.spawn(shop.once("get_record", id="a"))
        await (reading if fails else began.wait())
        assert not service.is_recent(NEW)
        assert await reading
        assert (service.is_recent(OLD), service.is_recent(NEW)) == (not fails, False)

    run()


@simulated(nodes=1)
async def test_a_flood_of_values_takes_bounded_memory_and_spoils_no_answer(shop):
    await settled(shop)
    ((_, service),) = shop.world.machines["n1"].services.values()
    values = service.freshness.recent
    for _ in range(6):
        await read_with(shop, OLD)
        for _ in range(2 * recent.PENDING):
            assert not service.is_recent(secrets.token_hex(16).encode())
            service.is_recent(b"%b,%b" % (OLD, secrets.token_hex(16).encode()))
        assert len(values.pending()) <= recent.PENDING + 1 and len(values._passing) <= recent.KNOWN_HEADERS
        await read_with(shop, b"")


@pytest.mark.parametrize("is_local", [False, True])
def test_a_thawed_machine_shows_nobody_erased_to_a_caller_whose_clock_ran_on(is_local):
    @simulated(nodes=1, apart=True, bundle_lease_s=LONG_LEASE_S, sends_recent=True, local_bundle=is_local)
    async def run(shop):
        looks = await settled(shop)
        for _ in range(3):
            assert (await shop.once("search", CANARY)).hits
        assert len(looks) <= (not is_local)
        old = await resume_after_a_restore(shop)
        asked = [old.once("get_record", id="a"), old.once("search", CANARY), old.once("search", CANARY)]
        assert await asyncio.gather(*map(attempt, asked)) == [None] * 3

    run()


@simulated(nodes=1, apart=True, bundle_lease_s=LONG_LEASE_S)
async def test_a_caller_that_stood_still_too_is_refused_from_the_next_periodic_look_on(shop):
    await settled(shop)
    await read_with(shop, OLD)
    old = await resume_after_a_restore(shop)
    await asyncio.sleep(HEARTBEAT_S + 0.1)
    with pytest.raises(Unavailable):
        await old.once("get_record", id="a")


@simulated(nodes=1, apart=True, bundle_lease_s=LONG_LEASE_S)
async def test_the_periodic_look_meets_a_claim_though_the_bundle_has_since_moved_out_of_reach(shop):
    await settled(shop)
    await read_with(shop, OLD)
    old = await resume_after_a_restore_and_a_move(shop)
    with place_away(old.world, ELSEWHERE):
        await asyncio.sleep(HEARTBEAT_S + 0.1)
        assert not await attempt(old.once("get_record", id="a"))
