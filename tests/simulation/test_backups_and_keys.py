"""Folders from a backup have the key shares of their day."""

import pytest

from efface.cluster.etcd.calls import Standing
from efface.cluster.keys.keeper import FOLDER
from tests.simulation.archive_faults import move
from tests.simulation.bundling import Backup, bundled_log, running_on
from tests.simulation.plain import record
from tests.simulation.scripted import reach, simulated, within


async def deal_again(shop, cause):
    machines, etcd = shop.world.machines, shop.world.etcd
    dealt_at = etcd.state.position
    if cause == "swap":
        machines["n2"].kill()
        machines["n2"].swap_disk()
        machines["n2"].start()
    elif cause == "add":
        (await shop.admit()).start()
    else:
        for name in machines["n2"].disk.listdir(FOLDER):
            machines["n2"].disk.remove(f"{FOLDER}/{name}")
    await reach("new dealings", lambda: min(each.position for each in etcd.state.dealings.values()) > dealt_at)
    await shop.settle()


@pytest.mark.parametrize("nodes", [3, 5])
@pytest.mark.parametrize("cause", ["swap", "add", "lost shares"])
def test_trusted_folders_open_the_keys_that_were_dealt_again_since(cause, nodes):
    @simulated(nodes=nodes)
    async def script(shop):
        world = shop.world
        await shop.store(record("a", "word", who="ada"), record("b", "word", who="ben"))
        await shop.snapshot()
        await shop.settle()
        backup = Backup(world)
        await deal_again(shop, cause)
        await shop.certificate(await shop.erase("ben"))
        for name, machine in world.machines.items():
            machine.standing = Standing(trusted=name in backup.images)
        shop.lose(*(added := world.machines.keys() - backup.images.keys()))
        running_on(world, backup).__enter__()
        for machine in map(world.machines.get, added):  # it has no backup
            machine.gone, machine.holds, machine.disk_is_current = False, 0, False
            machine.start()
        assert await within(60, lambda: shop.has_text("a", "word"))
        assert await shop.found("word") == ["a"]
        assert (await shop.status_after(120, await shop.erase("ada"))).state == "complete"

        def has_only_living_shares():
            living = {each.hex() for dealing in world.etcd.state.kept_dealings() for each in dealing.share_hashes}
            return all(living.issuperset(machine.disk.listdir(FOLDER)) for machine in world.machines.values())

        assert await within(60, has_only_living_shares) and not world.etcd.state.undealt()
        assert all(world.etcd.state.nodes[name].incarnation == 1 for name in backup.images if name != "n2")

    script()


async def trust_folders_from_before_the_first_snapshot(shop):
    world = shop.world
    await shop.store(record("a", "word", who="ada"), record("b", "word"))
    await shop.settle()
    backup = Backup(world)
    await shop.snapshot()

    async def is_bundled():
        return await bundled_log(world) == world.etcd.entries.raw

    await reach("the bundle to have the whole log", is_bundled)
    for machine in world.machines.values():
        machine.standing = Standing(trusted=True)
    running_on(world, backup).__enter__()
    await reach("the old folders to serve", lambda: shop.has_text("a", "word"))


@simulated()
async def test_an_erasure_says_that_the_snapshots_key_is_lost_and_completes_once_they_are_abandoned(shop):
    await trust_folders_from_before_the_first_snapshot(shop)
    status = await shop.status_after(30, erasure := await shop.erase("ada"))
    assert "lost their shares" in str(status.waiting_on)
    await move(shop.world, abandon=True)
    assert ("snapshots", "abandoned") in await shop.outcomes(erasure)
