"""Hands the log's entries to the processes that follow it.

Each entry wakes every process of a node, so that path takes no task, no timer and no read of the database.
"""

import asyncio
from collections import deque
from collections.abc import Sequence
from typing import NoReturn

from efface.base.tasks import now_s
from efface.cluster.control import calls
from efface.cluster.control.local_log import LocalLog

RECENT_ENTRIES = 16
RECENT_ENTRY_BYTES = 32 << 10
EXPIRE_S = 1.0

Page = list[bytes]


class Feed:
    def __init__(self, archive: LocalLog) -> None:
        self._archive, self._end = archive, archive.tip().position
        self._recent: deque[bytes] = deque(maxlen=RECENT_ENTRIES)  # the entries up to the end
        self._waiting: list[tuple[asyncio.Future[Page], int, float]] = []  # each with its position and its deadline

    async def run(self) -> NoReturn:
        while True:
            await asyncio.sleep(EXPIRE_S)
            self._answer(now_s())

    def page(self, after: int) -> Page:
        if (lacking := self._end - after) > len(self._recent):
            return self._archive.read(after)
        return [self._recent[at] for at in range(-lacking, 0)]

    def follow(self, call: calls.Follow) -> Page | asyncio.Future[Page]:
        if not call.wait_s or call.after < self._end:
            return self.page(call.after)
        waiter: asyncio.Future[Page] = asyncio.get_running_loop().create_future()
        self._waiting.append((waiter, call.after, now_s() + call.wait_s - EXPIRE_S))
        return waiter

    def extend(self, entries: Sequence[bytes]) -> None:
        """With entries that the archive has just taken."""
        self._end += len(entries)
        for raw in entries:
            if len(raw) > RECENT_ENTRY_BYTES:
                self._recent.clear()
            else:
                self._recent.append(raw)
        self._answer(0.0)

    def _answer(self, overdue_s: float) -> None:
        waiting, self._waiting = self._waiting, []
        for waiter, after, deadline_s in waiting:
            if after >= self._end and deadline_s > overdue_s:
                self._waiting.append((waiter, after, deadline_s))
            elif not waiter.done():
                waiter.set_result(self.page(after))
