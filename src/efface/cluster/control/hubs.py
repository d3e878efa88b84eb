"""Lets one control node, the hub, append for all, which spares them racing for the tip. It has no authority.

Each node keeps asking its hub whether it can append. So a proposal seldom pays for finding that a hub has gone, and
never for finding that it is still gone. The answer gives the hub's clock, by which a forwarded copy expires.
"""

import asyncio
from typing import NoReturn

from msgspec.structs import replace

from efface.base.environment import Environment
from efface.base.net.rpc import Address
from efface.base.tasks import attempt, attempt_all, now_s, to_tick_s
from efface.cluster.control import calls
from efface.cluster.control.state import ClusterState

FORWARD_S = 0.4
COPY_S = 2 * FORWARD_S  # the life of a forwarded copy, less the time that the hub's last answer took to come
LOOK_S = 0.5
LOOKS_PER_S = 250  # from all nodes together


class Hubs:
    def __init__(self, env: Environment, state: ClusterState) -> None:
        self._env, self._state = env, state
        self._shunned: set[str] = set()
        self._ahead_s: dict[str, float] = {}  # how far at least each hub's clock is ahead of ours

    def _before_me(self) -> tuple[list[str], bool]:
        """The control nodes that rank before this node, and whether it is one itself."""
        hubs, me = list(self._state.usable_voters or self._env.config.control), self._env.node
        hubs.sort(key=self._env.notices.unfit.__contains__)
        return (hubs[: hubs.index(me)], True) if me in hubs else (hubs, False)

    def in_order(self) -> list[str]:
        """The control nodes, the hub in use first."""
        first = [hub for hub in self._before_me()[0] if hub not in self._shunned] + [self._env.node]
        return [node for node in dict.fromkeys([*first, *self._state.control]) if node in self._state.control]

    async def forward(self, call: calls.Forward) -> calls.Appended | None:
        """None if this node should append by itself. The call's deadline is by this node's clock.

        Other nodes try every control node first: a hundred that race slow the hub, so that still more give up on it.
        """
        hubs, controls = self._before_me()
        for hub in hubs:
            if hub not in self._shunned and hub not in self._ahead_s:
                await self._look(hub)
            if hub not in self._shunned:
                copy = replace(call, deadline_s=min(call.deadline_s, now_s() + COPY_S) + self._ahead_s[hub])
                if appended := await attempt(self._env.net.call(Address(hub, "log"), copy, FORWARD_S)):
                    return appended
                self._shunned.add(hub)
                # Several may have gone together, and finding that out in turn would cost a time-out for each.
                await attempt_all(self._look(other) for other in hubs if other not in self._shunned)
                if controls:
                    break
        return None

    async def watch(self) -> NoReturn:
        """Looks at the hub in use, and at the shunned ones that rank before it."""
        while True:
            await asyncio.sleep(to_tick_s(max(LOOK_S, self._state.size / LOOKS_PER_S)))
            hubs = self._before_me()[0]
            in_use = next((at for at, hub in enumerate(hubs) if hub not in self._shunned), len(hubs))
            await attempt_all(map(self._look, hubs[: in_use + 1]))

    async def _look(self, hub: str) -> None:
        clock_s = await attempt(self._env.net.call(Address(hub, "log"), calls.CanAppend(), FORWARD_S))
        if clock_s is None:
            self._shunned.add(hub)
        else:
            self._shunned.discard(hub)
            self._ahead_s[hub] = clock_s - now_s()
