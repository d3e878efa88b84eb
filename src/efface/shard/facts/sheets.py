"""A shard's sheets, as one primary keeps them: it adds them, merges small ones, purges them and lets old ones go.

A sheet is deleted only after its facts are in another, or in every snapshot that is kept. So a deposed primary that
still does any of this loses nothing, and whatever it leaves is found by the next listing.
"""

import asyncio
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from efface.base.digests import DIGEST_BYTES, unpack
from efface.base.errors import Unavailable
from efface.base.tasks import TaskGroup, paced, paced_by
from efface.bundle.facts import PARALLEL, Fact, Facts, Name, Sheet
from efface.engine.catalog import TERM_SHIFT
from efface.shard.facts.access import DAMAGED, Access
from efface.shard.replica import Replica

SHEET_BYTES = 256 << 10
LOOK_S = 1.0
SMALL_SHEETS = 64  # then they are merged
TENANTS_WITH_SEQNOS = 8
_A_FACT_BYTES = 32


class _Summary(NamedTuple):
    """Enough to tell that an erasure does not concern a sheet."""

    tenants: tuple[bytes, ...]
    subjects: NDArray[np.uint32]  # the start of each digest, sorted
    nbytes: int
    facts: Facts | None  # of a small one, so that a merge need not read it back

    def may_name(self, subjects: NDArray[np.uint32]) -> bool:
        few, many = sorted((self.subjects, subjects), key=len)
        return bool(len(few) and (many.take(many.searchsorted(few), mode="clip") == few).any())


def weight_of(fact: Fact) -> int:
    return _A_FACT_BYTES + len(fact.subjects or b"")


def _starts(digests: bytes) -> NDArray[np.uint32]:
    return np.sort(np.frombuffer(digests, np.uint32)[:: DIGEST_BYTES // 4])


def _summary(facts: Facts) -> _Summary:
    subjects = b"".join([fact.subjects or b"" for some in facts.values() for fact in some])
    nbytes = len(subjects) + _A_FACT_BYTES * sum(map(len, facts.values()))
    return _Summary(tuple(facts), _starts(subjects), nbytes, facts if nbytes < SHEET_BYTES // 8 else None)


class Sheets:
    def __init__(self, replica: Replica, access: Access) -> None:
        self._replica, self._state, self._access = replica, replica.state, access
        self._shard, self._term, self._serial = replica.number, replica.shard.term, 0
        self._seqnos: dict[bytes, int] | None = None  # until this term has its own, or has read the last sheet
        self._known: dict[Name, _Summary] = {}
        self._small: dict[Name, None] = {}  # of those, the new ones that are worth merging
        self._tainted: dict[Name, None] = {}  # and those that may name somebody who is erased
        self._knows_all = False  # unless others have changed the bundle
        self._turn = asyncio.Lock()
        self.bereft: set[bytes] = set()  # the tenants of which the bundle has lost facts

    @property
    def _reloaded_at(self) -> int:
        return self._state.losses.reloaded_at.get(self._shard, 0)

    # Reading

    async def read(self, names: Iterable[Name]) -> AsyncIterator[tuple[Name, Sheet | None]]:
        async for some in paced(names, PARALLEL):
            async with TaskGroup() as group:
                reads = [group.start(self._access.read(self._shard, name)) for name in some]
            for name, read in zip(some, reads, strict=True):
                yield name, read.result()

    async def all_of(self, shard: int) -> AsyncIterator[Facts]:
        """Its primary may be merging them, and one listing may then miss both the old sheet and the new."""
        seen, calm_rounds = set[Name](), 0
        while calm_rounds < 2:
            names = [name for name in await self._access.names(self._shard, shard) if name not in seen]
            seen.update(names)
            calm_rounds += 1
            async for _, sheet in self.read(reversed(names)):
                calm_rounds *= sheet is not None
                yield sheet.facts if sheet else {}

    async def last_seqnos(self) -> dict[bytes, int]:
        while names := await self._access.names(self._shard, self._shard):
            if sheet := await self._access.read(self._shard, names[-1]):
                return sheet.seqnos if sheet.reloaded_at >= self._reloaded_at else {}
        return {}

    # Adding

    def note_committed(self, tenant: bytes, seqno: int) -> None:
        """A slice's last seqno. One of an earlier term may be of an item that was never committed, and has gone."""
        if seqno >> TERM_SHIFT == self._term:
            seqnos = self._seqnos or {}
            seqnos[tenant] = max(seqno, seqnos.pop(tenant, 0))
            self._seqnos = dict(list(seqnos.items())[-TENANTS_WITH_SEQNOS:])

    def forget_seqnos(self) -> None:
        """From the next sheet on, since the writes that they stand for are given up."""
        self._seqnos = {}

    async def add(self, facts: Facts, taken: int | None = None) -> None:
        """Writes at least one sheet."""
        pairs = ((tenant, fact) for tenant, some in facts.items() for fact in some)
        async for some in paced_by(pairs, SHEET_BYTES, lambda pair: weight_of(pair[1])):
            part = Facts()
            for tenant, fact in some:
                part.setdefault(tenant, []).append(fact)
            await self._write(part, taken)
        if not any(facts.values()):
            await self._write({}, taken)

    async def _write(self, facts: Facts, taken: int | None) -> None:
        if self._seqnos is None:
            inherited = await self.last_seqnos()
            self._seqnos = self._seqnos or inherited
        self._serial += 1
        name = Name.new(self._shard, self._term, self._serial, taken)
        try:
            await self._access.write(name, Sheet(facts, self._seqnos, self._reloaded_at))
        except BaseException:  # it may have landed
            self._knows_all = False
            raise
        self._learn(name, facts)

    def _learn(self, name: Name, facts: Facts) -> None:
        self._known[name] = _summary(facts)
        if name.taken is None and self._known[name].facts is not None:
            self._small[name] = None

    def _forget(self, names: Iterable[Name]) -> None:
        for name in names:
            for each in self._known, self._small, self._tainted:
                each.pop(name, None)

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
        """Afterwards no sheet names these targets, which are by tenant. If none did, the bundle may be away."""
        async with self._turn:
            try:
                async with asyncio.timeout(LOOK_S if self._knows_all else None):
                    await self._list()
            except (Unavailable, TimeoutError) as failure:
                if not self._knows_all:
                    raise Unavailable(str(failure)) from None
            targets = _starts(b"".join(erasures.values()))
            gone = {tenant for tenant in erasures if self._state.tenants[tenant].gone}
            async for some in paced(list(self._known.items()), SMALL_SHEETS):
                self._tainted |= {n: None for n, its in some if its.may_name(targets) or gone.intersection(its.tenants)}
            await self._rewrite_tainted()

    async def _rewrite_tainted(self) -> None:
        for taken in dict.fromkeys(name.taken for name in self._tainted):
            await self._rewrite([name for name in self._tainted if name.taken == taken], taken)

    async def _list(self) -> None:
        """Reads those that are new to it: of earlier terms, of writes that seemed to fail, or of an old copy."""
        before, names = set(self._known), await self._access.names(self._shard, self._shard)
        for name in before.difference(names):
            self.bereft.update(self._known[name].tenants)
            self._forget([name])
        async for name, sheet in self.read([name for name in reversed(names) if name not in self._known]):
            if sheet:
                self._learn(name, sheet.facts)
                if sheet is DAMAGED:
                    self.bereft.update(self._replica.tenants())
                if sheet is DAMAGED or self.screened(sheet.facts) != sheet.facts:
                    self._tainted[name] = None
        self._knows_all = True

    # Tidying

    @property
    def are_many_small(self) -> bool:
        return len(self._small) >= SMALL_SHEETS

    async def tidy(self, catch_up: Callable[[], Awaitable[object]]) -> None:
        """`catch_up` brings the state up to date, which costs an entry of the log. So it is done once a snapshot."""
        snapshots = self._state.snapshots
        async with self._turn:
            await self._list()
            await self._rewrite_tainted()
            new = [name for name in self._known if name.taken is None]
            has_facts = any(self._known[name].nbytes for name in new)
            if has_facts and snapshots.taken > max(name.taken or 0 for name in self._known):
                await catch_up()
                await self._rewrite(new, snapshots.taken)
            elif self.are_many_small:
                await self._rewrite(list(self._small), None)
            if covered := list(filter(self._is_covered, self._known)):
                await self._replica.follower.bundled(self._state.position)  # so that no restore loads an older one
                await self._write({}, None)  # for the seqnos
                await self._delete(covered)

    def _is_covered(self, name: Name) -> bool:
        """A shard that is being loaded may need any other's facts, and the snapshot of a restore may lack them."""
        snapshots = self._state.snapshots
        if name.taken is None or self._state.losses.reloading or not snapshots.newest_whole:
            return False
        return name.taken < min(snapshots.kept)

    async def _rewrite(self, names: list[Name], taken: int | None) -> None:
        async for some in paced_by(names, 4 * SHEET_BYTES, lambda name: self._known[name].nbytes):
            held = {name: self._known[name].facts for name in some}
            unread = [name for name, facts in held.items() if facts is None]
            held |= {name: sheet.facts async for name, sheet in self.read(unread) if sheet}
            merged, erased_at = dict[bytes, dict[Fact, None]](), 0
            for facts in filter(None, held.values()):
                kept = self.screened(facts)
                for tenant, its in facts.items():
                    merged.setdefault(tenant, {}).update(dict.fromkeys(kept.get(tenant, ())))
                    if kept.get(tenant) != its:
                        erased_at = max(erased_at, self._state.tenants[tenant].erased_at)
                await asyncio.sleep(0)
            await self._replica.follower.bundled(erased_at)  # or a restore might take the erasure back
            await self.add({tenant: list(its) for tenant, its in merged.items()}, taken)
            await self._delete(some)

    async def _delete(self, names: list[Name]) -> None:
        await self._access.delete(self._shard, names)
        self._forget(names)
