"""A majority of the nodes is up, and none of them is known to have a shard's last writes."""

import asyncio
from unittest.mock import patch

from tests.known_bugs.marks import known_bug
from tests.set_up import need
from tests.simulation.archive import SlowStore
from tests.simulation.bundle.test_mirrors import FOLDER, joined
from tests.simulation.bundling import bundle_away
from tests.simulation.control_log.test_recovery import LOST, apart, recover
from tests.simulation.faults import Faults
from tests.simulation.plain import record
from tests.simulation.scenarios import NEVER_S, delay, is_a
from tests.simulation.scripted import reach, simulated, within, without_interim_snapshots


@known_bug("only_whole_copy_is_gone")
@simulated(evict_after_s=5.0)
async def test_a_shard_whose_only_whole_copy_is_gone_serves_again_with_no_operator(shop):
    world = shop.world
    await shop.store(record("early", "text"))
    await shop.snapshot()
    lagging = {m: (m.disk.image(), m.databases.after_kill()) for name, m in world.machines.items() if name != "n3"}
    await shop.store(record("late", "text"))
    world.wires.cuts.append(lambda one, to: "store" in (one.role, to.role) and "n3" in (one.node, to.node))
    for machine, image in lagging.items():
        machine.kill()
        machine.swap_disk(image)
        machine.start()
    await asyncio.sleep(3)
    shop.lose("n3")
    await shop.erase("nobody")  # the other two are a working majority
    assert await within(60, lambda: shop.once("get_record", id="late")), (await shop.ask("cluster")).problems


@known_bug("fork_restarts_replicas_and_witness")
@without_interim_snapshots()
@patch("efface.base.config.voters.MOST_VOTERS", 3)
@simulated(nodes=7, voters=3)
async def test_a_shard_whose_replicas_have_left_a_fork_serves_again_with_no_operator(shop):
    """Two replicas log an entry that the bundle misses. The third founds an era without it, and is then lost."""
    world, machines, followers = shop.world, shop.world.machines, ("n4", "n5")
    await shop.store(record("early", "text"))
    delay(shop.clients, NEVER_S, lambda _, to, call: is_a(call, "EnterEra") and to.node not in followers)
    away = SlowStore(world.config.settings.bundle_path, world.random)
    away.trouble = 1.0
    with Faults(shop.clients).cut(apart(LOST)):
        for name in LOST:
            machines[name].mounts[away.place] = away
        await reach("two nodes to enter the new era", lambda: all(machines[name].era.number for name in followers))
        for name in LOST:
            machines[name].mounts.clear()
        shop.lose("n3")
        for name in followers:
            machines[name].kill()
            machines[name].start()
    world.wires.taps.clear()
    need(await within(300, lambda: shop.try_to_erase("nobody")), "the other six to go on")
    assert await within(200, lambda: shop.once("get_record", id="early"), 5), (await shop.ask("cluster")).problems


@known_bug("recovery_restarts_every_witness")
@patch("efface.base.config.voters.MOST_VOTERS", 3)
@simulated(nodes=7, voters=3, evict_after_s=30.0)
async def test_a_shard_that_is_lost_with_the_voters_serves_again_with_no_operator(shop):
    await shop.store(record("early", "text"))
    await shop.snapshot()
    await shop.store(record("late", "text"))
    shop.lose(*shop.shards[0].members)
    await recover(shop.clients, next(name for name, machine in shop.world.machines.items() if not machine.gone))
    assert await within(300, lambda: shop.once("get_record", id="late"), 5), (await shop.ask("cluster")).problems


@known_bug("five_voters_take_the_shards_along")
@patch("efface.base.config.voters.MOST_VOTERS", 3)
@simulated(nodes=7, voters=3, shards=4, evict_after_s=30.0)
async def test_voters_that_are_a_minority_of_the_nodes_take_no_shard_along(shop):
    """A give-up brings some shards back after they were taken along, so the placement is judged too."""
    tenants = [shop.other(f"t{n}") for n in range(8)]
    for each in tenants:
        await each.store(record("r", "text"))
    await shop.snapshot()
    minority = ("n1", "n2", "n4")
    kept = [each for each in tenants if len(set(minority).intersection(each.shards[0].members)) == 1]
    with Faults(shop.clients).cut(apart(minority)):
        await asyncio.sleep(12)
        taken_along = [each.name for each in kept if set(each.shards[0].members) <= set(minority)]
        shop.lose(*minority)
    await recover(shop.clients, "n6")
    for each in need(kept, "a shard with two replicas among the other four"):
        assert await within(200, lambda each=each: each.once("get_record", id="r"), 5)
    assert not taken_along


@known_bug("earlier_witness_stops_give_up")
@simulated(nodes=7, evict_after_s=20.0, bundle_mirrors=FOLDER)
async def test_a_give_up_waits_for_no_witness_of_an_earlier_term(shop):
    await joined(shop)
    await shop.store(record("early", "text"))
    await shop.snapshot()
    await shop.store(record("before", "text"))
    holders, machines = shop.shards[0].members, shop.world.machines
    with bundle_away(shop.world):
        for name in shop.shards[0].primary, *(name for name in machines if name not in holders):
            async with Faults(shop.clients).down(machines[name], power=False):
                await asyncio.sleep(1)
            await asyncio.sleep(5)
            await shop.store(record(f"after {name}", "text"))
        await shop.store(record("late", "text"))
        need(sorted(shop.shards[0].members) == sorted(holders), "the shard to stay where it is")
        shop.lose(*holders)
    assert await within(200, lambda: shop.once("get_record", id="late"), 5), (await shop.ask("cluster")).problems
