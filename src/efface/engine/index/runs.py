"""A run is an inverted index over some rows, which it numbers from 0 as its documents. Only hashes of words are kept.

New rows are appended to an open run, whose words are not yet sorted. In any other, only the bits that say which
documents are hidden ever change. Tags are terms too. native/runs.h has the layout.
"""

import struct
from functools import partial
from itertools import accumulate

import numpy as np
from msgspec import Struct

from efface.base.digests import DIGEST_BYTES
from efface.engine.index.arena import Arena
from efface.engine.index.batch import Batch, SortedWords
from efface.engine.index.heap import Blocks
from efface.engine.index.kernel import Array, Pointer, ffi, lib, u32, u64
from efface.engine.index.rows import MOST_ROWS, Rows
from efface.engine.index.terms import END_OF_CHUNK
from efface.engine.index.values import OPEN_ENTRY, Values, open_entry, rewrite_values

RUN_FORMAT, RUN_POINTER = struct.Struct("2Q8I"), ffi.typeof("Run *")
_TERM_BYTES = 12
_SPARE_SHARE = 16  # A merge may add one part in so many, for columns that are larger than their postings.
_POSTINGS_A_VALUE = 16  # in the time that rewriting takes

described = partial(ffi.from_buffer, RUN_POINTER)


class Run(Struct, eq=False, gc=False):
    at: int
    documents: int
    postings: int  # the room that they take, with the columns, in postings
    terms: int
    values: Values
    words: int  # room enough for its terms, whichever of them have columns
    effort: int  # of rewriting it, in postings
    proven: bool = False  # only for the inspection

    @property
    def most_documents(self) -> int:
        return self.documents

    def packed(self) -> bytes:
        counts = self.documents, self.documents, self.postings, self.terms, self.postings
        return RUN_FORMAT.pack(self.at, *self.values, *counts)


class Scratch:
    """What the slices of a writer share, on its loop. Most of it is never touched."""

    def __init__(self) -> None:
        self.rows = u32(np.empty(MOST_ROWS, np.uint32))
        self.work = ffi.new("Work *")


class OpenRun:
    __slots__ = ("at", "documents", "most_documents", "most_values", "postings", "room", "values", "values_at")

    def __init__(self, blocks: Blocks, documents: int, postings: int, values: int) -> None:
        self.most_documents, self.room, self.most_values = documents, postings + -postings % 32, values
        size = _size(documents, self.room, 8 * self.room)
        self.at = blocks.take(size + values * OPEN_ENTRY.itemsize)
        self.values_at = self.at + size
        self.documents = self.postings = self.values = 0

    def packed(self) -> bytes:
        counts = self.most_documents, self.documents, self.postings, lib.OPEN, self.room
        return RUN_FORMAT.pack(self.at, self.values_at, self.values, 0, lib.VALUE_BYTES, *counts)

    def has_room(self, batch: Batch) -> bool:
        return (
            self.documents + batch.rows <= self.most_documents
            and self.postings + batch.most_postings <= self.room
            and self.values + len(batch.values) <= self.most_values
        )

    def append(
        self, arena: Arena, run: Pointer, batch: Batch, rows: Rows, numbers: Pointer, homes: Pointer, place: int
    ) -> None:
        """`run` points to a copy of `packed`, which is brought up to date last."""
        if batch.values:
            entries = b"".join(map(open_entry, batch.values, map(self.documents.__add__, batch.value_rows)))
            start = self.values_at + self.values * OPEN_ENTRY.itemsize
            arena.bytes[start : start + len(entries)] = entries
            run.values = self.values = self.values + len(batch.values)
        words = batch.words, batch.tags, batch.tag_counts, arena.seed
        lib.append_words(arena.base, run, *words, rows.pointer, numbers, batch.rows, homes, place)
        self.documents, self.postings = run.filled, run.postings

    def sorted(self, blocks: Blocks, ready: SortedWords | None = None) -> Run:
        """`ready` may have all its words, and no others."""
        arena, value_bytes = blocks.arena, self.values * (OPEN_ENTRY.itemsize + 2)
        open_ = described(bytearray(self.packed()))
        if ready:
            run = _begin(blocks, self.documents, ready.postings, ready.terms, value_bytes)
            run.room = open_.postings = 0
            lib.pack_run(arena.base, run, open_, ffi.NULL)  # only the documents
            arena.array(run.at + _size(self.documents, 0, 0), len(ready.packed), np.uint8)[:] = ready.packed
            run.postings, run.room, run.terms = ready.postings, ready.postings, ready.terms
        else:
            run = _begin(blocks, self.documents, self.postings, self.postings, value_bytes)
            _sort(arena.base, open_, run)
        unsorted = Values(self.values_at, self.values, 0, lib.VALUE_BYTES)
        values = rewrite_values(arena, _end(run), [(unsorted, 0)], None)
        return _finish(blocks, run, values, self.postings)


def sort_aside(words: bytes, tags: bytes, chunks: int, seed: int) -> SortedWords:
    """Of one item, as its batch has them. It touches no arena, so any thread may do it at any time."""
    letters = np.frombuffer(words, np.uint8)
    if np.count_nonzero(letters == END_OF_CHUNK) != chunks:  # The kernel trusts this.
        raise ValueError("an index frame was not made from its item")
    room = len(words) - int(np.count_nonzero(letters)) + len(tags) // DIGEST_BYTES
    room += -room % 32
    sizes = _size(chunks, room, 8 * room), _size(chunks, room, _term_bytes(room))
    base = ffi.from_buffer(memory := np.zeros(sum(sizes), np.uint8))
    open_ = ffi.new(RUN_POINTER, {"documents": chunks, "terms": lib.OPEN, "room": room})
    run = ffi.new(RUN_POINTER, {"at": sizes[0], "documents": chunks, "filled": chunks, "room": room})
    rows, numbers = ffi.new("Row[]", [{"chunk": int(chunk > 0)} for chunk in range(chunks)]), list(range(chunks))
    homes = ffi.new("uint32_t[]", chunks)
    lib.append_words(base, open_, words, tags, [len(tags) // DIGEST_BYTES], seed, rows, numbers, chunks, homes, 0)
    _sort(base, open_, run)
    memory[: run.at] = 0
    return SortedWords(words, tags, run.postings, run.terms, memory[run.at + _size(chunks, 0, 0) : _end(run)])


def _sort(base: Pointer, open_: Pointer, run: Pointer) -> None:
    hashes = ffi.buffer(base + open_.at + _size(open_.documents, open_.room, 0), 8 * open_.postings)
    order = np.frombuffer(hashes, np.uint64) & 0xFFFFFFFF << 32
    order |= np.arange(open_.postings, dtype=np.uint64)
    order.sort()
    lib.pack_run(base, run, open_, u64(order))
    order.fill(0)


def hidden_in(arena: Arena, run: Run | OpenRun) -> bytes:
    """A bit for each document, as they are now."""
    return bytes(arena.bytes[run.at : run.at + 8 * blocks_of(run.documents)])


def as_flags(bits: bytes, documents: int) -> Array:
    return np.unpackbits(np.frombuffer(bits, np.uint8), count=documents, bitorder="little").view(bool)


def rows_of(arena: Arena, run: Run | OpenRun) -> Array:
    return arena.array(run.at + 16 * blocks_of(run.most_documents), run.documents, np.uint32)


def rewrite(blocks: Blocks, olds: list[Run], gone: list[bytes], is_large_part: bool) -> Run:
    """One run without the documents whose bits are set, and with only the terms and values that the others hold."""
    spare = sum([old.postings for old in olds]) // _SPARE_SHARE if is_large_part and len(olds) > 1 else 0
    arena, words = blocks.arena, sum([old.words for old in olds]) + spare
    stays = ~np.concatenate([as_flags(bits, old.documents) for old, bits in zip(olds, gone, strict=True)])
    documents = int(np.count_nonzero(stays))
    # A term is written out before it is known whether a column would be smaller, or the other way round.
    room = (words if len(olds) > 1 else olds[0].postings + lib.COLUMN_SAVING * _most_columns(olds[0])) + documents + 16
    widest = max([old.values.width for old in olds])
    value_bytes = sum([old.values.distinct * (widest + 6) + 2 * old.values.holders for old in olds])
    run = _begin(blocks, documents, room, sum([old.terms for old in olds]), value_bytes)
    packed = described(b"".join([old.packed() for old in olds]))
    lib.rewrite_runs(arena.base, run, packed, len(olds), u64(b"".join(gone)), spare)
    firsts = accumulate([old.documents for old in olds], initial=0)
    values = rewrite_values(arena, _end(run), list(zip([old.values for old in olds], firsts, strict=False)), stays)
    return _finish(blocks, run, values, min(words, 17 * run.postings))


def blocks_of(documents: int) -> int:
    return (documents + 63) // 64


def _most_columns(run: Run) -> int:
    return min(run.terms, run.postings // (4 * blocks_of(run.documents)))


def _size(documents: int, room: int, term_bytes: int) -> int:
    return 16 * blocks_of(documents) + (6 * documents + 7) // 8 * 8 + 4 * room + term_bytes


def _term_bytes(terms: int) -> int:
    return int(_TERM_BYTES * terms + 4 * (terms // lib.BUCKET_TERMS + 2))


def _begin(blocks: Blocks, documents: int, room: int, most_terms: int, value_bytes: int) -> Pointer:
    at = blocks.take(_size(documents, room, _term_bytes(most_terms)) + value_bytes)
    return ffi.new(RUN_POINTER, {"at": at, "documents": documents, "filled": documents, "room": room})


def _end(run: Pointer) -> int:
    return int(run.at + _size(run.documents, run.postings, _term_bytes(run.terms)))


def _finish(blocks: Blocks, run: Pointer, values: Values, words: int) -> Run:
    blocks.shrink(run.at, _end(run) - run.at + values.size)
    effort = run.postings + values.holders + _POSTINGS_A_VALUE * values.distinct
    return Run(run.at, run.documents, run.postings, run.terms, values, words, effort)
