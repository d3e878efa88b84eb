"""A shard's recovery records, as one primary keeps them: it adds them, sorts them, purges them and lets old ones go.

A recovery segment is dropped as its successor is listed, or once every snapshot that is kept has its recovery records.
"""

import asyncio
from collections.abc import AsyncIterator, Collection, Iterable
from functools import partial

import numpy as np
from msgspec.structs import replace

from efface.base.backoff import with_backoff
from efface.base.errors import Unavailable
from efface.base.tasks import paced, paced_by, together
from efface.bundle.recovery_records import (
    PARALLEL,
    Commit,
    RecoveryManifest,
    RecoveryRecord,
    RecoveryRecords,
    recovery_segment_of,
    weight_of_all,
)
from efface.bundle.recovery_segments import (
    Rows,
    naming,
    open_recovery_segment,
    people_in,
    recovery_records_in,
    rows_of,
    seal_recovery_segment,
    without_people,
)
from efface.bundle.sealing import new_key
from efface.bundle.stores.objects import takes_any_writer
from efface.shard.recovery import sorting
from efface.shard.recovery.manifest_writer import Edit, ManifestWriter, Writing, unchanged
from efface.shard.recovery.sorting import Summary
from efface.shard.replica import Replica

RECENT_BYTES = 8 << 10  # then the recovery records in the manifest go into a segment
LOOK_S = 1.0
SEGMENTS_A_STEP = 64
SEGMENTS_A_CHANGE = 256

Written = dict[bytes, Summary]  # recovery segments that the recovery manifest does not list yet


def _count_of(pair: tuple[bytes, RecoveryRecord]) -> int:
    return sorting.count_of(pair[1].subjects or b"")


def _rows_of(recovery_records: RecoveryRecords) -> Rows:
    return rows_of((tenant, recovery_record) for tenant, some in recovery_records.items() for recovery_record in some)


def united(*all_recovery_records: RecoveryRecords) -> RecoveryRecords:
    united = RecoveryRecords()
    for tenant, some in (
        each for recovery_records in all_recovery_records for each in recovery_records.items() if each[1]
    ):
        united.setdefault(tenant, []).extend(some)
    return united


class RecoverySegments:
    def __init__(self, replica: Replica, manifest_writer: ManifestWriter) -> None:
        self._replica, self._state, self._manifest_writer = replica, replica.state, manifest_writer
        self._shard = replica.number
        self._known: dict[bytes, Summary] = {}
        self._tainted: set[bytes] = set()  # of those, the ones that may name somebody who is erased
        self._knows_all = False
        self._turn, self._recent_turn = asyncio.Lock(), asyncio.Lock()
        self._purges = 0  # that wait for their turn, or have it
        self.gaps = 0  # how often it has found recovery segments lost

    @property
    def reloaded_at(self) -> int:
        return self._state.losses.reloaded_at.get(self._shard, 0)

    # Reading

    async def all_of(self, shard: int) -> AsyncIterator[RecoveryRecords]:
        """Its primary may be replacing them, so a segment is lost only if the manifest goes on listing it."""
        seen, missed = set[bytes](), set[bytes]()
        while True:
            (manifest, later), count = await with_backoff(partial(self._manifest_writer.latest, shard)), len(missed)
            yield manifest.recent
            for changes in later.changes:
                yield changes.recovery_records
            async for key, stored in self._manifest_writer.read(
                shard, [key for key in manifest.recovery_segments if key not in seen], manifest
            ):
                seen.add(key)
                if (rows := open_recovery_segment(key, stored)) is None:
                    missed.add(key)
                else:
                    yield recovery_records_in(rows)
            if len(missed) == count:
                break
        has_gap = manifest.has_gap or not later.is_whole or missed & manifest.recovery_segments.keys()
        self.gaps += shard == self._shard and bool(missed & manifest.recovery_segments.keys())
        if has_gap and self._shard in self._state.losses.reloading:
            harm = f"so deleted records may be back on shard {self._shard}. Send the latest deletions and writes again"
            self._replica.env.notices.warning("facts_lost", f"found that the recovery bundle has lost facts, {harm}")

    async def last_commit(self) -> Commit:
        manifest, later = await self._manifest_writer.latest(self._shard)
        return commit if (commit := later.last_commit(manifest)).reloaded_at >= self.reloaded_at else Commit()

    # Adding

    async def add(self, recovery_records: RecoveryRecords, also: Edit = unchanged) -> None:
        """Writes the recovery manifest, even if there are none."""
        await (self._manifest_writer.announce if recovery_records else self._manifest_writer.claim)()
        async with self._recent_turn:
            await self._set_recent(united(self._manifest_writer.held.recent, recovery_records), also=also)

    async def _set_recent(
        self, recovery_records: RecoveryRecords, spills: bool = False, also: Edit = unchanged
    ) -> None:
        recent, spilled = (
            (RecoveryRecords(), recovery_records)
            if spills or weight_of_all(recovery_records) >= RECENT_BYTES
            else (recovery_records, RecoveryRecords())
        )

        def edit(manifest: RecoveryManifest) -> RecoveryManifest:
            return replace(also(manifest), recent=recent)

        with self._manifest_writer.writing() as writing:
            new, pairs = (
                Written(),
                ((tenant, recovery_record) for tenant, some in spilled.items() for recovery_record in some),
            )
            async for some in paced_by(pairs, sorting.RECOVERY_RECORDS_A_STEP, _count_of):
                parts = [rows_of(part) async for part in paced_by(some, sorting.SEGMENT_RECORDS, _count_of)]
                new |= await self._write(writing, sorting.cut(np.concatenate(parts)))
            await self._relist((), new, None, edit)

    async def _write(self, writing: Writing, recovery_segments: Iterable[Rows]) -> Written:
        new, is_in_bucket = Written(), takes_any_writer(self._manifest_writer.access.bundle.store)

        async def write(rows: Rows) -> None:
            new[key := new_key()] = sorting.summary_of(rows)
            await writing.write(key, seal_recovery_segment(key, rows, copies=1 if is_in_bucket else 2))

        async for some in paced(filter(len, recovery_segments), PARALLEL):
            await together(*map(write, some))
        return new

    async def _relist(self, old: Collection[bytes], new: Written, taken: int | None, edit: Edit = unchanged) -> None:
        """Lists the new recovery segments in place of the old ones."""

        def relist(manifest: RecoveryManifest) -> RecoveryManifest:
            kept = (
                {key: its for key, its in manifest.recovery_segments.items() if key not in old}
                if old
                else manifest.recovery_segments
            )
            return edit(replace(manifest, recovery_segments=kept | dict.fromkeys(new, taken)))

        try:
            await self._manifest_writer.change(relist)
        finally:  # it may fail to delete what it has dropped
            if old or new:
                listed = self._manifest_writer.held.recovery_segments
                self._known = {key: its for key, its in (self._known | new).items() if key in listed}
                self._tainted.intersection_update(listed)

    # Erasing

    async def screened(self, recovery_records: RecoveryRecords) -> RecoveryRecords:
        pairs = ((tenant, recovery_record) for tenant, some in recovery_records.items() for recovery_record in some)
        parts = paced_by(pairs, sorting.SEGMENT_RECORDS, _count_of)
        return united(*[recovery_records_in(await self._purged(rows_of(part))) async for part in parts])

    def _screened(self, rows: Rows) -> tuple[Rows, int]:
        """An erased record's recovery record stays, with no subjects, since the log may not have its key yet.

        Also returns a position that is no earlier than those erasures, or 0 if nothing has changed.
        """
        tenants = {key: self._state.tenants.get(key) for key in set(rows["tenant"].tolist())}
        erased_at = {key: its.erased_at for key, its in tenants.items() if its and (its.erased_at or its.gone)}
        if not erased_at:
            return rows, 0
        is_gone = np.zeros(len(rows), bool)
        for key in (key for key, its in tenants.items() if its and its.gone):
            is_gone |= rows["tenant"] == np.void(key)
        is_erased = naming(rows, self._replica.context.door.erased_people(sorted(people_in(rows))))
        changed = set(rows["tenant"][is_gone | is_erased].tolist())
        position = max((max(erased_at.get(key, 0), 1) for key in changed), default=0)
        return without_people(rows, is_erased)[~is_gone] if changed else rows, position

    async def purge(self, erasures: dict[bytes, bytes]) -> None:
        """Afterwards no recovery record names these targets, which are by tenant.

        If none did, the bundle may be away.
        """
        self._purges += 1
        try:
            await self._purge(erasures)
        finally:
            self._purges -= 1

    async def _purge(self, erasures: dict[bytes, bytes]) -> None:
        async with self._turn:
            knew_all = self._knows_all and self._manifest_writer.is_sure
            try:
                async with asyncio.timeout(LOOK_S if knew_all else None):
                    await self._look()
            except (Unavailable, TimeoutError) as failure:
                if not (knew_all and self._manifest_writer.is_sure):
                    raise Unavailable(str(failure) or "the recovery bundle is slow") from None
            await self._purge_recent()  # first, since they may be going into a recovery segment
            targets = sorting.starts_of(b"".join(erasures.values()))
            gone = {tenant for tenant in erasures if self._state.tenants[tenant].gone}
            async for some in paced(list(self._known.items()), SEGMENTS_A_STEP):
                self._tainted |= {key for key, its in some if its.may_name(targets) or gone.intersection(its.tenants)}
            await self._rewrite_tainted()
            if not self._manifest_writer.is_sure:  # a write that has failed meanwhile may have landed
                await self._manifest_writer.change(unchanged)

    async def _purged(self, rows: Rows) -> Rows:
        """As `_screened`, once no restore can take those erasures back. The same object if nothing has changed."""
        kept, position = self._screened(rows)
        await self._replica.follower.bundled(position)
        return kept

    async def _purge_recent(self) -> None:
        # This is so that no checkpoint waits for the log meanwhile.
        await self._purged(_rows_of(self._manifest_writer.held.recent))
        async with self._recent_turn:
            if (kept := await self._purged(recent := _rows_of(self._manifest_writer.held.recent))) is not recent:
                await self._set_recent(recovery_records_in(kept))

    async def _rewrite_tainted(self) -> None:
        """Each by itself, so that they stay sorted."""
        listed = self._manifest_writer.held.recovery_segments
        for taken in dict.fromkeys(its for key, its in listed.items() if key in self._tainted):
            keys = [key for key, its in listed.items() if its == taken and key in self._tainted]
            async for old in paced(keys, SEGMENTS_A_CHANGE):
                with self._manifest_writer.writing() as writing:
                    new = Written()
                    async for some in paced(old, PARALLEL):
                        kept = [await self._purged(rows) async for _, rows in self._read(some)]
                        new |= await self._write(writing, kept)
                    await self._relist(set(old), new, taken)

    async def _look(self) -> None:
        """Reads the recovery segments of earlier terms, and drops those that are lost."""
        gone = await self._manifest_writer.look()
        due = [key for key in self._manifest_writer.held.recovery_segments if key in gone or key not in self._known]
        async for key, rows in self._read(due):
            self._known[key] = sorting.summary_of(rows)
            if self._screened(rows)[1]:
                self._tainted.add(key)
        self._knows_all = True

    async def _read(self, keys: list[bytes]) -> AsyncIterator[tuple[bytes, Rows]]:
        """The key of one that is lost goes at once, since no purge would reach that segment if it came back."""
        lost = set[bytes]()
        async for key, stored in self._manifest_writer.read(self._shard, keys):
            if (rows := open_recovery_segment(key, stored)) is not None:
                yield key, rows
                await asyncio.sleep(0)
                continue
            lost.add(key)
            if stored:
                self._manifest_writer.note_damage(recovery_segment_of(self._shard, key))
        if lost:
            self.gaps += 1
            await self._relist(lost, {}, None, lambda manifest: replace(manifest, has_gap=True))

    # Tidying

    async def tidy(self) -> None:
        async with self._turn:
            await self._look()
            await self._purge_recent()
            await self._rewrite_tainted()
            await self._date_new()
            if covered := {
                key for key, taken in self._manifest_writer.held.recovery_segments.items() if self._is_covered(taken)
            }:
                await self._replica.follower.bundled(self._state.position)  # so that no restore loads an older one
                await self._relist(covered, {}, None)

    async def sort(self) -> None:
        """Only once `tidy` has read them. Purges get a turn between its passes."""
        while True:
            async with self._turn:
                await self._rewrite_tainted()
                if not (due := self.due_a_sort()):
                    return
                await self._merge(*due)

    def due_a_sort(self) -> tuple[int | None, list[bytes], list[bytes]] | None:
        """A date, with its sorted segments and some of its others. Segments of two dates go at different times."""
        by_date = dict[int | None, dict[bytes, Summary]]()
        for key, taken in self._manifest_writer.held.recovery_segments.items():
            if key in self._known:
                by_date.setdefault(taken, {})[key] = self._known[key]
        return next(((taken, *due) for taken, its in by_date.items() if (due := sorting.due(its))), None)

    async def _merge(self, taken: int | None, run: list[bytes], others: list[bytes]) -> None:
        pace, old, new = self._replica.env.pace, set(others), Written()

        async def read(keys: list[bytes]) -> list[Rows]:
            return [rows async for _, rows in self._read(keys)]

        async def merge(writing: Writing, keys: list[bytes], rows: Rows) -> None:
            new.update(await self._write(writing, sorting.cut(np.concatenate([rows, *await read(keys)]))))
            old.update(keys)

        summaries = {key: self._known[key] for key in run}
        unsorted = np.concatenate([rows_of(()), *await read(others)])
        with self._manifest_writer.writing() as writing:
            for keys, rows in sorting.steps(summaries, unsorted):
                await (pace.run_purge if self._purges else pace.run)(merge(writing, keys, rows))
            await self._relist(old, new, taken)

    async def _date_new(self) -> None:
        """The state must be up to date for that, which costs an entry of the log. So it is done once a snapshot."""
        manifest_writer, snapshots = self._manifest_writer, self._state.snapshots
        dates = manifest_writer.held.recovery_segments.values()
        if (manifest_writer.held.recent or None in dates) and snapshots.taken > max(
            (each or 0 for each in dates), default=0
        ):
            async with self._recent_turn:
                await self._set_recent(manifest_writer.held.recent, spills=True)
            new = {key for key, taken in manifest_writer.held.recovery_segments.items() if taken is None}
            await manifest_writer.propose()

            def dated(listed: dict[bytes, int | None]) -> dict[bytes, int | None]:
                return {key: snapshots.taken if key in new else taken for key, taken in listed.items()}

            await manifest_writer.change(lambda old: replace(old, recovery_segments=dated(old.recovery_segments)))

    def _is_covered(self, taken: int | None) -> bool:
        """A shard that is being loaded may need any other's recovery records, which a restore's snapshot may lack."""
        snapshots = self._state.snapshots
        if taken is None or self._state.losses.reloading or not snapshots.newest_whole:
            return False
        return taken < min(snapshots.kept)
