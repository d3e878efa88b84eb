"""Takes out of a part's codes the direction that all its vectors share, so that two bits tell them apart.

Many models put every text in one narrow cone. Its axis is estimated from a few rows, the anchors. Every code of the
part then depends on those, so the purge that removes one makes a new axis, and all codes again from their vectors. The
anchors are few and drawn at random, so that costs as much as coding ANCHORS rows for each row that is removed. Nothing
on disk depends on an axis. See journal/alike-vectors.md.
"""

from collections.abc import Callable
from typing import NamedTuple

import numpy as np

from efface.engine.index.arena import LINE
from efface.engine.index.heap import Blocks
from efface.engine.index.kernel import SIGNS, Array, Pointer, ffi, lib, u32, u64
from efface.engine.index.lanes import Code, Loose, lanes_at, masks_of, padded, rows_in
from efface.engine.index.lists import Centroids, Layout, Lists
from efface.engine.index.payloads import LOCATOR_BYTES, ON_DISK
from efface.engine.index.rows import Rows
from efface.engine.storage.errors import Corrupt

ANCHORS = 12
_LEAST_ALIKE = 0.4  # the mean cosine of two rows, from which an axis gains more than it costs
_ROWS_A_CALL, _BLOCKS_A_CALL = 128, 4096
_FLOATS, _ROWS = ffi.typeof("float[]"), ffi.typeof("Row[]")

ReadVectors = Callable[[list[int]], list[bytes | None]]  # by locator. None for one that cannot be read


class Anchor(NamedTuple):
    row: int
    key: bytes
    locator: int  # with the key, tells it from a later row of that number


class Recoder:
    """Of one part. It may run on a thread, while no payload is moved or dropped."""

    def __init__(self, blocks: Blocks, rows: Rows, read: ReadVectors) -> None:
        self._blocks, self._rows, self._read = blocks, rows, read

    def anchor(self, number: int) -> Anchor:
        key, place, *_ = self._rows.table[number].item()
        if place >= ON_DISK or not place:
            return Anchor(number, key, place % ON_DISK)
        at = (place >> lib.HIT_BITS) - LOCATOR_BYTES
        return Anchor(number, key, int(self._blocks.arena.array(at, 1, np.uint64)[0]))

    def choose(self, code: Code) -> tuple[Code, list[Anchor]]:
        """The code with a new axis. One that has none gets one only if the vectors are alike."""
        rows = self._rows
        rng, table = np.random.default_rng(rows.hides + rows.taken), rows.table
        for drawn in 8 * ANCHORS, len(table):
            numbers = rng.choice(len(table), min(drawn, len(table)), replace=False)
            numbers = numbers[(rows.live[numbers] != 0) & (table["chunk"][numbers] >= lib.HAS_VECTOR)][:ANCHORS]
            if len(numbers) == ANCHORS:
                break
        count, total = len(numbers), self._turned(numbers, code.dim).sum(axis=0)
        squares = float(np.square(total).sum())
        if not code.axis and squares - count <= _LEAST_ALIKE * count * max(1, count - 1):
            return code, []
        axis = total / np.float32(max(squares, 1e-12) ** 0.5)
        return code._replace(axis=self._blocks.store(axis.tobytes())), list(map(self.anchor, numbers.tolist()))

    def _turned(self, numbers: Array, dim: int) -> Array:
        rows, turned = self._rows.table.take(numbers), np.empty((len(numbers), padded(dim)), np.float32)
        on_disk, vectors = rows["place"] >= ON_DISK, []
        locators = (rows["place"][on_disk] - ON_DISK).tolist()
        for number, vector in zip(numbers[on_disk], self._read(locators), strict=True) if locators else ():
            if vector is None and self._rows.live[number]:
                raise Corrupt("a block fails its checksum")
            vectors.append(vector if vector and len(vector) == 4 * dim else bytes(4 * dim))
        given = ffi.from_buffer(_ROWS, rows), len(rows), b"".join(vectors), dim, SIGNS
        lib.turn_rows(self._blocks.arena.base, *given, ffi.from_buffer(_FLOATS, turned))
        return turned

    def encode_new(self, code: Code, loose: Loose, numbers: Pointer, vectors: list[bytes]) -> None:
        """Into the next lanes. `vectors` has those of all the rows that have one, or none if no row is on disk."""
        if vectors and set(map(len, vectors)) != {4 * code.dim}:  # The kernel trusts this.
            raise ValueError("every vector of a slice must have the same size")
        rows, lanes = (self._rows.pointer, numbers, len(numbers)), (u64(loose.lanes), loose.count)
        lib.encode_new_across(self._blocks.arena.base, *rows, b"".join(vectors), SIGNS, *lanes, *code)

    def encode(self, code: Code, tags: Array, numbers: Array) -> None:
        """Into the lanes whose tags lie there."""
        for first in range(0, len(numbers), _ROWS_A_CALL):
            some = slice(first, first + _ROWS_A_CALL)
            turned = self._turned(numbers[some], code.dim)
            lanes = u64(tags[some]), u32(numbers[some]), len(turned)
            lib.encode_across(self._blocks.arena.base, *lanes, ffi.from_buffer(_FLOATS, turned), *code)

    def lists(self, code: Code, old: Lists) -> Lists:
        """An unpublished copy in the new code, with every row in the same place."""
        blocks, (starts, before) = self._blocks, old.layout
        lanes = lanes_at(slab := blocks.take(len(before) * code.lines * LINE), len(before), code.lines)
        masks_of(lanes)[:] = masks_of(before)
        by_row = np.zeros(self._rows.high_water, np.uint64)  # in that order, memory and files are read from end to end
        for first in range(0, len(lanes), _BLOCKS_A_CALL):
            tags, numbers, places = rows_in(blocks.arena, before[first : first + _BLOCKS_A_CALL])
            by_row[numbers] = (lanes[first + places] >> 16) + tags % LINE
        numbers = np.flatnonzero(by_row).astype(np.uint32)
        self.encode(code, by_row[numbers], numbers)
        new = Lists(blocks, Centroids(blocks, code, old.centroids.count))
        new.adopt(Layout(starts, lanes), old.sizes, slab)
        return new

    def loose(self, code: Code, old: Loose) -> Loose:
        _, numbers, _ = rows_in(self._blocks.arena, np.array(old.lanes[: old.blocks], np.uint64))
        (new := Loose()).grow(self._blocks, len(numbers), code.lines)
        self.encode(code, new.next_tags(len(numbers)), numbers)
        new.count = len(numbers)
        return new
