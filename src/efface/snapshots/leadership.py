"""Keeps an open archive in step with the control log, until it fails or is closed.

Each shard has one task that changes it at a time, so a purge never meets a half-written snapshot. Shards do not wait
for each other: one that is slow, stuck or damaged holds up only its own tenants.
"""

import asyncio
import logging
from collections.abc import Callable, Coroutine
from typing import Any, NoReturn, TypeVar

from msgspec.structs import replace

from efface.base.errors import Unavailable
from efface.base.net.rpc import Address
from efface.base.tasks import TaskGroup, attempt, now_s, together
from efface.bundle.stores.objects import ArchiveError, Full, TakenOver
from efface.cluster.control import commands as c
from efface.cluster.control.calls import Follow
from efface.cluster.control.follower import StateFollower
from efface.cluster.control.snapshots import LOSSES_KEPT, Reload
from efface.erasure.ledger import Ledger
from efface.proof.custody import PurgeTask
from efface.proof.receipt import Signer
from efface.snapshots import calls
from efface.snapshots.archive import Archive, Change
from efface.snapshots.dispatch import Dispatcher, Waiting
from efface.snapshots.election import Election
from efface.snapshots.erase.custody import ArchiveCustodian, AwaitsRepair
from efface.snapshots.inventory import Inventory
from efface.snapshots.restore.loading import Loader
from efface.snapshots.section import Section, Ticket
from efface.snapshots.shedding import Shedding
from efface.snapshots.sites import for_each
from efface.snapshots.take.taking import Taking, fail_snapshot

log = logging.getLogger(__name__)

A = TypeVar("A", bound=calls.Answer)
Retention = tuple[list[int], str | None, int]

IDLE_S = 0.5
TICK_S = 0.05
RETRY_S = 1.0
SWEEP_S = 30.0  # at least, from one sweep to the next
STUCK_S = 8.0  # of purges that fail, before it is a trouble whatever the cause
YIELD_S = 300.0  # at most, from one step of a snapshot to the next, while an old head is purged
UNFINISHED_S = 30.0  # from a snapshot's last step until it fails for want of the bundle
SCRUB_REST_S = 20.0  # at least, between two steps of one shard
SCRUB_BYTES_S = 256 << 10  # of each shard, so 22 GB a day


class Leadership:
    def __init__(
        self,
        follower: StateFollower,
        ledger: Ledger,
        signer: Signer,
        archive: Archive,
        election: Election,
        shedding: Shedding,
    ) -> None:
        self._follower, self._env, self._state, self._snapshots = (
            follower,
            follower.env,
            follower.state,
            follower.state.snapshots,
        )
        self.archive, self._dispatcher = archive, Dispatcher(follower, archive, self._report_losses)
        self._custodian, self._election = ArchiveCustodian(follower, ledger, signer, self._dispatcher), election
        self._tending: dict[int, asyncio.Task[None]] = {}
        self._thinned: dict[int, Retention] = {}  # what each shard was last thinned for
        self._scrubs = dict.fromkeys(range(len(self._state.shards)), (now_s() + SCRUB_REST_S, calls.Cursor()))
        self._taking: Taking | None = None
        self._troubles: dict[tuple[int, str], str] = {}  # by shard and kind of work
        self._failing_s: dict[int, float] = {}  # since when each shard's purges fail
        self._load_trouble = ""
        self._shedding = shedding

    @property
    def trouble(self) -> str:
        return self._load_trouble or (self._troubles[min(self._troubles)] if self._troubles else "")

    @property
    def is_stuck(self) -> bool:
        """Whether another leader should try. It would begin a snapshot or a rebuild anew, so not during one."""
        is_busy = self._snapshots.taking or self._snapshots.rebuilding
        return not is_busy and any(now_s() > since_s + STUCK_S for since_s in self._failing_s.values())

    async def run(self) -> None:
        await together(self._tend_shards(), self._keep_head(), self._sweep(), self._load(), self._reload())

    async def _pause(self, position: int, is_busy: object) -> None:
        await asyncio.sleep(TICK_S)
        if not is_busy and position == self._state.position:
            await self._follower.changed.wait(IDLE_S)

    # Each shard's part

    async def _tend_shards(self) -> NoReturn:
        async with TaskGroup() as group:
            while True:
                position, taking, wanted = self._state.position, self._follow_taking(), self._retention()
                self._tending = {shard: task for shard, task in self._tending.items() if not task.done()}
                idle = [shard for shard in range(len(self._state.shards)) if shard not in self._tending]
                # A step of a snapshot is long, so none begins before its shard's erasures have been looked for.
                purge_tasks = self._custodian.purge_tasks(
                    idle, is_urgent=bool(taking and any(map(taking.has_step, idle)))
                )
                for shard in idle:
                    has_step = taking.has_step(shard) if taking else self._is_scrub_due(shard)
                    is_owed = shard in purge_tasks or self._custodian.has_relapsed(shard)
                    if is_owed or self._thinned.get(shard) != wanted or has_step:
                        self._tending[shard] = group.start(self._tend(shard, purge_tasks.get(shard)))
                await self._pause(position, self._tending)
        raise AssertionError("unreachable")

    def _follow_taking(self) -> Taking | None:
        snapshot = None if self._snapshots.restoring else self._snapshots.taking
        if snapshot != (self._taking and self._taking.snapshot):
            self._taking = Taking(self._follower, self._dispatcher, snapshot) if snapshot else None
            self._troubles = {where: trouble for where, trouble in self._troubles.items() if where[1] != "save"}
        return self._taking

    def _retention(self) -> Retention:
        """A snapshot that ends may have made an earlier view useless, and one that came and went may have left one."""
        return self._snapshots.kept, self._snapshots.taking, self._snapshots.taken

    async def _tend(self, shard: int, purge_task: PurgeTask | None) -> None:
        async with self.archive.turns[shard]:
            went_well = [await self._try(shard, "thin", self._thin(shard))]
            if purge_task:
                went_well.append(await self._try(shard, "purge", self._custodian.settle(purge_task)))
            if self._custodian.has_relapsed(shard):
                went_well.append(await self._try(shard, "relapse", self._custodian.purge_again(shard)))
            else:
                self._troubles.pop((shard, "relapse"), None)
            if taking := self._follow_taking():
                # A step may be long, so the erased keys go first, short of letting the snapshot fail.
                if not (all(went_well) and self._custodian.has_relapsed(shard) and taking.idle_s < YIELD_S):
                    went_well.append(await self._try(shard, "save", taking.step(shard)))
                    if taking is not self._follow_taking():  # it has ended meanwhile, so no later step would succeed
                        self._troubles.pop((shard, "save"), None)
            elif not purge_task and self._is_scrub_due(shard):
                went_well.append(await self._try(shard, "scrub", self._scrub(shard)))
        if not all(went_well):
            await asyncio.sleep(RETRY_S)

    async def _try(self, shard: int, kind: str, work: Coroutine[Any, Any, None]) -> bool:
        began_s = now_s()
        try:
            await work
        except TakenOver:
            self.archive.has_litter = True
            return False
        except Unavailable as failure:
            self.archive.has_litter, is_stuck = True, False
            if isinstance(failure, Full):
                self._shedding.is_due = True
            if kind == "purge" and not isinstance(failure, Waiting):
                is_stuck = now_s() > self._failing_s.setdefault(shard, began_s) + STUCK_S
            elif kind == "purge":
                self._failing_s.pop(shard, None)
            if is_stuck or isinstance(failure, ArchiveError | AwaitsRepair):
                self._troubles[shard, kind] = str(failure)
            return False
        self._troubles.pop((shard, kind), None)
        if kind == "purge":
            self._failing_s.pop(shard, None)
        return True

    async def _thin(self, shard: int) -> None:
        catalog, kept, wanted = self.archive.catalog, self._snapshots.kept, self._retention()
        if self._thinned.get(shard) != wanted and shard in catalog.manifests:
            catalog.ready = [number for number in catalog.ready if number in kept]
            if kept:
                thinned = await self._send_to_any(shard, calls.ThinSlices, kept, self._snapshots.outdated_through)
                await self.archive.apply(shard, thinned.change)
            else:  # reads nothing, so that deleting every snapshot gets past any damage
                await self.archive.apply(shard, Change(None, [], []))
                self.archive.has_litter = True
        self._thinned[shard] = wanted

    def _is_scrub_due(self, shard: int) -> bool:
        is_due = now_s() >= self._scrubs[shard][0] and not self._snapshots.restoring
        return is_due and (shard in self.archive.catalog.manifests or (shard, "scrub") in self._troubles)

    async def _scrub(self, shard: int) -> None:
        scrubbed = await self._send_to_any(shard, calls.ScrubSlices, self._scrubs[shard][1])
        await self.archive.apply(shard, scrubbed.change)
        rest_s = max(SCRUB_REST_S, scrubbed.bytes_read / SCRUB_BYTES_S)
        self._scrubs[shard] = now_s() + rest_s, scrubbed.next or calls.Cursor()

    async def _send_to_any(self, shard: int, kind: Callable[..., calls.SnapshotTask[A]], *fields: Any) -> A:
        """For a task that needs no replica."""
        nodes = self._state.shards[shard].trusted or (self._env.node,)
        answer = await attempt(self._dispatcher.send(shard, nodes[shard % len(nodes)], kind, *fields))
        return answer or await self._dispatcher.send(shard, self._env.node, kind, *fields)

    async def _report_losses(self, shard: int, losses: list[c.Loss]) -> None:
        """A snapshot that has yet to save a slice will do without what is damaged there."""
        await self.archive.require_current()
        snapshots, taking, news = self._snapshots, self._follow_taking(), []
        unsaved = snapshots.by_id[snapshots.taking].number if snapshots.taking else snapshots.taken + 1
        for loss in losses:
            last = unsaved if taking and taking.has_saved(shard, loss.tenant) else unsaved - 1
            if snapshots.is_news(known := replace(loss, last=min(loss.last, last))):
                log.error("%s is damaged or missing, and a new snapshot will do without it", loss.name)
                news.append(known)
        self.archive.has_litter = True
        for at in range(0, len(news), LOSSES_KEPT):
            await self._follower.propose(c.SnapshotsDamaged(news[at : at + LOSSES_KEPT]))

    # What concerns all shards

    async def _keep_head(self) -> NoReturn:
        while True:
            position = self._state.position
            self.archive.require_sound()
            try:
                await self._drop_earlier_copy_of_log()
                await self._end_snapshot()
            except ArchiveError:
                raise
            except Unavailable:  # of the log, which is no reason to drop what the shards are doing
                await asyncio.sleep(RETRY_S)
            await self._pause(position, self._taking)

    async def _drop_earlier_copy_of_log(self) -> None:
        """Formats 1 and 2 listed it in the head. It goes once the tail holds the same entries."""
        if parts := self.archive.catalog.log:
            ask = Follow(parts[-1].last - 1, 0)
            ours = await self._env.net.call(Address(self._env.node, "log"), ask, 10.0)
            if ours and c.link_of(ours[0]) == parts[-1].link:
                await self._follower.bundled(self._state.position)
                self.archive.catalog.log = []
                await self.archive.commit()
                self.archive.has_litter = True

    async def _end_snapshot(self) -> None:
        if (taking := self._follow_taking()) and taking.done:
            try:
                await self._make_restorable(taking)
            except Unavailable as failure:
                if isinstance(failure, TakenOver) or taking.idle_s < UNFINISHED_S:
                    raise
                await fail_snapshot(self._follower, taking.snapshot, str(failure))
                return
            await self._follower.propose(self.archive.committed(), c.EndSnapshot(taking.snapshot, ""))
        elif taking and taking.failure:
            await fail_snapshot(self._follower, taking.snapshot, taking.failure)

    async def _make_restorable(self, taking: Taking) -> None:
        """Looks for all of the snapshot as a restore would, in the places as this node and most others have them."""
        archive, catalog = self.archive, self.archive.catalog
        inventory = await Inventory.take(archive.site, catalog.archive)

        async def check(shard: int) -> None:
            async with archive.turns[shard]:
                ticket = Ticket(catalog.archive, shard, catalog.manifests.get(shard), archive.next_turn())
                if losses := await inventory.missing(await Section.read(archive.site, ticket)):
                    await archive.beat(self._snapshots.marker)  # nothing was missed on an empty mount point
                    await self._report_losses(shard, losses)

        await for_each(list(catalog.manifests), check)
        await self._follower.bundled(self._state.position)  # a restore looks the snapshot up in the log
        catalog.ready = sorted({*catalog.ready, taking.number})
        await archive.commit()
        await self._election.require_agreement(await archive.beat(self._snapshots.marker))

    def _is_emptied(self) -> bool:
        """Until a shard has been thinned, a step of a deleted snapshot may still be under way there."""
        wanted, shards = self._retention(), range(len(self._state.shards))
        is_thinned = all(self._thinned.get(shard) == wanted for shard in shards)
        return is_thinned and not (
            self._snapshots.kept or self._snapshots.write_backup_bases or self.archive.catalog.manifests
        )

    async def _sweep(self) -> NoReturn:
        shards, swept_s = range(len(self._state.shards)), float("-inf")
        while True:
            position, taken = self._state.position, self._snapshots.taken
            if self._is_emptied():
                if not await self._try(-1, "sweep", self._custodian.close(position, taken)):
                    await asyncio.sleep(RETRY_S)
            elif self.archive.has_litter and now_s() >= swept_s + SWEEP_S:
                self.archive.has_litter = False
                is_swept = await self._try(-1, "sweep", self.archive.sweep(shards))
                swept_s = now_s() if is_swept else now_s() + RETRY_S - SWEEP_S
            await self._pause(position, False)

    # Reading it back

    async def _load(self) -> NoReturn:
        snapshots = self._snapshots
        while True:
            await self._follower.wait_until(lambda: snapshots.restoring or snapshots.rebuilding)
            operation, restoring = snapshots.rebuilding, snapshots.restoring
            number = snapshots.by_id[snapshots.rebuilds[operation].snapshot if operation else restoring].number
            loader = Loader(self._follower, self._dispatcher, number)
            async with TaskGroup() as group:
                loading = group.start(self._load_to_the_end(loader, operation))
                while (snapshots.rebuilding, snapshots.restoring) == (operation, restoring):
                    await self._follower.changed.wait(IDLE_S)
                loading.cancel()
            self._load_trouble = ""

    async def _reload(self) -> NoReturn:
        snapshots, loads = self._snapshots, dict[tuple[int, int], asyncio.Task[None]]()  # by shard and position
        async with TaskGroup() as group:
            while True:
                due = {(shard, one.position): one for shard, one in snapshots.reloads.items() if not one.unemptied}
                for key in [key for key in loads if key not in due]:
                    loads.pop(key).cancel()
                for key, reload in due.items():
                    if key not in loads:
                        loads[key] = group.start(self._reload_shard(key[0], reload))
                await self._follower.changed.wait(60)
        raise AssertionError("unreachable")

    async def _reload_shard(self, shard: int, reload: Reload) -> None:
        loader = Loader(self._follower, self._dispatcher, self._snapshots.by_id[reload.snapshot].number)
        try:
            while not await self._try(shard, "refill", loader.reload(shard, reload)):
                await asyncio.sleep(RETRY_S)
        finally:
            self._troubles.pop((shard, "refill"), None)

    async def _zero_again(self, shard: int) -> None:
        """A restore may be given an old copy of plain files, with text in it whose erasure is complete."""
        cursor: calls.Cursor | None = calls.Cursor()
        while cursor:
            async with self.archive.turns[shard]:
                scrubbed = await self._send_to_any(shard, calls.ScrubSlices, cursor, True)
                await self.archive.apply(shard, scrubbed.change)
            cursor = scrubbed.next

    async def _load_to_the_end(self, loader: Loader, operation: str | None) -> NoReturn:
        while True:
            try:
                if not operation:
                    await for_each(list(self.archive.catalog.manifests), self._zero_again)
                await (loader.rebuild(operation) if operation else loader.restore())
            except ArchiveError as failure:
                await asyncio.sleep(2 * RETRY_S)  # if another node has taken the archive over, this is cancelled
                if operation:
                    await attempt(self._follower.propose(c.EndRebuild(operation, str(failure))))
                else:
                    self._load_trouble = str(failure)
            except Unavailable:
                await asyncio.sleep(RETRY_S)
