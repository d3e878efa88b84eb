"""The archive's one committer. Clerks write each shard's objects, and only this makes them count.

Changes take effect at `commit`. Once a commit has failed nobody knows what the head holds, so no later one is tried:
the archive must be opened again.
"""

import asyncio
import contextlib
import secrets
from collections import defaultdict
from collections.abc import Awaitable, Callable, Iterable
from dataclasses import dataclass
from itertools import count
from typing import Protocol, TypeVar

from msgspec import Struct
from msgspec.structs import replace

from efface.base.config.layout import Credentials
from efface.base.errors import Unavailable
from efface.base.tasks import attempt
from efface.bundle.stores.objects import ArchiveError, ObjectStore, TakenOver
from efface.snapshots.bundle import (
    HEAD,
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

PARALLEL_SLICES = 8

T = TypeVar("T")
R = TypeVar("R")


class Offload(Protocol):
    """Runs work that would hold up the event loop."""

    def __call__(self, work: Callable[[], T], /) -> Awaitable[T]: ...


@dataclass(frozen=True)
class Site:
    """Where a cluster's archive is, and what does not change about it."""

    content: ObjectStore
    bundle: ObjectStore
    cluster: str
    credentials: Credentials
    operator_key: bytes  # public
    plain: bool
    offload: Offload

    async def head(self) -> tuple[Head | None, str | None]:
        """The bundle's head and its tag, if there is one."""
        if (stored := await self.bundle.get(HEAD)) is None:
            return None, None
        head = Head.decode(stored.data, self.bundle.place)
        if head.cluster != self.cluster:
            raise ArchiveError(f"{self.bundle.place} is the recovery bundle of another cluster")
        return head, stored.tag

    async def require_no_history(self, folder: str = "content-") -> None:
        """An old head holds erased keys, and an old plain file erased text. Old sealed files open with neither."""
        await self.bundle.require_no_history(HEAD)
        if self.plain:
            await self.content.require_no_history(folder)


class Change(Struct, array_like=True):
    """What a worker has made of one shard's part of the archive."""

    manifest: ManifestRef | None
    dropped_keys: list[str]
    dropped_content: list[str]


class Archive:
    def __init__(self, site: Site, secret: bytes, catalog: Catalog, tag: str | None) -> None:
        self.site, self.secret, self.catalog, self._tag = site, secret, catalog, tag
        self.turns: defaultdict[int, asyncio.Lock] = defaultdict(asyncio.Lock)  # held to change a shard's part
        self._dispatcher = count(1)
        self._committing = asyncio.Lock()
        self._asked = self._committed = 0
        self._broken = False

    @classmethod
    async def open(cls, site: Site, secret: bytes, inherited: bytes | None = None, *, create: bool) -> "Archive":
        """Takes the archive over from any earlier writer. `inherited` is the secret of a lost cluster."""
        await cls._read(site, secret, inherited, create)  # so that a writer with no right to it disturbs nobody
        await site.require_no_history()
        await site.bundle.claim()
        await site.content.claim()
        archive = await cls._read(site, secret, inherited, create)
        archive.catalog.turn += 1
        await archive._write_manifests()
        await archive.commit()
        return archive

    @classmethod
    async def _read(cls, site: Site, secret: bytes, inherited: bytes | None, create: bool) -> "Archive":
        head, tag = await site.head()
        if head is None:
            if not create:
                raise ArchiveError(f"the recovery bundle is missing from {site.bundle.place}")
            return cls(site, secret, Catalog(f"content-{secrets.token_hex(8)}", site.credentials), tag)
        for key in filter(None, (secret, inherited)):
            with contextlib.suppress(ArchiveError):
                return cls(site, secret, head.catalog(key), tag)
        raise ArchiveError(f"{site.bundle.place} is damaged, or a restored cluster has taken it over")

    async def _write_manifests(self) -> None:
        """Format 1 listed every slice in the head. Its key files and content files stay as they are."""
        if not (slices := self.catalog.slices):
            return
        folders, manifests = defaultdict[str, list[str]](list), defaultdict[int, Manifest](dict)
        for found in await self.site.content.names(self.catalog.archive):
            folders[found.rpartition("/")[0]].append(last_part(found))
        for name, ref in slices.items():
            content = folders[content_folder(self.catalog.archive, name)]
            manifests[name.shard][name.tenant] = replace(ref, content=content)
        for shard, manifest in manifests.items():
            self.catalog.manifests[shard] = await write_manifest(self.site.bundle, self.next_turn(), manifest)
        self.catalog.slices = {}

    def require_sound(self) -> None:
        if self._broken:
            raise Unavailable("the archive is being opened again")

    async def require_current(self) -> None:
        """Before an object is called missing: a later archivist deletes what this one still refers to."""
        found = await attempt(self._read(self.site, self.secret, None, create=False))
        if found and found.catalog.turn > self.catalog.turn:
            raise TakenOver(self.site.bundle.place)

    def next_turn(self) -> Turn:
        return Turn(self.catalog.turn, next(self._dispatcher))

    async def commit(self) -> None:
        """Callers that come during one write of the head share the next."""
        site = self.site
        wanted = self._asked = self._asked + 1
        async with self._committing:
            self.require_sound()
            if self._committed < wanted:
                asked, head = self._asked, Head.of(site.cluster, self.catalog, self.secret, site.operator_key)
                try:
                    self._tag = await site.bundle.swap(HEAD, head.encode(), self._tag)
                    self._committed = asked
                finally:
                    self._broken = self._committed < asked

    async def apply(self, shard: int, change: Change) -> None:
        """Commits a change, and then deletes what it has made useless."""
        if change.manifest != self.catalog.manifests.get(shard):
            if change.manifest:
                self.catalog.manifests[shard] = change.manifest
            else:
                del self.catalog.manifests[shard]
            await self.commit()
        await self.site.bundle.delete(change.dropped_keys)
        await self.site.content.delete(change.dropped_content)

    async def sweep(self, shards: Iterable[int]) -> None:
        """Deletes what earlier turns left unfinished, given all the shards. Changes go on meanwhile."""
        bundle, content, archive = self.site.bundle, self.site.content, self.catalog.archive
        turn, used = self.next_turn(), {part.name for part in self.catalog.log}

        async def note(shard: int) -> None:
            async with self.turns[shard]:  # so that each earlier errand has been committed, or never will be
                self.require_sound()
                if self.site.plain:  # the drafts of a writer that crashed can be read
                    await content.claim_part(f"shard-{shard}")
                if ref := self.catalog.manifests.get(shard):
                    used.add(ref.name)
                    for tenant, keys in (await read_manifest(bundle, ref)).items():
                        folder = content_folder(archive, SliceName(shard, tenant))
                        used.update([keys.name, *(f"{folder}/{name}" for name in keys.content)])

        await for_each(shards, note)
        for store, folder, before in (
            (bundle, "log", turn),  # of formats 1 and 2
            (bundle, "manifests", turn),
            (bundle, "keys", turn),
            (content, archive, turn),
        ):
            await store.delete(
                [name for name in await store.names(folder) if name not in used and before.follows(name)]
            )


async def for_each(things: Iterable[T], work: Callable[[T], Awaitable[R]]) -> list[R]:
    """Works on a few at a time. After a failure it lets those finish, so that no write is left in flight."""
    waiting, failures, results = iter(things), list[Exception](), list[R]()

    async def lane() -> None:
        try:
            for thing in waiting:
                results.append(await work(thing))
                if failures:
                    break
        except Exception as error:
            failures.append(error)

    await asyncio.gather(*(lane() for _ in range(PARALLEL_SLICES)))
    if failures:
        raise failures[0]
    return results
