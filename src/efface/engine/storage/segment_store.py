"""One slice's files: items are appended, and overwritten where they lie once they are replaced or dropped.

After a crash or a power loss, `load` gives for each key its last synced item or a later one. It may give an item
that was dropped since the last `shred`, but never one older than that. Corrupt bytes are never returned.
"""

import asyncio
import errno
import threading
from collections.abc import Callable, Iterable, Iterator, Sequence
from functools import partial
from itertools import chain

from efface.base.digests import DIGEST_BYTES
from efface.base.disk import Disk
from efface.base.items import Chunk, Head, Item
from efface.base.pace import without_rests
from efface.engine.storage import layout
from efface.engine.storage.cipher import Cipher
from efface.engine.storage.frames import Locators, pack_frame, unpack_chunks, unpack_frame, unpack_id
from efface.engine.storage.layout import SLOT_BYTES, Extent, pack_slots, slot_offset
from efface.engine.storage.manifest import Listing
from efface.engine.storage.notes import Notes
from efface.engine.storage.segment import Place, Recovery, Segment
from efface.engine.storage.shredding import Shredder, by_segment
from efface.engine.table import Table

SEGMENT_BYTES = 32 << 20
_MIN_SLOTS, _MAX_SLOTS = 64, 8192
_WORTH_MOVING_BYTES = 64 << 10


class _Append:
    """The part of a batch that goes to one segment."""

    def __init__(self, segment: Segment) -> None:
        self.segment, self.slots, self.end = segment, segment.slots, segment.end
        self.table: list[bytes] = []
        self.frames: list[bytes] = []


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
        self.loaded_share = 1.0  # about how far `load` has come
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
    def dead_bytes(self) -> int:
        """What replaced and dropped items take of that."""
        return sum(segment.end - segment.start - segment.live_bytes for segment in self._segments.values())

    @property
    def has_emptied_file(self) -> bool:
        """Whether `shred` would delete one."""
        return not all(segment.live_bytes for segment in self._segments.values())

    @property
    def dirty(self) -> bool:
        """Whether anything awaits `shred`."""
        waiting = self._replaced or self._dropped or self._stubbed or self._strays or self._emptied or self._listed
        return bool(waiting) or self._shredding.locked()

    def load(self) -> Iterator[tuple[Item, Locators]]:
        """The last-written item of each key. Raises Unreadable on another key or format."""
        ids, self._strays, serial = layout.sort_names(self._disk.listdir(self._folder))
        listed = self._listing.slots() if self._listing else {}
        self._listed = listed.keys() - ids
        self.damaged = self.outdated = self.has_lost_slots = bool(self._listed)
        self._serial = max([serial, *map(layout.serial_of, self._listed)]) or self._serial
        for done, segment in enumerate(reversed([Segment(self._folder, number) for number in ids]), 1):
            self.loaded_share = done / len(ids)
            recovery = Recovery(self._disk, self._cipher, segment, listed.get(segment.id, 0))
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
            if not segment.live_bytes:
                self._replaced.append((segment.id, 0, 0, 0, 0))  # so that `shred` is asked to delete it
            self.damaged |= recovery.damaged
            self.outdated |= recovery.outdated
            self.has_lost_slots |= recovery.has_lost_slots
            for key, seqno in recovery.lost:
                self.lost[key] = max(seqno, self.lost.get(key, 0))
            if recovery.appendable and segment.id == ids[-1] and not self._listed:
                self._active = segment
            # What a killed process wrote can be read, and yet not be on the disk.
            self._segments[segment.id] = self._unsynced[segment.id] = segment
            self._changes = self._names_changed_at = 1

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

    def get_chunks(self, key: bytes) -> list[Chunk]:
        """Only an item's chunks, for one read in place of two. Raises KeyError or Corrupt."""
        segment, _, _, offset, length = self._place(key)
        if not length:
            return []
        return unpack_chunks(self._disk.read(self._segments[segment].path, offset, length), self._cipher, key)

    def get_id(self, key: bytes) -> str:
        """Only an item's id, at the same cost whatever its size. Raises KeyError or Corrupt."""
        segment, _, _, offset, length = self._place(key)
        if not length:
            return ""
        return unpack_id(partial(self._disk.read, self._segments[segment].path, offset), length, self._cipher, key)

    def put(self, items: Sequence[Item]) -> list[Locators]:
        """Appends without syncing. An item replaces the one with its key. After an error, nothing has changed."""
        self._refuse_if_failed()
        appends, places, locators = self._lay_out(items)
        self._write(appends)
        for append in appends:
            segment = self._active = self._segments[append.segment.id] = self._unsynced[append.segment.id] = (
                append.segment
            )
            segment.live_bytes += append.end - segment.end
            segment.slots, segment.end = append.slots, append.end
            self._serial = layout.serial_of(segment.id)
        for item, place in zip(items, places, strict=True):
            if old := self._table.set_place(item.head.key, place):
                self._replaced.append(self._retire(old))
        return locators

    def put_stubs(self, stubs: Iterable[Head]) -> int:
        """Writes each over the slot of its record, where it must fit. Returns the bytes of the frames they replace.

        They are durable after the next `shred`, so that no `sync` of a write has to wait for old files.
        """
        self._refuse_if_failed()
        table, slots, replaced_bytes = self._table, dict[int, dict[int, bytes]](), 0
        for stub in stubs:
            segment, slot, count, offset, length = self._place(stub.key)
            slots.setdefault(segment, {})[slot] = layout.pack_stub(stub, self._cipher)
            table.set_place(stub.key, (segment, slot, 1, 0, 0))
            self._stubbed.append((segment, slot + 1, count - 1, offset, length))
            self._segments[segment].live_bytes -= (length or 1) - 1
            replaced_bytes += length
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
        """Live keys of mostly dead files. Once the caller has put them again, `shred` deletes those files."""
        sparse = [
            segment
            for segment in self._segments.values()
            if 0 < 2 * segment.live_bytes < segment.end - segment.start
            and (segment is not self._active or segment.end - segment.start > _WORTH_MOVING_BYTES)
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

    def _first_serial(self) -> int:
        """Random, so that the names of a destroyed store, and with them its locators, do not come back."""
        return 1 + (int.from_bytes(self._cipher.entropy(4)) >> 33 - layout.SERIAL_BITS)

    def extent(self) -> Extent:
        """How much has been written."""
        if self._active is None:
            return Extent(self._serial + 1, 0, 0, self._table.places)
        return Extent(self._serial, self._active.slots, self._active.end, self._table.places)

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
            slots = layout.slots_needed(subjects)
            if append is None or append.slots + slots > append.segment.capacity or append.end > SEGMENT_BYTES:
                serial += 1
                # Tables grow with the slice, so a small tenant stays small and a large one has few files.
                capacity = max(slots, _MIN_SLOTS, min(_MAX_SLOTS, 2 * (self._table.places + len(items))))
                appends.append(append := _Append(Segment(self._folder, layout.segment_id(serial, capacity))))
            segment, offset = append.segment.id, append.end
            frame, locators = pack_frame(item, cipher, nonces, segment, offset)
            length = len(frame)
            if offset + length >= layout.MAX_FILE_BYTES:
                raise ValueError(f"an item of {length} bytes is too large to store")
            append.table.append(pack_slots(head, item.body is not None, offset, length, cipher))
            append.frames.append(frame)
            places.append((segment, append.slots, slots, offset, length))
            all_locators.append(locators)
            append.slots += slots
            append.end = offset + length
        return [append for append in appends if append.frames], places, all_locators

    def _write(self, appends: list[_Append]) -> None:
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
                    disk.write(
                        segment.path, 0, (layout.pack_header(self._cipher, 0) + table).ljust(segment.start, b"\0")
                    )
                disk.write(segment.path, segment.end, b"".join(append.frames))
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
                self._disk.write(segments[number].path, 0, layout.pack_header(self._cipher, count))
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
