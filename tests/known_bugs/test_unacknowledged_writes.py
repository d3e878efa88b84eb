"""A write that was never acknowledged is shown, or replaces one that was."""

import asyncio

from efface.base.tasks import attempt
from tests.known_bugs.marks import known_bug
from tests.simulation.plain import record
from tests.simulation.scenarios import NEVER_S, delay, is_a
from tests.simulation.scripted import simulated


@known_bug("update_is_read_and_lost")
@simulated()
async def test_an_update_that_a_reader_was_shown_outlives_its_primary(shop):
    await shop.store(record("ticket", "refund pending", revision=1))
    primary = shop.through(shop.shards[0].primary)
    delay(shop.clients, NEVER_S, lambda _, __, call: is_a(call, "Replicate"))
    shop.world.spawn(primary.is_stored(record("ticket", "refund granted", revision=2)))
    await asyncio.sleep(0.3)
    shown = await attempt(primary.once("get_record", id="ticket"))
    shop.world.wires.taps.clear()
    await shop.fail_over(0)
    await shop.settle()
    assert not shown or (await shop.ask("get_record", id="ticket")).revision >= shown.revision
