"""For one small step of long work, whose failure would otherwise throw away all that has been done."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import TypeVar

from efface.base.errors import Internal, Unavailable

T = TypeVar("T")

FIRST_PAUSE_S, TRIES = 0.1, 6


async def with_backoff(step: Callable[[], Awaitable[T]], tries: int = TRIES) -> T:
    """The pause doubles after each failure. The last failure is raised."""
    for failures in range(tries - 1):
        try:
            return await step()
        except Internal:
            raise
        except Unavailable:
            await asyncio.sleep(FIRST_PAUSE_S * 2**failures)
    return await step()
