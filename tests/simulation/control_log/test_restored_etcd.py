"""etcd goes back in time, which is outside the failure model. No tombstone may be lost even so."""

import asyncio
import copy
from functools import partial

import pytest

from efface.api import schemas as s
from efface.base.net.rpc import Address
from efface.base.tasks import attempt, insist
from efface.cluster.control import log as control_log
from efface.cluster.control.ballots import Proposer
from efface.cluster.control.calls import Beyond
from tests.set_up import need
from tests.simulation.bundling import bundle_store
from tests.simulation.faults import Faults
from tests.simulation.plain import record
from tests.simulation.scenarios import delay, is_a, scenario, write
from tests.simulation.scripted import reach, simulated
from tests.simulation.storage import Databases

OUTSIDE_ETCD = {"etcd_endpoints": ["http://127.0.0.1:2379"]}


@scenario()
async def test_the_lost_entries_are_appended_again(clients):
    etcd, erased = clients.world.etcd, await write(clients)
    backup = etcd.entries.tip.position
    await clients.wait_complete(await clients.erase(erased))
    log = list(etcd.entries.raw)
    etcd.restore(backup)
    another = await write(clients)
    await insist(lambda: clients.erase(another))
    assert etcd.entries.raw[: len(log)] == log


def ask_no_voter() -> None:
    """As when they have all forgotten. It lasts for the simulation's process."""
    control_log.entries_beyond = lambda *_: asyncio.sleep(0, [])
    Proposer.choose = lambda _, voters, after, entry: asyncio.sleep(0, entry)


async def lose_an_erasure_while_a_node_lags(clients, sees_bundle: bool = False) -> bool:
    """Returns whether that node wrote on top of the loss."""
    world, erased, kept = clients.world, await write(clients), await write(clients)
    backup = world.etcd.entries.tip.position
    logs = [world.machines[name].ends[Address(name, "log")].process for name in ("n1", "n2")]
    async with Faults(clients).down(world.machines["n3"]):
        mounts = world.machines["n3"].mounts
        if not sees_bundle:  # which would show it that it lags, so its volume is rolled back
            mounts[world.config.settings.bundle_path] = old = copy.copy(bundle_store(world))
            old.objects = dict(old.objects)
        await clients.erase(erased)
        await asyncio.sleep(5)
        for log in logs:
            log.pauses += 1
        world.etcd.restore(backup)
    await asyncio.sleep(2)
    forked = world.etcd.entries.tip.position > backup
    mounts.clear()
    for node in world.machines:  # the record may be refused, or said to be unknown
        await attempt(clients.get_record(erased, node))
    for log in logs:
        world.loop.resume(log)
    for _ in range(40):
        await asyncio.sleep(0.5)
        await insist(lambda: clients.get_record(erased))
    assert await clients.get_record(kept)
    return forked


@scenario()
async def test_tombstones_survive_when_a_node_that_lags_writes_on_top_of_the_loss(clients):
    ask_no_voter()
    assert await lose_an_erasure_while_a_node_lags(clients)


@scenario()
async def test_the_voters_keep_a_node_that_lags_from_writing_on_top_of_the_loss(clients):
    assert not await lose_an_erasure_while_a_node_lags(clients)


@scenario()
async def test_the_bundle_keeps_a_node_that_lags_from_writing_on_top_of_the_loss(clients):
    ask_no_voter()
    assert not await lose_an_erasure_while_a_node_lags(clients, sees_bundle=True)


@scenario()
async def test_every_node_answers_again_after_a_fork_that_lost_many_entries(clients):
    """The witness of the node that lags has heard of an entry far beyond the log that wins."""
    world, erased, kept = clients.world, await write(clients), await write(clients)
    backup = world.etcd.entries.tip.position
    lagging = Address("n3", "log")
    logs = [world.machines[name].ends[Address(name, "log")].process for name in ("n1", "n2")]
    process, service = world.machines["n3"].services[0]
    world.machines["n3"].ends[lagging].process.pauses += 1
    for number in range(100):
        await world.ask("put_tenant", f"t{number}", s.TenantSettings(1), node="n1")
    await clients.erase(erased, "n1")
    with Faults(clients).cut(lambda sender, to: lagging in (sender, to) and sender.node != to.node):
        for log in logs:
            log.pauses += 1
        world.etcd.restore(backup)
        world.loop.resume(world.machines["n3"].ends[lagging].process)
        await world.loop.start(process, insist(service.follower.propose))
    for log in logs:
        world.loop.resume(log)
    await asyncio.sleep(20)
    for node in world.machines:
        assert await clients.get_record(kept, node)
        assert not await clients.get_record(erased, node)


@pytest.mark.parametrize("restarts", [True, False])
def test_a_tenant_is_kept_when_the_one_node_that_missed_it_is_first_at_the_restored_etcd(restarts):
    @scenario(**OUTSIDE_ETCD)
    async def run(clients):
        world, faults = clients.world, Faults(clients)
        await write(clients)
        backup, records = world.etcd.entries.tip.position, s.WriteRecords([s.Record("r", ["ada"], [s.Chunk("hi")])])

        async def stored() -> None:
            while (await world.ask("write_records", "new", records, node="n2")).results[0].status != "stored":
                await asyncio.sleep(0.1)

        with faults.cut(lambda sender, to: (sender.node == "n1") != (to.node == "n1")):
            await insist(stored)
            for name in ("n2", "n3"):
                world.machines[name].kill()
            world.etcd.restore(backup)
        if restarts:
            world.machines["n1"].kill()
            world.machines["n1"].start()
        await attempt(world.ask("put_tenant", "other", s.TenantSettings(1), node="n1"))
        await asyncio.sleep(5)
        for name in ("n2", "n3"):
            world.machines[name].start()
        await asyncio.sleep(20)
        for node in world.machines:
            assert await insist(partial(world.ask, "get_record", "new", id="r", node=node))

    run()


@scenario(**OUTSIDE_ETCD)
async def test_nodes_whose_disks_are_all_empty_write_nothing_to_an_outside_etcd(clients):
    world, kept = clients.world, await write(clients)
    await asyncio.sleep(3)
    machines, right = world.machines.values(), {}
    for machine in machines:
        machine.kill()
        right[machine] = machine.disk, machine.databases
        machine.disk, machine.databases, machine.disk_is_current = machine.new_drive(), Databases(), False
    tip = world.etcd.entries.tip
    for machine in machines:
        machine.start()
    await asyncio.sleep(30)
    assert world.etcd.entries.tip == tip
    for machine in machines:
        machine.kill()
        (machine.disk, machine.databases), machine.disk_is_current = right[machine], True
        machine.start()
    assert await insist(partial(clients.get_record, kept))


@scenario(**OUTSIDE_ETCD)
async def test_a_power_cut_after_which_an_outside_etcd_is_restored_loses_nothing(clients):
    world, erased = clients.world, await write(clients)
    backup = world.etcd.entries.tip.position
    await clients.wait_complete(await clients.erase(erased))
    log = list(world.etcd.entries.raw)
    for machine in world.machines.values():
        machine.kill()
        machine.databases = Databases({name: images[:1] for name, images in machine.databases.images().items()})
    world.etcd.restore(backup)
    for machine in world.machines.values():
        machine.start()
    assert not await insist(partial(clients.get_record, erased))
    assert world.etcd.entries.raw[: len(log)] == log


@pytest.mark.parametrize(("is_empty", "encrypt"), [(True, True), (True, False), (False, True)])
def test_two_nodes_on_an_outside_etcd_outlive_the_voters_disk(is_empty, encrypt):
    @scenario(**OUTSIDE_ETCD, nodes=2, encrypt=encrypt)
    async def run(clients):
        voter = clients.world.machines["n1"]
        image, kept = (voter.disk.image(), voter.databases.after_kill()), await write(clients)
        async with Faults(clients).down(voter):
            voter.swap_disk(None if is_empty else image)
        assert await asyncio.wait_for(insist(partial(clients.get_record, kept)), 120)
        if is_empty and encrypt:  # the voter's own key was on no other disk
            async with Faults(clients).down(voter):
                voter.swap_disk(image)

    run()


@scenario(**OUTSIDE_ETCD)
async def test_a_node_that_was_paused_while_it_asked_the_voters_writes_nothing_on_top_of_the_loss(clients):
    world, erased = clients.world, await write(clients)
    logs = {name: machine.ends[Address(name, "log")] for name, machine in world.machines.items()}
    await asyncio.sleep(5)
    backup = world.etcd.entries.tip.position

    def pause(sender, _, call):
        if sender.node == "n3" and is_a(call, "Beyond"):
            logs["n3"].process.pauses = 1

    delay(clients, 0, pause)
    own_log = logs["n3"].handlers[Beyond].__self__
    world.keep(world.loop.start(logs["n3"].process, attempt(own_log.propose([], here=True))))
    await asyncio.sleep(0.1)
    world.wires.taps.clear()
    await clients.erase(erased, "n1")
    await asyncio.sleep(2)
    log = list(world.etcd.entries.raw)
    for name in "n1", "n2":
        logs[name].process.pauses += 1
    world.etcd.restore(backup)
    for name in "n3", "n1", "n2":
        world.loop.resume(logs[name].process)
        await asyncio.sleep(0.1)
    await insist(partial(world.ask, "put_tenant", "other", s.TenantSettings(1)))
    assert world.etcd.entries.raw[: len(log)] == log


@simulated(**OUTSIDE_ETCD)
async def test_a_node_that_is_paused_just_before_its_append_does_not_fork_a_restored_etcd(shop):
    world = shop.world
    await shop.store(record("a", "text", who="ada"))
    await asyncio.sleep(5)
    logs = {name: machine.ends[Address(name, "log")].process for name, machine in world.machines.items()}
    backup, ask = world.etcd.entries.tip.position, control_log.entries_beyond

    async def ask_and_pause(env, *arguments):
        found = await ask(env, *arguments)
        if env.node == "n3":
            control_log.entries_beyond, logs["n3"].pauses = ask, 1
            await asyncio.sleep(0)
        return found

    control_log.entries_beyond = ask_and_pause
    own_log = world.machines["n3"].ends[Address("n3", "log")].handlers[Beyond].__self__
    world.keep(world.loop.start(logs["n3"], attempt(own_log.propose([], here=True))))
    await reach("n3 to be paused", lambda: logs["n3"].pauses)
    await shop.through("n1").ask("put_settings", {"snapshot_keep": 30})
    need(world.etcd.entries.tip.position > backup, "an entry that n3 lacks")
    for name in "n1", "n2":
        logs[name].pauses += 1
    world.etcd.restore(backup)
    for name in "n3", "n1", "n2":
        world.loop.resume(logs[name])
        await asyncio.sleep(0.1)
    await shop.erase("ada")
    await asyncio.sleep(30)
    assert (await shop.ask("get_settings"))["snapshot_keep"] == 30
