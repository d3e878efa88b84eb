"""Nodes restart while the bundle or its only mirror is away."""

import asyncio
from unittest.mock import patch

import pytest

from efface.base.errors import Unavailable
from efface.base.net.rpc import Address
from efface.cluster.control.callers import RequireAdmitted
from tests.set_up import need
from tests.simulation.bundle.test_mirrors import FOLDER, joined
from tests.simulation.mirror_faults import place_away
from tests.simulation.plain import record
from tests.simulation.restores.test_after_give_ups import lose_and_give_up
from tests.simulation.scripted import reach, simulated, within


def restart(shop, *nodes: str) -> None:
    for machine in map(shop.world.machines.__getitem__, nodes):
        machine.kill()
        machine.start()


@pytest.mark.parametrize("how", ["failing", "hanging"])
@simulated(nodes=7, bundle_mirrors=FOLDER)
async def test_a_primary_that_restarts_while_the_bundle_is_away_stops_no_writes(shop, how):
    await joined(shop)
    await shop.snapshot()
    with place_away(shop.world, shop.bundle.place, how=how), without_failovers():
        restart(shop, shop.shards[0].primary)
        assert await within(30, lambda: shop.is_stored(record("new", "fresh")))
        await asyncio.sleep(20)
        epoch = shop.shards[0].epoch
        await asyncio.sleep(20)
        assert await shop.is_stored(record("later", "fresh")) and shop.shards[0].epoch == epoch
    await lose_and_give_up(shop)
    assert await shop.found("fresh") == ["later", "new"]


def without_failovers():
    """As when it is back before its heirs have missed it."""
    return patch("efface.shard.replication.succession.stand_by", lambda *_: asyncio.sleep(0.1))


@pytest.mark.parametrize("how", ["failing", "hanging"])
@simulated(bundle_mirrors=FOLDER)
async def test_two_of_three_that_restart_while_the_only_mirror_is_away_serve(shop, how):
    await joined(shop)
    shop.lose("n3")
    await shop.store(record("before", "text"))
    with place_away(shop.world, FOLDER, how=how):
        restart(shop, "n1", "n2")
        assert await within(60, lambda: shop.has_text("before", "text"))
        assert await within(30, lambda: shop.is_stored(record("new", "text")))


@simulated(bundle_mirrors=FOLDER)
async def test_a_node_that_missed_a_replacement_which_only_the_mirror_has_gives_the_old_node_no_share(shop):
    world = shop.world
    await joined(shop)
    world.machines["n1"].kill(power=True)
    (await shop.through("n2").admit(replaces="n3")).start()
    await reach("the new node's start", lambda: world.etcd.state.nodes["n4"].started, 0.001)
    with place_away(world, shop.bundle.place):
        await reach("the old node to be leaving", lambda: world.etcd.state.nodes["n3"].leaving)
        await asyncio.sleep(10)
        shop.lose("n2", "n3", "n4")
    with place_away(world, FOLDER):
        world.machines["n1"].start()
        await asyncio.sleep(5)
        log = need(world.machines["n1"].ends[Address("n1", "log")], "a log process")
        with pytest.raises(Unavailable, match="to tell whether n3 has been removed"):
            await world.loop.start(log.process, log.handlers[RequireAdmitted](RequireAdmitted("n3")))
