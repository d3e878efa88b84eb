"""The queue of the searches that other nodes ask of this one. http/batches.py does the like for its own clients.

They run in slices, so that rounds and erasures have their turn in between. Tenants take turns, and once the queue has
stood for a while, a search that has waited too long is refused.
"""

import asyncio
import math
from collections import deque
from collections.abc import Callable
from functools import partial
from typing import Generic, NoReturn, TypeVar

from efface.base.errors import Overloaded
from efface.base.tasks import now_s
from efface.server.http.batches import TURNS_BETWEEN_SLICES
from efface.server.http.capacity import Capacity

T = TypeVar("T")
Search = Callable[[], T | asyncio.Future[T]]  # a long one goes on elsewhere


class GatherQueue(Generic[T]):
    def __init__(self, cpu_s: Callable[[], float]) -> None:
        self._cpu_s, self._capacity, self._loop = cpu_s, Capacity(), asyncio.get_running_loop()
        self._waiting: dict[bytes, deque[tuple[float, Search[T], asyncio.Future[T]]]] = {}  # the next first
        self._slice_ends_s: float | None = None  # in CPU time; None while nothing has run in this turn of the loop
        self._late_s = self._standing_s = -math.inf  # when a search was last late, and since when they have been

    def run(self, tenant: bytes, search: Search[T]) -> T | asyncio.Future[T]:
        if self._slice_ends_s is None:
            self._slice_ends_s = self._cpu_s() + self._capacity.slice_s
            self._loop.call_soon(self._serve, 0)
            return search()
        if not self._waiting and self._cpu_s() < self._slice_ends_s:
            return search()
        reply: asyncio.Future[T] = self._loop.create_future()
        self._waiting.setdefault(tenant, deque()).append((now_s(), search, reply))
        return reply

    def _serve(self, turns_to_wait: int) -> None:
        if self._waiting and not turns_to_wait:
            self._serve_slice()
        if self._waiting:
            self._loop.call_soon(self._serve, turns_to_wait - 1 if turns_to_wait else TURNS_BETWEEN_SLICES)
        else:
            self._slice_ends_s = None

    def _serve_slice(self) -> None:
        ends_s = self._cpu_s() + self._capacity.slice_s
        while self._waiting and self._cpu_s() < ends_s:
            searches = self._waiting.pop(tenant := next(iter(self._waiting)))
            while len(searches) > 1 and self._is_overdue(searches[0][0]):
                _settle(searches.popleft()[2], _refuse)
            _, search, reply = searches.popleft()
            _settle(reply, search)
            if searches:
                self._waiting[tenant] = searches

    def _is_overdue(self, since_s: float) -> bool:
        capacity, now = self._capacity, now_s()
        if now - since_s < capacity.queue_s:
            return False
        if now > self._late_s + capacity.standing_queue_s and since_s > self._late_s:
            self._standing_s = now
        self._late_s = now
        return now >= self._standing_s + capacity.standing_queue_s


def _refuse() -> NoReturn:
    raise Overloaded("too many searches wait for this tenant's replicas")


def _settle(reply: asyncio.Future[T], search: Search[T]) -> None:
    if not reply.done():
        try:
            if isinstance(found := search(), asyncio.Future):
                found.add_done_callback(partial(_pass_on, reply))
            else:
                reply.set_result(found)
        except Exception as error:
            reply.set_exception(error)


def _pass_on(reply: asyncio.Future[T], found: asyncio.Future[T]) -> None:
    found.exception()  # or it is logged, if nobody waits for the reply any more
    _settle(reply, found.result)
