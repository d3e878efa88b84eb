"""What a replica needs of its shard's primary before it purges.

One that alone cannot dial the primary asks through another, or it would never sign, and be blamed for it.
"""

from msgspec import field

from efface.base.errors import Unavailable
from efface.base.net.rpc import Call
from efface.cluster.control.follower import StateFollower
from efface.proof.custody import PurgeTask
from efface.shard.calls import LogReached
from efface.shard.routing import PRIMARY_S, ask_primary, flush


class PrepareFor(Call[int]):
    """The reply is a position that the asker must reach."""

    position: int
    purge_task: PurgeTask = field(name="debt")
    signer: str


class Preparation:
    def __init__(self, follower: StateFollower) -> None:
        self._follower, self._env, self._state = follower, follower.env, follower.state
        self._env.net.handle(PrepareFor, self._prepare_for)

    async def prepare(self, purge_task: PurgeTask) -> None:
        try:
            await self._ask_primary(purge_task, self._env.node)
        except Unavailable:
            shard, env = self._state.shards[purge_task.shard], self._env
            if not (others := [node for node in shard.trusted if node not in (env.node, shard.primary)]):
                raise
            call = PrepareFor(self._state.position, purge_task, env.node)
            await self._follower.reach(await env.net.call(env.store_of(others[0], purge_task.shard), call, PRIMARY_S))

    async def _prepare_for(self, call: PrepareFor) -> int:
        await self._follower.reach(call.position)
        await self._ask_primary(call.purge_task, call.signer)
        return self._state.position

    async def _ask_primary(self, purge_task: PurgeTask, signer: str) -> None:
        await flush(self._follower, purge_task.shard, signer)
        await ask_primary(self._follower, purge_task.shard, LogReached, b"", purge_task.position, purge_task.erasures)
