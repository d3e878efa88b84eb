"""Calls about the bundle between the log processes of different nodes."""

from msgspec import Struct

from efface.base.net.rpc import Call


class AppendToBundle(Call[int]):
    """Asks a node to write the log through this entry. The reply is how far the bundle holds it then."""

    position: int
    link: bytes
    is_noted: bool = False  # it must also be noted in the snapshots' place, and the reply says how far that is
    held: int = 0  # as far as the caller knows
    is_start: bool = False  # the entry begins a start on disks that may be old


class SeesBundle(Call[bool]):
    """Whether the bundle in this node's place has this origin. A node that cannot tell raises."""

    origin: str


class Word(Struct, array_like=True):
    look_left_s: float  # of its own last look
    stayed_up: bool  # it has been entitled to serve, and has not stopped or paused for long since
    generation: int  # the highest that it has seen in the bundle
    lease_left_s: float = 0.0
    lease_host: bytes = b""  # to which that is confined, if any


class Vouch(Call[Word]):
    """Asked by a node that cannot look at the bundle."""


class SawClaim(Call[None]):
    """A serving process has found a later generation in the bundle, which ends the node's lease."""

    generation: int

    own_node_only = True


class Keep(Call[None]):
    """Returns once the node has synced the log through this position."""

    position: int
