"""Takes the keys of erased items out of every snapshot of a slice. Content is rewritten only when it is plain.

A row goes when a tombstone names its key or one of its subjects; when the live replicas have buried its key, which
covers a subject added after the snapshot; or when it is a version of an artifact with an erased source.
"""

from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import dataclass

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from efface.digests import DIGEST_BYTES, unpack
from efface.items import Head, Kind
from efface.lineage.encoding import decode
from efface.snapshots import content
from efface.snapshots.archive import Archive
from efface.snapshots.bundle import KeyFile, SliceName
from efface.snapshots.content import ContentFile, Index
from efface.snapshots.objects import fetch

_SIEVE_SIZE = 1 << 20


@dataclass(frozen=True)
class Erased:
    tombstones: frozenset[bytes]  # those of the tenant that the archive has not been purged of
    buried: Sequence[Head]  # of the live slice, once it has applied them


async def purge(archive: Archive, name: SliceName, erased: Erased) -> Counter[bytes]:
    """Stages the purge. Returns how many stored items each tombstone took."""
    before = await archive.key_file(name)
    files, search = [], _Search(erased)
    for file in sorted(before.files, key=lambda file: file.artifacts):  # records first: they name the sources
        index = await content.read_index(archive.site.content, file)
        files.append(await _purge_file(archive, file, index, search))
    if any(file not in before.files for file in files):
        await archive.stage(name, before, KeyFile(files, before.views))
    return search.removed


async def _purge_file(archive: Archive, file: ContentFile, index: Index, search: "_Search") -> ContentFile:
    tree = await archive.site.offload(lambda: file.tree.without(search.condemned(file, index)))
    if file.plain and (keyless := ~tree.held()).any():
        # Before the commit, so that a crash between the two leaves rows that the next purge still finds.
        stored = await fetch(archive.site.content, file.name)
        data = bytearray(stored.data)
        starts, ends = index.frames()
        for start, end in zip(starts[keyless].tolist(), ends[keyless].tolist(), strict=True):
            data[start:end] = bytes(end - start)
        if data != stored.data:
            await archive.site.content.replace(file.name, bytes(data), stored.tag)
    return replace(file, tree=tree)


class _Search:
    """Finds the condemned rows of one slice's files, and remembers which tombstones condemned them."""

    def __init__(self, erased: Erased) -> None:
        self.removed: Counter[bytes] = Counter()
        self._tombstones = erased.tombstones
        self._by_key: dict[bytes, set[bytes]] = {digest: {digest} for digest in erased.tombstones}
        self._by_number: dict[int, set[bytes]] = {}
        for head in erased.buried:
            causes = self._by_key[head.key] = {head.key, *unpack(head.subjects)} & erased.tombstones
            if head.kind is not Kind.ARTIFACT:
                self._by_number[head.number] = causes
        self._key_sieve, self._subject_sieve = _sieve(self._by_key), _sieve(erased.tombstones)

    def condemned(self, file: ContentFile, index: Index) -> list[int]:
        held = file.tree.held()
        causes: defaultdict[int, set[bytes]] = defaultdict(set)
        for row, key in _sifted(index.keys, self._key_sieve):
            if key in self._by_key:
                causes[row] |= self._by_key[key]
        subject_ends, numbers = content.column(index.subject_ends), content.column(index.numbers)
        for at, subject in _sifted(index.subjects, self._subject_sieve):
            if subject in self._tombstones:
                causes[int(subject_ends.searchsorted(np.uint64(at), side="right"))].add(subject)
        if not file.artifacts:
            for row, tombstones in causes.items():
                self._by_number[int(numbers[row])] = tombstones | self._by_number.get(int(numbers[row]), set())
        if index.sources and self._by_number:
            erased_numbers = np.array(sorted(self._by_number), np.uint64)
            for row, encoded in index.sources.items():
                if held[row]:
                    sources = decode(encoded)
                    nearest = erased_numbers.take(erased_numbers.searchsorted(sources), mode="clip")
                    for number in sources[nearest == sources].tolist():
                        causes[row] |= self._by_number[number]
        starts, ends = index.frames()
        rows, outlines = [row for row in causes if held[row] and ends[row] > starts[row]], set(index.outlines)
        self.removed.update(tombstone for row in rows if row not in outlines for tombstone in causes[row])
        return rows


def _sieve(digests: Iterable[bytes]) -> NDArray[np.bool_]:
    """Which values the digests' first bits take. Digests are uniform, so this rules out nearly every row."""
    sieve = np.zeros(_SIEVE_SIZE, np.bool_)
    sieve[_prefixes(b"".join(digests))] = True
    return sieve


def _sifted(packed: bytes, sieve: NDArray[np.bool_]) -> list[tuple[int, bytes]]:
    passed = np.flatnonzero(sieve[_prefixes(packed)]).tolist()
    return [(at, packed[at * DIGEST_BYTES : (at + 1) * DIGEST_BYTES]) for at in passed]


def _prefixes(packed: bytes) -> NDArray[np.uint32]:
    return np.frombuffer(packed, np.uint32)[:: DIGEST_BYTES // 4] % _SIEVE_SIZE
