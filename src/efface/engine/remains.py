"""What a start finds of a tenant that was erased whole: it is read only to be counted for the certificate."""

import asyncio
from contextlib import suppress
from functools import partial

from efface.base.items import Kind, record_detail
from efface.engine.coverage import digests_of
from efface.engine.slice import Slice
from efface.engine.storage.errors import Corrupt, Unreadable
from efface.engine.storage.recovery import read_front


async def load_for_counting(slice_: Slice) -> list[bytes]:
    """Gives a new slice the catalog and the phrases that it had when its tenant went. The caller then closes it.

    It does not pass the door, which would refuse everything. So nothing may enter the index, and no view be made.
    Returns the earlier tombstones that cover something in it.
    """
    erased: dict[bytes, None] = {}
    with suppress(OSError, Corrupt, Unreadable):  # no count is worth holding up an erasure
        await _read(slice_, erased)
    slice_.catalog.lineage.note_records()
    if erased:  # what earlier erasures took is theirs to count
        slice_.erase(b"".join(erased))
    return list(erased)


async def _read(slice_: Slice, erased: dict[bytes, None]) -> None:
    context, store, catalog, disk = slice_.context, slice_.segment_store, slice_.catalog, slice_.context.env.disk
    for segment in store.begin_load():
        front = await disk.run(partial(read_front, disk, segment, or_all=True))
        for loaded in store.load_segment(segment, front):
            if len(loaded.heads):
                catalog.enter_records(loaded.heads, loaded.rows)
            digests = loaded.heads.keys.tolist() + loaded.heads.subjects.tolist()
            details = [(frame.key, frame.detail) for frame in loaded.frames if frame.detail]
            for item, _ in loaded.items:
                catalog.enter(item)
                digests += digests_of(item.head)
                if item.body and item.head.kind is Kind.RECORD:
                    details.append((item.head.key, item.body.detail))
            for key, detail in details:
                if phrases := record_detail(detail).suggest:
                    slice_.phrases.add(key, phrases)
            erased |= dict.fromkeys(sorted(context.door.logged.among(digests, context.state.position)))
            await asyncio.sleep(0)
