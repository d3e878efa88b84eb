"""An id is the caller's choice, and may name a person."""

import asyncio
from unittest.mock import patch

import pytest

from efface.api import schemas as s
from efface.erasure.custody import ReplicaCustodian
from tests.set_up import need
from tests.simulation.plain import record, summary
from tests.simulation.scripted import simulated

ADA = "ada@example.com"
NAMED = f"notes on {ADA}"


async def post_notes(shop):
    await shop.store(record("hers", "secret", who=ADA), record("his", "kept"), record("bens", "other", who="ben"))
    await shop.store(summary(NAMED, ["hers", "his", "bens"], "secret and kept"))
    await shop.store(summary("notes on cy@example.com", ["hers", "his"], "secret and kept"))
    version = (await shop.ask("get_artifact", id=NAMED)).version
    await shop.store(summary("roll-up", ["his"], "secret and kept", s.Parent(artifact=NAMED, version=version)))


@pytest.mark.parametrize("was_waiting", [False, True])
@simulated()
async def test_no_search_shows_an_erased_address_in_the_id_of_a_rebuilt_artifact(shop, was_waiting):
    await post_notes(shop)
    if was_waiting:
        await shop.certificate(await shop.erase("ben"))
    await shop.certificate(await shop.erase(ADA))
    await shop.serve()
    assert await shop.found("kept") == ["his", "notes on cy@example.com", "roll-up"]
    assert await shop.text("roll-up") == "kept"


@simulated(nodes=1)
async def test_a_build_that_comes_before_the_purge_keeps_no_erased_address_either(shop):
    await post_notes(shop)
    with patch.object(ReplicaCustodian, "purge", lambda *_: asyncio.sleep(3600)):
        erasure = await shop.erase(ADA)
        await shop.serve()
        need((await shop.ask("get_erasure", id=erasure)).state != "complete", "the purge to wait")
    assert await shop.found("kept") == ["his", "notes on cy@example.com", "roll-up"]


@simulated(nodes=1)
async def test_an_artifact_that_goes_for_its_id_does_not_count_as_rebuilt(shop):
    await post_notes(shop)
    removed = (await shop.certificate(await shop.erase(ADA)))["removed"]
    assert (removed["summaries_removed"], removed["summaries_rebuilt"]) == (3, 2)


@pytest.mark.parametrize("since", ["no purge", "a purge", "a failover", "a deletion"])
@simulated()
async def test_an_id_that_went_for_its_address_cannot_be_posted_again(shop, since):
    await post_notes(shop)
    purge = (lambda *_: asyncio.sleep(3600)) if since == "no purge" else ReplicaCustodian.purge
    with patch.object(ReplicaCustodian, "purge", purge):
        erasure = await shop.erase(ADA)
        if since != "no purge":
            await shop.certificate(erasure)
        if since == "a failover":
            await shop.fail_over(0)
        if since == "a deletion":
            await shop.store(s.Artifact(NAMED, deleted=True))
        posts = summary(NAMED, ["his"], "kept"), summary(NAMED, ["his"])
        assert [(await shop.put(post)).results[0].status for post in posts] == ["erased", "erased"]
        await shop.store(summary("notes", ["his"], "kept"), summary("notes on cy@example.com", ["his"], "kept"))
        await shop.serve()
        assert await shop.found("kept") == ["his", "notes", "notes on cy@example.com", "roll-up"]


@simulated(nodes=1)
async def test_an_artifact_that_the_erasure_has_left_can_still_be_replaced(shop):
    await shop.store(record("hers", "secret", who=ADA), record("his", "kept"))
    await shop.store(summary(NAMED, ["his"], "old"))
    await shop.certificate(await shop.erase(ADA))
    await shop.store(summary(NAMED, ["his"], "new"))


@simulated(nodes=1)
async def test_a_new_id_may_not_hold_an_erased_address_but_may_hold_a_longer_one_of_somebody_else(shop):
    await shop.store(record("hers", "secret", who=ADA), record("marys", "kept", who=f"mary.{ADA}"))
    await shop.erase(ADA)
    for name in NAMED, f"notes-{ADA.upper()}", f"mary.{ADA}".replace("mary", "nobody"):
        assert (await shop.put(summary(name, ["marys"], "kept"))).results[0].status == "erased"
    await shop.store(summary(f"notes on Mary.{ADA}", ["marys"], "kept"))
    assert await shop.found("kept") == ["marys", f"notes on Mary.{ADA}"]
    assert (await shop.put(summary(f"mary.{ADA}/{ADA}", ["marys"], "kept"))).results[0].status == "erased"
