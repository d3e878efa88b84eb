"""Folds a shard's entries into its recovery manifest, so that the recovery log can let them go (models/entries.py).

It takes this term's from memory and the slices. Those of earlier terms are read once, which fences their primaries.
"""

import asyncio
import contextlib
from collections import deque
from collections.abc import Callable
from typing import NamedTuple, NoReturn, Protocol

from msgspec.structs import replace

from efface.base.errors import Unavailable
from efface.base.tasks import Signal, insist
from efface.bundle.entries import Unfolded
from efface.bundle.recovery_log.segments import Stamp
from efface.bundle.recovery_records import Commit, RecoveryManifest, RecoveryRecords
from efface.cluster.control.reloads import needs_proof
from efface.shard.recovery.completeness import (
    NO_ENTRIES,
    NO_MANIFEST,
    Incomplete,
    lacks_accepted_writes,
    require_witnessed,
)
from efface.shard.recovery.manifest_writer import ManifestWriter, ends_of, unchanged
from efface.shard.recovery.recovery_segments import RecoverySegments, united
from efface.shard.recovery.sealer import Sealer
from efface.shard.recovery.witnessing import Witnessing
from efface.shard.recovery.write_backups import Leader, WriteBackups
from efface.shard.replica import Replica

CHECKPOINT_S = 6.0
PROMPT_S = 3.0
RETRY_S = 0.25
FOLD_BYTES = 8 << 20  # of earlier terms' entries, in one change of the recovery manifest


class Cut(NamedTuple):
    number: int  # of the last entry
    recovery_records: RecoveryRecords
    commit: Commit | None
    note_folded: Callable[[], None]


class Source(Protocol):
    witnessing: Witnessing

    @property
    def has_unfolded(self) -> bool: ...

    def cut(self) -> Cut: ...


class Checkpoints:
    def __init__(
        self,
        replica: Replica,
        manifest_writer: ManifestWriter,
        recovery_segments: RecoverySegments,
        write_backups: WriteBackups,
        sealer: Sealer,
        primary: Leader,
        source: Source,
    ) -> None:
        self._replica, self._state, self._shard, self._term = replica, replica.state, replica.number, replica.shard.term
        self._manifest_writer, self._recovery_segments, self._write_backups, self._sealer = (
            manifest_writer,
            recovery_segments,
            write_backups,
            sealer,
        )
        self._primary, self._source, self._log = primary, source, manifest_writer.access.recovery_log
        self._wanted = self._begun = self._ended = 0
        self._due, self._progress = Signal(), Signal()
        self._has_earlier, self._turn = False, asyncio.Lock()
        self._parts = deque[tuple[Stamp, Unfolded]]()  # of earlier terms' entries, until they are folded
        self._doomed_keys: set[bytes] = set()
        self._obstacle = ""
        self.are_prompt = True  # false from one that has failed or was slow, until the next has landed

    def want(self) -> None:
        """Unless one is under way, after which the caller asks again if it must."""
        if self._ended >= self._wanted:
            self._want_next()

    def _want_next(self) -> int:
        self._wanted = self._begun + 1
        self._due.notify()
        return self._wanted

    async def save(self) -> None:
        """Returns once a checkpoint has landed that began after this call."""
        wanted, problem = self._want_next(), "the recovery bundle does not answer"
        try:
            await self._progress.until(lambda: self._ended >= wanted, CHECKPOINT_S, problem)
        except Unavailable:
            raise Unavailable(self._obstacle or problem) from None

    async def save_promptly(self) -> None:
        """Or else `are_prompt` is false afterwards."""
        wanted = self._want_next()
        with contextlib.suppress(Unavailable):
            await self._progress.until(lambda: self._ended >= wanted or not self.are_prompt, PROMPT_S, "")
        self.are_prompt = self._ended >= wanted

    async def save_if_due(self) -> None:
        if self._source.has_unfolded or self._write_backups.are_in_use or not self._sealer.has_key:
            await self.save()

    async def drop_keys(self, erasures: dict[bytes, bytes]) -> None:
        """Afterwards no entry can be read that was sealed before this call and may show these targets."""
        await self._manifest_writer.claim()
        if keys := self._sealer.keys_that_may_show(erasures):
            self._doomed_keys |= keys
            await self.save()
            if not keys.isdisjoint(self._manifest_writer.held.entry_keys):
                raise Unavailable("the recovery bundle still has the key of purged entries")

    async def run(self) -> NoReturn:
        while True:
            while self._ended >= self._wanted:
                await self._due.wait()
            await insist(self._try, RETRY_S)

    async def _try(self) -> None:
        self._begun += 1
        try:
            await self._write()
            self._ended, self._obstacle, self.are_prompt = self._begun, "", True
        except Unavailable as failure:
            self._obstacle, self.are_prompt = str(failure), False
            raise
        finally:
            self._progress.notify()

    async def _write(self) -> None:
        manifest_writer, follower = self._manifest_writer, self._replica.follower
        await self.fold_earlier()
        if self._obstacle:  # a cheap try first, since an outage lets much pile up
            await manifest_writer.change(unchanged)
        if not self._sealer.has_key or self._sealer.key in self._doomed_keys:
            await manifest_writer.log_spare_key()
        key, position, cut = self._sealer.key, self._state.position, self._source.cut()
        # No log that names one of them may come back.
        if manifest_writer.held.entry_keys.keys() - {key, manifest_writer.spare_key}:
            await follower.published(position)
            await follower.bundled(position)
        async with self._write_backups.saving() as listing:
            await self._primary.synced()

            def edit(manifest: RecoveryManifest) -> RecoveryManifest:
                kept = {
                    public: its
                    for public, its in manifest.entry_keys.items()
                    if public in (key, manifest_writer.spare_key)
                }
                return replace(self._folded(listing(manifest), cut.number, cut.commit), entry_keys=kept)

            await self._recovery_segments.add(cut.recovery_records, edit)
            if self._write_backups.are_needed:
                await self._source.witnessing.tell(cut.number)
        cut.note_folded()
        self._sealer.note_checkpoint()
        self._doomed_keys.intersection_update(manifest_writer.held.entry_keys)
        self._log.cover(self._shard, self._term, cut.number)

    def _folded(self, manifest: RecoveryManifest, number: int, commit: Commit | None) -> RecoveryManifest:
        stamp = self._state.bundle.generation, self._term, number
        return replace(manifest, folded=stamp, folded_by=self._manifest_writer.signer).with_commit(
            commit or manifest.commit
        )

    async def fold_earlier(self) -> None:
        """It takes nothing from the slices, so it serves a shard that has lost them too.

        Each part is a checkpoint, so neither a failure nor a successor begins anew.
        """
        async with self._turn:
            if self._has_earlier:
                return
            own = self._state.bundle.generation, self._term, 0
            self._parts = self._parts or deque((await self._read_earlier()).parts(FOLD_BYTES, own))
            while self._parts:
                stamp, part = self._parts[0]
                if len(self._parts) == 1:
                    await self._fold(part, None)
                elif stamp > self._manifest_writer.held.folded:  # or else a try has landed, and then failed
                    await self._fold(part, stamp)
                self._parts.popleft()
            self._has_earlier = True
            self._log.cover(self._shard, self._term, 0)

    async def _read_earlier(self) -> Unfolded:
        earlier = await self._manifest_writer.earlier_entries()
        if must_prove := needs_proof(self._state, self._shard):  # the recovery manifest would keep the gap
            if not earlier.is_whole:
                raise Incomplete(NO_ENTRIES)
            if self._manifest_writer.held.has_gap:
                raise Incomplete(NO_MANIFEST)
            await self._primary.propose()  # a witness may have been recalled meanwhile
        ends = ends_of(self._state, self._shard, self._manifest_writer.held, earlier.ends)
        if must_prove:
            require_witnessed(self._state, self._shard, ends, self._term - 1)
        if lacks_accepted_writes(self._state, self._shard, ends):
            self._write_backups.note_loss()
        return earlier

    async def _fold(self, part: Unfolded, stamp: Stamp | None) -> None:
        """The last part has no stamp. Until that, the signers of earlier terms must not be dropped."""
        ends = ends_of(self._state, self._shard, self._manifest_writer.held, part.ends)
        with self._manifest_writer.writing() as writing:
            write_backups = await self._write_backups.file(writing, part.terms)

            def edit(manifest: RecoveryManifest) -> RecoveryManifest:
                manifest = replace(
                    manifest, write_backups=manifest.write_backups | dict.fromkeys(write_backups), ends=ends
                )
                manifest = replace(manifest, has_gap=manifest.has_gap or not part.is_whole)
                commit = part.last_commit(manifest)
                return (
                    replace(manifest, folded=stamp).with_commit(commit) if stamp else self._folded(manifest, 0, commit)
                )

            await self._recovery_segments.add(united(*(each.recovery_records for each in part.changes)), edit)
