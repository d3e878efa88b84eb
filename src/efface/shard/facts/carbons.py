"""A shard's carbons, as one primary keeps them, where a minority of the nodes can hold every disk of a write.

Together they are a partial replica: each item that has changed since a snapshot, as the slice had them all in one step.
None is ever read to be rewritten. Its keys are noted as changed, and it is dropped as their new carbons are listed. So
nothing is in a carbon that has not just left the slice, and a purge drops every carbon with anything that has died or
changed there.
"""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Awaitable, Callable, Collection, Iterable
from itertools import compress, islice
from typing import Protocol

from msgspec.structs import replace

from efface.base.digests import unpack
from efface.base.errors import Unavailable
from efface.base.items import Item
from efface.base.tasks import TaskGroup, paced
from efface.bundle.carbons import Items, Summary, open_summary, seal_items, seal_summary
from efface.bundle.facts import PARALLEL, Binder, items_key
from efface.bundle.sealing import new_key
from efface.bundle.stores.objects import Full
from efface.cluster.control import commands as c
from efface.cluster.control.model import majority
from efface.cluster.control.state import ClusterState
from efface.engine.heads import keys_in
from efface.engine.slice import size_of
from efface.shard.facts import rows
from efface.shard.facts.binding import Binding, Edit, Writing, unchanged
from efface.shard.regaining import keys_in_steps
from efface.shard.replica import Replica

CARBON_BYTES = 1 << 20
CARBON_ITEMS = 512
SMALL_CARBONS = 32  # then the smallest are merged
CARBONS_A_STEP = 8
UNSAVED_ITEMS = 4096  # then they are saved though no client waits


class Leader(Protocol):
    """What the facts need of their primary."""

    async def propose(self, *commands: c.Command) -> int: ...

    async def caught_up(self) -> None: ...

    async def committed(self) -> None: ...


def archive_for(state: ClusterState) -> str:
    """Carbons are made only while the snapshots are a custodian, so that certificates list an abandoned bundle.

    Nor are they made if nobody could ever open them.
    """
    is_needed = state.bundle.shared and state.size - state.min_disks >= majority(state.size)
    return state.snapshots.marker if is_needed and state.snapshots.carbon_key != b"" else ""


def _fullness(summary: Summary) -> float:
    return max(summary.nbytes / CARBON_BYTES, sum(map(rows.count, summary.rows.values())) / CARBON_ITEMS)


class Carbons:
    def __init__(self, replica: Replica, binding: Binding, primary: Leader) -> None:
        self._replica, self._state, self._binding, self._primary = replica, replica.state, binding, primary
        self._changed: dict[bytes, dict[bytes, None]] = {}  # keys, by tenant
        self._known: dict[bytes, Summary] = {}
        self._small: dict[bytes, float] = {}  # how full those are that are worth merging
        self._doomed: dict[bytes, None] = {}  # those whose items are to be copied again
        self._covered: set[bytes] = set()  # those that a snapshot has made needless
        self._dropping: set[bytes] = set()  # the tenants that have forgotten items
        self._archive = ""  # for which it has read the carbons of earlier terms
        self._purged_through = 0  # a position of the log
        self.lacks_room = False  # more of them would take what the bundle's disk keeps for erasures

    @property
    def are_in_use(self) -> bool:
        return bool(archive_for(self._state) or self._archive or self._binding.held.archive)

    def note(self, tenant: bytes, keys: Iterable[bytes]) -> bool:
        """In the step in which these items are put. Returns whether many wait."""
        if not archive_for(self._state):
            return False
        (changed := self._changed.setdefault(tenant, {})).update(dict.fromkeys(keys))
        return len(changed) >= UNSAVED_ITEMS

    def note_drop(self, tenant: bytes) -> None:
        self._dropping.add(tenant)

    async def _look_at_room(self) -> None:
        try:
            if archive_for(self._state):
                await self._binding.access.bundle.store.require_room(CARBON_BYTES)
            self.lacks_room = False
        except Unavailable as failure:
            self.lacks_room = isinstance(failure, Full)

    async def watch_room(self, pause_s: float) -> None:
        notices = self._replica.env.notices
        try:
            while True:
                await self._look_at_room()
                if self.lacks_room:
                    notices.problem("bundle_full", "refuses writes, because the recovery bundle is nearly full")
                else:
                    notices.clear("bundle_full")
                await asyncio.sleep(pause_s)
        finally:
            notices.clear("bundle_full")

    # Saving

    @contextlib.asynccontextmanager
    async def saving(self) -> AsyncIterator[Edit]:
        """Around a change of the binder that makes this edit. One at a time."""
        if not self.are_in_use:
            yield unchanged
            return
        await self._binding.claim()
        await self._primary.caught_up()  # until then the carbons may have more than the slice
        if not (archive := archive_for(self._state)):
            yield lambda binder: replace(binder, carbons={}, archive="")
            self._archive, self._changed = "", {}
            self._forget_unlisted()
            return
        if archive != self._archive:
            await self._begin(archive)
        old = await self._retire()
        taken: list[tuple[bytes, list[bytes]]] = []
        new: dict[bytes, Summary] = {}

        def edit(binder: Binder) -> Binder:
            kept = {key: at for key, at in binder.carbons.items() if key not in old}
            return replace(binder, carbons=kept | dict.fromkeys(new))

        try:
            with self._binding.writing() as writing:
                await self._copy_changes(writing, taken, new)
                await self._primary.committed()
                yield edit
        except BaseException:
            for tenant, keys in taken:
                self.note(tenant, keys)
            raise
        finally:
            for key, summary in new.items():
                self._learn(key, summary)
            self._forget_unlisted()

    async def _begin(self, archive: str) -> None:
        """An earlier primary may have committed more than it has copied. What precedes the first carbon needs none."""
        binding = self._binding
        if binding.held.archive != archive:
            first = Summary({}, {slice_.tenant: slice_.catalog.last_seqno for slice_ in self._replica.slices()}, 0)
            with binding.writing() as writing:
                await writing.write(key := new_key(), seal_summary(key, first))
                builds_on = self._state.snapshots.taken + 1 if binding.held.has_gap else 0
                await binding.change(
                    lambda old: replace(old, carbons={key: None}, archive=archive, builds_on=builds_on)
                )
        through = dict[bytes, int]()
        async for listed, summary in self.summaries():
            self._learn(listed, summary or Summary({}, {}, 0))
            self._doomed |= {} if summary else {listed: None}
            for tenant, seqno in self._known[listed].through.items():
                through[tenant] = max(seqno, through.get(tenant, 0))
        for slice_ in self._replica.slices():
            heads, copied = slice_.catalog.heads, through.get(slice_.tenant, 0)
            if heads.last_seqno > copied:
                async for keys in keys_in_steps(slice_):
                    are_newer = heads.column("seqno", heads.find(keys_in(b"".join(keys)))) > copied
                    self.note(slice_.tenant, compress(keys, are_newer.tolist()))
        self._archive = archive
        self._forget_unlisted()

    async def summaries(self) -> AsyncIterator[tuple[bytes, Summary | None]]:
        """The newest first. None for one that is lost."""
        async for key, stored in self._binding.read(self._replica.number, reversed(self._binding.held.carbons)):
            if (summary := open_summary(key, stored)) is None:
                self.note_loss()
            yield key, summary

    def note_loss(self) -> None:
        problem = f"found that the recovery bundle has lost copies of writes to shard {self._replica.number}"
        cure = "Take a snapshot. If the shard was given up, first send its writes since the last one again"
        self._replica.env.notices.warning("carbons_lost", f"{problem}. {cure}")

    async def _retire(self) -> set[bytes]:
        """The carbons that the next ones replace. Those say again how far each of their tenants is copied."""
        dropping, self._dropping = self._dropping, set()
        self._doomed |= dict.fromkeys(await self._find(dropping, lambda found: found.has_dropped))
        room = 1.0 if len(self._small) >= SMALL_CARBONS else 0.0
        for key in sorted(self._small, key=self._small.__getitem__) if room else ():
            if (room := room - self._small[key]) >= 0:
                self._doomed[key] = None
        for key in (old := [*self._doomed, *sorted(self._covered)]):
            for tenant in dict.fromkeys([*(summary := self._known[key]).through, *summary.rows]):
                self.note(tenant, [] if key in self._covered else rows.keys_of(summary.rows.get(tenant, b"")))
        return set(old)

    async def _copy_changes(
        self, writing: Writing, taken: list[tuple[bytes, list[bytes]]], new: dict[bytes, Summary]
    ) -> None:
        """Until a step in which none is left, so that no artifact is copied without what it was made from."""
        public = await self._binding.access.public_key()
        is_whole = not self._changed
        while not is_whole:
            async with TaskGroup() as group:
                for _ in range(PARALLEL // 2):
                    items = self._export(taken)
                    is_whole, key = not self._changed, new_key()
                    slices = filter(None, (self._replica.find(tenant) for tenant, _ in taken if is_whole))
                    new[key] = summary = Summary(
                        {tenant: rows.rows_of(its) for tenant, its in items.items()},
                        {slice_.tenant: slice_.catalog.last_seqno for slice_ in slices},
                        sum([size_of(item) for its in items.values() for item in its]),
                    )
                    group.start(writing.write(key, seal_summary(key, summary)))
                    group.start(writing.write(items_key(key), seal_items(key, public, items)))
                    del items
                    if is_whole:
                        break
                    await asyncio.sleep(0)

    def _export(self, taken: list[tuple[bytes, list[bytes]]]) -> Items:
        """One carbon's share of the changes."""
        items, count, size = Items(), 0, 0
        while self._changed and count < CARBON_ITEMS and size < CARBON_BYTES:
            tenant, changed = next(iter(self._changed.items()))
            keys = list(islice(changed, CARBON_ITEMS - count))
            if self._replica.find(tenant):
                some, used = self._replica.peer_view(tenant).export(keys)
                items.setdefault(tenant, []).extend(map(self._without_the_erased, some))
                count, size = count + used, size + sum(map(size_of, some))
                del keys[used:]
            else:
                self._replica.require_open()
            taken.append((tenant, keys))
            for key in keys:
                del changed[key]
            if not changed:
                del self._changed[tenant]
        return items

    def _without_the_erased(self, item: Item) -> Item:
        """A stub names those whose erasure took it, until its replica is purged, which the bundle is first."""
        if not (item.head.purged and (subjects := list(unpack(item.head.subjects)))):
            return item
        erased = self._replica.context.door.logged.among(subjects, self._purged_through)
        return Item(replace(item.head, subjects=b"".join(each for each in subjects if each not in erased)), item.body)

    def _learn(self, key: bytes, summary: Summary) -> None:
        self._known[key] = summary
        if (fullness := _fullness(summary)) < 0.5:
            self._small[key] = fullness

    def _forget_unlisted(self) -> None:
        for key in self._known.keys() - self._binding.held.carbons.keys():
            self._covered.discard(key)
            for each in self._known, self._small, self._doomed:
                each.pop(key, None)

    async def _find(self, tenants: Collection[bytes], holds: Callable[[rows.Comparison], bool]) -> list[bytes]:
        """The carbons for which that holds in one of these tenants, or which have one that is gone."""

        def is_found(tenant: bytes, its: bytes) -> bool:
            return not (slice_ := self._replica.find(tenant)) or holds(rows.Comparison(its, slice_))

        found = list[bytes]()
        async for some in paced(list(self._known.items()) if tenants else (), CARBONS_A_STEP):
            for key, summary in some:
                found += [key] * any(is_found(t, its) for t, its in summary.rows.items() if its and t in tenants)
        return found

    # Purging and tidying. `save` returns once a saving that began after its call has ended.

    async def purge(self, tenants: Collection[bytes], through: int, save: Callable[[], Awaitable[None]]) -> None:
        """Afterwards the carbons hold only such items of these tenants as live, or were copied since the call."""
        self._purged_through = max(self._purged_through, through)
        if not self.are_in_use:
            return
        for slice_ in filter(None, map(self._replica.find, tenants)):
            await slice_.hide_rest()
        await save()
        tainted = await self._find(tenants, lambda found: found.has_more_than_the_living)
        await self._copy_again(tainted, save)
        listed = (await self._binding.peek(self._replica.number)).carbons
        if not listed.keys().isdisjoint(tainted):
            raise Unavailable("the recovery bundle still has the key of a purged copy of writes")

    async def tidy(self, save: Callable[[], Awaitable[None]]) -> None:
        """A give-up loads the newest whole snapshot, so a carbon need not wait for the older ones to go.

        The log then keeps that snapshot. If it is damaged, or the binder is lost, only a new one has every write.
        """
        if not self.are_in_use:
            return
        await save()
        gone, state = await self._binding.look(), self._state
        lost = [key for key, its in self._known.items() if key in gone or (its.rows and items_key(key) in gone)]
        await self._copy_again(lost, save)
        dates, newest = self._binding.held.carbons, state.snapshots.newest_whole
        snapshots = state.snapshots
        if 0 < newest < self._binding.held.builds_on and not (snapshots.taking or snapshots.restoring):
            await self._primary.propose(
                c.TakeSnapshot(f"auto-{snapshots.taken + 1}", self._replica.env.wall_ms(), None)
            )
        if covered := {key for key, taken in dates.items() if taken is not None and taken < newest}:
            if snapshots.built_on < newest and state.version >= c.CarbonsBuildOn.since:
                await self._primary.propose(c.CarbonsBuildOn(newest))
                if snapshots.built_on < newest:  # it has just been deleted
                    return
            await self._replica.follower.bundled(state.position)
            await self._binding.change(lambda old: replace(old, builds_on=max(old.builds_on, newest)))
            self._covered |= covered & self._known.keys()
            await save()

    async def _copy_again(self, keys: list[bytes], save: Callable[[], Awaitable[None]]) -> None:
        """A few at a time, since clients' writes share these rounds."""
        async for some in paced(keys, CARBONS_A_STEP):
            self._doomed |= dict.fromkeys(filter(self._known.__contains__, some))
            await save()
