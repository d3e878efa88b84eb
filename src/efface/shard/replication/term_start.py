"""How a term begins, and how each member is brought into it.

The primary merges from the trusted members, since any of them may hold a write that it lacks, and takes no write until
they are reconciled. It passes each `Stage` once.
"""

import asyncio
import logging
from collections.abc import Awaitable, Callable
from functools import partial
from typing import NoReturn

from msgspec.structs import replace

from efface.base.errors import Unavailable
from efface.base.items import Item, Kind
from efface.base.tasks import TaskGroup, insist, paced, to_tick_s, together
from efface.cluster.control import commands as c
from efface.cluster.control.merge_partial import have_all_writes
from efface.cluster.control.model import merged_from
from efface.engine.purge import purge
from efface.engine.rollback import discarded_keys
from efface.engine.slice import STEP_ITEMS
from efface.shard.guarding import guard_all
from efface.shard.replication import late_merge, rollback
from efface.shard.replication.old_replicas import step_down_if_old
from efface.shard.replication.peer_stream import TICK_S, PeerStream
from efface.shard.replication.primary import Primary, Stage
from efface.shard.replication.reconfiguring import Reconfiguring
from efface.shard.spread.strays import retired, strays

log = logging.getLogger(__name__)

RECOMPARE_S = 300.0
GUARDING_S = 0.5  # writes wait no longer for a check of the guards, unless a loss may have brought records back

Step = Callable[[Primary], Awaitable[None]]


class TermStart:
    def __init__(self, primary: Primary, finish_writes: Step, replay_recovery_records: Step) -> None:
        """`finish_writes` completes those that earlier terms have left half made, before any other is taken.

        `replay_recovery_records` applies what the bundle knows of lost writes, before any replica is trusted again.
        """
        self._primary, self._finish_writes, self._replay_recovery_records = (
            primary,
            finish_writes,
            replay_recovery_records,
        )
        self._replica, self._members, self._commits = primary.replica, primary.members, primary.commits
        self._env, self._state = primary.env, primary.state

    async def lead(self, reconfiguring: Reconfiguring) -> None:
        """The whole term. Until cancelled, which the caller does once the primary is no longer current."""
        try:
            if not self._replica.shard.trusted:
                await self._declare_salvage()
            await together(self._keep_links(), self._pass_stages(), self._primary.run(), reconfiguring.run())
        finally:
            self._primary.end()

    async def _until(self, holds: Callable[[], object]) -> None:
        while not holds():
            await self._primary.progress.wait(1.0)

    async def _reached(self, stage: Stage) -> None:
        await self._until(lambda: self._primary.stage >= stage)

    def _enter(self, stage: Stage) -> None:
        self._primary.stage = stage
        self._primary.progress.notify()

    # The primary's own replica

    async def _declare_salvage(self) -> None:
        """Before any merge. A record may lack the subject by which it was erased, so the doors must now ask the log."""
        replica = self._replica
        log.warning("shard %d has no replica that is known to be whole, so all are merged", replica.number)
        await insist(lambda: replica.follower.propose(c.Salvage(replica.number)))

    async def _pass_stages(self) -> None:
        primary, replica, is_trusted = self._primary, self._replica, bool(self._replica.shard.trusted)
        has_unchecked_files = is_trusted and not replica.is_caught_up
        tail = rollback.unconfirmed_tail(replica)
        if not (is_trusted and replica.shows_all):
            self._commits.backed_up = -1
        if not is_trusted and not await self._merge_all():
            return
        self._enter(Stage.WHOLE)
        await self._until(lambda: replica.is_compared)
        check_files = partial(step_down_if_old, replica, [self._env.node], primary.recovery_records.recovery_segments)
        if has_unchecked_files and await insist(check_files):
            return
        self._enter(Stage.CHECKED)
        # A two-node cluster has no spare, so do not wait for a silent peer. This replica is never dropped, and the
        # peer merges its writes on becoming primary.
        await self._until_trusted_have_all(but_silent=self._state.size == 2)
        await replica.sync({}, (primary.term, self._commits.synced))
        await insist(partial(primary.show, 0))
        replica.note_caught_up()
        await self._until(lambda: primary.is_caught_up)
        if is_trusted:
            await insist(partial(rollback.end_earlier_terms, primary, None if has_unchecked_files else tail))
        await insist(self._kill_orphans)
        await insist(partial(self._finish_writes, primary))
        async with TaskGroup() as group:
            guarding = group.start(insist(partial(guard_all, primary)))
            await asyncio.wait([guarding], timeout=GUARDING_S if is_trusted else None)
            self._enter(Stage.TIDY)

    async def _merge_all(self) -> bool:
        """If no replica is trusted, each may have lost something else. False if the primary has stepped down."""
        primary, replica, links, commits = self._primary, self._replica, self._members.links, self._commits
        # It may be trusted before they are saved.
        replica.is_caught_up &= not primary.recovery_records.write_backups.are_needed
        await insist(self._roll_back)
        await self._until(lambda: all(node in links and links[node].merged for node in self._to_merge()))
        while await insist(self._merge_again):
            pass
        if nodes := [node for node in (self._env.node, *self._to_merge()) if replica.shard.holder(node).discarded]:
            await insist(partial(self._merge_discarded, nodes))
            while await insist(self._merge_again):
                pass
        if self._env.node in nodes:
            await insist(self._purge_dropped)
        await insist(self._retire_strays)
        await insist(partial(self._replay_recovery_records, primary))
        await self._until(lambda: commits.synced >= commits.ticket)
        if await insist(partial(step_down_if_old, replica, [self._env.node, *self._to_merge()])):
            return False
        await insist(partial(primary.show, 0))  # the shard may have acknowledged what this replica still held back
        return True

    def _to_merge(self) -> list[str]:
        nodes = merged_from(self._replica.shard, self._state.min_disks)
        return list(filter(self._state.usable, self._members.others(nodes)))

    async def _merge_again(self) -> bool:
        """Whether that brought anything: an artifact may have died here of a source that another member has mended."""
        ticket = self._commits.ticket
        for node in self._to_merge():
            await self._link(node).merge(partial(self._adopt, node))
        return self._commits.ticket > ticket

    def _link(self, node: str) -> PeerStream:
        if node not in self._members.links:
            raise Unavailable(f"{node} has left shard {self._replica.number}")
        return self._members.links[node]

    def _adopt(self, node: str, tenant: bytes, items: list[Item]) -> None:
        holder = self._replica.shard.holder(node)
        self._primary.adopt(tenant, [item for item in items if not holder.has_discarded(item.head.seqno)])

    async def _roll_back(self) -> None:
        """A discarded item that has replaced none here must not outrank another member's version."""
        await self._replica.roll_back()
        holder = self._replica.shard.holder(self._env.node)
        for slice_ in self._replica.slices() if holder.discarded else ():
            if keys := discarded_keys(slice_, min(holder.discarded).after, holder.has_discarded):
                self._replica.apply(slice_.tenant, [], keys)

    async def _merge_discarded(self, nodes: list[str]) -> None:
        """As late writes, now that all else is here. One by one, since an artifact is judged by those before it."""
        replica, me = self._replica, self._env.node
        for node in nodes:
            at, is_done = 0, False
            while not is_done:
                batch, at = replica.discarded(at) if node == me else await self._link(node).fetch_discarded(at)
                for tenant, item in batch:
                    holder, is_gone = replica.shard.holder(node), self._state.tenants[tenant].gone
                    if not is_gone and rollback.may_be_taken(self._primary.slice(tenant), holder, item):
                        self._take_late(tenant, [item], item.head.kind is Kind.ARTIFACT, may_be_stale=True)
                is_done = not at
                await asyncio.sleep(0)

    async def _purge_dropped(self) -> None:
        """Or a start would load the discarded items that were not taken, once the log no longer lists them."""
        for slice_ in self._replica.slices():
            if slice_.has_dropped:
                await purge(slice_, is_urgent=True)

    async def _retire_strays(self) -> None:
        """A former primary may bring uncommitted records of a range that has moved since.

        Only if the merge has every write are they surely those. On an old disk they may be the only copies.
        """
        primary = self._primary
        if not have_all_writes(self._state, self._replica.number, [self._env.node, *self._to_merge()]):
            return
        for slice_ in self._replica.slices():
            async for keys in paced(strays(slice_), STEP_ITEMS):
                slice_.require_open()
                numbered = enumerate(retired(slice_, keys), primary.last_seqno(slice_) + 1)
                primary.adopt(slice_.tenant, [Item(replace(i.head, seqno=seqno), i.body) for seqno, i in numbered])

    async def _kill_orphans(self) -> None:
        """A power cut may keep an unsynced artifact and lose its unsynced source. Until now it was only withheld."""
        for slice_ in self._replica.slices():
            while slice_.catalog.withheld and self._is_merging_late:  # the source may be on its way
                await self._primary.progress.wait(1.0)
            orphans = await slice_.hide_orphans() if slice_.catalog.withheld else []
            while orphans:
                stubs, used = self._replica.peer_view(slice_.tenant).export(orphans)
                self._primary.put(slice_, stubs)
                del orphans[:used]

    @property
    def _is_merging_late(self) -> bool:
        """A holder that is away is not waited for. It gets no stub, and its living copy wins when it is merged."""
        links = self._members.links
        return any(node in links and not links[node].reconciled for node in self._members.unmerged())

    async def _until_trusted_have_all(self, but_silent: bool = False) -> bool:
        """Then no record that is here now can be lost, whichever of them leads next, or if all their disks go.

        No write backup is saved while a silent one holds up the commits. So a spare that is to replace it waits for
        none. Returns whether the bundle has all the write backups.
        """
        primary, members = self._primary, self._members
        ticket, held = self._commits.ticket, self._commits.last_held

        def lacks(node: str) -> bool:
            link = members.links[node]
            return not (link.is_copied and link.synced >= ticket) and not (but_silent and link.is_silent)

        while (
            not primary.current
            or not members.match_log
            or self._commits.synced < ticket
            or any(map(lacks, members.others(self._replica.shard.trusted)))
            or (primary.lacks_write_backup(held) and not (but_silent and members.has_silent_trusted))
        ):
            primary.want_write_backups()
            await primary.progress.wait(TICK_S)
        return not primary.lacks_write_backup(held)

    # The other members

    async def _keep_links(self) -> None:
        primary, tasks = self._primary, dict[PeerStream, asyncio.Task[None]]()
        async with TaskGroup() as group:
            while True:
                if primary.current and not self._members.match_log:
                    ended, begun = self._members.relink()
                    for link in ended:
                        tasks.pop(link).cancel()
                    for link in begun:
                        tasks[link] = group.start(together(link.stream(), self._reconcile(link), primary.confirm(link)))
                    primary.advance()
                primary.progress.notify()
                await self._replica.changed.wait(60)

    async def _reconcile(self, link: PeerStream) -> NoReturn:
        primary, replica = self._primary, self._replica
        await self._merge(link)
        await self._reached(Stage.CHECKED)  # or an old copy might overwrite the member
        if self._commits.confirmable:  # it may have held a record back since before it was dropped
            await insist(partial(primary.show_on, link, self._commits.confirmable))
        while True:
            self._env.metrics["efface_items_levelled_total"] += await insist(partial(self._copy, link))
            primary.advance()
            # One that is not trusted yet becomes so in the command that drops the silent ones.
            if not await self._until_trusted_have_all(but_silent=link.node not in replica.shard.trusted):
                await insist(partial(link.tell_caught_up, may_show=False))
                primary.progress.notify()
                await self._until_trusted_have_all()
            await insist(link.tell_caught_up)
            primary.progress.notify()
            await asyncio.sleep(RECOMPARE_S)

    async def _merge(self, link: PeerStream) -> None:
        """Before the primary is whole if it needs this member for that, or else late."""
        replica = self._replica
        if link.node in self._to_merge():
            await insist(lambda: link.merge(partial(self._adopt, link.node)))
            self._primary.progress.notify()
        await self._reached(Stage.WHOLE)
        if link.node in (*self._members.unmerged(), *replica.uncompared) and not link.merged:
            await self._until(lambda: link.node in replica.uncompared or replica.is_compared)
            for artifacts in False, True:  # an artifact is judged by its sources
                await insist(partial(link.merge, partial(self._adopt_late, link.node, artifacts)))
            await insist(partial(guard_all, self._primary))
        if link.merged:
            replica.note_merged(link.node, link.merged_through)

    def _adopt_late(self, node: str, artifacts: bool, tenant: bytes, items: list[Item]) -> None:
        holder = self._replica.shard.holder(node)
        items = [item for item in items if not holder.has_discarded(item.head.seqno, is_certain=True)]
        self._take_late(tenant, items, artifacts, self._replica.is_compared or node in self._replica.stale_peers)

    def _take_late(self, tenant: bytes, items: list[Item], artifacts: bool, may_be_stale: bool) -> None:
        slice_ = self._primary.slice(tenant)
        items = late_merge.fitting(slice_, items, artifacts, self._primary.last_seqno(slice_))
        items = late_merge.sparing_held(slice_, items)
        self._primary.adopt(tenant, late_merge.harmless(slice_, items) if may_be_stale else items, is_late=True)

    async def _copy(self, link: PeerStream) -> int:
        link.awaits_copy = True
        while not link.is_due_a_copy:
            await asyncio.sleep(to_tick_s(TICK_S))
        return await link.reconcile()
