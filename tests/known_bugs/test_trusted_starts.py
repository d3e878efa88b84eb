"""Folders that are started on the operator's word, while the only whole replicas come late or cannot be opened."""

import contextlib

import pytest

from efface.base.errors import Refused
from efface.cluster.etcd.calls import Standing
from tests.damage import flipped
from tests.known_bugs.marks import known_bug
from tests.set_up import need
from tests.simulation import inspection
from tests.simulation.bundling import Backup, running_on
from tests.simulation.plain import record
from tests.simulation.scenarios import is_a
from tests.simulation.scripted import reach, simulated, within
from tests.simulation.settling import unwhole
from tests.simulation.test_bystanders import trust_old_folders
from tests.simulation.test_damaged_replicas import NAMES, fill
from tests.simulation.test_keyless_nodes import shards, start_from


@known_bug("slow_merge_loses_its_key")
@simulated(nodes=5, evict_after_s=40.0)
async def test_a_backup_that_starts_late_keeps_its_key_through_a_long_merge(shop):
    tenants = [shop.other(f"t{number}") for number in range(8)]
    for tenant in shop, *tenants:
        await tenant.store(record("early", "text"))
    behind, *ahead = sorted(shop.shards[0].members)
    shop.world.machines[behind].kill()
    for tenant in tenants:
        await tenant.store(record("late", "text"))
    backup = Backup(shop.world)
    shop.world.machines[behind].start()
    await shop.settle()
    await shop.erase("nobody")  # so that the bundle has it in sync again
    await start_from(shop, backup, ahead, 30)
    need(behind in shop.shards[0].trusted and len(shop.shards[0].trusted) > 1, "a spare to copy the old replica")
    shop.world.wires.taps.append(lambda _, __, call: 8.0 if is_a(call, "Fetch") else None)
    await shop.certificate(await shop.erase("nobody else"))
    await shop.settle()
    assert [await tenant.found("text") for tenant in tenants] == [["early", "late"]] * len(tenants)


@known_bug("trusted_half_filled_replica")
@simulated(nodes=6)
async def test_a_folder_that_was_copied_while_its_replica_was_filled_does_not_pass_for_whole(shop):
    world, tenants = shop.world, [shop, *(shop.other(f"t{number}") for number in range(7))]
    for tenant in tenants:
        await tenant.store(record("r", "text"))
    leaving, *late = shop.shards[0].members

    def copied():
        newcomers = [world.machines[name] for name in shop.shards[0].joining]
        digests = [world.digests.tenant(tenant.name) for tenant in tenants]
        return sum(bool(inspection.items_on(machine, 0, digest)) for machine in newcomers for digest in digests)

    removing = world.spawn(shop.ask("remove_node", id=leaving))
    need(await reach("the copy to begin", copied, 0.002) < len(tenants), "the copy to be under way")
    backup = Backup(world)
    await removing
    await reach("the removal", lambda: world.etcd.state.nodes[leaving].revoked_at)
    shop.lose(leaving)
    await shop.certificate(await shop.erase("nobody"))
    for machine in map(world.machines.get, late):
        machine.holds += 1
    trust_old_folders(shop, backup)
    await reach("the trusted start", lambda: world.etcd.state.losses.trusted_at)

    async def is_any_missing():
        return None in [await tenant.once("get_record", id="r") for tenant in tenants]

    assert not await within(30, is_any_missing)


@known_bug("shard_waits_for_keyless_member")
@simulated()
async def test_a_shard_can_be_given_up_if_its_only_undamaged_replica_has_no_key(shop):
    world = shop.world
    await fill(shop)
    await shop.snapshot()
    await shop.settle()
    backup = Backup(world)
    await shop.ask("rotate_data_key", id="n3")
    await reach("the new key", lambda: world.etcd.state.nodes["n3"].incarnation)
    await shop.settle()
    await shop.erase("nobody")  # so that the bundle has the rotation
    for name in "n1", "n2":
        disk = backup.images[name][0]
        [path] = [path for path in disk.paths() if world.digests.tenant(shop.name).hex() in path]
        disk.write_file(path, flipped(disk.read_file(path)))
        world.machines[name].standing = Standing(trusted=True)
    running_on(world, backup).__enter__()
    await reach("the trusted start", lambda: world.etcd.state.losses.trusted_at)

    async def is_served():
        with contextlib.suppress(Refused):
            await shop.once("give_up_shard", id="0")
        return await shop.once("get_record", id=NAMES[0])

    assert await within(60, is_served, 5)


@known_bug("shard_waits_for_keyless_member")
@pytest.mark.parametrize("is_made_first", [True, False])
@simulated(shards=4, evict_after_s=20.0)
async def test_a_shard_that_was_empty_at_the_backup_waits_for_no_node_that_was_added_since(shop, is_made_first):
    await shop.store(record("r", "text"))
    await shop.snapshot()
    backup, tenants = Backup(shop.world), [shop.other(f"t{number}") for number in range(3)]
    for tenant in tenants if is_made_first else ():
        await tenant.store(record("r", "text"))
    (await shop.admit()).start()
    await reach("two shards to move", lambda: sum("n4" in one.trusted for one in shards(shop)) > 1)
    await shop.settle()
    for tenant in tenants:
        await tenant.store(record("r", "text"))
    await shop.erase("nobody")  # so that the bundle has all that
    await start_from(shop, backup, ["n4"], 1)
    await reach("the trusted start", lambda: shop.world.etcd.state.losses.trusted_at)
    assert await within(120, lambda: not unwhole(shop.world))
    for tenant in shop, *tenants:
        await tenant.certificate(await tenant.erase("of r"))
