"""A posted text is rebuilt only for an edit that came after it, however late or often an earlier one is reported."""

import pytest

from efface.api import schemas as s
from tests.set_up import need
from tests.simulation.bundling import Backup
from tests.simulation.plain import record, summary
from tests.simulation.restores.test_folder_summaries import report_edits
from tests.simulation.restores.test_folders_of_two_ages import APART, restore_with_one_old_shard
from tests.simulation.scripted import simulated
from tests.simulation.writes.test_following import on_last_shard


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
    for write, text in (s.Record(name, patch=True, meta={"state": "open"}), "posted"), (record(name, "last"), "last"):
        await shop.store(write)
        await report_edits(shop)
        assert await shop.text("s") == text


@pytest.mark.parametrize("shards", [1, 2])
@simulated(shards=2)
async def test_of_many_patched_parents_only_one_that_is_edited_after_the_post_has_it_rebuilt(shop, shards):
    names = [f"r{number}" for number in range(12)]
    await shop.store(*(record(name, "before") for name in names))
    await shop.spread(shards)
    await shop.store(summary("first", names, "posted"))
    for at, name in enumerate(names):  # each ends at another version
        await shop.store(*(record(name, f"edit {number}") for number in range(at + 1)))
    await shop.store(summary("kept", names[1:], "posted"), summary("outdated", names, "posted"))
    await shop.store(*(s.Record(name, patch=True, meta={"state": "closed"}) for name in names))
    await shop.store(record(names[0], "last"))
    shop.start_worker()
    await report_edits(shop)
    assert await shop.text("kept") == "posted"
    assert (await shop.text("outdated")) != "posted"
