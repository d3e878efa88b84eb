"""Publishing artifacts, at the primary of the tenant's first shard, which holds them all.

Lineage is flattened here, once: an artifact's sources are its parent records and the sources of its parent artifacts,
at the versions that were read. Records of other shards take part through SOURCE items, whose subjects only grow.
"""

import asyncio
from collections.abc import Iterable, Iterator
from itertools import chain

from msgspec.structs import replace

from efface.api.limits import SOURCES
from efface.api.schemas import WriteStatus
from efface.base.errors import Overloaded, Refused
from efface.base.items import ArtifactDetail, Body, Chunk, Head, Item, Kind, artifact_detail, encode_detail
from efface.engine.lineage.encoding import decode, encode, union
from efface.engine.slice import Slice
from efface.shard import calls
from efface.shard.replication.primary import Primary
from efface.shard.replication.turns import WAIT_S
from efface.shard.spread.remote_parents import RemoteParents

STEP_PARENTS = 3000  # the artifacts of one step share a sync and a call to each replica
DRAFT_PARENTS = 300  # storing an artifact costs about as much as this many parent records


async def write_artifacts(primary: Primary, call: calls.WriteArtifacts) -> list[calls.Outcome]:
    await primary.writable()
    if primary.state.tenants[call.tenant].gone:
        return [("erased", None)] * len(call.drafts)
    publishing = primary.slice(call.tenant).publishing
    try:
        async with asyncio.timeout(WAIT_S):
            await publishing.acquire()
    except TimeoutError:
        raise Overloaded("too many of this tenant's artifacts wait to be stored") from None
    try:
        outcomes = await _publish_all(primary, call)
    finally:
        publishing.release()
    await primary.committed()
    return outcomes


async def _publish_all(primary: Primary, call: calls.WriteArtifacts) -> list[calls.Outcome]:
    await primary.writable()
    tenant = primary.state.tenants[call.tenant]
    abroad = await RemoteParents(primary, call.tenant).describe(
        chain.from_iterable(draft.records for draft in call.drafts)
    )
    await _check_size(primary, call)
    outcomes: list[calls.Outcome] = []
    unpaused = 0
    for draft in call.drafts:
        if tenant.gone:
            return [("erased", None)] * len(call.drafts)
        with primary.replica.guard(call.tenant):
            outcomes.append(_publish(primary, primary.slice(call.tenant), draft, abroad))
        unpaused += STEP_PARENTS if draft.artifacts else len(draft.records) + DRAFT_PARENTS
        if unpaused >= STEP_PARENTS:
            unpaused = 0
            await asyncio.sleep(0)
    return outcomes


async def _check_size(primary: Primary, call: calls.WriteArtifacts) -> None:
    """Refuses the whole call before any of it is stored. A parent may be an earlier artifact of the same call."""
    parents = {key for draft in call.drafts for key, _ in draft.artifacts}
    posted: dict[bytes, bytes] = {}
    for at, draft in enumerate(call.drafts):
        if primary.state.tenants[call.tenant].gone:
            return
        slice_ = primary.slice(call.tenant)
        heads = slice_.catalog.heads
        if len(heads) <= SOURCES or not (draft.artifacts or draft.key in parents):
            continue
        with primary.replica.guard(call.tenant):
            inherited = [posted[key] for key, _ in draft.artifacts if key in posted]
            stored = _sources_of(slice_, {key for key, _ in draft.artifacts if key in heads})
            sources = union(
                chain([encode([heads[key].number for key in draft.records if key in heads])], inherited, stored)
            )
        if len(decode(sources)) > SOURCES:
            raise Refused(400, "too_many_sources", f"artifact {at} would descend from more than {SOURCES} records")
        if draft.key in parents:
            posted[draft.key] = sources
        await asyncio.sleep(0)


def _sources_of(slice_: Slice, artifacts: Iterable[bytes]) -> Iterator[bytes]:
    """One at a time: there may be thousands, each with megabytes."""
    return (slice_.segment_store.get(key).head.sources for key in artifacts)


def _refusal(slice_: Slice, draft: calls.ArtifactDraft, abroad: RemoteParents) -> WriteStatus | None:
    catalog = slice_.catalog
    found = set(abroad.refusals(slice_, draft.records).values())
    unseen = [Head(key, Kind.RECORD) for key in draft.records] if "unknown_parent" in found else []
    if slice_.context.door.tombstones(slice_.tenant, unseen):  # erased before it ever came
        found.add("erased")
    below = catalog.descendants(draft.key)
    for key, version in draft.artifacts:
        head = catalog.heads.get(key)
        if key in below:
            found.add("cycle")
        elif head is None or not head.version:
            found.add("unknown_parent")
        elif version != head.version:
            found.add("stale_parent")
        elif catalog.is_dead(head):
            found.add("erased")
        elif head.job:
            found.add("stale_parent")
    ranking: tuple[WriteStatus, ...] = ("erased", "cycle", "unknown_parent", "stale_parent", "unavailable")
    return next((status for status in ranking if status in found), None)


def _publish(primary: Primary, slice_: Slice, draft: calls.ArtifactDraft, abroad: RemoteParents) -> calls.Outcome:
    if refusal := _refusal(slice_, draft, abroad):
        return refusal, None
    catalog = slice_.catalog
    item = derive(primary, slice_, draft)
    known = catalog.heads.get(draft.key)
    if known and not catalog.is_dead(known):
        old = slice_.segment_store.get(draft.key)
        if _repeats(slice_, old, item, draft):
            primary.put(slice_, [], [old])
            return "stored", None if old.head.job else old.head.version
    primary.put(slice_, [item])
    return "stored", item.head.version if draft.content else None


def _repeats(slice_: Slice, old: Item, new: Item, draft: calls.ArtifactDraft) -> bool:
    if draft.content or old.head.job:
        return old.body == new.body and old.head.sources == new.head.sources
    # Asking again for a build changes nothing, unless a parent record has changed since.
    return (
        old.body is not None
        and replace(old.body, chunks=[]) == new.body
        and old.head.sources == new.head.sources
        and all(slice_.catalog.heads[key].seqno < old.head.seqno for key in draft.records)
    )


def derive(primary: Primary, slice_: Slice, draft: calls.ArtifactDraft) -> Item:
    """The next version of an artifact whose parents are all alive and current, or its job if it has no content."""
    heads = slice_.catalog.heads
    sources = records = encode(slice_.catalog.living(draft.records)[1])
    artifacts = sorted(set(draft.artifacts))
    if artifacts:
        sources = union(chain([records], _sources_of(slice_, (key for key, _ in artifacts))))
    detail = encode_detail(ArtifactDetail(draft.recipe, None if records == sources else records, artifacts))
    version = heads[draft.key].version if draft.key in heads else 0
    chunks: list[Chunk] = [draft.content] if draft.content else []
    head = Head(
        draft.key,
        Kind.ARTIFACT,
        primary.last_seqno(slice_) + 1,
        primary.next_version(slice_.tenant, version) if chunks else version,
        sources=sources,
        chunks=len(chunks),
        job="" if chunks else draft.recipe,
    )
    return Item(head, Body(draft.id, draft.label, chunks, detail))


def parents_of(slice_: Slice, item: Item, body: Body) -> tuple[list[bytes], list[tuple[bytes, int]]]:
    """The keys of an artifact's parent records that are alive, and its parent artifacts that are not gone for good."""
    detail, catalog = artifact_detail(body.detail), slice_.catalog
    numbers = decode(item.head.sources if detail.records is None else detail.records)
    artifacts = [
        (key, version) for key, version in detail.artifacts if key in catalog.heads and catalog.has_future(key)
    ]
    return catalog.keys_of(numbers), artifacts
