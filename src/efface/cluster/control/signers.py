"""Whose signatures a certificate needs. The nodes sign by these rules, and cluster.pub is written from them."""

from efface.cluster.control.state import ClusterState


def signatures(state: ClusterState) -> int:
    """How many nodes must sign.

    A node that was admitted and never started still counts once it is removed, since cluster.pub may have been
    written for it. It does not count while there is no second node to sign.
    """
    known = state.admissions
    counted = (
        admission.signatures
        for name, admission in known.by_node.items()
        if (name not in known.withdrawn if state.nodes[name].started else state.size > 1)
    )
    return max(counted, default=1)


def outgoing(state: ClusterState) -> set[str]:
    """The nodes that have left or are to leave. Their signatures count only beside that of a node which stays.

    The only node is not among them until its successor has started, since nobody else could sign.
    """
    nodes = state.nodes
    replaced = {node.replaces for node in nodes.values() if node.replaces and not node.started and not node.leaving}
    return {name for name, node in nodes.items() if node.leaving or (name in replaced and state.size > 1)}
