"""Finishes a search whose rows are not all in memory. It holds no pin, and reads many rows in each call."""

from collections.abc import Callable, Iterator
from itertools import groupby
from operator import attrgetter
from typing import Protocol, TypeVar

from msgspec import Struct

from efface.engine.index.hits import encode_hit, make_hit, with_meta
from efface.engine.index.kernel import Array, Pointer, ffi, lib
from efface.engine.index.merging import PRECISE
from efface.engine.index.payloads import ON_DISK
from efface.engine.query import TIE, Query, TooLong
from efface.engine.storage.reader import StoredChunk

T = TypeVar("T")

_BRIEF_READS = 400  # about three milliseconds
_SCORES = ffi.typeof("int32_t[]")
_order, _source, _locator = attrgetter("rank", "id"), attrgetter("source"), attrgetter("locator")


class Chunks(Protocol):
    """As `ChunkReader`."""

    def read_all(self, folder: str, locators: list[int], may_wait: bool) -> list[StoredChunk | None]: ...

    def metas(self, folder: str, origins: list[int], may_wait: bool) -> list[bytes | None]: ...


class Row(Struct, gc=False):
    rank: int
    id: int
    identity: int  # what a reply holds only once: the row, or its item
    source: int
    locator: int
    origin: int  # if its `meta` is wanted from the disk, ON_DISK | the locator of its item's first byte
    hit: bytes = b""
    chunk: StoredChunk | None = None


class DiskRows:
    """Of one search, which must be the reader's last. If it is brief, it raises `TooLong` rather than wait."""

    def __init__(self, reader: Pointer, chunks: Chunks, folders: list[bytes], is_brief: bool) -> None:
        self._reader, self._chunks, self._folders, self._is_brief, self._reads = reader, chunks, folders, is_brief, 0
        self.missed = False  # a row could not be read
        self.is_cut = False  # as in `Gathered`

    def nearest(self, best: list[Row], estimates: Array, query: Query) -> list[Row]:
        """Adds to the rows that were scored in memory. It reads in rounds, until no estimate can reach the answer."""
        work, first = self._reader.work, 0
        wanted, lowness = work.nearest.room, -estimates["rank"]
        end = 2 * wanted
        while first < len(estimates):
            if len(best) == wanted:
                least = lib.less_error((best[-1].rank >> 32) * lib.ONE // PRECISE, work.error)
                end = min(end, int(lowness.searchsorted(-(least << 32), "right")))
            if end <= first:
                return best
            rows = sorted(best + self._scored(estimates[first:end], query), key=_order)
            best = sorted({row.identity: row for row in rows}.values(), key=_order, reverse=True)[:wanted]
            first, end = end, end + min(2 * end, max(wanted, _BRIEF_READS))
        self.is_cut = len(estimates) == lib.MAX_ON_DISK
        return best

    def _scored(self, estimates: Array, query: Query) -> list[Row]:
        size, rows, vectors = len(query.vector or b""), [], []
        unread = [
            Row(rank, id_, id_, at >> 48, place - ON_DISK, origin)
            for rank, at, place, origin, id_ in estimates.tolist()
        ]
        for row, chunk in self._read(self._chunks.read_all, unread, _locator):
            if chunk and chunk.vector and len(chunk.vector) == size:
                row.chunk, row.identity = chunk, (row.id + chunk.index * query.collapse) % (1 << 64)
                rows.append(row)
                vectors.append(chunk.vector)
        lib.score_vectors(self._reader, b"".join(vectors), len(rows), size // 4, scores := ffi.new(_SCORES, len(rows)))
        for row, score in zip(rows, scores, strict=True):
            row.rank = score << 32 | row.rank & TIE
        return rows

    def complete(self, rows: list[Row]) -> None:
        """Gives each its whole hit, or an empty one if that cannot be read."""
        lacking = [row for row in rows if not row.hit]
        for row, chunk in self._read(self._chunks.read_all, [row for row in lacking if not row.chunk], _locator):
            row.chunk = chunk
        for row in lacking:
            if own := row.chunk:
                row.hit = encode_hit(make_hit(own.label, own.id, own.version, own.index, own.text, own.revision))
        unread = [row for row in rows if row.hit and row.origin >= ON_DISK]
        for row, meta in self._read(self._chunks.metas, unread, lambda row: row.origin - ON_DISK):
            row.hit = b"" if meta is None else with_meta(row.hit, meta)

    def _read(
        self, read: Callable[[str, list[int], bool], list[T | None]], rows: list[Row], place_of: Callable[[Row], int]
    ) -> Iterator[tuple[Row, T | None]]:
        self._reads += len(rows)
        if self._is_brief and self._reads > _BRIEF_READS:
            raise TooLong
        for source, group in groupby(sorted(rows, key=_source), _source):
            some = list(group)
            try:
                found = read(self._folders[source].decode(), list(map(place_of, some)), not self._is_brief)
            except BlockingIOError:
                raise TooLong from None
            self.missed |= None in found
            yield from zip(some, found, strict=True)
