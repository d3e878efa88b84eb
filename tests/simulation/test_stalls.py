"""Owed work that makes no progress is a problem of its node, whose log says where the work stands."""

import asyncio
from unittest.mock import patch

from efface.base import stalls
from efface.erasure.custodian import STALLED_S, NodeCustodian
from efface.shard.writes import pending
from tests.simulation.plain import record
from tests.simulation.scripted import simulated, within


class Stall:
    def __init__(self, shop, owner, name):
        self.shop, self.is_over, sound = shop, False, getattr(owner, name)

        async def stand_still(*arguments):
            while not self.is_over:
                await asyncio.sleep(1)
            await sound(*arguments)

        self.patched = patch.object(owner, name, stand_still)

    async def is_shown_until_it_ends(self, text, after_s):
        async def is_shown():
            return any(text in problem for problem in (await self.shop.world.ask("cluster")).problems)

        async def is_healthy():
            return (await self.shop.world.ask("cluster")).healthy

        with patch.object(stalls, "log") as log:
            assert await within(after_s + 60, is_shown, 5)
        assert "stand_still" in str(log.warning.call_args_list)
        self.is_over = True
        return await within(60, is_healthy)


@simulated()
async def test_a_primary_that_never_opens_its_shard_for_writes_is_shown(shop):
    await shop.store(record("r", "text"))
    with (stall := Stall(shop, pending, "finish_all")).patched:
        (machine := shop.world.machines[shop.shards[0].primary]).freeze()
        await asyncio.sleep(10)
        machine.thaw()
        assert await stall.is_shown_until_it_ends("opening shard 0 for writes", stalls.PATIENCE_S + 60)


@simulated(evict_after_s=3600.0)
async def test_a_node_that_never_signs_is_shown(shop):
    await shop.store(record("r", "text", who="ada"))
    with (stall := Stall(shop, NodeCustodian, "_sign")).patched:
        erasure = await shop.erase("ada")
        assert await stall.is_shown_until_it_ends("signing for erasures on shard 0", STALLED_S)
    assert await shop.certificate(erasure)
