"""Everything that the control log can say. No command holds an id or content.

A proposal is appended at most once (proposals.py). But one that fails may have been appended, and its proposer may
propose it anew, so each command is either harmless to repeat or names the state that it expects and does nothing in
any other.
"""

import hashlib
from typing import ClassVar, Literal

import msgspec
from msgspec import Struct

from efface.base.config.settings import Admission, Authority, Member
from efface.base.config.shared import Value
from efface.base.spellings import SubjectMatch
from efface.base.versions import SPOKEN
from efface.cluster.control.model import Move
from efface.proof.receipt import Receipt

FORMAT = SPOKEN.newest  # an entry's format is the cluster's version when it was written
BY_PROBE = "probe"  # in place of a token: the erasure of a canary, which has no status and no certificate

TargetKind = Literal["subject", "record", "everything", "redaction"]
TARGET_KINDS: tuple[TargetKind, ...] = ("subject", "record", "everything", "redaction")


class Base(Struct, tag=True, array_like=True):
    since: ClassVar[int] = 1  # no node appends it before all speak this version


class Found(Base):
    members: list[Member]
    control: list[str]
    shards: int
    admin_token_hash: bytes


# Tenants and erasures


class PutTenant(Base):
    """Creates the tenant, and fixes its `dim` and `subject_match`, unless that has happened already."""

    tenant: bytes
    sealed_name: bytes
    shards: int  # 0 gives it none yet
    dim: int  # 0 leaves it open
    subject_match: SubjectMatch = "exact"  # as in logs from before spellings were folded
    language: str = ""  # counts only in the command that gives the tenant its first shards
    by_cell: bool = False  # as in logs from before a tenant's shards were kept together
    expected_chunks: int = 0  # 0 if the caller has not said


class ChangeModel(Base):
    """Ends the use of all of the tenant's vectors, if its `model_at` is still `follows`."""

    since: ClassVar[int] = 4
    tenant: bytes
    follows: int
    model: str
    dim: int  # 0 leaves it as it is
    rebuild: bool  # artifacts with a recipe get their new vectors from a build


class HasEmbedder(Base):
    """A worker has leased an `embed` job of the tenant, under the model of this position."""

    since: ClassVar[int] = 4
    tenant: bytes
    model_at: int


class Reembedded(Base):
    """The shard has no job left that it had at the position `opened_at`."""

    since: ClassVar[int] = 4
    tenant: bytes
    shard: int
    opened_at: int


class Spread(Base):
    """Adds shards to the tenant until it has this many, the preferred ones first. Its ranges then move to them."""

    tenant: bytes
    shards: int
    preferred: tuple[int, ...]


class BeginMove(Base):
    """Freezes a range, if the tenant's `shaped_at` is still this one."""

    tenant: bytes
    shaped_at: int
    move: Move


class FlipMove(Base):
    """The target has committed every record of the range, and is its owner from now on."""

    tenant: bytes
    move: Move
    flipped_at: int  # the tenant's, when the copy began
    seen: int = 0  # the position then. It does nothing after a later loss, which may have taken some of the copies


class EndMove(Base):
    """The source has committed the stand-ins for its copies, so the range may be written again."""

    tenant: bytes
    flipped_at: int


class HandedOver(Base):
    """Since the trusted start at this position, the shard has given each of the tenant's records to its owner."""

    tenant: bytes
    shard: int
    trusted_at: int


class AvoidShards(Base):
    """These shards are loaded more than the rest, and new tenants pass them over."""

    shards: tuple[int, ...]


class Erase(Base):
    tenant: bytes
    sealed_name: bytes
    digests: bytes
    kinds: bytes  # for each digest, an index into TARGET_KINDS
    reference: str | None
    by: str
    subject_match: SubjectMatch = "exact"  # that the digests were made by, for a log that lacks the tenant
    # By the place of each target that is an address or a number, the digest that its mentions are tagged with, or no
    # bytes if that is its own. None in entries of earlier releases.
    sought: dict[int, bytes] | None = None


class NewKey(Struct, array_like=True, frozen=True):
    record: bytes  # the digest of its id
    revision: int
    key: bytes  # of the item that holds its redacted version
    is_deletion: bool
    dropped: bytes = b""  # the subjects that the record loses


class Redact(Erase):
    """Erases the earlier versions of records, each of which goes on under a new item key (redactions.py)."""

    since: ClassVar[int] = 4
    new_keys: list[NewKey] = []  # one for each digest


class LinkSubjects(Base):
    """These records may be about to gain subjects. It does nothing if the shard has linked others since `seen`."""

    tenant: bytes
    shard: int
    seen: int
    links: dict[bytes, bytes]  # the new subjects of each record


class UnlinkSubjects(Base):
    """The first shard has committed all that came of these records' links up to position `seen`."""

    tenant: bytes
    seen: int
    records: list[bytes]


class Progress(Base):
    """A custodian has begun this stage for the erasures through a position."""

    stage: Literal["purging", "verifying"]
    position: int


class Receipted(Base):
    receipt: Receipt
    boot: int  # of the node that verified; its disk may be another after a restart
    # Only in the entries of earlier releases, which had no `Counted`.
    removed: dict[bytes, list[int]] = {}  # by erasure, in the order of shard.calls.REMOVED
    records: list[dict[int, int]] = []  # of each erasure in `removed`, by shard, so that replicas count once


class Counted(Base):
    """What a custodian has found in a shard. It may say so any number of times, and the highest counts stand."""

    custodian: str
    shard: int
    counts: dict[bytes, list[int]]  # by erasure: the shard's distinct records, and then shard.calls.REMOVED
    exact: tuple[int, int] = (0, 0)  # the records are exact for erasures after the first position, through the second
    shared: dict[bytes, int] = {}  # by tenant: the position of the first of them that may have taken another's record
    undercounted: tuple[bytes, ...] = ()  # the erasures in `counts` for which more summaries may be rebuilt


# Shards


class Configure(Base):
    """Changes a shard's members, if its epoch is still this one. A change of primary raises the term."""

    shard: int
    epoch: int
    primary: str
    in_sync: tuple[str, ...]
    joining: tuple[str, ...]
    suspect: tuple[str, ...]
    learners: tuple[str, ...] = ()  # those of `joining` for which no write waits
    nbytes: int = 0  # the size of a copy, if the proposer knows it
    cramped: tuple[str, ...] | None = None  # see `Shard`; None leaves them as they are


class Suspect(Base):
    """This replica may have lost items."""

    shard: int
    node: str
    synced: bool = True  # false: only items that it had not synced, as when its disk is full
    lacks_items: bool | None = None  # whether it lacks some item that it had synced, if it has just looked


class Want(Base):
    """Where a shard's replicas should be, the primary first."""

    shard: int
    nodes: tuple[str, ...]


class GiveUp(Base):
    """The shard is lost, and begins again on these nodes, if its epoch is still this one."""

    shard: int
    epoch: int
    nodes: tuple[str, ...]
    snapshot: str  # empty if there is none
    by: str
    copies: tuple[str, ...] = ()  # holders that are up, whose copies are kept and merged


class Regroup(Base):
    """The shard's trusted replicas are away. These nodes are merged, if between them they have all its writes."""

    shard: int
    epoch: int
    nodes: tuple[str, ...]


class Emptied(Base):
    """The node holds nothing from before the shard was given up, or only a kept copy that has passed the door again."""

    shard: int
    given_up_at: int
    node: str


class Refilled(Base):
    """Every replica of a shard that was given up has been loaded from the snapshot, or there is none to load."""

    shard: int
    given_up_at: int
    lacks_moved: bool = False  # its primary is yet to take the records that the snapshot has on other shards


class NightsDone(Base):
    """The shard owes no nightly job from before this time, for as long as that job is set to this hour."""

    shard: int
    nightly_at: str
    at_ms: int
    seen: int = 0  # the same holds for the ranges that had come to it by this position


class Release(Base):
    """A former member has deleted its replica."""

    shard: int
    epoch: int
    receipt: Receipt


# Nodes


class Restarted(Base):
    node: str
    boot: int
    old_disk: bool
    stray_key: bool = False  # the disk that it had before is elsewhere, and its key opens that one too
    speaks: int = 1  # the newest version that it runs
    unvouched: bool = False  # it starts with a bare majority, so nobody can say that its disk is current
    is_blank: bool = False  # its disk is another, or its folder of replicas is gone, so what it `lacks` is lost
    lacks: tuple[int, ...] = ()  # the shards of which it has no file
    stamp: int = 0  # that its disk came with
    lost_stamp: int = 0  # if that is another disk: the last that was heard from the one before
    trusted: bool = False  # on the operator's word, so the writes that only newer disks had are lost
    proven_through: int = 0  # if trusted: a position up to which every erasure has all its receipts


class Stopping(Base):
    """The node is about to stop, and leaves each shard that can do without it."""

    node: str
    boot: int


class Away(Base):
    """The node has been silent for this long since its mark at position `follows`. With 0, this is its first mark."""

    node: str
    follows: int
    more_s: float


class Waited(Base):
    """How long a running node has been sick, or has owed a receipt. With 0, it is no longer."""

    node: str
    what: Literal["sick", "owing"]
    case: tuple[int, ...]  # tells this wait from any earlier one
    waited_s: float


class Present(Base):
    """The node is in touch, and goes by the settings of this position or a later one."""

    node: str
    seen: int


class AddNode(Base):
    member: Member
    by: str
    replaces: str = ""  # a node to retire when this one first starts
    admission: Admission | None = None
    is_checked: bool = False  # it does nothing if joining.py objects. Earlier releases' commands did not ask


class Entrust(Base):
    """The operator's key is this one from now on, if it was `replaces`, and if it endorses every node."""

    replaces: bytes
    authority: Authority
    admissions: dict[str, Admission]
    serials: dict[str, bytes] = {}  # of the nodes' TLS certificates, since an earlier release drew them at random
    by: str | None = None  # None at a founding or a restore


class Withdraw(Base):
    """A removed node's key opens nothing any more."""

    node: str
    voters: tuple[str, ...] = ()  # whose etcd keeps the connections that it has open, until they log `Barred`


class Barred(Base):
    """This voter's etcd has started since so many nodes were withdrawn, and so has no connection of theirs."""

    voter: str
    withdrawn: int


class Retire(Base):
    """The node's replicas move elsewhere, and then it is revoked for good."""

    node: str
    by: str
    leaves: int = 0  # it does nothing if fewer members than this would be left


class Revoke(Base):
    node: str
    incarnation: int
    abandons: bool = False  # it holds replicas, and has no key that could be destroyed
    is_early: bool = False  # it is removed before its lease has run out, and may not hear of that


class Lapsed(Base):
    """A node that was revoked early has its key in memory no longer: its lease has run out, or it has stopped."""

    node: str


class RevokeReplicas(Base):
    """Revokes all of a node's replicas but those of these shards, whose keys have been dealt by themselves."""

    node: str
    incarnation: int
    kept: tuple[int, ...]


class Rejoin(Base):
    """A revoked node has wiped itself."""

    node: str
    incarnation: int


class ChangeControl(Base):
    before: tuple[str, ...]
    after: tuple[str, ...]


class SettleControl(Base):
    """A majority of the former control nodes has heard of the change at this position."""

    position: int


class Recovered(Base):
    """A majority of the voters was lost. The log goes on in a new control store, which this node has founded."""

    era: int
    founder: str


# Keys


class OpenDealing(Base):
    """Shares are about to be sent. It gives up any open dealing, and does nothing unless `follows` is the latest."""

    secret: str
    follows: int  # a position, or 0
    is_new: bool  # the dealer has just made the secret, so it does nothing if there is one of that name
    keepers: tuple[str, ...]
    threshold: int
    share_hashes: tuple[bytes, ...]


class ConfirmDealing(Base):
    """Every keeper has synced its share of the dealing that was opened at this position."""

    secret: str
    position: int


class SharesLost(Base):
    """The keeper lacks a share of some dealing before this position."""

    keeper: str
    position: int


class RotateKey(Base):
    """The node is to be revoked as soon as the cluster can spare it, and so come back with a new data key."""

    node: str
    incarnation: int
    by: str


class Deal(Base):
    """Only in version 1. Every keeper holds its share of a dealing, which replaces the one at position `replaces`."""

    secret: str
    replaces: int
    keepers: tuple[str, ...]
    threshold: int
    share_hashes: tuple[bytes, ...]
    begun_at: int = 0  # a position; a keeper whose disk was replaced since may have its share on the earlier one


class Swept(Base):
    """The keeper holds no share that was obsolete at this position."""

    keeper: str
    position: int


# Settings


class SeedSettings(Base):
    """What a node's file says. It counts only for settings that the log lacks."""

    node: str
    values: dict[str, Value]


class ChangeSettings(Base):
    """It does nothing unless the settings last changed at this position."""

    changed_at: int
    values: dict[str, Value]
    by: str


# Tokens


class AddToken(Base):
    id: str
    token_hash: bytes
    role: str
    sealed_tenant: bytes | None
    by: str
    custodian: str = ""  # whose token it is. It does nothing unless there is one of this name


class RemoveToken(Base):
    id: str
    by: str
    token_hash: bytes = b""
    sealed_tenant: bytes | None = None


class Tally(Struct, array_like=True):
    """Some calls of one token that changed nothing: look-ups, or with `refusal`, calls that got that error."""

    by: str
    route: str
    sealed_tenant: bytes | None
    refusal: str
    calls: int
    targets: int
    at_least: bool = False  # they are part of a flood, whose last calls may never be logged


class Note(Base):
    """For the audit trail alone."""

    id: bytes
    tallies: list[Tally]


# Stores outside the cluster


class SetCustodian(Base):
    """Adds, changes or retires a custodian, if the last such command of that name had the id `follows`."""

    since: ClassVar[int] = 4
    name: str
    id: bytes  # no position, which would mean nothing in a log that takes the command over from a fork
    follows: bytes
    tenants: dict[bytes, bytes]  # as in outside.py. With none it is retired
    abandons_ms: int  # when the store's rows of the tenants that it loses were given up, or 0 if they are gone
    by: str


class Attested(Base):
    """A custodian says that its store has no row left of these tasks, or that it has done the sweep that it owes."""

    since: ClassVar[int] = 4
    custodian: str
    lost_at: int  # the last loss before the tasks were fetched. After a later one they are offered again
    tasks: list[tuple[int, bytes, Literal["logical", "physical"]]]  # each one's id and link, and the level
    sweep_at: int = 0
    sweep_level: Literal["logical", "physical"] = "logical"


# The recovery bundle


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


class RunsOn(Base):
    """The host on which the node runs now, as base/presence.py names it."""

    since = 4

    node: str
    host: bytes
    trace: bytes = b""  # that this start of the node has left there
    has_moved: bool = False  # the host lacks the trace of the node's last start, so it may be a clone of that one


class LeasesLapsed(Base):
    """Every lease of the bundle that was taken before the bundle held this position has ended."""

    since = 4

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

    since: ClassVar[int] = 4
    tenant: bytes
    versions: dict[bytes, int]  # of the markers, by key
    only_remote: bool = False  # the markers stay for now


class Uncompared(Base):
    """A replica goes on after its start without these peers, which may have writes that its disk has lost."""

    shard: int
    peers: tuple[str, ...]


class Outdated(Base):
    """The shard has taken a write since these nodes lost their disks, so those are whole no longer."""

    shard: int
    nodes: tuple[str, ...]


class Salvage(Base):
    """No replica of the shard is trusted. They are merged, and all of them may be old."""

    shard: int


class Merged(Base):
    """The shard's members have synced all that this node's replica had and they lacked."""

    shard: int
    term: int
    node: str


# Snapshots

MoveStage = Literal["copying", "frozen", "switching", "clearing", "ended"]


class Loss(Struct, array_like=True, frozen=True):
    """An object of the archive is damaged or missing, and the snapshots numbered `first` to `last` lack its items."""

    name: str
    tenant: bytes  # empty if it may have held any
    items: int  # 0 if that is unknown
    first: int
    last: int


class TakeSnapshot(Base):
    id: str
    at_ms: int
    by: str | None  # None: the schedule


class EndSnapshot(Base):
    id: str
    failure: str  # empty if it is ready


class DeleteSnapshot(Base):
    id: str
    by: str | None


class OpenArchive(Base):
    """The snapshots become a custodian of every shard."""

    marker: str
    found: list[str] = []  # the markers of abandoned archives that are back in these places, and have been emptied


class CloseArchive(Base):
    """The archive is empty, and stops being a custodian unless more snapshots than these have been begun."""

    receipt: Receipt
    taken: int


class AbandonArchive(Base):
    """The operator has deleted every snapshot of an archive that no node finds. Nobody has inspected it."""

    marker: str
    taken: int
    at_ms: int


class ArchiveCommitted(Base):
    """The bundle's head has had this version, so a head with a lower one is an old copy."""

    archive: str
    version: tuple[int, int]


class ArchiveOutdated(Base):
    """The head is lost or an old copy. No snapshot up to this number is whole, or purged for certain."""

    through: int


class SnapshotsDamaged(Base):
    losses: list[Loss]


class MoveArchive(Base):
    """Begins to move the snapshots, the bundle or both."""

    id: str
    places: dict[str, str]  # by the setting's name
    abandon: bool  # the operator's word that the places which are left are destroyed
    at_ms: int
    by: str


class AdvanceArchiveMove(Base):
    """The move has finished this stage, or failed in it."""

    id: str
    stage: MoveStage
    failure: str = ""
    switches: bool = False  # a move that abandons goes through `switching`. In earlier releases it ended at once


class ArchiveTrouble(Base):
    reason: str  # empty when it is over


class StartRebuild(Base):
    id: str
    snapshot: str
    by: str


class RebuiltShard(Base):
    id: str
    shard: int


class EndRebuild(Base):
    id: str
    failure: str
    by: str | None = None  # who cancelled it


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


class RestoreLoaded(Base):
    pass


# The one pass over the data of earlier releases


class Upgraded(Base):
    """Begins the pass, with what the old part of the log shows. Only the first counts."""

    since: ClassVar[int] = 4
    at_ms: int
    lacks_subjects: bool  # the release that founded the cluster did not log whom records gained
    swapped: dict[str, int]  # by node: the incarnation that went on with its key on another disk
    unvouched_starts: list[tuple[int, int, int]]  # perhaps on the operator's word, each as a `TrustedStart`
    strays_through: int  # a shard that was last reloaded by this position may have records that had moved
    was_always_sealed: bool  # every cluster that this one was restored from encrypted its snapshots


class ShardUpgraded(Base):
    """The log has every subject that the shard's records have gained."""

    since: ClassVar[int] = 4
    shard: int


class SnapshotsUpgraded(Base):
    """The shard's snapshots have been purged of every erasure again, since the pass ended."""

    since: ClassVar[int] = 4
    shard: int


class AbandonSwappedDisks(Base):
    """Erasures stop waiting for those disks' keys, and list the disks as abandoned for as long as the keys live."""

    since: ClassVar[int] = 4


class UpgradeEnded(Base):
    since: ClassVar[int] = 4


UpgradeCommand = Upgraded | ShardUpgraded | SnapshotsUpgraded | AbandonSwappedDisks | UpgradeEnded
KeyCommand = OpenDealing | ConfirmDealing | SharesLost | Swept | Deal

SnapshotCommand = (
    TakeSnapshot
    | EndSnapshot
    | DeleteSnapshot
    | OpenArchive
    | CloseArchive
    | AbandonArchive
    | ArchiveCommitted
    | ArchiveOutdated
    | SnapshotsDamaged
    | MoveArchive
    | AdvanceArchiveMove
    | ArchiveTrouble
    | StartRebuild
    | RebuiltShard
    | EndRebuild
    | RestoreLoaded
)

Command = (
    Found
    | PutTenant
    | ChangeModel
    | HasEmbedder
    | Reembedded
    | Spread
    | BeginMove
    | FlipMove
    | EndMove
    | HandedOver
    | AvoidShards
    | Erase
    | Redact
    | LinkSubjects
    | UnlinkSubjects
    | Progress
    | Receipted
    | Counted
    | Configure
    | Suspect
    | Want
    | GiveUp
    | Regroup
    | Emptied
    | Refilled
    | NightsDone
    | Release
    | Restarted
    | Stopping
    | Away
    | Waited
    | Present
    | AddNode
    | Entrust
    | Withdraw
    | Barred
    | Retire
    | Revoke
    | Lapsed
    | RevokeReplicas
    | Rejoin
    | ChangeControl
    | SettleControl
    | Recovered
    | RotateKey
    | KeyCommand
    | SeedSettings
    | ChangeSettings
    | AddToken
    | RemoveToken
    | Note
    | SetCustodian
    | Attested
    | SnapshotCommand
    | ShareBundle
    | ClaimBundle
    | Bundled
    | RunsOn
    | LeasesLapsed
    | LogSubjects
    | RetractSubjects
    | LogReached
    | LogForgotten
    | Uncompared
    | Outdated
    | Salvage
    | Merged
    | Restored
    | UpgradeCommand
)

Irrevocable = Erase | RemoveToken | LogSubjects | LogReached | SetCustodian  # no restore or fork may take these back


class Entry(Struct, array_like=True, frozen=True, omit_defaults=True):
    format: int
    position: int
    previous: bytes  # the link of the entry before
    at_ms: int  # by the appender's clock; shown to people, and no part of any safety argument
    author: int  # the appender's boot, so that no two nodes write the same bytes
    commands: list[Command]
    proposals: tuple[int, ...] = ()  # the ids of those that the commands came in


encode = msgspec.msgpack.Encoder().encode
_decode = msgspec.msgpack.Decoder(Entry).decode


def decode(raw: bytes) -> Entry:
    entry = _decode(raw)
    if not 1 <= entry.format <= FORMAT:
        raise ValueError(f"the control log has format {entry.format}, and this version reads 1 to {FORMAT}")
    return entry


def link_of(raw: bytes) -> bytes:
    return hashlib.sha256(raw).digest()
