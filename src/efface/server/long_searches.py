"""The queue of the searches that would hold the event loop for long. One runs at a time, and tenants take turns.

A search that its tenant's writer interrupts gives up its turn, so it holds up neither erasures nor other tenants.
"""

import asyncio
from collections import deque
from collections.abc import Awaitable, Callable
from typing import Any, TypeVar

from efface.base.errors import Overloaded
from efface.base.tasks import Cancellation, now_s
from efface.engine.query import Interrupted

T = TypeVar("T")

WAITING_A_TENANT = 256
LONG_PATIENCE_S = 5.0  # of a client's long search, for its turn
_CROWDED = "too many long searches wait for this tenant's replicas"


class LongSearches:
    def __init__(self) -> None:
        self._waiting: dict[bytes, deque[tuple[float, Callable[[], Awaitable[Any]], asyncio.Future[Any]]]] = {}
        self._server: asyncio.Task[None] | None = None
        self._running: tuple[bytes, asyncio.Event] | None = None
        self._holding: dict[asyncio.Future[Any], bytes] = {}  # with their tenants

    def run(
        self, tenant: bytes, search: Callable[[], Awaitable[T]], patience_s: float, has_hits: bool = False
    ) -> asyncio.Future[T]:
        """It is refused if its turn comes later than that. One that `has_hits` has passed the gate already."""
        if len(waiting := self._waiting.setdefault(tenant, deque())) >= WAITING_A_TENANT:
            raise Overloaded(_CROWDED)
        reply: asyncio.Future[T] = asyncio.get_running_loop().create_future()
        waiting.append((now_s() + patience_s, search, reply))
        if has_hits:
            self._holding[reply] = tenant
            reply.add_done_callback(self._holding.pop)
        self._server = self._server or asyncio.create_task(self._serve())
        return reply

    async def outlast(self, is_meant: Callable[[bytes], bool]) -> None:
        """Waits for such tenants' search that runs now, and then for those that wait with their hits."""
        if self._running and is_meant(self._running[0]):
            await self._running[1].wait()
        if holding := [reply for reply, tenant in self._holding.items() if is_meant(tenant)]:
            await asyncio.wait(holding)

    async def _serve(self) -> None:
        while self._waiting:
            waiting = self._waiting[tenant := next(iter(self._waiting))]
            self._running = tenant, (ended := asyncio.Event())
            if not await _settle(*(first := waiting.popleft())):
                waiting.appendleft(first)
            ended.set()
            if self._waiting.pop(tenant):
                self._waiting[tenant] = waiting
        self._server = self._running = None


async def _settle(until_s: float, search: Callable[[], Awaitable[T]], reply: asyncio.Future[T]) -> bool:
    """False if it needs another turn."""
    if reply.done():
        return True
    cancellation = Cancellation()
    try:
        if now_s() > until_s:
            raise Overloaded(_CROWDED)
        found = await search()
    except Interrupted:
        return False
    except asyncio.CancelledError:  # perhaps only of something that this search awaited
        reply.cancel()
        cancellation.check()
    except Exception as error:
        if not reply.done():
            reply.set_exception(error)
    else:
        if not reply.done():
            reply.set_result(found)
    return True
