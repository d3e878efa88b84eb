"""Finishes a search whose rows are not all in memory.

It holds no pin and does no I/O. It yields the blocks that it needs, and goes on once they have been fetched, so many
searches can share a call to the disk, and any can wait for it without holding a thread.
"""

import struct
from collections.abc import Generator, Iterable
from itertools import chain, groupby
from operator import attrgetter
from typing import NamedTuple, Protocol, TypeVar

from msgspec import Struct

from efface.engine.index.hits import encode_hit, make_hit, with_meta
from efface.engine.index.kernel import SIGNS, ffi, lib
from efface.engine.index.payloads import ON_DISK
from efface.engine.query import TIE, Query, TooLong
from efface.engine.storage.reader import Reads, StoredChunk

T = TypeVar("T")
Steps = Generator[list[Reads], None, T]

FOUND = struct.Struct("q4Q")  # as in native/api.h
_ROUND_READS = 400  # about two milliseconds
_BRIEF_READS = 600
_NO_RANK = -(1 << 63)
_SCORES, _FOUNDS = ffi.typeof("int32_t[]"), ffi.typeof("Found[]")
_order, _source = attrgetter("rank", "id"), attrgetter("source")


class Chunks(Protocol):
    """As `ChunkReader`."""

    def fetch(self, asked: Iterable[Reads], may_wait: bool) -> None: ...

    def chunks_in(self, reads: Reads) -> list[StoredChunk | None]: ...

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


class DiskRows:
    """Of one search. If that is brief, it raises `TooLong` rather than read many."""

    def __init__(self, chunks: Chunks, folders: list[str], is_brief: bool) -> None:
        self._chunks, self._folders, self._is_brief, self._reads = chunks, folders, is_brief, 0
        self.missed = False  # a row could not be read
        self.is_cut = False  # as in `Gathered`

    def nearest(self, best: list[Row], estimates: Estimates, query: Query) -> Steps[list[Row]]:
        """Adds to the rows that were scored in memory. It reads in rounds, until no estimate can reach the answer."""
        found, wanted, error = estimates
        listed, first, most = ffi.from_buffer(_FOUNDS, found), 0, 2 * wanted
        while first < len(listed):
            last = best[-1].rank if len(best) == wanted else _NO_RANK
            if not (count := lib.take_best(listed + first, len(listed) - first, most, last, error)):
                return best
            some = FOUND.iter_unpack(found[first * FOUND.size : (first := first + count) * FOUND.size])
            rows = [Row(rank, id_, id_, at >> 48, place - ON_DISK, origin) for rank, at, place, origin, id_ in some]
            yield (asked := self._ask(rows, False))
            best = sorted(best + self._scored(self._given_chunks(rows, asked), query), key=_order, reverse=True)
            if query.collapse or len(self._folders) > 1:  # two slices hold a record while it moves between them
                best = sorted({row.identity: row for row in reversed(best)}.values(), key=_order, reverse=True)
            del best[wanted:]
            most = min(2 * first, max(wanted, _ROUND_READS))
        self.is_cut = len(listed) == lib.MAX_ON_DISK
        return best

    def complete(self, rows: list[Row]) -> Steps[None]:
        """Gives each its whole hit, or an empty one if that cannot be read."""
        unread = [row for row in rows if not (row.hit or row.chunk)]
        described = [row for row in rows if row.origin >= ON_DISK]
        chunks, metas = self._ask(unread, False), self._ask(described, True)
        if chunks or metas:
            yield chunks + metas
            self._given_chunks(unread, chunks)
        for row in rows:
            if (own := row.chunk) and not row.hit:
                row.hit = encode_hit(make_hit(own.label, own.id, own.version, own.index, own.text, own.revision))
        for row, meta in zip(described, chain.from_iterable(map(self._chunks.metas_in, metas)), strict=True):
            self.missed |= meta is None
            row.hit = b"" if meta is None or not row.hit else with_meta(row.hit, meta)

    def _ask(self, rows: list[Row], for_meta: bool) -> list[Reads]:
        """It puts the rows in the order of the reads."""
        if not rows:
            return []
        self._reads += len(rows)
        if self._is_brief and self._reads > _BRIEF_READS:
            raise TooLong
        groups: Iterable[tuple[int, Iterable[Row]]] = [(0, rows)]
        if len(self._folders) > 1:
            rows.sort(key=_source)
            groups = groupby(rows, _source)
        return [
            Reads(self._folders[source], [row.origin - ON_DISK if for_meta else row.locator for row in some], [])
            for source, some in groups
        ]

    def _given_chunks(self, rows: list[Row], asked: list[Reads]) -> list[Row]:
        for row, chunk in zip(rows, chain.from_iterable(map(self._chunks.chunks_in, asked)), strict=True):
            row.chunk = chunk
            if chunk is None:
                self.missed = True
        return rows

    def _scored(self, rows: list[Row], query: Query) -> list[Row]:
        """Those that have a vector like the query's."""
        size, scored, vectors = len(query.vector or b""), [], []
        for row in rows:
            if (chunk := row.chunk) and (vector := chunk.vector) and len(vector) == size:
                scored.append(row)
                vectors.append(vector)
                if query.collapse:
                    row.identity = (row.id + chunk.index) % (1 << 64)
        scores = ffi.new(_SCORES, len(scored))
        lib.score_vectors(query.vector, b"".join(vectors), len(scored), size // 4, SIGNS, scores)
        for row, score in zip(scored, scores, strict=True):
            row.rank = score << 32 | row.rank & TIE
        return scored
