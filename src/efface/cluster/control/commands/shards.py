"""Commands that change a shard's replicas, and bring a lost shard back."""

from typing import ClassVar

from msgspec import field

from efface.cluster.control.commands.base import Base
from efface.proof.receipt import Receipt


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
    # See `Shard`; None leaves them as they are.
    out_of_space: tuple[str, ...] | None = field(name="cramped", default=None)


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
    request: str = ""  # what all tries of the operator's call share
    damage_found_ms: int = 0  # if it follows a reload whose snapshot was damaged: when
    is_lossless: bool = False  # no operator has accepted a loss, so the shard serves only if it proves whole


class MergePartial(Base, tag="Regroup"):
    """The shard's trusted replicas are away. These nodes are merged, if between them they have all its writes."""

    shard: int
    epoch: int
    nodes: tuple[str, ...]


class Emptied(Base):
    """The node holds nothing from before the shard was given up, or only a kept copy that has passed the door again."""

    shard: int
    given_up_at: int
    node: str


class Reloaded(Base, tag="Refilled"):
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


class Aged(Base):
    """The cluster has run for at least this long, counting only times at which markers were waiting to be forgotten."""

    clock_ms: int


class Release(Base):
    """A former member has deleted its replica."""

    shard: int
    epoch: int
    receipt: Receipt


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


class Discard(Base):
    """The shard goes on with no change between these seqnos. The replicas of these nodes may have some."""

    since: ClassVar[int] = 8
    shard: int
    nodes: tuple[str, ...]
    after: int
    before: int
    is_certain: bool  # that none was acknowledged, since the members cannot all have come back on old disks


ShardCommand = (
    Configure
    | Suspect
    | Want
    | GiveUp
    | MergePartial
    | Emptied
    | Reloaded
    | NightsDone
    | Aged
    | Release
    | Uncompared
    | Outdated
    | Salvage
    | Merged
    | Discard
)
