"""Takes the keys of erased and deleted items out of a slice's snapshots. Content is rewritten only when it is plain.

A row goes when a tombstone names its key or one of its subjects; when its record was reached in a later version
(reach.py); or when it is a version of an artifact with an ancestor that has no row left, whoever that was about.

Nobody can tell whose rows are in a file whose index is lost, so the whole file goes, once a whole snapshot does without
it. Until then its keys may open the last copies of its rows, in some copy of the snapshots. A snapshot that shows only
erased rows of the file does without it already: it has lost nothing, so no new one would be taken to repair it.
"""

import contextlib
from collections import Counter
from collections.abc import AsyncIterator, Container, Sequence
from functools import cached_property, partial
from graphlib import TopologicalSorter
from itertools import chain, pairwise, repeat

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from efface.bundle.copies import Damaged
from efface.bundle.stores.objects import fetch
from efface.engine.lineage.encoding import decode_many
from efface.engine.lineage.sources import Ref
from efface.snapshots import slices
from efface.snapshots.bundle import KeyFile, View
from efface.snapshots.erase.gained import rows_before_gains
from efface.snapshots.erase.reach import Erased, rows_with_old_meta
from efface.snapshots.format import content
from efface.snapshots.format.content import ContentFile, Index, NumberSet
from efface.snapshots.section import Section, views_shown
from efface.snapshots.sites import Site

FEW_DIGESTS = 1024  # a search for more is prepared in a thread


async def purge(
    section: Section, tenant: bytes, erased: Erased, whole: int = 0, is_outdated: bool = False
) -> Counter[bytes]:
    """Stages the purge, given the newest whole snapshot. Returns how many stored items each tombstone took.

    An old head lists files that have been deleted since. The rest are purged before that is raised.
    """
    await section.site.require_no_history(section.folder_of(tenant))  # or what it replaces would stay as a version
    site, before = section.site, await section.key_file(tenant)
    files = {file.name: file for file in before.files}
    search = _Search(erased) if erased.size < FEW_DIGESTS else await site.offload(partial(_Search, erased))
    damage: Damaged | None = None
    artifacts: list[tuple[ContentFile, Index]] = []
    for file in before.records_first:
        try:
            index = await content.read_index(site.content, file)
        except Damaged as failure:
            losses = slices.note_losses(section, tenant, before, file)
            if whole and all(loss.last < whole for loss in losses):
                del files[file.name]
            elif is_outdated:
                damage = failure
            else:
                raise
            continue
        if file.artifacts:
            artifacts.append((file, index))
        else:
            files[file.name] = await _purge_file(site, file, index, await search.rows_of(site, file, index))
    await search.follow(site, artifacts)
    gained = await rows_before_gains(site, artifacts, erased.gains)
    for file, index in artifacts:
        rows = await search.rows_of(site, file, index) + gained.get(file.name, [])
        rows += await rows_with_old_meta(site, file, index) if erased.old_meta else ()
        files[file.name] = await _purge_file(site, file, index, list(dict.fromkeys(rows)))
    views = [_only(view, files) for view in before.views]
    if (after := KeyFile(list(files.values()), views)) != before:
        await section.stage(tenant, before, after)
    if section.site.holds_plain:
        await section.drop_strays(tenant, before.objects)
    if damage:
        raise damage
    return search.removed


async def retain(section: Section, snapshots: list[int], outdated_through: int = 0) -> None:
    """Keeps only these snapshots. A view that none of them shows goes, with the files that only it used."""

    async def thin(tenant: bytes) -> None:
        since = section.slices[tenant].views_since
        if not (needed := views_shown(since, snapshots, outdated_through)):
            await section.drop_slice(tenant)
        elif len(needed) < len(since):
            before = await section.key_file(tenant)
            after = KeyFile(before.files, [view for view in before.views if view.since in needed])
            await section.stage(tenant, before, await _without_deleted(section.site, after))

    await section.for_each(list(section.slices), thin)


async def _without_deleted(site: Site, keys: KeyFile) -> KeyFile:
    """Takes the rows that no snapshot shows, if they are of a deleted item or were made from one.

    Their file may be shared by snapshots for years. Other old versions keep their keys, or the trees of a tenant with
    many updates would wear out, and each snapshot would write all its files anew.
    """
    shown = slices.rows_shown(keys)
    files = [file for file in keys.records_first if file.name in shown]
    unshown = {file.name: file.tree.held() & ~shown[file.name] for file in files}
    gone, after = set[bytes](), dict[str, ContentFile]()
    async for file, index in _readable(site, [file for file in files if unshown[file.name].any()]):
        gone.update(content.digests(index.keys, unshown[file.name]))
    async for file, index in _readable(site, files if gone else []):
        shown[file.name][index.deleted] = False
        gone.difference_update(content.digests(index.keys, shown[file.name]))
    if not gone:
        return keys
    search = await site.offload(partial(_Search, Erased(frozenset(), dict.fromkeys(gone, ()), b"")))

    async def thin(file: ContentFile, index: Index) -> None:
        if rows := [row for row in await search.rows_of(site, file, index) if unshown[file.name][row]]:
            after[file.name] = await _purge_file(site, file, index, rows)

    async for file, index in _readable(site, [file for file in files if not file.artifacts]):
        await thin(file, index)
    artifacts = [each async for each in _readable(site, [file for file in files if file.artifacts])]
    await search.follow(site, artifacts)
    for file, index in artifacts:
        await thin(file, index)
    return KeyFile([after.get(file.name, file) for file in keys.files], keys.views)


async def _readable(site: Site, files: list[ContentFile]) -> AsyncIterator[tuple[ContentFile, Index]]:
    """A scrub reports the others, and no snapshot reuses them."""
    for file in files:
        with contextlib.suppress(Damaged):
            yield file, await content.read_index(site.content, file)


def _only(view: View, files: Container[str]) -> View:
    rows = {name: rows for name, rows in view.rows.items() if name in files}
    return view if len(rows) == len(view.rows) else View(view.since, rows, is_partial=True)


async def _purge_file(site: Site, file: ContentFile, index: Index, condemned: list[int]) -> ContentFile:
    if condemned:
        is_open = _open_rows(file, index)
        is_telling = is_open | (file.tree.held() & (index.subject_counts() > 0) & file.is_masked)
        if rows := np.compress(is_telling[condemned], condemned).tolist():
            bodies = set(np.compress(is_open[rows], rows).tolist()).difference(index.outlines)
            tree = await site.search(file, partial(file.tree.without, rows))
            file = replace(file, tree=tree, items=file.items - len(bodies))
    # Before the commit, so that a crash between the two leaves rows that the next purge still finds. An old copy may
    # have brought back the frames of rows that are nobody's any more, so every purge looks at all of those.
    if file.plain and not file.tree.held().all():
        stored = await fetch(site.content, file.name)
        if (data := await site.offload(partial(content.zeroed, stored.data, index, ~file.tree.held()))) != stored.data:
            await site.content.replace(file.name, data, stored.tag)
    return file


def _open_rows(file: ContentFile, index: Index) -> NDArray[np.bool_]:
    """Those that have a body, and a key to it."""
    starts, ends = index.frames()
    return file.tree.held() & (ends > starts)


class _Search:
    """Finds the condemned rows of one slice's files, and remembers which tombstones condemned them."""

    def __init__(self, erased: Erased) -> None:
        self.removed: Counter[bytes] = Counter()
        self._tombstones = erased.tombstones
        self._by_key: dict[bytes, Sequence[bytes]] = dict.fromkeys(content.digests(erased.gone_artifacts), ())
        self._by_key |= {digest: [digest] for digest in erased.tombstones}
        self._by_key |= erased.records
        self._by_number: dict[int, tuple[bytes, ...]] = {}
        self._by_lineage: dict[Ref, set[bytes]] = {}
        self._open = [np.zeros(0, np.uint64)]  # the numbers of each file's records that can be read
        self._keys = _PrefixFilter(content.prefixes(b"".join(self._by_key)))
        self._subjects = _PrefixFilter(content.prefixes(b"".join(erased.tombstones)))

    async def rows_of(self, site: Site, file: ContentFile, index: Index) -> list[int]:
        """Some may have lost their keys already. The files of records come first, and then `follow`."""
        return await site.search(file, partial(self.condemned, file, index))

    async def follow(self, site: Site, artifacts: list[tuple[ContentFile, Index]]) -> None:
        """Finds the dead lineages in all files of artifacts, since a parent may lie in any of them."""
        if artifacts:
            largest = min((file for file, _ in artifacts), key=lambda file: file.is_small)
            await site.search(largest, partial(self._follow, [index for _, index in artifacts]))

    def condemned(self, file: ContentFile, index: Index) -> list[int]:
        causes, is_open = self._named(index), _open_rows(file, index)
        if file.artifacts:
            for row, ref in index.made_from(file.tree.held()).items():
                if ref in self._by_lineage:
                    causes.setdefault(row, set()).update(self._by_lineage[ref])
        else:
            numbers = content.column(index.numbers)
            for number, tombstones in zip(numbers[list(causes)].tolist(), causes.values(), strict=True):
                self._by_number[number] = tuple(tombstones.union(self._by_number.get(number, ())))
            self._open.append(numbers[is_open])
        outlines = set(index.outlines)
        self.removed.update(chain.from_iterable(causes[row] for row in causes if is_open[row] and row not in outlines))
        return list(causes)

    @cached_property
    def _living(self) -> NumberSet:
        numbers = np.concatenate(self._open)
        return NumberSet(numbers[~content.among(numbers, np.sort(np.fromiter(self._by_number, np.uint64)))])

    def _named(self, index: Index) -> dict[int, set[bytes]]:
        rows, by_key = self._keys.sift(content.prefixes(index.keys)), self._by_key
        keys = zip(rows.tolist(), content.digests(index.keys, rows), strict=True)
        causes = {row: set(by_key[key]) for row, key in keys if key in by_key}
        places = self._subjects.sift(content.prefixes(index.subjects))
        rows = content.column(index.subject_ends).searchsorted(places.astype(np.uint64), side="right")
        for subject, row in zip(content.digests(index.subjects, places), rows.tolist(), strict=True):
            if subject in self._tombstones:
                causes.setdefault(row, set()).add(subject)
        return causes

    def _follow(self, indexes: list[Index]) -> None:
        lineages, found = {ref: its for index in indexes for ref, its in index.lineages().items()}, self._by_lineage
        refs = list(lineages)
        for places, starts, records in decode_many([lineage.records for lineage in lineages.values()]):
            dead = self._living.lacking(records)
            taken_by = list(map(self._by_number.get, records[dead].tolist(), repeat(())))
            for place, (first, end) in zip(places, pairwise([*dead.searchsorted(starts).tolist(), None]), strict=True):
                if tombstones := taken_by[first:end]:
                    found[refs[place]] = set[bytes]().union(*tombstones)
        cited = {ref: lineage.cited() for ref, lineage in lineages.items() if lineage.citations}
        for ref in TopologicalSorter(cited).static_order():
            if ref not in lineages:
                found[ref] = set()
            elif ref in cited and (inherited := [found[parent] for parent in cited[ref] if parent in found]):
                found.setdefault(ref, set()).update(*inherited)


class _PrefixFilter:
    """Remembers the low bits of some values, which rules out nearly all others in one array operation."""

    def __init__(self, values: NDArray[np.uint64]) -> None:
        self._seen = np.zeros(64 << len(values).bit_length(), np.bool_)
        self._mask = np.uint64(len(self._seen) - 1)
        self._seen[values & self._mask] = True

    def sift(self, values: NDArray[np.uint64]) -> NDArray[np.intp]:
        """The places of those values that may be among the remembered."""
        return np.flatnonzero(self._seen[values & self._mask])
