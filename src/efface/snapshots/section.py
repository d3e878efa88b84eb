"""One shard's part of the archive, as one task reads or changes it.

It only adds objects. What it makes useless is named in its `Change`, and deleted once the leader has committed that.
Keys that cannot be read are left out, and noted among its losses.
"""

import contextlib
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable
from dataclasses import replace

from msgspec import Struct

from efface.bundle.copies import Damaged
from efface.bundle.sealing import new_key
from efface.bundle.stores.objects import Full, own_names
from efface.cluster.control.commands import Loss
from efface.snapshots.archive import Change
from efface.snapshots.bundle import (
    LAST,
    KeyFile,
    KeyFileRef,
    Manifest,
    ManifestRef,
    SliceName,
    Turn,
    content_folder,
    last_part,
    read_key_file,
    read_manifest,
    write,
    write_manifest,
)
from efface.snapshots.sites import Site, for_each


class Ticket(Struct, array_like=True, frozen=True):
    """All that it takes to open one shard's part. It opens no other's."""

    archive: str
    shard: int
    manifest: ManifestRef | None
    turn: Turn


def views_shown(since: list[int], snapshots: list[int], outdated_through: int) -> set[int]:
    """Of a slice's views. The snapshots after an outdated one were written afresh, so they show none of its views."""
    cut = outdated_through + 1
    ends = zip(since, [*since[1:], LAST], strict=True)
    spans = ((first, min(end, cut) if first < cut else end) for first, end in ends)
    return {first for first, end in spans if any(first <= number < end for number in snapshots)}


class Section:
    def __init__(self, site: Site, ticket: Ticket, manifest: Manifest) -> None:
        self.site, self.shard, self.turn, self.slices = site, ticket.shard, ticket.turn, dict(manifest)
        self._ticket, self._before = ticket, manifest
        self.losses: list[Loss] = []
        self.items_saved = 0
        self.renews_manifest = False  # even if nothing in it has changed
        self._written_keys: list[str] = []
        self._dropped_keys: list[str] = []
        self._dropped_content: list[str] = []

    @classmethod
    async def read(cls, site: Site, ticket: Ticket) -> "Section":
        try:
            return cls(site, ticket, await read_manifest(site.bundle, ticket.manifest))
        except Damaged as damage:
            section = cls(site, ticket, {})
            section.losses, section.renews_manifest = [Loss(damage.name, b"", 0, 0, LAST)], True
            return section

    @classmethod
    async def claim(cls, site: Site, ticket: Ticket) -> "Section":
        """For changing it."""
        part = f"shard-{ticket.shard}"
        content, bundle = await site.content.claim_part(part), await site.bundle.claim_part(part)
        return await cls.read(replace(site, content=content, bundle=bundle), ticket)

    async def finish(self) -> Change:
        ref = self._ticket.manifest
        if self.slices != self._before or self.renews_manifest:
            self._dropped_keys += [ref.name] if ref else []
            async with self._undone_if_full():
                ref = await write_manifest(self.site.bundle, self.turn, self.slices) if self.slices else None
        return Change(ref, self._dropped_keys, self._dropped_content)

    async def for_each(self, tenants: Iterable[bytes], change: Callable[[bytes], Awaitable[None]]) -> None:
        async with self._undone_if_full():
            await for_each(tenants, change)

    @contextlib.asynccontextmanager
    async def _undone_if_full(self) -> AsyncIterator[None]:
        """Only the task itself knows that it gives no answer, and so that no head will refer to its key files."""
        try:
            yield
        except Full:
            await self.site.bundle.delete(self._written_keys)
            raise

    def folder_of(self, tenant: bytes) -> str:
        return content_folder(self._ticket.archive, SliceName(self.shard, tenant))

    def drop_content(self, names: Iterable[str]) -> None:
        self._dropped_content += names

    async def key_file(self, tenant: bytes) -> KeyFile:
        if ref := self.slices.get(tenant):
            try:
                return await read_key_file(self.site.bundle, ref)
            except Damaged:
                self.losses.append(Loss(ref.name, tenant, await self.drop_slice(tenant), ref.views_since[0], LAST))
        return KeyFile([], [])

    async def stage(self, tenant: bytes, before: KeyFile, after: KeyFile) -> None:
        """Replaces a slice's key file. Content files that no view uses go."""
        used = {file for view in after.views for file in view.rows}
        files = [file for file in after.files if file.name in used]
        after = KeyFile(files, after.views)
        replaced = self.slices.get(tenant)
        if used:
            since, items = [view.since for view in after.views], sum(file.items for file in after.files)
            content = list(map(last_part, after.objects))
            ref = KeyFileRef(self.turn.new_name("keys"), new_key(), since, items, content)
            await write(self.site.bundle, ref, after)
            self._written_keys.append(ref.name)
            self.slices[tenant] = ref
        elif replaced:
            del self.slices[tenant]
        if replaced:
            self._dropped_keys.append(replaced.name)
        self._dropped_content += sorted(set(before.objects).difference(after.objects))

    async def drop_strays(self, tenant: bytes, kept: Iterable[str]) -> None:
        """Drops all other files in the slice's folder, such as those of a writer that crashed."""
        found, used = await own_names(self.site.content, self.folder_of(tenant)), set(kept)
        self._dropped_content += [name for name in found if name not in used and self.turn.follows(name)]

    async def drop_slice(self, tenant: bytes) -> int:
        """Reads neither keys nor content, so it costs little and works on a damaged slice. Returns its items."""
        await self.drop_strays(tenant, ())
        if (ref := self.slices.pop(tenant, None)) is None:
            return 0
        self._dropped_keys.append(ref.name)
        return ref.items
