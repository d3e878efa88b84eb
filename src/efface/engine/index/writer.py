"""A store process's side of the index.

A row is searchable when `add` returns, and no search that starts after `hide` returns it. After `purge` nothing made
from a row that was hidden before it is left in the arena. No reader can hold the writer up for long, dead or alive.
"""

import asyncio
from collections.abc import Callable, Container, Coroutine, Iterable, Iterator, Sequence
from functools import partial
from itertools import chain, filterfalse, repeat
from typing import Any, TypeVar

import numpy as np

from efface.base.digests import DIGEST_BYTES, unpack
from efface.base.items import Item
from efface.engine.index.arena import map_arena
from efface.engine.index.batch import Batch, Entry, MoreTags
from efface.engine.index.inspection import Findings, Proven, inspect_part
from efface.engine.index.kernel import Pointer, ffi, last_error, lib
from efface.engine.index.part import STEP_BYTES, STEP_ITEMS, Part, Run

T = TypeVar("T")

_PART_ROWS = lib.PART_ROWS
_BATCH_ROWS = 4096
_BATCH_TEXT_CHARS = 2 << 20
_PATIENCE_POLLS, _POLL_S = 200, 0.001  # for a reader, which then has to start its search again
_LEAST_HIDDEN_ROWS, _MOST_HIDDEN_SHARE = 256, 0.3  # Past both, replaced rows are purged with no erasure asking for it.
_EVICT_PAST_BYTES = 1 << 20  # over the budget


class IndexHeap:
    """One writer's share of an arena. A slot can be claimed once in the arena's life."""

    def __init__(self, arena_fd: int, slot: int, run: Run) -> None:
        self._arena = map_arena(arena_fd)
        if lib.ix_claim(self._arena, slot):
            raise last_error(f"cannot write to part {slot} of the index")
        self._run = run
        self._open: dict[tuple[int, bytes], SliceIndex] = {}
        self._closed: dict[int, dict[SliceIndex, bytes]] = {}  # by shard, with their tenants, until they hold nothing

    @property
    def used_bytes(self) -> int:
        return int(lib.ix_used_bytes(self._arena))

    def open(self, shard: int, tenant: bytes, folder: str, more_tags: MoreTags = lambda *_: []) -> "SliceIndex":
        """`more_tags` gives an item's tags for `SliceIndex.tagged`."""
        name = shard, tenant
        if len(tenant) != DIGEST_BYTES or name in self._open:
            raise ValueError("a slice is named by a tenant's digest, and can be open only once")
        self._open[name] = SliceIndex(
            self._arena, shard, tenant, folder, self._run, partial(self._retire, shard, tenant), more_tags
        )
        return self._open[name]

    def _retire(self, shard: int, tenant: bytes) -> None:
        self._closed.setdefault(shard, {})[self._open.pop((shard, tenant))] = tenant

    def _unwiped(self, shard: int, tenant: bytes | None) -> list["SliceIndex"]:
        closed = self._closed[shard] = {i: t for i, t in self._closed.get(shard, {}).items() if i.held_blocks}
        return [index for index, its_tenant in closed.items() if tenant in (None, its_tenant)]

    async def wipe_closed(self, shard: int, tenant: bytes | None = None) -> None:
        """Returns once the closed slices of the tenant, or of all tenants, have been wiped."""
        for index in self._unwiped(shard, tenant):
            await index.wipe()

    def closed_blocks(self, shard: int, tenant: bytes | None = None) -> int:
        """For verification: how many blocks the allocator has not had back from closed slices."""
        return sum(index.held_blocks for index in self._unwiped(shard, tenant))

    def open_slices(self, shard: int, tenant: bytes | None = None) -> int:
        return (
            sum(its_shard == shard for its_shard, _ in self._open) if tenant is None else (shard, tenant) in self._open
        )

    def close(self) -> None:
        """Unpublishes every slice. Their memory goes with the arena."""
        for index in list(self._open.values()):
            index.unpublish()


class _Rowless:
    """The tags of items with no chunks, such as artifacts that wait to be built. The kernel knows only rows."""

    def __init__(self) -> None:
        self.tags: dict[bytes, set[bytes]] = {}
        self.keys: dict[bytes, dict[bytes, None]] = {}

    def add(self, key: bytes, tags: list[bytes]) -> None:
        for tag in tags:
            self.tags.setdefault(key, set()).add(tag)
            self.keys.setdefault(tag, {})[key] = None

    def remove(self, keys: Iterable[bytes]) -> None:
        for key in filter(self.tags.__contains__, keys) if self.tags else ():
            for tag in self.tags.pop(key):
                del self.keys[tag][key]
                if not self.keys[tag]:
                    del self.keys[tag]


class SliceIndex:
    def __init__(
        self,
        arena: Pointer,
        shard: int,
        tenant: bytes,
        folder: str,
        run: Run,
        forget: Callable[[], object],
        more_tags: MoreTags,
    ) -> None:
        self._arena, self._run, self._forget = arena, run, forget
        self._writer = ffi.gc(lib.ix_open(arena, shard, tenant, folder.encode()), lib.ix_close_writer)
        self._parts: list[Part] = []
        self._more_tags, self._rowless = more_tags, _Rowless()
        self._dim = 0
        self._published = True
        self._closed = self._destroyed = False
        self._erasures = 0
        self._has_thread = self._inspecting = False
        self._latest: asyncio.Task[Any] | None = None

    def add(self, entries: Sequence[tuple[Item, Sequence[int]]]) -> None:
        """Replaces by key. An item with no body or no chunks has no rows, and hides those that its key had."""
        if not self._published:
            return
        latest = {item.head.key: (item.head, item.body, locators) for item, locators in entries}
        filled = [(head, body, locators) for head, body, locators in latest.values() if body and body.chunks]
        self._rowless.remove(latest)
        for some in _batches(filled):
            self._add(Batch(some, self._dim, resident=lib.ix_spare_bytes(self._arena) > 0, more_tags=self._more_tags))
        if len(filled) < len(latest):
            self.hide(latest.keys() - {head.key for head, _, _ in filled})
            for head, body, _ in latest.values():
                if body and not body.chunks:
                    self._rowless.add(head.key, self._more_tags(head, body))
        self._reclaim_some()

    def _add(self, batch: Batch) -> None:
        self._dim = batch.dim
        roomy = (part for part in self._parts if part.shared.taken + batch.rows <= _PART_ROWS)
        part = next((part for part in roomy if not part.is_closed), None)
        if part is None:
            self._parts.append(part := Part(self._writer))
        firsts = part.add_hidden(batch)
        if any(other.holds_any(batch.keys) for other in self._parts):
            lib.ix_count_swap(self._writer)
            for other in self._parts:
                other.hide(batch.keys)
            part.show(firsts)
            lib.ix_count_swap(self._writer)
        else:
            part.show(firsts)
        part.merge_small_runs()

    def hide(self, keys: Iterable[bytes]) -> None:
        if self._published:
            keys = sorted(keys) if isinstance(keys, set | frozenset) else keys  # Sets have no repeatable order.
            packed = b"".join(keys)
            self._rowless.remove(unpack(packed))
            for part in self._parts if packed else ():
                part.hide(packed)

    def note_erasure(self) -> None:
        """From now until the end of a later purge, no hidden row counts for a score: an old version may be hers too."""
        self._erasures += 1
        for part in self._parts:
            part.shared.has_erased = True

    def tagged(self, tag: bytes) -> list[bytes]:
        """The keys of the items that carry the tag and are not hidden."""
        if not self._published:
            return []
        return [*unpack(b"".join([part.tagged(tag) for part in self._parts])), *self._rowless.keys.get(tag, ())]

    async def purge(self) -> None:
        await self._in_turn(self._purge)

    @property
    def due(self) -> bool:
        return self._next_chore() is not None

    async def maintain(self, growth: float = 1) -> bool:
        """Does one step of upkeep, if any is due. A slice known to grow `growth` times is trained less often."""
        return self.due and await self._in_turn(partial(self._maintain, growth))

    def mark(self) -> list[int]:
        """For a verifier, before the purge."""
        return [part.hides for part in self._parts]

    def lacking(self, keys: bytes) -> list[bytes]:
        """Those of the concatenated keys of which no search can find a row."""
        live = bytearray(len(keys) // DIGEST_BYTES)
        for part in self._parts if self._published and live else ():
            lib.ix_mark_live(self._writer, part.shared, keys, len(live), ffi.from_buffer(live))
        places = np.flatnonzero(np.frombuffer(live, np.uint8) == 0) * DIGEST_BYTES
        return [keys[at : at + DIGEST_BYTES] for at in places.tolist()]

    @property
    def held_blocks(self) -> int:
        return int(lib.ix_held_blocks(self._writer))

    async def inspect(
        self,
        is_live: Callable[[bytes], bool] | Container[bytes],
        doubtful: Callable[[bytes], Iterable[bytes]] = unpack,
        *,
        audit: bool = True,
        mark: Sequence[int] = (),
        has_id: Callable[[bytes], bool] | None = None,
    ) -> Findings:
        """Rows hidden since the `mark` are not findings. To repair, close the slice and load it again.

        An item with no rows is indexed by its id alone, and is judged by `has_id` if that is given.
        Of concatenated keys, `doubtful` picks those that `is_live` is asked about. Only an audit scan checks again
        a centroid or a run's postings that an earlier scan found right, and whose rows are the same as then.
        """
        findings, test = Findings(), is_live if callable(is_live) else is_live.__contains__

        def not_live(keys: bytes) -> Iterable[bytes]:
            return filterfalse(test, doubtful(keys))

        async def walk() -> None:
            if not self._published:
                return
            # Any add retires blocks, which a search may hold up. Those have their chance, and then none may be left.
            began = lib.ix_mark(self._writer)
            await self._reclaim_all()
            findings.orphans += lib.ix_retired_before(self._writer, began)
            self._inspecting = True
            try:
                for part, marked in zip(list(self._parts), chain(mark, repeat(0)), strict=False):
                    overdue = max(0, len(part.hidden) - (part.hides - marked))
                    if audit:
                        part.proven = Proven()
                    steps = inspect_part(
                        self._writer, part.shared, part.hidden, overdue, part.proven, not_live, findings
                    )
                    for _ in steps:
                        await asyncio.sleep(0)
            finally:
                self._inspecting = False

        await self._in_turn(walk)
        findings.keys += filterfalse(has_id or test, doubtful(b"".join(self._rowless.tags)))
        findings.keys = list(dict.fromkeys(findings.keys))
        return findings

    def unpublish(self) -> None:
        if self._published:
            self._published, self._rowless = False, _Rowless()
            lib.ix_unpublish(self._writer)
            self._forget()

    def close(self) -> None:
        """Unpublishes at once. A slice that is large or busy is wiped in the background: see `wait_closed`."""
        if self._closed:
            return
        self._closed = True
        self.unpublish()
        idle = (self._latest is None or self._latest.done()) and not self._has_thread
        if idle and sum(part.shared.taken for part in self._parts) <= 4 * STEP_ITEMS:
            for _ in self._wipe():
                pass
        else:
            self._start(self._wipe_in_steps)

    async def wait_closed(self) -> None:
        """After `close`: returns once the slice's memory has been wiped."""
        if self._latest:
            await asyncio.wait([self._latest])

    async def wipe(self) -> None:
        """After `close`: finishes a wipe that is under way or was broken off."""
        await self._in_turn(self._wipe_in_steps)

    # Long operations run one at a time, as tasks that outlive a cancelled caller: a thread cannot be stopped, and
    # what it reads must stay in place until it is done.

    def _start(self, operation: Callable[[], Coroutine[Any, Any, T]]) -> "asyncio.Task[T]":
        async def after(previous: asyncio.Task[Any] | None) -> T:
            if previous and not previous.done():
                await asyncio.wait([previous])
            return await operation()

        self._latest = task = asyncio.create_task(after(self._latest))
        return task

    async def _in_turn(self, operation: Callable[[], Coroutine[Any, Any, T]]) -> T:
        return await asyncio.shield(self._start(operation))

    async def _run_holding_blocks(self, work: Callable[[], T]) -> T:
        self._set_thread(True)
        try:
            result = await self._run(partial(_while_mapped, self._arena, work))
        except Exception:  # Not on cancellation, when the thread may still be running.
            self._set_thread(False)
            raise
        self._set_thread(False)
        return result

    def _set_thread(self, has_thread: bool) -> None:
        self._has_thread = has_thread
        lib.ix_set_thread(self._writer, has_thread)

    def _next_chore(self, growth: float = 1) -> Callable[[], Coroutine[Any, Any, None]] | None:
        if not self._published:
            return None
        run = self._run_holding_blocks
        for part in self._parts:
            hidden = part.shared.taken - part.shared.live
            if hidden > max(_LEAST_HIDDEN_ROWS, _MOST_HIDDEN_SHARE * part.shared.taken):
                return self._purge
            if part.needs_training(self._dim):
                return partial(part.train, self._dim, growth, run)
            if part.needs_merge:
                return partial(part.merge, run)
            if part.needs_calibration:
                return partial(part.recalibrate, run)
        if lib.ix_retired_bytes(self._writer) > STEP_BYTES:
            return self._reclaim_all
        if lib.ix_spare_bytes(self._arena) < -_EVICT_PAST_BYTES and any(part.has_payloads for part in self._parts):
            return self._evict
        return None

    async def _maintain(self, growth: float) -> bool:
        chore = self._next_chore(growth)
        if chore:
            await chore()
            await self._pause()
        return chore is not None

    async def _evict(self) -> None:
        """The compact index has grown into the budget, so text and fine vectors make way."""
        next(part for part in self._parts if part.has_payloads).evict_some()
        await self._reclaim_all()

    async def _purge(self) -> None:
        if not self._published:
            return
        swept, erasures = [], self._erasures
        for part in list(self._parts):
            if hidden := len(part.hidden):
                for _ in part.sweep_lists():
                    await self._pause()
                await part.sweep_runs(self._run_holding_blocks, self._pause)
                swept.append((part, hidden))
        for part in self._parts if erasures == self._erasures else ():
            part.shared.has_erased = False
        await self._reclaim_all()
        for part, hidden in swept:
            firsts = part.hidden[:hidden]
            del part.hidden[:hidden]
            for _ in part.release(firsts):
                await asyncio.sleep(0)
        # A row table that grew meanwhile has left a copy behind.
        if lib.ix_retired_bytes(self._writer):
            await self._reclaim_all()

    async def _pause(self) -> None:
        self._reclaim_some()
        await asyncio.sleep(0)

    def _reclaim_some(self) -> None:
        if not self._inspecting:
            lib.ix_reclaim(self._writer, STEP_BYTES)

    async def _reclaim_all(self) -> None:
        """Waits out every search now under way, and wipes everything retired so far."""
        mark = lib.ix_mark(self._writer)
        for _ in range(_PATIENCE_POLLS):
            if not lib.ix_readers_before(self._writer, mark):
                break
            await asyncio.sleep(_POLL_S)
        lib.ix_revoke(self._writer, mark)
        while lib.ix_reclaim(self._writer, STEP_BYTES):
            await asyncio.sleep(0)

    def _wipe(self) -> Iterator[None]:
        lib.ix_revoke_for_good(self._writer)
        parts, self._parts = self._parts, []
        for part in parts:
            for _ in part.retire():
                while lib.ix_reclaim(self._writer, STEP_BYTES):
                    yield
                yield
        lib.ix_destroy(self._writer)
        self._destroyed = True

    async def _wipe_in_steps(self) -> None:
        if not self._has_thread and not self._destroyed:
            for _ in self._wipe():
                await asyncio.sleep(0)


def _while_mapped(arena: Pointer, work: Callable[[], T]) -> T:
    """Holds the mapping for a thread, which may outlive everything else that does."""
    return work()


def _batches(entries: list[Entry]) -> Iterator[list[Entry]]:
    """Cuts at a size that keeps the kernel's working memory in the cache, and every run small."""
    start = rows = chars = 0
    for end, (_, body, _) in enumerate(entries, 1):
        rows += len(body.chunks)
        for chunk in body.chunks:
            chars += len(chunk.text)
        if rows >= _BATCH_ROWS or chars >= _BATCH_TEXT_CHARS or end == len(entries):
            yield entries[start:end]
            start, rows, chars = end, 0, 0
