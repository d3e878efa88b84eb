"""What a replica has synced, noted outside its folder: each segment, and how many of its slots.

A segment is noted after it is synced and before that is acknowledged, and struck out before it is deleted. So no crash
leaves the files behind their manifest, and files that are behind it are an old copy, cut short or missing.
An entry that is itself damaged only says nothing, until the next load writes it again.

One more entry has the last change that the replica has synced, which outlasts the erasure of that change's tenant.
"""

import threading
from collections.abc import Iterable, Mapping, Sequence
from contextlib import suppress
from struct import Struct

from efface.base.disk import Disk, parent
from efface.engine.storage.layout import with_checksum

_FIELDS = Struct("<16sIII")  # tenant, segment, synced slots, kind; followed by a checksum
_ENTRY_BYTES = 32  # it never crosses a sector, so it is never torn
_SEGMENT, _LAST_CHANGE = 0, 1  # the second kind has no tenant, and a term and a ticket for the next two fields


class Manifest:
    """Used from one event loop, but for `raise_listed`. The slices of a replica share it, and so share its syncs."""

    def __init__(self, disk: Disk, path: str) -> None:
        self._disk, self._path = disk, path
        self._entries: dict[bytes, dict[int, tuple[int, int]]] = {}  # by tenant and segment: its place and its slots
        self._free: list[int] = []
        self.last_change = 0, 0  # its term and its ticket. Zeros say nothing
        self._last_change_place: int | None = None
        self._unsynced: dict[int, bytes] = {}  # by place
        self._changing = threading.Lock()  # over the entries; never held for a call to the disk
        self._flushing = threading.Lock()  # only threads take it
        raw = None
        with suppress(OSError):
            raw = disk.read_file(path)
        self._exists, self._is_named = raw is not None, False
        self._places = len(raw := raw or b"") // _ENTRY_BYTES
        for place in range(self._places):
            entry = raw[place * _ENTRY_BYTES : (place + 1) * _ENTRY_BYTES]
            tenant, segment, slots, kind = _FIELDS.unpack_from(entry)
            if entry != with_checksum(entry[: _FIELDS.size]):
                self._free.append(place)
            elif kind == _LAST_CHANGE:
                self.last_change, self._last_change_place = (segment, slots), place
            else:
                self._entries.setdefault(tenant, {})[segment] = place, slots

    def tenants(self) -> list[bytes]:
        return list(self._entries)

    def slots(self, tenant: bytes) -> dict[int, int]:
        """By segment."""
        return {segment: slots for segment, (_, slots) in self._entries.get(tenant, {}).items()}

    async def note(self, tenant: bytes, synced: Mapping[int, int]) -> None:
        with self._changing:
            is_due = self._raise(tenant, synced)
        if is_due:
            await self._disk.run(self._flush)

    def raise_listed(self, synced: Mapping[bytes, Mapping[int, int]]) -> None:
        """For the thread that has synced the segments, which spares `note` a call of its own unless one is new.

        It adds no segment: the thread of a cancelled caller goes on, and must not bring back one that was struck out.
        """
        is_due = False
        with self._changing:
            for tenant, own in synced.items():
                listed = self._entries.get(tenant, {})
                is_due |= self._raise(tenant, {segment: slots for segment, slots in own.items() if segment in listed})
        if is_due:
            self._flush()

    def _raise(self, tenant: bytes, synced: Mapping[int, int]) -> bool:
        """Whether any of these segments' entries has yet to become durable."""
        is_due = False
        for segment, slots in synced.items():
            place, noted = self._entries.get(tenant, {}).get(segment, (None, 0))
            if slots > noted:
                place = self._take_place() if place is None else place
                self._entries.setdefault(tenant, {})[segment] = place, slots
                self._unsynced[place] = with_checksum(_FIELDS.pack(tenant, segment, slots, _SEGMENT))
            is_due |= place in self._unsynced
        return is_due

    def expect(self, change: tuple[int, int]) -> None:
        """Just before the slices are synced through this change, so that its entry shares the sync of theirs."""
        if change > self.last_change:
            self._set_last_change(change, with_checksum(_FIELDS.pack(b"", *change, _LAST_CHANGE)))

    async def note_expected(self) -> None:
        """Once they are synced. If this fails, the next sync writes the entry."""
        if self._last_change_place in self._unsynced:
            with suppress(OSError):
                await self._disk.run(self._flush)

    def _set_last_change(self, change: tuple[int, int], entry: bytes) -> None:
        with self._changing:
            if self._last_change_place is None:
                self._last_change_place = self._take_place()
            self.last_change, self._unsynced[self._last_change_place] = change, entry

    async def strike(self, tenant: bytes, segments: Iterable[int]) -> None:
        with self._changing:
            entries = self._entries.get(tenant, {})
            for segment in filter(entries.__contains__, segments):
                place, _ = entries.pop(segment)
                self._unsynced[place] = bytes(_ENTRY_BYTES)
                self._free.append(place)
            if not entries:
                self._entries.pop(tenant, None)
        if self._unsynced:
            await self._disk.run(self._flush)

    async def clear(self) -> None:
        if any(self.last_change):
            self._set_last_change((0, 0), bytes(_ENTRY_BYTES))
            await self._disk.run(self._flush)
        for tenant in self.tenants():
            await self.strike(tenant, self.slots(tenant))

    def _take_place(self) -> int:
        if self._free:
            return self._free.pop()
        self._places += 1
        return self._places - 1

    def _flush(self) -> None:
        """Writes the entries as they are now, so a late thread never writes over later ones."""
        with self._flushing:
            with self._changing:
                entries = dict(self._unsynced)
            if not entries:
                return
            if not self._exists:
                self._disk.create(self._path)
                self._exists = True
            for place, entry in entries.items():
                self._disk.write(self._path, place * _ENTRY_BYTES, entry)
            self._disk.sync(self._path)
            if not self._is_named:
                self._disk.sync_folder(parent(self._path))
                self._is_named = True
            with self._changing:
                self._unsynced = {at: entry for at, entry in self._unsynced.items() if entries.get(at) != entry}


class Listing:
    """One slice's part of its replica's manifest."""

    def __init__(self, manifest: Manifest, tenant: bytes) -> None:
        self._manifest, self._tenant = manifest, tenant

    def slots(self) -> dict[int, int]:
        return self._manifest.slots(self._tenant)

    async def note(self, synced: Mapping[int, int]) -> None:
        await self._manifest.note(self._tenant, synced)

    async def strike(self, segments: Iterable[int]) -> None:
        await self._manifest.strike(self._tenant, segments)


def raise_listed(synced: Sequence[tuple[Listing, Mapping[int, int]]]) -> None:
    """As `Manifest.raise_listed`, for slices of one replica."""
    if synced:
        synced[0][0]._manifest.raise_listed({listing._tenant: slots for listing, slots in synced})
