"""Finds out whether two nodes use the same outside etcd. A voter vouches only for the appends of a node that does.

So of two etcds at most one is appended to: the one that a majority of the voters uses. URLs cannot tell, since one etcd
may have many, and neither can its id or its contents, which a copy has too. A nonce that is written now can. The answer
holds until either node starts again, since only then does it read its settings.
"""

import asyncio
import itertools
from collections.abc import Callable, Sequence
from typing import NoReturn

from efface.base.environment import Environment
from efface.base.net.rpc import Address
from efface.base.tasks import Signal, TaskGroup, attempt
from efface.cluster.control.calls import Introduce
from efface.cluster.control.model import majority
from efface.cluster.control.store import ControlStore

ASK_S = 4.0
AGAIN_S = 0.25
OTHER_ETCD = "other_etcd"


class Introductions:
    def __init__(self, env: Environment, store: ControlStore, voters: Callable[[], Sequence[str]]) -> None:
        self._env, self._store, self._voters = env, store, voters
        self._is_outside = bool(env.config.settings.etcd_endpoints)
        self._boots: dict[str, int] = {env.node: env.boot}  # of the nodes that are known to use our store
        self._due: dict[str, bool] = {}  # by voter: whether its introduction has begun
        self._elsewhere: set[str] = set()
        self._asked, self._counter = Signal(), itertools.count()

    def shares_store(self, boot: int) -> bool:
        return not self._is_outside or boot in self._boots.values()

    def ask(self, voter: str) -> None:
        """It may not know this boot of this node."""
        if self._is_outside and voter != self._env.node and voter not in self._due:
            self._due[voter] = False
            self._asked.notify()

    async def run(self) -> NoReturn:
        self._env.net.handle(Introduce, self._find)
        async with TaskGroup() as group:
            while True:
                for voter in [voter for voter, has_begun in self._due.items() if not has_begun]:
                    self._due[voter] = True
                    group.start(self._introduce(voter))
                await self._asked.wait(60)
        raise AssertionError("unreachable")

    async def _introduce(self, voter: str) -> None:
        await attempt(self._show_nonce(voter))
        await asyncio.sleep(AGAIN_S)
        del self._due[voter]

    async def _show_nonce(self, voter: str) -> None:
        env, nonce = self._env, b"%d-%d" % (self._env.boot, next(self._counter))
        await self._store.leave_nonce(f"{env.node}/{voter}", nonce)
        is_found = await env.net.call(Address(voter, "log"), Introduce(env.node, env.boot, nonce), ASK_S)
        (self._elsewhere.discard if is_found else self._elsewhere.add)(voter)
        others = sorted(self._elsewhere.intersection(voters := self._voters()))
        if len(voters) - len(others) < majority(len(voters)):
            env.notices.problem(
                OTHER_ETCD,
                f"its etcd_endpoints name another etcd than that of {', '.join(others)}, so it appends nothing to the"
                " control log. Give all nodes the same etcd, and restart them",
            )
        else:
            env.notices.clear(OTHER_ETCD)

    async def _find(self, call: Introduce) -> bool:
        if is_found := await self._store.find_nonce(f"{call.node}/{self._env.node}") == call.nonce:
            self._boots[call.node] = call.boot
        return is_found
