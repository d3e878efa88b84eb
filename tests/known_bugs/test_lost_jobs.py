"""A job is lost, is stale, or stays set aside."""

import asyncio

from efface.shard.jobs.nightly import DAY_MS
from tests.known_bugs.marks import known_bug, need
from tests.known_bugs.simulated import reach, simulated, within
from tests.simulation.machine import EPOCH_MS
from tests.simulation.plain import record, summary

NIGHT_S = 2 * 3600  # the default of `nightly_at`


@known_bug("repeated_post_drops_summary")
@simulated(nodes=1)
async def test_the_same_post_again_keeps_a_summary(shop):
    await shop.store(record("t1", "refund"))
    await shop.store(summary("week", ["t1"]))
    await shop.complete(*await reach("its job", shop.lease))
    await shop.store(record("t1", "refund", meta={"status": "closed"}))
    need(await shop.text("week"), "the summary")
    await shop.store(summary("week", ["t1"]))
    assert await shop.text("week") == "refund"


def set_clock(world, second_of_day):
    """Forwards, to the next such time."""
    [machine] = world.machines.values()
    machine.skew_ms += (1000 * second_of_day - EPOCH_MS - machine.skew_ms - int(world.loop.now_s * 1000)) % DAY_MS


@known_bug("nightly_at_ignored")
@simulated(nodes=1)
async def test_a_change_of_nightly_at_needs_no_restart(shop):
    await shop.store(record("t1", "text"))
    await shop.ask("put_settings", {"nightly_at": "23:00"})
    set_clock(shop.world, 23 * 3600 - 30)
    assert await within(120, shop.lease), "nothing is condensed at the new time"


@known_bug("restart_skips_night")
@simulated(nodes=1)
async def test_a_restart_at_night_does_not_skip_the_nightly_job(shop):
    await shop.store(record("t1", "text"))
    set_clock(shop.world, NIGHT_S - 60)
    await asyncio.sleep(59.9)
    shop.world.machines["n1"].kill()
    await asyncio.sleep(2)
    shop.world.machines["n1"].start()
    assert await within(120, shop.lease), "nothing is condensed until the next night"
