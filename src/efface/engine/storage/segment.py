"""One segment file: what its owner remembers of it, how it is overwritten, and how it is read back at a start."""

import threading
from collections.abc import Callable, Iterable, Iterator, Set
from itertools import groupby, pairwise
from typing import NamedTuple

import numpy as np

from efface.base.digests import DIGEST_BYTES
from efface.base.disk import STEP_BYTES, ZEROS, Disk, write_zeros
from efface.base.items import Item
from efface.engine.storage import layout
from efface.engine.storage.cipher import Cipher
from efface.engine.storage.errors import Corrupt
from efface.engine.storage.frames import Locators, items_in, unpack_frame
from efface.engine.storage.index_frames import unpack_index_frame
from efface.engine.storage.layout import EMPTY_SLOT, SHREDDED_SLOT, SLOT, SLOT_BYTES, SLOT_FIELDS, slot_offset
from efface.engine.table_rows import Place

Range = tuple[int, int]

_READ_AHEAD_BYTES = 1 << 18
_SLOTS_A_WRITE = 256
_PAGE_BYTES = 4096


def coalesce(ranges: Iterable[Range]) -> list[Range]:
    merged: list[Range] = []
    for start, end in sorted(ranges):
        if merged and start <= merged[-1][1]:
            merged[-1] = merged[-1][0], max(end, merged[-1][1])
        elif start < end:
            merged.append((start, end))
    return merged


class Front(NamedTuple):
    """What is in use of the bytes before a segment's content."""

    table: bytes
    room: bytes  # up to the end of the last index frame that those slots name
    is_whole: bool  # or else the file is cut short


class Segment:
    __slots__ = (
        *("capacity", "content_start", "end", "id", "index_end", "listed_by", "live_bytes", "path", "slots"),
        *("listed_slots", "search_rule", "rewriting", "synced_slots", "syncing", "unframed_bytes"),
    )

    def __init__(self, folder: str, segment: int, index_room: int = 0) -> None:
        self.id = segment
        self.path = f"{folder}/{layout.segment_name(segment)}"
        self.capacity = layout.capacity_of(segment)
        self.slots = 0  # how many are used
        self.synced_slots: int | None = None  # as its header said at the load, if that was sound
        self.index_end = self.start  # the next index frame goes here, if it fits before the content
        self.end = self.content_start = self.start + index_room
        self.listed_by: Set[int] = frozenset()  # the trainings that its list numbers are of
        self.listed_slots = 0  # how many were used when those were written
        self.search_rule = b""  # of one of those trainings, as the index packs it
        self.unframed_bytes = 0  # of the records that its load had to parse for want of a current index frame
        self.live_bytes = 0  # a stub with no frame counts as one
        self.rewriting = threading.Lock()  # only the thread of a cancelled shred can meet another holder
        self.syncing = threading.Lock()  # the kernel reports a lost write to only one of two concurrent callers

    @property
    def start(self) -> int:
        return slot_offset(self.capacity)

    @property
    def index_room(self) -> int:
        return self.content_start - self.start

    @property
    def content_bytes(self) -> int:
        return self.end - self.content_start

    @property
    def dead_bytes(self) -> int:
        """With a like share of the index frames."""
        dead = self.content_bytes - self.live_bytes
        return dead + dead * (self.index_end - self.start) // max(self.content_bytes, 1)

    @property
    def has_index_frames(self) -> bool:
        return self.index_end > self.start

    def header(self, cipher: Cipher, synced_slots: int) -> bytes:
        return layout.pack_header(cipher, synced_slots, self.index_room, self.search_rule)

    def read_front(self, disk: Disk, used: int) -> Front:
        """With so many slots. It asks for just those bytes, or a cold disk would read ahead into the content."""
        disk.prefetch(self.path, [(0, size := slot_offset(min(used, self.capacity)))])
        table = disk.read(self.path, SLOT_BYTES, size - SLOT_BYTES)
        slots = np.frombuffer(table, SLOT_FIELDS, len(table) // SLOT_BYTES)
        ends = (slots["offset"] + slots["length"]) * (slots["kind"] == layout.INDEX_FRAME)
        disk.prefetch(self.path, [(self.start, end := min(int(ends.max(initial=self.start)), self.content_start))])
        room = disk.read(self.path, self.start, end - self.start) if end > self.start else b""
        return Front(table, room, len(slots) == used and len(room) == end - self.start)

    def live_keys(self, disk: Disk, cipher: Cipher, is_live: Callable[[bytes], bool]) -> Iterator[bytes]:
        table = layout.opened(disk.read(self.path, slot_offset(0), self.slots * SLOT_BYTES), cipher)
        return filter(is_live, (table[at : at + 16] for at in range(0, len(table), SLOT_BYTES)))

    def junk_in(self, disk: Disk, start: int, end: int) -> Iterator[Place]:
        """Of a range that no slot claims. Only pages that hold something, since zeros over a hole would need room."""
        for at in range(start, end, STEP_BYTES):
            if not ZEROS.startswith(some := disk.read(self.path, at, min(STEP_BYTES, end - at))):
                pages = pairwise([0, *range(-at % _PAGE_BYTES, len(some), _PAGE_BYTES), len(some)])
                written = coalesce((first, last) for first, last in pages if not ZEROS.startswith(some[first:last]))
                yield from ((self.id, 0, 0, at + first, last - first) for first, last in written)

    def shred_slots(self, disk: Disk, places: Iterable[Place]) -> int:
        """With the index frames that they name. Returns the bytes written, as does `zero`."""
        runs = coalesce((slot, slot + slots) for _, slot, slots, _, _ in places)
        old = self._rewrite_slots(disk, [(first, SHREDDED_SLOT * (end - first)) for first, end in runs])
        return len(old) + self._zero_index_frames(disk, old)

    def _zero_index_frames(self, disk: Disk, slots: bytes) -> int:
        """Only their slots know them. A crash may leave either without the other, and a load copes with both."""
        named = [
            (start, end) for start, end in layout.index_ranges(slots) if self.start <= start < end <= self.index_end
        ]
        return self.zero(disk, [(self.id, 0, 0, start, end - start) for start, end in named]) if named else 0

    def write_stubs(self, disk: Disk, stubs: list[tuple[int, bytes]]) -> None:
        """Each over a slot. A slot is never torn, so a power loss leaves the record or its stub."""
        self._rewrite_slots(disk, sorted(stubs))

    def _rewrite_slots(self, disk: Disk, runs: list[tuple[int, bytes]]) -> bytes:
        """Each from its first slot, in rising order. Returns what was there. Near ones share a read and a write."""
        old = bytearray()
        with self.rewriting:
            for _, group in groupby(runs, lambda run: run[0] // _SLOTS_A_WRITE):
                near = list(group)
                first, size = near[0][0], (near[-1][0] - near[0][0]) * SLOT_BYTES + len(near[-1][1])
                table = bytearray(disk.read(self.path, slot_offset(first), size).ljust(size, b"\0"))
                for slot, new in near:
                    at = (slot - first) * SLOT_BYTES
                    old += table[at : at + len(new)]
                    table[at : at + len(new)] = new
                disk.write(self.path, slot_offset(first), bytes(table))
        return bytes(old)

    def zero(self, disk: Disk, places: Iterable[Place]) -> int:
        ranges = coalesce([(offset, offset + length) for _, _, _, offset, length in places])
        disk.prefetch(self.path, ranges)  # part of a page that is not cached must be read before it is written
        for start, end in ranges:
            write_zeros(disk, self.path, start, end)
        return sum(end - start for start, end in ranges)


class Tail(NamedTuple):
    """Where the unsynced end of a segment begins: in its table, its room for index frames, and its content."""

    slot: int
    index_at: int
    content_at: int


class Recovery:
    """Reads a segment back and tells what a crash can leave from damage.

    The header and the manifest count the slots that are known to have been synced. A bad slot or frame among those is
    damage, and a later one is a torn append. A frame is zeroed only after its slot is durably shredded, so half a shred
    is neither.
    """

    def __init__(self, disk: Disk, cipher: Cipher, segment: Segment, tail: Tail | None) -> None:
        """With a `tail`, all before that is somebody else's to judge."""
        self._disk, self._cipher, self._segment, listed_slots = disk, cipher, segment, segment.slots
        self._is_whole, self._tail = tail is None, tail or Tail(0, segment.start, segment.start)
        segment.index_end = self._tail.index_at
        front = disk.read(segment.path, 0, segment.start).ljust(segment.start, b"\0")
        header, self._table = front[:SLOT_BYTES], front[SLOT_BYTES:]
        synced = layout.unpack_header(header, cipher, segment.path)
        self._size = disk.size(segment.path)
        if self._size >= layout.MAX_FILE_BYTES:  # no store wrote that far
            self._size = layout.MAX_FILE_BYTES - 1
            disk.truncate(segment.path, self._size)
        self._synced = min(max(synced or 0, listed_slots), segment.capacity)
        self._window, self._window_offset = b"", 0
        # A new file can be left with no header by a power loss, or with part of one by a full disk.
        self.damaged = synced is None and (bool(listed_slots) or (header != EMPTY_SLOT and self._size >= SLOT_BYTES))
        self.lost: list[tuple[bytes, int]] = []  # the key and seqno of each synced item whose slot or frame is bad
        self.has_lost_slots = False  # so nothing says which items those were
        self.junk: list[Place] = []  # slots and bytes that belong to no item
        self.appendable = synced is not None and self._size >= segment.start
        used_slots = -(-len(self._table.rstrip(b"\0")) // SLOT_BYTES)
        self.outdated = used_slots < listed_slots
        segment.slots = max(self._synced, used_slots)
        segment.end = max(self._size, segment.start)
        self.appendable &= segment.content_start <= segment.end
        segment.content_start = min(segment.content_start, segment.end)
        self._index_ranges: list[Range] = []  # of the sound index frames, newest first
        self._gaps: dict[range, Range] = {}  # the slots and the bytes between two frames that slots claim
        self._is_listed = 0 < listed_slots == segment.slots
        self._end_at_empty_slot()
        if synced is None and segment.slots and not self.damaged:
            disk.write(segment.path, 0, segment.header(cipher, 0))  # for the sync after which the manifest lists it
        self._seal_old_slots(synced)

    @property
    def is_synced(self) -> bool:
        """After `frames`: the manifest has all its slots, and there is no trace of a crash or of damage."""
        return self._is_listed and self.appendable

    def _end_at_empty_slot(self) -> None:
        """No slot after an unsynced, empty one was ever synced, so those are emptied too.

        To shred the empty slot instead could need a block, which a full disk does not have.
        """
        segment, first = self._segment, max(self._synced, self._tail.slot)
        slots = [self._table[slot * SLOT_BYTES : (slot + 1) * SLOT_BYTES] for slot in range(first, segment.slots)]
        if EMPTY_SLOT not in slots:
            return
        segment.slots = first + slots.index(EMPTY_SLOT)
        later = ((slot, slot + 1) for slot, raw in enumerate(slots, first) if slot > segment.slots and any(raw))
        for start, end in coalesce(later):
            write_zeros(self._disk, segment.path, slot_offset(start), slot_offset(end))
        self._table = self._table[: segment.slots * SLOT_BYTES].ljust(len(self._table), b"\0")
        self.junk.append((segment.id, 0, 0, 0, 0))  # so that a `shred` makes those zeros durable

    def _seal_old_slots(self, synced: int | None) -> None:
        """Takes a segment of version 1 to version 2, where it lies.

        A slot is never torn, and is valid in either form, so after a crash the next start just does the rest.
        """
        used = self._segment.slots * SLOT_BYTES
        if (sealed := layout.with_all_sealed(self._table[:used], self._cipher)) != self._table[:used]:
            if synced is not None:
                self._disk.write(self._segment.path, 0, self._segment.header(self._cipher, synced))
            self._disk.write(self._segment.path, slot_offset(0), sealed)
            self._table, self._is_listed = sealed + self._table[used:], False

    def frames(self) -> Iterator[tuple[bytes, Place, tuple[Item, Locators] | None]]:
        """Each frame's key, place and content, newest first. A frame without content still outranks older ones."""
        segment, table, tail = self._segment, self._table, self._tail
        claimed_from = self._size
        next_slot = segment.slots  # the first that has been accounted for
        claimant = segment.slots  # the slot of the frame at `claimed_from`
        unclaimed: list[int] = []
        for slot in reversed(range(tail.slot, segment.slots)):
            at = slot * SLOT_BYTES
            _, _, _, seqno, offset, length, subjects, kind, flags = SLOT.unpack_from(table, at)
            own = layout.slots_needed(subjects)
            count = own + (flags & layout.INDEXED != 0)
            if flags & layout.IN_SLOT:
                offset = length = 0
            if (
                kind >= layout.INDEX_FRAME
                or not layout.is_sound(table[at : at + SLOT_BYTES])
                or not (flags & layout.IN_SLOT or tail.content_at <= offset < offset + length <= claimed_from)
                or slot + count > next_slot
            ):
                unclaimed.append(slot)
                continue
            slots = table[at : at + own * SLOT_BYTES]
            try:
                content = unpack_frame(slots, self._read(offset, length) if length else b"", self._cipher, segment.id)
            except Corrupt:
                content = None
                if slot >= self._synced:
                    unclaimed.append(slot)
                    continue
                if SHREDDED_SLOT not in slots:
                    self._note_lost(slots[:SLOT_BYTES])
            if count > 1:
                del unclaimed[1 - count :]
            if 0 < offset + length < claimed_from:
                self._check_gap(offset + length, claimed_from)
                self._gaps[range(slot, claimant)] = offset + length, claimed_from
            claimed_from, claimant, next_slot = offset or claimed_from, slot if offset else claimant, slot
            key = content[0].head.key if content else layout.opened(slots, self._cipher)[:DIGEST_BYTES]
            if count > own:
                self._check_index_frame(slot + own, key, seqno)
            yield key, (segment.id, slot, count, offset, length), content
        self._gaps[range(claimant)] = min(segment.content_start, claimed_from), claimed_from
        if not self._is_whole:
            self._check_gap(tail.content_at, claimed_from)
            claimed_from = segment.content_start
        for start, end in self._index_ranges:
            self._check_gap(end, claimed_from)
            claimed_from = start
        self._check_gap(tail.index_at, claimed_from)
        self._check_slots(unclaimed)

    def _check_index_frame(self, slot: int, key: bytes, seqno: int) -> None:
        """A bad one is no damage, since it is made from the content. Its slot and its bytes are junk."""
        segment, raw = self._segment, self._table[slot * SLOT_BYTES : (slot + 1) * SLOT_BYTES]
        limit = self._index_ranges[-1][0] if self._index_ranges else segment.content_start
        for start, end in layout.index_ranges(raw):
            is_in_place = self._tail.index_at <= start < end <= limit
            packed = self._disk.read(segment.path, start, end - start) if is_in_place else b""
            frame = unpack_index_frame(packed, SLOT.unpack_from(raw)[2], self._cipher)
            if frame and (frame.key, frame.seqno) == (key, seqno):
                self._index_ranges.append((start, end))
                segment.index_end = self._index_ranges[0][1]
                return
        if raw != SHREDDED_SLOT:  # at once, so that no later shredding takes its word for where to write zeros
            self._disk.write(segment.path, slot_offset(slot), SHREDDED_SLOT)
            self.appendable = False

    def _read(self, offset: int, length: int) -> bytes:
        """Frames are asked for from the end of the file backwards."""
        if not self._window or offset < self._window_offset:
            self._window_offset = max(0, min(offset, offset + length - _READ_AHEAD_BYTES))
            self._window = self._disk.read(
                self._segment.path, self._window_offset, offset + length - self._window_offset
            )
        at = offset - self._window_offset
        return self._window[at : at + length]

    def _note_lost(self, slot: bytes) -> None:
        """Of a sound slot. Only an item's first one stands for it."""
        key, _, _, seqno, *_, kind, _ = SLOT.unpack_from(layout.opened(slot, self._cipher))
        if kind < layout.INDEX_FRAME:
            self.damaged = True
            self.lost.append((key, seqno))

    def _name_from_frames(self, illegible: set[int]) -> None:
        """Where sound frames fill the gap that these slots leave, those are their items.

        A stub with no frame may be among them. It has no content, and the log repeats what it says (control/losses.py).
        """
        for slots, (start, end) in self._gaps.items():
            if illegible and not illegible.isdisjoint(slots):
                self.lost += (named := items_in(self._disk.read(self._segment.path, start, end - start), self._cipher))
                illegible.difference_update(slots if named else ())
        self.has_lost_slots = bool(illegible)

    def _check_gap(self, start: int, end: int) -> None:
        self.junk += self._segment.junk_in(self._disk, start, end)

    def _check_slots(self, unclaimed: list[int]) -> None:
        torn, illegible = [], set()
        for slot in unclaimed:
            raw = self._table[slot * SLOT_BYTES : (slot + 1) * SLOT_BYTES]
            if raw == SHREDDED_SLOT:
                continue
            place = (self._segment.id, slot, 1, 0, 0)
            self.junk.append(place)
            if slot >= self._synced:
                torn.append(place)
                continue
            self.damaged |= not layout.is_sound(raw)
            if original := layout.corrected(raw):  # only to know what to borrow: no content is taken on a guess
                self._note_lost(original)
            else:
                illegible.add(slot)
        self._name_from_frames(illegible)
        if torn:  # they may be the rest of a record, whose stub a killed process wrote and did not sync
            self._disk.sync(self._segment.path)
        # At once, or the next sync would count them as synced and the next start would call them damage.
        self._segment.shred_slots(self._disk, torn)
        self.appendable &= not self.junk and not self.damaged
