"""What a cluster has left in its two places, opened with the operator's key. It only reads, so it may still live."""

import asyncio
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from functools import partial
from itertools import chain

import apsw
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey

from efface.base.config.settings import ConfigError
from efface.bundle import succession
from efface.bundle.recovery_log import gate, runs
from efface.bundle.recovery_log.gate import Gate
from efface.bundle.recovery_log.reading import Runs, control_runs
from efface.bundle.recovery_log.segments import Run
from efface.bundle.sealing import new_key
from efface.bundle.stores.objects import ObjectStore
from efface.bundle.tail import Bundle, Tail
from efface.cluster.bundling.union import united
from efface.cluster.control import commands as c
from efface.cluster.control.local_log import LocalLog
from efface.cluster.control.state import ClusterState
from efface.snapshots import heartbeats
from efface.snapshots.bundle import HEAD, Catalog, Head, Turn, read_log_part
from efface.snapshots.inventory import Inventory
from efface.snapshots.section import Section, Ticket
from efface.snapshots.sites import MARKERS, Site, for_each

Pages = AsyncIterator[list[bytes]]
OpenStore = Callable[[str], ObjectStore]
Work = Callable[[Section, bytes], Awaitable[object]]


class Remains:
    def __init__(self, content: ObjectStore, bundle: ObjectStore, operator_key: X25519PrivateKey, head: Head) -> None:
        self.secret = head.secret(operator_key)
        self.catalog, self._head = head.catalog(self.secret), head
        public_key, credentials = (
            operator_key.public_key().public_bytes_raw(),
            self.catalog.credentials.opened(operator_key),
        )
        self.site = Site(content, bundle, head.cluster, credentials, public_key, False, asyncio.to_thread)
        self.log = Bundle(bundle, head.cluster, credentials, public_key)
        self._holder = self.log  # of the tail: the old place, if a move was cut off just after it had marked that one
        self.tail: Tail | None = None  # formats 1 and 2 have none
        self.mirrors: dict[Bundle, Gate] = {}  # those that were given
        self.recorded = Runs([], True)  # what the recovery log adds to it
        self._noted_runs: list[Run] = []  # in the snapshots' place
        self._mirrored_runs: list[Run] = []  # those there that stand in for the bundle's or a mirror's
        self.missed_links: set[bytes] = set()  # of entries that those follow, and that the replayed log lacks
        self.heartbeat: heartbeats.LeaderHeartbeat | None = (
            None  # in the snapshots' place, as of before the bundle was read
        )
        self.noted: Tail | None = None  # the same of how far the log had come
        self.state, self.last_entry = ClusterState(), b""
        self.unlogged_through = 0  # the number of the last snapshot of a release that logged no subjects
        self.is_of_first_releases = False  # such a release wrote the last entry
        self.moves: set[str] = set()  # those that cannot have left this bundle behind. Their request does not show that

    @classmethod
    async def open(
        cls,
        content: ObjectStore,
        bundle: ObjectStore,
        operator_key: X25519PrivateKey,
        open_store: OpenStore,
        stand_in: Bundle | None = None,
        mirrors: Sequence[ObjectStore] = (),
    ) -> "Remains":
        """With a `stand_in`, which has the cluster's secrets, a bundle that has no head counts as one with no keys."""
        if stored := await bundle.get(HEAD):
            head = Head.decode(stored.data, bundle.place)
        elif stand_in:
            public_key = operator_key.public_key().public_bytes_raw()
            head = Head.of(stand_in.cluster, Catalog("", stand_in.credentials), new_key(), public_key)
        elif log := await Bundle.unlock(bundle, operator_key):
            succession.require_unmoved(log, await log.require())
            raise ConfigError(f"{bundle.place} holds the keys of no snapshot. Give the nodes' data with --folder")
        else:
            raise ConfigError(f"{bundle.place} holds no recovery bundle")
        if head.moved_to:
            raise ConfigError(f"the recovery bundle has moved from {bundle.place} to {head.moved_to}")
        remains = cls(content, bundle, operator_key, head)
        remains.heartbeat = await heartbeats.read(content, head.cluster)
        await remains._read_notes()
        await remains.refresh()
        for mirror in map(remains.log.at, mirrors):
            if (found := (await gate.read(mirror)).gate) is None or not found.mirror:
                raise ConfigError(f"{mirror.store.place} holds no mirror of this cluster's recovery bundle")
            remains.mirrors[mirror] = found
        remains.recorded = await control_runs(remains.places)  # before the tail, for which a living cluster deletes it
        remains.tail = tail = await remains.log.read()
        for mirror, found in remains.mirrors.items():
            if tail and found.origin != tail.origin:
                raise ConfigError(f"{mirror.store.place} is the mirror of another recovery bundle, as of a drill")
        if tail and tail.moved_to:
            remains._holder = remains.log.at(open_store(tail.moved_to)) if tail.is_incoming else remains.log
            remains.tail = await succession.last_tail(remains._holder, remains.log, tail)
            if remains.tail is None:
                succession.require_unmoved(remains.log, tail)
        return remains

    async def _read_notes(self) -> None:
        """A run there shows that the bundle had come as far as its start. Its own entries may not have got there."""
        beside = self.log.at(self.site.content)
        found, self.noted = (await control_runs([beside])).runs, await beside.read(succession.POSITION)
        self._mirrored_runs = [run for run in found if run.is_mirrored]
        found = [run for run in found if not run.is_mirrored]
        notes = [*([self.noted] if self.noted else []), *(Tail(run.origin, run.generation, run.after) for run in found)]
        self.noted = max(notes, key=lambda note: (note.generation, note.position), default=None)
        self._noted_runs = [run for run in found if self.noted and run.generation == self.noted.generation]

    @property
    def places(self) -> list[Bundle]:
        """Of the recovery log, the bundle first."""
        return [self.log, *self.mirrors]

    @property
    def _runs(self) -> list[Run]:
        return runs.counting(self.tail, [*self.recorded.runs, *self._mirrored_runs]) if self.tail else []

    @property
    def whole_tail(self) -> Tail:
        return runs.continued(self.tail or Tail("", 0), self._runs)

    @property
    def bundled_through(self) -> int:
        """How far the bundle itself has the log."""
        return max([self.whole_tail.position, *(part.last for part in self.catalog.log)])

    @property
    def whereabouts(self) -> str:
        """For a refusal, if the log that was replayed has the snapshots in another place than the one given."""
        place = self.state.settings.values.get("snapshot_dir")
        return f". The cluster last kept its snapshots in {place}" if place and place != self.site.content.place else ""

    async def refresh(self) -> None:
        head, _ = await self.site.head()
        if head and head != self._head:
            self.catalog, self._head = head.catalog(self.secret), head

    async def pages(self, others: Sequence[LocalLog] = ()) -> Pages:
        """Formats 1 and 2 kept the log under the head. It counts while it is there, since the tail may be shorter."""
        if parts := self.catalog.log:
            others = [*others, earlier := LocalLog(apsw.Connection(""))]
            for part in parts:
                earlier.append([(c.decode(raw), raw) for raw in await read_log_part(self.site.bundle, part)])
        recorded = (
            self._runs if self.tail else [*self.recorded.runs, *self._mirrored_runs]
        )  # they may outlast the bundle
        strays = await runs.strays(self._holder, whole := self.whole_tail, recorded)

        def noted_after(position: int, link: bytes) -> list[bytes]:
            """They must not make an old copy of the bundle look like the present one."""
            return runs.continuation(link, self._noted_runs) if self.noted and self.noted.position <= position else []

        async for page in united(self._holder.pages(whole), others, noted_after, strays):
            yield page

    async def replay(self, pages: Pages, keep: Callable[[list[bytes]], object] | None = None) -> None:
        state, last, whole = ClusterState(), b"", self.whole_tail
        missed = {run.previous for run in runs.counting(whole, self._mirrored_runs) if run.after > whole.position}
        async for page in pages:
            if keep:
                keep(page)
            for last in page:
                entry = c.decode(last)
                state.position = entry.position
                if missed:
                    missed.discard(c.link_of(last))
                for command in entry.commands:
                    state.apply(command)
                    if isinstance(command, c.MoveArchive | c.AdvanceArchiveMove | c.Restored):
                        moves = state.snapshots.moves.items()
                        self.moves.update(name for name, move in moves if move.stage == "ended" or not move.abandon)
                    if isinstance(command, c.Restored):
                        self.moves.update(command.overlooked)
                self.is_of_first_releases = entry.format == 1
                if self.is_of_first_releases:
                    self.unlogged_through = state.snapshots.taken
        self.state, self.last_entry, self.missed_links = state, last, missed

    async def require_current(self) -> None:
        """Of the log that was replayed: neither place may show that the cluster went on without this bundle."""
        content, bundle, marker = self.site.content.place, self.site.bundle.place, self.state.snapshots.marker
        successor = self.tail and await succession.successor_of(self.log, self.whole_tail, self.site.stores)
        if successor or (marker and await self.site.is_disowned(marker)):
            raise ConfigError(
                f"{bundle} was abandoned by `efface snapshot move --abandon`, and lacks the erasures since. Give the"
                f" bundle that took its place{f', which was {successor}' if successor else ''}"
            )
        generation = max(self.tail.generation if self.tail else 0, self.state.bundle.generation)
        if self.noted and (self.noted.generation > generation or self.noted.position > self.state.position):
            if not self.bundled_through:
                raise ConfigError(
                    f"{content} shows that the cluster went on after the folders' logs end, and erasures since would"
                    " be forgotten. Give the bundle, or later folders"
                )
            raise ConfigError(
                f"{bundle} is an old copy of the recovery bundle: {content} shows that the cluster went on, and"
                " erasures since would be forgotten. Give the current bundle, or a surviving node's log with --log"
            )

    async def restorable(self) -> dict[str, bool]:
        """The snapshots that this copy of the folder has seen finished, oldest first, and if all files are there."""
        inventory = await Inventory.take(self.site, self.catalog.archive)
        missing = await self.each_slice(lambda section, _: inventory.missing(section))
        newest, found = self.heartbeat.newest if self.heartbeat else 0, {}
        for name, snapshot in self.state.snapshots.by_id.items() if await self.site.content.names(MARKERS) else ():
            is_all_there = not any(loss.first <= snapshot.number <= loss.last for loss in missing)
            is_ready = snapshot.number in self.catalog.ready and snapshot.state != "failed"
            if is_ready and (is_all_there or snapshot.number <= newest):
                found[name] = is_all_there
        return found

    async def each_slice(self, work: Work) -> list[c.Loss]:
        """Returns what the work found damaged. It is repeated if a purge has replaced the keys meanwhile."""
        losses, known = list[c.Loss](), self.state.tenants
        for shard in range(len(self.state.shards)):
            section, head = await self.section(shard), self._head
            while section.losses and await self._has_changed(head):
                section, head = await self.section(shard), self._head
            tenants = [tenant for tenant in section.slices if tenant in known and not known[tenant].gone]
            losses += chain(section.losses, *await for_each(tenants, partial(self._in_slice, work, section, head)))
        return losses

    async def _in_slice(self, work: Work, section: Section, head: Head, tenant: bytes) -> list[c.Loss]:
        while ref := section.slices.get(tenant):
            alone = Section(self.site, self._ticket(section.shard), {tenant: ref})
            await work(alone, tenant)
            if alone.losses and await self._has_changed(head):
                section, head = await self.section(section.shard), self._head
            if not alone.losses or section.slices.get(tenant) == ref:
                return alone.losses
        return []

    async def _has_changed(self, head: Head) -> bool:
        await self.refresh()
        return head is not self._head

    def _ticket(self, shard: int) -> Ticket:
        return Ticket(self.catalog.archive, shard, self.catalog.manifests.get(shard), Turn(0, 0))

    async def section(self, shard: int) -> Section:
        if earlier := {name.tenant: ref for name, ref in self.catalog.slices.items() if name.shard == shard}:
            return Section(self.site, self._ticket(shard), earlier)
        return await Section.read(self.site, self._ticket(shard))
