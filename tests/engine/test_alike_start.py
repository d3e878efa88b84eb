"""Frames hold plain codes and no `meta`. After a start, a slice finds both its axis and its hits' `meta` on disk."""

import numpy as np
import pytest

from efface.base.items import Body, Chunk, Head, Item, Kind, RecordDetail, encode_detail
from efface.engine.list_numbers import write_list_numbers
from efface.engine.loading import read_content
from efface.engine.query import Query
from efface.engine.slice import Copied
from efface.engine.storage import raw_batches
from efface.engine.view import PeerView
from tests.engine.rig import Rig
from tests.engine.test_start import leftovers, settle
from tests.index.test_alike import cone
from tests.storage.samples import digest

RECORDS = 1000
VECTORS = cone(np.random.default_rng(1), 3 * RECORDS + 50)


def ticket(number: int) -> Item:
    """Every other one has so much `meta` that its first block holds no chunk."""
    meta = b'{"n":%d,"note":"%b"}' % (number, b"x" * 900 * (number % 2))
    head = Head(digest(f"r{number}"), Kind.RECORD, number + 1, 1, number + 1, digest(f"p{number}"), chunks=3)
    chunks = [Chunk("word", vector.tobytes()) for vector in VECTORS[3 * number : 3 * number + 3]]
    return Item(head, Body(f"r{number}", "chunk", chunks, encode_detail(RecordDetail([f"p{number}"], [], meta))))


def check(rig: Rig, first: int = 0) -> None:
    found = 0
    for query in VECTORS[-50:]:
        hits = rig.search(Query(query.tobytes(), with_meta=True))
        assert [hit["record"] for hit in hits] == [f"r{hit['meta']['n']}" for hit in hits]
        nearest = np.argsort(VECTORS[3 * first : -50] @ query)[-10:] + 3 * first
        found += len({3 * hit["meta"]["n"] + hit["chunk"] for hit in hits}.intersection(nearest))
    assert found >= 475


async def filled() -> Rig:
    rig = Rig()
    for first in range(0, RECORDS, 50):
        rig.slice.admit(list(map(ticket, range(first, first + 50))))
        await settle(rig)
    return rig


@pytest.mark.parametrize("has_axis_early", [False, True])
async def test_a_copy_reads_no_vector_back_for_an_axis_until_it_ends(monkeypatch, has_axis_early):
    monkeypatch.setattr(raw_batches, "RAW_BATCH_BYTES", 150_000)
    sender, receiver = await filled(), Rig()
    [part] = receiver.slice.index._parts
    async for raw_batch in PeerView(sender.slice).raw_batches():
        receiver.slice.admit(Copied(raw_batch, 3 * RECORDS))
        if has_axis_early:
            await read_content(receiver.slice)
        await settle(receiver)
    assert part.lists and bool(part.code.axis) == has_axis_early
    check(receiver)
    await read_content(receiver.slice)
    await settle(receiver)
    check(receiver)
    assert part.code.axis and await leftovers(receiver) == {} and not receiver.failures
    sender.close(), receiver.close()


@pytest.mark.parametrize("is_cached", [False, True])
async def test_a_started_slice_gets_an_axis_and_its_purge_another(is_cached):
    rig = await filled()
    await write_list_numbers(rig.slice)
    await rig.slice.sync()
    await rig.restart()
    check(rig)
    rig.slice.context.heap.arena.budget_bytes *= is_cached
    await read_content(rig.slice)
    await settle(rig)
    check(rig)
    [part] = rig.slice.index._parts
    before = set(part.anchors)
    rig.erase(*(erased := [f"p{number}" for number in range(400)]))
    assert await leftovers(rig, *erased) == {}
    assert before - set(part.anchors) and all(rig.slice.catalog.readable(anchor.key) for anchor in part.anchors)
    check(rig, 400)
    assert not rig.failures
    rig.close()
