"""Whether this node's log is recent enough to know who is a member, and so whose signature counts in an outside etcd.

A node that was frozen or cut off may have missed a removal, and the removed node may since have replaced the entries
that it lacks.
"""

import asyncio
import math
from collections.abc import Awaitable, Callable

from efface.base.environment import Environment
from efface.base.net.rpc import Address, Call
from efface.base.tasks import attempt
from efface.cluster.control.local_log import LocalLog
from efface.cluster.control.model import majority
from efface.cluster.control.state import ClusterState
from efface.cluster.control.store import Tip

ROUND_S = 1.0
LASTS_S = 5.0


class GetTip(Call[Tip | None]):
    """None from a node that may have forgotten entries."""


class LogFreshness:
    def __init__(
        self, env: Environment, state: ClusterState, own: LocalLog, reach: Callable[[int], Awaitable[None]]
    ) -> None:
        self._env, self._state, self._own, self._reach = env, state, own, reach
        self._fresh_at_s = -math.inf

    @property
    def is_fresh(self) -> bool:
        return self._env.uptime_s() < self._fresh_at_s + LASTS_S

    async def renew(self) -> None:
        """The log is fresh once it has all that a majority of the voters had when they were asked."""
        began_s, voters, tips = self._env.uptime_s(), self._state.control, list[Tip]()
        asked = [attempt(self._env.net.call(Address(name, "log"), GetTip(), ROUND_S)) for name in voters]
        for answer in asyncio.as_completed(asked):
            tips += filter(None, [await answer])
            if len(tips) == majority(len(voters)):
                await self._reach(max(tip.position for tip in tips))
                if self._state.control == voters and all(self._own.link(tip.position) == tip.link for tip in tips):
                    self._fresh_at_s = began_s
                return
