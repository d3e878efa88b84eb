"""Whom a request matches where ids, lineage or earlier erasures make that hard, and after markers are forgotten."""

import asyncio

import pytest

from efface.api import schemas as s
from tests.simulation.bundling import Backup
from tests.simulation.folders import but, restore_folders
from tests.simulation.lineage.test_artifact_subjects import KEEP_S, answer, anywhere, asker, copies_of_hidden
from tests.simulation.plain import record, summary
from tests.simulation.policies.test_requests import ADA, alias, completed, data, dry_run, erasure, matches, refusal
from tests.simulation.restores.test_after_give_ups import lose_and_give_up
from tests.simulation.scripted import losing_writes, reach, simulated, within

DOTLESS, DOTTED, CAPITALS = "y\u0131ld\u0131z@x.org", "yildiz@x.org", "YILDIZ@x.org"


@pytest.mark.parametrize("by_alias", [False, True])
@simulated(nodes=1)
async def test_capitals_that_may_be_another_mailbox_erase_nobody(shop, by_alias):
    for tenant, address in (shop, DOTLESS), (other := shop.other("other"), DOTTED):
        await tenant.store(record("own", "text", who="u1" if by_alias else address))
        await alias(tenant, "u1", *[address] * by_alias)
    for asking in dry_run(shop, CAPITALS), shop.ask("create_request", erasure(CAPITALS)):
        assert await refusal(asking) == (400, "bad_address")
    assert [tenant for tenant, _ in await matches(shop, DOTTED)] == ["other"]
    assert [tenant for tenant, _ in await matches(shop, CAPITALS, DOTLESS)] == ["other", "tenant"]
    await shop.ask("create_request", erasure(DOTLESS))
    assert (await shop.found("text"), await other.found("text")) == ([], ["own"])
    assert [tenant for tenant, _ in await matches(shop, CAPITALS)] == ["other"]


@simulated(nodes=1)
async def test_she_is_matched_by_an_artifact_that_was_rebuilt_under_her_name(shop):
    await shop.store(s.Record("both", [ADA, "cy"]), record("his", "text"))
    await shop.store(summary(name := f"profile/{ADA}", ["both", "his"], "before"))
    shop.start_worker()
    await shop.certificate(await shop.erase("cy"))
    await reach("a rebuild", lambda: shop.has_text(name, "text"))
    await shop.ask("create_request", erasure(id="LOOK", type="access"))
    assert await data(shop, "LOOK") == [("tenant", name, True)]
    assert (await shop.ask("create_request", erasure())).found
    assert (await shop.text(name), await matches(shop), await data(shop, "LOOK")) == (None, [], [])
    await completed(shop)


@simulated(nodes=1)
async def test_it_is_not_complete_before_her_earlier_erasure_in_another_tenant(shop):
    await (outside := shop.other("outside")).store(record("hers", "text", who=ADA))
    await shop.ask("put_custodian", {"tenants": ["outside"]}, id="table")
    earlier = await outside.erase(ADA)
    assert (await shop.status_after(10, earlier)).state == "verifying"
    assert (await shop.ask("create_request", erasure(id="ALONE"))).state == "unmatched"
    await shop.store(record("hers", "text", who=ADA))
    assert (await shop.ask("create_request", erasure(id="LOOK", type="access"))).tenants == 1
    [own] = set((await shop.ask("create_request", erasure())).erasures) - {earlier}
    await shop.certificate(own)
    assert (await shop.ask("get_request", id="DSR-1")).state == "verifying"


@pytest.mark.parametrize("later", [[], ["new@example.org"]])
@anywhere
@simulated(shards=2, deleted_keep_s=KEEP_S)
async def test_old_folders_bring_back_no_alias_whose_clearing_was_forgotten(shop, is_remote, later):
    await alias(shop, ada := await asker(shop, is_remote), ADA, revision=7)
    backup = Backup(shop.world)
    await alias(shop, ada, revision=8)
    assert await within(200, lambda: not copies_of_hidden(shop, ada), 2)
    await asyncio.gather(*(alias(shop, ada, each) for each in later))
    await restore_folders(shop, backup)
    await shop.settle()
    assert (await matches(shop), len(await matches(shop, "new@example.org"))) == ([], len(later))


@losing_writes()
@pytest.mark.parametrize("later", [None, [], ["new@example.org"]])
@simulated(nodes=7)
async def test_folders_from_both_sides_of_a_give_up_keep_her_last_aliases(shop, later):
    await shop.store(record("hers", "text", who="u1"))
    await shop.snapshot()
    await alias(shop, "u1", ADA, revision=2)
    await shop.store(answer("lost", "text", "u1"))
    before, lost = Backup(shop.world), shop.shards[0].members
    await lose_and_give_up(shop)
    if later is not None:
        await alias(shop, "u1", *later, revision=2)
    await shop.store(answer("later", "text", "u1"))
    await restore_folders(shop, before, but(Backup(shop.world), *lost))
    await shop.settle()
    matched = [address for address in (ADA, "new@example.org") if await matches(shop, address) == [("tenant", "u1")]]
    assert (matched, await alias(shop, "u1")) == ([ADA] if later is None else later, "stale")
    assert await shop.found("text") == ["hers", "later", "lost"]
    await shop.erase("u1")
    assert await shop.found("text") == []
