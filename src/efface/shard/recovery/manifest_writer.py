"""A primary's hold on its shard's recovery manifest.

It writes its own mark there before it writes or purges any recovery segment. From then on no earlier primary can list a
segment, however late its write comes. It signs the manifest, and believes only one that is under a key which the log
has. The manifest always has a spare key of this primary's for entries, which is unused until the log names it.
"""

import asyncio
import contextlib
import secrets
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable, Iterator
from functools import partial

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec.structs import replace

from efface.base.backoff import with_backoff
from efface.base.errors import Unavailable
from efface.base.tasks import TaskGroup, paced
from efface.bundle.entries import Unfolded, unfolded
from efface.bundle.envelopes import public_key_of
from efface.bundle.recovery_log.reading import Entries
from efface.bundle.recovery_records import (
    PARALLEL,
    UNINDEXED,
    Index,
    RecoveryManifest,
    count_of,
    hash_of,
    manifest_of,
    open_count,
    read_manifest,
    recovery_segment_of,
    seal_count,
    seal_index,
    seal_manifest,
)
from efface.bundle.sealing import new_key
from efface.bundle.stores.objects import Stored
from efface.cluster.control import commands as c
from efface.cluster.control.bundle import ANY_KEY
from efface.cluster.control.state import ClusterState
from efface.shard.recovery.access import Access
from efface.shard.replica import Replica

Propose = Callable[..., Awaitable[int]]  # which fails once the term is over
Edit = Callable[[RecoveryManifest], RecoveryManifest]


def unchanged(manifest: RecoveryManifest) -> RecoveryManifest:
    return manifest


def ends_of(
    state: ClusterState, shard: int, manifest: RecoveryManifest, entries: dict[tuple[int, int], int]
) -> dict[int, tuple[int, int]]:
    """Its `ends`, with those of its own term and of these entries (`Unfolded.ends`)."""
    ends = {}
    for term, named in state.bundle.witnesses.get(shard, {}).items():
        number, count = manifest.ends.get(term, (0, 0))
        found = (last for (generation, its), last in entries.items() if its == term and generation >= named.generation)
        ends[term] = max([number, *found]), manifest.count if term == manifest.term else count
    return ends


class Writing:
    """Recovery segments that are on their way, and that the recovery manifest does not list yet."""

    def __init__(self, manifest_writer: "ManifestWriter", shard: int) -> None:
        self._manifest_writer, self._shard, self.hashes = manifest_writer, shard, dict[bytes, bytes]()

    async def write(self, key: bytes, sealed: bytes) -> None:
        await self._manifest_writer.claim()
        self.hashes[key] = hash_of(sealed)
        await self._manifest_writer.access.write(self._shard, recovery_segment_of(self._shard, key), sealed)


class ManifestWriter:
    def __init__(self, replica: Replica, access: Access, propose: Propose) -> None:
        self._replica, self._state, self.access, self.propose = replica, replica.state, access, propose
        self._shard, self._term, self._mark = replica.number, replica.shard.term, secrets.token_bytes(8)
        self.key = Ed25519PrivateKey.from_private_bytes(new_key())
        self.signer = self.key.public_key().public_bytes_raw()
        self._is_key_bundled = True  # false from the proposal of its key until the bundle has that
        self.own_entry_keys: set[bytes] = set()  # those in the recovery manifest that no other primary has used
        self._spare_secret = self.spare_key = b""
        self.held = RecoveryManifest()  # as it has last written it
        self.is_sure = False  # that the bundle has no other, unless somebody has put an old one there
        self._tag: str | None = None
        self._index = Index()  # as the recovery manifest that it holds has it. Empty if that is not sure
        self._counted: tuple[int, str | None] = 0, None  # with its tag
        self._writes, self.is_claimed = 0, False
        self._writings: list[Writing] = []
        self.damaged: set[bytes] = set()  # of the objects that it lists (read_back.py). They count as gone
        self._turn, self._key_turn = asyncio.Lock(), asyncio.Lock()

    async def peek(self, shard: int) -> RecoveryManifest:
        """Any shard's, as the bundle has it now."""
        is_logged = shard in self._state.bundle.manifests
        return (await self._read(shard))[0] or RecoveryManifest(has_gap=is_logged)

    async def latest(self, shard: int) -> tuple[RecoveryManifest, Unfolded]:
        """With the entries after it. A key may have been logged or dropped just now, so they are doubted twice."""
        for is_last in False, True:
            found, manifest = await self._entries_then_manifest(shard)
            if (later := await self._open(shard, found, manifest)).is_whole or is_last or not found.is_whole:
                break
            await self.propose()
        return manifest, later

    async def _entries_then_manifest(self, shard: int) -> tuple[Entries, RecoveryManifest]:
        """A first look at the manifest spares it the entries that are folded, and stay for the sake of other shards."""
        manifest = await self.peek(shard)
        while True:
            found = await self.access.recovery_log.read(shard, fence=False, after=(after := manifest.folded))
            if (manifest := await self.peek(shard)).folded >= after:
                return found, manifest

    async def earlier_entries(self) -> Unfolded:
        """Afterwards no other entry of an earlier term is acknowledged."""
        await self.claim()
        entries, is_whole = await self.access.recovery_log.read(self._shard, fence=True, after=self.held.folded)
        own = self._state.bundle.generation, self._term, 0
        return await self._open(
            self._shard, Entries([each for each in entries if each.stamp < own], is_whole), self.held
        )

    async def _open(self, shard: int, found: Entries, manifest: RecoveryManifest) -> Unfolded:
        signers = self._state.bundle.signers_of(shard)
        return await unfolded(found, manifest, None if ANY_KEY in signers else signers)

    async def read(
        self, shard: int, keys: Iterable[bytes], manifest: RecoveryManifest | None = None
    ) -> AsyncIterator[tuple[bytes, Stored | None]]:
        """What this recovery manifest lists, or else its own."""
        manifest = manifest or self.held
        async for some in paced(keys, PARALLEL):
            async with TaskGroup() as group:
                steps = (partial(self.access.read, self._shard, recovery_segment_of(shard, key)) for key in some)
                reads = [group.start(with_backoff(step)) for step in steps]
            for key, read in zip(some, reads, strict=True):
                yield key, manifest.checked(key, read.result())

    async def _read(self, shard: int) -> tuple[RecoveryManifest | None, str | None]:
        """With its tag. An old copy has a gap."""
        count = max(self._logged_count(shard), (await self._read_count(shard))[0])
        manifest, stored = await self._read_signed(shard)
        if stored and not manifest:
            self.note_damage(manifest_of(shard))
        if manifest and manifest.count < count:
            manifest = replace(manifest, has_gap=True, count=count)
        if manifest and self._state.bundle.may_be_copied(shard, manifest.term):
            manifest = replace(manifest, has_gap=True)
        return manifest, stored.tag if stored else None

    async def _read_signed(self, shard: int) -> tuple[RecoveryManifest | None, Stored | None]:
        """A key may have been logged or dropped just now, so a manifest is doubted twice, around a look at the log."""
        state, doubted = self._state, None
        while True:
            manifest, stored = await read_manifest(self.access.bundle, shard, partial(self.access.read, self._shard))
            signers = state.bundle.signers_of(shard)
            if not manifest or manifest.signer in signers or ANY_KEY in signers:
                return manifest, stored
            if stored == doubted and signers:
                return None, stored
            # The log knows of no recovery manifest, as when 0.3.0 has written one that never had a recovery record.
            if stored == doubted:
                return RecoveryManifest(has_gap=bool(manifest.recent or manifest.recovery_segments)), stored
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
                await self.propose(c.RecoveryManifestKey(self._shard, self.signer, ANY_KEY))
            if not self._is_key_bundled:
                await self._replica.follower.published(position := self._state.position)
                await self._replica.follower.bundled(position)
                self._is_key_bundled = True

    async def drop_old_signers(self) -> None:
        """From then on no unsigned recovery manifest counts. One other key is not worth an entry of the log."""
        signers = self._state.bundle.signers_of(self._shard)
        if self.held.folded_by in signers[1:] and (ANY_KEY in signers or len(signers) > 2):
            await self.propose(c.RecoveryManifestKey(self._shard, self.signer, self.held.folded_by))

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

    async def hash_old_recovery_segments(self) -> None:
        """Those that 0.3.0 has listed, as they are now."""
        if due := sorted(self.held.keys - self.held.hashes.keys()):
            found = {key: hash_of(stored.data if stored else b"") async for key, stored in self.read(self._shard, due)}
            await self.change(lambda manifest: replace(manifest, hashes=found | manifest.hashes))

    async def _read_count(self, shard: int) -> tuple[int, str | None]:
        stored = await self.access.read(self._shard, count_of(shard))
        found = open_count(self.access.bundle, shard, stored), stored.tag if stored else None
        if shard == self._shard:
            self._counted = found
        return found

    async def _note_count(self) -> None:
        """From then on, no earlier copy of the recovery manifest passes for the latest."""
        count, (noted, tag) = self.held.count, self._counted
        while noted < count:
            data = seal_count(self.access.bundle, self._shard, count)
            tag = await self.access.write(self._shard, count_of(self._shard), data, tag)
            noted, tag = self._counted = (count, tag) if tag else await self._read_count(self._shard)

    def _logged_count(self, shard: int) -> int:
        return self._state.bundle.manifest_counts.get(shard, 0)

    async def log_count(self) -> None:
        """The bundle's own count goes back with a copy of the whole bundle, and a lost shard has no replica to tell."""
        if self.held.count > self._logged_count(self._shard):
            await self.propose(c.RecoveryManifestMade(self._shard, self.held.count))

    def note_damage(self, name: str) -> None:
        self._replica.env.notices.warning("facts_damaged", f"found {name} damaged in the recovery bundle")
        self._replica.env.metrics["efface_corruption_total"] += 1

    async def claim(self) -> None:
        if not self.is_claimed:
            async with self._turn:
                if not self.is_claimed:
                    await self._store(unchanged)

    async def announce(self) -> None:
        """The log learns of a recovery manifest before it has any recovery record, so that its loss shows too."""
        await self.claim()
        known = self._state.bundle
        if self._shard not in known.manifests:
            await self.propose(c.RecoveryManifestMade(self._shard))
        await self._replica.follower.bundled(known.manifests.get(self._shard, 0))

    async def look(self) -> set[bytes]:
        """Mends the recovery manifest, and deletes the recovery segments that it does not list.

        Returns the keys of those that are gone.
        """
        await self.claim()
        await self.drop_old_signers()
        stored = await self.access.read(self._shard, manifest_of(self._shard))
        if not (stored and stored.tag == self._tag and self.is_sure) or self._lacks_key:
            async with self._turn:
                await self._store(unchanged)
        before, names = self.held.keys, set(await self.access.names(self._shard))
        names -= {recovery_segment_of(self._shard, key) for key in self.damaged & before}
        if self.held.index in before and recovery_segment_of(self._shard, self.held.index) not in names:
            async with self._turn:
                self._index = Index()
                await self._store(unchanged)
        kept = {
            recovery_segment_of(self._shard, key) for key in self.held.keys.union(*(w.hashes for w in self._writings))
        }
        if strays := names - kept - {manifest_of(self._shard)}:
            await self.change(unchanged)  # so none of them is a successor's
            await self.access.delete(self._shard, sorted(strays))
        return {key for key in before & self.held.keys if recovery_segment_of(self._shard, key) not in names}

    @contextlib.contextmanager
    def writing(self) -> Iterator[Writing]:
        """Around the writing of recovery segments, and the change that lists them."""
        self._writings.append(writing := Writing(self, self._shard))
        try:
            yield writing
        finally:
            self._writings.remove(writing)

    async def change(self, edit: Edit) -> None:
        """And deletes the segments that this drops. One that fails may have landed, and the next one undoes it."""
        await self.claim()
        async with self._turn:
            before = self.held
            await self._store(edit)
            dropped = before.keys - self.held.keys
            await self._note_count()
        await self.access.delete(self._shard, [recovery_segment_of(self._shard, key) for key in sorted(dropped)])

    async def _store(self, edit: Edit) -> None:
        tag, is_stale = None, not (self.is_claimed and self.is_sure)
        while tag is None:
            found = await self._take_over() if is_stale else self.held
            await self.log_key()
            if not self.is_claimed and found.term < self._term:
                found = replace(found, ends=ends_of(self._state, self._shard, found, {}))
            manifest = edit(before := self.held if self.is_claimed else found)
            manifest = replace(manifest, entry_keys=self._with_spare(manifest.entry_keys))
            count = max(before.count, found.count) + (manifest.substance != before.substance)
            known = manifest.hashes | {key: its for each in self._writings for key, its in each.hashes.items()}
            hashes = {key: known[key] for key in filter(manifest.keys.__contains__, known)}
            manifest = replace(
                manifest, term=self._term, writer=self._mark, count=count, signer=self.signer, hashes=hashes
            )
            try:
                manifest, tag = await self._write(manifest)
            except BaseException:
                self.is_sure = False
                raise
            is_stale = True
        self.held, self._tag, self.is_claimed, self.is_sure = manifest, tag, True, True

    async def _write(self, manifest: RecoveryManifest) -> tuple[RecoveryManifest, str | None]:
        """Returns it with its index, and its tag if it has landed."""
        with self.writing() as writing:
            rest = manifest.listing.beyond(self._index) if self._index else None
            if rest is None or len(rest) > UNINDEXED:
                hashes = {key: its for key, its in manifest.hashes.items() if key != manifest.index}
                manifest, self._index = replace(manifest, index=b"", hashes=hashes), Index()
                if len(rest := manifest.listing) > UNINDEXED:
                    sealed = seal_index(key := new_key(), rest)
                    writing.hashes[key] = hash_of(sealed)
                    await self.access.write(self._shard, recovery_segment_of(self._shard, key), sealed)
                    manifest = replace(manifest, index=key, hashes=hashes | writing.hashes)
                    self._index, rest = rest, Index(hashes=writing.hashes)
            self._writes += 1
            age = self._state.position, self._writes
            data = seal_manifest(self.access.bundle, self._shard, manifest.listing_only(rest), age, self.key)
            return manifest, await self.access.write(self._shard, manifest_of(self._shard), data, self._tag)

    async def _take_over(self) -> RecoveryManifest:
        """Reads it, for a write over it. Unless it is plainly no successor's, the log must say that there is none."""
        found, tag = await self._read(self._shard)
        is_lost = not found and (bool(tag) or self.is_claimed or self._shard in self._state.bundle.manifests)
        if is_lost or (found and found.writer != self._mark and (found.term >= self._term or self.is_claimed)):
            await self.propose()
        self._tag, self._index = tag, Index()
        return found or RecoveryManifest(has_gap=is_lost, count=max(self._counted[0], self._logged_count(self._shard)))
