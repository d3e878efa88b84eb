"""A shard's write backups, as one primary keeps them, where a minority of the nodes can hold every disk of a write.

Together they are a partial replica: each item that has changed since a snapshot, as the slice had them all in one step.
None is ever read to be rewritten. Its keys are noted as changed, and it is dropped as their new backups are listed. So
nothing is in a backup that has not just left the slice, and a purge drops every backup with anything that has died or
changed there.

Backups are made at checkpoints. Until then the same items are in entries of the recovery log, taken in the same way.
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
from efface.base.tasks import TaskGroup, paced, paced_by, together
from efface.bundle.entries import Changes
from efface.bundle.envelopes import Envelope
from efface.bundle.recovery_records import PARALLEL, RecoveryManifest, items_key
from efface.bundle.sealing import new_key
from efface.bundle.stores.objects import Full
from efface.bundle.write_backups import ITEMS, Items, Summary, open_summary, seal_filed, seal_items, seal_summary
from efface.cluster.control import commands as c
from efface.cluster.control.write_backups import archive_for
from efface.engine.heads import keys_in
from efface.engine.slice import size_of
from efface.shard.recovery import rows
from efface.shard.recovery.manifest_writer import Edit, ManifestWriter, Writing, unchanged
from efface.shard.replica import Replica
from efface.shard.restore_subjects import keys_in_steps

WRITE_BACKUP_BYTES = 1 << 20
WRITE_BACKUP_ITEMS = 512
SMALL_WRITE_BACKUPS = 32  # then the smallest are merged
WRITE_BACKUPS_A_STEP = 8
UNFOLDED_ITEMS = 4096  # of one tenant. Then a checkpoint does not wait for its minute
ENTRY_ITEMS = 256  # more go straight to a checkpoint
SMALL_SHARD_ITEMS = 4096  # such a shard is copied whole when its write backups begin, so they need no snapshot
SNAPSHOT_BYTES, SNAPSHOT_SHARE = 64 << 20, 0.1  # backups beyond both this size and this share of the shard get one


Keys = dict[bytes, dict[bytes, int]]  # by tenant, each with the number of its last note


class Leader(Protocol):
    """What the recovery records need of their primary."""

    async def propose(self, *commands: c.Command) -> int: ...

    async def merged(self) -> None: ...

    async def synced(self) -> None: ...

    async def committed(self) -> None: ...

    @property
    def ticket(self) -> int: ...

    def note_copied(self, ticket: int) -> None: ...


def _fullness(summary: Summary) -> float:
    return max(summary.nbytes / WRITE_BACKUP_BYTES, sum(map(rows.count, summary.rows.values())) / WRITE_BACKUP_ITEMS)


def _weight_of(changes: Changes) -> int:
    """As `_fullness`, in bytes."""
    return max(
        len(changes.items), WRITE_BACKUP_BYTES * sum(map(rows.count, changes.rows.values())) // WRITE_BACKUP_ITEMS
    )


class WriteBackups:
    def __init__(self, replica: Replica, manifest_writer: ManifestWriter, primary: Leader) -> None:
        self._replica, self._state, self._manifest_writer, self._primary = (
            replica,
            replica.state,
            manifest_writer,
            primary,
        )
        self._changed, self._unrecorded, self._noted = (
            Keys(),
            Keys(),
            0,
        )  # since the last checkpoint, and entry
        self._envelope: Envelope | None = None
        is_serving = bool(replica.shard.trusted) and replica.phase.may_read and self.are_needed
        # Each slice's last seqno as the term began, until it has noted what earlier terms may have left uncopied.
        self._inherited = {each.tenant: each.catalog.last_seqno for each in replica.slices()} if is_serving else None
        self._known: dict[bytes, Summary] = {}
        self._small: dict[bytes, float] = {}  # how full those are that are worth merging
        self._doomed: dict[bytes, None] = {}  # those whose items are to be copied again
        self._covered: set[bytes] = set()  # those that a snapshot has made needless
        self._dropping: set[bytes] = set()  # the tenants that have forgotten items
        self._archive = ""  # for which it has taken up the write backups of earlier terms, or begun anew
        self._recorded_for = ""  # the same for entries alone
        self._purged_through = 0  # a position of the log
        self.losses = 0  # how often it has found some lost
        self.lacks_room = False  # more of them would take what the bundle's disk keeps for erasures

    @property
    def are_needed(self) -> bool:
        """Whether a change is shown only after a saving."""
        return bool(archive_for(self._state))

    @property
    def are_in_use(self) -> bool:
        return self.are_needed or bool(self._archive or self._manifest_writer.held.archive)

    @property
    def have_unrecorded(self) -> bool:
        return bool(self._unrecorded)

    @property
    def are_many(self) -> bool:
        return sum(map(len, self._unrecorded.values())) >= ENTRY_ITEMS

    @property
    def must_begin_or_end(self) -> bool:
        return (archive := archive_for(self._state)) != self._archive or (bool(archive) and self._is_unlogged)

    @property
    def _is_unlogged(self) -> bool:
        return self._replica.number not in self._state.snapshots.write_backup_bases

    def note(self, tenant: bytes, keys: Iterable[bytes]) -> bool:
        """In the step in which these items are put. Returns whether a checkpoint is due."""
        if not self.are_in_use:
            return False
        self._noted += 1
        if noted := dict.fromkeys(keys, self._noted):
            self._unrecorded.setdefault(tenant, {}).update(noted)
        self._note_changed(tenant, noted)
        return len(self._changed[tenant]) >= UNFOLDED_ITEMS

    def _note_changed(self, tenant: bytes, keys: Iterable[bytes]) -> None:
        self._changed.setdefault(tenant, {}).update(dict.fromkeys(keys, 0))

    def note_drop(self, tenant: bytes) -> bool:
        """Returns whether a checkpoint is due."""
        self._dropping.add(tenant)
        return self.are_in_use

    async def _look_at_room(self) -> None:
        try:
            if archive_for(self._state):
                await self._manifest_writer.access.bundle.store.require_room(WRITE_BACKUP_BYTES)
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

    # Entries

    @property
    def take_entries(self) -> bool:
        """Whether the log says that they count, and that the write backups have all that came before them."""
        is_begun = self._state.snapshots.counts_write_backups_of(self._recorded_for) and not self._is_unlogged
        return (is_begun and bool(self._envelope)) or not self.are_needed

    @property
    def need_manifest(self) -> bool:
        """Its replica has just started, so only the manifest can tell what earlier terms have left uncopied."""
        return self.are_needed and not self._is_unlogged and self._inherited is None and not self._recorded_for

    async def prepare_entries(self) -> bool:
        """False if only a checkpoint can do that."""
        if not self.are_needed:
            return True
        if self._inherited is not None and not self._is_unlogged:
            await self._primary.merged()
            await self._note_inherited(self._inherited)
            self._inherited, self._recorded_for = None, self._recorded_for or archive_for(self._state)
        public = await self._manifest_writer.access.public_key()
        if not self._envelope or self._envelope.recipient != public:
            self._envelope = Envelope(public)
        return self.take_entries

    async def _note_inherited(self, seqnos: dict[bytes, int]) -> None:
        """Without the manifest: a change is shown only once the bundle has it, and all that was put before it."""
        for slice_ in self._replica.slices():
            heads, unshown = slice_.catalog.heads, sorted(slice_.unconfirmed)
            shown = heads.last_living_seqno(seqnos.get(slice_.tenant, 0), but=heads.find(keys_in(b"".join(unshown))))
            if keys := [*unshown, *sorted(heads.keys_after(shown))]:
                self.note(slice_.tenant, keys)
            await asyncio.sleep(0)

    def take_for_entry(self) -> tuple[dict[bytes, bytes], bytes]:
        """The rows and the sealed items of one entry's share."""
        if not (self.are_needed and self._envelope):
            self._unrecorded = {}
            return {}, b""
        taken: list[tuple[bytes, list[bytes]]] = []
        try:
            items = {tenant: its for tenant, its in self._export(self._unrecorded, taken).items() if its}
        except BaseException:
            for tenant, keys in taken:
                self.note(tenant, keys)
            raise
        its_rows = {tenant: rows.rows_of(its) for tenant, its in items.items()}
        return its_rows, self._envelope.seal(ITEMS, items) if items else b""

    async def file(self, writing: Writing, terms: list[list[Changes]]) -> list[bytes]:
        """Writes the items of earlier terms' entries as write backups, and returns their keys."""
        keys = list[bytes]()
        for term in terms if self._manifest_writer.held.archive else ():
            async for some in paced_by((each for each in term if each.items), WRITE_BACKUP_BYTES, _weight_of):
                tenants = dict.fromkeys(tenant for each in some for tenant in each.rows)
                its_rows = {tenant: b"".join([each.rows.get(tenant, b"") for each in some]) for tenant in tenants}
                summary, key = Summary(its_rows, {}, sum(len(each.items) for each in some)), new_key()
                await together(
                    writing.write(key, seal_summary(key, summary)),
                    writing.write(items_key(key), seal_filed(key, [each.items for each in some])),
                )
                keys.append(key)
        return keys

    # Checkpoints

    @contextlib.asynccontextmanager
    async def saving(self) -> AsyncIterator[Edit]:
        """Around a change of the recovery manifest that makes this edit. One at a time."""
        if not self.are_in_use:
            yield unchanged
            return
        await self._manifest_writer.claim()
        await self._primary.merged()  # until then the write backups may have more than the slice
        if not (archive := archive_for(self._state)):
            await self._primary.synced()
            yield lambda manifest: replace(manifest, write_backups={}, archive="", builds_on=0)
            self._archive, self._recorded_for, self._changed, self._unrecorded = "", "", {}, {}
            self._forget_unlisted()
            self._primary.note_copied(0)
            return
        begin = await self._begin(archive) if self.must_begin_or_end else unchanged
        old = await self._retire()
        taken: list[tuple[bytes, list[bytes]]] = []
        new: dict[bytes, Summary] = {}

        def edit(manifest: RecoveryManifest) -> RecoveryManifest:
            manifest = begin(manifest)
            kept = {key: at for key, at in manifest.write_backups.items() if key not in old}
            return replace(manifest, write_backups=kept | dict.fromkeys(new))

        try:
            with self._manifest_writer.writing() as writing:
                ticket, noted = await self._copy_changes(writing, taken, new)
                await self._primary.synced()
                await self._replica.follower.bundled(self.relied_on(tenant for tenant, _ in taken))
                yield edit
        except BaseException:
            for tenant, keys in taken:
                self._note_changed(tenant, keys)
            raise
        finally:
            for key, summary in new.items():
                self._learn(key, summary)
            self._forget_unlisted()
        if begin is not unchanged:
            await self._log_base(archive)
            self._archive, self._recorded_for, self._inherited = archive, archive, None
        later = ({key: at for key, at in its.items() if at > noted} for its in self._unrecorded.values())
        self._unrecorded = {tenant: its for tenant, its in zip(self._unrecorded, later, strict=True) if its}
        self._primary.note_copied(ticket)

    def relied_on(self, tenants: Iterable[bytes]) -> int:
        """The position through which a restore must have the log, to make sense of these tenants' items."""
        known = map(self._state.tenants.__getitem__, tenants)
        changes = (max(one.shaped_at, one.flipped_at, one.model_at, one.next_model_at, one.erased_at) for one in known)
        return max(changes, default=0)

    async def _begin(self, archive: str) -> Edit:
        """Notes what the first saving must copy, and returns how it changes the recovery manifest."""
        held, slices = self._manifest_writer.held, self._replica.slices()
        if self._state.snapshots.counts_write_backups_of(held.archive):
            is_whole = await self._take_up()
            # If the log has not followed them, neither their first snapshot nor a later one need have stayed.
            builds_on = held.builds_on if is_whole and not self._is_unlogged else await self._next_snapshot()
            return lambda manifest: replace(manifest, builds_on=max(manifest.builds_on, builds_on))
        count = sum(len(slice_.catalog.heads) for slice_ in slices)
        is_small = count <= SMALL_SHARD_ITEMS and self._replica.nbytes <= SNAPSHOT_BYTES
        for slice_ in slices:
            self._note_changed(slice_.tenant, slice_.unconfirmed)  # which a snapshot may leave out
        if is_small:
            await self._note_since({})
        builds_on = 0 if is_small else await self._next_snapshot()
        return lambda manifest: replace(manifest, write_backups={}, archive=archive, builds_on=builds_on)

    async def _take_up(self) -> bool:
        """An earlier primary may have committed more than it has copied. Returns whether no write backup is lost."""
        through, is_whole = dict[bytes, int](), True
        async for listed, summary in self.summaries():
            self._learn(listed, summary or Summary({}, {}, 0))
            if not summary:
                self._doomed[listed], is_whole = None, False
            for tenant, seqno in self._known[listed].through.items():
                through[tenant] = max(seqno, through.get(tenant, 0))
        await self._note_since(through)
        self._forget_unlisted()
        return is_whole

    async def _note_since(self, seqnos: dict[bytes, int]) -> None:
        for slice_ in self._replica.slices():
            heads, copied = slice_.catalog.heads, seqnos.get(slice_.tenant, -1)
            if heads.last_seqno > copied:
                async for keys in keys_in_steps(slice_):
                    are_newer = heads.column("seqno", heads.find(keys_in(b"".join(keys)))).astype("i8") > copied
                    self._note_changed(slice_.tenant, compress(keys, are_newer.tolist()))

    async def _next_snapshot(self) -> int:
        """The number of the first that will surely have all that has been put."""
        await self._primary.synced()
        await self._primary.propose()
        return self._state.snapshots.taken + 1

    async def _log_base(self, archive: str) -> None:
        """The log then keeps that snapshot, or has it taken."""
        number, snapshots, builds_on = self._replica.number, self._state.snapshots, self._manifest_writer.held.builds_on
        if self._is_unlogged or builds_on > max(snapshots.write_backup_bases.get(number, 0), snapshots.built_on):
            await self._primary.propose(c.WriteBackupsBegun(number, archive, builds_on))

    async def summaries(self) -> AsyncIterator[tuple[bytes, Summary | None]]:
        """The newest first. None for one that is lost."""
        async for key, stored in self._manifest_writer.read(
            self._replica.number, reversed(self._manifest_writer.held.write_backups)
        ):
            if (summary := open_summary(key, stored)) is None:
                self.note_loss()
            yield key, summary

    def note_loss(self) -> None:
        self.losses += 1
        problem = f"found that the recovery bundle has lost copies of writes to shard {self._replica.number}"
        cure = "Take a snapshot. If the shard was given up, first send its writes since the last one again"
        self._replica.env.notices.warning("carbons_lost", f"{problem}. {cure}")

    async def _retire(self) -> set[bytes]:
        """The write backups that the next ones replace. Those say again how far each of their tenants is copied."""
        dropping, self._dropping = self._dropping, set()
        self._doomed |= dict.fromkeys(await self._find(dropping, lambda found: found.has_dropped))
        room = 1.0 if len(self._small) >= SMALL_WRITE_BACKUPS else 0.0
        for key in sorted(self._small, key=self._small.__getitem__) if room else ():
            if (room := room - self._small[key]) >= 0:
                self._doomed[key] = None
        for key in (old := [*self._doomed, *sorted(self._covered)]):
            for tenant in dict.fromkeys([*(summary := self._known[key]).through, *summary.rows]):
                self._note_changed(tenant, [] if key in self._covered else rows.keys_of(summary.rows.get(tenant, b"")))
        return set(old)

    async def _copy_changes(
        self, writing: Writing, taken: list[tuple[bytes, list[bytes]]], new: dict[bytes, Summary]
    ) -> tuple[int, int]:
        """Until a step in which none is left, so that no artifact is copied without what it was made from.

        Returns the primary's ticket in that step, and the number of the last note.
        """
        public = await self._manifest_writer.access.public_key()
        is_whole, reach = not self._changed, (self._primary.ticket, self._noted)
        while not is_whole:
            async with TaskGroup() as group:
                for _ in range(PARALLEL // 2):
                    items = self._export(self._changed, taken)
                    is_whole, reach, key = not self._changed, (self._primary.ticket, self._noted), new_key()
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
        return reach

    def _export(self, due: Keys, taken: list[tuple[bytes, list[bytes]]]) -> Items:
        """One write backup's share of them."""
        items, count, size = Items(), 0, 0
        while due and count < WRITE_BACKUP_ITEMS and size < WRITE_BACKUP_BYTES:
            tenant, changed = next(iter(due.items()))
            keys = list(islice(changed, WRITE_BACKUP_ITEMS - count))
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
                del due[tenant]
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
        for key in self._known.keys() - self._manifest_writer.held.write_backups.keys():
            self._covered.discard(key)
            for each in self._known, self._small, self._doomed:
                each.pop(key, None)

    async def _find(self, tenants: Collection[bytes], holds: Callable[[rows.Comparison], bool]) -> list[bytes]:
        """The write backups for which that holds in one of these tenants, or which have one that is gone."""

        def is_found(tenant: bytes, its: bytes) -> bool:
            return not (slice_ := self._replica.find(tenant)) or holds(rows.Comparison(its, slice_))

        found = list[bytes]()
        async for some in paced(list(self._known.items()) if tenants else (), WRITE_BACKUPS_A_STEP):
            for key, summary in some:
                found += [key] * any(is_found(t, its) for t, its in summary.rows.items() if its and t in tenants)
        return found

    # Purging and tidying. `save` returns once a checkpoint that began after its call has ended.

    async def begin_purge(self, tenants: Collection[bytes], through: int) -> None:
        """Afterwards nothing is copied that these tenants' erasures have reached."""
        self._purged_through = max(self._purged_through, through)
        for slice_ in filter(None, map(self._replica.find, tenants)) if self.are_in_use else ():
            await slice_.hide_rest()

    async def purge(self, tenants: Collection[bytes], save: Callable[[], Awaitable[None]]) -> None:
        """Afterwards the write backups hold only such items of these tenants as live, or were copied since it began."""
        if not self.are_in_use:
            return
        await save()
        tainted = await self._find(tenants, lambda found: found.has_more_than_the_living)
        await self._copy_again(tainted, save)
        listed = (await self._manifest_writer.peek(self._replica.number)).write_backups
        if not listed.keys().isdisjoint(tainted):
            raise Unavailable("the recovery bundle still has the key of a purged copy of writes")

    async def tidy(self, save: Callable[[], Awaitable[None]]) -> None:
        """After a checkpoint."""
        if not self.are_in_use:
            return
        gone, archive = await self._manifest_writer.look(), self._archive
        lost = [key for key in self._known if key in gone or items_key(key) in gone]
        await self._copy_again(lost, save)
        if archive and self._manifest_writer.held.archive != archive:  # they may be sealed to a lost cluster's key
            await self._copy_again(list(self._known), save)
            await self._manifest_writer.change(lambda old: replace(old, archive=old.archive and self._archive))
        dates = self._manifest_writer.held.write_backups.values()
        if None in dates and self._state.snapshots.taken > max(at or 0 for at in dates):  # it costs an entry of the log
            await self._date_new()
        await self._drop_covered(save)
        await self._limit_size()

    async def _drop_covered(self, save: Callable[[], Awaitable[None]]) -> None:
        """A give-up loads the newest whole snapshot, so a write backup need not wait for the older ones to go.

        The log then keeps that snapshot. If it is damaged, only a new one has every write.
        """
        state, snapshots = self._state, self._state.snapshots
        dates, newest = self._manifest_writer.held.write_backups, snapshots.newest_current
        if covered := {key for key, taken in dates.items() if taken is not None and taken < newest}:
            if snapshots.built_on < newest:
                await self._primary.propose(c.WriteBackupsBuildOn(newest))
                if snapshots.built_on < newest:  # it has just been deleted
                    return
            await self._replica.follower.bundled(state.position)
            await self._manifest_writer.change(lambda old: replace(old, builds_on=max(old.builds_on, newest)))
            self._covered |= covered & self._known.keys()
            await save()

    async def _limit_size(self) -> None:
        """Has a snapshot taken, after which all of today's write backups can go."""
        snapshots, nbytes = self._state.snapshots, sum(summary.nbytes for summary in self._known.values())
        is_busy = snapshots.taking or snapshots.moving or snapshots.trouble
        if nbytes > max(SNAPSHOT_BYTES, SNAPSHOT_SHARE * self._replica.nbytes) and not is_busy:
            taken = await self._date_new()
            if snapshots.taken == taken:
                await self._primary.propose(snapshots.next_interim(self._replica.env.wall_ms()))

    async def _date_new(self) -> int:
        """Gives each new write backup the number of the last snapshot that may lack its items, and returns that."""
        new = {key for key, at in self._manifest_writer.held.write_backups.items() if at is None}
        await self._primary.committed()  # a snapshot leaves out a new record that is not shown yet
        taken = await self._next_snapshot() - 1

        def dated(old: RecoveryManifest) -> RecoveryManifest:
            return replace(
                old, write_backups={key: taken if key in new else at for key, at in old.write_backups.items()}
            )

        await self._manifest_writer.change(dated)
        return taken

    async def _copy_again(self, keys: list[bytes], save: Callable[[], Awaitable[None]]) -> None:
        """A few at a time, since clients' writes share these rounds."""
        async for some in paced(keys, WRITE_BACKUPS_A_STEP):
            self._doomed |= dict.fromkeys(filter(self._known.__contains__, some))
            await save()
