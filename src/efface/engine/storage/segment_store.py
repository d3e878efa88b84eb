"""One slice's files: items are appended, and overwritten where they lie once they are replaced or dropped.

After a crash or a power loss, `load` gives for each key its last synced item or a later one. It may give an item
that was dropped since the last `shred`, but never one older than that. Corrupt bytes are never returned.
"""

import asyncio
import errno
from collections.abc import AsyncIterator, Callable, Iterable, Iterator, Sequence
from functools import partial
from itertools import chain

import numpy as np

from efface.base.digests import DIGEST_BYTES
from efface.base.disk import Disk
from efface.base.items import Item
from efface.base.pace import without_rests
from efface.base.room import room_on
from efface.engine.heads import KEY, Heads, Keys, Mask, Rows, distinct, keys_in
from efface.engine.storage import layout, shredding
from efface.engine.storage.cipher import Cipher
from efface.engine.storage.frames import Locators, origin_of, pack_frame, unpack_frame, unpack_id
from efface.engine.storage.index_frames import (
    IndexRegion,
    ListNumbers,
    Whereabouts,
    most_bytes,
    pack_index_frame,
    wants_index_frame,
)
from efface.engine.storage.layout import SLOT_BYTES, Extent, slot_offset
from efface.engine.storage.notes import Notes
from efface.engine.storage.parcels import Parcel, Resealed, read_parcels
from efface.engine.storage.recovery import Loaded, Recovery, Stored, indexed_items, origins_of, read_front
from efface.engine.storage.segment import Range, Segment, coalesce
from efface.engine.table import PLACE, Place, Table

SEGMENT_BYTES = 32 << 20
_MIN_SLOTS, _MAX_SLOTS = 64, 8192
_WORTH_MOVING_BYTES = 64 << 10
_PLACES_A_STEP = 512
_PAGE_BYTES = 4096
_RENEWED_AT_ONCE = 8  # segments, between two shreds
_INDEX_ROOM = 1.125  # times what a segment's index frames are expected to take


class _Append:
    """The part of a batch that goes to one segment."""

    def __init__(self, segment: Segment) -> None:
        self.segment, self.slots, self.end = segment, segment.slots, segment.end
        self.index_end = segment.index_end
        self.table: list[bytes] = []  # the fields of each slot
        self.frames: list[bytes] = []
        self.index_frames: list[bytes] = []

    def has_room(self, slots: int, index_bytes: int) -> bool:
        segment = self.segment
        fits = self.slots + slots <= segment.capacity and self.index_end + index_bytes <= segment.content_start
        return fits and self.end - segment.content_start <= SEGMENT_BYTES


async def _by_segment(places: Iterable[Place]) -> dict[int, list[Place]]:
    grouped: dict[int, list[Place]] = {}
    for count, place in enumerate(places, 1):
        grouped.setdefault(place[0], []).append(place)
        if not count % _PLACES_A_STEP:
            await asyncio.sleep(0)
    return grouped


class SegmentStore:
    """Used from one event loop. `load` comes first, and may run inside `disk.run`."""

    def __init__(self, disk: Disk, folder: str, cipher: Cipher, table: Table | None = None) -> None:
        """A `table` that will hold the same keys anyway spares it one of its own."""
        self._disk, self._folder, self._cipher = disk, folder, cipher
        self._table = Table() if table is None else table
        self._segments: dict[int, Segment] = {}
        self._active: Segment | None = None
        self._serial = self._first_serial()  # of the newest segment
        self._replaced: list[Place] = []
        self._dropped: dict[bytes, Place] = {}  # for each key, the newest frame that was dropped
        self._strays: list[str] = []  # names that are not this store's segments
        self._emptied: list[str] = []  # paths of segments that hold only zeros
        self._unsynced: dict[int, Segment] = {}
        self._changes = self._synced_changes = 0
        self._names_changed_at = 0  # `_changes` when a file was last made or removed
        self._syncing, self._shredding = asyncio.Lock(), asyncio.Lock()
        self.damaged = False  # load met synced bytes that were bad, so items may be missing
        self.failed = (
            False  # a sync failed: nothing more is written, and only a new SegmentStore can tell what is stored
        )
        self.shredded: Extent | None = None  # what lay here when the last finished `shred` began
        self.unframed: list[bytes] = []  # keys that were loaded with a bad index frame, and should be put again
        self._unindexed: list[Segment] = []  # with wide records that version 1 wrote
        self._usual_bytes = 0, 1  # of a recent index frame, and of its content
        self.notes = Notes()  # verification's

    def __len__(self) -> int:
        return self._table.places

    def __contains__(self, key: bytes) -> bool:
        return self._table.place(key) is not None

    @property
    def nbytes(self) -> int:
        """The size of its files."""
        return sum(segment.end for segment in self._segments.values())

    @property
    def dirty(self) -> bool:
        """Whether anything awaits `shred`."""
        return bool(self._replaced or self._dropped or self._strays or self._emptied) or self._shredding.locked()

    def load(self) -> Iterator[Stored]:
        """The last-written item of each key, read from its content. Raises Unreadable on another key or format."""
        for segment in self.begin_load():
            for loaded in self.load_segment(segment, b"", lambda heads: np.ones(len(heads), bool)):
                yield from loaded.items
                yield from ((self.get(key), ()) for key in loaded.heads.keys.tolist())

    def begin_load(self) -> list[Segment]:
        """A quicker `load`, in parts: each of these must then go to `load_segment`, in turn."""
        ids, self._strays, serial = layout.sort_names(self._disk.listdir(self._folder))
        self._serial = serial or self._serial
        return [Segment(self._folder, number) for number in reversed(ids)]

    def load_segment(
        self, segment: Segment, front: bytes, stops: Callable[[Heads], Mask] | None = None, is_doubted: bool = False
    ) -> Iterator[Loaded]:
        """Items whose heads `stops` picks are read from their content, as are those that have no index frame.

        If the files are doubted, the content of the others is checked too.
        """
        recovery, is_newest = Recovery(self._disk, self._cipher, segment, front), not self._segments
        # What a killed process wrote can be read, and yet not be on the disk.
        self._segments[segment.id] = self._unsynced[segment.id] = segment
        self._changes = self._names_changed_at = 1
        for items in recovery.steps(is_doubted):
            if is_doubted:
                recovery.check_content(items)
            loaded = self._load_step(recovery, items, stops)
            is_unindexed = segment.listed_by is None and any(wants_index_frame(item) for item, _ in loaded.items)
            if is_unindexed and segment not in self._unindexed[-1:]:
                self._unindexed.append(segment)
            if loaded.items or len(loaded.heads):
                yield loaded
        self._replaced += recovery.junk
        if not segment.live_bytes:
            self._replaced.append((segment.id, 0, 0, 0, 0))  # so that `shred` is asked to delete it
        self.damaged |= recovery.damaged
        if is_newest and recovery.appendable and not recovery.damaged:
            self._active = segment

    def _load_step(self, recovery: Recovery, items: Rows, stops: Callable[[Heads], Mask] | None) -> Loaded:
        items, rows = self._place_newest(recovery, items)
        framed = np.flatnonzero(recovery.is_framed[items])
        if stops and len(framed):
            framed = framed[~stops(recovery.heads(items[framed]))]
        frames, sound = recovery.frames(items[framed])
        recovery.is_framed[items[framed[~sound]]] = False
        in_columns = np.append(framed[sound], np.flatnonzero(recovery.is_stub[items]))
        heads = recovery.heads(items[in_columns])
        heads.fields["version"][: len(frames)] = [frame.version for frame in frames]
        stored, others = [], np.delete(items, in_columns)
        lacks_frame = recovery.should_have_frame[others] & ~recovery.is_framed[others]
        columns = recovery.keys[others].tolist(), recovery.places[others].tolist(), lacks_frame.tolist()
        for key, place, is_unframed in zip(*columns, strict=True):
            if content := recovery.content(place):
                stored.append(content)
                if is_unframed:
                    self.unframed.append(key)
            else:
                self._table.pop_place(key)
                self._dropped[key] = self._retire(place)
        origins, region = origins_of(recovery.places[items[framed[sound]]]), recovery.region(items[framed[sound]])
        return Loaded(stored, heads, rows[in_columns], frames, Whereabouts(origins, region.list_numbers()))

    def _place_newest(self, recovery: Recovery, items: Rows) -> tuple[Rows, Rows]:
        """Of items that come newest first, those whose keys were not met before, and their rows in the table."""
        table, places = self._table, recovery.places.take(items)
        keys, rows = recovery.keys.take(items), np.zeros(len(items), np.intp)
        wanted = np.array([key not in self._dropped for key in keys.tolist()]) if self._dropped else slice(None)
        rows[wanted] = table.add(keys[wanted])
        order = rows.argsort(kind="stable")
        newest = (rows != 0) & ~table.placed_at(rows)
        newest[order[1:][rows[order[1:]] == rows[order[:-1]]]] = False
        self._replaced += places[~newest].tolist()
        table.set_places(rows[newest], places[newest])
        recovery.segment.live_bytes += int(places["length"][newest].clip(1).sum())
        return items[newest], rows[newest]

    def index_frames_in(self, segment: Segment, front: bytes, most: int | None = None) -> IndexRegion:
        """Before the segment is loaded, so replaced ones too."""
        return IndexRegion(front, segment.id, indexed_items(front, segment)[1][:most], self._cipher)

    def reserve(self, keys: int) -> None:
        self._table.reserve(keys)

    @property
    def serial(self) -> int:
        """Of the newest segment."""
        return self._serial

    @property
    def segment_count(self) -> int:
        return len(self._segments)

    @property
    def has_index_frames(self) -> bool:
        return any(segment.listed_by is not None for segment in self._segments.values())

    def unlisted(self, trainings: set[int]) -> list[Segment]:
        """The closed segments whose list numbers are missing, or are not of these trainings."""
        return [
            segment
            for segment in self._segments.values()
            if segment.listed_by is not None and segment.listed_by != trainings and segment is not self._active
        ]

    async def write_list_numbers(self, segment: Segment, numbers_of: Callable[[Keys, Rows], ListNumbers]) -> None:
        """Of its items, given their keys and chunk counts. They are only hints, so nothing waits for a sync."""
        async with self._shredding:  # or this could write a frame back that was zeroed meanwhile
            if segment.id not in self._segments:
                return
            await self.notes.before_shredding(self._disk, self._cipher, self._folder, {segment.id: []})
            before = await self._disk.run(partial(read_front, self._disk, segment, or_all=False))
            self._refuse_if_failed()
            firsts, slots = indexed_items(before, segment)
            table = layout.opened(before[SLOT_BYTES : slot_offset(segment.slots)], self._cipher)
            keys = np.frombuffer(table, KEY)[:: SLOT_BYTES // DIGEST_BYTES].take(firsts[firsts >= 0])
            front, slots = bytearray(before), slots[firsts >= 0]
            region = IndexRegion(front, segment.id, slots, self._cipher)
            region.set_list_numbers(numbers_of(keys, slots["number"].astype(np.intp)))
            if front != before:  # on the loop, since a thread would outlive the lock if this were cancelled
                self._disk.write(segment.path, segment.start, bytes(memoryview(front)[segment.start :]))

    def get(self, key: bytes) -> Item:
        """Raises KeyError or Corrupt."""
        segment, slot, slots, offset, length = self._place(key)
        path, read = self._segments[segment].path, self._disk.read
        table = read(path, slot_offset(slot), slots * SLOT_BYTES)
        return unpack_frame(table, read(path, offset, length), self._cipher, segment)[0]

    def stored_bytes(self, key: bytes) -> int:
        return self._place(key)[4]

    def get_many(self, keys: Sequence[bytes]) -> list[Item]:
        return [self.get(key) for key in keys]

    async def warm(self, keys: Sequence[bytes], with_frames: bool) -> None:
        """Has a thread read these items' slots, and perhaps their frames, so that the loop waits for no disk."""
        disk, pages = self._disk, dict[str, list[Range]]()
        for segment, slot, slots, offset, length in self._table.places_at(
            self._table.find(keys_in(b"".join(keys)))
        ).tolist():
            if slots and segment in self._segments:
                ranges = pages.setdefault(self._segments[segment].path, [])
                ranges.append((slot_offset(slot) & -_PAGE_BYTES, -(-slot_offset(slot + slots) & -_PAGE_BYTES)))
                if with_frames:
                    ranges.append((offset, offset + length))

        def read() -> None:
            runs = {path: coalesce(ranges) for path, ranges in pages.items()}
            for path, some in runs.items():
                disk.prefetch(path, some)
            for path, some in runs.items():
                for _, end in some:
                    disk.read(path, end - 1, 1)

        if pages:
            await disk.run(read)

    def get_id(self, key: bytes) -> str:
        """Only an item's id, at the same cost whatever its size. Raises KeyError or Corrupt."""
        segment, _, _, offset, length = self._place(key)
        return unpack_id(partial(self._disk.read, self._segments[segment].path, offset), length, self._cipher, key)

    def put(self, items: Sequence[Item]) -> list[Locators]:
        """Appends without syncing. An item replaces the one with its key. After an error, nothing has changed."""
        self._refuse_if_failed()
        appends, places, locators = self._lay_out(items)
        self._append(appends)
        for item, place in zip(items, places, strict=True):
            if old := self._table.set_place(item.head.key, place):
                self._replaced.append(self._retire(old))
        return locators

    def put_resealed(self, records: Resealed) -> Loaded:
        """As `put`, for keys that it does not have."""
        self._refuse_if_failed()
        count, slots, index_bytes = len(records.heads), len(records.slots), len(records.index_frames)
        self._usual_bytes = index_bytes // count, len(records.content) // count
        if not (self._active and (append := _Append(self._active)).has_room(slots, index_bytes)):
            append = _Append(self._new_segment(self._serial + 1, slots, index_bytes, count))
        append.table = records.placed_at(append.end, append.index_end)
        append.frames, append.index_frames = [records.content], [records.index_frames] if index_bytes else []
        firsts, places = records.slots.take(records.firsts), np.empty(count, PLACE)
        places["segment"], places["offset"], places["length"] = append.segment.id, firsts["offset"], firsts["length"]
        places["slot"], places["slots"] = append.slots + records.firsts, layout.slot_counts(firsts)
        append.slots, append.index_end = append.slots + slots, append.index_end + index_bytes
        append.end += len(records.content)
        self._append([append])
        self._table.set_places(rows := self._table.add(records.heads.keys), places)
        return Loaded([], records.heads, rows, records.frames, Whereabouts(origins_of(places), None))

    async def parcels(self) -> AsyncIterator[Parcel]:
        """Of the records that have an index frame, oldest first. Each holds only what is live as it is yielded."""

        def are_live(segment: int, keys: Keys, slots: Rows) -> Mask:
            places = self._table.places_at(rows := self._table.find(keys))
            live: Mask = (places["segment"] == segment) & (places["slot"] == slots) & ~self._table.dead_at(rows)
            return live

        for segment in sorted(self._segments.values(), key=lambda each: each.id):
            if segment.listed_by is not None:
                async for parcel in read_parcels(self._disk, self._cipher, segment, partial(are_live, segment.id)):
                    yield parcel

    def _append(self, appends: list[_Append]) -> None:
        self._write(appends)
        for append in appends:
            segment = self._active = self._segments[append.segment.id] = self._unsynced[append.segment.id] = (
                append.segment
            )
            segment.live_bytes += append.end - segment.end
            segment.slots, segment.end, segment.index_end = append.slots, append.end, append.index_end
            if append.index_frames:
                segment.listed_by = set()
            self._serial = layout.serial_of(segment.id)

    async def put_stubs(self, take: Callable[[], tuple[Rows, Heads]]) -> tuple[Rows, Heads, int]:
        """Writes stubs over their records' slots. Durable after the next `shred`.

        `take` gives distinct rows of the table with their stubs, and nothing else runs from then until this returns.
        Returns those that fit, and the bytes of the frames that they replace.
        """
        async with self._shredding:  # or this could write a slot back that was shredded meanwhile
            self._refuse_if_failed()
            rows, stubs = take()
            places = self._table.places_at(rows)
            order = np.lexsort((places["slot"], places["segment"]))
            order = order[shredding.fit_in_slots(stubs)[order]]
            rows, stubs, places = rows[order], stubs.take(order), places[order]
            slots, numbers = shredding.pack_stubs(stubs, self._cipher), places["segment"]
            self._changes += 1
            for number in distinct(numbers).tolist():
                some = slice(*numbers.searchsorted([number, number + 1]).tolist())
                segment = self._unsynced[number] = self._segments[number]
                try:
                    self._replaced += shredding.write_stubs(self._disk, segment, places[some], slots[some])
                except OSError:
                    self.failed = True  # the table no longer says what is stored
                    raise
                segment.live_bytes -= int(places["length"][some].clip(1).sum()) - (some.stop - some.start)
            replaced_bytes = int(places["length"].sum())
            places["slots"], places["offset"], places["length"] = 1, 0, 0
            self._table.set_places(rows, places)
            return rows, stubs, replaced_bytes

    def drop(self, keys: Iterable[bytes]) -> None:
        """Durable after the next `shred`. Unknown keys are ignored."""
        for key in keys:
            if place := self._table.pop_place(key):
                if key in self._dropped:
                    self._replaced.append(self._dropped[key])
                self._dropped[key] = self._retire(place)

    async def sync(self) -> None:
        """Makes all earlier puts durable. Concurrent callers share the work."""
        wanted = self._changes
        if self._synced_changes < wanted:
            await without_rests(self._sync_through(wanted))
        self._refuse_if_failed()

    async def _sync_through(self, changes: int) -> None:
        async with self._syncing:
            if self._synced_changes < changes:
                await self._sync_now()

    async def shred(self) -> int:
        """Syncs, then durably overwrites what was replaced or dropped before the call. Returns the bytes written."""
        async with self._shredding:
            emptied = [segment for segment in self._segments.values() if not segment.live_bytes]
            if self._active in emptied:
                self._active = None
            extent = self.extent()
            replaced, dropped, self._replaced, self._dropped = self._replaced, self._dropped, [], {}
            try:
                written = await self._shred_places(replaced, dropped.values())
            except BaseException:
                self._replaced += replaced + [place for key, place in dropped.items() if key in self._dropped]
                self._dropped = dropped | self._dropped
                raise
            if emptied or self._emptied or self._strays:
                await without_rests(self._remove(emptied))
            self.shredded = extent
            return written

    async def _remove(self, emptied: list[Segment]) -> None:
        async with self._syncing:  # no sync that names them is then under way, and no later one will
            for segment in emptied:
                self._emptied.append(self._segments.pop(segment.id).path)
                self._unsynced.pop(segment.id, None)
            self._unindexed = [segment for segment in self._unindexed if segment.id in self._segments]
            await self._disk.run(partial(self._delete, self._emptied, self._strays))
        self._emptied, self._strays = [], []

    def sparse_keys(self, limit: int) -> list[bytes]:
        """Live keys of mostly dead files, and of a few that lack index frames. Once the caller has put them again,
        `shred` deletes those files."""
        sparse = [
            segment
            for segment in self._segments.values()
            if 0 < 2 * segment.live_bytes < segment.end - segment.content_start
            and (segment is not self._active or segment.end - segment.content_start > _WORTH_MOVING_BYTES)
        ]
        if self._unindexed and room_on(self._disk).spare_bytes > 2 * _RENEWED_AT_ONCE * SEGMENT_BYTES:
            sparse += [segment for segment in self._unindexed[:_RENEWED_AT_ONCE] if segment.live_bytes]
        if self._active in sparse:
            self._active = None
        keys: dict[bytes, None] = {}
        for key in chain.from_iterable(
            s.live_keys(self._disk, self._cipher, partial(self._lies_in, s)) for s in sparse
        ):
            if len(keys) == limit:
                break
            keys[key] = None
        return list(keys)

    async def destroy(self) -> None:
        """Overwrites and deletes all files. After a crash in the middle, `load` finds all items or none."""
        async with self._shredding, self._syncing:
            self._table, self._segments, self._unsynced, self._active = Table(), {}, {}, None
            self._replaced, self._dropped, self._strays, self._emptied = [], {}, [], []
            self._synced_changes, self._serial, self._unindexed = self._changes, self._first_serial(), []
            self.failed = True  # until the files are gone, a put would be destroyed with them
            await self._disk.run(self._destroy_files)
            self.damaged = self.failed = False
            self.shredded, self.notes = None, Notes()

    def _first_serial(self) -> int:
        """Random, so that the names of a destroyed store, and with them its locators, do not come back."""
        return 1 + (int.from_bytes(self._cipher.entropy(4)) >> 33 - layout.SERIAL_BITS)

    def extent(self) -> Extent:
        """How much has been written."""
        if self._active is None:
            return Extent(self._serial + 1, 0, 0, self._table.places)
        active = self._active
        return Extent(
            self._serial, active.slots, active.end, self._table.places, (active.index_end, active.content_start)
        )

    def _place(self, key: bytes) -> Place:
        if place := self._table.place(key):
            return place
        raise KeyError("no item has this key")

    def _lies_in(self, segment: Segment, key: bytes) -> bool:
        return (place := self._table.place(key)) is not None and place[0] == segment.id

    def _retire(self, place: Place) -> Place:
        segment, _, _, _, length = place
        self._segments[segment].live_bytes -= length or 1
        return place

    def _refuse_if_failed(self) -> None:
        if self.failed:
            raise OSError(errno.EIO, "an earlier write to this segment store could not be made durable", self._folder)

    def _lay_out(self, items: Sequence[Item]) -> tuple[list[_Append], list[Place], list[Locators]]:
        cipher, nonces, serial = self._cipher, self._cipher.nonces(), self._serial
        append = _Append(self._active) if self._active else None
        appends, places, all_locators = [append] if append else [], [], []
        for item in items:
            head = item.head
            subjects, odd_bytes = divmod(len(head.subjects), DIGEST_BYTES)
            if len(head.key) != DIGEST_BYTES or odd_bytes or subjects > layout.MAX_SUBJECTS:
                raise ValueError(f"an item needs a key and at most {layout.MAX_SUBJECTS} subjects, each of 16 bytes")
            is_indexed = item.inputs is not None and wants_index_frame(item)
            slots, index_bytes = layout.slots_needed(subjects) + is_indexed, most_bytes(item) if is_indexed else 0
            if append is None or not append.has_room(slots, index_bytes):
                serial += 1
                appends.append(append := _Append(self._new_segment(serial, slots, index_bytes, len(items))))
            segment, offset, index = append.segment.id, append.end, None
            frame, locators = pack_frame(item, cipher, nonces, segment, offset)
            length = len(frame)
            if offset + length >= layout.MAX_FILE_BYTES:
                raise ValueError(f"an item of {length} bytes is too large to store")
            if is_indexed:
                index_frame = pack_index_frame(item, locators, origin_of(segment, offset), cipher, next(nonces))
                append.index_frames.append(index_frame)
                index = append.index_end, len(index_frame)
                append.index_end += len(index_frame)
                self._usual_bytes = len(index_frame), length
            append.table += layout.slot_fields(head, item.body is not None, offset, length, index)
            append.frames.append(frame)
            places.append((segment, append.slots, slots, offset, length))
            all_locators.append(locators)
            append.slots += slots
            append.end = offset + length
        return [append for append in appends if append.frames], places, all_locators

    def _new_segment(self, serial: int, slots: int, index_bytes: int, coming: int) -> Segment:
        """Tables grow with the slice, so a small tenant stays small and a large one has few files."""
        usual, content_bytes = self._usual_bytes
        slots_an_item = 2 if usual or index_bytes else 1
        wanted = max(slots, _MIN_SLOTS, min(_MAX_SLOTS, 2 * slots_an_item * (self._table.places + coming)))
        number = layout.segment_id(serial, wanted)
        items = min(
            layout.capacity_of(number) // 2, SEGMENT_BYTES // max(content_bytes, 1 if usual else 4 * index_bytes)
        )
        return Segment(self._folder, number, index_bytes + int(_INDEX_ROOM * items * (usual or index_bytes)))

    def _write(self, appends: list[_Append]) -> None:
        disk = self._disk
        self._changes += 1
        for count, append in enumerate(appends, 1):
            segment, table = append.segment, layout.pack_slots(append.table, self._cipher)
            try:
                # Slots before frames: `inspect` may be looking, and takes bytes without a slot for leftovers.
                if segment is self._active:
                    disk.write(segment.path, slot_offset(segment.slots), table)
                else:
                    self._names_changed_at = self._changes
                    disk.create(segment.path)
                    # The whole table, so that shredding never needs free space.
                    disk.write(
                        segment.path, 0, (layout.pack_header(self._cipher, 0) + table).ljust(segment.start, b"\0")
                    )
                disk.write(segment.path, segment.end, b"".join(append.frames))
                if append.index_frames:
                    disk.write(segment.path, segment.index_end, b"".join(append.index_frames))
            except OSError:
                self._take_back(appends[:count])
                raise

    def _take_back(self, appends: list[_Append]) -> None:
        self.failed = True  # unless all of this works
        self._names_changed_at = self._changes
        for append in appends:
            segment = append.segment
            if segment is self._active:
                self._disk.truncate(segment.path, segment.end)
                self._disk.write(
                    segment.path, slot_offset(segment.slots), bytes((append.slots - segment.slots) * SLOT_BYTES)
                )
                # Not further than was written, since that would need the space that is lacking.
                written = self._disk.read(segment.path, segment.index_end, append.index_end - segment.index_end)
                self._disk.write(segment.path, segment.index_end, bytes(len(written.rstrip(b"\0"))))
                self._unsynced[segment.id] = segment
            else:
                self._disk.remove(segment.path)
        self._active = None  # were its bytes used again, a power loss could mix the two attempts
        self.failed = False

    def _durably(self, sync: Callable[[str], None], path: str) -> None:
        self._refuse_if_failed()
        try:
            sync(path)
        except OSError:
            self.failed = True
            raise

    def _sync_file(self, segment: Segment) -> None:
        with segment.syncing:
            self._durably(self._disk.sync, segment.path)

    async def _sync_now(self) -> None:
        changes, segments, self._unsynced = self._changes, self._unsynced, {}
        slots = {segment: segment.slots for segment in segments.values()}
        try:
            await self._disk.run(partial(self._flush, slots, self._names_changed_at > self._synced_changes))
        except BaseException:
            self._unsynced |= segments
            raise
        self._synced_changes = changes

    def _flush(self, slots: dict[Segment, int], names_changed: bool) -> None:
        for segment in slots:
            self._sync_file(segment)
        if names_changed:
            self._durably(self._disk.sync_folder, self._folder)
        # The count is not synced itself. If it is lost it is too low, which is safe.
        for segment, count in slots.items():
            if count:
                self._disk.write(segment.path, 0, layout.pack_header(self._cipher, count))

    async def _shred_places(self, replaced: list[Place], dropped: Iterable[Place]) -> int:
        for number, places in (await _by_segment([*replaced, *dropped])).items():
            if (segment := self._segments[number]).listed_by is not None and any(place[2] > 1 for place in places):
                # Kept for another try, if this one fails.
                replaced += await self._disk.run(partial(segment.index_places, self._disk, places))
        older, newest = await _by_segment(replaced), await _by_segment(dropped)
        frames = {segment: older.get(segment, []) + newest.get(segment, []) for segment in older | newest}
        if newest:  # a key that goes with no stub is beyond an incremental scan
            self.notes.take()
        offsets = {segment: [place[3] for place in places] for segment, places in frames.items()}
        await self.notes.before_shredding(self._disk, self._cipher, self._folder, offsets)
        # Each step is durable before the next. Were it not, a power loss could leave an item with neither its old frame
        # nor its new one, an old frame in the place of a dropped one, or a live slot over a zeroed frame.
        await self.sync()
        slots = {segment: [place for place in places if place[2]] for segment, places in older.items()}
        frames = {segment: [place for place in places if place[4]] for segment, places in frames.items()}
        written = await self._overwrite(Segment.shred_slots, slots)
        written += await self._overwrite(Segment.shred_slots, newest)
        return written + await self._overwrite(Segment.zero, frames)

    async def _overwrite(self, write: Callable[[Segment, Disk, list[Place]], int], work: dict[int, list[Place]]) -> int:
        disk, segments, written = self._disk, {number: self._segments[number] for number in work}, 0

        def do(step: shredding.Step) -> int:
            size = sum(write(segments[number], disk, places) for number, places, _ in step)
            for number, _, is_last in step:
                if is_last:
                    self._sync_file(segments[number])
            return size

        for step in shredding.in_steps(work):
            written += await disk.run(partial(do, step))
        return written

    def _delete(self, emptied: list[str], strays: list[str]) -> None:
        for name in strays:
            path = f"{self._folder}/{name}"
            (self._disk.remove_tree if self._disk.is_folder(path) else self._disk.shred_file)(path)
        for path in emptied:
            self._disk.remove(path)
        self._durably(self._disk.sync_folder, self._folder)

    def _destroy_files(self) -> None:
        disk = self._disk
        segments, _, serial = layout.sort_names(disk.listdir(self._folder))
        if segments:
            disk.create(f"{self._folder}/{layout.end_name(serial + 1)}")
            disk.sync_folder(self._folder)
        for name in disk.listdir(self._folder):  # the end mark sorts after every segment
            if not disk.is_folder(path := f"{self._folder}/{name}"):
                disk.shred_file(path)
        disk.remove_tree(self._folder)
