"""What a shard does about a member that is slow or down. Writes stay fast, and on as many disks as ever."""

import asyncio
from unittest import mock

import pytest

from efface.base.notices import Notices
from efface.base.tasks import now_s
from efface.cluster.control import commands as c
from tests.simulation import inspection, slowness
from tests.simulation.availability.test_sick_nodes import completes, erase_through, logged
from tests.simulation.scenarios import NEVER_S, TENANT, add_subject, delay, is_a, scenario, write
from tests.simulation.settling import unwhole


def known_slow(node):
    return mock.patch.object(Notices, "slow", (node,))


def holders_of(world, record):
    tenant = world.digests.tenant(TENANT)
    key = world.digests.of(tenant, "record", record)
    return {name for name, machine in world.machines.items() if key in inspection.items_on(machine, 0, tenant)}


async def prompt_write(clients, node, within_s=0.1):
    name = clients.history.word("r", TENANT)
    async with asyncio.timeout(within_s):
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
            await asyncio.sleep(2.0)
            settled, epoch = world.etcd.state.position, world.etcd.state.shards[0].epoch
            for _ in range(40):
                record = await prompt_write(clients, sound)
                assert len(holders_of(world, record) - {slow}) >= world.etcd.state.min_disks
                await asyncio.sleep(0.5)
            shard = world.etcd.state.shards[0]
            assert (set(shard.trusted), shard.learners) == (set(before.in_sync) - {slow}, (slow,))
            if sickness != "flapping_link":  # which loses calls here that a real link would only delay
                assert not logged(world, c.Configure, settled)
                await completes(world, await erase_through(clients, sound), sound, 30.0 if nodes == 3 else 150.0)
            assert not [each for each in logged(world, c.Configure) if each.epoch >= epoch and slow in each.in_sync]
            assert not logged(world, c.Revoke | c.Want, settled)
        await world.until(lambda: unwhole(world), 30)
        assert world.etcd.state.shards[0].primary == before.primary

    scenario(nodes=nodes)(script)()


@scenario()
async def test_a_learner_is_trusted_again_only_with_every_write(clients):
    """Its peer goes while it lags, so it is all that is left beside the primary."""
    world = clients.world
    primary, peer, slow = world.etcd.state.shards[0].in_sync
    with known_slow(slow):
        await asyncio.sleep(1.0)
        delay(clients, 0.9, lambda _, to, call: to.node == slow and is_a(call, "Replicate"))
        await asyncio.sleep(0.5)
        records = [await prompt_write(clients, primary) for _ in range(5)]
        assert slow not in holders_of(world, records[-1])
        world.machines[peer].freeze()
        while slow not in world.etcd.state.shards[0].trusted:
            await asyncio.sleep(0.001)
        assert all(slow in holders_of(world, record) for record in records)
        world.machines[peer].thaw()


@pytest.mark.parametrize("lacks", ["the stream", "the comparison"])
def test_a_learner_does_not_sign_for_a_record_before_it_knows_its_subjects(lacks):
    async def script(clients):
        world, record = clients.world, await write(clients)
        primary, _, slow = world.etcd.state.shards[0].in_sync
        with known_slow(slow):
            await asyncio.sleep(1.0)
            delay(clients, NEVER_S, lambda _, to, call: to.node == slow and is_a(call, "Replicate"))
            subject, adding = add_subject(clients, record, primary)
            await adding
            if lacks == "the comparison":
                delay(clients, NEVER_S, lambda _, to, call: to.node == slow and is_a(call, "Fingerprints"))
                epoch = world.etcd.state.shards[0].epoch
                await world.until(lambda: world.etcd.state.shards[0].epoch < epoch + 2, 20)  # dropped, and taken back
                del world.wires.taps[-2]
            began = world.etcd.state.position
            await clients.erase(subject, primary)
            await asyncio.sleep(20.0)
            assert {each.receipt.custodian for each in logged(world, c.Receipted, began)} & {primary, slow} == {primary}

    scenario()(script)()


@scenario(nodes=6)
async def test_a_primary_whose_backups_all_seem_silent_drops_none(clients):
    """Its own link may be the cause, though it has yet to be found slow."""
    world, before = clients.world, clients.world.etcd.state.shards[0]
    began, sick = world.etcd.state.position, before.primary
    delay(clients, 5.0, lambda one, to, _: one.node == sick != to.node and one.role == "store")
    await asyncio.sleep(8.0)
    assert all(set(before.in_sync) - {sick} <= set(one.in_sync) for one in logged(world, c.Configure, began))
    assert world.etcd.state.shards[0].primary != sick


@pytest.mark.parametrize("nodes", [3, 6])
@pytest.mark.parametrize("replica", [0, 1], ids=["primary", "backup"])
@pytest.mark.parametrize("fault", ["kill", "freeze"])
def test_writes_resume_within_a_second(nodes, replica, fault):
    async def script(clients):
        world = clients.world
        for phase_s in 0.0, 0.13, 0.26:  # of the heartbeats
            await asyncio.sleep(40.0)
            members = world.etcd.state.shards[0].wanted
            await prompt_write(clients, members[2])
            await asyncio.sleep(phase_s)
            getattr(machine := world.machines[members[replica]], fault)()
            began_s = now_s()
            await prompt_write(clients, members[2], 5.0)
            assert now_s() - began_s < 1.0
            machine.start() if fault == "kill" else machine.thaw()

    scenario(nodes=nodes)(script)()


@pytest.mark.parametrize("replica", [0, 1], ids=["primary", "backup"])
def test_a_store_that_is_busy_for_a_second_keeps_its_roles(replica):
    async def script(clients):
        world = clients.world
        await write(clients)
        await asyncio.sleep(5.0)
        began, machine = world.etcd.state.position, world.machines[world.etcd.state.shards[0].members[replica]]
        for _ in range(5):
            for address, end in machine.ends.items():
                if address.role == "store":
                    world.loop.block(end.process, 1.2)
            await write(clients)
        await slowness.stall(list(world.machines.values()), 1.2)
        await write(clients)
        assert not logged(world, c.Configure, began)

    scenario()(script)()


@pytest.mark.parametrize(("peer_s", "is_dropped"), [(0.0, True), (0.4, False)])
def test_a_late_backup_is_dropped_only_if_its_peer_is_not_overloaded_too(peer_s, is_dropped):
    async def script(clients):
        world = clients.world
        _, peer, late = world.etcd.state.shards[0].members
        delay(clients, peer_s, lambda _, to, call: to.node == peer and is_a(call, "Replicate"))
        await write(clients)
        for address, end in world.machines[late].ends.items():
            if address.role == "store":
                world.loop.block(end.process, 3.5)
        await write(clients)
        assert bool(logged(world, c.Configure)) == is_dropped

    scenario()(script)()


@pytest.mark.parametrize("held", ["Replicate", "Confirm"])
def test_a_learner_that_gets_well_is_not_trusted_before_it_shows_every_write(held):
    async def script(clients):
        world = clients.world
        primary, _, slow = world.etcd.state.shards[0].in_sync
        with known_slow(slow):
            await asyncio.sleep(1.0)
            delay(clients, NEVER_S, lambda _, to, call: to.node == slow and is_a(call, held))
            await prompt_write(clients, primary)
        await asyncio.sleep(1.2)
        assert (world.etcd.state.shards[0].joining, world.etcd.state.shards[0].learners) == ((slow,), ())

    scenario()(script)()
