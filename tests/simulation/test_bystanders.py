"""A person whose last record went with another erasure is not reported as unknown, and nothing says whose that was."""

import asyncio

import msgspec
import pytest

from efface.api import schemas as s
from efface.base.digests import unpack
from efface.cluster.control import commands as c
from efface.cluster.etcd.calls import Standing
from efface.engine import bystanders
from efface.erasure import reached
from efface.shard.calls import TakeRecords
from efface.snapshots.format import content
from tests.set_up import need
from tests.simulation import inspection
from tests.simulation.bundling import Backup, running_on
from tests.simulation.scripted import Tenant, reach, simulated, within
from tests.simulation.test_after_give_ups import lose_and_give_up
from tests.simulation.test_counts import no_purge, told
from tests.simulation.test_forgetting import named
from tests.simulation.test_old_storage import start_bare

UNKNOWN, NOTHING = (None, 0, True), (False, 0, False)


def listed(shop):
    """On the disks of the first shard's replicas, which must agree."""
    world, tenant = shop.world, shop.world.digests.tenant(shop.name)
    items = (
        inspection.items_on(world.machines[node], 0, tenant).get(bystanders.KEY) for node in shop.shards[0].members
    )
    [packed] = {item.body.detail if item else b"" for item in items}
    return set(unpack(packed))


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
    assert ben.found is not False and typo.found is not True
    assert [await told(shop, ben.id), await told(shop, typo.id)] == [
        UNKNOWN,
        UNKNOWN if between is restore else NOTHING,  # a restore may have lost anybody's record
    ]
    assert (await shop.ask("erase", s.Erase([s.Target("ben")]))).erasures[0].found is None


@simulated()
async def test_only_those_with_no_record_left_are_listed_and_only_until_their_own_erasure(shop):
    await shop.store(s.Record("shared", ["ada", "ben", "cy", "dee"]), s.Record("other", ["cy"]))
    await shop.certificate(await shop.erase("ada"))
    tenant = shop.world.digests.tenant(shop.name)
    ben, dee = (shop.world.digests.of(tenant, "subject", name) for name in ("ben", "dee"))
    assert (listed(shop), named(shop, "shared")) == ({ben, dee}, {b""})
    await shop.certificate(await shop.erase("ben"))
    assert listed(shop) == {dee}
    await shop.store(s.Record("new", ["dee"]))
    assert [await told(shop, await shop.erase(name)) for name in ("cy", "dee")] == [(True, 1, False)] * 2
    assert not listed(shop)


async def list_ben_and_cy(shop):
    """Returns Ben's digest."""
    await shop.store(s.Record("shared", ["ada", "ben", "cy"]), *(s.Record(f"r{at}", ["dee"]) for at in range(8)))
    await shop.certificate(await shop.erase("ada"))
    return shop.world.digests.of(shop.world.digests.tenant(shop.name), "subject", "ben")


@pytest.mark.parametrize("loss", ["give-up", "restore"])
@simulated(nodes=7, evict_after_s=10.0)
async def test_a_snapshot_does_not_list_an_erased_person_again(shop, loss):
    ben, snapshot = await list_ben_and_cy(shop), await shop.snapshot()
    await shop.certificate(await shop.erase("ben"))
    if loss == "give-up":
        await lose_and_give_up(shop)
    else:
        await shop.restore(snapshot)
        await shop.settle()
    assert ben not in listed(shop)
    assert await told(shop, await shop.erase("cy")) == UNKNOWN


@simulated()
async def test_no_snapshot_holds_the_list(shop, monkeypatch):
    pack, saved = content.pack, []
    monkeypatch.setattr(content, "pack", lambda name, items, plain: saved.extend(items) or pack(name, items, plain))
    ben = await list_ben_and_cy(shop)
    await shop.snapshot()
    assert ben in listed(shop) and saved
    assert ben not in msgspec.msgpack.encode(saved)


async def erase_ada_during_another_purge(shop, then):
    """That purge meets her record before the primary has looked at it. Once it is gone, something happens."""
    await shop.store(s.Record("first", ["cy"]), s.Record("shared", ["ada", "ben"]))
    listing, calls = reached._list_bystanders, []

    async def hold_all_but_the_first(*arguments):
        calls.append(arguments)
        if len(calls) == 1:
            await listing(*arguments)
            await shop.erase("ada")
        else:
            await asyncio.sleep(8)
            await listing(*arguments)

    reached._list_bystanders = hold_all_but_the_first
    try:
        await shop.erase("cy")
        await reach("the record to be purged", lambda: is_purged(shop), 0.1)
        await then(shop)
        await shop.certificate(await shop.erase("ada"))
    finally:
        reached._list_bystanders = listing


@pytest.mark.parametrize(
    "then", [Tenant.settle, lambda shop: shop.fail_over(0), restart], ids=["nothing", "a failover", "a crash of all"]
)
@simulated()
async def test_a_person_is_listed_though_the_purge_of_an_earlier_erasure_takes_the_record(shop, then):
    await erase_ada_during_another_purge(shop, then)
    assert await told(shop, await shop.erase("ben")) == UNKNOWN


@simulated(purge_interval_s=120.0)
async def test_a_person_is_listed_though_all_replicas_crash_after_a_sweep_has_taken_the_record(shop):
    await shop.store(s.Record("shared", ["ada", "ben"]))
    with no_purge():
        await shop.erase("ada")
        need(await within(200, lambda: is_purged(shop)), "a sweep")
        assert len(listed(shop)) == 1
        await restart(shop)
    await shop.certificate(await shop.erase("ada"))
    assert await told(shop, await shop.erase("ben")) == UNKNOWN


@simulated(shards=3)
async def test_a_person_is_listed_though_the_record_is_erased_as_it_moves(shop):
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


@simulated()
async def test_the_log_does_not_say_that_a_person_was_listed_if_a_record_of_hers_is_counted(shop):
    ben = await list_ben_and_cy(shop)
    await shop.store(s.Record("new", ["ben"]))
    assert await told(shop, await shop.erase("ben")) == (True, 1, False)
    commands = [each for raw in shop.world.etcd.entries.raw for each in c.decode(raw).commands]
    assert ben not in listed(shop) and not any(isinstance(each, c.LogBystanders) for each in commands)


@simulated()
async def test_a_listed_person_is_not_reported_as_unknown_if_the_tenant_is_erased_next(shop):
    await list_ben_and_cy(shop)
    with no_purge():
        erasures = await shop.erase("ben"), await shop.erase("dee"), await shop.erase(everything=True)
    assert [await told(shop, erasure) for erasure in erasures[:2]] == [UNKNOWN, (True, 8, False)]


def trust_old_folders(shop, backup):
    for machine in shop.world.machines.values():
        machine.standing = Standing(trusted=True)
    running_on(shop.world, backup).__enter__()


@simulated()
async def test_old_folders_that_are_trusted_list_no_erased_person_again(shop):
    ben, backup = await list_ben_and_cy(shop), Backup(shop.world)
    await shop.certificate(await shop.erase("ben"))
    trust_old_folders(shop, backup)
    await shop.ask("get_record", id="r0")
    assert await within(300, lambda: ben not in listed(shop), 10)
    assert len(listed(shop)) == 1


@simulated()
async def test_a_person_whose_record_old_folders_lack_is_not_reported_as_unknown(shop):
    await shop.store(s.Record("early", ["ada"]))
    backup = Backup(shop.world)
    await shop.store(s.Record("late", ["ben"]))
    trust_old_folders(shop, backup)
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
async def test_past_the_longest_list_nobody_is_reported_as_unknown(shop, monkeypatch):
    monkeypatch.setattr(bystanders, "MOST_LISTED", 2)
    await shop.store(s.Record("shared", ["ada", "ben", "cy", "dee"]), s.Record("other", ["eve"]))
    await shop.certificate(await shop.erase("ada"))
    assert len(listed(shop)) == 1
    assert [await told(shop, await shop.erase(name)) for name in ("ben", "eve")] == [UNKNOWN, (True, 1, False)]


@simulated()
async def test_a_person_is_listed_again_after_a_restore_from_before_the_other_erasure(shop):
    await shop.store(s.Record("shared", ["ada", "ben"]))
    snapshot = await shop.snapshot()
    await shop.certificate(await shop.erase("ada"))
    await shop.restore(snapshot)
    await shop.settle()
    await shop.certificate(erasure := await shop.erase("ben"))
    assert (await shop.ask("get_erasure", id=erasure)).found is not False
