"""Both places are abandoned while they are away, and come back."""

import asyncio
import contextlib

import pytest

from efface.api import schemas as s
from tests.set_up import need
from tests.simulation.archive import SlowStore, places_of
from tests.simulation.archive_faults import adopt_places, impaired, move, unmounted
from tests.simulation.plain import record
from tests.simulation.scripted import reach, simulated, within


async def abandon_both_and_erase(shop):
    """Returns a snapshot in the old places, which are back at this instant."""
    await shop.store(record("a", "secret", who="ada"), record("b", "text"))
    taken = await shop.snapshot()
    with unmounted(shop.world, *places_of(shop.world)):
        need(await move(shop.world, abandon=True), "a move")
        await reach("the move to end", lambda: not shop.world.etcd.state.snapshots.moving)
        await shop.certificate(await shop.erase("ada"))
    return taken


@pytest.mark.parametrize("restarts", [False, True])
@simulated()
async def test_abandoned_places_that_come_back_to_a_living_cluster_restore_nothing(shop, restarts):
    taken = await abandon_both_and_erase(shop)
    for machine in shop.world.machines.values() if restarts else ():
        machine.kill()
        machine.start()
    await asyncio.sleep(30)
    assert not await shop.try_to_restore(taken)


@simulated()
async def test_the_places_that_took_their_stead_still_restore(shop):
    await abandon_both_and_erase(shop)
    taken = await shop.snapshot()
    await asyncio.sleep(30)
    adopt_places(shop.world)
    await shop.restore(taken)
    await reach("the restored cluster", lambda: shop.has_text("b", "text"))
    await asyncio.sleep(30)
    assert not await shop.found("secret") and (await shop.ask("cluster")).healthy


@simulated()
async def test_they_restore_nothing_if_their_snapshots_were_deleted_before_they_were_abandoned(shop):
    await shop.store(record("a", "secret", who="ada"), record("b", "text"))
    taken = await shop.snapshot()
    with unmounted(shop.world, *places_of(shop.world)):
        await shop.ask("delete_snapshot", id=taken)
        await reach("the archive to be given up", lambda: shop.world.etcd.state.snapshots.abandoned)
        need(await move(shop.world, abandon=True), "a move")
        await reach("the move to end", lambda: not shop.world.etcd.state.snapshots.moving)
        await shop.certificate(await shop.erase("ada"))
    await asyncio.sleep(30)
    assert not await shop.try_to_restore(taken)


@simulated()
async def test_a_bundle_whose_writes_hang_is_abandoned_within_seconds(shop):
    world = shop.world
    await shop.store(record("a", "secret", who="ada"))
    await shop.snapshot()
    n1, n2, n3 = world.machines.values()
    world.stores["/new"], old = SlowStore("/new", world.random), shop.bundle.place
    with impaired(n1, old, True), impaired(n2, old, True), impaired(n3, old, True):
        await shop.ask("move_snapshots", s.Places(None, "/new", abandon=True))
        assert await within(30, lambda: not world.etcd.state.snapshots.moving)
        await shop.certificate(await shop.erase("ada"))


@simulated()
async def test_a_restored_cluster_takes_snapshots_in_a_bundle_that_was_abandoned_before_the_restore(shop):
    async def abandon_for(bundle):
        await shop.ask("move_snapshots", s.Places(None, bundle, abandon=True))
        await reach("the move to end", lambda: not world.etcd.state.snapshots.moving)

    world, first = shop.world, shop.bundle.place
    await shop.store(record("b", "text"))
    await shop.snapshot()
    world.stores["/second"] = SlowStore("/second", world.random)
    await abandon_for("/second")
    taken = await shop.snapshot()
    adopt_places(world)
    await shop.restore(taken)
    await shop.settle()
    world.stores["/first"] = world.stores[first]
    await abandon_for("/first")
    taken = await shop.ask("create_snapshot")
    assert await within(30, lambda: world.etcd.state.snapshots.is_ready(taken.id))


@pytest.mark.parametrize("was_away", [False, True])
@simulated()
async def test_a_restored_cluster_moves_back_to_a_bundle_that_was_abandoned_before_the_restore(shop, was_away):
    async def move_to(bundle, abandon):
        operation = (await shop.ask("move_snapshots", s.Places(None, bundle, abandon=abandon))).operation
        await reach("the move to end", lambda: not world.etcd.state.snapshots.moving)
        assert not world.etcd.state.snapshots.moves[operation].failure

    world, first = shop.world, shop.bundle.place
    await shop.store(record("b", "text"))
    await shop.snapshot()
    world.stores["/second"] = SlowStore("/second", world.random)
    with unmounted(world, first) if was_away else contextlib.nullcontext():
        await move_to("/second", abandon=True)
    taken = await shop.snapshot()
    adopt_places(world)
    await shop.restore(taken)
    await shop.settle()
    taken = await shop.snapshot()
    world.stores["/first"] = world.stores[first]
    await move_to("/first", abandon=False)
    adopt_places(world)
    await shop.restore(taken)
    await reach("the restored cluster", lambda: shop.has_text("b", "text"))
