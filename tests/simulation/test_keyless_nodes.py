"""Nodes whose data keys were dealt after the backup from which a cluster starts."""

import asyncio

from efface.cluster.control.refills import is_emptied
from efface.cluster.etcd.calls import Standing
from tests.simulation.bundling import Backup
from tests.simulation.plain import record
from tests.simulation.scripted import reach, simulated, within
from tests.simulation.test_bystanders import trust_old_folders


@simulated(shards=6, evict_after_s=20.0)
async def test_a_shard_that_is_given_up_waits_for_no_node_whose_key_is_beyond_recall(shop):
    tenants = [shop.other(f"t{number}") for number in range(6)]
    for tenant in tenants:
        await tenant.store(record("r", "text"))
    await shop.snapshot()
    backup = Backup(shop.world)
    for _ in range(2):
        (await shop.admit()).start()
        await shop.settle()
    await reach("two shards to move", lambda: sum({"n4", "n5"} < set(one.holders) for one in shards(shop)) == 2)
    await shop.settle()
    await shop.erase("nobody")  # so that the bundle has the moves
    trust_old_folders(shop, backup)
    late = [shop.world.machines[name] for name in ("n3", "n4", "n5")]
    for machine in late:  # the others run by then, so these are not trusted
        machine.kill()
        machine.standing, machine.disk_is_current = Standing(), False
    await asyncio.sleep(1)
    for machine in late:
        machine.start()
    await reach("two shards to be lost", lambda: len(lost(shop)) == 2)
    await asyncio.sleep(5)
    for number in lost(shop):
        await shop.ask("give_up_shard", id=str(number))
    assert await within(120, lambda: not shop.world.etcd.state.snapshots.refills)
    for tenant in tenants:
        assert await tenant.found("text") == ["r"]
        await tenant.certificate(await tenant.erase("of r"))
    await shop.settle()


def shards(shop):
    return shop.world.etcd.state.shards


def lost(shop):
    return [number for number in range(len(shards(shop))) if is_emptied(shop.world.etcd.state, number)]
