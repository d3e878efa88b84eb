"""No later verification looks at a place that a move has left, so the move must leave no text or key there."""

import asyncio
from functools import partial

import pytest

from efface.api import schemas as s
from efface.base.tasks import insist
from tests.fakes.objects import MemoryStore
from tests.simulation.archive import Folder, SlowStore, words_in_snapshots
from tests.simulation.faults import Faults
from tests.simulation.loop import current
from tests.simulation.scenarios import is_a, scenario, write
from tests.simulation.snapshots.test_backups import files_of, known, moved, stores_of
from tests.simulation.snapshots.test_snapshots import take

KINDS = {"s3://bucket": SlowStore, "/folder": Folder}


def add_place(world, place):
    world.stores[place] = KINDS[place](place, world.random)
    return world.stores[place]


async def start_move(clients, *places):
    world = clients.world
    world.stores |= {place: world.stores.get(place) or SlowStore(place, world.random) for place in places}
    return (await clients.read("move_snapshots", request=s.Places(*places))).operation


@pytest.mark.parametrize("place", KINDS)
def test_a_file_that_is_on_its_way_during_a_move_does_not_stay_in_the_old_place(place):
    @scenario(encrypt=False)
    async def script(clients):
        await write(clients)
        await take(clients)
        add_place(clients.world, place)
        assert (await moved(clients, await start_move(clients, place))).state == "done"
        await write(clients)
        world, on_their_way = clients.world, []
        put = (old := stores_of(world)[0]).put

        async def put_slowly(name, data):
            on_their_way.append(name)
            await asyncio.sleep(20)
            await put(name, data)

        old.put = put_slowly
        await clients.read("create_snapshot")
        await world.until(lambda: not on_their_way, 10)
        assert (await moved(clients, await start_move(clients, "/content"))).state == "done"
        await asyncio.sleep(30)
        assert files_of(old) == []

    script()


@scenario(encrypt=False, shards=1)
async def test_a_writer_that_claims_its_part_after_the_move_puts_nothing_into_the_old_folder(clients):
    await write(clients)
    await take(clients)
    old = add_place(clients.world, "/folder")
    assert (await moved(clients, await start_move(clients, "/folder"))).state == "done"
    await write(clients)
    claim, saves, paused, has_moved = old.claim_part, [], [], asyncio.Event()
    clients.world.wires.taps.append(lambda _, __, call: saves.append(call) if is_a(call, "SaveSlices") else None)

    async def claim_late(part):
        if saves and not paused:
            paused.append(part)
            await has_moved.wait()
        return await claim(part)

    old.claim_part = claim_late
    await clients.read("create_snapshot")
    await clients.world.until(lambda: not paused, 10)
    assert (await moved(clients, await start_move(clients, "/content"))).state == "done"
    has_moved.set()
    await asyncio.sleep(30)
    assert files_of(old) == []


@scenario(encrypt=False)
async def test_a_move_is_refused_while_a_foreign_file_may_be_a_plain_copy(clients):
    await write(clients)
    await take(clients)
    old = stores_of(clients.world)[0]
    old.objects[copy := f"{files_of(old)[0]}.bak"] = b"text"
    assert "did not write" in (await moved(clients, await start_move(clients, "/content"))).detail
    del old.objects[copy]
    assert (await moved(clients, await start_move(clients, "/content"))).state == "done"


@scenario(encrypt=False)
async def test_a_move_does_not_end_before_a_copy_that_was_made_meanwhile_is_removed(clients):
    await write(clients)
    await take(clients)
    world, old = clients.world, stores_of(clients.world)[0]
    operation = await start_move(clients, "/content")
    while known(world).moves[operation].stage == "copying":
        await asyncio.sleep(0.001)
    old.objects[copy := f"{files_of(old)[0]}.bak"] = b"text"
    await world.until(lambda: "did not write" not in known(world).trouble, 60)
    assert known(world).moving
    del old.objects[copy]
    assert (await moved(clients, operation)).state == "done"


def test_a_move_is_refused_if_a_link_leads_the_bundle_into_the_snapshots(tmp_path):
    (tmp_path / "link").symlink_to(tmp_path / "content" / "inside")

    @scenario()
    async def script(clients):
        await take(clients)
        operation = await start_move(clients, str(tmp_path / "content"), str(tmp_path / "link" / "bundle"))
        assert "must lie outside" in (await moved(clients, operation)).detail

    script()


def pause_at(world, store, method, prefix, is_due=lambda snapshots: snapshots.is_frozen):
    """Pauses the first node that makes such a call when that is due, before it takes effect. Returns a list of it."""
    paused, call = [], getattr(store, method)

    async def pausing(name, *more):
        if "".join(name).startswith(prefix) and not paused and is_due(known(world)):
            paused.extend(
                one for one in world.machines.values() if any(end.process is current() for end in one.ends.values())
            )
            paused[0].freeze()
            await asyncio.sleep(0.001)
        return await call(name, *more)

    setattr(store, method, pausing)
    return paused


@scenario()
async def test_a_leader_that_thaws_after_its_move_has_ended_deletes_nothing(clients):
    world, record = clients.world, await write(clients)
    await take(clients)
    old, world.stores["/bundle"] = stores_of(world)[1], MemoryStore(place="/bundle")
    old.names = partial(MemoryStore.names, old)  # these take no time, in which it would learn of the end
    paused = pause_at(world, old, "names", "keys")
    await start_move(clients, "/content", "/bundle")
    await world.until(lambda: not paused or known(world).moving, 120)
    paused[0].thaw()
    await asyncio.sleep(3)
    assert record in await words_in_snapshots(world)


@pytest.mark.parametrize("place", KINDS)
def test_a_leader_that_thaws_leaves_no_plain_file_in_a_cancelled_target(place):
    @scenario(encrypt=False)
    async def script(clients):
        world = clients.world
        await write(clients)
        await take(clients)
        target = add_place(world, place)
        paused = pause_at(world, target, "replace", "content-")
        operation = await start_move(clients, place)
        await world.until(lambda: not paused, 60)
        other = next(name for name, machine in world.machines.items() if machine is not paused[0])
        await insist(lambda: world.ask("cancel_operation", id=operation, node=other))
        await asyncio.sleep(60)
        paused[0].thaw()
        assert (await moved(clients, operation)).state == "failed"
        await asyncio.sleep(3)
        assert files_of(target) == []

    script()


@scenario()
async def test_a_leader_that_thaws_deletes_no_marker_that_has_come_into_force(clients):
    world = clients.world
    await write(clients)
    content, bundle = stores_of(world)
    bundle.names, bundle.delete = partial(MemoryStore.names, bundle), partial(MemoryStore.delete, bundle)
    paused = pause_at(world, bundle, "names", "markers", lambda snapshots: snapshots.marker)
    first = (await clients.read("create_snapshot")).id
    await world.until(lambda: not paused, 60)
    other, marker = next(name for name, one in world.machines.items() if one is not paused[0]), known(world).marker
    await insist(lambda: world.ask("delete_snapshot", id=first, node=other))
    await world.until(lambda: known(world).marker, 120)
    await insist(lambda: world.ask("create_snapshot", node=other))
    await world.until(lambda: known(world).marker in ("", marker), 120)
    paused[0].thaw()
    await asyncio.sleep(3)
    assert known(world).marker in bundle.objects and known(world).marker in content.objects


@scenario(nodes=5, encrypt=False)
async def test_a_dead_node_holds_up_no_move_between_folders_and_is_named_before_one_to_a_bucket(clients):
    await write(clients)
    await take(clients)
    async with Faults(clients).down(clients.world.machines["n5"]):
        await asyncio.sleep(10)
        assert (await moved(clients, await start_move(clients, "/content"))).state == "done"
        assert "n5 does not answer" in (await moved(clients, await start_move(clients, "s3://new"))).detail


@scenario()
async def test_no_move_goes_back_to_a_place_that_a_paused_leader_is_still_clearing(clients):
    world, record = clients.world, await write(clients)
    await take(clients)
    assert (await moved(clients, await start_move(clients, "/first"))).state == "done"
    paused = pause_at(world, stores_of(world)[0], "delete", "content-")
    await start_move(clients, "/second")
    await world.until(lambda: not paused or known(world).moving, 120)
    other = next(name for name, machine in world.machines.items() if machine is not paused[0])
    world.stores["/link"] = world.stores["/first"]
    back = await insist(lambda: world.ask("move_snapshots", request=s.Places("/link"), node=other))
    await world.until(lambda: known(world).moving, 120)
    paused[0].thaw()
    await asyncio.sleep(3)
    assert record in await words_in_snapshots(world)
    assert "does not answer" in (await moved(clients, back.operation)).detail
    assert (await moved(clients, await start_move(clients, "/first"))).state == "done"
