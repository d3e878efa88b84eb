"""What a primary has half made does not reach the control log after its shard has been given up."""

import asyncio
from pathlib import Path

import pytest
from msgspec.structs import replace

import efface
from efface.base.errors import Refused
from efface.base.net.rpc import Address
from efface.cluster.control import commands as c
from efface.cluster.control.calls import Propose
from tests.simulation.plain import record
from tests.simulation.scenarios import NEVER_S, delay
from tests.simulation.scripted import simulated


@pytest.mark.parametrize("redact", [True, False], ids=["a redaction", "a new subject"])
@simulated(nodes=7)
async def test_a_late_proposal_of_its_old_primary_harms_no_record_of_a_reloaded_shard(shop, redact):
    def is_held(_, __, call):
        if is_its := isinstance(call, Propose) and c.LogSubjects in map(type, call.commands):
            held.append(call)
        return is_its

    world, held = shop.world, []
    await shop.store(record("r", "first", who="ada", revision=1))
    await shop.snapshot()
    delay(shop.clients, NEVER_S, is_held)
    assert not await shop.is_stored(record("r", "second", who="bob", revision=2, redact=redact))
    shop.lose(*shop.shards[0].members)
    world.wires.taps.pop()
    shop = shop.through(other := next(name for name, machine in world.machines.items() if not machine.gone))
    await shop.give_up_first_shard()
    await shop.store(record("r", "third", who="ada", revision=3))

    late = replace(held[-1], deadline_s=world.loop.now_s + 5)  # as it is sent again when a cut heals
    with pytest.raises(Refused, match="has a newer primary"):
        await world.machines[other].ends[Address(other, "log")].handlers[Propose](late)
    await asyncio.sleep(5)
    assert await shop.has_text("r", "third")


def test_nothing_proposes_for_a_primary_without_its_term():
    sources = Path(efface.__file__).parent.rglob("*.py")
    assert [path.name for path in sources if "primary.control.propose" in path.read_text()] == []
