"""After a burst the workers go before the purge, and no worker holds an erasure up for long."""

import asyncio

import pytest

from efface.api import schemas as s
from efface.base.tasks import now_s
from efface.engine.slice import Slice, Stubs
from efface.erasure.rebuilds_first import LONGEST_S, STALL_S
from tests.simulation.jobs.test_rebuild_costs import spy
from tests.simulation.plain import record, summary
from tests.simulation.scripted import simulated, within

SUMMARIES = 100
PURGE_S = 3.0  # ample for a purge and its receipts


async def erase_from_summaries(shop, people):
    """Returns an erasure, and when it was acknowledged. The first person is in all summaries."""
    await shop.store(*(record(f"r{n}", f"text of r{n}") for n in range(10)), record("kept", "kept"))
    await shop.store(*(summary(f"s{n}", ["r0", "kept"], "made of r0") for n in range(SUMMARIES)))
    erased = await shop.ask("erase", s.Erase([s.Target(f"of r{n}") for n in range(people)]))
    return erased.erasures[0].id, now_s()


async def work(shop, jobs, pause_s):
    while jobs:
        for job in (await shop.ask("lease_jobs", s.Lease(["summary"], 1, 30))).jobs:
            await shop.complete(job)
            jobs -= 1
        await asyncio.sleep(pause_s)


async def check_certificate(shop, erasure):
    removed = (await shop.certificate(erasure))["removed"]
    assert (removed["summaries_rebuilt"], removed["records"]) == (3 * SUMMARIES, 3)
    assert not any(machine.disk.holds(b"made of r0") for machine in shop.world.machines.values())


@simulated(builtin_workers=True, encrypt=False)
async def test_summaries_that_are_rebuilt_in_time_get_no_stubs(shop):
    with spy(Slice, "admit") as admit:
        erasure, _ = await erase_from_summaries(shop, 10)
        await check_certificate(shop, erasure)
    batches = [call.args[1] for call in admit.call_args_list if not isinstance(call.args[1], Stubs)]
    assert not [item for batch in batches for item in batch if item.head.purged]
    assert await shop.text("s7") == "kept"


@pytest.mark.parametrize(
    ("people", "jobs", "pause_s", "limit_s"),
    [
        pytest.param(1, 0, 0, PURGE_S, id="a lone erasure"),
        pytest.param(10, 0, 0, STALL_S + PURGE_S, id="no worker"),
        pytest.param(10, 30, 0.05, 3 + STALL_S + PURGE_S, id="a worker that dies"),
        pytest.param(10, SUMMARIES, 3.0, STALL_S + PURGE_S, id="one that is too slow"),
        pytest.param(10, SUMMARIES, 0.9, LONGEST_S + PURGE_S, id="one that is just quick enough"),
    ],
)
@simulated(encrypt=False)
async def test_no_worker_holds_an_erasure_up_for_long(shop, people, jobs, pause_s, limit_s):
    erasure, blocked_s = await erase_from_summaries(shop, people)
    working = shop.world.spawn(work(shop, jobs, pause_s))
    assert (await shop.status_after(blocked_s + limit_s - now_s(), erasure)).state == "complete"
    await check_certificate(shop, erasure)
    working.cancel()


@simulated(encrypt=False)
async def test_a_primary_that_dies_while_the_replicas_wait_costs_only_time(shop):
    erasure, _ = await erase_from_summaries(shop, 10)
    await asyncio.sleep(2)
    await shop.fail_over(0)
    shop.start_worker()
    assert (await shop.status_after(60, erasure)).state == "complete"
    assert not any(machine.disk.holds(b"made of r0") for machine in shop.world.machines.values())
    assert await within(60, lambda: shop.has_text("s7", "kept"))
