"""Each shard begins its night by itself."""

import asyncio

from efface.shard.jobs import nightly
from tests.known_bugs.marks import known_bug
from tests.simulation.scripted import reach, simulated
from tests.simulation.test_condense_in_spread import each_gets_one_summary, fill


@known_bug("condense_misses_moving_records")
@simulated(nodes=1, shards=3, builtin_workers=True)
async def test_a_night_takes_the_records_that_move_during_it(shop, monkeypatch):
    await fill(shop)
    condense, has_its_turn, waiting = nightly.condense, asyncio.Event(), []

    async def after_other_tenants(*arguments):
        waiting.append(arguments)
        await has_its_turn.wait()
        return await condense(*arguments)

    monkeypatch.setattr(nightly, "condense", after_other_tenants)
    shop.world.machines["n1"].skew_ms += nightly.DAY_MS
    await reach("the night to begin", lambda: waiting)
    await asyncio.sleep(2 * nightly.CHECK_S)
    await shop.spread(3)
    has_its_turn.set()
    assert await each_gets_one_summary(shop)
