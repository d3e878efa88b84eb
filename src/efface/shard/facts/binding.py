"""A primary's hold on its shard's binder.

It writes its own mark there before it writes or purges any sheet. From then on no earlier primary can list a sheet,
however late its write comes. It signs the binder, and believes only one that is under a key which the log has.
The binder always has a spare key of this primary's for entries, which is unused until the log names it.
"""

import asyncio
import contextlib
import secrets
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable, Iterator
from functools import partial

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec.structs import replace

from efface.base.errors import Unavailable
from efface.base.tasks import TaskGroup, paced
from efface.bundle.entries import Unfolded, unfolded
from efface.bundle.envelopes import public_key_of
from efface.bundle.facts import (
    PARALLEL,
    UNINDEXED,
    Binder,
    Index,
    binder_of,
    count_of,
    hash_of,
    open_count,
    read_binder,
    seal_binder,
    seal_count,
    seal_index,
    sheet_of,
)
from efface.bundle.recovery_log.reading import Entries
from efface.bundle.sealing import new_key
from efface.bundle.stores.objects import Stored
from efface.cluster.control import commands as c
from efface.cluster.control.bundle import ANY_KEY
from efface.cluster.control.state import ClusterState
from efface.shard.facts.access import Access
from efface.shard.replica import Replica

Propose = Callable[..., Awaitable[int]]  # which fails once the term is over
Edit = Callable[[Binder], Binder]


def unchanged(binder: Binder) -> Binder:
    return binder


def ends_of(
    state: ClusterState, shard: int, binder: Binder, entries: dict[tuple[int, int], int]
) -> dict[int, tuple[int, int]]:
    """Its `ends`, with those of its own term and of these entries (`Unfolded.ends`)."""
    ends = {}
    for term, named in state.bundle.witnesses.get(shard, {}).items():
        number, count = binder.ends.get(term, (0, 0))
        found = (last for (generation, its), last in entries.items() if its == term and generation >= named.generation)
        ends[term] = max([number, *found]), binder.count if term == binder.term else count
    return ends


class Writing:
    """Sheets that are on their way, and that the binder does not list yet."""

    def __init__(self, binding: "Binding", shard: int) -> None:
        self._binding, self._shard, self.hashes = binding, shard, dict[bytes, bytes]()

    async def write(self, key: bytes, sealed: bytes) -> None:
        await self._binding.claim()
        self.hashes[key] = hash_of(sealed)
        await self._binding.access.write(self._shard, sheet_of(self._shard, key), sealed)


class Binding:
    def __init__(self, replica: Replica, access: Access, propose: Propose) -> None:
        self._replica, self._state, self.access, self.propose = replica, replica.state, access, propose
        self._shard, self._term, self._mark = replica.number, replica.shard.term, secrets.token_bytes(8)
        self.key = Ed25519PrivateKey.from_private_bytes(new_key())
        self.signer = self.key.public_key().public_bytes_raw()
        self._is_key_bundled = True  # false from the proposal of its key until the bundle has that
        self.own_entry_keys: set[bytes] = set()  # those in the binder that no other primary has used
        self._spare_secret = self.spare_key = b""
        self.held = Binder()  # as it has last written it
        self.is_sure = False  # that the bundle has no other, unless somebody has put an old one there
        self._tag: str | None = None
        self._index = Index()  # as the binder that it holds has it. Empty if that is not sure
        self._counted: tuple[int, str | None] = 0, None  # with its tag
        self._writes, self.is_claimed = 0, False
        self._writings: list[Writing] = []
        self._turn, self._key_turn = asyncio.Lock(), asyncio.Lock()

    async def peek(self, shard: int) -> Binder:
        """Any shard's, as the bundle has it now."""
        is_logged = shard in self._state.bundle.binders
        return (await self._read(shard))[0] or Binder(has_gap=is_logged)

    async def latest(self, shard: int) -> tuple[Binder, Unfolded]:
        """With the entries after it. A key may have been logged or dropped just now, so they are doubted twice."""
        for is_last in False, True:
            found = await self.access.recovery_log.read(shard, fence=False)
            binder = await self.peek(shard)
            if (later := await self._open(shard, found, binder)).is_whole or is_last or not found.is_whole:
                break
            await self.propose()
        return binder, later

    async def earlier_entries(self) -> Unfolded:
        """Afterwards no other entry of an earlier term is acknowledged."""
        await self.claim()
        entries, is_whole = await self.access.recovery_log.read(self._shard, fence=True)
        own = self._state.bundle.generation, self._term, 0
        return await self._open(
            self._shard, Entries([each for each in entries if each.stamp < own], is_whole), self.held
        )

    async def _open(self, shard: int, found: Entries, binder: Binder) -> Unfolded:
        signers = self._state.bundle.signers_of(shard)
        return await unfolded(found, binder, None if ANY_KEY in signers else signers)

    async def read(
        self, shard: int, keys: Iterable[bytes], binder: Binder | None = None
    ) -> AsyncIterator[tuple[bytes, Stored | None]]:
        """What this binder lists, or else its own."""
        binder = binder or self.held
        async for some in paced(keys, PARALLEL):
            async with TaskGroup() as group:
                reads = [group.start(self.access.read(self._shard, sheet_of(shard, key))) for key in some]
            for key, read in zip(some, reads, strict=True):
                yield key, binder.checked(key, read.result())

    async def _read(self, shard: int) -> tuple[Binder | None, str | None]:
        """With its tag. An old copy has a gap."""
        count = max(self._logged_count(shard), (await self._read_count(shard))[0])
        binder, stored = await self._read_signed(shard)
        if stored and not binder:
            self.note_damage(binder_of(shard))
        if binder and binder.count < count:
            binder = replace(binder, has_gap=True, count=count)
        if binder and self._state.bundle.may_be_copied(shard, binder.term):
            binder = replace(binder, has_gap=True)
        return binder, stored.tag if stored else None

    async def _read_signed(self, shard: int) -> tuple[Binder | None, Stored | None]:
        """A key may have been logged or dropped just now, so a binder is doubted twice, around a look at the log."""
        state, doubted = self._state, None
        while True:
            binder, stored = await read_binder(self.access.bundle, shard, partial(self.access.read, self._shard))
            signers = state.bundle.signers_of(shard)
            if not binder or binder.signer in signers or ANY_KEY in signers:
                return binder, stored
            if stored == doubted and signers:
                return None, stored
            if stored == doubted:  # the log knows of no binder, as when 0.3.0 has written one that never had a fact
                return Binder(has_gap=bool(binder.recent or binder.sheets)), stored
            doubted = stored
            await self.propose()

    @property
    def _lacks_key(self) -> bool:
        return self.signer not in self._state.bundle.signers_of(self._shard)

    @property
    def may_sign(self) -> bool:
        return self._is_key_bundled and not self._lacks_key

    async def log_key(self) -> None:
        """The bundle has the key before anything under it. Old folders would otherwise take that for damaged."""
        async with self._key_turn:
            if self._lacks_key:
                self._is_key_bundled = False
                await self.propose(c.BinderKey(self._shard, self.signer, ANY_KEY))
            if not self._is_key_bundled:
                await self._replica.follower.published(position := self._state.position)
                await self._replica.follower.bundled(position)
                self._is_key_bundled = True

    async def drop_old_signers(self) -> None:
        """From then on no unsigned binder counts. One other key is not worth an entry of the log."""
        signers = self._state.bundle.signers_of(self._shard)
        if self.held.folded_by in signers[1:] and (ANY_KEY in signers or len(signers) > 2):
            await self.propose(c.BinderKey(self._shard, self.signer, self.held.folded_by))

    async def log_spare_key(self) -> None:
        """Entries are then sealed to that."""
        if self._has_no_spare or self.spare_key not in self.held.entry_keys:
            await self.change(unchanged)
        logged = self._state.bundle.entry_keys.get(self._shard, b"")
        if not self._has_no_spare:  # or else an earlier try has landed meanwhile
            await self.propose(c.EntryKey(self._shard, self.spare_key, logged))
        if self._state.bundle.entry_keys.get(self._shard) not in self.own_entry_keys:
            raise Unavailable(f"the log has another key for the entries of shard {self._shard}")

    @property
    def _has_no_spare(self) -> bool:
        return self.spare_key in (b"", self._state.bundle.entry_keys.get(self._shard))

    def _with_spare(self, keys: dict[bytes, bytes]) -> dict[bytes, bytes]:
        if self._has_no_spare:
            self._spare_secret = new_key()
            self.spare_key = public_key_of(self._spare_secret)
            self.own_entry_keys = self.own_entry_keys & self.held.entry_keys.keys() | {self.spare_key}
        return keys | {self.spare_key: self._spare_secret}

    async def hash_old_sheets(self) -> None:
        """Those that 0.3.0 has listed, as they are now."""
        if due := sorted(self.held.keys - self.held.hashes.keys()):
            found = {key: hash_of(stored.data if stored else b"") async for key, stored in self.read(self._shard, due)}
            await self.change(lambda binder: replace(binder, hashes=found | binder.hashes))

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

    def _logged_count(self, shard: int) -> int:
        return self._state.bundle.binder_counts.get(shard, 0)

    async def log_count(self) -> None:
        """The bundle's own count goes back with a copy of the whole bundle, and a lost shard has no replica to tell."""
        if self.held.count > self._logged_count(self._shard):
            await self.propose(c.BinderMade(self._shard, self.held.count))

    def note_damage(self, name: str) -> None:
        self._replica.env.notices.warning("facts_damaged", f"found {name} damaged in the recovery bundle")
        self._replica.env.metrics["efface_corruption_total"] += 1

    async def claim(self) -> None:
        if not self.is_claimed:
            async with self._turn:
                if not self.is_claimed:
                    await self._store(unchanged)

    async def announce(self) -> None:
        """The log learns of a binder before it has any fact, so that its loss shows too."""
        await self.claim()
        known = self._state.bundle
        if self._shard not in known.binders:
            await self.propose(c.BinderMade(self._shard))
        await self._replica.follower.bundled(known.binders.get(self._shard, 0))

    async def look(self) -> set[bytes]:
        """Mends the binder, and deletes the sheets that it does not list. Returns the keys of those that are gone."""
        await self.claim()
        await self.drop_old_signers()
        stored = await self.access.read(self._shard, binder_of(self._shard))
        if not (stored and stored.tag == self._tag and self.is_sure) or self._lacks_key:
            async with self._turn:
                await self._store(unchanged)
        before, names = self.held.keys, set(await self.access.names(self._shard))
        if self.held.index in before and sheet_of(self._shard, self.held.index) not in names:
            async with self._turn:
                self._index = Index()
                await self._store(unchanged)
        kept = {sheet_of(self._shard, key) for key in self.held.keys.union(*(w.hashes for w in self._writings))}
        if strays := names - kept - {binder_of(self._shard)}:
            await self.change(unchanged)  # so none of them is a successor's
            await self.access.delete(self._shard, sorted(strays))
        return {key for key in before & self.held.keys if sheet_of(self._shard, key) not in names}

    @contextlib.contextmanager
    def writing(self) -> Iterator[Writing]:
        """Around the writing of sheets, and the change that lists them."""
        self._writings.append(writing := Writing(self, self._shard))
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
        tag, is_stale = None, not (self.is_claimed and self.is_sure)
        while tag is None:
            found = await self._take_over() if is_stale else self.held
            await self.log_key()
            if not self.is_claimed and found.term < self._term:
                found = replace(found, ends=ends_of(self._state, self._shard, found, {}))
            binder = edit(before := self.held if self.is_claimed else found)
            binder = replace(binder, entry_keys=self._with_spare(binder.entry_keys))
            count = max(before.count, found.count) + (binder.substance != before.substance)
            known = binder.hashes | {key: its for each in self._writings for key, its in each.hashes.items()}
            hashes = {key: known[key] for key in filter(binder.keys.__contains__, known)}
            binder = replace(binder, term=self._term, writer=self._mark, count=count, signer=self.signer, hashes=hashes)
            try:
                binder, tag = await self._write(binder)
            except BaseException:
                self.is_sure = False
                raise
            is_stale = True
        self.held, self._tag, self.is_claimed, self.is_sure = binder, tag, True, True

    async def _write(self, binder: Binder) -> tuple[Binder, str | None]:
        """Returns it with its index, and its tag if it has landed."""
        with self.writing() as writing:
            rest = binder.listing.beyond(self._index) if self._index else None
            if rest is None or len(rest) > UNINDEXED:
                hashes = {key: its for key, its in binder.hashes.items() if key != binder.index}
                binder, self._index = replace(binder, index=b"", hashes=hashes), Index()
                if len(rest := binder.listing) > UNINDEXED:
                    sealed = seal_index(key := new_key(), rest)
                    writing.hashes[key] = hash_of(sealed)
                    await self.access.write(self._shard, sheet_of(self._shard, key), sealed)
                    binder = replace(binder, index=key, hashes=hashes | writing.hashes)
                    self._index, rest = rest, Index(hashes=writing.hashes)
            self._writes += 1
            age = self._state.position, self._writes
            data = seal_binder(self.access.bundle, self._shard, binder.listing_only(rest), age, self.key)
            return binder, await self.access.write(self._shard, binder_of(self._shard), data, self._tag)

    async def _take_over(self) -> Binder:
        """Reads it, for a write over it. Unless it is plainly no successor's, the log must say that there is none."""
        found, tag = await self._read(self._shard)
        is_lost = not found and (bool(tag) or self.is_claimed or self._shard in self._state.bundle.binders)
        if is_lost or (found and found.writer != self._mark and (found.term >= self._term or self.is_claimed)):
            await self.propose()
        self._tag, self._index = tag, Index()
        return found or Binder(has_gap=is_lost, count=max(self._counted[0], self._logged_count(self._shard)))
