"""Counts what each erasure reaches in a store process's replicas, before rebuilds replace it.

A record counts in the shard that owned it when the erasure was logged, wherever it or its stub has been copied. The
ledger remembers who that was, so a store that has restarted since counts the same records.
"""

import asyncio
from collections import deque
from itertools import compress
from typing import NamedTuple, NoReturn

import numpy as np

from efface.base.digests import DIGEST_BYTES, unpack
from efface.base.tasks import Signal, paced
from efface.cluster.control import commands as c
from efface.cluster.control import ranges
from efface.cluster.control.debts import debt_of
from efface.cluster.control.model import SLOTS, Move
from efface.engine.heads import keys_in
from efface.engine.slice import Reach, Slice
from efface.erasure.driver import Removed
from efface.proof.custody import Debt
from efface.shard.replica import Replica
from efface.shard.store import Store

AT_ONCE_ITEMS = 4096  # A person with more is counted later, since searches wait for the entry.


class _Due(NamedTuple):
    slice: Slice
    target: bytes
    debt: Debt
    owned: ranges.Edges  # by the slice's shard, at the erasure's entry


class Census:
    def __init__(self, store: Store) -> None:
        self._store, self._state = store, store.state
        self._uncounted: deque[_Due] = deque()
        self._stirred = Signal()
        self._counted: dict[int, dict[bytes, tuple[int, list[int]]]] = {number: {} for number in store.replicas}
        store.mirror.on_command.append(self._on_command)
        for replica in store.replicas.values():
            replica.on_departed = self._count_departed

    async def run(self) -> NoReturn:
        while True:
            if not self._uncounted:
                await self._stirred.wait(60)
            self._count_some()
            await asyncio.sleep(0)

    async def reached(self, replica: Replica, debt: Debt) -> Removed:
        """What was counted is kept until a later debt shows that it has been signed for."""
        while self._uncounted and self._uncounted[0].debt.position <= debt.position:
            self._count_some()
            await asyncio.sleep(0)
        counted, removed = self._counted[debt.shard], Removed()
        for key, targets in debt.erasures.items():
            async for some in paced(unpack(targets), 256):
                slice_ = replica.find(key, departed=True)
                for target in some:
                    if target in counted:
                        counts = counted[target][1]
                    else:
                        owned = debt.owned.get(target, ranges.ALL)
                        counts = self._count(_Due(slice_, target, debt, owned)) if slice_ else []
                    if any(counts):
                        removed[target] = counts
        for target in [t for t, (position, _) in counted.items() if position <= debt.position and t not in removed]:
            del counted[target]
        return removed

    def _on_command(self, entry: c.Entry, command: c.Command) -> None:
        if isinstance(command, c.Erase):
            tenant = self._state.tenants[command.tenant]
            for replica in filter(None, map(self._store.replicas.get, tenant.shards)):
                if (slice_ := replica.find(command.tenant, departed=True)) and slice_ is not replica.loading:
                    debt = debt_of(self._state, replica.number, entry.position, {command.tenant: command.digests})
                    owned = ranges.edges_of(replica.number, tenant.starts, tenant.owners)
                    dues = [_Due(slice_, target, debt, owned) for target in unpack(command.digests)]
                    reach = self._store.just_reached.get(replica.number) if len(dues) == 1 else None
                    if reach and len(reach.rows) + len(reach.artifacts) <= AT_ONCE_ITEMS:
                        self._keep_count(dues[0], reach)
                    else:
                        self._uncounted += dues
                        self._stirred.notify()
        elif isinstance(command, c.FlipMove):  # the source is about to give the records up
            for due in self._uncounted:
                if (due.slice.shard, due.slice.tenant) == (command.move.source, command.tenant):
                    self._keep_count(due)

    def _count_departed(self, slice_: Slice, earlier: list[bytes]) -> None:
        """Of one that a start has found. Now, since the sweep may destroy it before a purge is asked for."""
        tenant, env = self._state.tenants[slice_.tenant], slice_.context.env
        debt, owned = Debt(slice_.shard, tenant.erased_at), ranges.edges_of(slice_.shard, tenant.starts, tenant.owners)
        for target in env.digests.of(slice_.tenant, "everything"), *earlier:
            self._keep_count(_Due(slice_, target, debt, owned))

    def _count_some(self) -> None:
        for _ in range(min(8, len(self._uncounted))):
            self._keep_count(self._uncounted.popleft())

    def _keep_count(self, due: _Due, reach: Reach | None = None) -> None:
        if due.target not in (counted := self._counted[due.slice.shard]):
            counted[due.target] = due.debt.position, self._count(due, reach)

    def _count(self, due: _Due, reach: Reach | None = None) -> list[int]:
        """In the order of REMOVED."""
        slice_, target, debt, owned = due
        catalog = slice_.catalog
        env = slice_.context.env
        if self._state.tenants[slice_.tenant].gone and target == env.digests.of(slice_.tenant, "everything"):
            others = zip((0, *owned[1::2]), (*owned[::2], SLOTS), strict=True)
            keys = [key for first, end in others for key in catalog.records_in(Move(first, end, 0, 0))]
            guests = [head.chunks for head in filter(None, map(catalog.readable, keys))]
            own = catalog.records - len(guests), catalog.chunks - sum(guests)
            return [*own, sum(slice_.phrases.counts.values()), len(catalog.waiting), catalog.artifacts, 0, 0]
        table, (rows, reached) = catalog.heads, reach or slice_.reach(debt.taken_by(target))
        versions = table.column("version", table.find(keys_in(b"".join(reached)))).tolist() if reached else ()
        built = list(compress(reached, versions))
        # A remote record in one of the shard's own ranges is what a later move has left of a record.
        if owned != ranges.ALL:
            slots = table.column("key", rows).view(">u2")[:: DIGEST_BYTES // 2]
            rows = rows[np.searchsorted(owned, slots, "right") % 2 == 1]
        lost = list(filter(None, map(slice_.lost_with.get, table.keys_at(rows)))) if slice_.lost_with else []
        return [
            len(rows),
            sum(table.column("chunks", rows).tolist()),
            sum(phrases for phrases, _ in lost),
            sum(jobs for _, jobs in lost),
            len(built),
            sum(map(catalog.recipes.__contains__, built)),
            0,
        ]
