"""A restore that may have lost the report of an edit takes every past edit for unreported."""

import pytest

from efface.api import schemas as s
from tests.known_bugs.marks import known_bug
from tests.set_up import need
from tests.simulation.bundling import Backup
from tests.simulation.plain import record, summary
from tests.simulation.scripted import simulated
from tests.simulation.test_folder_summaries import report_edits
from tests.simulation.test_folders_of_two_ages import APART, restore_with_one_old_shard
from tests.simulation.test_following import on_last_shard


@known_bug("restore_rebuilds_posted_text")
@pytest.mark.parametrize("source", ["a snapshot", "folders of two ages"])
@simulated(**APART)
async def test_a_restore_keeps_a_text_that_was_posted_after_the_last_edit(shop, source):
    name = await on_last_shard(shop, 2)
    for text in "before", "after":
        await shop.store(record(name, text))
    await shop.store(summary("s", [name], "posted"))
    await report_edits(shop)
    old = Backup(shop.world)
    await shop.store(s.Record(name, patch=True, meta={"state": "closed"}))
    await shop.store(summary("other", [name], "posted"))
    need(not (await shop.ask("list_jobs", s.JobsQuery())).waiting, "no build to be due")
    if source == "a snapshot":
        await shop.restore(await shop.snapshot())
    else:
        await restore_with_one_old_shard(shop, old, 1)
    shop.start_worker()
    await report_edits(shop)
    assert await shop.text("s") == "posted"
