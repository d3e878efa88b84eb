"""A record's index frame stands in for its content at a start, and goes with it."""

import numpy as np
import pytest
from msgspec.structs import replace

from efface.base.disk import Disk, RealDisk
from efface.base.items import Item
from efface.engine.heads import Heads, Keys, Rows
from efface.engine.storage import layout
from efface.engine.storage.cipher import Cipher
from efface.engine.storage.index_frames import NO_TRAINING, ListNumbers
from efface.engine.storage.overlay import Overlay
from efface.engine.storage.segment import Segment
from efface.engine.storage.segment_store import SegmentStore
from efface.engine.storage.survey import Framed
from tests.fakes.disk import MemoryDisk
from tests.storage.direct import inspect, put_stubs
from tests.storage.samples import (
    FOLDER,
    PLAIN,
    by_key,
    contents,
    digest,
    each_frame,
    frames_of,
    index_marker,
    record,
    reopen,
    reopen_quickly,
    segment_paths,
    steps_of,
    summary,
)

TRAINING = 0x0ABCDEF1


def sample(number: int, seqno: int = 1) -> Item:
    return record(number, seqno, chunks=1 + number % 6, subjects=number % 4)


def put(store: SegmentStore, *items: Item) -> None:
    store.put(items, frames_of(list(items)))


def lists_of(key: bytes, chunks: int) -> list[int]:
    return [int.from_bytes(key[:2]) // 2 + chunk for chunk in range(chunks)]


def numbers_of(keys: Keys, chunks: Rows) -> ListNumbers:
    lists = [each for key, count in zip(keys.tolist(), chunks.tolist(), strict=True) for each in lists_of(key, count)]
    return ListNumbers(np.full(len(lists), TRAINING, np.uint32), np.array(lists, np.uint16))


async def stocked(disk: Disk, cipher: Cipher = PLAIN, count: int = 100) -> SegmentStore:
    store, _ = reopen(disk, cipher)
    for number in range(1, count):
        put(store, sample(number))
    store.put([summary("s", [1])])
    await store.sync()
    for segment in store.segments[:-1]:
        await store.write_list_numbers(segment, numbers_of)
    return store


def index_ranges(disk: Disk) -> list[tuple[str, int, int]]:
    tables = {path: disk.read(path, 0, layout.slot_offset(1 << int(path[-5], 16))) for path in segment_paths(disk)}
    return [(path, start, end - start) for path in tables for start, end in layout.index_ranges(tables[path][64:])]


async def test_a_start_gets_heads_inputs_locators_and_list_numbers_without_the_content(disk, cipher):
    store = await stocked(disk, cipher)
    active, items = store.extent().serial, by_key([sample(number) for number in range(1, 100)])
    for key in items:
        segment, _, _, offset, _ = store._place(key)
        disk.write(f"{FOLDER}/{layout.segment_name(segment)}", offset + 20, b"unread")
    listed = 0
    for loaded in steps_of(SegmentStore(disk, FOLDER, cipher), disk):
        if not isinstance(loaded, Framed):
            assert loaded[0] == summary("s", [1])
            continue
        expected = list(map(items.pop, keys := loaded.heads.keys.tolist()))
        assert loaded.heads.each() == [item.head for item in expected]
        assert [replace(frame, locators=b"") for frame in each_frame(loaded.frames)] == frames_of(expected)
        if loaded.frames and layout.serial_of(store._place(keys[0])[0]) == active:
            assert (loaded.whereabouts.list_numbers.trainings == NO_TRAINING).all()
        elif loaded.frames:
            wanted = numbers_of(loaded.heads.keys, loaded.heads.fields["chunks"])
            assert all(map(np.array_equal, loaded.whereabouts.list_numbers, wanted))
            listed += len(loaded.frames)
    assert not items and listed > 20


async def test_every_version_of_a_frame_and_its_list_numbers_is_shredded(disk):
    store = await stocked(disk)
    put(store, sample(5, seqno=2), sample(6, seqno=2))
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


@pytest.mark.parametrize("how", ["dropped", "stubbed", "replaced"])
@pytest.mark.parametrize("left", ["all", "list numbers"])
async def test_verification_finds_what_a_shred_has_left_of_an_index_frame(left, how, monkeypatch):
    store, whole = await stocked(disk := MemoryDisk()), layout.index_ranges
    assert (await inspect(disk, FOLDER, PLAIN, b"", audit=False, upto=store.extent(), notes=store.notes)).clean

    def too_little(slots):
        return [] if left == "all" else [(start, end - 16) for start, end in whole(slots)]

    stub = replace(sample(5).head, subjects=b"", purged=True)
    if how == "dropped":
        store.drop([stub.key])
    elif how == "stubbed":
        put_stubs(store, Heads.of([stub]))
    else:
        store.put([Item(stub, None)])
    with monkeypatch.context() as patched:
        patched.setattr(layout, "index_ranges", too_little)
        await store.shred()
    for notes in store.notes, None:
        assert (await inspect(disk, FOLDER, PLAIN, digest(5), audit=False, upto=store.shredded, notes=notes)).leftovers
    repaired, _ = reopen(disk)
    await repaired.shred()
    assert (await inspect(disk, FOLDER, PLAIN, digest(5), audit=True, upto=repaired.shredded)).clean


async def test_verification_finds_bytes_in_the_room_for_later_index_frames():
    store = await stocked(disk := MemoryDisk(), count=4)
    await store.shred()
    put(store, sample(4))
    assert (await inspect(disk, FOLDER, PLAIN, b"", audit=False, upto=store.shredded)).clean
    disk.write(segment_paths(disk)[-1], store.extent().index_room[0] + 5, b"PLANTED")
    assert (await inspect(disk, FOLDER, PLAIN, b"", audit=False, upto=store.shredded)).leftovers


@pytest.mark.parametrize("load", [reopen, reopen_quickly])
async def test_a_bad_index_frame_costs_no_record(cipher, load):
    store = await stocked(original := MemoryDisk(), cipher, count=4)
    await store.shred()
    path, offset, length = index_ranges(original)[1]
    slot = layout.slot_offset(sum(store._place(digest(2))[1:3]) - 1)
    for at in [*range(offset, offset + length - 16, 9), *range(slot, slot + 64, 3)]:
        (disk := original.copy()).flip_bit(path, at)
        assert not (await inspect(disk, FOLDER, cipher, b"", audit=True, upto=store.shredded)).clean
        repaired, items = load(disk, cipher)
        assert (items[digest(2)], repaired.damaged) == (sample(2), False)
        await repaired.shred()
        assert (await inspect(disk, FOLDER, cipher, b"", audit=True, upto=repaired.shredded)).clean


@pytest.mark.parametrize("byte", range(1, 17))
async def test_list_numbers_that_rot_are_not_believed(disk, cipher, byte):
    await stocked(disk, cipher)
    path, offset, length = index_ranges(disk)[0]
    disk.write(path, at := offset + length - byte, bytes([disk.read(path, at, 1)[0] ^ 8]))
    oldest = steps_of(SegmentStore(disk, FOLDER, cipher), disk)[-1]
    assert oldest.whereabouts.list_numbers.trainings[-3:].tolist() == [TRAINING, NO_TRAINING, NO_TRAINING]


async def test_verification_finds_an_index_frame_that_a_stub_has_kept(monkeypatch):
    store = await stocked(disk := MemoryDisk())
    put_stubs(store, Heads.of([replace(sample(5).head, subjects=b"", purged=True)]))
    monkeypatch.setattr(Segment, "shred_slots", lambda *_: 0)
    await store.shred()
    assert (await inspect(disk, FOLDER, PLAIN, digest(5), audit=False, upto=store.shredded)).leftovers


async def test_the_room_for_index_frames_takes_no_disk_even_when_the_files_are_destroyed(tmp_path):
    store = await stocked(disk := RealDisk(tmp_path), count=3000)
    written, write = [], disk.write
    disk.write = lambda path, offset, data: (written.append((path, len(data))), write(path, offset, data))
    before = (tmp_path / (path := segment_paths(disk)[-1])).stat()
    await store.destroy()
    assert 0 < sum(size for name, size in written if name == path) <= 512 * before.st_blocks < before.st_size


async def test_torn_records_with_index_frames_are_cut_off_in_files_that_must_not_change() -> None:
    store = await stocked(disk := MemoryDisk(), count=2)
    [path] = segment_paths(disk)
    put(store, *map(sample, range(2, 6)))
    for number in 2, 4:
        disk.write(path, disk.read_file(path).index(digest(number)), b"torn")
    before = contents(disk)
    assert set(reopen(Overlay(disk))[1]) == set(map(digest, (1, 3, 5, "s")))
    assert contents(disk) == before


async def test_unused_slots_take_no_disk_and_a_start_reads_no_hole(tmp_path):
    store, _ = reopen(disk := RealDisk(tmp_path))
    put(store, *map(sample, range(1, 4200)))
    await store.sync()
    last = store.segments[-1]
    used = layout.slot_offset(last.slots) + last.index_end - last.start + last.content_bytes
    assert last.slots < last.capacity / 2 and 512 * (tmp_path / last.path).stat().st_blocks < used + 32_768
    sizes, read = [], disk.read
    disk.read = lambda *where: (data := read(*where), sizes.append(len(data)))[0]
    steps_of(SegmentStore(disk, FOLDER, PLAIN), disk)
    assert sum(sizes) < sum(64 * each.slots + each.index_end - each.start + 65_536 for each in store.segments)


@pytest.mark.parametrize("load", [reopen, reopen_quickly])
async def test_what_a_power_loss_left_around_a_hole_is_shredded_with_no_new_block(tmp_path, load):
    store, _ = reopen(disk := RealDisk(tmp_path))
    put(store, *map(sample, range(1, 20)))
    await store.sync()
    last = store.segments[-1]
    for page in 0, 50:  # of an append, whose other pages never reached the disk
        disk.write(last.path, last.end + 4096 * page, b"torn" * 1024)
    disk.sync(last.path)
    blocks = (tmp_path / last.path).stat().st_blocks
    await load(disk)[0].shred()
    assert b"torn" not in contents(disk) and (tmp_path / last.path).stat().st_blocks == blocks
