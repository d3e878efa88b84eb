"""A lost shard holds up no tenant that has nothing on it."""

import asyncio

from efface.api import schemas as s
from efface.base.tasks import insist
from efface.cluster.keys.replica_keys import FOLDER
from tests.set_up import need
from tests.simulation.archive import words_in_snapshots
from tests.simulation.plain import record
from tests.simulation.restores import test_lost_shards as lost
from tests.simulation.scripted import simulated, waiting_for_operator
from tests.simulation.spreading.test_given_up_moves import NAMES, WORDS, held_by


@simulated(nodes=9, shards=3, evict_after_s=5.0)
async def test_a_lost_shard_holds_up_no_other_tenant_though_a_snapshot_is_older_than_a_move_to_it(shop):
    world = shop.world
    others = await lost.a_tenant_on_each_shard(world)
    for number in range(40):
        await lost.put(world, "big", f"r{number}", f"p{number}")
    await lost.snapshot(world)
    await world.ask("put_tenant", "big", s.TenantSettings(2))
    await world.until(lambda: world.etcd.state.spreading, 60)
    first, second = world.etcd.state.tenants[world.digests.tenant("big")].shards
    need(not set(world.etcd.state.shards[first].holders) & set(world.etcd.state.shards[second].holders), "shards apart")
    lost.switch_off(world, world.etcd.state.shards[second].holders)
    await lost.erase(world, "big", "p0")
    erasure = await lost.erase(world, others[first], "ann")
    await asyncio.sleep(90)
    status = await insist(lambda: world.ask("get_erasure", id=erasure))
    assert status.state == "complete", status.waiting_on


@waiting_for_operator()
@simulated(nodes=9, shards=3, evict_after_s=5.0)
async def test_the_old_row_of_a_record_that_gained_its_subject_on_the_lost_shard_is_purged(shop):
    await shop.store(*(record(name, WORDS[name]) for name in NAMES))
    await shop.snapshot()
    await shop.spread(3)
    gained, kept, *_ = held_by(shop, 2)
    await shop.store(record(gained, "text", who="ann"))
    lost.switch_off(shop.world, holders := shop.shards[2].holders)
    erasure = await shop.erase("ann")
    assert (await shop.status_after(60, erasure)).state != "complete"
    words = await words_in_snapshots(shop.world, unshown=True, with_write_backups=False)  # those wait for their shard
    assert WORDS[gained] not in words and WORDS[kept] in words
    for machine in map(shop.world.machines.get, holders):
        machine.holds = 0
        machine.start()
    assert ("snapshots", "verified") in await shop.outcomes(erasure)
    assert WORDS[gained] not in await words_in_snapshots(shop.world, unshown=True)


@simulated(nodes=9, shards=3)
async def test_a_shard_whose_replicas_came_back_empty_holds_up_no_other_tenant(shop):
    await shop.store(*(record(name, "text", who=name) for name in NAMES))
    await shop.snapshot()
    await shop.spread(2)
    for number in range(3):
        await (neighbour := shop.other(f"t{number}")).store(record("r", "text", who="ann"))
        if neighbour.shards[0] == shop.shards[0]:
            break
    need(neighbour.shards[0] == shop.shards[0], "a tenant on the first shard")
    for machine in map(shop.world.machines.get, shop.shards[1].holders):
        machine.kill(power=True)
        machine.disk.remove_tree(FOLDER)
        machine.start()
    await shop.erase(NAMES[0])
    assert (await neighbour.status_after(90, await neighbour.erase("ann"))).state == "complete"
