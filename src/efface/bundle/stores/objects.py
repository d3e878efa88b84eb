"""What the archive knows of the place that holds it: named objects that are written whole."""

import re
from typing import NamedTuple, Protocol

from efface.base.errors import Unavailable

OWN_NAME = re.compile(r"(entries|keys|log|manifests|content-[0-9a-f]+/[0-9]+-[0-9a-f]+)/[0-9]+(\.[0-9]+)?-[0-9a-f]{16}")
RESERVED = b"efface-reserved-1\n"
ANCHOR = "anchor"  # is written once, so that its time tells a place from a copy
BALLAST = "reserve/ballast"  # in a bundle that does not tell its room: takes up the room that is kept for erasures
HAS_HAD_BALLAST = "reserve/laid"  # tells a ballast that was used up from one that has never fitted


class ArchiveError(Unavailable):
    """The archive cannot be read or changed now. The message tells the operator why, and holds no personal data."""


class Full(ArchiveError):
    """The place has no room, or its quota is used up. Reading and deleting still work."""


class Unfit(ArchiveError):
    """The place has a setting under which it keeps what must go, or loses what must stay."""


class TakenOver(ArchiveError):
    """A later writer has shut this one out. That is how the archive changes hands, and no fault."""

    def __init__(self, place: str) -> None:
        super().__init__(f"another node has taken over {place}")


class Conflict(TakenOver):
    """The object is not as the writer last read it. The write may have landed before another's, so read it again."""


class Stored(NamedTuple):
    data: bytes
    tag: str  # what `swap` and `replace` need to know that nobody has written since


class Identity(NamedTuple):
    """A place as its storage shows it at one time. Whatever it does not show is zero or empty."""

    place: str
    inodes: tuple[int, ...] = ()  # of a folder. Every client of a network file system sees the same
    device: int = 0  # which differs from one machine to the next
    mount: str = ""  # where that device is mounted
    anchored_ns: int = 0  # when ANCHOR was modified
    at_ns: int = 0  # by the storage's clock
    path: str = ""  # of a folder, with no links


class Times(NamedTuple):
    """Of an object, by the storage's clock."""

    modified_ns: int = 0  # which a copy may keep
    made_ns: int = 0  # which no copy can keep. It was made then or later
    place_made_ns: int = 0  # the same of the whole place
    swapped_ns: int = 0  # in a folder, when a swap of the tail last had its draft written


class ObjectStore(Protocol):
    """Every failure is an ArchiveError. A write is atomic, and durable when it returns."""

    place: str

    async def identity(self, is_writer: bool = False) -> Identity:
        """A folder can tell its time only to a writer."""

    async def times(self, name: str) -> Times: ...

    async def claim(self) -> None:
        """Makes this the one writer: once it has replaced an object, no earlier writer can."""

    async def claim_part(self, part: str) -> "ObjectStore":
        """The same for some objects that the caller sets apart: whoever claimed this part earlier is shut out."""

    async def get(self, name: str) -> Stored | None: ...

    async def reread(self, name: str, before: Stored) -> Stored | None:
        """As `get`, but the store need not send what is still as it was."""

    def peek(self, name: str, size: int) -> bytes | None:
        """The first bytes of an object that is in constant use. None unless they can be had with no wait. No error."""

    async def get_range(self, name: str, start: int, end: int) -> bytes: ...

    async def put(self, name: str, data: bytes) -> None:
        """Writes an object under a name that has never been used."""

    async def swap(self, name: str, data: bytes, tag: str | None) -> str:
        """Overwrites the object if it is as read with `tag` (None: absent), and returns the new tag. Else Conflict.

        It needs no claim: of any number of rivals with one tag, one wins, however late the others come.
        """

    async def append(self, names: list[str], data: bytes, at: int, then: str) -> Stored | None:
        """Only in a folder: adds to objects of `at` bytes, and then reads another. A crash may tear their ends."""

    async def replace(self, name: str, data: bytes, tag: str | None) -> str:
        """A swap by the writer that holds the claim. The next claim removes whatever it leaves half-written."""

    async def names(self, folder: str) -> list[str]:
        """The full names of the objects under a folder, at any depth."""

    async def delete(self, names: list[str]) -> None:
        """Ignores those that do not exist."""

    async def bury(self, names: list[str]) -> None:
        """Deletes content files so that no write of them that is still on its way can bring them back."""

    async def discard(self, names: list[str]) -> None:
        """A deletion by the writer that holds the claim. In a folder the next claim stops it, however late it comes."""

    async def require_room(self, size: int) -> None:
        """Before a write that can be done without. Raises Full if it would take the room that erasures need."""

    async def keep_reserve(self) -> None:
        """Sets that room aside, in a place that does not tell how much it has. It is called again and again."""

    async def require_no_history(self, prefix: str) -> None:
        """Raises Unfit if the store shows that it keeps what was overwritten or deleted under names that start so."""

    async def require_no_expiry(self) -> None:
        """Raises Unfit if the store shows that it takes old objects away."""


async def own_names(store: ObjectStore, folder: str) -> list[str]:
    """Those under a folder that efface has written. It never copies or deletes any other."""
    return list(filter(OWN_NAME.fullmatch, await store.names(folder)))


def takes_any_writer(store: ObjectStore) -> bool:
    """In a folder a claim shuts earlier writers out. In a bucket they must be waited for."""
    return "://" in store.place


async def reserve(store: ObjectStore, name: str) -> str | None:
    """Before a new plain file, so that a bucket has one to bury even if the text is held up. Gives its tag, if any."""
    if not takes_any_writer(store):
        return None
    await store.put(name, RESERVED)
    if (stored := await fetch(store, name)).data != RESERVED:
        raise Conflict(store.place)
    return stored.tag


async def fetch(store: ObjectStore, name: str) -> Stored:
    if (stored := await store.get(name)) is None:
        raise ArchiveError(f"{name} is missing from {store.place}")
    return stored
