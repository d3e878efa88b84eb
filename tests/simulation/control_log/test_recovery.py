"""A majority of all nodes makes the control store anew, when the voters are gone or only cut off."""

import asyncio
import contextlib
import itertools
from functools import partial
from unittest.mock import AsyncMock, patch

import pytest
from msgspec.structs import replace

from efface.api import schemas as s
from efface.api.recovery import NO_TOKEN, NewChallenge, RecoverStore
from efface.base.config import voters
from efface.base.config.recovery_key import open_proof, proof_for
from efface.base.errors import Refused, Unavailable
from efface.base.items import Kind
from efface.base.net.rpc import Address
from efface.base.tasks import attempt, insist
from efface.bundle import backups, succession
from efface.bundle.tail import TAIL, Bundle
from efface.cluster.control import commands as c
from efface.cluster.recording.needs import Barrier
from efface.cluster.recovery import SECEDED, TURN_S, Recover
from tests.fakes.control_store import MemoryControlStore
from tests.simulation import inspection
from tests.simulation.access.test_tokens import ask_as, refusal
from tests.simulation.archive import SlowStore
from tests.simulation.bundling import bundle_away, bundle_store, copy_of_bundle, do_without
from tests.simulation.etcd import OUTSIDE
from tests.simulation.faults import Faults
from tests.simulation.mirror_faults import place_away, unsettled
from tests.simulation.restoring import destroy, restore_and_wait, take_snapshot
from tests.simulation.scenarios import NEVER_S, TENANT, delay, is_a, leave_for_good, scenario, write
from tests.simulation.schedule import simulate
from tests.simulation.scripted import without_interim_snapshots
from tests.simulation.settling import unwhole
from tests.simulation.world import Shape

LOST = ("n1", "n2")  # of three voters, among seven nodes
OLD_SIDE = ("n1", "n2", "n3")  # the voters, and the replicas of the first shard
SHAPE = {"nodes": 7, "voters": 3, "shards": 2, "evict_after_s": 30.0}


@pytest.fixture(autouse=True)
def three_voters(monkeypatch):
    monkeypatch.setattr(voters, "MOST_VOTERS", 3)


async def history(clients):
    """Returns a record that stays, and an erasure that is complete."""
    kept, erasure = await write(clients, 0), await clients.erase(await write(clients, 0))
    await clients.wait_complete(erasure)
    return kept, erasure


async def begin(world, node):
    """With the proof that the recovery key opens, since most of these clusters have no snapshots, and so no note."""
    proof = proof_for(world.machines[node].envs[Address(node, "serve")].boot_secret, NO_TOKEN)
    return await world.ask("recover", request=RecoverStore(proof.hex()), node=node)


async def recover(clients, node="n7"):
    begun = await insist(partial(begin, clients.world, node))
    while True:  # a call that meets the node's restart gets no answer
        with contextlib.suppress(Unavailable, TimeoutError):
            await asyncio.wait_for(clients.world.ask("get_settings", node=node), 1)
            return begun
        await asyncio.sleep(0.1)


def apart(names):
    return lambda sender, to: (sender.node in names) != (to.node in names)


@contextlib.contextmanager
def without_bundle(world, names):
    for name in names:
        place = world.config.settings.bundle_path
        broken = world.machines[name].mounts[place] = type(world.stores[place])(place, world.random)
        broken.trouble = 1.0
    yield
    for name in names:
        world.machines[name].mounts.clear()


@pytest.mark.parametrize("come_back", [False, True])
def test_the_rest_go_on_with_every_erasure_and_certificate(come_back):
    @scenario(**SHAPE)
    async def run(clients):
        world, (kept, proved) = clients.world, await history(clients)
        # Only the voters that are lost, and the bundle, hear of the last erasure.
        with Faults(clients).cut(lambda sender, to: sender.role == "log" and sender.node not in LOST):
            last = await clients.erase(await write(clients, 0), "n1")
            for name in LOST:
                leave_for_good(clients, world.machines[name])
        with pytest.raises(Unavailable):
            await clients.search(TENANT, "n7")

        begun = await asyncio.wait_for(recover(clients), 20)
        assert (begun.missing, begun.has_bundle) == (list(LOST), True)
        assert await insist(partial(clients.get_record, kept))
        assert (await clients.follow(proved)).state == "complete" and await clients.follow(last)
        await world.until(lambda: len(world.etcd.state.control) < 3, 10)
        assert not any(node.revoked_at for node in world.etcd.state.nodes.values())
        for machine in (world.machines[name] for name in LOST if come_back):
            machine.swap_disk()
            machine.gone, machine.holds = False, 0
            machine.start()

    run()


@scenario(**SHAPE)
async def test_a_revoked_token_begins_no_recovery_on_an_abandoned_bundle(clients):
    """The nodes that are cut off see that bundle, and an empty mount point in place of the snapshots."""
    world, settings = clients.world, clients.world.config.settings
    token = await clients.read("create_token", request=s.NewToken("admin"))
    await insist(partial(ask_as, clients, token, "whoami", node="n7"))
    for name in world.machines.keys() - OLD_SIDE:
        world.machines[name].mounts[settings.snapshot_dir] = SlowStore(settings.snapshot_dir, world.random)
    world.stores["/new"] = SlowStore("/new", world.random)
    with Faults(clients).cut(apart(OLD_SIDE)), bundle_away(world, *OLD_SIDE):
        await world.ask("move_snapshots", request=s.Places(None, "/new", abandon=True), node="n1")
        await world.until(lambda: world.etcd.state.snapshots.moving, 60)
        await insist(partial(world.ask, "revoke_token", id=token.id, node="n1"))
        for request in RecoverStore(), RecoverStore("00" * 32):
            assert await refusal(ask_as(clients, token, "recover", request=request, node="n7")) == "needs_recovery_key"


@without_interim_snapshots()
@scenario(**SHAPE)
async def test_with_no_note_beside_the_snapshots_a_recovery_takes_the_recovery_key(clients):
    world = clients.world
    await history(clients)
    for name in LOST:
        leave_for_good(clients, world.machines[name])
    assert await refusal(insist(partial(world.ask, "recover", node="n7"))) == "needs_recovery_key"
    challenge = await world.ask("challenge", request=NewChallenge(NO_TOKEN.hex()), node="n7")
    proof = open_proof(world.recovery_key, bytes.fromhex(challenge.sealed), NO_TOKEN, "n7")
    assert (await world.ask("recover", request=RecoverStore(proof.hex()), node="n7")).missing == list(LOST)


@scenario(**SHAPE)
async def test_a_recovery_needs_no_key_if_the_note_beside_the_snapshots_can_be_read(clients):
    await take_snapshot(clients)
    await history(clients)
    for name in LOST:
        leave_for_good(clients, clients.world.machines[name])
    assert (await insist(partial(clients.world.ask, "recover", node="n7"))).missing == list(LOST)


@pytest.mark.parametrize("sees_bundle", [True, False])
def test_voters_that_were_only_cut_off_stop_serving_first_and_then_rejoin(sees_bundle):
    @scenario(**SHAPE)
    async def run(clients):
        world, (kept, _) = clients.world, await history(clients)
        doomed = [await write(clients, 0) for _ in range(2)]

        async def go_on_as_before():
            await attempt(clients.erase(doomed[0], "n1"))
            while True:
                draft = clients.draft(clients.history.word("r", TENANT), [clients.history.word("u", TENANT)])
                world.spawn(attempt(clients.write([draft], "n2")))
                world.spawn(attempt(clients.search(TENANT, "n1")))
                await asyncio.sleep(0.2)

        with Faults(clients).cut(apart(OLD_SIDE)), without_bundle(world, () if sees_bundle else OLD_SIDE):
            await clients.search(TENANT, "n1")
            old = world.spawn(go_on_as_before())
            await asyncio.wait_for(recover(clients), 20)
            await insist(partial(clients.erase, doomed[1], "n7"))
            with pytest.raises(Unavailable):
                await clients.search(TENANT, "n1")
            await asyncio.sleep(3)
        await asyncio.wait_for(insist(partial(clients.get_record, kept, "n1")), 30)
        old.cancel()

    # Waiting out the whole lease beside the snapshots' checks would take more steps than a simulation may.
    with contextlib.nullcontext() if sees_bundle else without_interim_snapshots():
        run()


@scenario(**SHAPE)
async def test_a_cluster_that_did_without_a_bundle_is_recovered_and_can_then_be_given_one(clients):
    world, (kept, proved) = clients.world, await history(clients)
    await do_without(world)
    for name in LOST:
        leave_for_good(clients, world.machines[name])
    begun = await asyncio.wait_for(recover(clients), 20)
    assert (begun.missing, begun.has_bundle) == (list(LOST), False)
    for machine in world.machines.values():
        machine.mounts.clear()
    assert await asyncio.wait_for(insist(partial(clients.get_record, kept)), 60)
    assert (await clients.follow(proved)).state == "complete"


@scenario(**SHAPE, apart=True, bundle_lease_s=40.0)
async def test_on_several_machines_erasures_hide_at_once_and_are_acknowledged_after_the_lease(clients):
    world, doomed = clients.world, await write(clients, 1)
    await history(clients)
    for name in LOST:
        leave_for_good(clients, world.machines[name])
    await recover(clients)
    assert await insist(partial(clients.get_record, doomed))
    with pytest.raises(Unavailable, match="runs out by"):
        await clients.erase(doomed, "n7")
    assert not await clients.get_record(doomed, "n7")
    await asyncio.sleep(45)
    await clients.erase(doomed, "n7")


def test_cut_off_voters_acknowledge_no_new_member_that_a_recovery_would_forget():
    @scenario(**SHAPE)
    async def run(clients):
        world = clients.world
        await history(clients)
        with Faults(clients).cut(apart(OLD_SIDE)), without_bundle(world, OLD_SIDE):
            added = await attempt(world.ask("add_node", request=world.new_node(world.member(8)), node="n1"))
            assert "n8" in world.etcd.state.nodes
            await recover(clients)
        await world.until(partial(unwhole, world), 120)
        assert added is None and "n8" not in world.etcd.state.nodes

    run()


async def put(world, tenant, subject):
    records = s.WriteRecords([s.Record(subject, [subject], [s.Chunk("hello")])])
    return (await insist(partial(world.ask, "write_records", tenant, records))).results[0].status


@pytest.mark.parametrize("bundle", ["seen", "unseen"])
def test_cut_off_nodes_take_no_write_for_a_tenant_that_a_recovery_would_forget(bundle):
    """They hold all the replicas of a shard, and need nobody else for a write."""

    @scenario(**SHAPE)
    async def run(clients):
        world, records = clients.world, s.WriteRecords([s.Record("r", ["ada"], [s.Chunk("hello")])])
        await history(clients)
        with Faults(clients).cut(apart(OLD_SIDE)), without_bundle(world, OLD_SIDE if bundle == "unseen" else ()):
            written = await attempt(world.ask("write_records", "new", records, node="n1"))
            assert world.etcd.state.tenants[world.digests.tenant("new")].shards == (0,)
            await recover(clients)
        await world.until(partial(unwhole, world), 120)
        is_stored = bool(written) and written.results[0].status == "stored"
        assert is_stored or bundle != "seen"
        for node in world.machines if is_stored else ():
            assert await world.ask("get_record", "new", id="r", node=node)
        assert await put(world, "new", "ben") == "stored"

    run()


@scenario(**SHAPE)
async def test_cut_off_nodes_give_up_no_record_for_a_move_that_a_recovery_would_forget(clients):
    world, key = clients.world, clients.world.digests.tenant("new")
    for number in range(20):
        await put(world, "new", f"u{number}")
    delay(clients, 2, lambda _, __, call: is_a(call, "Propose") and c.FlipMove in map(type, call.commands))
    await world.ask("put_tenant", "new", s.TenantSettings(2))
    await asyncio.sleep(1)
    with Faults(clients).cut(apart(OLD_SIDE)), without_bundle(world, OLD_SIDE):
        await world.until(lambda: not world.etcd.state.tenants[key].flipped_at, 5)
        await recover(clients)
        held = inspection.items_on(world.machines["n1"], 0, key).values()
        assert sum(item.head.kind is Kind.RECORD for item in held) == 20
    await world.until(lambda: unwhole(world) or world.etcd.state.spreading, 120)
    for number in range(20):
        assert await world.ask("get_record", "new", id=f"u{number}")


@scenario(**SHAPE)
async def test_it_is_refused_while_the_store_works_or_too_few_nodes_are_up(clients):
    world, faults = clients.world, Faults(clients)
    with pytest.raises(Refused, match="nothing to recover"):
        await begin(world, "n7")
    with faults.cut(apart(("n5", "n6", "n7"))), pytest.raises(Refused, match="only 3 of the 7 nodes"):
        await begin(world, "n7")
    await asyncio.wait_for(write(clients), 10)


@scenario(etcd_endpoints=["http://127.0.0.1:2379"])
async def test_it_is_refused_while_an_outside_etcd_works_for_other_nodes(clients):
    with Faults(clients).cut(lambda sender, to: (sender.node, to) == ("n1", OUTSIDE)):
        with pytest.raises(Refused, match="nothing to recover"):
            await begin(clients.world, "n1")
        await clients.erase(await write(clients), "n2")


@scenario(etcd_endpoints=["http://127.0.0.1:2379"])
async def test_no_node_leaves_an_outside_etcd_that_is_away(clients):
    with (
        Faults(clients).cut(lambda _, to: to == OUTSIDE),
        patch.object(MemoryControlStore, "read", side_effect=Unavailable("no answer")),
        pytest.raises(Unavailable, match="cannot reach the etcd"),
    ):
        await begin(clients.world, "n1")
    await clients.wait_complete(await insist(partial(clients.erase, await write(clients))))
    assert not clients.world.etcd.state.era.number


@scenario(**SHAPE | {"evict_after_s": 60.0})  # two attempts take 26 s, and the keys' lease must outlast them
async def test_it_is_run_again_when_its_node_dies_after_the_claim(clients):
    world, (kept, _) = clients.world, await history(clients)
    for name in LOST:
        leave_for_good(clients, world.machines[name])
    await insist(partial(begin, world, "n7"))
    await asyncio.sleep(5)
    async with Faults(clients).down(world.machines["n7"]):
        assert "recover` again" in " ".join((await world.ask("cluster", node="n6")).problems)
        await asyncio.wait_for(recover(clients, "n6"), 20)
    assert await insist(partial(clients.get_record, kept, "n7"))


@pytest.mark.parametrize("is_run_again", [False, True])
def test_an_attempt_that_the_end_of_the_keys_lease_cuts_short_is_made_again(is_run_again):
    @scenario(**SHAPE)
    async def run(clients):
        world, (kept, _) = clients.world, await history(clients)
        for name in LOST:
            leave_for_good(clients, world.machines[name])
        await asyncio.sleep(17)
        await insist(partial(begin, world, "n6"))
        await asyncio.sleep(12)
        if is_run_again and not world.machines["n6"].era.number:
            await asyncio.wait_for(recover(clients, "n6"), 20)
        assert await asyncio.wait_for(insist(partial(clients.get_record, kept, "n7")), 4 * TURN_S)

    run()


@pytest.mark.parametrize("comes_back", [False, True])
def test_it_is_run_again_when_its_node_dies_with_entries_that_only_the_bundle_has(comes_back):
    @scenario(**SHAPE | {"evict_after_s": 60.0})
    async def run(clients):
        world, (kept, proved), doomed = clients.world, await history(clients), await write(clients, 0)
        others, lone = [world.machines[name] for name in ("n3", "n4", "n5", "n6")], world.machines["n7"]
        # Alone in its era it gets no shares, so it can take an erasure only if its folder still has the audit key.
        lone.config, lone.seal_audit_key = replace(lone.config, audit_key=world.config.audit_key), lambda: None
        async with contextlib.AsyncExitStack() as outage:
            for name in LOST:
                await outage.enter_async_context(Faults(clients).down(world.machines[name]))
            delay(clients, NEVER_S, lambda sender, _, call: sender.node == "n7" and is_a(call, "EnterEra"))
            await recover(clients, "n7")
            last = await insist(partial(clients.erase, doomed, "n7"))
            if comes_back:
                await outage.enter_async_context(Faults(clients).down(world.machines["n7"]))
            else:
                leave_for_good(clients, world.machines["n7"])
            assert not any(machine.era.number for machine in others)
            await asyncio.wait_for(recover(clients, "n6"), 30)
            assert await insist(partial(clients.follow, last))
            assert (await insist(partial(clients.follow, proved))).state == "complete"
        assert await insist(partial(clients.get_record, kept))

    run()


@pytest.mark.parametrize("gap_s", [0, 0.5, 7.5])
def test_two_at_once_make_one_history(gap_s):
    @scenario(**SHAPE)
    async def run(clients):
        world, (kept, _) = clients.world, await history(clients)
        for name in LOST:
            leave_for_good(clients, world.machines[name])
        world.spawn(attempt(begin(world, "n6")))
        await asyncio.sleep(gap_s)
        await asyncio.wait_for(recover(clients), 40)
        assert await insist(partial(clients.get_record, kept, "n6"))

    run()


def test_it_never_takes_the_bundle_back_from_a_restore():
    async def script(clients):
        world = clients.world
        for name in LOST:
            leave_for_good(clients, world.machines[name])
        await succession.claim(Bundle.of(world.config, world.stores[world.config.settings.bundle_path]))
        with pytest.raises(Unavailable, match="taken over"):
            await begin(world, "n7")

    outcome = simulate(0, script, Shape(**SHAPE))
    assert not outcome.failure, outcome.failure


@scenario(**SHAPE)
async def test_a_node_that_reads_past_the_recovery_of_a_lost_cluster_founds_nothing(clients):
    world, (kept, _) = clients.world, await history(clients)
    for name in LOST:
        leave_for_good(clients, world.machines[name])
    await recover(clients)
    for _ in range(8):  # pages of the log, between the recovery and the restore
        process, service = world.machines["n7"].services[0]
        await world.loop.start(process, insist(partial(service.follower.propose, c.Note(bytes(900_000), []))))
    snapshot = await take_snapshot(clients)
    destroy(world)
    world.etcds.clear()
    await restore_and_wait(clients, snapshot)

    swapped = world.machines["n14"]
    delay(clients, 0.3, lambda sender, to, call: sender.node == swapped.name != to.node and is_a(call, "Follow"))
    async with Faults(clients).down(swapped):
        swapped.swap_disk()
    await asyncio.sleep(20)
    assert not any(machine.era.number for machine in world.machines.values())
    assert await insist(partial(clients.get_record, kept, swapped.name))


@pytest.mark.parametrize("flipped_to", [b"q", b"3"])
def test_a_damaged_note_of_secession_stops_no_node_and_none_outlasts_the_recovery(flipped_to):
    scenario(**SHAPE)(partial(damage_the_note_of_secession, flipped_to))()


async def damage_the_note_of_secession(flipped_to, clients):
    world, (kept, _) = clients.world, await history(clients)
    for name in LOST:
        leave_for_good(clients, world.machines[name])
    await insist(partial(begin, world, "n7"))
    async with Faults(clients).down(world.machines["n6"]):
        disk = world.machines["n6"].disk
        disk.write_file(SECEDED, flipped_to + disk.read_file(SECEDED)[1:])
    await asyncio.sleep(2)
    assert "recover` again" in " ".join((await world.ask("cluster", node="n6")).problems)
    assert await insist(partial(clients.get_record, kept, "n6"))
    assert not any(world.machines[name].disk.read_file(SECEDED) for name in ("n6", "n7"))


@pytest.mark.parametrize("is_in_place", [True, False])
def test_no_recovery_makes_a_backup_look_like_the_original(is_in_place):
    @scenario(**SHAPE)
    async def run(clients):
        world, _ = clients.world, await history(clients)
        store, copy = bundle_store(world), await copy_of_bundle(world).require()
        for machine in world.machines.values():
            machine.kill(power=True)
        tail = store.objects[TAIL]
        with (
            patch.object(backups, "tail_if_copied", AsyncMock(return_value=copy)),
            patch.object(backups, "is_in_place", AsyncMock(return_value=is_in_place)),
        ):
            for name in world.machines.keys() - set(LOST):
                world.machines[name].start()
            await asyncio.sleep(10)
            with pytest.raises(Unavailable, match="trust-backup"):
                await begin(world, "n7")
            await asyncio.sleep(30)
            assert store.objects[TAIL] == tail
        for name in LOST:
            world.machines[name].start()

    run()


@scenario(**SHAPE, bundle_mirrors="/mirror")
async def test_a_recovery_needs_the_mirror_and_keeps_what_the_voters_acknowledged_there(clients):
    world, (kept, _) = clients.world, await history(clients)
    doomed = await write(clients, 0)
    await world.until(lambda: unsettled(world), 120)
    with without_bundle(world, OLD_SIDE), Faults(clients).cut(apart(OLD_SIDE)):
        await clients.erase(doomed, "n1")
        with place_away(world, "/mirror", "n7"), pytest.raises(Unavailable, match="mirror"):
            log = world.machines["n7"].ends[Address("n7", "log")]
            await world.loop.start(log.process, log.handlers[Recover](Recover()))
        await recover(clients)
        assert not await attempt(clients.erase(clients.history.word("u", TENANT), "n1"))
    await world.until(lambda: unwhole(world) or unsettled(world), 240)
    assert await clients.get_record(kept) and not await clients.get_record(doomed)
    assert any(
        isinstance(each, c.Erase) and each.digests == digest_of(world, doomed) for each in before_recovery(world)
    )


@scenario(**SHAPE, bundle_mirrors="/mirror")
async def test_a_recovery_takes_a_mirror_that_was_emptied_and_has_just_joined_again(clients):
    world, (kept, _) = clients.world, await history(clients)
    await world.until(lambda: unsettled(world), 120)
    with patch.object(Barrier, "is_passed", return_value=False):
        world.stores["/mirror"].objects.clear()
        await asyncio.sleep(15)
        assert len(world.etcd.state.bundle.mirrors.read) == 2
        with without_bundle(world, OLD_SIDE), Faults(clients).cut(apart(OLD_SIDE)):
            await recover(clients)
    await world.until(lambda: unwhole(world) or unsettled(world), 240)
    assert await clients.get_record(kept)


def digest_of(world, record):
    return world.digests.of(world.digests.tenant(TENANT), "record", record)


def before_recovery(world):
    commands = (each for raw in world.etcd.entries.raw for each in c.decode(raw).commands)
    return itertools.takewhile(lambda each: not isinstance(each, c.Recovered), commands)
