"""Tells a `shards` folder that is older than the rest of its node's disk, or missing, from the current one.

The log vouches for a disk as a whole. A replica from an old folder would pass as trusted, and might show a record that
has since gained a subject who is erased. So each store process raises a count every second: durably in `shards`,
and only then in `control`. No crash leaves the first behind the second (journal/old-disks.md).
"""

import asyncio
import struct
from contextlib import suppress
from typing import NoReturn
from zlib import crc32

from efface.base.disk import Disk

TICK_S = 1.0
_COUNT = struct.Struct("<Q")


class FolderAge:
    def __init__(self, disk: Disk, folder: str, slot: int) -> None:
        self._disk, self._folder = disk, folder.encode()
        self._inner, self._outer = f"{folder}/age-{slot}", f"control/shards-age-{slot}"
        self._count = 0
        self._written: set[str] = set()

    async def is_old(self) -> bool:
        """Asked once, before `run`, which hides the answer."""
        inner, outer = await self._disk.run(lambda: (self._read(self._inner), self._read(self._outer)))
        self._count = max(inner, outer)
        return inner < outer

    async def run(self) -> NoReturn:
        while True:
            self._count += 1
            with suppress(OSError):  # the replicas report a failing disk
                await self._disk.run(self._raise)
            await asyncio.sleep(TICK_S)

    def _read(self, path: str) -> int:
        """0 if it is missing, damaged, or of an earlier incarnation."""
        raw = self._disk.read_file(path) or b""
        count: int = _COUNT.unpack_from(raw)[0] if len(raw) >= _COUNT.size else 0
        return count if raw == self._packed(count) else 0

    def _packed(self, count: int) -> bytes:
        fields = _COUNT.pack(count) + self._folder
        return fields + crc32(fields).to_bytes(4, "little")

    def _raise(self) -> None:
        for path in self._inner, self._outer:
            if path not in self._written:
                self._disk.write_file(path, self._packed(self._count))
                self._written.add(path)
            else:  # within one sector, so it is never torn
                self._disk.write(path, 0, self._packed(self._count))
                self._disk.sync(path)
