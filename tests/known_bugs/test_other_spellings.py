"""One person goes by two spellings, and the preview does not say so."""

from urllib.parse import quote

import pytest

from efface.api import schemas as s
from efface.base.errors import Refused
from tests.known_bugs.marks import known_bug, need
from tests.known_bugs.simulated import simulated
from tests.simulation.plain import record, summary

ADA = "ada@example.com"


async def preview(shop, subject):
    return (await shop.ask("preview", s.Preview([s.Target(subject)]))).results[0]


async def is_reached_or_listed(shop, stored, asked):
    try:
        await shop.put(record("t1", "passport", who=stored))
    except Refused:
        return True
    reach = await preview(shop, asked)
    return bool(reach.records or reach.near or reach.mentions)


@known_bug("display_name_forms")
@pytest.mark.parametrize("stored", [f"Ada Lee ({ADA})", f"Ada Lee <{ADA}> (Sales)", f"{ADA}<mailto:{ADA}>"])
@simulated(nodes=1)
async def test_an_address_with_a_name_or_a_remark_is_reached_or_listed(shop, stored):
    assert await is_reached_or_listed(shop, stored, ADA)


@known_bug("dotless_i_is_two_people")
@simulated(nodes=1)
async def test_an_address_with_a_dotless_i_is_erased_by_its_upper_case(shop):
    """The preview does list it as near, but the client's `erase` reads no preview."""
    await shop.store(record("t1", "passport", who="y\u0131ld\u0131z@example.com"))
    await shop.erase("YILDIZ@EXAMPLE.COM")
    assert not await shop.text("t1")


@known_bug("international_domain")
@simulated(nodes=1)
async def test_an_international_domain_is_reached_or_listed_by_its_ascii_form(shop):
    assert await is_reached_or_listed(shop, "ada@b\u00fccher.example", "ada@xn--bcher-kva.example")


@known_bug("mention_in_link_missed")
@pytest.mark.parametrize(("before", "address"), [("/login?email=", ADA), ("for ", ADA), ("", "ada+shop@example.com")])
@simulated(nodes=1)
async def test_an_address_in_a_percent_encoded_link_is_listed(shop, before, address):
    await shop.store(record("t1", "https://shop.example/?next=" + quote(before + address, safe="")))
    assert (await preview(shop, address)).mentions == ["t1"]


@known_bug("remains_misses_named_artifact")
@simulated(nodes=1, purge_interval_s=120.0)
async def test_remains_lists_a_named_artifact_before_the_purge(shop):
    await shop.store(record("t1", "text", who=ADA), record("t2", "text"))
    await shop.store(summary(named := f"profile/{ADA}", ["t1", "t2"], "text"))
    need((await preview(shop, ADA)).named_artifacts == [named], "a preview that lists it")
    async with shop.purges_held():
        assert (await shop.ask("remains", id=await shop.erase(ADA))).named_artifacts == [named]
