"""Keeps the counts that no reply waits for in a file, until the log has them. A kill of the node then loses none.

Nothing is synced, so that no search waits for a disk. A file is named by its note's id, and the trail takes an id once.
"""

import secrets
import struct
import zlib
from collections.abc import Iterator
from contextlib import suppress

import msgspec

from efface.base.environment import Environment
from efface.cluster.control import commands as c

FOLDER = "control/notes"
_HEAD = struct.Struct(">HQQ")  # the length of the line's names, its calls and its targets
_CHECKSUM = struct.Struct(">I")

Names = tuple[str, str, bytes | None, str]  # a tally's first fields


class DraftNote:
    def __init__(self, env: Environment, name: str = "") -> None:
        name = name or f"{env.me.slot}-{secrets.token_bytes(12).hex()}"
        self.id = bytes.fromhex(name.partition("-")[2])
        self._disk, self._path = env.disk, f"{FOLDER}/{name}"
        self._offsets: dict[Names, int] = {}
        self._size, self._has_file = 0, False

    @classmethod
    def left_over(cls, env: Environment) -> Iterator[tuple["DraftNote", c.Note]]:
        """Those of this process's predecessors, of which there may have been more."""
        for name in env.disk.listdir(FOLDER):
            with suppress(ValueError, OSError):
                if int(name.partition("-")[0]) % env.settings.workers == env.me.slot:
                    draft = cls(env, name)
                    draft._has_file = True
                    yield draft, c.Note(draft.id, list(_tallies(env.disk.read_file(draft._path) or b"")))

    def keep(self, names: Names, calls: int, targets: int) -> None:
        """A full disk fails no call."""
        packed = msgspec.msgpack.encode(names)
        body = _HEAD.pack(len(packed), calls, targets) + packed
        if (offset := self._offsets.setdefault(names, self._size)) == self._size:
            self._size += len(body) + _CHECKSUM.size
        with suppress(OSError):
            if not self._has_file:
                self._disk.create(self._path)
                self._has_file = True
            self._disk.write(self._path, offset, body + _CHECKSUM.pack(zlib.crc32(body)))

    async def discard(self) -> None:
        if self._has_file:
            with suppress(OSError):
                await self._disk.run(lambda: self._disk.remove(self._path))


def _tallies(stored: bytes) -> Iterator[c.Tally]:
    """As far as a power cut has left them whole."""
    at = 0
    while at + _HEAD.size <= len(stored):
        length, calls, targets = _HEAD.unpack_from(stored, at)
        end = at + _HEAD.size + length
        if not stored.startswith(_CHECKSUM.pack(zlib.crc32(stored[at:end])), end):
            return
        names: Names = msgspec.msgpack.decode(stored[end - length : end], type=Names)
        yield c.Tally(*names, calls, targets, at_least=True)
        at = end + _CHECKSUM.size
