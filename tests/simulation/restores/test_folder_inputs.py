"""What a restore from folders refuses, and what it can do without once the operator says so."""

import asyncio
import dataclasses

import pytest

from efface.base.config.settings import ConfigError
from efface.cluster.etcd.calls import Standing
from efface.cluster.keys import keeper
from tests.damage import flipped
from tests.set_up import need
from tests.simulation import restoring
from tests.simulation.bundling import Backup
from tests.simulation.folders import but, only, refusal_of, restore_folders
from tests.simulation.plain import record
from tests.simulation.replication.test_damaged_replicas import NAMES, fill
from tests.simulation.restoring import destroy
from tests.simulation.scripted import reach, simulated
from tests.simulation.storage import Databases


async def store_two(shop) -> None:
    await shop.store(record("a", "word", who="ada"), record("b", "word", who="ben"))


async def check_goes_on(shop) -> dict[str, str]:
    """With only `a`. Returns the outcomes of its erasure."""
    assert await shop.found("word") == ["a"]
    snapshot = await shop.snapshot()
    outcomes = dict(await shop.outcomes(await shop.erase("ada")))
    await shop.restore(snapshot)
    await shop.settle()
    assert not await shop.found("word")
    return outcomes


@pytest.mark.parametrize("has_one_later", [False, True])
@simulated()
async def test_folders_from_before_the_first_snapshot(shop, has_one_later):
    await store_two(shop)
    backup = Backup(shop.world)
    if has_one_later:
        await shop.snapshot()
    await shop.certificate(await shop.erase("ben"))
    await restore_folders(shop, backup)
    outcomes = await check_goes_on(shop)
    assert (outcomes["snapshots"], outcomes["n1"], outcomes["n4"]) == ("verified", "abandoned", "verified")


@pytest.mark.parametrize("nodes", [3, 5])
@pytest.mark.parametrize("cause", ["swap", "add", "lost shares", "rotation"])
def test_folders_open_the_keys_that_were_dealt_again_or_destroyed_since(cause, nodes):
    @simulated(nodes=nodes)
    async def script(shop):
        machines, state = shop.world.machines, shop.world.etcd.state
        await store_two(shop)
        await shop.settle()
        backup, dealt_at = Backup(shop.world), state.position
        if cause == "swap":
            machines["n2"].kill()
            machines["n2"].swap_disk()
            machines["n2"].start()
        elif cause == "add":
            (await shop.admit()).start()
        elif cause == "rotation":
            await shop.ask("rotate_data_key", id="n2")
        else:
            for name in machines["n2"].disk.listdir(keeper.FOLDER):
                machines["n2"].disk.remove(f"{keeper.FOLDER}/{name}")
        await reach("a new dealing", lambda: shop.world.etcd.state.dealings["node/n2/1"].position > dealt_at)
        await shop.settle()
        await shop.certificate(await shop.erase("ben"))
        await restore_folders(shop, backup, without=sorted(machines.keys() - backup.images.keys()))
        assert await shop.found("word") == ["a"]
        await shop.certificate(await shop.erase("ada"))

    script()


@simulated()
async def test_each_node_has_a_folder_or_is_named(shop):
    await store_two(shop)
    backup = but(Backup(shop.world), "n2")
    assert "add --without n2" in await refusal_of(shop, backup)
    assert "n9 is none of these" in await refusal_of(shop, backup, without=["n2", "n9"])
    assert "7 is none of them" in await refusal_of(shop, backup, without=["n2"], given_up=[7])
    assert "too few shares" in await refusal_of(shop, only(backup, "n1"), without=["n2", "n3"])
    await restore_folders(shop, backup, without=["n2"])
    assert await shop.found("word") == ["a", "b"]


@simulated()
async def test_a_shard_with_no_whole_copy_is_refused_until_it_is_given_up(shop):
    """Each copy has lost another part, so together they have everything."""
    await fill(shop)
    await shop.settle()
    backup = Backup(shop.world)
    for name, share in ("n1", 0.9), ("n2", 1.0):
        disk = backup.images[name][0]
        [path] = [path for path in disk.paths() if shop.world.digests.tenant(shop.name).hex() in path]
        data = disk.read_file(path)
        disk.write_file(path, flipped(data[: int(share * len(data))]) + data[int(share * len(data)) :])
    backup.images["n3"] = backup.images["n3"][0], Databases()
    refusal = await refusal_of(shop, backup)
    assert all(
        part in refusal for part in ("--give-up 0", "n1/data: some of its files", "n3/data: its folder has no log")
    )
    await restore_folders(shop, but(backup, "n3"), without=["n3"], given_up=[0])
    assert all([await shop.ask("get_record", id=name) for name in NAMES])


@simulated(nodes=6)
async def test_a_replica_that_has_come_to_a_node_since_its_backup_does_not_pass_for_an_empty_one(shop):
    await shop.store(record("r", "text"))
    backup, members = Backup(shop.world), shop.shards[0].members
    await shop.ask("remove_node", id=members[0])
    await reach("the removal", lambda: shop.world.etcd.state.nodes[members[0]].revoked_at)
    shop.lose(members[0])
    await shop.certificate(await shop.erase("nobody"))
    assert "no folder has a whole copy of shard 0" in await refusal_of(shop, but(backup, *members), without=members)
    await restore_folders(shop, but(backup, *members[1:]), without=members[1:])
    assert await shop.has_text("r", "text")


@pytest.mark.parametrize("is_made_first", [True, False])
@simulated(shards=4)
async def test_a_shard_that_was_empty_at_the_backup_waits_for_no_node_that_was_added_since(shop, is_made_first):
    await shop.store(record("r", "text"))
    await shop.snapshot()
    backup, tenants = Backup(shop.world), [shop.other(f"t{number}") for number in range(3)]
    for tenant in tenants if is_made_first else ():
        await tenant.store(record("r", "text"))
    (await shop.admit()).start()
    await reach("two shards to move", lambda: sum("n4" in one.trusted for one in shop.world.etcd.state.shards) > 1)
    await shop.settle()
    for tenant in tenants:
        await tenant.store(record("r", "text"))
    await shop.erase("nobody")  # so that the bundle has all that
    await restore_folders(shop, backup, without=["n4"])
    for tenant in shop, *tenants:
        await tenant.certificate(await tenant.erase("of r"))


@simulated()
async def test_a_copy_that_is_owed_a_merge_is_whole_only_beside_the_node_that_owes_it(shop):
    await store_two(shop)
    n1, n2, n3 = shop.world.machines.values()
    n3.kill(power=True)
    for machine in n1, n2:
        machine.kill(power=True)
        machine.standing = Standing(unvouched=True)
        machine.start()
    await shop.erase("nobody")
    await reach("the debt", lambda: shop.world.etcd.state.shards[0].unmerged == ("n3",))
    await shop.erase("nobody else")
    backup = Backup(shop.world)
    assert "writes that only n3 may have" in await refusal_of(shop, but(backup, "n3"), without=["n3"])
    await restore_folders(shop, backup)
    assert await shop.found("word") == ["a", "b"]


@simulated()
async def test_a_doubted_folder_whose_log_is_ahead_of_its_data_drops_nothing_that_another_has(shop):
    """Its node was started on a backup, and fetched the log before it had caught up."""
    await shop.store(record("a", "word"))
    older = Backup(shop.world)
    await shop.store(record("b", "word"))
    newer = but(Backup(shop.world), "n1")
    (other := shop.world.machines["n2"]).kill()
    other.start()
    await shop.settle()
    await shop.store(record("c", "word"))
    await shop.erase("nobody")
    older.images["n1"] = older.images["n1"][0], Backup(shop.world).images["n1"][1]
    destroy(shop.world)
    inputs = restoring.as_input(shop.world, only(older, "n1"), newer)
    need("n1" in inputs.folders[0].state.shards[0].trusted, "a log that trusts the old folder")
    inputs.folders[0] = dataclasses.replace(inputs.folders[0], was_doubted=True)
    await restoring.restore(shop.clients, (None, 0), folders=inputs)
    await shop.settle()
    assert await shop.found("word") == ["a", "b"]


@simulated()
async def test_folders_from_the_two_sides_of_a_restore_do_not_mix(shop):
    await store_two(shop)
    before, snapshot = Backup(shop.world), await shop.snapshot()
    destroy(shop.world)
    bundle, archive = dict(shop.bundle.objects), dict(shop.archive.objects)
    await shop.restore(snapshot)
    await shop.settle()
    after = Backup(shop.world)
    assert "n1/data is from before this cluster was last restored" in await refusal_of(shop, after, only(before, "n1"))
    shop.bundle.objects, shop.archive.objects = bundle, archive
    assert "that this bundle knows nothing of" in await refusal_of(shop, after)


@simulated()
async def test_folders_of_another_cluster_are_refused(shop):
    await store_two(shop)
    inputs = restoring.as_input(shop.world, Backup(shop.world))
    inputs = dataclasses.replace(inputs, folders=[dataclasses.replace(one, cluster="other") for one in inputs.folders])
    with pytest.raises(ConfigError, match="n1/data holds the data of another cluster"):
        await restoring.run_command(shop.world, shop.world.config, None, folders=inputs)


@pytest.mark.parametrize("lost", [["snapshots"], ["bundle"], ["snapshots", "bundle"]])
@simulated()
async def test_a_place_that_is_destroyed_is_done_without_only_on_the_operators_word(shop, lost):
    await store_two(shop)
    await shop.snapshot()
    await shop.certificate(erasure := await shop.erase("ben"))
    await shop.settle()
    for machine in shop.world.machines.values():
        machine.kill(power=True)
    for place in lost:
        (shop.bundle if place == "bundle" else shop.archive).objects.clear()
    for name in ("n1", "n2") if "bundle" in lost else ():  # they serve nothing, and fetch the end of the log
        shop.world.machines[name].start()
    await asyncio.sleep(30)
    backup = but(Backup(shop.world), "n3")
    assert f"--without {lost[-1]}" in await refusal_of(shop, backup, without=["n3"])
    shop.world.trusts_backups = "bundle" in lost
    await restore_folders(shop, backup, without=["n3", *lost])
    assert (await shop.ask("get_erasure", id=erasure)).state == "complete"
    assert await shop.found("word") == ["a"]
    assert {("snapshots", "abandoned"), ("snapshots", "verified")} <= await shop.outcomes(await shop.erase("nobody"))
    await check_goes_on(shop)


@simulated()
async def test_with_no_bundle_the_snapshots_show_that_the_folders_lack_an_erasure(shop):
    await store_two(shop)
    await shop.snapshot()
    backup = Backup(shop.world)
    await shop.certificate(await shop.erase("ben"))
    destroy(shop.world)
    shop.bundle.objects.clear()
    assert "erasures since would be forgotten" in await refusal_of(shop, backup, without=["bundle"])
