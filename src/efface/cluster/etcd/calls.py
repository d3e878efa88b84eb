"""The calls that a supervisor answers: two from its own steward, and two from other supervisors."""

from msgspec import Struct

from efface.base.config.settings import Member
from efface.base.net.rpc import Call


class ControlSet(Struct, array_like=True):
    """The control nodes that the log wants, as of a position. A later position wins."""

    members: list[Member]
    position: int


class SetControl(Call[bool]):
    """Says which nodes should run etcd. The reply says whether etcd's voters are exactly these."""

    own_node_only = True

    members: list[Member]
    position: int  # of the log state that they were read from, so that a lagging steward undoes nothing


class DiskRecovered(Call[None]):
    """The log now knows that this disk was old. Until this call, that verdict survives restarts."""

    own_node_only = True


class Stamps(Struct, array_like=True):
    """What a node passes on: its own stamp, the control nodes' stamps, and who those are."""

    node: str
    stamps: dict[str, int]
    control: ControlSet


class SwapStamps(Call[Stamps]):
    """Sent to every other control node after each rise of the stamp."""

    mine: Stamps


class Recollection(Struct, array_like=True):
    """What a peer remembers of a node."""

    stamp: int  # the highest that it has heard; 0 for none
    stayed_up: bool  # it has been running ever since it heard that from the node itself
    forgot: bool  # its own disk is empty or old
    control: ControlSet


class Recall(Call[Recollection]):
    """Asked by a node that starts and cannot tell alone whether its disk is current."""

    node: str
