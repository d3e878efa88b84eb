"""Verification can fail: each planted fault is found, and loading and shredding repairs it."""

import random
import tracemalloc
from collections.abc import Callable
from pathlib import Path

import pytest
from msgspec.structs import replace

from efface.base.disk import Disk, RealDisk
from efface.base.items import ArtifactDetail, Head, Item, Kind, encode_detail
from efface.engine.storage import layout
from efface.engine.storage.cipher import Cipher
from efface.engine.storage.inspect import Findings, _written_bytes
from efface.engine.storage.reader import ChunkReader
from efface.engine.storage.segment_store import SegmentStore
from tests.fakes.disk import MemoryDisk
from tests.storage.direct import inspect
from tests.storage.samples import (
    FOLDER,
    PLAIN,
    by_key,
    contents,
    digest,
    purged,
    record,
    reopen,
    segment_paths,
    summary,
)

LIVE = [record(1), record(3, subjects=4), record(4, dim=200, chunks=3), summary("s", [1, 3])]


async def stocked(disk: Disk, cipher: Cipher = PLAIN) -> tuple[SegmentStore, int]:
    """A segment store that holds LIVE, and the offset of a shredded frame."""
    segment_store, _ = reopen(disk, cipher)
    locators = segment_store.put([LIVE[0], record(2), *LIVE[1:]])
    segment_store.drop([digest(2)])
    await segment_store.shred()
    assert (await inspect(disk, FOLDER, cipher, b"", audit=True, upto=segment_store.shredded)).clean
    return segment_store, (locators[1][0] >> 4) % layout.MAX_FILE_BYTES


@pytest.mark.parametrize(
    ("tombstone", "erased"),
    [
        (4, [4]),
        ("s", ["s"]),
        ("person 1 0", [1, "s"]),
        *((f"person 3 {index}", [3, "s"]) for index in range(4)),
        (2, []),
        ("a stranger", []),
    ],
)
async def test_erased_items_and_what_was_made_from_them(
    disk: Disk, cipher: Cipher, tombstone: object, erased: list[object]
) -> None:
    await stocked(disk, cipher)
    tombstones = b"".join(map(digest, [*range(100, 3000), tombstone]))
    findings = await inspect(disk, FOLDER, cipher, tombstones, audit=False)
    assert findings.erased == list(map(digest, erased))


async def test_artifacts_with_a_purged_unknown_or_unreadable_source() -> None:
    segment_store, _ = reopen(disk := MemoryDisk())
    far = 7 << 32
    garbled = summary("garbled", [1])
    segment_store.put(
        [record(1), purged(record(2)), record(3), Item(Head(digest("far"), Kind.REMOTE_RECORD, number=far), None)]
    )
    segment_store.put([summary("good", [1, 3, far]), summary("purged", [1, 2]), summary("unknown", [3, 4])])
    segment_store.put(
        [Item(replace(garbled.head, sources=b"?"), garbled.body), Item(summary("emptied", [2]).head, None)]
    )
    findings = await inspect(disk, FOLDER, PLAIN, digest(2), audit=False)
    assert findings.erased == [digest("purged"), digest("unknown"), digest("garbled")]


async def test_an_artifact_that_waits_for_its_rebuild_is_no_leftover() -> None:
    segment_store, _ = reopen(disk := MemoryDisk())
    built = summary("waiting", [1, 2])
    outline = replace(built.body, chunks=[], detail=encode_detail(ArtifactDetail("summary", None, [])))
    waiting = Item(replace(built.head, job="summary", purged=True), outline)
    segment_store.put([record(1), purged(record(2)), waiting])
    assert (await inspect(disk, FOLDER, PLAIN, digest(2), audit=False)).clean


async def test_a_purged_mark_does_not_excuse_content() -> None:
    segment_store, _ = reopen(disk := MemoryDisk())
    segment_store.put([Item(purged(record(1)).head, record(1).body)])
    assert (await inspect(disk, FOLDER, PLAIN, digest(1), audit=False)).erased == [digest(1)]


def plant_in_shredded_frame(disk: Disk, path: str, hole: int) -> None:
    disk.write(path, hole + 20, b"PLANTED")


def plant_after_last_frame(disk: Disk, path: str, hole: int) -> None:
    disk.write(path, disk.size(path), b"PLANTED")


def plant_in_unused_slot(disk: Disk, path: str, hole: int) -> None:
    disk.write(path, layout.slot_offset(40), b"PLANTED")


def plant_file(disk: Disk, path: str, hole: int) -> None:
    disk.write_file(f"{path}.tmp", b"PLANTED")


def plant_folder(disk: Disk, path: str, hole: int) -> None:
    disk.write_file(f"{FOLDER}/old/copy", b"PLANTED")


def plant_earlier_segment(disk: Disk, path: str, hole: int) -> None:
    disk.write_file(f"{FOLDER}/00000006.seg", b"PLANTED" * 1000)


def plant_later_segment(disk: Disk, path: str, hole: int) -> None:
    disk.write_file(f"{FOLDER}/30000006.seg", b"PLANTED" * 1000)


@pytest.mark.parametrize("plant", [value for name, value in globals().items() if name.startswith("plant_")])
async def test_planted_bytes(disk: Disk, plant: Callable[[Disk, str, int], None]) -> None:
    segment_store, hole = await stocked(disk)
    plant(disk, segment_paths(disk)[0], hole)
    for upto in (None, segment_store.shredded):
        assert not (await inspect(disk, FOLDER, PLAIN, b"", audit=False, upto=upto)).clean
    segment_store, items = reopen(disk)
    assert segment_store.dirty and items == by_key(LIVE)
    await segment_store.shred()
    assert b"PLANTED" not in contents(disk)
    assert (await inspect(disk, FOLDER, PLAIN, b"", audit=True, upto=segment_store.shredded)).clean


async def test_an_unshredded_version_counts_only_if_it_was_replaced_before_the_last_shred(disk: Disk) -> None:
    segment_store, _ = await stocked(disk)
    segment_store.put([record(1, seqno=2), *(record(number) for number in range(10, 300))])
    assert (await inspect(disk, FOLDER, PLAIN, b"", audit=True, upto=segment_store.shredded)).clean
    for later in digest(10), digest(299):  # in the file that the extent ends in, and in a later one
        assert (await inspect(disk, FOLDER, PLAIN, later, audit=True, upto=segment_store.shredded)).erased == [later]
    assert (await inspect(disk, FOLDER, PLAIN, b"", audit=False)).leftovers == 1


async def test_a_file_swapped_for_its_old_copy(tmp_path: Path) -> None:
    segment_store, _ = await stocked(disk := RealDisk(tmp_path))
    (tmp_path / "old").write_bytes(contents(disk))
    segment_store.drop([digest(4)])
    await segment_store.shred()
    (tmp_path / "old").replace(tmp_path / segment_paths(disk)[0])
    findings = await inspect(disk, FOLDER, PLAIN, digest(4), audit=False, upto=segment_store.shredded)
    assert (findings.erased, findings.leftovers) == ([digest(4)], 1)


async def test_a_missing_file(disk: Disk) -> None:
    segment_store, _ = await stocked(disk)
    disk.remove(segment_paths(disk)[0])
    assert (await inspect(disk, FOLDER, PLAIN, b"", audit=False, upto=segment_store.shredded)).corrupt == len(LIVE)


async def test_a_flipped_bit_anywhere_is_found_and_costs_at_most_one_item(cipher: Cipher) -> None:
    segment_store, _ = await stocked(original := MemoryDisk(), cipher)
    (path,) = original.paths()
    for offset in range(0, original.size(path), 7):
        disk = original.copy()
        disk.random.seed(offset)
        disk.flip_bit(path, offset)
        assert not (await inspect(disk, FOLDER, cipher, b"", audit=True, upto=segment_store.shredded)).clean, offset
        repaired, items = reopen(disk, cipher)
        assert all(item in LIVE for item in items.values())
        assert len(items) == len(LIVE) or (len(items) == len(LIVE) - 1 and repaired.damaged), offset


async def test_mangled_files_never_crash_the_parsers_or_make_them_allocate_much() -> None:
    await stocked(original := MemoryDisk())
    (path,) = original.paths()
    tracemalloc.start()
    try:
        for seed in range(400):
            disk, rng = original.copy(), random.Random(seed)
            for _ in range(rng.randint(1, 4)):
                mangle(disk, path, rng)
            await inspect(disk, FOLDER, PLAIN, digest("person 3 2"), audit=True)
            segment = int(path[-12:-4], 16)
            chunk = ChunkReader(disk, PLAIN).read(FOLDER, segment << 33 | rng.randrange(1 << 17))
            assert chunk is None or chunk.text.startswith(("<", "summary"))
            segment_store, items = reopen(disk)
            assert all(item.body in [live.body for live in LIVE] for item in items.values())
            await segment_store.shred()
            findings = await inspect(disk, FOLDER, PLAIN, b"", audit=True)
            assert (findings.leftovers, findings.corrupt) == (0, 0), seed
            assert reopen(disk)[1] == items
        assert tracemalloc.get_traced_memory()[1] < 20 << 20
    finally:
        tracemalloc.stop()


def mangle(disk: MemoryDisk, path: str, rng: random.Random) -> None:
    at, slot = rng.randrange(disk.size(path) + 1), layout.slot_offset(rng.randrange(9))
    match rng.randrange(5):
        case 0:
            disk.write(path, at, rng.randbytes(rng.choice([1, 8, 600])))
        case 1:
            disk.write(path, at - at % 512, bytes(512))
        case 2:
            disk.truncate(path, at)
        case 3:
            disk.write(path, slot, disk.read(path, layout.slot_offset(rng.randrange(9)), 64))
        case _:  # a wrong field under a right checksum
            fields = bytearray(disk.read(path, slot, 60).ljust(60, b"\0"))
            fields[rng.randrange(48, 60)] = rng.choice([0, 1, 127, 254, 255])
            disk.write(path, slot, layout.with_checksum(bytes(fields)))


async def test_a_blank_range_is_read_once_and_a_new_one_is_not_taken_on_trust() -> None:
    segment_store, _ = await stocked(disk := MemoryDisk())

    async def look() -> Findings:
        return await inspect(
            disk, FOLDER, PLAIN, b"", audit=False, upto=segment_store.shredded, notes=segment_store.notes
        )

    first, second = await look(), await look()
    assert (first.clean, second.clean) == (True, True)
    assert second.bytes_read < first.bytes_read
    [(end, path)] = [
        (int(s.gaps[0, 1]), f"{FOLDER}/{layout.segment_name(n)}") for n, s in segment_store.notes.known.segments.items()
    ]
    segment_store.put([record(3)])  # replaces the frame after that range
    await segment_store.shred()
    disk.write(path, end, b"left")
    assert [(await look()).leftovers for _ in range(2)] == [1, 1]


@pytest.mark.parametrize("written", [(), (100,), (4095,), (4096,), (100, 70_000), (100, 3_000_000), (3_999_999,)])
def test_the_room_for_index_frames_is_measured_to_its_last_byte_across_holes(disk, written):
    disk.create("file")
    for at in 99, *written, 4_000_000:
        disk.write("file", at, b"x")
    assert _written_bytes(disk, "file", 100, 4_000_000) == max(written, default=99) - 99
