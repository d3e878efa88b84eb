"""A node may be paused in a move for so long that it is revoked, and no later move waits for it."""

import asyncio
from unittest.mock import patch

import pytest

from efface.api import schemas as s
from efface.base.tasks import insist
from efface.bundle import succession
from tests.fakes.objects import MemoryStore
from tests.set_up import need
from tests.simulation.archive import words_in_snapshots
from tests.simulation.archive_faults import adopt_places, away_while_checked
from tests.simulation.loop import current
from tests.simulation.plain import record
from tests.simulation.scenarios import scenario, write
from tests.simulation.scripted import reach, simulated, within
from tests.simulation.snapshots.test_backups import files_of, known, moved
from tests.simulation.snapshots.test_left_places import pause_at, start_move
from tests.simulation.snapshots.test_snapshots import take


def is_clearing(snapshots):
    return any(move.stage == "clearing" for move in snapshots.moves.values())


@scenario(nodes=5, evict_after_s=5.0)
async def test_a_leader_that_was_revoked_while_it_cleared_leaves_a_bundle_that_has_come_back(clients):
    world, word = clients.world, await write(clients)
    await take(clients)
    first = world.stores["/first"] = MemoryStore(place="/first")  # which takes no time
    assert (await moved(clients, await start_move(clients, "/content", "/first"))).state == "done"
    paused = pause_at(world, first, "get", "head", is_clearing)
    await start_move(clients, "/other", "/second")
    await world.until(lambda: not paused or known(world).moving, 120)
    await world.until(lambda: not world.etcd.state.nodes[paused[0].name].revoked_at, 300)
    other = next(name for name, machine in world.machines.items() if machine is not paused[0])
    back = await insist(lambda: world.ask("move_snapshots", request=s.Places(None, "/first"), node=other))
    await world.until(lambda: known(world).moving, 120)
    assert not known(world).moves[back.operation].failure
    paused[0].thaw()
    await asyncio.sleep(10)
    assert word in await words_in_snapshots(world)


@simulated(nodes=5, evict_after_s=5.0)
async def test_no_move_goes_back_to_a_bucket_that_a_revoked_node_may_be_clearing(shop):
    async def move(tenant, place):
        world.stores.setdefault(place, MemoryStore(place=place))
        await tenant.ask("move_snapshots", s.Places(place))
        await reach("the move to end", lambda: not known(world).moving)

    world = shop.world
    await shop.store(record("a", "text"))
    await shop.snapshot()
    await move(shop, "s3://first")
    paused = pause_at(world, bucket := world.stores["s3://first"], "delete", "content-")
    await move(shop, "/second")
    await reach("the revocation", lambda: world.etcd.state.nodes[paused[0].name].revoked_at)
    await move(shop.through(next(name for name in world.machines if name != paused[0].name)), "s3://first")
    assert "give another prefix" in [*known(world).moves.values()][-1].failure
    paused[0].thaw()
    await shop.settle()
    await move(shop, "s3://third")
    assert files_of(world.stores["s3://third"]) and not files_of(bucket)


@pytest.mark.parametrize("abandon", [False, True])
@simulated()
async def test_no_move_goes_back_to_a_bucket_where_a_deletion_may_yet_arrive(shop, abandon):
    async def move(place, abandon=False):
        world.stores.setdefault(place, MemoryStore(place=place))
        with away_while_checked(shop.world):
            operation = (await shop.ask("move_snapshots", s.Places(None, place, abandon=abandon))).operation
            await reach("the move to end", lambda: not known(world).moving)
        return known(world).moves[operation].failure

    world = shop.world
    await shop.store(record("a", "text"))
    await shop.snapshot()
    assert not await move("s3://first") and not await move("/second")
    assert "give another prefix" in await move("s3://first", abandon)
    assert not await move("s3://third")


@pytest.mark.parametrize("step", ["prepare_move", "_change"])
@pytest.mark.parametrize("back", ["after a revocation", "abandoning", "abandoning what is away"])
@simulated(nodes=5)
async def test_a_leader_that_was_paused_in_a_switch_leaves_a_bundle_that_has_come_back(shop, step, back):
    async def move(tenant, place, abandon=False):
        with away_while_checked(shop.world):
            operation = (await tenant.ask("move_snapshots", s.Places(None, place, abandon=abandon))).operation
            await reach("the move to end", lambda: not known(world).moving, 0.001)
        need(not known(world).moves[operation].failure, "a move")

    async def pause_first(*arguments):
        if not paused and known(world).moves[known(world).moving].stage == "switching":
            paused.extend(m for m in world.machines.values() if any(e.process is current() for e in m.ends.values()))
            paused[0].freeze()
            await asyncio.sleep(0.001)
        return await take_step(*arguments)

    world, paused, take_step = shop.world, [], getattr(succession, step)
    world.stores |= {place: MemoryStore(place=place) for place in ("/first", "/second")}  # which take no time
    await shop.store(record("a", "text", who="ada"), record("b", "text"))
    await shop.snapshot()
    await move(shop, "/first")
    with patch.object(succession, step, pause_first):
        await move(shop, "/second")
    other = shop.through(next(name for name in world.machines if name != paused[0].name))
    if back == "after a revocation":
        await other.ask("remove_node", id=paused[0].name)
        await reach("the revocation", lambda: world.etcd.state.nodes[paused[0].name].revoked_at)
    if back == "abandoning what is away":
        world.stores["/second"].objects = {}
    await move(other, "/first", abandon=back != "after a revocation")
    paused[0].thaw()
    await asyncio.sleep(10)
    assert await within(30, lambda: other.try_to_erase("ada"))
    taken = await shop.snapshot()
    adopt_places(world)
    assert await shop.try_to_restore(taken)
