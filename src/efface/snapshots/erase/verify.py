"""Looks for erased items in the archive as a restore would find it. It shares no search and no state with the purge.

Everything is read again from the stores, starting at the bundle's head: every row of every file that has keys.
"""

from collections.abc import Awaitable, Callable, Iterable
from functools import partial

import numpy as np
from numpy.typing import NDArray

from efface.bundle.stores.objects import OWN_NAME, ArchiveError, TakenOver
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
from efface.snapshots.erase.gained import rows_before_gains
from efface.snapshots.erase.reach import Erased, rows_with_old_meta
from efface.snapshots.format import content
from efface.snapshots.format.content import ContentFile, Index, NumberSet
from efface.snapshots.section import Ticket
from efface.snapshots.sites import Site, for_each
from efface.snapshots.tracing import traceable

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
    artifacts = {file.name: await content.read_index(site.content, file) for file in keys.files if file.artifacts}
    audit = _Audit(erased, list(artifacts.values()))
    indexed = [(file, artifacts[file.name]) for file in keys.files if file.artifacts]
    found += sum(map(len, (await rows_before_gains(site, indexed, erased.gains)).values()))
    for file in keys.records_first:
        index = artifacts.get(file.name) or await content.read_index(site.content, file)
        if file.artifacts and not audit.is_traced:
            await site.search(max(keys.files, key=lambda each: each.artifacts and not each.is_small), audit.trace)
        found += await site.search(file, partial(audit.readable, file, index))
        if file.artifacts and erased.old_meta:
            found += len(await rows_with_old_meta(site, file, index))
        if file.plain and not file.tree.held().all():
            found += await site.offload(partial(_unzeroed, file, index, await content.read(site.content, file)))
    return found


def _unzeroed(file: ContentFile, index: Index, data: bytes) -> int:
    """Nobody can tell whose a row was that has lost its key, so none may have its plain frame."""
    starts, ends = (bounds[~file.tree.held()].tolist() for bounds in index.frames())
    return sum(not content.is_blank(data[start:end]) for start, end in zip(starts, ends, strict=True))


class _Audit:
    """It must be given the files of records first. An ancestor that is not known to live counts as erased."""

    def __init__(self, erased: Erased, artifacts: list[Index]) -> None:
        self._artifacts, self._traceable, self.is_traced = artifacts, set[bytes](), False
        self._banned = erased.tombstones.union(erased.records, content.digests(erased.gone_artifacts))
        self._prefixes = np.sort(content.prefixes(b"".join(self._banned)))
        self._open, self._dead = [np.zeros(0, np.uint64)], [np.zeros(0, np.uint64)]  # the numbers of records

    def readable(self, file: ContentFile, index: Index) -> int:
        """How many erased rows still have the key to their body or to their subjects."""
        held, (starts, ends) = file.tree.held(), index.frames()
        is_erased, naming = np.zeros(file.tree.rows, np.bool_), self._banned_places(index.subjects)
        is_erased[self._banned_places(index.keys)] = True
        is_erased[content.column(index.subject_ends).searchsorted(naming.astype(np.uint64), "right")] = True
        if file.artifacts:
            derived = index.made_from(held)
            is_erased[[row for row, ref in derived.items() if ref not in self._traceable]] = True
        else:
            self._open.append(content.column(index.numbers)[held & (starts < ends)])
            self._dead.append(content.column(index.numbers)[is_erased])
        if not (is_erased := is_erased & held).any():
            return 0
        return int((is_erased & ((starts < ends) | ((index.subject_counts() > 0) & file.is_masked))).sum())

    def trace(self) -> None:
        """Between the files of records and those of artifacts."""
        numbers = np.concatenate(self._open)
        living = NumberSet(numbers[~content.among(numbers, np.sort(np.concatenate(self._dead)))])
        self._traceable, self.is_traced = traceable(self._artifacts, living), True

    def _banned_places(self, digests: bytes) -> NDArray[np.intp]:
        places = np.flatnonzero(content.among(content.prefixes(digests), self._prefixes))
        found = content.digests(digests, places)
        return places[np.fromiter(map(self._banned.__contains__, found), np.bool_, len(found))]
