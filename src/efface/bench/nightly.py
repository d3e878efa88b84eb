"""With `--nightly-above`: the largest tenants' summaries are made by the cluster's nightly job, and not posted.

That job keeps each summary on the shard of its records. The workload cannot know which records it groups, so the run
looks some summaries up before the burst, and audits those afterwards.
"""

import asyncio
from itertools import islice

import numpy as np

from efface.bench.crew import each
from efface.bench.erasing import Aim
from efface.bench.plan import Plan
from efface.bench.workload import Ints, record_id, tenant_name

CALLS_AT_ONCE = 16
SUMMARIES_LOOKED_UP = 200  # By each part.

Found = tuple[int, str, Ints]  # The tenant, the summary's id and its records.


async def condense(plan: Plan) -> None:
    tenants = filter(plan.owns, range(plan.workload.nightly_tenants))
    async with plan.patient_client() as client:
        await asyncio.gather(*(client.condense(tenant_name(tenant)) for tenant in tenants))


async def look_up(plan: Plan, aims: list[Aim]) -> list[Found]:
    """Summaries that this part's erasures will reach."""
    found: list[Found] = []

    async def ask(aim: Aim) -> None:
        tenant = tenant_name(aim.tenant)
        for name in (await client.lineage(tenant, record=record_id(aim.record))).artifacts:
            if summary := await client.get_artifact(tenant, name):
                numbers = [int(parent.record[1:], 16) for parent in summary.parents if parent.record]
                found.append((aim.tenant, name, np.array(numbers)))

    theirs = (aim for aim in aims if plan.tenant_has_left <= aim.tenant < plan.workload.nightly_tenants)
    async with plan.client() as client:
        await each(islice(theirs, SUMMARIES_LOOKED_UP), ask, CALLS_AT_ONCE)
    return found
