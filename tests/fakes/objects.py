"""An object store in memory, with conditional writes and a crash that comes after a set number of changes."""

import hashlib
from itertools import count

from efface.base.tasks import together
from efface.bundle.stores.objects import ArchiveError, Conflict, Full, Identity, Stored, Times, fetch

_BIRTHS = count(1)


def _tag(data: bytes) -> str:
    """The same in every process, since nodes send tags to each other and a seed's story covers their messages.

    A CRC would not do: the bundle's head ends with its own, so all heads of one length would have one tag.
    """
    return hashlib.sha256(data).hexdigest()[:16]


class MemoryStore:
    def __init__(self, objects: dict[str, bytes] | None = None, place: str = "memory") -> None:
        self.place, self._birth = place, next(_BIRTHS)
        self.objects = {} if objects is None else objects
        self.changes_left = float("inf")
        self.bytes_written = 0
        self.quota = float("inf")  # in bytes. The write that reaches it lands, and leaves no room at all

    def copy(self) -> "MemoryStore":
        return MemoryStore(dict(self.objects))

    @property
    def used(self) -> int:
        return sum(map(len, self.objects.values()))

    def holds(self, text: str) -> bool:
        return any(text.encode() in data for data in self.objects.values())

    async def identity(self, is_writer: bool = False) -> Identity:
        """It has no clock, and so no use for an anchor."""
        return Identity(self.place, anchored_ns=1)

    async def times(self, name: str) -> Times:
        return Times(place_made_ns=self._birth)

    async def claim(self) -> None:
        """Tags shut out earlier writers."""

    async def claim_part(self, part: str) -> "MemoryStore":
        return self

    async def get(self, name: str) -> Stored | None:
        return Stored(self.objects[name], _tag(self.objects[name])) if name in self.objects else None

    async def reread(self, name: str, before: Stored) -> Stored | None:
        return await self.get(name)

    def peek(self, name: str, size: int) -> bytes | None:
        return None

    async def get_range(self, name: str, start: int, end: int) -> bytes:
        return (await fetch(self, name)).data[start:end]

    async def put(self, name: str, data: bytes) -> None:
        await self.replace(name, data, None)

    async def swap(self, name: str, data: bytes, tag: str | None) -> str:
        return await self.replace(name, data, tag)

    async def append(self, names: list[str], data: bytes, at: int, then: str) -> Stored | None:
        """It takes as long as a swap, since a folder does all this in one call of a thread."""
        olds = {name: self.objects.get(name, b"") for name in names}
        if any(len(old) != at for old in olds.values()):
            raise Conflict(self.place)
        await together(*(self.swap(name, old + data, _tag(old)) for name, old in olds.items()))
        self.bytes_written -= at * len(names)
        return await MemoryStore.get(self, then)

    async def replace(self, name: str, data: bytes, tag: str | None) -> str:
        stored = await self.get(name)
        if (stored and stored.tag) != tag:
            raise Conflict(self.place)
        if self.quota < float("inf") and self.used >= self.quota:
            raise Full(f"cannot use {self.place}: Disk quota exceeded")
        self._change()
        self.objects[name] = data
        self.bytes_written += len(data)
        return _tag(data)

    async def names(self, folder: str) -> list[str]:
        return [name for name in self.objects if name.startswith(folder + "/")]

    async def delete(self, names: list[str]) -> None:
        for name in names:
            self._change()
            self.objects.pop(name, None)

    async def bury(self, names: list[str]) -> None:
        await self.delete(names)

    async def discard(self, names: list[str]) -> None:
        await self.delete(names)

    async def require_room(self, size: int) -> None:
        """A quota does not show beforehand."""

    async def require_no_history(self, prefix: str) -> None:
        """It keeps none."""

    async def require_no_expiry(self) -> None:
        """It has no rules."""

    async def keep_reserve(self) -> None:
        """It keeps none."""

    def _change(self) -> None:
        if self.changes_left <= 0:
            raise ArchiveError("crashed")
        self.changes_left -= 1
