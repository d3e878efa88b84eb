"""Verification: judges a slice by its files alone, with no help from the segment store's memory or its loading code.

A full scan checks every slot, the bytes that should be zero, and every artifact's lineage; an audit scan also opens
every frame. An incremental scan goes on from the notes of the last clean one, and can only say "clean": on any doubt a
full scan decides. The work changes nothing. It is done inside `disk.run`, in one call unless the slice is large.
"""

import asyncio
from collections.abc import Callable, Iterator
from functools import partial
from itertools import accumulate
from typing import Any, NamedTuple

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from efface.base.disk import Disk, is_zero
from efface.base.items import Item, Kind
from efface.engine.heads import KEY
from efface.engine.lineage.encoding import Numbers, decode
from efface.engine.storage import layout, sieves
from efface.engine.storage.cipher import Cipher
from efface.engine.storage.errors import Corrupt
from efface.engine.storage.index_frames import IndexRegion
from efface.engine.storage.layout import SLOT_BYTES, SLOT_FIELDS, Extent, slot_offset
from efface.engine.storage.notes import FRAMES_A_STEP, Known, Noted, Notes, Rows, has_content, read_frame
from efface.engine.storage.sieves import Digests, Runs, ShortHashes

# Work is counted in the bytes of a slot table that take as long to judge.
_CALL_BYTES, _AUDIT_CALL_BYTES = 2 << 20, 256 << 10
_A_TABLE_BYTES, _A_FRAME_BYTES, _A_GAP_BYTES = 64 << 10, 4 << 10, 512
_SHREDDED_WORDS = np.frombuffer(layout.SHREDDED_SLOT, np.uint64)


class _Table(NamedTuple):
    """What is still to be read of a segment whose slots have been judged."""

    segment: int
    gaps: Rows
    artifacts: Rows
    others: Rows


class Findings(Struct):
    erased: list[bytes] = []  # keys of items that a tombstone covers, or that were made from one
    leftovers: int = 0  # replaced frames, and slots, bytes or files that belong to no frame
    corrupt: int = 0
    bytes_read: int = 0
    full: bool = True  # otherwise `living` and `dead` are of the files that have changed since the last clean scan
    living: list[bytes] = []  # for each file, the concatenated keys of its unpurged records and artifacts with a body
    dead: list[bytes] = []  # and those of its other items
    named: list[bytes] = []  # in an audit scan, for each file: the keys and subjects of the items that are not stubs

    @property
    def clean(self) -> bool:
        return not (self.erased or self.leftovers or self.corrupt)


async def inspect(
    disk: Disk,
    folder: str,
    cipher: Cipher,
    tombstones: bytes,
    *,
    audit: bool,
    upto: Extent | None = None,
    bytes_per_s: float | None = None,
    notes: Notes | None = None,
) -> Findings:
    """Looks for all that should not be in a slice's folder. To repair it, load a new SegmentStore and shred.

    The store must not be shredded or destroyed meanwhile. It may be put to, given the extent `upto`: then what
    lay there at that moment must be clean, and later slots must name no tombstone. `bytes_per_s` paces the reading.
    With the store's `notes`, a scan that is not
    an audit reads only the files that have changed or may name a tombstone, and only the new frames and gaps in those.
    """

    async def scan_from(known: Known) -> "_Scan":
        scan = _Scan(disk, folder, cipher, upto, known)
        steps, is_done = scan.steps(tombstones, audit), False
        while not is_done:
            before = scan.findings.bytes_read
            is_done = await disk.run(partial(_take_steps, steps, _AUDIT_CALL_BYTES if bytes_per_s else _CALL_BYTES))
            if bytes_per_s:
                await asyncio.sleep((scan.findings.bytes_read - before) / bytes_per_s)
        return scan

    known = notes.take() if notes else None
    scan = await scan_from(known if known and not audit else Known())
    if not scan.findings.full and not scan.findings.clean:
        wasted_bytes, scan = scan.findings.bytes_read, await scan_from(Known())
        scan.findings.bytes_read += wasted_bytes
    if notes and scan.findings.clean:
        notes.known = scan.known
    return scan.findings


def _take_steps(steps: Iterator[int], most_bytes: int) -> bool:
    """Says whether none is left."""
    return all(done < most_bytes for done in accumulate(steps))


def _unread(rows: Rows, read: Rows) -> Rows:
    """Both are in the order of their first column."""
    if not len(read):
        return rows
    unread: Rows = rows[(read.take(read[:, 0].searchsorted(rows[:, 0]), axis=0, mode="clip") != rows).any(axis=1)]
    return unread


def _used_slots(front: bytes) -> int:
    written = np.frombuffer(front, np.uint64, offset=SLOT_BYTES)[::-1] != 0
    return -(-(len(written) - int(written.argmax())) * 8 // SLOT_BYTES) if written.any() else 0


def _owners(slots: NDArray[Any], sound: NDArray[np.bool_]) -> NDArray[np.intp]:
    """For each slot, the last at or before it that begins an item, or -1."""
    return np.maximum.accumulate(np.where(sound & (slots["kind"] < layout.INDEX_FRAME), np.arange(len(slots)), -1))


def _exposed(slots: NDArray[Any], sound: NDArray[np.bool_]) -> NDArray[np.bool_]:
    """The slots, of further subjects too, of the items that are more than a stub."""
    owners = _owners(slots, sound)
    is_stub = slots["flags"][owners] & (layout.PURGED | layout.HAS_BODY) == layout.PURGED
    exposed: NDArray[np.bool_] = sound & layout.has_digests(slots["kind"]) & (owners >= 0) & ~is_stub
    return exposed


class _Scan:
    def __init__(self, disk: Disk, folder: str, cipher: Cipher, upto: Extent | None, known: Known) -> None:
        self._disk, self._folder, self._cipher, self._upto = disk, folder, cipher, upto
        self._keys: list[Digests] = [np.empty((0, 2), np.uint64)]  # of the tables that were read
        self._new_short_hashes: list[ShortHashes] = [
            np.empty(0, np.uint32)
        ]  # of those keys that the notes do not have there
        self._usable: Runs = sieves.joined([])
        self._segments: list[int] = []
        self._later: list[int] = []
        self._before, self.known = known.segments, Known(uses=known.uses)
        self.findings = Findings(full=not known.segments)

    def _list_segments(self) -> None:
        self._segments, strays, _ = layout.sort_names(self._disk.listdir(self._folder))
        self.findings.leftovers += len(strays)
        if (upto := self._upto) is not None:
            first_later = upto.serial + (upto.slots > 0)
            later = [serial for serial in map(layout.serial_of, self._segments) if serial >= first_later]
            first = len(self._segments) - len(later)
            self._segments, self._later = self._segments[:first], self._segments[first:]
            # A segment store numbers its files without gaps, so any other later file is not its own.
            self.findings.leftovers += sum(serial != wanted for wanted, serial in enumerate(later, first_later))

    def steps(self, tombstones: bytes, audit: bool) -> Iterator[int]:
        """All of the scan. It yields the work of each step."""
        found, tables = self.findings, list[_Table]()

        def in_steps(check: Callable[[int, Rows], object], segment: int, rows: Rows, each_bytes: int) -> Iterator[int]:
            size = FRAMES_A_STEP * _A_FRAME_BYTES // each_bytes
            for at in range(0, len(rows), size):
                before = found.bytes_read
                check(segment, some := rows[at : at + size])
                yield len(some) * each_bytes + (found.bytes_read - before) // 8

        self._tombstones = sieves.Tombstones(tombstones)
        self._list_segments()
        for choose in self._changed, self._suspected:
            for segment in choose():
                tables.append(self._check_table(segment, audit))
                yield _A_TABLE_BYTES + layout.capacity_of(segment) * SLOT_BYTES
        for segment in self._later:
            self._check_later_segment(segment)
            yield _A_TABLE_BYTES + layout.capacity_of(segment) * SLOT_BYTES
        self._check_keys()
        for table in tables:
            yield from in_steps(self._check_gaps, table.segment, table.gaps, _A_GAP_BYTES)
            yield from in_steps(self._check_lineage, table.segment, table.artifacts, _A_FRAME_BYTES)
            yield from in_steps(self._check_frames, table.segment, table.others, _A_FRAME_BYTES)
        if not found.full:
            found.leftovers += self.known.uses.any_outside(self._usable)
        found.erased = list(dict.fromkeys(found.erased))

    def _path(self, segment: int) -> str:
        return f"{self._folder}/{layout.segment_name(segment)}"

    def _changed(self) -> list[int]:
        """The segments that are new or were expected to change. Any other change is a doubt."""
        for segment in self._segments:
            if (noted := self._before.get(segment)) and noted.file_version is not None:
                self.findings.leftovers += noted.file_version != self._disk.file_version(self._path(segment))
                self.known.segments[segment] = noted
        return [segment for segment in self._segments if segment not in self.known.segments]

    def _suspected(self) -> list[int]:
        """The unchanged segments that may name a tombstone, or hold an older frame of a key that was written since."""
        wanted = np.sort(np.concatenate([self._tombstones.short_hashes, *self._new_short_hashes]))
        return [
            segment
            for segment, noted in self.known.segments.items()
            if noted is self._before.get(segment) and sieves.meet(wanted, noted.short_hashes)
        ]

    def _check_table(self, segment: int, audit: bool) -> _Table:
        found, path = self.findings, self._path(segment)
        start = slot_offset(layout.capacity_of(segment))
        upto = self._upto if self._upto and self._upto.serial == layout.serial_of(segment) else None
        file_version = None if upto else self._disk.file_version(path)
        size = self._disk.size(path)  # before the table: a put writes slots first, so they cover this much
        room = upto.index_room if upto else (0, 0)
        is_filled = found.full and not is_zero(self._disk, path, *room)  # seldom, and stripping is slow
        filled = self._disk.read(path, room[0], room[1] - room[0]).rstrip(b"\0") if is_filled else b""
        front = self._disk.read(path, 0, start).ljust(start, b"\0")
        found.bytes_read += start
        synced = self._synced_slots(path, front)
        slots = np.frombuffer(front, SLOT_FIELDS, offset=SLOT_BYTES)
        if upto:
            claimed = layout.ranges_of(slots)[1]
            found.leftovers += size > max(int(claimed.max()), upto.end)
            if filled:
                found.leftovers += room[0] + len(filled) > int(claimed[claimed <= room[1]].max(initial=0))
            self._check_later_slots(path, front, slot_offset(upto.slots))
            used, size = upto.slots, min(size, upto.end)
        else:
            used = max(min(synced, len(slots)), _used_slots(front))
        slots, words, sound = self._open(front[SLOT_BYTES : slot_offset(used)])
        found.corrupt += int(used - sound.sum())
        kinds = slots["kind"]
        rows = np.flatnonzero(sound & (kinds < layout.INDEX_FRAME))
        counts = 1 + slots["subjects"][rows] // 2
        more = sound & (kinds == layout.MORE_SUBJECTS)
        found.leftovers += abs(int(more.sum()) - int((counts - 1).sum()))
        found.leftovers += int((words[sound & (kinds == layout.SHREDDED)] != _SHREDDED_WORDS).any(axis=1).sum())

        offsets, ends = layout.ranges_of(slots.take(rows))
        lengths = ends - offsets
        before_content = self._index_ranges(segment, slots, rows, sound, audit)
        if room[0] < room[1]:
            before_content = np.vstack([before_content, room])
        gap_starts = np.concatenate([[start], before_content[:, 1], ends[ends > 0]])
        gap_ends = np.concatenate([before_content[:, 0], offsets[ends > 0], [max(size, start)]])
        found.corrupt += int((gap_starts > gap_ends).sum())
        gaps = np.column_stack([gap_starts, np.minimum(gap_ends, size)])
        gaps = gaps[gaps[:, 0] < gaps[:, 1]]
        frames, inside = np.column_stack([rows, counts, offsets, lengths]), offsets + lengths <= size
        is_artifact = (kinds[rows] == Kind.ARTIFACT) & (slots["flags"][rows] & layout.HAS_BODY != 0)
        artifacts, others = frames[inside & is_artifact], frames[inside & ~is_artifact & audit]

        usable = sieves.runs_of(self._check_heads(slots, words, rows, sound))
        if audit:
            found.named.append(words[_exposed(slots, sound), :4].tobytes())
        short_hashes = sieves.short_hashes_of(words[sound & layout.has_digests(kinds), :4].reshape(-1, 2))
        jobs = set(offsets[is_artifact & (slots["flags"][rows] & layout.PURGED != 0)].tolist())
        self.known.segments[segment] = Noted(file_version, short_hashes, len(rows), usable, gaps, artifacts, jobs)
        before = self._before.get(segment)
        if not found.full:
            keys = sieves.short_hashes_of(self._keys[-1])
            self._new_short_hashes.append(keys[~sieves.among(keys, before.short_hashes)] if before else keys)
        if before:
            gaps, artifacts = _unread(gaps, before.gaps), _unread(artifacts, before.artifacts)
        return _Table(segment, gaps, artifacts, others)

    def _index_ranges(
        self, segment: int, slots: NDArray[Any], rows: NDArray[np.intp], sound: NDArray[np.bool_], audit: bool
    ) -> Rows:
        """Of the index frames that living records claim. The slot of any other is a leftover, and so are its bytes."""
        is_named = sound & (slots["kind"] == layout.INDEX_FRAME)
        if not (named := int(np.count_nonzero(is_named))):
            return np.empty((0, 2), np.int64)
        rows = rows[slots["flags"][rows] & (layout.INDEXED | layout.PURGED) == layout.INDEXED]
        owners = slots.take(rows)
        lasts = np.minimum(rows + layout.slot_counts(owners) - 1, len(slots) - 1)
        owners, theirs = owners.compress(is_named[lasts]), slots.take(lasts[is_named[lasts]])
        self.findings.leftovers += named != len(theirs)
        ranges = np.column_stack(layout.ranges_of(theirs))
        if audit and len(theirs):  # each must be its owner's, so that none outlives its record under another's slot
            path = self._path(segment)
            front = self._disk.read(path, 0, min(int(ranges.max()), self._disk.size(path)))
            self.findings.bytes_read += len(front)
            if len(front) < ranges.max() or not IndexRegion.can_hold(theirs).all():
                self.findings.corrupt += 1
            else:
                found = [
                    each and (each.key, each.seqno)
                    for each in IndexRegion(front, segment, theirs, self._cipher).frames()
                ]
                keys = owners.view(KEY)[:: layout.DIGESTS_A_SLOT].tolist()
                self.findings.corrupt += found != list(zip(keys, owners["seqno"].tolist(), strict=True))
        return ranges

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
        self._check_later_heads(later)

    def _check_later_segment(self, segment: int) -> None:
        size = slot_offset(layout.capacity_of(segment))
        front = self._disk.read(self._path(segment), 0, size).ljust(size, b"\0")
        self.findings.bytes_read += size
        self._check_later_heads(front[SLOT_BYTES : slot_offset(_used_slots(front))])

    def _check_later_heads(self, table: bytes) -> None:
        self._covered(*self._open(table))

    def _open(self, table: bytes) -> tuple[NDArray[Any], NDArray[np.uint64], NDArray[np.bool_]]:
        """The slots by field and by word, and which are sound."""
        self.findings.leftovers += len(layout.unsealed_slots(table, self._cipher))
        readable = layout.opened(table, self._cipher)
        words = np.frombuffer(readable, np.uint64).reshape(-1, SLOT_BYTES // 8)
        return np.frombuffer(readable, SLOT_FIELDS), words, layout.sound_slots(table)

    def _covered(self, slots: NDArray[Any], words: NDArray[np.uint64], sound: NDArray[np.bool_]) -> list[int]:
        """Notes and returns the first slot of each item that a tombstone covers, and that is more than a stub."""
        # A slot of further subjects has one where a head has its key, so the two are searched alike.
        exposed, owners = _exposed(slots, sound), _owners(slots, sound)
        hits = self._tombstones.rows_of(words[:, :2], exposed) + self._tombstones.rows_of(words[:, 2:4], exposed)
        rows: list[int] = owners[hits].tolist()
        self.findings.erased += [words[row, :2].tobytes() for row in rows]
        return rows

    def _check_heads(
        self, slots: NDArray[Any], words: NDArray[np.uint64], rows: NDArray[np.intp], sound: NDArray[np.bool_]
    ) -> Numbers:
        """Returns the numbers of the records and remote records that artifacts may use."""
        flags, kinds, keys = slots["flags"], slots["kind"], words[:, :2]
        unpurged = sound & (kinds < layout.INDEX_FRAME) & (flags & layout.PURGED == 0)
        unpurged[self._covered(slots, words, sound)] = False
        usable = unpurged & (kinds <= Kind.REMOTE_RECORD) & (kinds != Kind.ARTIFACT)
        living = unpurged & (flags & layout.HAS_BODY != 0) & (kinds != Kind.REMOTE_RECORD)
        self._keys.append(keys.take(rows, axis=0))
        self.findings.living.append(self._keys[-1].compress(living[rows], axis=0).tobytes())
        self.findings.dead.append(self._keys[-1].compress(~living[rows], axis=0).tobytes())
        numbers: Numbers = slots["number"][usable]
        return numbers

    def _check_gaps(self, segment: int, gaps: Rows) -> None:
        path = self._path(segment)
        for start, end in gaps.tolist():
            self.findings.leftovers += not is_zero(self._disk, path, start, end)
            self.findings.bytes_read += end - start

    def _check_keys(self) -> None:
        """Counts frames that should be gone or are missing, and prepares for `_check_lineage`."""
        keys, segments = np.concatenate(self._keys), self.known.segments.values()
        hashes = sieves.hashes_of(keys)
        ordered = np.sort(hashes)
        repeated = ordered[1:][ordered[1:] == ordered[:-1]]
        suspects = keys[np.isin(hashes, repeated)] if len(repeated) else keys[:0]
        replaced = len(suspects) - len({row.tobytes() for row in suspects})
        surplus = sum(noted.items for noted in segments) - replaced - self._upto.items if self._upto else 0
        self.findings.leftovers += replaced + max(surplus, 0)
        if not self.findings.corrupt:
            self.findings.corrupt = max(-surplus, 0)  # whole files or slots have vanished
        self._usable = sieves.joined([noted.usable for noted in segments])

    def _check_frames(self, segment: int, frames: Rows) -> list[Item]:
        items, path = [], self._path(segment)
        for frame in frames.tolist():
            self.findings.bytes_read += frame[-1]
            try:
                items.append(read_frame(self._disk, self._cipher, path, segment, frame))
            except Corrupt:
                self.findings.corrupt += 1
        return items

    def _check_lineage(self, segment: int, artifacts: Rows) -> None:
        lineages = []
        for item in filter(has_content, self._check_frames(segment, artifacts)):
            numbers = _numbers_in(item.head.sources)
            if numbers is not None and sieves.all_within(numbers, self._usable):
                lineages.append(numbers)
            else:  # lineage that cannot be read may hide anything
                self.findings.erased.append(item.head.key)
        self.known.uses.change(lineages, 1)


def _numbers_in(sources: bytes) -> Numbers | None:
    try:
        return decode(sources)
    except ValueError:
        return None
