"""A writer that gets 429 and comes again is served, however many come after it."""

import asyncio
import contextlib
import itertools

import pytest

from efface.api import schemas as s
from efface.base.errors import Overloaded
from efface.shard.replication import admission, turns
from tests.set_up import need
from tests.simulation.plain import record, summary
from tests.simulation.scenarios import delay, is_a
from tests.simulation.scripted import simulated


@pytest.mark.parametrize("waiting_bytes", [turns.WAITING_BYTES, 4000], ids=["waited too long", "found no room"])
@simulated()
async def test_a_refused_writer_keeps_its_place_before_those_who_came_later(shop, monkeypatch, waiting_bytes):
    async def is_served(name):
        with contextlib.suppress(Overloaded):
            return await shop.once("write_records", s.WriteRecords([s.Record(name, ["ada"])]))

    async def crowd():
        for number in itertools.count():
            shop.world.spawn(is_served(f"r{number}"))
            await asyncio.sleep(0.02)

    await shop.store(s.Record("first", ["ada"]))
    monkeypatch.setattr(admission, "WINDOW_BYTES", 1)
    monkeypatch.setattr(turns, "WORKING_BYTES", 1)
    monkeypatch.setattr(turns, "WAITING_BYTES", waiting_bytes)
    delay(shop.clients, 0.5, lambda _, __, call: is_a(call, "Replicate") and call.changes)
    coming = shop.world.spawn(crowd())
    await asyncio.sleep(2 * turns.WAIT_S)
    refused = need([name for name in "abcde" if not await is_served(name)], "a write to be refused")
    await asyncio.sleep(turns.WAIT_S)
    assert [name for name in refused if not await is_served(name)] == []
    coming.cancel()


@simulated(shards=2, stores=2)
async def test_a_refused_post_of_artifacts_keeps_its_place_before_those_who_came_later(shop):
    async def is_served(name):
        with contextlib.suppress(Overloaded):
            return await shop.once("write_artifacts", s.WriteArtifacts([summary(name, [parent], "text")]))

    async def crowd():
        for number in itertools.count():
            shop.world.spawn(is_served(f"a{number}"))
            await asyncio.sleep(0.02)

    await shop.spread(2)
    await shop.store(record(parent := shop.named_in(1), "text"))
    delay(shop.clients, 0.5, lambda _, __, call: is_a(call, "Describe"))
    coming = shop.world.spawn(crowd())
    await asyncio.sleep(2 * turns.WAIT_S)
    refused = need([name for name in "abcde" if not await is_served(name)], "a post to be refused")
    await asyncio.sleep(turns.WAIT_S)
    assert [name for name in refused if not await is_served(name)] == []
    coming.cancel()


@simulated(nodes=1)
async def test_a_post_of_no_artifacts_takes_no_turn(shop):
    await shop.store(record("r", "text"))
    assert (await shop.once("write_artifacts", s.WriteArtifacts([]))).results == []
