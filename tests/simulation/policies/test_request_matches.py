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


NUMBER = "+44 20 7946 0958"


async def near_of(shop, subject):
    """As a preview lists them, and as a plain erasure asks for them."""
    targets = s.Preview([s.Target(subject=subject)])
    [reach], [near] = (await shop.ask("preview", targets)).results, (await shop.ask("near", targets)).near
    assert reach.near == near
    return near


@pytest.mark.parametrize(
    "layout",
    [NUMBER.replace(" ", "\u00a0"), f"\u202a{NUMBER}\u202c", "+44 20\u20117946\u20110958", "(+44) 20 7946 0958"],
)
@simulated(nodes=1)
async def test_an_international_number_goes_by_its_digits_in_any_layout(shop, layout):
    await alias(shop, "u1", layout)
    await alias(shop.other("other"), "u2", NUMBER)
    for asked in layout, "+442079460958":
        assert await matches(shop, asked) == [("other", "u2"), ("tenant", "u1")]


@pytest.mark.parametrize(
    ("asked", "stored"),
    [
        (ADA, "ada+shop@example.org"),
        ("ada+shop@example.org", ADA),
        (ADA, f"mailto:{ADA}"),
        ("ada@m\u00fcnchen.de", "ada@xn--mnchen-3ya.de"),
        (NUMBER, "+44 (0)20 7946 0958"),
        (NUMBER, "020 7946 0958"),
    ],
)
@anywhere
@simulated(shards=2)
async def test_the_owner_of_an_alias_that_is_spelled_almost_alike_is_near(shop, is_remote, asked, stored):
    await alias(shop, owner := await asker(shop, is_remote), stored)
    await alias(shop, "stranger", "eve@example.org", "+33 20 7946 0958")
    found = await dry_run(shop, asked)
    assert (found.matches, found.near, await near_of(shop, asked)) == ([], 1, [owner])


@simulated(nodes=1)
async def test_an_id_that_is_spelled_almost_like_the_owner_of_the_alias_is_near(shop):
    await shop.store(record("hers", "text", who="4417"))
    await alias(shop, "4417.0", ADA)
    assert (await shop.ask("create_request", erasure())).near == 1
    assert await shop.found("text") == ["hers"]


@anywhere
@simulated(shards=2)
async def test_whoever_is_filed_under_her_other_alias_or_shares_it_is_near_and_stays(shop, is_remote):
    await alias(shop, ada := await asker(shop, is_remote), ADA, "Old@example.org", NUMBER, "crm-7", "home@example.org")
    await alias(shop, "sister", "home@example.org")
    filed = ["(020) 7946 0958", "crm-7", "old@example.org"]
    await shop.store(*(record(who, "text", who=who) for who in (ada, "stranger", "sister", *filed)))
    assert await near_of(shop, ada) == filed  # a plain erasure may take these too, so her sister is not among them
    assert (await dry_run(shop, ada, tenants=[shop.name])).near == 3
    assert (await shop.ask("create_request", erasure())).near == 4
    assert await shop.found("text") == sorted([*filed, "sister", "stranger"])


@pytest.mark.parametrize(
    ("hers", "near"),
    [
        (NUMBER, ["+442079460958", "020 7946 0958"]),
        ("+44 (0)20 7946 0958", ["+442079460958", "020 7946 0958"]),
        ("020 7946 0958", ["+1 207 946 0958", "+442079460958", "020 7946 0958"]),
    ],
)
@simulated(nodes=1)
async def test_a_number_is_near_her_alias_only_if_no_country_code_differs(shop, hers, near):
    await shop.store(*(record(who, "text", who=who) for who in ("+1 207 946 0958", "+442079460958", "020 7946 0958")))
    await alias(shop, "u1", hers)
    assert await near_of(shop, "u1") == near
    assert (await dry_run(shop, "u1", tenants=[shop.name])).near == len(near)
