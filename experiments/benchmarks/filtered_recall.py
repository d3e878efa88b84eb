"""Recall and rows scanned of vector searches under filters, which go with the vectors' topics or do not.

python experiments/benchmarks/filtered_recall.py [SENTENCES.npz...]      (made by experiments/sentence_vectors.py)
"""

import asyncio
import hashlib
import json
import sys

import msgspec
import numpy as np
from index_recall import SLICES, at_once, data_sets

from efface.base.items import Body, Chunk, Head, Item, Kind, RecordDetail, encode_detail
from efface.engine.index.arena import create_arena
from efface.engine.index.reader import IndexReader, Query
from efface.engine.index.writer import IndexHeap

QUERIES, TOPICS, NARROW_TOPICS = 200, 10, 300


def fields_of(vectors: np.ndarray) -> dict[str, np.ndarray]:
    """For each field of `meta`, every row's value. A search asks for the value of a random row."""
    rng, count, centred = np.random.default_rng(1), len(vectors), vectors - vectors.mean(axis=0)
    topic, narrow = (np.argmax(centred @ rng.choice(centred, n).T, axis=1) for n in (TOPICS, NARROW_TOPICS))
    unrelated = {f"1 in {n}": rng.integers(n, size=count) for n in (3, 10, 40)}
    half = np.where(rng.random(count) < 0.5, topic, unrelated["1 in 10"])
    return unrelated | {"topic": topic, "half by topic": half, "narrow topics": narrow % TOPICS}


async def measure(vectors: np.ndarray, queries: np.ndarray) -> None:
    arena, fields, entries = create_arena(1, 1, 0), fields_of(vectors), []
    index, reader = IndexHeap(arena, 0, at_once).open(*SLICES[0], ""), IndexReader(arena, 0, None)
    for row, vector in enumerate(vectors):
        meta = msgspec.json.encode({name: int(values[row]) for name, values in fields.items()})
        body = Body(str(row), "chunk", [Chunk("", vector.tobytes())], encode_detail(RecordDetail([], [], meta)))
        entries.append((Item(Head(hashlib.blake2b(b"%d" % row, digest_size=16).digest(), Kind.RECORD), body), [1]))
    for start in range(0, len(entries), 1000):
        index.add(entries[start : start + 1000])
        while await index.maintain():
            pass
    for k in 10, 40:
        cells = []
        for name, values in fields.items():
            found, before = 0, reader.work.scanned
            for query, scores, value in zip(queries, queries @ vectors.T, values[::7].tolist(), strict=False):
                least = np.sort(scores[values == value])[-k:][0]
                hits = json.loads(reader.search(SLICES, Query(query.tobytes(), k=k, meta={name: value}))[0])
                found += np.mean([scores[int(hit["record"])] >= least - 1e-6 for hit in hits])
            cells.append(f"{name} {found / len(queries):.3f} ({(reader.work.scanned - before) // len(queries)})")
        print(f"  k={k}:", ", ".join(cells), flush=True)


if __name__ == "__main__":
    for name, vectors, queries in data_sets(sys.argv[1:]):
        print(f"{name} x {len(vectors)}")
        asyncio.run(measure(vectors, queries[:QUERIES]))
