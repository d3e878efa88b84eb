"""Cuts a replica's slices into groups, which go through each step of a purge or a verification together.

A slice that loses one person has little to do in each step. Alone, it pays for a thread call and for cold caches every
time (journal/purging-in-groups.md).
"""

from collections import deque
from collections.abc import Awaitable, Callable, Iterable
from contextlib import AsyncExitStack
from operator import attrgetter
from typing import TypeVar

from efface.engine.slice import Slice
from efface.engine.storage.segment_store import SegmentStore

T = TypeVar("T")

SLICES_A_GROUP = 32
ITEMS_A_GROUP = 1 << 15  # so a large slice goes alone, and keeps no other's lock for long


async def in_groups(slices: Iterable[Slice], work: Callable[[list[Slice]], Awaitable[T | None]]) -> T | None:
    """Holds each group's `upkeep` locks for its work, and stops at the first that has a result.

    Locks are taken in the order of the tenants. A slice that is busy begins a new group, so that none waits beside it.
    """
    waiting = deque(sorted(slices, key=attrgetter("tenant")))
    while waiting:
        async with AsyncExitStack() as locks:
            group, items = list[Slice](), 0
            while waiting and len(group) < SLICES_A_GROUP:
                items += len(waiting[0].catalog.heads)
                if group and (items > ITEMS_A_GROUP or waiting[0].upkeep.locked()):
                    break
                await locks.enter_async_context(waiting[0].upkeep)
                group.append(waiting.popleft())
            if result := await work(group):
                return result
    return None


async def sync_together(slices: Iterable[Slice]) -> None:
    """It spares the `sync` of each, which must follow, most of its work."""
    await SegmentStore.sync_together(slice_.segment_store for slice_ in slices if not slice_.closed)
