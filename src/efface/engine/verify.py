"""Verification of one slice. It takes nothing from the purge: it reads the files, the index and the suggest list.

The files are judged first, and tell which keys of the index and the suggest list need a second look: after a whole look
all that they do not show alive, and after a near one those that have died. The audit skips nothing.
"""

from collections import Counter
from collections.abc import Callable
from itertools import chain

from efface.base.tasks import paced
from efface.engine.keyset import KeySet
from efface.engine.slice import Slice
from efface.engine.storage.inspect import inspect

Doubtful = Callable[[bytes], list[bytes]]  # picks from concatenated keys


async def find_leftovers(slice_: Slice, tombstones: bytes, bytes_per_s: float | None = None) -> dict[str, int]:
    """Counts by kind what should not be there. With a pace, every stored byte is read.

    The caller holds the slice's upkeep lock, and has purged it under that lock.
    """
    context, deep = slice_.context, bytes_per_s is not None
    files = await inspect(
        context.env.disk,
        slice_.folder,
        context.cipher,
        tombstones,
        deep=deep,
        upto=slice_.segment_store.shredded,
        bytes_per_s=bytes_per_s,
        notes=slice_.segment_store.notes,
    )
    known = (
        slice_.segment_store.notes.take()
    )  # a later look would not name these dead again, so they count only at the end
    context.env.metrics["efface_verified_bytes_total"] += files.bytes_read
    doubtful = await context.env.disk.run(
        lambda: KeySet([] if deep else files.living).others if files.whole else KeySet(files.dead).members
    )
    found = {
        "row": len(files.erased) + files.leftovers,
        "corruption": files.corrupt,
        "vector": await _index_orphans(slice_, doubtful, deep),
        "suggest": await _stale_phrases(slice_, doubtful),
    }
    slice_.segment_store.notes.known = known
    return {} if slice_.closed else {kind: count for kind, count in found.items() if count}


async def _index_orphans(slice_: Slice, doubtful: Doubtful, deep: bool) -> int:
    if slice_.closed:
        return 0
    found = await slice_.index.inspect(lambda key: slice_.catalog.readable(key) is not None, doubtful, deep=deep)
    return len(found.keys) + found.orphans


async def _stale_phrases(slice_: Slice, doubtful: Doubtful) -> int:
    phrases = slice_.phrases
    by_record, counts, listed = phrases.by_record.copy(), phrases.counts.copy(), phrases.listed()
    supported: Counter[str] = Counter()
    stale = 0
    async for records in paced(by_record, 4096):
        stale += sum(
            key in phrases.by_record and not slice_.catalog.readable(key) for key in doubtful(b"".join(records))
        )
    async for lists in paced(by_record.values(), 4096):
        supported.update(chain.from_iterable(lists))
    async for counted in paced(counts.items(), 4096):
        stale += len(counted) - sum(map(supported.items().__contains__, counted))
    async for some in paced(listed, 4096):
        stale += len(some) - sum(map(counts.__contains__, some))
    return stale + max(0, len(supported) - len(counts))
