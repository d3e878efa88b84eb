"""Decides where a batch's items go: in the segment that takes appends, and in new ones when that is full."""

from collections.abc import Sequence

from efface.base.digests import DIGEST_BYTES
from efface.base.items import Item
from efface.engine.storage import layout
from efface.engine.storage.cipher import Cipher
from efface.engine.storage.frames import Locators, origin_of, pack_frame
from efface.engine.storage.index_frames import IndexFrame, most_bytes, pack_index_frame
from efface.engine.storage.segment import Segment
from efface.engine.table_rows import Place

SEGMENT_BYTES = 32 << 20
_MIN_SLOTS, _MAX_SLOTS = 64, 8192
_INDEX_ROOM = 1.125  # times what a segment's index frames are expected to take


class Append:
    """The part of a batch that goes to one segment."""

    __slots__ = ("end", "frames", "index_end", "index_frames", "segment", "slots", "table")

    def __init__(self, segment: Segment) -> None:
        self.segment, self.slots, self.end, self.index_end = segment, segment.slots, segment.end, segment.index_end
        self.table: list[bytes] = []
        self.frames: list[bytes | bytearray] = []
        self.index_frames: list[bytes | bytearray] = []

    def has_room(self, slots: int, index_bytes: int) -> bool:
        segment = self.segment
        fits = self.slots + slots <= segment.capacity and self.index_end + index_bytes <= segment.content_start
        return fits and self.end - segment.content_start <= SEGMENT_BYTES


class Plan:
    """It writes nothing. `items` is how many the slice will have afterwards, and `serial` that of its newest file."""

    def __init__(self, folder: str, cipher: Cipher, active: Segment | None, serial: int, items: int) -> None:
        self._folder, self._cipher, self._serial, self._items = folder, cipher, serial, items
        self._appends = [Append(active)] if active else []

    @property
    def appends(self) -> list[Append]:
        return [append for append in self._appends if append.frames]

    def room_for(self, slots: int, index_bytes: int, content_bytes: int = 0) -> Append:
        if self._appends and self._appends[-1].has_room(slots, index_bytes):
            return self._appends[-1]
        self._serial += 1
        # The next segment is taken to be like the last, with these items. Room that it does not use stays a hole.
        used, index, content = slots, index_bytes, content_bytes or 4 * index_bytes
        for last in self._appends[-1:]:
            used, content = used + last.slots, content + last.end - last.segment.content_start
            index += last.index_end - last.segment.start
        # Tables grow with the slice, so a small tenant stays small and a large one has few files.
        wanted = max(_MIN_SLOTS, 2 * self._items) * (2 if index else 1)
        capacity = layout.capacity_of(number := layout.segment_id(self._serial, max(slots, min(_MAX_SLOTS, wanted))))
        likely = index * min(capacity / used, SEGMENT_BYTES / max(content, index, 1))
        least = min(index_bytes * capacity // slots, SEGMENT_BYTES // 8) // 2
        self._appends.append(Append(Segment(self._folder, number, index_bytes + int(_INDEX_ROOM * max(likely, least)))))
        return self._appends[-1]

    def add(
        self, items: Sequence[Item], index_frames: Sequence[IndexFrame | None]
    ) -> tuple[list[Place], list[Locators]]:
        cipher, nonces, places, all_locators = self._cipher, self._cipher.nonces(), [], []
        for item, index_frame in zip(items, index_frames or [None] * len(items), strict=True):
            head = item.head
            subjects, odd_bytes = divmod(len(head.subjects), DIGEST_BYTES)
            if len(head.key) != DIGEST_BYTES or odd_bytes or subjects > layout.MAX_SUBJECTS:
                raise ValueError(f"an item needs a key and at most {layout.MAX_SUBJECTS} subjects, each of 16 bytes")
            slots = layout.slots_needed(subjects) + (index_frame is not None)
            append = self.room_for(slots, most_bytes(index_frame, head.chunks) if index_frame else 0)
            segment, offset = append.segment.id, append.end
            frame, locators = pack_frame(item, cipher, nonces, segment, offset)
            length = len(frame)
            if offset + length >= layout.MAX_FILE_BYTES:
                raise ValueError(f"an item of {length} bytes is too large to store")
            flags = (layout.HAS_BODY if item.body else 0) | (layout.INDEXED if index_frame else 0)
            append.table.append(layout.pack_slots(head, flags, offset, length, cipher))
            append.frames.append(frame)
            if index_frame:
                packed = pack_index_frame(index_frame, locators, origin_of(segment, offset), cipher, next(nonces))
                append.table.append(layout.pack_index_slot(head.chunks, append.index_end, len(packed)))
                append.index_frames.append(packed)
                append.index_end += len(packed)
            places.append((segment, append.slots, slots, offset, length))
            all_locators.append(locators)
            append.slots += slots
            append.end = offset + length
        return places, all_locators
