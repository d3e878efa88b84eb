"""Requests that are each within the limits, and add up to something that is not."""

import asyncio
from unittest.mock import patch

import numpy as np

from efface.api import limits
from efface.api import schemas as s
from efface.base.net import wire
from efface.base.net.rpc import Address
from efface.base.tasks import attempt, insist
from efface.cluster.control.calls import Stats
from efface.engine.storage.segment_store import SegmentStore
from efface.engine.view import BATCH_BYTES
from efface.shard.jobs.leasing import Leasing
from efface.shard.spread import describing
from tests.simulation.faults import Faults
from tests.simulation.scenarios import NEVER_S, delay, is_a, scenario
from tests.simulation.settling import unwhole

LARGE = "large"
CHUNKS = 32
RECORD_BYTES = CHUNKS * limits.DIMENSIONS * 4


async def put(clients, records):
    reply = await insist(lambda: clients.world.ask("write_records", LARGE, s.WriteRecords(records)))
    return [result.status for result in reply.results]


async def erase_tenant(clients):
    await insist(lambda: clients.world.ask("erase", LARGE, s.Erase([s.Target(everything=True)])))


def watch_batches(clients):
    sizes = []
    clients.world.wires.taps.append(
        lambda _, __, call: sizes.append(len(wire.encode(call))) if is_a(call, "Replicate") else None
    )
    return sizes


@scenario()
async def test_large_records_are_copied_in_batches_that_fit_a_frame(clients):
    chunks = [s.Chunk("", np.ones(limits.DIMENSIONS, "<f4").tobytes())] * CHUNKS
    async with Faults(clients).down(clients.world.machines["n3"]):
        await put(clients, [s.Record(f"r{n}", ["u"], chunks) for n in range(12)])
        sizes = watch_batches(clients)
    await clients.world.until(lambda: unwhole(clients.world), 60)
    assert sum(sizes) > 12 * RECORD_BYTES
    assert max(sizes) < 2 * (BATCH_BYTES + RECORD_BYTES)
    await erase_tenant(clients)


@scenario()
async def test_a_repeated_write_of_records_that_embedding_has_made_large_goes_in_such_batches(clients):
    await clients.world.ask("put_tenant", LARGE, s.TenantSettings(dim=limits.DIMENSIONS))
    records = [s.Record(f"r{n}", ["u"], [s.Chunk("word")] * CHUNKS) for n in range(12)]
    await put(clients, records)
    await asyncio.sleep(5)
    sizes = watch_batches(clients)
    await put(clients, records)
    assert sum(sizes) > 12 * RECORD_BYTES
    assert max(sizes) < 2 * (BATCH_BYTES + RECORD_BYTES)
    await erase_tenant(clients)


@scenario()
async def test_a_record_with_all_the_subjects_it_can_hold_gets_no_more_and_holds_up_no_other(clients):
    names = [f"u{n}" for n in range(limits.SUBJECTS_IN_ALL)]
    full = [s.Record("full", names[at : at + 1000]) for at in range(0, len(names), 1000)]
    assert set(await put(clients, full)) == {"stored"}
    last = [s.Record("full", ["one more"]), s.Record("other", ["u0"]), s.Record("full", ["u0"], [s.Chunk("new")])]
    assert await put(clients, last) == ["too_many_subjects", "stored", "stored"]
    assert (await clients.world.ask("get_record", LARGE, id="full")).subjects == names
    await erase_tenant(clients)


@scenario(builtin_workers=False)
async def test_the_jobs_of_an_erased_tenant_stop_counting_as_waiting(clients):
    world = clients.world
    await put(clients, [s.Record("r", ["u"], [s.Chunk("word")])])
    await erase_tenant(clients)
    await asyncio.sleep(5)
    primary = world.etcd.state.shards[0].primary
    process, service = next(iter(world.machines[primary].services.values()))

    async def stats():
        return await service.env.net.call(Address(primary, "store", 0), Stats(), 1.0)

    assert (await world.loop.start(process, stats()))["efface_oldest_job_seconds"] == 0


@scenario(builtin_workers=False)
async def test_large_inputs_are_read_in_steps_and_one_that_is_erased_meanwhile_is_left_out(clients):
    world, rows = clients.world, np.eye(2).tolist()
    records = [s.Record(f"r{n}", [f"u{n}"], [s.Chunk(f"w{n}", rows[at % 2]) for at in range(2048)]) for n in range(3)]
    await put(clients, records)
    summary = s.Artifact("a", "summary", [s.Parent(record.id) for record in records], "other")
    await world.ask("write_artifacts", LARGE, s.WriteArtifacts([summary]))

    read = SegmentStore.get_bodies
    erased = world.digests.of(world.digests.tenant(LARGE), "subject", "u0")
    slices = []
    prepare = Leasing._plan

    def prepare_noting_the_slice(jobs, held, lease):
        slices.append(held)
        return prepare(jobs, held, lease)

    def read_then_erase(segment_store, key):
        asyncio.get_running_loop().call_soon(slices[0].erase, [erased])
        return read(segment_store, key)

    with (
        patch.object(Leasing, "_plan", prepare_noting_the_slice),
        patch.object(SegmentStore, "get_bodies", read_then_erase),
    ):
        [job] = (await world.ask("lease_jobs", request=s.Lease(["other"]))).jobs
    given = [(each.text, each.vector) for each in job.inputs]
    assert given == [("\n".join([word] * 2048), [0.5, 0.5]) for word in ("w1", "w2")]
    await erase_tenant(clients)


@scenario(shards=2, stores=2)
async def test_settling_after_a_failover_stores_large_records_again_a_batch_at_a_time(clients):
    world, exported = clients.world, []
    chunks = [s.Chunk("", np.ones(limits.DIMENSIONS, "<f4").tobytes())] * CHUNKS
    await world.ask("put_tenant", LARGE, s.TenantSettings(2))
    await put(clients, [s.Record(f"r{n}", ["u"], chunks) for n in range(16)])
    delay(clients, NEVER_S, lambda _, __, call: is_a(call, "Describe"))
    more = s.WriteRecords([s.Record(f"r{n}", ["v"], chunks) for n in range(16)])
    await attempt(world.ask("write_records", LARGE, more))
    key = world.digests.tenant(LARGE)
    pending, overtake = len(world.etcd.state.links[key].pending), describing._overtake

    def watched(primary, held, keys):
        exported.append(len(keys))
        overtake(primary, held, keys)

    with patch.object(describing, "_overtake", watched):
        shard = world.etcd.state.shards[world.etcd.state.tenants[key].shards[1]]
        async with Faults(clients).down(world.machines[shard.primary]):
            world.wires.taps.clear()
            await world.until(lambda: world.etcd.state.links[key].pending, 60)
    assert 0 < max(exported) <= BATCH_BYTES // RECORD_BYTES + 1 < pending
    await erase_tenant(clients)
