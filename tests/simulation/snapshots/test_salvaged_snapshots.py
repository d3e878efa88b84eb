"""`snapshot move --abandon` keeps the snapshots that can be read, where no plain move could take them along."""

import asyncio
import contextlib
from unittest.mock import patch

import pytest

from efface.api import schemas as s
from efface.bundle import recovery_records, succession
from efface.bundle.stores.objects import ArchiveError
from efface.bundle.tail import TAIL
from efface.cluster.control import commands as c
from efface.cluster.control.follower import StateFollower
from tests.set_up import need
from tests.simulation.archive import SlowStore, places_of
from tests.simulation.archive_faults import adopt_places, impaired, move_to
from tests.simulation.plain import record
from tests.simulation.scripted import reach, simulated, within
from tests.simulation.writes.test_following import deletion


@simulated()
async def test_the_snapshots_outlast_the_abandoning_of_a_bundle_that_only_takes_no_writes(shop):
    await shop.store(record("a", "text"))
    taken, old = await shop.snapshot(), shop.bundle.place
    n1, n2, n3 = shop.world.machines.values()
    with impaired(n1, old), impaired(n2, old), impaired(n3, old):
        await move_to(shop.world, s.Places(None, "/new", abandon=True))
    assert shop.world.etcd.state.snapshots.is_ready(taken)


@simulated()
async def test_the_snapshots_outlast_a_new_bundle_that_is_lost_in_the_middle_of_the_switch(shop):
    await shop.store(record("a", "text"))
    taken = await shop.snapshot()
    shop.world.stores["/second"] = second = SlowStore("/second", shop.world.random)

    async def die(*_):
        second.trouble = 1.0
        raise ArchiveError("/second is destroyed")

    with patch.object(succession, "finish_move", die):
        await shop.ask("move_snapshots", s.Places(None, "/second"))
        await reach("the old bundle to be marked", lambda: second.trouble == 1.0)
    need((await move_to(shop.world, s.Places(None, "/third", abandon=True))).state == "done", "a move")
    assert shop.world.etcd.state.snapshots.is_ready(taken)


@contextlib.contextmanager
def read_only(world, *places, hangs=False):
    with contextlib.ExitStack() as mounts:
        for machine in world.machines.values():
            for place in places:
                mounts.enter_context(impaired(machine, place, hangs))
        yield


@pytest.mark.parametrize("hangs", [False, True])
@pytest.mark.parametrize("places", [("/content", None), (None, "/new"), ("/content", "/new")])
@pytest.mark.parametrize("encrypt", [True, False])
def test_they_are_purged_and_restored_with_every_deletion_since(encrypt, places, hangs):
    @simulated(encrypt=encrypt)
    async def run(shop):
        world, old = shop.world, places_of(shop.world)
        await shop.store(record("a", "text secret", who="ada"), record("b", "text"), record("c", "text"))
        taken = await shop.snapshot()
        await shop.store(deletion("c"))
        with read_only(world, *(place for place, new in zip(old, places, strict=True) if new), hangs=hangs):
            assert (await move_to(world, s.Places(*places, abandon=True))).state == "done"
            outcomes = await shop.outcomes(await shop.erase("ada"))
        assert {("snapshots", "abandoned"), ("snapshots", "verified")} <= outcomes
        assert not any(world.stores[place].holds("secret") for place in places_of(world))
        await asyncio.sleep(15)
        adopt_places(world)
        await shop.restore(taken)
        await shop.settle()
        assert await shop.found("text") == ["b"]

    run()


@simulated()
async def test_the_bundle_that_they_came_from_restores_nothing(shop):
    await shop.store(record("a", "secret", who="ada"))
    taken = await shop.snapshot()
    with read_only(shop.world, shop.bundle.place):
        await move_to(shop.world, s.Places(None, "/new", abandon=True))
        await shop.certificate(await shop.erase("ada"))
    assert not await shop.try_to_restore(taken)


@pytest.mark.parametrize("place", ["/first", "/second"])
@simulated()
async def test_the_snapshots_outlast_a_bundle_that_has_lost_only_its_tail(shop, place):
    await move_to(shop.world, s.Places(None, "/first"))
    await shop.store(record("a", "text"))
    taken = await shop.snapshot()
    del (objects := shop.world.stores["/first"].objects)[TAIL]
    await asyncio.sleep(5)
    need(TAIL not in objects, "the tail to stay lost")
    await move_to(shop.world, s.Places(None, place, abandon=True))
    assert shop.world.etcd.state.snapshots.is_ready(taken)
    adopt_places(shop.world)
    await shop.restore(taken)
    await reach("the restored cluster", lambda: shop.has_text("a", "text"))


@pytest.mark.parametrize("way_on", ["it is back", "a repeat", "a deletion"])
@simulated()
async def test_a_place_that_goes_while_they_are_copied_is_waited_for(shop, way_on):
    world, request = shop.world, s.Places(None, "/new", abandon=True)
    await shop.store(record("a", "text", who="ada"))
    taken, old = await shop.snapshot(), shop.bundle
    with read_only(world, old.place):
        world.spawn(move_to(world, request))
        await reach("the switch", lambda: world.etcd.state.snapshots.is_frozen, 0.0001)
        objects, old.objects = old.objects, {}
        assert await within(60, lambda: "delete them" in world.etcd.state.snapshots.trouble)
        if way_on == "it is back":
            old.objects = objects
        elif way_on == "a repeat":
            await move_to(world, request)
        else:
            await shop.ask("delete_snapshot", id=taken)
        assert await within(60, lambda: not world.etcd.state.snapshots.moving)
        assert ("snapshots", "abandoned") in await shop.outcomes(await shop.erase("ada"))
    assert world.etcd.state.snapshots.is_ready(taken) == (way_on == "it is back")
    await shop.snapshot()


@simulated()
async def test_a_late_receipt_for_the_abandoned_archive_completes_no_erasure(shop):
    async def hold_back(follower, *commands, **options):
        if not any(isinstance(one, c.Receipted) and one.receipt.custodian == "snapshots" for one in commands):
            return await propose(follower, *commands, **options)
        held.append(commands)
        return await asyncio.Future()

    world, propose, held = shop.world, StateFollower.propose, []
    await shop.store(record("a", "text", who="ada"))
    await shop.snapshot()
    with patch.object(StateFollower, "propose", hold_back):
        erasure = await shop.erase("ada")
        await reach("a receipt", lambda: held)
        with read_only(world, shop.bundle.place):
            await move_to(world, s.Places(None, "/new", abandon=True))
        assert await within(30, lambda: held[1:]), "the new archive has signed nothing"
        process, service = world.machines["n1"].services[0]
        for commands, counts in (held[0], False), (held[-1], True):
            await world.loop.start(process, propose(service.follower, *commands))
            assert ((await shop.status_after(10, erasure)).state == "complete") == counts


@pytest.mark.parametrize("has_snapshot", [False, True])
@simulated()
async def test_the_recovery_segments_are_in_the_new_bundle_before_it_is_in_force(shop, has_snapshot):
    world, old = shop.world, shop.bundle
    await shop.store(record("a", "text"), record("b", "text"))
    if has_snapshot:
        await shop.snapshot()
    await shop.store(deletion("a"))
    with read_only(world, old.place):
        world.spawn(move_to(world, s.Places(None, "/new", abandon=True)))
        await reach("the switch", lambda: places_of(world)[1] == "/new", 0.001)
        recovery_segments = need(await recovery_records.names_in(old.copy()), "sheets")
        assert set(recovery_segments) <= set(await recovery_records.names_in(world.stores["/new"].copy()))


@contextlib.contextmanager
def unreadable(store, name, failures=float("inf")):
    async def get(asked):
        nonlocal failures
        if asked == name and (failures := failures - 1) >= 0:
            raise ArchiveError(f"cannot use {name}: Input/output error")
        return await real_get(asked)

    real_get = store.get
    with patch.object(store, "get", get):
        yield


@pytest.mark.parametrize(
    ("folder", "failures", "is_whole"),
    [("content-", 10, True), ("content-", 1e9, False), ("keys/", 1e9, False), ("facts/0/binder", 1e9, True)],
)
@simulated()
async def test_a_file_that_stays_unreadable_is_passed_over_and_replaced(shop, folder, failures, is_whole):
    world = shop.world
    await shop.store(record("a", "text", who="ada"), record("b", "text"))
    taken = await shop.snapshot()
    store = shop.archive if folder == "content-" else shop.bundle
    name = min(name for name in store.objects if name.startswith(folder))
    with read_only(world, *places_of(world)), unreadable(store, name, failures):
        world.spawn(move_to(world, s.Places("/content", "/new", abandon=True)))
        assert await within(150, lambda: places_of(world)[1] == "/new")
    assert world.etcd.state.snapshots.by_id[taken].is_whole == is_whole
    assert await within(60, lambda: any(one.is_whole for one in world.etcd.state.snapshots.by_id.values()))
    assert ("snapshots", "verified") in await shop.outcomes(await shop.erase("ada"))


@pytest.mark.parametrize("way_on", ["a deletion", "another place"])
@simulated(encrypt=False)
async def test_a_copy_that_is_given_up_is_cleared_from_a_target_that_is_too_small(shop, way_on):
    world = shop.world
    for tenant in range(12):
        await shop.other(f"t{tenant}").store(record("a", "secret " * 500))
    taken = await shop.snapshot()
    small = world.stores["/small"] = SlowStore("/small", world.random)
    small.quota = shop.archive.used // 2
    with read_only(world, shop.archive.place):
        world.spawn(move_to(world, s.Places("/small", abandon=True)))
        await reach("a full target", lambda: "quota" in world.etcd.state.snapshots.trouble and small.holds("secret"))
        if way_on == "a deletion":
            await shop.ask("delete_snapshot", id=taken)
        else:
            world.spawn(move_to(world, s.Places("/large", abandon=True)))
            await reach("the next move", lambda: places_of(world)[0] == "/large")
        assert await within(60, lambda: not world.etcd.state.snapshots.moving)
        assert not small.holds("secret")
