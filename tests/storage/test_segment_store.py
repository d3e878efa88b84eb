import asyncio
from itertools import count, islice

import pytest
from msgspec.structs import replace

from efface.base.counters import SharedCounters
from efface.base.disk import Disk
from efface.base.items import Body, Chunk, Head, Item, Kind
from efface.base.pace import Pace
from efface.engine.storage import layout
from efface.engine.storage.cipher import Cipher
from efface.engine.storage.errors import Corrupt, Unreadable
from efface.engine.storage.reader import ChunkReader, StoredChunk
from efface.engine.storage.segment_store import SegmentStore
from efface.node.context import SHARED_COUNTERS_BYTES
from tests.fakes.disk import MemoryDisk
from tests.storage.direct import inspect
from tests.storage.samples import (
    FOLDER,
    KEY,
    PLAIN,
    by_key,
    contents,
    digest,
    marker,
    purged,
    record,
    reopen,
    segment_paths,
    summary,
)


def shapes() -> list[Item]:
    huge = Body("huge", "chunk", [Chunk("語" * 65536, bytes(16384)), Chunk("")], b"d" * 5000)
    return [
        record(1),
        record(2, chunks=0, subjects=0),
        record(3, chunks=4096, dim=0),
        record(4, chunks=5, dim=384, subjects=2),
        record(5, subjects=3),
        record(6, subjects=1000),
        purged(record(7)),
        summary("wide", list(range(1, 4_000_000, 997))),
        Item(Head(digest("huge"), Kind.RECORD, 2**64 - 1, 9, 2**64 - 1), huge),
        Item(Head(digest("mark"), Kind.WATERMARK), None),
    ]


async def test_every_shape_of_item_comes_back(disk: Disk, cipher: Cipher) -> None:
    segment_store, items, reader = reopen(disk, cipher)[0], shapes(), ChunkReader(disk, cipher)
    all_locators = segment_store.put(items)
    await segment_store.sync()
    assert segment_store.get_many([item.head.key for item in items]) == items
    assert segment_store.nbytes == len(contents(disk))
    for item, locators in zip(items, all_locators, strict=True):
        body = item.body or Body("", "", [], b"")
        assert segment_store.get_bodies(item.head.key) == [item.body]
        assert segment_store.get_id(item.head.key) == body.id
        assert [reader.read(FOLDER, locator) for locator in locators] == [
            StoredChunk(body.id, body.label, item.head.version, index, chunk.text, chunk.vector)
            for index, chunk in enumerate(body.chunks)
        ]
    loaded = {item.head.key: (item, list(locators)) for item, locators in SegmentStore(disk, FOLDER, cipher).load()}
    assert loaded == {item.head.key: (item, list(ours)) for item, ours in zip(items, all_locators, strict=True)}


async def test_shredding_leaves_no_byte_of_replaced_or_dropped_items(disk: Disk) -> None:
    segment_store, _ = reopen(disk)
    dropped, old, kept = record(1, subjects=4), record(2, dim=384), record(3)
    segment_store.put([dropped, old, kept])
    segment_store.put([record(2, seqno=2)])
    segment_store.drop([dropped.head.key, digest("unknown")])
    assert dropped.body and old.body
    traces = [marker(1, 1), marker(2, 1), b"record-1-", dropped.head.key, dropped.head.subjects[:16]]
    traces += [dropped.head.subjects[48:], *(chunk.vector or b"" for chunk in dropped.body.chunks + old.body.chunks)]
    assert segment_store.dirty and all(trace in contents(disk) for trace in traces)
    await segment_store.shred()
    assert not segment_store.dirty and not any(trace in contents(disk) for trace in traces)
    assert marker(2, 2) in contents(disk) and marker(3, 1) in contents(disk)
    with pytest.raises(KeyError):
        segment_store.get(dropped.head.key)


def test_encryption_hides_ids_text_and_vectors(disk: Disk) -> None:
    item = record(1)
    reopen(disk, Cipher(KEY))[0].put([item])
    assert item.body and item.body.chunks[0].vector
    assert not any(trace in contents(disk) for trace in (marker(1, 1), b"record-1-", item.body.chunks[0].vector))


def test_nonces_do_not_depend_on_anything_stored() -> None:
    assert len({nonce for _ in range(100) for nonce in islice(Cipher(KEY).nonces(), 100)}) == 10_000


async def test_erasing_one_record_writes_about_its_own_bytes() -> None:
    segment_store, _ = reopen(disk := MemoryDisk())
    segment_store.put([record(number, chunks=4, dim=64) for number in range(2000)])
    await segment_store.sync()
    before = disk.bytes_written
    segment_store.drop([digest(700)])
    assert await segment_store.shred() == disk.bytes_written - before < 1.1 * segment_store.nbytes / 2000


@pytest.mark.parametrize("other", [Cipher(None), Cipher(bytes(32))])
def test_another_key_is_refused_and_nothing_is_touched(disk: Disk, other: Cipher) -> None:
    reopen(disk, Cipher(KEY))[0].put([record(1)])
    before = contents(disk)
    with pytest.raises(Unreadable, match="another key"):
        reopen(disk, other)
    assert contents(disk) == before


def test_another_format_is_refused(disk: Disk, monkeypatch: pytest.MonkeyPatch) -> None:
    with monkeypatch.context() as patch:
        patch.setattr(layout, "FORMAT_VERSION", 4)
        reopen(disk)[0].put([record(1)])
    with pytest.raises(Unreadable, match="format version 4"):
        reopen(disk)


@pytest.mark.parametrize("change", [{"key": b"short"}, {"subjects": b"odd"}, {"subjects": bytes(16 << 16)}])
def test_a_malformed_head_refuses_the_whole_batch(change: dict[str, bytes]) -> None:
    segment_store, _ = reopen(disk := MemoryDisk())
    with pytest.raises(ValueError, match="16 bytes"):
        segment_store.put([record(1), Item(replace(record(2).head, **change), None)])
    assert (len(segment_store), disk.paths()) == (0, [])


async def test_concurrent_callers_share_a_sync() -> None:
    segment_store, _ = reopen(disk := MemoryDisk())

    async def write(number: int) -> None:
        segment_store.put([record(number)])
        await segment_store.sync()

    await asyncio.gather(*map(write, range(50)))
    assert disk.syncs <= 2
    disk.power_loss()
    assert len(reopen(disk)[1]) == 50


async def test_a_sync_waits_neither_for_a_shred_s_rests_nor_for_its_overwriting() -> None:
    disk, rests, synced = MemoryDisk(), 0, 0
    segment_store, _ = reopen(disk, PLAIN)
    segment_store.put([record(number) for number in range(4000)])
    segment_store.put([purged(record(number)) for number in range(4000)])
    # A long rest for each step.
    pace = Pace(SharedCounters(bytearray(SHARED_COUNTERS_BYTES), 1), 0, 1, 1, count().__next__)
    shredding = asyncio.ensure_future(pace.run(segment_store.shred()))
    while not shredding.done():
        segment_store.put([record(5000 + synced)])
        syncing = asyncio.ensure_future(segment_store.sync())
        for _ in range(20):  # turns of the loop, with no time for a rest to end
            await asyncio.sleep(0)
        rests, synced = rests + 1, synced + syncing.done()
        await asyncio.wait([syncing, asyncio.ensure_future(asyncio.sleep(0.02))])
    assert synced == rests > 3 and not segment_store.dirty


async def test_a_cancelled_sync_is_not_taken_for_done() -> None:
    segment_store, _ = reopen(disk := MemoryDisk())
    segment_store.put([record(1)])
    task = asyncio.create_task(segment_store.sync())
    await asyncio.sleep(0)
    task.cancel()
    await segment_store.sync()
    assert disk.syncs == 1


@pytest.mark.parametrize("steps", range(20))
async def test_a_cancelled_shred_is_finished_by_the_next(steps: int) -> None:
    segment_store, _ = reopen(disk := MemoryDisk())
    segment_store.put([record(1), record(1, seqno=2), record(2)])
    segment_store.drop([digest(1), digest(2)])
    task = asyncio.create_task(segment_store.shred())
    for _ in range(steps):
        await asyncio.sleep(0)
    segment_store.put([record(1, seqno=3)])
    segment_store.drop([digest(1)])
    task.cancel()
    await segment_store.shred()
    assert not segment_store.dirty and disk.paths() == []


async def test_a_failed_sync_is_never_retried() -> None:
    segment_store, _ = reopen(disk := MemoryDisk())
    segment_store.put([record(1)])
    await segment_store.sync()
    segment_store.put([record(1, seqno=2)])
    disk.failing_syncs = 1
    for attempt in (segment_store.sync, segment_store.sync, segment_store.shred):
        with pytest.raises(OSError, match="Errno 5"):
            await attempt()
    with pytest.raises(OSError, match="could not be made durable"):
        segment_store.put([record(2)])
    assert segment_store.failed and disk.holds(marker(1, 1))


@pytest.mark.parametrize("free_bytes", [0, 100, 9000, 20_000])
async def test_a_full_disk_refuses_puts_and_still_shreds(free_bytes: int) -> None:
    segment_store, _ = reopen(disk := MemoryDisk())
    segment_store.put([record(1), record(2)])
    disk.fill(free_bytes)
    with pytest.raises(OSError, match="No space"):
        segment_store.put([record(number, seqno=2) for number in range(200)])
    disk.fill()
    segment_store.drop([digest(2)])
    await segment_store.shred()
    assert (await inspect(disk, FOLDER, PLAIN, b"", audit=True, upto=segment_store.shredded)).clean
    assert reopen(disk)[1] == by_key([record(1)]) == by_key(segment_store.get_many([digest(1)]))


async def test_mostly_dead_files_are_emptied_and_deleted(disk: Disk) -> None:
    segment_store, _ = reopen(disk)
    segment_store.put([record(number, dim=64) for number in range(1000)])
    assert segment_store.sparse_keys(10) == []
    segment_store.drop(digest(number) for number in range(1000) if number % 10)
    await segment_store.shred()
    before = segment_store.nbytes
    while keys := segment_store.sparse_keys(30):
        assert len(keys) <= 30
        segment_store.put(segment_store.get_many(keys))
    await segment_store.shred()
    assert len(contents(disk)) == segment_store.nbytes < before / 5
    assert reopen(disk)[1] == by_key([record(number, dim=64) for number in range(0, 1000, 10)])


async def test_the_reader_finds_nothing_shredded_or_destroyed(disk: Disk, cipher: Cipher) -> None:
    segment_store, _ = reopen(disk, cipher)
    reader = ChunkReader(getattr(disk, "root", disk), cipher)
    first, second = (locators[0] for locators in segment_store.put([record(1), record(2)]))
    segment_store.drop([digest(1)])
    await segment_store.shred()
    assert reader.read(FOLDER, first) is None and reader.read(FOLDER, second)
    await segment_store.destroy()
    assert disk.listdir(FOLDER) == [] and reader.read(FOLDER, second) is None
    again = segment_store.put([record(1, seqno=2), record(2, seqno=2)])
    assert reader.read(FOLDER, second) is None
    assert [getattr(reader.read(FOLDER, locators[0]), "version", None) for locators in again] == [2, 2]


async def test_a_bad_frame_is_not_served_and_hides_no_other(disk: Disk, cipher: Cipher) -> None:
    segment_store, _ = reopen(disk, cipher)
    segment_store.put([record(2)])
    locators = segment_store.put([record(1), record(2, seqno=2), record(3)])
    await segment_store.sync()
    disk.write(segment_paths(disk)[0], (locators[1][0] >> 4) % layout.MAX_FILE_BYTES + 30, b"rot!")
    for get in (segment_store.get, segment_store.get_bodies, segment_store.get_id):
        with pytest.raises(Corrupt):
            get(digest(2))
    assert ChunkReader(disk, cipher).read(FOLDER, locators[1][0]) is None
    segment_store, items = reopen(disk, cipher)
    assert segment_store.damaged and items == by_key([record(1), record(3)])  # nor does its old version come back


async def test_a_shred_writes_no_living_frame_again(monkeypatch):
    segment_store, _ = reopen(disk := MemoryDisk())
    segment_store.put(items := [record(number, dim=96) for number in range(20)])
    [segment], write, written = segment_store.segments, disk.write, {}
    monkeypatch.setattr(disk, "write", lambda path, at, data: written.update({at: data}) or write(path, at, data))
    segment_store.drop(map(digest, range(1, 20, 2)))
    await segment_store.shred()
    assert [any(data) for at, data in written.items() if at >= segment.start] == [False] * 10
    assert reopen(disk)[1] == by_key(items[::2])
    assert (await inspect(disk, FOLDER, PLAIN, b"", audit=True)).clean
