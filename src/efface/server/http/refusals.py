"""Keeps refusals from taking a serving process's time for searches. See journal/overload.md.

Over plain HTTP a refusal costs half as much as a cheap search, mostly in reading and writing the socket. So past a
token bucket's rate a 429 is sent late, and meanwhile its connection brings no other request.
On a stream it costs a third, mostly on the way to the queue. So there most are made as the search arrives.
"""

import asyncio
from collections import Counter, deque
from collections.abc import Callable
from typing import Generic, TypeVar

from efface.api.limits import MIB
from efface.base.backlog import LATE_S, STANDING_S
from efface.server.http.capacity import Allowance

AT_ONCE = 256  # the size of the bucket
A_SECOND, A_SERVED_SEARCH = 500, 1 / 16  # what it gains
LONGEST_S, MOST_BYTES = 1.5, 64 * MIB  # of the requests that wait
_TICK_S = 0.005
EARLY_A_LATE = 4  # refusals

T = TypeVar("T")


class EarlyRefusals:
    """For each search that the queue refuses, a few of that tenant's next ones are refused at once: every second one,
    so that some still reach the queue and show when it has room again."""

    def __init__(self) -> None:
        self._counts, self._until_s = Counter[str](), 0.0

    def note_late(self, tenants: list[str]) -> None:
        self._counts.update(2 * EARLY_A_LATE * tenants)
        self._until_s = asyncio.get_running_loop().time() + LATE_S

    def are_due(self) -> bool:
        if self._counts and asyncio.get_running_loop().time() >= self._until_s:
            self._counts.clear()
        return bool(self._counts)

    def refuses(self, tenant: str) -> bool:
        if count := self._counts.get(tenant, 0):
            self._counts[tenant] = count - 1
        return count % 2 == 1


class LateRefusals(Generic[T]):
    def __init__(self, send: Callable[[list[T]], None], size: Callable[[T], int], allowance: Allowance) -> None:
        """One that waits lends its place in the `allowance` to other requests."""
        self._send, self._size, self._allowance, self._bytes = send, size, allowance, 0
        self._waiting: deque[tuple[float, T]] = deque()
        self._tokens, self._filled_s, self._added_s = float(AT_ONCE), 0.0, 0.0
        self._timer: asyncio.TimerHandle | None = None

    def count_served(self, searches: int) -> None:
        self._tokens += A_SERVED_SEARCH * searches

    def add(self, refused: list[T]) -> None:
        self._added_s = now_s = asyncio.get_running_loop().time()
        self._waiting.extend([(now_s, each) for each in refused])
        self._allowance.requests += len(refused)
        self._bytes += sum(map(self._size, refused))
        self._send_due()

    def _tick(self) -> None:
        self._timer = None
        self._send_due()

    def _send_due(self) -> None:
        loop, waiting, due = asyncio.get_running_loop(), self._waiting, list[T]()
        now_s = loop.time()
        tokens = min(AT_ONCE, self._tokens + A_SECOND * (now_s - self._filled_s))
        has_overload_ended = now_s - self._added_s >= STANDING_S
        due_from_s = now_s if has_overload_ended else now_s - LONGEST_S
        while waiting and (len(due) + 1 <= tokens or waiting[0][0] <= due_from_s or self._bytes > MOST_BYTES):
            due.append(waiting.popleft()[1])
            self._bytes -= self._size(due[-1])
        self._tokens, self._filled_s = max(0, tokens - len(due)), now_s
        if waiting and not self._timer:
            self._timer = loop.call_later(_TICK_S, self._tick)
        if due:
            self._allowance.requests -= len(due)
            self._send(due)
