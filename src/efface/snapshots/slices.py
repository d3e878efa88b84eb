"""Saves one slice into a snapshot, and reads it back. Only items that changed since its last view are written."""

import zlib
from collections.abc import AsyncIterator, Callable
from functools import partial
from itertools import islice

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from efface.base.errors import Unavailable
from efface.base.items import Item, Kind
from efface.bundle.stores.objects import ArchiveError, fetch
from efface.engine.slice import size_of
from efface.snapshots.archive import Site
from efface.snapshots.bundle import KeyFile, View
from efface.snapshots.format import content, directory
from efface.snapshots.format.content import ContentFile, Index
from efface.snapshots.section import Section

FILE_BYTES = 16 << 20
SMALL_FILES_MAX = 16
TREE_NODES_A_ROW_MAX = 1 / 8  # past this the file is written anew, which keeps the bundle small
READ_BATCH = 512

Fetch = Callable[[list[bytes]], AsyncIterator[list[Item]]]


async def save(section: Section, number: int, tenant: bytes, seqnos: dict[bytes, int], fetch_items: Fetch) -> None:
    """Stages the slice, whose items have these seqnos, as part of snapshot `number`."""
    before = await section.key_file(tenant)
    files, missing = list(before.files), dict(seqnos)
    earlier = before.rows_in(number)
    rows = await _reuse(section.site, [file for file in files if file.name in earlier], missing)

    async def write(items: list[Item]) -> None:
        file_name = section.turn.new_name(section.folder_of(tenant))
        file, data = await section.site.offload(lambda: content.pack(file_name, items, section.site.plain))
        await section.site.content.put(file.name, data)
        files.append(file)
        rows[file.name] = _pack_rows(np.ones(file.tree.rows, np.bool_))

    # Artifacts get files of their own: they are replaced far more often than records.
    drafts = {False: _Draft(), True: _Draft()}
    try:
        async for items in fetch_items(await section.site.offload(partial(_as_written, missing))):
            for item in items:
                draft = drafts[item.head.kind is Kind.ARTIFACT]
                if draft.add(item) >= FILE_BYTES:
                    await write(draft.take())
    except Unavailable:
        section.drop_content(file.name for file in files[len(before.files) :])
        raise
    for draft in drafts.values():
        if draft.items:
            await write(draft.take())
    after = KeyFile(files, before.views, before.directory)
    if rows != earlier:
        after = replace(after, views=[*(view for view in before.views if view.since < number), View(number, rows)])
    if directory.is_due(after):
        name = section.turn.new_name(section.folder_of(tenant))
        after = replace(after, directory=await directory.write(section.site, name, files))
    if after != before:
        await section.stage(tenant, before, after)


def files_in(keys: KeyFile, number: int) -> list[tuple[ContentFile, bytes]]:
    """The files of snapshot `number`, each with its rows. Artifacts come last, so that the door knows their sources."""
    rows = keys.rows_in(number)
    return [
        (file, rows[file.name]) for file in sorted(keys.files, key=lambda file: file.artifacts) if file.name in rows
    ]


async def read(site: Site, file: ContentFile, rows: bytes) -> AsyncIterator[list[Item]]:
    items = content.unpack(file, (await fetch(site.content, file.name)).data, _unpack_rows(rows, file))
    while batch := await site.offload(partial(list[Item], islice(items, READ_BATCH))):
        yield batch


class _Draft:
    def __init__(self) -> None:
        self.items: list[Item] = []
        self._bytes = 0

    def add(self, item: Item) -> int:
        """Returns about how large the file has become."""
        self.items.append(item)
        self._bytes += size_of(item)
        return self._bytes

    def take(self) -> list[Item]:
        items, self.items, self._bytes = self.items, [], 0
        return items


async def _reuse(site: Site, files: list[ContentFile], missing: dict[bytes, int]) -> dict[str, bytes]:
    """The rows of earlier files that are still current and worth keeping. Takes their keys out of `missing`."""
    small = [file for file in files if file.size < FILE_BYTES // 4]
    merged = {file.name for file in small} if len(small) > SMALL_FILES_MAX else set()
    rows = {}
    for file in files:
        worn = len(file.tree.nodes) > 32 + file.tree.rows * TREE_NODES_A_ROW_MAX
        if worn or file.name in merged or file.plain != site.plain:
            continue
        try:
            index = await content.read_index(site.content, file)
        except ArchiveError:  # a new snapshot must not depend on a file that is lost or damaged
            continue
        if current := await site.offload(partial(_claim_current, index, missing)):
            rows[file.name] = current
    return rows


def _claim_current(index: Index, missing: dict[bytes, int]) -> bytes | None:
    keys = content.digests(index.keys)
    seqnos = content.column(index.seqnos).tolist()
    current = np.array([missing.get(key) == seqno for key, seqno in zip(keys, seqnos, strict=True)], np.bool_)
    if 2 * current.sum() < len(current):
        return None
    for row in np.flatnonzero(current).tolist():
        missing.pop(keys[row], None)
    return _pack_rows(current)


def _as_written(seqnos: dict[bytes, int]) -> list[bytes]:
    """The order in which they lie on the replica's disk. Sorting in numpy lets the event loop go on."""
    keys = list(seqnos)
    return [keys[at] for at in np.fromiter(seqnos.values(), np.uint64, len(keys)).argsort().tolist()]


def _pack_rows(rows: NDArray[np.bool_]) -> bytes:
    return zlib.compress(np.packbits(rows).tobytes())


def _unpack_rows(packed: bytes, file: ContentFile) -> NDArray[np.bool_]:
    return np.unpackbits(np.frombuffer(zlib.decompress(packed), np.uint8), count=file.tree.rows).astype(np.bool_)
