"""What a replica has synced, noted outside its folder: each segment, and how many of its slots.

A segment is noted after it is synced and before that is acknowledged, and struck out before it is deleted. So no crash
leaves the files behind their manifest, and files that are behind it are an old copy, cut short or missing.
An entry that is itself damaged only says nothing, until the next load writes it again.
"""

import asyncio
from collections.abc import Iterable, Mapping
from contextlib import suppress
from struct import Struct

from efface.base.disk import Disk, parent
from efface.engine.storage.layout import with_checksum

_FIELDS = Struct("<16sII4x")  # tenant, segment, synced slots; followed by a checksum
_ENTRY_BYTES = 32  # it never crosses a sector, so it is never torn


class Manifest:
    """Used from one event loop. The slices of a replica share it, and so share its syncs."""

    def __init__(self, disk: Disk, path: str) -> None:
        self._disk, self._path = disk, path
        self._entries: dict[bytes, dict[int, tuple[int, int]]] = {}  # by tenant and segment: its place and its slots
        self._free: list[int] = []
        self._unsynced: dict[int, bytes] = {}  # by place
        self._syncing = asyncio.Lock()
        raw = None
        with suppress(OSError):
            raw = disk.read_file(path)
        self._exists, self._is_named = raw is not None, False
        self._places = len(raw := raw or b"") // _ENTRY_BYTES
        for place in range(self._places):
            entry = raw[place * _ENTRY_BYTES : (place + 1) * _ENTRY_BYTES]
            if entry == with_checksum(entry[: _FIELDS.size]):
                tenant, segment, slots = _FIELDS.unpack_from(entry)
                self._entries.setdefault(tenant, {})[segment] = place, slots
            else:
                self._free.append(place)

    def tenants(self) -> list[bytes]:
        return list(self._entries)

    def slots(self, tenant: bytes) -> dict[int, int]:
        """By segment."""
        return {segment: slots for segment, (_, slots) in self._entries.get(tenant, {}).items()}

    async def note(self, tenant: bytes, synced: Mapping[int, int]) -> None:
        for segment, slots in synced.items():
            place, noted = self._entries.get(tenant, {}).get(segment, (None, 0))
            if slots > noted:
                place = self._take_place() if place is None else place
                self._entries.setdefault(tenant, {})[segment] = place, slots
                self._unsynced[place] = with_checksum(_FIELDS.pack(tenant, segment, slots))
        await self._sync()

    async def strike(self, tenant: bytes, segments: Iterable[int]) -> None:
        entries = self._entries.get(tenant, {})
        for segment in filter(entries.__contains__, segments):
            place, _ = entries.pop(segment)
            self._unsynced[place] = bytes(_ENTRY_BYTES)
            self._free.append(place)
        if not entries:
            self._entries.pop(tenant, None)
        await self._sync()

    async def clear(self) -> None:
        for tenant in self.tenants():
            await self.strike(tenant, self.slots(tenant))

    def _take_place(self) -> int:
        if self._free:
            return self._free.pop()
        self._places += 1
        return self._places - 1

    async def _sync(self) -> None:
        async with self._syncing:
            if not (entries := dict(self._unsynced)):
                return
            # On the loop: the thread of a cancelled caller goes on, and must not write over later entries.
            if not self._exists:
                self._disk.create(self._path)
                self._exists = True
            for place, entry in entries.items():
                self._disk.write(self._path, place * _ENTRY_BYTES, entry)
            await self._disk.run(self._flush)
            self._is_named = True
            self._unsynced = {at: entry for at, entry in self._unsynced.items() if entries.get(at) != entry}

    def _flush(self) -> None:
        self._disk.sync(self._path)
        if not self._is_named:
            self._disk.sync_folder(parent(self._path))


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
