"""The order in which clients' writes begin at a primary: tenants take turns, and each one's calls keep their order.

A write begins only when the replicas keep up and few others are at work. So a crowd waits here, where waiting costs
nothing and a refusal wastes nothing, and neither in each turn of the loop nor for its commit.

A call that is refused keeps its place in line when it comes again, so later ones cannot pass it for ever.
"""

import asyncio
from bisect import insort
from collections import OrderedDict
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager
from itertools import count
from typing import NamedTuple, TypeVar

from efface.base.errors import Overloaded, Unavailable
from efface.engine.slice import STEP_BYTES

T = TypeVar("T")

HOLD_S = 0.25
WAIT_S = 7.0  # leaves a write that begins at the last moment time to commit before its caller gives up
WORKING_BYTES = 4 * STEP_BYTES  # that the calls at work take on in one turn of the loop
EXPRESS_BYTES = STEP_BYTES // 4  # of small calls, which would otherwise wait for the end of a large one
PUBLISHERS = 4  # a tenant's calls that publish artifacts at once; each takes milliseconds of every turn of the loop
WAITING_BYTES = 256 << 20
PLACES_KEPT = 16_384  # of calls that were refused and have not come again


class _Waiter(NamedTuple):
    place: int  # no two have the same
    granted: asyncio.Future[None]
    step_bytes: int


class Turn:
    def __init__(self, give_back: Callable[[], None]) -> None:
        self._give_back = give_back

    async def wait_for(self, other: Awaitable[T]) -> T:
        """For the bundle, the log or another shard. If that takes long, the call's place goes to the next for good."""
        timer = asyncio.get_running_loop().call_later(HOLD_S, self._give_back)
        try:
            return await other
        finally:
            timer.cancel()


class Turns:
    def __init__(self, has_room: Callable[[], bool] | None = None) -> None:
        """`has_room` says whether the replicas keep up. Without it, calls wait only for each other."""
        self._has_room = has_room
        self._waiting: dict[bytes, list[_Waiter]] = {}  # by tenant, the next first
        self._kept = OrderedDict[tuple[bytes, bytes], int]()  # places, by tenant and first key
        self._arrivals = count()
        self._waiting_bytes = self._working_bytes = self._express_bytes = self._begun = 0

    @property
    def is_idle(self) -> bool:
        return not (self._waiting or self._kept or self._working_bytes)

    @asynccontextmanager
    async def turn(self, tenant: bytes, first_key: bytes, size_bytes: int, is_heavy: bool) -> AsyncIterator[Turn]:
        """A heavy call leaves every replica much to parse, so only two are at work at once.

        A call is known again by its first key, since not every client marks its tries alike.
        """
        step_bytes = WORKING_BYTES // 2 if is_heavy else min(size_bytes, STEP_BYTES)
        place = self._kept.pop((tenant, first_key), next(self._arrivals))
        if self._may_pass(tenant, step_bytes):
            self._express_bytes += step_bytes
            try:
                yield Turn(lambda: None)
            finally:
                self._express_bytes -= step_bytes
            return
        line = self._waiting.setdefault(tenant, [])
        if line and self._waiting_bytes > WAITING_BYTES * (2 if place < line[-1].place else 1):
            self._keep(tenant, first_key, place)
            raise Overloaded("too many of this tenant's writes wait for their shard")
        granted: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        insort(line, waiter := _Waiter(place, granted, step_bytes))
        self.let_in()

        def give_back() -> None:
            nonlocal step_bytes
            self._working_bytes, step_bytes = self._working_bytes - step_bytes, 0
            self.let_in()

        try:
            if not granted.done():
                await self._wait(granted, size_bytes)
            yield Turn(give_back)
        finally:
            if not granted.done():
                step_bytes = 0
                self._keep(tenant, first_key, place)
                line.remove(waiter)
                if not line:
                    del self._waiting[tenant]
            give_back()

    def _may_pass(self, tenant: bytes, step_bytes: int) -> bool:
        """A small call may pass other tenants' calls, as long as the replicas keep up."""
        would_wait = self._working_bytes >= WORKING_BYTES and tenant not in self._waiting
        fits = self._express_bytes + step_bytes <= EXPRESS_BYTES
        return would_wait and fits and self._has_room is not None and self._has_room()

    def _keep(self, tenant: bytes, first_key: bytes, place: int) -> None:
        self._kept[tenant, first_key] = place
        if len(self._kept) > PLACES_KEPT:
            self._kept.popitem(last=False)

    async def _wait(self, granted: asyncio.Future[None], size_bytes: int) -> None:
        begun = self._begun
        self._waiting_bytes += size_bytes
        try:
            await asyncio.wait([granted], timeout=WAIT_S)
        finally:
            self._waiting_bytes -= size_bytes
        if not granted.done():
            if self._has_room and self._begun == begun:
                raise Unavailable("the replicas of this shard confirm no writes")
            raise Overloaded("too many writes wait for this shard")

    def let_in(self) -> None:
        """Call it when there may be room again."""
        while self._waiting and self._working_bytes < WORKING_BYTES and (not self._has_room or self._has_room()):
            tenant = next(iter(self._waiting))
            line = self._waiting.pop(tenant)
            waiter = line.pop(0)
            self._working_bytes += waiter.step_bytes
            self._begun += 1
            waiter.granted.set_result(None)
            if line:
                self._waiting[tenant] = line


class Publishing:
    """Posts of artifacts. One may wait for other shards while it works, so each tenant has turns of its own."""

    def __init__(self) -> None:
        self._turns: dict[bytes, Turns] = {}
        self._working: dict[asyncio.Event, bytes] = {}  # the tenant of each post that has its turn

    async def finished(self, tenant: bytes) -> None:
        """Returns once those of its posts have ended that have their turns now."""
        for ended in [ended for ended, its in self._working.items() if its == tenant]:
            await ended.wait()

    @asynccontextmanager
    async def turn(self, tenant: bytes, first_key: bytes) -> AsyncIterator[None]:
        turns, ended = self._turns.setdefault(tenant, Turns()), asyncio.Event()
        try:
            async with turns.turn(tenant, first_key, WORKING_BYTES // PUBLISHERS, False):
                self._working[ended] = tenant
                yield
        finally:
            self._working.pop(ended, None)
            ended.set()
            if turns.is_idle:
                self._turns.pop(tenant, None)
