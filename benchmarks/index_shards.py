"""What a search of one large tenant costs the index, on one shard of a node or on many.

python benchmarks/index_shards.py [--chunks 1000000] [--shards 24] [--dim 384]
"""

import asyncio
import json
import time

import click
import numpy as np
from index import NoDisk, Slices, at_once, digest, entries, work_since
from index_growth import Truth

from efface.bench.workload import CHUNKS_PER_RECORD, Workload
from efface.engine.index.arena import create_arena
from efface.engine.index.reader import IndexReader, Query
from efface.engine.index.writer import IndexHeap

QUERIES, JUDGED = 1000, 300
MEMORY_MB = 1 << 16


def search(reader: IndexReader, view: Slices, query: Query) -> bytes:
    return reader.search_plain([view], [query])[0] or reader.search([(n, view.key) for n in view.shards], query)[0]


async def measure(workload: Workload, shards: int) -> None:
    arena, view, rng = create_arena(1, 1, MEMORY_MB), Slices(digest(0), tuple(range(shards))), np.random.default_rng(1)
    heap, vectors = IndexHeap(arena, 0, at_once), workload.query_vectors(rng, QUERIES)
    slices, truth = [heap.open(shard, view.key, "") for shard in view.shards], Truth(vectors[:JUDGED])
    for number, block in enumerate(workload.blocks(0)):
        truth.see(block.vectors)
        (index := slices[number % shards]).add(entries(block))
        while await index.maintain():
            pass
    reader, found = IndexReader(arena, 0, NoDisk()), 0
    for vector, rows in zip(truth.queries, truth.rows.tolist(), strict=True):
        hits = json.loads(search(reader, view, Query(vector.tobytes())))
        found += sum(int(hit["record"][1:], 16) * CHUNKS_PER_RECORD + hit["chunk"] in rows for hit in hits)
    print(f"recall {found / truth.rows.size:.3f}")
    texts = [text.tobytes().decode() for text in workload.query_texts(rng, QUERIES)]
    kinds = {
        "vector": [Query(vector.tobytes()) for vector in vectors],
        "words": [Query(None, text) for text in texts],
        "both": [Query(vector.tobytes(), text) for vector, text in zip(vectors, texts, strict=True)],
    }
    for when in "", ", while an erasure waits":
        for kind, queries in kinds.items():
            before, began_s = reader.work, time.process_time()
            for query in queries:
                search(reader, view, query)
            spent_us = (time.process_time() - began_s) * 1e6 / QUERIES
            print(f"{kind}{when}: {spent_us:.0f} us, {work_since(before, reader, QUERIES)}", flush=True)
        for index in slices:
            index.note_erasure()


@click.command(help=__doc__)
@click.option("--chunks", default=1_000_000)
@click.option("--shards", default=24)
@click.option("--dim", default=384)
def main(chunks: int, shards: int, dim: int) -> None:
    asyncio.run(measure(Workload(chunks, 1, dim), shards))


if __name__ == "__main__":
    main()
