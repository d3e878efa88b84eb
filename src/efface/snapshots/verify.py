"""Looks for erased items in the archive as a restore would find it. It shares no search and no state with the purge.

Everything is read again from the stores, starting at the bundle's head: every row of every file that has keys.
"""

from bisect import bisect_right
from collections.abc import Awaitable, Callable, Iterable

from efface.bundle.stores.objects import OWN_NAME, ArchiveError, TakenOver, fetch
from efface.engine.lineage.encoding import decode
from efface.snapshots.bundle import (
    Catalog,
    KeyFile,
    KeyFileRef,
    ManifestRef,
    SliceName,
    content_folder,
    read_key_file,
    read_manifest,
)
from efface.snapshots.format import content
from efface.snapshots.format.content import ContentFile, Index
from efface.snapshots.reach import Erased
from efface.snapshots.section import Ticket
from efface.snapshots.sites import Site, for_each

BROWSER_FILES = ("/.DS_Store", "/Thumbs.db", "/desktop.ini")


async def committed(site: Site, secret: bytes, shard: int, turn: int) -> ManifestRef | None:
    """The shard's manifest, according to the head that is in the bundle now.

    The head must still be of the asker's turn. A later leader may be saving rows that it read before the erasure.
    """
    if (catalog := await _catalog(site, secret)).turn > turn:
        raise TakenOver(site.bundle.place)
    return catalog.manifests.get(shard)


async def leftovers(
    site: Site, ticket: Ticket, tenants: Iterable[bytes], erased: Callable[[bytes], Awaitable[Erased | None]]
) -> int:
    """Counts the rows and files that should be gone. `erased` gives None for a tenant of which nothing may be left."""
    await site.require_no_history(f"{ticket.archive}/{ticket.shard}-")
    manifest = await read_manifest(site.bundle, ticket.manifest)

    async def in_slice(tenant: bytes) -> int:
        folder = content_folder(ticket.archive, SliceName(ticket.shard, tenant))
        return await _in_slice(site, folder, manifest.get(tenant), await erased(tenant))

    return sum(await for_each(tenants, in_slice))


async def anything(site: Site, secret: bytes) -> int:
    """Counts the keys and the plain files of an archive that should be empty."""
    await site.require_no_history()
    catalog = await _catalog(site, secret)
    return len(catalog.manifests) + (len(await own_files(site, catalog.archive)) if site.holds_plain else 0)


async def own_files(site: Site, folder: str) -> list[str]:
    """Those that efface wrote. No purge deletes any other, so the operator must remove what may be a plain copy."""
    listed = await site.content.names(folder)
    own = list(filter(OWN_NAME.fullmatch, listed))
    if site.holds_plain and (foreign := [name for name in set(listed) - set(own) if not name.endswith(BROWSER_FILES)]):
        where = f"{site.content.place}/{min(foreign).rpartition('/')[0]}"
        raise ArchiveError(f"{where} holds a file that efface did not write: remove it, as it may hold erased text")
    return own


async def _catalog(site: Site, secret: bytes) -> Catalog:
    head, _ = await site.head()
    if head is None:
        raise ArchiveError(f"the recovery bundle is missing from {site.bundle.place}")
    return head.catalog(secret)


async def _in_slice(site: Site, folder: str, ref: KeyFileRef | None, erased: Erased | None) -> int:
    keys = await read_key_file(site.bundle, ref) if ref else KeyFile([], [])
    # An encrypted file that no key file lists has no key anywhere, and can wait for the next sweep.
    listed = await own_files(site, folder) if site.holds_plain or erased is None else []
    found = len(set(listed).difference(keys.objects))
    if erased is None:
        return found + len(keys.files)
    banned = erased.tombstones.union(erased.records, content.digests(erased.gone_artifacts))
    living, dead = set[int](), set[int]()
    for file in keys.records_first:
        found += await _in_file(site, file, banned, living, dead)
    return found


async def _in_file(site: Site, file: ContentFile, banned: frozenset[bytes], living: set[int], dead: set[int]) -> int:
    index = await content.read_index(site.content, file)
    rows = await site.offload(lambda: _erased_rows(file, index, banned, living, dead))
    if not rows:
        return 0
    held, (starts, ends) = file.tree.held(), index.frames()
    data = (await fetch(site.content, file.name)).data if file.plain else b""
    frames = ((row, int(starts[row]), int(ends[row])) for row in rows)
    return sum(start < end and bool(held[row] or not content.is_blank(data[start:end])) for row, start, end in frames)


def _erased_rows(
    file: ContentFile, index: Index, banned: frozenset[bytes], living: set[int], dead: set[int]
) -> set[int]:
    """Adds the numbers of its records to `living` and `dead`. A source that is not known to live counts as erased."""
    subject_ends = content.column(index.subject_ends).tolist()
    rows = {row for row, key in enumerate(content.digests(index.keys)) if key in banned}
    rows.update(
        bisect_right(subject_ends, at)
        for at, subject in enumerate(content.digests(index.subjects))
        if subject in banned
    )
    if not file.artifacts:
        numbers, (starts, ends) = content.column(index.numbers), index.frames()
        living.update(numbers[file.tree.held() & (starts < ends)].tolist())
        dead.update(numbers[list(rows)].tolist())
    for row, encoded in index.sources.items():
        if not (living.issuperset(sources := decode(encoded).tolist()) and dead.isdisjoint(sources)):
            rows.add(row)
    return rows
