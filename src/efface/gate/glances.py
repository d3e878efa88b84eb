"""Holds requests until the node has looked for a restore's claim since they arrived.

A machine whose clocks stood still cannot tell that its lease has run out. Once a look fails or is slow, the lease alone
counts, and no request waits until a look has succeeded again.
"""

import asyncio
from collections.abc import Callable
from typing import Generic, TypeVar

from efface.base.environment import Environment
from efface.base.net.rpc import Address
from efface.base.tasks import now_s
from efface.cluster.bundling.calls import Glance

T = TypeVar("T")

GLANCE_S = 0.25


class Glances(Generic[T]):
    def __init__(self, env: Environment, release: Callable[[list[T]], None]) -> None:
        self._env, self._release = env, release
        self._waiting: list[T] = []
        self._covered: list[T] = []  # by the look that is under way
        self._is_looking = False
        self._failed_s: float | None = None

    def __len__(self) -> int:
        return len(self._waiting) + len(self._covered)

    def hold(self, request: T) -> None:
        if self._failed_s is None:
            self._waiting.append(request)
        else:
            self._release([request])
        if not self._is_looking and (self._failed_s is None or now_s() > self._failed_s + GLANCE_S):
            self._is_looking = True
            asyncio.get_running_loop().call_soon(self._look)

    def _look(self) -> None:
        self._covered, self._waiting = self._waiting, []
        call = self._env.net.call(Address(self._env.node, "log"), Glance(), GLANCE_S)
        asyncio.ensure_future(call).add_done_callback(self._looked)

    def _looked(self, reply: asyncio.Future[None]) -> None:
        self._failed_s = now_s() if reply.cancelled() or reply.exception() else None
        released, self._covered = self._covered, []
        if self._failed_s is not None:
            released, self._waiting = released + self._waiting, []
        self._is_looking = bool(self._waiting)
        if self._waiting:
            self._look()
        if released:
            self._release(released)
