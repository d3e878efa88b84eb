"""Reads the files of a replica that no node runs, and changes none of them."""

import re
from collections.abc import Iterator
from typing import cast

from efface.base.disk import Disk
from efface.base.items import Item
from efface.engine.storage.cipher import Cipher
from efface.engine.storage.errors import Corrupt, Unreadable
from efface.engine.storage.manifest import Listing, Manifest
from efface.engine.storage.overlay import Overlay
from efface.engine.storage.segment_store import SegmentStore

__all__ = ["Corrupt", "OfflineReplica", "OfflineSlice", "Unreadable"]


class OfflineReplica:
    def __init__(self, disk: Disk, folder: str, manifest: str) -> None:
        self._disk, self._folder, self._manifest = disk, folder, Manifest(disk, manifest)

    def tenants(self) -> list[bytes]:
        """Also those whose files are missing."""
        names = [name for name in self._disk.listdir(self._folder) if re.fullmatch("[0-9a-f]{32}", name)]
        return sorted({*map(bytes.fromhex, names), *self._manifest.tenants()})

    def open(self, tenant: bytes, key: bytes | None) -> "OfflineSlice":
        disk, listing = cast(Disk, Overlay(self._disk)), Listing(self._manifest, tenant)
        return OfflineSlice(SegmentStore(disk, f"{self._folder}/{tenant.hex()}", Cipher(key), None, listing))


class OfflineSlice:
    """Its items have yet to pass the door. `load` comes first."""

    def __init__(self, store: SegmentStore) -> None:
        self._store, self.get = store, store.get

    def load(self) -> Iterator[Item]:
        return (item for item, _ in self._store.load())

    @property
    def is_damaged(self) -> bool:
        return self._store.damaged
