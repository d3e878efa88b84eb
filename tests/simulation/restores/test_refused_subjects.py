"""No restore gives a record the subjects of a write that was refused, or that an earlier release took back."""

import asyncio

import pytest

from efface.api import schemas as s
from efface.base.tasks import attempt, insist
from efface.bundle import succession
from efface.bundle.tail import Bundle
from efface.cluster.control import commands as c
from efface.cluster.control.store import Tip
from tests.simulation.bundling import bundle_store
from tests.simulation.faults import Faults
from tests.simulation.replication.test_old_storage import start_bare
from tests.simulation.restoring import destroy, restore_and_wait, take_snapshot
from tests.simulation.scenarios import NEVER_S, delay, is_a, scenario
from tests.simulation.settling import owes_merges

TENANT = "own"  # which the clients' history does not judge


async def send(clients, *subjects: str, text: str = "text", **terms) -> str:
    records = s.WriteRecords([s.Record("r", list(subjects), [s.Chunk(text)], **terms)])
    return (await insist(lambda: clients.world.ask("write_records", TENANT, records))).results[0].status


async def erase(clients, subject: str) -> None:
    await insist(lambda: clients.world.ask("erase", TENANT, s.Erase([s.Target(subject=subject)])))


async def lives_after_restore(clients, snapshot, *erased: str) -> bool:
    clients.world.wires.taps.clear()
    destroy(clients.world)
    await restore_and_wait(clients, snapshot)
    for subject in erased:
        await erase(clients, subject)
    return bool(await clients.read("get_record", TENANT, id="r"))


async def begin(clients):
    assert await send(clients, "ann") == "stored"
    return await take_snapshot(clients)


async def held_up(clients, *subjects: str, **terms) -> asyncio.Task:
    """A write that is on its way to the primary for a second."""
    delay(clients, 1, lambda _, __, call: is_a(call, "WriteRecords"))
    writing = clients.world.spawn(send(clients, *subjects, **terms))
    await asyncio.sleep(0.2)
    clients.world.wires.taps.pop()
    return writing


def pairs_in(world) -> list[c.LogSubjects]:
    commands = (command for raw in world.etcd.entries.raw for command in c.decode(raw).commands)
    return [command for command in commands if isinstance(command, c.LogSubjects)]


async def propose(world, command: c.Command) -> int:
    """As an earlier release would have."""
    entries = world.etcd.entries
    raw = append(list(entries.raw), command)
    entries.swap(entries.tip, raw, c.link_of(raw))
    await asyncio.sleep(3)
    return c.decode(raw).position


def pair(world, subject: str, record: str = "r", tenant: str = TENANT) -> tuple[bytes, dict[bytes, bytes]]:
    key = world.digests.tenant(tenant)
    return key, {world.digests.of(key, "record", record): world.digests.of(key, "subject", subject)}


async def log_unstored(world, tenant: str, record: str, subject: str) -> None:
    """What a write of an earlier release left if it failed."""
    await propose(world, c.LogSubjects(*pair(world, subject, record, tenant)))


@scenario()
async def test_a_write_that_an_erasure_overtakes_leaves_none_of_its_subjects(clients):
    snapshot, writing = await begin(clients), await held_up(clients, "ann", "bob", "cat")
    await erase(clients, "bob")
    assert await writing == "has_erased_subject"
    assert not pairs_in(clients.world)
    assert await lives_after_restore(clients, snapshot, "cat")


@scenario()
async def test_a_write_that_loses_a_race_leaves_none_of_its_subjects(clients):
    snapshot = await begin(clients)
    version = (await clients.read("get_record", TENANT, id="r")).version
    writing = await held_up(clients, "ann", "bob", if_version=version)
    assert [await send(clients, "ann", text="other"), await writing] == ["stored", "conflict"]
    assert not pairs_in(clients.world)
    assert await lives_after_restore(clients, snapshot, "bob")


@scenario()
async def test_a_refusal_takes_back_no_subject_that_another_write_stores(clients):
    snapshot, refused = await begin(clients), await held_up(clients, "ann", "bob", "cat")
    await erase(clients, "bob")
    assert [await send(clients, "ann", "cat"), await refused] == ["stored", "has_erased_subject"]
    assert not await lives_after_restore(clients, snapshot, "cat")


@scenario()
async def test_a_refusal_takes_back_no_subject_of_a_first_write_after_a_restore(clients):
    assert await insist(lambda: clients.world.ask("put_tenant", TENANT, s.TenantSettings()))
    snapshot = await take_snapshot(clients)
    assert [await send(clients, "ann"), await send(clients, "bob")] == ["stored", "stored"]
    assert not await lives_after_restore(clients, snapshot)
    refused = await held_up(clients, "cat", if_version=5)
    assert [await send(clients, "cat"), await refused] == ["stored", "conflict"]
    assert not await lives_after_restore(clients, snapshot)
    assert await send(clients, "ann") == "stored"
    await erase(clients, "cat")
    assert not await clients.read("get_record", TENANT, id="r")


@scenario()
async def test_a_try_that_only_a_lost_primary_has_does_not_land_after_its_repeat_was_refused(clients):
    world = clients.world
    await begin(clients)
    old = world.etcd.state.shards[0].primary
    delay(clients, NEVER_S, lambda sender, _, call: sender.node == old and is_a(call, "Replicate"))
    records = s.WriteRecords([s.Record("r", ["ann", "bob", "cat"], [s.Chunk("text")])])
    world.spawn(attempt(world.ask("write_records", TENANT, records, node=old)))
    await asyncio.sleep(0.3)
    async with Faults(clients).down(world.machines[old]):
        world.wires.taps.clear()
        await erase(clients, "bob")
        await world.until(lambda: world.etcd.state.shards[0].primary == old, 30)
        assert await send(clients, "ann", "bob", "cat") == "has_erased_subject"
        await start_bare(clients, None, away=old)
        await world.until(lambda: not owes_merges(world), 30)
    await world.until(lambda: owes_merges(world), 30)
    assert (await clients.read("get_record", TENANT, id="r")).subjects == ["ann"]


def append(log: list[bytes], *commands: c.Command) -> bytes:
    log.append(c.encode(c.Entry(c.FORMAT, len(log) + 1, c.link_of(log[-1]), 0, 0, list(commands))))
    return log[-1]


@scenario()
async def test_a_fork_of_the_control_store_brings_back_no_subject_that_was_taken_back(clients):
    world, entries, snapshot = clients.world, clients.world.etcd.entries, await begin(clients)
    seen = await propose(world, c.LogSubjects(*pair(world, "cat")))
    await erase(clients, "bob")
    await propose(world, c.RetractSubjects(*pair(world, "cat"), seen))
    await asyncio.sleep(5)
    backup = entries.tip
    await erase(clients, "dan")
    await asyncio.sleep(3)
    kept = entries.raw[: backup.position]
    del entries.raw[backup.position :]
    entries.tip, raw = backup, append(kept, c.SettleControl(0))
    assert entries.swap(backup, raw, c.link_of(raw)) == Tip(backup.position + 1, c.link_of(raw))
    await erase(clients, "eve")
    await asyncio.sleep(30)
    assert await lives_after_restore(clients, snapshot, "cat")


@pytest.mark.parametrize("logged", ["before the fork", "in the fork", "again in the fork"])
def test_a_retraction_that_only_a_forked_bundle_holds_is_kept(logged):
    @scenario()
    async def run(clients):
        world, snapshot = clients.world, await begin(clients)
        tenant, subjects = pair(world, "bob")
        if logged != "in the fork":
            await propose(world, c.LogSubjects(tenant, subjects))
        log = list(world.etcd.entries.raw)
        await erase(clients, "dan")
        if logged == "in the fork":
            append(log, c.LogSubjects(tenant, subjects))
        seen = len(log)
        if logged == "again in the fork":
            append(log, c.LogSubjects(tenant, subjects))
        for commands in [c.RetractSubjects(tenant, subjects, seen)], *[[]] * 20:
            append(log, *commands)

        async def pages():
            yield log

        bundle = Bundle.of(world.config, bundle_store(world))
        await insist(lambda: succession.begin(bundle, pages(), world.etcd.state.bundle.origin), 0)
        await asyncio.sleep(5)
        await erase(clients, "eve")
        assert await lives_after_restore(clients, snapshot, "bob") == (logged != "again in the fork")

    run()
