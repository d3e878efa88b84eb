"""The nouns of the cluster state."""

from bisect import bisect_right
from collections.abc import Container, Iterable, Mapping
from functools import cached_property
from typing import Annotated, Literal

from msgspec import Struct, field
from msgspec.structs import replace

from efface.base.config.settings import Member
from efface.base.spellings import SubjectMatch
from efface.base.versions import since
from efface.cluster.control.holders import IN_SYNC, MEMBERS, NO_HOLDER, WRITERS, Doubt, Event, Holder, Role

SLOTS = 1 << 16

Nodes = tuple[str, ...]


def slot_of(key: bytes) -> int:
    return key[0] << 8 | key[1]


def majority(count: int) -> int:
    return count // 2 + 1


def without(nodes: tuple[str, ...], node: str) -> tuple[str, ...]:
    return tuple(other for other in nodes if other != node)


class Node(Struct):
    member: Member
    incarnation: int = 1  # rises when a revoked node comes back
    boot: int = 0  # of its latest start; 0 before the first
    started: bool = True  # false for an added node until it first runs
    replaces: str = ""
    leaving: bool = False
    revoked_at: int = 0  # a position
    stopping: bool = False  # it has handed over its shards, until its next start
    replaced_at: int = 0  # the position at which it last came back with an empty or an old disk
    stray_key: bool = False  # its key also opens the disk before that, so its word counts for nothing until revoked
    speaks: int = 1  # as in its latest `Restarted`
    worn_incarnation: int = 0  # the latest whose key the operator has asked to be rotated
    derives_keys: bool = False  # its replicas are sealed under keys derived from its own, and can be revoked singly
    kept: dict[int, int] = {}  # by shard: the earlier incarnation whose key and folder that replica still has
    shed_at: int = 0  # the position at which its other replicas were revoked, until their key is destroyed
    has_lease: bool = False  # it is removed, and yet may run on with its key in memory
    release: str = ""  # at its latest start

    @property
    def is_rotating(self) -> bool:
        return self.worn_incarnation == self.incarnation

    @property
    def state(self) -> Literal["active", "leaving", "revoked", "removed"]:
        if self.leaving:
            return "removed" if self.revoked_at else "leaving"
        return "revoked" if self.revoked_at else "active"

    @property
    def secret(self) -> str:
        """The name under which its data key is dealt."""
        return f"node/{self.member.name}/{self.incarnation}"

    def secret_of(self, shard: int) -> str:
        """The name under which the key of one replica is dealt, if it ever is."""
        return f"node/{self.member.name}/{self.kept.get(shard, self.incarnation)}/{shard}"


AUDIT_KEY = "common/audit"


def certificate_secret_of(operator_key: bytes) -> str:
    return f"common/certificates-{operator_key[:8].hex()}"


def is_common(secret: str) -> bool:
    """Whether every node uses it."""
    return secret.startswith("common/")


def owner_of(secret: str) -> str:
    """The same for all of one node's secrets."""
    return "/".join(secret.split("/")[:2])


class Shard(Struct, frozen=True, dict=True):
    """Where a shard's replicas are. Their records change only by the table in holders.py."""

    epoch: int  # rises with every change of members
    term: int  # rises when the primary changes or a member may have lost something; comparable across shards
    primary: str
    wanted: tuple[str, ...]
    members: tuple[str, ...]  # the nodes that get every change, in the order in which they take over
    replicas: dict[str, Holder]  # by node, in the order in which they became custodians, which certificates keep
    nbytes: int = 0  # the size of a copy, as of the last change of members that its primary made
    # Nodes that were taken on with no room for a copy, and get none until they have it.
    out_of_space: tuple[str, ...] = field(name="cramped", default=())

    @classmethod
    def founded_on(cls, nodes: tuple[str, ...]) -> "Shard":
        return cls(0, 0, nodes[0], nodes, nodes, {}).after(Event.TRUST, nodes)

    @cached_property
    def trusted(self) -> tuple[str, ...]:
        return self._members_as({Role.TRUSTED})

    @cached_property
    def suspect(self) -> tuple[str, ...]:
        return self._members_as({Role.SUSPECT})

    @cached_property
    def in_sync(self) -> tuple[str, ...]:
        return self._members_as(IN_SYNC)

    @cached_property
    def joining(self) -> tuple[str, ...]:
        """With the learners."""
        return self._members_as(MEMBERS - IN_SYNC)

    @cached_property
    def learners(self) -> tuple[str, ...]:
        return self._members_as({Role.LEARNER})

    @cached_property
    def writers(self) -> tuple[str, ...]:
        """A write is acknowledged once all of these have synced it."""
        return self._members_as(WRITERS)

    @cached_property
    def roomy(self) -> tuple[str, ...]:
        """The members that have a whole copy, or room for one."""
        return tuple(node for node in self.members if node not in self.out_of_space)

    @cached_property
    def holders(self) -> tuple[str, ...]:
        """The custodians: the members, and former members that may still hold a copy."""
        return tuple(node for node, holder in self.replicas.items() if holder.role is not Role.NONE)

    @cached_property
    def unmerged(self) -> tuple[str, ...]:
        return self.doubted(Doubt.UNMERGED)

    @property
    def awaits_merge(self) -> bool:
        """A node keeps that doubt after its copy has gone."""
        return any(node in self.holders for node in self.unmerged)

    def _members_as(self, roles: Container[Role]) -> tuple[str, ...]:
        return tuple(node for node in self.members if self.replicas[node].role in roles)

    def doubted(self, any_of: Doubt) -> tuple[str, ...]:
        return tuple(node for node, holder in self.replicas.items() if holder.doubts & any_of)

    def holder(self, node: str) -> Holder:
        return self.replicas.get(node, NO_HOLDER)

    def after(self, event: Event, nodes: Iterable[str]) -> "Shard":
        return self.with_holders({node: self.holder(node).after(event) for node in nodes})

    def with_holders(self, changed: Mapping[str, Holder]) -> "Shard":
        if all(holder == self.holder(node) for node, holder in changed.items()):
            return self
        placed = {node: holder for node, holder in self.replicas.items() if node in self.holders or node not in changed}
        replicas = {node: holder for node, holder in {**placed, **changed}.items() if holder != NO_HOLDER}
        return replace(self, replicas=replicas)

    def configured(
        self, term: int, primary: str, in_sync: Nodes, joining: Nodes, suspect: Nodes, learners: Nodes = ()
    ) -> "Shard":
        """In the next epoch. This is the one way in which the members change."""
        events = dict.fromkeys(self.members, Event.DROP)
        events |= {node: Event.POOL if node in suspect else Event.TRUST for node in in_sync}
        events |= {node: Event.SET_ASIDE if node in learners else Event.JOIN for node in joining}
        shard = self.with_holders({node: self.holder(node).after(event) for node, event in events.items()})
        return replace(shard, epoch=self.epoch + 1, term=term, primary=primary, members=in_sync + joining)

    def dropping(self, node: str, term: int, primary: str) -> "Shard":
        in_sync, joining = without(self.in_sync, node), without(self.joining, node)
        return self.configured(term, primary, in_sync, joining, self.suspect, self.learners)

    def begun_again(self, term: int, nodes: tuple[str, ...], wanted: tuple[str, ...]) -> "Shard":
        """With these members, none of them trusted, so that the first merges them all."""
        return replace(self.configured(term, nodes[0], nodes, joining=(), suspect=nodes), wanted=wanted)


def merged_from(shard: Shard, min_disks: int) -> tuple[str, ...]:
    """The nodes that between them surely have every acknowledged write.

    When fewer were in sync than a write has disks, and all have lost something, its last copy may be on any holder.
    """
    return shard.trusted or (shard.in_sync if len(shard.in_sync) >= min_disks else shard.holders)


class Move(Struct, array_like=True, frozen=True):
    """Some slots of a tenant on their way to another shard. No record in them is written meanwhile."""

    first: int
    end: int
    source: int
    target: int

    def covers(self, record: bytes) -> bool:
        return self.first <= slot_of(record) < self.end


class NextModel(Struct, array_like=True, frozen=True):
    """The embedding model that a tenant is changing to, while its present one keeps serving."""

    name: str
    dim: int
    version: int  # the position at which that began


class Tenant(Struct, array_like=True, gc=False):
    sealed_name: bytes
    shards: tuple[int, ...] = ()  # none until its first write; the first one holds the artifacts that clients post
    starts: tuple[int, ...] = ()  # the first slot of each range of record keys
    owners: tuple[int, ...] = ()  # the shard of each range
    dim: int = 0
    shaped_at: int = 0  # the position at which its shards or dim last changed, or a move began or ended
    erased_at: int = 0  # the position of its latest tombstone
    gone: bool = False
    move: Move | None = None
    flipped_at: int = 0  # the position at which a range last changed its owner
    least_term: int = 0  # of new versions, so that a range's new owner repeats none that its old one gave out
    subject_match: SubjectMatch = "exact"  # fixed by the first command that names the tenant
    handing_over: tuple[int, ...] = ()  # the shards whose old folders may still have other shards' records
    model: str = ""  # the name of its embedding model, if it has been given one
    model_at: int = 0  # the position at which that last changed, by which its chunks name it
    rebuilt_at: int = 0  # the same, of the last change that had its artifacts built again
    has_embedder: bool = False  # a worker has leased one of its `embed` jobs since `model_at`
    language: str = ""  # by which its words are stemmed
    redacted_at: int = 0  # the position of its latest redaction
    former_ranges: tuple[tuple[int, int, int], ...] = ()  # the first slot, end and shard of each that has moved on
    erased_before_upgrade: int = 0  # its `erased_at` when the cluster left release 0.2.0 (engine/old_meta.py)
    language_at: int = 0  # the position at which its language last changed, or its index was replaced
    passing: tuple[tuple[int, int], ...] = ()  # each home whose summaries may be going to the first shard, since when
    passing_at: int = 0  # the position at which that last began
    next_model: Annotated[NextModel | None, since(7)] = None
    next_model_at: Annotated[int, since(7)] = 0  # the position at which that last came or went
    promoted: Annotated[int, since(7)] = 0  # if its present model was once the next one, the `version` of that

    @property
    def next_version(self) -> int:
        return self.next_model.version if self.next_model else 0

    @property
    def moved_at(self) -> int:
        """A search of several shards that began before this position may have missed what has moved between them."""
        return max(self.flipped_at, self.passing_at)

    def shard_of(self, record: bytes) -> int:
        return self.owner_of(slot_of(record))

    def owner_of(self, slot: int) -> int:
        return self.owners[bisect_right(self.starts, slot) - 1]

    @property
    def has_flipped(self) -> bool:
        """Whether the range that is being moved belongs to its target already."""
        return self.move is not None and self.owner_of(self.move.first) == self.move.target

    def host_of(self, move: Move) -> int:
        """The shard that may hold the records of the move that is under way, and does not own them."""
        return move.source if self.has_flipped else move.target

    def keeps_remote_record(self, shard: int, record: bytes) -> bool:
        """Whether the shard may have artifacts that were made from the record, though it does not own that."""
        slot = slot_of(record)
        return shard == self.shards[0] or any(
            first <= slot < end and shard == its for first, end, its in self.former_ranges
        )

    def is_moving(self, record: bytes) -> bool:
        return self.move is not None and self.move.covers(record)

    def writer_of(self, record: bytes) -> int | None:
        """The shard that may change this record now: none while it is being moved, or may be."""
        return None if self.handing_over or self.is_moving(record) else self.shard_of(record)


class Reembedding(Struct, array_like=True, frozen=True):
    """A tenant's shards that may lack vectors of its current model."""

    shards: tuple[int, ...]
    since: int  # a position: of the change, or of a later move or loss that may have brought items without them


class Token(Struct, frozen=True):
    id: str
    role: str
    sealed_tenant: bytes | None
    custodian: str = ""
    other_roles: tuple[str, ...] = ()
    sealed_name: bytes | None = None
    expires_ms: int | None = None

    @property
    def opens_all(self) -> bool:
        """And always will."""
        return self.role == "admin" and not self.sealed_tenant and self.expires_ms is None


def is_last_admin(tokens: Iterable[Token], token: Token) -> bool:
    return token.opens_all and not any(other.opens_all and other is not token for other in tokens)


class Carried(Struct, array_like=True, frozen=True):
    """An absent keeper's share, under a mask that only its share of an earlier dealing lifts."""

    keeper: str
    source: bytes  # the hash of that earlier share
    replaces: int
    index: int
    salt: bytes
    masked: bytes


class Dealing(Struct, frozen=True):
    """One split of a secret. A destroyed secret has a dealing with no keepers."""

    position: int
    keepers: tuple[str, ...]
    threshold: int
    share_hashes: tuple[bytes, ...]
    carried: tuple[Carried, ...] = ()


class Obsolete(Struct, frozen=True):
    """A replaced dealing, of which enough shares to open it may still exist."""

    secret: str
    since: int
    dealing: Dealing
