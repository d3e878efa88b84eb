"""The operator's calls about jobs, at a shard's primary: what is set aside, and queueing work again."""

import heapq
import math

from efface.base.errors import Unavailable
from efface.base.items import EMBED, Item, record_detail
from efface.base.tasks import paced
from efface.cluster.control import ranges
from efface.cluster.control.model import Move
from efface.engine.slice import Slice
from efface.shard.jobs import calls, changes
from efface.shard.replication.primary import Primary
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
        catalog = slice_.catalog
        keys = [key for key in _set_aside_in(slice_) if wanted is None or key in wanted]
        # What went on without an artifact is rebuilt with it.
        children = {child: None for key in keys if not catalog.readable(key) for child in catalog.children.get(key, ())}
        queued += await changes.change_all(primary, slice_.tenant, keys, lambda _, item: changes.taken_back(item))
        await changes.change_all(primary, slice_.tenant, list(children), changes.to_refresh)
    return queued


async def reembed_records(primary: Primary, call: calls.ReembedRecords) -> tuple[int, int]:
    await primary.writable()
    slice_, known = primary.slice(call.tenant), primary.state.tenants[call.tenant]
    if known.flipped_at != call.flipped_at:
        raise Unavailable("some of the tenant's records have just moved to another shard")
    size = max(slice_.catalog.chunks, slice_.catalog.records, 1)
    end = min(call.end, call.first + math.ceil(PAGE_CHUNKS * ranges.slots_owned(known)[slice_.shard] / size))
    keys = slice_.catalog.records_in(Move(call.first, end, slice_.shard, slice_.shard))

    def change(_: Slice, record: Item) -> Item | None:
        return changes.with_outdated_vectors(record) if record.head.chunks else None

    return await changes.change_all(primary, call.tenant, keys, change), end


async def reembed_artifacts(primary: Primary, call: calls.ReembedArtifacts) -> tuple[int, bytes | None]:
    await primary.writable()
    catalog = primary.slice(call.tenant).catalog
    keys = heapq.nsmallest(PAGE_ARTIFACTS, (key for key in catalog.artifact_keys if key > call.after))

    def change(slice_: Slice, artifact: Item) -> Item | None:
        if call.rebuild and (queued := changes.to_refresh(slice_, artifact)):
            return queued
        has_text = any(chunk.text for chunk in body_of(artifact).chunks)
        return changes.with_job(artifact, EMBED) if has_text and artifact.head.key not in catalog.waiting else None

    return await changes.change_all(primary, call.tenant, keys, change), keys[-1] if len(
        keys
    ) == PAGE_ARTIFACTS else None
