"""A record that is written again after its deletion is in one nightly summary, even if lineage keeps its number."""

import asyncio

import pytest

from efface.api import schemas as s
from efface.shard.jobs.calls import FindSummarised
from tests.simulation.faults import Faults
from tests.simulation.plain import record
from tests.simulation.scripted import simulated
from tests.simulation.writes.test_following import deletion, note


async def summarised(shop) -> list[str]:
    """The texts that the summaries hold once the tenant has been condensed."""
    await shop.ask("condense")
    await asyncio.sleep(3)
    await shop.serve()
    hits = (await shop.ask("search", s.Search(text="first second third other", kinds=["summary"]))).hits
    return sorted(text for hit in hits for text in hit.text.split(" + "))


async def with_a_cited_record(shop) -> None:
    await shop.store(record("r", "first"), record("o", "other"))
    await shop.store(note("n", "quote", "r"))


@pytest.mark.parametrize(
    ("night_before", "night_between"), [(True, True), (True, False), (False, True), (False, False)]
)
def test_a_cited_record_that_is_written_again_is_summarised_once(night_before, night_between):
    @simulated(nodes=1)
    async def run(shop):
        await with_a_cited_record(shop)
        assert not night_before or await summarised(shop) == ["first", "other"]
        await shop.store(deletion("r"))
        assert not night_between or await summarised(shop) == ["other"]
        await shop.store(record("r", "second"))
        assert await summarised(shop) == ["other", "second"]
        assert (await shop.ask("condense")).queued == 0

    run()


@pytest.mark.parametrize("then", ["update", "redaction", "restart", "spread"])
def test_a_record_is_still_owed_its_summary_after(then):
    @simulated(shards=6 if then == "spread" else 1)
    async def run(shop):
        await with_a_cited_record(shop)
        await shop.store(deletion("r"))
        await summarised(shop)
        await shop.store(record("r", "second"))
        await shop.store(record("r", "third", revision=1, redact=then == "redaction"))
        if then == "restart":
            await Faults(shop.clients).lose_all_power(None)
        elif then == "spread":
            await shop.spread(6)
        assert await summarised(shop) == ["other", "third"]

    run()


@simulated(nodes=1)
async def test_a_record_that_comes_back_during_a_build_without_it_is_summarised(shop):
    await with_a_cited_record(shop)
    await summarised(shop)
    await shop.store(deletion("r"))
    await shop.ask("condense")
    [job] = await shop.lease()
    await shop.store(record("r", "second"))
    await shop.ask("condense")
    await shop.complete(job)
    assert await summarised(shop) == ["other", "second"]


@simulated(nodes=1)
async def test_later_nights_ask_no_more_about_a_revived_record(shop):
    await with_a_cited_record(shop)
    await shop.store(deletion("r"))
    await summarised(shop)
    await shop.store(record("r", "second"))
    await summarised(shop)
    asked = []
    shop.world.wires.taps.append(lambda _, __, call: asked.append(call) if isinstance(call, FindSummarised) else None)
    for _ in range(3):
        assert await summarised(shop) == ["other", "second"]
    assert len(asked) == 1


@simulated(nodes=1, shards=2)
async def test_a_moved_record_that_is_deleted_and_written_again_is_in_one_nightly_summary(shop):
    def tickets(revision):
        return [record(f"r{number}", f"first {number}", revision=revision) for number in range(20)]

    await shop.store(*tickets(1))
    before = await summarised(shop)
    assert before
    await shop.spread(2)
    await shop.store(*(deletion(each.id, revision=2) for each in tickets(2)))
    await shop.store(*tickets(3))
    await summarised(shop)
    assert await summarised(shop) == before
