"""Finishes a search whose rows are not all in memory.

It holds no pin and does no I/O. It yields the blocks that it needs, and goes on once they have been fetched, so many
searches can share a call to the disk, and any can wait for it without holding a thread.
"""

import struct
from collections.abc import Generator, Iterable
from operator import attrgetter
from typing import Any, NamedTuple, Protocol, TypeVar

from msgspec import Struct

from efface.engine.index.hits import encode_hit, make_hit, with_meta
from efface.engine.index.kernel import SIGNS, Pointer, ffi, lib
from efface.engine.index.lanes import Code
from efface.engine.index.payloads import ON_DISK
from efface.engine.query import Query, TooLong
from efface.engine.storage.reader import Reads, StoredChunk

T = TypeVar("T")
Steps = Generator[list[Reads], None, T]

FOUND = struct.Struct("q4Q")  # as in native/api.h
_WORDS, _PLACE, _ID, _PLACES = 5, 2, 4, (1 << 48) - 1  # of one, and where two of its fields are
_SOURCES = slice(7, None, 4 * _WORDS)  # among quarters of words
ELSEWHERE = -1  # the source of a query's rivals
_ROUND_READS = 400  # about two milliseconds
_BRIEF_READS = 600
# The shares of the codes' error within which rows are read: in the first round below the last winner's estimate, which
# is mostly too high, and later below its true score. By the codes' bits: a scan of two has less recall to spare.
_SHARES, _MANY_HITS = {2: (1, 0.75), 4: (0.85, 0.6)}, 10  # journal/fewer-reads.md
_NONE = set[int]()
_NO_RANK = -(1 << 63)
_FOUNDS = ffi.typeof("Found[]")
_order, _rank, _identity = attrgetter("rank", "id"), attrgetter("rank"), attrgetter("identity")


class Chunks(Protocol):
    """As `ChunkReader`."""

    def fetch(self, asked: Iterable[Reads], may_wait: bool) -> None: ...

    def chunks_in(self, reads: Reads) -> list[StoredChunk | None]: ...

    def vectors_in(self, reads: Reads) -> list[bytes | None]: ...

    def chunk_at(self, reads: Reads, place: int) -> StoredChunk: ...

    def metas_in(self, reads: Reads) -> list[bytes | None]: ...

    def unwiped_buffers(self) -> int: ...


class Row(Struct, gc=False):
    rank: int
    id: int
    identity: int  # what a reply holds only once: the row, or its item
    source: int
    locator: int
    origin: int  # if its `meta` is wanted from the disk, ON_DISK | the locator of its item's first byte
    hit: bytes = b""
    chunk: StoredChunk | None = None


class Estimates(NamedTuple):
    """The rows on disk that may be among the nearest."""

    found: bytearray  # as the kernel lists them, in no order
    wanted: int  # of the nearest
    error: float


def finish(steps: Steps[T], chunks: Chunks, may_wait: bool) -> T:
    """On this thread. Raises `TooLong` if it must wait for the disk, and may not."""
    try:
        while True:
            asked = next(steps)
            chunks.fetch(asked, may_wait)
            if not all(reads.is_done for reads in asked):
                raise TooLong
    except StopIteration as end:
        found: T = end.value
        return found


def _best_of(rows: list[Row], wanted: int, may_repeat: bool) -> list[Row]:
    rows.sort(key=_order, reverse=True)
    if may_repeat and len({*map(_identity, rows)}) < len(rows):
        rows = sorted({row.identity: row for row in reversed(rows)}.values(), key=_order, reverse=True)
    return rows[:wanted]


class DiskRows:
    """Of one search. If that is brief, it raises `TooLong` rather than read many."""

    def __init__(self, chunks: Chunks, folders: list[str], is_brief: bool) -> None:
        self._chunks, self._folders, self._is_brief, self._reads = chunks, folders, is_brief, 0
        self.missed = False  # a row could not be read
        self.is_cut = False  # as in `Gathered`

    def nearest(self, best: list[Row], estimates: Estimates, query: Query) -> Steps[list[Row]]:
        """Adds to the rows that were scored in memory. It reads in rounds, until no estimate can reach the answer."""
        found, wanted, error = estimates
        listed, words, first = ffi.from_buffer(_FOUNDS, found), memoryview(found).cast("Q"), 0
        # Two slices hold a record while it moves between them.
        may_repeat = query.collapse or bool(query.rivals) or len(self._folders) > 1
        if query.rivals:
            best = _best_of(best + [Row(rank, id_, id_, ELSEWHERE, 0, 0) for rank, id_ in query.rivals], wanted, True)
        last, most = best[-1].rank if len(best) == wanted else _NO_RANK, max(2 * wanted, _ROUND_READS)
        place = wanted if error and not query.collapse else 2 * wanted  # with no error, estimates are upper bounds
        bar = max(last, lib.likely_last(listed, len(listed), [*map(_rank, best)], len(best), place))
        share, later_share = 1.0, 1.0
        if found and wanted >= _MANY_HITS and not query.collapse:
            share, later_share = _SHARES[Code.of(len(query.vector or b"") // 4).bits]
        while first < len(listed):
            if not (count := lib.take_best(listed + first, len(listed) - first, most, bar, share * error)):
                return best
            columns = words[_WORDS * first : _WORDS * (first + count)]
            asked = self._ask(columns.cast("B").cast("H")[_SOURCES].tolist(), columns[_PLACE::_WORDS].tolist())
            yield [asked]
            contenders = count if query.collapse else wanted + (may_repeat and count - len({*columns[_ID::_WORDS]}))
            best = _best_of(best + self._scored(listed + first, asked, query, contenders, last), wanted, may_repeat)
            first += count
            bar = last = best[-1].rank if len(best) == wanted else _NO_RANK
            most, share = min(2 * first, max(wanted, _ROUND_READS)), later_share
        self.is_cut = len(listed) == lib.MAX_ON_DISK
        return best

    def complete(self, rows: list[Row]) -> Steps[None]:
        """Gives each its whole hit, or an empty one if that cannot be read."""
        unread = [row for row in rows if not (row.hit or row.chunk)]
        described = [row for row in rows if row.origin >= ON_DISK]
        if unread or described:
            chunks = self._ask([row.source for row in unread], [row.locator for row in unread])
            metas = self._ask([row.source for row in described], [row.origin - ON_DISK for row in described])
            yield [chunks, metas]
            for row, chunk in zip(unread, self._chunks.chunks_in(chunks), strict=True):
                row.chunk = chunk
                self.missed |= chunk is None
        for row in rows:
            if (own := row.chunk) and not row.hit:
                row.hit = encode_hit(make_hit(own.label, own.id, own.version, own.index, own.text, own.revision))
        for row, meta in zip(described, self._chunks.metas_in(metas) if described else (), strict=True):
            self.missed |= meta is None
            row.hit = b"" if meta is None or not row.hit else with_meta(row.hit, meta)

    def _ask(self, sources: list[int], locators: list[int]) -> Reads:
        self._reads += len(locators)
        if self._is_brief and self._reads > _BRIEF_READS:
            raise TooLong
        return Reads(self._folders, sources, locators)

    def _scored(self, found: Pointer, reads: Reads, query: Query, most: int, last: int) -> list[Row]:
        """Of the rows that were read, those that may be among the `most` best and beat the `last` rank."""
        size, reads.model = len(query.vector or b""), query.model
        vectors: list[Any] = self._chunks.vectors_in(reads)
        count, lacking = len(vectors), _NONE
        if None in vectors or set(map(len, vectors)) != {size}:
            self.missed |= None in vectors
            lacking = {place for place, vector in enumerate(vectors) if len(vector or b"") != size}
            vectors, most = [bytes(size) if at in lacking else vector for at, vector in enumerate(vectors)], count
        joined = b"".join(vectors)
        kept = lib.score_found(found, count, joined, query.vector, size // 4, SIGNS, most, last)
        rows, chunk_at = [], self._chunks.chunk_at
        for rank, at, locator, origin, id_ in FOUND.iter_unpack(ffi.buffer(found, kept * FOUND.size)):
            if (place := at & _PLACES) not in lacking:
                chunk = chunk_at(reads, place)
                identity = (id_ + chunk.index) % (1 << 64) if query.collapse else id_
                rows.append(Row(rank, id_, identity, at >> 48, locator, origin, b"", chunk))
        return rows
