"""Offers again, at growing intervals, what may have been set aside wrongly.

Workers with no lasting name share one standing, so a broken one that always wins a job looks just like a bad input.
Verdicts are only in a primary's memory, so it also doubts all that it finds set aside, after a new term or a move.
"""

from functools import partial

from efface.base.items import Item
from efface.base.tasks import now_s, paced
from efface.engine.slice import Slice
from efface.shard.jobs import changes, states
from efface.shard.jobs.lease import is_moving
from efface.shard.jobs.leases import JOBS_A_STEP, Jobs

READS_A_STEP = 16


async def offer_due(jobs: Jobs) -> None:
    """Only while a worker asks for such jobs, since builds wait for one that is queued."""
    await _review(jobs)
    async for some in paced(list(jobs.failures.verdicts), JOBS_A_STEP):
        for job in some:
            (tenant, key), slice_ = job, jobs.primary.replica.find(job[0])
            recipe = jobs.set_aside(slice_).get(key) if slice_ else None
            if not (slice_ and (recipe or key in jobs.waiting(slice_))):
                jobs.failures.forget_verdicts(job)
            elif recipe and _due(jobs, tenant, key) and jobs.workers.is_served(tenant, recipe):
                keys = [] if is_moving(slice_, key) else [key]
                await changes.change_all(jobs.primary, tenant, keys, partial(_reopened, jobs), states.with_children)


async def _review(jobs: Jobs) -> None:
    failures = jobs.failures
    found = ((slice_, key) for slice_ in jobs.slices() for key in list(jobs.set_aside(slice_)))
    async for some in paced(found, JOBS_A_STEP):
        new = [(slice_, key) for slice_, key in some if (slice_.tenant, key) not in failures.reviewed]
        async for few in paced(new, READS_A_STEP):
            for slice_, key in few:
                if not slice_.closed and key in jobs.set_aside(slice_):
                    failures.review((slice_.tenant, key), jobs.places_aside(slice_.stored(key)))


def _due(jobs: Jobs, tenant: bytes, key: bytes) -> list[int]:
    verdicts = jobs.failures.verdicts.get((tenant, key), {})
    return [place for place, verdict in verdicts.items() if now_s() >= verdict.until_s]


def _reopened(jobs: Jobs, slice_: Slice, item: Item) -> Item | None:
    """With one input at a time queued again."""
    job = slice_.tenant, item.head.key
    if job[1] not in jobs.set_aside(slice_) or not (due := _due(jobs, *job)):
        return None
    if due[0] not in jobs.places_aside(item):  # An edit may have moved the chunk, so the record is reviewed again.
        jobs.failures.forget_verdicts(job)
        return None
    jobs.failures.reopen(job, jobs.failures.verdicts[job].pop(due[0]))
    return jobs.taken_back(item, due[0])
