"""A person whose last record went with another erasure is not reported as unknown, and nothing says whose that was."""

import asyncio

import msgspec
import pytest

from efface.api import schemas as s
from efface.cluster.control.model import owner_of
from efface.cluster.etcd.calls import Standing
from efface.cluster.keys import keeper
from efface.erasure import reached
from efface.shard.calls import LogReached, TakeRecords
from efface.snapshots.format import content
from tests.set_up import need
from tests.simulation.bundling import Backup
from tests.simulation.earlier import without_recovery_records
from tests.simulation.erasure.test_forgetting import named
from tests.simulation.erasure.test_large_erasures import NAMES, held, under_way
from tests.simulation.folders import restore_folders
from tests.simulation.proof.test_counts import no_purge, told
from tests.simulation.replication.test_old_storage import start_bare
from tests.simulation.restores.test_after_give_ups import lose_and_give_up
from tests.simulation.scripted import Tenant, reach, simulated, within

__all__ = ["held", "under_way"]  # fixtures

UNKNOWN, NOTHING = (None, 0, True), (False, 0, False)


async def restart(shop):
    for machine in shop.world.machines.values():
        machine.kill(power=True)
        machine.start()
    await shop.settle()


async def spread(shop):
    await shop.spread(2)


async def restore(shop):
    await shop.restore(await shop.snapshot())
    await shop.settle()


@pytest.mark.parametrize("between", [None, restart, spread, restore])
@pytest.mark.parametrize("first", [{"subject": "ada"}, {"record": "shared"}], ids=["a person's", "a record's"])
@simulated(shards=2)
async def test_a_person_whose_record_went_with_another_is_not_reported_as_unknown(shop, first, between):
    await shop.store(s.Record("shared", ["ada", "ben"]))
    await shop.certificate(await shop.erase(**first))
    if between:
        await between(shop)
    ben, typo = (await shop.ask("erase", s.Erase([s.Target("ben"), s.Target("bne")]))).erasures
    assert (ben.found, typo.found) == (None, None)
    assert [await told(shop, ben.id), await told(shop, typo.id)] == [UNKNOWN, UNKNOWN]
    assert (await shop.ask("preview", s.Preview([s.Target("ben")]))).results[0].found is None
    assert (await shop.ask("erase", s.Erase([s.Target("ben")]))).erasures[0].found is None


async def answers(shop, **target):
    """What the reply and the status say."""
    [reply] = (await shop.ask("erase", s.Erase([s.Target(**target)]))).erasures
    return reply.found, await told(shop, reply.id)


@pytest.mark.parametrize("between", [None, restart, spread])
@simulated(shards=2)
async def test_a_typing_error_is_reported_while_no_erasure_has_taken_a_shared_record(shop, between):
    await shop.store(s.Record("own", ["ada"]), s.Record("shared", ["ben", "cy"]))
    await shop.certificate(await shop.erase("ada"))
    if between:
        await between(shop)
    assert await answers(shop, subject="bne") == (False, NOTHING)


@simulated()
async def test_a_shared_record_casts_doubt_only_on_later_erasures_of_people(shop):
    await shop.store(s.Record("shared", ["ada", "ben", "cy"]), s.Record("other", ["cy"]))
    with no_purge():
        before = await shop.erase("bne")
        await shop.erase("ada")
    assert await told(shop, before) == NOTHING
    assert await answers(shop, record="shraed") == (False, NOTHING)
    assert await answers(shop, subject="cy") == (True, (True, 1, False))
    assert named(shop, "shared") == {b""}


@simulated()
async def test_an_erasure_that_no_witness_has_vouched_for_casts_doubt(shop):
    await shop.store(s.Record("own", ["ada"]))
    with no_purge():
        erasure = await shop.erase("ada")
        [early] = (await shop.ask("erase", s.Erase([s.Target("bne")]))).erasures
        await restart(shop)
    await shop.certificate(erasure)
    assert (early.found, await answers(shop, subject="ben")) == (None, (None, UNKNOWN))


@simulated()
async def test_a_person_is_not_reported_as_unknown_by_a_replica_that_caught_up_with_a_stub(shop):
    await shop.store(s.Record("other", ["cy"]))
    first, second, _ = shop.shards[0].members
    with no_purge():
        shop.world.machines[first].kill(power=True)
        await shop.through(second).store(s.Record("shared", ["ada", "ben"]))
        erasure = await shop.through(second).erase("ada")
        shop.world.machines[first].start()
        await shop.settle()
        await restart(shop)
    await shop.certificate(erasure)
    assert await answers(shop, subject="ben") == (None, UNKNOWN)


async def take_the_record_of_ben_and_cy(shop):
    await shop.store(s.Record("shared", ["ada", "ben", "cy"]), *(s.Record(f"r{at}", ["dee"]) for at in range(8)))
    await shop.certificate(await shop.erase("ada"))


@pytest.mark.parametrize("loss", ["give-up", "restore"])
@simulated(nodes=7, evict_after_s=10.0)
async def test_the_doubt_outlives_a_loss(shop, loss):
    await take_the_record_of_ben_and_cy(shop)
    snapshot = await shop.snapshot()
    await shop.certificate(await shop.erase("ben"))
    if loss == "give-up":
        await lose_and_give_up(shop)
    else:
        await shop.restore(snapshot)
        await shop.settle()
    assert await told(shop, await shop.erase("cy")) == UNKNOWN


@simulated()
async def test_neither_a_snapshot_nor_the_log_names_the_other_people(shop, monkeypatch):
    pack, saved = content.pack, []
    monkeypatch.setattr(content, "pack", lambda name, items, plain: saved.extend(items) or pack(name, items, plain))
    await take_the_record_of_ben_and_cy(shop)
    await shop.snapshot()
    ben = shop.world.digests.of(shop.world.digests.tenant(shop.name), "subject", "ben")
    assert saved and ben not in msgspec.msgpack.encode(saved)
    assert not any(ben in raw for raw in shop.world.etcd.entries.raw)


async def erase_ada_during_another_purge(shop, then):
    """That purge meets her record before the primary has looked at it. Once it is gone, something happens."""
    await shop.store(s.Record("first", ["cy"]), s.Record("shared", ["ada", "ben"]))
    listing, calls = reached._reached, []

    async def hold_all_but_the_first(*arguments):
        calls.append(arguments)
        if len(calls) == 1:
            await shop.erase("ada")
        else:
            await asyncio.sleep(8)
        return await listing(*arguments)

    reached._reached = hold_all_but_the_first
    try:
        await shop.erase("cy")
        await reach("the record to be purged", lambda: is_purged(shop), 0.1)
        await then(shop)
        await shop.certificate(await shop.erase("ada"))
    finally:
        reached._reached = listing


@pytest.mark.parametrize(
    "then", [Tenant.settle, lambda shop: shop.fail_over(0), restart], ids=["nothing", "a failover", "a crash of all"]
)
@simulated()
async def test_a_person_is_not_called_unknown_though_the_purge_of_an_earlier_erasure_takes_the_record(shop, then):
    await erase_ada_during_another_purge(shop, then)
    assert await told(shop, await shop.erase("ben")) == UNKNOWN


@simulated(purge_interval_s=120.0)
async def test_a_person_is_not_called_unknown_though_all_replicas_crash_after_a_sweep_has_taken_the_record(shop):
    await shop.store(s.Record("shared", ["ada", "ben"]))
    with no_purge():
        await shop.erase("ada")
        need(await within(200, lambda: is_purged(shop)), "a sweep")
        await restart(shop)
    await shop.certificate(await shop.erase("ada"))
    assert await told(shop, await shop.erase("ben")) == UNKNOWN


@simulated(shards=3)
async def test_a_person_is_not_called_unknown_though_the_record_is_erased_as_it_moves(shop):
    people = [f"with {at}" for at in range(24)]
    await shop.store(*(s.Record(name, ["ada", name]) for name in people))
    copies = []

    def hold_copies(_, __, call):
        return copies.append(call) or 3.0 if isinstance(call, TakeRecords) and call.items else None

    await shop.spread(2)
    shop.world.wires.taps.append(hold_copies)
    with no_purge():
        await shop.ask("put_tenant", s.TenantSettings(3))
        await reach("a copy from the second shard", lambda: any(call.move.source for call in copies), 0.01)
        erasure = await shop.erase("ada")
        await reach("the spread to end", lambda: not shop.world.etcd.state.spreading)
        await restart(shop)
    await shop.certificate(erasure)
    assert {await told(shop, await shop.erase(name)) for name in people} == {UNKNOWN}


@simulated(purge_interval_s=120.0)
async def test_a_person_is_not_called_unknown_though_all_replicas_crash_after_a_sweep_that_reached_no_primary(shop):
    def cut(_, __, call):
        return 1e6 if isinstance(call, LogReached) else None

    await shop.store(s.Record("shared", ["ada", "ben"]))
    with no_purge():
        shop.world.wires.taps.append(cut)
        erasure = await shop.erase("ada")
        need(await within(300, lambda: is_purged(shop)), "a sweep")
        await restart(shop)
        shop.world.wires.taps.remove(cut)
    await shop.certificate(erasure)
    assert await told(shop, await shop.erase("ben")) == UNKNOWN


@simulated(nodes=1)
async def test_nobody_is_called_unknown_though_all_replicas_crash_after_a_call_has_made_a_stub(shop, held, under_way):
    await shop.store(*(s.Record(name, ["ann", f"with {name}"], [s.Chunk("canary")]) for name in NAMES))
    jobs = await shop.lease("embed", lease_s=600)
    with no_purge():
        erasure = await shop.erase("ann")
        await asyncio.sleep(0.1)
        await shop.complete(*jobs)
        held.clear()
        await restart(shop)
    await shop.certificate(erasure)
    assert {await told(shop, await shop.erase(f"with {name}")) for name in NAMES} == {UNKNOWN}


@simulated()
async def test_a_bystander_is_not_reported_as_unknown_if_the_tenant_is_erased_next(shop):
    await take_the_record_of_ben_and_cy(shop)
    with no_purge():
        erasures = await shop.erase("ben"), await shop.erase("dee"), await shop.erase(everything=True)
    assert [await told(shop, erasure) for erasure in erasures[:2]] == [UNKNOWN, (True, 8, False)]


def trust_old_folders(shop, backup):
    """As an earlier release left them before the upgrade: trusted, with the bundle's log and their keys dealt again."""
    dealings = shop.world.etcd.state.dealings
    lost = {owner_of(node.secret) for name, node in shop.world.etcd.state.nodes.items() if name not in backup.images}
    kept = {share.hex() for name, one in dealings.items() if owner_of(name) not in lost for share in one.share_hashes}
    for name, machine in shop.world.machines.items():
        machine.kill()
        disk = backup.images[name][0] if name in backup.images else machine.new_drive()
        for path in (f"{keeper.FOLDER}/{share}" for share in machine.disk.listdir(keeper.FOLDER) if share in kept):
            disk.write_file(path, machine.disk.read_file(path))
        machine.disk = disk
        machine.standing = Standing(was_trusted=True)
    for machine in shop.world.machines.values():
        machine.start()


@pytest.mark.parametrize("tenant", ["tenant", "young"])
@simulated()
async def test_a_record_that_old_folders_lack_is_counted_from_the_bundle(shop, tenant):
    await shop.store(s.Record("early", ["ada"]))
    backup, its = Backup(shop.world), shop.other(tenant)
    await its.store(s.Record("late", ["ben"]))
    await restore_folders(shop, backup)
    assert await told(its, await its.erase("ben")) == (True, 1, False)


@without_recovery_records
@simulated()
async def test_a_person_whose_record_old_folders_lack_is_not_reported_as_unknown(shop):
    await shop.store(s.Record("early", ["ada"]))
    backup = Backup(shop.world)
    await shop.store(s.Record("late", ["ben"]))
    await restore_folders(shop, backup)
    assert await told(shop, await shop.erase("ben")) == UNKNOWN


@without_recovery_records
@simulated()
async def test_a_person_whose_tenant_old_folders_lack_is_not_reported_as_unknown(shop):
    await shop.store(s.Record("early", ["ada"]))
    backup, young = Backup(shop.world), shop.other("young")
    await young.store(s.Record("late", ["ben"]))
    await restore_folders(shop, backup)
    await young.store(s.Record("later", ["cy"]))
    assert await told(young, await young.erase("ben")) == UNKNOWN


@without_recovery_records
@simulated()
async def test_old_folders_that_an_interrupted_start_trusted_report_nobody_as_unknown(shop):
    await shop.store(s.Record("early", ["ada"]))
    backup = Backup(shop.world)
    await shop.store(s.Record("late", ["ben"]))
    trust_old_folders(shop, backup)
    await shop.store(s.Record("later", ["cy"]))  # so that the replicas count exactly
    assert await told(shop, await shop.erase("ben")) == UNKNOWN


@pytest.mark.parametrize("returns", [True, False])
@simulated(evict_after_s=30.0)
async def test_after_a_bare_start_nobody_is_reported_as_unknown_if_the_third_disk_is_never_merged(shop, returns):
    await shop.store(s.Record("early", ["ada"]))
    (away := shop.world.machines["n3"]).kill(power=True)
    await start_bare(shop.clients, None)
    await shop.through("n1").store(s.Record("later", ["ada"]))  # so that the replicas count exactly
    erasure = await shop.through("n1").erase("ben")
    if returns:
        away.start()
    assert await told(shop.through("n1"), erasure) == (NOTHING if returns else UNKNOWN)


def is_purged(shop):
    ben = shop.world.digests.of(shop.world.digests.tenant(shop.name), "subject", "ben")
    return not any(ben in subjects for subjects in named(shop, "shared"))


@simulated()
async def test_a_person_is_not_called_unknown_after_a_restore_from_before_the_other_erasure(shop):
    await shop.store(s.Record("shared", ["ada", "ben"]))
    snapshot = await shop.snapshot()
    await shop.certificate(await shop.erase("ada"))
    await shop.restore(snapshot)
    await shop.settle()
    await shop.certificate(erasure := await shop.erase("ben"))
    assert (await shop.ask("get_erasure", id=erasure)).found is not False
