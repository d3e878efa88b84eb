"""Takes the keys of erased items out of every snapshot of a slice. Content is rewritten only when it is plain.

A row goes when a tombstone names its key or one of its subjects; when the live replicas have purged its key, which
covers a subject added after the snapshot; or when it is a version of an artifact with an erased source.

Nobody can tell whose rows are in a file whose index is lost, so the whole file goes, once a whole snapshot does without
it. Until then its keys may open the last copies of its rows, in some copy of the snapshots.
"""

import contextlib
from collections import Counter
from collections.abc import Container, Iterable, Sequence
from dataclasses import dataclass
from itertools import chain

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from efface.base.digests import DIGEST_BYTES
from efface.base.items import Head
from efface.bundle.stores.objects import fetch
from efface.engine import coverage
from efface.engine.lineage.encoding import decode
from efface.snapshots import slices
from efface.snapshots.bundle import KeyFile, View
from efface.snapshots.format import content, directory
from efface.snapshots.format.content import ContentFile, Index
from efface.snapshots.format.copies import Damaged
from efface.snapshots.section import Section
from efface.snapshots.sites import Site


@dataclass(frozen=True)
class Erased:
    tombstones: frozenset[bytes]  # those of the tenant that the archive has not been purged of
    purged: Sequence[Head]  # the records and sources that they reached in the live slice
    gone_artifacts: bytes  # the keys of its dead artifacts that will not be rebuilt

    @property
    def of_records(self) -> frozenset[bytes]:
        """Every digest by which a record or source goes."""
        return self.tombstones.union(head.key for head in self.purged)


async def purge(section: Section, tenant: bytes, erased: Erased, whole: int = 0) -> Counter[bytes]:
    """Stages the purge, given the newest whole snapshot. Returns how many stored items each tombstone took."""
    site, before = section.site, await section.key_file(tenant)
    files, search = {file.name: file for file in before.files}, _Search(erased)
    for file in await directory.files_to_open(site, before, erased.of_records):
        try:
            index = await content.read_index(site.content, file)
        except Damaged:
            slices.note_losses(section, tenant, before, file)
            if not whole or any(file.name in view.rows and last >= whole for view, last in before.spans()):
                raise
            del files[file.name]
            continue
        if file.artifacts and len(files) < len(before.files) and search.traceable is None:
            search.traceable = await _numbers_in(site, files.values())
        files[file.name] = await _purge_file(site, file, index, search)
    views = [_only(view, files) for view in before.views]
    if (after := KeyFile(list(files.values()), views, before.directory)) != before:
        await section.stage(tenant, before, after)
    if section.site.plain:
        await section.drop_strays(tenant, before.objects)
    return search.removed


def _only(view: View, files: Container[str]) -> View:
    rows = {name: rows for name, rows in view.rows.items() if name in files}
    return view if len(rows) == len(view.rows) else View(view.since, rows, is_partial=True)


async def _numbers_in(site: Site, files: Iterable[ContentFile]) -> NDArray[np.uint64]:
    numbers = [np.zeros(0, np.uint64)]
    for file in files:
        if not file.artifacts:
            with contextlib.suppress(Damaged):
                numbers.append(content.column((await content.read_index(site.content, file)).numbers))
    return np.sort(np.concatenate(numbers))


async def _purge_file(site: Site, file: ContentFile, index: Index, search: "_Search") -> ContentFile:
    rows = await site.offload(lambda: search.condemned(file, index))
    tree = await site.offload(lambda: file.tree.without(rows)) if rows else file.tree
    if file.plain and (keyless := ~tree.held()).any():
        # Before the commit, so that a crash between the two leaves rows that the next purge still finds.
        stored = await fetch(site.content, file.name)
        data = bytearray(stored.data)
        starts, ends = index.frames()
        for start, end in zip(starts[keyless].tolist(), ends[keyless].tolist(), strict=True):
            data[start:end] = bytes(end - start)
        if data != stored.data:
            await site.content.replace(file.name, bytes(data), stored.tag)
    return replace(file, tree=tree, items=file.items - len(set(rows).difference(index.outlines)))


class _Search:
    """Finds the condemned rows of one slice's files, and remembers which tombstones condemned them."""

    def __init__(self, erased: Erased) -> None:
        self.removed: Counter[bytes] = Counter()
        self.traceable: NDArray[np.uint64] | None = None  # once a file is dropped: the records that are left
        self._tombstones = erased.tombstones
        self._by_key = {digest: frozenset([digest]) for digest in erased.tombstones}
        self._by_number: dict[int, frozenset[bytes]] = {}
        self._by_key |= dict.fromkeys(content.digests(erased.gone_artifacts), frozenset[bytes]())
        for head in erased.purged:
            causes = frozenset(coverage.causes(erased.tombstones, head))
            self._by_key[head.key] = self._by_number[head.number] = causes
        self._keys = _Sieve(content.prefixes(b"".join(self._by_key)))
        self._subjects = _Sieve(content.prefixes(b"".join(erased.tombstones)))

    def condemned(self, file: ContentFile, index: Index) -> list[int]:
        starts, ends = index.frames()
        open_rows = file.tree.held() & (ends > starts)
        causes = self._named(index)
        if file.artifacts:
            self._add_derived(index, open_rows, causes)
        else:
            numbers = content.column(index.numbers)[list(causes)].tolist()
            for number, tombstones in zip(numbers, causes.values(), strict=True):
                self._by_number[number] = tombstones.union(self._by_number.get(number, ()))
        rows, outlines = [row for row in causes if open_rows[row]], set(index.outlines)
        self.removed.update(chain.from_iterable(causes[row] for row in rows if row not in outlines))
        return rows

    def _named(self, index: Index) -> dict[int, frozenset[bytes]]:
        causes = {}
        for row in self._keys.sift(content.prefixes(index.keys)).tolist():
            if (key := _digest(index.keys, row)) in self._by_key:
                causes[row] = self._by_key[key]
        places = self._subjects.sift(content.prefixes(index.subjects))
        rows = content.column(index.subject_ends).searchsorted(places.astype(np.uint64), side="right")
        for place, row in zip(places.tolist(), rows.tolist(), strict=True):
            if (subject := _digest(index.subjects, place)) in self._tombstones:
                causes[row] = causes.get(row, frozenset()) | {subject}
        return causes

    def _add_derived(self, index: Index, open_rows: NDArray[np.bool_], causes: dict[int, frozenset[bytes]]) -> None:
        erased = _Sieve(np.fromiter(self._by_number, np.uint64))
        for row, encoded in index.sources.items():
            if open_rows[row]:
                sources = decode(encoded)
                suspects = sources[erased.sift(sources)].tolist()
                if found := [self._by_number[number] for number in suspects if number in self._by_number]:
                    causes[row] = causes.get(row, frozenset()).union(*found)
                elif self.traceable is not None and not content.all_among(sources, self.traceable):
                    causes.setdefault(row, frozenset())


class _Sieve:
    """Remembers the low bits of some values, which rules out nearly all others in one array operation."""

    def __init__(self, values: NDArray[np.uint64]) -> None:
        self._seen = np.zeros(64 << len(values).bit_length(), np.bool_)
        self._mask = np.uint64(len(self._seen) - 1)
        self._seen[values & self._mask] = True

    def sift(self, values: NDArray[np.uint64]) -> NDArray[np.intp]:
        """The places of those values that may be among the remembered."""
        return np.flatnonzero(self._seen[values & self._mask])


def _digest(digests: bytes, place: int) -> bytes:
    return digests[place * DIGEST_BYTES : (place + 1) * DIGEST_BYTES]
