"""A snapshot that cannot be taken fails, and a new cluster gets its first automatic ones."""

import asyncio

from efface.bundle.stores.objects import ArchiveError
from tests.simulation.plain import record
from tests.simulation.scripted import reach, simulated, within

RECORDS = [record("a", "text", who="ada"), record("b", "text")]


@simulated(nodes=9)
async def test_a_snapshot_fails_if_none_of_nine_voters_can_use_its_place(shop):
    shop.archive.trouble = 1.0
    taken = await shop.ask("create_snapshot")
    await within(120, lambda: not shop.world.etcd.state.snapshots.taking)
    assert (await shop.ask("get_snapshot", id=taken.id)).state == "failed"


@simulated(nodes=1)
async def test_snapshots_that_were_deleted_do_not_use_up_the_first_automatic_ones(shop):
    await shop.ask("put_settings", {"snapshot_interval_s": 86400})
    await shop.store(*RECORDS)
    for _ in range(2):
        await shop.ask("delete_snapshot", id=await shop.snapshot())
    await asyncio.sleep(120)
    assert (await shop.ask("list_snapshots")).snapshots


@simulated(nodes=1)
async def test_a_step_that_fails_after_its_snapshot_has_ended_leaves_no_trouble_behind(shop):
    await shop.store(*RECORDS)
    await shop.snapshot()
    await shop.store(record("c", "text"))
    writing, ended = asyncio.Event(), asyncio.Event()

    async def fail_late(*_):
        del shop.archive.put
        writing.set()
        await ended.wait()
        raise ArchiveError("Read-only file system")

    shop.archive.put = fail_late
    taken = await shop.ask("create_snapshot")
    await reach("a step to write", writing.is_set)
    await shop.ask("delete_snapshot", id=taken.id)
    await asyncio.sleep(1)
    ended.set()
    await asyncio.sleep(120)
    assert not shop.world.etcd.state.snapshots.trouble
