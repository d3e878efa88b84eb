"""`condense` takes the records that move from a shard which has yet to condense to one which has."""

import asyncio

import pytest

from efface.api import schemas as s
from efface.shard.calls import TakeRecords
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
