"""Keeps an open archive in step with the control log, until it fails or is closed.

Each shard has one task that changes it at a time, so a purge never meets a half-written snapshot. Shards do not wait
for each other: one that is slow, stuck or damaged holds up only its own tenants.
"""

import asyncio
from collections.abc import Coroutine
from typing import Any, NoReturn

from efface.base.errors import Unavailable
from efface.base.net.rpc import Address
from efface.base.tasks import attempt, now_s, together
from efface.bundle.stores.objects import ArchiveError, TakenOver
from efface.cluster.control import commands as c
from efface.cluster.control.calls import Follow
from efface.cluster.control.follower import StateFollower
from efface.erasure.ledger import Ledger
from efface.proof.custody import Debt
from efface.proof.receipt import Signer
from efface.snapshots import calls
from efface.snapshots.archive import Archive, Change
from efface.snapshots.custody import ArchiveCustodian
from efface.snapshots.dispatch import Dispatcher
from efface.snapshots.loading import Loader
from efface.snapshots.taking import Taking, fail_snapshot

IDLE_S = 0.5
TICK_S = 0.05
RETRY_S = 1.0
SWEEP_S = 30.0  # at least, from one sweep to the next


class Leadership:
    def __init__(self, mirror: StateFollower, ledger: Ledger, signer: Signer, archive: Archive) -> None:
        self._mirror, self._env, self._state, self._snapshots = mirror, mirror.env, mirror.state, mirror.state.snapshots
        self._archive, self._dispatcher = archive, Dispatcher(mirror, archive)
        self._custodian = ArchiveCustodian(mirror, ledger, signer, self._dispatcher)
        self._tending: dict[int, asyncio.Task[None]] = {}
        self._thinned: dict[int, tuple[list[int], str | None]] = {}  # what each shard was last thinned for
        self._taking: Taking | None = None
        self._litter = True  # an errand may have left objects that nothing refers to
        self._troubles: dict[tuple[int, str], str] = {}  # by shard and kind of work
        self._load_trouble = ""
        self.is_working = False  # it has been through its duties once

    @property
    def trouble(self) -> str:
        return self._load_trouble or (self._troubles[min(self._troubles)] if self._troubles else "")

    async def run(self) -> None:
        await together(self._tend_shards(), self._keep_head(), self._sweep(), self._load())

    async def _pause(self, position: int, is_busy: object) -> None:
        await asyncio.sleep(TICK_S)
        if not is_busy and position == self._state.position:
            await self._mirror.changed.wait(IDLE_S)

    # Each shard's part

    async def _tend_shards(self) -> NoReturn:
        async with asyncio.TaskGroup() as group:
            while True:
                position, taking, wanted = self._state.position, self._follow_taking(), self._retention()
                self._tending = {shard: task for shard, task in self._tending.items() if not task.done()}
                idle = [shard for shard in range(len(self._state.shards)) if shard not in self._tending]
                debts = self._custodian.debts(idle)
                for shard in idle:
                    if shard in debts or self._thinned.get(shard) != wanted or (taking and taking.has_step(shard)):
                        self._tending[shard] = group.create_task(self._tend(shard, debts.get(shard)))
                await self._pause(position, self._tending)
        raise AssertionError("unreachable")

    def _follow_taking(self) -> Taking | None:
        snapshot = None if self._snapshots.restoring else self._snapshots.taking
        if snapshot != (self._taking and self._taking.snapshot):
            self._taking = Taking(self._mirror, self._dispatcher, snapshot) if snapshot else None
            self._troubles = {where: trouble for where, trouble in self._troubles.items() if where[1] != "save"}
        return self._taking

    def _retention(self) -> tuple[list[int], str | None]:
        """A snapshot that ends may have made an earlier view useless."""
        return self._snapshots.kept, self._snapshots.taking

    async def _tend(self, shard: int, debt: Debt | None) -> None:
        async with self._archive.turns[shard]:
            went_well = [await self._try(shard, "thin", self._thin(shard))]
            if debt:
                went_well.append(await self._try(shard, "purge", self._custodian.settle(debt)))
            if taking := self._follow_taking():
                went_well.append(await self._try(shard, "save", taking.step(shard)))
        if not all(went_well):
            await asyncio.sleep(RETRY_S)

    async def _try(self, shard: int, kind: str, work: Coroutine[Any, Any, None]) -> bool:
        try:
            await work
        except Unavailable as failure:
            self._litter = True
            if isinstance(failure, ArchiveError) and not isinstance(failure, TakenOver):
                self._troubles[shard, kind] = str(failure)
            return False
        self._troubles.pop((shard, kind), None)
        return True

    async def _thin(self, shard: int) -> None:
        catalog, kept, wanted = self._archive.catalog, self._snapshots.kept, self._retention()
        if self._thinned.get(shard) != wanted and shard in catalog.manifests:
            catalog.ready = [number for number in catalog.ready if number in kept]
            if kept:
                nodes = self._state.shards[shard].trusted or (self._env.node,)
                change = await attempt(self._dispatcher.send(shard, nodes[shard % len(nodes)], calls.ThinSlices, kept))
                change = change or await self._dispatcher.send(shard, self._env.node, calls.ThinSlices, kept)
                await self._archive.apply(shard, change)
            else:  # reads nothing, so that deleting every snapshot gets past any damage
                await self._archive.apply(shard, Change(None, [], []))
                self._litter = True
        self._thinned[shard] = wanted

    # What concerns all shards

    async def _keep_head(self) -> NoReturn:
        while True:
            position = self._state.position
            self._archive.require_sound()
            try:
                await self._drop_earlier_copy_of_log()
                await self._end_snapshot()
                self.is_working = True
            except ArchiveError:
                raise
            except Unavailable:  # of the log, which is no reason to drop what the shards are doing
                await asyncio.sleep(RETRY_S)
            await self._pause(position, self._taking)

    async def _drop_earlier_copy_of_log(self) -> None:
        """Formats 1 and 2 listed it in the head. It goes once the tail holds the same entries."""
        if parts := self._archive.catalog.log:
            ask = Follow(parts[-1].last - 1, 0)
            ours = await self._env.net.call(Address(self._env.node, "log"), ask, 10.0)
            if ours and c.link_of(ours[0]) == parts[-1].link:
                await self._mirror.bundled(self._state.position)
                self._archive.catalog.log = []
                await self._archive.commit()
                self._litter = True

    async def _end_snapshot(self) -> None:
        catalog = self._archive.catalog
        if (taking := self._follow_taking()) and taking.done:
            await self._mirror.bundled(self._state.position)  # a restore looks the snapshot up in the log
            catalog.ready = sorted({*catalog.ready, taking.number})
            await self._archive.commit()
            await self._mirror.propose(c.EndSnapshot(taking.snapshot, ""))
        elif taking and taking.failure:
            await fail_snapshot(self._mirror, taking.snapshot, taking.failure)

    async def _sweep(self) -> NoReturn:
        shards, swept_s = range(len(self._state.shards)), float("-inf")
        while True:
            position, taken = self._state.position, self._snapshots.taken
            if not self._snapshots.kept and not self._archive.catalog.manifests:
                if not await self._try(-1, "sweep", self._close(position, taken)):
                    await asyncio.sleep(RETRY_S)
            elif self._litter and now_s() >= swept_s + SWEEP_S:
                self._litter = False
                is_swept = await self._try(-1, "sweep", self._archive.sweep(shards))
                swept_s = now_s() if is_swept else now_s() + RETRY_S - SWEEP_S
            await self._pause(position, False)

    async def _close(self, position: int, taken: int) -> None:
        shards = range(len(self._state.shards))
        await together(*map(self._dispatcher.await_writers, shards))
        await self._archive.sweep(shards)
        if taken == self._snapshots.taken and not self._archive.catalog.manifests:
            await self._custodian.close(position, taken)

    # Reading it back

    async def _load(self) -> NoReturn:
        snapshots = self._snapshots
        while True:
            await self._mirror.wait_until(lambda: snapshots.restoring or snapshots.rebuilding)
            operation, restoring = snapshots.rebuilding, snapshots.restoring
            number = snapshots.by_id[snapshots.rebuilds[operation].snapshot if operation else restoring].number
            loader = Loader(self._mirror, self._dispatcher, number)
            async with asyncio.TaskGroup() as group:
                loading = group.create_task(self._load_to_the_end(loader, operation))
                while (snapshots.rebuilding, snapshots.restoring) == (operation, restoring):
                    await self._mirror.changed.wait(IDLE_S)
                loading.cancel()
            self._load_trouble = ""

    async def _load_to_the_end(self, loader: Loader, operation: str | None) -> NoReturn:
        while True:
            try:
                await (loader.rebuild(operation) if operation else loader.restore())
            except ArchiveError as failure:
                await asyncio.sleep(2 * RETRY_S)  # if another node has taken the archive over, this is cancelled
                if operation:
                    await attempt(self._mirror.propose(c.EndRebuild(operation, str(failure))))
                else:
                    self._load_trouble = str(failure)
            except Unavailable:
                await asyncio.sleep(RETRY_S)
