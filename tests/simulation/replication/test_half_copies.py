"""What a replica makes of its own half-copied or damaged state never becomes the other replicas' truth."""

import asyncio
import errno
from functools import partial
from itertools import pairwise
from unittest import mock

import pytest
from msgspec.structs import replace

from efface.api import schemas as s
from efface.base.net.rpc import Address
from efface.base.tasks import attempt
from efface.cluster.control import commands as c
from efface.cluster.keys.replica_keys import FOLDER, manifest_of
from efface.engine.slice import STEP_ITEMS
from efface.engine.storage.segment_store import SegmentStore
from efface.shard import calls
from efface.shard.replication import peer_stream
from tests.simulation import inspection
from tests.simulation.clients import Clients
from tests.simulation.machine import Machine
from tests.simulation.plain import Plain, record, summary
from tests.simulation.sabotage import sabotage
from tests.simulation.scenarios import NEVER_S, TENANT, delay, is_a, scenario
from tests.simulation.settling import unwhole
from tests.simulation.world import World

QUIET = {"builtin_workers": False, "audit_pause_s": 3600}


def primary_of(world: World) -> Machine:
    return world.machines[world.etcd.state.shards[0].primary]


def segments_of(machine: Machine) -> list[str]:
    tenant = machine.world.digests.tenant(TENANT).hex()
    return [path for path in machine.disk.paths() if path.endswith(".seg") and tenant in path]


async def whole_again(world: World, leader: Machine) -> None:
    await world.until(lambda: unwhole(world) or primary_of(world) is not leader, 60)


async def strand_a_subject(clients: Clients) -> Machine:
    """The primary dies with a write that only it has, which gives `ticket` to Bob, and he is erased."""
    world, plain = clients.world, Plain(clients)
    machine = primary_of(world)
    delay(clients, NEVER_S, lambda sender, _, call: sender.node == machine.name and is_a(call, "Replicate"))
    write = s.WriteRecords([record("ticket", "of bob", who="bob")])
    world.spawn(attempt(world.ask("write_records", TENANT, write, node=machine.name)))
    await asyncio.sleep(0.5)
    machine.kill()
    world.wires.taps.clear()
    await world.until(lambda: machine.name in world.etcd.state.shards[0].members, 30)
    await plain.erase("bob")
    await plain.store(record("ticket", "edited"))
    return machine


@scenario(**QUIET)
async def test_artifacts_that_are_posted_while_a_replica_holds_their_source_as_dead_live_on(clients):
    world, plain, notes = clients.world, Plain(clients), []
    await plain.store(record("ticket", "first"))
    machine = await strand_a_subject(clients)
    for first in range(0, 1500, 500):
        await plain.store(*(record(f"r{n}", "text") for n in range(first, first + 500)))
    await plain.store(record("ticket", "edited again"))
    delay(clients, 0.2, lambda _, to, call: to.node == machine.name and is_a(call, "Replicate"))
    machine.start()

    async def post(name: str) -> None:
        await plain.store(summary(name, ["ticket"], "a note"))
        notes.append(name)

    posts = []
    while machine.name not in world.etcd.state.shards[0].trusted:
        posts.append(world.spawn(post(f"note{len(posts)}")))
        await asyncio.sleep(0.1)
    await asyncio.gather(*posts)
    await whole_again(world, machine)
    assert [name for name in notes if not await plain.text(name)] == []


@pytest.mark.parametrize("states_a_call", [0, peer_stream.STATES_A_CALL], ids=["in parts", "at once"])
def test_a_replica_that_returns_judges_artifacts_only_once_their_source_is_right(states_a_call):
    @scenario(**QUIET)
    async def script(clients):
        plain, notes, peer_stream.STATES_A_CALL = Plain(clients), [f"note{n}" for n in range(200)], states_a_call
        await plain.store(record("ticket", "first"))
        await plain.store(*(summary(name, ["ticket"], "a note") for name in notes))
        machine = await strand_a_subject(clients)
        machine.start()
        await whole_again(clients.world, machine)
        assert [name for name in notes if not await plain.text(name)] == []

    script()


@scenario(**QUIET)
async def test_a_merge_of_doubted_replicas_takes_the_living_copy_of_an_artifact(clients):
    world, plain = clients.world, Plain(clients)
    await plain.store(record("ticket", "first"))
    await plain.store(summary("note", ["ticket"], "a note"))
    machine = await strand_a_subject(clients)
    everybody = tuple(world.machines)
    for each in world.machines.values():
        each.kill()
    for each in world.machines.values():
        each.start()
    delay(clients, NEVER_S, lambda _, __, call: is_a(call, "Fingerprints"))
    await asyncio.sleep(5)
    while (shard := world.etcd.state.shards[0]).trusted:
        process, service = next(iter(machine.services.values()))
        doubt = c.Configure(0, shard.epoch, machine.name, everybody, (), everybody)
        await world.loop.start(process, attempt(service.follower.propose(doubt)))
    world.wires.taps.clear()
    await whole_again(world, machine)
    assert (await plain.text("ticket"), await plain.text("note")) == ("edited", "a note")


@pytest.mark.parametrize("states_a_call", [0, peer_stream.STATES_A_CALL], ids=["in parts", "at once"])
@pytest.mark.parametrize("newer", ["child", "parent"])
def test_a_replica_that_returns_keeps_the_recipes_above_an_id_that_is_in_use_again(newer, states_a_call):
    @scenario(**QUIET)
    async def script(clients):
        world, plain, peer_stream.STATES_A_CALL = clients.world, Plain(clients), states_a_call
        chain = [f"level{n}" for n in range(6)]

        async def post_chain(*records: str) -> None:
            [version] = await plain.store(summary(chain[0], records, "old"))
            for below, name in pairwise(chain):
                [version] = await plain.store(summary(name, [], "old", s.Parent(artifact=below, version=version)))

        await plain.store(*(record(name, name) for name in ("ada", "ben", "cy")))
        await post_chain("ada")
        await plain.erase("of ada")
        await asyncio.sleep(5)
        (machine := primary_of(world)).kill()
        await post_chain("ben", "cy")
        if newer == "parent":
            await plain.store(summary(chain[0], ["ben", "cy"], "newer"))
        await plain.erase("of ben")
        machine.start()
        await whole_again(world, machine)
        await plain.work(10)
        assert [await plain.text(name) for name in chain] == ["cy"] * len(chain)

    script()


HARMS = {
    "emptied": lambda disk, path: disk.truncate(path, 0),
    "zeroed": lambda disk, path: disk.write(path, 0, bytes(disk.size(path))),
    "first block zeroed": lambda disk, path: disk.write(path, 0, bytes(4096)),
    "deleted": lambda disk, path: disk.remove(path),
}


@pytest.mark.parametrize("manifest", ["kept", "lost"])
@pytest.mark.parametrize("harm", HARMS)
def test_a_segment_that_the_primary_has_lost_takes_no_artifact_with_it(harm, manifest):
    @scenario(**QUIET)
    async def script(clients):
        world, plain = clients.world, Plain(clients)
        for number in range(70):
            await plain.store(record(f"r{number}", "text"))
        await plain.store(summary("note", ["r0"], "a note"))
        machine = primary_of(world)
        for each in world.machines.values():
            each.kill()
        first, _ = segments_of(machine)
        HARMS[harm](machine.disk, first)
        if manifest == "lost":
            machine.disk.remove_tree(manifest_of(FOLDER))
        for each in world.machines.values():
            each.start()
        await asyncio.sleep(3)
        await whole_again(world, machine)
        assert (await plain.text("r0"), await plain.text("note")) == ("text", "a note")
        assert any("may have lost items" in note for note in world.notes) == (manifest == "kept")

    script()


@scenario(**QUIET)
async def test_an_artifact_whose_source_no_replica_has_is_never_shown_and_is_then_killed(clients):
    world, plain = clients.world, Plain(clients)
    for number in range(70):
        await plain.store(record(f"r{number}", "text"))
    await plain.store(summary("note", ["r0"], "c7x"))
    for machine in world.machines.values():
        machine.kill()
        machine.disk.remove(segments_of(machine)[0])
        machine.disk.remove_tree(manifest_of(FOLDER))
    for machine in world.machines.values():
        machine.start()
    assert await plain.text("note") is None and await plain.embedded() == {"text"}
    await plain.store(summary("note", ["r69"], "another"))
    await asyncio.sleep(70)
    assert not any(inspection.remains(machine, ["c7x"]) for machine in world.machines.values())


@scenario(**QUIET)
async def test_a_file_that_cannot_be_read_is_replaced_from_the_other_replicas(clients):
    world, plain = clients.world, Plain(clients)
    await plain.store(record("ticket", "text"))
    machine = primary_of(world)
    machine.kill()
    [bad], read = segments_of(machine), machine.disk.read

    def read_or_fail(path: str, offset: int, length: int) -> bytes:
        if path == bad:
            raise OSError(errno.EIO, "Input/output error", path)
        return read(path, offset, length)

    with mock.patch.object(machine.disk, "read", read_or_fail):
        machine.start()
        await asyncio.sleep(3)
        await whole_again(world, machine)
        assert await plain.text("ticket") == "text" and bad not in segments_of(machine)


@scenario(**QUIET)
async def test_a_second_copy_of_a_batch_that_is_cut_short_leaves_the_newest_version(clients):
    world, plain, batches = clients.world, Plain(clients), []
    backup = Address(next(name for name in world.machines if name != primary_of(world).name), "store", 0)
    delay(clients, 0, lambda _, to, call: to == backup and is_a(call, "Replicate") and batches.append(call))
    await plain.store(record("ticket", "first"))
    await plain.store(*(record(f"r{n}", "text") for n in range(2 * STEP_ITEMS)), record("ticket", "last"))
    while batches[-1].changes:
        await asyncio.sleep(0.01)
    both = replace(batches[-1], changes=[change for call in batches for change in call.changes])
    end = world.wires.endpoints[backup]
    await world.loop.start(end.process, end.handlers[calls.Replicate](both))
    again = world.loop.start(end.process, end.handlers[calls.Replicate](both))
    shown = set()
    while not again.done():
        shown.add(end.handlers[calls.GetRecord](calls.GetRecord(0, 0, *key_of(world, "ticket"))).body.chunks[0].text)
        await asyncio.sleep(0)
    assert shown == {"last"}


def key_of(world: World, name: str) -> tuple[bytes, bytes]:
    return (tenant := world.digests.tenant(TENANT)), world.digests.of(tenant, "record", name)


@scenario(**QUIET)
async def test_the_erasure_of_one_tenant_does_not_end_the_wait_for_anothers_sync(clients):
    world, plain = clients.world, Plain(clients)
    put = partial(world.ask, "write_records")
    for tenant in "first", "doomed":
        await put(tenant, s.WriteRecords([record("r", "text")]))
    machine, sync = primary_of(world), SegmentStore.sync
    waits_s = {"first": 0.5, "doomed": 1.5, TENANT: 4}
    folders = {world.digests.tenant(tenant).hex(): tenant for tenant in waits_s}

    async def slowly(store: SegmentStore) -> None:
        await asyncio.sleep(waits_s[tenant := folders[store._folder.rpartition("/")[2]]])
        if tenant == "doomed":
            raise OSError(errno.EIO, "its files are being destroyed")
        await sync(store)

    await plain.store(record("ticket", "first"))
    mend = sabotage(SegmentStore, "sync", slowly, machine.name)
    for tenant in "first", "doomed":
        world.spawn(attempt(put(tenant, s.WriteRecords([record("r", "more")]))))
        await asyncio.sleep(0.1)
    writing = world.spawn(plain.store(record("ticket", "second")))
    await asyncio.sleep(0.6)
    await world.ask("erase", "doomed", s.Erase([s.Target(everything=True)]))
    with mock.patch("efface.shard.replication.reconfiguring.SLOW_DISK_S", 60):  # or the others may go on without it
        [version] = await writing
    inspection.check_durable(world, TENANT, "ticket", version, 3)
    mend()
