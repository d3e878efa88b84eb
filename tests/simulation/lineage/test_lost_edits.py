"""Summaries follow an edit though a loss has taken the edit, or the word of it."""

import asyncio
from unittest import mock

import pytest

from efface.api import schemas as s
from efface.snapshots.take import saving
from tests.set_up import need
from tests.simulation.plain import record, summary
from tests.simulation.proof.test_counts import restart_all
from tests.simulation.restores.test_after_give_ups import lose_and_give_up
from tests.simulation.scripted import PATIENCE_S, losing_writes, reach, simulated, within
from tests.simulation.spreading.test_given_up_moves import NAMES, SHAPE, held_by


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
    """They gave each record the chunk `before`. Returns the worker."""
    await shop.ask("put_settings", s.Settings(refresh_after_s=6))
    await (write(shop, *saved) if saved else shop.store(record("kept", "canary")))
    await shop.spread(2)
    await shop.snapshot()
    await write(shop, *saved, "before")
    worker = await summarise(shop)
    await lose_and_give_up(shop, 1)
    return worker


@simulated(**SHAPE)
async def test_summaries_follow_a_lost_record_that_is_sent_again_as_edited(shop):
    await lose_the_second_shards_writes(shop)
    await write(shop, "after")
    assert await have_followed(shop)


@pytest.mark.parametrize("moves", [False, True])
@simulated(**SHAPE)
async def test_a_summary_follows_a_lost_reply_that_is_sent_again_as_edited(shop, moves):
    await lose_the_second_shards_writes(shop, "opening")
    if moves:
        await shop.spread(3)
    await write(shop, "opening", "after")
    assert await have_followed(shop)


@losing_writes()
@simulated(**SHAPE)
async def test_a_summary_drops_a_lost_reply_that_is_left_out_and_stays_at_later_replies(shop):
    worker = await lose_the_second_shards_writes(shop, "opening")
    await write(shop, "opening")
    assert await within(PATIENCE_S, lambda: finds(shop, "before", 0))
    worker.cancel()
    await write(shop, "opening")
    assert not await queued(shop)
    await write(shop, "opening", "first")
    await shop.store(record(new := shop.named_in(second_shard(shop), "new"), "opening"))
    await shop.store(summary("of the new", [new], "opening"))
    worker = shop.start_worker()
    await reach("the first change to be followed", lambda: finds(shop, "first", len(NAMES) + len(held_by(shop, 1))))
    await asyncio.sleep(12)  # for the records' marks to be cleared
    worker.cancel()
    await shop.store(*(record(name, "opening", "first", "second") for name in [*NAMES, new]))
    assert not await queued(shop)


def second_shard(shop):
    return shop.world.etcd.state.tenants[shop.world.digests.tenant(shop.name)].shards[1]


async def queued(shop):
    await asyncio.sleep(12)
    return (await shop.ask("list_jobs", s.JobsQuery())).waiting


@simulated(**SHAPE)
async def test_a_build_that_has_read_a_lost_reply_is_not_stored_over_its_edit(shop):
    await shop.spread(2)
    await shop.store(record(name := held_by(shop, 1)[0], "opening"))
    await shop.snapshot()
    await shop.store(record(name, "opening", "before"))
    await shop.store(summary("of it", [name]))
    [job] = await reach("the build", lambda: shop.lease("summary", lease_s=600))
    await lose_and_give_up(shop, 1)
    await shop.store(record(name, "opening"))
    await shop.store(record(name, "opening", "after"))
    assert await shop.complete(job) == ["expired"]


async def snapshot_around(shop, change):
    """The change comes after the slice is listed, and before its items are read."""
    read, is_listed, is_changed = saving._Step.write_records, asyncio.Event(), asyncio.Event()

    async def read_later(step):
        if len(step._progress.missing) >= len(NAMES):
            is_listed.set()
            await is_changed.wait()
        return await read(step)

    with mock.patch.object(saving._Step, "write_records", read_later):
        taking = shop.world.spawn(shop.snapshot())
        await reach("the slice to be listed", is_listed.is_set)
        await change()
        is_changed.set()
        return await taking


@simulated()
async def test_a_rebuild_that_is_queued_while_a_snapshot_is_saved_survives_its_restore(shop):
    await write(shop, "before")
    (await summarise(shop)).cancel()
    await shop.snapshot()
    await write(shop, "after")
    await shop.restore(await snapshot_around(shop, lambda: shop.ask("condense")))
    shop.start_worker()
    assert await within(PATIENCE_S, lambda: finds(shop, "before", 0))
    assert {f"of {name}" for name in NAMES} <= set(await shop.found("after"))


@simulated()
async def test_a_summary_follows_a_lost_reply_that_it_gained_while_a_snapshot_was_saved(shop):
    async def reply_and_build():
        await write(shop, "opening", "before")
        (await summarise(shop)).cancel()

    await shop.ask("put_settings", s.Settings(refresh_after_s=6))
    await write(shop, "opening")
    await shop.snapshot()
    await shop.store(*(summary(f"of {name}", [name]) for name in NAMES))
    await shop.restore(await snapshot_around(shop, reply_and_build))
    need(await shop.found("before") == [f"of {name}" for name in NAMES], "summaries that are newer than their records")
    await write(shop, "opening", "after")
    shop.start_worker()
    assert await have_followed(shop)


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
