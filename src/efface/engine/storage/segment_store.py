"""One slice's files: items are appended, and overwritten where they lie once they are replaced or dropped.

After a crash or a power loss, `load` gives for each key its last synced item or a later one. It may give an item
that was dropped since the last `shred`, but never one older than that. Corrupt bytes are never returned.
"""

import asyncio
import errno
import threading
from collections.abc import AsyncGenerator, Callable, Iterable, Iterator, Sequence
from contextlib import suppress
from functools import partial
from itertools import chain

import numpy as np

from efface.base.disk import Disk, write_zeros
from efface.base.items import Body, Item
from efface.base.pace import without_rests
from efface.engine.heads import Heads, Keys, Mask, Rows, keys_in
from efface.engine.storage import layout
from efface.engine.storage.appending import Append, Plan
from efface.engine.storage.cipher import Cipher
from efface.engine.storage.errors import Corrupt
from efface.engine.storage.frames import Locators, unpack_body, unpack_frame, unpack_id
from efface.engine.storage.index_frames import IndexFrame, ListNumbers, Whereabouts
from efface.engine.storage.layout import SLOT_BYTES, Extent, slot_offset
from efface.engine.storage.manifest import Listing
from efface.engine.storage.notes import Notes
from efface.engine.storage.parcels import Parcel, add_parcel, read_parcels
from efface.engine.storage.segment import Place, Range, Recovery, Segment, coalesce
from efface.engine.storage.shredding import Shredder, by_segment
from efface.engine.storage.survey import Framed, Survey, origins_of
from efface.engine.table import Table

Stored = tuple[Item, Locators]

_PAGE_BYTES = 4096
_FEW = 64  # items, which the loop reads in one step even off a cold disk
_WORTH_MOVING_BYTES = 64 << 10
_ROOMY_SHARE = 0.1  # five times the reserve at which writes stop


class SegmentStore:
    """Used from one event loop. `load` comes first, and may run inside `disk.run`."""

    def __init__(
        self, disk: Disk, folder: str, cipher: Cipher, table: Table | None = None, listing: Listing | None = None
    ) -> None:
        """A `table` that will hold the same keys anyway spares it one of its own.

        Without a `listing`, it cannot tell that a file is old or missing.
        """
        self._disk, self._folder, self._cipher, self._listing = disk, folder, cipher, listing
        self._table = Table() if table is None else table
        self._segments: dict[int, Segment] = {}
        self._active: Segment | None = None
        self._serial = self._first_serial()  # of the newest segment
        self._replaced: list[Place] = []
        self._dropped: dict[bytes, Place] = {}  # for each key, the newest frame that was dropped
        self._stubbed: list[Place] = []  # the further slots and the frames of records whose first slot is a stub now
        self._strays: list[str] = []  # names that are not this store's segments
        self._emptied: list[str] = []  # paths of segments that hold only zeros
        self._listed: set[int] = set()  # segments that are gone, or hold only zeros, and have yet to be struck out
        self._unsynced: dict[int, Segment] = {}
        self._changes = self._synced_changes = 0
        self._names_changed_at = 0  # `_changes` when a file was last made or removed
        self._syncing, self._shredding = asyncio.Lock(), asyncio.Lock()
        self._syncing_names = threading.Lock()  # as a segment's `syncing`
        self.damaged = False  # load met synced bytes that were bad or gone, so items may be missing
        self.outdated = False  # its files end before what was synced
        self.lost: dict[bytes, int] = {}  # by key, the highest seqno that load found damaged
        self.has_lost_slots = False  # it lost more, and cannot tell what
        self.failed = (
            False  # a sync failed: nothing more is written, and only a new SegmentStore can tell what is stored
        )
        self.shredded: Extent | None = None  # what lay here when the last finished `shred` began
        self.unchecked: list[Segment] = []  # with content that a load or a copy has not given to the index
        self.notes = Notes()  # verification's

    def __len__(self) -> int:
        return self._table.places

    def __contains__(self, key: bytes) -> bool:
        return self._table.place(key) is not None

    @property
    def nbytes(self) -> int:
        """The size of its files, without their holes."""
        return sum(segment.index_end + segment.content_bytes for segment in self._segments.values())

    @property
    def dead_bytes(self) -> int:
        """What replaced and dropped items take of that."""
        return sum(segment.dead_bytes for segment in self._segments.values())

    @property
    def has_emptied_file(self) -> bool:
        """Whether `shred` would delete one."""
        return not all(segment.live_bytes for segment in self._segments.values())

    @property
    def dirty(self) -> bool:
        """Whether anything awaits `shred`."""
        waiting = self._replaced or self._dropped or self._stubbed or self._strays or self._emptied or self._listed
        return bool(waiting) or self._shredding.locked()

    def load(self) -> Iterator[Stored]:
        """The last-written item of each key, read from its content. Raises Unreadable on another key or format."""
        for segment in self.begin_load():
            yield from self._recover(segment)

    def begin_load(self) -> list[Segment]:
        """A quicker `load`, in parts: each of these must then go to `load_segment`, in turn."""
        disk, folder = self._disk, self._folder
        ids, self._strays, serial = layout.sort_names(disk.listdir(folder))
        listed = self._listing.slots() if self._listing else {}
        self._listed = listed.keys() - ids
        self.damaged = self.outdated = self.has_lost_slots = bool(self._listed)
        self._serial = max([serial, *map(layout.serial_of, self._listed)]) or self._serial
        segments = [Segment(folder, number) for number in reversed(ids)]
        for segment in segments:
            index_room, segment.search_rule = layout.index_fields_in(disk.read(segment.path, 0, SLOT_BYTES))
            segment.content_start += index_room
            segment.slots = listed.get(segment.id, 0)  # at least
        return segments

    def survey(self, segment: Segment, front: bytes) -> Survey | None:
        """Of the slots that are known to be synced, in a segment that has yet to be loaded."""
        synced = layout.unpack_header(front[:SLOT_BYTES], self._cipher, segment.path)
        return None if synced is None else Survey.of(self._cipher, segment, front, max(synced, segment.slots))

    def load_segment(self, segment: Segment, front: bytes) -> Iterator[Stored | Framed]:
        """With its `front`, the records of an orderly segment come from their index frames."""
        survey, size = self.survey(segment, front), self._disk.size(segment.path) if front else 0
        if survey is None or size >= layout.MAX_FILE_BYTES or not survey.is_orderly(self._disk, size):
            yield from self._recover(segment)
            return
        segment.slots, segment.end, segment.index_end = len(survey.slots), size, survey.index_end
        if self._adopt(segment):
            self._active = segment
        self.unchecked.append(segment)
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
            try:
                yield self.get_located(key)
            except Corrupt:
                segment, slot, _, _, _ = self._place(key)
                raw = self._disk.read(self._segments[segment].path, slot_offset(slot), SLOT_BYTES)
                self.damaged, self._active, self.lost[key] = True, None, layout.SLOT.unpack_from(raw)[3]
                self.drop([key])

    def _place_newest(self, segment: Segment, survey: Survey, items: Rows) -> tuple[Rows, Rows]:
        """Of items that come newest first, those whose keys were not met before, and their rows in the table."""
        table, places = self._table, survey.places.take(items)
        keys, rows = survey.keys.take(items), np.zeros(len(items), np.intp)
        wanted = np.array([key not in self._dropped for key in keys.tolist()]) if self._dropped else slice(None)
        rows[wanted] = table.add(keys[wanted])
        order = rows.argsort(kind="stable")
        newest = (rows != 0) & ~table.placed_at(rows)
        newest[order[1:][rows[order[1:]] == rows[order[:-1]]]] = False
        self._replaced += places.compress(~newest).tolist()
        table.set_places(rows[newest], places.compress(newest))
        segment.live_bytes += int(places["length"][newest].clip(1).sum())
        return items[newest], rows[newest]

    def _recover(self, segment: Segment) -> Iterator[Stored]:
        recovery = Recovery(self._disk, self._cipher, segment, segment.slots)
        is_newest = self._adopt(segment)
        for key, place, content in recovery.frames():
            if self._table.place(key) or key in self._dropped:
                self._replaced.append(place)
            elif content is None:
                self._dropped[key] = place
            else:
                self._table.set_place(key, place)
                segment.live_bytes += place[4] or 1
                yield content
        self._replaced += recovery.junk
        self._note_if_empty(segment)
        self.damaged |= recovery.damaged
        self.outdated |= recovery.outdated
        self.has_lost_slots |= recovery.has_lost_slots
        for key, seqno in recovery.lost:
            self.lost[key] = max(seqno, self.lost.get(key, 0))
        if recovery.appendable and is_newest:
            self._active = segment

    def _adopt(self, segment: Segment) -> bool:
        """Returns whether it is the newest. What a killed process wrote can be read, and yet not be on the disk."""
        self._segments[segment.id] = self._unsynced[segment.id] = segment
        self._changes = self._names_changed_at = 1
        return len(self._segments) == 1 and not self._listed

    def _note_if_empty(self, segment: Segment) -> None:
        if not segment.live_bytes:
            self._replaced.append((segment.id, 0, 0, 0, 0))  # so that `shred` is asked to delete it

    def note_unframed(self, keys: Iterable[bytes], is_stale: bool) -> None:
        """Of records that a load had to parse. A file with many that lack a current index frame counts as sparse."""
        for number, _, _, _, length in map(self._place, keys):
            if is_stale or not self._segments[number].index_room:
                self._segments[number].unframed_bytes += length

    @property
    def segments(self) -> list[Segment]:
        """Oldest first."""
        return [self._segments[number] for number in sorted(self._segments)]

    async def parcels(self, segment: Segment) -> AsyncGenerator[Parcel, None]:
        """Raises Corrupt, which may be wrong unless the caller keeps purges away meanwhile."""
        try:
            async for parcel in read_parcels(self._disk, self._cipher, segment, partial(self._are_live, segment)):
                yield parcel
        except (OSError, Corrupt):
            if segment.id in self._segments:
                raise

    def _are_live(self, segment: Segment, survey: Survey, items: Rows) -> Mask:
        """Whether each is still the item of its key, and no tombstone has reached it."""
        places = self._table.places_at(rows := self._table.find(survey.keys[items]))
        live: Mask = (places["segment"] == segment.id) & (places["slot"] == survey.firsts[items])
        live &= ~self._table.dead_at(rows)
        return live

    async def write_list_numbers(
        self, segment: Segment, numbers_of: Callable[[Keys, Rows], ListNumbers], search_rule: bytes = b""
    ) -> None:
        """Of its items, given their keys and chunk counts. They are hints, so nothing waits for a sync."""
        async with self._shredding:  # or this could write a frame back that was zeroed meanwhile
            if segment.id not in self._segments:
                return
            await self.notes.before_shredding(self._disk, self._cipher, self._folder, {segment.id: []})
            used, before = segment.slots, await self._disk.run(partial(segment.read_front, self._disk))
            self._refuse_if_failed()
            if survey := Survey.of(self._cipher, segment, before, used):
                items, front = survey.is_framed.nonzero()[0], bytearray(before)
                survey.region(items, front).set_list_numbers(numbers_of(survey.keys[items], survey.chunks(items)))
                if first := int((np.frombuffer(front, np.uint8) != np.frombuffer(before, np.uint8)).argmax()):
                    # On the loop, since a thread would outlive the lock if this were cancelled.
                    self._disk.write(segment.path, first, bytes(front[first : survey.index_end]))
                if (synced := layout.unpack_header(before[:SLOT_BYTES], self._cipher, segment.path)) is not None:
                    segment.search_rule = search_rule  # A sync may have raised the count since. Too low is safe.
                    self._disk.write(segment.path, 0, segment.header(self._cipher, synced))

    def get(self, key: bytes) -> Item:
        """Raises KeyError or Corrupt."""
        return self.get_located(key)[0]

    def get_located(self, key: bytes) -> tuple[Item, Locators]:
        segment, slot, slots, offset, length = self._place(key)
        path, read = self._segments[segment].path, self._disk.read
        table = read(path, slot_offset(slot), slots * SLOT_BYTES)
        return unpack_frame(table, read(path, offset, length) if length else b"", self._cipher, segment)

    def stored_bytes(self, key: bytes) -> int:
        return self._place(key)[4]

    def get_many(self, keys: Sequence[bytes]) -> list[Item]:
        return [self.get(key) for key in keys]

    async def warm(self, keys: Sequence[bytes], with_frames: bool) -> None:
        """Has a thread fetch these items' slots, and perhaps their frames, so that the loop waits for no disk."""
        disk, ranges = self._disk, dict[str, list[Range]]()
        places = self._table.places_at(self._table.find(keys_in(b"".join(keys)))).tolist() if len(keys) > _FEW else ()
        for segment, slot, slots, offset, length in places:
            if slots and segment in self._segments:
                theirs = ranges.setdefault(self._segments[segment].path, [])
                theirs.append((slot_offset(slot) & -_PAGE_BYTES, slot_offset(slot + slots)))
                if with_frames:
                    theirs.append((offset & -_PAGE_BYTES, offset + length))

        def fetch() -> None:
            runs = {path: coalesce(some) for path, some in ranges.items()}
            for path, some in runs.items():
                disk.prefetch(path, some)
            for path, some in runs.items():
                for _, end in some:
                    disk.read(path, end - 1, 1)

        if ranges:
            with suppress(OSError):  # a file may have been deleted meanwhile, and the real read reports a bad disk
                await disk.run(fetch)

    def get_body(self, key: bytes) -> Body | None:
        """Only an item's body, for one read in place of two. Raises KeyError or Corrupt."""
        segment, _, _, offset, length = self._place(key)
        if not length:
            return None
        return unpack_body(self._disk.read(self._segments[segment].path, offset, length), self._cipher, key)

    def get_id(self, key: bytes) -> str:
        """Only an item's id, at the same cost whatever its size. Raises KeyError or Corrupt."""
        segment, _, _, offset, length = self._place(key)
        if not length:
            return ""
        return unpack_id(partial(self._disk.read, self._segments[segment].path, offset), length, self._cipher, key)

    def put(self, items: Sequence[Item], index_frames: Sequence[IndexFrame | None] = ()) -> list[Locators]:
        """Appends without syncing. An item replaces the one with its key. After an error, nothing has changed."""
        places, locators = (plan := self._plan(len(items))).add(items, index_frames)
        self._append(plan.appends)
        for item, place in zip(items, places, strict=True):
            if old := self._table.set_place(item.head.key, place):
                self._replaced.append(self._retire(old))
        return locators

    def put_parcel(self, parcel: Parcel, kept: Mask, keys: Keys) -> tuple[Rows, Whereabouts]:
        """As `put`, for the records that are `kept`. They have these keys, which it does not have."""
        places = add_parcel(plan := self._plan(len(keys)), parcel, kept, self._cipher)
        self._append(plan.appends)
        self._table.set_places(rows := self._table.add(keys), places)
        for segment in map(self._segments.__getitem__, dict.fromkeys(places["segment"].tolist())):
            if segment not in self.unchecked[:-1][:1]:  # the last is perhaps being read now
                self.unchecked.insert(0, segment)
        return rows, Whereabouts(origins_of(places), None)

    def put_stubs(self, stubs: Heads) -> int:
        """Writes each over the slot of its record, where it must fit. Returns the bytes of the frames they replace.

        They are durable after the next `shred`, so that no `sync` of a write has to wait for old files.
        """
        self._refuse_if_failed()
        rows, packed = self._table.add(stubs.keys), layout.pack_stubs(stubs, self._cipher)
        places, slots, replaced_bytes = self._table.places_at(rows), dict[int, list[tuple[int, bytes]]](), 0
        for at, (segment, slot, count, offset, length) in enumerate(places.tolist()):
            slots.setdefault(segment, []).append((slot, packed[at * SLOT_BYTES : (at + 1) * SLOT_BYTES]))
            self._stubbed.append((segment, slot + 1, count - 1, offset, length))
            self._segments[segment].live_bytes -= (length or 1) - 1
            replaced_bytes += length
        places["slots"], places["offset"], places["length"] = 1, 0, 0
        self._table.set_places(rows, places)
        try:
            for segment, some in slots.items():
                self._segments[segment].write_stubs(self._disk, some)
        except OSError:
            self.failed = True  # the table no longer says what is stored
            raise
        return replaced_bytes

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
            stubbed, self._stubbed = self._stubbed, []
            try:
                written = await self._shred_places(replaced, list(dropped.values()), stubbed)
            except BaseException:
                self._stubbed += stubbed
                self._replaced += replaced + [place for key, place in dropped.items() if key in self._dropped]
                self._dropped = dropped | self._dropped
                raise
            if emptied or self._emptied or self._strays or self._listed:
                await without_rests(self._remove(emptied))
            self.shredded = extent
            return written

    async def _remove(self, emptied: list[Segment]) -> None:
        async with self._syncing:  # no sync that names them is then under way, and no later one will
            for segment in emptied:
                self._emptied.append(self._segments.pop(segment.id).path)
                self._unsynced.pop(segment.id, None)
                self._listed.add(segment.id)
        if self._listing:
            await self._listing.strike(self._listed)
        await self._disk.run(partial(self._delete, self._emptied, self._strays))
        self._emptied, self._strays, self._listed = [], [], set()

    def sparse_keys(self, limit: int) -> list[bytes]:
        """Live keys of mostly dead files. Once the caller has put them again, `shred` deletes those files.

        Files that lack index frames count too, while the disk has much room, since they grow by that.
        """
        may_grow = any(segment.unframed_bytes for segment in self._segments.values()) and self._is_roomy()
        sparse = [
            segment
            for segment in self._segments.values()
            if segment.live_bytes
            and 2 * (segment.live_bytes - may_grow * segment.unframed_bytes) < segment.content_bytes
            and (segment is not self._active or segment.content_bytes > _WORTH_MOVING_BYTES)
        ]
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
            self._replaced, self._dropped, self._strays, self._emptied, self._listed = [], {}, [], [], set()
            self._stubbed, self._synced_changes, self._serial = [], self._changes, self._first_serial()
            self.failed = True  # until the files are gone, a put would be destroyed with them
            if self._listing:
                await self._listing.strike(self._listing.slots())
            await self._disk.run(self._destroy_files)
            self.damaged = self.outdated = self.has_lost_slots = self.failed = False
            self.shredded, self.notes, self.lost = None, Notes(), {}

    def _is_roomy(self) -> bool:
        free, total = self._disk.space()
        return free > _ROOMY_SHARE * total

    def _first_serial(self) -> int:
        """Random, so that the names of a destroyed store, and with them its locators, do not come back."""
        return 1 + (int.from_bytes(self._cipher.entropy(4)) >> 33 - layout.SERIAL_BITS)

    def extent(self) -> Extent:
        """How much has been written."""
        if self._active is None:
            return Extent(self._serial + 1, 0, 0, self._table.places)
        active, places = self._active, self._table.places
        return Extent(self._serial, active.slots, active.end, places, (active.index_end, active.content_start))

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

    def _plan(self, items: int) -> Plan:
        self._refuse_if_failed()
        return Plan(self._folder, self._cipher, self._active, self._serial, self._table.places + items)

    def _append(self, appends: list[Append]) -> None:
        self._write(appends)
        for append in appends:
            self._active = segment = append.segment
            self._segments[segment.id] = self._unsynced[segment.id] = segment
            segment.live_bytes += append.end - segment.end
            segment.slots, segment.end, segment.index_end = append.slots, append.end, append.index_end
            self._serial = layout.serial_of(segment.id)

    def _write(self, appends: list[Append]) -> None:
        disk = self._disk
        self._changes += 1
        for count, append in enumerate(appends, 1):
            segment, table = append.segment, b"".join(append.table)
            try:
                # Slots before frames: `inspect` may be looking, and takes bytes without a slot for leftovers.
                if segment is self._active:
                    disk.write(segment.path, slot_offset(segment.slots), table)
                else:
                    self._names_changed_at = self._changes
                    disk.create(segment.path)
                    # The whole table, so that shredding never needs free space.
                    header = segment.header(self._cipher, 0)
                    disk.write(segment.path, 0, (header + table).ljust(segment.start, b"\0"))
                disk.write(segment.path, segment.end, b"".join(append.frames))
                if append.index_frames:
                    disk.write(segment.path, segment.index_end, b"".join(append.index_frames))
            except OSError:
                self._take_back(appends[:count])
                raise

    def _take_back(self, appends: list[Append]) -> None:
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
                write_zeros(self._disk, segment.path, segment.index_end, segment.index_end + len(written.rstrip(b"\0")))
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

    def _sync_names(self) -> None:
        with self._syncing_names:
            self._durably(self._disk.sync_folder, self._folder)

    async def _sync_now(self) -> None:
        changes, segments, self._unsynced = self._changes, self._unsynced, {}
        slots = {segment.id: segment.slots for segment in segments.values()}
        try:
            await self._disk.run(partial(self._flush, segments, slots, self._names_changed_at > self._synced_changes))
            if self._listing:
                await self._listing.note(slots)
        except BaseException:
            self._unsynced |= segments
            raise
        self._synced_changes = changes

    def _flush(self, segments: dict[int, Segment], slots: dict[int, int], names_changed: bool) -> None:
        for segment in segments.values():
            self._sync_file(segment)
        if names_changed:
            self._sync_names()
        # The count is not synced itself. If it is lost it is too low, which is safe.
        for number, count in slots.items():
            if count:
                segment = segments[number]
                self._disk.write(segment.path, 0, segment.header(self._cipher, count))
        if self._listing:
            self._listing.raise_listed(slots)

    async def _shred_places(self, replaced: list[Place], dropped: list[Place], stubbed: list[Place]) -> int:
        older, newest, left = [await by_segment(places) for places in (replaced, dropped, stubbed)]
        frames = await by_segment(chain(replaced, dropped, stubbed))
        if newest:  # a key that goes with no stub is beyond an incremental scan
            self.notes.take()
        offsets = {segment: [place[3] for place in places] for segment, places in frames.items()}
        await self.notes.before_shredding(self._disk, self._cipher, self._folder, offsets)
        await self.sync()  # or a power loss could leave an item with neither its old frame nor its new one
        shredder = Shredder(self._disk, self._segments, self._active, self._sync_file)
        return await shredder.run(older, newest, left, frames)

    def _delete(self, emptied: list[str], strays: list[str]) -> None:
        for name in strays:
            path = f"{self._folder}/{name}"
            (self._disk.remove_tree if self._disk.is_folder(path) else self._disk.shred_file)(path)
        for path in emptied:
            self._disk.remove(path)
        self._sync_names()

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
