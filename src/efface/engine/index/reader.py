"""A serving process's side of the index: searches run straight from shared memory, with no lock and no hop.

A search sees every add and hide that returned before it began. It reads the disk only for rows that did not fit in the
memory budget. One reader serves one thread.
"""

from collections.abc import Callable, Generator, Sequence
from functools import partial
from itertools import count, pairwise
from typing import NamedTuple, Protocol, TypeVar

import numpy as np

from efface.engine.index.arena import ANY_TENANT, GENERATION, SWAPS, Arena, scope_of
from efface.engine.index.batch import ANY_KIND
from efface.engine.index.filters import Filter, only_subject, plain_kinds, subject_source
from efface.engine.index.kernel import SIGNS, Array, Pointer, ffi, lib
from efface.engine.index.matching import STEP_POSTINGS, Matching, Opened, Progress, ranked_rows
from efface.engine.index.merging import Ranking, final_reply, merge
from efface.engine.index.on_disk import Chunks, DiskRows, Rows
from efface.engine.index.requests import REQUEST, SOURCE, depth_of, head
from efface.engine.index.rows import ON_DISK, ROW
from efface.engine.index.runs import RUN_FORMAT
from efface.engine.index.terms import query_words
from efface.engine.query import Gathered, Matches, Query

__all__ = ["Chunks", "Gathered", "IndexReader", "Query", "Steps", "finished", "merge"]

T = TypeVar("T")
Name = tuple[int, bytes]  # a shard and a tenant
Steps = Generator[None, None, T]  # each takes a few milliseconds at most, and no pin is held between them

_TRIES = 2  # A row that is gone from the disk has usually just been replaced, which a second search will see.
_TRIES_AROUND_SWAPS = 3  # The writer may be paused in one, or may never stop replacing.
_REPLY_BYTES = 1 << 20
_BATCH_POSTINGS = 8 * STEP_POSTINGS  # Its searches share these.
_PAGE_WORDS = 512

_SKIPPED = bytes(REQUEST.size)
_VIEW, _TIE = ffi.typeof("View *"), 0xFFFFFFFF


class Slices(Protocol):
    """Some of a tenant's."""

    @property
    def key(self) -> bytes: ...
    @property
    def shards(self) -> Sequence[int]: ...


class Work(NamedTuple):
    """Counts of rows, by how much of each was read: its code, its vector."""

    scanned: int
    rescored: int


class _Row(NamedTuple):
    rank: int
    hit: bytes  # empty for a row on disk
    folder: str
    locator: int


class _Found(NamedTuple):
    """Copied out of the arena, so that the disk is read with no pin held."""

    nearest: list[_Row]  # Those on disk have only their estimates.
    matches: list[_Row]
    counts: bytes


_State = tuple[list[int], Progress]  # It holds only for the same entries.


class IndexReader:
    def __init__(self, arena_fd: int, slot: int, chunks: Chunks) -> None:
        self._arena = arena = Arena(arena_fd)
        self._pin = arena.pin_word(slot)
        shared = {"arena": arena.base, "signs": SIGNS, "pin": arena.word_pointer + self._pin, "seed": arena.seed}
        self._work, self._replies = ffi.new("Work *", shared), ffi.new("char[]", _REPLY_BYTES)
        self._written, self._end = ffi.buffer(self._replies), ffi.new("uint32_t *")
        self._chunks = chunks
        self._changes = arena.changes
        self._entries: dict[Name, list[int]] = {}
        self._sources: dict[bytes, tuple[Sequence[int], bytes]] = {}  # by tenant: its shards, as the kernel takes them
        self._on_disk: set[bytes] = set()  # tenants whose last search read the disk
        self._missed = False
        self._leave(self._enter(ANY_TENANT))  # the slot's last reader may have been killed in a search

    def search_plain(self, views: Sequence[Slices], queries: Sequence[Query]) -> list[bytes]:
        """The hits of many searches in one call. Empty for each that needs `search` after all.

        Those are the ones that filter by more than whether a hit is a record's or a small subject's, that take long,
        that would wait for the disk, or whose vectors have no direction.
        """
        if not views:
            return []
        self._arena.note_searches(views[0].key, len(views))  # the first stands for all, as a sample
        packed, kept = list[bytes](), list[Pointer]()
        pin = self._enter(ANY_TENANT)
        changes, known, on_disk, later = self._changes, self._sources, self._on_disk, dict[int, bytes]()
        try:
            for place, (view, query) in enumerate(zip(views, queries, strict=True)):
                is_plain = query.kinds is None and query.subject is None and not query.meta
                last = known.get(view.key)
                sources = last[1] if last and last[0] == view.shards else self._sources_of(view)
                if not (kinds := ANY_KIND if is_plain else plain_kinds(query)):
                    sources, kinds = self._of_subject(sources, query, kept), ANY_KIND
                    if not sources or view.key in on_disk:
                        packed.append(_SKIPPED)
                        continue
                vector, text = query.vector or b"", query_words(query.text) if query.text else b""
                first = head(len(sources), len(vector), len(text), query.k, query.candidates, kinds, 0, 0)
                if on_disk and view.key in on_disk:
                    packed.append(_SKIPPED)
                    if not (vector and text):
                        later[place] = first + sources + vector + text
                else:
                    packed += first, sources, vector, text
            ends = ffi.new("uint32_t[]", len(views) + 1)
            self._work.budget = min(STEP_POSTINGS, _BATCH_POSTINGS // len(ends))
            lib.search(self._work, b"".join(packed), len(views), self._replies, _REPLY_BYTES, ends + 1)
        finally:
            is_valid = self._leave(pin)
        if not is_valid or self._arena.changes != changes:
            return [b""] * len(views)
        written = self._written
        replies = [written[start:end] for start, end in pairwise(ffi.unpack(ends, len(ends)))]
        for place, request in later.items():
            replies[place] = self._search_on_disk(views[place], queries[place], request, changes)
        return replies

    def _of_subject(self, sources: bytes, query: Query, kept: list[Pointer]) -> bytes:
        """Empty unless that is its only filter, and lets few rows pass."""
        if not (subject := only_subject(query)):
            return b""
        parts = (self._open(sources, number, ANY_KIND) for number in range(len(sources) // SOURCE.size))
        listed = [subject_source(self._arena, part, subject, kept) for part in parts]
        return b"".join(listed) if all(listed) else b""

    def _search_on_disk(self, view: Slices, query: Query, request: bytes, changes: int) -> bytes:
        """The request names entries, which hold only until the next of the `changes`."""
        pin, work = self._enter(ANY_TENANT), self._work
        try:
            if self._changes != changes:
                return b""
            work.budget = STEP_POSTINGS
            lib.search(work, request, 1, self._replies, _REPLY_BYTES, self._end)
            reply: bytes = self._written[: self._end[0]]
            rows = None if reply else self._best_rows(view)
        finally:
            is_valid = self._leave(pin)
        if not is_valid or self._arena.changes != changes:
            return b""
        if reply:
            self._on_disk.discard(view.key)
        if not rows:
            return reply
        disk = DiskRows(work, self._chunks, may_wait=False)
        ranking = disk.nearest(rows, work.asked.k) if query.vector else disk.hits(rows)
        return b"" if disk.missed else final_reply(ranking, ranking, work.terms.scale, query)

    def _best_rows(self, view: Slices) -> Rows | None:
        """None unless the disk is all that kept the kernel from answering."""
        arena, work = self._arena, self._work
        pool = work.nearest if work.asked.vector_bytes else work.matches
        entries = [entry for shard in view.shards for entry in self._entries_of((shard, view.key))]
        swaps = [arena.words[entry // 8 + SWAPS] for entry in entries]
        is_calm = (work.swaps, work.asked.sources) == (sum(swaps), len(entries))
        ranks, places = ffi.unpack(pool.ranks, pool.count), ffi.unpack(pool.origins, pool.count)
        if not (is_calm and ranks and work.budget > 0) or len(set(ranks)) < len(ranks):
            return None
        if len(entries) == 1 and min(places) >= ON_DISK:
            folder = arena.folder(entries[0]).decode(errors="replace")
            return Rows([], ranks, [folder], [place - ON_DISK for place in places])
        rows = self._rows(ranked_rows(pool), entries)
        return _apart([*rows.values()]) if len({rank & _TIE for rank in ranks}) == len(ranks) else None

    def search(self, slices: Sequence[Name], query: Query) -> tuple[bytes, bool]:
        """The JSON array of hits, and whether a row had to be left out because it could not be read."""
        return finished(self.search_in_steps(slices, query))

    def gather(self, slices: Sequence[Name], query: Query) -> Gathered:
        """This node's contribution to `merge`."""
        return finished(self.gather_in_steps(slices, query))

    def search_in_steps(self, slices: Sequence[Name], query: Query) -> Steps[tuple[bytes, bool]]:
        """An ordinary search ends in its first."""
        is_on_disk = slices and slices[0][1] in self._on_disk
        if not is_on_disk and (reply := self._pinned(slices, partial(self._answer, query))):
            return reply, False
        depth = depth_of(query.k, query.candidates, bool(query.vector and query.text))
        nearest, matches, _, matching = yield from self._rankings(slices, query, depth, False)
        return final_reply(nearest, [each for each in matches if each[1]], matching.terms.scale, query), self._missed

    def gather_in_steps(self, slices: Sequence[Name], query: Query) -> Steps[Gathered]:
        depth = depth_of(query.k, query.candidates, bool(query.text))
        nearest, hits, counts, matching = yield from self._rankings(slices, query, depth, True)
        terms, holders, ties = matching.terms, matching.holders.tolist(), [rank & _TIE for rank, _ in hits]
        matches = Matches(terms.rows, terms.words, holders, [hit for _, hit in hits], ties, counts)
        return Gathered(nearest, [matches] if holders else [], self._missed)

    def generation(self, shard: int, tenant: bytes) -> int:
        """Changes with every add or hide, and never comes back to a value. 0 for a slice that is not open."""
        arena = self._arena
        while True:
            entries = self._entries_of((shard, tenant))
            generation = arena.words[entries[0] // 8 + GENERATION] if entries else 0
            if arena.changes == self._changes:
                return generation
            self._forget_entries()

    def wipe(self) -> None:
        """Zeroes what past searches have left in this reader's own memory."""
        for buffer in self._buffers():  # Most pages are never written, and so take no memory.
            pages = buffer[: -(len(buffer) % _PAGE_WORDS) or None].reshape(-1, _PAGE_WORDS)
            pages[pages.max(axis=1) > 0] = buffer[pages.size :] = 0

    def unwiped_buffers(self) -> int:
        return sum(bool(buffer.max()) for buffer in self._buffers())

    def _buffers(self) -> list[Array]:
        return [
            np.frombuffer(ffi.buffer(self._work), np.uint64, offset=ffi.offsetof("Work", "asked")),
            np.frombuffer(self._written, np.uint64),
        ]

    @property
    def work(self) -> Work:
        """What this reader has done since it was opened."""
        return Work(self._work.scanned, self._work.rescored)

    # The directory and the pin

    def _enter(self, scope: int) -> int:
        pin = self._work.mine = self._arena.pin(self._pin, scope)
        if self._arena.changes != self._changes:
            self._forget_entries()
        return pin

    def _leave(self, pin: int) -> bool:
        if not (kept := self._arena.unpin(self._pin, pin)):
            self.wipe()  # it has worked on memory that was being wiped
        return kept

    def _forget_entries(self) -> None:
        self._changes = self._arena.changes
        self._entries.clear()
        self._sources.clear()
        self._on_disk.clear()

    def _entries_of(self, name: Name) -> list[int]:
        entries = self._entries.get(name) or self._arena.find(*name, self._changes)
        if entries:
            self._entries[name] = entries
        return entries

    def _sources_of(self, view: Slices) -> bytes:
        entries = [self._entries_of((shard, view.key)) for shard in view.shards]
        sources = b"".join([SOURCE.pack(at, 0, 0, 0, 0) for own in entries for at in own])
        if all(entries):  # A slice is opened with no count of changes.
            self._sources[view.key] = view.shards[:], sources
        return sources

    def _pinned(self, slices: Sequence[Name], work: Callable[[list[int]], T]) -> T:
        """A search that overlaps a replacement could see both versions, or neither, so it is made again."""
        arena, scopes = self._arena, {scope_of(tenant) for _, tenant in slices}
        for tries in count(1):
            pin = self._enter(min(scopes) if len(scopes) == 1 else ANY_TENANT)
            try:
                entries = [entry for name in slices for entry in self._entries_of(name)]
                if arena.changes != self._changes:
                    continue
                swaps = [arena.words[at // 8 + SWAPS] & ~1 for at in entries]  # an odd count is then never the same
                result = work(entries)
                is_calm = arena.changes == self._changes and swaps == [arena.words[at // 8 + SWAPS] for at in entries]
            finally:
                is_valid = self._leave(pin)
            if is_valid and (is_calm or tries >= _TRIES_AROUND_SWAPS):
                break
        return result

    def _open(self, sources: bytes, number: int, kinds: int) -> Opened:
        """A part has no runs once the pin is lost."""
        lib.open_view(self._work, sources, number, kinds, view := ffi.new(_VIEW))
        runs = ffi.buffer(view.runs, view.part.runs * RUN_FORMAT.size)[:]
        return Opened(view, runs if self._arena.swap(self._pin, mine := self._work.mine, mine) else b"")

    # One search

    def _filtered(self, entries: list[int], query: Query, kept: list[Pointer]) -> tuple[bytes, int]:
        """Its sources and its kinds. `kept` keeps the arrays that they point to."""
        sources = b"".join([SOURCE.pack(at, 0, 0, 0, 0) for at in entries])
        if kinds := plain_kinds(query):
            return sources, kinds
        filter_, parts = Filter(query), (self._open(sources, number, ANY_KIND) for number in range(len(entries)))
        return b"".join([filter_.source(self._arena, part, kept) for part in parts]), ANY_KIND

    def _ask(self, sources: bytes, kinds: int, query: Query, text: bytes, flags: int, depth: int) -> bytes:
        vector, flags, self._work.budget = query.vector or b"", flags | lib.DESPITE_SWAPS, STEP_POSTINGS
        first = head(len(sources), len(vector), len(text), query.k, query.candidates, kinds, flags, depth)
        lib.search(self._work, b"".join([first, sources, vector, text]), 1, self._replies, _REPLY_BYTES, self._end)
        return bytes(self._written[: self._end[0]])

    def _answer(self, query: Query, entries: list[int]) -> bytes:
        """Empty unless the kernel can make all of it at once."""
        if not entries:
            return b"[]"
        kept: list[Pointer] = []
        text = query_words(query.text) if query.text else b""
        return self._ask(*self._filtered(entries, query, kept), query, text, 0, 0)

    def _rankings(
        self, slices: Sequence[Name], query: Query, depth: int, with_counts: bool
    ) -> Steps[tuple[Ranking, Ranking, bytes, Matching]]:
        """By the vector, and by the words, with their counts. Each has `depth` rows, though some be in two slices."""
        deeper = depth * min(2, len(slices))
        for _ in range(_TRIES):
            matching = Matching(self._arena, self._work, query.text or "", deeper, with_counts)
            found = yield from self._find(slices, partial(self._step, query, matching, depth, deeper))
            if any(not row.hit for row in found.nearest + found.matches):
                self._on_disk.add(slices[0][1])
            elif slices:
                self._on_disk.discard(slices[0][1])
            disk = DiskRows(self._work, self._chunks, may_wait=True)
            nearest = disk.nearest(_apart(found.nearest), depth)
            matches, self._missed = disk.hits(_apart(found.matches)), disk.missed
            if not self._missed:
                break
        return nearest, matches, found.counts, matching

    def _find(self, slices: Sequence[Name], step: Callable[[_State, list[int]], _Found | _State]) -> Steps[_Found]:
        found = self._pinned(slices, partial(step, ([], Progress())))
        while not isinstance(found, _Found):
            yield
            found = self._pinned(slices, partial(step, found))
        return found

    def _step(
        self, query: Query, matching: Matching, depth: int, deeper: int, state: _State, entries: list[int]
    ) -> _Found | _State:
        kept: list[Pointer] = []
        sources, kinds = self._filtered(entries, query, kept)
        parts = [self._open(sources, number, kinds) for number in range(len(entries))] if query.text else []
        progress = matching.step(parts, state[1] if state[0] == entries else Progress())
        if not progress.is_done:
            return entries, progress
        nearest = []
        if query.vector and entries:
            self._ask(sources, kinds, query, b"", lib.FOR_MERGE, deeper)
            nearest = ranked_rows(self._work.nearest)
        tables, best = [part.view.part.rows for part in parts], progress.best
        matches = self._rows([(rank, at, tables[at] + ROW.itemsize * row) for rank, at, row, *_ in best], entries)
        counts = b"".join([best[place].counts for place in [*matches][:depth]])
        return _Found([*self._rows(nearest, entries).values()], [*matches.values()][:depth], counts)

    def _rows(self, ranked: list[tuple[int, int, int]], entries: list[int]) -> dict[int, _Row]:
        """By their places. Each comes once, though two slices hold the same record while it moves between them."""
        arena, rows, seen = self._arena, {}, set()
        for at, (rank, part, offset) in enumerate(ranked):
            key, place = (arena.words[offset // 8], rank & _TIE), arena.words[offset // 8 + 2]
            if key in seen or arena.words[self._pin] != self._work.mine:
                continue
            seen.add(key)
            if place >= ON_DISK:
                rows[at] = _Row(rank, b"", arena.folder(entries[part]).decode(errors="replace"), place - ON_DISK)
            else:
                start, size = divmod(place, 1 << lib.HIT_BITS)
                rows[at] = _Row(rank, bytes(arena.bytes[start : start + size]), "", 0)
        return rows


def _apart(rows: list[_Row]) -> Rows:
    on_disk = [row for row in rows if not row.hit]
    ranks, folders = [row.rank for row in on_disk], [row.folder for row in on_disk]
    in_memory, locators = [(row.rank, row.hit) for row in rows if row.hit], [row.locator for row in on_disk]
    return Rows(in_memory, ranks, folders[:1] if len(set(folders)) == 1 else folders, locators)


def finished(steps: Steps[T]) -> T:
    """Takes all the steps at once."""
    try:
        while True:
            next(steps)
    except StopIteration as end:
        result: T = end.value
        return result
