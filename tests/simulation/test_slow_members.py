"""What primaries, hubs and spares do about a node that is slow or gone. Writes stay fast, and on enough disks."""

import asyncio
from unittest import mock

import pytest

from efface.base.errors import Refused
from efface.base.net.rpc import Address
from efface.base.notices import Notices
from efface.base.tasks import insist
from efface.cluster.control import commands as c
from efface.cluster.control.calls import Propose
from efface.shard.replication import succession
from tests.simulation import inspection, slowness
from tests.simulation.faults import Faults
from tests.simulation.scenarios import TENANT, delay, is_a, scenario, write
from tests.simulation.settling import unwhole
from tests.simulation.test_lost_shards import bare, found, put, switch_off
from tests.simulation.test_sick_nodes import completes, erase_through, logged


def known_slow(node):
    return mock.patch.object(Notices, "slow", (node,))


def holders_of(world, record):
    tenant = world.digests.tenant(TENANT)
    key = world.digests.of(tenant, "record", record)
    return {name for name, machine in world.machines.items() if key in inspection.items_on(machine, 0, tenant)}


async def prompt_write(clients, node):
    name = clients.history.word("r", TENANT)
    async with asyncio.timeout(0.1):
        await clients.write([clients.draft(name, [clients.history.word("u", TENANT)])], node)
    assert clients.history.records[name].acknowledged
    return name


@pytest.mark.parametrize("nodes", [3, 6])
@pytest.mark.parametrize("replica", [0, 1], ids=["primary", "backup"])
@pytest.mark.parametrize("sickness", ["few_iops", "late_link", "flapping_link"])
def test_a_slow_replica_leaves_the_commit_once_and_still_signs(nodes, replica, sickness):
    async def script(clients):
        world = clients.world
        await write(clients)
        before = world.etcd.state.shards[0]
        slow, sound = before.in_sync[replica], before.in_sync[2]
        with slowness.SICKNESSES[sickness](world.machines[slow]), known_slow(slow):
            await asyncio.sleep(7.0 if sickness == "flapping_link" else 1.5)
            settled = world.etcd.state.position
            for _ in range(40):
                record = await prompt_write(clients, sound)
                assert len(holders_of(world, record)) >= world.etcd.state.min_disks
                await asyncio.sleep(0.5)
            shard = world.etcd.state.shards[0]
            assert set(shard.trusted) == set(before.in_sync) - {slow}
            assert all(slow not in change.in_sync for change in logged(world, c.Configure, settled))
            if sickness != "flapping_link":  # that one counts as away
                assert slow in shard.joining and not logged(world, c.Configure, settled)
                await completes(world, await erase_through(clients, sound), sound, 30.0 if nodes == 3 else 150.0)
            assert not logged(world, c.Revoke | c.Want, settled)
        await world.until(lambda: unwhole(world), 30)
        assert world.etcd.state.shards[0].primary == before.primary

    scenario(nodes=nodes)(script)()


@scenario()
async def test_a_slow_replica_is_trusted_again_only_with_every_write(clients):
    """Its peer goes while it lags, so it is all that is left beside the primary."""
    world = clients.world
    primary, peer, slow = world.etcd.state.shards[0].in_sync
    with known_slow(slow):
        await asyncio.sleep(1.0)
        delay(clients, 2.0, lambda _, to, call: to.node == slow and is_a(call, "Replicate"))
        records = [await prompt_write(clients, primary) for _ in range(5)]
        assert slow not in holders_of(world, records[-1])
        world.machines[peer].freeze()
        while slow not in world.etcd.state.shards[0].trusted:
            await asyncio.sleep(0.001)
        assert all(slow in holders_of(world, record) for record in records)
        world.machines[peer].thaw()


@scenario(nodes=6)
async def test_a_primary_whose_backups_all_seem_silent_drops_none(clients):
    """Its own link may be the cause, though it has yet to be found slow."""
    world, before = clients.world, clients.world.etcd.state.shards[0]
    began, sick = world.etcd.state.position, before.primary
    delay(clients, 5.0, lambda one, to, _: one.node == sick != to.node and one.role == "store")
    with mock.patch.object(succession, "SILENT_S", 3.0):  # so that the primary is the first to act
        await asyncio.sleep(8.0)
    assert all(set(before.in_sync) - {sick} <= set(one.in_sync) for one in logged(world, c.Configure, began))
    assert world.etcd.state.shards[0].primary != sick


@scenario(nodes=5)
async def test_a_slow_hub_forwards_like_the_rest(clients):
    world, forwarded = clients.world, set()
    delay(clients, 0, lambda one, to, call: is_a(call, "Forward") and forwarded.add((one.node, to.node)))
    with known_slow("n1"), slowness.slow_link(world.machines["n1"], delay_s=0.45):
        await asyncio.sleep(2.0)
        began = world.etcd.state.position
        await world.machines["n1"].envs[Address("n1", "steward")].net.call(Address("n1", "log"), Propose([]), 5.0)
        await erase_through(clients, "n3")
    authors = {c.decode(raw).author for raw in world.etcd.entries.raw[began:]}
    assert authors == {world.etcd.state.nodes["n2"].boot} and {("n1", "n2"), ("n3", "n2")} <= forwarded


@scenario(nodes=6, evict_after_s=60.0)
async def test_a_spare_takes_only_new_writes_at_first_and_is_filled_for_an_eviction(clients):
    world = clients.world
    old, (primary, _, lost) = await write(clients), world.etcd.state.shards[0].in_sync
    world.machines[lost].freeze()
    await asyncio.sleep(40.0)
    (spare,) = world.etcd.state.shards[0].joining
    assert spare in holders_of(world, await prompt_write(clients, primary)) - holders_of(world, old)
    await asyncio.sleep(30.0)
    assert len(world.etcd.state.shards[0].trusted) == 3 and not world.etcd.state.usable(lost)
    world.machines[lost].thaw()


@scenario(nodes=6)
async def test_after_two_minutes_away_a_shard_survives_the_loss_of_its_other_two_replicas(clients):
    world = clients.world
    old, (first, second, away) = await write(clients), world.etcd.state.shards[0].in_sync
    world.machines[away].freeze()
    await asyncio.sleep(130.0)
    (spare,) = set(world.etcd.state.shards[0].trusted) - {first, second}
    assert spare in holders_of(world, old) and world.etcd.state.usable(away)
    async with Faults(clients).down(world.machines[first]), Faults(clients).down(world.machines[second]):
        world.machines[away].thaw()
        async with asyncio.timeout(30):
            assert await insist(lambda: clients.get_record(old, spare))


@scenario(nodes=6)
async def test_a_replaced_disk_is_the_only_one_filled(clients):
    world = clients.world
    old, replicas = await write(clients), world.etcd.state.shards[0].in_sync
    lost, filled = world.machines[replicas[2]], set()
    lost.kill(power=True)
    await asyncio.sleep(20.0)
    clients.damaged[lost.name] = None
    lost.swap_disk()
    lost.start()
    while unwhole(world):
        filled |= holders_of(world, old)
        await asyncio.sleep(0.1)
    assert filled <= set(replicas)


@pytest.mark.parametrize("third", ["slow", "away"])
def test_a_replica_that_was_left_out_and_its_spare_have_every_write_between_them(third):
    @bare(nodes=5, shards=1, evict_after_s=3600.0)
    async def run(clients):
        world = clients.world
        await put(world, "t", "old", "ann")
        *destroyed, left_out = world.etcd.state.shards[0].in_sync
        with known_slow(left_out):
            if third == "away":
                world.machines[left_out].freeze()
            await asyncio.sleep(10.0)
            await put(world, "t", "new", "bob")
            switch_off(world, destroyed)
        if third == "away":
            world.machines[left_out].thaw()
        await asyncio.sleep(10.0)
        assert any(problem.startswith("lost: ") for problem in (await world.ask("cluster", node="n5")).problems)
        with pytest.raises(Refused, match=f"is behind, on {left_out}"):
            await world.ask("give_up_shard", id="0", node="n5")
        for machine in map(world.machines.get, destroyed):
            machine.swap_disk()
            machine.holds = 0
            machine.start()
        assert await found(world, "t") == ["new", "old"]

    run()


@scenario(nodes=7)
async def test_the_last_whole_replica_fills_one_of_its_two_spares(clients):
    """Writes wait for that copy, and a second one beside it would double their wait."""
    world = clients.world
    old, (primary, *lost) = await write(clients), world.etcd.state.shards[0].in_sync
    for name in lost:
        world.machines[name].freeze()
    await asyncio.sleep(10.0)
    assert len(holders_of(world, await prompt_write(clients, primary)) - {*lost}) == 3
    assert len(holders_of(world, old) - {*lost}) == 2
    for name in lost:
        world.machines[name].thaw()


@scenario(nodes=7)
async def test_probes_of_silent_nodes_do_not_put_off_dropping_a_silent_member(clients):
    world = clients.world
    await write(clients)
    primary, first, _ = world.etcd.state.shards[0].in_sync
    world.machines[first].freeze()
    await asyncio.sleep(5.0)
    (spare,) = world.etcd.state.shards[0].joining
    world.machines[spare].freeze()
    await asyncio.sleep(2.75)
    await prompt_write(clients, primary)
    for name in first, spare:
        world.machines[name].thaw()
