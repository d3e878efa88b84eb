"""A shard's entries in the recovery log. Each flaw that models/entries.py catches has its case here."""

import asyncio
import contextlib
from collections.abc import Iterator
from unittest.mock import AsyncMock, patch

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from efface.base.config.settings import ConfigError
from efface.bundle.entries import Changes, seal_entry
from efface.bundle.envelopes import Envelope
from efface.bundle.recovery_log import segments
from efface.bundle.recovery_records import Did, manifest_of
from efface.bundle.sealing import new_key
from efface.bundle.stores.objects import ArchiveError
from efface.cluster.recording.client import RecoveryLog
from efface.shard.recovery.access import Access
from efface.shard.recovery.saving import Saving
from efface.shard.recovery.upkeep import TIDY_S
from efface.shard.recovery.write_backups import ENTRY_ITEMS
from tests.set_up import need
from tests.simulation import restoring
from tests.simulation.archive import changes_in, entries_in
from tests.simulation.bundle.test_recovery_records import (
    checkpoint,
    is_named,
    recovery_records_of,
    recovery_segments_of,
    restored,
)
from tests.simulation.bundle.test_signed_recovery_manifests import (
    a_deletion_of_each,
    give_up_warns,
    lose_the_shard,
    manifest_in,
)
from tests.simulation.bundle.test_write_backups import copied
from tests.simulation.plain import record
from tests.simulation.redactions import CARD
from tests.simulation.restores.test_after_give_ups import lose_and_give_up
from tests.simulation.scripted import reach, simulated, within
from tests.simulation.writes.test_following import deletion, note, told


@contextlib.contextmanager
def manifests_away() -> Iterator[None]:
    """As when the home is away and a mirror has the recovery log."""
    away = AsyncMock(side_effect=ArchiveError("it is away"))
    with patch.object(Access, "_ask", away), patch.object(RecoveryLog, "read", away):
        yield


async def begin(shop) -> str:
    await shop.store(record("a", "secret"), record("b", "first"))
    taken = await shop.snapshot()
    await checkpoint(shop)
    return taken


def in_sizes(*sizes: int):
    def make_test(script):
        @pytest.mark.parametrize("nodes", sizes)
        def test(nodes):
            simulated(nodes=nodes)(script)()

        return test

    return make_test


@in_sizes(1, 3, 7)
async def test_a_write_costs_one_entry_and_nothing_else_in_the_bundle(shop):
    await begin(shop)
    with patch.object(Access, "_ask", autospec=True, side_effect=Access._ask) as ask:
        for number in range(10):
            await shop.store(record(f"r{number}", "text"))
        await shop.store(deletion("a"))
    assert len(entries_in(shop.world)) == 11 and not ask.call_count


@simulated()
async def test_writes_do_not_wait_for_each_others_entries(shop):
    async def append_slowly(*arguments) -> None:
        await asyncio.sleep(1)
        await append(*arguments)

    async def store(number: int) -> None:
        await asyncio.sleep(number / 10)
        await shop.store(record(f"r{number}", "text"))

    await begin(shop)
    append, clock = RecoveryLog.append, asyncio.get_running_loop().time
    with patch.object(RecoveryLog, "append", append_slowly):
        began = clock()
        await asyncio.gather(*map(store, range(5)))
    assert clock() - began < 1.9


@in_sizes(3, 7)
async def test_all_is_acknowledged_without_the_recovery_manifest_across_failovers_and_a_restore_undoes_none(shop):
    taken = await begin(shop)
    with manifests_away():
        for minute in range(3):
            await shop.store(record(f"hers {minute}", "text", who="ada"), record(f"gone {minute}", "secret"))
            await shop.store(deletion(f"gone {minute}"), record("b", f"minute {minute}"))
            await shop.store(*(record(f"many {minute} {number}", "text") for number in range(ENTRY_ITEMS + 1)))
            await shop.fail_over(0)
            await asyncio.sleep(TIDY_S)
        await shop.store(deletion("a"))
        restoring.destroy(shop.world)
    await restored(shop, taken)
    assert not await shop.found("secret")
    assert await shop.text("b") == ("minute 2" if shop.world.shape.nodes == 7 else "first")
    await shop.erase("ada")
    assert set(await told(shop, *(record(f"hers {n}", "text", who="bob") for n in range(3)))) == {"erased"}


@simulated(nodes=7)
async def test_a_new_primary_without_the_recovery_manifest_copies_what_its_predecessor_could_not(shop):
    await begin(shop)
    with manifests_away():
        with patch.object(RecoveryLog, "append", AsyncMock(side_effect=ArchiveError("it is away"))):
            need(not await within(1, lambda: shop.is_stored(record("b", "second"))), "a write with no reply")
            await shop.fail_over(0)
        await reach("the write to show", lambda: shop.has_text("b", "second"))
        await shop.store(note("made", "text", "b"))
        lose_the_shard(shop)
    await shop.give_up_first_shard()
    assert await within(60, lambda: shop.has_text("b", "second")) and await shop.text("made") == "text"


@simulated(nodes=7)
async def test_a_large_batch_goes_straight_to_a_checkpoint(shop):
    await begin(shop)
    await shop.store(*(record(f"r{number}", CARD) for number in range(ENTRY_ITEMS)))
    assert not any(changes.items for changes in changes_in(shop.world, 0, manifest_in(shop)))
    await lose_and_give_up(shop)
    assert await shop.text("r0") == CARD


@simulated()
async def test_no_entry_is_recorded_before_its_commit(shop):
    await begin(shop)
    primary = shop.shards[0].primary
    shop.cut(*((primary, other) for other in shop.shards[0].members if other != primary))
    shop.world.spawn(shop.through(primary).is_stored(deletion("a")))
    assert not await within(
        0.5, lambda: any(recovery_record.did is Did.DELETE for recovery_record in recovery_records_of(shop)), 0.01
    )


@simulated()
async def test_an_entry_that_comes_after_the_next_primarys_checkpoint_is_not_acknowledged(shop):
    async def hold_up(log, *entry) -> None:
        held.append((log, *entry))
        await asyncio.sleep(3600)

    await begin(shop)
    held = []
    with patch.object(RecoveryLog, "append", hold_up):
        writing = shop.world.spawn(shop.is_stored(record("new", "text", who="ada")))
        await reach("an entry", lambda: held, 0.01)
        writing.cancel()
    _, shard, term, *entry = held[0]
    await shop.fail_over(0)
    await reach("a checkpoint", lambda: manifest_in(shop).folded[1] > term)
    outcome = []

    async def append_both(log, *own) -> None:
        outcome.extend(await asyncio.gather(append(log, shard, term, *entry), return_exceptions=True))
        await append(log, *own)

    append = RecoveryLog.append
    with patch.object(RecoveryLog, "append", append_both):
        await shop.store(deletion("a"))
    assert outcome and None not in outcome


@pytest.mark.parametrize("fails_over", [False, True])
@simulated(nodes=7)
async def test_no_entry_can_be_read_after_its_purge_however_late_it_lands(shop, fails_over):
    await begin(shop)
    await shop.store(record("hers", CARD, who="ada"))
    late = {name: data for name, data in shop.bundle.objects.items() if segments.own([name])}
    need(CARD.encode() in copied(shop) and is_named(shop, "ada"), "her entry")
    if fails_over:
        await shop.fail_over(0)
    await shop.certificate(await shop.erase("ada"))
    shop.bundle.objects.update(late)
    assert CARD.encode() not in copied(shop) and not is_named(shop, "ada")


@simulated()
async def test_a_key_that_comes_back_with_an_old_recovery_manifest_is_dropped_again(shop):
    await begin(shop)
    await shop.store(record("hers", "text", who="ada"), record("his", "text", who="bob"))
    old = recovery_segments_of(shop) | {name: shop.bundle.objects[name] for name in segments.own(shop.bundle.objects)}
    key = shop.world.etcd.state.bundle.entry_keys[0]
    await shop.certificate(await shop.erase("ada"))
    shop.bundle.objects.update(old)
    need(is_named(shop, "ada"), "her entry")
    assert await within(2 * TIDY_S, lambda: key not in manifest_in(shop).entry_keys, 5)
    assert is_named(shop, "bob") and not is_named(shop, "ada")


@simulated()
async def test_a_purge_that_concerns_no_entry_keeps_the_key(shop):
    await begin(shop)
    await shop.certificate(await shop.erase("of a"))
    await shop.store(record("c", "text", who="bob"))
    key, before = shop.world.etcd.state.bundle.entry_keys[0], recovery_segments_of(shop)
    await shop.certificate(await shop.erase("nobody"))
    assert (shop.world.etcd.state.bundle.entry_keys[0], recovery_segments_of(shop)) == (key, before)
    await shop.certificate(await shop.erase("bob"))
    assert key not in manifest_in(shop).entry_keys and not is_named(shop, "bob")


@simulated()
async def test_a_purge_reaches_the_recovery_records_that_were_sealed_to_a_key_which_the_recovery_manifest_has_lost(
    shop,
):
    await begin(shop)
    del shop.bundle.objects[manifest_of(0)]
    with patch("efface.shard.recovery.upkeep._settle_earlier_terms", lambda _: asyncio.sleep(30)):
        with manifests_away():
            await shop.fail_over(0)
            await shop.settle()
            await shop.store(record("hers", "text", who="ada"))
        await shop.certificate(await shop.erase("ada"))
    with patch("efface.shard.recovery.recovery_segments.RecoverySegments.tidy", AsyncMock()):
        assert not await within(40, lambda: is_named(shop, "ada"))


@simulated(nodes=7)
async def test_a_give_up_believes_no_entry_that_its_primary_has_not_signed(shop):
    async def append_another(log, shard, term, number, sealed) -> None:
        key, envelope = Ed25519PrivateKey.from_private_bytes(new_key()), Envelope(state.bundle.entry_keys[0])
        await append(
            log,
            shard,
            term,
            number,
            seal_entry((shard, term, number), Changes(recovery_records, None, 0), envelope, key),
        )

    await begin(shop)
    append, recovery_records, state = RecoveryLog.append, a_deletion_of_each(shop), shop.world.etcd.state
    with patch.object(RecoveryLog, "append", append_another):
        await shop.store(record("c", "text"))
    lose_the_shard(shop)
    has_warned = await give_up_warns(shop, "has lost facts")
    assert await within(60, lambda: shop.has_text("b", "first")) and has_warned


async def lose_an_entry(shop) -> str:
    taken = await begin(shop)
    with patch.object(RecoveryLog, "append", AsyncMock()):
        await shop.store(deletion("a"))
    await shop.store(record("c", "text"))
    return taken


@pytest.mark.parametrize("harm", ["deleted", "put back"])
@pytest.mark.parametrize("which", [0, -1, "recovery-log/", "recovery-copies/"])
@simulated()
async def test_no_one_object_or_folder_of_the_bundle_takes_the_last_entry_along(shop, which, harm):
    taken = await begin(shop)
    await shop.store(record("c", "text"))
    old, objects = dict(shop.bundle.objects), shop.bundle.objects
    await shop.store(deletion("a"))
    restoring.destroy(shop.world)
    changed = [name for name in segments.own(objects, segments.mask_of(0)) if objects[name] != old.get(name)]
    for name in [name for name in objects if name.startswith(which)] if isinstance(which, str) else [changed[which]]:
        del objects[name]
        objects.update({name: old[name]} if harm == "put back" and name in old else {})
    await restored(shop, taken)
    assert not await shop.found("secret")


@simulated()
async def test_a_restore_needs_the_operators_word_for_an_entry_that_is_lost(shop):
    taken = await lose_an_entry(shop)
    with pytest.raises(ConfigError, match="lacks an entry"):
        await shop.restore(taken)


@pytest.mark.parametrize("fails_over", [False, True])
@simulated()
async def test_the_nodes_make_up_for_an_entry_that_is_lost(shop, fails_over):
    taken = await lose_an_entry(shop)
    if fails_over:
        await shop.fail_over(0)
    await asyncio.sleep(TIDY_S + 5)
    await restored(shop, taken)
    assert not await shop.found("secret")


@simulated(nodes=7)
async def test_a_give_up_takes_no_item_from_an_entry_that_has_overtaken_a_missing_one(shop):
    async def drop_the_first(log, shard, term, number, sealed) -> None:
        numbers.append(number)
        await (asyncio.sleep(3600) if number == numbers[0] else append(log, shard, term, number, sealed))

    await begin(shop)
    await shop.store(note("made", "old", "b"))
    append, numbers = RecoveryLog.append, []
    with patch.object(RecoveryLog, "append", drop_the_first), patch.object(Saving, "cut", side_effect=ArchiveError("")):
        writes = [shop.world.spawn(shop.is_stored(record("source", "text")))]
        await reach("its entry", lambda: numbers, 0.01)
        writes.append(shop.world.spawn(shop.is_stored(note("made", "overtaking", "source"))))
        await reach("the next entry", lambda: len(numbers) > 1, 0.01)
        await asyncio.sleep(0.5)
        need(b"overtaking" in copied(shop), "the artifact in the next entry")
        need(numbers[0] not in {entry.number for entry in entries_in(shop.world)}, "a missing entry")
        need(not any(write.done() and write.result() for write in writes), "no acknowledgement")
        lose_the_shard(shop)
        await asyncio.wait(writes)  # until then, a node that has survived would send them to the next primary
    assert not await give_up_warns(shop, "has lost facts")
    assert await shop.text("made") == "old" and await shop.text("source") is None
