"""What may have been set aside wrongly is offered again."""

import asyncio
from itertools import pairwise

import pytest

from efface.api import schemas as s
from efface.base.tasks import now_s
from efface.shard.jobs import failures
from tests.simulation.plain import record, summary
from tests.simulation.scripted import simulated

FIRST_S = 40


@pytest.fixture(autouse=True)
def _sooner(monkeypatch):
    monkeypatch.setattr(failures, "FIRST_RETRIAL_S", FIRST_S)


async def work(shop, seconds, fails="hard", recipe="embed", **options):
    """Returns when it failed."""
    failed, end_s = [], now_s() + seconds
    while now_s() < end_s:
        for job in await shop.lease(recipe, lease_s=1, **options):
            if any(given.text == fails for given in job.inputs):
                await shop.ask("fail_jobs", s.FailJobs([job.token]))
                failed.append(now_s())
            else:
                await shop.complete(job)
        await asyncio.sleep(0.5)
    return failed


async def set_aside(shop, **options):
    await shop.store(record("r", "hard", who="ann", embedded=False))
    await work(shop, 30, **options)
    assert await shop.is_set_aside("r")


async def backlog(shop):
    found = await shop.ask("list_jobs", s.JobsQuery(shop.name))
    return found.waiting, found.set_aside


@simulated(nodes=1)
async def test_a_sound_input_that_a_nameless_broken_worker_had_set_aside_gets_its_vector(shop):
    await set_aside(shop)
    await work(shop, 2 * FIRST_S, fails=None)
    assert await backlog(shop) == (0, 0)


@simulated(nodes=1)
async def test_a_build_that_a_nameless_broken_worker_had_set_aside_is_made(shop):
    await shop.store(record("r", "hard"))
    await shop.store(summary("a", ["r"]))
    await work(shop, 30, recipe="summary")
    assert await backlog(shop) == (0, 1)
    assert len(await work(shop, FIRST_S + 10, recipe="summary")) == 1
    await work(shop, 3 * FIRST_S, fails=None, recipe="summary")
    assert await backlog(shop) == (0, 0)


@simulated(nodes=1)
async def test_a_bad_input_is_offered_once_each_time_and_ever_more_rarely(shop):
    await set_aside(shop)
    first, second = (later - earlier for earlier, later in pairwise(await work(shop, 9 * FIRST_S)))
    assert 2 * FIRST_S <= first < 4 * FIRST_S <= second and await shop.is_set_aside("r")


@simulated(nodes=1)
async def test_the_verdict_of_a_named_worker_stands(shop):
    await set_aside(shop, worker="one")
    assert not await work(shop, 2 * FIRST_S, worker="one")


@pytest.mark.parametrize("worker", [None, "one"])
@simulated()
async def test_a_new_primary_offers_what_it_finds_set_aside_again(shop, worker):
    await set_aside(shop, worker=worker)
    await shop.fail_over(0)
    assert len(await work(shop, FIRST_S + 30, worker=worker)) == 1 and await shop.is_set_aside("r")
    await work(shop, 3 * FIRST_S, fails=None)
    assert await backlog(shop) == (0, 0)


@simulated(nodes=1, shards=2)
async def test_every_chunk_that_is_set_aside_is_offered_again_after_its_record_has_moved(shop):
    await shop.store(*(record(f"r{n}", "hard", "hard", embedded=False) for n in range(6)))
    await shop.serve(refuses="hard")
    await shop.spread(2)
    await work(shop, 4 * FIRST_S, fails=None)
    assert await backlog(shop) == (0, 0)


@simulated(nodes=1)
async def test_a_build_with_no_usable_parent_is_not_queued_over_and_over(shop, monkeypatch):
    await shop.store(record("r", "hard"), record("gone", "gone"))
    await shop.store(summary("a", ["r", "gone"], "posted"))
    version = (await shop.ask("get_artifact", id="a")).version
    await shop.store(summary("top", [], "posted", s.Parent(artifact="a", version=version)))
    await shop.erase("of gone")
    await work(shop, 30, recipe="summary", worker="one")
    assert await backlog(shop) == (0, 2)
    reopened, real = [], failures.Failures.reopen
    monkeypatch.setattr(failures.Failures, "reopen", lambda *given: reopened.append(given) or real(*given))
    assert not await work(shop, 5 * FIRST_S, recipe="summary", worker="one")
    assert len(reopened) <= 1 and await backlog(shop) == (0, 2)


@simulated(nodes=1)
async def test_an_erased_input_is_not_offered_again(shop):
    await set_aside(shop)
    await shop.erase("ann")
    assert not await work(shop, 2 * FIRST_S) and await backlog(shop) == (0, 0)


@simulated(nodes=1)
async def test_a_chunk_is_offered_again_though_an_edit_has_changed_its_place(shop):
    await set_aside(shop)
    await shop.store(record("r", "a new first line", "hard", who="ann", embedded=False))
    await work(shop, 3 * FIRST_S, fails=None)
    assert await backlog(shop) == (0, 0)
