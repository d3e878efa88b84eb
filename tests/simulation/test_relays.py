"""With every node a voter, reads and erasures go through relays, and any majority keeps the promises."""

import asyncio
from collections import Counter

from efface.base.net.rpc import Address
from efface.base.tasks import attempt, insist
from efface.gate.relayed import AskThrough
from tests.simulation.faults import Faults
from tests.simulation.scenarios import NEVER_S, TENANT, delay, is_a, scenario, write

ALL_VOTE = {"nodes": 15, "most_voters": 51}


@scenario(**ALL_VOTE)
async def test_a_zone_shares_its_rounds(clients):
    world, calls = clients.world, Counter[str]()
    await write(clients)
    world.wires.taps.append(lambda sender, _, call: calls.update([sender.role] * is_a(call, "Witness")))
    assert all(await asyncio.gather(*(clients.search(TENANT, node) for node in world.machines)))
    assert 0 < calls.total() == calls["log"] <= 3 * 2 * 8


@scenario(**ALL_VOTE)
async def test_the_first_seven_of_fifteen_may_be_cut_off(clients):
    """Of nine voters they would be a majority."""
    world = clients.world
    records = [await write(clients) for _ in range(3)]
    replicas = world.etcd.state.shards[0].wanted
    cut = [name for name in world.machines if name not in replicas[1:]][:7]
    left = [name for name in world.machines if name not in cut]
    with Faults(clients).cut(lambda sender, to: (sender.node in cut) != (to.node in cut)):
        async with asyncio.timeout(5):
            await insist(lambda: clients.erase(records[0], left[0]))
        for node in left:
            async with asyncio.timeout(2):
                assert await insist(lambda node=node: clients.get_record(records[1], node))
            assert not await clients.get_record(records[0], node)
        for node in cut:
            assert not await attempt(clients.get_record(records[1], node))


@scenario(**ALL_VOTE)
async def test_reads_and_erasures_go_on_when_no_relay_answers(clients):
    record, kept = await write(clients), await write(clients)
    delay(clients, NEVER_S, lambda _, __, call: is_a(call, "AskThrough") or is_a(call, "TellThrough"))
    async with asyncio.timeout(1):
        await clients.erase(record, "n1")
        assert not await clients.get_record(record, "n9")
        assert await clients.get_record(kept, "n9")


@scenario(**ALL_VOTE)
async def test_a_relay_does_not_answer_from_a_round_that_began_before_it_was_asked(clients):
    world, began = clients.world, list[float]()
    process, service = world.machines["n1"].services[0]

    async def ask() -> list[int]:
        return await service.env.net.call(Address("n2", "log"), AskThrough(("n3",)), 1.0)

    def hold(sender, to, call) -> float | None:
        if (sender.node, sender.role, to.node) == ("n2", "log", "n3") and is_a(call, "Witness"):
            began.append(world.loop.now_s)
            return 0.1
        return None

    world.wires.taps.append(hold)
    first = world.loop.start(process, ask())
    await asyncio.sleep(0.05)
    asked_s = world.loop.now_s
    assert await world.loop.start(process, ask()) and await first
    assert began[0] < asked_s < began[1]


@scenario(nodes=29, most_voters=51)
async def test_nodes_whose_heartbeats_wait_for_a_silent_minority_are_not_taken_for_away(clients):
    world = clients.world
    cut, left = list(world.machines)[:14], list(world.machines)[14:]
    with Faults(clients).cut(lambda sender, to: (sender.node in cut) != (to.node in cut)):
        await asyncio.sleep(15)
        for node in left:
            process, service = world.machines[node].services[0]
            seen = await world.loop.start(process, service.cluster())
            assert {each.name for each in seen.nodes if each.state == "away"} == set(cut)
