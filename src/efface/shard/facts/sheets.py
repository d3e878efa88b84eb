"""A shard's facts, as one primary keeps them: it adds them, purges them and lets old ones go.

A sheet is dropped as its successor is listed, or once every snapshot that is kept has its facts.
"""

import asyncio
from collections.abc import AsyncIterator, Collection
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from efface.base.digests import DIGEST_BYTES, unpack
from efface.base.errors import Unavailable
from efface.base.tasks import paced, paced_by
from efface.bundle.facts import Binder, Fact, Facts, open_sheet, seal_sheet, sheet_of
from efface.bundle.sealing import new_key
from efface.engine.catalog import TERM_SHIFT
from efface.shard.facts.binding import Binding, Edit, unchanged
from efface.shard.replica import Replica

SHEET_BYTES = 256 << 10
RECENT_BYTES = 32 << 10  # then the binder's own facts go into a sheet
LOOK_S = 1.0
SHEETS_A_STEP = 64
_A_FACT_BYTES = 32


class _Summary(NamedTuple):
    """Enough to tell that an erasure does not concern a sheet."""

    tenants: tuple[bytes, ...]
    subjects: NDArray[np.uint32]  # the start of each digest, sorted
    nbytes: int

    def may_name(self, subjects: NDArray[np.uint32]) -> bool:
        few, many = sorted((self.subjects, subjects), key=len)
        return bool(len(few) and (many.take(many.searchsorted(few), mode="clip") == few).any())


def weight_of(fact: Fact) -> int:
    return _A_FACT_BYTES + len(fact.subjects or b"")


def _starts(digests: bytes) -> NDArray[np.uint32]:
    return np.sort(np.frombuffer(digests, np.uint32)[:: DIGEST_BYTES // 4])


def _summary(facts: Facts) -> _Summary:
    subjects = b"".join([fact.subjects or b"" for some in facts.values() for fact in some])
    return _Summary(tuple(facts), _starts(subjects), _weight(facts))


def _weight(facts: Facts) -> int:
    return sum([weight_of(fact) for some in facts.values() for fact in some])


def _united(*all_facts: Facts) -> Facts:
    united = Facts()
    for tenant, some in (each for facts in all_facts for each in facts.items() if each[1]):
        united.setdefault(tenant, []).extend(some)
    return united


class Sheets:
    def __init__(self, replica: Replica, binding: Binding) -> None:
        self._replica, self._state, self._binding = replica, replica.state, binding
        self._shard, self._term = replica.number, replica.shard.term
        self._seqnos: dict[bytes, int] | None = None  # until this term has its own
        self._last_change = 0, 0
        self._known: dict[bytes, _Summary] = {}
        self._tainted: set[bytes] = set()  # of those, the ones that may name somebody who is erased
        self._knows_all = False
        self._turn, self._recent_turn = asyncio.Lock(), asyncio.Lock()
        self.gaps = 0  # how often it has found sheets lost

    @property
    def _reloaded_at(self) -> int:
        return self._state.losses.reloaded_at.get(self._shard, 0)

    # Reading

    async def all_of(self, shard: int) -> AsyncIterator[Facts]:
        """Its primary may be replacing them, so a sheet is lost only if the binder goes on listing it."""
        seen, missed = set[bytes](), set[bytes]()
        while True:
            binder, count = await self._binding.peek(shard), len(missed)
            yield binder.recent
            async for key, stored in self._binding.read(
                shard, [key for key in binder.sheets if key not in seen], binder
            ):
                seen.add(key)
                if (facts := open_sheet(key, stored)) is None:
                    missed.add(key)
                yield facts or {}
            if len(missed) == count:
                break
        if (binder.has_gap or missed & binder.sheets.keys()) and self._shard in self._state.losses.reloading:
            harm = f"so deleted records may be back on shard {self._shard}. Send the latest deletions and writes again"
            self._replica.env.notices.warning("facts_lost", f"found that the recovery bundle has lost facts, {harm}")

    async def last_commit(self) -> tuple[dict[bytes, int], tuple[int, int]]:
        """Its seqno by its tenant, and its term and ticket."""
        binder = await self._binding.peek(self._shard)
        return (binder.seqnos, binder.last_change) if binder.reloaded_at >= self._reloaded_at else ({}, (0, 0))

    # Adding

    def note_committed(self, tenant: bytes, seqno: int, ticket: int) -> None:
        """A slice's last seqno. One of an earlier term may be of an item that was never committed, and has gone.

        Only a later change can stand for it, so tenants go by the tickets of their last, and not by their calls.
        """
        if seqno >> TERM_SHIFT == self._term and (self._term, ticket) >= self._last_change:
            self._seqnos, self._last_change = {tenant: seqno}, (self._term, ticket)

    def forget_seqnos(self) -> None:
        """From the next write on, since the writes that they stand for are given up."""
        self._seqnos = {}

    async def add(self, facts: Facts, also: Edit = unchanged) -> None:
        """Writes the binder, even if there are none."""
        await self._binding.announce()
        async with self._recent_turn:
            await self._set_recent(_united(self._binding.held.recent, facts), also=also)

    async def _set_recent(self, facts: Facts, spills: bool = False, also: Edit = unchanged) -> None:
        recent, spilled = (Facts(), facts) if spills or _weight(facts) >= RECENT_BYTES else (facts, Facts())

        def edit(binder: Binder) -> Binder:
            binder = replace(also(binder), recent=recent)
            if self._seqnos is None:
                return binder
            return replace(binder, seqnos=self._seqnos, last_change=self._last_change, reloaded_at=self._reloaded_at)

        await self._replace((), spilled, None, edit)

    async def _replace(self, old: Collection[bytes], facts: Facts, taken: int | None, edit: Edit = unchanged) -> None:
        """Lists sheets with these facts in place of the old ones."""
        pairs, new = ((tenant, fact) for tenant, some in facts.items() for fact in some), dict[bytes, _Summary]()

        def relist(binder: Binder) -> Binder:
            kept = {key: its for key, its in binder.sheets.items() if key not in old} if old else binder.sheets
            return edit(replace(binder, sheets=kept | dict.fromkeys(new, taken)))

        with self._binding.writing() as writing:
            async for some in paced_by(pairs, SHEET_BYTES, lambda pair: weight_of(pair[1])):
                part = _united(*({tenant: [fact]} for tenant, fact in some))
                await writing.write(key := new_key(), seal_sheet(key, part))
                new[key] = _summary(part)
            try:
                await self._binding.change(relist)
            finally:  # it may fail to delete what it has dropped
                if old or new:
                    listed = self._binding.held.sheets
                    self._known = {key: its for key, its in (self._known | new).items() if key in listed}
                    self._tainted.intersection_update(listed)

    # Erasing

    def screened(self, facts: Facts) -> Facts:
        """The fact of an erased record stays, with no subjects, since the log may not have its key yet."""
        state, kept = self._state, Facts()
        for tenant, some in facts.items():
            if (known := state.tenants.get(tenant)) and known.gone:
                continue
            subjects = b"".join([fact.subjects or b"" for fact in some]) if known and known.erased_at else b""
            if erased := self._replica.context.door.erased_people(list(set(unpack(subjects)))):
                some = [f if erased.isdisjoint(unpack(f.subjects or b"")) else replace(f, subjects=None) for f in some]
            kept[tenant] = some
        return kept

    async def purge(self, erasures: dict[bytes, bytes]) -> None:
        """Afterwards no fact names these targets, which are by tenant. If none did, the bundle may be away."""
        async with self._turn:
            knew_all = self._knows_all and self._binding.is_sure
            try:
                async with asyncio.timeout(LOOK_S if knew_all else None):
                    await self._look()
            except (Unavailable, TimeoutError) as failure:
                if not (knew_all and self._binding.is_sure):
                    raise Unavailable(str(failure) or "the recovery bundle is slow") from None
            await self._purge_recent()  # first, since they may be going into a sheet
            targets = _starts(b"".join(erasures.values()))
            gone = {tenant for tenant in erasures if self._state.tenants[tenant].gone}
            async for some in paced(list(self._known.items()), SHEETS_A_STEP):
                self._tainted |= {key for key, its in some if its.may_name(targets) or gone.intersection(its.tenants)}
            await self._rewrite_tainted()
            if not self._binding.is_sure:  # a write that has failed meanwhile may have landed
                await self._binding.change(unchanged)

    async def _purged(self, facts: Facts) -> Facts:
        """As `screened`, once no restore can take those erasures back."""
        kept, tenants = self.screened(facts), self._state.tenants
        changed = [tenant for tenant, its in facts.items() if kept.get(tenant) != its]
        await self._replica.follower.bundled(max((tenants[tenant].erased_at for tenant in changed), default=0))
        return kept

    async def _purge_recent(self) -> None:
        await self._purged(self._binding.held.recent)  # so that writes need not wait for the log meanwhile
        async with self._recent_turn:
            if (kept := await self._purged(recent := self._binding.held.recent)) != recent:
                await self._set_recent(kept)

    async def _rewrite_tainted(self) -> None:
        listed = self._binding.held.sheets
        for taken in dict.fromkeys(its for key, its in listed.items() if key in self._tainted):
            keys = [key for key, its in listed.items() if its == taken and key in self._tainted]
            async for some in paced_by(keys, 4 * SHEET_BYTES, lambda key: self._known[key].nbytes):
                kept = [await self._purged(facts) async for _, facts in self._read(some)]
                await self._replace(set(some), _united(*kept), taken)

    async def _look(self) -> None:
        """Reads the sheets of earlier terms, and drops those that are lost."""
        gone = await self._binding.look()
        due = [key for key in self._binding.held.sheets if key in gone or key not in self._known]
        async for key, facts in self._read(due):
            self._known[key] = _summary(facts)
            if self.screened(facts) != facts:
                self._tainted.add(key)
        self._knows_all = True

    async def _read(self, keys: list[bytes]) -> AsyncIterator[tuple[bytes, Facts]]:
        """The key of one that is lost goes at once, since no purge would reach that sheet if it came back."""
        lost = set[bytes]()
        async for key, stored in self._binding.read(self._shard, keys):
            if (facts := open_sheet(key, stored)) is not None:
                yield key, facts
                continue
            lost.add(key)
            if stored:
                self._binding.note_damage(sheet_of(self._shard, key))
        if lost:
            self.gaps += 1
            await self._replace(lost, {}, None, lambda binder: replace(binder, has_gap=True))

    # Tidying

    async def tidy(self) -> None:
        async with self._turn:
            await self._look()
            await self._purge_recent()
            await self._rewrite_tainted()
            await self._date_new()
            if covered := {key for key, taken in self._binding.held.sheets.items() if self._is_covered(taken)}:
                await self._replica.follower.bundled(self._state.position)  # so that no restore loads an older one
                await self._replace(covered, {}, None)

    async def _date_new(self) -> None:
        """The state must be up to date for that, which costs an entry of the log. So it is done once a snapshot."""
        binding, snapshots = self._binding, self._state.snapshots
        dates = binding.held.sheets.values()
        if (binding.held.recent or None in dates) and snapshots.taken > max((each or 0 for each in dates), default=0):
            async with self._recent_turn:
                await self._set_recent(binding.held.recent, spills=True)
            new = {key for key, taken in binding.held.sheets.items() if taken is None}
            await binding.propose()

            def dated(listed: dict[bytes, int | None]) -> dict[bytes, int | None]:
                return {key: snapshots.taken if key in new else taken for key, taken in listed.items()}

            await binding.change(lambda old: replace(old, sheets=dated(old.sheets)))

    def _is_covered(self, taken: int | None) -> bool:
        """A shard that is being loaded may need any other's facts, and the snapshot of a restore may lack them."""
        snapshots = self._state.snapshots
        if taken is None or self._state.losses.reloading or not snapshots.newest_whole:
            return False
        return taken < min(snapshots.kept)
