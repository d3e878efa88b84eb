"""Suggestions of a tenant on several shards."""

import asyncio
import random
from collections import Counter

from efface.api import schemas as s
from efface.engine import phrases
from efface.server import reading
from tests.simulation.plain import Plain
from tests.simulation.reads.test_heavy_reads import store
from tests.simulation.scenarios import scenario
from tests.simulation.scripted import simulated


def tickets(count):
    return [s.Record(f"t{n}", [f"p{n}"], suggest=[f"Order {n} is late"]) for n in range(count)]


@scenario(nodes=1, shards=2, builtin_workers=False, audit_pause_s=3600.0)
async def test_suggestions_among_many_distinct_phrases_are_not_partial(clients):
    plain = Plain(clients, "shop")
    await plain.ask("put_tenant", s.TenantSettings(2))
    await store(plain, tickets(40_000))
    assert not (await plain.ask("suggest", s.Suggest("order"))).partial
    await plain.ask("erase", s.Erase([s.Target(everything=True)]))


def test_a_phrase_at_the_end_of_each_shards_list_is_found_or_the_reply_is_partial(monkeypatch):
    monkeypatch.setattr(reading, "SUGGEST_DEPTH", 320)
    monkeypatch.setattr(phrases, "PHRASES_A_STEP", 100)

    @scenario(nodes=1, shards=2, builtin_workers=False)
    async def script(clients):
        plain, world = Plain(clients), clients.world
        tenant = world.digests.tenant(plain.tenant)
        shard_of = world.etcd.state.tenants[tenant].shard_of
        one_each = {shard_of(world.digests.of(tenant, "record", name)): name for name in map(str, range(20))}
        twice = [s.Record(name, ["ada"], suggest=["order zero", "other"]) for name in one_each.values()]
        await store(plain, tickets(3000) + twice)
        best = [s.Suggestion("order zero", 2), *(s.Suggestion(f"Order {n} is late", 1) for n in (0, 1, 10, 100))]
        assert await plain.ask("suggest", s.Suggest("order", 5)) == s.Suggestions(best, False)
        everything = await plain.ask("suggest", s.Suggest("", 1000))
        assert not everything.partial
        assert [each.count for each in everything.suggestions] == [2, 2] + [1] * 998
        monkeypatch.setattr(reading, "SCANNED_PHRASES", 3000)
        replies = await asyncio.gather(*(plain.ask("suggest", s.Suggest("order", 5)) for _ in range(8)))
        assert any(reply.partial for reply in replies), "a process makes one long scan at a time"
        assert {reply.suggestions == best for reply in replies if not reply.partial} == {True}
        monkeypatch.setattr(reading, "TRIAL_S", 0)
        monkeypatch.setattr(reading, "LONG_SCAN_S", 1e-6)
        assert (await plain.ask("suggest", s.Suggest("order", 5))).partial

    script()


@simulated(nodes=1, shards=2)
async def test_suggestions_are_whole_though_more_phrases_have_the_prefix_than_are_counted(shop, monkeypatch):
    """With both bounds scaled down."""
    monkeypatch.setattr(reading, "SUGGEST_DEPTH", 320)
    monkeypatch.setattr(reading, "SCANNED_PHRASES", 2000)
    await shop.spread(2)
    await shop.store(*tickets(3000))
    assert not (await shop.ask("suggest", s.Suggest("order"))).partial


@simulated(nodes=1, shards=4)
async def test_a_merge_of_the_shards_lists_counts_each_phrase_once_and_in_full(shop, monkeypatch):
    monkeypatch.setattr(reading, "SCAN_AFTER_DEPTH", 0)
    monkeypatch.setattr(reading, "SUGGEST_DEPTH", 0)
    monkeypatch.setattr(reading, "SCANNED_PHRASES", 100)
    monkeypatch.setattr(phrases, "PHRASES_A_STEP", 7)
    said = random.Random(1).choices([f"{word} {n}" for word in ("Order", "order", "Öl") for n in range(600)], k=2000)
    await shop.spread(4)
    await shop.store(*(s.Record(f"t{n}", ["ada"], suggest=[phrase]) for n, phrase in enumerate(said)))
    best = [s.Suggestion(*pair) for pair in sorted(Counter(said).items(), key=reading._rank)[:150]]
    assert await shop.ask("suggest", s.Suggest("", 150)) == s.Suggestions(best, False)
