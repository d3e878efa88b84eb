"""After a start, a replica answers only once it has been compared with its peers, or if none of them is up.

Its whole disk may be a copy from just before the node stopped, which nothing on the node can show.
"""

import asyncio

from efface.base.tasks import attempt, attempt_all, now_s
from efface.cluster.control import commands as c
from efface.shard import calls
from efface.shard.replica import Replica

ASK_S = 1.0
PAUSE_S = 0.25
ALONE_S = 1.5


class WillCompare(calls.ToShard[bool]):
    """Whether this replica is a member, or is still loading after its start."""


def will_compare(replica: Replica) -> bool:
    return replica.env.node in replica.shard.members if replica.open else not replica.has_loaded


async def skip_if_alone(replica: Replica) -> None:
    """The last living replica of a shard must answer. It first logs that its peers are to be merged on their return."""
    env, alone_since_s = replica.env, now_s()
    while not replica.is_compared:
        call, shard = WillCompare(replica.number, replica.state.position), replica.shard
        peers = [n for n in replica.uncompared if n in shard.holders + shard.wanted and n not in env.notices.unfit]
        if any(await attempt_all(env.net.call(env.store_of(peer, replica.number), call, ASK_S) for peer in peers)):
            alone_since_s = now_s()
        elif not replica.is_compared and (not peers or now_s() >= alone_since_s + ALONE_S):
            purge_task = c.Uncompared(replica.number, replica.uncompared)
            if await attempt(replica.follower.propose(purge_task)):
                replica.note_compared()
        await asyncio.sleep(PAUSE_S)
