"""What the snapshots' places keep of a person after her erasure, and of a record after its deletion."""

import zlib
from unittest.mock import patch

import numpy as np
from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import replace

from efface.base.items import Head, Item
from efface.bundle.sealing import unseal
from efface.engine.lineage import encoding
from efface.snapshots import slices
from efface.snapshots.bundle import KeyFile, View
from efface.snapshots.format import content
from efface.snapshots.section import Section
from tests.snapshots.test_archive import both_modes, filled
from tests.snapshots.world import TENANT, World, subject


async def names(world, store, person) -> bool:
    """Whether anything in the store names her that the bundle's present keys open, as it is stored or unmasked."""
    found = []
    for file in (await world.key_file()).files:
        data = store.objects[file.name]
        found += [*await content.read_heads(store, file), await content.read_index(store, file)]
        found += unseal(file.index_key, f"heads of {file.name}", data[file.heads_at : file.index_at], list[Head])
        stored = unseal(file.index_key, file.name, data[file.index_at : file.size], content.Index)
        masks = file.tree.masks(np.arange(file.tree.rows).repeat(stored.subject_counts()))
        found += [stored, replace(stored, subjects=(masks.ravel() ^ content.column(stored.subjects)).tobytes())]
    return any(subject(person) in each.subjects for each in found)


async def readable(world) -> set[str]:
    """The texts that the bundle's keys open, also in rows that no snapshot shows."""
    section, files = await Section.read(world.site, world.ticket()), (await world.key_file()).files
    keys = KeyFile(files, [View(0, {file.name: zlib.compress(b"\xff" * file.tree.rows) for file in files})])
    items = [item for file in files async for batch in slices.read(section, TENANT, keys, file, 0) for item in batch]
    return {chunk.text for item in items if item.body for chunk in item.body.chunks}


def delete(world, name):
    world.record(name, "somebody")
    head, body = world.live[name].head, world.live[name].body
    world.live[name] = Item(replace(head, deleted=True), replace(body, chunks=[]))


@both_modes
async def test_no_snapshot_pairs_an_erased_person_with_her_records(plain):
    world = await World(plain).open()
    world.record("hers", "ada")
    world.record("shared", "cat", "ada")
    world.record("stub", "ada")
    world.purge("stub")
    world.record("kept", "bob", "dan")
    await world.take(1)
    old_copy = world.site.content.copy()
    assert await names(world, old_copy, "ada") and await world.leftovers("ada") == 3
    assert await world.erase("ada") == {subject("ada"): 2}
    for store in world.site.content, old_copy:
        assert [await names(world, store, person) for person in ("ada", "cat", "bob")] == [False, False, True]
    *stubs, kept = await world.items(1)
    assert kept == world.live["kept"]
    assert [(stub.head.purged, stub.head.subjects, stub.body) for stub in stubs] == [(True, b"", None)] * 3


@both_modes
async def test_a_deleted_record_goes_from_a_shared_file_with_the_last_snapshot_that_shows_it(plain):
    world = await filled(plain)
    records = (await world.key_file()).records_first[0].name
    delete(world, "r0")
    del world.live["r1"]  # its marker was forgotten before any snapshot had it
    world.summary("s-all", "r2")
    await world.take(2)
    await world.take(3)
    gone, expected = {"text of r0.", "text of r1.", "summary of r0 r2 r4."}, await world.items(3)
    await world.retain(1, 3)
    assert gone <= await readable(world)
    await world.retain(3)
    assert not gone & await readable(world) and not any(map(world.site.content.holds, gone))
    world.fetched = 0
    await world.take(4)
    assert await world.items(3) == await world.items(4) == expected and not world.losses
    assert not world.fetched and records in (await world.key_file()).rows_in(4)
    assert await world.erase("nobody") == {} and await world.items(4) == expected


async def test_a_purge_decodes_the_sources_of_many_artifacts_at_once():
    world = await filled(records=300)
    for n in range(200):
        world.summary(f"s{n}", *(f"r{at}" for at in range(n, n + 20)))
    await world.take(2)
    with patch.object(encoding, "_decode_alike", wraps=encoding._decode_alike) as decoding:
        assert await world.erase("u0") == {subject("u0"): 5}
    assert decoding.call_count <= 8


@given(*[st.lists(st.builds(lambda term, n: term << 32 | n, st.integers(0, 3), st.integers(0, 30)))] * 2)
def test_a_set_of_numbers_lacks_exactly_the_others(held, asked):
    lacking = content.NumberSet(np.array(held, np.uint64)).lacking(np.array(asked, np.uint64))
    assert lacking.tolist() == [place for place, number in enumerate(asked) if number not in held]
