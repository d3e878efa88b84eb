"""Publishing artifacts, at the primary of the shard that keeps them (spread/homes.py)."""

import asyncio
from itertools import chain

import numpy as np
from msgspec.structs import replace

from efface.api.limits import KEPT_LINEAGE_BYTES
from efface.api.schemas import WriteStatus
from efface.base.errors import Overloaded, Refused
from efface.base.items import SET_ASIDE, Chunk, Head, Item, Kind, artifact_detail
from efface.engine.catalog import Catalog
from efface.engine.lineage.sources import parent_numbers
from efface.engine.slice import Slice
from efface.shard import calls
from efface.shard.replication.primary import Primary
from efface.shard.replication.turns import WAIT_S
from efface.shard.spread.homes import gather_named, may_keep
from efface.shard.spread.remote_parents import RemoteParents
from efface.shard.writes.deriving import derive
from efface.shard.writes.fence import Fence
from efface.shard.writes.updates import body_of

STEP_PARENTS = 3000  # the artifacts of one step share a sync and a call to each replica
DRAFT_PARENTS = 300  # storing an artifact costs about as much as this many parent records
ARTIFACT_PARENT = 10  # and so does each parent artifact


async def write_artifacts(primary: Primary, call: calls.WriteArtifacts) -> calls.Written:
    await primary.writable()
    fence = Fence(primary, call.tenant, call.seen)
    if primary.state.tenants[call.tenant].gone:
        return fence.reply([("erased", None)] * len(call.drafts))
    publishing = primary.slice(call.tenant).publishing
    try:
        async with asyncio.timeout(WAIT_S):
            await publishing.acquire()
    except TimeoutError:
        raise Overloaded("too many of this tenant's artifacts wait to be stored") from None
    try:
        outcomes = await _publish_all(primary, call, fence)
    finally:
        publishing.release()
    await fence.committed(outcomes)
    return fence.reply(outcomes)


async def _publish_all(primary: Primary, call: calls.WriteArtifacts, fence: Fence) -> list[calls.Outcome]:
    await primary.writable()
    primary.require_room()
    tenant = primary.state.tenants[call.tenant]
    remote = RemoteParents(primary, call.tenant)
    if len(tenant.shards) > 1 and tenant.shards[0] == call.shard:
        await gather_named(primary, call.tenant, call.drafts)
        await remote.describe(chain.from_iterable(draft.records for draft in call.drafts))
    if not tenant.gone:
        _check_size(primary.slice(call.tenant).catalog, call.drafts)
    outcomes: list[calls.Outcome] = []
    unpaused, fenced, away = 0, set[bytes](), set[bytes]()
    for draft in call.drafts:
        if tenant.gone:
            return [("erased", None)] * len(call.drafts)
        slice_ = primary.slice(call.tenant)
        if not may_keep(primary, slice_, draft) or any(key in away for key, _ in draft.artifacts):
            away.add(draft.key)
            outcomes.append(("unavailable", None))
            continue
        if fence.refuses(slice_.catalog.heads.get(draft.key)) or any(key in fenced for key, _ in draft.artifacts):
            fenced.add(draft.key)  # its children in this call must be judged after it
            outcomes.append(calls.FENCED)
            continue
        outcomes.append(_publish(primary, slice_, draft, remote, fence))
        unpaused += len(draft.records) + ARTIFACT_PARENT * len(draft.artifacts) + DRAFT_PARENTS
        if unpaused >= STEP_PARENTS:
            unpaused = 0
            await asyncio.sleep(0)
    return outcomes


def _check_size(catalog: Catalog, drafts: list[calls.ArtifactDraft]) -> None:
    """Refuses the whole call before any of it is stored."""
    for at, draft in enumerate(drafts):
        if catalog.sources_bytes(draft.key) > KEPT_LINEAGE_BYTES:
            problem = f"too many earlier versions of artifact {at} still have children; post it under a new id"
            raise Refused(400, "too_many_versions", problem)


def _refusal(slice_: Slice, draft: calls.ArtifactDraft, remote: RemoteParents) -> WriteStatus | None:
    catalog = slice_.catalog
    found = set(remote.refusals(slice_, draft.records).values())
    unseen = [Head(key, Kind.RECORD) for key in draft.records] if "unknown_parent" in found else []
    if slice_.context.door.tombstones(slice_.tenant, unseen):  # erased before it ever came
        found.add("erased")
    below = catalog.descendants(draft.key) if draft.artifacts else {}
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
        elif not head.chunks:
            found.add("stale_parent")
    ranking: tuple[WriteStatus, ...] = ("erased", "cycle", "unknown_parent", "stale_parent", "unavailable")
    return next((status for status in ranking if status in found), None)


def _publish(
    primary: Primary, slice_: Slice, draft: calls.ArtifactDraft, remote: RemoteParents, fence: Fence
) -> calls.Outcome:
    if refusal := _refusal(slice_, draft, remote):
        return refusal, None
    catalog = slice_.catalog
    item = derive(primary, slice_, draft)
    known = catalog.heads[draft.key] if draft.key in catalog.artifact_keys else None
    if known and not catalog.is_dead(known) and _repeats(old := slice_.stored(draft.key), item):
        item = Item(replace(old.head, seqno=item.head.seqno), old.body)
    primary.put(slice_, [item])
    fence.passed([item])
    return "stored", item.head.version if item.head.chunks else None


def _repeats(old: Item, new: Item) -> bool:
    before, after = body_of(old), body_of(new)
    was, now = artifact_detail(before.detail), artifact_detail(after.detail)
    is_alike = (before.label, replace(was, records=None, read=now.read)) == (after.label, now)
    if not is_alike or not np.array_equal(parent_numbers(old), parent_numbers(new)):
        return False
    if after.chunks:  # a vector that a job has added since makes no difference
        return any(after.chunks[0] in (chunk, Chunk(chunk.text)) for chunk in before.chunks)
    # Asking again for a build changes nothing, unless it was set aside or a parent record has changed since.
    return not old.head.job.startswith(SET_ASIDE) and (not before.chunks or was.read == now.read)
