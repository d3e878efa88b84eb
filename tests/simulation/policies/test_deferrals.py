"""A deferral hides all of a person that no hold keeps, and only the people of held records are deferred."""

import pytest
from msgspec.structs import replace

from efface.api import schemas as s
from tests.simulation.lineage.test_kept_meta import keeping, meta_of
from tests.simulation.plain import summary
from tests.simulation.policies.test_holds import erase, hold, of, release
from tests.simulation.scripted import simulated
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
