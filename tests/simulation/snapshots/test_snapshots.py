"""Snapshots and rebuilds under faults that are placed by hand. The clients' own checks judge every reply."""

import asyncio
from unittest import mock

from efface.base.tasks import insist
from efface.snapshots.archive import Archive
from tests.simulation.faults import Faults
from tests.simulation.sabotage import counted
from tests.simulation.scenarios import NEVER_S, delay, is_a, leave_for_good, scenario, summarise, write


async def take(clients):
    world = clients.world
    snapshot = await insist(lambda: clients.read("create_snapshot"))
    await world.until(lambda: not world.etcd.state.snapshots.is_ready(snapshot.id), 60)
    return snapshot.id


def watch(clients, *names):
    """The senders and receivers of these calls, as they are made."""
    seen = []

    def note(sender, to, call):
        if type(call).__name__ in names:
            seen.append((sender.node, to.node))

    clients.world.wires.taps.append(note)
    return seen


async def outcome(clients, operation, patience_s=60):
    await clients.world.until(lambda: clients.world.etcd.state.snapshots.rebuilding, patience_s)
    return await insist(lambda: clients.read("get_operation", id=operation))


@scenario(nodes=5)
async def test_two_of_five_disks_may_be_lost_during_a_rebuild(clients):
    world, faults = clients.world, Faults(clients)
    await write(clients)
    snapshot = await take(clients)
    newer, replicas = await write(clients), world.etcd.state.shards[0].trusted
    loads = watch(clients, "Load")
    delay(clients, 5, lambda _, __, call: is_a(call, "Load"))
    delay(clients, 5, lambda _, to, call: to.node not in replicas and is_a(call, "Fingerprints"))  # a spare's copy
    await clients.read("rebuild", id=snapshot)
    await world.until(lambda: not loads, 10)
    others = [world.machines[name] for name in replicas if name != loads[0][1]]
    async with faults.down(others[0]), faults.down(others[1]):
        for machine in others:
            clients.damaged[machine.name] = None
            machine.swap_disk()
    assert await insist(lambda: clients.get_record(newer))


@scenario(nodes=6, shards=6)
async def test_each_node_saves_purges_and_rebuilds_its_own_replicas(clients):
    world = clients.world
    records = [await write(clients, shard) for shard in range(6)]
    await summarise(clients, records)
    content, before = watch(clients, "Export", "ListErased", "Load"), list(world.etcd.state.shards)
    snapshot = await take(clients)
    await clients.wait_complete(await clients.erase(records[0]))
    assert (await outcome(clients, (await clients.read("rebuild", id=snapshot)).operation)).state == "done"
    assert set(content) == {(name, name) for name in world.machines}
    assert world.etcd.state.shards == before  # no replica was out of sync for a moment


@scenario(nodes=6, shards=6)
async def test_all_nodes_rebuild_at_once_and_each_one_replica(clients):
    for shard in range(6):
        await write(clients, shard)
    snapshot, loads = await take(clients), watch(clients, "Load")
    delay(clients, 10, lambda _, __, call: is_a(call, "Load"))
    await clients.read("rebuild", id=snapshot)
    await asyncio.sleep(5)
    assert len(loads) == len(set(loads)) > 4


@scenario(nodes=9, shards=6)
async def test_a_rebuild_gives_way_to_repairs_and_outlasts_a_lost_zone(clients):
    world = clients.world
    records = [await write(clients, shard) for shard in range(6)]
    snapshot, faults = await take(clients), Faults(clients)
    delay(clients, 2, lambda _, __, call: is_a(call, "Load"))
    operation = (await clients.read("rebuild", id=snapshot)).operation
    delay(clients, NEVER_S, lambda _, __, call: is_a(call, "Buckets"))  # no copy gets anywhere
    async with faults.down(world.machines["n1"]), faults.down(world.machines["n4"]), faults.down(world.machines["n7"]):
        await asyncio.sleep(20)
        steps = watch(clients, "LoadSlices")
        await asyncio.sleep(20)
        shards = world.etcd.state.shards
        assert all(shard.joining for shard in shards)
        assert not {to for _, to in steps} & {node for shard in shards for node in (shard.primary, *shard.joining)}
        world.wires.taps.clear()
        assert (await outcome(clients, operation, 90)).state == "done"
    await clients.wait_complete(await clients.erase(records[0], "n2"), "n2")  # one that is starting may answer 503


@scenario(nodes=5, evict_after_s=5.0)
async def test_erasures_complete_while_a_rebuild_stands_still_and_a_node_is_lost(clients):
    world, record = clients.world, await write(clients)
    snapshot = await take(clients)
    delay(clients, NEVER_S, lambda _, __, call: is_a(call, "Load"))
    await clients.read("rebuild", id=snapshot)
    leave_for_good(clients, world.machines["n1"])
    await clients.wait_complete(await insist(lambda: clients.erase(record)))
    assert world.etcd.state.snapshots.rebuilding


@scenario(shards=3)
async def test_a_cancelled_rebuild_stops_and_frees_its_snapshot(clients):
    for shard in range(3):
        await write(clients, shard)
    snapshot, loads = await take(clients), watch(clients, "Load")
    delay(clients, 2, lambda _, __, call: is_a(call, "Load"))
    operation = (await clients.read("rebuild", id=snapshot)).operation
    await asyncio.sleep(1)
    for _ in range(2):
        ended = await clients.read("cancel_operation", id=operation)
        assert (ended.state, ended.detail) == ("failed", "cancelled")
    await asyncio.sleep(30)
    assert len(loads) == 3  # of 9
    await clients.read("delete_snapshot", id=snapshot)


@scenario()
async def test_a_proposal_that_times_out_does_not_start_a_snapshot_again(clients):
    await write(clients)
    saves, lost = watch(clients, "SaveSlices"), []

    def is_first_end(_, __, call):
        is_end = is_a(call, "Propose") and any(is_a(command, "EndSnapshot") for command in call.commands)
        return is_end and not lost and not lost.append(call)

    delay(clients, NEVER_S, is_first_end)
    await take(clients)
    assert (len(lost), len(saves)) == (1, 1)


@scenario()
async def test_a_replaced_leader_does_not_report_what_its_successor_deleted(clients):
    world, records = clients.world, [await write(clients) for _ in range(2)]
    await take(clients)
    reports = []

    def note(_, __, call):
        if is_a(call, "Propose"):
            reports.extend(command for command in call.commands if is_a(command, "ArchiveTrouble"))

    world.wires.taps.append(note)
    await asyncio.sleep(3)
    coordinator = next(end for address, end in world.machines["n1"].ends.items() if address.role == "coordinator")
    coordinator.process.pauses += 1
    await insist(lambda: clients.erase(records[0], node="n2"))
    await asyncio.sleep(15)
    world.loop.resume(coordinator.process)
    await asyncio.sleep(15)
    assert not reports


@scenario(encrypt=False)
async def test_no_plain_file_arrives_late_from_a_task_that_was_given_up(clients):
    world, record = clients.world, await write(clients)
    content, held_up = world.stores[world.config.settings.snapshot_dir], []
    put = content.put

    async def slow_put(name, data):
        if name.startswith("content-") and not held_up:
            held_up.append(name)
            await asyncio.sleep(30)
        await put(name, data)

    content.put = slow_put
    delay(clients, NEVER_S, lambda _, __, call: is_a(call, "IsRunning"))
    await take(clients)
    await clients.wait_complete(await clients.erase(record))
    for _ in range(40):
        await asyncio.sleep(1)
        assert not content.holds(record)


@scenario(shrunk=("SEQNOS_A_PAGE",))
async def test_dead_artifacts_are_listed_in_pages(clients):
    record = await write(clients)
    for _ in range(12):
        await summarise(clients, [record])
    await take(clients)
    pages = watch(clients, "ListGoneArtifacts")
    await clients.wait_complete(await clients.erase(record))
    assert len(pages) > 2


async def delete_one_while_it_is_saved(clients):
    world, exports = clients.world, watch(clients, "Export")
    delay(clients, 2, lambda _, __, call: is_a(call, "Export"))
    snapshot = await clients.read("create_snapshot")
    await world.until(lambda: not exports, 10)
    await clients.read("delete_snapshot", id=snapshot.id)
    await world.until(lambda: world.etcd.state.snapshots.marker and "the archive is still open", 20)
    assert not any([await counted(world, node, "efface_leftovers_found_total") for node in world.machines])


@scenario(encrypt=False)
async def test_the_last_step_of_a_deleted_snapshot_is_no_leftover(clients):
    await write(clients)
    earlier = await take(clients)
    await asyncio.sleep(2)
    delay(clients, 0.5, lambda _, __, call: is_a(call, "AwaitTasks"))  # so that the archive stays open
    await clients.read("delete_snapshot", id=earlier)
    await asyncio.sleep(0.3)
    await delete_one_while_it_is_saved(clients)


@scenario()
async def test_a_snapshot_that_comes_and_goes_within_one_turn_of_a_shard_is_removed(clients):
    async def slowly(*given, apply=Archive.apply):
        await asyncio.sleep(1)
        await apply(*given)

    await write(clients)
    earlier = await take(clients)
    await asyncio.sleep(2)
    with mock.patch.object(Archive, "apply", slowly):
        await clients.read("delete_snapshot", id=earlier)
        await asyncio.sleep(0.3)
        await delete_one_while_it_is_saved(clients)
