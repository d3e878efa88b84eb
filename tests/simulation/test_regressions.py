"""One short scenario for each bug that the simulation has found. The clients' own checks judge every reply."""

import asyncio
from functools import partial
from unittest.mock import patch

import apsw

from efface.base.items import Kind
from efface.base.net.rpc import Address
from efface.base.tasks import attempt, insist
from efface.cluster.control.commands import ArchiveTrouble
from efface.cluster.control.log_ids import LogIds
from efface.engine.storage.cipher import Cipher
from efface.engine.storage.segment_store import SegmentStore
from efface.shard.replication import recruiting
from efface.snapshots.worker import LOAD_S
from tests.simulation.faults import Faults
from tests.simulation.inspection import items_on
from tests.simulation.scenarios import (
    NEVER_S,
    TENANT,
    add_subject,
    delay,
    is_a,
    leave_for_good,
    links,
    scenario,
    summarise,
    write,
)
from tests.simulation.settling import unwhole


@scenario()
async def test_a_cached_result_dies_with_a_subject_that_reaches_the_backup_after_its_tombstone(clients):
    record = await write(clients)
    delay(clients, 0.3, lambda _, to, call: to.node == "n3" and is_a(call, "Replicate"))
    subject, writing = add_subject(clients, record)
    await asyncio.sleep(0.05)
    await clients.erase(subject)
    assert (await clients.search(TENANT, "n3")).hits
    assert (await writing)[0].status == "stored"
    assert not (await clients.search(TENANT, "n3")).hits


@scenario()
async def test_a_backup_does_not_sign_before_it_has_the_subjects_added_before_the_tombstone(clients):
    record = await write(clients)
    delay(clients, NEVER_S, lambda _, to, call: to.node == "n3" and is_a(call, "Replicate"))
    subject, writing = add_subject(clients, record)
    await asyncio.sleep(0.05)
    erasure = await clients.erase(subject)
    assert (await writing)[0].status == "stored"
    await asyncio.sleep(2)
    assert [waiting.name for waiting in (await clients.follow(erasure)).waiting_on] == ["n3"]


@scenario(shards=2, stores=2)
async def test_an_erased_subject_is_not_added_by_a_primary_that_lags_the_log(clients):
    record = await write(clients, shard=1)
    await summarise(clients, [record])
    lagging = Address(clients.world.etcd.state.shards[1].primary, "store", 1)
    delay(clients, 1.5, lambda _, __, call: links(call))
    subject, writing = add_subject(clients, record)
    await asyncio.sleep(0.05)
    delay(clients, 2.5, lambda sender, _, call: sender == lagging and is_a(call, "Follow"))
    await clients.put_tenant("another", 1)  # ends the wait that the store has already begun
    erasure = await clients.erase(subject)
    await writing
    clients.world.wires.taps.clear()
    assert subject not in (await clients.get_record(record)).subjects
    await clients.wait_complete(erasure)


@scenario(shards=2)
async def test_a_record_stays_a_parent_when_the_write_that_added_an_erased_subject_failed(clients):
    record = await write(clients, shard=1)
    await summarise(clients, [record])
    machine = clients.world.machines[clients.world.etcd.state.shards[1].primary]
    world = clients.world
    world.wires.taps.append(lambda _, __, call: world.later(0, machine.kill) if links(call) else None)
    subject, writing = add_subject(clients, record, machine.name)
    assert await writing is None
    machine.start()
    up = next(name for name in world.machines if name != machine.name)  # one that is starting may answer 503
    await clients.wait_complete(await clients.erase(subject, up), up)
    assert await clients.get_record(record, up)
    await summarise(clients, [record])


@scenario(builtin_workers=False)
async def test_catching_up_does_not_kill_the_new_version_of_a_summary_whose_old_parent_has_gone(clients):
    first, second, third = [await write(clients) for _ in range(3)]
    child = await summarise(clients, [], parent=await summarise(clients, [first, second]))
    await clients.wait_complete(await clients.erase(first))
    async with Faults(clients).down(clients.world.machines["n3"]):
        await insist(lambda: clients.erase(second))
        await asyncio.sleep(8)
        await summarise(clients, [third], name=child)
    await clients.world.until(lambda: unwhole(clients.world), 30)
    assert await clients.get_artifact(child, "n3")


@scenario(builtin_workers=False)
async def test_replicas_agree_on_a_summary_whose_parent_came_back_between_their_purges(clients):
    first, second = await write(clients), await write(clients)
    parent = await summarise(clients, [first])
    await summarise(clients, [], parent=parent)
    async with Faults(clients).down(clients.world.machines["n3"]):
        await insist(lambda: clients.erase(first))
        await asyncio.sleep(8)
        await summarise(clients, [second], name=parent)


@scenario(evict_after_s=20.0)
async def test_a_full_disk_does_not_leave_one_trusted_replica(clients):
    machines = clients.world.machines
    async with Faults(clients).down(machines["n3"]):
        record = await write(clients)
        machines["n1"].disk.fill()
        add_subject(clients, record)
        await asyncio.sleep(1)
        leave_for_good(clients, machines["n2"])
        machines["n1"].disk.capacity_bytes = None


@scenario(evict_after_s=5.0)
async def test_a_node_that_rejoins_gets_a_key_while_another_keeper_is_gone(clients):
    world = clients.world
    await write(clients)
    delay(clients, NEVER_S, lambda _, __, call: is_a(call, "KeepShare") and call.share.secret == "node/n3/2")
    async with Faults(clients).down(world.machines["n3"]):
        await asyncio.sleep(12)
    await asyncio.sleep(8)
    assert world.etcd.state.nodes["n3"].incarnation == 2
    leave_for_good(clients, world.machines["n1"])


@scenario(evict_after_s=5.0)
async def test_a_node_whose_key_is_beyond_recall_starts_again_as_new(clients):
    world, faults = clients.world, Faults(clients)
    await write(clients)
    async with faults.down(world.machines["n2"]):
        await asyncio.sleep(12)
        assert world.etcd.state.nodes["n2"].revoked_at
        clients.damaged["n1"] = None
        world.machines["n2"].disk.remove_tree("keys")  # one loss more than the failure model allows
        async with faults.down(world.machines["n1"]):
            world.machines["n1"].swap_disk()


@scenario(evict_after_s=5.0)
async def test_a_rebuild_fails_at_once_when_too_few_nodes_are_left(clients):
    await write(clients)
    snapshot = await clients.read("create_snapshot")
    leave_for_good(clients, clients.world.machines["n3"])
    await asyncio.sleep(15)
    started = await clients.read("rebuild", id=snapshot.id)
    await asyncio.sleep(5)
    assert (await clients.read("get_operation", id=started.operation)).state == "failed"


@scenario(evict_after_s=5.0)
async def test_a_rebuild_waits_for_a_node_that_is_revoked_meanwhile(clients):
    await write(clients)
    snapshot = await clients.read("create_snapshot")
    await asyncio.sleep(5)
    async with Faults(clients).down(clients.world.machines["n3"]):
        started = await insist(lambda: clients.read("rebuild", id=snapshot.id))
        await asyncio.sleep(20)
        assert clients.world.etcd.state.nodes["n3"].revoked_at
    await asyncio.sleep(LOAD_S)  # a call to the dead node has to time out first
    assert (await clients.read("get_operation", id=started.operation)).state == "done"


@scenario(nodes=5)
async def test_two_of_five_disks_may_be_lost_while_a_third_replica_catches_up(clients):
    world, faults = clients.world, Faults(clients)
    await write(clients)
    delay(clients, NEVER_S, lambda _, to, call: to.node > "n2" and is_a(call, "Fingerprints"))
    async with faults.down(world.machines["n3"]):
        await write(clients)
        assert world.etcd.state.shards[0].trusted == ("n1", "n2")
    await asyncio.gather(*(faults.empty_disk(world.machines[name]) for name in ("n1", "n2")))
    assert list(clients.damaged) == ["n1", "n2"]


@scenario(nodes=5)
async def test_merging_an_old_disk_does_not_overwrite_the_last_copy_of_a_newer_version(clients):
    world, faults = clients.world, Faults(clients)
    record = await write(clients)
    faults.take_image(world.machines["n2"])
    await clients.write([clients.draft(record, list(clients.history.records[record].subjects))])
    delay(clients, NEVER_S, lambda _, to, call: to.node > "n2" and is_a(call, "Fingerprints"))
    async with faults.down(world.machines["n3"]):
        await write(clients)
    async with faults.down(world.machines["n1"]):
        await faults.old_disk(world.machines["n2"])
        await faults.empty_disk(world.machines["n1"])
        world.wires.taps.clear()
        delay(clients, 1, lambda _, __, call: is_a(call, "Fetch"))
        delay(clients, 3, lambda _, to, call: to.node > "n2" and is_a(call, "Fingerprints"))
    await asyncio.sleep(10)
    assert list(clients.damaged) == ["n2", "n1"]


@scenario(evict_after_s=5.0)
async def test_a_shard_goes_on_when_a_replica_dies_during_the_rebuild_of_another(clients):
    world, record = clients.world, await write(clients)
    snapshot = await clients.read("create_snapshot")
    await asyncio.sleep(3)
    delay(clients, 3, lambda _, __, call: is_a(call, "Flush"))
    await clients.erase(record)
    loading = []
    delay(clients, 3, lambda _, to, call: is_a(call, "Load") and not loading.append(to.node))
    await clients.read("rebuild", id=snapshot.id)
    await world.until(lambda: not loading, 5)
    assert loading == ["n1"]
    leave_for_good(clients, world.machines["n2"])
    await write(clients)


@scenario()
async def test_trouble_is_not_reported_of_an_archive_that_has_closed(clients):
    process, service = clients.world.machines["n1"].services[0]
    await clients.world.loop.start(process, service.decide(ArchiveTrouble("a report that comes late")))
    assert not clients.world.etcd.state.snapshots.trouble


@scenario(audit_pause_s=0.01, disk_s=0.04)
async def test_unsynced_writes_that_a_failed_fsync_loses_are_not_called_corruption(clients):
    world, history = clients.world, clients.history
    records, subject = [history.word("r", TENANT) for _ in range(20)], history.word("u", TENANT)
    for _ in range(40):
        await world.until(lambda: unwhole(world), 30)
        await asyncio.sleep(world.random.random())
        world.machines["n3"].disk.failing_syncs = 1
        await attempt(clients.write([clients.draft(record, [subject]) for record in records]))
    assert [note for note in world.notes if "verification" in note] == []


@scenario(nodes=5, shrunk=("SWEEP_S",))
async def test_a_deletion_that_failed_is_not_finished_on_the_files_of_the_next_replica(clients):
    """The deletion fails in one tenant's files, and does not get to the other's."""
    recruiting.RESTART_S = 0  # in this schedule's own process
    world, history, faults = clients.world, clients.history, Faults(clients)
    records = {tenant: history.word("r", tenant) for tenant in (TENANT, "another")}
    await clients.put_tenant("another", 1)

    async def keep_erasing(is_done):
        """The sweep leaves a tenant alone while erasures come."""
        while not is_done():
            assert world.loop.now_s < 60
            for tenant in records:
                await attempt(clients.erase(history.word("u", tenant)))
            await asyncio.sleep(0.2)

    async with faults.down(world.machines["n3"]):
        for tenant, record in records.items():
            await insist(partial(clients.write, [clients.draft(record, [history.word("u", tenant)])]))
        await asyncio.sleep(2)
        [spare] = set(world.etcd.state.shards[0].members) - {"n1", "n2"}
        drive = world.machines[spare].disk
        shred_file = drive.shred_file
        drive.shred_file = lambda path: setattr(drive, "failing_syncs", 1) or shred_file(path)
        delay(clients, 20, lambda _, __, call: is_a(call, "DropReplica") and drive.slices_destroyed)
        await clients.erase(history.word("u", TENANT))
    await keep_erasing(lambda: drive.slices_destroyed)
    drive.failing_syncs, reopened_s = 0, world.loop.now_s + 3
    drive.shred_file = shred_file
    await keep_erasing(lambda: world.loop.now_s > reopened_s)
    reopened = len(world.notes)
    async with faults.down(world.machines["n3"]):
        await keep_erasing(lambda: spare in world.etcd.state.shards[0].trusted)
        await asyncio.sleep(6)
        for tenant, record in records.items():  # a get alone would be answered by another replica
            assert items_on(world.machines[spare], 0, world.digests.tenant(tenant))
            assert await clients.get_record(record, spare)
        assert [note for note in world.notes[reopened:] if "may have lost items" in note] == []
    assert [note for note in world.notes if "verification" in note] == []


@scenario(nodes=1, shards=2, audit_pause_s=3600.0)
async def test_a_summary_that_outlives_its_source_in_a_power_loss_is_not_served(clients):
    world, machine = clients.world, clients.world.machines["n1"]
    record = await write(clients, shard=1)
    summary = await summarise(clients, [record])
    tenant = world.digests.tenant(TENANT)
    async with Faults(clients).down(machine):  # leaves what a power cut may, had the two not been synced
        segment_store = SegmentStore(machine.disk, f"shards/1/0/{tenant.hex()}", Cipher(machine.keys[0]))
        segment_store.drop(
            [item.head.key for item, _ in list(segment_store.load()) if item.head.kind is Kind.REMOTE_RECORD]
        )
        await segment_store.shred()
    await world.until(lambda: unwhole(world), 30)
    await clients.erase(record)
    assert not await clients.get_artifact(summary)


@scenario(workers=1)
async def test_a_round_that_cannot_read_the_log_holds_up_no_later_one(clients):
    record = await write(clients)
    await asyncio.sleep(1)
    with (
        patch.object(LogIds, "is_ours", side_effect=apsw.IOError),
        patch.object(clients.world.loop, "fail"),  # a node only logs what a callback raises
    ):
        assert await attempt(clients.get_record(record, "n1")) is None
    assert await clients.get_record(record, "n1")


@scenario(nodes=5)
async def test_a_replica_that_restarts_before_it_has_an_artifacts_source_keeps_the_artifact(clients):
    """It holds the last copy of the artifact, and a former member the last of the record."""
    world, faults, record = clients.world, Faults(clients), await write(clients)
    *kept, former = world.etcd.state.shards[0].trusted
    delay(clients, NEVER_S, lambda _, __, call: is_a(call, "Buckets"))
    async with faults.down(world.machines[former]):
        await world.until(lambda: not world.etcd.state.shards[0].joining, 10)
        artifact = clients.history.word("a", TENANT)
        assert await insist(lambda: clients.post(artifact, [record])) == "stored"
        [spare] = world.etcd.state.shards[0].joining
        for name in *kept, spare:
            world.machines[name].kill()
        for name in kept:
            clients.damaged[name] = None
            world.machines[name].swap_disk()
        world.wires.taps.clear()
    for name in *kept, spare:
        world.machines[name].start()
    await world.until(lambda: unwhole(world), 60)
    assert await clients.get_artifact(artifact)
