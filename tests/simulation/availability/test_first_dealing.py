"""Many shards want the snapshots' key at once, and one dealing makes it."""

import asyncio

import pytest

from efface.cluster.control import commands as c
from efface.cluster.keys.vault import TURN_S
from tests.simulation.plain import record
from tests.simulation.scenarios import delay, is_a
from tests.simulation.scripted import simulated, within, without_interim_snapshots


@pytest.mark.parametrize(("late_s", "most_dealings"), [(0.3, 1), (TURN_S + 1, 2)])
@without_interim_snapshots()
@simulated(nodes=9, shards=27)
async def test_the_first_writes_wait_for_no_rival_dealings(shop, late_s, most_dealings):
    def confirms(_, __, call):
        return is_a(call, "Propose") and c.ConfirmDealing in map(type, call.commands)

    state = shop.world.etcd.state
    assert state.snapshots.secret not in state.dealings
    delay(shop.clients, late_s, confirms)
    writes = (shop.other(f"t{number}").store(record("a", "text")) for number in range(27))
    writing = asyncio.gather(*writes)
    assert await within(20, writing.done)
    commands = [command for raw in shop.world.etcd.entries.raw for command in c.decode(raw).commands]
    opened = [each for each in commands if isinstance(each, c.OpenDealing) and each.secret == state.snapshots.secret]
    assert len(opened) <= most_dealings * len(state.control)
    assert len({each.follows for each in opened}) <= most_dealings
