"""What a snapshot holds is whole and within reach of erasures, though the slices change, move and are lost."""

import asyncio
import contextlib
from unittest import mock

import pytest

from efface.api import schemas as s
from efface.base.tasks import insist
from efface.cluster.control import commands as c
from efface.erasure import driver
from efface.snapshots.erase import custody
from efface.snapshots.take import saving
from tests.simulation.archive import places_of, words_in_snapshots
from tests.simulation.archive_faults import flip
from tests.simulation.plain import Plain, record, summary
from tests.simulation.restores import test_lost_shards as lost
from tests.simulation.restoring import destroy, restore_and_wait, take_snapshot
from tests.simulation.scenarios import NEVER_S, TENANT, delay, is_a, scenario, summarise, write
from tests.simulation.schedule import simulate
from tests.simulation.scripted import simulated
from tests.simulation.snapshots.test_snapshots import outcome, take, watch
from tests.simulation.spreading import test_moves as moves
from tests.simulation.world import Shape

both_modes = pytest.mark.parametrize("encrypt", [True, False], ids=["encrypted", "plain"])


def run(script, **shape):
    result = simulate(0, script, Shape(**shape), tell=True)
    assert not result.failure, "\n".join(line[:200] for line in [*result.story[-60:], result.failure])


@both_modes
@pytest.mark.parametrize("shards", [1, 2])
def test_an_artifact_that_is_written_again_during_a_snapshot_comes_with_its_new_ancestors(shards, encrypt):
    def note(name, *parents):
        return s.Artifact(name, "note", list(parents), text=f"text of {name}")

    async def script(clients):
        world, plain = clients.world, Plain(clients)
        await clients.put_tenant(TENANT, shards)
        first, *_, last = world.etcd.state.tenants[world.digests.tenant(TENANT)].shards * 2
        await plain.store(record(old := plain.named_in(first, "old"), "text"))
        await plain.store(note("digest", s.Parent(record=old)))
        listings = []
        delay(clients, 3, lambda _, __, call: is_a(call, "Export") and call.shard == first and not listings.append(1))
        taking = world.spawn(take_snapshot(clients))
        await world.until(lambda: not listings, 30)
        await plain.store(record(new := plain.named_in(last, "new"), "text", who="ann"))
        [version] = await plain.store(note("part", s.Parent(record=new)))
        await plain.store(note("digest", s.Parent(record=old), s.Parent(artifact="part", version=version)))
        snapshot = await taking
        world.wires.taps.clear()
        destroy(world)
        await restore_and_wait(clients, snapshot)
        assert [await plain.text(name) for name in ("digest", "part")] == ["text of digest", "text of part"]
        assert [parent.artifact for parent in (await plain.ask("get_artifact", id="digest")).parents] == [None, "part"]
        await lost.outcomes(world, await lost.erase(world, TENANT, "ann"))
        assert not await plain.text("digest")
        assert not world.stores[places_of(world)[0]].holds("text of digest")

    run(script, shards=shards, encrypt=encrypt)


@both_modes
@pytest.mark.parametrize("is_reused", [True, False], ids=["as an earlier release saved it", "saved anew"])
def test_a_subject_added_after_a_move_reaches_rows_that_no_snapshot_shows(is_reused, encrypt):
    async def script(clients):
        world, names = clients.world, await moves.fill(clients, 120, shards=2)
        first, moved = await take(clients), await moves.spread(clients, names)
        with mock.patch("efface.snapshots.worker._LiveSlice.owns") if is_reused else contextlib.nullcontext():
            await take(clients)
        await clients.read("delete_snapshot", id=first)
        await asyncio.sleep(3)
        latecomer = clients.history.word("u", TENANT)
        await clients.write([clients.draft(name, [latecomer]) for name in moved])
        await clients.wait_complete(await clients.erase(latecomer))
        assert await words_in_snapshots(world, unshown=True) & names.keys() == names.keys() - moved

    run(script, shards=3, encrypt=encrypt)


def test_a_range_that_moves_during_the_archives_purge_leaves_no_row():
    async def script(clients):
        world, names = clients.world, await moves.fill(clients, shards=2)
        await take(clients)
        latecomer, calls = clients.history.word("u", TENANT), watch(clients, "ListErased")
        await clients.write([clients.draft(name, [latecomer]) for name in names])
        delay(clients, 7, lambda _, __, call: is_a(call, "ListErased"))
        erasure = await clients.erase(latecomer)
        await world.until(lambda: len(calls) < 2, 30)
        assert await moves.spread(clients, names)
        world.wires.taps.clear()
        await clients.wait_complete(erasure)
        assert not await words_in_snapshots(world, unshown=True) & names.keys()

    run(script, shards=3)


@lost.bare(shards=3, nodes=9)
async def test_a_lost_shard_holds_up_no_other_tenant_once_the_snapshots_are_newer_than_a_move_to_it(clients):
    world, names = clients.world, [f"r{number}" for number in range(40)]
    others = await lost.a_tenant_on_each_shard(world)
    for name in names:
        await lost.put(world, "t", name, f"{name}'s")
    earlier = await lost.snapshot(world)
    await world.ask("put_tenant", "t", s.TenantSettings(2))
    await world.until(lambda: world.etcd.state.spreading, 60)
    await lost.snapshot(world)
    await world.ask("delete_snapshot", id=earlier)
    first, second = world.etcd.state.tenants[world.digests.tenant("t")].shards
    lost.switch_off(world, world.etcd.state.shards[second].holders)
    await lost.erase(world, "t", "r0's")
    assert (await lost.outcomes(world, await lost.erase(world, others[first], "ann")))["snapshots"] == "verified"


@pytest.mark.parametrize(("nodes", "links"), [(5, [("n1", "n4")]), (6, [("n1", "n4"), ("n4", "n1")])])
def test_an_erasure_after_a_spread_completes_though_the_leader_cannot_call_one_node(nodes, links):
    async def script(clients):
        world, names = clients.world, await moves.fill(clients)
        await take(clients)
        await moves.spread(clients, names, 8)
        delay(clients, NEVER_S, lambda sender, to, _: (sender.node, to.node) in links)
        await asyncio.sleep(8)
        request = s.Erase([s.Target(subject=next(iter(names.values())))])
        [erasure] = (await insist(lambda: world.ask("erase", TENANT, request, node="n3"))).erasures
        await asyncio.sleep(90)
        assert (await insist(lambda: world.ask("get_erasure", id=erasure.id, node="n3"))).state == "complete"

    run(script, nodes=nodes, shards=8, evict_after_s=12.0)


@pytest.mark.parametrize("way", ["rebuild", "restore"])
def test_the_remote_records_that_a_reload_leaves_do_not_become_records_again(way):
    async def script(clients):
        world, names = clients.world, [f"r{number}" for number in range(20)]
        for name in names:
            await lost.put(world, "t", name, f"{name}'s")
        earlier = await lost.snapshot(world)
        await world.ask("put_tenant", "t", s.TenantSettings(2))
        await world.until(lambda: world.etcd.state.spreading, 60)
        first = world.etcd.state.tenants[world.digests.tenant("t")].shards[0]
        lost.switch_off(world, world.etcd.state.shards[first].holders)
        await asyncio.sleep(10.0)
        await world.ask("give_up_shard", id=str(first))
        assert await lost.found(world, "t") == sorted(names)
        if way == "rebuild":
            operation = (await insist(lambda: world.ask("rebuild", id=earlier))).operation
            assert (await outcome(clients, operation, 120)).state == "done"
        else:
            snapshot = await take_snapshot(clients)
            destroy(world)
            await restore_and_wait(clients, snapshot)
        for name in names:
            await lost.put(world, "t", name, f"{name}'s", "lin")
        await lost.outcomes(world, await lost.erase(world, "t", "lin"))
        assert await lost.found(world, "t") == []

    run(script, shards=3, nodes=9, evict_after_s=5.0)


@scenario(encrypt=False, builtin_workers=False)
async def test_an_erasure_reaches_an_artifact_whose_source_was_damaged(clients):
    world, plain = clients.world, Plain(clients)
    await plain.store(record("a", "text"), record("l", "damaged text", who="lin"))
    await plain.store(summary("digest", ["a", "l"], "about lin"))
    damaged, content = await take_snapshot(clients), world.stores[places_of(world)[0]]
    [name] = [name for name, data in content.objects.items() if b"damaged text" in data]
    flip(content, name, content.objects[name].index(b"damaged text"))
    destroy(world)
    await restore_and_wait(clients, damaged)
    await take(clients)
    await clients.read("delete_snapshot", id=damaged[0])
    await asyncio.sleep(3)
    await lost.outcomes(world, await lost.erase(world, TENANT, "lin"))
    assert not content.holds("about lin")


@scenario(encrypt=False)
async def test_a_restore_from_an_old_copy_of_plain_files_zeroes_what_has_been_erased_since(clients):
    world, (erased, kept) = clients.world, [await write(clients) for _ in range(2)]
    snapshot, content = await take_snapshot(clients), world.stores[places_of(world)[0]]
    copy = {name: data for name, data in content.objects.items() if name.startswith("content-")}
    await clients.wait_complete(await clients.erase(erased))
    destroy(world)
    content.objects |= copy
    await restore_and_wait(clients, snapshot)
    assert content.holds(kept) and not content.holds(erased)


# Sizes


@scenario(shrunk=("SEQNOS_A_PAGE",))
async def test_the_records_that_erasures_reach_are_listed_in_pages(clients):
    world, [late, other] = clients.world, [clients.history.word("u", TENANT) for _ in range(2)]
    records = [await write(clients) for _ in range(41)]
    await take(clients)
    await clients.write([clients.draft(name, [late if at else other]) for at, name in enumerate(records[1:])])
    pages = watch(clients, "ListErased")
    for erasure in [await clients.erase(late), await clients.erase(other)]:
        await clients.wait_complete(erasure)
    assert len(pages) > 8
    assert (await words_in_snapshots(world)).intersection(records) == {records[0]}


@scenario()
async def test_dead_artifacts_are_sent_to_the_workers_in_parts(clients):
    record, sizes = await write(clients), []
    for _ in range(12):
        await summarise(clients, [record])
    await take(clients)

    def note(_, __, call):
        if is_a(call, "PurgeSlices") or is_a(call, "VerifySlices"):
            sizes.append(sum(len(targets.gone_artifacts) for targets in call.targets.values()))

    clients.world.wires.taps.append(note)
    with mock.patch.object(custody, "PART_BYTES", 64):
        await clients.wait_complete(await clients.erase(record))
    assert sizes == [64] * 6


@scenario()
async def test_the_counts_of_the_archives_receipt_go_in_parts(clients):
    plain, world, people = Plain(clients), clients.world, [f"p{number}" for number in range(30)]
    await plain.store(*(s.Record(f"of {name}", [name]) for name in people))
    await take(clients)
    with mock.patch.object(driver, "COUNTS_BYTES", 200):
        for erasure in (await plain.ask("erase", s.Erase([s.Target(name) for name in people]))).erasures:
            await lost.outcomes(world, erasure.id)
            assert (await plain.ask("certificate", id=erasure.id))["removed"]["snapshot_items"] == 1
    commands = [each for raw in world.etcd.entries.raw for each in c.decode(raw).commands]
    assert max(len(each.counts) for each in commands if isinstance(each, c.Counted)) < 10


@scenario(nodes=1)
async def test_a_slice_may_take_over_an_hour_to_be_saved(clients):
    async def slowly(*given, save=saving.save):
        await asyncio.sleep(3700)
        return await save(*given)

    await write(clients)
    with mock.patch.object(saving, "save", slowly):
        snapshot = await clients.read("create_snapshot")
        await clients.world.until(lambda: not clients.world.etcd.state.snapshots.is_ready(snapshot.id), 3800)


@simulated(purge_interval_s=60.0)
async def test_a_replica_is_asked_once_for_all_the_tenants_of_a_burst(shop):
    tenants = [shop.other(f"t{number}") for number in range(12)]
    for one in tenants:
        await one.store(record("a", f"secret of {one.name}", who="ada"), record("b", "kept"))
    await shop.snapshot()
    asks = watch(shop.clients, "ListErased", "ListGoneArtifacts")
    for erasure in await asyncio.gather(*(one.erase("ada") for one in tenants)):
        assert (await shop.certificate(erasure))["removed"]["snapshot_items"] == 1
    assert len(asks) == 4  # each by the purge, and again by its verifier
