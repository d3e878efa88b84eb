"""A tenant's language, all words and negative filters, through the whole path of a request."""

import asyncio
from collections import Counter
from unittest.mock import patch

import msgspec
import pytest

from efface.api import schemas as s
from efface.base.languages import LANGUAGES
from efface.base.tasks import attempt
from efface.engine import renewing
from efface.engine.index.terms import chunk_words, query_words
from efface.shard.calls import TakeRecords
from efface.shard.spread import moving
from tests.simulation.plain import record
from tests.simulation.scripted import simulated


async def found(shop, text, **fields):
    return sorted(hit.record for hit in (await shop.ask("search", s.Search(text=text, k=100, **fields))).hits)


@simulated(shards=2)
async def test_words_are_stemmed_after_an_erasure_a_spread_and_a_restart(shop):
    await shop.erase("somebody")  # which fixes no language
    assert (await shop.ask("put_tenant", s.TenantSettings(language="english"))).language == "english"
    await shop.store(*[record(f"r{n:02}", "The caf\u00e9s were refunded") for n in range(30)])
    assert len(await found(shop, "refunds cafe", match="all")) == 30
    await shop.ask("put_tenant", s.TenantSettings(shards=2))
    await shop.world.until(lambda: shop.world.etcd.state.spreading, 120)
    for machine in shop.world.machines.values():
        machine.kill()
        machine.start()
    while (hits := await shop.ask("search", s.Search(text="refunding", k=100))).partial:
        await asyncio.sleep(0.5)
    assert len(hits.hits) == 30


@pytest.mark.parametrize("meanwhile", ["nothing", "a spread", "a failover", "a restore"])
@simulated(shards=2)
async def test_a_language_changes_in_place_and_no_whole_reply_lacks_a_record(shop, meanwhile):
    async def keep_searching():
        while True:
            for node in shop.world.machines:
                asking = shop.world.ask("search", shop.tenant, s.Search(text="refunded", k=1000), node=node)
                searches.append(asyncio.ensure_future(attempt(asking)))
            await asyncio.sleep(0.02 if meanwhile == "nothing" else 0.2)

    async def renew_slowly(slice_):
        await asyncio.sleep(0.05)
        await renew_some(slice_)

    hers, searches, renew_some = record("a", "canary", who="ada"), [], renewing.renew_some
    await shop.store(hers, *(record(f"r{n}", "refunded") for n in range(600)))
    await shop.certificate(await shop.erase("ada"))
    taken, watching = await shop.snapshot(), asyncio.ensure_future(keep_searching())
    with patch.object(renewing, "renew_some", renew_slowly):
        await shop.ask("put_tenant", s.TenantSettings(language="english", shards=1 + (meanwhile == "a spread")))
        assert (await shop.put(hers)).results[0].status == "erased"
        if meanwhile in ("a failover", "a restore"):
            await (shop.fail_over(0) if meanwhile == "a failover" else shop.restore(taken))
        while (hits := await shop.ask("search", s.Search(text="refunds", k=1000))).partial:
            await asyncio.sleep(0.5)
    watching.cancel()
    whole = [each for each in (hits, *await asyncio.gather(*searches)) if each and not each.partial]
    assert len(searches) > 3 and {len(each.hits) for each in whole} == {600}
    assert (await shop.ask("put_tenant", s.TenantSettings(language="none"))).language is None
    assert (await found(shop, "refunds"), len(await found(shop, "refunded"))) == ([], 100)


@simulated(nodes=1)
async def test_a_tenant_is_searched_however_many_others_change_their_language(shop):
    others = [shop.other(f"other {number}") for number in range(70)]
    for each in shop, *others:
        await each.store(record("r", "refunded"))
    with patch.object(renewing, "renew_some", lambda _: asyncio.sleep(1)):
        for each in others:
            await each.ask("put_tenant", s.TenantSettings(language="english"))
        assert not await attempt(others[-1].once("search", s.Search(text="refunded")))
        assert (await shop.once("search", s.Search(text="refunded"))).hits


@simulated(nodes=1)
async def test_a_finished_change_of_model_waits_for_no_other_tenants_language(shop):
    async def renew_all_but_words(slice_):
        await (asyncio.sleep(1) if slice_.renewal and slice_.renewal.has_old_words else renew_some(slice_))

    other, renew_some = shop.other("other"), renewing.renew_some
    for each in shop, other:
        await each.store(record("r", "refunded"))
    await shop.ask("reembed", s.Reembed(model="next", keep_serving=True))
    await shop.ask("get_tenant")  # which waits for its second index
    with patch.object(renewing, "renew_some", renew_all_but_words):
        await other.ask("put_tenant", s.TenantSettings(language="english"))
        await shop.ask("finish_reembed", s.FinishReembed("next", force=True))
        assert not await attempt(other.once("search", s.Search(text="refunded")))
        assert (await shop.once("search", s.Search(text="refunded"))).hits


@simulated(nodes=1)
async def test_negative_filters_keep_the_same_in_a_search_and_a_scan(shop):
    metas = {"open": {"status": "open"}, "both": {"status": ["open", "spam"]}, "null": {"status": None}, "none": {}}
    await shop.store(*[record(name, "ticket", meta=meta) for name, meta in metas.items()])
    for condition, kept in [
        ({"$ne": "spam"}, ["none", "null", "open"]),
        ({"$nin": ["open", "closed"]}, ["none", "null"]),
        ({"$nin": []}, sorted(metas)),
        ({"$exists": False}, ["none"]),
        ({"$exists": True, "$ne": "spam"}, ["null", "open"]),
    ]:
        narrowing = s.Filter(meta={"status": condition})
        assert await found(shop, "ticket", filter=narrowing) == kept
        assert sorted(each.id for each in (await shop.ask("scan", s.Scan(narrowing))).records) == kept


@pytest.mark.parametrize(
    ("kind", "fields", "named"),
    [
        (s.TenantSettings, {"language": "klingon"}, "language"),
        (s.TenantSettings, {"language": ""}, "language"),
        (s.Search, {"text": "a", "match": "most"}, "match"),
        (s.Search, {"vector": [1.0], "match": "all"}, "match"),
    ],
)
def test_bad_input_names_its_field(kind, fields, named):
    with pytest.raises(msgspec.ValidationError, match=named):
        msgspec.convert(fields, kind)


@pytest.mark.parametrize(
    ("language", "stored", "asked"),
    [
        ("german", "H\u00e4user", "haus"),
        ("french", "s\u00e9curit\u00e9", "securite"),
        ("spanish", "canciones", "canci\u00f3n"),
    ],
)
def test_endings_and_accents_do_not_count(language, stored, asked):
    stems = query_words(asked, language).rstrip(b"\0").split(b"\0\1")
    assert set(stems) & set(chunk_words([stored], None, language).split(b"\0"))


@pytest.mark.parametrize("language", LANGUAGES)
def test_no_language_loses_a_word(language):
    words = chunk_words(["a s \u00e9 \u0439 \u0627\u0644 \u9000 12 _ " + "x" * 9000, ""], None, language)
    assert len([*filter(None, words.split(b"\0"))]) == 9 + 2


@pytest.mark.parametrize("a_record_s", [0, 0.02])
@simulated(nodes=1, shards=2)
async def test_ranges_stay_small_if_their_records_are_slow_to_move(shop, monkeypatch, a_record_s):
    """As they are while their words are stemmed for the first time."""
    sizes = Counter()

    def delay(_, __, call):
        if isinstance(call, TakeRecords) and call.items:
            sizes[call.move.first] += len(call.items)
            return a_record_s * len(call.items)
        return None

    monkeypatch.setattr(moving, "FIRST_CHUNKS", 40)
    monkeypatch.setattr(moving, "RANGE_CHUNKS", 320)
    shop.world.wires.taps.append(delay)
    await shop.store(*(record(f"r{n}", "walking") for n in range(1000)))
    await shop.ask("put_tenant", s.TenantSettings(2, language="english"))
    await shop.world.until(lambda: shop.world.etcd.state.spreading, 120)
    assert max(sizes.values()) < 80 if a_record_s else len(sizes) == 3
    assert len(await shop.found("walked")) == 1000
