"""Stores changes of jobs. Which job an item waits for is stored in the item itself, so it is replicated, moved and
restored with it."""

import asyncio
from collections.abc import Callable, Iterable

from msgspec.structs import replace

from efface.base.errors import Unavailable
from efface.base.items import Item, Kind
from efface.engine.slice import STEP_ITEMS, Slice, steps
from efface.shard.jobs import tallies
from efface.shard.replication.primary import Primary


def store(primary: Primary, slice_: Slice, items: Iterable[Item], skipped: int = 0) -> list[Item]:
    """Under new seqnos, in this order."""
    numbered = enumerate(items, primary.last_seqno(slice_) + 1 + skipped)
    stored = [Item(replace(item.head, seqno=seqno), item.body) for seqno, item in numbered]
    primary.put(slice_, stored)
    return stored


def _store_counted(primary: Primary, slice_: Slice, items: list[Item], counted: set[bytes], request: str) -> None:
    """Each part that travels to the replicas by itself carries its own count."""
    while items:
        tally = tallies.raised(slice_, request, 1)
        length = max(1, next(steps([*tally, *items])).stop - len(tally)) if tally else len(items)
        some, items = items[:length], items[length:]
        count = sum(item.head.key in counted for item in some)
        store(primary, slice_, [*tallies.raised(slice_, request, count), *some])


async def change_all(
    primary: Primary,
    tenant: bytes,
    keys: list[bytes],
    change: Callable[[Slice, Item], Item | None],
    widen: Callable[[Slice, list[Item]], list[Item]] = lambda _, changed: changed,
    request: str = "",
) -> None:
    """Changes those that are alive, a step at a time, and commits each step.

    `widen` adds what must be stored in the same step. The changed items count for `request`.
    """
    known, at = primary.state.tenants[tenant], 0
    while at < len(keys):
        await primary.writable()
        slice_ = primary.slice(tenant)
        catalog, some = slice_.catalog, keys[at : at + STEP_ITEMS]
        del some[primary.replica.peer_view(tenant).batch_length(some) :]
        at += len(some)
        heads = [head for head in map(catalog.heads.get, some) if head and not catalog.is_dead(head)]
        if any(head.kind is not Kind.ARTIFACT and known.writer_of(head.key) != slice_.shard for head in heads):
            raise Unavailable("some of the tenant's records are being moved between its shards")
        changed = list(filter(None, [change(slice_, slice_.stored(head.key)) for head in heads]))
        _store_counted(primary, slice_, widen(slice_, changed), {item.head.key for item in changed}, request)
        await primary.committed()
        await asyncio.sleep(0)
