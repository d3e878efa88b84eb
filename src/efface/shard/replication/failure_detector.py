"""Tells a machine that is down from a store that is busy, in far less time than silence alone would take.

A store may be busy for a second, but the other processes of its node are not all busy with it. So a node is down if
none of those answers, neither this node nor the other members of the shard. That affects time, never safety.
"""

import asyncio
import math
from collections.abc import Iterable

from efface.base.environment import Environment
from efface.base.net.rpc import Address, Call
from efface.base.notices import Knock
from efface.base.tasks import attempt, attempt_all, now_s
from efface.cluster.control.log_appenders import PassOver

LEAST_PATIENCE_S = 0.3
MOST_PATIENCE_S = 1.5
ROUND_TRIPS = 4  # of patience, for a node that is far away or crowded
STEPS = 6  # in which the patience is counted, so that a pause of this process uses up only one
FRESH_S = 0.2  # an answer stands for this long
DOWN_S = 1.0  # and the lack of one for this long
MEET_S = 1.0


class Answers(Call[bool]):
    """Asks a store whether a third node answers its knocks."""

    node: str


class FailureDetector:
    """One for all the replicas of a store, which share its knocks."""

    def __init__(self, env: Environment) -> None:
        self._env = env
        self._took_s: dict[str, float] = {}
        self._knocks: dict[str, asyncio.Future[bool]] = {}
        self._ended_s: dict[str, float] = {}
        self._down_s: dict[str, float] = {}
        env.net.handle(Answers, lambda call: self._answers(call.node))

    def meet(self, nodes: Iterable[str]) -> None:
        """Learns how long these nodes take to answer, before that matters."""
        for node in nodes:
            if node != self._env.node and self._patience_s(node) > LEAST_PATIENCE_S:
                self._knock(node)

    async def is_down(self, node: str, shard: int, witnesses: Iterable[str]) -> bool:
        """It takes a witness, since this node's own link may be what fails. Any that gets an answer prevails."""
        env = self._env
        others = [env.store_of(other, shard) for other in witnesses if other not in (node, env.node)]
        asking = (env.net.call(other, Answers(node), LEAST_PATIENCE_S + self._patience_s(node)) for other in others)
        ours, *theirs = await attempt_all([self._answers(node), *asking])
        if is_down := not ours and False in theirs and True not in theirs:
            self._down_s[node] = now_s()
            await attempt(env.net.call(Address(env.node, "log"), PassOver(node), FRESH_S))
        return is_down

    def was_just_down(self, node: str) -> bool:
        return now_s() < self._down_s.get(node, -math.inf) + DOWN_S

    def _patience_s(self, node: str) -> float:
        return min(max(LEAST_PATIENCE_S, ROUND_TRIPS * self._took_s.get(node, math.inf)), MOST_PATIENCE_S)

    async def _answers(self, node: str) -> bool:
        return await asyncio.shield(self._knock(node))

    def _knock(self, node: str) -> asyncio.Future[bool]:
        if now_s() >= self._ended_s.get(node, -math.inf) + FRESH_S:
            self._ended_s[node] = math.inf
            self._knocks[node] = asyncio.ensure_future(self._wait_for_answer(node))
            self._knocks[node].add_done_callback(lambda _: self._ended_s.update({node: now_s()}))
        return self._knocks[node]

    async def _wait_for_answer(self, node: str) -> bool:
        began_s, step_s, steps = now_s(), self._patience_s(node) / STEPS, 0
        ends = Address(node, "log"), Address(node, "coordinator")
        waiting = {
            asyncio.ensure_future(attempt(self._env.net.call(end, Knock(), 2 * MOST_PATIENCE_S))) for end in ends
        }
        while waiting and steps < STEPS:
            done, waiting = await asyncio.wait(waiting, timeout=step_s, return_when=asyncio.FIRST_COMPLETED)
            if any(each.result() for each in done):
                self._took_s[node] = now_s() - began_s
                return True
            steps += not done
        return False
