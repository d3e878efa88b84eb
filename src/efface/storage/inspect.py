"""Verification: judges a slice by its files alone, with no help from the shelf's memory or its loading code.

A shallow look checks every slot, the bytes that should be zero, and every artifact's lineage. A deep look also opens
every frame. The work is done inside `disk.run`, in short steps, and changes nothing.
"""

import asyncio
from collections.abc import Callable
from functools import partial
from typing import Any, NamedTuple

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from efface.items import Item, Kind
from efface.lineage.encoding import decode
from efface.storage import layout
from efface.storage.cipher import Cipher
from efface.storage.disk import Disk, is_zero
from efface.storage.errors import Corrupt
from efface.storage.frames import unpack_frame
from efface.storage.layout import SLOT_BYTES, SLOT_FIELDS, Extent, slot_offset

Digests = NDArray[np.uint64]  # two words a row
Rows = NDArray[np.int64]  # ranges as (start, end), or frames as (slot, slot count, offset, length)
Zeros = dict[int, Rows]  # by segment: the ranges between its frames at the last clean look

_FRAMES_A_STEP = 64
_GAPS_A_STEP = 256
_FILTER_BITS = 18
_SHREDDED_WORDS = np.frombuffer(layout.SHREDDED_SLOT, np.uint64)


class _Table(NamedTuple):
    """What is still to be read of a segment whose slots have been judged."""

    segment: int
    path: str
    gaps: Rows
    artifacts: Rows
    others: Rows


class Findings(Struct):
    erased: list[bytes] = []  # keys of items that a tombstone covers, or that were made from one
    leftovers: int = 0  # replaced frames, and slots, bytes or files that belong to no frame
    corrupt: int = 0
    bytes_read: int = 0
    living: list[bytes] = []  # for each file, the concatenated keys of its other unburied items with a body

    @property
    def clean(self) -> bool:
        return not (self.erased or self.leftovers or self.corrupt)


async def inspect(
    disk: Disk,
    folder: str,
    cipher: Cipher,
    tombstones: bytes,
    *,
    deep: bool,
    upto: Extent | None = None,
    bytes_per_s: float | None = None,
    zeros: Zeros | None = None,
) -> Findings:
    """Looks for all that should not be in a slice's folder. To repair it, load a new Shelf and shred.

    The shelf must not be shredded or destroyed meanwhile. It may be put to, if `upto` is its `shredded`: then only what
    lay there at that moment is judged. `bytes_per_s` paces the reading. `zeros` is this function's own memory from one
    look to the next: with it, a shallow look does not reread a range that an earlier one found blank.
    """
    look = await disk.run(partial(_Look, disk, folder, cipher, tombstones, upto))

    async def in_steps(check: Callable[[_Table, Rows], object], table: _Table, rows: Rows, size: int) -> None:
        for at in range(0, len(rows), size):
            before = look.findings.bytes_read
            await disk.run(partial(check, table, rows[at : at + size]))
            if bytes_per_s:
                await asyncio.sleep((look.findings.bytes_read - before) / bytes_per_s)

    tables = [await disk.run(partial(look.check_table, segment, deep)) for segment in look.segments]
    await disk.run(look.check_keys)
    for table in tables:
        gaps = _unread(table.gaps, zeros.get(table.segment)) if zeros and not deep else table.gaps
        await in_steps(look.check_gaps, table, gaps, _GAPS_A_STEP)
        await in_steps(look.check_lineage, table, table.artifacts, _FRAMES_A_STEP)
        await in_steps(look.check_frames, table, table.others, _FRAMES_A_STEP)
    look.findings.erased = list(dict.fromkeys(look.findings.erased))
    if zeros is not None:
        zeros.clear()
        zeros |= {table.segment: table.gaps for table in tables if len(table.gaps) and look.findings.clean}
    return look.findings


def _unread(gaps: Rows, read: Rows | None) -> Rows:
    if read is None:
        return gaps
    nearest = read[np.minimum(np.searchsorted(read[:, 0], gaps[:, 0]), len(read) - 1)]
    unread: Rows = gaps[(nearest != gaps).any(axis=1)]
    return unread


def _used_slots(front: bytes) -> int:
    written = np.frombuffer(front, np.uint64, offset=SLOT_BYTES)[::-1] != 0
    return -(-(len(written) - int(written.argmax())) * 8 // SLOT_BYTES) if written.any() else 0


def _hashes(digests: Digests) -> NDArray[np.uint64]:
    return (digests[:, 0] * np.uint64(0xD6E8FEB86659FD93) + digests[:, 1]) * np.uint64(0x9E3779B97F4A7C15)


class _Tombstones:
    """Exact membership for whole columns of digests, with Python work only for those that are found."""

    def __init__(self, packed: bytes) -> None:
        self._digests = np.frombuffer(packed, "<u8").reshape(-1, 2)
        hashes = _hashes(self._digests)
        self._order = np.argsort(hashes)
        self._hashes = hashes[self._order]
        self._filter = np.zeros(1 << _FILTER_BITS, bool)
        self._filter[(hashes >> 64 - _FILTER_BITS).view(np.int64)] = True

    def rows_of(self, digests: Digests, among: NDArray[np.bool_]) -> list[int]:
        hashes = _hashes(digests)
        rows = np.flatnonzero(self._filter[(hashes >> 64 - _FILTER_BITS).view(np.int64)] & among)
        first, end = (np.searchsorted(self._hashes, hashes[rows], side) for side in ("left", "right"))
        return [
            int(rows[at])
            for at in np.flatnonzero(first < end)
            if (self._digests[self._order[first[at] : end[at]]] == digests[rows[at]]).all(axis=1).any()
        ]


class _Look:
    def __init__(self, disk: Disk, folder: str, cipher: Cipher, tombstones: bytes, upto: Extent | None) -> None:
        self._disk, self._folder, self._cipher, self._upto = disk, folder, cipher, upto
        self._tombstones = _Tombstones(tombstones)
        self._keys: list[Digests] = [np.empty((0, 2), np.uint64)]
        self._numbers: list[NDArray[np.uint64]] = [np.empty(0, np.uint64)]  # of records and sources that may be used
        self._edges = np.empty(0, np.uint64)  # where each run of those numbers starts and ends
        self.segments, strays, _ = layout.sort_names(disk.listdir(folder))
        self.findings = Findings(leftovers=len(strays))
        if upto is not None:
            first_later = upto.serial + (upto.slots > 0)
            later = [serial for serial in map(layout.serial_of, self.segments) if serial >= first_later]
            del self.segments[len(self.segments) - len(later) :]
            # A shelf numbers its files without gaps, so any other later file is not its own.
            self.findings.leftovers += sum(serial != wanted for wanted, serial in enumerate(later, first_later))

    def check_table(self, segment: int, deep: bool) -> _Table:
        found, path = self.findings, f"{self._folder}/{layout.segment_name(segment)}"
        start = slot_offset(layout.capacity_of(segment))
        upto = self._upto if self._upto and self._upto.serial == layout.serial_of(segment) else None
        size = self._disk.size(path)  # before the table: a put writes slots first, so they cover this much
        front = self._disk.read(path, 0, start).ljust(start, b"\0")
        found.bytes_read += start
        synced = self._synced_slots(path, front)
        words = np.frombuffer(front, np.uint64, offset=SLOT_BYTES).reshape(-1, SLOT_BYTES // 8)
        slots = np.frombuffer(front, SLOT_FIELDS, offset=SLOT_BYTES)
        if upto:
            claimed = int((slots["offset"].astype(np.int64) + slots["length"]).max())
            found.leftovers += size > max(claimed, upto.end)
            self._check_later_slots(path, front, slot_offset(upto.slots))
            used, size = upto.slots, min(size, upto.end)
        else:
            used = max(min(synced, len(slots)), _used_slots(front))
        words, slots = words[:used], slots[:used]

        sound = layout.sound_slots(front[SLOT_BYTES : slot_offset(used)])
        found.corrupt += int(used - sound.sum())
        kinds = slots["kind"]
        rows = np.flatnonzero(sound & (kinds < layout.MORE_SUBJECTS))
        counts = 1 + slots["subjects"][rows] // 2
        more = sound & (kinds == layout.MORE_SUBJECTS)
        found.leftovers += abs(int(more.sum()) - int((counts - 1).sum()))
        found.leftovers += int((words[sound & (kinds == layout.SHREDDED)] != _SHREDDED_WORDS).any(axis=1).sum())

        offsets = slots["offset"][rows].astype(np.int64)
        lengths = slots["length"][rows]
        gap_starts, gap_ends = np.append(start, offsets + lengths), np.append(offsets, max(size, start))
        found.corrupt += int((gap_starts > gap_ends).sum())
        gaps = np.column_stack([gap_starts, np.minimum(gap_ends, size)])

        self._check_heads(slots, words, rows, more)
        frames, inside = np.column_stack([rows, counts, offsets, lengths]), offsets + lengths <= size
        is_artifact = (kinds[rows] == Kind.ARTIFACT) & (slots["flags"][rows] & layout.HAS_BODY != 0)
        others = frames[inside & ~is_artifact & deep]
        return _Table(segment, path, gaps[gaps[:, 0] < gaps[:, 1]], frames[inside & is_artifact], others)

    def _synced_slots(self, path: str, front: bytes) -> int:
        synced = layout.unpack_header(front[:SLOT_BYTES], self._cipher, path)
        if synced is None:  # a read can overlap the write that follows each sync
            synced = layout.unpack_header(self._disk.read(path, 0, SLOT_BYTES), self._cipher, path)
        self.findings.corrupt += synced is None
        return synced or 0

    def _check_later_slots(self, path: str, front: bytes, start: int) -> None:
        """What follows the judged slots must be new slots and then zeros, unless it is being written right now."""
        later = front[start : slot_offset(_used_slots(front))]
        if not layout.is_sound(later):
            self.findings.corrupt += later == self._disk.read(path, start, len(later))

    def _check_heads(
        self, slots: NDArray[Any], words: NDArray[np.uint64], rows: NDArray[np.intp], more: NDArray[np.bool_]
    ) -> None:
        flags, keys = slots["flags"], words[:, :2]
        exposed = np.zeros(len(slots), bool)
        exposed[rows] = True
        exposed &= (flags & layout.BURIED == 0) | (flags & layout.HAS_BODY != 0)
        usable = (
            exposed & (flags & layout.BURIED == 0) & (slots["kind"] <= Kind.SOURCE) & (slots["kind"] != Kind.ARTIFACT)
        )
        # A slot of further subjects has one where a head has its key, so the two are searched alike.
        named = exposed | more
        hits = self._tombstones.rows_of(keys, named) + self._tombstones.rows_of(words[:, 2:4], named)
        living = exposed & (flags == layout.HAS_BODY)
        for owner in (np.searchsorted(rows, hits, "right") - 1).tolist():
            if owner >= 0 and exposed[row := rows[owner]]:
                usable[row] = living[row] = False
                self.findings.erased.append(keys[row].tobytes())
        self._keys.append(keys.take(rows, axis=0))
        self.findings.living.append(self._keys[-1].compress(living[rows], axis=0).tobytes())
        self._numbers.append(slots["number"][usable])

    def check_gaps(self, table: _Table, gaps: Rows) -> None:
        for start, end in gaps.tolist():
            self.findings.leftovers += not is_zero(self._disk, table.path, start, end)
            self.findings.bytes_read += end - start

    def check_keys(self) -> None:
        """Counts frames that should be gone or are missing, and prepares for `check_lineage`."""
        keys = np.concatenate(self._keys)
        hashes = _hashes(keys)
        ordered = np.sort(hashes)
        repeated = ordered[1:][ordered[1:] == ordered[:-1]]
        suspects = keys[np.isin(hashes, repeated)] if len(repeated) else keys[:0]
        replaced = len(suspects) - len({row.tobytes() for row in suspects})
        surplus = len(keys) - replaced - self._upto.items if self._upto else 0
        self.findings.leftovers += replaced + max(surplus, 0)
        if not self.findings.corrupt:
            self.findings.corrupt = max(-surplus, 0)  # whole files or slots have vanished
        numbers = np.sort(np.concatenate(self._numbers), kind="stable")  # quick on numbers nearly in order
        if len(numbers):
            jumps = np.flatnonzero(np.diff(numbers) > 1)
            firsts, lasts = numbers[np.append(0, jumps + 1)], numbers[np.append(jumps, -1)]
            self._edges = np.column_stack([firsts, lasts + 1]).ravel()

    def check_frames(self, table: _Table, frames: Rows) -> list[Item]:
        items, read = [], partial(self._disk.read, table.path)
        for slot, count, offset, length in frames.tolist():
            self.findings.bytes_read += length
            try:
                slots = read(slot_offset(slot), count * SLOT_BYTES)
                items.append(unpack_frame(slots, read(offset, length), self._cipher, table.segment)[0])
            except Corrupt:
                self.findings.corrupt += 1
        return items

    def check_lineage(self, table: _Table, artifacts: Rows) -> None:
        for item in self.check_frames(table, artifacts):
            # One that waits for a rebuild has a body, to name its parents, but no content.
            if item.body and item.body.chunks and not self._may_be_used(item.head.sources):
                self.findings.erased.append(item.head.key)

    def _may_be_used(self, sources: bytes) -> bool:
        try:
            numbers = decode(sources)
        except ValueError:
            return False  # lineage that cannot be read may hide anything
        # An odd number of edges lie at or below a number that is inside a run.
        return int(np.count_nonzero(self._edges.searchsorted(numbers, "right") & 1)) == len(numbers)
