"""A record with wide vectors has an index frame: it stands in for its content at a start, and goes with it."""

import numpy as np
import pytest

from efface.base.disk import Disk
from efface.base.items import Item
from efface.engine.heads import Keys, Rows
from efface.engine.storage import layout
from efface.engine.storage.cipher import Cipher
from efface.engine.storage.index_frames import NO_TRAINING, ListNumbers
from efface.engine.storage.inspect import inspect
from efface.engine.storage.segment import Segment
from efface.engine.storage.segment_store import SegmentStore
from tests.fakes.disk import MemoryDisk
from tests.storage.samples import (
    FOLDER,
    PLAIN,
    by_key,
    contents,
    digest,
    framed,
    index_marker,
    record,
    reopen,
    segment_paths,
    steps_of,
    summary,
)

TRAINING = 0x0ABCDEF1


def wide(number: int, seqno: int = 1) -> Item:
    return record(number, seqno, chunks=1 + number % 6, dim=128, subjects=number % 4)


def lists_of(key: bytes, chunks: int) -> list[int]:
    return [int.from_bytes(key[:2]) // 2 + chunk for chunk in range(chunks)]


def numbers_of(keys: Keys, chunks: Rows) -> ListNumbers:
    lists = [each for key, count in zip(keys.tolist(), chunks.tolist(), strict=True) for each in lists_of(key, count)]
    return ListNumbers(np.full(len(lists), TRAINING, np.uint32), np.array(lists, np.uint16))


async def stocked(disk: Disk, cipher: Cipher = PLAIN, count: int = 60) -> SegmentStore:
    store, _ = reopen(disk, cipher)
    for number in range(1, count):
        store.put([framed(wide(number))])
    store.put([summary("s", [1])])
    await store.sync()
    for segment in store.unlisted({TRAINING}):
        await store.write_list_numbers(segment, numbers_of)
    return store


def index_ranges(disk: Disk) -> list[tuple[str, int, int]]:
    tables = {path: disk.read(path, 0, layout.slot_offset(1 << int(path[-5], 16))) for path in segment_paths(disk)}
    slots = [(path, table[at : at + 64]) for path, table in tables.items() for at in range(64, len(table), 64)]
    return [(path, *found) for path, slot in slots if (found := layout.index_range(slot))]


async def test_a_start_gets_heads_inputs_locators_and_list_numbers_without_the_content(disk, cipher):
    store = await stocked(disk, cipher)
    active, items = store.extent().serial, by_key([framed(wide(number)) for number in range(1, 60)])
    for key in items:
        segment, _, _, offset, _ = store._place(key)
        disk.write(f"{FOLDER}/{layout.segment_name(segment)}", offset + 20, b"unread")
    listed = 0
    for loaded in steps_of(SegmentStore(disk, FOLDER, cipher)):
        assert [item.head.key for item, _ in loaded.items] in ([], [digest("s")])
        expected = [items.pop(frame.key) for frame in loaded.frames]
        assert np.array_equal(loaded.heads.fields, (heads := loaded.heads.of([e.head for e in expected])).fields)
        assert loaded.heads.subjects.tobytes() == heads.subjects.tobytes()
        assert [(f.codes, f.words, f.tags) for f in loaded.frames] == [
            (item.inputs.codes, item.inputs.words, item.inputs.tags) for item in expected
        ]
        if loaded.frames and layout.serial_of(store._place(loaded.frames[0].key)[0]) == active:
            assert (loaded.whereabouts.list_numbers.trainings == NO_TRAINING).all()
        elif loaded.frames:
            wanted = numbers_of(loaded.heads.keys, loaded.heads.fields["chunks"])
            assert all(map(np.array_equal, loaded.whereabouts.list_numbers, wanted))
            listed += len(loaded.frames)
    assert not items and listed > 20


async def test_every_version_of_a_frame_and_its_list_numbers_is_shredded(disk):
    store = await stocked(disk)
    store.put([framed(wide(5, seqno=2)), framed(wide(6, seqno=2))])
    store.drop([digest(5)])
    gone = [index_marker(5, 1), index_marker(5, 2), index_marker(6, 1)]
    gone += [np.array(lists_of(digest(5), 4), np.uint16).tobytes()]
    assert all(trace in contents(disk) for trace in gone)
    await store.shred()
    assert not any(trace in contents(disk) for trace in gone) and index_marker(6, 2) in contents(disk)
    assert (await inspect(disk, FOLDER, PLAIN, digest(5), audit=True, upto=store.shredded)).clean


async def test_under_a_key_neither_words_nor_list_numbers_show(disk):
    await stocked(disk, Cipher(bytes(32)))
    assert index_marker(5, 1) not in contents(disk) and TRAINING.to_bytes(4, "little") not in contents(disk)


@pytest.mark.parametrize("left", ["all", "list numbers"])
async def test_verification_finds_what_a_shred_has_left_of_an_index_frame(left, monkeypatch):
    store, whole = await stocked(disk := MemoryDisk()), Segment.index_places
    assert (await inspect(disk, FOLDER, PLAIN, b"", audit=False, upto=store.extent(), notes=store.notes)).clean

    def too_little(*arguments):
        return [] if left == "all" else [(*place[:4], place[4] - 16) for place in whole(*arguments)]

    monkeypatch.setattr(Segment, "index_places", too_little)
    store.drop([digest(5)])
    await store.shred()
    for notes in store.notes, None:
        assert (await inspect(disk, FOLDER, PLAIN, digest(5), audit=False, upto=store.shredded, notes=notes)).leftovers
    repaired, _ = reopen(disk)
    await repaired.shred()
    assert (await inspect(disk, FOLDER, PLAIN, digest(5), audit=True, upto=repaired.shredded)).clean


async def test_verification_finds_bytes_in_the_room_for_later_index_frames():
    store = await stocked(disk := MemoryDisk(), count=4)
    await store.shred()
    store.put([framed(wide(4))])
    assert (await inspect(disk, FOLDER, PLAIN, b"", audit=False, upto=store.shredded)).clean
    disk.write(segment_paths(disk)[-1], store.extent().index_room[0] + 5, b"PLANTED")
    assert (await inspect(disk, FOLDER, PLAIN, b"", audit=False, upto=store.shredded)).leftovers


async def test_a_bad_index_frame_costs_no_record(cipher):
    store = await stocked(original := MemoryDisk(), cipher, count=4)
    await store.shred()
    path, offset, length = index_ranges(original)[1]
    slot = layout.slot_offset(sum(store._place(digest(2))[1:3]) - 1)
    for at in [*range(offset, offset + length - 16, 9), *range(slot, slot + 64, 3)]:
        (disk := original.copy()).flip_bit(path, at)
        assert not (await inspect(disk, FOLDER, cipher, b"", audit=True, upto=store.shredded)).clean
        repaired, items = reopen(disk, cipher)
        assert (items[digest(2)], repaired.damaged, repaired.unframed) == (wide(2), False, [digest(2)])
        repaired.put([framed(wide(2))])
        await repaired.shred()
        assert (await inspect(disk, FOLDER, cipher, b"", audit=True, upto=repaired.shredded)).clean


async def test_list_numbers_that_rot_are_not_believed():
    await stocked(disk := MemoryDisk(), cipher := Cipher(bytes(32)))
    path, offset, length = index_ranges(disk)[0]
    disk.flip_bit(path, offset + length - 1)
    oldest = steps_of(SegmentStore(disk, FOLDER, cipher))[-1]
    assert oldest.whereabouts.list_numbers.trainings[-3:].tolist() == [TRAINING, NO_TRAINING, NO_TRAINING]
