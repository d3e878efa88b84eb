"""Tells which of a large slice's record files name a digest, so that an erasure opens those and not all.

It is one object of sealed pages, made from the files' indexes. An entry is the first bits of a key or subject and the
place of a file in `files`. It may name a file too many and never one too few, and without it every file is opened.
"""

from collections.abc import Collection, Sequence
from functools import partial
from itertools import pairwise

import numpy as np
from numpy.typing import NDArray

from efface.bundle.sealing import new_key, seal, unseal
from efface.bundle.stores.objects import ArchiveError
from efface.snapshots.bundle import Directory, KeyFile, last_part
from efface.snapshots.format import content
from efface.snapshots.format.content import ContentFile
from efface.snapshots.sites import Site, for_each

UNLISTED_FILES_MAX = 3
ENTRIES_A_PAGE = 2048
_FILE_BITS = 24
_FILE_MASK = np.uint64((1 << _FILE_BITS) - 1)


def is_due(keys: KeyFile) -> bool:
    listed = set(keys.directory.files if keys.directory else ())
    return sum(not file.artifacts and last_part(file.name) not in listed for file in keys.files) > UNLISTED_FILES_MAX


async def write(site: Site, name: str, files: Sequence[ContentFile]) -> Directory:
    listed, entries = list[str](), [np.zeros(0, np.uint64)]

    async def enter(file: ContentFile) -> None:
        try:
            index = await content.read_index(site.content, file)
        except ArchiveError:  # a purge will try it again, and report it
            return
        entries.append(np.unique(_marks(index.keys + index.subjects)) | np.uint64(len(listed)))
        listed.append(last_part(file.name))

    await for_each([file for file in files if not file.artifacts], enter)
    key = new_key()
    pages = await site.offload(partial(_seal_pages, name, key, entries))
    await site.content.put(name, b"".join(pages))
    return Directory(name, key, listed, np.cumsum([0, *map(len, pages)]).tolist())


async def is_sound(site: Site, directory: Directory) -> bool:
    stored, bounds = await site.content.get(directory.name), directory.page_bounds
    try:
        for page, (start, end) in enumerate(pairwise(bounds)):
            unseal(directory.key, f"page {page} of {directory.name}", stored.data[start:end] if stored else b"", bytes)
    except ArchiveError:
        return False
    return True


async def files_to_open(site: Site, keys: KeyFile, digests: Collection[bytes]) -> list[ContentFile]:
    """All that may have one of the digests as a key or subject, and then all files of artifacts."""
    passed = await _files_without(site, keys.directory, digests) if keys.directory else set()
    return sorted((file for file in keys.files if last_part(file.name) not in passed), key=lambda file: file.artifacts)


async def _files_without(site: Site, directory: Directory, digests: Collection[bytes]) -> set[str]:
    marks, bounds = _marks(b"".join(digests)), directory.page_bounds
    pages, passed = np.unique(_page_of(marks, len(bounds) - 1)).tolist(), set(directory.files)
    if len(digests) >= len(passed):  # most files would be opened anyway
        return set()

    async def look_in(page: int) -> None:
        sealed = await site.content.get_range(directory.name, bounds[page], bounds[page + 1])
        entries = content.column(unseal(directory.key, f"page {page} of {directory.name}", sealed, bytes))
        found = entries[np.isin(entries & ~_FILE_MASK, marks)] & _FILE_MASK
        passed.difference_update(directory.files[place] for place in found.tolist())

    try:
        await for_each(pages, look_in)
    except ArchiveError:
        return set()
    return passed


def _seal_pages(name: str, key: bytes, parts: list[NDArray[np.uint64]]) -> list[bytes]:
    entries = np.sort(np.concatenate(parts))
    count = 1 + len(entries) // ENTRIES_A_PAGE
    pages = np.split(entries, _page_of(entries, count).searchsorted(np.arange(1, count, dtype=np.uint64)))
    return [seal(key, f"page {at} of {name}", page.astype("<u8").tobytes()) for at, page in enumerate(pages)]


def _marks(digests: bytes) -> NDArray[np.uint64]:
    return content.prefixes(digests) & ~_FILE_MASK


def _page_of(entries: NDArray[np.uint64], pages: int) -> NDArray[np.uint64]:
    return (entries >> np.uint64(32)) * np.uint64(pages) >> np.uint64(32)
