"""Reads one slice of a snapshot back, and notes what it has lost."""

import contextlib
import zlib
from collections.abc import AsyncIterator
from functools import partial
from itertools import islice

import numpy as np
from numpy.typing import NDArray

from efface.base.items import Item, artifact_detail, has_words
from efface.bundle.copies import Damaged
from efface.cluster.control.commands import Loss
from efface.engine.lineage.sources import Ref, current_ref, unpack
from efface.snapshots.bundle import KeyFile
from efface.snapshots.format import content
from efface.snapshots.format.content import ContentFile, Inspection
from efface.snapshots.section import Section
from efface.snapshots.sites import Site
from efface.snapshots.tracing import traceable

READ_BATCH = 512


def files_in(keys: KeyFile, number: int) -> list[tuple[ContentFile, bytes]]:
    """The files of snapshot `number`, each with its rows. Artifacts come last, so that the door knows their sources."""
    rows = keys.rows_in(number)
    return [(file, rows[file.name]) for file in keys.records_first if file.name in rows]


def rows_shown(keys: KeyFile) -> dict[str, NDArray[np.bool_]]:
    """By any snapshot, for each file that one uses."""
    shown = {}
    for file in keys.files:
        if views := [unpack_rows(view.rows[file.name], file) for view in keys.views if file.name in view.rows]:
            shown[file.name] = np.logical_or.reduce(views)
    return shown


async def read(
    section: Section, tenant: bytes, keys: KeyFile, file: ContentFile, number: int, whole: bool = True
) -> AsyncIterator[list[Item]]:
    """The file's part of a snapshot. What is damaged is left out, and noted among the section's losses.

    Unless the slice's records were `whole`, an artifact made from a lost one comes without content, since no erasure
    could find it any more.
    """
    site, wanted, lost = section.site, unpack_rows(keys.rows_in(number)[file.name], file), 0
    whole = whole and not keys.view_of(number).is_partial
    known = None if whole or not file.artifacts else await _traceable(site, keys, number)
    try:
        items = content.unpack(file, await content.read(site.content, file), wanted)
        while batch := await site.offload(partial(list[Item | None], islice(items, READ_BATCH))):
            if known is not None:
                batch = [kept for item in batch for kept in (_if_traceable(item, known) if item else [None])]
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
            rows = unpack_rows(view.rows[file.name], file)
            if items := _items_in(rows if damaged is None else rows & damaged, file):
                losses.append(Loss(file.name, tenant, items, view.since, last))
    section.losses += losses
    return losses


def _items_in(rows: NDArray[np.bool_], file: ContentFile) -> int:
    """At most. Without the index nobody can tell which rows are outlines."""
    return min(int((rows & file.tree.held()).sum()), max(file.items, 1))


async def _traceable(site: Site, keys: KeyFile, number: int) -> set[Ref]:
    known, artifacts = [np.zeros(0, np.uint64)], []
    for file, rows in files_in(keys, number):
        with contextlib.suppress(Damaged):
            if file.artifacts:
                artifacts.append(await content.read_index(site.content, file))
            else:
                found = await site.offload(partial(content.inspect, file, await content.read(site.content, file)))
                known.append(content.column(found.index.numbers)[unpack_rows(rows, file) & ~found.damaged])
    return await site.offload(lambda: traceable(artifacts, content.NumberSet(np.concatenate(known))))


def _if_traceable(item: Item, known: set[Ref]) -> list[Item | None]:
    """What a restore gets of an artifact. None stands for a loss."""
    head, body = item.head, item.body
    if not (body and has_words(item)) or current_ref(head.key, head.sources) in known:
        return [item]
    if artifact_detail(body.detail).recipe:
        return [content.to_rebuild(head, body)]
    return [None, content.lineage_only(head)] if unpack(head.sources)[1:] else [None]


def pack_rows(rows: NDArray[np.bool_]) -> bytes:
    return zlib.compress(np.packbits(rows).tobytes())


def unpack_rows(packed: bytes, file: ContentFile) -> NDArray[np.bool_]:
    return np.unpackbits(np.frombuffer(zlib.decompress(packed), np.uint8), count=file.tree.rows).astype(np.bool_)
