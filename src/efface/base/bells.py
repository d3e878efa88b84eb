"""Lets one process of a node wake another with no message. That costs a third of a call and its reply.

A bell says only that there may be something to do. Rings that nobody has answered yet count as one.
"""

import asyncio
import os
from collections import defaultdict
from collections.abc import Callable
from typing import NoReturn


class Bells:
    """One for each store process. These reach only as far as their event loop, as a simulation needs."""

    def __init__(self) -> None:
        self._rung = defaultdict[int, asyncio.Event](asyncio.Event)

    def ring(self, slot: int) -> None:
        self._rung[slot].set()

    async def answer(self, slot: int, on_ring: Callable[[], None]) -> NoReturn:
        while True:
            await self._rung[slot].wait()
            self._rung[slot].clear()
            on_ring()


class ForkedBells(Bells):
    """Made before the processes are forked."""

    def __init__(self, count: int) -> None:
        self._fds = [os.eventfd(0, os.EFD_NONBLOCK | os.EFD_CLOEXEC) for _ in range(count)]

    def ring(self, slot: int) -> None:
        os.eventfd_write(self._fds[slot], 1)

    async def answer(self, slot: int, on_ring: Callable[[], None]) -> NoReturn:
        loop, fd = asyncio.get_running_loop(), self._fds[slot]

        def read() -> None:
            os.eventfd_read(fd)
            on_ring()

        loop.add_reader(fd, read)
        try:
            await loop.create_future()
        finally:
            loop.remove_reader(fd)
        raise AssertionError("unreachable")

    def close(self) -> None:
        for fd in self._fds:
            os.close(fd)
