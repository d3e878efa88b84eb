"""Backups that are damaged, out of reach, old or on the move. They are mended, or the cluster says what is wrong."""

import asyncio

import pytest

from efface.api import schemas as s
from efface.base.errors import Refused
from efface.base.net.rpc import Address
from efface.base.tasks import attempt, insist, now_s
from efface.snapshots.bundle import HEAD
from tests.simulation.archive import SlowStore, places_of, words_in_snapshots
from tests.simulation.archive_faults import flip, impaired, move, unmounted
from tests.simulation.bundling import do_without
from tests.simulation.scenarios import NEVER_S, delay, is_a, scenario, summarise, write
from tests.simulation.schedule import simulate
from tests.simulation.snapshots.test_snapshots import outcome, take
from tests.simulation.world import Shape

DAY_MS = 86_400_000


def known(world):
    return world.etcd.state.snapshots


def stores_of(world):
    return [world.stores[place] for place in places_of(world)]


def files_of(store, prefix="content-"):
    return [name for name in store.objects if name.startswith(prefix)]


async def listed(clients):
    return {snapshot.id: snapshot for snapshot in (await insist(lambda: clients.read("list_snapshots"))).snapshots}


async def status(clients):
    await asyncio.sleep(3)
    return await insist(lambda: clients.read("cluster"))


async def outcomes(clients, record):
    """Erases it, and gives what its certificate says of the snapshots."""
    erasure = await insist(lambda: clients.erase(record))
    await insist(lambda: clients.wait_complete(erasure))
    certificate = await insist(lambda: clients.read("certificate", id=erasure.id))
    return [one["outcome"] for one in certificate["custodians"] if one["name"] == "snapshots"]


async def is_repaired(clients, first, records):
    world = clients.world
    await world.until(lambda: known(world).newest_whole <= known(world).by_id[first].number, 60)
    await clients.read("delete_snapshot", id=first)
    await asyncio.sleep(3)
    return set(records) <= await words_in_snapshots(world)


# Damage


@scenario()
async def test_a_flipped_bit_is_found_and_repaired_unasked(clients):
    records = [await write(clients) for _ in range(4)]
    first, (content, _) = await take(clients), stores_of(clients.world)
    flip(content, *files_of(content), 30)
    await clients.world.until(lambda: not known(clients.world).by_id[first].damage, 30)
    damaged = (await listed(clients))[first]
    assert damaged.state == "failed" and "1 item of tenant, in content-" in damaged.detail
    assert any(first in warning for warning in (await status(clients)).warnings)
    assert await is_repaired(clients, first, records)
    assert (await status(clients)).warnings == []


def losing(prefix, **shape):
    @scenario(**shape)
    async def test(clients):
        records = [await write(clients) for _ in range(4)]
        await summarise(clients, records)
        first = await take(clients)
        for store in stores_of(clients.world):
            await store.delete(files_of(store, prefix))
        assert await outcomes(clients, records[0]) == ["verified"]
        assert await is_repaired(clients, first, records[1:])

    return test


test_lost_files_hold_up_no_erasure = losing("content-")
test_lost_plain_files_hold_up_no_erasure = losing("content-", encrypt=False)
test_lost_keys_hold_up_no_erasure = losing("keys/")
test_a_lost_manifest_holds_up_no_erasure = losing("manifests/", encrypt=False)
test_a_lost_head_holds_up_no_erasure = losing(HEAD, encrypt=False)


@scenario()
async def test_damage_that_cannot_be_repaired_yet_makes_the_cluster_unhealthy(clients):
    record = await write(clients)
    await take(clients)
    content, _ = stores_of(clients.world)
    await content.delete(files_of(content))
    delay(clients, NEVER_S, lambda _, __, call: is_a(call, "ListSeqnos"))
    erasure = await clients.erase(record)
    await asyncio.sleep(5)
    assert "is missing" in (await clients.follow(erasure)).waiting_on[0].reason
    assert any("is missing" in problem for problem in (await status(clients)).problems)


@scenario()
async def test_a_head_that_goes_back_to_an_old_copy_brings_no_key_back_for_good(clients):
    world, records = clients.world, [await write(clients) for _ in range(4)]
    first, (_, bundle) = await take(clients), stores_of(clients.world)
    old = {name: data for name, data in bundle.objects.items() if name.startswith((HEAD, "keys/", "manifests/"))}
    await outcomes(clients, records[0])
    bundle.objects |= old
    assert records[0] in await words_in_snapshots(world)
    await world.until(lambda: known(world).by_id[first].state != "failed", 30)
    await asyncio.sleep(3)
    assert (await words_in_snapshots(world)).intersection(records) == set(records[1:])


@scenario(nodes=4, shards=4, voters=3)
async def test_a_node_that_writes_to_a_copy_of_the_places_leaves_no_snapshot_incomplete(clients):
    world = clients.world
    await take(clients)
    for place in places_of(world)[:1]:
        world.machines["n4"].mounts[place] = SlowStore(place, world.random)
        world.machines["n4"].mounts[place].objects |= world.stores[place].objects
    records = [await write(clients, shard) for shard in range(4)]
    snapshot = await take(clients)
    assert (await listed(clients))[snapshot].state == "ready"
    assert set(records) <= await words_in_snapshots(world)


# Schedules


@scenario()
async def test_the_first_snapshot_comes_soon_and_no_clock_jump_ends_them(clients):
    world = clients.world
    await clients.read("put_settings", request={"snapshot_interval_s": 86400})
    await world.until(lambda: not known(world).newest_whole, 70)
    await clients.read("put_settings", request={"snapshot_interval_s": 4})
    world.machines["n1"].skew_ms = 300 * DAY_MS
    await asyncio.sleep(15)
    await clients.read("put_settings", request={"snapshot_interval_s": 0})
    world.machines["n1"].skew_ms = 0
    await asyncio.sleep(3)
    metrics = world.machines["n2"].envs[Address("n2", "coordinator")].metrics
    assert metrics["efface_snapshot_age_seconds"] > 2 * 86400  # so the alert fires
    await clients.read("put_settings", request={"snapshot_interval_s": 4})
    taken = known(world).taken
    await asyncio.sleep(30)
    assert known(world).taken >= taken + 5 and 0 <= metrics["efface_snapshot_age_seconds"] < 10
    await clients.read("put_settings", request={"snapshot_interval_s": 0})


# The leader's role


def passing_on(hangs):
    @scenario()
    async def test(clients):
        world, record = clients.world, await write(clients)
        await take(clients)
        with impaired(world.machines["n1"], places_of(world)[0], hangs):
            began_s = now_s()
            assert await outcomes(clients, record) == ["verified"]
            assert now_s() - began_s < 15
            await asyncio.sleep(60)
            (problem,) = (await status(clients)).problems
            assert problem.startswith("n1: cannot lead the snapshots")
            assert ("does not answer" if hangs else "Read-only file system") in problem
            await take(clients)
        await asyncio.sleep(5)
        assert (await status(clients)).healthy

    return test


test_the_role_passes_on_from_a_node_that_cannot_write = passing_on(hangs=False)
test_the_role_passes_on_from_a_node_whose_writes_hang = passing_on(hangs=True)


@scenario()
async def test_the_role_passes_on_from_a_node_that_cannot_reach_the_replicas(clients):
    record = await write(clients)
    await take(clients)
    delay(clients, NEVER_S, lambda sender, _, call: sender.node == "n1" and is_a(call, "ListGoneArtifacts"))
    began_s = now_s()
    await outcomes(clients, record)
    assert now_s() - began_s < 15


@scenario()
async def test_a_snapshot_fails_with_the_cause_when_nobody_can_write(clients):
    world, place = clients.world, places_of(clients.world)[0]
    await write(clients)
    n1, n2, n3 = world.machines.values()
    with impaired(n1, place), impaired(n2, place), impaired(n3, place):
        snapshot = (await clients.read("create_snapshot")).id
        await world.until(lambda: known(world).taking, 30)
        assert "Read-only file system" in (await listed(clients))[snapshot].detail
        assert any("Read-only file system" in warning for warning in (await status(clients)).warnings)


@scenario()
async def test_no_snapshot_is_written_among_those_of_another_cluster(clients):
    content, _ = stores_of(clients.world)
    content.objects["markers/another-0"] = b""
    snapshot = (await clients.read("create_snapshot")).id
    await clients.world.until(lambda: known(clients.world).taking, 30)
    assert "another cluster's backups" in (await listed(clients))[snapshot].detail
    assert files_of(content, ("markers", "pulses", "content")) == ["markers/another-0"]


# Storage that nobody has inspected


def deleting_the_last_snapshot_while_unmounted(encrypt):
    @scenario(encrypt=encrypt)
    async def test(clients):
        world, records = clients.world, [await write(clients) for _ in range(3)]
        snapshot, (content, _) = await take(clients), stores_of(clients.world)
        with unmounted(world, content.place) as (mount_point,):
            assert not await attempt(clients.erase(records[0]))
            await asyncio.sleep(20)
            assert not await attempt(clients.erase(records[0]))
            assert not (await clients.read("proof_head"))["size"]
            assert not (await status(clients)).healthy
            await clients.read("delete_snapshot", id=snapshot)
            assert await outcomes(clients, records[0]) == await outcomes(clients, records[1]) == ["abandoned"]
            assert not files_of(mount_point, ("markers", "pulses", "content"))
        await world.until(lambda: files_of(content) or known(world).abandoned, 30)
        assert "abandoned" not in await outcomes(clients, records[2])

    return test


test_an_empty_mount_point_is_never_verified = deleting_the_last_snapshot_while_unmounted(encrypt=True)
test_plain_files_that_come_back_are_deleted = deleting_the_last_snapshot_while_unmounted(encrypt=False)


@scenario()
async def test_a_destroyed_bundle_is_replaced_on_the_operators_word(clients):
    world, records = clients.world, [await write(clients) for _ in range(2)]
    snapshot, (_, bundle) = await take(clients), stores_of(clients.world)
    bundle.objects.clear()
    await asyncio.sleep(15)
    refused = await moved(clients, await move(world, snapshots=False))
    assert refused.state == "failed" and "--abandon" in refused.detail
    assert (await moved(clients, await move(world, snapshots=False, abandon=True))).state == "done"
    assert (await listed(clients))[snapshot].state == "failed"
    await take(clients)
    assert sorted(await outcomes(clients, records[0])) == ["abandoned", "verified"]
    assert records[1] in await words_in_snapshots(world)


# Moves


async def moved(clients, operation):
    await clients.world.until(lambda: known(clients.world).moving, 120)
    await asyncio.sleep(0.1)  # until the nodes have the entry that the control store has
    return await insist(lambda: clients.read("get_operation", id=operation))


def moving(crash_at="", **shape):
    @scenario(**shape)
    async def test(clients):
        world, records = clients.world, [await write(clients) for _ in range(4)]
        snapshot, old = await take(clients), stores_of(clients.world)

        def crash(sender, _, call):
            commands = call.commands if is_a(call, "Propose") else []
            if any(getattr(command, "stage", None) == crash_at for command in commands):
                world.wires.taps.remove(crash)
                world.later(0, lambda: world.machines[sender.node].kill_process(sender))
                return NEVER_S
            return None

        world.wires.taps.append(crash)
        operation = await move(world)
        assert await outcomes(clients, records[0]) == ["verified"]
        assert (await moved(clients, operation)).state == "done"
        assert (crash in world.wires.taps) != bool(crash_at)
        assert not set(stores_of(world)) & set(old)
        assert not files_of(old[0]) + files_of(old[1], ("keys/", "manifests/", "entries/"))
        assert places_of(world)[1].encode() in old[1].objects[HEAD]
        assert await outcomes(clients, records[1]) == ["verified"]
        assert (await words_in_snapshots(world)).intersection(records) == set(records[2:])
        assert (await outcome(clients, (await clients.read("rebuild", id=snapshot)).operation)).state == "done"

    return test


test_a_move_takes_everything_along_and_leaves_no_key = moving()
test_plain_files_move_too = moving(encrypt=False)
test_a_move_outlasts_a_crash_while_copying = moving("copying")
test_a_move_outlasts_a_crash_after_the_head_is_copied = moving("frozen")
test_a_move_outlasts_a_crash_after_the_old_bundle_is_marked = moving("switching")
test_a_move_outlasts_a_crash_while_clearing = moving("clearing", encrypt=False)


@scenario()
async def test_no_erasure_completes_while_two_places_hold_keys_and_a_cancelled_move_leaves_none(clients):
    world, record = clients.world, await write(clients)
    await take(clients)
    places = places_of(world)

    def is_copied(_, __, call):
        commands = call.commands if is_a(call, "Propose") else []
        return any(getattr(command, "stage", None) == "frozen" and not command.failure for command in commands)

    delay(clients, NEVER_S, is_copied)
    operation = await move(world)
    new_bundle = list(world.stores.values())[-1]
    await world.until(lambda: not files_of(new_bundle, HEAD), 30)
    erasure = await clients.erase(record)
    await asyncio.sleep(20)
    assert (await clients.follow(erasure)).state != "complete"
    await clients.read("cancel_operation", id=operation)
    await clients.wait_complete(erasure)
    assert ((await moved(clients, operation)).detail, places_of(world)) == ("cancelled", places)
    assert not files_of(new_bundle, ("keys/", "manifests/")) and places[1].encode() in new_bundle.objects[HEAD]


@scenario()
async def test_an_old_place_that_cannot_be_cleared_holds_erasures_until_it_is_abandoned(clients):
    world, record = clients.world, await write(clients)
    await take(clients)
    _, old = stores_of(world)

    def unmount(_, __, call):
        commands = call.commands if is_a(call, "Propose") else []
        if any(getattr(command, "stage", None) == "switching" for command in commands):
            for name in files_of(old, "moves/"):
                del old.objects[name]

    world.wires.taps.append(unmount)
    await move(world, snapshots=False)
    await world.until(lambda: places_of(world)[1] == old.place, 30)
    erasure = await insist(lambda: clients.erase(record))
    await asyncio.sleep(30)
    assert "--abandon" in (await clients.follow(erasure)).waiting_on[0].reason
    await clients.read("move_snapshots", request=s.Places(None, places_of(world)[1], abandon=True))
    assert sorted(await outcomes(clients, record)) == ["abandoned", "verified"]


@scenario()
async def test_the_operators_own_files_are_left_alone_in_places_that_are_entered_used_and_left(clients):
    world, record = clients.world, await write(clients)
    await take(clients)
    (content, bundle), new = stores_of(world), [SlowStore(place, world.random) for place in ("/content", "/bundle")]
    folders = ["keys", "keys/copy", "log", "manifests", "entries", files_of(content)[0].rpartition("/")[0]]

    def files_in(store):
        return {f"{at}/{name}{len(store.place)}.txt": b"text" for at in folders for name in ("notes", "0-notes")}

    def foreign(store):
        return {name: data for name, data in store.objects.items() if name.endswith(".txt")}

    for store in content, bundle, *new:
        store.objects |= files_in(store)
    world.stores |= {store.place: store for store in new}
    started = await clients.read("move_snapshots", request=s.Places("/content", "/bundle"))
    assert (await moved(clients, started.operation)).state == "done"
    await clients.wait_complete(await clients.erase(record))
    await clients.read("delete_snapshot", id=next(iter(known(world).by_id)))
    await world.until(lambda: known(world).marker, 60)
    for store in content, bundle, *new:
        assert foreign(store) == files_in(store)


@scenario()
async def test_a_move_to_an_unfit_place_changes_nothing(clients):
    world, record = clients.world, await write(clients)
    await take(clients)
    places = places_of(world)
    world.stores |= {"/alias": world.stores[places[0]], "/local": SlowStore("/local", world.random)}
    world.machines["n3"].mounts["/local"] = SlowStore("/local", world.random)
    for place, reason in (("/alias", "is the same storage as"), ("/local", "n3 cannot see")):
        started = await clients.read("move_snapshots", request=s.Places(place))
        assert reason in (await moved(clients, started.operation)).detail
    for bad in (s.Places(), s.Places("relative"), s.Places("/a", "/a/inside"), s.Places("gs://bucket")):
        with pytest.raises(Refused, match=r"snapshot_dir|s3://"):
            await attempt(world.ask("move_snapshots", request=bad))
    assert places_of(world) == places and record in await words_in_snapshots(world)


@scenario()
async def test_a_cluster_that_shares_no_places_is_given_some(clients):
    world, record = clients.world, await write(clients)
    await do_without(world)
    snapshot = (await clients.read("create_snapshot")).id
    await world.until(lambda: known(world).taking, 30)
    assert "cannot see" in (await listed(clients))[snapshot].detail
    assert (await moved(clients, await move(world))).state == "done"
    await take(clients)
    assert await outcomes(clients, record) == ["verified"]


def test_separate_machines_with_the_default_places_are_told_that_they_have_no_backups():
    async def script(clients):
        assert any("the machines share no" in warning for warning in (await status(clients)).warnings)
        await moved(clients, await move(clients.world))
        assert not any("the machines share no" in warning for warning in (await status(clients)).warnings)

    assert simulate(0, script, Shape(shares_bundle=False, apart=True)).failure is None


@scenario(apart=True)
async def test_nodes_on_several_addresses_that_share_the_default_places_are_not_told_otherwise(clients):
    await write(clients)
    await asyncio.sleep(10)
    assert not known(clients.world).marker
    assert not any("the machines share no" in warning for warning in (await status(clients)).warnings)


def test_no_part_of_a_snapshot_is_left_to_a_node_whose_writes_are_known_to_hang():
    @scenario(shards=3)
    async def script(clients):
        world, record = clients.world, await write(clients)
        await take(clients)
        with impaired(world.machines["n1"], places_of(world)[0], True):
            await outcomes(clients, record)
            await asyncio.sleep(20)
            for _ in range(6):  # the replicas take turns
                await write(clients)
                await take(clients)
                await asyncio.sleep(0.7)

    script()


@pytest.mark.parametrize("node", ["n1", "n2", "n3"])
def test_a_snapshot_does_not_wait_for_a_node_whose_writes_have_just_begun_to_hang(node):
    @scenario(shards=3)
    async def script(clients):
        world = clients.world
        await write(clients)
        await take(clients)
        with impaired(world.machines[node], places_of(world)[0], True):
            for _ in range(6):  # the replicas take turns
                await write(clients)
                await take(clients)
                await asyncio.sleep(0.7)

    script()
