"""Runs the stages of one part of a benchmark against a cluster, and gathers what they saw."""

import contextlib
import dataclasses
import time
from collections.abc import Callable, Collection
from typing import Any

from efface.bench import erasing, finale, loading, running
from efface.bench.crew import Crew
from efface.bench.plan import LEAVING_TENANT, Plan
from efface.bench.profiles import profile_of
from efface.bench.results import Result
from efface.bench.victims import Victims

STAGES = ("load", "run", "finale")
OPTIONAL_STAGES = ("tenants", "finish")


async def perform(
    plan: Plan,
    victims: Victims,
    stages: Collection[str],
    when_to_start: Callable[[], float | None],
    say: Callable[[str], None],
    sicken: running.Sicken = contextlib.nullcontext,
) -> Result:
    result, began = Result(2, _settings(plan), plan.part), time.monotonic()

    def reached(stage: str, doing: str) -> bool:
        if stage in stages:
            say(f"{time.monotonic() - began:4.0f} s  {doing}")
        return stage in stages

    others = running.OTHER_PROCESSES + bool(plan.backlog)
    async with Crew(max(plan.processes, running.search_processes(plan) + others)) as crew:
        if plan.part == 0 and reached("tenants", f"creating {plan.workload.tenants:,} tenants"):
            result.tenants_s = await loading.create_tenants(plan, crew)
        if reached("load", f"loading {plan.workload.chunks:,} chunks and their summaries"):
            await loading.stop_scheduled_snapshots(plan)
            result.load = await loading.load(plan, crew)
            if plan.part == 0 and plan.snapshot and reached("load", "taking a snapshot"):
                result.load.snapshot_s = await loading.take_snapshot(plan)
        if reached("run", f"{plan.rate:,.0f} searches a second: {plan.calm_s} s of calm, the burst, an audit"):
            result.run = await running.run(plan, victims, crew, when_to_start, sicken)
            if result.run.stopped:
                return result
        if plan.part == 0 and reached("finish", f"erasing the rest of the people of round {plan.round}"):
            await erasing.finish(plan, victims)
        if reached("finale", "the cached rate, the person in many summaries, all targets in one call"):
            result.finale = await finale.finale(plan, victims, crew)
    return result


def _settings(plan: Plan) -> dict[str, Any]:
    settings, workload = dataclasses.asdict(plan), plan.workload
    for name in ("client_toml", "part", "progress"):
        del settings[name]
    # Which sizes of tenant have anything left for recall to be judged on.
    large = set(range(workload.large_tenants)) - ({LEAVING_TENANT} if plan.tenant_leaves else set())
    sizes = ["large"] * bool(large) + ["small"] * (workload.tenants > workload.large_tenants)
    settings |= {"records_per_call": workload.records_per_call, "judged": list(profile_of(plan).judged)}
    return {"profile": workload.profile, **settings.pop("workload"), **settings, "tenant_sizes": sizes}
