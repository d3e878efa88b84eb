"""A slice of wide vectors starts from its index frames and list numbers, and is then as it was."""

import asyncio
import hashlib
import itertools

import msgspec
import numpy as np
import pytest
import Stemmer
from msgspec.structs import replace

from efface.base.errors import Unavailable
from efface.base.items import Body, Chunk, Head, Item, Kind, RecordDetail, encode_detail
from efface.engine import verify
from efface.engine.index import framing, part, postings, terms, writer
from efface.engine.list_numbers import lacks_list_numbers, write_list_numbers
from efface.engine.loading import is_damaged, read_content
from efface.engine.purge import compact, is_sparse, purge
from efface.engine.query import Query
from efface.engine.storage import appending, index_frames
from tests.engine.rig import TENANT, Rig, artifact
from tests.fakes.disk import PowerCut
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
    await write_list_numbers(rig.slice)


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
    return [
        catalog.fingerprint(),
        catalog.chunks,
        catalog.last_number,
        dict(rig.slice.phrases.counts),
        found,
        rig.slice.traces.flags,
    ]


def recall(rig: Rig) -> float:
    rows = [(number, at) for number in range(1, RECORDS + 1) for at in range(1 + number % 3)]
    rows = [row for row in rows if rig.slice.catalog.readable(digest(f"r{row[0]}"))]
    stored, found = VECTORS[[3 * number + at for number, at in rows]], 0
    for query in VECTORS[-100:]:
        hits = {(int(hit["record"][1:]), hit["chunk"]) for hit in rig.search(Query(query.tobytes()))}
        found += len(hits.intersection(rows[at] for at in np.argsort(stored @ query)[-10:]))
    return found / 1000


def parsed(rig: Rig) -> int:
    """How many items the starts since the last call have read from their content."""
    return rig.slice.context.env.metrics.pop('efface_start_items_total{from="content"}', 0)


async def leftovers(rig: Rig, *erased: str) -> dict[str, int]:
    before = verify.verify_from(rig.slice)
    await purge(rig.slice)
    return await verify.find_leftovers(before, b"".join(map(digest, erased)), bytes_per_s=1e12)


async def test_it_neither_trains_nor_opens_content_and_answers_as_before(rig, monkeypatch):
    await purge(rig.slice)
    before, heads = state(rig), [rig.slice.catalog.heads[digest(f"r{number}")] for number in range(1, RECORDS)]
    monkeypatch.setattr(part, "train", None)
    monkeypatch.setattr(part, "calibrate", None)
    await rig.restart()
    assert parsed(rig) == 2 and state(rig) == before and recall(rig) >= 0.95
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
    await index._upkeep.in_turn(lambda: index._parts[0].train(2, index._upkeep.run_holding_blocks))
    assert stale not in index.trainings
    numbers_of = await index.list_numbers()
    for segment in store.segments[::2]:
        await store.write_list_numbers(segment, numbers_of)
    await rig.restart()
    assert recall(rig) >= 0.95 and await leftovers(rig) == {}
    assert lacks_list_numbers(rig.slice)
    await write_list_numbers(rig.slice)
    await rig.restart()
    assert not lacks_list_numbers(rig.slice)


async def test_each_part_of_a_large_slice_gets_its_own_lists_back(monkeypatch):
    monkeypatch.setattr(writer, "_PART_ROWS", 2500)
    await fill(rig := Rig())
    trainings = rig.slice.index.trainings
    await rig.restart()
    assert len(trainings & rig.slice.index.trainings) >= 2
    assert recall(rig) >= 0.95 and await leftovers(rig) == {}
    rig.close()


async def test_a_bad_index_frame_costs_nothing(rig):
    await purge(rig.slice)
    before = state(rig)
    path = rig.slice.segment_store.segments[1].path
    rig.disk.flip_bit(path, rig.disk.read_file(path).index(b"word\0u"))
    assert await leftovers(rig) == {"corruption": 1}
    await rig.restart()
    assert not is_damaged(rig.slice) and await leftovers(rig) == {} and state(rig) == before


@pytest.mark.parametrize(
    ("module", "name", "earlier"), [(index_frames, "LEAST_FRAMED_DIM", 4096), (framing, "parser_of", lambda _: 1)]
)
async def test_frames_that_are_missing_or_of_another_parser_are_made_a_few_files_at_a_time(
    module, name, earlier, monkeypatch
):
    monkeypatch.setattr(appending, "SEGMENT_BYTES", 100_000)
    monkeypatch.setattr("efface.engine.purge.SEGMENT_BYTES", 100_000)
    with monkeypatch.context() as patched:
        patched.setattr(module, name, earlier)
        patched.setattr(index_frames, "LARGE_SLICE_ITEMS", 10 * RECORDS)
        await fill(rig := Rig())
    await purge(rig.slice)
    await rig.restart()
    assert parsed(rig) == RECORDS + 2 and is_sparse(rig.slice)
    rig.disk.fill(rig.disk.used_bytes // 10)
    assert not is_sparse(rig.slice)  # it would fill the disk
    rig.disk.capacity_bytes = None
    before, sizes, write = state(rig), [], rig.disk.write
    monkeypatch.setattr(rig.disk, "write", lambda *given: (write(*given), sizes.append(rig.disk.used_bytes)))
    await compact(rig.slice)
    assert max(sizes) < 1.4 * rig.disk.used_bytes
    await rig.restart()
    assert parsed(rig) < 50 and state(rig) == before and await leftovers(rig) == {} and not is_sparse(rig.slice)
    rig.close()


async def test_the_stems_that_0_3_0_guessed_are_gone_after_a_start(monkeypatch):
    def found(text):
        return len(rig.search(Query(text=text, language="italian", k=1000)))

    rig, items = Rig(), [wide(number) for number in range(1, 300)]
    items[0].body.chunks[0] = replace(items[0].body.chunks[0], text="maniera")
    rig.state.tenants[TENANT].language = "italian"
    with monkeypatch.context() as patched:
        patched.setattr(framing, "STEMS_VERSION", Stemmer.version())
        patched.setattr(terms, "stems_of", lambda words, _: [*words, *["man"] * ("maniera" in words)])
        framing.parser_of.cache_clear()
        await rig.restart()
        rig.slice.admit(items)
        await rig.restart()
        assert not parsed(rig) and found("mano") == 1
    framing.parser_of.cache_clear()
    await rig.restart()
    assert (found("mano"), found("maniera")) == (0, 1)
    rig.close()


async def test_no_vector_of_an_earlier_model_comes_back_from_a_frame(rig):
    rig.state.tenants[TENANT].model_at = 7
    await rig.restart()
    assert not rig.search(Query(VECTORS[0].tobytes())) and rig.search(Query(text="u77v0"))
    assert len(rig.slice.catalog.waiting) >= RECORDS and not is_sparse(rig.slice)


async def test_the_content_is_read_afterwards_and_searches_then_need_no_disk(rig, monkeypatch):
    await rig.restart()
    queries = [Query(vector.tobytes()) for vector in VECTORS[-20:]]
    rig.slice.admit([wide(10, seqno=RECORDS + 2)])
    rig.erase("p1")
    before = state(rig), [rig.search(query)[0] for query in queries]
    await read_content(rig.slice)
    assert rig.slice.index_is_due  # to be calibrated again
    with monkeypatch.context() as patched:
        patched.setattr(rig.disk, "read", None)
        assert (state(rig), [rig.search(query)[0] for query in queries]) == before and recall(rig) >= 0.95
    assert await leftovers(rig, "p1") == {}


async def test_damage_in_content_that_the_start_passed_over_closes_the_replica(rig):
    await rig.restart()
    oldest = rig.slice.segment_store.segments[0]
    rig.disk.flip_bit(oldest.path, oldest.end - 10)
    with pytest.raises(Unavailable):
        await read_content(rig.slice)
    assert rig.failures.pop() == (rig.slice, True)


def test_whoever_changes_what_a_frame_holds_must_raise_the_number_of_its_rules():
    """Or starts would go on using the stored frames. Raise `framing._RULES`, and put the new pair here."""
    texts = ["Running Rückgabe C:\\new caf%C3%A9 &amp; 退货申请 x\u200by ½", "Ada.L@Example.org, +44 20 7946 0958"]
    meta = b'{"n":3,"on":"2026-01-02","tags":["a",true],"to":"bob@example.org","via":{"by":"web"}}'
    detail = encode_detail(RecordDetail(["Ada L <ada@example.org>", "0044 20 7946 0958"], [], meta))
    rig, frames = Rig(), []
    for dim in 64, 384:
        chunks = [
            Chunk(text, np.sin(np.arange(dim) + at).astype(np.float32).tobytes()) for at, text in enumerate(texts)
        ]
        [frame] = rig.slice.index.frames_of([Item(wide(1).head, Body("cy@example.org", "chunk", chunks, detail))])
        frames.append(replace(frame, parser=0))
    rig.close()
    assert (framing._RULES, hashlib.sha256(msgspec.msgpack.encode(frames)).hexdigest()[:16]) == (7, "15a862b40b775be1")


async def test_an_erasure_at_any_turn_of_a_start_hides_all_that_it_covers(rig, monkeypatch):
    monkeypatch.setattr(postings, "_INLINE_EFFORT", 0)  # so that threads sort the runs
    old, erased = rig.slice, []
    starting = asyncio.ensure_future(rig.restart())
    while not starting.done():
        await asyncio.sleep(0)
        if rig.slice is not old and len(erased) < PEOPLE - 50:
            erased.append(f"p{len(erased)}")
            rig.erase(erased[-1])
    await starting
    hits = rig.search(Query(text="word", meta={"shelf": 3}, k=1000))
    assert {int(hit["record"][1:]) for hit in hits} == {n for n in range(3, RECORDS, 10) if n % PEOPLE >= len(erased)}
    assert len(erased) > 20 and await leftovers(rig, *erased) == {}


@pytest.mark.parametrize(("text", "parsed_again"), [("short", 150), ("long " * 20, 400)])
async def test_a_large_slice_of_narrow_vectors_starts_from_frames_unless_its_text_outweighs_them(text, parsed_again):
    rig = Rig()
    for first in range(1, 401, 50):
        records = [wide(3 * number) for number in range(first, first + 50)]
        chunks = [[Chunk(text, record.body.chunks[0].vector[:32])] for record in records]
        rig.slice.admit([Item(r.head, replace(r.body, chunks=own)) for r, own in zip(records, chunks, strict=True)])
    await rig.restart()
    assert (rig.slice.catalog.chunks, parsed(rig), rig.failures) == (400, parsed_again, [])
    rig.close()


async def test_a_start_syncs_only_the_files_that_a_killed_process_may_have_left_unsynced(rig):
    await purge(rig.slice)
    await rig.restart()
    before = rig.disk.syncs
    await rig.slice.sync()
    assert rig.disk.syncs == before
    rig.slice.admit([wide(11, seqno=RECORDS + 2)])
    await rig.kill_and_start()
    await rig.slice.sync()
    rig.disk.random.choice = lambda among: 1.0 if among[-1] == 1.0 else among[0]  # all that is unsynced is lost
    rig.disk.power_loss()
    await rig.restart()
    assert rig.slice.stored(digest("r11")) == wide(11, seqno=RECORDS + 2)


@pytest.mark.parametrize("loses_power", [False, True])
async def test_a_start_after_a_kill_at_any_step_of_a_purge_parses_few_records_and_finishes_it(rig, loses_power):
    await purge(rig.slice)
    rig.erase("p1", "p7")
    before, image, steps = state(rig), rig.disk.copy(), itertools.count(0, 5)
    while True:
        rig.disk.cut_power_after = next(steps)
        try:
            await purge(rig.slice)
            break
        except PowerCut:
            rig.disk.cut_power_after = None
        if loses_power:
            rig.disk.power_loss()
        await rig.kill_and_start()
        assert not is_damaged(rig.slice) and state(rig)[1:4] == before[1:4] and (loses_power or parsed(rig) <= 32)
        assert await leftovers(rig, "p1", "p7") == {} and not rig.disk.holds(b"u201v0")
        vars(rig.disk).update(vars(image.copy()))
        await rig.kill_and_start()
        parsed(rig)
    assert next(steps) > 50
