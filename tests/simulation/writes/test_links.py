"""A write that adds a subject on two shards, stopped at each step. Erasing the subject takes all or nothing."""

import asyncio

from efface.api import schemas as s
from efface.base.net.rpc import Address
from efface.base.tasks import attempt, insist
from efface.cluster.control import commands as c
from tests.simulation.faults import Faults
from tests.simulation.scenarios import NEVER_S, TENANT, add_subject, delay, is_a, links, scenario, summarise, write
from tests.simulation.settling import unwhole


async def summarised(clients):
    """A record of the second shard, and an artifact of it that nothing could rebuild."""
    record, artifact = await write(clients, shard=1), clients.history.word("a", TENANT)
    assert await clients.post(artifact, [record]) == "stored"
    return record, artifact


async def left_of(clients, record, artifact):
    has_record = bool(await insist(lambda: clients.get_record(record)))
    return has_record, bool(await insist(lambda: clients.get_artifact(artifact)))


def state_of(clients):
    return clients.world.etcd.state.links[clients.world.digests.tenant(TENANT)]


def hold_settling(clients):
    delay(clients, NEVER_S, lambda _, __, call: is_a(call, "Describe"))


async def fail_before_the_record_changes(clients, record):
    """Its primary dies as soon as it has asked for the link."""
    world = clients.world
    primary = Address(world.etcd.state.shards[1].primary, "store", 1)

    def tells(sender, call):
        return sender == primary and not is_a(call, "Follow") and b"".join(digests) in repr(call).encode()

    subject = clients.history.word("u", TENANT)
    digests = [repr(world.digests.of(world.digests.tenant(TENANT), "record", record)).encode()]
    machine = world.machines[primary.node]
    world.wires.taps.append(lambda sender, _, call: world.later(0.004, machine.kill) if tells(sender, call) else None)
    delay(clients, NEVER_S, lambda sender, _, call: sender == primary and is_a(call, "Replicate") and call.changes)
    delay(clients, NEVER_S, lambda sender, _, call: sender == primary and is_a(call, "Follow"))
    await clients.put_tenant("another", 1)  # ends the wait that the store has already begun
    assert await attempt(clients.write([clients.draft(record, [subject])], machine.name)) is None
    del world.wires.taps[-3:]
    machine.start()
    return subject


@scenario(shards=2, stores=2)
async def test_a_subject_that_a_failed_write_did_not_add_takes_nothing(clients):
    record, artifact = await summarised(clients)
    await asyncio.sleep(0.1)
    subject = await fail_before_the_record_changes(clients, record)
    await asyncio.sleep(10)
    assert subject not in (await clients.get_record(record)).subjects
    await clients.wait_complete(await clients.erase(subject))
    assert await left_of(clients, record, artifact) == (True, True)
    await summarise(clients, [record])


@scenario(shards=2, stores=2)
async def test_a_subject_that_is_erased_while_its_write_is_in_doubt_takes_all_also_from_snapshots(clients):
    record, artifact = await summarised(clients)
    await clients.read("create_snapshot")
    await asyncio.sleep(5)
    hold_settling(clients)
    subject = await fail_before_the_record_changes(clients, record)
    assert state_of(clients).pending
    erasure = await insist(lambda: clients.erase(subject))
    assert await left_of(clients, record, artifact) == (False, False)
    clients.history.records[record].subjects[subject] = clients.history.tick()  # so that its remains are looked for
    for node in clients.world.machines:  # one has only just started
        await insist(lambda node=node: clients.follow(erasure, node))
    await clients.wait_complete(erasure)
    await Faults(clients).lose_all_power(clients.world.machines["n1"])
    await clients.world.until(lambda: unwhole(clients.world), 60)
    assert await left_of(clients, record, artifact) == (False, False)


@scenario(shards=2, stores=2)
async def test_a_subject_that_only_the_record_has_so_far_hides_its_artifacts_at_once(clients):
    record, artifact = await summarised(clients)
    hold_settling(clients)
    subject, writing = add_subject(clients, record)
    await asyncio.sleep(0.5)
    assert subject in (await clients.get_record(record)).subjects
    await clients.erase(subject)
    assert await left_of(clients, record, artifact) == (False, False)
    await writing


@scenario(shards=2, stores=2)
async def test_a_subject_that_a_failed_write_did_add_reaches_the_first_shard_unasked(clients):
    record, artifact = await summarised(clients)
    delay(clients, NEVER_S, lambda _, __, call: is_a(call, "SettleLinks"))
    subject, writing = add_subject(clients, record)
    assert await writing is None
    assert not state_of(clients).pending
    assert (await clients.read("lineage", TENANT, s.LineageQuery(subject=subject))).artifacts == [artifact]
    await clients.erase(subject)
    assert await left_of(clients, record, artifact) == (False, False)


@scenario(shards=2, stores=2)
async def test_a_write_whose_subject_takes_the_record_is_not_called_refused(clients):
    world, (record, artifact) = clients.world, await summarised(clients)
    primary = Address(world.etcd.state.shards[1].primary, "store", 1)
    delay(clients, 1.0, lambda sender, _, call: sender == primary and is_a(call, "Follow"))
    await clients.put_tenant("another", 1)
    await asyncio.sleep(0.5)
    subject, writing = add_subject(clients, record, "")
    await world.until(lambda: not world.etcd.state.links, 1)
    await clients.erase(subject)
    assert (await writing)[0].status == "stored"
    assert await left_of(clients, record, artifact) == (False, False)


@scenario(shards=2, stores=2)
async def test_a_link_that_is_appended_twice_is_not_pending_again(clients):
    record, proposed = await write(clients, shard=1), list[c.Command]()
    clients.world.wires.taps.append(lambda _, __, call: proposed.extend(call.commands) if links(call) else None)
    assert (await add_subject(clients, record)[1])[0].status == "stored"
    process, service = clients.world.machines["n1"].services[0]
    await clients.world.loop.start(process, service.decide(proposed[0]))
    assert not state_of(clients).pending


@scenario(shards=2, stores=2)
async def test_a_snapshot_waits_until_the_first_shard_has_the_subjects_of_the_records_in_it(clients):
    record, _ = await summarised(clients)
    hold_settling(clients)
    add_subject(clients, record)
    await asyncio.sleep(0.5)
    snapshot = await clients.read("create_snapshot")
    await asyncio.sleep(10)
    assert (await clients.read("get_snapshot", id=snapshot.id)).state == "running"


@scenario(shards=2, stores=2)
async def test_a_refused_write_takes_nothing_when_its_subject_is_erased_again(clients):
    """Its primary lags, and links a subject that is erased already. Another write then takes the version."""
    world, record = clients.world, await write(clients, shard=1)
    primary = Address(world.etcd.state.shards[1].primary, "store", 1)
    delay(clients, 0.5, lambda sender, _, call: sender == primary and links(call))
    delay(clients, 2.0, lambda _, __, call: is_a(call, "SettleLinks") or is_a(call, "Describe"))
    subject, writing = add_subject(clients, record)
    await asyncio.sleep(0.1)
    await clients.erase(subject)
    await asyncio.sleep(0.6)
    assert state_of(clients).pending
    overwriting = world.spawn(clients.write([clients.draft(record, (await clients.get_record(record)).subjects)]))
    await asyncio.sleep(0.2)
    await clients.erase(subject)
    assert (await overwriting)[0].status == "stored"
    assert (await writing)[0].status == "has_erased_subject"
    assert await clients.get_record(record)


@scenario(shards=2, stores=2)
async def test_a_subject_is_added_while_erasures_come_faster_than_its_links(clients):
    (record, artifact), proposed = await summarised(clients), []
    delay(clients, 0.3, lambda _, __, call: links(call) and not proposed.append(call))
    subject, writing = add_subject(clients, record)
    while not writing.done():
        await clients.erase(clients.history.word("u", TENANT))
        await asyncio.sleep(0.05)
    assert (writing.result()[0].status, len(proposed)) == ("stored", 2)
    await clients.erase(subject)
    assert await left_of(clients, record, artifact) == (False, False)
