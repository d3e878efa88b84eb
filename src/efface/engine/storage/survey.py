"""Judges a whole segment's table as arrays, which is how a start and a copy read one that has index frames.

It can only say that a segment is *orderly*: synced to its end, with every slot sound and every unclaimed byte zero.
Whatever a crash or damage has touched is left to `Recovery`, which reads each item's content.
"""

from collections.abc import Iterator
from itertools import pairwise
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from efface.base.disk import Disk, is_zero
from efface.base.items import Kind
from efface.engine.heads import HEAD, KEY, Heads, Mask, Rows, distinct, spans
from efface.engine.storage import layout
from efface.engine.storage.cipher import Cipher
from efface.engine.storage.frames import origin_of
from efface.engine.storage.index_frames import IndexFrame, IndexRegion, ListNumbers, Whereabouts
from efface.engine.storage.layout import SLOT_BYTES, SLOT_FIELDS, Slots, slot_offset
from efface.engine.storage.segment import Segment
from efface.engine.table_rows import PLACE

FRAMED_CHUNKS_A_STEP = 16_384
_BYTES_A_CHUNK = 256  # of an index frame, that take as long to enter as a chunk does


class Framed(NamedTuple):
    """Living records with distinct keys, as their index frames give them."""

    heads: Heads
    rows: Rows  # theirs in the table
    frames: list[IndexFrame]
    whereabouts: Whereabouts

    def only(self, kept: Mask) -> "Framed":
        if kept.all():
            return self
        places, (origins, numbers) = kept.nonzero()[0], self.whereabouts
        chunks = kept.repeat(self.heads.fields["chunks"])
        where = Whereabouts(origins[kept], numbers and ListNumbers(numbers.trainings[chunks], numbers.lists[chunks]))
        return Framed(self.heads.take(places), self.rows[kept], [self.frames[at] for at in places.tolist()], where)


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


class Survey:
    """The items in the first `used` slots, oldest first. `front` is the file up to its content."""

    def __init__(self, cipher: Cipher, segment: Segment, front: bytes, used: int) -> None:
        self._cipher, self._segment, self._front = cipher, segment, front
        self.slots: Slots = np.frombuffer(layout.opened(front[SLOT_BYTES : slot_offset(used)], cipher), SLOT_FIELDS)
        self.firsts = np.flatnonzero(self.slots["kind"] < layout.INDEX_FRAME)
        self._heads = heads = self.slots.take(self.firsts)
        self.keys = heads.view(KEY)[:: layout.DIGESTS_A_SLOT].copy()
        counts, (starts, ends) = layout.slot_counts(heads), layout.ranges_of(heads)
        self.places = places = np.empty(len(heads), PLACE)
        places["segment"], places["slot"], places["slots"] = segment.id, self.firsts, counts
        places["offset"], places["length"] = starts, ends - starts
        self._lasts = lasts = self.slots.take(self.firsts + counts - 1, mode="clip")
        starts, ends = layout.ranges_of(lasts)
        self.is_framed: Mask = (
            (heads["kind"] == Kind.RECORD)
            & (heads["flags"] | layout.SEALED == layout.SEALED | layout.HAS_BODY | layout.INDEXED)
            & (lasts["kind"] == layout.INDEX_FRAME)
            & IndexRegion.can_hold(lasts)
            & (segment.start <= starts)
            & (ends <= segment.content_start)
        )
        self.index_end = int(ends[self.is_framed].max(initial=segment.start))

    @classmethod
    def of(cls, cipher: Cipher, segment: Segment, front: bytes, used: int) -> "Survey | None":
        """None unless those slots are all sound."""
        is_sound = len(front) == segment.content_start and layout.is_sound(front[SLOT_BYTES : slot_offset(used)])
        return cls(cipher, segment, front, used) if is_sound and used <= segment.capacity else None

    def is_orderly(self, disk: Disk, size: int) -> bool:
        segment, front, firsts, counts = self._segment, self._front, self.firsts, self.places["slots"]
        if (firsts + counts > np.append(firsts[1:], len(self.slots))).any():
            return False
        kinds = np.full(len(self.slots), layout.SHREDDED)
        kinds[spans(firsts + 1, self._heads["subjects"] // 2)] = layout.MORE_SUBJECTS
        kinds[firsts], kinds[(firsts + counts - 1)[self.is_framed]] = self._heads["kind"], layout.INDEX_FRAME
        (index_starts, index_ends), (starts, ends) = map(layout.ranges_of, (self._lasts, self._heads))
        has_content = self._heads["flags"] & layout.IN_SLOT == 0
        gap_starts = np.concatenate(
            [[slot_offset(len(kinds))], index_ends[self.is_framed], [len(front)], ends[has_content]]
        )
        gap_ends = np.concatenate([index_starts[self.is_framed], [len(front)], starts[has_content], [size]])
        if (kinds != self.slots["kind"]).any() or (gap_starts > gap_ends).any():
            return False
        gaps = np.column_stack([gap_starts, gap_ends])[gap_starts < gap_ends].tolist()
        unread = [(start, end) for start, end in gaps if end > len(front)]
        # Each erased record leaves one. This asks a cold disk for all of them before it waits for any.
        others = has_content & ~self.is_framed
        disk.prefetch(segment.path, [*unread, *zip(starts[others].tolist(), ends[others].tolist(), strict=True)])
        is_blank = all(front.startswith(bytes(end - start), start) for start, end in gaps if end <= len(front))
        return is_blank and all(is_zero(disk, segment.path, start, end) for start, end in unread)

    def steps(self) -> Iterator[Rows]:
        """The items, newest first, in parts whose index frames are each about one step's work."""
        effort = np.maximum(self._lasts["number"].astype(np.int64), self._lasts["length"] // _BYTES_A_CHUNK)
        if len(done := np.cumsum(np.where(self.is_framed, effort, 1)[::-1])):
            count = -(-int(done[-1]) // FRAMED_CHUNKS_A_STEP)
            cuts = distinct(done.searchsorted(np.arange(count + 1) * int(done[-1]) // count, "right"))
            yield from (len(done) - 1 - np.arange(first, end) for first, end in pairwise(cuts.tolist()))

    def region(self, items: Rows, front: bytearray | None = None) -> IndexRegion:
        """Of items that are framed."""
        return IndexRegion(front or self._front, self._segment.id, self._lasts.take(items), self._cipher)

    def chunks(self, items: Rows) -> Rows:
        return self._lasts["number"][items].astype(np.intp)

    def framed(self, items: Rows, rows: Rows) -> Framed:
        """Of items that are framed. One whose frame is bad is left out, and no longer `is_framed`."""
        heads, region = heads_in(self.slots, self.firsts[items]), self.region(items)
        found = region.frames()
        frames, keys, seqnos = list(filter(None, found)), heads.keys.tolist(), heads.fields["seqno"].tolist()
        if [each.key for each in frames] != keys or [each.seqno for each in frames] != seqnos:
            owners = zip(found, keys, seqnos, strict=True)
            self.is_framed[items] = [bool(each and (each.key, each.seqno) == (key, at)) for each, key, at in owners]
            return self.framed(items[self.is_framed[items]], rows[self.is_framed[items]])
        heads.fields["version"] = [each.version for each in frames]
        return Framed(heads, rows, frames, Whereabouts(origins_of(self.places.take(items)), region.list_numbers()))
