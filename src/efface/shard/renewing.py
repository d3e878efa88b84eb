"""Carries a change of a tenant's model through every replica of a store process.

The old vectors leave searches at once, and their jobs are queued in steps. engine/renewal.py says what becomes of each
item. No step is stored, since a load does the same.
"""

import asyncio
from collections.abc import Iterable, Mapping
from contextlib import suppress
from typing import NoReturn

from efface.base.errors import Unavailable
from efface.base.tasks import Signal, attempt
from efface.cluster.control import commands as c
from efface.cluster.control.follower import StateFollower
from efface.engine.slice import Slice
from efface.shard.replica import Replica

LOADING_S = 0.5


class Renewing:
    def __init__(self, follower: StateFollower, replicas: Mapping[int, Replica]) -> None:
        self._state, self._board, self._replicas = follower.state, follower.env.board, replicas
        self._slices: dict[Slice, None] = {}
        self._stirred = Signal()
        follower.on_command.append(self._on_command)
        self._tell_readers(max((tenant.model_at for tenant in self._state.tenants.values()), default=0), replicas)

    def _on_command(self, _: c.Entry, command: c.Command) -> None:
        state, replicas = self._state, self._replicas
        if isinstance(command, c.ChangeModel) and state.has_new_model(command.tenant):
            shards = list(filter(replicas.__contains__, state.tenants[command.tenant].shards))
            self._tell_readers(state.position, shards)
            for slice_ in filter(None, (replicas[shard].find(command.tenant) for shard in shards)):
                with suppress(Unavailable):  # the replica has closed
                    slice_.change_model()
                    self._slices[slice_] = None
            self._stirred.notify()

    def _tell_readers(self, position: int, shards: Iterable[int]) -> None:
        """A serving process that has not come this far must not score the new vectors against its query."""
        for shard in shards:
            self._board.set_flipped(shard, max(position, self._board.flipped(shard)))

    async def run(self) -> NoReturn:
        """Slices take turns."""
        while True:
            self._slices = {slice_: None for slice_ in self._slices if slice_.is_renewing}
            if not (due := [slice_ for slice_ in self._slices if self._replicas[slice_.shard].open]):
                await self._stirred.wait(LOADING_S if self._slices else 60)
            for slice_ in due:
                await attempt(slice_.renew_some())
                await asyncio.sleep(0)
