"""Judges a whole segment's table as arrays, which is how a start and a copy read one that has index frames.

It can only say that a segment is *orderly*: every synced slot is sound, and every item's slots are whole.
Damage, and whatever follows the synced slots, is left to `Recovery`, which reads each item's content.
"""

from collections.abc import Iterator, Sequence
from itertools import pairwise
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from efface.base.disk import Disk, count_unblank, is_zero, near_ranges
from efface.base.items import Kind
from efface.engine.heads import HEAD, KEY, Heads, Mask, Rows, distinct, spans
from efface.engine.storage import layout
from efface.engine.storage.cipher import Cipher
from efface.engine.storage.frame_columns import FrameColumns
from efface.engine.storage.frames import origin_of
from efface.engine.storage.index_frames import IndexRegion, ListNumbers, Whereabouts
from efface.engine.storage.layout import SLOT_FIELDS, Slots, slot_offset
from efface.engine.storage.segment import Front, Segment, Tail
from efface.engine.table_rows import PLACE, Place

FRAMED_CHUNKS_A_STEP = 16_384
_UNCLAIMED = 0  # is no kind of slot
_BYTES_A_CHUNK = 256  # of an index frame, that take as long to enter as a chunk does


class Framed(NamedTuple):
    """Living records with distinct keys, as their index frames give them."""

    heads: Heads
    rows: Rows  # theirs in the table
    frames: FrameColumns
    whereabouts: Whereabouts

    @classmethod
    def joined(cls, parts: Sequence["Framed"]) -> "Framed":
        if len(parts) == 1:
            return parts[0]
        heads, rows, frames, whereabouts = zip(*parts, strict=True)
        origins, numbers = zip(*whereabouts, strict=True)
        where = Whereabouts(np.concatenate(origins), ListNumbers(*map(np.concatenate, zip(*numbers, strict=True))))
        return cls(Heads.joined(heads), np.concatenate(rows), FrameColumns.concatenated(frames), where)

    @property
    def effort(self) -> int:
        """Of entering them, in chunks."""
        return max(len(self.whereabouts.list_numbers.lists), self.frames.nbytes // _BYTES_A_CHUNK)

    def only(self, kept: Mask) -> "Framed":
        if kept.all():
            return self
        places, (origins, numbers) = kept.nonzero()[0], self.whereabouts
        where = Whereabouts(origins[kept], numbers.only(kept.repeat(self.heads.fields["chunks"])))
        return Framed(self.heads.take(places), self.rows[kept], self.frames.take(places), where)


def heads_in(slots: Slots, firsts: Rows) -> Heads:
    """Of the records with an index frame that begin at these opened slots, but for their versions."""
    theirs, fields = slots.take(firsts), np.zeros(len(firsts), HEAD)
    fields["key"] = theirs.view(KEY)[:: layout.DIGESTS_A_SLOT]
    fields["chunks"] = slots["number"][firsts + layout.slot_counts(theirs) - 1]
    for name in "seqno", "number", "subjects", "kind":
        fields[name] = theirs[name]
    # The key and the subjects fill the first half of each slot.
    nth = spans(np.ones_like(firsts), theirs["subjects"])
    places = (firsts.repeat(theirs["subjects"]) + nth // 2) * layout.DIGESTS_A_SLOT + nth % 2
    return Heads(fields, slots.view(KEY).take(places))


def origins_of(places: NDArray[np.void]) -> NDArray[np.uint64]:
    return origin_of(places["segment"].astype(np.uint64), places["offset"].astype(np.uint64))


def _name_frames(slots: Slots, segment: Segment, front: Front) -> Mask:
    starts, ends = layout.ranges_of(slots)
    is_inside = (segment.start <= starts) & (ends <= segment.start + len(front.room))
    are_named: Mask = (slots["kind"] == layout.INDEX_FRAME) & IndexRegion.can_hold(slots) & is_inside
    return are_named


def frames_in(cipher: Cipher, segment: Segment, front: Front) -> tuple[IndexRegion, FrameColumns]:
    """All that its slots seem to name, for a census, and the last of them opened. No slot is checked."""
    slots = np.frombuffer(front.table, SLOT_FIELDS, len(front.table) // layout.SLOT_BYTES)
    slots = slots.compress(slots["kind"] == layout.INDEX_FRAME)
    if not (are_named := _name_frames(slots, segment, front)).all():
        slots = slots.compress(are_named)
    region, last = (IndexRegion(front.room, segment.start, segment.id, some, cipher) for some in (slots, slots[-1:]))
    return region, FrameColumns.of(last.opened())


class Survey:
    """The items of a segment's front, oldest first."""

    def __init__(self, cipher: Cipher, segment: Segment, front: Front) -> None:
        self._cipher, self._segment, self.room = cipher, segment, front.room
        self.slots: Slots = np.frombuffer(layout.opened(front.table, cipher), SLOT_FIELDS)
        self.firsts = np.flatnonzero(self.slots["kind"] < layout.INDEX_FRAME)
        self._heads = heads = self.slots.take(self.firsts)
        self.keys = heads.view(KEY)[:: layout.DIGESTS_A_SLOT].copy()
        counts, (starts, ends) = layout.slot_counts(heads), layout.ranges_of(heads)
        self.places = places = np.empty(len(heads), PLACE)
        places["segment"], places["slot"], places["slots"] = segment.id, self.firsts, counts
        places["offset"], places["length"] = starts, ends - starts
        self._lasts = lasts = self.slots.take(self.firsts + counts - 1, mode="clip")
        self.is_framed: Mask = (
            (heads["kind"] == Kind.RECORD)
            & (heads["flags"] | layout.SEALED == layout.SEALED | layout.HAS_BODY | layout.INDEXED)
            & _name_frames(lasts, segment, front)
        )
        self.index_end = int(layout.ranges_of(lasts)[1][self.is_framed].max(initial=segment.start))

    @classmethod
    def of(cls, cipher: Cipher, segment: Segment, front: Front) -> "Survey | None":
        """None unless its slots are all there, and sound."""
        return cls(cipher, segment, front) if front.is_whole and layout.is_sound(front.table) else None

    def tail(self, disk: Disk) -> Tail | None:
        """If more slots follow its own."""
        if is_zero(disk, self._segment.path, slot_offset(len(self.slots)), self._segment.start):
            return None
        content_end = layout.ranges_of(self._heads)[1].max(initial=self._segment.content_start)
        return Tail(len(self.slots), self.index_end, int(content_end))

    def junk(self, disk: Disk, size: int, tail: Tail | None) -> list[Place] | None:
        """The slots and bytes before the tail that belong to no item, as a purge that was killed leaves.

        None if it is not orderly.
        """
        segment, firsts, counts, found = self._segment, self.firsts, self.places["slots"], self.slots["kind"]
        if (firsts + counts > np.append(firsts[1:], len(found))).any():
            return None
        kinds = np.full(len(found), _UNCLAIMED, np.uint8)
        kinds[spans(firsts + 1, self._heads["subjects"] // 2)] = layout.MORE_SUBJECTS
        is_indexed = self._heads["flags"] & layout.INDEXED != 0
        kinds[(firsts + counts - 1)[is_indexed]] = np.where(self.is_framed, layout.INDEX_FRAME, layout.SHREDDED)[
            is_indexed
        ]
        kinds[firsts] = self._heads["kind"]
        (index_starts, index_ends), (starts, ends) = map(layout.ranges_of, (self._lasts, self._heads))
        has_content, room, content = self._heads["flags"] & layout.IN_SLOT == 0, segment.start, segment.content_start
        gap_starts = np.concatenate([[room], index_ends[self.is_framed], [content], ends[has_content]])
        room_end, end = (tail.index_at, min(size, tail.content_at)) if tail else (content, size)
        gap_ends = np.concatenate([index_starts[self.is_framed], [room_end], starts[has_content], [end]])
        if ((kinds != found) & (kinds != _UNCLAIMED)).any() or (gap_starts > gap_ends).any():
            return None
        gaps = np.column_stack([gap_starts, gap_ends])[gap_starts < gap_ends].tolist()
        unread = [(start, end) for start, end in gaps if not self._is_blank_room(start - room, end - room)]
        # Each erased record leaves one. This asks a cold disk for all of them before it waits for any.
        others = has_content & ~self.is_framed
        among_content = [gap for gap in unread if gap[0] >= content]
        disk.prefetch(segment.path, [*among_content, *zip(starts[others].tolist(), ends[others].tolist(), strict=True)])
        unclaimed = np.flatnonzero((kinds == _UNCLAIMED) & (found != layout.SHREDDED)).tolist()
        junk = [(segment.id, slot, 1, 0, 0) for slot in unclaimed]
        for near in near_ranges(unread):
            if count_unblank(disk, segment.path, near):
                junk += (place for start, end in near for place in segment.junk_in(disk, start, end))
        return junk

    def _is_blank_room(self, start: int, end: int) -> bool:
        return end <= len(self.room) and self.room.startswith(bytes(end - start), start)

    def steps(self) -> Iterator[Rows]:
        """The items, newest first, in parts whose index frames are each about one step's work."""
        effort = np.maximum(self._lasts["number"].astype(np.int64), self._lasts["length"] // _BYTES_A_CHUNK)
        if len(done := np.cumsum(np.where(self.is_framed, effort, 1)[::-1])):
            count = -(-int(done[-1]) // FRAMED_CHUNKS_A_STEP)
            cuts = distinct(done.searchsorted(np.arange(count + 1) * int(done[-1]) // count, "right"))
            yield from (len(done) - 1 - np.arange(first, end) for first, end in pairwise(cuts.tolist()))

    def region(self, items: Rows, room: bytearray | None = None) -> IndexRegion:
        """Of items that are framed."""
        segment = self._segment
        return IndexRegion(room or self.room, segment.start, segment.id, self._lasts.take(items), self._cipher)

    def chunks(self, items: Rows) -> Rows:
        return self._lasts["number"][items].astype(np.intp)

    def framed(self, items: Rows, rows: Rows) -> Framed:
        """Of items that are framed. One whose frame is bad is left out, and no longer `is_framed`."""
        heads, region = heads_in(self.slots, self.firsts[items]), self.region(items)
        frames = FrameColumns.of(region.opened())
        self.is_framed[items] = are_good = frames.are_of(heads)
        heads.fields["version"] = frames.numbers("version")
        whereabouts = Whereabouts(origins_of(self.places.take(items)), region.list_numbers())
        return Framed(heads, rows, frames, whereabouts).only(are_good)
