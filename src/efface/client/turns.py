"""Which of an asynchronous client's calls go next, when there are more than it sends at once.

They go in order while the queue moves. Once it stands, the newest go first: the oldest would get their turn just as
their callers give up, and then no call would ever succeed again. A share of the turns still goes to the oldest, or
callers that never give up would keep each other waiting for ever.

Each lane has turns of its own, so calls that hang in one keep none of another waiting.
"""

import asyncio
import time
from collections import OrderedDict
from typing import Literal

from efface.base.errors import Overloaded

AT_ONCE = 128
WAITING = 65_536
STANDING_S = 0.1
OLDEST_EVERY = 4  # turns of a queue that stands

Lane = Literal["read", "write", "erasure", "other"]  # a `read` is a light one, such as a search


class Turns:
    def __init__(self, is_ailing: bool = False) -> None:
        """`is_ailing` is for the tenants whose calls have been failing, as those of a lost shard do."""
        self._free, self._passed_over = max(1, AT_ONCE // 4) if is_ailing else AT_ONCE, 0
        self._waiting: OrderedDict[asyncio.Future[None], float] = OrderedDict()  # with the time at which each came

    async def take(self) -> None:
        if self._free:
            self._free -= 1
            return
        if len(self._waiting) >= WAITING and not (oldest := self._waiting.popitem(last=False)[0]).done():
            oldest.set_exception(Overloaded(f"more than {WAITING} calls wait in this client"))
        turn = asyncio.get_running_loop().create_future()
        self._waiting[turn] = time.monotonic()
        try:
            await turn
        except asyncio.CancelledError:
            self._waiting.pop(turn, None)
            if turn.done() and not turn.cancelled() and not turn.exception():
                self.give_back()
            raise

    def give_back(self) -> None:
        while self._waiting:
            is_standing = next(iter(self._waiting.values())) < time.monotonic() - STANDING_S
            self._passed_over = (self._passed_over + 1) % OLDEST_EVERY if is_standing else 0
            if not (turn := self._waiting.popitem(last=bool(self._passed_over))[0]).done():
                turn.set_result(None)
                return
        self._free += 1


class Turn:
    """One call's place among the turns."""

    __slots__ = ("_is_held", "_turns")

    def __init__(self, turns: Turns) -> None:
        self._turns, self._is_held = turns, False

    async def take(self) -> None:
        await self._turns.take()
        self._is_held = True

    def end(self) -> None:
        if self._is_held:
            self._is_held = False
            self._turns.give_back()
