"""Finishes a search whose rows are not all in memory. It holds no pin, and reads many rows in each call."""

from bisect import bisect_right
from collections.abc import Sequence
from operator import itemgetter, neg
from typing import NamedTuple, Protocol

from efface.engine.index.hits import encode_hit_lines, make_hit
from efface.engine.index.kernel import Pointer, ffi, lib
from efface.engine.index.merging import Ranking
from efface.engine.storage.reader import StoredChunk

_RANKS = ffi.typeof("int64_t[]")


class Chunks(Protocol):
    def read_all(self, folder: str, locators: Sequence[int], may_wait: bool) -> list[StoredChunk | None]:
        """None for one that is gone or corrupt, or that it would have to wait for and may not."""


class Rows(NamedTuple):
    """Copied out of the arena, each kind best first."""

    in_memory: Ranking
    ranks: list[int]  # of those on disk. By a vector they are only estimates
    folders: list[str]  # or just one for all
    locators: list[int]


class DiskRows:
    def __init__(self, work: Pointer, chunks: Chunks, may_wait: bool) -> None:
        self._work, self._chunks, self._may_wait = work, chunks, may_wait
        self.missed = False  # a row could not be read

    def hits(self, rows: Rows) -> Ranking:
        """Of rows whose ranks are final. One that cannot be read has an empty hit."""
        if not rows.ranks:
            return rows.in_memory
        chunks = self._read(rows, 0, len(rows.ranks))
        hits = iter(hit_lines(list(filter(None, chunks))).split(b"\n"))
        read = [(rank, next(hits) if chunk else b"") for rank, chunk in zip(rows.ranks, chunks, strict=True)]
        return sorted(rows.in_memory + read, key=itemgetter(0), reverse=True) if rows.in_memory else read

    def nearest(self, rows: Rows, wanted: int) -> Ranking:
        """Scores the best estimates, and then those that may still beat the last of the winners so far.

        The kernel's last search must be the one that found them.
        """
        work = self._work
        ranks, chunks, size = [rank for rank, _ in rows.in_memory], list[StoredChunk](), work.asked.vector_bytes
        first, end = 0, wanted + wanted // 2
        while first < len(rows.ranks):
            if len(ranks) >= wanted:
                floor = lib.less_error(sorted(ranks)[-wanted] >> 32, work.error) << 32
                end = min(end, bisect_right(rows.ranks, -floor, key=neg))
            if end <= first:
                break
            read, theirs = self._read(rows, first, end), rows.ranks[first:end]
            if self.missed and not self._may_wait:
                return []
            vectors = [chunk.vector or b"" if chunk else b"" for chunk in read]
            if set(map(len, vectors)) != {size}:
                fit = [at for at, vector in enumerate(vectors) if len(vector) == size]
                read, theirs, vectors = (
                    [read[at] for at in fit],
                    [theirs[at] for at in fit],
                    [vectors[at] for at in fit],
                )
            scored = ffi.new(_RANKS, theirs)
            lib.score_vectors(work, b"".join(vectors), scored, len(theirs))
            ranks += ffi.unpack(scored, len(theirs))
            chunks += filter(None, read)
            first, end = end, end + 2 * wanted
        best, in_memory = sorted(range(len(ranks)), key=ranks.__getitem__, reverse=True)[:wanted], len(rows.in_memory)
        hits = iter(hit_lines([chunks[at - in_memory] for at in best if at >= in_memory]).split(b"\n"))
        return [(ranks[at], next(hits)) if at >= in_memory else rows.in_memory[at] for at in best]

    def _read(self, rows: Rows, first: int, end: int) -> list[StoredChunk | None]:
        locators, read = rows.locators[first:end], self._chunks.read_all
        if len(rows.folders) == 1:
            chunks = read(rows.folders[0], locators, self._may_wait)
        else:
            each = zip(rows.folders[first:end], locators, strict=True)
            chunks = [read(folder, [locator], self._may_wait)[0] for folder, locator in each]
        self.missed |= not all(chunks)
        return chunks


def hit_lines(chunks: list[StoredChunk]) -> bytes:
    return encode_hit_lines([make_hit(each.label, each.id, each.version, each.index, each.text) for each in chunks])
