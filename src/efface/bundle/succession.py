"""How a bundle passes to another cluster, or to another place (models/bundle.py, models/restart.py)."""

import asyncio
import contextlib
import hashlib
from collections.abc import AsyncIterable, Callable

from msgspec.structs import replace

from efface.base.tasks import now_s
from efface.bundle.stores.objects import ArchiveError, Conflict, ObjectStore, TakenOver
from efface.bundle.tail import Bundle, Tail, new_origin

BEAT_S = 2.0  # a living cluster rewrites the tail this often, and each of its nodes looks at it
LOOK_LASTS_S = 10.0  # a node serves for this long after it began a look. Only this rests on a clock
WATCH_S = 4 * BEAT_S  # long enough for another node to take over from an appender that has died
POSITION = "bundle-position"  # among the snapshots: how far the bundle had come
_MOVES_FOLLOWED = 8


async def advances(bundle: Bundle) -> bool:
    """Whether a cluster is writing to the bundle. It only reads."""
    first, end_s = await bundle.read(), now_s() + WATCH_S
    while first and now_s() < end_s:
        await asyncio.sleep(BEAT_S / 8)
        if await bundle.read() != first:
            return True
    return False


async def claim(bundle: Bundle, recovers: int | None = None) -> Tail:
    """Shuts out the cluster that has the bundle, and returns once its nodes have stopped serving.

    The tail that is returned holds all that they ever acknowledged. The new cluster's log must go on from it, with a
    `ClaimBundle` that names its origin and generation.
    """

    def next_generation(tail: Tail) -> Tail:
        require_unmoved(bundle, tail)
        if recovers is not None:
            require_recoverable(bundle, tail, recovers)
        return replace(tail, generation=tail.generation + 1, writer="", recovers=recovers)

    claimed = await _change(bundle, next_generation)
    await asyncio.sleep(LOOK_LASTS_S)
    return claimed


def require_recoverable(bundle: Bundle, tail: Tail, generation: int) -> None:
    """Nodes may claim the bundle over an attempt of their own that came to nothing, and never over a restore."""
    if tail.generation > generation and (tail.recovers != generation or tail.writer):
        raise TakenOver(bundle.store.place)


def require_unmoved(bundle: Bundle, tail: Tail) -> None:
    if tail.moved_to:
        raise ArchiveError(f"the recovery bundle has moved from {bundle.store.place} to {tail.moved_to}")


async def is_outdated(bundle: Bundle, snapshots: ObjectStore, generation: int, position: int) -> bool:
    """Whether the snapshots' folder has seen more of the log than this, as after a failover to an old copy."""
    noted = await bundle.at(snapshots).read(POSITION)
    return noted is not None and (noted.generation, noted.position) > (generation, position)


async def begin(
    bundle: Bundle, pages: AsyncIterable[list[bytes]] | None, origin: str = "", generation: int = 0
) -> Tail:
    """Writes these entries, from the log's first, to a place that has no tail or only a stale copy of this one.

    A running cluster that has this origin and generation adds whatever it lacks, so it needs no pages.
    """
    old = await bundle.read()
    if old and not old.moved_to and (not origin or old.origin != origin or old.generation > generation):
        raise ArchiveError(f"{bundle.store.place} holds a recovery bundle already")
    parts, position, link = [], 0, b""
    if pages:
        async for page in pages:
            position, link = position + len(page), hashlib.sha256(page[-1]).digest()
            parts.append(await bundle.write_part(page, position))
    tag = old.tag if old else None
    return await bundle.swap(Tail(origin or new_origin(), generation, position, link, parts=parts, tag=tag))


async def move(bundle: Bundle, target: ObjectStore) -> None:
    """Copies the log, and marks the old place: a restore then refuses it, and the nodes go to the new one.

    They add what came between the copy and the mark. It can be repeated, as after a crash.
    """
    tail = await bundle.require()
    if tail.moved_to != target.place:
        require_unmoved(bundle, tail)
        await begin(bundle.at(target), bundle.pages(tail), tail.origin, tail.generation)

        def mark(latest: Tail) -> Tail:
            if latest.generation != tail.generation:
                raise TakenOver(bundle.store.place)
            return replace(latest, moved_to=target.place, writer="")

        await _change(bundle, mark)


async def follow_moves(bundle: Bundle, open_store: Callable[[str], ObjectStore]) -> tuple[Bundle, Tail | None]:
    for _ in range(_MOVES_FOLLOWED):
        if (tail := await bundle.read()) is None or not tail.moved_to:
            return bundle, tail
        bundle = bundle.at(open_store(tail.moved_to))
    raise ArchiveError(f"the recovery bundle has moved in a circle through {bundle.store.place}")


async def _change(bundle: Bundle, change: Callable[[Tail], Tail]) -> Tail:
    while True:
        with contextlib.suppress(Conflict):
            return await bundle.swap(change(await bundle.require()))
