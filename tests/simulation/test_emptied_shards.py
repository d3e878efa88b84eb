"""A shard whose replicas all come back with nothing is lost, and does not pass for repaired."""

import asyncio
from functools import partial

import pytest

from efface.api import schemas as s
from efface.base.disk import RealDisk
from efface.base.tasks import attempt, insist
from efface.cluster.etcd.calls import Standing
from efface.cluster.etcd.stamps import LEAP
from efface.cluster.keys.replica_keys import FOLDER, has_lost_replicas, manifest_of
from tests.simulation.plain import record
from tests.simulation.scripted import reach, simulated
from tests.simulation.settling import unwhole
from tests.simulation.test_lost_shards import (
    a_tenant_on_each_shard,
    bare,
    found,
    losing,
    put,
    snapshot,
)


async def empty_all_replicas_of_the_first_shard(world, how):
    """Returns its tenant, and each node's earlier disk."""
    tenant, nodes = (await a_tenant_on_each_shard(world))[0], losing(world, 0)[0]
    await snapshot(world)
    await put(world, tenant, "late", "eve")
    earlier = {}
    for machine in map(world.machines.get, nodes):
        machine.kill(power=True)
        earlier[machine] = machine.disk.image(), machine.databases.after_kill()
        machine.swap_disk() if how == "disk" else machine.disk.remove_tree(FOLDER)
    for _ in range(2):  # the second start finds a folder
        for machine in earlier:
            machine.kill()
            machine.start()
        await asyncio.sleep(15.0)
        assert any(problem.startswith("lost: ") for problem in (await world.ask("cluster")).problems)
        hits = await attempt(world.ask("search", tenant, s.Search(text="word")))
        assert hits is None or hits.partial
    return tenant, earlier


@pytest.mark.parametrize("how", ["disk", "folder"])
def test_a_shard_whose_replicas_all_come_back_empty_is_lost_until_it_is_given_up(how):
    @bare(evict_after_s=3600.0)
    async def run(clients):
        world = clients.world
        tenant, _ = await empty_all_replicas_of_the_first_shard(world, how)
        for number in losing(world, 0)[1]:
            await insist(partial(world.ask, "give_up_shard", id=str(number)))
        assert await found(world, tenant) == ["ann's", "bob's"]
        await world.until(lambda: unwhole(world), 120)

    run()


@bare(evict_after_s=3600.0)
async def test_such_a_shard_loses_nothing_if_one_of_its_disks_is_put_back(clients):
    world = clients.world
    tenant, earlier = await empty_all_replicas_of_the_first_shard(world, "disk")
    machine, image = earlier.popitem()
    machine.kill()
    machine.swap_disk(image)
    machine.start()
    assert await found(world, tenant) == ["ann's", "bob's", "late"]


@pytest.mark.parametrize("wrong", [["empty", "old"], ["old", "empty", "old"], ["old"], ["empty"]], ids="-".join)
def test_only_the_disks_that_were_lost_end_the_loss_whichever_came_between(wrong):
    @bare(evict_after_s=3600.0)
    async def run(clients):
        world = clients.world
        tenant, machines = (await a_tenant_on_each_shard(world))[0], list(map(world.machines.get, losing(world, 0)[0]))
        old = {machine: (machine.disk.image(), machine.databases.after_kill()) for machine in machines}
        await put(world, tenant, "late", "eve")
        for machine in machines:
            machine.kill(power=True)
        right = {machine: (machine.disk, machine.databases) for machine in machines}
        stamps = {"empty": 0, "old": LEAP + 99, "right": LEAP + 101}

        for leaps, kind in enumerate([*wrong, "right"], 1):
            for machine in machines:
                machine.kill()
                disk, databases = (old if kind == "old" else right)[machine]
                machine.swap_disk(None if kind == "empty" else (disk.image(), databases.after_kill()))
                machine.standing = Standing(stamp=stamps[kind], lost_stamp=leaps * LEAP + 100)
                machine.start()
            for _ in range(2 * (kind != "right")):  # the second start finds the disk current
                await asyncio.sleep(15.0)
                assert any(problem.startswith("lost: ") for problem in (await world.ask("cluster")).problems)
                for machine in machines:
                    machine.kill()
                    machine.standing = Standing(stamp=(leaps + 1) * LEAP + 100)
                    machine.start()
        assert await found(world, tenant) == ["ann's", "bob's", "late"]
        await world.until(lambda: unwhole(world) or world.etcd.state.losses.stamps, 120)

    run()


def test_a_node_whose_tenants_have_all_been_erased_has_lost_no_replica(tmp_path):
    (disk := RealDisk(tmp_path)).write_file(manifest := manifest_of(f"{FOLDER}/1/0"), bytes(64))
    assert not has_lost_replicas(disk)
    disk.write(manifest, 32, b"a segment")
    assert has_lost_replicas(disk)


@simulated(nodes=7, encrypt=False, evict_after_s=5.0)
async def test_a_replica_that_is_no_longer_wanted_makes_the_shard_whole_if_it_has_every_write(shop):
    await shop.store(record("r", "text"))
    first, *others = map(shop.world.machines.get, shop.shards[0].members)
    first.kill()
    await reach("it to be dropped", lambda: first.name not in shop.shards[0].members, 0.001)
    for machine in others:
        machine.kill()
        machine.swap_disk()
    await reach("it to be unwanted", lambda: first.name not in shop.shards[0].wanted)
    for machine in *others, first:
        machine.start()
    await shop.settle()
    assert await shop.found("text") == ["r"]
