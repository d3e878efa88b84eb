"""A range that is frozen when one of its two shards is lost thaws once that shard is back, or is given up."""

import asyncio

import pytest

from efface.api import schemas as s
from efface.shard.calls import LogReached, TakeRecords
from tests.simulation.plain import record
from tests.simulation.scripted import reach, simulated, within
from tests.simulation.spreading.test_given_up_moves import NAMES, SHAPE, first_whole_search, give_up


@pytest.mark.parametrize("returns", [True, False])
@pytest.mark.parametrize("lost", [0, 1], ids=["source", "target"])
@pytest.mark.parametrize("after_s", [0, 3.005], ids=["before the copy", "as it arrives"])
@simulated(**SHAPE)
async def test_a_frozen_range_moves_once_its_lost_shard_is_back_or_given_up(shop, after_s, lost, returns):
    world = shop.world
    await shop.store(*(record(name, "canary") for name in NAMES))
    await shop.snapshot()
    world.wires.taps.append(lambda _, __, call: 3.0 if isinstance(call, TakeRecords) and call.items else None)
    await shop.ask("put_tenant", s.TenantSettings(2))
    await reach("a range to freeze", lambda: world.etcd.state.tenants[world.digests.tenant(shop.name)].move, 0.001)
    await asyncio.sleep(after_s)
    machines = [world.machines[name] for name in shop.shards[lost].members]
    if returns:
        for machine in machines:
            machine.kill(power=True)
        await asyncio.sleep(30)
        for machine in machines:
            machine.start()
    else:
        shop.lose(*(machine.config.me.name for machine in machines))
        await give_up(shop, lost)
    assert await within(120, lambda: not world.etcd.state.spreading)
    assert await first_whole_search(shop) == NAMES
    assert await within(60, lambda: shop.is_stored(*(record(name, "later") for name in NAMES)))
    assert await shop.found("later") == NAMES


@simulated(shards=2)
async def test_records_that_move_during_their_erasure_stay_erased_after_a_restore(shop):
    world = shop.world
    await shop.store(record("other", "text"))
    snapshot = await shop.snapshot()
    await shop.store(*(record(name, "canary", who="ada") for name in NAMES))
    tenant = world.etcd.state.tenants[world.digests.tenant(shop.name)]

    def let_the_target_log_first_and_the_source_last(_, __, call):
        if isinstance(call, LogReached) and call.through and call.shard == tenant.shards[0]:
            return 8.0
        return 3.0 if isinstance(call, TakeRecords) and call.items else None

    world.wires.taps.append(let_the_target_log_first_and_the_source_last)
    await shop.ask("put_tenant", s.TenantSettings(2))
    await reach("a range to freeze", lambda: world.etcd.state.tenants[world.digests.tenant(shop.name)].move, 0.001)
    await shop.certificate(await shop.erase("ada"))
    world.wires.taps.clear()
    await shop.restore(snapshot)
    await shop.settle()
    again = await shop.ask("write_records", s.WriteRecords([record(name, "canary", who="bob") for name in NAMES]))
    assert {result.status for result in again.results} == {"erased"}
