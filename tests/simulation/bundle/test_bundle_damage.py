"""Damage to the bundle's log, or to the note of its position, is mended and costs no restore."""

import asyncio

import pytest

from efface.base.config.settings import ConfigError
from efface.base.errors import Unavailable
from efface.base.tasks import insist
from efface.bundle import succession
from efface.bundle.copies import is_twice
from efface.bundle.recovery_log.gate import FOLDER
from efface.bundle.succession import POSITION
from efface.bundle.tail import PARTS, TAIL, Bundle
from efface.cluster.control import commands as c
from tests.simulation.archive_faults import flip, impaired
from tests.simulation.bundle.test_bundle import seconds, serving
from tests.simulation.bundle.test_succession import until_lost
from tests.simulation.bundling import bundle_away, bundle_store, bundled, bundled_log
from tests.simulation.restores.test_restores import people
from tests.simulation.restoring import destroy, restore_and_wait, run_command, take_snapshot
from tests.simulation.scenarios import scenario, write
from tests.simulation.snapshots.test_backups import files_of, stores_of


def zero(store, name):
    store.objects[name] = bytes(len(store.objects[name]))


async def erase_somebody(clients):
    [person] = people(clients, 1)
    await insist(lambda: clients.erase(person))


@until_lost()
async def test_a_flipped_bit_in_each_object_after_the_loss_costs_nothing(clients, snapshot):
    content, bundle = stores_of(clients.world)
    await asyncio.sleep(3)
    await erase_somebody(clients)
    destroy(clients.world)
    assert files_of(bundle, PARTS)
    recorded = [(store, name) for store in (content, bundle) for name in files_of(store, FOLDER)]
    for store, name in (content, POSITION), *((bundle, name) for name in files_of(bundle, (TAIL, PARTS))), *recorded:
        flip(store, name, 50)
    await restore_and_wait(clients, snapshot)


@until_lost()
async def test_parts_and_the_note_are_written_again_from_the_nodes_logs(clients, _):
    world, (content, bundle) = clients.world, stores_of(clients.world)
    await asyncio.sleep(3)
    for store, name in (content, POSITION), *((bundle, name) for name in files_of(bundle, PARTS)):
        zero(store, name)
    await take_snapshot(clients)
    await asyncio.sleep(3)
    destroy(world)
    await run_command(world, world.config, None)


@scenario(shrunk=("TAIL_BYTES", "PART_BYTES"))
async def test_a_part_that_has_lost_one_copy_is_mended_unasked(clients):
    world, bundle = clients.world, bundle_store(clients.world)
    for _ in range(10):
        await clients.wait_complete(await clients.erase(await write(clients)))
    flip(bundle, name := min(files_of(bundle, PARTS)), 50)
    await world.until(lambda: not is_twice(bundle.objects[name]), 120)


@scenario(shrunk=("TAIL_BYTES", "PART_BYTES"))
async def test_a_tail_that_is_beyond_repair_is_written_again(clients):
    world = clients.world
    for _ in range(3):
        await erase_somebody(clients)
        zero(bundle_store(world), TAIL)
        began_s = world.loop.now_s
        await erase_somebody(clients)
        await world.until(lambda: not any(bundle_store(world).objects[TAIL]), 5)
        assert world.loop.now_s - began_s < 5
        assert (log := await bundled_log(world)) == world.etcd.entries.raw[: len(log)]
        await asyncio.sleep(3)


@until_lost()
async def test_damage_does_not_give_the_bundle_back_to_a_cluster_that_has_missed_a_claim(clients, _):
    world, store = clients.world, bundle_store(clients.world)
    with bundle_away(world):
        await succession.claim(Bundle.of(world.config, store))
        zero(store, TAIL)
    await asyncio.sleep(30)
    assert not any(store.objects[TAIL])


@until_lost()
async def test_a_copy_of_the_bundle_that_lacks_only_the_last_erasure_gets_it_from_the_note(clients, snapshot):
    world, store = clients.world, bundle_store(clients.world)
    await asyncio.sleep(5)
    older = dict(store.objects)
    [person] = people(clients, 1)
    await clients.erase(person)
    destroy(world)
    store.objects = older
    last = [each for raw in world.etcd.entries.raw for each in c.decode(raw).commands if isinstance(each, c.Erase)][-1]
    assert last not in await bundled(world, c.Erase)
    await restore_and_wait(clients, snapshot)
    assert last in await bundled(world, c.Erase)


@until_lost()
async def test_a_copy_of_the_bundle_that_lacks_the_last_two_erasures_is_refused(clients, _):
    world, store = clients.world, bundle_store(clients.world)
    await asyncio.sleep(5)
    older = dict(store.objects)
    await erase_somebody(clients)
    await erase_somebody(clients)
    destroy(world)
    store.objects = older
    with pytest.raises(ConfigError, match="old copy"):
        await run_command(world, world.config, None)


@scenario()
async def test_erasures_fail_soon_while_the_snapshots_place_hangs_and_all_else_goes_on(clients):
    world, place = clients.world, clients.world.config.settings.snapshot_dir
    await write(clients)
    await take_snapshot(clients)
    n1, n2, n3 = world.machines.values()
    with impaired(n1, place, True), impaired(n2, place, True), impaired(n3, place, True):
        for person in people(clients, 2):
            with pytest.raises(Unavailable, match=r"in force.*the snapshots' place cannot be reached"):
                await asyncio.wait_for(clients.erase(person), 5)
        assert await seconds(clients, write(clients)) < 0.1
        assert await serving(clients) == list(world.machines)
    await asyncio.wait_for(erase_somebody(clients), 30)
