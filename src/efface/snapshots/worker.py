"""Runs the snapshot leader's errands on each node, so that content goes straight between a replica and the stores.

A task is one step for one shard. It commits nothing: its objects count only if the leader takes its answer, so
one that is late, repeated or given up does no harm.
"""

import asyncio
from collections import Counter
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator
from typing import Any, TypeVar

from efface.base.digests import unpack
from efface.base.errors import Refused, Unavailable
from efface.base.items import Item
from efface.base.net.rpc import Call
from efface.base.tasks import Signal, now_s
from efface.bundle.stores.objects import ArchiveError, TakenOver
from efface.cluster.control.follower import StateFollower
from efface.shard.routing import settle_links
from efface.snapshots import calls, slices, verify
from efface.snapshots.archive import Change, Site, for_each
from efface.snapshots.bundle import SliceName, Turn
from efface.snapshots.purge import Erased, purge
from efface.snapshots.section import Section

T = TypeVar("T")
E = TypeVar("E", bound=calls.SnapshotTask[Any])

STEP_S = 2.0
READ_S = 20.0
LOAD_S = 60.0
AWAIT_S = 5.0
EXPORT_KEYS = 512


class SnapshotWorker:
    def __init__(self, mirror: StateFollower, site: Callable[[], Site]) -> None:
        self._mirror, self._env, self._state, self._site = mirror, mirror.env, mirror.state, site
        self._running: dict[Turn, int] = {}  # with the shard
        self._ended = Signal()
        self._unverified: dict[int, tuple[Turn, dict[SliceName, Erased | None]]] = {}  # by shard
        self._take(calls.SaveSlices, self._save)
        self._take(calls.PurgeSlices, self._purge)
        self._take(calls.VerifySlices, self._verify)
        self._take(calls.ThinSlices, self._thin)
        self._take(calls.LoadSlices, self._load)
        self._env.net.handle(calls.IsRunning, lambda call: call.turn in self._running)
        self._env.net.handle(calls.AwaitTasks, self._await_tasks)

    def _take(self, kind: type[E], run: Callable[[E], Awaitable[object]]) -> None:
        async def handle(call: E) -> object:
            ticket = call.brief.ticket
            self._running[ticket.turn] = ticket.shard
            try:
                await self._mirror.reach(call.brief.position)
                return await run(call)
            except TakenOver:
                raise
            except ArchiveError as failure:
                raise Refused(503, "archive_trouble", str(failure)) from failure
            finally:
                self._running.pop(ticket.turn, None)
                self._ended.notify()

        self._env.net.handle(kind, handle)

    async def _await_tasks(self, call: calls.AwaitTasks) -> None:
        await self._mirror.reach(call.position)
        earlier = {turn for turn, shard in self._running.items() if shard == call.shard}
        problem = f"{self._env.node} is still writing to the snapshots"
        await self._ended.until(lambda: earlier.isdisjoint(self._running), AWAIT_S, problem)

    async def _ask(
        self, brief: calls.Brief, kind: Callable[..., Call[T]], *fields: Any, timeout_s: float = READ_S
    ) -> T:
        shard = brief.ticket.shard
        call = kind(shard, self._state.position, *fields)
        return await self._env.net.call(self._env.store_of(brief.replica, shard), call, timeout_s)

    # Saving

    async def _save(self, call: calls.SaveSlices) -> calls.Saved:
        brief, snapshots = call.brief, self._state.snapshots
        if snapshots.taking != call.snapshot:
            raise Unavailable("the snapshot has ended")
        number = snapshots.by_id[call.snapshot].number
        section = await Section.claim(self._site(), brief.ticket)
        deadline_s, saved, obstacles = now_s() + STEP_S, list[bytes](), list[str]()

        def due() -> Iterator[bytes]:
            return (tenant for tenant in call.tenants if now_s() < deadline_s)

        async def save(tenant: bytes) -> None:
            try:
                if not self._state.tenants[tenant].gone:
                    await self._settle_links(section.shard, tenant)
                    seqnos = await self._seqnos(brief, tenant)
                    await slices.save(section, number, tenant, seqnos, lambda keys: self._items(brief, tenant, keys))
                saved.append(tenant)
            except ArchiveError:
                raise
            except Unavailable as failure:
                obstacles.append(str(failure))

        await for_each(due(), save)
        return calls.Saved(await section.finish(), saved, next(iter(obstacles), ""))

    async def _settle_links(self, shard: int, tenant: bytes) -> None:
        """A record that is saved already may have a subject that the first shard has yet to learn of."""
        first, *others = self._state.tenants[tenant].shards
        if others and shard == first:
            await self._mirror.propose()  # to know of every link so far
            await settle_links(self._mirror, tenant)

    async def _seqnos(self, brief: calls.Brief, tenant: bytes) -> dict[bytes, int]:
        page = await self._ask(brief, calls.ListStamps, tenant, 0)
        seqnos = page.seqnos
        while page.next_bucket:
            page = await self._ask(brief, calls.ListStamps, tenant, page.next_bucket)
            seqnos |= page.seqnos
        return seqnos

    async def _items(self, brief: calls.Brief, tenant: bytes, keys: list[bytes]) -> AsyncIterator[list[Item]]:
        at = 0
        while at < len(keys):
            items, used = await self._ask(brief, calls.Export, tenant, keys[at : at + EXPORT_KEYS])
            at += used
            self._env.metrics["efface_snapshot_items_saved_total"] += len(items)
            yield items

    async def _thin(self, call: calls.ThinSlices) -> Change:
        section = await Section.claim(self._site(), call.brief.ticket)
        await section.retain(call.snapshots)
        return await section.finish()

    # Erasing

    async def _purge(self, call: calls.PurgeSlices) -> calls.Purged:
        section = await Section.claim(self._site(), call.brief.ticket)
        erased: dict[SliceName, Erased | None] = {}
        removed, damage = Counter[bytes](), list[str]()

        async def purge_slice(tenant: bytes) -> None:
            name = SliceName(section.shard, tenant)
            try:
                if self._state.tenants[tenant].gone:
                    erased[name] = None
                    removed[self._env.digests.of(tenant, "everything")] += await section.drop_slice(tenant)
                elif tenant in section.slices or section.site.plain:  # a writer that crashed may have left plain files
                    erased[name] = what = await self._erased(call, tenant)
                    removed.update(await purge(section, tenant, what))
            except TakenOver:
                raise
            except ArchiveError as failure:
                damage.append(f"{failure}; bring it back, or take a new snapshot and delete the older ones")

        await for_each(call.tombstones, purge_slice)
        change = await section.finish()
        self._unverified[section.shard] = section.turn, erased
        return calls.Purged(change, +removed, min(damage, default=""), self._env.node, section.turn)

    async def _erased(self, call: calls.PurgeSlices, tenant: bytes) -> Erased:
        brief, tombstones = call.brief, call.tombstones[tenant]
        records = await self._ask(brief, calls.ListErased, tenant, tombstones) + call.elsewhere.get(tenant, [])
        page = await self._ask(brief, calls.ListGoneArtifacts, tenant, 0)
        pages = [page.keys]
        while page.next_bucket:
            page = await self._ask(brief, calls.ListGoneArtifacts, tenant, page.next_bucket)
            pages.append(page.keys)
        return Erased(frozenset(unpack(tombstones)), records, b"".join(pages))

    async def _verify(self, call: calls.VerifySlices) -> int:
        ticket = call.brief.ticket
        if ticket.shard not in self._unverified or self._unverified[ticket.shard][0] != call.purged:
            raise Unavailable(f"{self._env.node} has restarted or purged again since")
        _, erased = self._unverified.pop(ticket.shard)
        return await verify.leftovers(self._site(), ticket.archive, ticket.manifest, erased)

    # Reading back

    async def _load(self, call: calls.LoadSlices) -> calls.Loaded:
        """A purge may replace the keys meanwhile, so the answer says how far it came before it missed a file."""
        cursor, deadline_s = call.start, now_s() + STEP_S
        try:
            section = await Section.read(self._site(), call.brief.ticket)
            for tenant in sorted(tenant for tenant in section.slices if tenant >= call.start.tenant):
                cursor = calls.Cursor(tenant, cursor.file if tenant == cursor.tenant else 0)
                keys = None if self._state.tenants[tenant].gone else await section.key_file(tenant)
                for file, rows in slices.files_in(keys, call.number)[cursor.file :] if keys else ():
                    async for items in slices.read(section.site, file, rows):
                        await self._send(call.brief, tenant, items)
                    cursor = calls.Cursor(tenant, cursor.file + 1)
                    if now_s() > deadline_s:
                        return calls.Loaded(cursor, "")
        except ArchiveError as failure:
            return calls.Loaded(cursor, str(failure))
        return calls.Loaded(None, "")

    async def _send(self, brief: calls.Brief, tenant: bytes, items: list[Item]) -> None:
        snapshots, began_s = self._state.snapshots, now_s()
        if not (snapshots.rebuilding or snapshots.restoring):
            raise Unavailable("the rebuild has ended")
        await self._ask(brief, calls.Load, tenant, items, timeout_s=LOAD_S)
        if snapshots.rebuilding:  # it has no deadline, so it leaves the store's allowance to erasures half the time
            await asyncio.sleep(now_s() - began_s)
