"""One tenant's items on one replica: on its segment store, in its catalog, in its search index and in its suggest list.

`admit` is the only way in and `erase` the only way to hide, and each updates all four before it returns.
"""

import asyncio
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass
from itertools import chain

import numpy as np

from efface.base.environment import Environment
from efface.base.errors import Unavailable
from efface.base.items import Item, Kind, record_detail
from efface.base.tasks import paced
from efface.cluster.control.state import ClusterState
from efface.engine.catalog import Catalog
from efface.engine.door import Door, artifact_stub, record_stub
from efface.engine.index.writer import IndexHeap
from efface.engine.lineage.encoding import decode
from efface.engine.phrases import Phrases
from efface.engine.storage.cipher import Cipher
from efface.engine.storage.segment_store import SegmentStore
from efface.engine.traces import Traces

# How much is done between turns of the event loop, which tombstones wait for.
PUBLISHERS = 4  # calls that publish artifacts at once; each takes milliseconds of every turn of the loop
STEP_ITEMS = 64
STEP_BYTES = 256 << 10


def size_of(item: Item) -> int:
    """About how many bytes the item takes on the wire."""
    size, body = 64 + len(item.head.subjects) + len(item.head.sources), item.body
    if body:
        size += len(body.detail)
        for chunk in body.chunks:
            size += len(chunk.text) + len(chunk.vector or b"")
    return size


def steps(items: Sequence[Item]) -> Iterator[slice]:
    """Cuts the items into parts that are each one step's work. There is always one."""
    first = size = 0
    for at, item in enumerate(items):
        if at - first == STEP_ITEMS or size >= STEP_BYTES:
            yield slice(first, at)
            first, size = at, 0
        size += size_of(item)
    yield slice(first, len(items))


@dataclass
class EngineContext:
    """What the slices of a store process share."""

    env: Environment
    state: ClusterState
    door: Door
    cipher: Cipher
    heap: IndexHeap
    folder: str
    on_change: Callable[["Slice"], None]


class Slice:
    def __init__(self, context: EngineContext, shard: int, tenant: bytes) -> None:
        self.context, self.shard, self.tenant = context, shard, tenant
        self.folder = f"{context.folder}/{shard}/{tenant.hex()}"
        self.catalog = Catalog()
        self.segment_store = SegmentStore(context.env.disk, self.folder, context.cipher, self.catalog.heads)
        self.traces = Traces(context.env.digests, tenant)
        self.index = context.heap.open(shard, tenant, self.folder, self.traces.tags)
        self.phrases = Phrases()
        self.dead_numbers, self.has_future = self.catalog.dead_numbers, self.catalog.has_future
        self.lost_with: dict[bytes, tuple[int, int]] = {}  # the phrases and jobs of each hidden record with any
        self.on_job: Callable[[Slice, bytes], None] | None = None  # an item's job has appeared, changed or gone
        self.upkeep = asyncio.Lock()  # held to purge, verify, build indexes or destroy
        self.writing = asyncio.Lock()
        self.publishing = asyncio.Semaphore(PUBLISHERS)
        self.condensing = asyncio.Lock()
        self.closed = False

    async def load(self) -> None:
        building: asyncio.Future[bool] | None = None  # training takes a thread, and reading need not wait for it
        async for stored in paced(self.segment_store.load(), 4 * STEP_ITEMS):
            if self.closed:
                break
            items = [item for item, _ in stored]
            screened = self.context.door.screen(self, items)
            refused = {item.head.key: None for item, kept in zip(items, screened, strict=True) if kept is not item}
            self._enter(stored, refused)
            if (building is None or building.done()) and self.index.due:
                if building:
                    building.result()
                building = asyncio.ensure_future(self.index.maintain(growth=1 / self.segment_store.loaded_share))
        if building:
            await building
        while await self.index.maintain():  # a search of rows that wait for training scans them all
            pass

    def admit(self, items: Sequence[Item]) -> list[Item]:
        """Stores each item, or its purged form, in place of the one with its key. Not yet synced."""
        if self.closed:
            raise Unavailable("the tenant has just been erased, or its replica is reloading")
        screened = self.context.door.screen(self, items)
        self._enter(list(zip(screened, self.segment_store.put(screened), strict=True)), {})
        return screened

    def _enter(self, stored: Sequence[tuple[Item, Sequence[int]]], refused: dict[bytes, None]) -> None:
        catalog, hidden, died, gone, killed = self.catalog, [], [], [], False
        searchable: dict[bytes, tuple[Item, Sequence[int]]] = {}
        for entry in stored:
            head, body = entry[0].head, entry[0].body
            key = head.key
            old = catalog.heads.get(key)
            if old:
                self.phrases.remove(key)
                self.lost_with.pop(key, None)
                searchable.pop(key, None)
                hidden.append(key)
                killed |= head.purged and not catalog.is_dead(old)
            if head.purged and head.kind is not Kind.ARTIFACT and catalog.dead_numbers.isdisjoint([head.number]):
                died.append(head.number)
            catalog.enter(entry[0])
            if body and key not in refused:
                searchable[key] = entry
                if head.kind is Kind.RECORD:
                    detail = record_detail(body.detail)
                    if detail.suggest:
                        self.phrases.add(key, detail.suggest)
                    if detail.unreported:
                        catalog.unreported[key] = None
            if self.on_job and (head.job or head.kind is Kind.ARTIFACT):
                self.on_job(self, key)
            if head.kind is Kind.ARTIFACT and not body:
                gone.append(key)
        # Their children may have no parent left now. Only after the whole batch, which may hold a child's next version.
        refused |= {
            child: None for key in gone for child in catalog.children.get(key, ()) if catalog.heads[child].purged
        }
        self.index.hide([key for key in hidden if key not in searchable])
        self.index.add(list(searchable.values()))
        self._hide(list(refused), died)
        if killed:  # by a write that came after its tombstone, so results cached since the tombstone may hold it
            self.context.env.board.unsettle(self.shard)

    def drop(self, keys: Iterable[bytes]) -> None:
        """Forgets items that the shard as a whole does not have. Durable after the next purge."""
        held = [key for key in keys if key in self.catalog.heads]
        self.index.hide(held)
        for key in held:
            self.catalog.remove(key)
            self.phrases.remove(key)
        self.segment_store.drop(held)
        self.context.on_change(self)

    def erase(self, targets: Iterable[bytes]) -> None:
        """Applies tombstones: what they cover, and all that descends from it, is dead on return."""
        self._hide(list(dict.fromkeys(self.catalog.heads.covered(b"".join(targets), False))), [])

    def _hide(self, keys: list[bytes], died: list[int]) -> None:
        """Nothing here is done in Python for a plain record, since one erasure may reach a hundred thousand."""
        catalog, by_record = self.catalog, self.phrases.by_record
        if keys or died:
            with_job = [key for key in filter(catalog.waiting.__contains__, keys) if key not in catalog.artifact_keys]
            self.lost_with |= dict.fromkeys(with_job, (0, 1))
            for key in filter(by_record.__contains__, keys):
                self.lost_with[key] = (len(by_record[key]), key in catalog.waiting)
                self.phrases.remove(key)
            reached = sorted(catalog.ancestry.reached(np.append(catalog.hide(keys), np.array(died, np.uint64))))
            catalog.hide(reached)
            self.index.hide(keys + reached)
            if self.on_job:
                for key in chain(with_job, filter(catalog.artifact_keys.__contains__, keys), reached):
                    self.on_job(self, key)
        self.context.on_change(self)

    def export(self, keys: Sequence[bytes]) -> list[Item]:
        """The items as they may leave this replica: the dead in their purged form."""
        catalog = self.catalog
        hidden = [
            head for key in keys if key in catalog.hidden and (head := catalog.heads[key]).kind is not Kind.ARTIFACT
        ]
        erased = self.context.door.tombstones(self.tenant, hidden) if hidden else set()
        stubs = {head.key: record_stub(head, erased) for head in hidden}
        read = iter(self.segment_store.get_many([key for key in keys if key not in stubs]))
        items = [stubs.get(key) or next(read) for key in keys]
        return [
            artifact_stub(self, item) if item.head.kind is Kind.ARTIFACT and item.head.key in catalog.hidden else item
            for item in items
        ]

    def guests(self) -> set[bytes]:
        """The records that are here only for a move: their owner answers for them."""
        tenant = self.context.state.tenants[self.tenant]
        move = tenant.move
        is_host = move and self.shard == (move.source if tenant.has_flipped else move.target)
        return set(self.catalog.records_in(move)) if move and is_host else set()

    async def hide_orphans(self) -> None:
        """Kills artifacts whose lineage names a source that is lost, so that no erasure could reach them."""
        async for keys in paced(list(self.catalog.artifact_keys), STEP_ITEMS):
            for item in self.segment_store.get_many([key for key in keys if key in self.catalog.heads]):
                if not self.catalog.knows_all(decode(item.head.sources)):
                    self._hide([item.head.key], [])

    def close(self) -> None:
        if not self.closed:
            self.closed = True
            self.index.close()
