"""Once an erasure is complete, no stub says whose record it was."""

import asyncio
from unittest.mock import patch

import pytest

from efface.api import schemas as s
from efface.erasure.custodian import NodeCustodian
from efface.shard.calls import TakeRecords
from efface.snapshots.erase.custody import ArchiveCustodian
from efface.snapshots.format import content
from tests.set_up import need
from tests.simulation import inspection
from tests.simulation.archive import words_in_snapshots
from tests.simulation.plain import record, summary
from tests.simulation.scripted import reach, simulated
from tests.simulation.snapshots.test_backups import files_of
from tests.simulation.words import make_word

CANARY = make_word("t", 1)


def named(shop, name):
    """By the stub of this record, on every replica's disk."""
    world = shop.world
    tenant = world.digests.tenant(shop.name)
    key = world.digests.of(tenant, "record", name)
    [shard] = world.etcd.state.tenants[tenant].shards
    machines = (world.machines[node] for node in shop.shards[0].members)
    return {inspection.items_on(machine, shard, tenant)[key].head.subjects for machine in machines}


@pytest.mark.parametrize("has_snapshot", [False, True])
@simulated()
async def test_no_stub_names_a_person_whose_erasure_is_complete(shop, has_snapshot):
    await shop.store(record("a", "text", who="ada"), record("b", "text"))
    if has_snapshot:
        await shop.snapshot()
    certificate = await shop.certificate(await shop.erase("ada"))
    assert named(shop, "a") == {b""}
    assert certificate["records"] == 1


@simulated()
async def test_a_snapshot_from_a_replica_that_has_yet_to_purge_names_nobody_whom_the_archive_has_signed_for(shop):
    def owed(custodian, owed=NodeCustodian._owed):
        return ([0], []) if custodian._env.node == shop.shards[0].trusted[0] else owed(custodian)

    await shop.store(record("b", "text"))
    await shop.snapshot()
    await shop.store(record("a", "text", who="ada"))
    with patch.object(NodeCustodian, "_owed", owed), patch.object(content, "pack", wraps=content.pack) as pack:
        status = await shop.status_after(10, await shop.erase("ada"))
        need([each.name for each in status.waiting_on] == [shop.shards[0].trusted[0]], "one late node")
        await shop.snapshot()
    assert [item.head.subjects for call in pack.call_args_list for item in call.args[1] if item.head.purged] == [b""]


@simulated()
async def test_a_snapshot_loses_a_record_that_gained_the_person_though_its_stub_has_forgotten_her(shop):
    await shop.store(record("a", "text", who="bob"))
    await shop.snapshot()
    await shop.store(s.Record("a", ["bob", "ada"], [s.Chunk("more")]))
    purge_tasks, ArchiveCustodian.purge_tasks = ArchiveCustodian.purge_tasks, lambda *_, **__: {}
    try:
        erasure = await shop.erase("ada")
        await reach("the stubs to forget her", lambda: named(shop, "a") == {b""})
        await asyncio.sleep(5)
        for machine in shop.world.machines.values():
            machine.kill()
            machine.start()
        await shop.settle()
        [repeat] = (await shop.ask("erase", s.Erase([s.Target("ada")]))).erasures
        assert repeat.found
    finally:
        ArchiveCustodian.purge_tasks = purge_tasks

    assert (await shop.certificate(erasure))["removed"]["snapshot_items"] == 1


@simulated(shards=3)
async def test_no_stub_names_an_erased_person_after_the_newest_snapshot_is_restored(shop):
    await shop.store(record("a", "text", who="ada"), record("b", "text", who="bob"), record("c", "text", who="bob"))
    taken = await shop.snapshot()
    await shop.store(s.Record("b", ["bob", "ada"], [s.Chunk("gained before the loss")]))
    await shop.restore(taken)
    await shop.settle()
    await shop.store(s.Record("c", ["bob", "ada"], [s.Chunk("gained after it")]))
    certificate = await shop.certificate(await shop.erase("ada"))
    assert named(shop, "a") == named(shop, "b") == named(shop, "c") == {b""}
    assert certificate["removed"]["snapshot_items"] == 3


@pytest.mark.parametrize("restores", [1, 2])
@pytest.mark.parametrize("how", ["rolled back", "damaged"])
@simulated()
async def test_a_snapshot_loses_a_record_whose_id_was_lost_and_written_anew_about_the_person(shop, how, restores):
    await shop.store(record("b", "text"))
    taken = await shop.snapshot()
    await shop.store(record("a", CANARY, who="bob"))
    await shop.snapshot()
    if how == "damaged":
        earlier = set(shop.archive.objects)
        await shop.store(record("a", "newer", who="bob"))
        taken = await shop.snapshot()
        for name in set(files_of(shop.archive)) - earlier:
            del shop.archive.objects[name]
    for _ in range(restores):
        await shop.restore(taken)
        await shop.settle()
        assert await shop.ask("get_record", id="a") is None
        taken = await shop.snapshot()
    await shop.store(record("a", "text", who="ada"))
    assert CANARY in await words_in_snapshots(shop.world, unshown=True)
    await shop.certificate(await shop.erase("ada"))
    assert named(shop, "a") == {b""}
    assert CANARY not in await words_in_snapshots(shop.world, unshown=True)


@simulated()
async def test_no_stub_in_a_restored_cluster_names_a_person_whose_erasure_is_complete(shop):
    await shop.store(record("a", "canary", who="ada"), record("b", "text"))
    older = await shop.snapshot()
    await shop.snapshot()
    await shop.restore(older)
    await shop.settle()
    await shop.certificate(await shop.erase("ada"))
    assert named(shop, "a") == {b""}


@pytest.mark.parametrize("target", [{"subject": "ada"}, {"record": "hers"}])
@simulated(nodes=1)
async def test_a_file_from_before_its_stubs_brings_nothing_back_though_the_manifest_takes_it_for_current(shop, target):
    machine = shop.world.machines["n1"]
    await shop.store(record("hers", CANARY, who="ada"), record("his", "kept"))
    old = {path: machine.disk.read_file(path) for path in machine.disk.paths() if path.endswith(".seg")}
    await shop.certificate(await shop.erase(**target))
    machine.kill()
    for path, data in old.items():
        machine.disk.write_file(path, data)
    need(inspection.remains(machine, [CANARY]), "the old file to hold the record")
    machine.start()
    assert (await shop.text("hers"), await shop.found(CANARY), await shop.text("his")) == (None, [], "kept")
    await reach("the sweep", lambda: not inspection.remains(machine, [CANARY]), 5)


@pytest.mark.parametrize("last", ["shard", "primary"])
@pytest.mark.parametrize("is_erased_first", [False, True])
@simulated(shards=2)
async def test_no_stub_that_a_move_brings_names_a_person_whose_erasure_is_complete(shop, is_erased_first, last):
    """The records are on their way while their new shard signs. The old shard, or its primary, signs last."""
    world, is_held, sent = shop.world, True, []

    def owed(custodian, owed=NodeCustodian._owed):
        positions, purge_tasks = owed(custodian)
        is_last = is_held and (last == "shard" or custodian._env.node == world.etcd.state.shards[source].primary)
        return positions, [purge_task for purge_task in purge_tasks if not (is_last and purge_task.shard == source)]

    def delay(_, __, call):
        if isinstance(call, TakeRecords) and call.items and not sent:
            sent.append(call)
            return 2.0
        return None

    await shop.ask("put_tenant", s.TenantSettings(1))
    await shop.store(*(record(f"r{number}", "text", who="ada") for number in range(20)))
    await shop.store(record("b", "text"))
    await shop.store(summary("digest", ["b"], "text"))
    tenant = world.digests.tenant(shop.name)
    [source] = world.etcd.state.tenants[tenant].shards
    world.wires.taps.append(delay)
    with patch.object(NodeCustodian, "_owed", owed):
        erasure = is_erased_first and await shop.erase("ada")
        await shop.ask("put_tenant", s.TenantSettings(2))
        await reach("a copy to be on its way", lambda: sent)
        erasure = erasure or await shop.erase("ada")
        await reach("the spread to end", lambda: not world.etcd.state.spreading)
        is_held = False
        certificate = await shop.certificate(erasure)
    ada = world.digests.of(tenant, "subject", "ada")
    for shard in world.etcd.state.tenants[tenant].shards:
        for node in world.etcd.state.shards[shard].members:
            heads = [item.head for item in inspection.items_on(world.machines[node], shard, tenant).values()]
            assert any(head.purged for head in heads) and not any(ada in head.subjects for head in heads)
    assert certificate["records"] == 20
