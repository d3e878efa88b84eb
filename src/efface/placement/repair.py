"""The order in which large replicas are made again. Pure functions of the state and of the shards' sizes.

A certificate waits until a lost node is revoked from its shards, and that waits for their copies. Copies that share a
node all end late. One after another they take no longer in all, and each frees its shard's erasures as it ends.
"""

import math
from collections import Counter
from collections.abc import Collection, Mapping, Sequence

from efface.cluster.control import commands as c
from efface.cluster.control.refills import is_lost
from efface.cluster.control.state import ClusterState

SMALL_CHUNKS = 1_000_000  # are copied in seconds


def in_turn(
    state: ClusterState,
    wants: Sequence[c.Want],
    away: Collection[str],
    chunks: Sequence[int],
    oldest_open: Mapping[int, int],
    stores: int,
) -> list[c.Want]:
    """Those that may begin now: a node takes one large copy for each of its store processes."""

    def takes_a_turn(number: int) -> bool:
        """A lost shard's copy cannot begin, and so would never end."""
        return bool(chunks) and chunks[number] > SMALL_CHUNKS and not is_lost(state, number, away)

    taking = Counter[str]()
    for number, shard in enumerate(state.shards):
        if takes_a_turn(number):
            taking.update(name for name in shard.wanted if name not in shard.trusted)

    def urgency(want: c.Want) -> tuple[int, float]:
        return sum(name not in away for name in state.shards[want.shard].trusted), oldest_open.get(want.shard, math.inf)

    begun = []
    for want in sorted(wants, key=urgency):
        shard = state.shards[want.shard]
        takers = set(want.nodes).difference(shard.wanted, shard.trusted)
        if not takes_a_turn(want.shard):
            begun.append(want)
        elif urgency(want)[0] == 1 or all(taking[name] < stores for name in takers):  # a last copy never waits
            begun.append(want)
            taking.update(takers)
    return begun


def is_worth_revoking_early(
    done: Collection[int], left: Collection[int], chunks: Sequence[int], oldest_open: Collection[int]
) -> bool:
    """Whether erasures in a lost node's repaired shards would otherwise wait long for its other ones."""
    return (
        bool(chunks) and sum(chunks[number] for number in left) > SMALL_CHUNKS and any(n in oldest_open for n in done)
    )
