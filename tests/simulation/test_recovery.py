"""A majority of all nodes makes the control store anew, when the voters are gone or only cut off."""

import asyncio
import contextlib
from functools import partial

import pytest

from efface.base.config import voters
from efface.base.errors import Refused, Unavailable
from efface.base.tasks import attempt, insist
from efface.bundle import succession
from efface.bundle.tail import Bundle
from tests.simulation.faults import Faults
from tests.simulation.scenarios import TENANT, leave_for_good, scenario, write
from tests.simulation.schedule import simulate
from tests.simulation.world import Shape

LOST = ("n1", "n2")  # of three voters, among seven nodes
SHAPE = {"nodes": 7, "voters": 3, "shards": 2, "evict_after_s": 30.0}


@pytest.fixture(autouse=True)
def three_voters(monkeypatch):
    monkeypatch.setattr(voters, "MOST_VOTERS", 3)


async def history(clients):
    """Returns a record that stays, and an erasure that is complete."""
    kept, erasure = await write(clients, 0), await clients.erase(await write(clients, 0))
    await clients.wait_complete(erasure)
    return kept, erasure


async def recover(clients, node="n7"):
    begun = await insist(partial(clients.world.ask, "recover", node=node))
    while True:  # a call that meets the node's restart gets no answer
        with contextlib.suppress(Unavailable, TimeoutError):
            await asyncio.wait_for(clients.world.ask("get_settings", node=node), 1)
            return begun
        await asyncio.sleep(0.1)


def apart(names):
    return lambda sender, to: (sender.node in names) != (to.node in names)


@pytest.mark.parametrize("come_back", [False, True])
def test_the_rest_go_on_with_every_erasure_and_certificate(come_back):
    @scenario(**SHAPE)
    async def run(clients):
        world, (kept, proved) = clients.world, await history(clients)
        # Only the voters that are lost, and the bundle, hear of the last erasure.
        with Faults(clients).cut(lambda sender, to: sender.role == "log" and sender.node not in LOST):
            last = await clients.erase(await write(clients, 0), "n1")
            for name in LOST:
                leave_for_good(clients, world.machines[name])
        with pytest.raises(Unavailable):
            await clients.search(TENANT, "n7")

        begun = await asyncio.wait_for(recover(clients), 20)
        assert (begun.missing, begun.has_bundle) == (list(LOST), True)
        assert await insist(partial(clients.get_record, kept))
        assert (await clients.follow(proved)).state == "complete" and await clients.follow(last)
        await world.until(lambda: len(world.etcd.state.control) < 3, 10)
        assert not any(node.revoked_at for node in world.etcd.state.nodes.values())
        for machine in (world.machines[name] for name in LOST if come_back):
            machine.swap_disk()
            machine.gone, machine.holds = False, 0
            machine.start()

    run()


@pytest.mark.parametrize("sees_bundle", [True, False])
def test_voters_that_were_only_cut_off_stop_serving_first_and_then_rejoin(sees_bundle):
    @scenario(**SHAPE)
    async def run(clients):
        world, (kept, _), old_side = clients.world, await history(clients), ("n1", "n2", "n3")
        doomed = [await write(clients, 0) for _ in range(2)]

        async def go_on_as_before():
            await attempt(clients.erase(doomed[0], "n1"))
            while True:
                draft = clients.draft(clients.history.word("r", TENANT), [clients.history.word("u", TENANT)])
                world.spawn(attempt(clients.write([draft], "n2")))
                world.spawn(attempt(clients.search(TENANT, "n1")))
                await asyncio.sleep(0.2)

        with Faults(clients).cut(apart(old_side)):
            if not sees_bundle:
                broken = type(store := world.stores[place := world.config.settings.bundle_path])(place, world.random)
                broken.trouble = 1.0
                for name in old_side:
                    world.machines[name].mounts[store.place] = broken
            await clients.search(TENANT, "n1")
            old = world.spawn(go_on_as_before())
            await asyncio.wait_for(recover(clients), 20)
            await insist(partial(clients.erase, doomed[1], "n7"))
            with pytest.raises(Unavailable):
                await clients.search(TENANT, "n1")
            await asyncio.sleep(3)
        for name in old_side:
            world.machines[name].mounts.clear()
        await asyncio.wait_for(insist(partial(clients.get_record, kept, "n1")), 30)
        old.cancel()

    run()


@scenario(**SHAPE)
async def test_it_is_refused_while_the_store_works_or_too_few_nodes_are_up(clients):
    world, faults = clients.world, Faults(clients)
    with pytest.raises(Refused, match="nothing to recover"):
        await world.ask("recover", node="n7")
    with faults.cut(apart(("n5", "n6", "n7"))), pytest.raises(Refused, match="only 3 of the 7 nodes"):
        await world.ask("recover", node="n7")
    await asyncio.wait_for(write(clients), 10)


@scenario(**SHAPE)
async def test_it_is_run_again_when_its_node_dies_after_the_claim(clients):
    world, (kept, _) = clients.world, await history(clients)
    for name in LOST:
        leave_for_good(clients, world.machines[name])
    await insist(partial(world.ask, "recover", node="n7"))
    await asyncio.sleep(5)
    async with Faults(clients).down(world.machines["n7"]):
        assert "recover` again" in " ".join((await world.ask("cluster", node="n6")).problems)
        await asyncio.wait_for(recover(clients, "n6"), 20)
    assert await insist(partial(clients.get_record, kept, "n7"))


@pytest.mark.parametrize("gap_s", [0, 0.5, 7.5])
def test_two_at_once_make_one_history(gap_s):
    @scenario(**SHAPE)
    async def run(clients):
        world, (kept, _) = clients.world, await history(clients)
        for name in LOST:
            leave_for_good(clients, world.machines[name])
        world.spawn(attempt(world.ask("recover", node="n6")))
        await asyncio.sleep(gap_s)
        await asyncio.wait_for(recover(clients), 40)
        assert await insist(partial(clients.get_record, kept, "n6"))

    run()


def test_it_never_takes_the_bundle_back_from_a_restore():
    async def script(clients):
        world = clients.world
        for name in LOST:
            leave_for_good(clients, world.machines[name])
        await succession.claim(Bundle.of(world.config, world.stores[world.config.settings.bundle_path]))
        with pytest.raises(Unavailable, match="taken over"):
            await world.ask("recover", node="n7")

    outcome = simulate(0, script, Shape(**SHAPE))
    assert not outcome.failure, outcome.failure
