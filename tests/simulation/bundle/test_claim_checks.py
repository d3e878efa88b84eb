"""The look for a restore's claim before a read: a peek at a local bundle, and two patient tries at any other."""

import asyncio
import itertools

import pytest

from efface.api import schemas as s
from efface.base.errors import Unavailable
from efface.base.tasks import attempt
from efface.bundle.stores.objects import ArchiveError
from efface.bundle.succession import HEARTBEAT_S
from efface.gate.claim_checks import CLAIM_CHECK_S
from tests.set_up import need
from tests.simulation import archive_faults
from tests.simulation.bundle.test_stopped_machines import (
    prepare_a_restore,
    resume_after_a_restore,
    stand_still_through_a_restore,
)
from tests.simulation.bundling import bundle_away
from tests.simulation.loop import current
from tests.simulation.mirror_faults import place_away
from tests.simulation.plain import record
from tests.simulation.scripted import reach, simulated

ELSEWHERE = "/elsewhere"


def count_looks(shop):
    """The reads of the bundle by serving processes, from now on."""
    get, looks = shop.bundle.get, []

    def counted(name):
        looks.extend([name] * ("/serve/" in current().name))
        return get(name)

    shop.bundle.get = counted
    return looks


async def answers_late(_):
    await asyncio.sleep(0.9 * CLAIM_CHECK_S)


async def fails_at_first(tried):
    if not tried:
        raise ArchiveError("the connection was reset")


async def hangs_at_first(tried):
    await (answers_late(tried) if tried else asyncio.Future())


@pytest.mark.parametrize("trouble", [answers_late, fails_at_first, hangs_at_first])
def test_a_replaced_machine_whose_clocks_stood_still_serves_nobody_erased_though_it_must_reconnect(trouble):
    @simulated(nodes=1, bundle_lease_s=10.0)
    async def run(shop):
        old = await resume_after_a_restore(shop)
        store, tries = shop.bundle.copy(), itertools.count()
        get = store.get

        async def troubled(name):
            await (trouble(next(tries)) if "/serve/" in current().name else asyncio.Future())
            return await get(name)

        store.get = troubled
        old.world.machines["n1"].mounts[old.world.config.settings.bundle_path] = store
        with pytest.raises(Unavailable, match="replaced this cluster"):
            await old.once("get_record", id="a")

    run()


@simulated(nodes=1, bundle_lease_s=10.0, local_bundle=True)
async def test_a_peek_at_a_local_bundle_meets_the_claim(shop):
    old = await resume_after_a_restore(shop)
    for _ in range(20):
        assert not await attempt(old.once("get_record", id="a"))


@pytest.mark.parametrize(("is_local", "reads"), [(True, 0), (False, 20)])
def test_only_a_remote_bundle_is_read_for_each_request(is_local, reads):
    @simulated(local_bundle=is_local)
    async def run(shop):
        await shop.store(record("a", "text"))
        looks = count_looks(shop)
        for _ in range(20):
            assert await shop.once("get_record", id="a")
            await asyncio.sleep(0.5)
        assert len(looks) == reads

    run()


@simulated(nodes=1, bundle_lease_s=10.0)
async def test_an_outage_that_ended_before_the_machine_stood_still_spares_no_request_its_look(shop):
    await shop.store(record("c", "text"))
    taken = await prepare_a_restore(shop)
    with bundle_away(shop.world):
        assert await shop.once("get_record", id="c")
    await asyncio.sleep(3 * HEARTBEAT_S)  # No request needs a look meanwhile, as when all bear a known value.
    old = await stand_still_through_a_restore(shop, taken)
    assert not await attempt(old.once("get_record", id="a"))


@pytest.mark.parametrize("how", ["failing", "hanging"])
@pytest.mark.parametrize("returns", [False, True])
def test_a_thawed_machine_with_no_bundle_serves_only_until_that_is_back_or_its_lease_ends(how, returns):
    @simulated(nodes=1, bundle_lease_s=20.0)
    async def run(shop):
        old = await resume_after_a_restore(shop)
        with place_away(old.world, old.bundle.place, how=how):
            await asyncio.sleep(1)
            await attempt(old.once("get_record", id="b"))
            if not returns:
                await asyncio.sleep(19)
                assert not await attempt(old.once("get_record", id="a"))
        await asyncio.sleep(2 * HEARTBEAT_S)
        assert not await attempt(old.once("get_record", id="a"))

    run()


async def resume_after_a_restore_and_a_move(shop):
    async def move():
        moved = await archive_faults.move_to(shop.world, s.Places(bundle_path=ELSEWHERE))
        need(moved.state == "done", f"a move, which is {moved}")

    return await stand_still_through_a_restore(shop, await prepare_a_restore(shop), move)


@pytest.mark.parametrize("is_local", [False, True])
def test_a_claim_counts_though_the_bundle_has_since_moved_out_of_the_old_machines_reach(is_local):
    @simulated(nodes=1, bundle_lease_s=60.0, local_bundle=is_local)
    async def run(shop):
        old = await resume_after_a_restore_and_a_move(shop)
        with place_away(old.world, ELSEWHERE):
            for _ in range(20):
                assert not await attempt(old.once("get_record", id="a"))
                await asyncio.sleep(1)

    run()


@pytest.mark.parametrize("how", ["failing", "hanging"])
@pytest.mark.parametrize("mirrors", ["/mirror", "/mirror,s3://bucket/second"])
def test_a_thawed_machine_with_no_bundle_meets_the_claim_in_a_mirror(mirrors, how):
    @simulated(nodes=1, bundle_lease_s=20.0, bundle_mirrors=mirrors)
    async def run(shop):
        await reach("the mirrors to join", lambda: shop.world.etcd.state.bundle.mirrors.written)
        await asyncio.sleep(10)
        old = await resume_after_a_restore(shop)
        with place_away(old.world, old.bundle.place, how=how):
            assert not await attempt(old.once("get_record", id="a"))

    run()
