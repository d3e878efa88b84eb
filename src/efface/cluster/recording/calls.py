"""Calls about the recovery log. The callee must first have applied the control log through any `position`."""

from typing import Annotated

from msgspec import Struct, field

from efface.base.net.rpc import Call
from efface.base.versions import since
from efface.bundle.recovery_log.reading import Entries
from efface.bundle.recovery_log.segments import Entry, Stamp


class RecordEntry(Call[None]):
    position: int
    entry: Entry


class ReadEntries(Call[Entries]):
    position: int
    shard: int
    fences: bool
    after: Annotated[Stamp, since(8, is_hint=True)] = (0, 0, 0)  # the caller has no use for entries through this one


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
    # By shard: it has so much in the recovery log that it must take no write until a checkpoint covers this entry.
    overdue: Annotated[dict[int, Stamp], since(8, is_hint=True)] = field(default_factory=dict)
