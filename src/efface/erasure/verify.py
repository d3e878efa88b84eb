"""Verification of one slice. It takes nothing from the purge: it reads the files, the index and the suggest list.

The files are judged first. A key that they show alive needs no second look in the index or the suggest list, which
leaves Python work only for what has been written since, and for what should not be there. The audit skips nothing.
"""

from collections import Counter
from itertools import chain

from efface.erasure.living import Living
from efface.shard.slice import Slice
from efface.storage.inspect import inspect
from efface.tasks import paced


async def find_leftovers(held: Slice, tombstones: bytes, bytes_per_s: float | None = None) -> dict[str, int]:
    """Counts by kind what should not be there. With a pace, every stored byte is read.

    The caller holds the slice's upkeep lock, and has purged it under that lock.
    """
    fittings, deep = held.fittings, bytes_per_s is not None
    files = await inspect(
        fittings.env.disk,
        held.folder,
        fittings.cipher,
        tombstones,
        deep=deep,
        upto=held.shelf.shredded,
        bytes_per_s=bytes_per_s,
        zeros=held.zeros,
    )
    fittings.env.metrics["efface_verified_bytes_total"] += files.bytes_read
    living = await fittings.env.disk.run(lambda: Living([] if deep else files.living))
    found = {
        "row": len(files.erased) + files.leftovers,
        "corruption": files.corrupt,
        "vector": await _index_orphans(held, living, deep),
        "suggest": await _stale_phrases(held, living),
    }
    return {} if held.closed else {kind: count for kind, count in found.items() if count}


async def _index_orphans(held: Slice, living: Living, deep: bool) -> int:
    if held.closed:
        return 0
    found = await held.index.inspect(lambda key: held.catalog.readable(key) is not None, living.others, deep=deep)
    return len(found.keys) + found.orphans


async def _stale_phrases(held: Slice, living: Living) -> int:
    phrases = held.phrases
    by_record, counts, listed = phrases.by_record.copy(), phrases.counts.copy(), phrases.listed()
    supported: Counter[str] = Counter()
    stale = 0
    async for records in paced(by_record, 4096):
        doubtful = living.others(b"".join(records))
        stale += sum(key in phrases.by_record and not held.catalog.readable(key) for key in doubtful)
    async for lists in paced(by_record.values(), 4096):
        supported.update(chain.from_iterable(lists))
    async for counted in paced(counts.items(), 4096):
        stale += len(counted) - sum(map(supported.items().__contains__, counted))
    async for some in paced(listed, 4096):
        stale += len(some) - sum(map(counts.__contains__, some))
    return stale + max(0, len(supported) - len(counts))
