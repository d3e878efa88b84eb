"""Calls about snapshots: from their leader to the workers in the coordinators, and from those to store processes."""

from typing import Generic

from msgspec import Struct

from efface.base.items import Item
from efface.base.net.rpc import Call, Reply
from efface.cluster.control.commands import Loss
from efface.shard.calls import Read, ToShard
from efface.snapshots.archive import Change
from efface.snapshots.bundle import Turn
from efface.snapshots.heartbeats import LeaderHeartbeat
from efface.snapshots.section import Ticket


class Sight(Struct, array_like=True):
    blindness: str  # why it does not find the marker in both the snapshots and the bundle
    has_heartbeat: bool
    leads: bool
    has_lapsed: bool
    unwritable: bool

    @property
    def sees(self) -> bool:
        return not self.blindness


class SeesArchive(Call[Sight]):
    marker: str
    places: dict[str, str] | None = None  # in the stead of those in force, by the setting's name
    heartbeat: LeaderHeartbeat | None = None
    writes: bool = False  # it counts as seen only if both places take a write


# To a worker


class Brief(Struct, array_like=True, frozen=True):
    ticket: Ticket
    position: int  # the worker first applies the log this far
    replica: str  # the node whose replica it deals with: as a rule, its own
    heartbeat: LeaderHeartbeat  # a worker that does not find it has other storage before it


class Answer(Struct, array_like=True):
    losses: list[Loss]


class SnapshotTask(Call[Reply], Generic[Reply]):
    brief: Brief


class Changed(Answer):
    change: Change


class Saved(Changed):
    tenants: list[bytes]
    obstacle: str  # why some tenant could not be saved
    paused: list[bytes]  # the tenants that are partly saved. Only the same worker can go on with them


class SaveSlices(SnapshotTask[Saved]):
    """As many of these tenants as make a step."""

    snapshot: str
    tenants: list[bytes]


class Targets(Struct, array_like=True, frozen=True):
    """What must be gone from one slice."""

    tombstones: bytes
    gone_artifacts: bytes  # the keys of dead artifacts that will not be rebuilt
    reached: bytes  # the keys of the records and remote records that the log says were reached
    signed: dict[int, str]  # for each of the tenant's other shards, a replica that has signed for them, if any has
    gone_through: int = 0  # the highest seqno of the gone artifacts


class Purged(Changed):
    removed: dict[bytes, int]  # by tombstone
    obstacle: str  # why some slice could not be purged


class PurgeSlices(SnapshotTask[Purged]):
    targets: dict[bytes, Targets | None]  # by tenant; None if all of it is erased


class Verified(Answer):
    leftovers: int


class VerifySlices(SnapshotTask[Verified]):
    targets: dict[bytes, Targets | None]


class ThinSlices(SnapshotTask[Changed]):
    snapshots: list[int]  # that are kept
    outdated_through: int


class Cursor(Struct, array_like=True, frozen=True):
    tenant: bytes = b""
    file: int = 0
    is_whole: bool = True  # in a load: nothing of this tenant has been lost so far


class Scrubbed(Changed):
    next: Cursor | None  # None after the shard's last file
    bytes_read: int


class ScrubSlices(SnapshotTask[Scrubbed]):
    start: Cursor
    only_zeroed: bool = False  # just the plain files in which a purge has zeroed rows


class Loaded(Answer):
    """A step ends at its first loss."""

    next: Cursor | None
    again: Cursor  # where to go on if a purge has caused the loss, by replacing the keys
    obstacle: str


class LoadSlices(SnapshotTask[Loaded]):
    """Gives the replica one step of a snapshot."""

    number: int
    start: Cursor


class LoadMoved(SnapshotTask[Answer]):
    """Gives a shard that was given up those of this slice's records that are its own by now."""

    number: int
    tenant: bytes
    target: int
    given_up_at: int


class IsRunning(Call[bool]):
    turn: Turn
    must_write: bool = False  # the node then tries writes, and says no while they fail


class AwaitTasks(ToShard[None]):
    """The reply says that no task for the shard is running which began before the worker had reached the position.

    `LoadSlices` does not count. It writes nothing to the snapshots, and may wait long for room on a disk.
    """

    turn: Turn  # this leader's earlier tasks that are still on their way are refused


class AwaitCopies(Call[None]):
    """The reply says that the node has reached the position, and that no copying or clearing of a move runs there."""

    position: int


# To a store


class StatePage(Struct, array_like=True):
    states: dict[bytes, int]  # by key, as the catalog has them
    next_bucket: int  # 0 after the last page


class ListSeqnos(Read[StatePage]):
    first_bucket: int


class Export(Read[tuple[list[Item], int]]):
    """The items of the first of these keys, the dead in their purged form, and how many keys that used."""

    keys: list[bytes]


class ErasedPage(Struct, array_like=True):
    records: dict[bytes, bytes]  # keys, by tombstone
    finished: int  # how many of the tombstones
    next_bucket: int  # of the tombstone after those


class ListErased(ToShard[dict[bytes, ErasedPage]]):
    """The records and remote records that tombstones reached, for as many of the tenants as fill a page.

    It answers for the ranges that the shard owned at the call's position, or else is refused as moved.
    """

    asked: dict[bytes, tuple[bytes, int]]  # by tenant: its tombstones, and the first bucket for the first of them


class GoneArtifacts(Struct, array_like=True):
    keys: bytes
    next_bucket: int  # 0 after the last page
    seqnos: list[int] = []


class ListGoneArtifacts(ToShard[dict[bytes, GoneArtifacts]]):
    """Those that are dead and will not be rebuilt, for as many of the tenants as fill a page."""

    first_buckets: dict[bytes, int]  # by tenant


class Load(ToShard[None]):
    """Items from a snapshot. The reply says that what the door let in is synced."""

    tenant: bytes
    items: list[Item]
