"""A restore from folders has an artifact rebuilt only if the inputs may have lost the report of an edit."""

import asyncio

import pytest

from efface.api import schemas as s
from tests.set_up import need
from tests.simulation.bundling import Backup
from tests.simulation.folders import restore_folders
from tests.simulation.plain import record, summary
from tests.simulation.restores.test_folders_of_two_ages import APART, restore_with_one_old_shard
from tests.simulation.scripted import simulated, within
from tests.simulation.writes.test_following import on_last_shard


async def report_edits(shop) -> None:
    await shop.ask("put_settings", s.Settings(refresh_after_s=4))
    await asyncio.sleep(10)


@pytest.mark.parametrize("shards", [1, 2])
@simulated(shards=2)
async def test_a_text_that_was_posted_after_the_last_edit_stays(shop, shards):
    name = await on_last_shard(shop, shards)
    for text in "before", "after":
        await shop.store(record(name, text))
    await shop.store(summary("s", [name], "posted"))
    await report_edits(shop)
    await shop.store(s.Record(name, patch=True, meta={"state": "closed"}))
    await restore_folders(shop, Backup(shop.world))
    shop.start_worker()
    await report_edits(shop)
    assert await shop.text("s") == "posted"


@pytest.mark.parametrize("knows_of_it", [False, True])
@simulated(**APART)
async def test_a_summary_whose_copy_is_from_before_an_edit_was_reported_is_rebuilt(shop, knows_of_it):
    await shop.store(record(name := await on_last_shard(shop, 2), "before"))
    await shop.store(summary("s", [name], "before"))
    await shop.store(record(name, "after"))
    if knows_of_it:
        await shop.store(summary("other", [name], "posted"))
    old = Backup(shop.world)
    need(not (await shop.ask("list_jobs", s.JobsQuery())).waiting, "the report to be still due")
    await report_edits(shop)
    await restore_with_one_old_shard(shop, old, 0)
    shop.start_worker()
    assert await within(60, lambda: shop.has_text("s", "after"))
