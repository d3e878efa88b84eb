"""At every instant of a move or a restore, each bundle that a restore would take has all that was acknowledged."""

import asyncio
import contextlib
import itertools
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from efface.api import schemas as s
from efface.base.config.settings import ConfigError
from efface.base.errors import Refused
from efface.base.tasks import attempt, insist
from efface.bundle import succession
from efface.bundle.stores.objects import ArchiveError
from efface.bundle.tail import PARTS, TAIL
from efface.cluster.control import commands as c
from efface.cluster.control.local_log import DATABASE, LocalLog
from efface.snapshots.bundle import HEAD
from tests.simulation.archive import SlowStore, places_of, words_in_snapshots
from tests.simulation.archive_faults import adopt_places, away_while_checked, move, unmounted
from tests.simulation.bundling import bundle_store, bundled
from tests.simulation.instants import Instants
from tests.simulation.restores.test_restores import people
from tests.simulation.restoring import destroy, restore, restore_and_wait, run_command, take_snapshot
from tests.simulation.scenarios import TENANT, scenario, write
from tests.simulation.schedule import simulate
from tests.simulation.snapshots.test_backups import known, moved, outcomes, stores_of
from tests.simulation.world import Shape


def until_lost(**shape):
    """As `scenario`, for a script that leaves no cluster to settle."""

    def make_test(script):
        async def begin(clients):
            await clients.put_tenant(TENANT, 1)
            await write(clients)
            await script(clients, await take_snapshot(clients))

        def test():
            chosen = Shape(shards=1, builtin_workers=False, shrunk=("TAIL_BYTES", "PART_BYTES"), **shape)
            outcome = simulate(0, begin, chosen, tell=True)
            assert not outcome.failure, "\n".join([*(line[:200] for line in outcome.story[-40:]), outcome.failure])

        return test

    return make_test


class SlowLog(SlowStore):
    """Much is acknowledged during each write of its tail."""

    async def replace(self, name, data, tag):
        await asyncio.sleep(0.3 * (name == TAIL))
        return await super().replace(name, data, tag)


@contextlib.contextmanager
def erasing(clients, instants, pause_s=0.15):
    async def go_on():
        while True:
            await attempt(clients.erase(*people(clients, 1)))
            with contextlib.suppress(Refused):  # a restore replaces the admin
                if token := await attempt(clients.world.ask("create_token", request=s.NewToken("read"))):
                    instants.tokens.add(token.id)
            await asyncio.sleep(pause_s)

    task = clients.world.spawn(go_on())
    yield
    task.cancel()


def add_places(world, *stores):
    world.stores |= {store.place: store for store in stores}
    return stores


async def move_to(clients, snapshots=None, bundle=None, abandon=False):
    started = await insist(lambda: clients.read("move_snapshots", request=s.Places(snapshots, bundle, abandon)))
    return await moved(clients, started.operation)


async def soon(holds):
    async with asyncio.timeout(60):
        while not holds():
            await asyncio.sleep(0.0005)


@until_lost(purge_interval_s=60.0)
async def test_one_bundle_is_whole_at_every_instant_of_a_move_and_of_the_move_back(clients, _):
    world, instants, (content, bundle) = clients.world, Instants(clients), places_of(clients.world)
    add_places(world, SlowStore("/content", world.random), SlowLog("/second", world.random))
    add_places(world, SlowStore("/third", world.random))
    instants.watch(*world.stores.values())
    with erasing(clients, instants):
        assert (await move_to(clients, "/content", "/second")).state == "done"
        assert (await move_to(clients, bundle="/third")).state == "done"
        assert (await move_to(clients, bundle="/second")).state == "done"
    taken = await instants.restore_each([content, "/content"], [bundle, "/second", "/third"])
    assert set(map(len, taken)) == {1} and len(instants.all[-1].acknowledged) > 20


@until_lost(purge_interval_s=60.0)
async def test_a_bundle_that_is_abandoned_while_it_is_away_is_refused_once_it_lacks_anything(clients, _):
    world, instants, (content, bundle) = clients.world, Instants(clients), places_of(clients.world)
    add_places(world, SlowStore("/second", world.random))
    await asyncio.sleep(5)
    instants.watch(*world.stores.values())
    with erasing(clients, instants), unmounted(world, bundle):
        assert (await move_to(clients, bundle="/second", abandon=True)).state == "done"
        await clients.erase(*people(clients, 1))
        await take_snapshot(clients)
    taken = await instants.restore_each([content], [bundle, "/second"])
    assert (taken[0], taken[-1]) == ({bundle}, {"/second"})


@until_lost(purge_interval_s=60.0)
async def test_a_restore_can_be_repeated_at_every_instant_of_a_take_over(clients, snapshot):
    instants, (content, bundle) = Instants(clients), places_of(clients.world)
    instants.watch(*clients.world.stores.values())

    async def erase_until_shut_out():
        with erasing(clients, instants, 1.0):
            await asyncio.sleep(15)

    old = await restore(clients, snapshot, meanwhile=clients.world.spawn(erase_until_shut_out()))
    with erasing(clients, instants, 1.0):
        await asyncio.sleep(5)
    destroy(old.world)
    assert all(await instants.restore_each([content], [bundle]))


@until_lost()
async def test_no_subject_that_a_record_has_gained_is_lost_at_any_instant_of_a_move_or_a_take_over(clients, _):
    world, instants, (content, bundle) = clients.world, Instants(clients), places_of(clients.world)
    tenant, names = world.digests.tenant(TENANT), map("p{}".format, itertools.count())
    await world.ask("write_records", TENANT, s.WriteRecords([s.Record("r", ["ada"])]))
    snapshot = await take_snapshot(clients)
    add_places(world, SlowLog("/second", world.random))
    instants.watch(*world.stores.values())

    async def add_subjects(duration_s):
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(duration_s):
                for name in names:
                    reply = await attempt(world.ask("write_records", TENANT, s.WriteRecords([s.Record("r", [name])])))
                    if reply and reply.results[0].status == "stored":
                        instants.subjects.add(world.digests.of(tenant, "subject", name).hex())
                    await asyncio.sleep(0.3)

    adding = world.spawn(add_subjects(8))
    assert (await move_to(clients, bundle="/second")).state == "done"
    await adding
    adopt_places(world)
    old = await restore(clients, snapshot, meanwhile=world.spawn(add_subjects(15)))
    before = len(instants.subjects)
    await add_subjects(5)
    destroy(old.world)
    assert 5 < before < len(instants.subjects)
    assert all(await instants.restore_each([content], [bundle, "/second"]))


@scenario()
async def test_the_nodes_finish_a_move_whose_leader_stops_just_after_the_mark(clients):
    world, record = clients.world, await write(clients)
    await take_snapshot(clients)
    [new] = add_places(world, SlowStore("/second", world.random))
    prepare = succession.prepare_move

    async def mark_and_hang(bundle, target, _):
        await prepare(bundle, target)
        await clients.erase(record)
        await succession._change(bundle, lambda tail: replace(tail, moved_to=target.place))
        marked.set()
        await asyncio.sleep(20)
        raise ArchiveError("it does not answer")

    marked = asyncio.Event()
    with patch.object(succession, "move", mark_and_hang):
        started = await clients.read("move_snapshots", request=s.Places(None, new.place))
        await marked.wait()
    await clients.erase(*people(clients, 1))
    assert known(world).moving
    assert (await moved(clients, started.operation)).state == "done"


@scenario()
async def test_a_move_to_a_place_with_no_room_for_the_log_fails_and_holds_up_no_erasure(clients):
    class Small(SlowStore):
        async def replace(self, name, data, tag):
            if name.startswith((TAIL, PARTS)):
                raise ArchiveError(f"cannot use {self.place}: No space left on device")
            return await super().replace(name, data, tag)

    record = await write(clients)
    await take_snapshot(clients)
    add_places(clients.world, Small("/small", clients.world.random))
    assert "No space left" in (await move_to(clients, bundle="/small")).detail
    assert await outcomes(clients, record) == ["verified"]


@scenario()
async def test_a_move_that_abandons_cannot_be_cancelled_once_it_has_touched_the_old_bundle(clients):
    with away_while_checked(clients.world):
        world, old = clients.world, bundle_store(clients.world)
        await write(clients)
        await take_snapshot(clients)
        add_places(world, SlowLog("/second", world.random))
        started = await clients.read("move_snapshots", request=s.Places(None, "/second", True))
        await soon(lambda: any(name.startswith("abandoned/") for name in old.objects))
        await asyncio.sleep(0.1)
        assert await clients.read("move_snapshots", request=s.Places(None, "/second", True)) == started
        with pytest.raises(Refused, match="too far"):
            await world.ask("cancel_operation", id=started.operation)
        assert (await moved(clients, started.operation)).state == "done"


@until_lost()
async def test_a_restore_that_another_has_overtaken_is_refused(clients, snapshot):
    claim = succession.claim

    async def claim_and_stall(bundle, **options):
        own = await claim(bundle, **options)
        await claim(bundle)
        return own

    destroy(clients.world)
    with patch.object(succession, "claim", claim_and_stall), pytest.raises(ConfigError, match="another restore"):
        await restore(clients, snapshot)


@until_lost()
async def test_an_old_bundle_stays_refused_after_a_restore_with_a_surviving_log_has_claimed_it(clients, _):
    world, store = clients.world, bundle_store(clients.world)
    older = {name: data for name, data in store.objects.items() if name.startswith((TAIL, PARTS))}
    await clients.erase(*people(clients, 1))
    await asyncio.sleep(6)
    surviving = LocalLog(world.machines["n2"].databases.after_kill().open(DATABASE))
    destroy(world)
    store.objects |= older
    await run_command(world, world.config, None, [surviving])
    with pytest.raises(ConfigError, match="old copy"):
        await run_command(world, world.config, None)


@until_lost()
async def test_a_surviving_log_takes_a_copy_from_before_a_restore_past_that_restore_s_generation(clients, snapshot):
    world, store = clients.world, bundle_store(clients.world)
    older = dict(store.objects)
    destroy(world)
    await restore_and_wait(clients, snapshot)
    erasure = await clients.erase(*people(clients, 1))
    await asyncio.sleep(12)
    surviving = LocalLog(world.machines["n4"].databases.after_kill().open(DATABASE))
    destroy(world)
    store.objects = older
    await restore_and_wait(clients, snapshot, [surviving])
    assert world.etcd.state.bundle.generation == 2
    await insist(lambda: clients.wait_complete(erasure))


@scenario()
async def test_settings_tenants_and_audit_lines_are_in_the_bundle_when_they_are_acknowledged(clients):
    world = clients.world
    calls = {
        "put_settings": ({"request": {"snapshot_keep": 30}}, c.ChangeSettings),
        "put_tenant": ({"tenant": "new", "request": s.TenantSettings()}, c.PutTenant),
        "create_snapshot": ({}, c.TakeSnapshot),
    }
    for name, (fields, kind) in calls.items():
        before = len(await bundled(world, kind))
        await world.ask(name, **fields)
        assert len(await bundled(world, kind)) == before + 1


@until_lost(encrypt=False)
async def test_the_copy_of_a_move_that_was_lost_is_listed(clients, snapshot):
    world, store = clients.world, bundle_store(clients.world)
    await asyncio.sleep(3)
    before = store.objects[TAIL]
    await soon(lambda: store.objects[TAIL] != before)  # the next write is two seconds away
    world.spawn(move(world))
    await soon(lambda: HEAD in (new := list(world.stores.values())[-1]).objects and new is not store)
    destroy(world)
    await restore(clients, snapshot)
    assert known(world).abandoned


@until_lost(encrypt=False)
async def test_a_failed_move_leaves_none_of_the_plain_files_that_an_encrypting_cluster_has_inherited(clients, snapshot):
    world, (content, _) = clients.world, stores_of(clients.world)
    destroy(world)
    world.config = replace(world.config, settings=replace(world.config.settings, encrypt=True))
    await restore_and_wait(clients, snapshot)
    [plain] = [name for name in content.objects if name.startswith("content-")]

    class Filling(SlowStore):
        async def replace(self, name, data, tag):
            tag = await super().replace(name, data, tag)
            if name == plain:
                raise ArchiveError(f"cannot use {self.place}: No space left on device")
            return tag

    [small] = add_places(world, Filling("/small", world.random))
    assert "No space left" in (await move_to(clients, small.place)).detail
    assert plain not in small.objects


@scenario()
async def test_erasures_complete_after_the_bundle_goes_back_to_before_a_restore(clients):
    world, records = clients.world, [await write(clients) for _ in range(3)]
    snapshot, store = await take_snapshot(clients), bundle_store(clients.world)
    older = dict(store.objects)
    destroy(world)
    await restore_and_wait(clients, snapshot)
    await outcomes(clients, records[0])
    store.objects = older
    await world.until(lambda: known(world).by_id[snapshot[0]].state != "failed", 60)
    assert "verified" in await outcomes(clients, records[1])
    assert (await words_in_snapshots(world)).intersection(records) == {records[2]}


@scenario()
async def test_a_bundle_is_moved_out_of_a_bucket_that_keeps_versions_which_is_then_listed(clients):
    async def keeps_versions(_):
        raise ArchiveError("the bucket keeps versions")

    world, record = clients.world, await write(clients)
    snapshot, _ = await take_snapshot(clients)
    bundle_store(world).require_no_history = keeps_versions
    erasure = await clients.erase(record)
    await asyncio.sleep(15)
    add_places(world, SlowStore("/second", world.random))
    await clients.read("move_snapshots", request=s.Places(None, "/second"))
    await world.until(lambda: "--abandon" not in known(world).trouble, 60)
    assert (await clients.follow(erasure)).state != "complete"
    await move_to(clients, bundle="/second", abandon=True)
    assert sorted(await outcomes(clients, record)) == ["abandoned", "verified"]
    assert known(world).is_ready(snapshot)


@scenario()
async def test_the_snapshots_move_back_to_a_place_that_was_left_when_there_were_none(clients):
    world = clients.world
    add_places(world, SlowStore("/first", world.random), SlowStore("/second", world.random))
    assert (await move_to(clients, "/first")).state == "done"
    await clients.read("delete_snapshot", id=(await take_snapshot(clients))[0])
    await world.until(lambda: known(world).marker, 60)
    for place in "/second", "/first":
        assert (await move_to(clients, place)).state == "done"
