"""A search is made while its round is under way. What it found by an old state must never leave."""

import asyncio
import io
import logging
from pathlib import Path

import pytest

from efface.api import schemas as s
from efface.base.tasks import now_s
from efface.engine.search import LocalIndex
from efface.gate.gate import Gate
from efface.server import drafts
from efface.server.drafts import Batch
from efface.server.forwarding import PassOn
from tests.simulation.clients import Clients
from tests.simulation.scenarios import delay, is_a
from tests.simulation.schedule import simulate
from tests.simulation.world import Shape, World

SHAPE = Shape(nodes=6, shards=1, workers=1, latency_s=1e-4)
WORDS = s.Search(text="common")


async def fill(world: World) -> tuple[str, str, str]:
    """Returns two nodes that hold the tenant, and one that does not."""
    records = [s.Record(name, [name], [s.Chunk(f"{name} common", [1.0])]) for name in ("ada", "bob")]
    await world.ask("write_records", "t", s.WriteRecords(records))
    holders = world.etcd.state.shards[0].trusted
    await asyncio.sleep(2)
    for node in [*world.machines] * 2:
        assert await found(world, node) == {"ada", "bob"}
    return holders[0], holders[1], next(node for node in world.machines if node not in holders)


async def found(world: World, node: str) -> set[str]:
    return {hit.record for hit in (await world.ask("search", "t", WORDS, node=node)).hits}


@pytest.mark.parametrize("is_forwarded", [False, True])
@pytest.mark.parametrize("is_checked", [True, False])
def test_a_draft_that_an_erasure_has_overtaken_is_made_again(monkeypatch, is_forwarded, is_checked):
    drafted, answer, standing = [], Batch.answer, Gate.standing

    async def script(clients: Clients) -> None:
        world = clients.world
        holder, _, other = await fill(world)
        asked = other if is_forwarded else holder
        eraser = next(
            node for node in world.machines if node != other and node not in world.etcd.state.shards[0].trusted
        )
        delay(clients, 0.3, lambda sender, _, call: is_a(call, "Follow") and sender.node != eraser)
        for subject in "nobody", "ada":
            await world.ask("erase", "t", s.Erase([s.Target(subject=subject)]), node=eraser)
            if subject == "nobody":
                await asyncio.sleep(0.35)
                await found(world, asked)
                await world.ask("put_tenant", "other", s.TenantSettings(), node=eraser)
        monkeypatch.setattr(Batch, "answer", lambda *given: drafted.extend(given[3]) or answer(*given))
        if not is_checked:  # to show that nothing else would have caught it
            monkeypatch.setattr(Gate, "standing", lambda *given: [bool(each) for each in given[2]])
        assert await found(world, asked) == ({"bob"} if is_checked else {"ada", "bob"})
        assert b"ada" in drafted[0]
        monkeypatch.setattr(Gate, "standing", standing)

    assert simulate(0, script, SHAPE).failure is None


def test_a_search_for_another_node_takes_one_round_trip_and_a_beats_searches_one_call():
    async def script(clients: Clients) -> None:
        world, calls = clients.world, []
        *_, other = await fill(world)
        world.wires.taps.append(lambda _, __, call: calls.append(call) if isinstance(call, PassOn) else None)
        delay(clients, 0.01, lambda sender, to, _: sender.node != to.node)
        for _ in range(2):
            began_s = now_s()
            assert await asyncio.gather(*(found(world, other) for _ in range(10))) == [{"ada", "bob"}] * 10
        assert now_s() - began_s < 0.013
        assert [len(call.queries) for call in calls] == [10, 10]

    assert simulate(0, script, SHAPE).failure is None


def test_rounds_overlap_when_the_witnesses_are_far_away():
    async def script(clients: Clients) -> None:
        world = clients.world
        holder, *_ = await fill(world)
        delay(clients, 0.03, lambda sender, to, _: sender.node != to.node)

        async def seconds_to_search(after_s: float) -> float:
            await asyncio.sleep(after_s)
            began_s = now_s()
            await found(world, holder)
            return now_s() - began_s

        assert max(await asyncio.gather(*(seconds_to_search(n * 0.0037) for n in range(100)))) < 0.036

    assert simulate(0, script, SHAPE).failure is None


def test_rounds_leave_out_a_slow_witness_until_it_is_quick_again():
    async def script(clients: Clients) -> None:
        world = clients.world
        await fill(world)

        async def slow_search_s() -> float:
            times_s = []
            for _ in range(50):
                began_s = now_s()
                await found(world, "n1")
                times_s.append(now_s() - began_s)
                await asyncio.sleep(0.1)
            return sorted(times_s[30:])[-3]  # the simulated network has its own slow messages

        for far in ("n2", "n3"), ("n4", "n5"), ("n6", "n2"):
            world.wires.taps.clear()
            delay(clients, 0.011, lambda _, to, call, far=far: is_a(call, "Witness") and to.node in far)
            assert await slow_search_s() < 0.005

    assert simulate(0, script, SHAPE).failure is None


def test_drafts_beyond_their_bound_and_those_of_a_failed_batch_are_searched_singly(monkeypatch):
    async def script(clients: Clients) -> None:
        world = clients.world
        holder, *_ = await fill(world)
        _, service = world.machines[holder].services[0]
        delay(clients, 0.2, lambda _, __, call: is_a(call, "Witness"))
        monkeypatch.setattr(drafts, "HELD_BYTES", 0)
        searches = []
        for _ in range(5):
            searches.append(asyncio.ensure_future(found(world, holder)))
            await asyncio.sleep(0.01)
        assert len(service.searcher._drafts.holding) == 1
        assert await asyncio.gather(*searches) == [{"ada", "bob"}] * 5
        assert not service.searcher._drafts.held_bytes
        monkeypatch.setattr(LocalIndex, "search_plain", lambda *_: Path("/nowhere").read_bytes())
        assert len((await world.ask("search", "t", s.Search(text="ada"), node=holder)).hits) == 1
        world.expects_bugs = True
        logging.root.addHandler(logging.StreamHandler(log := io.StringIO()))
        secret = "ada@example.com"
        monkeypatch.setattr(LocalIndex, "search_plain", lambda *_: {}[secret])
        assert len((await world.ask("search", "t", s.Search(text="bob"), node=holder)).hits) == 1
        assert "KeyError" in log.getvalue() and secret not in log.getvalue()

    assert simulate(0, script, SHAPE).failure is None
