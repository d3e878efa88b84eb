"""One tenant's items on one replica: in its segment store, its catalog, its search index and its suggest list."""

import asyncio
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from functools import partial
from itertools import chain, filterfalse
from operator import attrgetter
from typing import NamedTuple, TypeVar

import numpy as np

from efface.base.digests import DIGEST_BYTES
from efface.base.environment import Environment
from efface.base.errors import Refused, Unavailable
from efface.base.failures import failure_of
from efface.base.items import Item, Kind, record_detail
from efface.base.tasks import paced
from efface.cluster.control.state import ClusterState
from efface.engine import loading
from efface.engine.catalog import Catalog
from efface.engine.door import Door, artifact_stub, record_stub
from efface.engine.heads import HAS_JOB, Heads, Mask, Rows, distinct
from efface.engine.index.inputs import with_inputs
from efface.engine.index.writer import IndexHeap
from efface.engine.list_numbers import ListNumberKeeper
from efface.engine.phrases import Phrases
from efface.engine.shipments import Shipment
from efface.engine.storage.cipher import Cipher
from efface.engine.storage.errors import Corrupt
from efface.engine.storage.parcels import Parcel, reseal
from efface.engine.storage.recovery import Loaded, Stored, origins_of
from efface.engine.storage.segment_store import SegmentStore
from efface.engine.traces import Traces

# How much is done between turns of the event loop, which tombstones wait for.
PUBLISHERS = 4  # calls that publish artifacts at once; each takes milliseconds of every turn of the loop
STEP_ITEMS = 64

T = TypeVar("T")


class Reach(NamedTuple):
    """Of some tombstones, the dead included."""

    rows: Rows  # of the records and remote records that they cover
    artifacts: list[bytes]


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
    on_failure: Callable[["Slice", bool], None]  # with whether something that was synced may be lost


class Slice:
    """The four agree between any two turns of the event loop, or else the replica is closed.

    - The three `admit`s are the only ways in, and pass the door. `erase` is the only way to hide, and `drop`
      the only way to forget. Each updates all four before it returns, and any exception in one closes the replica.
    - What is dead is in neither the index nor the suggest list. It is hidden before anything of its batch is shown.
    - An artifact is shown only while every one of its ancestors is here and alive.
    - A dead item keeps its key, seqno and number, so it is never taken for one that is missing.
    """

    def __init__(self, context: EngineContext, shard: int, tenant: bytes) -> None:
        self.context, self.shard, self.tenant = context, shard, tenant
        self.folder = f"{context.folder}/{shard}/{tenant.hex()}"
        self.catalog = Catalog()
        self.segment_store = SegmentStore(context.env.disk, self.folder, context.cipher, self.catalog.heads)
        self.traces = Traces(context.env.digests, tenant)
        self.index = context.heap.open(shard, tenant, self.folder, self.traces.tags)
        self._list_numbers = ListNumberKeeper(self.segment_store, self.index)
        self.phrases = Phrases()
        self.dead_numbers, self.has_future = self.catalog.dead_numbers, self.catalog.has_future
        self.lineage = self.catalog.lineage
        self.lost_with: dict[bytes, tuple[int, int]] = {}  # the phrases and jobs of each hidden record with any
        self.on_job: Callable[[Slice, bytes], None] | None = None  # an item's job has appeared, changed or gone
        self.upkeep = asyncio.Lock()  # held to purge, verify, build indexes or destroy
        self.writing = asyncio.Lock()
        self.publishing = asyncio.Semaphore(PUBLISHERS)
        self.condensing = asyncio.Lock()
        self.closed = self._failed = False

    @property
    def is_damaged(self) -> bool:
        """Whether the load met synced bytes that were bad, so that items may be missing."""
        return self.segment_store.damaged

    def start_empty(self) -> bool:
        """In place of `load`, for a tenant's first item here. False if its folder holds items after all."""
        return not list(self.segment_store.load())

    async def load(self, is_doubted: bool = False) -> None:
        """Only if it is doubted does it open content that an index frame stands in for, and so find damage there."""
        disk = self.context.env.disk
        await loading.load(disk, self.segment_store, self.index, self._stops, self._enter_loaded, is_doubted)
        self.catalog.lineage.note_records()
        async for keys in paced(self.segment_store.unframed, STEP_ITEMS):
            if not self.closed:
                self.admit(self.copies(keys))

    def _stops(self, heads: Heads) -> Mask:
        return self.context.door.stops(self, heads)

    def _enter_columns(self, loaded: Loaded) -> None:
        """Of keys that are new here. The door has just found that it would let them all through as they are."""
        heads, frames = loaded.heads, loaded.frames
        self.catalog.enter_records(heads, loaded.rows)
        for frame in filter(attrgetter("detail"), frames):
            self._note_detail(frame.key, frame.detail)
        self._hide([], heads.fields["number"][len(frames) :].tolist())
        self.index.add_frames(heads.take(np.arange(len(frames))), frames, loaded.whereabouts)

    def _enter_loaded(self, loaded: Loaded) -> None:
        if len(loaded.heads):
            self._enter_columns(loaded)
        items = [item for item, _ in loaded.items]
        screened = self.context.door.screen(self, items)
        refused = {item.head.key: None for item, kept in zip(items, screened, strict=True) if kept is not item}
        plain, others = list[Stored](), list[Stored]()
        for entry in loaded.items:
            head = entry[0].head
            is_plain = head.kind is Kind.RECORD and entry[0].body and not (head.job or head.purged)
            (plain if is_plain and head.key not in refused else others).append(entry)
        if plain:
            self._enter_new_records(plain)
        self._enter(others, refused, loading=True)

    def _enter_new_records(self, stored: list[Stored]) -> None:
        """What `_enter` would do for living records with no job whose keys are new here, with the heads as columns."""
        items = with_inputs([item for item, _ in stored], self.traces.tags)
        self.catalog.enter_records(Heads.of([item.head for item in items]))
        for item in items:
            if item.body and (item.inputs is None or item.inputs.needs_detail):
                self._note_detail(item.head.key, item.body.detail)
        self.index.add([(item, locators) for item, (_, locators) in zip(items, stored, strict=True)])

    def _note_detail(self, key: bytes, encoded: bytes) -> None:
        detail = record_detail(encoded)
        if detail.suggest:
            self.phrases.add(key, detail.suggest)
        if detail.unreported:
            self.catalog.unreported[key] = None

    def admit(self, items: Sequence[Item]) -> list[Item]:
        """Stores each item, or its purged form, in place of the one with its key. Not yet synced."""
        self.require_open()
        artifacts = [item for item in items if item.head.kind is Kind.ARTIFACT]
        if 0 < len(artifacts) < len(items):  # the door judges an artifact by the records that are inside already
            records = iter(self.admit([item for item in items if item.head.kind is not Kind.ARTIFACT]))
            derived = iter(self.admit(artifacts))
            return [next(derived if item.head.kind is Kind.ARTIFACT else records) for item in items]
        screened = self.context.door.screen(self, items)
        try:
            screened = with_inputs(screened, self.traces.tags)
            self._enter(list(zip(screened, self.segment_store.put(screened), strict=True)), {})
        except Exception as error:
            raise self._fail(error) from error
        return screened

    def admit_parcel(self, parcel: Parcel, rows_in_all: int) -> None:
        """Stores those of its records that are new here, and that the door need not see singly. Not yet synced."""
        self.require_open()

        def wanted(heads: Heads) -> Mask:
            return np.where(self.catalog.heads.find(heads.keys), False, ~self._stops(heads))

        with self.closing_on_failure():
            if records := reseal(parcel, self.context.cipher, wanted):
                self.index.expect(rows_in_all)
                self._enter_columns(self.segment_store.put_resealed(records))
                self.catalog.lineage.note_records(records.heads.fields["number"].tolist())
                self._enter([], {})  # artifacts may have waited for them

    def admit_shipment(self, shipment: Shipment) -> bool:
        """Stores all of it, if its records are new here and the door has no need to see any singly; or else nothing."""
        self.require_open()
        heads, cipher, catalog = shipment.heads(), self.context.cipher, self.catalog
        if shipment.tag_bytes != cipher.tag_bytes or catalog.heads.find(heads.keys).any() or self._stops(heads).any():
            return False
        try:
            rows = self.segment_store.put_resealed(shipment.sealed(heads, cipher)).rows
            catalog.enter_records(heads, rows)
            for key, detail in shipment.details:
                self._note_detail(key, detail)
            if (to_embed := heads.fields["flags"] & HAS_JOB != 0).any():
                catalog.waiting.note_write(heads.fields["number"][to_embed].tolist(), is_older=False)
                if self.on_job:
                    for key in heads.keys[to_embed].tolist():
                        self.on_job(self, key)
            self.index.add_new(partial(shipment.batch, heads, origins_of(catalog.heads.places_at(rows))))
            catalog.lineage.note_records(range(shipment.number, shipment.number + len(heads)))
            self._enter([], {})  # artifacts may have waited for them
        except Exception as error:
            raise self._fail(error) from error
        return True

    def require_open(self) -> None:
        if self.closed or self._failed:
            raise Unavailable("the tenant has just been erased, or its replica is reloading")

    def _fail(self, error: Exception) -> Refused | Unavailable:
        """Closes the replica until this slice has been loaded afresh from its files. Its peers take over meanwhile."""
        env, self._failed = self.context.env, True
        if not self.closed:
            self.context.on_failure(self, isinstance(error, Corrupt))
        if not isinstance(error, OSError | Corrupt):
            return failure_of(error, f"a change of shard {self.shard} on {env.node}")
        env.metrics["efface_disk_errors_total" if isinstance(error, OSError) else "efface_corruption_total"] += 1
        return Unavailable(f"the disk of {env.node} failed for shard {self.shard}")

    @contextmanager
    def closing_on_failure(self) -> Iterator[None]:
        """Around the engine's longer work on the slice, which may find that it has been closed meanwhile."""
        try:
            yield
        except Unavailable:
            raise
        except Exception as error:
            raise self._fail(error) from error

    def _enter(self, stored: Sequence[Stored], refused: dict[bytes, None], loading: bool = False) -> None:
        catalog, hidden, died, gone, killed = self.catalog, [], [], [], False
        searchable: dict[bytes, Stored] = {}
        to_embed: list[int] = []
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
            if head.purged and head.kind is not Kind.ARTIFACT and head.number not in catalog.dead_numbers:
                died.append(head.number)
            catalog.enter(entry[0])
            if body and key not in refused:
                searchable[key] = entry
                if head.kind is Kind.RECORD:
                    if head.job:
                        to_embed.append(head.number)
                    if entry[0].inputs is None or entry[0].inputs.needs_detail:
                        self._note_detail(key, body.detail)
            if self.on_job and (head.job or head.kind is Kind.ARTIFACT):
                self.on_job(self, key)
            if head.kind is Kind.ARTIFACT and not body:
                gone.append(key)
        if to_embed:
            catalog.waiting.note_write(to_embed, is_older=loading)
        # Their children may have no parent left now. Only after the whole batch, which may hold a child's next version.
        refused |= {
            child: None for key in gone for child in catalog.declared.children(key) if catalog.heads[child].purged
        }
        if killed:
            self.index.note_erasure()
        self._hide(list(refused), died)
        if not loading:
            catalog.lineage.note_records(item.head.number for item, _ in stored)
        whole = self._hide_fallen()
        if not loading:  # files are read newest first, and `hide_orphans` follows
            self._withhold_orphans(whole, searchable)
        shown = {key: entry for key, entry in searchable.items() if key not in catalog.hidden}
        self.index.hide([key for key in hidden if key not in shown])
        self.index.add(list(shown.values()))
        self.context.on_change(self)
        if killed:  # by a write that came after its tombstone, so results cached since the tombstone may hold it
            self.context.env.board.unsettle(self.shard)

    def _hide_fallen(self) -> set[bytes]:
        """Hides the artifacts that have died with another's coming or going. Returns those that have become whole."""
        catalog = self.catalog
        fallen, whole = catalog.lineage.take_changes()
        if keys := sorted(key for key in fallen if not catalog.is_dead(catalog.heads[key])):
            self._hide(keys, [])
            self.context.env.board.unsettle(self.shard)
        return whole

    def _withhold_orphans(self, whole: set[bytes], searchable: dict[bytes, Stored]) -> None:
        """Takes the artifacts that lack an ancestor out of `searchable`, and adds those whose last has just come."""
        catalog = self.catalog
        searchable |= {key: (self.segment_store.get(key), at) for key, at in catalog.withheld.release(whole)}
        for key in list(filter(catalog.lineage.is_waiting, searchable)):
            item, locators = searchable[key]
            if item.body and item.body.chunks:
                catalog.withheld.add(key, locators)
                del searchable[key]

    def drop(self, keys: Iterable[bytes]) -> None:
        """Forgets items that the shard as a whole does not have. Durable after the next purge."""
        known = [key for key in keys if key in self.catalog.heads]
        try:
            self.index.hide(known)
            for key in known:
                self.catalog.remove(key)
                self.phrases.remove(key)
            self.segment_store.drop(known)
            self._hide_fallen()
            self.context.on_change(self)
        except Exception as error:
            raise self._fail(error) from error

    def erase(self, targets: bytes) -> Reach | None:
        """Applies tombstones: what they cover, and all that descends from it, is dead on return.

        Returns what `reach` would, if that came for free: unless some of the records were dead already.
        """
        try:
            table = self.catalog.heads
            covered = self._covered(targets)
            rows = covered[~table.dead_at(covered)]
            reached = self._hide(table.keys_at(rows), [], rows)
            self.context.on_change(self)
        except Exception as error:
            raise self._fail(error) from error
        return Reach(rows, reached) if len(rows) == len(covered) else None

    def reach(self, targets: bytes) -> Reach:
        rows, catalog = self._covered(targets), self.catalog
        return Reach(rows, list(catalog.lineage.reached(catalog.heads.numbers_at(rows))) if len(rows) else [])

    def _covered(self, targets: bytes) -> Rows:
        rows = self.catalog.heads.covering(targets)[1]
        return rows if len(targets) == DIGEST_BYTES else distinct(rows)

    def _hide(self, keys: list[bytes], died: list[int], rows: Rows | None = None) -> list[bytes]:
        """Returns their descendants.

        Nothing here is done in Python for a plain record, since one erasure may reach a hundred thousand.
        """
        catalog, by_record, reached = self.catalog, self.phrases.by_record, []
        if keys or died:
            with_job = [key for key in catalog.waiting.among(keys) if key not in catalog.artifact_keys]
            self.lost_with |= dict.fromkeys(with_job, (0, 1))
            for key in filter(by_record.__contains__, keys):
                self.lost_with[key] = (len(by_record[key]), key in catalog.waiting)
                self.phrases.remove(key)
            reached = sorted(catalog.lineage.kill(np.append(catalog.hide(keys, rows), np.array(died, np.uint64))))
            if fresh := list(filterfalse(catalog.hidden.__contains__, reached)):  # in a burst, few are
                catalog.hide(fresh)
            if keys or reached:
                self.index.note_erasure()
            self.index.hide(keys + fresh)
            if self.on_job:
                for key in chain(with_job, filter(catalog.artifact_keys.__contains__, keys), reached):
                    self.on_job(self, key)
        return reached

    def read(self, read: Callable[[bytes], T], key: bytes) -> T:
        """One of the segment store's reads. A failure of the disk closes the replica."""
        self.require_open()
        try:
            return read(key)
        except (OSError, Corrupt) as error:
            raise self._fail(error) from error

    def stored(self, key: bytes) -> Item:
        """For a writer that makes the next version from it. It may be dead, so readers get a View."""
        return self.read(self.segment_store.get, key)

    def stored_bytes(self, key: bytes) -> int:
        self.require_open()
        return self.segment_store.stored_bytes(key)

    @property
    def nbytes(self) -> int:
        return self.segment_store.nbytes

    @property
    def has_parcels(self) -> bool:
        return self.segment_store.has_index_frames

    def copies(self, keys: Sequence[bytes]) -> list[Item]:
        """The items as they may be admitted again, here or elsewhere: the dead in their purged form."""
        catalog = self.catalog
        hidden = [
            head for key in keys if key in catalog.hidden and (head := catalog.heads[key]).kind is not Kind.ARTIFACT
        ]
        erased = self.context.door.tombstones(self.tenant, hidden) if hidden else set()
        stubs = {head.key: record_stub(head, erased) for head in hidden}
        read = (self.stored(key) for key in keys if key not in stubs)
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
        """Kills artifacts with an ancestor that is lost, so that no erasure could reach them."""
        async for keys in paced(list(self.catalog.artifact_keys), STEP_ITEMS):
            with self.closing_on_failure():
                items = self.segment_store.get_many([key for key in keys if key in self.catalog.artifact_keys])
                orphans = self.catalog.lineage.orphans(item.head for item in items)
                self._hide(sorted(key for key in orphans if key not in self.catalog.hidden), [])

    async def sync(self) -> None:
        with self.closing_on_failure():
            await self.segment_store.sync()

    @property
    def index_is_due(self) -> bool:
        return self.index.due or self._list_numbers.are_due

    async def maintain_index(self) -> None:
        async with self.upkeep:
            if not await self.index.maintain() and self._list_numbers.are_due:
                with suppress(Unavailable), self.closing_on_failure():
                    await self._list_numbers.write_some()

    async def wait_closed(self) -> None:
        await self.index.wait_closed()

    def close(self) -> None:
        if not self.closed:
            self.closed = True
            self.index.close()
