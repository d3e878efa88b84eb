"""`condense` and the nightly job take the records that move from a shard which is not done to one which is."""

import asyncio

import pytest

from efface.api import schemas as s
from efface.shard.calls import TakeRecords
from efface.shard.jobs import nightly
from efface.shard.jobs.calls import Condense
from efface.shard.spread import moving
from tests.set_up import need
from tests.simulation.plain import record
from tests.simulation.scripted import reach, simulated, within

NAMES = [f"r{number}" for number in range(60)]


async def fill(shop) -> int:
    """Returns the tenant's only shard."""
    await shop.store(*(record(name, "canary") for name in NAMES))
    return shop.world.etcd.state.tenants[shop.world.digests.tenant(shop.tenant)].shards[0]


async def each_gets_one_summary(shop) -> bool:
    async def has_one():
        hits = (await shop.ask("search", s.Search(text="canary", k=1000))).hits
        made = [await shop.ask("get_artifact", id=hit.artifact) for hit in hits if hit.artifact]
        return sorted(parent.record for each in made for parent in each.parents) == sorted(NAMES)

    return await within(30, has_one)


async def condense(shop, paged: bool) -> None:
    request = s.Condense("mine", paged)
    while cursor := (await shop.once("condense", request)).next:
        request.cursor = cursor


@pytest.mark.parametrize("paged", [False, True])
@pytest.mark.parametrize("spread_begins", ["before", "meanwhile"])
@simulated(shards=3, builtin_workers=True)
async def test_condense_takes_the_records_that_leave_a_shard_before_it_is_asked(shop, spread_begins, paged):
    source, asked = await fill(shop), set()

    def delay(_, __, call):
        if isinstance(call, Condense) and call.shard not in asked:
            asked.add(call.shard)
            return 4.0 if call.shard == source else None
        return 1.0 if isinstance(call, TakeRecords) and not asked else None

    shop.world.wires.taps.append(delay)
    if spread_begins == "before":
        await shop.ask("put_tenant", s.TenantSettings(3))
    condensing = asyncio.ensure_future(condense(shop, paged))
    await reach("the source to be asked", lambda: source in asked, 0.01)
    await shop.spread(3)
    need(not condensing.done(), "the records to move during the call")
    await condensing
    assert await each_gets_one_summary(shop)
    assert (await shop.ask("condense", s.Condense())).queued == 0


@simulated(shards=3, builtin_workers=True)
async def test_condense_does_not_wait_for_a_long_spread_to_end(shop, monkeypatch):
    monkeypatch.setattr(moving, "RANGE_CHUNKS", 1)
    await fill(shop)
    await shop.ask("put_tenant", s.TenantSettings(3))
    await condense(shop, paged=True)
    assert shop.world.etcd.state.spreading
    assert await each_gets_one_summary(shop)


@pytest.mark.parametrize("restarts", [False, True])
@simulated(nodes=1, shards=3, builtin_workers=True)
async def test_a_night_takes_the_records_that_move_during_it(shop, monkeypatch, restarts):
    await fill(shop)
    condense, has_its_turn, waiting = nightly.condense, asyncio.Event(), []

    async def after_other_tenants(*arguments):
        waiting.append(arguments)
        await has_its_turn.wait()
        return await condense(*arguments)

    monkeypatch.setattr(nightly, "condense", after_other_tenants)
    shop.world.machines["n1"].skew_ms += nightly.DAY_MS
    await reach("the night to begin", lambda: waiting)
    await asyncio.sleep(2 * nightly.CHECK_S)
    await shop.spread(3)
    if restarts:
        shop.world.machines["n1"].kill()
        shop.world.machines["n1"].start()
    has_its_turn.set()
    assert await each_gets_one_summary(shop)
    assert await within(30, lambda: not shop.world.etcd.state.arrivals)
