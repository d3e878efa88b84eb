"""Finds out when a node that is being removed has its key in memory no longer.

Such a node is revoked at once, since it may be in the wrong hands. But if it is only cut off, it runs on until its
lease ends (keys/lease.py). So it stays a custodian for that long, unless its machine shows that it has stopped.
"""

import asyncio
from typing import Final

from efface.base.errors import NotListening, Unavailable
from efface.base.net.rpc import Address
from efface.base.notices import Knock
from efface.base.tasks import every
from efface.cluster.control import commands as c
from efface.cluster.control.follower import StateFollower
from efface.placement.health import KNOCK_S, Health

LOOK_S = 0.5
ROLES: Final = ("steward", "store", "serve")  # those that hold the key


class Leases:
    def __init__(self, mirror: StateFollower, health: Health) -> None:
        self._mirror, self._env, self._state, self._health = mirror, mirror.env, mirror.state, health
        self._stopped: set[str] = set()

    def has_ended(self, node: str) -> bool:
        return node in self._stopped or self._health.is_long_gone(node)

    async def run(self) -> None:
        await every(LOOK_S, self._look)

    async def _look(self) -> None:
        state, health = self._state, self._health
        nodes = state.nodes.items() if health.leads and self._mirror.booted else ()
        # Before its key is destroyed, a node that has stopped could start and fetch it again.
        held = [name for name, node in nodes if node.has_lease and state.is_destroyed(node.secret)]
        asked = held + [name for name, node in nodes if node.state == "leaving" and health.is_away(name)]
        answers = await asyncio.gather(*map(self._has_stopped, asked))
        self._stopped = {name for name, has_stopped in zip(asked, answers, strict=True) if has_stopped}
        if lapsed := list(filter(self.has_ended, held)):
            await self._mirror.propose(*map(c.Lapsed, lapsed))

    async def _has_stopped(self, name: str) -> bool:
        return all(await asyncio.gather(*(self._is_closed(Address(name, role)) for role in ROLES)))

    async def _is_closed(self, process: Address) -> bool:
        try:
            await self._env.net.call(process, Knock(), KNOCK_S)
        except Unavailable as failure:
            return isinstance(failure, NotListening)
        return False
