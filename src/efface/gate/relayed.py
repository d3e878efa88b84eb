"""Reaches many witnesses through a relay in this node's zone, which calls them for all who ask at about the same time.

A relay has no role to be given: any voter is one when it is asked. If two fail, the caller goes to the witnesses.
"""

import asyncio
import math
from collections.abc import Awaitable, Callable
from typing import TypeVar

from efface.base.config.voters import FEW_VOTERS
from efface.base.environment import Environment
from efface.base.net.rpc import Address, Call
from efface.base.tasks import attempt, now_s
from efface.cluster.control.state import ClusterState

T = TypeVar("T")

RELAYS_ABOVE = FEW_VOTERS
TRIED = 2
LEAST_PATIENCE_S, RELAY_S = 0.025, 0.5
PASSED_BY_S = 5.0


class AskThrough(Call[list[int]]):
    """The distinct marks that a majority of these voters held after the call came."""

    voters: tuple[str, ...]


class TellThrough(Call[bool]):
    """Answered once a majority of each set of voters has the mark, or a higher one."""

    quorums: tuple[tuple[str, ...], ...]
    mark: int


class Relayed:
    def __init__(self, env: Environment, state: ClusterState) -> None:
        self._env, self._state = env, state
        self._passed_by: dict[str, float] = {}  # until when
        self._relays: list[str] = []
        self._ranked: tuple[tuple[str, ...], float] = (), 0.0  # for which voters, and until when
        self._takes_s = 0.0

    @property
    def is_needed(self) -> bool:
        return len(self._state.control) > RELAYS_ABOVE

    async def call(self, call: Call[T], directly: Callable[[], Awaitable[T | None]]) -> T | None:
        """The first answer. Each way is given a few times the usual time before the next is tried beside it."""
        began_s, tries = now_s(), set[asyncio.Future[T | None]]()
        patience_s = min(max(LEAST_PATIENCE_S, 3 * self._takes_s), RELAY_S / 2)
        relays = self._in_order()[:TRIED]
        for at, relay in enumerate([*relays, None]):
            way = attempt(self._env.net.call(Address(relay, "log"), call, RELAY_S)) if relay else directly()
            tries.add(latest := asyncio.ensure_future(way))
            until_s = now_s() + patience_s
            while tries and (not relay or (latest in tries and now_s() < until_s)):
                timeout_s = until_s - now_s() if relay else None
                done, tries = await asyncio.wait(tries, timeout=timeout_s, return_when=asyncio.FIRST_COMPLETED)
                if answers := [answer for each in done if (answer := each.result())]:
                    self._takes_s += (now_s() - began_s - self._takes_s) / 8
                    if at and latest in done:
                        self._passed_by |= dict.fromkeys(relays[:at], now_s() + PASSED_BY_S)
                        self._ranked = (), 0.0
                    return answers[0]
        return None

    def _in_order(self) -> list[str]:
        """The same for a whole zone, so that its nodes share one relay."""
        voters, now = self._state.control, now_s()
        if self._ranked[0] != voters or now >= self._ranked[1]:
            nodes, notices, zone = self._state.nodes, self._env.notices, self._env.config.me.zone
            self._ranked = voters, now + 1
            self._relays = sorted(
                voters,
                key=lambda name: (
                    now < self._passed_by.get(name, -math.inf),
                    name in notices.unfit or name in notices.slow,
                    nodes[name].member.zone != zone,
                    -voters.index(name),  # the first voters are the log's hubs
                ),
            )
        return self._relays
