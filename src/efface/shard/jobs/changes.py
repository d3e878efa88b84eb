"""What jobs change in stored items besides their content. Which job an item waits for is stored in the item itself, so
it is replicated, moved and restored with it."""

import asyncio
from collections.abc import Callable, Iterable, Mapping

from msgspec.structs import replace

from efface.base.errors import Unavailable
from efface.base.items import EMBED, SET_ASIDE, Chunk, Item, Kind, record_detail
from efface.engine.catalog import Catalog
from efface.engine.slice import STEP_ITEMS, Slice
from efface.shard.replication.primary import Primary
from efface.shard.writes.updates import body_of, revised, unembedded


def with_job(artifact: Item, job: str) -> Item:
    return Item(replace(artifact.head, job=job), artifact.body)


def places_to_embed(item: Item) -> list[int]:
    body = body_of(item)
    return unembedded(body.chunks, record_detail(body.detail)) if item.head.kind is Kind.RECORD else [0]


def with_vectors(item: Item, vectors: Mapping[int, bytes | None]) -> Item:
    """By the places of its chunks. One that a client has given a vector meanwhile keeps that."""
    body, due = body_of(item), vectors.keys() & places_to_embed(item)
    chunks = [Chunk(chunk.text, vectors[at]) if at in due else chunk for at, chunk in enumerate(body.chunks)]
    if item.head.kind is Kind.ARTIFACT:
        return with_job(Item(item.head, replace(body, chunks=chunks)), "")
    detail = record_detail(body.detail)
    return revised(item, chunks, replace(detail, outdated=tuple(at for at in detail.outdated if at not in due)))


def with_outdated_vectors(record: Item) -> Item:
    body = body_of(record)
    outdated = tuple(at for at, chunk in enumerate(body.chunks) if chunk.vector)
    return revised(record, body.chunks, replace(record_detail(body.detail), outdated=outdated, set_aside=()))


def set_aside(item: Item, place: int) -> Item:
    if item.head.kind is Kind.ARTIFACT:
        return with_job(item, SET_ASIDE + item.head.job)
    body = body_of(item)
    detail = record_detail(body.detail)
    places = {*detail.set_aside, *({place} & set(places_to_embed(item)))}
    return revised(item, body.chunks, replace(detail, set_aside=tuple(sorted(places))))


def taken_back(item: Item) -> Item:
    """With all that was set aside in it queued again."""
    if item.head.kind is Kind.ARTIFACT:
        return with_job(item, item.head.job.removeprefix(SET_ASIDE))
    body = body_of(item)
    return revised(item, body.chunks, replace(record_detail(body.detail), set_aside=()))


def can_refresh(catalog: Catalog, artifact: bytes) -> bool:
    """Whether it has a recipe and content, and no build is queued yet."""
    return (
        artifact in catalog.recipes
        and catalog.waiting.get(artifact) in (None, EMBED)
        and catalog.readable(artifact) is not None
    )


def to_refresh(slice_: Slice, artifact: Item) -> Item | None:
    """With a build queued. Its content is served until that is done."""
    key, catalog = artifact.head.key, slice_.catalog
    return with_job(artifact, catalog.recipes[key]) if can_refresh(catalog, key) else None


def store(primary: Primary, slice_: Slice, items: Iterable[Item]) -> None:
    """Under new seqnos, in this order."""
    numbered = enumerate(items, primary.last_seqno(slice_) + 1)
    primary.put(slice_, [Item(replace(item.head, seqno=seqno), item.body) for seqno, item in numbered])


async def change_all(
    primary: Primary, tenant: bytes, keys: list[bytes], change: Callable[[Slice, Item], Item | None]
) -> int:
    """Changes those that are alive, a step at a time, and commits each step. Returns how many it changed."""
    known, at, count = primary.state.tenants[tenant], 0, 0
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
        store(primary, slice_, changed)
        count += len(changed)
        await primary.committed()
        await asyncio.sleep(0)
    return count
