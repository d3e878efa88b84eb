"""The operator's calls about jobs, at a shard's primary: what is set aside, and queueing work again."""

import heapq
import math
from functools import partial

from efface.base.errors import Unavailable
from efface.base.items import EMBED, Item, artifact_detail, record_detail
from efface.base.tasks import attempt, paced
from efface.cluster.control import ranges
from efface.cluster.control.model import Move
from efface.engine.slice import Slice
from efface.shard.jobs import calls, changes, refresh, states
from efface.shard.jobs.leases import Jobs
from efface.shard.replication.primary import Primary
from efface.shard.writes.artifacts import draft_of
from efface.shard.writes.updates import body_of

PAGE_CHUNKS = 8000  # about how much one call queues to be embedded again
PAGE_ARTIFACTS = 500


def slices_of(primary: Primary, tenant: bytes) -> list[Slice]:
    return list(filter(None, [primary.replica.find(tenant)])) if tenant else primary.replica.slices()


def _set_aside_in(slice_: Slice) -> list[bytes]:
    keys = slice_.catalog.set_aside.keys()
    return sorted(keys - slice_.guests()) if keys else []


async def list_backlog(primary: Primary, call: calls.ListBacklog) -> calls.Backlog:
    await primary.writable()
    slices = slices_of(primary, call.tenant)
    found = [(slice_.tenant, key) for slice_ in slices for key in _set_aside_in(slice_)]
    backlog = calls.Backlog(sum(len(slice_.catalog.waiting) for slice_ in slices), len(found), [])
    async for some in paced(heapq.nsmallest(call.limit, (job for job in found if b"".join(job) > call.after)), 16):
        for tenant, key in some:
            view = primary.view(tenant)
            if recipe := view.catalog.set_aside.get(key):
                record = None if key in view.catalog.artifact_keys else view.get(key)
                places = record_detail(body_of(record).detail).set_aside if record else None
                backlog.set_aside.append(calls.SetAside(tenant, key, view.get_id(key), recipe, places))
    return backlog


async def retry_jobs(primary: Primary, call: calls.RetryJobs) -> int:
    await primary.writable()
    queued, wanted = 0, None if call.keys is None else set(call.keys)
    for slice_ in slices_of(primary, call.tenant):
        keys = [key for key in _set_aside_in(slice_) if wanted is None or key in wanted]
        queued += await changes.change_all(primary, slice_.tenant, keys, _retried, states.with_children)
        if keys and slice_.catalog.unreported:  # so that the operator sees the rebuilds wait, too
            await attempt(refresh.report(primary, slice_.tenant))
    return queued


def _retried(slice_: Slice, item: Item) -> Item | None:
    return states.taken_back(item) if item.head.key in slice_.catalog.set_aside else None


async def reembed_records(jobs: Jobs, call: calls.ReembedRecords) -> tuple[int, int]:
    primary = jobs.primary
    await primary.writable()
    slice_, known = primary.slice(call.tenant), primary.state.tenants[call.tenant]
    if known.flipped_at != call.flipped_at:
        raise Unavailable("some of the tenant's records have just moved to another shard")
    size = max(slice_.catalog.chunks, slice_.catalog.records, 1)
    end = min(call.end, call.first + math.ceil(PAGE_CHUNKS * ranges.slots_owned(known)[slice_.shard] / size))
    keys = slice_.catalog.records_in(Move(call.first, end, slice_.shard, slice_.shard))
    jobs.start_over(call.tenant, keys)
    takes_back = any(map(slice_.catalog.set_aside.__contains__, keys))
    count = await changes.change_all(primary, call.tenant, keys, lambda _, record: states.to_reembed(record))
    if takes_back:
        await attempt(refresh.report(primary, call.tenant))
    return count, end


async def reembed_artifacts(jobs: Jobs, call: calls.ReembedArtifacts) -> tuple[int, bytes | None]:
    primary = jobs.primary
    await primary.writable()
    catalog = primary.slice(call.tenant).catalog
    keys = heapq.nsmallest(PAGE_ARTIFACTS, (key for key in catalog.artifact_keys if key > call.after))

    def change(slice_: Slice, artifact: Item) -> Item | None:
        if _is_orphan(slice_, artifact):
            return states.to_embed(artifact)
        queued = (states.to_refresh(slice_, artifact) if call.rebuild else None) or states.to_reembed(artifact)
        return queued and states.left_to_build(queued)

    jobs.start_over(call.tenant, keys)
    count = await changes.change_all(primary, call.tenant, keys, change, partial(states.with_children, by_reembed=True))
    if call.rebuild:  # a child whose turn came first may have been built from a vector that was not yet outdated
        embedded = (key for key in keys if key not in catalog.recipes or catalog.waiting.get(key) == EMBED)
        children = {child for key in embedded for child in catalog.children.get(key, ()) if child <= keys[-1]}
        early = sorted(filter(catalog.recipes.__contains__, children))
        jobs.start_over(call.tenant, early)
        await changes.change_all(primary, call.tenant, early, change)
    return count, keys[-1] if len(keys) == PAGE_ARTIFACTS else None


def _is_orphan(slice_: Slice, artifact: Item) -> bool:
    """Whether it is a roll-up with no parent left, whose build could only be set aside."""
    if not artifact_detail(body_of(artifact).detail).artifacts:
        return False
    draft = draft_of(slice_.catalog, artifact, body_of(artifact))
    return not draft.records and not draft.artifacts
