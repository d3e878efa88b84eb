"""Plain searches for another node share a call, and none of them waits long for another or takes its failure."""

import asyncio
from collections import Counter
from types import SimpleNamespace

import pytest

from efface.api import schemas as s
from efface.base.tasks import now_s
from efface.cluster.control.model import Shard
from efface.engine.search import LocalIndex
from efface.gate.gate import Gate, Verdict
from efface.server import forwarding
from efface.shard.routing import HEDGE_S, Readers
from tests.simulation.plain import record
from tests.simulation.scripted import simulated


async def far_from_two(shop):
    """Two tenants of the one shard, as asked through a node that has no replica, and the count of calls."""
    tenants = [shop, shop.other("other")]
    for tenant in tenants:
        await tenant.store(*(record(f"{tenant.name} {n}", f"word{n}", who=f"p{n}") for n in range(20)))
    await asyncio.sleep(1)
    node, calls = next(node for node in shop.world.machines if node not in shop.shards[0].trusted), Counter()
    shop.world.wires.taps.append(lambda _, __, call: calls.update([type(call).__name__]))
    return *(tenant.through(node) for tenant in tenants), calls


async def found(tenant, n):
    return [hit.record for hit in (await tenant.once("search", s.Search(text=f"word{n}"))).hits]


@pytest.mark.parametrize("room", [forwarding.REPLY_BYTES, 500])
@simulated(nodes=5, shards=1)
async def test_the_searches_of_a_round_go_in_one_call(shop, monkeypatch, room):
    monkeypatch.setattr(forwarding, "REPLY_BYTES", room)
    one, other, calls = await far_from_two(shop)
    await one.erase("p0")
    monkeypatch.delattr(LocalIndex, "search")  # they enter the index together too
    asked = [(tenant, n) for n in range(20) for tenant in (one, other)]
    replies = await asyncio.gather(*(found(*each) for each in asked))
    assert replies == [[], *([f"{tenant.name} {n}"] for tenant, n in asked[1:])]
    assert calls["GatherMany"] == 1 and (calls["Gather"] > 5) == (room == 500)


@simulated(nodes=5, shards=1)
async def test_a_tenant_that_waits_for_the_gate_holds_no_other_up_in_their_call(shop, monkeypatch):
    one, other, _ = await far_from_two(shop)
    await one.erase("p0")
    verdict, began_s = Gate._verdict, now_s()
    with monkeypatch.context() as patch:
        patch.setattr(Gate, "_verdict", lambda *given: Verdict.LAGGING if given[2].erased_at else verdict(*given))
        waiting = [shop.world.spawn(found(one, n)) for n in range(1, 7)]
        assert all(await asyncio.gather(*(found(other, n) for n in range(6))))
        assert now_s() - began_s < 0.03 and not any(search.done() for search in waiting)
    assert all(await asyncio.gather(*waiting))


@simulated(nodes=5, shards=1)
async def test_one_tenants_searches_are_not_sent_again_for_being_slow(shop, monkeypatch):
    one, _, calls = await far_from_two(shop)
    await one.erase("p0")
    verdict, until_s = Gate._verdict, now_s() + 3 * forwarding.SOON_S
    monkeypatch.setattr(Gate, "_verdict", lambda *a: Verdict.LAGGING if a[1][0] and now_s() < until_s else verdict(*a))
    monkeypatch.setattr(Readers, "early_hedge_s", lambda *_: HEDGE_S)
    assert all(await asyncio.gather(*(found(one, n) for n in range(1, 9))))
    assert (calls["GatherMany"], calls["Gather"], now_s() >= until_s) == (1, 0, True)


async def test_searches_of_six_shards_go_to_each_replica_in_turn():
    env = SimpleNamespace(node="me", me=SimpleNamespace(slot=0), notices=SimpleNamespace(slow=()))
    readers = Readers(SimpleNamespace(env=env, state=SimpleNamespace(shards=[Shard.founded_on(("a", "b", "c"))] * 6)))
    assert Counter(readers.candidates_of(range(6))[0][0] for _ in range(30)) == {"a": 10, "b": 10, "c": 10}


@simulated(nodes=1, shards=2)
async def test_a_batch_asks_the_gate_once_for_each_shard(shop, monkeypatch):
    tenants = [shop.other(f"t{n}") for n in range(6)]
    for tenant in tenants:
        await tenant.store(record("r", "word0"))
    await asyncio.sleep(1)
    asked, standing = [], Gate._standing
    monkeypatch.setattr(Gate, "_standing", lambda *given: asked.append(given[2]) or standing(*given))
    assert await asyncio.gather(*(found(tenant, 0) for tenant in tenants)) == [["r"]] * 6
    assert sorted(asked) == [0, 1]
