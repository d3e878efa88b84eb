"""What the cluster state holds. `state.py` applies commands to it, with rules that see only these fields."""

from collections.abc import Iterable, Sequence
from typing import Annotated, NamedTuple

import msgspec
from msgspec import Struct

from efface.base.versions import since
from efface.cluster.control.absences import Absences
from efface.cluster.control.admissions import Admissions
from efface.cluster.control.bundle import BundleState
from efface.cluster.control.holders import Event
from efface.cluster.control.holds import Holds
from efface.cluster.control.keyring import Keyring
from efface.cluster.control.leases import Leases
from efface.cluster.control.links import Links
from efface.cluster.control.losses import Losses
from efface.cluster.control.model import Reembedding, Shard, Tenant, Token
from efface.cluster.control.outside import Outside
from efface.cluster.control.retention import Retention
from efface.cluster.control.settings import SharedSettings
from efface.cluster.control.snapshots import Snapshots


class Upgrade(Struct):
    began_at: int = 0  # a position. It stays 0 in a cluster that this release founded
    began_ms: int = 0
    ended_at: int = 0
    unlogged_shards: list[int] = []  # whose records may have gained subjects that the log lacks
    swapped: dict[str, int] = {}  # by node: the incarnation whose key also opens a disk that was taken out
    waits_for_keys: bool = False  # no erasure completes while one of those keys lives
    unpurged_shards: list[int] = []  # whose snapshots may hold what an earlier release's erasures have missed

    @property
    def is_running(self) -> bool:
        return bool(self.began_at and not self.ended_at)

    @property
    def has_logged_subjects(self) -> bool:
        return bool(self.began_at and not self.unlogged_shards)


class Arrival(NamedTuple):
    """Records that have moved to a shard since its last nightly job."""

    done_ms: int  # the shards that they come from owed them no night from before this time
    position: int  # of the last such move


class StateFields(Keyring, Struct):
    shards: list[Shard] = []
    last_term: int = 0
    tenants: dict[bytes, Tenant] = {}
    next_shard: int = 0
    avoided_shards: tuple[int, ...] = ()
    spreading: dict[bytes, None] = {}  # the tenants that have ranges to move, or records to hand over
    tokens: dict[bytes, Token] = {}  # by the hash of their text
    removed_tokens: set[str] = set()  # this and the next three are revoked_tokens.py's
    earlier_removed_tokens: set[str] = set()
    tokens_aged_at: int = 0
    spent_recoveries: set[str] = set()
    snapshots: Snapshots = msgspec.field(default_factory=Snapshots)
    links: dict[bytes, Links] = {}  # by tenant
    admissions: Admissions = msgspec.field(default_factory=Admissions)
    settings: SharedSettings = msgspec.field(default_factory=SharedSettings)
    bundle: BundleState = msgspec.field(default_factory=BundleState)
    leases: Leases = msgspec.field(default_factory=Leases)
    losses: Losses = msgspec.field(default_factory=Losses)
    nights: dict[int, tuple[str, int]] = {}  # by shard, as in its last `NightsDone`
    absences: Absences = msgspec.field(default_factory=Absences)
    reembedding: dict[bytes, Reembedding] = {}  # by tenant
    upgrade: Upgrade = msgspec.field(default_factory=Upgrade)
    outside: Outside = msgspec.field(default_factory=Outside)
    expected_chunks: list[int] = []  # by shard, of the tenants whose size was given in advance
    arrivals: dict[int, dict[bytes, Arrival]] = {}  # by shard and tenant
    clock_ms: int = 0  # by which markers age. It may lose time, and never gains any (shard/writes/markers.py)
    retention: Annotated[Retention, since(7)] = msgspec.field(default_factory=Retention)
    aliased_at: Annotated[dict[bytes, int], since(7)] = {}  # by tenant: the position before its first alias
    holds: Annotated[Holds, since(7)] = msgspec.field(default_factory=Holds)
    next_embedding: Annotated[dict[bytes, Reembedding], since(7)] = {}  # as `reembedding`, for tenants' next models

    def note(self, shard: int, event: Event, nodes: Iterable[str]) -> None:
        self.shards[shard] = self.shards[shard].after(event, nodes)

    def reload(self, shards: Sequence[int]) -> None:
        """These shards begin again from a snapshot."""
        self.losses.reload(shards, self.position)
        for number in shards:
            self.note(number, Event.RELOAD, self.shards[number].replicas)

    def next_term(self) -> int:
        self.last_term += 1
        return self.last_term
