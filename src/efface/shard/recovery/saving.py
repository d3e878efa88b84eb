"""Puts a primary's commits into the recovery log, before clients are told of them.

An entry is sealed as soon as a call asks for one, with all that has been put, and is sent once that has committed. So a
restore never deletes a record, or gives it to a person, for a write that failed. Several are on their way at once, and
each counts only after all before it. A checkpoint (checkpoints.py) answers the same calls.
"""

import asyncio
from collections import deque
from collections.abc import Iterable
from dataclasses import dataclass, field
from functools import partial
from typing import NamedTuple, NoReturn, cast

from efface.base.errors import Overloaded, Unavailable
from efface.base.tasks import Signal, TaskGroup, insist
from efface.bundle.entries import Changes
from efface.bundle.recovery_records import Commit, RecoveryRecord
from efface.cluster.control.model import majority
from efface.engine.catalog import TERM_SHIFT
from efface.shard.recovery.access import Access
from efface.shard.recovery.checkpoints import Checkpoints, Cut
from efface.shard.recovery.manifest_writer import ManifestWriter
from efface.shard.recovery.notes import Notes
from efface.shard.recovery.recovery_segments import RecoverySegments
from efface.shard.recovery.sealer import Sealer
from efface.shard.recovery.witnessing import Witnessing
from efface.shard.recovery.write_backups import Leader, WriteBackups
from efface.shard.replica import Replica

SAVE_S = 6.0
ENTRIES_AT_ONCE = 8
UNRECORDED_BYTES = 8 << 20
CHECKPOINT_BYTES = 1 << 20  # of recovery records, at which one does not wait for its minute
CHECKPOINT_ENTRY_BYTES = 8 << 20  # the same of sealed entries, which the next primary must read
UNFOLDED_BYTES = 64 << 20  # of recovery records, which stay in memory while the home is away


class _Reach(NamedTuple):
    """What is durable once an entry is."""

    asked: int = 0
    noted: int = 0
    ticket: int = -1  # if it is not known that write backups have all before it


@dataclass
class _Sent:
    number: int
    reach: _Reach
    task: asyncio.Task[None] | None = None  # there is none if it had nothing new
    has_landed: bool = False  # and its witness knows, if it needs one
    appended: asyncio.Event = field(default_factory=asyncio.Event)


class Saving:
    def __init__(self, replica: Replica, access: Access, primary: Leader) -> None:
        self._replica, self._state, self._primary, self._log = replica, replica.state, primary, access.recovery_log
        self._term, self.manifest_writer = replica.shard.term, ManifestWriter(replica, access, primary.propose)
        self.recovery_segments, self.write_backups = (
            RecoverySegments(replica, self.manifest_writer),
            WriteBackups(replica, self.manifest_writer, primary),
        )
        self._notes, self._sealer = Notes(), Sealer(replica, self.manifest_writer)
        self.witnessing = Witnessing(replica, self.manifest_writer)
        self.checkpoints = Checkpoints(
            replica, self.manifest_writer, self.recovery_segments, self.write_backups, self._sealer, primary, self
        )
        self.purged_through = 0  # a position of the log
        self._commit: Commit | None = None
        self._sealed_commit: Commit | None = None
        self._asked = self._taken = self._answered = 0  # calls for an entry: all, the sealed and the durable
        self._number = 0  # of the last entry
        self._sealed_bytes = 0  # since a checkpoint began
        self._sent: deque[_Sent] = deque()
        self._due, self._progress, self.untidy = Signal(), Signal(), Signal()
        self.obstacle, self._admitted = "", set[bytes]()

    # Noting

    def note(self, tenant: bytes, recovery_records: list[RecoveryRecord]) -> None:
        """In the step in which their items are put."""
        if recovery_records and self._state.bundle.shared:
            self._notes.add(tenant, recovery_records)
            if self._notes.unfolded_bytes >= CHECKPOINT_BYTES:
                self.checkpoints.want()

    def note_changes(self, tenant: bytes, keys: Iterable[bytes]) -> None:
        """In the step in which any items are put."""
        if self.write_backups.note(tenant, keys):
            self.checkpoints.want()

    def note_drop(self, tenant: bytes) -> None:
        if self.write_backups.note_drop(tenant):
            self.checkpoints.want()

    async def admit(self, tenant: bytes) -> None:
        """Before records are written.

        A restore looks for their recovery records only in the shards that its log gives them.
        """
        if tenant not in self._admitted and self._state.bundle.shared:
            await self._replica.follower.bundled(self._state.tenants[tenant].shaped_at)
            self._admitted.add(tenant)
        if is_overdue := self._log.is_overdue(self._replica.number):
            self.checkpoints.want()
        if is_overdue or self._notes.unsaved_bytes > UNRECORDED_BYTES or self._notes.unfolded_bytes > UNFOLDED_BYTES:
            raise Overloaded(f"too many writes to shard {self._replica.number} wait for the recovery bundle")

    # Asking and waiting

    def prepare(self, tenant: bytes, keys: Iterable[bytes], ticket: int) -> int:
        """Before the commit of a client's write of these items, for `make_durable`.

        The ticket has set the slice's last seqno. One of an earlier term may be of an item that was never committed,
        and has gone. Only a later change can stand for a seqno, so tenants go by the tickets of their last, and not by
        their calls.
        """
        seqno = slice_.catalog.last_seqno if (slice_ := self._replica.find(tenant)) else 0
        is_latest = not self._commit or (self._term, ticket) > self._commit.last_change
        if seqno >> TERM_SHIFT == self._term and is_latest:
            self._commit = Commit({tenant: seqno}, (self._term, ticket), self.recovery_segments.reloaded_at)
        return self._ask() if self._notes.are_unsaved(keys) or self._needs_every_write else 0

    async def make_durable(self, asked: int) -> None:
        """After that commit, and before the reply. A member may have been dropped in between."""
        await self._until_answered(asked or (self._ask() if self._needs_every_write else 0))

    @property
    def _needs_every_write(self) -> bool:
        """If the nodes that a commit has not reached are a majority with just one that it has, that one's disk could go
        back unnoticed. Then its seqno must be in the bundle too."""
        size = self._state.size
        return size - len(self._replica.shard.writers) + 1 >= majority(size) or self.write_backups.are_in_use

    def want_write_backups(self) -> None:
        """Of all that has been put. An entry that is on its way may have taken that already."""
        if self.write_backups.must_begin_or_end:
            self.checkpoints.want()
        if self._answered >= self._asked or self.write_backups.have_unrecorded:
            self._ask()

    async def save_write_backups(self) -> None:
        """Of all that has been put, before the only other copy of an item goes."""
        if self.write_backups.are_in_use:
            await self._until_answered(self._ask())

    async def save_recovery_records(self) -> None:
        """Also those for which no client waits."""
        if self._notes.unsaved_bytes:
            await self._primary.committed()
            await self._until_answered(self._ask())

    def _ask(self) -> int:
        if not self._state.bundle.shared:
            return 0
        self._asked += 1
        self._due.notify()
        return self._asked

    async def _until_answered(self, asked: int) -> None:
        try:
            await self._progress.until(lambda: self._answered >= asked, SAVE_S, "the recovery bundle does not answer")
        except Unavailable as failure:
            raise Unavailable(self.obstacle or str(failure)) from None

    # Entries

    async def run(self) -> NoReturn:
        async with TaskGroup() as group:
            while True:
                while self._taken >= self._asked or len(self._sent) >= ENTRIES_AT_ONCE:
                    await self._due.wait()
                await insist(partial(self._save_next, group))

    async def _save_next(self, group: TaskGroup) -> None:
        if await self._is_ready():
            self._send_next(group)

    async def _is_ready(self) -> bool:
        """If not, a checkpoint has been made instead."""
        try:
            if await self._sealer.prepare() and await self.write_backups.prepare_entries():
                if not (self.write_backups.are_many and self.checkpoints.are_prompt):  # or they would be written twice
                    return True
                await self.checkpoints.save_promptly()
            else:
                await self.checkpoints.save()
        except Unavailable as failure:
            self.obstacle = str(failure)
            raise
        return False

    def _send_next(self, group: TaskGroup) -> None:
        if self._taken >= self._asked or not (self._sealer.is_ready and self.write_backups.take_entries):
            return  # that has changed meanwhile
        (rows, items), recovery_records = self.write_backups.take_for_entry(), self._notes.take_for_entry()
        is_whole = not self.write_backups.have_unrecorded
        if is_whole and self._notes.recorded == self._notes.noted:
            self._taken = self._asked
        ticket = self._primary.ticket if is_whole and self.write_backups.are_needed else -1
        sent = _Sent(self._number, _Reach(self._taken, self._notes.recorded, ticket))
        if recovery_records or rows or self._commit != self._sealed_commit:
            saved = next((each.number - 1 for each in self._sent if not each.has_landed), self._number)
            self._number = sent.number = self._number + 1
            sealed = self._sealer.seal(
                sent.number, Changes(recovery_records, self._commit, saved, rows, items, is_whole)
            )
            self._sealed_commit, self._sealed_bytes = self._commit, self._sealed_bytes + len(sealed)
            if self._sealed_bytes >= CHECKPOINT_ENTRY_BYTES:
                self.checkpoints.want()
            sent.task = group.start(self._record(sent, sealed, self.write_backups.relied_on(rows)))
        else:
            sent.has_landed = True
        self._sent.append(sent)
        self._advance()

    async def _record(self, sent: _Sent, sealed: bytes, relied_on: int) -> None:
        await insist(self._primary.synced)
        await insist(partial(self._append, sent, sealed, relied_on))
        sent.appended.set()
        if self.write_backups.are_needed:
            for earlier in [each for each in self._sent if each.number < sent.number and not each.has_landed]:
                await earlier.appended.wait()
            await insist(partial(self.witnessing.tell, sent.number))
        sent.has_landed, self.obstacle = True, ""
        self._advance()

    async def _append(self, sent: _Sent, sealed: bytes, relied_on: int) -> None:
        try:
            await self._replica.follower.bundled(relied_on)
            await self._log.append(self._replica.number, self._term, sent.number, sealed)
        except Unavailable as failure:
            self.obstacle = str(failure)
            while self.obstacle and not sent.has_landed and self._sent[0] is not sent:  # only the first goes on trying
                await self._progress.wait()
            raise

    def _advance(self) -> None:
        was_full = len(self._sent) >= ENTRIES_AT_ONCE
        while self._sent and self._sent[0].has_landed:
            self._note_reached(self._sent.popleft().reach)
        if was_full:
            self._due.notify()

    def _note_reached(self, reach: _Reach) -> None:
        self._answered = max(self._answered, reach.asked)
        self._notes.note_saved(reach.noted)
        if reach.ticket >= 0:
            self._primary.note_copied(reach.ticket)
        self._progress.notify()

    # Checkpoints

    @property
    def has_unfolded(self) -> bool:
        return bool(self._notes.unfolded_bytes) or self._number > self.manifest_writer.held.folded[2]

    def cut(self) -> Cut:
        """All that has been put, for a checkpoint."""
        reach, self._sealed_bytes = _Reach(self._asked, self._notes.noted), 0
        return Cut(self._number, self._notes.unfolded(), self._commit, partial(self._note_folded, self._number, reach))

    def _note_folded(self, number: int, reach: _Reach) -> None:
        self._notes.note_folded(reach.noted)
        self._taken = max(self._taken, reach.asked)
        for sent in (each for each in self._sent if each.task and each.number <= number):
            sent.has_landed = True
            sent.appended.set()
            cast(asyncio.Task[None], sent.task).cancel()
        self._note_reached(reach)
        self._advance()
