"""Calls about snapshots: from the snapshot leader to the clerks in the stewards, and from those to store processes."""

from typing import Generic

from msgspec import Struct

from efface.base.items import Head, Item
from efface.base.net.rpc import Call, Reply
from efface.shard.calls import Read, ToShard
from efface.snapshots.archive import Change
from efface.snapshots.bundle import Turn
from efface.snapshots.section import Ticket


class SeesArchive(Call[bool]):
    """Whether this node finds the marker in both the snapshots and the bundle."""

    marker: str


# To a worker


class Brief(Struct, array_like=True, frozen=True):
    ticket: Ticket
    position: int  # the worker first applies the log this far
    replica: str  # the node whose replica it deals with: as a rule, its own


class SnapshotTask(Call[Reply], Generic[Reply]):
    brief: Brief


class Saved(Struct, array_like=True):
    change: Change
    tenants: list[bytes]
    obstacle: str  # why some tenant could not be saved


class SaveSlices(SnapshotTask[Saved]):
    """As many of these tenants as make a step."""

    snapshot: str
    tenants: list[bytes]


class Purged(Struct, array_like=True):
    change: Change
    removed: dict[bytes, int]  # by tombstone
    damage: str  # why some slice could not be purged
    clerk: str
    turn: Turn


class PurgeSlices(SnapshotTask[Purged]):
    tombstones: dict[bytes, bytes]  # by tenant
    elsewhere: dict[bytes, list[Head]]  # by tenant: erased records that may have been on this shard


class VerifySlices(SnapshotTask[int]):
    """Counts what is left of all that this clerk purged in that turn."""

    purged: Turn


class ThinSlices(SnapshotTask[Change]):
    snapshots: list[int]  # that are kept


class Cursor(Struct, array_like=True, frozen=True):
    tenant: bytes = b""
    file: int = 0


class Loaded(Struct, array_like=True):
    next: Cursor | None  # None after the shard's last file
    damage: str


class LoadSlices(SnapshotTask[Loaded]):
    """Gives the replica one step of a snapshot."""

    number: int
    start: Cursor


class IsRunning(Call[bool]):
    turn: Turn


class AwaitTasks(ToShard[None]):
    """The reply says that no errand for the shard is running which began before the worker had reached the position."""


# To a store


class Stamps(Struct, array_like=True):
    seqnos: dict[bytes, int]
    next_bucket: int  # 0 after the last page


class ListStamps(Read[Stamps]):
    first_bucket: int


class Export(Read[tuple[list[Item], int]]):
    """The items of the first of these keys, the dead in their purged form, and how many keys that used."""

    keys: list[bytes]


class ListErased(Read[list[Head]]):
    """The records and sources that these tombstones reached."""

    tombstones: bytes


class GoneArtifacts(Struct, array_like=True):
    keys: bytes
    next_bucket: int  # 0 after the last page


class ListGoneArtifacts(Read[GoneArtifacts]):
    """Those that are dead and will not be rebuilt."""

    first_bucket: int


class Load(ToShard[None]):
    """Items from a snapshot. The reply says that what the door let in is synced."""

    tenant: bytes
    items: list[Item]
