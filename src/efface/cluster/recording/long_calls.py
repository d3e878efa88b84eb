"""Has one recorder do long work. Another is asked only if that one fails or falls silent, never since it is slow."""

import asyncio
from collections.abc import Awaitable, Callable, Sequence
from typing import TypeVar

from efface.base.environment import Environment
from efface.base.errors import Overloaded, Unavailable
from efface.base.net.rpc import Address, Call
from efface.base.tasks import now_s
from efface.cluster.control.calls import Durable
from efface.cluster.recording.routing import Router

T = TypeVar("T")

HERE = ""  # as a route: the calling process itself
CHOICE_S = 0.5  # for a sign of life, before the next recorder is asked for one too
LOOK_S, SILENT_S = 1.0, 4.0
REPEAT_S, LONGEST_S = 15.0, 900.0  # a call may have been lost. The pause before its repeat doubles each time


class LongCalls:
    def __init__(self, env: Environment, look_here: Callable[[], Awaitable[object]] | None = None) -> None:
        self._env, self._look_here, self._router = env, look_here, Router(CHOICE_S)

    async def ask(self, routes: Sequence[str], call: Call[T], here: Callable[[], Awaitable[T]] | None = None) -> T:
        """If all fail, the error has the reason of the first that was asked. What one finds too large is done here."""
        unasked, failures = list(routes), list[Unavailable]()
        while unasked:
            try:
                unasked.remove(route := await self._router.ask(unasked, self._look, 2 * SILENT_S))
            except Unavailable as failure:
                failures.append(failure)
                break
            try:
                return await (here() if here and route == HERE else self._ask_while_alive(route, call))
            except Unavailable as failure:
                failures.append(failure)
                if isinstance(failure, Overloaded):
                    unasked = [route for route in unasked if route == HERE]
        raise failures[0] if failures else Unavailable("no voter is usable")

    async def _look(self, route: str) -> str:
        if route != HERE:
            await self._env.net.call(Address(route, "log"), Durable(), SILENT_S)
        elif self._look_here:
            await self._look_here()
        return route

    async def _ask_while_alive(self, node: str, call: Call[T]) -> T:
        copies, repeat_s = list[asyncio.Future[T]](), now_s()
        try:
            while True:
                if now_s() >= repeat_s:
                    repeat_s = now_s() + REPEAT_S * 2 ** len(copies)
                    copies.append(asyncio.ensure_future(self._env.net.call(Address(node, "log"), call, LONGEST_S)))
                if done := (await asyncio.wait(copies, timeout=LOOK_S, return_when="FIRST_COMPLETED"))[0]:
                    return next(copy for copy in copies if copy in done).result()
                await self._look(node)
        finally:
            for copy in copies:
                if not copy.cancel():
                    copy.exception()  # taken, or the loop would report it
