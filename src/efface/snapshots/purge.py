"""Takes the keys of erased items out of every snapshot of a slice. Content is rewritten only when it is plain.

A row goes when a tombstone names its key or one of its subjects; when the live replicas have purged its key, which
covers a subject added after the snapshot; or when it is a version of an artifact with an erased source.
"""

from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass
from itertools import chain

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from efface.base.digests import DIGEST_BYTES, unpack
from efface.base.items import Head
from efface.bundle.stores.objects import fetch
from efface.engine.lineage.encoding import decode
from efface.snapshots.archive import Site
from efface.snapshots.format import content, directory
from efface.snapshots.format.content import ContentFile, Index
from efface.snapshots.section import Section


@dataclass(frozen=True)
class Erased:
    tombstones: frozenset[bytes]  # those of the tenant that the archive has not been purged of
    purged: Sequence[Head]  # the records and sources that they reached in the live slice
    gone_artifacts: bytes  # the keys of its dead artifacts that will not be rebuilt

    @property
    def of_records(self) -> frozenset[bytes]:
        """Every digest by which a record or source goes."""
        return self.tombstones.union(head.key for head in self.purged)


async def purge(section: Section, tenant: bytes, erased: Erased) -> Counter[bytes]:
    """Stages the purge. Returns how many stored items each tombstone took."""
    before = await section.key_file(tenant)
    files, search = {file.name: file for file in before.files}, _Search(erased)
    for file in await directory.files_to_open(section.site, before, erased.of_records):
        index = await content.read_index(section.site.content, file)
        files[file.name] = await _purge_file(section.site, file, index, search)
    if (after := replace(before, files=list(files.values()))) != before:
        await section.stage(tenant, before, after)
    if section.site.plain:
        await section.drop_strays(tenant, before.objects)
    return search.removed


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
        self._tombstones = erased.tombstones
        self._by_key = {digest: frozenset([digest]) for digest in erased.tombstones}
        self._by_number: dict[int, frozenset[bytes]] = {}
        self._by_key |= dict.fromkeys(content.digests(erased.gone_artifacts), frozenset[bytes]())
        for head in erased.purged:
            causes = erased.tombstones.intersection([head.key, *unpack(head.subjects)])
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
