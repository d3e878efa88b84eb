"""Recall, rows scanned and time of a search of one tenant, whole and spread over eight local shards.

python experiments/benchmarks/spread_recall.py [SENTENCES.npz...]      (made by experiments/sentence_vectors.py)

Records are spread by their keys, or, as a worst case, by where their vectors lie.
"""

import asyncio
import hashlib
import json
import sys
import time
from collections.abc import Iterator
from pathlib import Path

import numpy as np
from index_recall import at_once

from efface.base.items import Body, Chunk, Head, Item, Kind, RecordDetail, encode_detail
from efface.bench.helpdesk.tickets import HelpDesk
from efface.bench.workload import Workload
from efface.engine.index.arena import create_arena
from efface.engine.index.reader import IndexReader, Query
from efface.engine.index.writer import IndexHeap

ROWS, QUERIES, CHUNKS = 108_000, 300, 4
CASES = {"k=10": (10, 1), "k=100": (100, 1), "half": (10, 2), "tenth": (10, 10), "k=100, half": (100, 2)}


def data_sets(names: list[str]) -> Iterator[tuple[str, np.ndarray, np.ndarray]]:
    for name in names or ["helpdesk", "reference"]:
        if name.endswith(".npz"):
            yield Path(name).stem, (saved := np.load(name))["vectors"], saved["queries"][:QUERIES]
            continue
        workload = HelpDesk(ROWS, 1, 768) if name == "helpdesk" else Workload(ROWS, 1, 384)
        vectors = np.vstack([block.vectors for block in workload.blocks(0)])
        yield name, vectors, workload.query_vectors(np.random.default_rng(1), QUERIES)


def entry_of(record: int, vectors: np.ndarray) -> tuple[Item, range]:
    meta = json.dumps({f"of{n}": record % n for n in (2, 10)}).encode()
    head = Head(hashlib.blake2b(b"%d" % record, digest_size=16).digest(), Kind.RECORD)
    chunks = [Chunk("", vector.tobytes()) for vector in vectors[CHUNKS * record : CHUNKS * (record + 1)]]
    return Item(head, Body(str(record), "chunk", chunks, encode_detail(RecordDetail([], [], meta)))), range(
        1, 1 + CHUNKS
    )


async def measure(vectors: np.ndarray, queries: np.ndarray, homes: np.ndarray) -> list[str]:
    arena, slices = create_arena(1, 1, 0), [(shard, bytes(16)) for shard in range(homes.max() + 1)]
    heap, reader, lines = IndexHeap(arena, 0, at_once), IndexReader(arena, 0, None), []
    for name in slices:
        index, records = heap.open(*name, ""), np.flatnonzero(homes == name[0]).tolist()
        for start in range(0, len(records), 500):
            index.add([entry_of(record, vectors) for record in records[start : start + 500]])
            while await index.maintain():
                pass
    cosines = queries @ vectors[: CHUNKS * len(homes)].T
    for case, (k, one_in) in CASES.items():
        asked = [Query(each.tobytes(), k=k, meta={f"of{one_in}": 0} if one_in > 1 else None) for each in queries]
        before, began_s = reader.work.scanned, time.thread_time()
        replies = [reader.search(slices, each)[0] for each in asked]
        each_us, scanned = (time.thread_time() - began_s) * 1e6 / len(asked), reader.work.scanned - before
        passing = np.where(np.arange(cosines.shape[1]) // CHUNKS % one_in, -9, cosines)
        found = [{CHUNKS * int(hit["record"]) + hit["chunk"] for hit in json.loads(reply)} for reply in replies]
        shared = [
            len(some.intersection(best)) for some, best in zip(found, np.argpartition(passing, -k)[:, -k:], strict=True)
        ]
        lines.append(f"{case}: {np.mean(shared) / k:.3f} {scanned // len(asked):5} {each_us:3.0f} us")
    return lines


if __name__ == "__main__":
    for name, vectors, queries in data_sets(sys.argv[1:]):
        firsts = vectors[: len(vectors) // CHUNKS * CHUNKS : CHUNKS]
        by_key = np.random.default_rng(2).integers(8, size=len(firsts))
        by_place = ((firsts - firsts.mean(axis=0)) @ firsts[:: len(firsts) // 8][:8].T).argmax(axis=1)
        for way, homes in {"whole": 0 * by_key, "by key": by_key, "by place": by_place}.items():
            print(f"{name:9} {way:8}", *asyncio.run(measure(vectors, queries, homes)), sep=" | ", flush=True)
