"""The archive's one committer. Workers write each shard's objects, and only this makes them count.

Changes take effect at `commit`. Once a commit has failed nobody knows what the head holds, so no later one is tried:
the archive must be opened again.
"""

import asyncio
import contextlib
import secrets
from collections import defaultdict
from collections.abc import Iterable
from itertools import count

from msgspec import Struct
from msgspec.structs import replace

from efface.base.errors import Unavailable
from efface.base.tasks import attempt
from efface.bundle.copies import Damaged
from efface.bundle.stores.objects import ArchiveError, Full, TakenOver, own_names, takes_any_writer
from efface.bundle.write_backups import secret_from
from efface.cluster.control import commands as c
from efface.snapshots import heartbeats
from efface.snapshots.bundle import (
    HEAD,
    KEY_FOLDERS,
    Catalog,
    Head,
    Manifest,
    ManifestRef,
    SliceName,
    Turn,
    content_folder,
    last_part,
    read_manifest,
    write_manifest,
)
from efface.snapshots.sites import CONTENT, Site, for_each


class Change(Struct, array_like=True):
    """What a worker has made of one shard's part of the archive."""

    manifest: ManifestRef | None
    dropped_keys: list[str]
    dropped_content: list[str]


class Archive:
    def __init__(self, site: Site, secret: bytes, catalog: Catalog, tag: str | None) -> None:
        self.site, self.secret, self.catalog, self._tag = site, secret, catalog, tag
        self.turns: defaultdict[int, asyncio.Lock] = defaultdict(asyncio.Lock)  # held to change a shard's part
        self.head = b""  # as it was last written
        self.heartbeat = heartbeats.LeaderHeartbeat(0, 0, 0, 0)
        self.has_litter = True  # a task may have left objects that nothing refers to
        self._tasks, self._beats = count(1), count(1)
        self._committing, self._beating = asyncio.Lock(), asyncio.Lock()
        self._asked = self._committed = 0
        self._version = catalog.version
        self._broken = False
        self._may_land = False  # a write of the head is on its way, for all that is known

    @classmethod
    async def open(cls, site: Site, secret: bytes, inherited: bytes | None = None, *, create: bool) -> "Archive":
        archive = await cls.claim(site, secret, inherited, "" if create else None, anew=create)
        await archive.begin(0)
        return archive

    @classmethod
    async def claim(
        cls,
        site: Site,
        secret: bytes,
        inherited: bytes | None,
        name: str | None,
        anew: bool = False,
        despite_history: bool = False,
    ) -> "Archive":
        """`inherited` is the secret of a lost cluster.

        If the head is missing or beyond repair, the archive is empty and has this name: an empty one stands for a new
        name, and None makes that an error. Only one that is begun `anew` takes the place of one that has moved away.
        """
        await cls._read(site, secret, inherited, name, anew)  # so that a writer with no right to it disturbs nobody
        if not despite_history:  # a move is a cure for it, and needs a restore to end. Each receipt asks for itself
            await site.require_no_history()
        await site.bundle.claim()
        await site.content.claim()
        return await cls._read(site, secret, inherited, name, anew)

    async def begin(self, least_turn: int) -> None:
        """Takes the archive over from any earlier writer."""
        self.catalog.turn = max(self.catalog.turn + 1, least_turn)
        await self._write_manifests()
        await self.commit()

    @classmethod
    async def _read(cls, site: Site, secret: bytes, inherited: bytes | None, name: str | None, anew: bool) -> "Archive":
        stored, head = await site.bundle.get(HEAD), None
        with contextlib.suppress(*() if name is None else [Damaged]):
            head = stored and site.own_head(stored.data)
        tag = stored.tag if stored else None
        if head and head.moved_to and not anew:
            raise ArchiveError(f"the recovery bundle has moved from {site.bundle.place} to {head.moved_to}")
        if head is None or head.moved_to:
            if name is None:
                raise ArchiveError(f"the recovery bundle is missing from {site.bundle.place}")
            return cls(site, secret, Catalog(name or f"{CONTENT}{secrets.token_hex(8)}", site.credentials), tag)
        for key in filter(None, (secret, inherited)):
            with contextlib.suppress(ArchiveError):
                catalog = head.catalog(key)
                if key != secret:
                    catalog.write_backup_secrets.insert(0, secret_from(key))
                return cls(site, secret, catalog, tag)
        raise ArchiveError(f"{site.bundle.place} is damaged, or a restored cluster has taken it over")

    async def _write_manifests(self) -> None:
        """Format 1 listed every slice in the head. Its key files and content files stay as they are."""
        if not (slices := self.catalog.slices):
            return
        folders, manifests = defaultdict[str, list[str]](list), defaultdict[int, Manifest](dict)
        for found in await own_names(self.site.content, self.catalog.archive):
            folders[found.rpartition("/")[0]].append(last_part(found))
        for name, ref in slices.items():
            content = folders[content_folder(self.catalog.archive, name)]
            manifests[name.shard][name.tenant] = replace(ref, content=content)
        for shard, manifest in manifests.items():
            self.catalog.manifests[shard] = await write_manifest(self.site.bundle, self.next_turn(), manifest)
        self.catalog.slices = {}

    async def require_same_head(self) -> None:
        """As when it was opened, be that missing."""
        stored = await self.site.bundle.get(HEAD)
        if (stored and stored.tag) != self._tag:
            raise Unavailable("the archive's head has changed since it was read")

    def require_sound(self) -> None:
        if self._broken:
            raise Unavailable("the archive is being opened again")

    async def require_current(self) -> None:
        """Before an object is called missing: a later leader deletes what this one still refers to."""
        found = await attempt(self._read(self.site, self.secret, None, None, False))
        if found and found.catalog.turn > self.catalog.turn:
            raise TakenOver(self.site.bundle.place)

    def next_turn(self) -> Turn:
        return Turn(self.catalog.turn, next(self._tasks))

    async def commit(self) -> None:
        """Callers that come during one write of the head share the next."""
        site = self.site
        wanted = self._asked = self._asked + 1
        async with self._committing:
            self.require_sound()
            if self._committed < wanted:
                self.catalog.commits += 1
                asked, version = self._asked, self.catalog.version
                head = Head.of(site.cluster, self.catalog, self.secret, site.operator_key).encode()
                self._may_land = True
                try:
                    self._tag = await site.bundle.swap(HEAD, head, self._tag)
                    self._committed, self._version, self.head, self._may_land = asked, version, head, False
                except Full:
                    self._may_land = takes_any_writer(site.bundle)  # a bucket may have refused only a repeat
                    raise
                finally:
                    self._broken = self._committed < asked

    def close(self) -> tuple[int, int] | None:
        """Ends this turn. Gives the version that it last committed, unless a write of the head may yet land."""
        self._broken = True
        return None if self._may_land else self._version

    def committed(self) -> c.ArchiveCommitted:
        """Goes into the log with whatever relies on the head, so that a later leader can tell an old copy."""
        return c.ArchiveCommitted(self.catalog.archive, self._version)

    async def beat(self, marker: str) -> heartbeats.LeaderHeartbeat:
        """Writes a heartbeat. A head that is no longer what was written ends this turn, and the next mends it."""
        async with self._beating:
            turn, commits = self._version
            latest = heartbeats.LeaderHeartbeat(turn, next(self._beats), commits, max(self.catalog.ready, default=0))
            await heartbeats.write(self.site, marker, latest, is_first=not self.heartbeat.beat)
            self.heartbeat = latest
        async with self._committing:
            if (stored := await self.site.bundle.get(HEAD)) is None or stored.data != self.head:
                self._broken = True
                raise TakenOver(self.site.bundle.place)
        return latest

    async def empty(self, shards: Iterable[int]) -> None:
        self.catalog.manifests, self.catalog.ready = {}, []
        await self.commit()
        await self.sweep(shards)

    async def apply(self, shard: int, change: Change) -> None:
        """Commits a change, and then deletes what it has made useless."""
        if change.manifest != self.catalog.manifests.get(shard):
            if change.manifest:
                self.catalog.manifests[shard] = change.manifest
            else:
                del self.catalog.manifests[shard]
            await self.commit()
        await self.site.bundle.delete(change.dropped_keys)
        await self.site.delete_content(change.dropped_content)

    async def sweep(self, shards: Iterable[int]) -> None:
        """Deletes what earlier turns left unfinished, given all the shards. Changes go on meanwhile."""
        bundle, content, archive = self.site.bundle, self.site.content, self.catalog.archive
        turn, used = self.next_turn(), {part.name for part in self.catalog.log}

        async def note(shard: int) -> None:
            async with self.turns[shard]:  # so that each earlier task has been committed, or never will be
                self.require_sound()
                if self.site.plain:  # the drafts of a writer that crashed can be read
                    await content.claim_part(f"shard-{shard}")
                if ref := self.catalog.manifests.get(shard):
                    used.add(ref.name)
                    for tenant, keys in (await read_manifest(bundle, ref)).items():
                        folder = content_folder(archive, SliceName(shard, tenant))
                        used.update([keys.name, *(f"{folder}/{name}" for name in keys.content)])

        await for_each(shards, note)
        for store, folder in (*((bundle, folder) for folder in KEY_FOLDERS), (content, archive)):
            litter = [name for name in await own_names(store, folder) if name not in used and turn.follows(name)]
            await (self.site.delete_content if folder == archive else store.delete)(litter)
