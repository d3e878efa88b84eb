"""A slice of wide vectors starts from its index frames and list numbers, and is then as it was."""

import numpy as np
import pytest

from efface.base.items import Body, Chunk, Head, Item, Kind, RecordDetail, encode_detail
from efface.engine import verify
from efface.engine.index import part, writer
from efface.engine.purge import compact, needs_compaction, purge
from efface.engine.query import Query
from efface.engine.storage import index_frames, recovery, segment_store
from tests.engine.rig import Rig, artifact
from tests.storage.samples import digest

DIM, RECORDS, PEOPLE = 128, 3000, 200
_RNG = np.random.default_rng(1)
_POINTS = _RNG.standard_normal((40, DIM))[_RNG.integers(40, size=3 * RECORDS + 103)]
_POINTS += 0.7 * _RNG.standard_normal(_POINTS.shape)
VECTORS = (_POINTS / np.linalg.norm(_POINTS, axis=1, keepdims=True)).astype(np.float32)


def wide(number: int, seqno: int = 0) -> Item:
    people = [f"p{number % PEOPLE}", "Guest"][: 1 + (number % 7 == 0)]
    chunks = [
        Chunk(f"word u{number}v{seqno} é{at}", VECTORS[3 * number + at].tobytes()) for at in range(1 + number % 3)
    ]
    detail = RecordDetail(people, [f"phrase {number}"] * (number % 50 == 0), b'{"shelf":%d}' % (number % 10))
    subjects = b"".join(map(digest, people))
    head = Head(digest(f"r{number}"), Kind.RECORD, seqno or number, 1 + seqno, number, subjects, chunks=len(chunks))
    return Item(head, Body(f"r{number}", "chunk", chunks, encode_detail(detail)))


async def settle(rig: Rig) -> None:
    while rig.slice.index_is_due:
        await rig.slice.maintain_index()


async def fill(rig: Rig) -> None:
    for first in range(1, RECORDS, 50):
        rig.slice.admit([wide(number) for number in range(first, first + 50)])
        await settle(rig)
    rig.slice.admit([artifact("s1", 1, 2), artifact("s2", 3, 4), wide(9, seqno=RECORDS + 1)])


@pytest.fixture
async def rig():
    await fill(rig := Rig())
    yield rig
    assert not rig.failures
    rig.close()


def state(rig: Rig) -> list:
    catalog = rig.slice.catalog
    queries = [Query(text="u9v0 u9v3001 u77v0 é2", k=50), Query(text="word", subject=digest("Guest"), k=1000)]
    queries += [Query(text="word", meta={"shelf": 3}, k=1000), Query(text="word", kinds=["summary"])]
    found = [[{**hit, "score": 0} for hit in rig.search(query)] for query in queries]
    return [catalog.fingerprint(), catalog.chunks, catalog.last_number, dict(rig.slice.phrases.counts), found]


def recall(rig: Rig) -> float:
    rows = [(number, at) for number in range(1, RECORDS + 1) for at in range(1 + number % 3)]
    rows = [row for row in rows if rig.slice.catalog.readable(digest(f"r{row[0]}"))]
    stored, found = VECTORS[[3 * number + at for number, at in rows]], 0
    for query in VECTORS[-100:]:
        hits = {(int(hit["record"][1:]), hit["chunk"]) for hit in rig.search(Query(query.tobytes()))}
        found += len(hits.intersection(rows[at] for at in np.argsort(stored @ query)[-10:]))
    return found / 1000


async def leftovers(rig: Rig, *erased: str) -> dict[str, int]:
    before = verify.mark(rig.slice)
    await purge(rig.slice)
    return await verify.find_leftovers(before, b"".join(map(digest, erased)), bytes_per_s=1e12)


async def test_it_neither_trains_nor_opens_content_and_answers_as_before(rig, monkeypatch):
    await purge(rig.slice)
    before, heads = state(rig), [rig.slice.catalog.heads[digest(f"r{number}")] for number in range(1, RECORDS)]
    opened, unpack = [], recovery.unpack_frame
    monkeypatch.setattr(recovery, "unpack_frame", lambda *given: opened.append(1) or unpack(*given))
    monkeypatch.setattr(part, "train", None)
    await rig.restart()
    assert len(opened) == 2 and state(rig) == before and recall(rig) >= 0.95
    assert [rig.slice.catalog.heads[head.key] for head in heads] == heads
    assert rig.slice.stored(digest("r9")) == wide(9, seqno=RECORDS + 1)
    assert await leftovers(rig) == {}


@pytest.mark.parametrize("is_purged", [False, True])
async def test_what_was_erased_or_replaced_stays_out(rig, is_purged):
    rig.erase("p1", "Guest")
    rig.erase("r8", kind="record")
    if is_purged:
        await purge(rig.slice)
    before = state(rig)
    await rig.restart()
    after = state(rig)
    assert after[:4] == before[:4] and after[4][1:] == before[4][1:] and not after[4][1]
    assert [hit["artifact"] for hit in after[4][3]] == ["s2"]
    assert not rig.search(Query(text="u1v0 u7v0 u8v0 u9v0")) and recall(rig) >= 0.95
    assert await leftovers(rig, "p1", "Guest", "r8") == {}
    assert not any(rig.disk.holds(word) for word in (b"u1v0", b"u7v0", b"u8v0", b"u9v0"))


async def test_numbers_of_an_earlier_training_are_not_mixed_in(rig):
    store, index = rig.slice.segment_store, rig.slice.index
    (stale,) = index.trainings
    await index._in_turn(lambda: index._parts[0].train(2, index._run_holding_blocks))
    assert stale not in index.trainings
    numbers_of = await index.list_numbers()
    for segment in store.unlisted(index.trainings)[::2]:
        await store.write_list_numbers(segment, numbers_of)
    await rig.restart()
    assert recall(rig) >= 0.95 and await leftovers(rig) == {}
    await settle(rig)
    assert not rig.slice.segment_store.unlisted(rig.slice.index.trainings)


async def test_each_part_of_a_large_slice_gets_its_own_lists_back(monkeypatch):
    monkeypatch.setattr(writer, "_PART_ROWS", 2500)
    await fill(rig := Rig())
    trainings = rig.slice.index.trainings
    await rig.restart()
    assert len(trainings & rig.slice.index.trainings) >= 2
    assert recall(rig) >= 0.95 and await leftovers(rig) == {}
    rig.close()


async def test_a_bad_index_frame_is_made_again(rig):
    await purge(rig.slice)
    before = state(rig)
    path = rig.disk.paths()[1]
    rig.disk.flip_bit(path, rig.disk.read_file(path).index(b"word\0u"))
    assert await leftovers(rig) == {"corruption": 1}
    await rig.restart()
    assert not rig.slice.is_damaged and await leftovers(rig) == {} and state(rig) == before


async def test_wide_records_of_an_earlier_release_get_their_frames_a_few_files_at_a_time(monkeypatch):
    monkeypatch.setattr(segment_store, "_RENEWED_AT_ONCE", 2)
    with monkeypatch.context() as earlier:
        earlier.setattr(index_frames, "LEAST_DIM", 4096)
        await fill(rig := Rig())
    await purge(rig.slice)
    await rig.restart()
    before, passes = state(rig), 0
    while needs_compaction(rig.slice):
        await compact(rig.slice)
        passes += 1
    await rig.restart()
    assert passes > 1 and state(rig) == before and await leftovers(rig) == {}
    assert rig.slice.index.has_rows_on_disk and not needs_compaction(rig.slice)
    rig.close()
