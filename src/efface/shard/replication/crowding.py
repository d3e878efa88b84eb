"""How fast a replica may be copied, so that the copies of a lost zone leave every node time for its searches.

A copy rests between its batches. The coordinators at its two ends say for how long, from the copies that the shard map
shows there, the load of their serving processes, and the shards that erasures wait for.
"""

import asyncio
from collections.abc import Container

from efface.base.net.rpc import Address, Call
from efface.base.pace import Pace
from efface.base.tasks import attempt_all, now_s
from efface.cluster.control.state import ClusterState
from efface.shard.replica import Replica

LEAST_SHARE = 1 / 16  # of its batches, on a node whose serving processes have no time to spare
FAVOUR = 16  # the turns of a shard with open erasures, for each turn of one without
# The most that a batch keeps either end busy. One that took longer has waited, as every batch does on busy nodes.
BATCH_S, BYTE_S, DECODED_ITEM_S = 0.002, 40e-9, 100e-6
RECOUNT_S = 1.0


class CountTurns(Call[float]):
    """Asks the coordinator at one end of a copy for `turns_at`."""

    shard: int
    receiver: str


def batches_at_once(pace: Pace, stores: int) -> float:
    """On their way to or from this node. Each keeps a core busy at either end."""
    return (min(stores, pace.cores) + 1) * pace.spare_cores_share(LEAST_SHARE)


def turns_at(state: ClusterState, node: str, copy: CountTurns, batches: float, awaited: Container[int]) -> float:
    """Of how many turns at this node the copy gets one. `awaited` are the shards that have open erasures."""
    is_to_spare = copy.receiver not in state.shards[copy.shard].wanted
    turns = held = lacked = 0
    for number, shard in enumerate(state.shards):
        receivers = [each for each in shard.joining + shard.suspect if is_to_spare or each in shard.wanted]
        turns += (FAVOUR if number in awaited else 1) * (len(receivers) if node == shard.primary else node in receivers)
        held, lacked = held + (node in shard.trusted), lacked + (node in receivers)
    if node == copy.receiver and held < lacked and batches >= 1:  # a new node, which has no searches to protect
        return 1.0
    return max(1.0, turns / (FAVOUR if copy.shard in awaited else 1) / batches)


class CopyPace:
    def __init__(self, replica: Replica, receiver: str) -> None:
        self._replica, self._receiver = replica, receiver
        self._turns, self._recount_s = 1.0, 0.0

    async def turns(self) -> float:
        """At 1 the copy need never rest."""
        shard, env = self._replica.shard, self._replica.env
        if self._receiver in shard.trusted or len(shard.trusted) < 2:  # writes wait, or the last copy is at stake
            return 1.0
        if now_s() >= self._recount_s:
            call = CountTurns(self._replica.number, self._receiver)
            ends = (Address(node, "coordinator") for node in (env.node, self._receiver))
            counts = await attempt_all(env.net.call(end, call, RECOUNT_S) for end in ends)
            self._turns, self._recount_s = max(filter(None, counts), default=self._turns), now_s() + RECOUNT_S
        return self._turns

    async def rest(self, took_s: float, nbytes: int, decoded_items: int) -> None:
        """After a batch, for as long as the others need for their turns. Their number may change meanwhile."""
        unpaid_s = min(took_s, BATCH_S + nbytes * BYTE_S + decoded_items * DECODED_ITEM_S)
        while unpaid_s > 0 and (others := await self.turns() - 1):
            await asyncio.sleep(min(unpaid_s * others, RECOUNT_S))
            unpaid_s -= RECOUNT_S / others
