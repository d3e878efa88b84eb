"""An id is the caller's choice, and may name a person."""

import asyncio
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from efface.api import schemas as s
from efface.erasure.custody import ReplicaCustodian
from tests.set_up import need
from tests.simulation.folders import remains_on_disks
from tests.simulation.plain import record, summary
from tests.simulation.scripted import simulated
from tests.simulation.words import make_word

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


@pytest.mark.parametrize(
    ("who", "names", "is_hers"),
    [
        ("ada@example.com", {"kind": "about ada@example.com"}, True),
        ("ada@example.com", {"recipe": "for ada@example.com"}, True),
        ("u17", {"kind": "profile-u17"}, True),
        ("cus_9f8", {"id": "weekly-CUS_9F8-digest"}, True),
        ("ada", {"id": "profile/ada"}, True),
        ("ada", {"id": "ada"}, True),
        ("summary", {"id": "summary of may"}, False),
        ("360012345678", {"id": "profile/360012345678"}, True),
        ("4417", {"id": "profile-4417"}, True),
        ("4417", {"id": "4417"}, True),
        ("201744", {"kind": "user:201744"}, True),
        ("12-345-678", {"id": "notes on 12-345-678"}, True),
        ("4417", {"id": "profile/44170"}, False),
        ("1024", {"recipe": "summary-1024"}, False),
        ("17", {"id": "week/17"}, False),
        ("365", {"id": "day/365"}, False),
        ("2026", {"id": "month/2026-05"}, False),
        ("u1", {"id": "profile-u17"}, False),
    ],
)
@simulated(nodes=1)
async def test_no_name_that_outlives_a_rebuild_stands_for_her(shop, who, names, is_hers):
    await shop.store(record("hers", "secret", who=who), record("his", "kept"))
    await shop.store(post := replace(summary("digest", ["hers", "his"], "secret"), **names))
    assert (await shop.ask("preview", s.Preview([s.Target(subject=who)]))).lost_artifacts == [post.id] * is_hers
    await shop.certificate(await shop.erase(who))
    assert bool((await shop.ask("list_jobs", s.JobsQuery())).waiting) != is_hers


@simulated()
async def test_her_erasure_finds_an_id_whose_lineage_an_earlier_erasure_has_cut(shop):
    who = f"{make_word('t', 1)}@example.com"
    await shop.store(record("hers", "secret", who=who), record("his", "kept"), record("third", "other"))
    [day] = (await shop.put(summary("day", ["hers", "his", "third"], "text"))).results
    await shop.store(replace(summary(who, [], "text", s.Parent(artifact="day", version=day.version)), recipe="slow"))
    await shop.certificate(await shop.erase("of third"))
    await shop.work(5)
    assert await shop.text("day") == "secret + kept"
    await shop.certificate(await shop.erase(who))
    assert not remains_on_disks(shop, make_word("t", 1))
