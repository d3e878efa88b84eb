"""The calls that a supervisor answers: from its own node's processes, and from other supervisors."""

from msgspec import Struct, field

from efface.base.config.settings import Member
from efface.base.era import Era
from efface.base.net.rpc import Call


class ControlSet(Struct, array_like=True):
    """The control nodes that the log wants, as of a position. A later era wins, and then a later position."""

    members: list[Member]
    position: int
    era: Era = Era()


class SetControl(Call[bool]):
    """Says which nodes should run etcd. The reply says whether etcd's voters are exactly these."""

    own_node_only = True

    members: list[Member]
    position: int  # of the log state that they were read from, so that a lagging coordinator undoes nothing


class Bar(Call[bool]):
    """Has etcd started again, unless it has been since these nodes were withdrawn. The reply says that it is back."""

    own_node_only = True

    withdrawn: dict[str, bytes]  # as in the allow list


class LacksVote(Call[bool]):
    """Whether this node should vote in etcd and does not."""

    own_node_only = True


class InterimVoters(Call[list[str]]):
    """The peer URLs of etcd's voters as some member lists them, or none if they are those that the log wants."""

    own_node_only = True


class FoundEra(Call[None]):
    """This node is to found a new etcd, as its only member. It then starts again."""

    own_node_only = True

    control: ControlSet


class EnterEra(Call[None]):
    """Tells a node that may know none of the present voters who they are."""

    control: ControlSet


class DiskRecovered(Call[None]):
    """The log now knows that this disk was old. Until this call, that verdict survives restarts."""

    own_node_only = True


class RollbackCounters(Struct, array_like=True):
    """What a node passes on: its own rollback counter, the control nodes' counters, and who those are."""

    node: str
    rollback_counters: dict[str, int] = field(name="stamps")
    control: ControlSet


class SwapRollbackCounters(Call[RollbackCounters]):
    """Sent to every other control node after each rise of the rollback counter."""

    wire_name = "SwapStamps"

    mine: RollbackCounters

    def may_come_from(self, node: str) -> bool:
        return node == self.mine.node


class Recollection(Struct, array_like=True):
    """What a peer remembers of a node."""

    rollback_counter: int = field(name="stamp")  # the highest that it has heard; 0 for none
    stayed_up: bool  # it has been running ever since it heard that from the node itself
    forgot: bool  # its own disk is empty or old
    control: ControlSet


class Recall(Call[Recollection]):
    """Asked by a node that starts and cannot tell alone whether its disk is current."""

    node: str


class Standing(Struct, array_like=True):
    """On what grounds the node runs on this disk, if not on the word of enough peers."""

    unvouched: bool = False  # a bare majority found nothing against it, and a node that is away may know better
    rollback_counter: int = field(name="stamp", default=0)  # that the disk came with
    # If it is old: the highest that anyone has heard from the disk whose place it has taken.
    lost_counter: int = field(name="lost_stamp", default=0)
    was_trusted: bool = False  # as in the notes


class GetStanding(Call[Standing]):
    own_node_only = True


class BootWitnessed(Call[None]):
    """The log has this start of the node, with its standing, and so has the bundle if it must."""

    own_node_only = True


class ShowBundle(Call[dict[str, int]]):
    """Says what a look at the recovery bundle showed. The reply is the rollback counters that the bundle should get."""

    own_node_only = True

    moved_to: str  # empty while it is where the node's file says
    rollback_counter: int = field(name="stamp")  # of this node
