"""Refuses a run that does not fit what the cluster holds, or its disk. The judge would blame the cluster for that."""

import shutil

from efface.base.reserve import reserve_of
from efface.bench.counting import count_erasures
from efface.bench.people import WIDE_PERSON, Roster, subject_id
from efface.bench.plan import LEAVING_TENANT, Plan
from efface.bench.workload import CHUNKS_PER_RECORD, RECORDS_PER_BLOCK, WORD_BYTES, record_id, tenant_name
from efface.client import AsyncClient

REPLICAS = 3


class Misfit(Exception):
    """Nothing has been written or erased."""


def check_room(plan: Plan, nodes: int, folder: str) -> None:
    """For a cluster that has all its nodes in this folder. The estimate is 3 to 8% too low."""
    workload, (total, _, free) = plan.workload, shutil.disk_usage(folder)
    text = workload.words * WORD_BYTES // (CHUNKS_PER_RECORD if workload.least_text else 1)
    content, index = 4 * workload.dim + text, workload.dim + text // 2
    stored = workload.chunks + plan.chunk_writes_per_s * (plan.window_ends_s - plan.writes_at_s)
    needed = stored * min(nodes, REPLICAS) * (content + index) + workload.chunks * content * plan.snapshot
    if (needed := needed + reserve_of(total)) > free:
        raise Misfit(
            f"this run needs {needed / 1e9:.1f} GB in {folder}, which has {free / 1e9:.1f}; "
            "set TMPDIR to a larger disk, or use --scale or --no-snapshot"
        )


async def check(plan: Plan) -> None:
    async with plan.client() as client:
        for number in range(plan.round + 1):
            found = await count_erasures(plan.client_toml, reference=plan.reference_of(number))
            if number == plan.round and found:
                raise Misfit(f"round {number} has been run on this cluster; count --round up")
            if number < plan.round and not 0 <= found - plan.erasures <= plan.tenant_has_left:
                raise Misfit(
                    f"round {number} made {found} erasures, and these options take it to have made {plan.erasures}; "
                    "all rounds need the same --seed and --erasures, and one that was cut short needs --stage finish"
                )
        if not await _holds_wide_person(plan, client):
            raise Misfit(
                "the cluster does not hold this workload; run the load stage with the same options. "
                "No round can follow the finale, and those that follow --tenant-leaves need --tenant-has-left"
            )


async def _holds_wide_person(plan: Plan, client: AsyncClient) -> bool:
    """No round erases this person, and the workload's options decide the place and text of their records."""
    if plan.tenant_has_left:
        return await client.get_tenant(tenant_name(LEAVING_TENANT)) is None
    place = Roster(plan.workload, 0).last_wide_record
    index, row = divmod(place, RECORDS_PER_BLOCK)
    found = await client.get_record(tenant_name(0), record_id(place))
    expected = [subject_id(WIDE_PERSON)], plan.workload.block(0, index).text(row * CHUNKS_PER_RECORD)
    return found is not None and (found.subjects, found.chunks[0].text) == expected
