"""What keyword searches and filters cost in one large tenant of the help-desk workload, in process.

    python experiments/benchmarks/keywords.py --chunks 1000000

It also times what the runs cost their writer: loading, small updates, a purge and its verification.
"""

import argparse
import asyncio
import hashlib
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import Any, TypeVar

import msgspec
import numpy as np

from efface.base.items import Body, Chunk, Head, Item, Kind, RecordDetail, encode_detail
from efface.bench.helpdesk.tickets import STATUSES, YEAR_S, HelpDesk, iso_time
from efface.bench.workload import CHUNKS_PER_RECORD, STOP_WORDS, Ints
from efface.engine.index.arena import create_arena
from efface.engine.index.reader import IndexReader, Query
from efface.engine.index.writer import IndexHeap

T = TypeVar("T")
TENANT = bytes(range(16))
BATCH_RECORDS, UPDATES = 250, 1200


async def at_once(work: Callable[[], T]) -> T:
    return work()


def digest(name: str) -> bytes:
    return hashlib.blake2b(name.encode(), digest_size=16).digest()


@contextmanager
def timed(what: str, count: int = 1) -> Iterator[None]:
    start = time.process_time()
    yield
    print(f"{what:44}{(time.process_time() - start) / count * 1e6:10.0f} us", flush=True)


class Tenant:
    def __init__(self, chunks: int, words: int) -> None:
        self.workload, self.rng = HelpDesk(chunks=chunks, tenants=1, dim=64, words=words), np.random.default_rng(1)
        self.heap = IndexHeap(fd := create_arena(1, 1, 8192), 0, at_once)
        self.index = self.heap.open(0, TENANT, "")
        self.reader = IndexReader(fd, 0, None)  # type: ignore[arg-type]  # every row is in memory
        self.people = max(1, self.workload.records // 4)

    def entries(self, numbers: Ints, edition: int = 0) -> list[tuple[Item, range]]:
        drawn, entries = self.workload.draw_records(0, numbers, self.rng, edition), []
        chunks = [
            Chunk(text.tobytes().decode().rstrip(), vector.tobytes())
            for text, vector in zip(drawn.texts, drawn.vectors, strict=True)
        ]
        for at, (number, meta) in enumerate(zip(numbers.tolist(), drawn.metas or (), strict=True)):
            person, own = f"p{number % self.people}", chunks[at * CHUNKS_PER_RECORD : (at + 1) * CHUNKS_PER_RECORD]
            detail = encode_detail(RecordDetail([person], [], msgspec.json.encode(meta)))
            head = Head(digest(str(number)), Kind.RECORD, version=1, subjects=digest(person))
            entries.append((Item(head, Body(str(number), "chunk", own, detail)), range(1, 1 + len(own))))
        return entries

    async def add(self, batches: Iterator[list[tuple[Item, range]]]) -> float:
        spent = 0.0
        for entries in batches:
            start = time.process_time()
            self.index.add(entries)
            while await self.index.maintain():
                pass
            spent += time.process_time() - start
        return spent * 1e6

    def filters(self) -> dict[str, dict[str, Any]]:
        rng = self.rng
        return {
            "no filter": {},
            "k=100": {"k": 100},
            "status": {"meta": {"status": STATUSES[rng.integers(len(STATUSES))]}},
            "date": {"meta": {"created": {"$gte": iso_time(int(YEAR_S * rng.uniform(0.9, 0.94)))}}},
            "subject": {"subject": digest(f"p{rng.integers(self.people)}")},
        }

    def time_searches(self, count: int) -> None:
        """Every search is new, and the kinds take turns, so that none finds its postings in the cache."""
        workload, rng, spent = self.workload, self.rng, dict[str, dict[str, float]]()
        for _ in range(count):
            for name, fields in self.filters().items():
                vectors, messages = workload.draw_queries(rng, rng.integers(50, 151, 2), skip=0)
                for kind, query in {
                    "three words": Query(None, workload.draw_queries(rng, np.full(1, 3), STOP_WORDS)[1][0], **fields),
                    "any two": Query(None, workload.draw_queries(rng, np.full(1, 2), 0)[1][0], **fields),
                    "message": Query(None, messages[0], **fields),
                    "vector": Query(vectors[0].tobytes(), None, **fields),
                    "hybrid": Query(vectors[1].tobytes(), messages[1], **fields),
                }.items():
                    start, row = time.process_time(), spent.setdefault(kind, {})
                    self.reader.search([(0, TENANT)], query)
                    row[name] = row.get(name, 0) + time.process_time() - start
        print(f"{'us a search':14}", *(f"{name:>10}" for name in self.filters()))
        for kind, row in spent.items():
            print(f"{kind:14}", *(f"{each / count * 1e6:10.0f}" for each in row.values()), flush=True)

    async def time_purge(self, what: str) -> None:
        with timed(f"purge {what}"):
            await self.index.purge()
        with timed("verify"):
            await self.index.inspect(lambda _: True, lambda _: (), audit=False)


async def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--chunks", type=int, default=1_000_000)
    parser.add_argument("--words", type=int, default=144, help="in a chunk, on average")
    parser.add_argument("--searches", type=int, default=50, help="of each kind")
    options = parser.parse_args()
    tenant = Tenant(options.chunks, options.words)
    records = tenant.workload.records
    batches = np.split(np.arange(records), range(BATCH_RECORDS, records, BATCH_RECORDS))
    spent = await tenant.add(map(tenant.entries, batches))
    print(f"load: {spent / options.chunks:.1f} us and {tenant.heap.used_bytes / options.chunks:.0f} bytes a chunk")
    tenant.time_searches(options.searches)
    updated = tenant.rng.integers(records, size=(min(UPDATES, records // 10), 1))
    spent = await tenant.add(iter([tenant.entries(one, 1) for one in updated]))
    print(f"after {len(updated)} updates of one record, which took {spent / len(updated):.0f} us each:")
    tenant.time_searches(options.searches)
    await tenant.time_purge("their old versions")
    for person in range(3):
        tenant.index.hide([digest(str(number)) for number in range(person, records, tenant.people)])
        await tenant.time_purge("one person")


if __name__ == "__main__":
    asyncio.run(main())
