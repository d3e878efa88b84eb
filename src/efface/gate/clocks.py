"""Bounds on the time of day that no minority of wrong clocks can break, for work that deletes by age.

What is due goes by the earliest bound, and an item is dated by the latest. So neither makes an item seem older.
"""

import asyncio
import math
from typing import ClassVar, NamedTuple

from efface.base.environment import Environment
from efface.base.errors import Unavailable
from efface.base.net.rpc import ANY, Address, Call
from efface.base.tasks import TaskGroup, attempt, now_s
from efface.cluster.control.model import majority
from efface.cluster.control.state import ClusterState

ASK_S = 1.0
CLOSE_MS = 10_000  # a majority whose clocks are this close waits for no other
SET_S, RETRY_S = 3600.0, 60.0


class ReadClock(Call[int]):
    since: ClassVar[int] = 7


def serve_clock(env: Environment) -> None:
    env.net.handle(ReadClock, lambda _: env.wall_ms())


class AgreedTime(NamedTuple):
    earliest_ms: int  # a majority of the voters' clocks have reached it
    latest_ms: int  # a majority have not passed it


async def agreed_time(env: Environment, state: ClusterState) -> AgreedTime:
    voters, times = state.control, list[int]()
    needed = majority(len(voters))

    async def ask(node: str) -> None:
        times.append(await env.net.call(Address(node, "serve", ANY), ReadClock(), ASK_S))
        times.sort(reverse=True)

    async with TaskGroup() as group:
        asked = {group.start(attempt(ask(node))) for node in voters}
        while asked and not (len(times) >= needed and times[0] - times[needed - 1] <= CLOSE_MS):
            _, asked = await asyncio.wait(asked, return_when=asyncio.FIRST_COMPLETED)
        for task in asked:
            task.cancel()
    if len(times) < needed:
        raise Unavailable("a majority of the control nodes cannot be asked for the time")
    return AgreedTime(times[needed - 1], times[-needed])


class AgreedClock:
    """Runs on from the latest bound by the monotonic clock, whatever is done to this node's time of day."""

    def __init__(self, env: Environment, state: ClusterState) -> None:
        self._env, self._state, self._turn = env, state, asyncio.Lock()
        self._read_ms, self._read_s, self._due_s = 0, 0.0, -math.inf

    async def set_if_due(self) -> None:
        """It fails only the first time. Afterwards it can run on."""
        async with self._turn:
            if now_s() > self._due_s:
                reading = agreed_time(self._env, self._state)
                if read := await (attempt(reading) if self._read_ms else reading):
                    self._read_ms, self._read_s = read.latest_ms, now_s()
                self._due_s = now_s() + (SET_S if read else RETRY_S)

    def now_ms(self) -> int:
        """0 until it has been set."""
        return self._read_ms and self._read_ms + int(1000 * (now_s() - self._read_s))
