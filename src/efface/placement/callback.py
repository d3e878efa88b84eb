"""Finds out whether other nodes can dial this one, and whether it keeps up with them, by asking them to call back.

A node judges only itself, and by most of the peers that it asks, so a peer's own fault blames nobody else.
"""

import asyncio
import statistics
from collections import Counter
from collections.abc import Callable, Container

from msgspec import Struct

from efface.base.environment import Environment
from efface.base.net.rpc import ANY, Address, Call
from efface.base.notices import Knock
from efface.base.tasks import attempt, attempt_all, every
from efface.cluster.control.model import majority
from efface.cluster.control.state import ClusterState

PAUSE_S = 2.0
TICK_S = 0.5
STUCK_TICKS = 10  # a process that is merely busy answers sooner
PEERS = 3
LAGGING_ROUNDS = 3


class Called(Struct, array_like=True):
    unreached: list[Address]
    position: int  # of the caller's state


class CallBack(Call[Called]):
    processes: list[Address]


def next_peers(state: ClusterState, me: str, passed_over: Container[str]) -> list[str]:
    """The next few nodes in a ring, so that every node is asked by as few."""
    names = [name for name, node in state.nodes.items() if node.state == "active" and node.started and name != me]
    return sorted((name for name in names if name not in passed_over), key=lambda name: (name < me, name))[:PEERS]


class CallBacks:
    def __init__(self, env: Environment, state: ClusterState, unfit: Callable[[], Container[str]]) -> None:
        self._env, self._state, self._unfit = env, state, unfit
        self.unreached: list[Address] = []
        self._lagging_rounds = self._position = 0
        env.net.handle(CallBack, self._call_back)

    @property
    def is_lagging(self) -> bool:
        """Whether its peers have more of the log, and it gets none of that."""
        return self._lagging_rounds >= LAGGING_ROUNDS

    async def run(self) -> None:
        await every(PAUSE_S, self._ask)

    async def _ask(self) -> None:
        env, peers = self._env, next_peers(self._state, self._env.node, self._unfit())
        ports = [process for process in env.processes if process.role != "serve"]
        call = CallBack([*ports, Address(env.node, "serve", ANY), Address(env.node, "supervisor")])
        timeout_s = (STUCK_TICKS + 2) * TICK_S
        asked = asyncio.ensure_future(
            attempt_all(env.net.call(Address(p, "coordinator"), call, timeout_s) for p in peers)
        )
        ticks = 0
        while not (await asyncio.wait([asked], timeout=TICK_S))[0]:
            ticks += 1
        answers = [answer for answer in asked.result() if answer]
        failures = Counter(process for answer in answers for process in answer.unreached)
        was_awake = ticks > STUCK_TICKS // 2  # a node that was paused meanwhile has not found out anything
        self.unreached = [process for process, count in failures.items() if was_awake and count >= majority(len(peers))]
        theirs = statistics.median_low(answer.position for answer in answers) if answers else 0
        is_stalled = self._position == self._state.position < theirs
        self._lagging_rounds, self._position = (self._lagging_rounds + 1) * is_stalled, self._state.position

    async def _call_back(self, call: CallBack) -> Called:
        position = self._state.position
        reached = await asyncio.gather(*map(self._knock, call.processes))
        return Called([process for process, it in zip(call.processes, reached, strict=True) if not it], position)

    async def _knock(self, process: Address) -> bool:
        """Counts ticks, so that this process's own pause blames nobody. An answer that comes late still counts."""
        ticks = 0
        while ticks < STUCK_TICKS:
            reply = asyncio.ensure_future(attempt(self._env.net.call(process, Knock(), STUCK_TICKS * TICK_S)))
            while ticks < STUCK_TICKS and not (await asyncio.wait([reply], timeout=TICK_S))[0]:
                ticks += 1
            if not reply.done():
                break
            if reply.result():
                return True
            ticks += 1
            await asyncio.sleep(TICK_S)
        return False
