"""How fast a replica may be copied, so that the copies of a lost zone leave every node time for its searches.

The shard map shows every copy that is under way, so senders share out a node's time with no word between them.
"""

from collections import Counter

from efface.cluster.control.state import ClusterState

BATCHES_A_NODE = 2  # on their way at once, in or out; each keeps one core busy at one end or the other


def copies_a_turn(state: ClusterState, number: int, receiver: str) -> float:
    """How many copies take turns at the busier end of this one. At 1 it need never rest."""
    shard = state.shards[number]
    if receiver in shard.trusted or len(shard.trusted) < 2:  # writes wait for it, or the last copy is at stake
        return 1.0
    sending, receiving, held = Counter[str](), Counter[str](), Counter[str]()
    for each in state.shards:
        held.update(each.trusted)
        receiving.update(each.joining + each.suspect)
        sending[each.primary] += len(each.joining + each.suspect)
    # A node that lacks most of its replicas gets few searches.
    ends = [shard.primary, receiver] if held[receiver] >= receiving[receiver] else [shard.primary]
    return max(1.0, *((sending[node] + receiving[node]) / BATCHES_A_NODE for node in ends))
