"""A run is an immutable inverted index over some rows, which it numbers from 0 as its documents.

New rows are appended to an open run, whose words are not yet sorted. When that is full it becomes a run, and four of a
size are merged. Filters are terms too.
"""

import struct
from functools import partial

import numpy as np
from msgspec import Struct

from efface.base.digests import DIGEST_BYTES
from efface.engine.index.arena import Arena
from efface.engine.index.batch import Batch
from efface.engine.index.heap import Blocks
from efface.engine.index.kernel import Pointer, ffi, lib, u8, u32, u64
from efface.engine.index.rows import MOST_ROWS, Rows

RUNS_A_MERGE = 4
RUN_FORMAT = struct.Struct("Q4I")  # Run in native/api.h

_FULL_POSTINGS, _FULL_DOCUMENTS = 1 << 18, 16_000  # Never merged again, which bounds what erasing one row rewrites.
RUN_POINTER, _RUNS = ffi.typeof("Run *"), ffi.typeof("Run[]")

described = partial(ffi.from_buffer, RUN_POINTER)


class Run(Struct, eq=False, gc=False):
    at: int
    documents: int
    postings: int
    terms: int
    room: int
    swept: int  # it holds none of the first so many rows that the part hid
    packed: bytes
    proven: bool = False  # only for the inspection

    @property
    def tier(self) -> int | None:
        if self.postings >= _FULL_POSTINGS or self.documents >= _FULL_DOCUMENTS:
            return None
        return max(self.postings, self.documents, 64).bit_length() // 2


class Scratch:
    """What the slices of a writer share, on its loop. Most of it is never touched."""

    def __init__(self) -> None:
        self.rows = u32(np.empty(MOST_ROWS, np.uint32))
        self.work = ffi.new("Work *")


class OpenRun:
    __slots__ = ("at", "documents", "most_documents", "postings", "room", "swept")

    def __init__(self, blocks: Blocks, documents: int, postings: int, swept: int) -> None:
        self.most_documents, self.room, self.swept = documents, postings + -postings % 32, swept
        self.at = blocks.take(_size(documents, self.room, self.room))
        self.documents = self.postings = 0

    def packed(self) -> bytes:
        return RUN_FORMAT.pack(self.at, self.most_documents, self.postings, lib.OPEN, self.room)

    def has_room(self, batch: Batch) -> bool:
        return self.documents + batch.rows <= self.most_documents and self.postings + batch.most_postings <= self.room

    def append(self, arena: Arena, run: Pointer, batch: Batch, rows: Rows, numbers: Pointer) -> None:
        """`run` points to a copy of `packed`, which is brought up to date last."""
        words = batch.words, batch.tags, batch.tag_counts, arena.seed
        lib.append_words(arena.base, run, self.documents, *words, rows.pointer, numbers, batch.rows)
        self.documents, self.postings = self.documents + batch.rows, run.postings

    def sorted(self, blocks: Blocks) -> Run:
        hashes = blocks.arena.array(self.at + _size(self.most_documents, self.room, 0), self.postings, np.uint64)
        order = hashes & 0xFFFFFFFF << 32
        order |= np.arange(self.postings, dtype=np.uint64)
        order.sort()
        run = _begin(blocks, self.documents, self.postings, self.postings)
        lib.pack_run(blocks.arena.base, run, described(self.packed()), u64(order))
        order.fill(0)
        return _finish(blocks, run, self.swept)


def merge(blocks: Blocks, runs: list[Run]) -> Run:
    documents, postings, terms, swept, packed = zip(
        *[(run.documents, run.postings, run.terms, run.swept, run.packed) for run in runs], strict=True
    )
    run = _begin(blocks, sum(documents), sum(postings), sum(terms))
    lib.merge_runs(blocks.arena.base, run, described(b"".join(packed)))
    return _finish(blocks, run, min(swept))


def without_dead(blocks: Blocks, old: Run, live: Pointer, swept: int) -> Run:
    """A copy with only the live documents, and only the terms that those hold."""
    run = _begin(blocks, old.documents + 1, old.postings, old.terms + 1)
    scratch = np.empty(old.documents + old.postings + 1, np.uint32)
    lib.filter_run(blocks.arena.base, run, described(old.packed), live, u32(scratch))
    return _finish(blocks, run, swept)


def mark_tagged(arena: Arena, runs: bytes, tags: bytes, among: Pointer, marks: bytearray, listed: Pointer) -> int:
    """Copies the byte in `among` of each row that carries any of the tags. Counts the new marks, and lists some."""
    some, asked = ffi.from_buffer(_RUNS, runs), (tags, len(tags) // DIGEST_BYTES, arena.seed)
    return int(lib.tagged_rows(arena.base, some, len(some), *asked, among, u8(marks), len(marks), listed, len(listed)))


def _size(documents: int, room: int, terms: int) -> int:
    return 8 * documents + 4 * room + 12 * terms


def _begin(blocks: Blocks, documents: int, room: int, most_terms: int) -> Pointer:
    return ffi.new(RUN_POINTER, (blocks.take(_size(documents, room, most_terms)), documents, 0, 0, room))


def _finish(blocks: Blocks, run: Pointer, swept: int) -> Run:
    packed = ffi.buffer(run)[:]
    at, documents, postings, terms, room = RUN_FORMAT.unpack(packed)
    blocks.shrink(at, _size(documents, room, terms))
    return Run(at, documents, postings, terms, room, swept, packed)
