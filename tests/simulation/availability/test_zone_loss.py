"""What silent machines, and the copies that replace them, may cost. All times are simulated."""

import asyncio
from collections import Counter

from msgspec.structs import replace

from efface.base.tasks import insist, now_s
from efface.gate import rounds
from efface.placement import controller, plan
from efface.shard.routing import SHUN_S
from tests.simulation.clients import Clients
from tests.simulation.scenarios import NEVER_S, TENANT, delay, is_a, scenario, write
from tests.simulation.schedule import simulate
from tests.simulation.world import Shape


async def seconds_to_erase(clients: Clients, node: str) -> float:
    began_s = now_s()
    await clients.erase(clients.history.word("u", TENANT), node)
    return now_s() - began_s


def count_calls(clients: Clients, name: str) -> Counter[tuple[str, str]]:
    """By the nodes of the sender and of the receiver."""
    counts = Counter[tuple[str, str]]()

    def tap(sender, to, call) -> None:
        counts[sender.node, to.node] += is_a(call, name)

    clients.world.wires.taps.append(tap)
    return counts


async def add_node(clients: Clients) -> str:
    member = replace(clients.world.member(len(clients.world.machines) + 1), zone="another")
    await clients.read("add_node", request=clients.world.new_node(member))
    clients.world.add_machine(member).start()
    return member.name


@scenario(nodes=6)
async def test_no_erasure_pays_for_finding_a_silent_log_appender_and_the_log_appender_is_used_again_on_its_return(
    clients,
):
    appender, forwarded = clients.world.machines["n1"], count_calls(clients, "Forward")
    appender.freeze()
    await asyncio.sleep(5)
    for _ in range(30):
        assert await seconds_to_erase(clients, "n3") < 0.1
        assert await seconds_to_erase(clients, "n6") < 0.1
        await asyncio.sleep(0.4)
    appender.thaw()
    await asyncio.sleep(3)
    forwarded.clear()
    await seconds_to_erase(clients, "n6")
    assert forwarded["n6", "n1"]


@scenario(nodes=6)
async def test_slow_witnesses_are_not_passed_over_for_silent_ones(clients):
    silent = [clients.world.machines[name] for name in ("n1", "n4")]
    for machine in silent:
        machine.freeze()
    await asyncio.sleep(5)
    asked = count_calls(clients, "Witness")
    delay(clients, 2 * rounds.HEDGE_S, lambda _, __, call: is_a(call, "Witness"))
    for _ in range(100):
        await clients.world.ask("whoami", node="n6")
    assert asked["n6", "n2"] >= 100
    assert asked["n6", "n1"] + asked["n6", "n4"] < 15
    for machine in silent:
        machine.thaw()


@scenario()
async def test_a_reader_shuns_a_node_until_it_answers_a_probe(clients):
    process, service = clients.world.machines["n2"].services[0]

    async def stays_shunned() -> bool:
        for _ in range(10):
            await asyncio.sleep(SHUN_S)
            if not service.readers.is_shunned("n3", now_s()):
                return False
        return True

    clients.world.machines["n3"].freeze()
    service.readers.shun("n3")
    assert await clients.world.loop.start(process, stays_shunned())
    clients.world.machines["n3"].thaw()
    assert not await clients.world.loop.start(process, stays_shunned())


def test_a_large_cluster_spaces_out_its_rounds_but_not_those_of_a_quiet_node_or_of_an_erasure():
    async def script(clients: Clients) -> None:
        async def seconds_to_read() -> float:
            began_s = now_s()
            await clients.world.ask("whoami", node="n2")
            return now_s() - began_s

        assert max([await seconds_to_read() for _ in range(3)]) < spacing_s / 2
        assert sum([await seconds_to_read() for _ in range(100)]) > 80 * spacing_s
        process, service = clients.world.machines["n2"].services[0]

        async def seconds_to_an_urgent_round() -> float:
            began_s, fresh = now_s(), asyncio.get_running_loop().create_future()
            service.when_fresh(lambda _: None)
            service.when_fresh(fresh.set_result, True)
            assert await fresh
            return now_s() - began_s

        assert await clients.world.loop.start(process, seconds_to_an_urgent_round()) < spacing_s / 2

    def count_as_large() -> None:
        rounds.CLUSTER_ROUNDS_PER_S = 1

    spacing_s = rounds.LONGEST_SPACING_S
    assert simulate(1, script, Shape(latency_s=1e-4), count_as_large).failure is None


@scenario(shards=6, evict_after_s=1e5)
async def test_balancing_waits_for_an_open_erasure_and_moves_once_if_it_stays_open(clients):
    world = clients.world
    await write(clients)
    delay(clients, NEVER_S, lambda _, __, call: is_a(call, "PurgeAndVerifyReplica"))
    await clients.erase(clients.history.word("u", TENANT))
    new = await add_node(clients)

    def given() -> int:
        return sum(new in shard.wanted for shard in world.etcd.state.shards)

    await asyncio.sleep(controller.YIELD_S / 2)
    assert not given()
    await world.until(lambda: not given(), controller.YIELD_S)
    moved = given()
    await asyncio.sleep(60)
    assert given() == moved
    world.wires.taps.clear()
    for machine in world.machines.values():  # their passes would wait an hour for the calls that were held back
        machine.kill()
        machine.start()
    await world.until(lambda: given() == moved, 120)


@scenario(shards=8, purge_interval_s=5)
async def test_erasures_that_never_stop_hold_balancing_up_only_once(clients):
    async def keep_one_open() -> None:
        while True:
            await clients.erase(clients.history.word("u", TENANT), "n1")
            await asyncio.sleep(4)

    world = clients.world
    await write(clients)
    delay(clients, 8, lambda _, __, call: is_a(call, "PurgeAndVerifyReplica"))
    delay(clients, 12, lambda _, __, call: is_a(call, "Fingerprints"))
    erasing, new = world.spawn(keep_one_open()), await add_node(clients)
    await world.until(
        lambda: sum(new in shard.trusted for shard in world.etcd.state.shards) < 5, 1.5 * controller.YIELD_S
    )
    erasing.cancel()


@scenario(nodes=5, evict_after_s=5)
async def test_a_node_that_is_catching_up_is_not_revoked_for_the_receipt_that_it_owes(clients):
    world = clients.world
    await write(clients)
    delay(clients, NEVER_S, lambda _, __, call: is_a(call, "States") or is_a(call, "Buckets"))
    shard = world.etcd.state.shards[0]
    await insist(lambda: clients.read("remove_node", id=shard.in_sync[-1]))
    await world.until(lambda: not world.etcd.state.shards[0].joining, 30)
    [joining] = world.etcd.state.shards[0].joining
    erasure = await clients.erase(clients.history.word("u", TENANT))
    await asyncio.sleep(2 * controller.LEAST_OVERDUE_S)
    assert world.etcd.state.shards[0].joining == (joining,)
    assert world.etcd.state.nodes[joining].incarnation == 1
    world.wires.taps.clear()
    await clients.wait_complete(erasure)
    await world.until(lambda: plan.changes(world.etcd.state), 60)
    machine = world.machines[shard.in_sync[-1]]
    machine.gone, machine.holds = True, 1
    machine.kill(power=True)
