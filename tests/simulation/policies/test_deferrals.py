"""A deferral takes all of a person that no hold keeps."""

import pytest
from msgspec.structs import replace

from efface.api import schemas as s
from tests.simulation.lineage.test_kept_meta import keeping, meta_of
from tests.simulation.plain import summary
from tests.simulation.policies.test_holds import erase, hold, of, release
from tests.simulation.policies.test_requests import alias, erasure
from tests.simulation.scripted import simulated
from tests.simulation.world import PREVIOUS
from tests.simulation.writes.test_following import as_parent

BOB = "bob@example.net"


@pytest.mark.parametrize("is_deferred", [False, True])
@simulated(nodes=1)
async def test_no_rebuild_or_post_shows_his_address_whether_or_not_his_erasure_was_deferred(shop, is_deferred):
    meta = {"requester": BOB}
    await shop.store(of("shared", "ann", BOB), of("his", BOB, meta=meta), of("reply", "agent", meta=meta))
    await shop.store(keeping("digest", ["his", "reply"], meta), summary(f"profile/{BOB}", ["his", "reply"], "text"))
    if is_deferred:
        await hold(shop)
    assert await erase(shop, BOB) == [["LIT-1"] * is_deferred]
    assert (await meta_of(shop, "digest"), await shop.text(f"profile/{BOB}")) == ({}, None)
    posts = replace(summary("again", ["reply"], "text"), meta=meta), summary(f"new/{BOB}", ["reply"], "text")
    assert [each.status for each in (await shop.put(*posts)).results] == ["erased"] * 2


@simulated(nodes=1)
async def test_a_later_post_may_show_his_address_if_his_deferred_erasure_will_reach_it(shop):
    meta = {"requester": BOB}
    await shop.store(of("shared", "ann", BOB))
    await hold(shop)
    await erase(shop, BOB)
    await shop.store(replace(summary("day", ["shared"], "post"), meta=meta))
    await shop.store(replace(summary("week", [], "post", await as_parent(shop, "day")), meta=meta))
    await shop.store(s.Artifact("chat", "answer", text="post", subjects=[BOB], meta=meta))
    await release(shop)
    assert await shop.found("post") == []


async def chats(shop):
    await shop.store(of("shared", "ann", "bob-1"), of("other", "cy", texts=["plain"]))
    await shop.store(s.Artifact("chat", "answer", text="secret", subjects=["bob-1"]))
    await shop.store(replace(summary("rebuilt chat", ["other"], "secret"), subjects=["bob-1"]))
    chat = await as_parent(shop, "chat")
    await shop.store(s.Artifact("quote", "answer", [chat], text="secret"), summary("digest", ["other"], "secret", chat))
    await shop.store(summary("profile/bob-1", ["shared"], "secret"), summary("of the held one", ["shared"], "kept"))
    await shop.store(s.Artifact("anothers", "answer", text="kept", subjects=["cy"]))


@pytest.mark.parametrize("shards", [1, 3])
@simulated(shards=3)
async def test_his_artifacts_and_what_was_made_from_them_go_at_once_and_for_good(shop, shards):
    await shop.ask("put_tenant", s.TenantSettings(shards))
    await chats(shop)
    snapshot = await shop.snapshot()
    await hold(shop)
    assert await erase(shop, "bob-1") == [["LIT-1"]]
    for _ in "now", "after a restore":
        assert (await shop.found("secret"), await shop.found("kept")) == ([], ["anothers", "of the held one"])
        await shop.serve()
        assert (await shop.found("plain"), await shop.text("profile/bob-1")) == (["digest", "other"], None)
        await shop.restore(snapshot)


@simulated(nodes=1)
async def test_a_request_takes_them_too_and_its_repeat_spares_later_ones(shop):
    await chats(shop)
    await alias(shop, "bob-1", BOB)
    await hold(shop)
    request = replace(erasure(), subjects=[BOB])
    assert ((await shop.ask("create_request", request)).state, await shop.found("secret")) == ("held", [])
    await shop.store(s.Artifact("chat", "answer", text="later", subjects=["bob-1"]))
    assert ((await shop.ask("create_request", request)).state, await shop.found("later")) == ("held", ["chat"])
    await release(shop)
    assert await shop.found("later") == []


@simulated(speaks=PREVIOUS)
async def test_they_stay_until_the_upgrade_is_finished(shop):
    await chats(shop)
    await hold(shop)
    assert (await erase(shop, "bob-1"), await shop.text("chat")) == ([["LIT-1"]], "secret")
