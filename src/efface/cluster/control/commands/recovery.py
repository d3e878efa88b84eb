"""Commands about the recovery bundle, and facts that are logged so that a restore keeps them."""

from typing import Annotated, ClassVar, NamedTuple

from msgspec import field

from efface.base.config.settings import Member
from efface.base.versions import since
from efface.cluster.control.commands.base import Base


class ShareBundle(Base):
    """The nodes share the bundle of this origin, or none. It does nothing if that was decided after `decided_at`."""

    decided_at: int
    origin: str
    seen_by: tuple[str, ...]


class ClaimBundle(Base):
    """This history has taken the bundle over, and shut out every other."""

    origin: str
    generation: int


class Bundled(Base):
    """The recovery bundle holds the log through this position."""

    position: int


class RecoveryManifestMade(Base, tag="BinderMade"):
    """The bundle has this shard's recovery manifest (bundle/recovery_records.py).

    From now on, one that is missing is lost.
    """

    shard: int
    count: int = 0  # and one with a lower count is an old copy


class BundleAdopted(Base):
    """The nodes go on with a copy of the bundle (bundle/backups.py). It does nothing if it has been logged."""

    adoption: str
    is_on_trust: bool  # only the operator's word says that no erasure is forgotten


class RecoveryManifestKey(Base, tag="BinderKey"):
    """The shard's primary signs its recovery manifest and entries with this key, which only its memory holds."""

    shard: int
    key: bytes
    # The key under which the recovery manifest last took in entries, if that is known. No earlier one counts.
    found: bytes


class SetMirrors(Base):
    """One step in a change of the mirrors that count (mirrors.py). It is void after another since `changed_at`."""

    changed_at: int
    written: dict[str, str]
    read: dict[str, str]
    is_settled: bool
    checkpointed: int
    write_sets: Annotated[list[list[str]], since(8)] = field(default_factory=list)


class EntryKey(Base):
    """The public key that the shard's entries in the recovery log are sealed to.

    Its recovery manifest has the private half.
    """

    shard: int
    public: bytes
    replaces: bytes  # or a proposal that lands late would bring back a key that the recovery manifest has dropped


class Saved(NamedTuple):
    """How far a primary has come in the bundle, in its term."""

    entry: int = 0  # with all before it
    manifest: int = 0  # its count

    def joined(self, other: "Saved") -> "Saved":
        return Saved(*map(max, self, other))

    def covers(self, other: "Saved") -> bool:
        return self.joined(other) == self


class SetWitness(Base):
    """The term has acknowledged nothing beyond `saved`, but for what this node has been told under this token."""

    since: ClassVar[int] = 7
    shard: int
    term: int
    revision: int  # it is void unless this is the term's next
    saved: Saved
    node: str  # empty for none
    token: bytes
    generation: int  # of the bundle, as the term began


class ForgetWitnesses(Base):
    """Those of earlier terms. The recovery manifest has all their writes again, and its count is logged."""

    since: ClassVar[int] = 7
    shard: int
    term: int


class RunsOn(Base):
    """The host on which the node runs now, as base/presence.py names it."""

    node: str
    host: bytes
    trace: bytes = b""  # that this start of the node has left there
    has_moved: bool = False  # the host lacks the trace of the node's last start, so it may be a clone of that one


class LeasesLapsed(Base):
    """Every lease of the bundle that was taken before the bundle held this position has ended."""

    position: int


class LogSubjects(Base):
    """All the committed subjects of records that are written with another list. See losses.py."""

    tenant: bytes
    subjects: dict[bytes, bytes]  # by record
    is_backdated: bool = False  # a restore found them in the snapshots, so no tombstone had refused them
    is_rescued: bool = False  # from a log that has forked from this one


class RetractSubjects(Base):
    """Only in old logs: subjects of writes that were then refused. One that was logged again since `seen` stays."""

    tenant: bytes
    subjects: dict[bytes, bytes]  # by record
    seen: int


class LogReached(Base):
    """Records that erasures have reached, whose ids must stay erased after a restore. The snapshots lose their rows."""

    tenant: bytes
    records: bytes
    is_rescued: bool = False
    remote_records: bytes = b""  # only the first shard's rows go, and the ids stay free: their records may be lost
    after: int = 0  # the erasures that reached them all come after this position


class LogForgotten(Base):
    """Deletions whose markers or remote records are about to be dropped, in a cluster that has had a loss.

    Only a restore from data folders reads it. That could not otherwise tell these records from those that were lost.
    """

    tenant: bytes
    versions: dict[bytes, int]  # of the markers, by key
    only_remote: bool = False  # the markers stay for now


class Restored(Base):
    """The cluster was lost, and goes on with these nodes. No replica answers or signs before RestoreLoaded."""

    members: list[Member]
    control: list[str]
    admin_token_hash: bytes
    snapshot: str
    whole: list[str]  # the snapshots that were found whole; the others are forgotten
    marker: str
    drill: bool = False  # the cluster lives on elsewhere, and this one must never speak for it
    abandons_ms: int = 0  # when the lost cluster's archive was given up, if the restore's places do not hold it
    is_on_trust: bool = False  # only the operator's word says that no erasure is forgotten, and no old node serves
    overlooked: tuple[str, ...] = ()  # the abandonments that the operator has noted and this log lacks, with its own
    # The writes since the snapshot come back from the bundle, as after a give-up.
    keeps_write_backups: bool = field(name="keeps_carbons", default=False)


RecoveryCommand = (
    ShareBundle
    | ClaimBundle
    | Bundled
    | RecoveryManifestMade
    | RecoveryManifestKey
    | EntryKey
    | SetWitness
    | ForgetWitnesses
    | BundleAdopted
    | SetMirrors
    | RunsOn
    | LeasesLapsed
    | LogSubjects
    | RetractSubjects
    | LogReached
    | LogForgotten
    | Restored
)
