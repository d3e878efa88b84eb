"""Folds a shard's entries into its binder, so that the recovery log can let them go (models/entries.py).

It takes this term's from memory and the slices. Those of earlier terms are read once, which fences their primaries.
"""

import asyncio
import contextlib
from collections.abc import Callable
from typing import NamedTuple, NoReturn, Protocol

from msgspec.structs import replace

from efface.base.errors import Unavailable
from efface.base.tasks import Signal, insist
from efface.bundle.facts import Binder, Commit, Facts
from efface.cluster.control.refills import needs_proof
from efface.shard.facts.binding import Binding, ends_of, unchanged
from efface.shard.facts.carbons import Carbons, Leader
from efface.shard.facts.completeness import NO_BINDER, NO_ENTRIES, Incomplete, lacks_accepted_writes, require_witnessed
from efface.shard.facts.sealer import Sealer
from efface.shard.facts.sheets import Sheets, united
from efface.shard.facts.witnessing import Witnessing
from efface.shard.replica import Replica

CHECKPOINT_S = 6.0
PROMPT_S = 3.0
RETRY_S = 0.25


class Cut(NamedTuple):
    number: int  # of the last entry
    facts: Facts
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
        binding: Binding,
        sheets: Sheets,
        carbons: Carbons,
        sealer: Sealer,
        primary: Leader,
        source: Source,
    ) -> None:
        self._replica, self._state, self._shard, self._term = replica, replica.state, replica.number, replica.shard.term
        self._binding, self._sheets, self._carbons, self._sealer = binding, sheets, carbons, sealer
        self._primary, self._source, self._log = primary, source, binding.access.recovery_log
        self._wanted = self._begun = self._ended = 0
        self._due, self._progress = Signal(), Signal()
        self._has_earlier, self._turn = False, asyncio.Lock()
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
        if self._source.has_unfolded or self._carbons.are_in_use or not self._sealer.has_key:
            await self.save()

    async def drop_keys(self, erasures: dict[bytes, bytes]) -> None:
        """Afterwards no entry can be read that was sealed before this call and may show these targets."""
        await self._binding.claim()
        if keys := self._sealer.keys_that_may_show(erasures):
            self._doomed_keys |= keys
            await self.save()
            if not keys.isdisjoint(self._binding.held.entry_keys):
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
        binding, follower = self._binding, self._replica.follower
        await self.fold_earlier()
        if self._obstacle:  # a cheap try first, since an outage lets much pile up
            await binding.change(unchanged)
        if not self._sealer.has_key or self._sealer.key in self._doomed_keys:
            await binding.log_spare_key()
        key, position, cut = self._sealer.key, self._state.position, self._source.cut()
        if binding.held.entry_keys.keys() - {key, binding.spare_key}:  # no log that names one of them may come back
            await follower.published(position)
            await follower.bundled(position)
        async with self._carbons.saving() as listing:
            await self._primary.synced()

            def edit(binder: Binder) -> Binder:
                kept = {public: its for public, its in binder.entry_keys.items() if public in (key, binding.spare_key)}
                return replace(self._folded(listing(binder), cut.number, cut.commit), entry_keys=kept)

            await self._sheets.add(cut.facts, edit)
            if self._carbons.are_needed:
                await self._source.witnessing.tell(cut.number)
        cut.note_folded()
        self._sealer.note_checkpoint()
        self._doomed_keys.intersection_update(binding.held.entry_keys)
        self._log.cover(self._shard, self._term, cut.number)

    def _folded(self, binder: Binder, number: int, commit: Commit | None) -> Binder:
        stamp = self._state.bundle.generation, self._term, number
        return replace(binder, folded=stamp, folded_by=self._binding.signer).with_commit(commit or binder.commit)

    async def fold_earlier(self) -> None:
        """It takes nothing from the slices, so it serves a shard that has lost them too."""
        async with self._turn:
            if self._has_earlier:
                return
            earlier = await self._binding.earlier_entries()
            if must_prove := needs_proof(self._state, self._shard):  # the binder would keep the gap
                if not earlier.is_whole:
                    raise Incomplete(NO_ENTRIES)
                if self._binding.held.has_gap:
                    raise Incomplete(NO_BINDER)
                await self._primary.propose()  # a witness may have been recalled meanwhile
            ends = ends_of(self._state, self._shard, self._binding.held, earlier.ends)
            if must_prove:
                require_witnessed(self._state, self._shard, ends, self._term - 1)
            if lacks_accepted_writes(self._state, self._shard, ends):
                self._carbons.note_loss()
            with self._binding.writing() as writing:
                carbons = await self._carbons.file(writing, earlier.terms)

                def edit(binder: Binder) -> Binder:
                    binder = replace(binder, carbons=binder.carbons | dict.fromkeys(carbons), ends=ends)
                    binder = replace(binder, has_gap=binder.has_gap or not earlier.is_whole)
                    return self._folded(binder, 0, earlier.last_commit(binder))

                await self._sheets.add(united(*(each.facts for each in earlier.changes)), edit)
            self._has_earlier = True
            self._log.cover(self._shard, self._term, 0)
