"""Calls to a node's log process, and to any process for its metrics."""

import math

from msgspec import Struct

from efface.base.net.rpc import Address, Call
from efface.cluster.control.commands import Command, Rejoin, Restarted, Stopping, Swept


class StatePart(Struct, array_like=True):
    position: int
    size: int  # of the whole encoded state
    content: bytes


class GetState(Call[StatePart]):
    """The first part of the present state, or a later part of the state at a position."""

    own_node_only = True

    position: int = 0
    offset: int = 0


class KeptItsLog(Call[bool]):
    """Whether the node started with its own latest copy of the log, and so has nothing to replay that it once knew."""

    own_node_only = True


class ProvenThrough(Call[int]):
    """To the coordinator, once it has reached this position: how far every erasure has all its receipts."""

    own_node_only = True

    position: int


class Follow(Call[list[bytes]]):
    """The entries past a position, waiting about `wait_s` for one that concerns the follower."""

    after: int
    wait_s: float
    follower: Address | None = None


class Beyond(Call[list[bytes] | None]):
    """Some entries that follow this one. None if it has none, and may have forgotten some or use another store."""

    position: int
    link: bytes
    boot: int  # the asker's


class Introduce(Call[bool]):
    """Whether the callee finds this nonce in its control store. If so, it vouches for the asker from then on."""

    node: str
    boot: int
    nonce: bytes


class Chase(Call[None]):
    """The log is known to reach this position: fetch it from wherever it is, and hand it to the follower."""

    own_node_only = True

    position: int
    follower: Address


class Term(Struct, array_like=True, frozen=True):
    """Of the primary that proposes. Its commands are refused once the shard has a later one."""

    shard: int
    number: int


class Propose(Call[int]):
    """Appends the commands. The reply is their position."""

    own_node_only = True

    commands: list[Command]
    deadline_s: float = math.inf  # by the clock that a node's processes share
    term: Term | None = None


class Appended(Struct, array_like=True):
    position: int
    entries: list[bytes]
    link: bytes  # of the entry at that position
    is_announced: bool
    is_bundled: bool


class Forward(Call[Appended]):
    """Another node's proposal, and how much of the log it has."""

    commands: list[Command]
    after: int
    proposal: int  # its id
    deadline_s: float  # by the callee's clock
    term: Term | None = None

    def may_come_from(self, node: str) -> bool:
        own = Restarted | Stopping | Rejoin
        named = {command.node for command in self.commands if isinstance(command, own)}
        return named.union(command.keeper for command in self.commands if isinstance(command, Swept)) <= {node}


class CanAppend(Call[float | None]):
    """This node's clock, if a proposal that is forwarded to it is likely to be appended promptly."""


class CanSpeak(Call[bool]):
    """Whether this is still the node's boot, and its release has that version. One that lacks the call says nothing."""

    since = 7

    version: int
    boot: int


class Durable(Call[int]):
    """How much of the log this node has synced."""


class AwaitBundle(Call[int]):
    """Returns once the recovery bundle holds the log through this position."""

    own_node_only = True

    position: int


class AwaitPredecessor(Call[None]):
    """Returns once no cluster that this one has replaced can serve a tenant."""

    own_node_only = True


class Publish(Call[None]):
    """Returns once the recovery bundle or a majority of all nodes holds the log through this position."""

    own_node_only = True

    position: int


class Stats(Call[dict[str, float]]):
    pass
