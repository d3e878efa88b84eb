"""Old folders must not begin a second history. They may commit an entry that was under way, and that was dropped."""

import asyncio

import pytest

from efface.cluster.control import commands as c
from efface.cluster.control.log import Log
from tests.simulation.bundling import Backup, bundled_log, running_on
from tests.simulation.folders import restore_folders
from tests.simulation.plain import record
from tests.simulation.scripted import reach, simulated, within


def commit_stray(entries):
    last = entries.tip
    stray = c.encode(c.Entry(c.FORMAT, last.position + 1, last.link, 0, 0, []))
    entries.swap(last, stray, c.link_of(stray))


async def start_from_copies(shop, has_stray=True):
    """Returns a snapshot, an erasure and the bundle's log, all from after the copies were made."""
    world = shop.world
    await shop.store(record("a", "word", who="ada"), record("b", "word", who="ben"))
    await shop.snapshot()
    await shop.settle()
    backup = Backup(world)
    if has_stray:
        commit_stray(backup.entries)
    taken = await shop.snapshot()
    await shop.certificate(erasure := await shop.erase("ben"))
    status = await shop.ask("get_erasure", id=erasure)

    async def whole_log():
        return (log := await bundled_log(world)) == world.etcd.entries.raw and log

    log = await reach("the bundle to have the whole log", whole_log)
    running_on(world, backup).__enter__()
    return taken, status, log


@pytest.mark.parametrize("delay_s", [0, 2, 70])
@pytest.mark.parametrize("has_stray", [False, True])
@simulated()
async def test_old_folders_wait_and_do_not_start_on_each_others_word(shop, monkeypatch, has_stray, delay_s):
    async def fetch_late(own, *given):
        """As while etcd has yet to elect a leader."""
        await asyncio.sleep(until_s - shop.world.loop.now_s)
        await fetch(own, *given)

    *_, log = await start_from_copies(shop, has_stray)
    fetch, until_s = Log.fetch, shop.world.loop.now_s + delay_s
    monkeypatch.setattr(Log, "fetch", fetch_late)
    assert not await within(60 + delay_s, lambda: shop.is_stored(record("c", "word")))
    assert await bundled_log(shop.world) == log


@simulated()
async def test_a_restore_from_folders_with_a_stray_entry_goes_on_from_the_bundles_log(shop):
    taken, status, log = await start_from_copies(shop)
    await asyncio.sleep(20)
    await restore_folders(shop, Backup(shop.world))
    assert await shop.found("word") == ["a"]
    assert (await bundled_log(shop.world))[: len(log)] == log
    assert (await shop.ask("get_erasure", id=status.id)).completed_at == status.completed_at
    assert (await shop.ask("get_snapshot", id=taken)).state == "ready"
    assert ("snapshots", "verified") in await shop.outcomes(await shop.erase("ada"))
