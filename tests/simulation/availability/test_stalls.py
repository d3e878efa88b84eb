"""Owed work that makes no progress is a problem of its node, whose log says where the work stands."""

import asyncio
import itertools
from unittest.mock import patch

import pytest

from efface.base import stalls
from efface.base.net import wire
from efface.erasure.custodian import STALLED_S, NodeCustodian
from efface.shard import calls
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


@pytest.mark.parametrize("nodes", [2, 3, 5])
@pytest.mark.parametrize("is_heard", [False, True])
def test_a_shard_that_commits_nothing_is_shown_for_as_long_as_that_lasts(nodes, is_heard, monkeypatch):
    """Large calls between the stores are lost. Unless the primary `is_heard` all the same, term follows term."""

    def drop_large(sender, to, call):
        return 1e6 if isinstance(call, calls.Replicate) and len(wire.encode(call)) > 1400 else None

    @simulated(nodes=nodes, evict_after_s=3600.0)
    async def script(shop):
        async def write():
            for number in itertools.count():
                await shop.is_stored(record(f"r{number}", "long " * 1000))
                await asyncio.sleep(1)

        async def is_shown():
            return any("shard 0" in text and "been at this" in text for text in (await status()).problems)

        async def is_healthy():
            return (await status()).healthy

        def status():
            return shop.world.ask("cluster")

        await shop.store(record("r", "text"))
        shop.world.wires.taps.append(drop_large)
        writing = shop.world.spawn(write())
        await asyncio.sleep(stalls.PATIENCE_S + 3 * stalls.LOOK_S)
        for _ in range(60):
            assert await is_shown()
            await asyncio.sleep(2)
        writing.cancel()
        shop.world.wires.taps.remove(drop_large)
        assert await within(120, is_healthy)

    if is_heard:
        monkeypatch.setattr("efface.shard.replication.succession.SILENT_S", 1e4)
    script()


@simulated()
async def test_a_shard_that_always_has_writes_under_way_is_no_problem(shop):
    async def write(writer):
        for number in itertools.count():
            await shop.store(record(f"{writer}-{number}", "text"))

    shop.world.wires.taps.append(lambda _, __, call: 0.3 if isinstance(call, calls.Replicate) else None)
    writing = [shop.world.spawn(write(writer)) for writer in range(3)]
    for _ in range(20):
        await asyncio.sleep(5)
        assert not (await shop.world.ask("cluster")).problems
    for task in writing:
        task.cancel()
