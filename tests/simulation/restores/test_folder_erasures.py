"""Old folders hold people who have been erased since, and lack subjects that their records have gained."""

import pytest

from efface.api import schemas as s
from efface.cluster.control.snapshots import Snapshot
from efface.snapshots.folders.sources import InSnapshot
from efface.snapshots.restore.remains import Remains
from tests.set_up import need
from tests.simulation.archive import SlowStore
from tests.simulation.bundling import Backup
from tests.simulation.folders import but, only, refusal_of, remains_on_disks, restore_folders
from tests.simulation.plain import record, summary
from tests.simulation.proof.test_counts import no_purge
from tests.simulation.restoring import as_input, at_once, destroy, run_command
from tests.simulation.scripted import reach, simulated
from tests.simulation.upgrades.test_unlogged_subjects import earlier_release

HERS, OTHERS = [f"hers{n}" for n in range(8)], [f"other{n}" for n in range(8)]


async def gain_after_a_backup(shop, shards=1) -> Backup:
    await shop.store(*(record(name, "secret" if name in HERS else "plain", who="ann") for name in HERS + OTHERS))
    await shop.spread(shards)
    await shop.store(*(summary(f"of {name}", [name], "secret") for name in HERS))
    await shop.snapshot()
    backup = Backup(shop.world)
    await shop.store(*(record(name, "secret", who="bob") for name in HERS))
    await shop.store(*(record(name, "plain", who="cy") for name in OTHERS))
    return backup


@pytest.mark.parametrize("erasure_is", ["later", "open", "complete"])
@pytest.mark.parametrize(("nodes", "shards"), [(1, 1), (3, 1), (3, 2)])
def test_an_erasure_takes_the_records_that_gained_its_person_after_the_backup(nodes, shards, erasure_is):
    @simulated(nodes=nodes, shards=2)
    async def run(shop):
        backup = await gain_after_a_backup(shop, shards)
        if erasure_is == "complete":
            await shop.certificate(await shop.erase("bob"))
        elif erasure_is == "open":
            with no_purge():
                await shop.erase("bob")
                shop.lose(*shop.world.machines)
        await restore_folders(shop, backup)
        assert len(await shop.found("secret")) == (2 * len(HERS) if erasure_is == "later" else 0)
        erasure = await shop.erase("bob")
        for _ in "blocked", "complete":
            for node in shop.world.machines:
                assert await shop.through(node).found("secret plain") == OTHERS
            await shop.certificate(erasure)
        assert not remains_on_disks(shop, "secret")
        assert not await shop.is_stored(record(HERS[0], "again", who="ann"))
        await shop.erase("cy")
        assert await shop.found("plain") == []

    run()


async def saved_items(shop) -> list:
    """Of the snapshot that the restore has made, read with the recovery key."""
    world = shop.world
    with at_once():
        remains = await Remains.open(shop.archive.copy(), shop.bundle.copy(), world.recovery_key, SlowStore)
    remains.state, items = world.etcd.state, []

    async def read(section, tenant):
        source = InSnapshot(section, tenant, Snapshot(world.etcd.state.snapshots.taken, 0, False), world.etcd.state)
        items.extend([item async for item in source.scan()])

    await remains.each_slice(read)
    return items


@simulated(shards=2)
async def test_the_new_snapshot_holds_nothing_of_a_person_whose_erasure_was_complete(shop):
    """No purge will ever come for her again."""
    await shop.store(*(record(name, "secret", who="ada") for name in HERS), record("kept", "plain"))
    await shop.store(summary("hers alone", HERS, "secret"), summary("mixed", [*HERS, "kept"], "secret"))
    version = (await shop.ask("get_artifact", id="hers alone")).version
    await shop.store(summary("above hers", [], "secret", s.Parent(artifact="hers alone", version=version)))
    await shop.store(summary("for ada@example.com", [HERS[0], "kept"], "secret"))
    await (gone := shop.other("gone")).store(record("r", "secret"))
    backup = Backup(shop.world)
    await shop.spread(2)
    for erasure in await shop.erase("ada"), await shop.erase("ada@example.com"):
        await shop.certificate(erasure)
    await gone.certificate(await gone.erase(everything=True))
    await restore_folders(shop, backup)
    items, digests = await saved_items(shop), shop.world.digests
    assert {item.body.id for item in items if item.body} == {"kept", "mixed"}
    assert {chunk.text for item in items if item.body for chunk in item.body.chunks} == {"plain"}
    assert not any(digests.of(digests.tenant(shop.name), "subject", "ada") in item.head.subjects for item in items)


@simulated(encrypt=False)
async def test_no_artifact_is_saved_whose_record_every_copy_has_lost(shop):
    """No erasure could find it in the snapshot."""
    await shop.store(record("hers", "canary", who="ada"), record("kept", "plain"))
    await shop.store(summary("digest", ["hers", "kept"], "secret"))
    await shop.settle()
    for disk, _ in (backup := Backup(shop.world)).images.values():
        for path in (path for path in disk.paths() if path.endswith(".seg")):
            disk.write_file(path, disk.read_file(path).replace(b"canary", b"broken"))
    await restore_folders(shop, backup, given_up=[0])
    assert {chunk.text for item in await saved_items(shop) if item.body for chunk in item.body.chunks} == {"plain"}


@simulated()
async def test_the_same_folders_bring_nobody_back_when_a_restore_is_repeated(shop):
    """The first one's cluster never starts, and its snapshot must not count."""
    backup = await gain_after_a_backup(shop)
    await shop.certificate(await shop.erase("bob"))
    await shop.store(record("newer", "plain"))
    newer = Backup(shop.world)
    destroy(shop.world)
    await run_command(shop.world, shop.world.config, None, folders=as_input(shop.world, newer))
    await restore_folders(shop, backup)
    assert await shop.found("secret plain") == OTHERS


@simulated()
async def test_an_ordinary_restore_takes_nothing_of_one_from_folders_that_came_to_nothing(shop):
    await shop.store(record("saved", "plain"))
    snapshot = await shop.snapshot()
    await shop.store(record("hers", "secret", who="ada"))
    backup = Backup(shop.world)
    destroy(shop.world)
    await run_command(shop.world, shop.world.config, None, folders=as_input(shop.world, backup))
    await shop.restore(snapshot)
    await shop.settle()
    await shop.snapshot()
    assert await shop.found("secret plain") == ["saved"]
    assert [item.body.id for item in await saved_items(shop) if item.body and not item.head.is_lost] == ["saved"]


@simulated()
async def test_an_old_head_of_the_bundle_is_still_noticed(shop):
    """It holds the keys of erased rows, and the restore writes a new head from it."""
    await shop.store(record("hers", "secret", who="ada"), record("kept", "plain"))
    old = await shop.snapshot()
    keys = {name: data for name, data in shop.bundle.objects.items() if name.startswith(("head", "keys", "manifests"))}
    backup = Backup(shop.world)
    await shop.certificate(await shop.erase("ada"))
    destroy(shop.world)
    shop.bundle.objects |= keys
    await restore_folders(shop, backup)
    assert await shop.found("secret plain") == ["kept"]
    await reach("the old snapshot to go", lambda: not shop.world.etcd.state.snapshots.is_ready(old))


@simulated()
async def test_folders_are_refused_if_an_earlier_release_erased_somebody_after_their_backup(shop):
    with earlier_release():
        await shop.store(record("r", "secret", who="bob"), record("other", "plain"))
        backup = Backup(shop.world)
        await shop.store(record("r", "secret", who="lin"))
        await shop.erase("lin")
    later = Backup(shop.world)
    await shop.erase("nobody")
    assert "erased records could come back" in await refusal_of(shop, backup)
    await restore_folders(shop, backup, later)
    assert await shop.found("secret plain") == ["other"]


@pytest.mark.parametrize("nodes", [1, 3])
def test_folders_are_refused_if_an_earlier_release_ran_on_and_no_pass_has_logged_its_subjects(nodes):
    @simulated(nodes=nodes)
    async def run(shop):
        with earlier_release():
            await shop.store(record("r", "secret", who="bob"), record("other", "plain"))
            backup = Backup(shop.world)
            await shop.store(record("r", "secret", who="lin"))
            await shop.other("neighbour").store(record("r", "plain"))
        later = Backup(shop.world)
        with no_purge():
            await shop.erase("lin")
            assert "erased records could come back" in await refusal_of(shop, backup)
        await restore_folders(shop, backup, later)
        assert await shop.found("secret plain") == ["other"]

    run()


@simulated(nodes=6, shards=2)
async def test_a_later_folder_of_one_shard_does_not_answer_for_the_records_that_have_left_it(shop):
    with earlier_release():
        await shop.ask("put_tenant", s.TenantSettings(1))
        await shop.store(*(record(name, "secret", who="bob") for name in HERS))
        backup = Backup(shop.world)
        await shop.spread(2)
        await shop.store(*(record(name, "secret", who="lin") for name in HERS))
        await shop.erase("lin")
    first, second = (shard.members for shard in shop.shards)
    need(set(first).isdisjoint(second), "shards apart")
    later = Backup(shop.world)
    await shop.erase("nobody")
    assert "erased records could come back" in await refusal_of(shop, backup, only(later, *first))
    await restore_folders(shop, backup, only(later, *first), but(later, *first))
    assert not await shop.found("secret")
