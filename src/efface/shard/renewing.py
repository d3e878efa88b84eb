"""Carries a change of a tenant's model or language through every replica of a store process.

The old vectors leave searches at once, and their jobs are queued in steps. engine/renewal.py says what becomes of each
item. A slice is not searched until all its words are in the new language. No step is stored, since a load does
the same.
"""

import asyncio
from collections.abc import Callable, Iterable, Mapping
from contextlib import suppress
from typing import NoReturn

from efface.base.errors import Unavailable
from efface.base.tasks import Signal, attempt
from efface.cluster.control import commands as c
from efface.cluster.control.follower import StateFollower
from efface.engine import renewing
from efface.engine.slice import Slice
from efface.shard.replica import Replica

LOADING_S = 0.5


class Renewing:
    def __init__(self, follower: StateFollower, replicas: Mapping[int, Replica]) -> None:
        self._state, self._counters, self._replicas = follower.state, follower.env.counters, replicas
        self._slices: dict[Slice, None] = {}
        self._stirred = Signal()
        self._rewording: dict[int, list[int]] = {shard: [] for shard in replicas}  # positions of changes, by shard
        follower.on_command.append(self._on_command)
        changes = (max(one.model_at, one.next_model_at, one.language_at) for one in self._state.tenants.values())
        self._tell_readers(max(changes, default=0), replicas)

    def _on_command(self, _: c.Entry, command: c.Command) -> None:
        state = self._state
        if isinstance(command, c.ChangeModel) and state.has_new_model(command.tenant):
            self._begin(command.tenant, renewing.change_model)
        elif isinstance(command, c.ChangeLanguage) and state.tenants[command.tenant].language_at == state.position:
            self._begin(command.tenant, renewing.change_language)
        elif isinstance(command, c.NextModelChange) and state.tenants[command.tenant].next_model_at == state.position:
            self._begin(command.tenant, renewing.follow_next_model)

    def _begin(self, tenant: bytes, change: Callable[[Slice], None]) -> None:
        shards = list(filter(self._replicas.__contains__, self._state.tenants[tenant].shards))
        self._tell_readers(self._state.position, shards)
        for slice_ in filter(None, (self._replicas[shard].find(tenant) for shard in shards)):
            with suppress(Unavailable):  # the replica has closed
                change(slice_)
                self._slices[slice_] = None
        self._take_stock()
        self._stirred.notify()

    def _take_stock(self) -> None:
        self._slices = {
            slice_: None for slice_ in self._slices if slice_.is_open and (slice_.renewal or slice_.filling)
        }
        before, self._rewording = self._rewording, {}
        for one in self._slices:
            if one.renewal and one.renewal.has_old_words:
                self._rewording.setdefault(one.shard, []).append(self._state.tenants[one.tenant].language_at)
        for shard in before | self._rewording:
            positions = self._rewording.get(shard) or [0]
            self._counters.set_rewording(shard, min(positions), max(positions))

    def _tell_readers(self, position: int, shards: Iterable[int]) -> None:
        """A serving process that has not come this far must not score the new vectors against its query."""
        for shard in shards:
            self._counters.set_flipped(shard, max(position, self._counters.flipped(shard)))

    async def run(self) -> NoReturn:
        """Slices take turns."""
        while True:
            self._take_stock()
            if not (due := [slice_ for slice_ in self._slices if self._replicas[slice_.shard].open]):
                await self._stirred.wait(LOADING_S if self._slices else 60)
            for slice_ in due:
                await attempt(renewing.renew_some(slice_))
                await asyncio.sleep(0)
