"""Creates tenants for a serving process. Those that are asked for at the same time share each step.

A proposal, its announcement to the witnesses and the wait for the bundle each cost a call to many nodes, whatever they
hold. Taken for each tenant alone, they swamp the node that appends.
"""

import asyncio
from collections.abc import Awaitable, Callable, Coroutine
from typing import Any

from efface.cluster.control import commands as c
from efface.cluster.control.follower import StateFollower
from efface.gate.witness import Announcer

TENANTS_A_PROPOSAL = 500  # with the longest names, they fill a third of an entry


class NewTenants:
    def __init__(self, follower: StateFollower, announcer: Announcer) -> None:
        self._follower, self._announcer = follower, announcer
        self._proposing = asyncio.Lock()
        self._next: tuple[list[c.PutTenant], asyncio.Task[None]] | None = None
        self.published, self.bundled = _SharedWait(self._publish), _SharedWait(follower.bundled)

    async def propose(self, command: c.PutTenant) -> None:
        """Goes at once, or with all that come while the last proposal is on its way."""
        if self._next is None or len(self._next[0]) >= TENANTS_A_PROPOSAL:
            commands: list[c.PutTenant] = []
            self._next = commands, _detached(self._propose(commands))
        self._next[0].append(command)
        await asyncio.shield(self._next[1])

    async def _propose(self, commands: list[c.PutTenant]) -> None:
        async with self._proposing:
            if self._next and self._next[0] is commands:
                self._next = None
            await self._follower.propose(*commands)

    async def _publish(self, position: int) -> None:
        await self._announcer.announce(position)
        await self._follower.published(position)


class _SharedWait:
    """Takes a step once for all who wait for it at one position. A step that has ended covers the earlier ones too."""

    def __init__(self, step: Callable[[int], Awaitable[None]]) -> None:
        self._step, self._done_through = step, 0
        self._under_way: dict[int, asyncio.Task[None]] = {}

    async def __call__(self, position: int) -> None:
        if position > self._done_through:
            if position not in self._under_way:
                self._under_way[position] = _detached(self._take(position))
            await asyncio.shield(self._under_way[position])

    async def _take(self, position: int) -> None:
        try:
            await self._step(position)
            self._done_through = max(self._done_through, position)
        finally:
            del self._under_way[position]


def _detached(work: Coroutine[Any, Any, None]) -> asyncio.Task[None]:
    """Its failure is no unhandled error if all who waited for it have gone."""
    task = asyncio.create_task(work)
    task.add_done_callback(lambda done: done.cancelled() or done.exception())
    return task
