"""Places are abandoned while they are away, and come back."""

import asyncio
import contextlib

import pytest
from msgspec.structs import replace

from efface.api import schemas as s
from efface.cluster.control.snapshots import MOVES_KEPT
from tests.set_up import need
from tests.simulation.archive import SlowStore, places_of
from tests.simulation.archive_faults import adopt_places, away_while_checked, impaired, move, move_to, unmounted
from tests.simulation.bundling import Backup
from tests.simulation.folders import refusal_of, restore_folders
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
        with away_while_checked(shop.world):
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
    async def move_bundle(bundle, abandon):
        with away_while_checked(shop.world):
            operation = (await shop.ask("move_snapshots", s.Places(None, bundle, abandon=abandon))).operation
            await reach("the move to end", lambda: not world.etcd.state.snapshots.moving)
        assert not world.etcd.state.snapshots.moves[operation].failure

    world, first = shop.world, shop.bundle.place
    await shop.store(record("b", "text"))
    await shop.snapshot()
    world.stores["/second"] = SlowStore("/second", world.random)
    with unmounted(world, first) if was_away else contextlib.nullcontext():
        await move_bundle("/second", abandon=True)
    taken = await shop.snapshot()
    adopt_places(world)
    await shop.restore(taken)
    await shop.settle()
    taken = await shop.snapshot()
    world.stores["/first"] = world.stores[first]
    await move_bundle("/first", abandon=False)
    adopt_places(world)
    await shop.restore(taken)
    await reach("the restored cluster", lambda: shop.has_text("b", "text"))


def mirror(world, place, name):
    world.stores[name] = SlowStore(name, world.random)
    world.stores[name].objects = dict(world.stores[place].objects)
    return name


@simulated(encrypt=False)
async def test_a_place_that_is_abandoned_for_a_copy_of_it_is_listed_until_it_is_emptied_itself(shop):
    world, old = shop.world, "/first"
    await move_to(world, s.Places(old))
    await shop.store(record("a", "secret", who="ada"))
    await shop.snapshot()
    copy = mirror(world, old, "/mirror")
    with unmounted(world, old):
        await move_to(world, s.Places(copy, abandon=True))
        await shop.snapshot()
        assert ("snapshots", "abandoned") in await shop.outcomes(await shop.erase("ada"))
    assert not any(b"secret" in data for data in world.stores[copy].objects.values())
    for taken in list(world.etcd.state.snapshots.by_id):
        await shop.ask("delete_snapshot", id=taken)
    await reach("the archive to close", lambda: not world.etcd.state.snapshots.marker)
    await move_to(world, s.Places(old))
    assert await within(30, lambda: not world.etcd.state.snapshots.abandoned)
    assert not any(b"secret" in data for data in world.stores[old].objects.values())


@simulated()
async def test_places_that_were_abandoned_for_copies_of_them_restore_nothing(shop):
    world, old = shop.world, places_of(shop.world)
    await shop.store(record("a", "secret", who="ada"))
    taken = await shop.snapshot()
    copies = [mirror(world, place, f"/mirror-{number}") for number, place in enumerate(old)]
    with unmounted(world, *old):
        await move_to(world, s.Places(*copies, abandon=True))
        await shop.snapshot()
        assert ("snapshots", "abandoned") in await shop.outcomes(await shop.erase("ada"))
    await asyncio.sleep(30)
    assert not await shop.try_to_restore(taken)


@pytest.mark.parametrize("told", ["the snapshots' place", "the bundle, once it is back"])
@simulated()
async def test_a_bundle_that_was_abandoned_with_no_snapshot_restores_no_folders(shop, told):
    world, comes_back = shop.world, "back" in told
    await shop.store(record("a", "secret", who="ada"))
    backup = Backup(world)
    with unmounted(world, *places_of(world)[not comes_back :]):
        for _ in range(MOVES_KEPT + 1):
            await move_to(world, s.Places(None, "/second", abandon=True))
        await shop.certificate(await shop.erase("ada"))
    await asyncio.sleep(30 * comes_back)
    assert "took its place, which was /second" in await refusal_of(shop, backup)


@pytest.mark.parametrize("places", [["/second"], ["/second", "/third"], ["/second", "/first"]])
@simulated()
async def test_the_bundles_that_follow_it_restore_folders(shop, places):
    await move_to(shop.world, s.Places(None, "/first"))
    await shop.store(record("b", "text"))
    for place in places:
        need((await move_to(shop.world, s.Places(None, place, abandon=True))).state == "done", "a move")
        await asyncio.sleep(15)
    adopt_places(shop.world)
    await restore_folders(shop, Backup(shop.world))
    assert await shop.has_text("b", "text")


@simulated()
async def test_a_bundle_that_was_abandoned_for_a_new_disk_at_its_path_restores_no_folders(shop):
    world = shop.world
    await move_to(world, s.Places(None, "/first"))
    adopt_places(world)
    await shop.store(record("a", "secret", who="ada"))
    backup = Backup(world)
    with unmounted(world, "/first"):
        await move_to(world, s.Places(None, "/first", abandon=True))
        await shop.certificate(await shop.erase("ada"))
    assert "was abandoned" in await refusal_of(shop, backup)


@pytest.mark.parametrize("how", ["moved later", "lost later", "lost with it"])
@simulated()
async def test_the_next_place_of_the_snapshots_knows_of_an_abandoned_bundle_too(shop, how):
    world = shop.world
    await move_to(world, s.Places("/content", "/first"))
    await shop.store(record("a", "secret", who="ada"))
    backup = Backup(world)
    with unmounted(world, "/first"):
        if "later" in how:
            await move_to(world, s.Places(None, "/second", abandon=True))
        with unmounted(world, *["/content"] * ("lost" in how)):
            await move_to(world, s.Places("/next", None if "later" in how else "/second", abandon="lost" in how))
        await shop.certificate(await shop.erase("ada"))
    adopt_places(world)
    world.config = replace(world.config, settings=replace(world.config.settings, bundle_path="/first"))
    assert "took its place, which was /second" in await refusal_of(shop, backup)


@simulated(encrypt=False)
async def test_a_copy_at_the_path_of_an_abandoned_place_does_not_pass_for_it(shop):
    world, original = shop.world, shop.archive
    await shop.store(record("a", "secret", who="ada"))
    taken = await shop.snapshot()
    with unmounted(world, original.place) as [copy]:
        await shop.ask("delete_snapshot", id=taken)
        need(await within(60, lambda: world.etcd.state.snapshots.abandoned), "the place to be abandoned")
        copy.objects = dict(original.objects)
        await shop.snapshot()
        await within(60, lambda: not world.etcd.state.snapshots.abandoned)
        outcomes = await shop.outcomes(await shop.erase("ada"))
    need(any(b"secret" in data for data in original.objects.values()), "the original to keep her text")
    assert ("snapshots", "abandoned") in outcomes
