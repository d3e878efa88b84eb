"""Saves one slice into a snapshot, and reads it back. Only items that changed since its last view are written.

The others are reused only after they have been read back, so a new snapshot inherits no damage.
"""

import contextlib
import zlib
from collections.abc import AsyncIterator, Iterable
from functools import partial
from itertools import islice
from typing import Protocol

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from efface.base.errors import Unavailable
from efface.base.items import Item, Kind, artifact_detail
from efface.bundle.copies import Damaged
from efface.bundle.stores.objects import ArchiveError
from efface.cluster.control.commands import Loss
from efface.engine.catalog import seqno_in
from efface.engine.lineage.encoding import decode
from efface.engine.slice import size_of
from efface.snapshots.bundle import LAST, KeyFile, View
from efface.snapshots.format import content
from efface.snapshots.format.content import ContentFile, Inspection
from efface.snapshots.section import Section
from efface.snapshots.sites import Site

FILE_BYTES = 16 << 20
SMALL_FILES_MAX = 16
TREE_NODES_A_ROW_MAX = 1 / 8  # past this the file is written anew, which keeps the bundle small
READ_BATCH = 512
_DEAD = 1  # in an item's state


class Live(Protocol):
    """A slice as a replica has it. It goes on changing while it is saved."""

    async def states(self) -> dict[bytes, int]:
        """Of all its items, by key."""

    def items(self, keys: list[bytes]) -> AsyncIterator[list[Item]]:
        """As they are by then."""

    def owns(self, record: bytes) -> bool: ...


async def save(section: Section, number: int, tenant: bytes, live: Live, base: int = LAST) -> None:
    """Stages the slice as part of snapshot `number`. It reuses files of snapshot `base`, or of its own earlier try."""
    listed = await live.states()
    before = await section.key_file(tenant)
    files, missing = list(before.files), dict(listed)
    earlier = before.rows_in(number)
    base = number if base and before.view_of(number).since == number else min(base, number)
    rows = await _reuse(section, tenant, before, base, missing, live) if base else {}

    async def write(items: list[Item]) -> None:
        file_name = section.turn.new_name(section.folder_of(tenant))
        file, data = await section.site.offload(lambda: content.pack(file_name, items, section.site.plain))
        await section.site.content.require_room(len(data))
        await section.site.content.put(file.name, data)
        files.append(file)
        rows[file.name] = _pack_rows(np.ones(file.tree.rows, np.bool_))

    # Artifacts get files of their own: they are replaced far more often than records.
    drafts = {False: _Draft(), True: _Draft()}
    try:
        async for item in _with_ancestors(live, listed, await section.site.offload(partial(_as_written, missing))):
            draft = drafts[item.head.kind is Kind.ARTIFACT]
            if draft.add(item) >= FILE_BYTES:
                await write(draft.take())
    except Unavailable:
        section.drop_content(file.name for file in files[len(before.files) :])
        raise
    for draft in drafts.values():
        if draft.items:
            await write(draft.take())
    after = KeyFile(files, before.views)
    if rows != earlier:
        after = replace(after, views=[*(view for view in before.views if view.since < number), View(number, rows)])
    if after != before:
        await section.site.bundle.require_room(0)
        await section.stage(tenant, before, after)


async def _with_ancestors(live: Live, listed: dict[bytes, int], keys: list[bytes]) -> AsyncIterator[Item]:
    """The items of these keys, and all that they rely on which has come since the listing, and so is not in it.

    An artifact relies on its parents and its sources, and the watermark on the jobs for the records before it.
    """
    late, has_artifacts = set[bytes](), False

    def unseen(found: Iterable[bytes]) -> list[bytes]:
        fresh = [key for key in found if key not in listed and key not in late]
        late.update(fresh)
        return fresh

    while keys:
        needed = list[bytes]()
        async for items in live.items(keys):
            for item in items:
                yield item
                if item.head.kind is Kind.ARTIFACT and item.body:
                    has_artifacts = True
                    needed += unseen(dict(artifact_detail(item.body.detail).artifacts))
                elif item.head.kind is Kind.WATERMARK and item.head.seqno != seqno_in(listed.get(item.head.key, 0)):
                    needed += unseen(await live.states())
        keys = needed
    if has_artifacts:  # a source is there before its artifact, so a listing after the last artifact has them all
        async for items in live.items(unseen(await live.states())):
            for item in items:
                if item.head.kind in (Kind.RECORD, Kind.REMOTE_RECORD):
                    yield item


def files_in(keys: KeyFile, number: int) -> list[tuple[ContentFile, bytes]]:
    """The files of snapshot `number`, each with its rows. Artifacts come last, so that the door knows their sources."""
    rows = keys.rows_in(number)
    return [(file, rows[file.name]) for file in keys.records_first if file.name in rows]


def rows_shown(keys: KeyFile) -> dict[str, NDArray[np.bool_]]:
    """By any snapshot, for each file that one uses."""
    shown = {}
    for file in keys.files:
        if views := [_unpack_rows(view.rows[file.name], file) for view in keys.views if file.name in view.rows]:
            shown[file.name] = np.logical_or.reduce(views)
    return shown


async def read(
    section: Section, tenant: bytes, keys: KeyFile, file: ContentFile, number: int, whole: bool = True
) -> AsyncIterator[list[Item]]:
    """The file's part of a snapshot. What is damaged is left out, and noted among the section's losses.

    Unless the slice's records were `whole`, an artifact made from a lost one comes without content, since no erasure
    could find it any more.
    """
    site, wanted, lost = section.site, _unpack_rows(keys.rows_in(number)[file.name], file), 0
    whole = whole and not keys.view_of(number).is_partial
    known = None if whole or not file.artifacts else await _readable_numbers(site, keys, number)
    try:
        items = content.unpack(file, await content.read(site.content, file), wanted)
        while batch := await site.offload(partial(list[Item | None], islice(items, READ_BATCH))):
            if known is not None:
                batch = [item and _if_traceable(item, known) for item in batch]
            yield (sound := [item for item in batch if item])
            lost += len(batch) - len(sound)
    except Damaged:
        lost = _items_in(wanted, file)
    if lost:
        section.losses.append(Loss(file.name, tenant, lost, number, number))


async def inspect(section: Section, tenant: bytes, keys: KeyFile, file: ContentFile) -> Inspection | None:
    """Reads a file back, and notes what each snapshot has lost in it. None if that is all of it."""
    try:
        data = await content.read(section.site.content, file)
        found = await section.site.offload(partial(content.inspect, file, data))
    except Damaged:
        note_losses(section, tenant, keys, file)
        return None
    if found.damaged.any():
        note_losses(section, tenant, keys, file, found.damaged)
    return found


def note_losses(
    section: Section, tenant: bytes, keys: KeyFile, file: ContentFile, damaged: NDArray[np.bool_] | None = None
) -> list[Loss]:
    """Of the damaged rows, or else of all. Returns what it has noted."""
    losses = []
    for view, last in keys.spans():
        if file.name in view.rows:
            rows = _unpack_rows(view.rows[file.name], file)
            if items := _items_in(rows if damaged is None else rows & damaged, file):
                losses.append(Loss(file.name, tenant, items, view.since, last))
    section.losses += losses
    return losses


def _items_in(rows: NDArray[np.bool_], file: ContentFile) -> int:
    """At most. Without the index nobody can tell which rows are outlines."""
    return min(int((rows & file.tree.held()).sum()), max(file.items, 1))


async def _readable_numbers(site: Site, keys: KeyFile, number: int) -> NDArray[np.uint64]:
    known = [np.zeros(0, np.uint64)]
    for file, rows in files_in(keys, number):
        if not file.artifacts:
            with contextlib.suppress(Damaged):
                found = await site.offload(partial(content.inspect, file, await content.read(site.content, file)))
                known.append(content.column(found.index.numbers)[_unpack_rows(rows, file) & ~found.damaged])
    return np.sort(np.concatenate(known))


def _if_traceable(item: Item, known: NDArray[np.uint64]) -> Item | None:
    if not (item.body and item.body.chunks) or content.among(decode(item.head.sources), known).all():
        return item
    return content.to_rebuild(item.head, item.body) if artifact_detail(item.body.detail).recipe else None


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


async def _reuse(
    section: Section, tenant: bytes, keys: KeyFile, number: int, missing: dict[bytes, int], live: Live
) -> dict[str, bytes]:
    """The rows of earlier files that are still current and worth keeping. Takes their keys out of `missing`."""
    site, files = section.site, [file for file, _ in files_in(keys, number)]
    small = [file for file in files if file.size < FILE_BYTES // 4]
    merged = {file.name for file in small} if len(small) > SMALL_FILES_MAX else set()
    rows = {}
    for file in files:
        worn = len(file.tree.nodes) > 32 + file.tree.rows * TREE_NODES_A_ROW_MAX
        if worn or file.name in merged or file.plain != site.plain or not file.is_masked:
            continue
        try:
            found = await inspect(section, tenant, keys, file)
        except ArchiveError:  # a new snapshot must not depend on a file that cannot be read
            continue
        if not found or found.mended or found.damaged.any():
            continue
        if current := await site.offload(partial(_claim_current, file, found, missing, live)):
            rows[file.name] = current
    return rows


def _claim_current(file: ContentFile, found: Inspection, missing: dict[bytes, int], live: Live) -> bytes | None:
    """An item keeps its seqno when it dies, and when a refill leaves only its remote record. So that is not enough."""
    held, outlines = file.tree.held().tolist(), set(found.index.outlines)
    current = np.zeros(file.tree.rows, np.bool_)
    for row, head in enumerate(found.heads):
        is_dead, state = head.purged or not held[row], missing.get(head.key)
        if head.kind is Kind.RECORD and not is_dead and not live.owns(head.key):
            return None  # erasures here wait for that record's shard for as long as the file is kept
        if row in outlines:
            current[row] = current[row - 1]
        elif state is not None:
            current[row] = seqno_in(state) == head.seqno and bool(state & _DEAD) == is_dead
    if 2 * current.sum() < len(current):
        return None
    for row in np.flatnonzero(current).tolist():
        missing.pop(found.heads[row].key, None)
    return _pack_rows(current)


def _as_written(states: dict[bytes, int]) -> list[bytes]:
    """The order in which they lie on the replica's disk. Sorting in numpy lets the event loop go on."""
    keys = list(states)
    return [keys[at] for at in np.fromiter(states.values(), np.uint64, len(keys)).argsort().tolist()]


def _pack_rows(rows: NDArray[np.bool_]) -> bytes:
    return zlib.compress(np.packbits(rows).tobytes())


def _unpack_rows(packed: bytes, file: ContentFile) -> NDArray[np.bool_]:
    return np.unpackbits(np.frombuffer(zlib.decompress(packed), np.uint8), count=file.tree.rows).astype(np.bool_)
