"""Old folders must not begin a second history. They may commit an entry that was under way, and that was dropped."""

import asyncio

import pytest

from efface.cluster.control import commands as c
from efface.cluster.control.log import Log
from efface.cluster.etcd.calls import Standing
from tests.simulation.archive_faults import adopt_places, move
from tests.simulation.bundling import Backup, bundled_log, running_on
from tests.simulation.plain import record
from tests.simulation.scripted import reach, simulated, within


def commit_stray(entries):
    last = entries.tip
    stray = c.encode(c.Entry(c.FORMAT, last.position + 1, last.link, 0, 0, []))
    entries.swap(last, stray, c.link_of(stray))


def commit_stray_late(monkeypatch, entries):
    """At the first append, when the nodes have taken the bundle's entries. Etcd may have had no leader until then."""
    append, before = Log._append, entries.tip

    async def append_after_the_stray(log, batch):
        if entries.tip == before:
            await asyncio.sleep(3)
        if entries.tip == before:
            commit_stray(entries)
        await append(log, batch)

    monkeypatch.setattr(Log, "_append", append_after_the_stray)


async def start_from_copies(shop, trusted, has_stray=True):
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
    for name, machine in world.machines.items():
        machine.standing = Standing(trusted=name in trusted)
    running_on(world, backup).__enter__()
    return taken, status, log


@pytest.mark.parametrize("trusted", [("n1", "n2", "n3"), ("n2", "n3"), ("n2",)])
@simulated()
async def test_trusted_folders_with_a_stray_entry_go_on_from_the_bundles_log(shop, trusted):
    taken, status, log = await start_from_copies(shop, trusted)
    assert await within(60, lambda: shop.has_text("a", "word"))
    await shop.settle()
    assert (await bundled_log(shop.world))[: len(log)] == log
    assert await shop.found("word") == ["a"]
    assert (await shop.ask("get_erasure", id=status.id)).completed_at == status.completed_at
    assert (await shop.ask("get_snapshot", id=taken)).state == "ready"
    assert ("snapshots", "verified") in await shop.outcomes(await shop.erase("ada"))


@pytest.mark.parametrize("is_late", [False, True])
@pytest.mark.parametrize("trusted", [("n1", "n2", "n3"), ("n2",)])
@simulated()
async def test_trusted_folders_with_a_stray_entry_still_find_a_replaced_bundle(shop, monkeypatch, trusted, is_late):
    """Etcd has been trimmed, so nothing but the nodes' own logs can tell them."""
    etcd = shop.world.etcd
    await shop.store(record("first", "text"))
    await shop.snapshot()
    shop.bundle.objects.clear()
    await move(shop.world, snapshots=False, abandon=True)
    await reach("the move to end", lambda: not etcd.state.snapshots.moving)
    adopt_places(shop.world)
    await asyncio.sleep(15)  # until the nodes have synced the move
    etcd.entries.trimmed = etcd.state.position - 1
    *_, log = await start_from_copies(shop, trusted, has_stray=not is_late)
    if is_late:
        commit_stray_late(monkeypatch, etcd.entries)
    assert await within(60, lambda: shop.has_text("a", "word"))
    await shop.settle()
    assert (await bundled_log(shop.world))[: len(log)] == log
    assert await shop.found("word") == ["a"]
    assert not any(machine.disk.read_file("control/kept") for machine in shop.world.machines.values())


@pytest.mark.parametrize("has_stray", [False, True])
@pytest.mark.parametrize("delay_s", [2, 70])
@simulated()
async def test_trusted_folders_do_not_start_on_each_others_word(shop, monkeypatch, delay_s, has_stray):
    async def fetch_late(own, position):
        """As while etcd has yet to elect a leader."""
        await asyncio.sleep(until_s - shop.world.loop.now_s)
        await fetch(own, position)

    *_, log = await start_from_copies(shop, shop.world.machines, has_stray)
    fetch, until_s = Log.fetch, shop.world.loop.now_s + delay_s
    monkeypatch.setattr(Log, "fetch", fetch_late)
    assert await within(120, lambda: shop.is_stored(record("c", "word")))
    await asyncio.sleep(delay_s + 10)
    assert (await bundled_log(shop.world))[: len(log)] == log


@simulated()
async def test_old_folders_with_a_stray_entry_wait_unless_they_are_trusted(shop):
    *_, log = await start_from_copies(shop, ())
    assert not await within(60, lambda: shop.is_stored(record("c", "word")))
    assert (await bundled_log(shop.world))[: len(log)] == log


@simulated()
async def test_two_trusted_folders_that_leave_a_stray_entry_do_not_wait_for_the_third(shop):
    await start_from_copies(shop, ("n1", "n3"))
    shop.lose("n2")
    assert await within(60, lambda: shop.has_text("a", "word"))
    assert await shop.found("word") == ["a"]
