"""A real slice behind a real door and log, with no network."""

import json
import os
from collections import Counter
from types import SimpleNamespace

import apsw
from msgspec.structs import replace

from efface.base.counters import SharedCounters
from efface.base.digests import Digests
from efface.base.items import ArtifactDetail, Body, Chunk, Head, Item, Kind, RecordDetail, encode_detail
from efface.cluster.control import commands as c
from efface.cluster.control.local_log import LocalLog, Tombstones
from efface.cluster.control.model import Tenant
from efface.cluster.control.state import ClusterState
from efface.cluster.control.tombstone_filter import TombstoneFilter
from efface.engine.door import Door
from efface.engine.index.arena import create_arena
from efface.engine.index.reader import IndexReader
from efface.engine.index.writer import IndexHeap
from efface.engine.lineage.encoding import encode
from efface.engine.lineage.sources import current_ref, lineage_of, pack
from efface.engine.loading import load
from efface.engine.query import Query
from efface.engine.slice import EngineContext, Slice
from efface.engine.storage.cipher import Cipher
from efface.engine.storage.reader import ChunkReader
from efface.node.context import SHARED_COUNTERS_BYTES
from tests.fakes.disk import MemoryDisk
from tests.storage.samples import digest

TENANT = digest("tenant")


def record(number: int, *subjects: str) -> Item:
    head = Head(digest(f"r{number}"), Kind.RECORD, number, 1, number, b"".join(map(digest, subjects)), chunks=1)
    detail = encode_detail(RecordDetail(list(subjects), [], b"{}"))
    return Item(head, Body(f"r{number}", "chunk", [Chunk(f"word text-of-r{number}")], detail))


def artifact(name: str, *sources: int, recipe: str = "") -> Item:
    head = Head(digest(name), Kind.ARTIFACT, 100, 1, sources=encode(sources), chunks=1)
    return Item(
        head, Body(name, "summary", [Chunk(f"word text-of-{name}")], encode_detail(ArtifactDetail(recipe, None, [])))
    )


def child(name: str, parent: Item) -> Item:
    item, head = artifact(name), parent.head
    sources = pack(lineage_of(b"", {current_ref(head.key, head.sources): head.seqno}))
    return Item(replace(item.head, seqno=head.seqno + 1, sources=sources), item.body)


class Rig:
    def __init__(self, key: bytes | None = None) -> None:
        db, self.disk, self.failures = apsw.Connection(":memory:"), MemoryDisk(), []
        tombstone_filter = TombstoneFilter(memoryview(bytearray(64 << 10)))
        tombstone_filter.clear(0)
        tombstone_filter.publish()
        self._log, self.state = LocalLog(db, tombstone_filter), ClusterState(tenants={TENANT: Tenant(b"")})
        self._arena = create_arena(1, 1, 64)
        self._reader = IndexReader(self._arena, 0, ChunkReader(self.disk, Cipher(key)))
        counters = SharedCounters(bytearray(SHARED_COUNTERS_BYTES), 1)
        env = SimpleNamespace(
            disk=self.disk, metrics=Counter(), counters=counters, digests=Digests(bytes(32)), node="n1"
        )
        env.pace = SimpleNamespace(run=lambda work: work)
        heap, self.door = IndexHeap(self._arena, 0, self.disk.run), Door(self.state, Tombstones(db, tombstone_filter))
        context = EngineContext(
            env, self.state, self.door, Cipher(key), heap, "shards", lambda _: None, lambda *f: self.failures.append(f)
        )
        self.slice = Slice(context, 0, TENANT)

    def erase(self, *names: str, kind: str = "subject", applied: bool = True) -> None:
        """Unless `applied`, only the node's log process has it yet."""
        digests = list(map(digest, names))
        command = c.Erase(TENANT, b"", b"".join(digests), bytes([c.TARGET_KINDS.index(kind)] * len(names)), None, "")
        entry = c.Entry(c.FORMAT, self.state.position + 1, b"", 0, 0, [command])
        self._log.append([(entry, c.encode(entry))])
        if applied:
            self.state.position += 1
            self.state.apply(command)
            self.slice.erase(digests)

    async def restart(self) -> None:
        await self.slice.sync()
        await self.kill_and_start()

    async def kill_and_start(self) -> None:
        self.slice.close()
        await self.slice.wait_closed()
        self.slice.context._manifests.clear()
        self.slice = Slice(self.slice.context, 0, TENANT)
        await load(self.slice)

    def search(self, query: Query) -> list[dict]:
        return json.loads(self._reader.search([(0, TENANT)], query)[0])

    def found(self) -> set[str]:
        hits = self.search(Query(text="word", k=100))
        return {hit.get("record") or hit["artifact"] for hit in hits}

    def close(self) -> None:
        self.slice.close()
        os.close(self._arena)
