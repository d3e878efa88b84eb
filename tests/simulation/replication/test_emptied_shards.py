"""A shard whose replicas all come back with nothing is lost, and does not pass for repaired."""

import asyncio
from functools import partial

import pytest

from efface.api import schemas as s
from efface.base.disk import RealDisk
from efface.base.tasks import attempt, insist
from efface.cluster.etcd.calls import Standing
from efface.cluster.etcd.rollback_counters import LEAP
from efface.cluster.keys.replica_keys import FOLDER, has_lost_replicas, manifest_of
from tests.set_up import need
from tests.simulation.plain import record
from tests.simulation.restores.test_lost_shards import a_tenant_on_each_shard, bare, found, losing, put, snapshot
from tests.simulation.scenarios import NEVER_S, delay, is_a
from tests.simulation.scripted import losing_writes, reach, simulated, within
from tests.simulation.settling import has_lost_disks, unwhole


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


@losing_writes()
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
        rollback_counters = {"empty": 0, "old": LEAP + 99, "right": LEAP + 101}

        for leaps, kind in enumerate([*wrong, "right"], 1):
            for machine in machines:
                machine.kill()
                disk, databases = (old if kind == "old" else right)[machine]
                machine.swap_disk(None if kind == "empty" else (disk.image(), databases.after_kill()))
                machine.standing = Standing(rollback_counter=rollback_counters[kind], lost_counter=leaps * LEAP + 100)
                machine.start()
            for _ in range(2 * (kind != "right")):  # the second start finds the disk current
                await asyncio.sleep(15.0)
                assert any(problem.startswith("lost: ") for problem in (await world.ask("cluster")).problems)
                for machine in machines:
                    machine.kill()
                    machine.standing = Standing(rollback_counter=(leaps + 1) * LEAP + 100)
                    machine.start()
        assert await found(world, tenant) == ["ann's", "bob's", "late"]
        await world.until(lambda: unwhole(world) or has_lost_disks(world), 120)

    run()


def start_on(machine, image, rollback_counter=0, lost_counter=0):
    machine.kill(power=True)
    machine.swap_disk(image and (image[0].image(), image[1].after_kill()))
    machine.standing = Standing(rollback_counter=rollback_counter, lost_counter=lost_counter)
    machine.start()


async def is_lost(shop):
    await asyncio.sleep(20)
    return any(problem.startswith("lost: ") for problem in (await shop.ask("cluster")).problems)


@simulated(nodes=7, encrypt=False)
async def test_a_disk_is_whole_no_longer_once_its_replacement_has_taken_a_write(shop):
    await shop.store(record("early", "word"))
    *others, swapped = map(shop.world.machines.get, shop.shards[0].members)
    swapped.kill(power=True)
    right = swapped.disk, swapped.databases
    delay(shop.clients, NEVER_S, lambda _, to, call: to.node == swapped.name and is_a(call, "Fingerprints"))
    start_on(swapped, None, 0, LEAP + 100)
    await reach("the empty disk to be noted", lambda: shop.shards[0].suspect)
    await shop.store(record("late", "word"))
    need(shop.shards[0].suspect == (swapped.name,), "a write while the disk is being filled")
    for machine in *others, swapped:
        machine.kill(power=True)
    shop.world.wires.taps.clear()
    for machine in others:
        start_on(machine, None, 0, LEAP + 100)
    start_on(swapped, right, LEAP + 101, 2 * LEAP + 200)
    assert await is_lost(shop)
    await shop.give_up_first_shard()
    assert await within(60, lambda: shop.has_text("early", "word"))


@pytest.mark.parametrize("nodes", [2, 3])
def test_writes_to_a_shard_that_was_empty_when_a_folder_was_lost_add_nothing_to_the_log(nodes):
    @simulated(nodes=nodes, shards=2)
    async def script(shop):
        await shop.store(record("early", "word"))
        for machine in shop.world.machines.values():
            machine.kill()
        shop.world.machines["n2"].disk.remove_tree(FOLDER)
        for machine in shop.world.machines.values():
            machine.start()
        await shop.settle()
        await (later := shop.other("later")).store(record("first", "word"))
        position = shop.world.etcd.state.position
        for number in range(30):
            await later.store(record(f"r{number}", "word"))
        assert shop.world.etcd.state.position < position + 10

    script()


@pytest.mark.parametrize("is_heard", [True, False])
@simulated(nodes=7, encrypt=False)
async def test_a_disk_that_was_put_back_is_known_when_it_is_put_back_again(shop, is_heard):
    """If its new rollback counter was never heard, the disk that had made way for it must not be taken for it."""
    await shop.store(record("early", "word"))
    first, second, third = machines = list(map(shop.world.machines.get, shop.shards[0].members))
    old = first.disk.image(), first.databases.after_kill()
    await shop.store(record("late", "word"))
    for machine in machines:
        machine.kill(power=True)
    right = first.disk, first.databases
    start_on(first, old, LEAP + 99, LEAP + 100)
    start_on(second, None, 0, LEAP + 100)
    start_on(third, None, 0, LEAP + 100)
    need(await is_lost(shop), "the shard to be lost")
    third.kill(power=True)  # so that no merge ends
    start_on(first, right, LEAP + 101, 2 * LEAP + 200)
    await asyncio.sleep(5)
    heard = 3 * LEAP + 300 if is_heard else 2 * LEAP + 200
    start_on(first, None, 0, heard)
    third.start()
    need(await is_lost(shop), "the shard to be lost again")
    start_on(first, right if is_heard else old, heard + 1, heard + LEAP + 100)
    assert await is_lost(shop) != is_heard
    assert not is_heard or await shop.found("word") == ["early", "late"]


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
