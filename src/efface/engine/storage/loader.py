"""Reads a slice's files at a start: the newest item of each key, what is dead, and what damage has taken."""

from collections.abc import Iterable, Iterator

import numpy as np

from efface.base.items import Item
from efface.engine.heads import Rows
from efface.engine.storage import layout
from efface.engine.storage.errors import Corrupt
from efface.engine.storage.files import SegmentFiles
from efface.engine.storage.frames import Locators
from efface.engine.storage.layout import SLOT_BYTES, slot_offset
from efface.engine.storage.segment import Front, Recovery, Segment, Tail
from efface.engine.storage.shredding import DeadPlaces
from efface.engine.storage.survey import Framed, Survey
from efface.engine.table import Table

Stored = tuple[Item, Locators]


class Loader:
    def __init__(self, files: SegmentFiles, table: Table, dead: DeadPlaces) -> None:
        self._files, self._disk, self._cipher, self._table, self._dead = files, files.disk, files.cipher, table, dead
        self.damaged = False  # it met synced bytes that were bad or gone, so items may be missing
        self.outdated = False  # the files end before what was synced
        self.lost: dict[bytes, int] = {}  # by key, the highest seqno that it found damaged
        self.has_lost_slots = False  # more is lost, and nothing tells what
        self._is_doubted = False

    def begin(self, is_doubted: bool = False) -> list[Segment]:
        """Each of these must then go to `load_segment`, in turn. Files that are doubted all need a sync."""
        segments, self._is_doubted = self._files.find(), is_doubted
        self.damaged = self.outdated = self.has_lost_slots = self._files.lacks_listed
        return segments

    def read_front(self, segment: Segment) -> Front:
        """With the slots that are known to be synced, of a segment that has yet to be loaded. A thread may call."""
        return segment.read_front(self._disk, max(segment.synced_slots or 0, segment.slots))

    def survey(self, segment: Segment, front: Front) -> Survey | None:
        return None if segment.synced_slots is None else Survey.of(self._cipher, segment, front)

    def load_segment(self, segment: Segment, survey: Survey | None) -> Iterator[Stored | Framed]:
        """With its `survey`, the records of an orderly segment come from their index frames."""
        size, tail = (self._disk.size(segment.path), survey.tail(self._disk)) if survey else (0, None)
        if survey is None or size >= layout.MAX_FILE_BYTES or (junk := survey.junk(self._disk, size, tail)) is None:
            yield from self.recover(segment)
            return
        self._dead.replaced += junk
        if tail:
            yield from self._recover(segment, tail, is_clean=not junk)
        else:
            self._files.note_loaded(segment, is_synced=0 < len(survey.slots) == segment.slots and not junk)
            segment.slots, segment.end, segment.index_end = len(survey.slots), size, survey.index_end
            if self._files.adopt(segment) and not junk:
                self._files.active = segment
        self._files.unchecked.append(segment)
        for some in survey.steps():
            items, rows = self._place_newest(segment, survey, some)
            had_frame = survey.is_framed[items]
            if len((framed := survey.framed(items[had_frame], rows[had_frame])).rows):
                yield framed
            for _, slot, slots, _, _ in survey.places[items[had_frame & ~survey.is_framed[items]]].tolist():
                segment.shred_slots(self._disk, [(segment.id, slot + slots - 1, 1, 0, 0)])
            yield from self.load_content(survey.keys[items[~survey.is_framed[items]]].tolist())
        self._note_if_empty(segment)

    def load_content(self, keys: Iterable[bytes]) -> Iterator[Stored]:
        """Of items that `load_segment` has placed. One that is damaged is left out, and counts as `lost`."""
        for key in keys:
            segment, slot, _, _, _ = place = self._table.place_of(key)
            try:
                yield self._files.read_item(place)
            except Corrupt:
                raw = self._disk.read(self._files.segments[segment].path, slot_offset(slot), SLOT_BYTES)
                self.damaged, self._files.active, self.lost[key] = True, None, layout.SLOT.unpack_from(raw)[3]
                self._table.pop_place(key)
                self._dead.drop(key, self._files.retire(place))

    def _place_newest(self, segment: Segment, survey: Survey, items: Rows) -> tuple[Rows, Rows]:
        """Of items that come newest first, those whose keys were not met before, and their rows in the table."""
        table, places = self._table, survey.places.take(items)
        keys, rows = survey.keys.take(items), np.zeros(len(items), np.intp)
        wanted = (
            np.array([key not in self._dead.dropped for key in keys.tolist()]) if self._dead.dropped else slice(None)
        )
        rows[wanted] = table.add(keys[wanted])
        order = rows.argsort(kind="stable")
        newest = (rows != 0) & ~table.placed_at(rows)
        newest[order[1:][rows[order[1:]] == rows[order[:-1]]]] = False
        self._dead.replaced += places.compress(~newest).tolist()
        table.set_places(rows[newest], places.compress(newest))
        segment.live_bytes += int(places["length"][newest].clip(1).sum())
        return items[newest], rows[newest]

    def recover(self, segment: Segment) -> Iterator[Stored]:
        """In place of `load_segment`: every item from its content."""
        yield from self._recover(segment, None, is_clean=True)
        self._note_if_empty(segment)

    def _recover(self, segment: Segment, tail: Tail | None, is_clean: bool) -> Iterator[Stored]:
        recovery = Recovery(self._disk, self._cipher, segment, tail)
        is_newest = self._files.adopt(segment)
        for key, place, content in recovery.frames():
            if self._table.place(key) or key in self._dead.dropped:
                self._dead.replaced.append(place)
            elif content is None:
                self._dead.dropped[key] = place
            else:
                self._table.set_place(key, place)
                segment.live_bytes += place[4] or 1
                yield content
        self._files.note_loaded(segment, recovery.is_synced and is_clean and not self._is_doubted)
        self._dead.replaced += recovery.junk
        self.damaged |= recovery.damaged
        self.outdated |= recovery.outdated
        self.has_lost_slots |= recovery.has_lost_slots
        for key, seqno in recovery.lost:
            self.lost[key] = max(seqno, self.lost.get(key, 0))
        if recovery.appendable and is_clean and is_newest:
            self._files.active = segment

    def _note_if_empty(self, segment: Segment) -> None:
        if not segment.live_bytes:
            self._dead.replaced.append((segment.id, 0, 0, 0, 0))  # so that `shred` is asked to delete it

    def note_unframed(self, keys: Iterable[bytes], is_stale: bool) -> None:
        """Of records that a load had to parse. A file with many that lack a current index frame counts as sparse."""
        for number, _, _, _, length in map(self._table.place_of, keys):
            if is_stale or not self._files.segments[number].index_room:
                self._files.segments[number].unframed_bytes += length
