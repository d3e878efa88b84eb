"""A node that stays slow holds up nothing for which an erasure or an operator waits."""

import asyncio
from itertools import product
from unittest import mock

import pytest

from efface.base.tasks import every
from efface.placement.plan import changes
from efface.shard.replication import reconfiguring
from efface.shard.replication.peer_stream import PeerStream
from tests.simulation.availability.test_slow_members import known_slow
from tests.simulation.plain import record
from tests.simulation.scenarios import NEVER_S, delay, is_a
from tests.simulation.scripted import reach, simulated, within


def on_nodes(**shape):
    """As `simulated`, where the parameter `nodes` gives the size of the cluster."""

    def make_test(script):
        def test(**parameters):
            simulated(nodes=parameters["nodes"], **shape)(script)(**parameters)

        test.__signature__ = simulated()(script).__signature__
        return test

    return make_test


async def fill(shop):
    """Returns the first shard's nodes, the primary first."""
    await shop.spread(shop.world.shape.shards)
    await shop.store(*(record(f"r{number}", "text", who=f"u{number}") for number in range(40)))
    return shop.shards[0].wanted


async def is_steered_round(shop, slow):
    etcd = shop.world.etcd
    await reach("a learner", lambda: slow in shop.shards[0].learners)
    await reach("whole spares", lambda: all(len(shard.trusted) >= etcd.state.min_disks for shard in etcd.state.shards))


async def erasure_completes(shop, within_s=60):
    return (await shop.status_after(within_s, await shop.erase("u1"))).state == "complete"


@pytest.mark.parametrize("nodes", [4, 5])
@pytest.mark.parametrize("replica", [0, 1], ids=["primary", "backup"])
@on_nodes(evict_after_s=40.0)
async def test_an_erasure_completes_after_a_sound_node_has_restarted(shop, nodes, replica):
    *sound, slow = await fill(shop)
    with known_slow(slow):
        await is_steered_round(shop, slow)
        (machine := shop.world.machines[sound[replica]]).kill()
        await asyncio.sleep(5)
        machine.start()
        assert await erasure_completes(shop)
        assert await within(60, lambda: shop.shards[0].joining == shop.shards[0].learners == (slow,))


@pytest.mark.parametrize("replica", [0, 1, 2], ids=["primary", "backup", "the slow one"])
@pytest.mark.parametrize(
    ("change", "nodes"),
    [*product(["replace", "rotate_data_key", "swap its disk"], [3, 4, 5]), ("remove_node", 4), ("remove_node", 6)],
)
@on_nodes(evict_after_s=40.0)
async def test_a_nodes_key_is_destroyed_and_writes_then_go_round_the_slow_node_again(shop, nodes, replica, change):
    members, etcd = await fill(shop), shop.world.etcd
    machine, slow = shop.world.machines[members[replica]], members[2]
    secret = etcd.state.nodes[machine.name].secret
    with known_slow(slow):
        await is_steered_round(shop, slow)
        if change == "replace":
            (await shop.admit(machine.name)).start()
        elif change == "swap its disk":
            machine.kill(power=True)
            machine.swap_disk()
            machine.start()
        else:
            await shop.ask(change, id=machine.name)
        assert await within(120, lambda: etcd.state.is_destroyed(secret)), changes(etcd.state)
        assert await erasure_completes(shop)
        assert await within(120, lambda: not changes(etcd.state)), changes(etcd.state)
        assert await within(5, lambda: slow not in shop.shards[0].writers or etcd.state.size == 2)
        await asyncio.sleep(15)  # the node may get replicas back
        epoch = shop.shards[0].epoch
        await asyncio.sleep(5)
        assert shop.shards[0].epoch == epoch
        assert len(await shop.found("text")) == 39


@pytest.mark.parametrize("nodes", [3, 5])
@on_nodes(evict_after_s=40.0)
async def test_a_rebuild_ends(shop, nodes):
    *_, slow = await fill(shop)
    snapshot = await shop.snapshot()
    with known_slow(slow):
        await is_steered_round(shop, slow)
        started = await shop.ask("rebuild", id=snapshot)
        await within(120, lambda: not shop.world.etcd.state.snapshots.rebuilding)
        assert (await shop.ask("get_operation", id=started.operation)).state == "done"
        assert await within(5, lambda: shop.shards[0].learners == (slow,))


@pytest.mark.parametrize("nodes", [3, 5])
@on_nodes(shards=6, evict_after_s=40.0)
async def test_a_new_node_gets_its_share(shop, nodes):
    (*_, slow), etcd = await fill(shop), shop.world.etcd
    with known_slow(slow):
        await is_steered_round(shop, slow)
        (new := await shop.admit()).start()

        def has_share():
            return sum(new.name in shard.wanted for shard in etcd.state.shards) >= 3 and not changes(etcd.state)

        assert await within(240, has_share), changes(etcd.state)
        assert await within(5, lambda: not any(slow in shard.writers for shard in etcd.state.shards))


def test_a_tick_that_comes_as_a_term_ends_does_not_crash_the_store(monkeypatch):
    async def with_a_late_tick(interval_s, step, wake=None):
        try:
            await every(interval_s, step, wake)
        except asyncio.CancelledError:
            if "Reconfiguring._tick" in repr(step):
                with mock.patch.multiple(PeerStream, is_overdue=True, is_silent=False):
                    try:
                        ticks.append(await step())
                    except RuntimeError as error:
                        ticks.append(error)
            raise

    @simulated()
    async def script(shop):
        slow, *_ = await fill(shop)
        with known_slow(slow):
            await is_steered_round(shop, slow)
        assert ticks == [None]

    ticks = []
    monkeypatch.setattr(reconfiguring, "every", with_a_late_tick)
    script()


@simulated(nodes=7)
async def test_a_learner_and_a_spare_make_a_shard_whole_that_has_been_short_since_a_revocation(shop):
    (first, slow, third), world = await fill(shop), shop.world
    secret, uncopied = world.etcd.state.nodes[third].secret, set(world.machines) - {first, slow}

    def is_held(_, to, call):
        node = world.etcd.state.nodes[third]
        return is_a(call, "Buckets") and to.node in uncopied and (node.revoked_at or node.secret != secret)

    def swap_disks(*names):
        for machine in map(world.machines.get, names):
            machine.kill(power=True)
            machine.swap_disk()
            machine.start()

    delay(shop.clients, NEVER_S, is_held)
    swap_disks(third)
    await reach("its return under a new key", lambda: third in shop.shards[0].joining)
    with known_slow(slow):
        await reach("a spare", lambda: len(shop.shards[0].joining) >= 2)
        uncopied.remove(third)
        await reach("a learner", lambda: set(shop.shards[0].trusted) == {first, third})
        await shop.store(record("late", "text"))
        swap_disks(first, third)
    world.wires.taps.clear()
    await asyncio.sleep(5)
    assert await within(60, lambda: shop.shards[0].trusted), world.etcd.state.losses.write_sets
    assert len(await shop.found("text")) == 41
