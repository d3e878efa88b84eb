"""Reads a segment back at a start, and tells what a crash can leave from damage.

The header counts the slots that are known to have been synced. A bad slot or frame among those is damage, and a later
one is a torn append. A frame is zeroed only after its slot is durably shredded, so half a shred is neither.
"""

from collections.abc import Iterator
from itertools import pairwise
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from efface.base.disk import STEP_BYTES, ZEROS, Disk
from efface.base.items import Item, Kind
from efface.engine.heads import HEAD, KEY, PURGED, Heads, Mask, Rows, distinct, spans
from efface.engine.storage import layout
from efface.engine.storage.cipher import Cipher
from efface.engine.storage.errors import Corrupt
from efface.engine.storage.frames import Locators, origin_of, unpack_frame
from efface.engine.storage.index_frames import IndexFrame, IndexRegion, Whereabouts
from efface.engine.storage.layout import EMPTY_SLOT, SHREDDED_SLOT, SLOT_BYTES, SLOT_FIELDS, Slots
from efface.engine.storage.segment import Segment
from efface.engine.table import PLACE, Place

Stored = tuple[Item, Locators]

# A step's work, in chunks that come from index frames.
_STEP, _AN_ITEM, _BYTES_A_CHUNK = 20_000, 64, 256
_MOST_READ_AHEAD = 48 << 20


class Loaded(NamedTuple):
    """One step of a start or of a copy. No key is in it twice, or in another."""

    items: list[Stored]  # read from their content
    heads: Heads  # first those of the `frames`, then those of stubs that have no frame at all
    rows: Rows  # theirs in the table
    frames: list[IndexFrame]
    whereabouts: Whereabouts


def heads_in(slots: Slots, firsts: Rows, chunks: Rows) -> Heads:
    """Of the items that begin at these opened slots, but for their versions and flags."""
    theirs, fields = slots.take(firsts), np.zeros(len(firsts), HEAD)
    fields["key"], fields["chunks"] = theirs.view(KEY)[:: layout.DIGESTS_A_SLOT], chunks
    for name in "seqno", "number", "subjects", "kind":
        fields[name] = theirs[name]
    return Heads(fields, slots.view(KEY).take(layout.subject_places(firsts, theirs["subjects"])))


def origins_of(places: NDArray[np.void]) -> NDArray[np.uint64]:
    origins: NDArray[np.uint64] = origin_of(places["segment"].astype(np.uint64), places["offset"].astype(np.uint64))
    return origins


def indexed_items(front: bytes, segment: Segment) -> tuple[Rows, Slots]:
    """For each sound slot that names an index frame in `front`: the item's first slot, or -1, and that slot itself."""
    table = front[SLOT_BYTES : segment.start]
    slots = np.frombuffer(table, SLOT_FIELDS, len(table) // SLOT_BYTES)
    lasts = np.flatnonzero(slots["kind"] == layout.INDEX_FRAME)
    named = slots.take(lasts)
    starts, ends = layout.ranges_of(named)
    sound = layout.sound_slots(named.tobytes()) & IndexRegion.can_hold(named) & (starts >= segment.start)
    begins = np.where(slots["kind"] < layout.INDEX_FRAME, np.arange(len(slots)), -1)
    firsts = np.maximum.accumulate(begins).take(lasts)
    firsts[firsts + layout.slot_counts(slots.take(firsts)) != lasts + 1] = -1
    return firsts[sound & (ends <= len(front))], named[sound & (ends <= len(front))]


def read_whole(disk: Disk, segment: Segment) -> bytes:
    return disk.read(segment.path, 0, min(_MOST_READ_AHEAD, disk.size(segment.path)))


def read_front(disk: Disk, segment: Segment, or_all: bool) -> bytes:
    """A file up to the end of its index frames. If it has none: only its table, or all of it."""
    front = disk.read(segment.path, 0, segment.start)
    slots = np.frombuffer(front, SLOT_FIELDS, len(front) // SLOT_BYTES)[1:]
    ends = layout.ranges_of(slots[slots["kind"] == layout.INDEX_FRAME])[1]
    if not (len(ends) or or_all):
        return front
    end = min(int(ends.max()) if len(ends) else _MOST_READ_AHEAD, _MOST_READ_AHEAD, disk.size(segment.path))
    return disk.read(segment.path, 0, max(end, segment.start))


class Recovery:
    """Its items are those that slots claim, oldest first. One whose content is bad still outranks older ones.

    `front` is as much of the file as was read ahead.
    """

    def __init__(self, disk: Disk, cipher: Cipher, segment: Segment, front: bytes) -> None:
        self._disk, self._cipher, self.segment, self._front = disk, cipher, segment, front
        start = self._read(0, segment.start).ljust(segment.start, b"\0")
        header, table = start[:SLOT_BYTES], start[SLOT_BYTES:]
        synced = layout.unpack_header(header, cipher, segment.path)
        self._size = disk.size(segment.path)
        if self._size >= layout.MAX_FILE_BYTES:  # no store wrote that far
            self._size = layout.MAX_FILE_BYTES - 1
            disk.truncate(segment.path, self._size)
        self._synced = min(synced or 0, segment.capacity)
        # A new file can be left with no header by a power loss, or with part of one by a full disk.
        self.damaged = synced is None and header != EMPTY_SLOT and self._size >= SLOT_BYTES
        self.junk: list[Place] = []  # slots and bytes that belong to no item
        written = np.frombuffer(table, np.uint64).nonzero()[0]
        segment.slots = max(self._synced, int(written[-1]) // 8 + 1 if len(written) else 0)
        segment.end = max(self._size, segment.start)
        self._table = self._with_old_slots_sealed(table[: segment.slots * SLOT_BYTES], synced)
        self._slots = np.frombuffer(layout.opened(self._table, cipher), SLOT_FIELDS)
        self._sound = layout.sound_slots(self._table)
        self._find_items()
        self._find_index_frames()
        self._check_gaps()
        self._check_slots()
        self.appendable = synced is not None and self._size >= segment.start and not self.junk and not self.damaged

    def _read(self, offset: int, length: int) -> bytes:
        if offset + length <= len(self._front):
            return self._front[offset : offset + length]
        return self._disk.read(self.segment.path, offset, length)

    def _with_old_slots_sealed(self, table: bytes, synced: int | None) -> bytes:
        """Takes a segment of version 1 to version 2, where it lies.

        A slot is never torn, and is valid in either form, so after a crash the next start just does the rest.
        """
        if (sealed := layout.with_all_sealed(table, self._cipher)) != table:
            if synced is not None:
                self._disk.write(self.segment.path, 0, layout.pack_header(self._cipher, synced))
            self._disk.write(self.segment.path, layout.slot_offset(0), sealed)
        return sealed

    def _find_items(self) -> None:
        segment, slots = self.segment, self._slots
        firsts = np.flatnonzero(self._sound & (slots["kind"] < layout.INDEX_FRAME))
        heads = slots.take(firsts)
        counts, (starts, ends) = layout.slot_counts(heads), layout.ranges_of(heads)
        in_slot = heads["flags"] & layout.IN_SLOT != 0
        fits = (segment.start <= starts) & (starts < ends) & (ends <= self._size)
        next_starts = np.minimum.accumulate(np.append(np.where(fits, starts, self._size), self._size)[::-1])[-2::-1]
        fits = (in_slot | fits & (ends <= next_starts)) & (firsts + counts <= np.append(firsts[1:], len(slots)))
        places = np.empty(len(firsts), PLACE)
        places["segment"], places["slot"], places["slots"] = segment.id, firsts, counts
        places["offset"], places["length"] = starts, ends - starts
        self.places = places[fits]
        unsynced = np.flatnonzero(self.places["slot"] >= self._synced).tolist()
        self.places = np.delete(self.places, [at for at in unsynced if not self._open(self.places[at].item())])
        self._heads = slots.take(self.places["slot"])
        self.keys = np.ascontiguousarray(self._heads["key"]).view(KEY).ravel()
        with_frames = self.places["offset"][self.places["length"] > 0]
        segment.content_start = segment.index_end = int(with_frames[0]) if len(with_frames) else segment.end

    def _find_index_frames(self) -> None:
        """Sets which items need no more than their slots, or than those and an index frame."""
        firsts, flags = self.places["slot"].astype(np.intp), self._heads["flags"]
        more = np.append(0, np.cumsum(self._sound & (self._slots["kind"] == layout.MORE_SUBJECTS)))
        pairs = self._heads["subjects"] // 2
        whole = more[firsts + 1 + pairs] - more[firsts + 1] == pairs
        lasts = firsts + self.places["slots"] - 1
        self._index_slots = slots = self._slots.take(lasts)
        starts, ends = layout.ranges_of(slots)
        self.should_have_frame: Mask = flags & layout.INDEXED != 0
        named = self.should_have_frame & self._sound[lasts] & (slots["kind"] == layout.INDEX_FRAME)
        named &= IndexRegion.can_hold(slots) & (starts >= self.segment.start) & (ends <= self.segment.content_start)
        named[1:] &= starts[1:] >= np.maximum.accumulate(ends * named)[:-1]
        self._index_ranges = starts[named], ends[named]
        is_record = self._heads["kind"] == Kind.RECORD
        self.is_framed: Mask = whole & is_record & named & (flags & (layout.PURGED | layout.IN_SLOT) == 0)
        self.is_stub: Mask = (
            whole & is_record & (flags | layout.SEALED == layout.IN_SLOT | layout.PURGED | layout.SEALED)
        )
        if self.should_have_frame.any():
            self.segment.listed_by = set()
        if named.any() and len(self._front) < (end := int(ends[named][-1])):
            self._front = self._read(0, end)

    def _check_gaps(self) -> None:
        frames = self.places[self.places["length"] > 0]
        starts = np.concatenate([self._index_ranges[0], frames["offset"], [self._size]])
        ends = np.concatenate([[self.segment.start], self._index_ranges[1], frames["offset"] + frames["length"]])
        gaps = np.column_stack([ends, starts])[ends < starts].tolist()
        pieces = [(at, min(STEP_BYTES, end - at)) for start, end in gaps for at in range(start, end, STEP_BYTES)]
        # Each erased record leaves one. This asks a cold disk for all of them before it waits for any.
        for at, size in [piece for piece in pieces if not self._is_known_blank(*piece)]:
            if not ZEROS.startswith(some := self._read(at, size)):
                # No more than was written: zeroing a hole would need free space.
                first = len(some) - len(some.lstrip(b"\0"))
                self.junk.append((self.segment.id, 0, 0, at + first, len(some.rstrip(b"\0")) - first))

    def _is_known_blank(self, offset: int, length: int) -> bool:
        if offset + length <= len(self._front):
            return self._front.startswith(ZEROS[:length], offset)
        some = self._disk.read_cached(self.segment.path, offset, length)
        return len(some) == length and ZEROS.startswith(some)

    def _check_slots(self) -> None:
        unclaimed = np.frombuffer(self._table, (np.void, SLOT_BYTES)) != np.void(SHREDDED_SLOT)
        unclaimed[spans(self.places["slot"], self.places["slots"])] = False
        torn = []
        for slot in np.flatnonzero(unclaimed).tolist():
            self.junk.append(place := (self.segment.id, slot, 1, 0, 0))
            if slot >= self._synced:
                torn.append(place)
            elif not self._sound[slot] or self._slots["kind"][slot] not in (layout.MORE_SUBJECTS, layout.INDEX_FRAME):
                self.damaged = True
        # At once, or the next sync would count them as synced and the next start would call them damage.
        self.segment.shred_slots(self._disk, torn)

    def steps(self, with_content: bool) -> Iterator[NDArray[np.intp]]:
        """The items, newest first, in parts that are each about one step's work."""
        index = self._index_slots
        framed = np.maximum(index["number"].astype(np.int64), index["length"] // _BYTES_A_CHUNK)
        whole = np.where(self.is_stub, 1, _AN_ITEM + self.places["length"] // _BYTES_A_CHUNK)
        done = np.cumsum(np.where(self.is_framed & (not with_content), framed, whole)[::-1])
        if len(done):
            count = int(done[-1]) // _STEP + 1
            cuts = distinct(done.searchsorted(np.arange(count + 1) * int(done[-1]) // count, "right"))
            yield from (len(done) - 1 - np.arange(first, end) for first, end in pairwise(cuts.tolist()))

    def check_content(self, items: Rows) -> None:
        """An index frame no longer stands in for content that is bad."""
        for item in items[self.is_framed[items]].tolist():
            self.is_framed[item] = self._open(self.places[item].item()) is not None

    def heads(self, items: Rows) -> Heads:
        """Of stubs, and of items with an index frame, which has their version."""
        slots, is_stub = self._heads.take(items), self.is_stub[items]
        chunks, versions = np.divmod(
            slots["length"].astype(np.uint64) << 32 | slots["offset"], 1 << layout.VERSION_BITS
        )
        chunks = np.where(is_stub, chunks, self._index_slots["number"][items])
        heads = heads_in(self._slots, self.places["slot"][items], chunks)
        heads.fields["version"], heads.fields["flags"] = versions, PURGED * is_stub
        return heads

    def region(self, items: Rows) -> IndexRegion:
        return IndexRegion(self._front, self.segment.id, self._index_slots.take(items), self._cipher)

    def frames(self, items: Rows) -> tuple[list[IndexFrame], Mask]:
        """The sound index frames of these items, and which those are."""
        region, keys, seqnos = self.region(items), self.keys.take(items).tolist(), self._heads["seqno"][items].tolist()
        frames = region.frames()
        if frames is not None and [each.key for each in frames] == keys and [each.seqno for each in frames] == seqnos:
            return frames, np.ones(len(items), bool)
        theirs = zip(region.each_frame(), keys, seqnos, strict=True)
        found = [each if each and (each.key, each.seqno) == (key, seqno) else None for each, key, seqno in theirs]
        return list(filter(None, found)), np.array(list(map(bool, found)), bool)

    def content(self, place: Place) -> Stored | None:
        if not (stored := self._open(place)):
            _, slot, slots, _, _ = place
            self.damaged |= SHREDDED_SLOT not in self._table[slot * SLOT_BYTES : (slot + slots) * SLOT_BYTES]
        return stored

    def _open(self, place: Place) -> Stored | None:
        segment, slot, slots, offset, length = place
        table = self._table[slot * SLOT_BYTES : (slot + slots) * SLOT_BYTES]
        try:
            return unpack_frame(table, self._read(offset, length), self._cipher, segment)
        except Corrupt:
            return None
