"""A shipment leaves a slice as its items would have, and is taken whole or not at all."""

import random

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from efface.base.items import EMBED, Body, Chunk, Head, Item, Kind, RecordDetail, encode_detail
from efface.engine.index.inputs import with_inputs
from efface.engine.purge import purge
from efface.engine.query import Query
from efface.engine.shipments import Shipment, pack
from efface.engine.verify import find_leftovers, mark
from tests.engine.rig import Rig, artifact, record
from tests.storage.samples import digest

VERSION, SEQNO, NUMBER = 7, (3 << 32) + 10, 500


@pytest.fixture
async def rigs():
    made = Rig(), Rig()
    yield made
    for rig in made:
        rig.close()


def drafts(rig: Rig, dim: int, embedded: float = 0.9) -> list[Item]:
    rng, made = random.Random(dim), []

    def chunk(number: int) -> Chunk:
        vector = np.array([rng.gauss(0, 1) * (rng.random() < 0.5) for _ in range(dim - 1)] + [1], "f4")
        text = f"word w{number} " + rng.choice(["", "é 漢字", "ada@x.org", "long " * 500])
        return Chunk(text, (vector / np.linalg.norm(vector)).tobytes() if rng.random() < embedded else None)

    for number in range(60):
        names = [f"p{one}" for one in rng.sample(range(9), rng.choice([1, 1, 2, 3, 6]))]
        chunks = [chunk(number) for _ in range(rng.choice([1, 1, 4, 20]))]
        job = "" if all(each.vector for each in chunks) else EMBED
        head = Head(digest(f"r{number}"), Kind.RECORD, 0, 0, 0, b"".join(map(digest, names)), b"", len(chunks), job)
        detail = RecordDetail(names, [f"phrase {number % 4}"] * (number % 3), rng.choice([b"{}", b'{"a":1}']))
        made.append(Item(head, Body(f"r{number}", "chunk", chunks, encode_detail(detail))))
    return with_inputs(made, rig.slice.traces.tags)


def numbered(items: list[Item]) -> list[Item]:
    return [
        replace(item, head=replace(item.head, seqno=SEQNO + at, version=VERSION, number=NUMBER + at))
        for at, item in enumerate(items)
    ]


def shipped(items: list[Item], is_encrypted: bool = False) -> Shipment:
    shipment = replace(pack(items, VERSION, is_encrypted), seqno=SEQNO, number=NUMBER)
    return msgspec.msgpack.decode(msgspec.msgpack.encode(shipment), type=Shipment)


def contents(rig: Rig, items: list[Item]) -> list:
    slice_, catalog = rig.slice, rig.slice.catalog
    vectors = [chunk.vector for item in items for chunk in item.body.chunks if chunk.vector][::7]
    queries = [Query(text="word", k=1000, candidates=1000), *(Query(vector=one, k=3) for one in vectors)]
    hits = [sorted((hit["record"], hit["chunk"], hit["text"]) for hit in rig.search(query)) for query in queries]
    return [
        [(slice_.stored(key), catalog.heads[key], catalog.waiting.get(key)) for key in sorted(catalog.heads)],
        *(catalog.fingerprints, catalog.last_number, slice_.phrases.top("", 9), hits),
        [sorted(slice_.index.tagged(tag)) for tag in (digest("p1"), items[0].inputs.tags[:16] or digest("p2"))],
    ]


@pytest.mark.parametrize(("dim", "embedded"), [(8, 0.9), (200, 0.95), (200, 1), (8, 0)])
async def test_it_does_what_its_items_would_now_after_a_start_and_after_an_erasure(rigs, dim, embedded):
    singly, whole = rigs
    items = drafts(singly, dim, embedded)
    assert shipped(items).items() == numbered(items)
    singly.slice.admit(numbered(items))
    assert whole.slice.admit_shipment(shipped(items))
    assert contents(whole, items) == contents(singly, items)
    for rig in rigs:
        await rig.restart()
        assert not rig.slice.is_damaged and not rig.slice.segment_store.unframed
    assert contents(whole, items) == contents(singly, items)
    for rig in rigs:
        rig.erase("p1")
        before = mark(rig.slice)
        await purge(rig.slice)
        assert await find_leftovers(before, digest("p1"), 1e12) == {}
    assert contents(whole, items) == contents(singly, items)


@pytest.mark.parametrize("why", ["a known key", "an erased subject", "an erased key", "another cipher"])
async def test_nothing_of_it_is_stored_unless_all_can_be(rigs, why):
    rig = rigs[0]
    if why == "a known key":
        rig.slice.admit([record(59, "bob")])
    elif why != "another cipher":
        rig.erase("p8" if why == "an erased subject" else "r59")
    held = len(rig.slice.catalog.heads), rig.disk.used_bytes
    assert not rig.slice.admit_shipment(shipped(drafts(rig, 8), why == "another cipher"))
    assert (len(rig.slice.catalog.heads), rig.disk.used_bytes) == held


async def test_an_artifact_that_waited_for_one_of_its_records_is_shown(rigs):
    rig = rigs[0]
    rig.slice.admit([artifact("a", NUMBER + 5)])
    assert not rig.search(Query(text="text-of-a"))
    assert rig.slice.admit_shipment(shipped(drafts(rig, 8)))
    assert [hit["artifact"] for hit in rig.search(Query(text="text-of-a"))] == ["a"]
