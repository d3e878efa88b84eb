"""From seven nodes up, writes outlast all their shard's disks, and erasures reach their copies in the bundle."""

import asyncio
import contextlib
import os
import random
from unittest.mock import AsyncMock, patch

import msgspec
import pytest

from efface.api import schemas as s
from efface.base.errors import Refused, Unavailable
from efface.bundle.recovery_records import manifest_of
from efface.bundle.stores.objects import ArchiveError, Conflict, Full
from efface.cluster.keys.vault import Vault
from efface.shard.recovery.upkeep import ROOM_S, TIDY_S
from efface.shard.recovery.write_backups import SMALL_WRITE_BACKUPS, WriteBackups
from efface.snapshots.leader import SnapshotLeader
from tests.set_up import need
from tests.simulation.archive import items_in_write_backups, places_of
from tests.simulation.archive_faults import move_to
from tests.simulation.bundle.test_recovery_records import checkpoint, manifests_of, recovery_segments_of, restored
from tests.simulation.bundling import bundle_away
from tests.simulation.erasure.test_markers import KEEP_S, forgotten
from tests.simulation.plain import record, summary
from tests.simulation.redactions import CARD, first_version, redact
from tests.simulation.restores.test_after_give_ups import lose_and_give_up
from tests.simulation.scripted import reach, simulated, within, without_interim_snapshots
from tests.simulation.writes.test_following import deletion, note, told

HISTORIES = int(os.environ.get("EFFACE_CARBON_HISTORIES", "4"))


def copied(shop) -> bytes:
    """In any place, in force or not."""
    return msgspec.msgpack.encode([items_in_write_backups(shop.world, store) for store in shop.world.stores.values()])


async def begin(shop) -> str:
    await shop.store(record("early", "text"))
    return await shop.snapshot()


@pytest.mark.parametrize("encrypt", [True, False])
def test_an_acknowledged_write_outlasts_the_disks_of_three_nodes_in_seven(encrypt):
    @simulated(nodes=7, evict_after_s=5.0, encrypt=encrypt)
    async def script(shop):
        await begin(shop)
        await shop.store(record("late", "text"))
        shop.lose(*shop.shards[0].holders)
        if not await within(30, lambda: shop.once("get_record", id="early")):
            await shop.give_up_first_shard()
        await reach("the shard to serve", lambda: shop.has_text("early", "text"))
        assert await shop.text("late") == "text"

    script()


@simulated(nodes=6)
async def test_a_cluster_in_which_no_minority_holds_a_shard_puts_no_content_into_the_bundle(shop):
    await begin(shop)
    await shop.store(record("late", "text"))
    assert [(manifest.archive, manifest.write_backups) for _, manifest in manifests_of(shop)] == [("", {})]


@pytest.mark.parametrize("fails_over", [False, True])
@pytest.mark.parametrize("how", ["person", "record", "redaction", "tenant"])
@simulated(nodes=7)
async def test_no_write_backup_keeps_erased_text_at_the_certificate_and_no_late_write_brings_it_back(
    shop, how, fails_over
):
    await begin(shop)
    hers = first_version("a")
    with patch.object(shop.bundle, "swap", AsyncMock(wraps=shop.bundle.swap)) as swap:
        await shop.store(hers, record("b", "bystander"))
        [made] = (await shop.put(summary("made", ["a", "b"], CARD))).results
        await shop.store(note("above", CARD, s.Parent(artifact="made", version=made.version)))
        await shop.store(note("moved", CARD, "a"))
        await shop.store(note("moved", "harmless", "b"))
        await shop.other("other").store(record("c", "neighbour"))
    need(copied(shop).count(CARD.encode()) >= 4, "her text in the carbons")
    if fails_over:
        await shop.fail_over(0)
    target = {"person": {"subject": hers.subjects[0]}, "record": {"record": "a"}, "tenant": {"everything": True}}
    await shop.certificate(await (redact(shop, "a") if how == "redaction" else shop.erase(**target[how])))
    digest = shop.world.digests.of(shop.world.digests.tenant(shop.name), "subject", hers.subjects[0])
    for call in None, *(call for call in swap.call_args_list if call.args[0].startswith("facts/")):
        with contextlib.suppress(Conflict):
            _ = call and await shop.bundle.swap(*call.args)
        assert CARD.encode() not in copied(shop) and (how == "redaction" or digest not in copied(shop))
    assert (b"bystander" in copied(shop)) == (how != "tenant")
    await lose_and_give_up(other := shop.other("other"))
    assert await other.text("c") == "neighbour"
    if how != "tenant":
        assert not await shop.found(CARD) and await shop.text("b") == "bystander"
        assert await shop.found("clean") == ["a"] * (how == "redaction")


@simulated(nodes=7, evict_after_s=5.0)
async def test_a_person_who_is_erased_while_her_shard_is_lost_does_not_come_back_from_the_write_backups(shop):
    await begin(shop)
    await shop.store(record("a", CARD, who="ada"), record("b", "kept"))
    await shop.store(note("made", CARD, "a", "b"))
    shop.lose(*shop.shards[0].holders)
    erasure = await shop.erase("ada")
    await shop.give_up_first_shard()
    await reach("the shard to serve", lambda: shop.has_text("b", "kept"))
    assert not await shop.found(CARD)
    await shop.certificate(erasure)
    assert CARD.encode() not in copied(shop)
    assert await told(shop, record("a", "again", who="bob")) == ["erased"]


@simulated(nodes=7)
async def test_a_write_that_is_sent_again_to_the_next_primary_gets_the_write_backup_that_the_first_could_not_make(shop):
    await begin(shop)
    await shop.store(record("other", "text"))
    with bundle_away(shop.world):
        assert not await within(1, lambda: shop.is_stored(record("late", "text")))
        (machine := shop.world.machines[shop.shards[0].primary]).kill()
    machine.start()
    await shop.store(record("late", "text"))
    await shop.settle()
    await lose_and_give_up(shop)
    assert await shop.text("late") == "text"


@pytest.mark.parametrize("at", [0, 1, 2])
@simulated(nodes=7, shards=3, evict_after_s=5.0)
async def test_writes_outlast_any_shard_of_a_spread_and_are_erased_from_all(shop, at):
    await shop.ask("put_tenant", s.TenantSettings(2))
    await begin(shop)
    names = [f"r{number:02}" for number in range(40)]
    await shop.store(*(record(name, f"{CARD} {name}") for name in names))
    await shop.spread(3)
    await lose_and_give_up(shop, at)
    assert await shop.found(CARD) == names
    digests, state = shop.world.digests, shop.world.etcd.state
    known = state.tenants[tenant := digests.tenant(shop.name)]
    moved = [name for name in names if known.shard_of(digests.of(tenant, "record", name)) == known.shards[2]]
    await shop.certificate([await shop.erase(f"of {name}") for name in moved][-1])
    assert [name for name in moved if f"{CARD} {name}".encode() in copied(shop)] == []


@simulated(nodes=7)
async def test_a_restore_goes_back_to_an_older_snapshot_and_leaves_no_write_backup_of_the_lost_cluster(shop):
    taken = await begin(shop)
    await shop.snapshot()
    await shop.store(record("a", CARD, who="ada"))
    await restored(shop, taken)
    assert not await shop.found(CARD)
    await shop.certificate(await shop.erase("ada"))
    assert CARD.encode() not in copied(shop)
    await shop.store(record("late", "text"))
    await lose_and_give_up(shop)
    assert await shop.found("text") == ["early", "late"]


@simulated(nodes=7)
async def test_write_backups_move_with_the_bundle(shop):
    await begin(shop)
    await shop.store(record("a", CARD, who="ada"), record("late", "text"))
    need((await move_to(shop.world, s.Places(None, "/new"))).state == "done", "the move")
    await shop.certificate(await shop.erase("ada"))
    assert CARD.encode() not in copied(shop)
    await lose_and_give_up(shop)
    assert await shop.text("late") == "text"


@pytest.mark.parametrize("abandons", [False, True])
@simulated(nodes=7)
async def test_no_certificate_overlooks_the_write_backups_in_a_place_that_the_bundle_has_left(shop, abandons):
    await begin(shop)
    await shop.store(record("a", CARD, who="ada"))
    await checkpoint(shop)
    delete = shop.bundle.delete

    async def delete_no_recovery_records(names: list[str]) -> None:
        if any(name.startswith("facts/") for name in names):
            raise ArchiveError("it does not answer")
        await delete(names)

    with patch.object(shop.bundle, "delete", delete_no_recovery_records):
        with patch.object(WriteBackups, "purge", AsyncMock(side_effect=ArchiveError("it is slow"))):
            erasure = await shop.erase("ada")
            await asyncio.sleep(10)
            shop.world.spawn(move_to(shop.world, s.Places(None, "/new", abandon=abandons)))
            await reach("the switch", lambda: places_of(shop.world)[1] == "/new")
        need(CARD.encode() in copied(shop), "her text in the old place")
        if (await shop.status_after(30, erasure)).state == "complete":
            assert "abandoned" in {outcome for _, outcome in await shop.outcomes(erasure)}
    await shop.certificate(erasure)
    assert abandons or CARD.encode() not in copied(shop)


@simulated(nodes=7)
async def test_write_backups_that_the_bundle_has_lost_are_made_again(shop):
    await begin(shop)
    await shop.store(record("late", "text"))
    for name in recovery_segments_of(shop):
        del shop.bundle.objects[name]
    await asyncio.sleep(TIDY_S + 5)
    await lose_and_give_up(shop)
    assert await shop.text("late") == "text"


@simulated(nodes=7)
async def test_small_write_backups_are_merged_and_go_once_a_whole_snapshot_has_their_items(shop):
    await begin(shop)
    for number in range(3 * SMALL_WRITE_BACKUPS):
        await shop.store(record(f"r{number}", CARD))
    assert len(manifests_of(shop)[0][1].write_backups) <= SMALL_WRITE_BACKUPS
    assert copied(shop).count(CARD.encode()) == 3 * SMALL_WRITE_BACKUPS
    for _ in range(2):
        await shop.snapshot()
        await asyncio.sleep(TIDY_S + 1)
    assert CARD.encode() not in copied(shop)
    await shop.fail_over(0)
    await shop.store(record("late", "text"))
    assert CARD.encode() not in copied(shop)


@simulated(nodes=7, deleted_keep_s=KEEP_S, evict_after_s=5.0)
async def test_no_write_backup_gives_a_forgotten_records_id_back_to_its_person(shop):
    taken = await begin(shop)
    await shop.store(record("a", CARD, who="ada"))
    await shop.store(deletion("a"))
    await asyncio.sleep(2 * KEEP_S)
    await shop.snapshot()
    await shop.ask("delete_snapshot", id=taken)
    need(await forgotten(shop, "a"), "the marker to go")
    await asyncio.sleep(1)
    await lose_and_give_up(shop)
    await shop.store(record("a", "his", who="bob"))
    await shop.certificate(await shop.erase("ada"))
    assert await shop.text("a") == "his"


@pytest.mark.parametrize("seed", range(HISTORIES))
@simulated(nodes=7, shards=2, evict_after_s=20.0)
async def test_any_history_reads_the_same_after_its_shard_is_lost_amid_writes(shop, seed):
    rng, words = random.Random(seed), dict[str, set[str]]()  # by id, all that it has held
    records, artifacts, busy = [f"r{n}" for n in range(10)], [f"a{n}" for n in range(5)], dict[str, int]()
    await shop.ask("put_tenant", s.TenantSettings(1))
    await begin(shop)

    async def write_on(name: str) -> None:
        while True:
            if await shop.is_stored(record(name, str(count := busy.get(name, 0) + 1), revision=count)):
                busy[name] = count
            await asyncio.sleep(0.01)

    async def erase(person: str) -> None:
        before = {name for name in records if await shop.text(name)}
        await shop.certificate(await shop.erase(person))
        taken = [word for name in sorted(before) if not await shop.text(name) for word in words[name]]
        assert [word for word in taken if word.encode() in copied(shop)] == []

    async def read_all() -> list[object]:
        found = [await shop.ask("get_record", id=name) for name in records]
        return found + [await shop.text(name) for name in artifacts]

    for step in range(60):
        name, word, person, dice = rng.choice(records), f"w{step:03}w", f"p{rng.randrange(12)}", rng.random()
        if dice < 0.45:
            await shop.put(record(name, word, who=person))
            words.setdefault(name, set()).add(word)
        elif dice < 0.75:
            below, made = sorted(rng.sample(artifacts, 2))
            cited = await shop.ask("get_artifact", id=below)
            more = [s.Parent(artifact=below, version=cited.version)] if cited and cited.text else []
            await shop.put(rng.choice([note(made, word, name, *more), summary(made, [name], word, *more)]))
            words.setdefault(name, set()).add(word)
        elif dice < 0.83:
            await shop.put(rng.choice([deletion(name), s.Artifact(rng.choice(artifacts), deleted=True)]))
        elif dice < 0.89:
            await erase(person)
        elif dice < 0.93:
            await shop.fail_over(rng.randrange(2))
            await shop.settle()
        elif dice < 0.97:
            await shop.snapshot()
            await asyncio.sleep(rng.choice([0, TIDY_S]))
        else:
            await shop.spread(2)
    await asyncio.sleep(5)
    expected, writers = await read_all(), [shop.world.spawn(write_on(f"busy{n}")) for n in range(4)]
    await asyncio.sleep(rng.random())
    for writer in writers:
        writer.cancel()
    await lose_and_give_up(shop, rng.randrange(len(shop.shards)))
    assert [(one, other) for one, other in zip(expected, await read_all(), strict=True) if one != other] == []
    assert [name for name, count in busy.items() if int(await shop.text(name) or 0) < count] == []
    await erase(f"p{rng.randrange(12)}")


@pytest.mark.parametrize("waits", [True, False])
@pytest.mark.parametrize("lost", ["the newest snapshot", "the binder"])
@simulated(nodes=7)
async def test_writes_that_are_in_no_snapshot_and_no_write_backup_get_a_new_snapshot(shop, lost, waits):
    await begin(shop)
    await shop.store(record("late", "text"))
    if lost == "the binder":
        for machine in shop.world.machines.values():
            machine.kill()
        del shop.bundle.objects[manifest_of(0)]
        for machine in shop.world.machines.values():
            machine.start()
    else:
        first, newest = set(shop.archive.objects), await shop.snapshot()
        await shop.store(record("later", "text"))
        await asyncio.sleep(2 * TIDY_S)
        newer = await shop.snapshot()
        await asyncio.sleep(2 * TIDY_S)
        need(b"late" not in copied(shop), "the carbons to have gone")
        await shop.ask("delete_snapshot", id=newest)
        for name in [name for name in shop.archive.objects if name.startswith("content-") and name not in first]:
            del shop.archive.objects[name]
        await shop.erase("of later")  # its purge finds the damage
        await reach("the damage to show", lambda: shop.world.etcd.state.snapshots.by_id[newer].damage, 0.01)
    await shop.store(record("last", "text"))
    await asyncio.sleep(2 * TIDY_S * waits)
    await lose_and_give_up(shop)

    async def is_warned():
        return "has lost copies of writes" in repr(await shop.ask("cluster"))

    assert await shop.text("late") == "text" or (not waits and await within(10, is_warned))


@simulated(nodes=7)
async def test_write_backups_leave_the_room_that_erasures_need(shop):
    async def is_refused():
        with contextlib.suppress(Refused):
            return not await shop.is_stored(record("late", "text"))
        return True

    async def is_shown():
        return "bundle is nearly full" in repr((await shop.ask("cluster")).problems)

    await begin(shop)
    with patch.object(shop.bundle, "require_room", AsyncMock(side_effect=Full("but for its reserve"))):
        assert await within(5, is_refused)
        await shop.certificate(await shop.erase("of early"))
        assert await is_refused() and await within(10, is_shown)
    await asyncio.sleep(2 * ROOM_S)
    assert not await is_refused()
    await asyncio.sleep(10)
    assert not await is_shown()


@without_interim_snapshots()
@simulated(nodes=7)
async def test_a_majority_takes_writes_though_one_of_its_nodes_missed_the_first_snapshot(shop):
    machines, holders = shop.world.machines, list(shop.world.etcd.state.shards[0].holders)
    absent = next(name for name in shop.world.etcd.state.control if name not in holders)
    machines[absent].kill()  # before the first write, for which the snapshots' key is dealt
    await asyncio.sleep(5)
    await shop.store(record("a", "text"))
    await shop.snapshot()
    for machine in machines.values():
        machine.kill()
    for name in *holders, absent:
        machines[name].start()
    reached = shop.through(holders[0])
    await reach("the majority to serve", lambda: reached.once("get_record", id="a"))
    assert await within(60, lambda: reached.is_stored(record("b", "text")))
    for machine in (machine for machine in machines.values() if not machine.running):
        machine.start()
    await shop.settle()
    await asyncio.sleep(10)  # for the absent node's share
    await lose_and_give_up(shop)
    assert await shop.text("b") == "text"


@without_interim_snapshots()
@pytest.mark.parametrize("was_logged", [True, False], ids=["now", "under an earlier release"])
@simulated(nodes=7)
async def test_writes_go_on_though_the_snapshots_key_is_lost_for_good(shop, was_logged):
    with contextlib.nullcontext() if was_logged else patch.object(SnapshotLeader, "_log_write_backup_key", AsyncMock()):
        await begin(shop)
        for machine in shop.world.machines.values():
            machine.kill()
    lost, open_ = shop.world.etcd.state.snapshots.secret, Vault.open

    async def open_others(vault: Vault, name: str) -> bytes:
        if name == lost:
            raise Unavailable("too few keepers gave their share of a key")
        return await open_(vault, name)

    with patch.multiple(Vault, open=open_others, is_beyond_recall=AsyncMock(side_effect=lost.__eq__)):
        for machine in shop.world.machines.values():
            machine.start()
        assert await within(60, lambda: shop.is_stored(record("late", "text")))
        assert (b"late" in copied(shop)) == was_logged


@simulated(nodes=7)
async def test_the_snapshot_that_has_taken_the_place_of_write_backups_is_deleted_only_after_a_newer_one(shop):
    async def is_deleted(snapshot: str) -> bool:
        try:
            await shop.ask("delete_snapshot", id=snapshot)
        except Refused as refusal:
            assert "Take a newer snapshot first" in refusal.message
            return False
        return True

    first = await begin(shop)
    await shop.store(record("late", "text"))
    await asyncio.sleep(TIDY_S)
    assert await is_deleted(await shop.snapshot())  # the write backups are still there
    base = await shop.snapshot()
    await reach("the carbons to go", lambda: b"late" not in copied(shop))
    was_deleted = await is_deleted(base)
    await lose_and_give_up(shop)
    assert await shop.text("late") == "text" and not was_deleted
    newer = await shop.snapshot()
    assert [await is_deleted(each) for each in (base, newer, first, newer)] == [True, False, True, False]
