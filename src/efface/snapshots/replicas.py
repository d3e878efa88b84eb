"""A store process's part in snapshots: it hands items out through the gate, and takes them back through the door."""

import asyncio
from collections.abc import AsyncIterator, Iterable
from operator import attrgetter
from typing import Any

from efface.base.digests import DIGEST_BYTES, unpack
from efface.base.items import Head, Item
from efface.base.tasks import paced
from efface.engine.catalog import BUCKETS, bucket_of
from efface.engine.slice import Slice, steps
from efface.engine.view import View
from efface.shard.calls import ToShard
from efface.shard.reloading import as_owned
from efface.shard.routing import moved
from efface.shard.store import Store
from efface.shard.writes.markers import as_saved
from efface.snapshots import calls
from efface.snapshots.restore.headroom import Headroom

SEQNOS_A_PAGE = 200_000
_TENANTS_A_STEP = 16
SCAN_HEADS = 4096

# A give-up and a restore from folders change these under the same seqno.
_identity = attrgetter("seqno", "kind", "number", "subjects", "sources")


class SnapshotService:
    def __init__(self, store: Store) -> None:
        self._store, self._env, self._state = store, store.env, store.state
        self._headroom: dict[int, Headroom] = {}  # by shard
        store.as_reader(calls.ListSeqnos, _list_seqnos, lambda _: calls.StatePage({}, 0))
        store.as_reader(calls.Export, self._export, lambda c: ([], len(c.keys)))
        self._env.net.handle(calls.ListErased, lambda call: self._env.pace.run_bulk(self._list_erased(call)))
        self._env.net.handle(calls.ListGoneArtifacts, self._list_gone_artifacts)
        self._env.net.handle(calls.Load, lambda call: self._env.pace.run(self._load(call)))

    async def _export(self, view: View, call: calls.Export) -> tuple[list[Item], int]:
        items, used = await self._env.pace.run(view.export_committed(call.keys))
        return [as_saved(self._state, call.tenant, item) for item in items], used

    async def _list_erased(self, call: calls.ListErased) -> dict[bytes, calls.ErasedPage]:
        pages, listed = dict[bytes, calls.ErasedPage](), 0
        async for tenant, view in self._views(call, call.asked):
            tombstones, first_bucket = call.asked[tenant]
            nothing = calls.ErasedPage({}, len(tombstones) // DIGEST_BYTES, 0)
            pages[tenant] = page = await _list_erased(view, tombstones, first_bucket) if view else nothing
            if self._state.tenants[tenant].flipped_at > call.position:
                raise moved()
            if (listed := listed + sum(map(len, page.records.values())) // DIGEST_BYTES) >= SEQNOS_A_PAGE:
                break
        return pages

    async def _list_gone_artifacts(self, call: calls.ListGoneArtifacts) -> dict[bytes, calls.GoneArtifacts]:
        pages, scanned = dict[bytes, calls.GoneArtifacts](), 0
        async for tenant, view in self._views(call, call.first_buckets):
            first_bucket = call.first_buckets[tenant]
            pages[tenant] = await _list_gone_artifacts(view, first_bucket) if view else calls.GoneArtifacts(b"", 0)
            if view and (scanned := scanned + len(view.catalog.artifact_keys)) >= SEQNOS_A_PAGE:
                break
        return pages

    async def _views(self, call: ToShard[Any], tenants: Iterable[bytes]) -> AsyncIterator[tuple[bytes, View | None]]:
        async for some in paced(tenants, _TENANTS_A_STEP):
            for tenant in some:
                yield tenant, await self._store.view(call.shard, tenant, call.position)

    async def _load(self, call: calls.Load) -> None:
        await self._store.follower.reach(call.position)
        replica, touched = self._store.replicas[call.shard], {}
        for step in steps(call.items):
            await self._require_room(call.shard)
            replica.require_open()
            restoring = self._state.snapshots.is_loading(call.shard)
            if not self._state.tenants[call.tenant].gone and (restoring or replica.find(call.tenant)):
                slice_ = replica.slice(call.tenant)
                touched[slice_] = False
                items = [item for item in call.items[step] if (_is_lacking if restoring else _is_current)(slice_, item)]
                if restoring:
                    items = as_owned(self._state.tenants[call.tenant], call.shard, items)
                replica.apply(call.tenant, items)
                self._env.metrics["efface_snapshot_items_loaded_total"] += len(items)
            await asyncio.sleep(0)
        await replica.sync(touched)

    async def _require_room(self, shard: int) -> None:
        if (operation := self._state.snapshots.rebuilding) and not self._state.snapshots.is_loading(shard):
            if shard not in self._headroom or self._headroom[shard].operation != operation:
                self._headroom[shard] = Headroom(self._store.replicas[shard], operation)
            await self._headroom[shard].require()


def _is_lacking(slice_: Slice, item: Item) -> bool:
    return (head := slice_.catalog.heads.get(item.head.key)) is None or head.seqno < item.head.seqno


def _is_current(slice_: Slice, item: Item) -> bool:
    """A rebuild stores only what the replica holds alive in this very version, so it can neither lose nor revive.

    A snapshot may have a deletion's marker blank, under the same seqno.
    """
    head = slice_.catalog.heads.get(item.head.key)
    if head is None or item.head.purged or item.head.deleted or slice_.catalog.is_dead(head):
        return False
    return _identity(head) == _identity(item.head)


def _page_end(first_bucket: int, items: int) -> int:
    return min(BUCKETS, first_bucket + max(1, SEQNOS_A_PAGE * BUCKETS // max(items, 1)))


async def _list_seqnos(view: View, call: calls.ListSeqnos) -> calls.StatePage:
    size = max(len(view.catalog.heads), 1)
    end, states = _page_end(call.first_bucket, size), dict[bytes, int]()
    async for buckets in paced(range(call.first_bucket, end), max(1, SCAN_HEADS * BUCKETS // size)):
        states |= view.catalog.states(buckets)
    if view.context.state.size == 2:  # nothing is committed there while one is away
        for key in view.unacknowledged():
            states.pop(key, None)
    return calls.StatePage(states, end % BUCKETS)


async def _list_erased(view: View, asked: bytes, first: int) -> calls.ErasedPage:
    page, listed = calls.ErasedPage({}, 0, 0), 0
    async for tombstones in paced(unpack(asked), 64):
        gainers = _dead_gainers(view, tombstones)
        for tombstone in tombstones:
            keys = view.catalog.heads.covered(tombstone, True)
            keys = list(dict.fromkeys(keys + gainers[tombstone])) if tombstone in gainers else keys
            end = _page_end(first, len(keys))
            if end - first < BUCKETS:
                keys = [key for key in keys if first <= bucket_of(key) < end]
            page.records[tombstone], page.next_bucket = b"".join(keys), end % BUCKETS
            page.finished += end == BUCKETS
            first, listed = 0, listed + len(keys)
            if page.next_bucket or listed >= SEQNOS_A_PAGE:
                return page
    return page


def _dead_gainers(view: View, subjects: list[bytes]) -> dict[bytes, list[bytes]]:
    """By subject, the dead records that the log says have gained it. Their stubs may have forgotten that."""
    found, catalog = dict[bytes, list[bytes]](), view.catalog
    for record, subject, _ in view.context.door.logged.records(subjects, view.context.state.position):
        if (head := catalog.heads.get(record)) and catalog.is_dead(head):
            found.setdefault(subject, []).append(record)
    return found


def _lives_on(view: View, stub: Head) -> bool:
    """Whether it stands for an artifact that a restore has lost, or that has been handed over to the first shard."""
    return not stub.seqno or (stub.deleted and view.shard != view.context.state.tenants[view.tenant].shards[0])


def _is_gone(view: View, head: Head) -> bool:
    """One that only awaits a lost post for its children's sake has no name left, so no snapshot may keep that."""
    if head.key in view.catalog.placeholders and (outline := view.outline(head.key)) and outline.body:
        return not outline.body.id
    return head.purged and not view.catalog.has_future(head.key)


async def _list_gone_artifacts(view: View, first_bucket: int) -> calls.GoneArtifacts:
    catalog, gone = view.catalog, dict[bytes, int]()
    end = _page_end(first_bucket, len(catalog.artifact_keys))
    async for keys in paced(list(catalog.artifact_keys), SCAN_HEADS):
        page = [key for key in keys if first_bucket <= bucket_of(key) < end]
        heads = (head for head in map(catalog.heads.get, page) if head and not _lives_on(view, head))
        gone |= {head.key: head.seqno for head in heads if _is_gone(view, head)}
    return calls.GoneArtifacts(b"".join(gone), end % BUCKETS, list(gone.values()))
