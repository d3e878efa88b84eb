"""Counts what each erasure reaches in a store process's replicas, before rebuilds replace it.

A record counts in the shard that owned it when the erasure was logged, wherever it or its stub has been copied.
"""

import asyncio
from collections import deque
from copy import copy
from typing import NamedTuple, NoReturn

from efface.base.digests import unpack
from efface.base.items import Kind
from efface.base.tasks import Signal, paced
from efface.cluster.control import commands as c
from efface.cluster.control.debts import debt_of
from efface.cluster.control.model import Move, Tenant
from efface.engine.slice import Slice
from efface.erasure.driver import Removed
from efface.proof.custody import Debt
from efface.shard.replica import Replica
from efface.shard.store import Store


class _Due(NamedTuple):
    slice: Slice
    target: bytes
    debt: Debt
    ranges: Tenant  # as it was then


class Census:
    def __init__(self, store: Store) -> None:
        self._store, self._state = store, store.state
        self._uncounted: deque[_Due] = deque()
        self._stirred = Signal()
        self._counted: dict[int, dict[bytes, tuple[int, list[int]]]] = {number: {} for number in store.replicas}
        self._last_moves: dict[bytes, Move] = {}  # the state forgets that of a tenant who is erased
        self._before_arrivals: dict[tuple[int, bytes], Tenant] = {}  # by shard and tenant
        for key in self._state.spreading:
            self._note_move(key)
        store.mirror.on_command.append(self._on_command)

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
                slice_ = replica.find(key)
                # An erasure that found no slice here must not count the stubs that have moved in since.
                ranges = self._before_arrivals.get((debt.shard, key), self._state.tenants[key])
                for target in some:
                    if target in counted:
                        counts = counted[target][1]
                    else:
                        counts = self._count(_Due(slice_, target, debt, ranges)) if slice_ else []
                    if any(counts):
                        removed[target] = counts
        for target in [t for t, (position, _) in counted.items() if position <= debt.position and t not in removed]:
            del counted[target]
        return removed

    def _on_command(self, entry: c.Entry, command: c.Command) -> None:
        if isinstance(command, c.Erase):
            ranges = copy(self._state.tenants[command.tenant])
            for replica in filter(None, map(self._store.replicas.get, ranges.shards)):
                if slice_ := replica.find(command.tenant, departed=True):
                    debt = debt_of(self._state, replica.number, entry.position, {command.tenant: command.digests})
                    self._uncounted += (_Due(slice_, target, debt, ranges) for target in unpack(command.digests))
                    self._stirred.notify()
        elif isinstance(command, c.BeginMove):
            self._note_move(command.tenant)
        elif isinstance(command, c.FlipMove):  # the source is about to give the records up
            for due in self._uncounted:
                if (due.slice.shard, due.slice.tenant) == (command.move.source, command.tenant):
                    self._keep_count(due)

    def _note_move(self, key: bytes) -> None:
        tenant = self._state.tenants[key]
        if move := tenant.move:
            self._last_moves[key] = move
            if move.target in self._counted and self._store.env.node in self._state.shards[move.target].holders:
                self._before_arrivals.setdefault((move.target, key), copy(tenant))

    def _count_some(self) -> None:
        for _ in range(min(8, len(self._uncounted))):
            self._keep_count(self._uncounted.popleft())

    def _keep_count(self, due: _Due) -> None:
        if due.target not in (counted := self._counted[due.slice.shard]):
            counted[due.target] = due.debt.position, self._count(due)

    def _count(self, due: _Due) -> list[int]:
        """In the order of REMOVED."""
        slice_, target, debt, ranges = due
        catalog = slice_.catalog
        if target == slice_.context.env.digests.of(slice_.tenant, "everything"):
            move = self._last_moves.get(slice_.tenant)
            moved = filter(None, map(catalog.readable, catalog.records_in(move) if move else ()))
            guests = [head.chunks for head in moved if ranges.shard_of(head.key) != slice_.shard]
            own = catalog.records - len(guests), catalog.chunks - sum(guests)
            return [*own, sum(slice_.phrases.counts.values()), len(catalog.waiting), catalog.artifacts, 0, 0]
        taken = unpack(debt.taken_by(target))
        heads = list({head.key: head for digest in taken for head in catalog.covered_by(digest)}.values())
        records = [head for head in heads if head.kind is Kind.RECORD and ranges.shard_of(head.key) == slice_.shard]
        lost = [slice_.lost_with.get(head.key, (0, 0)) for head in records]
        reached = catalog.ancestry.reached([head.number for head in heads]) if heads else ()
        built = [key for key in reached if catalog.heads[key].version]
        return [
            len(records),
            sum(head.chunks for head in records),
            sum(phrases for phrases, _ in lost),
            sum(jobs for _, jobs in lost),
            len(built),
            sum(key in catalog.recipes for key in built),
            0,
        ]
