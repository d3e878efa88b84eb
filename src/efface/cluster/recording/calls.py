"""Calls about the recovery log. The callee must first have applied the control log through any `position`."""

from msgspec import Struct

from efface.base.net.rpc import Call
from efface.bundle.recovery_log.reading import Entries
from efface.bundle.recovery_log.segments import Entry, Stamp


class RecordEntry(Call[None]):
    position: int
    entry: Entry


class ReadEntries(Call[Entries]):
    position: int
    shard: int
    fences: bool


class TryMirror(Call[bool]):
    """Asks a node to write to it. False if that place answers, and is not this mirror."""

    mark: str
    place: str


class Cover(Struct, array_like=True, frozen=True):
    covered: Stamp  # a checkpoint has the shard's entries through this one
    appended: Stamp  # the last that this process has begun to append


class GetCovers(Call[dict[int, Cover]]):
    """To a store process. The reply is by shard."""

    position: int
