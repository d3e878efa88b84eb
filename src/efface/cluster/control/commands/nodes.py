"""Commands by which nodes join, restart, stay away and leave."""

# ruff: noqa: RUF012  # msgspec copies an empty default for each instance
from typing import Annotated, ClassVar, Literal

from msgspec import field

from efface.base.config.settings import Admission, Authority, Member
from efface.base.versions import since
from efface.cluster.control.commands.base import Base


class Found(Base):
    members: list[Member]
    control: list[str]
    shards: int
    admin_token_hash: bytes


class Restarted(Base):
    node: str
    boot: int
    old_disk: bool
    stray_key: bool = False  # the disk that it had before is elsewhere, and its key opens that one too
    speaks: int = 1  # a node of version 6 takes the least of these for the cluster's version
    unvouched: bool = False  # it starts with a bare majority, so nobody can say that its disk is current
    is_blank: bool = False  # its disk is another, or its folder of replicas is gone, so what it `lacks` is lost
    lacks: tuple[int, ...] = ()  # the shards of which it has no file
    rollback_counter: int = field(name="stamp", default=0)  # that its disk came with
    # If that is another disk: the last that was heard from the one before.
    lost_counter: int = field(name="lost_stamp", default=0)
    trusted: bool = False  # on the operator's word, so the writes that only newer disks had are lost
    proven_through: int = 0  # if trusted: a position up to which every erasure has all its receipts
    release: str = ""
    can_speak: Annotated[int, since(7, is_hint=True)] = 0  # the newest version that its release has


class SetVersion(Base):
    """From here on the nodes use what this version adds, and no earlier release can run."""

    since: ClassVar[int] = 7
    version: int
    boots: dict[str, int] | None = None  # it is appended only while these are all the nodes, and their latest starts
    by: str = ""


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


class RotateKey(Base):
    """The node is to be revoked as soon as the cluster can spare it, and so come back with a new data key."""

    node: str
    incarnation: int
    by: str


NodeCommand = (
    Found
    | Restarted
    | SetVersion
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
)
