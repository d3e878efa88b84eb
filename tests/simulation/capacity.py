"""An etcd and a bucket that can do only so much, so that each call delays those behind it."""

import asyncio
import random
from typing import Any

from efface.base.errors import Unavailable
from efface.base.tasks import now_s
from efface.bundle.stores.objects import Stored
from efface.cluster.control.store import Tip
from tests.fakes.control_store import TIMEOUT_S, MemoryControlStore
from tests.simulation.archive import SlowStore

NAMES_A_PAGE, NAMES_A_CALL = 1000, 10  # so many names of a listing cost as much as one other call


class Capacity:
    """It serves calls in turn. One whose caller has given up still takes its time."""

    def __init__(self, calls_per_s: float) -> None:
        self.calls_per_s, self.calls, self._free_s = calls_per_s, 0.0, 0.0
        self.latency_s = 0.0  # which calls then spend side by side

    def stall(self, seconds: float) -> None:
        self._free_s = max(self._free_s, now_s()) + seconds

    def take(self, calls: float = 1) -> float:
        """Returns the time until they are served."""
        self.calls += calls
        self.stall(calls / self.calls_per_s)
        return self._free_s - now_s() + self.latency_s


class FiniteControlStore(MemoryControlStore):
    """A swap that is lost costs as much as one that is won."""

    def __init__(self, capacity: Capacity, *arguments: Any) -> None:
        super().__init__(*arguments)
        self.capacity = capacity

    async def append(self, after: Tip, entry: bytes, link: bytes, *, is_first: bool = False) -> Tip:
        if (wait_s := self.capacity.take()) < TIMEOUT_S:
            await asyncio.sleep(wait_s)
            return await super().append(after, entry, link, is_first=is_first)
        self._later(wait_s, lambda: self._has_quorum() and self._entries.swap(after, entry, link))
        await asyncio.sleep(TIMEOUT_S)
        raise Unavailable("no answer")


class FiniteBucket(SlowStore):
    """Those that share a `Capacity` are prefixes of one bucket."""

    def __init__(self, place: str, rng: random.Random, capacity: Capacity) -> None:
        super().__init__(place, rng)
        self.capacity = capacity

    async def get(self, name: str) -> Stored | None:
        """A write begins with this too."""
        await asyncio.sleep(self.capacity.take())
        return await super().get(name)

    async def names(self, folder: str) -> list[str]:
        names = await super().names(folder)
        for first in range(0, len(names) + 1, NAMES_A_PAGE):
            await asyncio.sleep(self.capacity.take(1 + min(len(names) - first, NAMES_A_PAGE) / NAMES_A_CALL))
        return names

    async def delete(self, names: list[str]) -> None:
        await asyncio.sleep(self.capacity.take(1 + len(names) / NAMES_A_CALL))
        await super().delete(names)
