"""Damage to every copy of a segment cannot be mended from a peer, so the shard is lost until it is given up."""

import asyncio

import pytest

from efface.api import schemas as s
from efface.base.tasks import attempt
from efface.cluster.control import commands as c
from efface.engine.storage.layout import SLOT_BYTES, slot_offset
from tests.damage import DAMAGES, deleted, flipped, zeroed
from tests.set_up import need
from tests.simulation.plain import record, summary
from tests.simulation.scenarios import is_a
from tests.simulation.scripted import reach, simulated
from tests.simulation.settling import owes_merges

NAMES = sorted(f"r{number}" for number in range(60))


async def fill(shop):
    await shop.store(*(record(name, "words " * 100) for name in NAMES))
    await shop.other("neighbour").store(record("r", "text"))
    await shop.settle()


def restart_all(shop, damage=None, names=()):
    machines = [shop.world.machines[name] for name in names or shop.world.machines]
    for machine in machines:
        machine.kill()
        if damage:
            [path] = [path for path in machine.disk.paths() if shop.world.digests.tenant(shop.name).hex() in path]
            data = damage(machine.disk.read_file(path))
            machine.disk.shred_file(path) if data is None else machine.disk.write_file(path, data)
    for machine in machines:
        machine.start()


@pytest.mark.parametrize("damage", DAMAGES)
@pytest.mark.parametrize("nodes", [1, 3])
def test_a_shard_that_is_damaged_alike_on_every_replica_is_lost_until_it_is_given_up(nodes, damage):
    @simulated(nodes=nodes)
    async def run(shop):
        await fill(shop)
        await shop.snapshot()
        await shop.other("neighbour").store(record("late", "text"))
        for each in damage, None:
            restart_all(shop, each)
            erasure = await shop.erase(f"of {NAMES[0]}")
            await asyncio.sleep(150)  # longer than a sweep takes
            assert any(problem.startswith("lost: ") for problem in (await shop.ask("cluster")).problems)
            found = await attempt(shop.once("search", s.Search(text="words")))
            assert found is None or found.partial
        await shop.give_up_first_shard()
        await shop.certificate(erasure)
        for _ in range(2):
            await shop.settle()
            assert await shop.found("words") == NAMES[1:]
            assert await shop.other("neighbour").found("text") == ["late", "r"]
            restart_all(shop)

    run()


async def is_lost(shop):
    return any(problem.startswith("lost: ") for problem in (await shop.ask("cluster")).problems)


@simulated()
async def test_replicas_that_are_damaged_in_different_places_mend_each_other(shop):
    places = iter([1000, 3000, 5000])

    def flipped_elsewhere(data):
        at = len(data) - next(places)
        return data[:at] + flipped(data[at : at + 1]) + data[at + 1 :]

    await fill(shop)
    restart_all(shop, flipped_elsewhere)
    await reach("the damage to be found", lambda: not shop.shards[0].trusted, 0.001)
    await shop.settle()
    for node in shop.world.machines:
        assert await shop.through(node).found("words") == NAMES


@pytest.mark.parametrize(("start", "size"), [(3, 1), (20, 1), (41, 1), (58, 1), (0, SLOT_BYTES), (0, 8 * SLOT_BYTES)])
def test_replicas_that_are_damaged_in_different_slots_mend_each_other(start, size):
    slots = iter([10, 20, 30])

    def flipped_in_another_slot(data):
        at = slot_offset(next(slots)) + start
        return data[:at] + bytes(byte ^ 0xFF for byte in data[at : at + size]) + data[at + size :]

    @simulated()
    async def run(shop):
        await fill(shop)
        restart_all(shop, flipped_in_another_slot)
        await reach("the damage to be found", lambda: not shop.shards[0].trusted, 0.001)
        await shop.settle()
        for node in shop.world.machines:
            assert await shop.through(node).found("words") == NAMES

    run()


@simulated(nodes=7)
async def test_a_shard_whose_replicas_all_come_back_on_old_disks_is_lost_until_it_is_given_up(shop):
    await fill(shop)
    machines = list(map(shop.world.machines.get, shop.shards[0].members))
    images = [(machine.disk.image(), machine.databases.after_kill()) for machine in machines]
    await shop.store(record("late", "words"))
    await shop.snapshot()
    for machine, image in zip(machines, images, strict=True):
        machine.kill(power=True)
        machine.swap_disk(image)
    for _ in range(2):
        restart_all(shop, names=[machine.name for machine in machines])
        await asyncio.sleep(30)
        found = await attempt(shop.once("search", s.Search(text="words")))
        assert (found is None or found.partial) and await is_lost(shop)
    await shop.give_up_first_shard()
    await shop.settle()
    assert await shop.found("words") == ["late", *NAMES]


@simulated(nodes=5, evict_after_s=5.0)
async def test_a_shard_that_lacks_files_stays_lost_though_a_node_leaves_and_another_restarts(shop):
    await fill(shop)
    await shop.snapshot()
    restart_all(shop, deleted, shop.shards[0].members)
    await reach("the shard to be lost", lambda: is_lost(shop))
    _, second, third = shop.shards[0].members
    await shop.ask("remove_node", id=third)
    await asyncio.sleep(10)
    shop.world.wires.taps.append(lambda sender, _, call: 3.0 * (sender.node == second and "Suspect(" in repr(call)))
    restart_all(shop, names=[second])
    await asyncio.sleep(30)
    assert await is_lost(shop)
    await shop.give_up_first_shard()
    assert await reach("a search", lambda: shop.found("words")) == NAMES


@pytest.mark.parametrize("damage", [deleted, zeroed])
@simulated()
async def test_a_sound_replica_that_had_fallen_behind_is_not_overwritten(shop, damage):
    await fill(shop)
    *others, behind = map(shop.world.machines.get, shop.shards[0].members)
    behind.kill()
    await shop.store(record("late", "text"))
    restart_all(shop, damage, [machine.name for machine in others])
    behind.start()
    await asyncio.sleep(30)
    if await is_lost(shop):
        await shop.give_up_first_shard()
    await shop.settle()
    assert await shop.found("words") == NAMES


@pytest.mark.parametrize("step", [c.GiveUp, c.Emptied, c.Reloaded])
@simulated()
async def test_a_shard_that_is_given_up_comes_back_though_all_nodes_restart_meanwhile(shop, step):
    def is_logged():
        return any(isinstance(each, step) for raw in shop.world.etcd.entries.raw for each in c.decode(raw).commands)

    await fill(shop)
    await shop.snapshot()
    await shop.other("neighbour").store(record("late", "text"))
    restart_all(shop, deleted)
    await reach("the shard to be lost", lambda: is_lost(shop))
    giving_up = asyncio.create_task(shop.give_up_first_shard())
    await reach(step.__name__, is_logged, 0.001)
    giving_up.cancel()
    restart_all(shop)
    await asyncio.sleep(30)
    assert not await is_lost(shop)
    await shop.settle()
    assert await shop.found("words") == NAMES
    assert await shop.other("neighbour").found("text") == ["late", "r"]


@simulated()
async def test_a_give_up_counts_on_no_node_that_has_just_died(shop):
    await fill(shop)
    await shop.snapshot()
    restart_all(shop, deleted)
    await reach("the shard to be lost", lambda: is_lost(shop))
    shop.lose("n3")
    await shop.through("n1").give_up_first_shard()
    await asyncio.sleep(30)
    assert not await is_lost(shop)
    assert await shop.found("words") == NAMES


@simulated()
async def test_a_shard_that_is_whole_again_is_not_lost_at_the_next_start(shop):
    await fill(shop)
    await shop.snapshot()
    restart_all(shop, deleted)
    await asyncio.sleep(5)
    await shop.give_up_first_shard()
    await shop.settle()
    await asyncio.sleep(1)
    restart_all(shop)
    await asyncio.sleep(15)
    assert not await is_lost(shop) and await shop.found("words") == NAMES


@simulated()
async def test_nor_is_it_if_the_last_whole_member_loses_its_disk(shop):
    await fill(shop)
    first, second, behind = map(shop.world.machines.get, shop.shards[0].members)
    behind.kill()
    await shop.store(record("late", "text"))
    first.kill()
    restart_all(shop, zeroed, [second.name])
    behind.start()
    await reach("the damage to be found", lambda: second.name not in shop.shards[0].trusted)
    first.swap_disk()
    first.start()
    await shop.settle()
    assert await shop.found("words") == NAMES


@pytest.mark.parametrize("is_erased_first", [True, False])
@simulated()
async def test_a_record_that_only_a_lagging_replica_has_comes_back_with_the_person_that_it_gained(
    shop, is_erased_first
):
    await fill(shop)
    *others, behind = map(shop.world.machines.get, shop.shards[0].members)
    behind.kill()
    await shop.store(*(record(name, "words " * 100, who="bob") for name in NAMES))
    await asyncio.sleep(130)  # until the old versions have been swept
    for machine in others:
        machine.kill()
        for path in [path for path in machine.disk.paths() if shop.world.digests.tenant(shop.name).hex() in path]:
            data = machine.disk.read_file(path)
            swept = len(data) - len(data.rpartition(bytes(512))[2])  # the middle of the file is among the old versions
            machine.disk.write_file(path, data[:swept] + zeroed(data[swept:]))
    for machine in others:
        machine.start()
    await reach("the shard to be lost", lambda: is_lost(shop))
    if is_erased_first:
        await shop.erase("bob")
    behind.start()
    await asyncio.sleep(15)
    assert await is_lost(shop)
    await shop.give_up_first_shard()
    await shop.settle()
    assert await shop.found("words") == ([] if is_erased_first else NAMES)
    await shop.certificate(await shop.erase("bob"))
    for node in shop.world.machines:
        assert await shop.through(node).found("words") == []


@simulated()
async def test_an_artifact_outlasts_the_loss_of_a_source_that_a_lagging_replica_brings_back(shop):
    await fill(shop)
    await shop.store(summary("all", NAMES, "about all"))
    *others, behind = shop.shards[0].members
    shop.world.machines[behind].kill()
    await shop.store(record("late", "text"))
    shop.world.wires.taps.append(lambda _, to, call: 1.0 * (to.node == behind and is_a(call, "Fetch")))
    restart_all(shop, zeroed, others)
    shop.world.machines[behind].start()
    await reach("the damage to be found", lambda: owes_merges(shop.world), 0.001)
    await shop.settle()
    need(await shop.found("words") == NAMES, "the records to be back")
    assert await shop.found("about") == ["all"]
