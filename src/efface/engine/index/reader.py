"""A serving process's side of the index: searches run straight from shared memory, with no lock and no hop.

A search sees every add and hide that returned before it began. It reads the disk only for rows that did not fit in the
memory budget. One reader serves one thread.
"""

import struct
from bisect import insort
from collections.abc import Sequence
from itertools import pairwise
from typing import NamedTuple, Protocol

import numpy as np

from efface.base.digests import DIGEST_BYTES
from efface.engine.index.arena import map_arena
from efface.engine.index.hits import RECORD_LABEL, encode_hit, make_hit
from efface.engine.index.kernel import Pointer, ffi, lib
from efface.engine.index.merging import Ranking, best_first, depth, final_reply, merge
from efface.engine.index.tags import filter_tags, label_tag
from efface.engine.index.terms import words
from efface.engine.query import Gathered, Matches, Query

__all__ = ["Gathered", "IndexReader", "Query", "merge"]

_TRIES = 2  # A row that is gone from the disk has usually just been replaced, which a second search will see.
_EVERYTHING = lib.SEARCH_RECORDS | lib.SEARCH_ALL_KINDS
_FOR_MERGE, _NO_SLICE = lib.SEARCH_FOR_MERGE, lib.SEARCH_NO_SLICE
_pack_plain = struct.Struct("=16s5I").pack  # Plain in native/api.h
_SKIPPED = _pack_plain(b"", 0, 0, 0, 0, 0)
_NULL, _unpack, _search = ffi.NULL, ffi.unpack, lib.ix_search


class StoredChunk(Protocol):
    @property
    def id(self) -> str: ...
    @property
    def label(self) -> str: ...
    @property
    def version(self) -> int: ...
    @property
    def index(self) -> int: ...
    @property
    def text(self) -> str: ...
    @property
    def vector(self) -> bytes | None: ...


class Work(NamedTuple):
    """Counts of rows, by how much of each was read: its signs, its code, its vector."""

    sifted: int
    scanned: int
    rescored: int


class Chunks(Protocol):
    def read(self, folder: str, locator: int) -> StoredChunk | None: ...


class IndexReader:
    def __init__(self, arena_fd: int, slot: int, chunks: Chunks) -> None:
        self._arena = map_arena(arena_fd)
        reader = lib.ix_reader(self._arena, slot)
        if not reader:
            raise ValueError(f"the index has no place for serving process {slot}")
        self._reader = ffi.gc(reader, lib.ix_close_reader)
        self._results = lib.ix_results(reader)
        self._chunks = chunks
        self._missed = False
        self._on_disk: set[tuple[int, bytes]] = set()  # slices whose last search read the disk

    def search(self, slices: Sequence[tuple[int, bytes]], query: Query) -> tuple[bytes, bool]:
        """The JSON array of hits, and whether a row had to be left out because it could not be read."""
        if len(slices) != 1:
            return merge([self.gather(slices, query)], query)
        for _ in range(_TRIES):
            size = self._call(slices[0], query, 0)
            if size > 0 or size == _NO_SLICE:
                self._on_disk.discard(slices[0])
                return _unpack(self._results.reply, size) if size > 0 else b"[]", False
            self._on_disk.add(slices[0])
            self._missed = False
            nearest, matches = self._nearest(query), self._ranking(self._results.matches)
            if not self._missed:
                break
        return final_reply(nearest, [scored for scored in matches if scored[1]], query), self._missed

    def search_plain(self, searches: Sequence[tuple[Sequence[int], bytes, Query]]) -> list[bytes]:
        """The hits of many (shards, tenant, query) in one call. Empty for each that needs `search` after all.

        Those are the ones that have a filter or several shards, or whose rows are on disk.
        """
        packed: list[bytes] = []
        on_disk = self._on_disk  # they would be scanned twice
        for shards, tenant, query in searches:
            is_plain = len(shards) == 1 and query.kinds is None and query.subject is None and not query.meta
            if is_plain and not (on_disk and (shards[0], tenant) in on_disk):
                vector, text = query.vector or b"", _c_words(query.text) + b"\0" if query.text else b""
                packed += (
                    _pack_plain(tenant, shards[0], len(vector), len(text), query.k, query.candidates),
                    vector,
                    text,
                )
            else:
                packed.append(_SKIPPED)
        bounds = _unpack(lib.ix_search_plain(self._reader, b"".join(packed), len(searches)), len(searches) + 1)
        replies = ffi.buffer(self._results.reply, bounds[-1])
        return [replies[start:end] for start, end in pairwise(bounds)]

    def gather(self, slices: Sequence[tuple[int, bytes]], query: Query) -> Gathered:
        """This node's contribution to `merge`."""
        for _ in range(_TRIES):
            self._missed = False
            nearest: Ranking = []
            matches = []
            for name in slices:
                if self._call(name, query, _FOR_MERGE) != _NO_SLICE:
                    nearest += self._nearest(query)
                    matches += [self._matches()] if query.text else []
            if not self._missed:
                break
        return Gathered(best_first(nearest)[: depth(query)], matches, self._missed)

    def generation(self, shard: int, tenant: bytes) -> int:
        """Changes with every add or hide, and never comes back to a value. 0 for a slice that is not open."""
        return int(lib.ix_generation(self._reader, shard, tenant))

    def wipe(self) -> None:
        """Zeroes what past searches have left in this reader's own memory."""
        lib.ix_wipe_reader(self._reader)

    def unwiped_buffers(self) -> int:
        return int(lib.ix_unwiped_buffers(self._reader))

    @property
    def work(self) -> Work:
        """What this reader has done since it was opened."""
        return Work(self._results.rows_sifted, self._results.rows_scanned, self._results.rows_rescored)

    def _call(self, name: tuple[int, bytes], query: Query, flags: int) -> int:
        vector = query.vector or b""
        text = _c_words(query.text) if query.text else _NULL
        if query.kinds is None and query.subject is None and not query.meta:
            tags, required, labels = _NULL, 0, 0
            flags |= _EVERYTHING
        else:
            tags = filter_tags(query.subject, query.meta)
            required = len(tags) // DIGEST_BYTES
            kinds = [RECORD_LABEL] if query.kinds is None else query.kinds
            flags |= lib.SEARCH_RECORDS if RECORD_LABEL in kinds else 0
            labels = len(kinds)
            tags += b"".join(map(label_tag, kinds))
        size: int = _search(
            self._reader, *name, vector, len(vector), text, query.k, query.candidates, tags, required, labels, flags
        )
        return size

    def _ranking(self, ranking: Pointer) -> Ranking:
        """A row that cannot be read has an empty hit."""
        if not ranking.count:
            return []
        hits = _unpack(ranking.hits, ranking.hits_bytes - 1).split(b"\n")
        if not all(hits):
            hits = [hit or _encode(self._read(ranking.locators[place])) for place, hit in enumerate(hits)]
        return list(zip(_unpack(ranking.scores, ranking.count), hits, strict=True))

    def _matches(self) -> Matches:
        results = self._results
        hits = [hit for _, hit in self._ranking(results.matches)]
        counts = ffi.buffer(results.counts, 4 * len(hits) * (1 + results.terms))[:]
        return Matches(results.rows, results.words, _unpack(results.rows_by_term, results.terms), hits, counts)

    def _nearest(self, query: Query) -> Ranking:
        """Scores rows from the disk, best estimate first, until no estimate can reach the answer."""
        nearest, estimates = self._ranking(self._results.nearest), self._results.estimates
        if not estimates.count or not query.vector:
            return nearest
        wanted, window, vector = depth(query), self._results.window, np.frombuffer(query.vector, "<f4")
        for place, estimate in enumerate(_unpack(estimates.scores, estimates.count)):
            if len(nearest) >= wanted and estimate + window < nearest[wanted - 1][0]:
                break
            chunk = self._read(estimates.locators[place])
            if chunk and chunk.vector:
                score = float(vector.dot(np.frombuffer(chunk.vector, "<f4")))
                insort(nearest, (score, _encode(chunk)), key=lambda scored: -scored[0])
        return nearest[:wanted]

    def _read(self, locator: int) -> StoredChunk | None:
        chunk = self._chunks.read(ffi.string(self._results.folder).decode(), locator)
        self._missed |= chunk is None
        return chunk


def _c_words(text: str) -> bytes:
    """The kernel takes a C string, and treats a NUL as a separator anyway."""
    return words(text).replace(b"\0", b" ")


def _encode(chunk: StoredChunk | None) -> bytes:
    return encode_hit(make_hit(chunk.label, chunk.id, chunk.version, chunk.index, chunk.text)) if chunk else b""
