"""One replica's slices with the reference workload's people and summaries, in one process: bytes, and CPU a record.

    python benchmarks/slices.py [--chunks N] [--tenants N] [--shards N] [--dim N] [--phrases]

With several shards, each tenant is spread over them all.
"""

import asyncio
import gc
import hashlib
import tempfile
import time
from collections import defaultdict
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from types import SimpleNamespace
from typing import Any, cast

import click
import numpy as np
import psutil
from msgspec.structs import replace

from efface.base.digests import Digests
from efface.base.disk import RealDisk
from efface.base.items import ArtifactDetail, Body, Chunk, Head, Item, Kind, RecordDetail, encode_detail
from efface.bench.people import Roster
from efface.bench.workload import CHUNKS_PER_RECORD, Workload, record_id
from efface.cluster.control.model import Tenant
from efface.cluster.control.state import ClusterState
from efface.engine.door import Door
from efface.engine.footprint import lineage_disk_bytes, lineage_memory_bytes
from efface.engine.index.arena import create_arena
from efface.engine.index.writer import IndexHeap
from efface.engine.lineage.encoding import encode
from efface.engine.lineage.sources import current_ref, lineage_of, pack
from efface.engine.loading import load
from efface.engine.purge import purge
from efface.engine.slice import STEP_ITEMS, EngineContext, Slice
from efface.engine.storage.cipher import Cipher

FIRST = 1 << 32
ERASED_RECORDS = 100_000


def digest(*name: object) -> bytes:
    return hashlib.blake2b(repr(name).encode(), digest_size=16).digest()


def records_of(roster: Roster, phrases: bool) -> Iterator[Item]:
    for block in roster.workload.blocks(roster.tenant):
        owners = roster.owners_of(block.numbers).tolist()
        for at, (number, owner) in enumerate(zip(block.numbers.tolist(), owners, strict=True)):
            rows = range(at * CHUNKS_PER_RECORD, (at + 1) * CHUNKS_PER_RECORD)
            chunks = [Chunk(block.text(row), block.vectors[row].tobytes()) for row in rows]
            detail = RecordDetail([f"p{owner}"], [chunks[0].text[10:23]] * phrases, b"{}")
            head = Head(digest(number), Kind.RECORD, version=FIRST, subjects=digest("p", owner), chunks=len(chunks))
            yield Item(head, Body(record_id(number), "chunk", chunks, encode_detail(detail)))


def summaries_of(roster: Roster) -> Iterator[Item]:
    def summary(name: str, sources: bytes, detail: ArtifactDetail) -> Item:
        head = Head(digest(name), Kind.ARTIFACT, version=FIRST, sources=sources, chunks=1)
        return Item(head, Body(name, "summary", [Chunk("a summary")], encode_detail(detail)))

    sets = [encode((numbers - roster.first_record + FIRST + 1).view(np.uint64)) for numbers in roster.summaries]
    for at, sources in enumerate(sets):
        yield summary(f"s{at}", sources, ArtifactDetail("summary", None, []))
    for at, group in enumerate(roster.overviews):
        parents = [(digest(f"s{one}"), FIRST) for one in group]
        read_at = {current_ref(digest(f"s{one}"), sets[one]): FIRST for one in group}
        yield summary(f"o{at}", pack(lineage_of(b"", read_at)), ArtifactDetail("summary", None, parents))


class Rig:
    """A store process with no network and no log."""

    def __init__(self, root: Path) -> None:
        self.erased: set[bytes] = set()
        self.tenant = Tenant(b"")
        state = ClusterState(tenants=defaultdict(lambda: self.tenant))
        counters = SimpleNamespace(unsettle=lambda _: None, serving=lambda _: 0)
        env = SimpleNamespace(
            disk=RealDisk(root), metrics=defaultdict(float), counters=counters, digests=Digests(bytes(32))
        )
        env.node = "n1"
        door = Door(state, cast(Any, SimpleNamespace(among=lambda digests, _: self.erased.intersection(digests))))
        heap = IndexHeap(create_arena(1, 1, 0), 0, asyncio.to_thread)
        self.context = EngineContext(
            cast(Any, env), state, door, Cipher(bytes(32)), heap, "shards", lambda _: None, lambda *_: None
        )
        self.cpu_s: dict[str, float] = defaultdict(float)

    @contextmanager
    def timing(self, name: str) -> Iterator[None]:
        start = time.thread_time()
        yield
        self.cpu_s[name] += time.thread_time() - start

    def admit(self, slice_: Slice, items: list[Item], name: str) -> None:
        seqno, number = max(slice_.catalog.last_seqno, FIRST), max(slice_.catalog.last_number, FIRST)
        for at, item in enumerate(items):
            own = 0 if item.head.kind is Kind.ARTIFACT else number + at + 1
            items[at] = Item(replace(item.head, seqno=seqno + at + 1, number=own), item.body)
        with self.timing(name):
            slice_.admit(items)
        items.clear()

    async def fill(self, roster: Roster, shards: int, phrases: bool) -> list[Slice]:
        slices = [Slice(self.context, shard, digest("t", roster.tenant)) for shard in range(shards)]
        batches: list[list[Item]] = [[] for _ in slices]
        for slice_ in slices:
            await load(slice_)
        for record in records_of(roster, phrases):
            shard = record.head.key[0] % shards
            batches[shard].append(record)
            if shard:
                stand_in = replace(record.head, kind=Kind.REMOTE_RECORD, chunks=0)
                batches[0].append(Item(stand_in, Body(record.body.id, "", [], b"")))
            for at in {0, shard}:
                if len(batches[at]) == STEP_ITEMS:
                    self.admit(slices[at], batches[at], "admit records")
                    await slices[at].index.maintain()
        for slice_, batch in zip(slices, batches, strict=True):
            self.admit(slice_, batch, "admit records")
        for summary in summaries_of(roster):
            self.admit(slices[0], [summary], "admit summaries")
        for slice_ in slices:
            await slice_.segment_store.sync()
            while await slice_.index.maintain():
                pass
        return slices


def private_bytes() -> int:
    gc.collect()
    memory = psutil.Process().memory_info()
    return memory.rss - memory.shared


async def measure(root: Path, workload: Workload, shards: int, phrases: bool) -> None:
    gc.set_threshold(50_000, 50, 1000)
    rig, chunks = Rig(root), workload.chunks
    tenants = [await rig.fill(Roster(workload, tenant), shards, phrases) for tenant in range(workload.tenants)]
    catalogs = [slice_.catalog for slices in tenants for slice_ in slices]
    print(f"lineage bytes a chunk: {sum(map(lineage_disk_bytes, catalogs)) / chunks:.2f} on disk, ", end="")
    print(f"{sum(map(lineage_memory_bytes, catalogs)) / chunks:.2f} in memory")

    # Memory is that of a second copy, since the first shares the process with the making of the workload.
    again, before = Rig(root), private_bytes()
    copies = [Slice(again.context, slice_.shard, slice_.tenant) for slices in tenants for slice_ in slices]
    with rig.timing("load"):
        for slice_ in copies:
            await load(slice_)
            await slice_.hide_orphans()
    own, index = (private_bytes() - before) / chunks, again.context.heap.used_bytes / chunks
    print(f"resident bytes a chunk: {own:.1f} in the process, {index:.1f} in the shared index")
    for name, cpu_s in rig.cpu_s.items():
        print(f"{name:<16}{cpu_s / workload.records * 1e6:7.2f} us a record")

    for tenant, slices in enumerate(tenants):
        for summary in summaries_of(Roster(workload, tenant)):
            rig.admit(slices[0], [summary], "replace summaries")
    print(f"lineage in memory once every summary is replaced: {sum(map(lineage_memory_bytes, catalogs)) / chunks:.2f}")

    slice_, owners = tenants[0][0], Roster(workload, 0).owners
    await purge(slice_)
    last = sorted(owners)[min(ERASED_RECORDS, len(owners) // 2)]
    for name, people in (("one person", [last]), ("many", range(last))):
        targets, alive = [digest("p", int(person)) for person in people], slice_.catalog.records
        rig.erased.update(targets)
        rig.tenant.erased_at = 1
        with rig.timing(f"hide {name}"):
            slice_.erase(targets)
        with rig.timing(f"purge {name}"):
            await purge(slice_)
        hide_ms, purge_ms = (rig.cpu_s[f"{step} {name}"] * 1e3 for step in ("hide", "purge"))
        print(f"{name}, {alive - slice_.catalog.records} records: hide {hide_ms:.2f} ms, purge {purge_ms:.0f} ms")


@click.command(help=__doc__)
@click.option("--chunks", default=4_000_000)
@click.option("--tenants", default=1000)
@click.option("--shards", default=1)
@click.option("--dim", default=16)
@click.option("--phrases", is_flag=True, help="Give each record a phrase to suggest.")
def main(chunks: int, tenants: int, shards: int, dim: int, phrases: bool) -> None:
    with tempfile.TemporaryDirectory() as root:
        asyncio.run(measure(Path(root), Workload(chunks, tenants, dim), shards, phrases))


if __name__ == "__main__":
    main()
