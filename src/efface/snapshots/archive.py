"""The archive's one writer: content files in the snapshot store, and their keys in the bundle.

Changes take effect at `commit`, all or none. After any error the writer must be dropped and the archive opened again,
which also removes whatever the failed change had written.
"""

import asyncio
import contextlib
import secrets
from collections.abc import Awaitable, Callable, Iterable
from dataclasses import dataclass
from typing import Protocol, TypeVar

from efface.config.layout import Credentials
from efface.snapshots.bundle import HEAD, Catalog, Head, KeyFile, KeyFileRef, SliceName, content_folder, read_key_file
from efface.snapshots.objects import ArchiveError, ObjectStore
from efface.snapshots.sealing import new_key, seal

PARALLEL_SLICES = 4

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


class Archive:
    def __init__(self, site: Site, secret: bytes, catalog: Catalog, tag: str | None) -> None:
        self.site, self.secret, self.catalog, self._tag = site, secret, catalog, tag
        self._dropped_keys: list[str] = []
        self._dropped_content: list[str] = []
        self._deleting = asyncio.Lock()

    @classmethod
    async def open(cls, site: Site, secret: bytes, inherited: bytes | None = None, *, create: bool) -> "Archive":
        """Takes the archive over from any earlier writer. `inherited` is the secret of a lost cluster."""
        await cls._read(site, secret, inherited, create)  # so that a writer with no right to it disturbs nobody
        await site.bundle.claim()
        await site.content.claim()
        archive = await cls._read(site, secret, inherited, create)
        archive.catalog.turn += 1
        await archive.commit()
        await archive._sweep()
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

    async def commit(self) -> None:
        site = self.site
        head = await site.offload(lambda: Head.of(site.cluster, self.catalog, self.secret, site.operator_key).encode())
        self._tag = await site.bundle.replace(HEAD, head, self._tag)
        async with self._deleting:
            await site.bundle.delete(self._dropped_keys)
            await site.content.delete(self._dropped_content)
        self._dropped_keys, self._dropped_content = [], []

    def new_name(self, folder: str) -> str:
        return f"{folder}/{self.catalog.turn}-{secrets.token_hex(8)}"

    def folder_of(self, name: SliceName) -> str:
        return content_folder(self.catalog, name)

    def drop_from_bundle(self, name: str) -> None:
        self._dropped_keys.append(name)

    def drop_content(self, names: Iterable[str]) -> None:
        self._dropped_content += names

    async def key_file(self, name: SliceName) -> KeyFile:
        ref = self.catalog.slices.get(name)
        return await read_key_file(self.site.bundle, ref) if ref else KeyFile([], [])

    async def key_file_beside_writer(self, name: SliceName) -> KeyFile:
        """For a task that reads while another commits."""
        async with self._deleting:
            return await self.key_file(name)

    async def stage(self, name: SliceName, before: KeyFile, after: KeyFile) -> None:
        """Replaces a slice's key file. Content files that no view uses go."""
        used = {file for view in after.views for file in view.rows}
        after = KeyFile([file for file in after.files if file.name in used], after.views)
        replaced = self.catalog.slices.get(name)
        if used:
            since, items = [view.since for view in after.views], sum(file.items for file in after.files)
            ref = KeyFileRef(self.new_name("keys"), new_key(), since, items)
            await self.site.bundle.put(ref.name, seal(ref.key, ref.name, after))
            self.catalog.slices[name] = ref
        elif replaced:
            del self.catalog.slices[name]
        if replaced:
            self._dropped_keys.append(replaced.name)
        self._dropped_content += [file.name for file in before.files if file.name not in used]

    async def drop_slice(self, name: SliceName) -> None:
        """Reads neither its keys nor its content, so it costs little and works on a damaged slice."""
        self._dropped_content += self._not_later(await self.site.content.names(self.folder_of(name)))
        self._dropped_keys.append(self.catalog.slices.pop(name).name)

    async def retain(self, snapshots: list[int]) -> None:
        """Keeps only these snapshots. A view that none of them shows goes, with the files that only it used."""

        async def thin(name: SliceName) -> None:
            since = self.catalog.slices[name].views_since
            spans = zip(since, [*since[1:], float("inf")], strict=True)
            needed = {first for first, end in spans if any(first <= number < end for number in snapshots)}
            if not needed:
                await self.drop_slice(name)
            elif len(needed) < len(since):
                before = await self.key_file(name)
                await self.stage(name, before, KeyFile(before.files, [v for v in before.views if v.since in needed]))

        self.catalog.ready = [number for number in self.catalog.ready if number in snapshots]
        await for_each(list(self.catalog.slices), thin)

    async def _sweep(self) -> None:
        """Deletes what earlier writers left unfinished."""
        bundle, content = self.site.bundle, self.site.content
        used = {ref.name for ref in self.catalog.slices.values()} | {part.name for part in self.catalog.log}
        found = await bundle.names("keys") + await bundle.names("log")
        await bundle.delete(self._not_later(name for name in found if name not in used))
        unread: set[str] = set()

        async def note(name: SliceName) -> None:
            try:
                used.update([file.name for file in (await self.key_file(name)).files])
            except ArchiveError:  # reported when the slice is needed; it must not keep the others from being purged
                unread.add(self.folder_of(name))

        await for_each(list(self.catalog.slices), note)
        found = await content.names(self.catalog.archive)
        await content.delete(self._not_later(n for n in found if n not in used and n.rpartition("/")[0] not in unread))

    def _not_later(self, names: Iterable[str]) -> list[str]:
        """Leaves out the objects of later writers, in case this one has been replaced and does not know yet."""
        turns = ((name, name.rpartition("/")[2].partition("-")[0]) for name in names)
        return [name for name, turn in turns if turn.isdecimal() and int(turn) <= self.catalog.turn]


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
