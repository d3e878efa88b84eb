"""The bundle's copy of the control log. Bringing it up to date writes the new entries and rewrites few old ones.

Small parts are merged like the carries of a binary counter, and a part of full size is never touched again.
"""

from collections.abc import AsyncIterator

from efface.bundle.sealing import new_key, seal
from efface.bundle.stores.objects import ObjectStore
from efface.cluster.control.commands import link_of
from efface.snapshots.archive import Archive
from efface.snapshots.bundle import Catalog, LogPart, read_log_part

PART_BYTES = 4 << 20


def last_position(parts: list[LogPart]) -> int:
    return parts[-1].last if parts else 0


class Draft:
    """The next state of the copy. Shards commit at any moment, so the catalog gets it only when it is whole."""

    def __init__(self, archive: Archive) -> None:
        self._archive, self._dropped = archive, list[str]()
        self.parts = list(archive.catalog.log)

    async def extend(self, entries: list[bytes]) -> None:
        """Adds the entries that follow `last_position`."""
        parts, bundle = self.parts, self._archive.site.bundle
        last, size = last_position(parts) + len(entries), sum(map(len, entries))
        while parts and parts[-1].size <= 2 * size and parts[-1].size + size <= PART_BYTES:
            merged = parts.pop()
            entries, size = await read_log_part(bundle, merged) + entries, merged.size + size
            self._dropped.append(merged.name)
        part = LogPart(self._archive.next_turn().new_name("log"), new_key(), last, link_of(entries[-1]), size)
        await bundle.put(part.name, seal(part.key, part.name, entries))
        parts.append(part)

    def forget(self) -> None:
        self._dropped += [part.name for part in self.parts]
        self.parts = []

    async def commit(self) -> None:
        self._archive.catalog.log = self.parts
        await self._archive.commit()
        await self._archive.site.bundle.delete(self._dropped)


async def read(bundle: ObjectStore, catalog: Catalog) -> AsyncIterator[list[bytes]]:
    for part in catalog.log:
        yield await read_log_part(bundle, part)
