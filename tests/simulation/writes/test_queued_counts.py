"""A call that says how much it has queued counts what its earlier tries have queued too."""

import asyncio
import contextlib
from unittest.mock import patch

import pytest

from efface.api import schemas as s
from efface.client.session import WRITE_PATIENCE_S
from efface.shard.jobs import nightly
from efface.shard.jobs.tallies import PLACES
from tests.set_up import need
from tests.simulation.plain import record, summary
from tests.simulation.scenarios import is_a
from tests.simulation.scripted import simulated


async def waiting(shop):
    return (await shop.ask("list_jobs", s.JobsQuery())).waiting


@pytest.mark.parametrize("first_try", ["is cut short", "loses its reply"])
@simulated(shards=2)
async def test_condense_counts_the_summaries_and_rebuilds_of_all_its_tries(shop, first_try):
    await shop.spread(2)
    edited = [shop.named_in(shard) for shard in range(2)]
    await shop.store(*(record(f"r{number}", "text") for number in range(900)))
    await shop.store(*(summary(f"of {name}", [name], "text") for name in edited))
    await shop.store(*(record(name, "edited") for name in edited))
    request = s.Condense("mine")
    if first_try == "is cut short":
        shop.world.wires.taps.append(lambda _, __, call: 1.0 if is_a(call, "WriteArtifacts") else None)
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(2.5):
            await shop.once("condense", request)
    need(await waiting(shop) > 1, "the first try to queue something")
    assert (await shop.ask("condense", request)).queued == await waiting(shop) == 8
    assert (await shop.ask("condense", s.Condense("another"))).queued == 0


@simulated(nodes=1)
async def test_a_retry_of_jobs_that_is_sent_again_gives_the_same_count(shop):
    await shop.store(record("good", "good", embedded=False), record("bad", "bad", embedded=False))
    await shop.serve(refuses="bad")
    counts = [(await shop.ask("retry_jobs", s.RetryJobs(request_id=name))).queued for name in ("one", "one", "two")]
    assert counts == [1, 1, 0]


async def slow_to_condense(shop):
    """Its ten summaries take longer than any one call may, and those of a tenant's only shard do too."""
    await shop.store(*(record(f"r{number}", "text") for number in range(2000)))
    shop.world.wires.taps.append(lambda _, __, call: 1.5 if is_a(call, "WriteArtifacts") else None)


@simulated(nodes=1)
async def test_condense_outlasts_the_time_limit_of_a_call_to_a_shard(shop):
    await slow_to_condense(shop)
    assert await shop.once("condense", s.Condense()) == s.Condensed(10, None)


@pytest.mark.parametrize("shards", [1, 2])
@simulated(shards=2)
async def test_a_paged_condense_answers_soon_and_goes_on_from_its_cursor(shop, shards):
    if shards > 1:
        await shop.spread(shards)
    await slow_to_condense(shop)
    pages = []
    while not pages or pages[-1].next:
        async with asyncio.timeout(WRITE_PATIENCE_S):
            pages.append(await shop.once("condense", s.Condense("mine", True, pages[-1].next if pages else None)))
    assert len(pages) > 2
    assert 10 <= pages[-1].queued == await waiting(shop) < 10 + shards


@simulated()
async def test_condense_counts_what_it_queued_before_a_failover(shop):
    await shop.store(record("r", "text"))
    first = await shop.ask("condense", s.Condense("mine"))
    await shop.fail_over(0)
    assert await shop.ask("condense", s.Condense("mine")) == first == s.Condensed(1, None)


@pytest.mark.parametrize("after_s", [1.0, 1.51, 3.2, 4.6])
@simulated()
async def test_a_failover_in_the_middle_of_condense_counts_each_summary_once(shop, after_s):
    await slow_to_condense(shop)
    asking = asyncio.ensure_future(shop.ask("condense", s.Condense("mine")))
    await asyncio.sleep(after_s)
    await shop.fail_over(0)
    assert (await asking).queued == await waiting(shop) == 10


@simulated()
async def test_a_retry_of_jobs_counts_what_it_queued_before_a_failover(shop):
    await shop.store(record("good", "good", embedded=False), record("bad", "bad", embedded=False))
    await shop.serve(refuses="bad")
    first = await shop.ask("retry_jobs", s.RetryJobs(request_id="mine"))
    await shop.fail_over(0)
    assert await shop.ask("retry_jobs", s.RetryJobs(request_id="mine")) == first == s.Queued(1)


@simulated(nodes=1)
async def test_a_new_request_takes_the_place_of_the_oldest_tally(shop):
    names = [f"r{number}" for number in range(PLACES + 1)]
    for name in names:
        await shop.store(record(name, "text"))
        assert (await shop.ask("condense", s.Condense(name))).queued == 1
    assert [(await shop.ask("condense", s.Condense(name))).queued for name in names] == [0] + [1] * PLACES


@simulated()
async def test_condense_posts_many_summaries_in_a_call_and_each_record_once(shop):
    await shop.store(*(record(f"r{n}", "text") for n in range(31)))
    with patch.object(nightly, "RECORDS_A_SUMMARY", 1), patch.object(nightly, "_post", wraps=nightly._post) as posts:
        assert await shop.once("condense", s.Condense()) == s.Condensed(31, None)
        assert await shop.once("condense", s.Condense()) == s.Condensed(0, None)
    assert [len(call.args[3]) for call in posts.call_args_list] == [1, 2, 4, 8, 16]
