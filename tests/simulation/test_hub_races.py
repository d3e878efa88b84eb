"""Nodes that have lost their hub race for the tip of the log, and must stop once it is back."""

import asyncio
from unittest.mock import patch

from efface.base.net.rpc import Address
from efface.base.tasks import attempt, every, now_s
from efface.cluster.control.calls import Propose
from tests.fakes.control_store import MemoryControlStore
from tests.simulation import slowness
from tests.simulation.scenarios import NEVER_S, is_a, scenario
from tests.simulation.test_slow_members import known_slow

SWAP_S = 0.04  # won or lost, and one at a time. A turn for each of fifteen outlasts the patience with a hub


@scenario(nodes=15, most_voters=51)
async def test_a_race_for_the_tip_ends_when_the_hub_is_back(clients):
    world, swaps, free_at_s, append = clients.world, 0, 0.0, MemoryControlStore.append
    back_at_s = now_s() + 3

    async def queued(store, *arguments, **options):
        nonlocal swaps, free_at_s
        swaps, free_at_s = swaps + 1, max(free_at_s, now_s()) + SWAP_S
        await asyncio.sleep(free_at_s - now_s())
        return await append(store, *arguments, **options)

    def hold(_, __, call) -> float | None:
        return NEVER_S if now_s() < back_at_s and (is_a(call, "Forward") or is_a(call, "CanAppend")) else None

    async def keep_proposing(service) -> None:
        while now_s() < back_at_s + 8:
            await attempt(service.mirror.propose())

    world.wires.taps.append(hold)
    with patch.object(MemoryControlStore, "append", queued):
        services = [machine.services[0] for machine in world.machines.values()]
        proposing = [world.loop.start(process, keep_proposing(service)) for process, service in services]
        await asyncio.sleep(back_at_s + 5 - now_s())
        swaps, position = 0, world.etcd.state.position
        await asyncio.sleep(3)
        entries = world.etcd.state.position - position
        assert entries > 30 and swaps < 1.2 * entries
        await asyncio.gather(*proposing)


@scenario()
async def test_what_a_hub_had_begun_when_it_was_found_slow_goes_to_the_next(clients):
    """Far from etcd, it loses every race while another appends."""
    world = clients.world

    async def propose(node: str) -> object:
        net = world.machines[node].envs[Address(node, "steward")].net
        return await net.call(Address(node, "log"), Propose([]), 10.0)

    with slowness.slow_link(world.machines["n1"], delay_s=0.2):
        began_s, its_own = world.loop.now_s, world.spawn(attempt(propose("n1")))
        await asyncio.sleep(0.01)
        with known_slow("n1"):
            others = world.spawn(every(0.02, lambda: propose("n2")))
            assert await its_own and world.loop.now_s < began_s + 2.0
            others.cancel()
