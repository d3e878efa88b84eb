"""The data keys of nodes that come after an earlier release has trusted the others' old folders."""

import asyncio

from efface.api import schemas as s
from efface.cluster.control.reloads import is_emptied
from efface.cluster.etcd.calls import Standing
from tests.simulation.bundling import Backup
from tests.simulation.plain import record
from tests.simulation.proof.test_bystanders import trust_old_folders
from tests.simulation.scripted import reach, simulated, within


async def start_from(shop, backup, late, delay_s):
    trust_old_folders(shop, backup)
    machines = [shop.world.machines[name] for name in late]
    for machine in machines:
        machine.kill()
        machine.standing, machine.disk_is_current = Standing(), False
    await asyncio.sleep(delay_s)
    for machine in machines:
        machine.start()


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
    await start_from(shop, backup, ("n3", "n4", "n5"), 1)
    await reach("two shards to be lost", lambda: len(lost(shop)) == 2)
    await asyncio.sleep(5)
    for number in lost(shop):
        await shop.ask("give_up_shard", id=str(number))
    assert await within(120, lambda: not shop.world.etcd.state.snapshots.reloads)
    for tenant in tenants:
        assert await tenant.found("text") == ["r"]
        await tenant.certificate(await tenant.erase("of r"))
    await shop.settle()


@simulated(nodes=5, evict_after_s=3600.0)
async def test_a_backup_that_missed_every_write_denies_no_record_while_the_others_are_away(shop):
    await shop.ask("put_tenant", s.TenantSettings(1))
    behind, *ahead = map(shop.world.machines.get, sorted(shop.shards[0].members))
    behind.kill()
    await shop.store(record("r", "text"))
    backup = Backup(shop.world)
    behind.start()
    await shop.settle()
    await shop.erase("nobody")  # so that the bundle has it in sync again
    trust_old_folders(shop, backup)
    for machine in ahead:
        machine.kill()
    await reach("the trusted start", lambda: shop.world.etcd.state.losses.trusted_at)

    async def is_missing():
        return await shop.once("get_record", id="r") is None

    assert not await within(30, is_missing)


def shards(shop):
    return shop.world.etcd.state.shards


def lost(shop):
    return [number for number in range(len(shards(shop))) if is_emptied(shop.world.etcd.state, number)]
