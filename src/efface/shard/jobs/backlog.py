"""The operator's calls about jobs, at a shard's primary: what is set aside, and queueing work again."""

import heapq
from collections.abc import Iterable, Sequence
from itertools import chain

from efface.base.items import EMBED, Item, Kind
from efface.base.job_states import State, job_of
from efface.base.tasks import attempt, paced
from efface.engine.slice import Slice
from efface.shard.jobs import calls, changes, refresh, states, tallies
from efface.shard.jobs.leases import Jobs
from efface.shard.replication.primary import Primary


def slices_of(primary: Primary, tenant: bytes) -> list[Slice]:
    return list(filter(None, [primary.replica.find(tenant)])) if tenant else primary.replica.slices()


def _set_aside_in(slice_: Slice, set_aside: Iterable[bytes]) -> list[bytes]:
    return sorted(keys - slice_.guests()) if (keys := set(set_aside)) else []


async def list_backlog(both: Sequence[Jobs], call: calls.ListBacklog) -> calls.Backlog:
    """Of the present models and the next ones. An item that both have set aside is listed once."""
    await (primary := both[0].primary).writable()
    slices = slices_of(primary, call.tenant)
    aside = ((one, chain.from_iterable(jobs.set_aside(one) for jobs in both)) for one in slices)
    found = [(slice_.tenant, key) for slice_, keys in aside for key in _set_aside_in(slice_, keys)]
    backlog = calls.Backlog(sum(len(jobs.waiting(slice_)) for slice_ in slices for jobs in both), len(found), [])
    async for some in paced(heapq.nsmallest(call.limit, (job for job in found if b"".join(job) > call.after)), 16):
        for tenant, key in some:
            view, slice_ = primary.view(tenant), primary.slice(tenant)
            if jobs := next((each for each in both if key in each.set_aside(slice_)), None):
                record = None if key in view.catalog.artifact_keys else view.get(key)
                recipe, places = jobs.set_aside(slice_)[key], jobs.places_aside(record) if record else None
                backlog.set_aside.append(calls.SetAside(tenant, key, view.get_id(key), recipe, places))
    return backlog


async def retry_jobs(next_jobs: Jobs, call: calls.RetryJobs) -> int:
    def retried_for_next(slice_: Slice, item: Item) -> Item | None:
        return queued if (queued := next_jobs.taken_back(item)) != item else None

    await (primary := next_jobs.primary).writable()
    wanted = None if call.keys is None else set(primary.replica.context.door.current_keys(call.tenant, call.keys))
    for slice_ in slices_of(primary, call.tenant):
        catalog = slice_.catalog
        aside = _set_aside_in(slice_, catalog.set_aside)
        embedding = (key for key, job in catalog.waiting.by_key.items() if job == EMBED and key in catalog.recipes)
        keys = [key for key in (*aside, *embedding) if wanted is None or key in wanted]
        await changes.change_all(primary, slice_.tenant, keys, _retried, states.with_children, call.request)
        if keys and slice_.catalog.unreported:  # so that the operator sees the rebuilds wait, too
            await attempt(refresh.report(primary, slice_.tenant))
        keys = [key for key in _set_aside_in(slice_, next_jobs.set_aside(slice_)) if wanted is None or key in wanted]
        await changes.change_all(primary, slice_.tenant, keys, retried_for_next, request=call.request)
    count = sum(tallies.total(slice_, call.request) for slice_ in slices_of(primary, call.tenant))
    await primary.committed()  # what an earlier try has queued, too
    return count


def _retried(slice_: Slice, item: Item) -> Item | None:
    is_artifact = item.head.kind is Kind.ARTIFACT
    has_failed = item.head.key in slice_.catalog.set_aside or (
        is_artifact and job_of(item).state is State.EMBED_THEN_ASIDE
    )
    return states.taken_back(item) if has_failed else None


async def follow_new_model(primary: Primary, call: calls.FollowNewModel) -> tuple[int, int]:
    """A build that is set aside with no content has no chunk by which engine/renewal.py could take it back."""
    await primary.writable()
    if (slice_ := primary.replica.find(call.tenant)) is None:
        return 0, 0
    catalog = slice_.catalog
    if not primary.state.tenants[call.tenant].next_model:
        unbuilt = [key for key in _set_aside_in(slice_, catalog.set_aside) if not catalog.readable(key)]
        await changes.change_all(primary, call.tenant, unbuilt, _retried)
    return catalog.records - sum(catalog.readable(key) is not None for key in slice_.guests()), catalog.artifacts
