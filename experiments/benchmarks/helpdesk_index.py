"""The index alone on the help-desk workload's own mix of tenants and searches, by the kind of search.

python experiments/benchmarks/helpdesk_index.py [--chunks 1000000] [--tenants 5000]
"""

import argparse
import asyncio
import time
from collections import Counter

import msgspec
import numpy as np
from keywords import at_once, digest

from efface.base.items import Body, Chunk, Head, Item, Kind, RecordDetail, encode_detail
from efface.bench.helpdesk import questions
from efface.bench.helpdesk.tickets import HelpDesk
from efface.bench.people import owners_of, subject_id
from efface.bench.workload import CHUNKS_PER_RECORD
from efface.engine.index.arena import create_arena
from efface.engine.index.reader import IndexReader, Query
from efface.engine.index.writer import IndexHeap


def slices_of(workload: HelpDesk, tenant: int) -> list[tuple[int, bytes]]:
    return [(shard, digest(f"t{tenant}")) for shard in range(1 if tenant else workload.largest_tenants_shards)]


async def load(workload: HelpDesk, heap: IndexHeap) -> None:
    for tenant in range(workload.tenants):
        slices = [heap.open(*name, "") for name in slices_of(workload, tenant)]
        for block in workload.blocks(tenant):
            chunks = [Chunk(block.text(row).rstrip(), vector.tobytes()) for row, vector in enumerate(block.vectors)]
            facts = zip(block.numbers.tolist(), owners_of(workload, block.numbers), block.metas or (), strict=True)
            entries = []
            for at, (number, person, meta) in enumerate(facts):
                detail = encode_detail(RecordDetail([subject_id(person)], [], msgspec.json.encode(meta)))
                head = Head(digest(str(number)), Kind.RECORD, version=1, subjects=digest(subject_id(person)))
                own = chunks[at * CHUNKS_PER_RECORD : (at + 1) * CHUNKS_PER_RECORD]
                entries.append((Item(head, Body(str(number), "chunk", own, detail)), range(1, 1 + len(own))))
            for shard, index in enumerate(slices):
                index.add(entries[shard :: len(slices)])
                while await index.maintain():
                    pass


def search(workload: HelpDesk, reader: IndexReader, count: int) -> None:
    spent_s, counts = dict[str, float](), Counter[str]()
    for question in questions.draw(workload, np.random.default_rng(1), count):
        narrowing = msgspec.json.decode(question.body()).get("filter", {})
        query = Query(None if question.vector is None else question.vector.tobytes(), question.text, question.k)
        query.subject = digest(narrowing["subject"]) if "subject" in narrowing else None
        query.meta, query.with_meta = narrowing.get("meta"), question.with_meta
        slices, began_s = slices_of(workload, question.tenant), time.process_time()
        reader.search(slices, query)
        took_s = time.process_time() - began_s
        mode = question.mode + ", message" * (len(question.text or "") > 100)
        size = "largest tenant" if not question.tenant else "next 30" if question.tenant <= 30 else "other tenants"
        for kind in "all", f"by {mode}", f"filter {question.field}", f"in {size}":
            spent_s[kind] = spent_s.get(kind, 0) + took_s
            counts[kind] += 1
    for kind in sorted(counts):
        print(f"{kind:24}{spent_s[kind] / counts[kind] * 1e6:7.0f} us, {spent_s[kind] / spent_s['all']:4.0%} of all")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    for name, default in {"chunks": 1_000_000, "tenants": 5000, "searches": 10_000}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    options = parser.parse_args()
    desk, arena = HelpDesk(options.chunks, options.tenants), create_arena(1, 1, 0)
    asyncio.run(load(desk, IndexHeap(arena, 0, at_once)))
    search(desk, IndexReader(arena, 0, None), options.searches)
