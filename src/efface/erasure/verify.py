"""Verification of one slice. It takes nothing from the purge: it reads the files, the index and the suggest list."""

from collections import Counter

from efface.shard.slice import Slice
from efface.storage.inspect import inspect
from efface.tasks import paced


async def find_leftovers(held: Slice, tombstones: bytes, bytes_per_s: float | None = None) -> dict[str, int]:
    """Counts by kind what should not be there. With a pace, every stored byte is read.

    The caller holds the slice's upkeep lock, and has purged it under that lock.
    """
    fittings = held.fittings
    files = await inspect(
        fittings.env.disk,
        held.folder,
        fittings.cipher,
        tombstones,
        deep=bytes_per_s is not None,
        upto=held.shelf.shredded,
        bytes_per_s=bytes_per_s,
    )
    fittings.env.metrics["efface_verified_bytes_total"] += files.bytes_read
    found = {
        "row": len(files.erased) + files.leftovers,
        "corruption": files.corrupt,
        "vector": await _index_orphans(held),
        "suggest": await _stale_phrases(held),
    }
    return {} if held.closed else {kind: count for kind, count in found.items() if count}


async def _index_orphans(held: Slice) -> int:
    if held.closed:
        return 0
    found = await held.index.inspect(lambda key: held.catalog.readable(key) is not None)
    return len(found.keys) + found.orphans


async def _stale_phrases(held: Slice) -> int:
    phrases = held.phrases
    by_record, counts, listed = phrases.by_record.copy(), phrases.counts.copy(), phrases.listed()
    supported: Counter[str] = Counter()
    stale = 0
    async for records in paced(by_record, 1024):
        stale += sum(key in phrases.by_record and not held.catalog.readable(key) for key in records)
        supported.update(phrase for key in records for phrase in by_record[key])
    async for some in paced([*listed, *counts], 4096):
        stale += sum(phrase not in supported or supported[phrase] != counts.get(phrase) for phrase in some)
    return stale
