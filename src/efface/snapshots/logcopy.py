"""The bundle's copy of the control log. Bringing it up to date writes the new entries and rewrites few old ones.

Small parts are merged like the carries of a binary counter, and a part of full size is never touched again.
"""

from collections.abc import AsyncIterator

from efface.control.commands import link_of
from efface.snapshots.archive import Archive
from efface.snapshots.bundle import Catalog, LogPart, read_log_part
from efface.snapshots.objects import ObjectStore
from efface.snapshots.sealing import new_key, seal

PART_BYTES = 4 << 20


def last_position(catalog: Catalog) -> int:
    return catalog.log[-1].last if catalog.log else 0


async def extend(archive: Archive, entries: list[bytes]) -> None:
    """Stages the entries that follow `last_position`."""
    parts, bundle = archive.catalog.log, archive.site.bundle
    last, size = last_position(archive.catalog) + len(entries), sum(map(len, entries))
    while parts and parts[-1].size <= 2 * size and parts[-1].size + size <= PART_BYTES:
        merged = parts.pop()
        entries, size = await read_log_part(bundle, merged) + entries, merged.size + size
        archive.drop_from_bundle(merged.name)
    part = LogPart(archive.new_name("log"), new_key(), last, link_of(entries[-1]), size)
    await bundle.put(part.name, seal(part.key, part.name, entries))
    parts.append(part)


def forget(archive: Archive) -> None:
    while archive.catalog.log:
        archive.drop_from_bundle(archive.catalog.log.pop().name)


async def read(bundle: ObjectStore, catalog: Catalog) -> AsyncIterator[list[bytes]]:
    for part in catalog.log:
        yield await read_log_part(bundle, part)
