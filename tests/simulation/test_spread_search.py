"""A tenant on many shards and nodes: few calls, each hit once, and a quick way round a node that does not answer."""

import asyncio
from collections import Counter

import pytest

from efface.api import schemas as s
from efface.base.errors import Overloaded
from efface.base.read_index import ReadIndex
from efface.engine.search import LocalIndex
from efface.gate.gate import Gate, Verdict
from efface.server import scatter, search
from efface.server.http.exchange import Exchange
from efface.server.scatter import Gather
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
    steps, make, finish = [], LocalIndex.search, Exchange._finish
    requests = [s.Search(text="common", k=100 + n, kinds=["chunk", "summary"]) for n in range(5)]

    async def script(clients: Clients) -> None:
        world = clients.world
        await fill(world, 1)
        monkeypatch.setattr(LocalIndex, "search", lambda *given: steps.append("made") or make(*given))
        monkeypatch.setattr(Exchange, "_finish", lambda *given: steps.append("sent") or finish(*given))
        found = await asyncio.gather(*(world.ask("search", "t", request, node="n1") for request in requests))
        assert all(each.hits == found[0].hits for each in found)
        assert steps == ["made", "sent"] * 5

    assert not simulate(0, script, Shape(shards=1)).failure


def test_a_crowd_of_large_searches_that_waited_for_the_gate_is_answered_over_several_turns(monkeypatch):
    monkeypatch.setattr(search, "TURN_BYTES", 1)
    request, turns = s.Search(text="common", k=100, kinds=["chunk", "summary"]), []

    async def script(clients: Clients) -> None:
        world = clients.world
        await fill(world, 1)
        _, service = world.machines["n1"].services[0]
        with monkeypatch.context() as lagging:
            lagging.setattr(Gate, "check", lambda *_: Verdict.LAGGING)
            replies = [service.search("t", request, ReadIndex(service.state.position)) for _ in range(5)]
        for reply in replies:
            reply.add_done_callback(lambda _: turns.append(sum(reply.done() for reply in replies)))
        assert len(set(await asyncio.gather(*replies))) <= 2  # some come from the cache
        assert turns == [1, 2, 3, 4, 5]

    assert not simulate(0, script, Shape(shards=1)).failure
