"""A move that abandons can be asked for again, and gives up nothing that is sound."""

import asyncio

import pytest

from efface.api import schemas as s
from efface.bundle.recovery_log.runs import whole_tail
from efface.bundle.tail import Bundle
from efface.cluster.control import commands as c
from efface.cluster.control.snapshots import MOVES_KEPT
from efface.cluster.control.state import ClusterState
from tests.set_up import need
from tests.simulation.archive import SlowStore, places_of
from tests.simulation.archive_faults import adopt_places, impaired, move_to, unmounted
from tests.simulation.plain import record
from tests.simulation.scripted import reach, simulated, within


async def stick_at_clearing(shop, fails):
    """A move of the bundle from /first to /second loses the place that it must clear. Returns a snapshot."""

    def is_at(stage):
        return any(move.stage == stage for move in world.etcd.state.snapshots.moves.values())

    world = shop.world
    await move_to(world, s.Places(None, "/first"))
    await shop.store(record("a", "text", who="ada"))
    taken = await shop.snapshot()
    world.stores["/second"] = SlowStore("/second", world.random)
    world.spawn(shop.ask("move_snapshots", s.Places(None, "/second")))
    stage, lost = ("frozen", "/second") if fails else ("clearing", "/first")
    await reach(stage, lambda: is_at(stage), 0.001)
    world.stores[lost].trouble = 1.0
    await asyncio.sleep(20)
    need(is_at("clearing"), "a move that waits")
    return taken


@pytest.mark.parametrize("places", [("/content", None), (None, "/second"), ("/content", "/second")])
@simulated()
async def test_the_command_is_run_again_once_there_is_a_snapshot_in_the_new_places(shop, places):
    await shop.store(record("a", "text"))
    await shop.snapshot()
    assert not (await move_to(shop.world, s.Places(*places, abandon=True))).detail
    taken = await shop.snapshot()
    again = await move_to(shop.world, s.Places(*places, abandon=True))
    assert shop.world.etcd.state.snapshots.is_ready(taken)
    assert again.state == "done" and "nothing more was given up" in again.detail


@simulated()
async def test_an_abandonment_is_done_once_the_bundle_has_its_outcome_for_a_restore(shop):
    world = shop.world
    await shop.store(record("a", "text"))
    for _ in ("needed", "needless"):
        await shop.snapshot()
        done = await move_to(world, s.Places(None, "/second", abandon=True))
        bundle, state = Bundle.of(world.config, world.stores["/second"].copy()), ClusterState()
        async for page in bundle.pages(await whole_tail(bundle)):
            for entry in map(c.decode, page):
                state.position = entry.position
                for command in entry.commands:
                    state.apply(command)
        assert done.id in state.snapshots.moves and not state.snapshots.moving


@simulated()
async def test_a_late_try_does_not_undo_the_move_after_it(shop):
    first = await move_to(shop.world, request := s.Places("/content", abandon=True, request_id="once"))
    await move_to(shop.world, s.Places("/later"))
    taken = await shop.snapshot()
    assert await move_to(shop.world, request) == first
    assert places_of(shop.world)[0] == "/later" and shop.world.etcd.state.snapshots.is_ready(taken)


@pytest.mark.parametrize("lost", [0, 1])
@simulated()
async def test_a_destroyed_place_is_abandoned_for_itself_and_a_sound_one_is_not(shop, lost):
    world, requests = shop.world, [s.Places("/content", abandon=True), s.Places(None, "/first", abandon=True)]
    await move_to(world, s.Places("/content", "/first"))
    await shop.store(record("a", "text", who="ada"))
    taken = await shop.snapshot()
    with unmounted(world, place := places_of(world)[lost]):
        assert f"{place} is empty" in (await move_to(world, requests[not lost])).detail
        assert world.etcd.state.snapshots.is_ready(taken)
        assert (await move_to(world, requests[lost])).state == "done"
        assert ("snapshots", "abandoned") in await shop.outcomes(await shop.erase("ada"))


@pytest.mark.parametrize(("fails", "place"), [(False, "/second"), (False, "/third"), (True, "/third")])
@simulated()
async def test_a_clearing_is_abandoned_again_and_again_and_the_snapshots_reach_the_place_given(shop, fails, place):
    world, request = shop.world, s.Places(None, place, abandon=True)
    taken = await stick_at_clearing(shop, fails)
    tries = []
    for _ in range(8):
        tries.append(world.spawn(move_to(world, request)))
        await asyncio.sleep(0.3)
    assert not [operation.detail for operation in await asyncio.gather(*tries) if operation.state != "done"]
    assert places_of(world)[1] == place and world.etcd.state.snapshots.is_ready(taken)
    assert {("snapshots", "abandoned"), ("snapshots", "verified")} <= await shop.outcomes(await shop.erase("ada"))


@simulated()
async def test_a_move_to_a_dead_place_is_not_done_by_being_abandoned(shop):
    taken = await stick_at_clearing(shop, fails=True)
    for _ in range(2):
        assert (await move_to(shop.world, s.Places(None, "/second", abandon=True))).state == "failed"
    assert places_of(shop.world)[1] == "/first" and shop.world.etcd.state.snapshots.is_ready(taken)
    assert ("snapshots", "abandoned") in await shop.outcomes(await shop.erase("ada"))


@simulated()
async def test_the_snapshots_move_on_if_the_command_is_run_again_after_it_could_not_use_the_place(shop):
    world, request = shop.world, s.Places("/content", "/second", abandon=True)
    taken = await stick_at_clearing(shop, fails=False)
    world.stores["/content"] = store = SlowStore("/content", world.random)
    store.trouble = 1.0
    need((await move_to(world, request)).state == "failed", "a failure")
    store.trouble = 0.0
    assert (await move_to(world, request)).state == "done"
    assert places_of(world)[0] == "/content" and world.etcd.state.snapshots.is_ready(taken)
    adopt_places(world)
    await shop.restore(taken)
    await reach("the restored cluster", lambda: shop.has_text("a", "text"))


@pytest.mark.parametrize("place", ["/content", "/other"])
@pytest.mark.parametrize("node", ["n1", "n2", "n3"])
@simulated()
async def test_no_snapshot_is_given_up_for_the_empty_mount_point_of_one_node(shop, node, place):
    world = shop.world
    await move_to(world, s.Places("/content"))
    await shop.store(record("a", "text"))
    taken = await shop.snapshot()
    world.machines[node].mounts["/content"] = SlowStore("/content", world.random)
    await move_to(world, s.Places(place, abandon=True))
    del world.machines[node].mounts["/content"]
    assert world.etcd.state.snapshots.is_ready(taken)


@pytest.mark.parametrize("node", ["n1", "n2", "n3"])
@simulated()
async def test_nor_for_the_read_only_mount_of_one_node(shop, node):
    await shop.store(record("a", "text"))
    taken = await shop.snapshot()
    with impaired(shop.world.machines[node], shop.archive.place):
        await move_to(shop.world, s.Places("/other", abandon=True))
    assert shop.world.etcd.state.snapshots.is_ready(taken)


@simulated()
async def test_an_abandonment_that_is_run_again_spares_a_new_place_that_is_briefly_unmounted(shop):
    await shop.store(record("a", "text"))
    await shop.snapshot()
    await move_to(shop.world, request := s.Places("/new", abandon=True))
    taken = await shop.snapshot()
    with unmounted(shop.world, "/new"):
        await move_to(shop.world, request)
    assert await within(60, lambda: shop.world.etcd.state.snapshots.is_ready(taken))


@pytest.mark.parametrize("places", [("/new", None), (None, "/new")])
@simulated()
async def test_no_number_of_repeats_gives_up_the_snapshots_in_an_empty_place_until_they_are_deleted(shop, places):
    await shop.store(record("a", "text", who="ada"))
    await move_to(shop.world, request := s.Places(*places, abandon=True))
    taken = await shop.snapshot()
    with unmounted(shop.world, "/new"):
        for _ in range(MOVES_KEPT + 2):
            assert "delete every snapshot" in (await move_to(shop.world, request)).detail
        assert shop.world.etcd.state.snapshots.is_ready(taken)
        await shop.ask("delete_snapshot", id=taken)
        assert (await move_to(shop.world, request)).state == "done"
        assert ("snapshots", "abandoned") in await shop.outcomes(await shop.erase("ada"))
