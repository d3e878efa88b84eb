"""Whatever happens to the snapshots and the cluster's size, a snapshot and the write backups have
all that was shown.
"""

import asyncio
import contextlib
from dataclasses import replace
from functools import partial
from unittest.mock import AsyncMock, patch

import pytest

from efface.api import schemas as s
from efface.base.errors import Refused
from efface.base.tasks import attempt
from efface.bundle.stores.objects import ArchiveError
from efface.cluster.control.write_backups import need_snapshot
from efface.cluster.recording.client import RecoveryLog
from efface.placement import plan
from efface.shard.recovery import write_backups
from efface.shard.recovery.upkeep import TIDY_S
from efface.snapshots.election import Election, NotShared
from efface.snapshots.take import schedule
from efface.snapshots.take.taking import Taking
from tests.set_up import need
from tests.simulation.archive_faults import impaired, move_to
from tests.simulation.bundle.test_recovery_records import manifests_of, restored
from tests.simulation.bundle.test_write_backups import begin, copied
from tests.simulation.bundling import Backup, bundle_away
from tests.simulation.erasure.test_markers import KEEP_S, is_forgotten
from tests.simulation.folders import restore_folders
from tests.simulation.plain import record
from tests.simulation.redactions import CARD, first_version, redact
from tests.simulation.restores.test_after_give_ups import lose_and_give_up
from tests.simulation.scripted import reach, simulated, within
from tests.simulation.writes.test_following import deletion, note


def no_shard_is_small():
    return patch.object(write_backups, "SMALL_SHARD_ITEMS", 0)


def snapshots_hang():
    return patch.multiple(Taking, has_step=lambda *_: False, step=AsyncMock())


def no_snapshot_begins():
    return patch.object(Election, "prove_shared", AsyncMock(side_effect=NotShared("n2 cannot see it")))


@contextlib.contextmanager
def listing_no_write_backups(shop):
    """And recording no entries."""
    swap = shop.bundle.swap

    async def swap_no_recovery_records(name: str, *rest) -> str:
        if name.startswith("facts/") and not name.endswith("binder"):
            raise ArchiveError("it does not answer")
        return await swap(name, *rest)

    away = AsyncMock(side_effect=ArchiveError("it does not answer"))
    with patch.object(shop.bundle, "swap", swap_no_recovery_records), patch.object(RecoveryLog, "append", away):
        yield


def has_failed_snapshot(shop) -> bool:
    return any(one.state == "failed" for one in shop.world.etcd.state.snapshots.by_id.values())


async def give_up(shop) -> s.GivenUp:
    async def ask() -> s.GivenUp | None:
        with contextlib.suppress(Refused):  # until it counts as lost
            return await shop.once("give_up_shard", id="0")

    shop.lose(*shop.shards[0].members)
    return await reach("the shard to be given up", ask)


async def says(shop, words: str) -> bool:
    return words in repr(await shop.ask("cluster"))


@pytest.mark.parametrize("place", ["archive", "bundle"])
@simulated(nodes=7)
async def test_write_backups_stay_when_the_snapshots_are_taken_along_from_a_read_only_place(shop, place):
    await begin(shop)
    await shop.store(record("late", "text"))
    marker = shop.world.etcd.state.snapshots.marker
    with no_shard_is_small(), snapshots_hang():
        with contextlib.ExitStack() as mounts:
            for machine in shop.world.machines.values():
                mounts.enter_context(impaired(machine, getattr(shop, place).place))
            places = ("/new", None) if place == "archive" else (None, "/new")
            await move_to(shop.world, s.Places(*places, abandon=True))
        need(shop.world.etcd.state.snapshots.marker not in ("", marker), "the snapshots to be taken along")
        await shop.store(record("last", "text"))
        assert (await give_up(shop)).has_copies
        await reach("the shard to serve", lambda: shop.has_text("early", "text"))
    assert await shop.found("text") == ["early", "last", "late"]


@simulated(nodes=7)
async def test_a_snapshot_follows_the_abandonment_of_all_the_others(shop):
    await begin(shop)
    await shop.store(record("late", "text"))
    shop.archive.objects.clear()
    with no_shard_is_small():
        await move_to(shop.world, s.Places("/new", abandon=True))
        await shop.store(record("last", "text"))
        assert await within(60, lambda: not need_snapshot(shop.world.etcd.state))
    assert (await give_up(shop)).has_copies
    await reach("the shard to serve", lambda: shop.has_text("early", "text"))
    assert await shop.found("text") == ["early", "last", "late"]


@simulated(nodes=7)
async def test_a_write_before_the_first_snapshot_outlasts_the_disks_of_three_nodes_in_seven(shop):
    with snapshots_hang():
        await shop.store(record("a", "text"))
        given = await give_up(shop)
        assert given.has_copies and not given.snapshot
        assert await within(60, lambda: shop.has_text("a", "text"))


@pytest.mark.parametrize("encrypt", [True, False])
def test_writes_outlast_three_disks_though_no_snapshot_can_begin(encrypt):
    @simulated(nodes=7, encrypt=encrypt)
    async def script(shop):
        with no_snapshot_begins():
            await shop.store(record("a", "text"), record("hers", CARD, who="ada"))
            await shop.certificate(await shop.erase("ada"))
            assert CARD.encode() not in copied(shop)
            assert (await give_up(shop)).has_copies
            assert await within(60, lambda: shop.has_text("a", "text"))

    script()


@pytest.mark.parametrize("abandon", [False, True])
@simulated(nodes=7)
async def test_write_backups_with_no_snapshots_move_with_the_bundle_or_are_listed_as_abandoned(shop, abandon):
    with no_snapshot_begins():
        await shop.store(record("a", "text"), record("hers", CARD, who="ada"))
        await reach("the snapshot to fail", lambda: has_failed_snapshot(shop), 0.1)
    with patch.object(schedule, "interim", lambda *_: []):
        with contextlib.ExitStack() as mounts:
            for machine in shop.world.machines.values() if abandon else ():
                mounts.enter_context(impaired(machine, shop.bundle.place))
            await move_to(shop.world, s.Places(None, "/new", abandon=abandon))
        await shop.certificate(erasure := await shop.erase("ada"))
        assert (CARD.encode() in copied(shop)) == abandon
        assert bool((await shop.ask("get_erasure", id=erasure)).abandoned) == abandon
        assert (await give_up(shop)).has_copies
        assert await within(60, lambda: shop.has_text("a", "text"))


@simulated(nodes=7)
async def test_a_restore_brings_back_write_backups_that_began_before_the_first_snapshot(shop):
    await begin(shop)
    await shop.store(record("late", "text"))
    need(
        manifests_of(shop)[0][1].archive != shop.world.etcd.state.snapshots.marker, "a binder that is yet to be tidied"
    )
    await restored(shop, None)
    assert await shop.found("text") == ["early", "late"]


@simulated(nodes=7)
async def test_write_backups_outlast_a_first_snapshot_that_fails(shop):
    with patch.object(Taking, "_save", AsyncMock(side_effect=ArchiveError("it is full"))):
        await shop.store(record("a", "text"))
        await reach("the snapshot to fail", lambda: has_failed_snapshot(shop), 0.1)
        assert not await within(10, lambda: b"text" not in copied(shop), 0.1)


@pytest.mark.parametrize("is_small", [True, False])
@pytest.mark.parametrize("nodes", [5, 6])
def test_the_seventh_node_joins_only_once_three_disks_can_be_lost(is_small, nodes):
    @simulated(nodes=nodes)
    async def script(shop):
        await begin(shop)
        await shop.store(record("late", "text"))
        with contextlib.nullcontext() if is_small else no_shard_is_small():
            with snapshots_hang():
                for machine in [await shop.admit() for _ in range(nodes, 7)]:
                    machine.start()
                assert bool(await within(30, lambda: shop.world.etcd.state.size == 7, 0.01)) == is_small
                assert is_small or (shop.world.etcd.state.size == 6 and await says(shop, "n7 joins once"))
            await reach("the seventh node", lambda: shop.world.etcd.state.size == 7, 0.01)
        assert not need_snapshot(shop.world.etcd.state) and shop.world.etcd.state.snapshots.write_backup_bases
        await shop.settle()
        await reach("seven voters", lambda: not plan.changes(shop.world.etcd.state))
        await asyncio.sleep(20)  # for etcd to follow
        assert (await give_up(shop)).has_copies
        await reach("the shard to serve", lambda: shop.has_text("early", "text"))
        assert await shop.found("text") == ["early", "late"]

    script()


@simulated(nodes=7, deleted_keep_s=KEEP_S)
async def test_an_interim_snapshot_keeps_no_marker_for_good(shop):
    await shop.store(record("a", "text"))
    await reach("an interim snapshot", lambda: shop.world.etcd.state.snapshots.newest_whole)
    await shop.store(deletion("a"))
    assert await within(300, lambda: is_forgotten(shop, "a"))
    assert len(shop.world.etcd.state.snapshots.kept) == 1


@simulated(nodes=7)
async def test_a_cluster_that_has_shrunk_makes_write_backups_until_its_next_snapshot(shop):
    await begin(shop)
    await shop.store(record("late", CARD))
    await shop.ask("remove_node", id=next(name for name in shop.world.machines if name not in shop.shards[0].holders))
    await reach("six nodes", lambda: shop.world.etcd.state.size == 6)
    await shop.store(record("last", CARD))
    await asyncio.sleep(5)
    assert copied(shop).count(CARD.encode()) == 2
    await shop.snapshot()
    assert await within(10, lambda: not manifests_of(shop)[0][1].write_backups)


@simulated(nodes=7)
async def test_a_give_up_says_that_writes_are_lost_if_their_snapshot_has_yet_to_be_taken(shop):
    await begin(shop)
    shop.archive.objects.clear()
    with no_shard_is_small(), snapshots_hang():
        await move_to(shop.world, s.Places("/new", abandon=True))
        await reach("carbons to begin", lambda: shop.world.etcd.state.snapshots.least_base)
        assert not (await give_up(shop)).has_copies
        assert await within(60, lambda: says(shop, "has lost copies of writes"))


@simulated(nodes=7)
async def test_large_write_backups_get_one_snapshot_which_pushes_out_no_other(shop):
    taken = await begin(shop)
    with patch.multiple(write_backups, SNAPSHOT_BYTES=1000, SNAPSHOT_SHARE=0):
        before = shop.world.etcd.state.snapshots.taken
        await shop.store(record("late", f"{CARD} {'long ' * 1000}"))
        assert await within(3 * TIDY_S, lambda: CARD.encode() not in copied(shop), 1)
    snapshots = shop.world.etcd.state.snapshots
    assert snapshots.taken == before + 1 and snapshots.is_ready(taken) and not snapshots.last_scheduled_ms


@pytest.mark.parametrize("fault", ["none", "a failover", "a restart of all three"])
@simulated(nodes=7)
async def test_no_reader_is_shown_a_change_that_the_bundle_lacks(shop, fault):
    async def is_any_shown() -> bool:
        found = [await shop.once("get_record", id=name) for name in ("new", "edited", "deleted")]
        return [one and one.chunks[0].text for one in found] != [None, "first", "first"]

    async def are_all_shown() -> bool:
        return await shop.found("second") == ["edited", "new"] and not await shop.text("deleted")

    await shop.store(record("edited", "first"), record("deleted", "first"))
    await shop.snapshot()
    machines, shard = shop.world.machines, shop.shards[0]
    stopped = {"none": [], "a failover": [shard.primary], "a restart of all three": list(shard.members)}[fault]
    with listing_no_write_backups(shop):
        changes = record("new", "second"), record("edited", "second"), deletion("deleted")
        assert not any(await asyncio.gather(*map(shop.is_stored, changes)))
        for name in stopped:
            machines[name].kill()
        await asyncio.sleep(5 * (len(stopped) == 1))
        for name in stopped:
            machines[name].start()
        assert not await within(20, is_any_shown, 0.1)
    assert await within(30, is_any_shown, 0.01)
    await shop.settle()
    need(await within(1, are_all_shown, 0.01), "all the changes to be shown")
    await lose_and_give_up(shop)
    assert await shop.found("second") == ["edited", "new"] and not await shop.text("deleted")


@simulated(nodes=7)
async def test_a_spare_that_replaces_a_silent_replica_shows_no_change_that_the_bundle_lacks(shop):
    async def is_shown() -> bool:
        found = [await attempt(shop.through(node).once("get_record", id="a")) for node in shop.shards[0].trusted]
        return any(one and one.chunks[0].text == "second" for one in found)

    await shop.store(record("a", "first"))
    await shop.snapshot()
    backups = set(shop.shards[0].trusted) - {shop.shards[0].primary}
    with listing_no_write_backups(shop):
        shop.lose(*backups)
        assert not await shop.is_stored(record("a", "second"))
        await reach("spares to be trusted", lambda: backups.isdisjoint(shop.shards[0].trusted))
        assert not await within(20, is_shown)
    assert await within(30, is_shown)


@simulated(nodes=7)
async def test_reads_go_on_after_a_failover_while_the_bundle_is_away(shop):
    await shop.store(record("a", "text"))
    await asyncio.sleep(2)
    with bundle_away(shop.world):
        shop.world.machines[shop.shards[0].primary].kill()
        await asyncio.sleep(10)
        assert await shop.once("get_record", id="a")


@pytest.mark.parametrize(("encrypt", "new_nodes"), [(True, 7), (False, 3), (True, 1)])
def test_a_restore_of_the_newest_snapshot_brings_back_the_writes_since(encrypt, new_nodes):
    @simulated(nodes=7, encrypt=encrypt)
    async def script(shop):
        await shop.store(first_version("redacted"))
        taken = await begin(shop)
        await redact(shop, "redacted")
        await shop.store(record("early", "edited"), record("late", "text"), record("hers", CARD, who="ada"))
        await shop.store(note("made", "text", "late"))
        await shop.store(record("his", "secret", who="bob"))
        await shop.erase("ada")
        shop.world.shape = replace(shop.world.shape, nodes=new_nodes)
        await restored(shop, taken)
        assert await shop.found("text") == ["late", "made"] and await shop.text("early") == "edited"
        assert not await shop.found(CARD) and await shop.found("clean") == ["redacted"]
        await shop.certificate(await shop.erase("bob"))
        assert CARD.encode() not in copied(shop) and b"secret" not in copied(shop)
        await restored(shop, None)
        assert await shop.found("text") == ["late", "made"] and not await shop.found("secret")
        assert not await says(shop, "has lost copies")

    script()


@simulated(nodes=7, shards=3)
async def test_a_restore_brings_back_the_records_that_have_moved_since_its_snapshot(shop):
    await shop.ask("put_tenant", s.TenantSettings(1))
    names = [f"r{number:02}" for number in range(40)]
    await shop.store(*(record(name, "text") for name in names[:30]))
    await shop.snapshot()
    await shop.spread(3)
    await shop.store(*(record(name, "text edited") for name in names[20:]))
    await restored(shop, None)
    assert await shop.found("text") == names and await shop.found("edited") == names[20:]
    await shop.store(*(record(name, "again") for name in names))


@pytest.mark.parametrize("without", [(), ("snapshots",)])
@simulated(nodes=7)
async def test_a_restore_from_folders_brings_back_the_writes_since_they_were_copied(shop, without):
    await begin(shop)
    backup = Backup(shop.world)
    await shop.store(record("early", "edited"), record("late", "text"), record("hers", CARD, who="ada"))
    await shop.store(note("made", "text", "late", "early"))
    await shop.erase("ada")
    if without:
        shop.archive.objects.clear()
    await restore_folders(shop, backup, without=without)
    assert await shop.found("text") == ["late", "made"] and await shop.text("early") == "edited"
    assert not await shop.found(CARD)


@pytest.mark.parametrize("has_ended", [False, True])
@simulated(nodes=7, shards=3)
async def test_a_restore_from_folders_keeps_the_edits_of_records_that_have_moved_since(shop, has_ended):
    await shop.ask("put_tenant", s.TenantSettings(1))
    names = [f"r{number:02}" for number in range(30)]
    await shop.store(*(record(name, "text", who=f"of {name}") for name in names))
    await shop.store(note("old", "made", *names[:10]))
    await shop.snapshot()
    backup = Backup(shop.world)
    await shop.store(*(record(name, "text edited", who=f"of {name}") for name in names[10:]))
    await (shop.spread(3) if has_ended else shop.ask("put_tenant", s.TenantSettings(3)))
    await shop.store(note("new", "made", *names[:-1]))
    await shop.erase("of r29")
    for restore in partial(restore_folders, shop, backup), partial(restored, shop, None):
        await restore()
        assert await shop.found("text") == names[:-1] and await shop.found("edited") == names[10:-1]
        assert await shop.found("made") == ["new", "old"]
    await shop.certificate(await shop.erase("of r01"))
    assert not await shop.found("made")


@simulated()
async def test_a_second_restore_passes_over_a_snapshot_that_the_first_has_rolled_back(shop):
    older = await begin(shop)
    await shop.store(record("undone", "text"))
    await shop.snapshot()
    await restored(shop, older)
    await restored(shop, None)
    assert await shop.found("text") == ["early"]
