"""Whether a node may be added. The state asks as it applies the command, so of two at once the second is refused."""

from efface.base.config.settings import Member
from efface.base.errors import Refused, Unavailable
from efface.cluster.control.membership import Membership


def objection(state: Membership, member: Member, replaces: str) -> Refused | Unavailable | None:
    nodes = state.nodes
    if replaces and member.name not in nodes:
        if replaces not in nodes:
            return Refused(404, "unknown_node", "there is no such node")
        if nodes[replaces].leaving or any(one.replaces == replaces and not one.leaving for one in nodes.values()):
            return Refused(409, "node_leaving", f"{replaces} is being removed or replaced already")
        for old, new in state.successors.items():  # every majority must have a node that stays
            return Unavailable(
                f"one node is replaced at a time, and {new} is to replace {old}: start {new} first, or remove it"
            )
    for name, node in nodes.items():
        is_there = (node.member.host, node.member.port) == (member.host, member.port)
        if is_there and name != member.name and node.state != "removed":
            return Refused(409, "address_taken", f"{name} has that address")
    return None
