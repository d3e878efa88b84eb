"""A preview does not wait until all the records with too many addresses to be tagged have been parsed."""

import asyncio
import random

import pytest

from efface.api import schemas as s
from efface.base.mentions import addresses_in, count_at_signs
from efface.base.spellings import lower_case
from efface.base.tasks import attempt
from efface.engine import traces, untagged
from efface.engine.untagged import Addresses
from tests.set_up import need
from tests.simulation.plain import record
from tests.simulation.proof.test_bystanders import restart
from tests.simulation.scripted import simulated


@simulated(nodes=1)
async def test_a_preview_is_answered_just_after_a_start_with_dozens_of_huge_records(shop, monkeypatch):
    """Each of these stands for one with over 65,536 addresses, which takes about a second to parse."""
    parse = Addresses.parse

    async def parse_for_a_second(addresses):
        if addresses._unparsed:
            await asyncio.sleep(1)
        await parse(addresses)

    def preview():
        return attempt(shop.once("preview", s.Preview([s.Target("ada@x.org")])))

    monkeypatch.setattr(traces, "MOST_MARKS", 2)
    monkeypatch.setattr(Addresses, "parse", parse_for_a_second)
    await shop.store(*(record(f"r{at}", "a@x.org b@x.org ada@x.org") for at in range(60)))
    await asyncio.sleep(120)
    need(await preview(), "a preview before the start")
    await restart(shop)
    await shop.ask("get_record", id="r0")
    assert await preview()


@pytest.mark.parametrize(("subject", "written"), [("ada@x.org", "Ü Ada%40X.org"), ("+442079460958", "020 7946-0958")])
@pytest.mark.parametrize("parsed", [0, 8])
@simulated(nodes=1)
async def test_a_preview_parses_only_the_texts_that_may_mention_its_target(shop, monkeypatch, subject, written, parsed):
    """The background has got through the last few texts of each record."""
    texts, mentions = [], traces.Traces.mentions

    async def parse_a_few(addresses):
        while len(addresses._unparsed) > 10 - parsed:
            addresses._parts.append(untagged._halves(mentions(addresses._traces, addresses._unparsed.pop())))

    monkeypatch.setattr(traces, "MOST_MARKS", 2)
    monkeypatch.setattr(Addresses, "parse", parse_a_few)
    others = [f"für p{n}@x.org 030 1234 567{n}" for n in range(10)]
    await shop.store(record("with", *others[:5], written, *others[6:]), record("without", *others))
    await asyncio.sleep(120)
    monkeypatch.setattr(traces.Traces, "mentions", lambda own, text: texts.append(text) or mentions(own, text))
    assert (await shop.ask("preview", s.Preview([s.Target(subject)]))).results[0].mentions == ["with"]
    assert texts == [written] * (not parsed)


def test_no_text_is_passed_over_that_mentions_what_is_sought():
    pieces = [
        *("ada", "Ada", "i", "I", "x.org", "X.ORG", "@", "@", "@x.org", "a@b.c", "%40", "&#64;", "\\u0040", "=40"),
        *("=\n", "\n ", "<b>", "[.]", "''", " ", ".", "-", "+", "(0)", "+44", "+521", "00", "8", "06", "1234567", "89"),
        *"\u212a\u0130\u0131\u0307\u0301\u017f\u00df\u1e9e\u03a3\uff21\uff20\ufb01\u200b\u0663\u2013\u4e2d\u00e9",
    ]
    rng, checked = random.Random(1), 0
    for _ in range(10_000):
        text = "".join(rng.choices(pieces, k=rng.randint(2, 14)))
        found = addresses_in(text) if count_at_signs(text) else set()
        for sought in (*found, *map(lower_case, found), *traces._numbers(text)):
            assert traces.may_mention(text, sought), (text, sought)
            checked += 1
    assert checked > 5000
