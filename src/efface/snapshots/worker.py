"""Runs the snapshot leader's tasks on each node, so that content goes straight between a replica and the stores.

A task is one step for one shard. It commits nothing: its objects count only if the leader takes its answer, so
one that is late, repeated or given up does no harm. Plain files can be read all the same, so a task writes those only
while every purge would wait for it or shut it out.
"""

import asyncio
import contextlib
from collections import Counter
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator
from typing import Any, TypeVar

from msgspec.structs import replace

from efface.base.digests import unpack
from efface.base.errors import Refused, Unavailable
from efface.base.items import Item, Kind
from efface.base.net.rpc import Call
from efface.base.tasks import Signal, now_s
from efface.bundle.copies import Damaged
from efface.bundle.stores.objects import ArchiveError, Full, ObjectStore, TakenOver
from efface.cluster.control.follower import StateFollower
from efface.cluster.control.local_log import Tombstones
from efface.cluster.control.snapshots import CUSTODIAN
from efface.engine.slice import steps
from efface.erasure.ledger import Ledger
from efface.shard.routing import ask_primary, settle_links
from efface.shard.spread.taking import TakeMoved
from efface.snapshots import calls, heartbeats, slices
from efface.snapshots.bundle import Turn
from efface.snapshots.dispatch import FULL, WAITING, Waiting
from efface.snapshots.election import Election
from efface.snapshots.erase import verify
from efface.snapshots.erase.purge import purge, retain
from efface.snapshots.erase.reach import Erased, Reach
from efface.snapshots.scrub import scrub
from efface.snapshots.section import Section, Ticket
from efface.snapshots.sites import Site, Sites, for_each
from efface.snapshots.take import saving

T = TypeVar("T")
E = TypeVar("E", bound=calls.SnapshotTask[Any])

STEP_S = 2.0
LONGEST_STEP_S = 30.0
READ_S = 20.0
LOAD_S = 60.0
AWAIT_S = 5.0
HEARTBEAT_READ_S = 5.0
EXPORT_KEYS = 512


async def _require_answer(store: ObjectStore) -> None:
    """Erasures wait for as long as a task with plain text hangs. So a write that changes nothing goes first."""
    try:
        async with asyncio.timeout(HEARTBEAT_READ_S):
            await store.delete(["probe"])
    except TimeoutError:
        raise ArchiveError(f"{store.place} does not answer") from None


class SnapshotWorker:
    def __init__(self, follower: StateFollower, ledger: Ledger, sites: Sites, election: Election) -> None:
        self._ledger = ledger
        self._follower, self._env, self._state, self._site = follower, follower.env, follower.state, sites.at
        self._running: dict[Turn, int | None] = {}  # with the shard that it may write to
        self._awaited: dict[int, Turn] = {}  # by shard: the last turn that has waited for the tasks before it
        # By snapshot, shard and tenant: the slices that are partly saved, from which replica, and since when.
        self._paused: dict[tuple[str, int, bytes], tuple[saving.Progress, str, float]] = {}
        self._ended, self._reach, self._election = Signal(), Reach(follower), election
        self._take(calls.SaveSlices, self._save)
        self._take(calls.PurgeSlices, self._purge)
        self._take(calls.VerifySlices, self._verify)
        self._take(calls.ThinSlices, self._thin)
        self._take(calls.ScrubSlices, self._scrub)
        self._take(calls.LoadSlices, self._load)
        self._take(calls.LoadMoved, self._load_moved)
        self._env.net.handle(calls.IsRunning, self._is_running)
        self._env.net.handle(calls.AwaitTasks, self._await_tasks)

    def _take(self, kind: type[E], run: Callable[[E], Awaitable[object]]) -> None:
        async def handle(call: E) -> object:
            ticket = call.brief.ticket
            awaited = self._awaited.get(ticket.shard, ticket.turn)
            if ticket.turn.leader == awaited.leader and ticket.turn.task < awaited.task:
                raise Unavailable("the task has come too late")
            self._running[ticket.turn] = None if kind is calls.LoadSlices else ticket.shard
            try:
                await self._follower.reach(call.brief.position)
                await self._require_heartbeat(call.brief)
                answer = await run(call)
                await self._require_heartbeat(
                    call.brief
                )  # what it found absent, it did not miss on an empty mount point
                return answer
            except TakenOver:
                raise
            except Waiting as failure:
                raise Refused(503, WAITING, str(failure)) from failure
            except Full as failure:
                raise Refused(503, FULL, str(failure)) from failure
            except ArchiveError as failure:
                raise Refused(503, "archive_trouble", str(failure)) from failure
            finally:
                self._running.pop(ticket.turn, None)
                for name in [name for name in self._paused if name[0] != self._state.snapshots.taking]:
                    del self._paused[name]
                self._ended.notify()

        self._env.net.handle(kind, handle)

    def _is_running(self, call: calls.IsRunning) -> bool:
        if call.must_write:
            self._election.doubt()
        return call.turn in self._running and not (call.must_write and self._election.unwritable)

    async def _require_heartbeat(self, brief: calls.Brief) -> None:
        site = self._site()
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(HEARTBEAT_READ_S):
                if await heartbeats.is_in(site, brief.heartbeat):
                    return
        places = f"{site.content.place} and {site.bundle.place}"
        raise ArchiveError(f"{self._env.node} does not find in {places} what the snapshot leader has just written")

    async def _claim(self, ticket: Ticket) -> Section:
        """The last claim wins, so a late task is stopped only by what it finds in the log afterwards."""
        if (site := self._site()).holds_plain:
            for store in site.stores:
                await _require_answer(store)
        section = await Section.claim(site, ticket)
        if site.holds_plain:
            await self._require_in_force(ticket, site)
        return section

    async def _require_in_force(self, ticket: Ticket, site: Site) -> None:
        """No purge looks in a place that has been left, or waits for an earlier leader."""
        await self._follower.propose()
        if self._site().content is not site.content:
            raise Unavailable("the snapshots have moved")
        if ticket.turn.leader < self._state.snapshots.version[0]:
            raise TakenOver(site.content.place)

    async def _await_tasks(self, call: calls.AwaitTasks) -> None:
        await self._follower.reach(call.position)
        self._awaited[call.shard] = call.turn
        earlier = {turn for turn, shard in self._running.items() if shard == call.shard}
        problem = f"{self._env.node} is still writing to the snapshots"
        await self._ended.until(lambda: earlier.isdisjoint(self._running), AWAIT_S, problem)

    # Saving

    async def _save(self, call: calls.SaveSlices) -> calls.Saved:
        brief, snapshots = call.brief, self._state.snapshots
        if snapshots.taking != call.snapshot:
            raise Unavailable("the snapshot has ended")
        number = snapshots.by_id[call.snapshot].number
        site, section = self._site(), await self._claim(brief.ticket)
        # An outdated snapshot's files may hold erased rows again, and those of one that is not kept may be shed.
        base = 0 if snapshots.has_outdated else max((kept for kept in snapshots.kept if kept < number), default=0)
        deadline_s, saved, obstacles = now_s() + STEP_S, list[bytes](), list[str]()
        paused = list[bytes]()
        signed = max(self._ledger.signed_through(CUSTODIAN, section.shard), self._ledger.proven_through)

        def due() -> Iterator[bytes]:
            return (tenant for tenant in call.tenants if now_s() < deadline_s)

        async def require_in_force() -> None:
            await self._require_in_force(brief.ticket, site)
            if brief.replica not in self._state.shards[section.shard].holders:  # for whom no purge waits either
                raise Unavailable(f"{brief.replica} no longer holds shard {section.shard}")

        async def save(tenant: bytes) -> None:
            name = call.snapshot, section.shard, tenant
            progress, replica, since_s = self._paused.pop(name, (None, "", now_s()))
            # A step is as long as the purges before it, so that steady erasures take only half of the time.
            ends_s = deadline_s + min(now_s() - since_s, LONGEST_STEP_S)
            try:
                if not self._state.tenants[tenant].gone:
                    await self._settle_links(section.shard, tenant)
                    live = _LiveSlice(self._follower, brief, tenant, self._reach.logged, signed)
                    progress = progress if replica == brief.replica else None
                    if left := await saving.save(
                        section, number, tenant, live, base, progress, lambda: now_s() < ends_s, require_in_force
                    ):
                        self._paused[name] = left, brief.replica, now_s()
                        paused.append(tenant)
                        return
                saved.append(tenant)
            except ArchiveError:
                raise
            except Unavailable as failure:
                obstacles.append(str(failure))

        await section.for_each(due(), save)
        self._env.metrics["efface_snapshot_items_saved_total"] += section.items_saved
        return calls.Saved(section.losses, await section.finish(), saved, next(iter(obstacles), ""), paused)

    async def _settle_links(self, shard: int, tenant: bytes) -> None:
        """A record that is saved already may have a subject that the first shard has yet to learn of."""
        first, *others = self._state.tenants[tenant].shards
        if others and shard == first:
            await self._follower.propose()  # to know of every link so far
            await settle_links(self._follower, tenant)

    async def _thin(self, call: calls.ThinSlices) -> calls.Changed:
        section = await self._claim(call.brief.ticket)
        await retain(section, call.snapshots, call.outdated_through)
        return calls.Changed(section.losses, await section.finish())

    async def _scrub(self, call: calls.ScrubSlices) -> calls.Scrubbed:
        ticket, deadline_s = call.brief.ticket, now_s() + STEP_S
        section = await self._claim(ticket)
        cursor, read = await scrub(section, ticket.manifest, call.start, lambda: now_s() < deadline_s, call.only_zeroed)
        self._env.metrics["efface_snapshot_bytes_scrubbed_total"] += read
        return calls.Scrubbed(section.losses, await section.finish(), cursor, read)

    # Erasing

    async def _purge(self, call: calls.PurgeSlices) -> calls.Purged:
        section, whole = await self._claim(call.brief.ticket), self._state.snapshots.newest_whole
        erased, removed, damage = dict[bytes, Erased](), Counter[bytes](), list[str]()
        is_outdated = self._state.snapshots.has_outdated
        is_held = section.site.holds_plain  # a writer that crashed may have left plain files
        held = {tenant: its for tenant, its in call.targets.items() if its and (is_held or tenant in section.slices)}
        reach_of = await self._reach.of_all(section.site, call.brief, held)

        async def reach(tenant: bytes) -> None:
            erased[tenant] = await reach_of(tenant)

        async def purge_slice(tenant: bytes) -> None:
            if call.targets[tenant] is None:
                await section.site.require_no_history(section.folder_of(tenant))
                removed[self._env.digests.of(tenant, "everything")] += await section.drop_slice(tenant)
            elif tenant in erased:
                try:
                    removed.update(await purge(section, tenant, erased.pop(tenant), whole, is_outdated))
                except Damaged as failure:
                    damage.append(f"{failure}, and is given up once a new snapshot does without it")

        await for_each(held, reach)  # first, since any of them may have to wait for another shard
        await section.for_each(call.targets, purge_slice)
        return calls.Purged(section.losses, await section.finish(), +removed, min(damage, default=""))

    async def _verify(self, call: calls.VerifySlices) -> calls.Verified:
        site, ticket = self._site(), call.brief.ticket
        reach_of = await self._reach.of_all(site, call.brief, {t: its for t, its in call.targets.items() if its})

        async def erased(tenant: bytes) -> Erased | None:
            return await reach_of(tenant) if call.targets[tenant] else None

        return calls.Verified([], await verify.leftovers(site, ticket, call.targets, erased))

    # Reading back

    async def _load(self, call: calls.LoadSlices) -> calls.Loaded:
        cursor, deadline_s = call.start, now_s() + STEP_S
        try:
            section = await Section.read(self._site(), call.brief.ticket)
            for tenant in sorted(tenant for tenant in section.slices if tenant >= call.start.tenant):
                cursor = cursor if tenant == cursor.tenant else calls.Cursor(tenant)
                if self._state.tenants[tenant].gone:
                    continue
                keys = await section.key_file(tenant)
                if section.losses:
                    return calls.Loaded(section.losses, calls.Cursor(tenant + b"\0"), cursor, "")
                for file, _ in slices.files_in(keys, call.number)[cursor.file :]:
                    async for items in slices.read(section, tenant, keys, file, call.number, cursor.is_whole):
                        await self._send(call.brief, tenant, items)
                    after = calls.Cursor(tenant, cursor.file + 1, cursor.is_whole and not section.losses)
                    if section.losses or now_s() > deadline_s:
                        return calls.Loaded(section.losses, after, cursor, "")
                    cursor = after
        except ArchiveError as failure:
            return calls.Loaded([], cursor, cursor, str(failure))
        return calls.Loaded(section.losses, None, cursor, "")

    async def _load_moved(self, call: calls.LoadMoved) -> calls.Answer:
        section, known = await Section.read(self._site(), call.brief.ticket), self._state.tenants[call.tenant]
        keys = await section.key_file(call.tenant)
        files = [file for file, _ in slices.files_in(keys, call.number) if not file.artifacts]
        for file in files:
            async for items in slices.read(section, call.tenant, keys, file, call.number):
                records = (item for item in items if item.head.kind is Kind.RECORD)
                moved = [item for item in records if known.shard_of(item.head.key) == call.target]
                for step in steps(moved) if moved and not known.gone else ():
                    await ask_primary(
                        self._follower, call.target, TakeMoved, call.tenant, call.given_up_at, moved[step]
                    )
        return calls.Answer(section.losses)

    async def _send(self, brief: calls.Brief, tenant: bytes, items: list[Item]) -> None:
        snapshots, began_s = self._state.snapshots, now_s()
        if not (snapshots.rebuilding or snapshots.is_loading(brief.ticket.shard)):
            raise Unavailable("the rebuild has ended")
        await _ask(self._follower, brief, calls.Load, tenant, items, timeout_s=LOAD_S)
        if snapshots.rebuilding:  # it has no deadline, so it leaves the store's allowance to erasures half the time
            await asyncio.sleep(now_s() - began_s)


class _LiveSlice:
    def __init__(
        self, follower: StateFollower, brief: calls.Brief, tenant: bytes, logged: Tombstones, signed: int
    ) -> None:
        """No purge of the archive is to come for the erasures through the position `signed`."""
        self._follower, self._brief, self._tenant, self._logged, self._signed = follower, brief, tenant, logged, signed
        self._known = follower.state.tenants[tenant]

    async def states(self) -> dict[bytes, int]:
        page = await _ask(self._follower, self._brief, calls.ListSeqnos, self._tenant, 0)
        states = page.states
        while page.next_bucket:
            page = await _ask(self._follower, self._brief, calls.ListSeqnos, self._tenant, page.next_bucket)
            states |= page.states
        return states

    async def items(self, keys: list[bytes]) -> AsyncIterator[list[Item]]:
        at = 0
        while at < len(keys):
            items, used = await _ask(
                self._follower, self._brief, calls.Export, self._tenant, keys[at : at + EXPORT_KEYS]
            )
            at += used
            yield [self._nameless(item) if item.head.purged and item.head.subjects else item for item in items]

    def _nameless(self, stub: Item) -> Item:
        """This replica may purge later than the one that the archive has followed, and so still name the person."""
        gone = self._logged.among(named := list(unpack(stub.head.subjects)), self._signed)
        return Item(replace(stub.head, subjects=b"".join(each for each in named if each not in gone)), stub.body)

    def owns(self, record: bytes) -> bool:
        return self._known.shard_of(record) == self._brief.ticket.shard


async def _ask(
    follower: StateFollower, brief: calls.Brief, kind: Callable[..., Call[T]], *fields: Any, timeout_s: float = READ_S
) -> T:
    env, shard = follower.env, brief.ticket.shard
    return await env.net.call(
        env.store_of(brief.replica, shard), kind(shard, follower.state.position, *fields), timeout_s
    )
