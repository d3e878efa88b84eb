"""Has artifacts with a recipe rebuilt when text that they descend from has been changed or dropped, or when
an embedding that they went on without has been taken back.

    the update marks its record -> each shard that may cite it queues its artifacts -> the mark is cleared

Each step is stored before the next and may be repeated, so any primary goes on from what it finds. Marks are reported
only now and then, by all shards at the same moments, so that many edits cost an artifact one rebuild.
A shard that begins again from a snapshot has lost the reports since that was begun, so it goes over all records.
One that has merged a holder late goes over all that has changed since the oldest item that it took.
"""

import asyncio
from collections.abc import Iterable
from functools import partial
from typing import Literal, NoReturn

from msgspec.structs import replace

from efface.base.errors import Unavailable
from efface.base.items import Head, Item, Kind, artifact_detail, encode_detail, record_detail
from efface.base.tasks import attempt, attempt_all, paced, paced_by
from efface.engine.catalog import MERGED_KEY, REFRESHED_KEY, Catalog
from efface.engine.slice import STEP_BYTES, STEP_ITEMS, Slice
from efface.shard.jobs import calls, changes, deleting, states
from efface.shard.jobs.awaiting import Awaiting
from efface.shard.jobs.fates import Fate, Fates
from efface.shard.jobs.leases import Jobs
from efface.shard.jobs.watermarks import raise_watermark, watermark_of
from efface.shard.replication.primary import Primary
from efface.shard.routing import ask_primary
from efface.shard.spread.citers import ask_each, citers
from efface.shard.spread.remote_parents import RemoteParents
from efface.shard.writes.artifacts import sum_of
from efface.shard.writes.parents import parents_of
from efface.shard.writes.posted_versions import is_edited_since, unpacked
from efface.shard.writes.updates import body_of, edit_in, revised, rewritten_in

CHECK_S = 1.0
RECORDS_A_CALL = 4096
TENANTS_AT_ONCE = 16
ARTIFACTS_A_STEP = 8


async def run_refresh(primary: Primary) -> NoReturn:
    """Reports twice in `refresh_after_s`, which leaves half of it to the workers, and at the start of a term."""
    env, last_period, awaiting = primary.env, None, Awaiting(primary)
    due: dict[bytes, None] = {}
    while True:
        if (
            period := env.wall_ms() // max(500 * env.settings.refresh_after_s, 1)
        ) != last_period and primary.is_writable:
            last_period = period
            slices = primary.replica.slices()
            due |= {each.tenant: None for each in slices if _has_news(each)}
        if primary.merged_late and primary.is_writable:  # a cascade that it has missed cannot wait for the period
            due, primary.merged_late = due | primary.merged_late, {}
        async for tenants in paced(list(due), TENANTS_AT_ONCE):
            for tenant, is_done in zip(tenants, await attempt_all(map(partial(report, primary), tenants)), strict=True):
                if is_done:
                    del due[tenant]
        await attempt(awaiting.look_at_some())
        await asyncio.sleep(CHECK_S)


def _has_news(slice_: Slice) -> bool:
    return bool(slice_.catalog.unreported or watermark_of(slice_, MERGED_KEY) or _unchecked_reload(slice_))


async def report(primary: Primary, tenant: bytes, request: str = "") -> Literal[True]:
    """At the records' shard."""
    await primary.writable()
    slice_ = primary.replica.find(tenant)
    async for records in paced(list(slice_.catalog.unreported) if slice_ else (), RECORDS_A_CALL):
        catalog = primary.slice(tenant).catalog
        versions = dict(zip(records, catalog.living(records)[0].tolist(), strict=True))
        retried = {key: seqno for key in records if (seqno := catalog.unreported.get(key))}
        await primary.committed()
        await ask_each(
            citers(primary.state.tenants[tenant], records), partial(_tell, primary, tenant, retried, request)
        )
        await changes.change_all(primary, tenant, records, partial(_reported, versions, retried))
    if slice_ and (reloaded_at := _unchecked_reload(slice_)):
        await _report_all(primary, tenant, request)
        await changes.change_all(primary, tenant, list(slice_.catalog.placeholders), _if_a_parent_is_back)
        raise_watermark(primary, primary.slice(tenant), REFRESHED_KEY, reloaded_at)
    if slice_ and (merged := slice_.catalog.heads.get(MERGED_KEY)) and merged.version:
        await _check_since(primary, tenant, merged.version, request)
        await primary.writable()
        if (slice_ := primary.slice(tenant)).catalog.heads.get(MERGED_KEY) == merged:
            changes.store(primary, slice_, [Item(replace(merged, version=0), None)])
    return True


def _if_a_parent_is_back(slice_: Slice, placeholder: Item) -> Item | None:
    return (
        states.to_refresh(slice_, placeholder)
        if Fates(slice_, placeholder.head.key).of_artifact() is Fate.LIVING
        else None
    )


async def _tell(
    primary: Primary, tenant: bytes, retried: dict[bytes, int], request: str, shard: int, records: list[bytes]
) -> None:
    fields = tenant, records, list(filter(retried.__contains__, records)), request
    await ask_primary(primary.control, shard, calls.QueueRefresh, *fields)


def _unchecked_reload(slice_: Slice) -> int:
    """The position at which a slice with artifacts began again, until it has made up for that. Otherwise 0."""
    state = slice_.context.state
    reloaded_at = state.losses.reloaded_at.get(slice_.shard, 0)
    known, catalog = state.tenants[slice_.tenant], slice_.catalog
    may_lack_cascades = catalog.artifacts and len(known.shards) > 1
    is_concerned = (catalog.recipes or may_lack_cascades) and not known.gone
    return reloaded_at if is_concerned and reloaded_at > watermark_of(slice_, REFRESHED_KEY) else 0


async def _report_all(primary: Primary, tenant: bytes, request: str) -> None:
    """Reports the records and remote records whose text was ever changed or dropped."""
    slice_ = primary.slice(tenant)
    async for keys in paced(slice_.catalog.numbered_after(0, summarised_too=True), RECORDS_A_CALL):
        await _describe(primary, tenant, keys)
        if changed := await _rewritten(slice_, keys):
            await ask_primary(primary.control, slice_.shard, calls.QueueRefresh, tenant, changed, [], request)


async def _rewritten(slice_: Slice, records: list[bytes]) -> list[bytes]:
    def weight_of(key: bytes) -> int:
        return max(STEP_BYTES // STEP_ITEMS, slice_.stored_bytes(key) if slice_.catalog.alive(key) else 0)

    changed: list[bytes] = []
    async for some in paced_by(records, STEP_BYTES, weight_of):
        changed += [key for key in some if slice_.catalog.alive(key) and rewritten_in(slice_.stored(key))]
    return changed


async def _check_since(primary: Primary, tenant: bytes, seqno: int, request: str) -> None:
    """Reports the edits from that seqno on, and holds each artifact from there on against its parents."""
    await primary.committed()
    slice_ = primary.slice(tenant)
    catalog = slice_.catalog

    def recent(keys: Iterable[bytes]) -> list[bytes]:
        return [key for key in keys if (head := catalog.heads.get(key)) and head.seqno >= seqno]

    async for keys in paced(catalog.numbered_after(0, summarised_too=True), RECORDS_A_CALL):
        await _describe(primary, tenant, recent(keys))  # a remote record may have missed a cascade
        changed = await _rewritten(slice_, recent(keys))
        await ask_each(citers(primary.state.tenants[tenant], changed), partial(_tell, primary, tenant, {}, request))
    artifacts = [key async for keys in paced(list(catalog.recipes), RECORDS_A_CALL) for key in recent(keys)]
    async for keys in paced(artifacts, ARTIFACTS_A_STEP):
        items = [slice_.stored(key) for key in keys if catalog.readable(key)]
        records = list(dict.fromkeys(key for item in items for key in parents_of(catalog, item, body_of(item))[0]))
        reached = list(dict.fromkeys(each for key in keys for each in catalog.descendants(key)))
        await _describe(primary, tenant, records)
        await _delete_parentless(primary, tenant, reached)
        await _queue_outdated(primary, tenant, reached, set(records), {}, request)


async def _delete_parentless(primary: Primary, tenant: bytes, artifacts: Iterable[bytes]) -> None:
    if not await deleting.delete_parentless(primary, tenant, artifacts):
        raise Unavailable("a shard with a record that has been deleted cannot be reached")


async def _describe(primary: Primary, tenant: bytes, records: list[bytes]) -> None:
    if (await RemoteParents(primary, tenant).describe(records)).unreachable:
        raise Unavailable("a shard with a record that has changed cannot be reached")


def _reported(versions: dict[bytes, int], retried: dict[bytes, int], _: Slice, record: Item) -> Item | None:
    key, body = record.head.key, body_of(record)
    detail = record_detail(body.detail)
    if not detail.unreported or detail.rewritten > versions[key] or detail.retried != retried.get(key, 0):
        return None
    return revised(record, body.chunks, replace(detail, unreported=False, retried=0))


async def queue_refresh(jobs: Jobs, call: calls.QueueRefresh) -> None:
    primary = jobs.primary
    await primary.writable()
    catalog = primary.slice(call.tenant).catalog
    records = list(filter(catalog.heads.__contains__, call.records))
    await _describe(primary, call.tenant, records)
    remote = [head for head in map(catalog.heads.get, records) if head and head.kind is Kind.REMOTE_RECORD]
    await _delete_parentless(primary, call.tenant, _descendants(catalog, catalog.deleted_among(records)))
    reached, outdated = _descendants(catalog, records), dict.fromkeys(_descendants(catalog, call.retried))
    jobs.start_over(call.tenant, filter(catalog.recipes.__contains__, outdated))
    await _queue_outdated(primary, call.tenant, reached, set(records), outdated, call.request)
    await _clear_marks(primary, call.tenant, remote)


async def _queue_outdated(
    primary: Primary,
    tenant: bytes,
    reached: Iterable[bytes],
    reported: set[bytes],
    outdated: dict[bytes, None],
    request: str,
) -> None:
    """Of the artifacts that are `reached`. Those in `outdated` are known to be."""
    catalog = primary.slice(tenant).catalog
    # Mostly parents come first in this order. A child that is rebuilt too soon is queued again by its parent's result.
    in_order = sorted(reached, key=lambda key: (key in catalog.parents, catalog.heads[key].seqno))
    async for artifacts in paced(in_order, ARTIFACTS_A_STEP):
        slice_ = primary.slice(tenant)
        for key in artifacts:
            is_settled = catalog.readable(key) or key in catalog.set_aside  # any other waits for a build
            if key not in outdated and is_settled and _is_outdated(slice_, key, reported):
                outdated |= catalog.descendants(key)
    due = [key for key in in_order if key in outdated and states.can_refresh(catalog, key)]
    await changes.change_all(primary, tenant, due, states.to_refresh, request=request)
    await primary.committed()  # what an earlier call has queued, too


async def _clear_marks(primary: Primary, tenant: bytes, remote_records: list[Head]) -> None:
    """Of those that have not changed since. Only a restore from folders reads these marks."""
    async for heads in paced(remote_records, STEP_ITEMS):
        await primary.writable()
        slice_ = primary.slice(tenant)
        living = (head for head in heads if head.number and slice_.catalog.alive(head.key))
        items = (slice_.stored(head.key) for head in living if slice_.catalog.heads[head.key].seqno == head.seqno)
        if marked := [item for item in items if edit_in(item).unreported]:
            changes.store(primary, slice_, map(_unmarked, marked))
            await primary.committed()


def _unmarked(remote: Item) -> Item:
    return Item(remote.head, replace(body_of(remote), detail=encode_detail(replace(edit_in(remote), unreported=False))))


def _descendants(catalog: Catalog, records: list[bytes]) -> Iterable[bytes]:
    numbers = catalog.living(records)[1]
    return catalog.lineage.reached(numbers[numbers != 0])


def _is_outdated(slice_: Slice, artifact: bytes, reported: set[bytes]) -> bool:
    """Not if it was made from its parents as they are now, which is after the change. One may be gone since."""
    catalog, item = slice_.catalog, slice_.stored(artifact)
    body = body_of(item)
    records, detail = parents_of(catalog, item, body)[0], artifact_detail(body.detail)
    has_changed = sum_of(catalog.living(records)[0]) != detail.read
    if has_changed and (versions := unpacked(records, detail.posted_over)):
        has_changed = is_edited_since(slice_, versions, reported)
    return has_changed or any(
        (head := catalog.readable(key)) is None or head.version != version for key, version in detail.artifacts
    )
