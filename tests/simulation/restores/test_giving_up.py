"""Giving a shard up keeps all that the snapshot and the copies on living nodes have, and brings nobody back."""

import asyncio
from unittest.mock import patch

import pytest

from efface.api import schemas as s
from efface.base.errors import Refused
from efface.base.tasks import insist
from tests.simulation.replication.test_clean_stops import start, stop
from tests.simulation.restores.test_lost_shards import bare, erase, found, outcomes, put, snapshot, switch_off
from tests.simulation.scenarios import NEVER_S, delay, is_a


async def drop_one(clients):
    """The first replica of the first shard stops, and no spare catches up. Returns it."""
    members = clients.world.etcd.state.shards[0].in_sync
    delay(
        clients, NEVER_S, lambda _, to, call: is_a(call, "Fingerprints") and call.shard == 0 and to.node not in members
    )
    await stop(clients.world, members[0])
    return members[0]


async def lose_all_but(world, dropped):
    """The shard's members go for good, and the replica that was dropped comes back."""
    switch_off(world, world.etcd.state.shards[0].members)
    world.wires.taps.clear()
    start(world, [dropped])
    await asyncio.sleep(20)


@pytest.mark.parametrize("restarts", [False, True])
def test_an_old_copy_is_kept_and_learns_what_its_records_have_gained_since(restarts):
    @bare(shards=1, evict_after_s=60.0)
    async def run(clients):
        world = clients.world
        for name in "plain", "taken", "shared":
            await put(world, "t", name, "ann")
        parents = [s.Parent(record="plain")]
        await world.ask("write_artifacts", "t", s.WriteArtifacts([s.Artifact("a", "summary", parents, text="kept")]))
        dropped = await drop_one(clients)
        assert [await put(world, "t", "taken", "bob"), await put(world, "t", "shared", "cy")] == ["stored"] * 2
        await erase(world, "t", "bob")
        await lose_all_but(world, dropped)
        if restarts:
            delay(clients, NEVER_S, lambda sender, *_: sender[:2] == (dropped, "store"))
        await world.ask("give_up_shard", id="0")
        if restarts:
            world.machines[dropped].kill()
            world.wires.taps.clear()
            world.machines[dropped].start()
        assert await found(world, "t") == ["plain", "shared"]
        assert (await world.ask("get_artifact", "t", id="a")).text == "kept"
        await outcomes(world, await erase(world, "t", "cy"))
        assert await found(world, "t") == ["plain"]

    run()


@bare(nodes=3, shards=1, evict_after_s=3600.0)
async def test_of_a_copy_and_the_snapshot_the_newer_version_is_kept(clients):
    world = clients.world

    async def write(name, text):
        records = s.WriteRecords([s.Record(name, ["ann"], [s.Chunk(text, [1.0, 0.0])])])
        assert (await insist(lambda: world.ask("write_records", "t", records))).results[0].status == "stored"

    await write("r", "word first")
    await snapshot(world)  # so that the old disks have their shares of the archive's key
    images = {name: (m.disk.image(), m.databases.after_kill()) for name, m in world.machines.items()}
    await write("r", "word second")
    await snapshot(world)
    world.wires.cuts.append(lambda one, to: "store" in (one.role, to.role) and "n3" in (one.node, to.node))
    for name in "n1", "n2":
        world.machines[name].kill()
        world.machines[name].swap_disk(images[name])
    start(world, ["n1", "n2"])
    await asyncio.sleep(3.0)
    switch_off(world, ["n3"])
    await asyncio.sleep(10.0)
    await world.ask("give_up_shard", id="0")
    assert await found(world, "t") == ["r"]
    assert (await world.ask("get_record", "t", id="r")).chunks[0].text == "word second"


@bare(shards=3, nodes=9, evict_after_s=3600.0)
async def test_an_old_copy_brings_back_no_record_that_has_moved_to_another_shard(clients):
    world, names = clients.world, [f"r{number}" for number in range(20)]
    for name in names:
        await put(world, "t", name, f"{name}'s")
    dropped = await drop_one(clients)
    await world.ask("put_tenant", "t", s.TenantSettings(2))
    await world.until(lambda: world.etcd.state.spreading, 60)
    await lose_all_but(world, dropped)
    await world.ask("give_up_shard", id="0")
    assert await found(world, "t") == sorted(names)


@patch("efface.cluster.control.write_backups.are_wanted", lambda _: False)
@bare(shards=1, evict_after_s=60.0)
async def test_a_repeat_after_the_reload_still_says_what_was_lost(clients):
    world = clients.world
    await put(world, "t", "a", "ann")
    dropped = await drop_one(clients)
    await put(world, "t", "lost", "bob")
    await lose_all_but(world, dropped)
    first = await world.ask("give_up_shard", request=s.GiveUp("once"), id="0")
    assert await found(world, "t") == ["a"] and not world.etcd.state.snapshots.reloads
    assert (await world.ask("give_up_shard", request=s.GiveUp("once"), id="0")).tenants == first.tenants
    with pytest.raises(Refused, match=f"given up earlier.*tenants are: {', '.join(first.tenants)}$"):
        await world.ask("give_up_shard", request=s.GiveUp("again"), id="0")
