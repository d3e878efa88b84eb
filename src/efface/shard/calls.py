"""Calls to a store process."""

from collections.abc import Hashable
from typing import Annotated, ClassVar, Generic, Literal

from msgspec import Struct, field

from efface.api.schemas import WriteReason, WriteStatus
from efface.base.items import Chunk, Item
from efface.base.net.rpc import Call, Reply
from efface.base.room import Room
from efface.base.versions import since
from efface.cluster.control.model import Move
from efface.engine.parsing import Frames, IndexFrame
from efface.engine.view import RawBatch
from efface.shard import lines


class ToShard(Call[Reply], Generic[Reply]):
    shard: int
    position: int  # the callee first applies the log this far


# From a primary to the other members


class FromPrimary(ToShard[Reply], Generic[Reply]):
    term: int
    link: int  # rises each time that the primary takes this member on


class Change(Struct, array_like=True, gc=False):
    tenant: bytes
    items: list[Item]
    drops: list[bytes]
    new: list[bytes] = []  # the records that the primary did not have
    ticket: int = 0  # the items are shown only once this is confirmed
    is_lazy: bool = False  # the drops need not be durable, so the commit waits for no purge
    # Of a copy, in place of the rest. It is durable only after the next `Fingerprints`.
    raw_batch: RawBatch | None = field(name="parcel", default=None)
    chunks_in_all: int = 0  # that the copy will bring
    frames: Frames = {}  # of the items, so that the member need not parse them
    is_ahead_of_copy: bool = False  # the member may lack what the items replace, so it holds back only the new ones


class Replicate(FromPrimary[Room]):
    """The reply says that the changes are synced, and what room is left. With no changes it is a heartbeat."""

    batch: int
    changes: list[Change]
    whole_through: int | None = None  # the member then has every change through this ticket. None before its copy


class Confirm(FromPrimary[None]):
    """The changes through this ticket are committed. The reply says that they are shown."""

    ticket: int


class Fingerprints(FromPrimary[tuple[dict[bytes, int], tuple[int, int]]]):
    """One for each tenant, and the term and the ticket through which the member has every change."""


class Buckets(FromPrimary[tuple[list[int], int]]):
    """The fingerprint of each bucket of one tenant, and its number of items."""

    tenant: bytes


class States(FromPrimary[tuple[bytes, dict[bytes, int]]]):
    """Which cells of these buckets have other fingerprints than the primary's, and the states of the keys in them."""

    tenant: bytes
    buckets: list[int]
    cell_prints: bytes


class Fetch(FromPrimary[list[Item]]):
    """The items of the first of these keys, as many as fit in one batch."""

    tenant: bytes
    keys: list[bytes]


class FetchDiscarded(FromPrimary[tuple[list[tuple[bytes, Item]], int]]):
    """A batch of the member's items that the shard has discarded, with their tenants. Also the next `first`, or 0."""

    since: ClassVar[int] = 8
    first: int


class CaughtUp(FromPrimary[None]):
    """The member has been compared, and holds all that the primary does."""

    ticket: int  # the last that it has synced
    may_show: bool  # if not, the bundle lacks some of that, and the member answers no reader until the next such call


class Probe(ToShard[None]):
    """Could this node join the shard now?"""

    nbytes: int = 0  # that it would have to copy
    settled: Annotated[tuple[int, int], since(8, is_hint=True)] = (-1, 0)  # as in `Replica`


class IsServing(ToShard[bool]):
    """Does this node's replica answer reads?"""


class IsOutgrown(ToShard[bool]):
    """Has this node's replica long had no room to catch up?"""

    own_node_only = True


class HasOpenErasure(ToShard[bool]):
    """Asks the coordinator whether an erasure from before the position still lacks a receipt, here or elsewhere."""

    own_node_only = True


class Weights(Struct, array_like=True):
    shards: dict[int, int]
    large: list[tuple[int, bytes, int]]  # the shard, the tenant and its chunks there
    nbytes: dict[int, int]  # by shard


class Weigh(Call[Weights]):
    """The chunks of each replica in sync, and of each slice that has at least `large_chunks`."""

    position: int
    large_chunks: int


# To a primary

# `fenced`: the item has changed since the call's `seen`. `merged`: the record is to be erased with its subject.
# `not_redacted`: stale, and no repeat of a redaction that has its revision.
_Status = Literal[WriteStatus, WriteReason, "fenced", "merged", "not_redacted"]
Outcome = tuple[_Status, int | None]  # and the version
FENCED: Outcome = ("fenced", None)


class Written(Struct, array_like=True):
    outcomes: list[Outcome | None]  # None for a record that is being moved, or belongs to another shard now
    seen: int
    replaced: list[bytes] = []  # the fenced keys that an earlier try of their write may have changed
    own: list[int] = []  # the seqnos that this call and its earlier parts have given
    redactions: list[bytes] = []  # the ids of those of the call's redactions that may be acknowledged
    row_keys: list[str] = []  # for each outcome, in a tenant that has a custodian


class ToPrimary(ToShard[Reply], Generic[Reply]):
    term: int  # a call that comes late must not act in a later term, after its caller has tried again
    tenant: bytes


class Patch(Struct, array_like=True, frozen=True, gc=False):
    """Which fields it leaves out. Its `meta` is merged with the stored one."""

    keeps_chunks: bool
    keeps_suggest: bool
    upserts: bool = False


class Redact(Struct, array_like=True, frozen=True, gc=False):
    by: str  # the id of the token
    erasure: bytes


class Terms(Struct, array_like=True, frozen=True, gc=False):
    """What a client has said about a record, besides its content."""

    if_version: int | None
    merge: bool
    write_digest: bytes = b""  # the same for each try of a client's write
    if_related: bool = False
    patch: Patch | None = None
    redact: Redact | None = None
    register: bool = False
    row_key: bytes | None = None
    is_blind: bool = False  # nothing tells whether it was sent before or after what is stored
    cascade: Annotated[bool, since(7)] = False
    rules_at: Annotated[int, since(7)] = 0  # of a deletion by retention: the `changed_at` of the rules that it goes by


class Earlier(Struct, array_like=True):
    """What became of the earlier parts of a call that was cut, so that the rest is judged as if it had not been."""

    own: list[int] = []
    fenced: list[bytes] = []
    unanswered: list[bytes] = []


class WriteRecords(ToPrimary[Written]):
    seen: int
    earlier: Earlier
    drafts: list[Item]
    terms: list[Terms]
    frames: list[IndexFrame | None]  # of the drafts that have been parsed
    seen_by_shard: dict[int, int] | None = None  # for records that have moved here since an earlier try
    has_nonce: bool = False  # then only the tries of one write share a digest


class TakeRecords(ToPrimary[None]):
    move: Move
    items: list[Item]
    summarised: list[bool]  # whether the nightly job has taken each
    forgotten: int = 0  # the highest version of a marker that the sender has forgotten


class ArtifactDraft(Struct, array_like=True, gc=False):
    key: bytes
    id: str
    label: str
    recipe: str
    records: list[bytes]
    artifacts: list[tuple[bytes, int]]
    content: Chunk | None
    order: list[bytes] = []  # the keys of all parents as they were declared, unless the records came first
    write_digest: bytes = b""  # the same for each try of a client's write
    deleted: bool = False  # it then has no parents and no content
    meta: bytes = b""
    revisions: dict[bytes, int] = {}  # that were read, of those parent records for which a client has said so
    is_blind: bool = False  # as in `Terms`
    subjects: Annotated[dict[bytes, str], since(7)] = {}  # these two as in `ArtifactDetail`
    kept_keys: Annotated[bytes, since(7)] = b""


class WriteArtifacts(ToPrimary[Written]):
    seen: int
    earlier: Earlier
    drafts: list[ArtifactDraft]
    request: str = ""  # of a client's `condense`, which each new artifact counts for


class Described(Struct, array_like=True):
    used: int  # it speaks of this many of the first keys. Those that it does not name are as the asker knew them
    changed: list[Item]  # as sources
    erased: list[bytes]
    unknown: list[bytes]
    position: int = 0  # of the log, by which the `erased` were


class Describe(ToPrimary[Described]):
    keys: list[bytes]
    versions: list[int]  # that the asker knows, or 0
    settling: bool  # the answer is then final for every write that has been linked by the call's position


class SettleLinks(ToPrimary[int]):
    """To the tenant's first shard. The reply is a position at which these records' links have gone."""

    records: list[bytes]


class FindSources(ToPrimary[list[bytes]]):
    """The reply is those of the keys under which the shard has a remote record or an artifact."""

    records: list[bytes]


class LogReached(ToPrimary[None]):
    """Returns once the log has the records that these erasures reach in the shard. Any tenant."""

    through: int  # they are all up to this position that the asker has not signed for
    erasures: dict[bytes, bytes]  # by tenant


class Flush(ToPrimary[int]):
    """Returns the primary's position, once every member has all that was admitted before the call's. Any tenant."""

    signer: str  # the call fails unless this member has been compared in this term, and has been a member since


# To any replica that may answer


class Read(ToShard[Reply], Generic[Reply]):
    tenant: bytes

    def place_in_line(self) -> tuple[Hashable, int]:
        return self.tenant, 1


class ReadRanges(Read[Reply], Generic[Reply]):
    """Answers for the ranges that the shard owned at the call's position, or else is refused as moved."""


class GetRecord(ReadRanges[Item | None]):
    key: bytes


class ReadArtifact(Struct, array_like=True):
    item: Item
    records: list[str]
    artifacts: list[tuple[str, int]]


class GetArtifact(Read[ReadArtifact | None]):
    key: bytes


class TopPhrases(ReadRanges[list[tuple[str, int]]]):
    prefix: str
    count: int


class ListPhrases(ReadRanges[tuple[list[tuple[str, int]], str, int]]):
    """A page of phrases with their counts, the `after` of the next page, and how many phrases are left."""

    limit_of_line = lines.COUNTS
    prefix: str
    after: str


class CountPhrases(ReadRanges[list[int]]):
    phrases: list[str]


class Question(Struct, array_like=True):
    target: bytes
    forms: list[str] = []  # its near forms
    address: bytes = b""  # the digest of the address or number to look for in other items
    sought: str = ""  # what that is the digest of, if the asker knows
    alias: Annotated[bytes, since(7, is_hint=True)] = b""  # digests of aliases, whose owners count as near
    as_subjects: Annotated[bytes, since(8)] = b""  # the target's own aliases (base/aliases.py). Such subjects are near


class Reached(Struct, array_like=True):
    records: int = 0
    chunks: int = 0
    artifacts: int = 0
    groups: list[int] = []  # the places of those that hold its records' other subjects
    near: list[str] = []
    mentions: list[str] = []
    mentions_count: int = 0
    named: list[str] = []
    named_count: int = 0
    shared: int = 0  # records that name someone who stays
    lost: int = 0  # artifacts that would not be rebuilt
    lost_shared: int = 0  # those of them that were also made from records that stay
    deleted: int = 0  # markers


class Previewed(Struct, array_like=True):
    each: list[Reached]
    together: Reached
    groups: list[bytes] = []  # each of distinct subjects that are not targets. Many targets may share one
    shared: list[str] = []  # the ids of some of what `together` counts, as in the next two
    lost: list[str] = []
    lost_shared: list[str] = []
    summaries: bytes = b""  # from a home, the keys of the artifacts that it has counted in any way


class Preview(ReadRanges[Previewed]):
    """What erasing the targets would reach in this shard, and leave."""

    limit_of_line = lines.PREVIEWS
    questions: list[Question]
    listed: int  # the most ids in a list
    counted: bytes = b""  # for the first shard, the homes' `summaries`: it may have taken some of them since


class Matched(ReadRanges[list[bool | None]]):
    """Whether each target covers anything, dead or alive, or did until another erasure. None if nobody can tell."""

    targets: list[bytes]


class ListNear(ReadRanges[list[list[str]]]):
    """For each question, the stored subjects that are near its target."""

    limit_of_line = lines.LOOK_UPS
    questions: list[Question]


class ReachedItem(Struct, array_like=True, order=True):
    key: bytes
    is_artifact: bool
    id: str
    is_shared: bool  # a record that names someone who stays, or a lost artifact that was also made from what stays
    is_lost: bool


class ListReached(ReadRanges[list[ReachedItem]]):
    """What a target reaches, in order of key."""

    limit_of_line = lines.PREVIEWS
    target: bytes
    after: bytes
    limit: int
    as_subjects: Annotated[bytes, since(8)] = b""  # as in `Question`


REMOVED = ("records", "chunks", "suggest_phrases", "jobs", "summaries_removed", "summaries_rebuilt", "snapshot_items")
