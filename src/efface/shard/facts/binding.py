"""A primary's hold on its shard's binder.

It writes its own mark there before it writes or purges any sheet. From then on no earlier primary can list a sheet,
however late its write comes.
"""

import asyncio
import contextlib
import secrets
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable, Iterator

from msgspec.structs import replace

from efface.base.tasks import TaskGroup, paced
from efface.bundle.facts import (
    PARALLEL,
    Binder,
    binder_of,
    count_of,
    open_binder,
    open_count,
    seal_binder,
    seal_count,
    sheet_of,
)
from efface.bundle.stores.objects import Stored
from efface.cluster.control import commands as c
from efface.shard.facts.access import Access
from efface.shard.replica import Replica

Propose = Callable[..., Awaitable[int]]  # which fails once the term is over
Edit = Callable[[Binder], Binder]


def unchanged(binder: Binder) -> Binder:
    return binder


class Writing:
    """Sheets that are on their way, and that the binder does not list yet."""

    def __init__(self, binding: "Binding", shard: int) -> None:
        self._binding, self._shard, self.keys = binding, shard, set[bytes]()

    async def write(self, key: bytes, sealed: bytes) -> None:
        await self._binding.claim()
        self.keys.add(key)
        await self._binding.access.write(self._shard, sheet_of(self._shard, key), sealed)


class Binding:
    def __init__(self, replica: Replica, access: Access, propose: Propose) -> None:
        self._replica, self._state, self.access, self.propose = replica, replica.state, access, propose
        self._shard, self._term, self._mark = replica.number, replica.shard.term, secrets.token_bytes(8)
        self.held = Binder()  # as it has last written it
        self.is_sure = False  # that the bundle has no other, unless somebody has put an old one there
        self._tag: str | None = None
        self._counted: tuple[int, str | None] = 0, None  # with its tag
        self._writes, self._is_claimed = 0, False
        self._writings: set[Writing] = set()
        self._turn = asyncio.Lock()

    async def peek(self, shard: int) -> Binder:
        """Any shard's, as the bundle has it now."""
        is_logged = shard in self._state.bundle.binders
        return (await self._read(shard))[0] or Binder(has_gap=is_logged)

    async def read(self, shard: int, keys: Iterable[bytes]) -> AsyncIterator[tuple[bytes, Stored | None]]:
        async for some in paced(keys, PARALLEL):
            async with TaskGroup() as group:
                reads = [group.start(self.access.read(self._shard, sheet_of(shard, key))) for key in some]
            for key, read in zip(some, reads, strict=True):
                yield key, read.result()

    async def _read(self, shard: int) -> tuple[Binder | None, str | None]:
        """With its tag. An old copy has a gap."""
        count = (await self._read_count(shard))[0]
        stored = await self.access.read(self._shard, binder_of(shard))
        if not (binder := open_binder(self.access.bundle, shard, stored)) and stored:
            self.note_damage(binder_of(shard))
        if binder and binder.count < count:
            binder = replace(binder, has_gap=True, count=count)
        if binder and self._state.bundle.may_be_copied(shard, binder.term):
            binder = replace(binder, has_gap=True)
        return binder, stored.tag if stored else None

    async def _read_count(self, shard: int) -> tuple[int, str | None]:
        stored = await self.access.read(self._shard, count_of(shard))
        found = open_count(self.access.bundle, shard, stored), stored.tag if stored else None
        if shard == self._shard:
            self._counted = found
        return found

    async def _note_count(self) -> None:
        """From then on, no earlier copy of the binder passes for the latest."""
        count, (noted, tag) = self.held.count, self._counted
        while noted < count:
            data = seal_count(self.access.bundle, self._shard, count)
            tag = await self.access.write(self._shard, count_of(self._shard), data, tag)
            noted, tag = self._counted = (count, tag) if tag else await self._read_count(self._shard)

    def note_damage(self, name: str) -> None:
        self._replica.env.notices.warning("facts_damaged", f"found {name} damaged in the recovery bundle")
        self._replica.env.metrics["efface_corruption_total"] += 1

    async def claim(self) -> None:
        if not self._is_claimed:
            async with self._turn:
                if not self._is_claimed:
                    await self._store(unchanged)

    async def announce(self) -> None:
        """The log learns of a binder before it has any fact, so that its loss shows too."""
        await self.claim()
        known = self._state.bundle
        if self._shard not in known.binders and self._state.version >= c.BinderMade.since:
            await self.propose(c.BinderMade(self._shard))
        await self._replica.follower.bundled(known.binders.get(self._shard, 0))

    async def look(self) -> set[bytes]:
        """Mends the binder, and deletes the sheets that it does not list. Returns the keys of those that are gone."""
        await self.claim()
        stored = await self.access.read(self._shard, binder_of(self._shard))
        if not (stored and stored.tag == self._tag and self.is_sure):
            async with self._turn:
                await self._store(unchanged)
        before, names = self.held.keys, set(await self.access.names(self._shard))
        kept = {sheet_of(self._shard, key) for key in self.held.keys.union(*(w.keys for w in self._writings))}
        if strays := names - kept - {binder_of(self._shard)}:
            await self.change(unchanged)  # so none of them is a successor's
            await self.access.delete(self._shard, sorted(strays))
        return {key for key in before & self.held.keys if sheet_of(self._shard, key) not in names}

    @contextlib.contextmanager
    def writing(self) -> Iterator[Writing]:
        """Around the writing of sheets, and the change that lists them."""
        self._writings.add(writing := Writing(self, self._shard))
        try:
            yield writing
        finally:
            self._writings.remove(writing)

    async def change(self, edit: Edit) -> None:
        """And deletes the sheets that this drops. One that fails may have landed, and the next one undoes it."""
        await self.claim()
        async with self._turn:
            before = self.held
            await self._store(edit)
            dropped = before.keys - self.held.keys
            await self._note_count()
        await self.access.delete(self._shard, [sheet_of(self._shard, key) for key in sorted(dropped)])

    async def _store(self, edit: Edit) -> None:
        tag, is_stale = None, not (self._is_claimed and self.is_sure)
        while tag is None:
            found = await self._take_over() if is_stale else self.held
            binder = edit(before := self.held if self._is_claimed else found)
            count = max(before.count, found.count) + (binder.substance != before.substance)
            binder = replace(binder, term=self._term, writer=self._mark, count=count)
            self._writes += 1
            data = seal_binder(self.access.bundle, self._shard, binder, (self._state.position, self._writes))
            try:
                tag, is_stale = await self.access.write(self._shard, binder_of(self._shard), data, self._tag), True
            except BaseException:
                self.is_sure = False
                raise
        self.held, self._tag, self._is_claimed, self.is_sure = binder, tag, True, True

    async def _take_over(self) -> Binder:
        """Reads it, for a write over it. Unless it is plainly no successor's, the log must say that there is none."""
        found, tag = await self._read(self._shard)
        is_lost = not found and (bool(tag) or self._is_claimed or self._shard in self._state.bundle.binders)
        if is_lost or (found and found.writer != self._mark and (found.term >= self._term or self._is_claimed)):
            await self.propose()
        self._tag = tag
        return found or Binder(has_gap=is_lost, count=self._counted[0])
