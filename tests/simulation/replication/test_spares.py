"""What is copied for a node that is away, when, and in which order."""

import asyncio
from functools import partial
from unittest import mock

import pytest

from efface.base.tasks import insist
from efface.cluster.control import commands as c
from efface.shard.replica import Replica
from efface.shard.replication.recruiting import RESTART_S
from tests.simulation.availability.test_sick_nodes import logged
from tests.simulation.availability.test_slow_members import holders_of, known_slow, prompt_write
from tests.simulation.inspection import items_on
from tests.simulation.restores.test_lost_shards import a_tenant_on_each_shard, bare, erase, found, outcomes, switch_off
from tests.simulation.scenarios import NEVER_S, delay, is_a, scenario, summarise, write
from tests.simulation.settling import unwhole


@pytest.mark.parametrize("absence", ["frozen", "slow to load", "back with an empty disk"])
def test_no_spare_is_filled_for_a_node_that_is_soon_back(absence):
    async def script(clients):
        world, load = clients.world, Replica.load
        old, replicas = await write(clients), world.etcd.state.shards[0].in_sync
        away, compared = world.machines[replicas[2]], set()
        delay(clients, 0, lambda _, to, call: is_a(call, "Fingerprints") and compared.add(to.node))

        async def load_slowly(replica):
            await asyncio.sleep(2 * RESTART_S * (absence == "slow to load"))
            await load(replica)

        away.freeze() if absence == "frozen" else away.kill(power=True)
        await asyncio.sleep(30.0)
        (spare,) = world.etcd.state.shards[0].joining
        assert holders_of(world, new := await prompt_write(clients, replicas[0])) == {*replicas[:2], spare}
        if absence == "back with an empty disk":
            clients.damaged[away.name] = None
            away.swap_disk()
        with mock.patch.object(Replica, "load", load_slowly):
            away.thaw() if absence == "frozen" else away.start()
            await world.until(lambda: unwhole(world), 3 * RESTART_S)
        assert compared <= holders_of(world, old) == holders_of(world, new) == set(replicas)

    scenario(nodes=6)(script)()


@scenario(nodes=6)
async def test_a_spare_is_filled_once_the_node_stays_away(clients):
    world = clients.world
    old, (first, second, away) = await write(clients), world.etcd.state.shards[0].in_sync
    world.machines[away].freeze()
    await asyncio.sleep(RESTART_S + 10)
    (spare,) = set(world.etcd.state.shards[0].trusted) - {first, second}
    assert spare in holders_of(world, old) and world.etcd.state.usable(away)
    world.machines[away].thaw()


@scenario(nodes=7)
async def test_a_spare_is_filled_at_once_when_a_second_replica_goes(clients):
    world = clients.world
    old, (primary, *lost) = await write(clients), world.etcd.state.shards[0].in_sync
    for name in lost:
        world.machines[name].freeze()
        await asyncio.sleep(4.0)
    assert len(holders_of(world, await prompt_write(clients, primary)) - {*lost}) == 3
    assert len(holders_of(world, old) - {*lost}) >= 2
    for name in lost:
        world.machines[name].thaw()


@pytest.mark.parametrize("third", ["slow", "away"])
def test_a_replica_that_was_left_out_and_its_unfilled_spare_make_the_shard_whole(third):
    async def script(clients):
        world, old = clients.world, await write(clients)
        parent = await summarise(clients, [old])
        *destroyed, left_out = world.etcd.state.shards[0].in_sync
        with known_slow(left_out):
            await asyncio.sleep(2.0)
            delay(clients, NEVER_S, lambda _, to, call: to.node == left_out and is_a(call, "Replicate"))
            if third == "away":
                world.machines[left_out].freeze()
                await asyncio.sleep(10.0)
            summary, new = parent, await write(clients)
            for records in [old, new], [new]:
                summary = await insist(partial(summarise, clients, records, summary))
            assert not holders_of(world, old) & holders_of(world, new) - set(destroyed)
            for name in destroyed:
                world.machines[name].kill(power=True)
        world.wires.taps.clear()
        if third == "away":
            world.machines[left_out].thaw()
        await world.until(lambda: left_out not in world.etcd.state.shards[0].trusted, 60)
        await asyncio.sleep(2.0)
        assert await clients.get_record(old, left_out) and await clients.get_record(new, left_out)
        assert await clients.get_artifact(summary, left_out)
        for name in destroyed:
            world.machines[name].start()

    scenario(nodes=7)(script)()


@bare(nodes=6, shards=6, evict_after_s=20.0)
async def test_a_certificate_waits_only_for_the_copy_of_its_own_shard(clients):
    world = clients.world
    tenants, lost = await a_tenant_on_each_shard(world), "n6"
    first, *rest = [number for number, shard in enumerate(world.etcd.state.shards) if lost in shard.holders]
    stalled = set(rest)
    delay(clients, NEVER_S, lambda _, __, call: is_a(call, "Buckets") and call.shard in stalled)
    switch_off(world, [lost])
    for number in first, *rest:
        erasure = await erase(world, tenants[number], "ann")
        if number in stalled:
            await asyncio.sleep(30.0)
            assert lost in world.etcd.state.shards[number].holders and world.etcd.state.living(
                world.etcd.state.nodes[lost].secret_of(number)
            )
            stalled.remove(number)
        assert (await outcomes(world, erasure))[lost] == "revoked"
        assert len(world.etcd.state.shards[number].trusted) == 3 and await found(world, tenants[number]) == ["bob's"]
    assert len(logged(world, c.RevokeReplicas)) == len(rest) > 1 and not world.etcd.state.usable(lost)


@bare(nodes=6, shards=6, evict_after_s=20.0)
async def test_a_node_returns_after_some_of_its_replicas_were_revoked(clients):
    world = clients.world
    tenants, lost = await a_tenant_on_each_shard(world), world.machines["n6"]
    first, *rest = [number for number, shard in enumerate(world.etcd.state.shards) if lost.name in shard.holders]
    delay(clients, NEVER_S, lambda _, __, call: is_a(call, "Buckets") and call.shard in rest)
    switch_off(world, [lost.name])
    erasures = [await erase(world, tenants[number], "ann") for number in (first, *rest)]
    assert (await outcomes(world, erasures[0]))[lost.name] == "revoked"
    lost.holds = 0
    lost.start()
    await asyncio.sleep(10.0)
    world.wires.taps.clear()
    for erasure in erasures[1:]:
        assert (await outcomes(world, erasure))[lost.name] == "verified"
    await world.until(lambda: unwhole(world), 120)
    for number in first, *rest:
        assert await found(world, tenants[number]) == ["bob's"]


@bare(nodes=6, shards=6, evict_after_s=20.0)
async def test_a_sick_node_that_is_up_drops_the_replicas_that_are_revoked(clients):
    world = clients.world
    tenants, sick = await a_tenant_on_each_shard(world), world.machines["n6"]
    first, *rest = [number for number, shard in enumerate(world.etcd.state.shards) if sick.name in shard.holders]
    delay(clients, NEVER_S, lambda _, __, call: is_a(call, "Buckets") and call.shard in rest)
    delay(clients, NEVER_S, lambda sender, to, _: sender.node != to.node == sick.name and to.role == "store")
    await asyncio.sleep(10.0)
    assert (await outcomes(world, await erase(world, tenants[first], "ann")))[sick.name] == "revoked"
    assert logged(world, c.RevokeReplicas) and not items_on(sick, first, world.digests.tenant(tenants[first]))
    world.wires.taps.clear()
    await world.until(lambda: unwhole(world), 120)
