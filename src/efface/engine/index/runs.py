"""A run is an immutable inverted index over some rows, which it numbers from 0 as its documents.

New rows are appended to an open run, whose words are not yet sorted. When that is full it becomes a run, and four of a
size are merged. Filters are terms too.
"""

import struct
from itertools import count

import numpy as np
from msgspec import Struct

from efface.base.digests import DIGEST_BYTES
from efface.engine.index.arena import Arena
from efface.engine.index.batch import Batch
from efface.engine.index.heap import Blocks
from efface.engine.index.kernel import Array, Pointer, copy_spans, ffi, lib, u8, u32, u64
from efface.engine.index.rows import UNCOUNTED, Added

RUNS_A_MERGE = 4
RUN_FORMAT = struct.Struct("Q4IQ")  # Run in native/api.h
OPEN_DOCUMENTS, CONTINUES = 256, 1 << 31

_FULL_POSTINGS, _FULL_DOCUMENTS = 1 << 18, 16_000  # Never merged again, which bounds what erasing one row rewrites.
RUN_POINTER, _RUNS, _HASHES = map(ffi.typeof, ("Run *", "Run[]", "uint64_t[]"))

_DOCUMENT_POINTER = ffi.typeof("Document *")
_serials = count(1)  # by which a search that goes in steps knows the runs that it has done

_TERM = np.dtype([("hash", "u8"), ("end", "u4")])
_MOST_WORDS, _MOST_COUNT = 0xFFFF, 255


def _length_codes() -> Array:
    """A length is exact up to 127, and has five bits above that."""
    lengths = np.arange(_MOST_WORDS + 1)
    shifts = np.frexp(lengths | 128)[1] - 5
    return np.where(lengths < 128, lengths, np.minimum(255, 64 + 16 * shifts + (lengths >> shifts))).astype(np.uint32)


_ONCE = _length_codes() | 1 << 8  # the low half of a posting that counts one word, by its document's length


class Run(Struct, eq=False, gc=False):
    at: int
    documents: int
    postings: int
    terms: int
    serial: int
    swept: int  # it holds none of the first so many rows that the part hid
    proven: bool = False  # only for the inspection
    counted: int = UNCOUNTED
    span: tuple[int, int] | None = None  # its lowest and highest row, once somebody has asked

    def may_hold(self, arena: Arena, ordered_rows: Array) -> bool:
        if self.span is None:
            rows = rows_of(arena, self)
            self.span = int(rows.min()), int(rows.max())
        at = ordered_rows.searchsorted(np.uint32(self.span[0]))
        return bool(at < len(ordered_rows) and ordered_rows[at] <= self.span[1])

    @property
    def tier(self) -> int | None:
        if self.postings >= _FULL_POSTINGS or self.documents >= _FULL_DOCUMENTS:
            return None
        return max(self.postings, self.documents, 64).bit_length() // 2

    @property
    def packed(self) -> bytes:
        return RUN_FORMAT.pack(self.at, self.documents, self.postings, self.terms, self.postings, self.serial)

    def documents_in(self, arena: Arena) -> Array:
        """Each is a tie << 32 | a row."""
        return arena.array(self.at, self.documents, np.uint64)

    def postings_in(self, arena: Arena) -> Array:
        return arena.array(self.at + _size(self.documents, 0, 0), self.postings, np.uint32)

    def terms_in(self, arena: Arena) -> Array:
        return arena.array(self.at + _size(self.documents, self.postings, 0), self.terms, _TERM)


def rows_of(arena: Arena, run: "Run | OpenRun") -> Array:
    return arena.array(run.at, 2 * run.documents, np.uint32)[::2] & CONTINUES - 1


class OpenRun:
    __slots__ = ("at", "documents", "most_documents", "postings", "room", "swept")

    def __init__(self, blocks: Blocks, documents: int, postings: int, swept: int) -> None:
        self.most_documents, self.room, self.swept = documents, postings + -postings % 32, swept
        self.at = blocks.take(_size(documents, self.room, self.room))
        self.documents = self.postings = 0

    def packed(self) -> bytes:
        return RUN_FORMAT.pack(self.at, self.most_documents, self.postings, lib.OPEN, self.room, 0)

    def has_room(self, batch: Batch) -> bool:
        return self.documents + batch.rows <= self.most_documents and self.postings + batch.most_postings <= self.room

    def _postings(self, arena: Arena) -> Array:
        return arena.array(self.at + _size(self.most_documents, 0, 0), self.room, np.uint32)

    def _hashes(self, arena: Arena) -> Array:
        return arena.array(self.at + _size(self.most_documents, self.room, 0), self.room, np.uint64)

    def hash_terms(self, arena: Arena, batch: Batch) -> Array:
        """The first half of appending. Returns how many words each row has."""
        hashes, ends = u64(self._hashes(arena)) + self.postings, np.zeros(batch.rows + 1, np.uint32)
        words = lib.hash_words(batch.words, len(batch.words), arena.seed, hashes, u32(ends) + 1)
        lib.hash_tags(batch.tags, len(batch.tags) // DIGEST_BYTES, arena.seed, hashes + words)
        lengths: Array = ends[1:] - ends[:-1]
        return lengths

    def next_documents(self, arena: Arena) -> Pointer:
        return ffi.cast(_DOCUMENT_POINTER, arena.base + self.at) + self.documents

    def append(self, arena: Arena, batch: Batch, added: Added, lengths: Array) -> None:
        """An item's tags are posted once, for its first row."""
        first, (numbers, words, firsts) = self.documents, added
        self.documents += len(numbers)
        once = np.arange(first << 16, self.documents << 16, 1 << 16, dtype=np.uint32) | _ONCE.take(words)
        postings = np.concatenate([once.repeat(lengths), once[firsts].repeat(batch.tag_counts)])
        self._postings(arena)[self.postings : self.postings + len(postings)] = postings
        self.postings += len(postings)

    def sorted(self, blocks: Blocks) -> Run:
        arena = blocks.arena
        order, hashes = _in_order(self._hashes(arena)[: self.postings])
        postings, ends_term = self._postings(arena).take(order), _differs_from_next(hashes)
        lasts = (ends_term | _differs_from_next(postings)).nonzero()[0]
        more = lasts.astype(np.uint32)  # times that each word comes again in its document
        more[1:] -= more[:-1] + 1
        ends = ends_term.take(lasts).nonzero()[0]
        run = _take(blocks, self.documents, len(lasts), hashes.take(lasts.take(ends)), ends + 1, self.swept)
        run.documents_in(arena)[:] = arena.array(self.at, self.documents, np.uint64)
        np.add(postings.take(lasts), np.minimum(more, _MOST_COUNT - 1) << 8, out=run.postings_in(arena))
        return run


def merge(blocks: Blocks, runs: list[Run]) -> Run:
    arena, terms, postings, documents, start = blocks.arena, [], [], 0, 0
    for run in runs:
        own = run.terms_in(arena)
        terms.append((own["hash"], own["end"] + np.int64(start)))
        postings.append(run.postings_in(arena) + (documents << 16))
        documents, start = documents + run.documents, start + run.postings
    (order, hashes), edges = _in_order(np.concatenate([own[0] for own in terms])), [own[1] for own in terms]
    bounds = 4 * np.concatenate([np.zeros(1, np.int64), *edges])
    sources = bounds.take(order)
    sizes, lasts = bounds[1:].take(order) - sources, _differs_from_next(hashes).nonzero()[0]
    ends = sizes.cumsum()
    merged = _take(blocks, documents, start, hashes.take(lasts), ends.take(lasts) >> 2, min(run.swept for run in runs))
    np.concatenate([run.documents_in(arena) for run in runs], out=merged.documents_in(arena))
    to, source = ffi.from_buffer(merged.postings_in(arena)), ffi.from_buffer(np.concatenate(postings))
    copy_spans(to, ends - sizes, source, sources, sizes)
    return merged


def with_only(blocks: Blocks, old: Run, stays: Array, swept: int) -> Run:
    """A copy with only some of the documents, and only the terms that those hold."""
    arena, kept = blocks.arena, stays.nonzero()[0]
    renumbered, terms = np.full(old.documents, lib.MAX_DOCS, np.uint32), np.empty(old.terms + 1, _TERM)
    renumbered[kept] = np.arange(len(kept))
    run = Run(
        blocks.take(_size(len(kept), old.postings + 1, old.terms)), len(kept), old.postings + 1, 0, old.serial, swept
    )
    run.documents_in(arena)[:], postings = old.documents_in(arena).take(kept), run.postings_in(arena)
    run.terms = lib.filter_postings(
        *(u32(old.postings_in(arena)), ffi.from_buffer(old.terms_in(arena)), old.terms, u32(renumbered)),
        *(u32(postings), ffi.from_buffer(terms), u32(np.empty(old.postings + 1, np.uint32))),
    )
    run.postings = int(terms["end"][run.terms - 1]) if run.terms else 0
    postings[run.postings] = 0
    run.terms_in(arena).view(np.uint32)[:] = terms[: run.terms].view(np.uint32)
    blocks.shrink(run.at, _size(run.documents, run.postings, run.terms))
    return run


def tagged_rows(
    arena: Arena, runs: bytes, tags: bytes, among: Pointer, rows: int, marks: bytearray | None, listed: Pointer
) -> int:
    """Counts the rows that carry any of the tags and are set in `among`, lists some, and copies their bytes to `marks`.

    With no marks, a row counts once for each of its tags.
    """
    some, hashes = ffi.from_buffer(_RUNS, runs), ffi.new(_HASHES, len(tags) // DIGEST_BYTES)
    lib.hash_tags(tags, len(hashes), arena.seed, hashes)
    into = ffi.NULL if marks is None else u8(marks), rows, listed, len(listed)
    return int(lib.tagged_rows(arena.base, some, len(some), hashes, len(hashes), among, *into))


def _in_order(hashes: Array) -> tuple[Array, Array]:
    """A stable sort's order, and its outcome. Sorting values with their places in them is far faster than `argsort`."""
    places = (1 << len(hashes).bit_length()) - 1
    keys = hashes & ~np.uint64(places)
    keys |= np.arange(len(hashes), dtype=np.uint64)
    keys.sort()
    keys &= places
    outcome = hashes.take(order := keys.view(np.int64))
    if np.count_nonzero(outcome[1:] < outcome[:-1]):  # two differ only in the bits that the places took
        outcome = hashes.take(order := order[outcome.argsort(kind="stable")])
    return order, outcome


def _differs_from_next(values: Array) -> Array:
    differs = np.ones(len(values), bool)
    np.not_equal(values[:-1], values[1:], out=differs[:-1])
    return differs


def _size(documents: int, room: int, terms: int) -> int:
    return 8 * documents + 4 * room + 12 * terms


def _take(blocks: Blocks, documents: int, postings: int, hashes: Array, ends: Array, swept: int) -> Run:
    """A run that has only its terms yet."""
    run = Run(blocks.take(_size(documents, postings, len(ends))), documents, postings, len(ends), next(_serials), swept)
    terms = run.terms_in(blocks.arena)
    terms["hash"], terms["end"] = hashes, ends
    return run
