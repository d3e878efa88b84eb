"""Verification beside other work, the audit, and the probe. test_custodians.py skips each step of the purge."""

import asyncio

import pytest

from efface.api import schemas as s
from efface.base.errors import Unavailable
from efface.engine import verify
from efface.engine.purge import purge
from efface.engine.slice import Slice
from efface.erasure.custody import ReplicaCustodian
from efface.server.probe import Probe
from efface.shard import calls
from tests.simulation import inspection, plain
from tests.simulation.clients import Clients
from tests.simulation.sabotage import KEPT, SECRET, counted, record, run, sabotage
from tests.simulation.scripted import simulated
from tests.simulation.world import Shape


def test_a_verification_that_breaks_off_before_the_index_keeps_no_notes():
    async def script(clients: Clients) -> None:
        world, kept_notes = clients.world, []

        async def break_off(slice_, *_):
            kept_notes.append(slice_.segment_store.notes.known)
            raise Unavailable("broken off")

        await world.ask("write_records", "t", s.WriteRecords([record("gone", SECRET)]))
        sabotage(verify, "_index_orphans", break_off)
        await world.ask("erase", "t", s.Erase([s.Target(subject="person-gone")]))
        await world.until(lambda: not kept_notes, 10)
        assert kept_notes == [None]

    run(script)


def test_a_tenant_erased_between_purge_and_verification_is_no_leftover():
    async def script(clients: Clients) -> None:
        world, sound = clients.world, ReplicaCustodian.verify

        async def late(custody, *given):
            await asyncio.sleep(2)
            return await sound(custody, *given)

        ReplicaCustodian.verify = late
        await world.ask("write_records", "t", s.WriteRecords([record("gone", SECRET)]))
        for target in s.Target(subject="person-gone"), s.Target(everything=True):
            await world.ask("erase", "t", s.Erase([target]))
            await asyncio.sleep(1.5)
        await asyncio.sleep(15)
        assert (await world.ask("list_erasures", request=s.ErasureQuery(state="complete"))).total == 2
        assert not await counted(world, "n2", "efface_leftovers_found_total")

    run(script)


def test_the_audit_finds_rot_that_nothing_reads_and_a_peer_repairs_it():
    async def script(clients: Clients) -> None:
        world = clients.world
        await world.ask("write_records", "t", s.WriteRecords([record("kept", KEPT)]))
        disk = world.machines["n2"].disk
        [path] = [path for path in disk.paths() if KEPT.encode() in disk.read_file(path)]
        disk.write(path, disk.read_file(path).index(KEPT.encode()), b"?")
        await asyncio.sleep(15)
        assert await counted(world, "n2", 'efface_leftovers_found_total{kind="corruption"}') == 1
        assert await counted(world, "n2", "efface_audited_slices_total") > 1
        tenant = world.digests.tenant("t")
        assert inspection.items_on(world.machines["n2"], 0, tenant) == inspection.items_on(
            world.machines["n1"], 0, tenant
        )

    run(script, Shape(shards=1, encrypt=False, audit_pause_s=3))


@pytest.mark.parametrize("leaky", [False, True])
def test_the_probe_counts_erased_canaries_that_it_can_read(leaky):
    async def script(clients: Clients) -> None:
        world = clients.world
        if leaky:
            sabotage(Slice, "erase", lambda held, targets: None)
        process, service = world.machines["n1"].services[0]
        planter = Probe(service)
        for _ in range(2):
            await world.loop.start(process, planter.replace(await world.loop.start(process, planter.ask())))
            await asyncio.sleep(16)
        for node in world.machines:
            assert await counted(world, node, "efface_probe_living_total") >= 2
            assert bool(await counted(world, node, "efface_probe_leaks_total")) == (leaky and node == "n2")
        assert (await world.ask("list_erasures", request=s.ErasureQuery())).total == 0

    run(script)


@simulated(audit_pause_s=0.5)
async def test_the_audit_spares_an_artifact_whose_source_the_primary_has_yet_to_send_again(shop):
    """As after a failed sync, which has lost the one and kept the other."""
    world, opened, load = shop.world, [], Slice.__init__

    def noting(slice_, context, shard, tenant):
        load(slice_, context, shard, tenant)
        opened.extend([slice_] * ((context.env.node, tenant) == (backup, digest)))

    await shop.ask("put_tenant", s.TenantSettings(1))
    digest, backup = world.digests.tenant(shop.name), max(set(shop.shards[0].trusted) - {shop.shards[0].primary})
    Slice.__init__ = noting
    await shop.store(plain.record("source", "text"))
    await shop.store(plain.summary("summary", ["source"], "text"))
    shop.lose(*set(world.machines) - {backup, shop.shards[0].primary})  # so that the backup stays trusted
    await shop.store(plain.record("another", "text"))
    world.wires.taps.append(lambda _, to, call: 0.8 if to.node == backup and type(call) is calls.Fingerprints else None)
    opened[-1].drop([world.digests.of(digest, "record", "source")])
    await purge(opened[-1])
    opened[-1]._fail(OSError())
    await asyncio.sleep(10)
    assert not [note for note in world.notes if "verification of shard" in note]
    assert opened[-1].catalog.readable(world.digests.of(digest, "artifact", "summary"))
