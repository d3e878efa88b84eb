"""Offers again, at growing intervals, what only workers with no lasting name have failed.

Such workers share one standing, so a broken one that always wins a job looks just like a bad input.
"""

from functools import partial

from efface.base.items import Item, Kind, record_detail
from efface.base.tasks import now_s, paced
from efface.engine.slice import Slice
from efface.shard.jobs import changes, states
from efface.shard.jobs.leases import JOBS_A_STEP, Jobs
from efface.shard.writes.updates import body_of


async def offer_due(jobs: Jobs) -> None:
    """Only while a worker asks for such jobs, since builds wait for one that is queued."""
    doubted = jobs.failures.doubted
    async for some in paced(list(doubted), JOBS_A_STEP):
        for job, place in some:
            (tenant, key), slice_, verdict = job, jobs.primary.replica.find(job[0]), doubted.get((job, place))
            recipe = slice_.catalog.set_aside.get(key) if slice_ else None
            if not (slice_ and (recipe or key in slice_.catalog.waiting)):
                doubted.pop((job, place), None)
            elif recipe and verdict and now_s() >= verdict.until_s and jobs.workers.is_served(tenant, recipe):
                await changes.change_all(
                    jobs.primary, tenant, [key], partial(_reopened, jobs, place), states.with_children
                )


def _reopened(jobs: Jobs, place: int, slice_: Slice, item: Item) -> Item | None:
    job = slice_.tenant, item.head.key
    if job[1] not in slice_.catalog.set_aside or not (verdict := jobs.failures.doubted.pop((job, place), None)):
        return None
    if item.head.kind is Kind.RECORD and place not in record_detail(body_of(item).detail).set_aside:
        return None
    jobs.failures.reopen(job, verdict)
    return states.taken_back(item, place)
