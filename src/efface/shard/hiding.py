"""Goes on with erasures that reach too many records for one step. Only their own tenants' calls wait meanwhile."""

import asyncio
from contextlib import suppress
from typing import NoReturn

from efface.base.environment import Environment
from efface.base.errors import Unavailable
from efface.base.tasks import Signal
from efface.engine.slice import Slice

WAIT_S = 2.0


class Hiding:
    """The shared counters list a slice from before they show the tombstone as applied, until all of it is hidden."""

    def __init__(self, env: Environment, shards: range) -> None:
        self._counters, self._pace = env.counters, env.pace
        self._slices: dict[Slice, None] = {}
        self._changed = Signal()
        for shard in shards:
            self._counters.set_serving(shard, False)  # an earlier process may have ended half way
            self._publish(shard)

    def follow(self, slice_: Slice) -> None:
        """In the step of its `erase`."""
        if slice_.is_hiding:
            self._slices[slice_] = None
            self._publish(slice_.shard)

    def has(self, shard: int, tenant: bytes) -> bool:
        return any((slice_.shard, slice_.tenant) == (shard, tenant) for slice_ in self._slices)

    async def wait(self, shard: int, tenant: bytes) -> None:
        await self._changed.until(lambda: not self.has(shard, tenant), WAIT_S, "a large erasure is being applied")

    async def run(self) -> None:
        """It never rests, since its tenants wait. But another's small write needs dozens of turns of the loop."""
        await self._pace.run_bulk(self._take_steps())

    async def _take_steps(self) -> NoReturn:
        while True:
            await (asyncio.sleep(0) if self._slices else self._changed.wait(60))
            if slice_ := next(iter(self._slices), None):
                self._step(slice_)

    def _step(self, slice_: Slice) -> None:
        del self._slices[slice_]
        with suppress(Unavailable):  # the replica has closed, and its reload passes the door
            if slice_.is_hiding:
                slice_.hide_some()
        if slice_.is_hiding:
            self._slices[slice_] = None  # slices take turns
        else:
            self._publish(slice_.shard)

    def _publish(self, shard: int) -> None:
        names = [one.context.state.tenants[one.tenant].sealed_name for one in self._slices if one.shard == shard]
        self._counters.set_hiding(shard, names)
        self._changed.notify()
