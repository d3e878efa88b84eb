"""What a replica needs of its shard's primary before it purges.

One that alone cannot dial the primary asks through another, or it would never sign, and be blamed for it.
"""

from efface.base.errors import Unavailable
from efface.base.net.rpc import Call
from efface.cluster.control.follower import StateFollower
from efface.proof.custody import Debt
from efface.shard.calls import LogReached
from efface.shard.routing import PRIMARY_S, ask_primary, flush


class PrepareFor(Call[int]):
    """The reply is a position that the asker must reach."""

    position: int
    debt: Debt
    signer: str


class Preparation:
    def __init__(self, follower: StateFollower) -> None:
        self._follower, self._env, self._state = follower, follower.env, follower.state
        self._env.net.handle(PrepareFor, self._prepare_for)

    async def prepare(self, debt: Debt) -> None:
        try:
            await self._ask_primary(debt, self._env.node)
        except Unavailable:
            shard, env = self._state.shards[debt.shard], self._env
            if not (others := [node for node in shard.trusted if node not in (env.node, shard.primary)]):
                raise
            call = PrepareFor(self._state.position, debt, env.node)
            await self._follower.reach(await env.net.call(env.store_of(others[0], debt.shard), call, PRIMARY_S))

    async def _prepare_for(self, call: PrepareFor) -> int:
        await self._follower.reach(call.position)
        await self._ask_primary(call.debt, call.signer)
        return self._state.position

    async def _ask_primary(self, debt: Debt, signer: str) -> None:
        await flush(self._follower, debt.shard, signer)
        await ask_primary(self._follower, debt.shard, LogReached, b"", debt.position, debt.erasures)
