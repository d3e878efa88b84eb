"""Detects a bucket or folder that stops answering during a move of the snapshots.

The leader's heartbeat covers only the places in use, so the move's target needs its own check.
"""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Sequence

from efface.base.tasks import attempt_all, now_s
from efface.bundle.stores.objects import ArchiveError, ObjectStore

PROBE_S = 5.0
HUNG_S = 25.0  # long enough for a small write beside a copy that fills the link


class Hung(ArchiveError):
    """Another node's mount may work."""


@contextlib.asynccontextmanager
async def unless_hung(stores: Sequence[ObjectStore], marker: str) -> AsyncIterator[None]:
    """The work may take any time, for as long as the marker can be written again, or that fails at once."""

    async def rewrite(store: ObjectStore) -> None:
        if stored := await store.get(marker):
            await store.swap(marker, stored.data, stored.tag)

    async def probe() -> None:
        while not limit.expired():
            limit.reschedule(now_s() + HUNG_S)
            await asyncio.sleep(PROBE_S)
            await attempt_all(map(rewrite, stores))

    async with limited(stores, None) as limit:
        probing = asyncio.create_task(probe()) if stores else None
        try:
            yield
        finally:
            if probing:
                probing.cancel()


@contextlib.asynccontextmanager
async def limited(stores: Sequence[ObjectStore], limit_s: float | None = HUNG_S) -> AsyncIterator[asyncio.Timeout]:
    """For a few small calls, where there is no marker yet."""
    try:
        async with (limit := asyncio.timeout(limit_s)):
            yield limit
    except TimeoutError:
        if not limit.expired():
            raise
        raise Hung(f"{' or '.join(store.place for store in stores)} does not answer") from None
