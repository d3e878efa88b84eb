"""The bundle loses recovery records, gets old ones back, or is written by a replaced primary or cluster."""

import asyncio
import contextlib
from unittest.mock import AsyncMock, patch

import pytest

from efface.api import schemas as s
from efface.base.config.settings import ConfigError
from efface.bundle.recovery_records import manifest_of
from efface.bundle.stores.objects import ArchiveError, Conflict
from efface.bundle.tail import TAIL
from efface.cluster.recording.client import RecoveryLog
from efface.proof.documents import RESTORE
from efface.shard.recovery.access import Access
from efface.shard.recovery.upkeep import TIDY_S
from tests.set_up import need
from tests.simulation import restoring
from tests.simulation.archive import SlowStore
from tests.simulation.bundle.test_recovery_records import (
    checkpoint,
    fill_a_recovery_segment,
    is_named,
    recovery_segments_of,
    restored,
)
from tests.simulation.bundle.test_replaced_clusters import snapshots_away
from tests.simulation.bundle.test_signed_recovery_manifests import manifest_in
from tests.simulation.bundling import Backup, bundled_log
from tests.simulation.erasure.test_markers import KEEP_S, forgotten
from tests.simulation.folders import but, only, refusal_of, restore_folders
from tests.simulation.mirror_faults import place_away, unsettled
from tests.simulation.plain import record
from tests.simulation.restores.test_after_give_ups import lose_and_give_up
from tests.simulation.scripted import PATIENCE_S, Tenant, reach, simulated, within
from tests.simulation.writes.test_following import deletion, note

RECOVERY_MANIFEST, MIRROR = manifest_of(0), "/mirror"
HARMS = [(what, how) for what in ("sheet", "binder", "all") for how in ("lost", "damaged")]


async def harm_a_deletion(shop, what: str, how: str) -> str:
    """Returns a snapshot from before it."""
    await shop.store(record("a", "secret"), record("b", "text"))
    taken, before = await shop.snapshot(), recovery_segments_of(shop)
    await shop.store(deletion("a"))
    await fill_a_recovery_segment(shop)
    objects = shop.bundle.objects
    everything = [name for name in objects if name.startswith("facts/")]
    for name in {"sheet": recovery_segments_of(shop).keys() - before, "binder": [RECOVERY_MANIFEST], "all": everything}[
        what
    ]:
        objects.pop(name) if how == "lost" else objects.update({name: b"rubbish"})
    return taken


@pytest.mark.parametrize(("what", "how"), HARMS)
@simulated()
async def test_a_restore_undoes_no_deletion_whose_object_the_bundle_has_lost(shop, what, how):
    taken = await harm_a_deletion(shop, what, how)
    refusal = ""
    try:
        await shop.restore(taken)
    except ConfigError as error:
        refusal = str(error)
    assert "has lost facts of shard 0" in refusal and "--trust-backup" in refusal
    shop.world.trusts_backups = True
    await restored(shop, taken)
    assert any(each["kind"] == RESTORE for each in (await shop.certificate(await shop.erase("of b")))["custodians"])


@pytest.mark.parametrize("fails_over", [False, True])
@pytest.mark.parametrize("what", ["sheet", "binder", "all"])
@simulated()
async def test_a_restore_needs_no_word_once_the_nodes_have_saved_the_recovery_records_again(shop, what, fails_over):
    taken = await harm_a_deletion(shop, what, "lost")
    if fails_over:
        await shop.fail_over(0)
    await asyncio.sleep(TIDY_S + 5)
    await restored(shop, taken)
    assert not await shop.found("secret")


@pytest.mark.parametrize("what", ["sheet", "binder"])
@simulated(nodes=7)
async def test_a_give_up_that_lacks_recovery_records_says_so(shop, what):
    await harm_a_deletion(shop, what, "lost")
    await lose_and_give_up(shop)

    async def warns() -> bool:
        return "has lost facts" in str(await shop.once("cluster"))

    assert await within(30, warns)


@pytest.mark.parametrize("in_a_recovery_segment", [False, True])
@simulated()
async def test_no_late_write_brings_an_erased_persons_digest_back_to_the_bundle(shop, in_a_recovery_segment):
    with patch.object(shop.bundle, "swap", AsyncMock(wraps=shop.bundle.swap)) as swap:
        await shop.store(record("a", "text", who="ada"), record("b", "text"))
        if in_a_recovery_segment:
            await fill_a_recovery_segment(shop)
    need(is_named(shop, "ada"), "her digest in the bundle")
    late = [call.args for call in swap.call_args_list if call.args[0].startswith("facts/")]
    late += [(name, data, None) for name, data in recovery_segments_of(shop).items()]
    await shop.certificate(await shop.erase("ada"))
    need(not is_named(shop, "ada"), "her digest to be purged")
    for write in late:
        with contextlib.suppress(Conflict):
            await shop.bundle.swap(*write)
        assert not is_named(shop, "ada")
    assert await within(2 * TIDY_S, lambda: len(recovery_segments_of(shop)) == 1 + in_a_recovery_segment, 5)


@simulated()
async def test_a_write_that_a_dead_primary_has_sent_does_not_land_after_a_purge_that_found_nothing(shop):
    await shop.store(record("b", "text"))
    held_up, swap = [], shop.bundle.swap

    async def hold_up(name, *arguments):
        if name.startswith("facts/0/"):
            held_up.append((name, *arguments))
            await asyncio.sleep(3600)
        return await swap(name, *arguments)

    with patch.object(shop.bundle, "swap", hold_up):
        writing = asyncio.ensure_future(shop.is_stored(record("a", "text", who="ada")))
        await reach("a write to the bundle", lambda: held_up, 0.01)
        writing.cancel()
        (machine := shop.world.machines[shop.shards[0].primary]).kill()
    machine.start()
    await shop.certificate(await shop.erase("ada"))
    with contextlib.suppress(Conflict):
        await swap(*held_up[0])
    assert not is_named(shop, "ada")


class WithoutTail(SlowStore):
    async def get(self, name):
        if name == TAIL:
            raise ArchiveError(f"{self.place} does not answer")
        return await super().get(name)


@simulated()
async def test_a_replaced_cluster_acknowledges_no_deletion_that_its_successor_lacks(shop):
    await shop.store(record("a", "secret"), record("b", "text"))
    taken, mount = await shop.snapshot(), WithoutTail(shop.bundle.place, shop.world.random)
    mount.objects = shop.bundle.objects
    await asyncio.sleep(5)
    for machine in shop.world.machines.values():
        machine.mounts[mount.place] = mount
    with snapshots_away(shop):
        old = Tenant(await restoring.restore(shop.clients, (taken, 0)))
        await shop.settle()
        need(await old.text("b"), "the old cluster to serve on")
        assert not (await within(10, lambda: old.is_stored(deletion("a"))) and await shop.found("secret"))
        await shop.store(deletion("b"))


@simulated(deleted_keep_s=KEEP_S)
async def test_the_id_of_a_forgotten_record_stays_free_though_the_bundle_has_lost_that_recovery_record(shop):
    await shop.store(record("kept", "text"))
    backup = Backup(shop.world)
    await shop.store(record("a", "text", who="ada", revision=4), deletion("a", revision=5))
    await fill_a_recovery_segment(shop)
    before = recovery_segments_of(shop)
    need(await forgotten(shop, "a"), "the marker to go")
    await fill_a_recovery_segment(shop)
    for name in recovery_segments_of(shop).keys() - before:
        del shop.bundle.objects[name]
    await asyncio.sleep(TIDY_S + 5)
    shop.world.trusts_backups = True
    await restore_folders(shop, backup)
    await shop.store(record("a", "his", who="bob", revision=6))
    await shop.certificate(await shop.erase("ada"))
    assert await shop.text("a") == "his"


@simulated(deleted_keep_s=KEEP_S)
async def test_old_folders_need_the_operators_word_if_the_recovery_records_of_a_forgotten_record_are_lost(shop):
    await shop.store(record("a", "secret"))
    backup = Backup(shop.world)
    await shop.store(deletion("a"))
    need(await forgotten(shop, "a"), "the marker to go")
    await fill_a_recovery_segment(shop)
    for name in recovery_segments_of(shop):
        del shop.bundle.objects[name]
    await asyncio.sleep(TIDY_S + 5)
    assert "has lost facts" in await refusal_of(shop, backup)


@pytest.mark.parametrize("folders", ["later", "one later", "earlier"])
@pytest.mark.parametrize("alone", [False, True], ids=["both had the deletion", "the mirror alone had it"])
@simulated(deleted_keep_s=KEEP_S, bundle_mirrors=MIRROR)
async def test_only_earlier_folders_need_a_word_for_a_term_that_began_without_the_mirror(shop, alone, folders):
    world = shop.world
    await world.until(lambda: unsettled(world), PATIENCE_S)
    await shop.store(record("a", "secret"), record("b", "text"))
    await checkpoint(shop)
    earlier = Backup(world)
    with contextlib.ExitStack() as stack:
        if alone:
            stack.enter_context(place_away(world, shop.bundle.place))
        await shop.store(deletion("a"))
        need(await forgotten(shop, "a"), "the marker to go")
        world.stores[MIRROR].objects = {}
        (machine := world.machines[shop.shards[0].primary]).kill()
    with place_away(world, MIRROR):
        machine.start()
        await reach("the gap to be filled", lambda: manifest_in(shop).lacks_forgotten)
    await world.until(lambda: unsettled(world), 2 * PATIENCE_S)

    async def knows_of_new_mirror():
        return len(await bundled_log(world)) >= world.etcd.state.bundle.mirrors.changed_at

    await reach("the bundle to know that the old mirror is gone", knows_of_new_mirror)
    later, node = Backup(world), shop.shards[0].primary
    if folders == "earlier":
        assert "has lost facts" in await refusal_of(shop, earlier)
    else:
        await restore_folders(shop, *([later] if folders == "later" else [only(later, node), but(earlier, node)]))
        assert await shop.text("b") == "text" and not await shop.found("secret")


@pytest.mark.parametrize("deleted", ["before the loss", "after it"])
@simulated(deleted_keep_s=KEEP_S)
async def test_the_marker_of_a_record_that_a_loss_took_is_forgotten_once_it_is_deleted(shop, deleted):
    await shop.store(record("b", "text"))
    taken = await shop.snapshot()
    await shop.store(record("a", "text", who="ada"))
    if deleted == "before the loss":
        await shop.store(deletion("a"))
    await restored(shop, taken)
    if deleted == "after it":
        await shop.put(deletion("a"))
    await shop.ask("delete_snapshot", id=taken)
    assert await forgotten(shop, "a")


@pytest.mark.parametrize("terms", [1, 2])
@pytest.mark.parametrize("gone", [deletion("a"), s.Artifact("note", deleted=True)], ids=["record", "artifact"])
@simulated()
async def test_the_next_primary_saves_a_deletion_that_reads_show_and_nobody_repeats(shop, gone, terms):
    await shop.store(record("a", "secret"), record("b", "text"))
    await shop.store(note("note", "secret", "b"))
    await shop.fail_over(0)
    taken = await shop.snapshot()
    await shop.settle()
    away = AsyncMock(side_effect=ArchiveError("it is away"))
    with patch.object(Access, "write", away), patch.object(RecoveryLog, "append", away):
        need(not await shop.is_stored(gone) and not await shop.text(gone.id), "a deletion that shows, with no reply")
        for _ in range(terms):
            await shop.fail_over(0)
            await shop.settle()
    await asyncio.sleep(3)
    await restored(shop, taken)
    assert not await shop.text(gone.id)
