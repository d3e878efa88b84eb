"""A row changes its meaning and keeps its seqno, or the archive asks only the live replica whose row it is."""

import asyncio
import contextlib

from efface.base.errors import Refused
from tests.known_bugs.marks import known_bug
from tests.known_bugs.simulated import simulated, within
from tests.simulation.archive_faults import flip
from tests.simulation.plain import record, summary

NAMES = [f"r{n}" for n in range(40)]


async def refill_after_a_spread(shop):
    """Returns the snapshot, which is from before the spread."""
    await shop.store(*(record(name, "canary") for name in NAMES))
    taken = await shop.snapshot()
    await shop.spread(2)
    shop.lose(*shop.shards[0].members)
    await shop.give_up_first_shard()
    await shop.settle()
    return taken


async def left_of_a_new_subject(shop):
    await shop.store(*(record(name, "canary", who="lin") for name in NAMES))
    await shop.certificate(await shop.erase("lin"))
    return await shop.found("canary")


@known_bug("rebuild_after_give_up_leaks")
@simulated(nodes=7, shards=2, evict_after_s=10.0)
async def test_a_rebuild_after_a_give_up_leaves_every_record_within_reach(shop):
    taken = await refill_after_a_spread(shop)
    with contextlib.suppress(Refused):
        await shop.ask("rebuild", id=taken)
    await shop.settle()
    assert await left_of_a_new_subject(shop) == []


@known_bug("snapshot_after_give_up_leaks")
@simulated(nodes=7, shards=2, evict_after_s=10.0)
async def test_a_snapshot_after_a_give_up_leaves_every_record_within_reach(shop):
    await refill_after_a_spread(shop)
    await shop.restore(await shop.snapshot())
    assert await left_of_a_new_subject(shop) == []


@known_bug("older_restore_misses_newer_snapshot")
@simulated(encrypt=False)
async def test_an_erasure_reaches_a_snapshot_that_is_newer_than_the_restored_one(shop):
    await shop.store(record("early", "text"))
    older = await shop.snapshot()
    await shop.store(record("late", "canary"))
    await shop.snapshot()
    await shop.store(record("late", "canary", who="lin"))
    await shop.restore(older)
    await shop.certificate(await shop.erase("lin"))
    assert not shop.archive.holds("canary")


@known_bug("damage_leaves_artifact_in_snapshot")
@simulated(encrypt=False)
async def test_an_erasure_reaches_an_artifact_whose_source_was_damaged(shop):
    await shop.store(record("a", "text"), record("l", "her ticket", who="lin"))
    await shop.store(summary("digest", ["a", "l"], "canary"))
    damaged = await shop.snapshot()
    [(name, data)] = [(name, data) for name, data in shop.archive.objects.items() if b"her ticket" in data]
    flip(shop.archive, name, data.index(b"her ticket"))
    await shop.restore(damaged)
    await shop.snapshot()
    await shop.ask("delete_snapshot", id=damaged)
    await asyncio.sleep(3)
    await shop.certificate(await shop.erase("lin"))
    assert not shop.archive.holds("canary")


@known_bug("restore_from_copy_keeps_erased_text")
@simulated(encrypt=False)
async def test_a_restore_from_an_old_copy_of_the_snapshots_clears_erased_text_from_it(shop):
    await shop.store(record("l", "canary", who="lin"), *(record(name, "text") for name in NAMES))
    first = await shop.snapshot()
    await asyncio.sleep(4)
    copy = dict(shop.archive.objects)
    await shop.certificate(await shop.erase("lin"))
    shop.archive.objects = copy
    if await shop.try_to_restore(first):
        await shop.snapshot()
        await shop.ask("delete_snapshot", id=first)
        assert await within(120, lambda: not shop.archive.holds("canary"))
