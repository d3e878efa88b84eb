"""One segment file: what its owner remembers of it, and how it is overwritten."""

import threading
from collections.abc import Callable, Iterable, Iterator

from efface.base.disk import Disk, write_zeros
from efface.engine.storage import layout
from efface.engine.storage.cipher import Cipher
from efface.engine.storage.layout import SHREDDED_SLOT, SLOT_BYTES, slot_offset
from efface.engine.table import Place as Place

Range = tuple[int, int]

_SHORT_BYTES = 16 << 10  # quicker to read whole than in two requests


def coalesce(ranges: Iterable[Range]) -> list[Range]:
    merged: list[Range] = []
    for start, end in sorted(ranges):
        if merged and start <= merged[-1][1]:
            merged[-1] = merged[-1][0], max(end, merged[-1][1])
        elif start < end:
            merged.append((start, end))
    return merged


class Segment:
    __slots__ = (
        *("capacity", "content_start", "end", "id", "index_end", "listed_by", "live_bytes", "path", "slots"),
        "syncing",
    )

    def __init__(self, folder: str, segment: int, index_bytes: int = 0) -> None:
        self.id = segment
        self.path = f"{folder}/{layout.segment_name(segment)}"
        self.capacity = layout.capacity_of(segment)
        self.slots = 0  # how many are used
        self.index_end = self.start  # the next index frame goes here, if it fits before the content
        self.end = self.content_start = self.start + index_bytes
        self.live_bytes = 0  # of content, and one for each stub that has none
        self.listed_by: set[int] | None = None  # the trainings that its list numbers are of; None with no index frame
        self.syncing = threading.Lock()  # the kernel reports a lost write to only one of two concurrent callers

    @property
    def start(self) -> int:
        return slot_offset(self.capacity)

    def live_keys(self, disk: Disk, cipher: Cipher, is_live: Callable[[bytes], bool]) -> Iterator[bytes]:
        table = layout.opened(disk.read(self.path, slot_offset(0), self.slots * SLOT_BYTES), cipher)
        return filter(is_live, (table[at : at + 16] for at in range(0, len(table), SLOT_BYTES)))

    def index_places(self, disk: Disk, places: Iterable[Place]) -> list[Place]:
        """The index frames of these items. Only their slots know them, so ask before those are shredded."""
        lasts = [slot + slots - 1 for _, slot, slots, _, _ in places if slots > 1]
        if not lasts or self.listed_by is None:
            return []
        first = min(lasts)
        table = disk.read(self.path, slot_offset(first), (max(lasts) + 1 - first) * SLOT_BYTES)
        starts = [(last - first) * SLOT_BYTES for last in lasts]
        ranges = filter(None, [layout.index_range(table[at : at + SLOT_BYTES]) for at in starts])
        return [(self.id, 0, 0, *found) for found in ranges]

    def shred_slots(self, disk: Disk, places: Iterable[Place]) -> int:
        """Returns the bytes written, as does `zero`."""
        runs = coalesce((slot, slot + slots) for _, slot, slots, _, _ in places)
        self._prefetch_edges(disk, [(slot_offset(first), slot_offset(end)) for first, end in runs])
        for first, end in runs:
            disk.write(self.path, slot_offset(first), SHREDDED_SLOT * (end - first))
        return sum(end - first for first, end in runs) * SLOT_BYTES

    def zero(self, disk: Disk, places: Iterable[Place]) -> int:
        runs = coalesce((offset, offset + length) for _, _, _, offset, length in places)
        self._prefetch_edges(disk, runs)
        for start, end in runs:
            write_zeros(disk, self.path, start, end)
        return sum(end - start for start, end in runs)

    def _prefetch_edges(self, disk: Disk, runs: list[Range]) -> None:
        """To overwrite part of a page, the kernel must read it first, and would do so a page at a time."""
        short = [(start, end) for start, end in runs if end - start <= _SHORT_BYTES]
        edges = [(at, at + 1) for start, end in runs if end - start > _SHORT_BYTES for at in (start, end - 1)]
        disk.prefetch(self.path, short + edges)
