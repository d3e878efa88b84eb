"""A tenant on many shards and nodes: few calls, each hit once, and a quick way round a node that does not answer."""

import asyncio
import itertools
import random
from collections import Counter

import pytest

from efface.api import schemas as s
from efface.base.errors import Overloaded
from efface.engine.index.reader import IndexReader
from efface.engine.search import LocalIndex
from efface.gate.gate import Gate, Verdict
from efface.server import scatter
from efface.server.fair_queue import FairQueue
from efface.server.http.batches import Batches
from efface.server.scatter import Gather
from efface.shard.calls import Replicate, TakeRecords
from efface.shard.spread import moving
from tests.index.harness import plain_bm25
from tests.simulation.clients import Clients, vector_of
from tests.simulation.schedule import simulate
from tests.simulation.world import Shape, World

SHAPE = Shape(nodes=7, shards=7, encrypt=False)
NAMES = [f"c{number}x" for number in range(60)]
REQUESTS = [
    s.Search(text="common", k=100),
    s.Search(vector_of("c1x"), k=100),
    s.Search(vector_of("c1x"), "common", 100),
]


async def fill(world: World, shards: int) -> list[tuple[str, Gather]]:
    """Returns the list to which each later Gather is added, with the node that it goes to."""
    await world.ask("put_tenant", "t", s.TenantSettings(shards=shards))
    records = [s.Record(name, [name], [s.Chunk(f"{name} common", vector_of(name))]) for name in NAMES]
    await world.ask("write_records", "t", s.WriteRecords(records))
    calls: list[tuple[str, Gather]] = []
    world.wires.taps.append(lambda _, to, call: calls.append((to.node, call)) if isinstance(call, Gather) else None)
    return calls


async def finds_everything_once(world: World, request: s.Search, node: str) -> None:
    found = await world.ask("search", "t", request, node=node)
    assert not found.partial
    assert Counter(hit.record for hit in found.hits) == Counter(NAMES)


@pytest.mark.parametrize("shards", [1, 7])
def test_no_node_or_shard_is_asked_twice(shards):
    async def script(clients: Clients) -> None:
        world = clients.world
        calls, asked = await fill(world, shards), 0
        for node in world.machines:
            for request in REQUESTS:
                await finds_everything_once(world, request, node)
                assert len({to for to, _ in calls}) == len(calls) <= 3
                assert max(Counter(shard for _, call in calls for shard in call.shards).values(), default=1) == 1
                assert all(call.whole == (shards == 1) for _, call in calls)
                asked += len(calls)
                calls.clear()
        assert asked

    assert simulate(1, script, SHAPE).failure is None


@pytest.mark.parametrize("delay_s", [0.149, 0.151, 60])
def test_a_slow_node_is_passed_over_and_its_late_answer_does_no_harm(delay_s):
    async def script(clients: Clients) -> None:
        world = clients.world
        calls = await fill(world, 7)
        world.wires.taps.append(lambda _, to, call: delay_s if isinstance(call, Gather) and to.node == "n4" else 0)
        for node in world.machines:
            for request in REQUESTS:
                began_s = world.loop.now_s
                await finds_everything_once(world, request, node)
                assert world.loop.now_s - began_s < 0.25
                await asyncio.sleep(4)
        assert "n4" in {to for to, _ in calls}

    assert simulate(1, script, SHAPE).failure is None


def test_shards_that_no_replica_answers_for_make_the_reply_partial():
    async def script(clients: Clients) -> None:
        world = clients.world
        await fill(world, 7)
        world.wires.taps.append(lambda _, to, call: 60 if isinstance(call, Gather) else 0)
        found = await world.ask("search", "t", REQUESTS[0], node="n1")
        assert found.partial
        assert 0 < len(found.hits) < len(NAMES)

    assert simulate(1, script, SHAPE).failure is None


def test_searches_that_wait_for_a_slow_node_hold_only_so_many_hits(monkeypatch):
    monkeypatch.setattr(scatter, "HELD_BYTES", 10_000)

    async def script(clients: Clients) -> None:
        world = clients.world
        await fill(world, 7)
        world.wires.taps.append(lambda _, __, call: 0.02 if isinstance(call, Gather) else None)
        asked = (finds_everything_once(world, REQUESTS[0], "n1") for _ in range(40))
        outcomes = Counter(map(type, await asyncio.gather(*asked, return_exceptions=True)))
        assert outcomes.keys() == {type(None), Overloaded}
        monkeypatch.setattr(scatter, "HELD_BYTES", 0)
        await finds_everything_once(world, REQUESTS[0], "n1")

    assert not simulate(0, script, SHAPE).failure


def test_each_of_a_crowd_of_large_searches_is_sent_or_refused_before_the_next_is_made(monkeypatch):
    steps, make, finish = [], LocalIndex.search, Batches._answer
    requests = [s.Search(text="common", k=100 + n, candidates=1000) for n in range(5)]

    async def script(clients: Clients) -> None:
        world = clients.world
        await fill(world, 1)
        monkeypatch.setattr(LocalIndex, "search", lambda *given: steps.append("made") or make(*given))
        monkeypatch.setattr(Batches, "_answer", lambda *given: steps.append("sent") or finish(*given))
        found = await asyncio.gather(*(world.ask("search", "t", request, node="n1") for request in requests))
        assert all(each.hits == found[0].hits for each in found)
        assert steps == ["made", "sent"] * 5

    assert not simulate(0, script, Shape(shards=1)).failure


def test_so_is_each_of_a_crowd_that_has_waited_for_the_gate(monkeypatch):
    steps, make, finish = [], LocalIndex.search, Batches._answer
    requests = [s.Search(text="common", k=100 + n, candidates=1000) for n in range(5)]

    async def script(clients: Clients) -> None:
        world = clients.world
        await fill(world, 1)
        _, service = world.machines["n1"].services[0]
        monkeypatch.setattr(LocalIndex, "search", lambda *given: steps.append("made") or make(*given))
        monkeypatch.setattr(Batches, "_answer", lambda *given: steps.append("sent") or finish(*given))
        with monkeypatch.context() as lagging:
            lagging.setattr(Gate, "_verdict", lambda *_: Verdict.LAGGING)
            replies = [world.spawn(world.ask("search", "t", request, node="n1")) for request in requests]
            while service.env.metrics["efface_gate_waits_total"] < 5:
                await asyncio.sleep(0.001)
        assert len({len(each.hits) for each in await asyncio.gather(*replies)}) == 1
        assert steps == ["made", "sent"] * 5

    assert not simulate(0, script, Shape(shards=1)).failure


async def store_texts(world: World, texts: list[str]) -> None:
    for start in range(0, len(texts), 500):
        numbered = enumerate(texts[start : start + 500], start)
        await world.ask(
            "write_records", "t", s.WriteRecords([s.Record(f"r{n}", ["p"], [s.Chunk(t)]) for n, t in numbered])
        )
    await asyncio.sleep(1)


async def scores(world: World, text: str, node: str, **fields) -> list[tuple[str, float]]:
    found = await world.ask("search", "t", s.Search(text=text, **fields), node=node)
    assert not found.partial
    return [(hit.record, round(hit.score, 4)) for hit in found.hits]


@pytest.mark.parametrize("nodes", [1, 3, 5])
def test_a_move_changes_no_score(nodes, monkeypatch):
    monkeypatch.setattr(moving, "RANGE_CHUNKS", 100)
    monkeypatch.setattr("efface.server.cache.ResultCache.get", lambda *_: None)
    rng = random.Random(1)
    texts = [" ".join(f"w{rng.randrange(50)}" for _ in range(rng.randint(1, 9))) for _ in range(600)]

    async def script(clients: Clients) -> None:
        world = clients.world
        await store_texts(world, texts)
        before, stages = await scores(world, "w1 w2 w3", "n1"), set()
        world.wires.taps.append(lambda _, __, call: 0.02 if isinstance(call, TakeRecords | Replicate) else None)
        await world.ask("put_tenant", "t", s.TenantSettings(shards=4))
        tenant = world.etcd.state.tenants[world.digests.tenant("t")]
        while world.etcd.state.spreading:
            stages.add(tenant.move and tenant.has_flipped)
            await asyncio.sleep(0.001)
            node, fields = rng.choice(list(world.machines)), rng.choice([{}, {"kinds": ["chunk", "note"]}])
            assert await scores(world, "w1 w2 w3", node, **fields) == before
        assert stages == {None, False, True}

    assert simulate(1, script, Shape(nodes=nodes, shards=5, encrypt=False)).failure is None


@pytest.mark.parametrize("fields", [{}, {"candidates": 10}, {"k": 100}], ids=str)
def test_every_node_gives_the_best_matches_of_the_whole_tenant(fields):
    """Many tie, and each shard has another idea of which word is rarer."""
    rng = random.Random(1)
    texts = [f"w{rng.randrange(4)}" for _ in range(3000)]

    async def script(clients: Clients) -> None:
        world, holders = clients.world, Counter(texts)
        await world.ask("put_tenant", "t", s.TenantSettings(shards=7))
        await store_texts(world, texts)
        for words in itertools.combinations(sorted(holders), 2):
            [hits] = {tuple(await scores(world, " ".join(words), node, **fields)) for node in world.machines}
            assert {holders[texts[int(name[1:])]] for name, _ in hits} == {min(map(holders.__getitem__, words))}

    assert simulate(1, script, SHAPE).failure is None


def test_a_message_is_counted_first_and_each_node_then_sends_only_k_hits(monkeypatch):
    rng, sent, gather = random.Random(1), [], IndexReader.gathering
    texts = [" ".join(f"w{int(300 ** rng.random())}" for _ in range(20)) for _ in range(1500)]
    message = " ".join(f"w{n}" for n in range(1, 200, 5))

    def noting(reader, slices, query, *more):
        found = yield from gather(reader, slices, query, *more)
        sent.append((query.only_count, len(found.matches[0].hits)))
        return found

    monkeypatch.setattr(IndexReader, "gathering", noting)

    async def script(clients: Clients) -> None:
        await clients.world.ask("put_tenant", "t", s.TenantSettings(shards=7))
        await store_texts(clients.world, texts)
        exact = plain_bm25(dict(enumerate(texts)), message)
        for node in clients.world.machines:
            found = [int(name[1:]) for name, _ in await scores(clients.world, message, node)]
            assert found == sorted(exact, key=exact.__getitem__, reverse=True)[:10]
        assert set(sent) == {(True, 0), (False, 10)}

    assert simulate(1, script, SHAPE).failure is None


def test_a_search_that_is_counted_first_finds_nothing_in_a_tenant_with_no_records():
    async def script(clients: Clients) -> None:
        await clients.world.ask("put_tenant", "t", s.TenantSettings(shards=7))
        for node in clients.world.machines:
            assert not await scores(clients.world, " ".join(f"w{n}" for n in range(40)), node)

    assert simulate(1, script, SHAPE).failure is None


def test_a_search_that_the_queue_refuses_gets_429_by_http_and_on_a_stream(monkeypatch):
    async def script(clients: Clients) -> None:
        world, request = clients.world, s.Search(text="common")
        await fill(world, 1)
        with monkeypatch.context() as full:
            full.setattr(FairQueue, "add", lambda queue, work: queue._refuse(work))
            for _ in range(8):  # every other one goes on a stream
                with pytest.raises(Overloaded):
                    await world.ask("search", "t", request, node="n1")
        assert (await world.ask("search", "t", request, node="n1")).hits

    assert not simulate(0, script, Shape(shards=1)).failure
