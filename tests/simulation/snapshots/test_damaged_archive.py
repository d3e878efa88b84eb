"""Damage to any object of the snapshots or the bundle is not believed. It is mended, or the loss is reported."""

import asyncio
import re

import pytest

from efface.base.config.settings import ConfigError
from efface.bundle.recovery_log.segments import Entry, contents_of
from efface.bundle.recovery_records import items_key, recovery_segment_of
from tests.damage import DAMAGES, deleted, flipped, kind_of
from tests.simulation.bundle.test_recovery_records import checkpoint, fill_a_recovery_segment, manifests_of
from tests.simulation.bundling import copy_of_bundle
from tests.simulation.plain import record
from tests.simulation.restores.test_after_give_ups import lose_and_give_up
from tests.simulation.restoring import destroy
from tests.simulation.scripted import PATIENCE_S, reach, simulated, within
from tests.simulation.shrinking import WITH_ANY
from tests.simulation.writes.test_following import deletion

RECORDS = [record(f"r{n}", f"canary {n} " + "words " * 20) for n in range(300)]
KEPT = RECORDS[:60]
KINDS = [
    *(("archive", kind) for kind in ("content-*/*-*/*.*-*", "bundle-position", "markers/*-*", "pulses/*")),
    *(
        ("bundle", kind)
        for kind in ("head", "manifests/*.*-*", "keys/*.*-*", "tail", "entries/*-*", "markers/*-*", "pulses/*")
    ),
    ("bundle", "facts/*/binder"),
    ("bundle", "counts/*/binder"),
    ("bundle", "facts/gate-*"),
    ("bundle", "tail-position"),
    ("bundle", "recovery-copies/*-*"),
    *((place, kind) for place in ("archive", "bundle") for kind in ("anchor", "recovery-log/gate", "recovery-log/*-*")),
]


@pytest.fixture(autouse=True)
def segments_stay(monkeypatch):
    """For as long as in the product, or none would be left to damage."""
    monkeypatch.delitem(WITH_ANY, "COLLECT_S")


@simulated(encrypt=False)
async def test_records_in_a_zeroed_block_of_a_snapshot_can_be_written_again(shop):
    await shop.store(*RECORDS)
    taken = await shop.snapshot()
    [(name, data)] = [(name, data) for name, data in shop.archive.objects.items() if b"canary" in data]
    shop.archive.objects[name] = data[:8192] + bytes(4096) + data[12288:]
    await shop.restore(taken)
    await reach("the restored cluster", lambda: shop.is_stored(record("new", "text")))
    assert {result.status for result in (await shop.put(*RECORDS)).results} == {"stored"}


async def filled(shop):
    """Returns a snapshot, since which ada has been erased."""
    await shop.store(*KEPT, record("hers", "secret", who="ada"), record("his", "private", who="bob"))
    taken = await shop.snapshot()
    await shop.certificate(await shop.erase("ada"))
    await asyncio.sleep(5)
    return taken


def damage_one(store, kind, damage):
    """Returns its name, and what it was."""
    name = min(name for name in store.objects if kind_of(name) == kind)
    return damage_named(store, name, damage)


def damage_named(store, name, damage):
    if (data := damage(sound := store.objects.pop(name))) is not None:
        store.objects[name] = data
    return name, sound


async def lacking(shop):
    """The records that a restored cluster lacks, once it has shown that it serves nothing wrong."""
    await reach("the restored cluster", lambda: shop.is_stored(record("new", "text")))
    assert not await shop.found("secret") and not await shop.is_stored(record("late", "secret", who="ada"))
    texts = [await shop.text(one.id) for one in KEPT]
    assert all(text in (None, one.chunks[0].text) for text, one in zip(texts, KEPT, strict=True))
    return [one for text, one in zip(texts, KEPT, strict=True) if text is None]


def with_each_damage(script):
    def test(place, kind, damage, encrypt):
        shape = simulated(encrypt=encrypt, shrunk=("TAIL_BYTES", "PART_BYTES"))
        shape(script)(place=place, kind=kind, damage=damage)

    cases = [(*each, damage, True) for each in KINDS for damage in DAMAGES]
    cases += [(*KINDS[0], damage, False) for damage in DAMAGES]
    return pytest.mark.parametrize(("place", "kind", "damage", "encrypt"), cases)(test)


@simulated(shrunk=("TAIL_BYTES", "PART_BYTES"))
async def test_every_kind_of_object_is_listed(shop):
    await filled(shop)
    found = {(place, kind_of(name)) for place in ("archive", "bundle") for name in getattr(shop, place).objects}
    assert found == set(KINDS), sorted(found)


@with_each_damage
async def test_after_a_loss_a_restore_is_right_or_says_what_it_lacks(shop, place, kind, damage):
    taken = await filled(shop)
    destroy(shop.world)
    name, sound = damage_one(getattr(shop, place), kind, damage)
    records = contents_of(copy_of_bundle(shop.world), sound).records if kind.startswith("recovery-") else []
    has_entries = any(isinstance(each, Entry) for each in records) and name in shop.bundle.objects
    if (kind == "facts/*/binder" or has_entries) and damage is not flipped:
        with pytest.raises(ConfigError, match="has lost facts"):
            await shop.restore(taken)
    elif not await shop.try_to_restore(taken):
        assert damage is not flipped, "one bit has cost the whole restore"
    elif lost := await lacking(shop):
        assert damage is not flipped or (len(lost) == 1 and kind.startswith("content"))
        assert await within(PATIENCE_S, lambda: shop.world.etcd.state.snapshots.by_id[taken].damage), "nothing is said"
        assert await shop.is_stored(*lost)


@with_each_damage
async def test_a_living_cluster_mends_it_and_can_be_restored_whole(shop, place, kind, damage):
    await filled(shop)
    name, sound = damage_one(store := getattr(shop, place), kind, damage)
    if damage is deleted and kind in ("tail", "markers/*-*"):  # as in an empty mount point, where nothing is written
        await asyncio.sleep(PATIENCE_S)
        problems = (await shop.ask("cluster")).problems
        assert name not in store.objects and any(re.search("is missing|is empty", each) for each in problems), problems
        store.objects[name] = sound
    assert ("snapshots", "verified") in await shop.outcomes(await shop.erase("bob"))
    assert not shop.archive.holds("private")
    taken = await shop.snapshot()
    await asyncio.sleep(5)
    assert await shop.try_to_restore(taken)
    assert not await lacking(shop) and not await shop.found("private")


@pytest.mark.parametrize("encrypt", [True, False])
@pytest.mark.parametrize("older_one_needs_it", [False, True])
def test_a_lost_file_of_which_the_newest_snapshot_shows_only_erased_rows_holds_up_no_erasure(
    encrypt, older_one_needs_it
):
    @simulated(encrypt=encrypt)
    async def script(shop):
        await shop.store(*(record(f"hers{n}", "secret", who="ada") for n in range(3)))
        if older_one_needs_it:
            await shop.store(record("edited", "old"))
        await shop.snapshot()
        [lost] = [name for name in shop.archive.objects if name.startswith("content-")]
        await shop.store(*KEPT, record("edited", "new"), record("his", "private", who="bob"))
        taken = await shop.snapshot()
        await shop.certificate(await shop.erase("ada"))
        del shop.archive.objects[lost]

        assert (await shop.status_after(PATIENCE_S, await shop.erase("bob"))).state == "complete"
        assert not shop.archive.holds("private")
        assert await shop.try_to_restore(taken)
        assert not await lacking(shop) and not await shop.found("private")
        assert await shop.text("edited") == "new"

    script()


@pytest.mark.parametrize("damage", DAMAGES)
@simulated()
async def test_a_damaged_recovery_segment_undoes_no_deletion(shop, damage):
    taken = await filled(shop)
    await shop.store(deletion("his"))
    await fill_a_recovery_segment(shop)
    destroy(shop.world)
    for key in manifests_of(shop)[0][1].recovery_segments:
        damage_named(shop.bundle, recovery_segment_of(0, key), damage)
    if damage is flipped:
        await shop.restore(taken)
        assert not await lacking(shop) and not await shop.found("private")
    else:
        with pytest.raises(ConfigError, match="has lost facts"):
            await shop.restore(taken)


@pytest.mark.parametrize("damage", DAMAGES)
@pytest.mark.parametrize("part", [bytes, items_key], ids=["summary", "items"])
@simulated(nodes=7)
async def test_a_give_up_reads_a_damaged_write_backup_rightly_or_says_that_it_is_lost(shop, part, damage):
    async def is_warned():
        return "has lost copies of writes" in repr(await shop.ask("cluster"))

    await filled(shop)
    await shop.store(record("recent", "text"), deletion("his"))
    await checkpoint(shop)
    for key in manifests_of(shop)[0][1].write_backups:
        if (name := recovery_segment_of(0, part(key))) in shop.bundle.objects:
            damage_named(shop.bundle, name, damage)
    await lose_and_give_up(shop)
    assert not await lacking(shop) and not await shop.found("private")
    if part is bytes and damage is flipped:
        assert await shop.text("recent") == "text"
    else:
        assert await shop.text("recent") is None and await within(10, is_warned)
