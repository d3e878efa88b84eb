"""A node that runs, and never gets its copy of a shard."""

from unittest.mock import patch

from efface.placement import overseer
from tests.set_up import need
from tests.simulation.plain import record
from tests.simulation.scenarios import NEVER_S, is_a
from tests.simulation.scripted import simulated


@simulated(evict_after_s=5.0)
async def test_a_node_that_cannot_catch_up_holds_up_no_erasure_for_good(shop):
    behind = shop.world.machines["n3"]
    await shop.store(record("r", "text", who="ada"))
    behind.kill()
    await shop.store(record("later", "text"))
    shop.world.wires.taps.append(lambda _, to, call: NEVER_S * (to.node == "n3" and is_a(call, "Fingerprints")))
    behind.start()
    with patch.object(overseer, "LEAST_CATCH_UP_S", 150.0):
        erasure = await shop.erase("ada")
        waiting = (await shop.status_after(30, erasure)).waiting_on
        need(any("catch up" in each.reason for each in waiting), "a node that is behind")
        status = await shop.status_after(400, erasure)
    assert status.state == "complete", status.waiting_on
    assert ("n3", "revoked") in await shop.outcomes(erasure)
