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
    return _leaving(state) | (set(state.successors) if state.size > 1 else set())


def unfit_beside(state: ClusterState, signer: str) -> set[str]:
    """Those with whom some cluster.pub may list `signer` as outgoing, itself included. It needs another beside it.

    Auditors may keep one from before a replacement was called off. One replacement waits at a time, so that file
    lists no second node that has stayed.
    """
    leaving, now = _leaving(state), outgoing(state)
    ever = now | {node.replaces for node in state.nodes.values() if node.replaces and state.size > 1}
    if signer in leaving:
        return ever
    if signer in now:
        return now
    return leaving | {signer} if signer in ever else set()


def _leaving(state: ClusterState) -> set[str]:
    return {name for name, node in state.nodes.items() if node.leaving}
