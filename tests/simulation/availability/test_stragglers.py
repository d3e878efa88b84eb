"""A node that runs, and never gets its copy of a shard."""

from unittest.mock import patch

import pytest

from efface.placement import controller
from tests.set_up import need
from tests.simulation.plain import record
from tests.simulation.scenarios import NEVER_S, is_a
from tests.simulation.scripted import reach, simulated, within


@simulated(evict_after_s=5.0)
async def test_a_node_that_cannot_catch_up_holds_up_no_erasure_for_good(shop):
    behind = shop.world.machines["n3"]
    await shop.store(record("r", "text", who="ada"))
    behind.kill()
    await shop.store(record("later", "text"))
    shop.world.wires.taps.append(lambda _, to, call: NEVER_S * (to.node == "n3" and is_a(call, "Fingerprints")))
    behind.start()
    with patch.object(controller, "LEAST_CATCH_UP_S", 150.0):
        erasure = await shop.erase("ada")
        waiting = (await shop.status_after(30, erasure)).waiting_on
        need(any("catch up" in each.reason for each in waiting), "a node that is behind")
        status = await shop.status_after(400, erasure)
    assert status.state == "complete", status.waiting_on
    assert ("n3", "revoked") in await shop.outcomes(erasure)


async def keep_dropping_out(shop, second_purge_s=0.0):
    """n3 answers each probe, and nothing that needs its disk. Returns an erasure that waits for it."""

    def late_s(_, to, call):
        if is_a(call, "PurgeAndVerifyReplica"):
            return second_purge_s * call.purge_task.shard
        return NEVER_S * (to.node == "n3" and (is_a(call, "Replicate") or is_a(call, "Fingerprints")))

    await shop.spread(2)
    await shop.store(*(record(f"r{number}", "text", who=f"u{number % 2}") for number in range(20)))
    shop.world.wires.taps.append(late_s)
    await reach("n3 to be dropped", lambda: not any("n3" in shard.in_sync for shard in shop.shards))
    return await shop.erase("u0")


@pytest.mark.parametrize("second_purge_s", [0.0, 30.0], ids=["together", "one after the other"])
@simulated(shards=2, evict_after_s=5.0)
async def test_a_node_that_keeps_dropping_out_deletes_its_copies_and_then_returns(shop, second_purge_s):
    erasure = await keep_dropping_out(shop, second_purge_s)
    status = await shop.status_after(300, erasure)
    assert status.state == "complete", status.waiting_on
    assert {outcome for _, outcome in await shop.outcomes(erasure)} == {"verified"}
    shop.world.wires.taps.clear()
    assert await within(60, lambda: all("n3" in shard.trusted for shard in shop.shards))


@simulated(shards=2, evict_after_s=120.0)
async def test_a_node_that_has_deleted_its_copy_returns_at_once_if_writes_need_it(shop):
    erasure, etcd = await keep_dropping_out(shop, second_purge_s=NEVER_S), shop.world.etcd
    await reach("n3 to delete a copy", lambda: "n3" not in etcd.state.shards[0].holders)
    shop.world.wires.taps.clear()
    assert not await within(30, lambda: "n3" in etcd.state.shards[0].holders)
    need((await shop.status_after(0, erasure)).state != "complete", "an open erasure")
    shop.world.machines["n2"].kill()
    assert await within(15, lambda: "n3" in etcd.state.shards[0].trusted)
