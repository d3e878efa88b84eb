"""Summaries follow an edit though a loss has taken the edit, or the word of it."""

import asyncio
from unittest import mock

import pytest

from efface.api import schemas as s
from efface.snapshots import slices
from tests.set_up import need
from tests.simulation.plain import record, summary
from tests.simulation.scripted import PATIENCE_S, reach, simulated, within
from tests.simulation.test_after_give_ups import lose_and_give_up
from tests.simulation.test_counts import restart_all
from tests.simulation.test_given_up_moves import NAMES, SHAPE


async def finds(shop, word, count):
    return len(await shop.found(word)) == count


async def write(shop, *texts):
    await shop.store(*(record(name, *texts) for name in NAMES))


async def summarise(shop):
    """The records have the word `before`. Returns the worker."""
    await shop.store(*(summary(f"of {name}", [name]) for name in NAMES))
    worker = shop.start_worker()
    await reach("the summaries", lambda: finds(shop, "before", 2 * len(NAMES)))
    return worker


async def have_followed(shop):
    return await within(PATIENCE_S, lambda: finds(shop, "after", 2 * len(NAMES))) and not await shop.found("before")


@pytest.mark.parametrize("restarts", [False, True])
@simulated(**SHAPE)
async def test_summaries_follow_an_edit_again_once_their_shard_has_gone_back_to_a_snapshot(shop, restarts):
    await shop.ask("put_settings", s.Settings(refresh_after_s=6))
    await write(shop, "before")
    await shop.spread(2)
    await summarise(shop)
    await shop.snapshot()
    await write(shop, "after")
    await reach("the summaries to follow", lambda: finds(shop, "before", 0))
    await asyncio.sleep(12)  # for the records' marks to be cleared
    await lose_and_give_up(shop)
    if restarts:
        restart_all(shop)
    await write(shop, "after")
    assert await have_followed(shop)


async def lose_the_second_shards_writes(shop, *saved):
    await shop.ask("put_settings", s.Settings(refresh_after_s=6))
    await (write(shop, *saved) if saved else shop.store(record("kept", "canary")))
    await shop.spread(2)
    await shop.snapshot()
    await write(shop, *saved, "before")
    await summarise(shop)
    await lose_and_give_up(shop, 1)
    await write(shop, *saved, "after")


@simulated(**SHAPE)
async def test_summaries_follow_a_lost_record_that_is_sent_again_as_edited(shop):
    await lose_the_second_shards_writes(shop)
    assert await have_followed(shop)


@simulated()
async def test_a_rebuild_that_is_queued_while_a_snapshot_is_saved_survives_its_restore(shop):
    await write(shop, "before")
    (await summarise(shop)).cancel()
    await shop.snapshot()
    await write(shop, "after")
    read, is_listed, is_reported = slices._with_ancestors, asyncio.Event(), asyncio.Event()

    async def read_later(live, listed, keys):
        if len(keys) >= len(NAMES):
            is_listed.set()
            await is_reported.wait()
        async for item in read(live, listed, keys):
            yield item

    with mock.patch.object(slices, "_with_ancestors", read_later):
        saving = shop.world.spawn(shop.snapshot())
        await reach("the slice to be listed", is_listed.is_set)
        await shop.ask("condense")
        is_reported.set()
        snapshot = await saving
    await shop.restore(snapshot)
    shop.start_worker()
    assert await within(PATIENCE_S, lambda: finds(shop, "before", 0))
    assert {f"of {name}" for name in NAMES} <= set(await shop.found("after"))


@simulated(**SHAPE)
async def test_summaries_follow_an_edit_from_before_the_snapshot_of_a_record_that_has_moved_since(shop):
    await write(shop, "before")
    await summarise(shop)
    await write(shop, "after")
    await shop.snapshot()
    need(await shop.found("before"), "the snapshot to come before the summaries follow")
    await shop.spread(2)
    await shop.ask("put_settings", s.Settings(refresh_after_s=6))
    await reach("the summaries to follow", lambda: finds(shop, "before", 0))
    await asyncio.sleep(12)  # for the records' marks to be cleared
    await lose_and_give_up(shop)
    assert await have_followed(shop)
