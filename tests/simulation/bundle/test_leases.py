"""A cluster that has claimed the bundle acknowledges no erasure while the one before may still hold a lease."""

import asyncio

import pytest

from efface.api import schemas as s
from efface.base.config.settings import Member
from efface.base.errors import Unavailable
from efface.base.tasks import attempt, now_s
from tests.simulation import restoring
from tests.simulation.bundle.test_replaced_clusters import RECORDS, snapshots_away
from tests.simulation.bundling import bundle_away
from tests.simulation.plain import record
from tests.simulation.scripted import Tenant, reach, simulated, within

LEASE_S = 60.0


async def snapshot_of_records(shop):
    await shop.store(*RECORDS)
    return await shop.snapshot()


async def restore(shop, taken):
    """Returns the old cluster, once the new one serves."""
    old = Tenant(await restoring.restore(shop.clients, (taken, 0)))
    await reach("the snapshot to be loaded", lambda: shop.has_text("b", "text"))
    return old


def restart(machine, host):
    machine.kill(power=True)
    machine.host = host
    machine.start()


@simulated(apart=True, bundle_lease_s=LEASE_S)
async def test_a_cluster_that_is_restored_on_several_machines_does_all_but_acknowledge_erasures_at_once(shop):
    earlier = await shop.erase("eve")
    taken = await snapshot_of_records(shop)
    restoring.destroy(shop.world)
    await restore(shop, taken)
    began_s = now_s()
    assert await shop.is_stored(record("c", "text"))
    assert (await shop.once("list_erasures", s.ErasureQuery())).total == 1
    with pytest.raises(Unavailable, match=r"in force.*bundle_lease_s\) runs out by 20\d\d-\d\d-\d\dT\d\d:\d\dZ$"):
        await shop.try_to_erase("ada")
    assert await shop.found("canary") == []
    await asyncio.sleep(LEASE_S / 2)
    erasure = shop.world.digests.of(shop.world.digests.tenant(shop.name), "subject", "ada").hex()
    hers = [s.Target(subject="ada")]
    calls = {"get_erasure": None, "list_erasures": s.ErasureQuery(), "events": s.Page()}
    for call, request in (calls | {"find_erasures": s.Find(hers), "preview": s.Preview(hers)}).items():
        with pytest.raises(Unavailable, match="runs out by"):
            await shop.once(call, request, erasure)
    assert (await shop.once("proof_head"))["size"] == 1
    assert (await shop.once("get_erasure", id=earlier)).state == "complete"
    assert "no erasure is acknowledged yet" in " ".join((await shop.once("cluster")).problems)
    assert await shop.erase("ada") == erasure
    assert LEASE_S - 10 < now_s() - began_s < LEASE_S + 5
    await shop.certificate(erasure)
    await shop.settle()


@simulated()
async def test_a_restore_on_the_one_machine_of_a_stopped_cluster_does_not_wait(shop):
    taken = await snapshot_of_records(shop)
    for _ in range(2):
        restoring.destroy(shop.world)
        await restore(shop, taken)
        await shop.try_to_erase("ada")


@simulated()
async def test_a_frozen_node_holds_erasures_up_through_a_second_restore_and_until_it_is_stopped(shop):
    taken = await snapshot_of_records(shop)
    frozen, *others = shop.world.machines.values()
    frozen.freeze()
    for machine in others:
        machine.kill()
    await restore(shop, taken)
    await asyncio.sleep(5)
    restoring.destroy(shop.world)
    await restore(shop, taken)
    await asyncio.sleep(20)
    with pytest.raises(Unavailable, match="or until they are stopped"):
        await shop.try_to_erase("ada")
    frozen.kill()
    await shop.try_to_erase("ada")


@simulated(bundle_lease_s=LEASE_S)
async def test_nodes_that_move_to_another_host_unknown_to_the_bundle_borrow_no_lease(shop):
    taken = await snapshot_of_records(shop)
    *moved, last = shop.world.machines.values()
    with bundle_away(shop.world), snapshots_away(shop):
        for machine in moved:
            restart(machine, b"elsewhere")
            await asyncio.sleep(5)
        last.kill()
        old = await restore(shop, taken)
        await shop.try_to_erase("ada")
        assert not await within(10, lambda: old.once("get_record", id="a"))


@pytest.mark.parametrize("has_passed", [False, True])
@simulated(bundle_lease_s=LEASE_S)
async def test_a_host_is_a_proof_only_once_the_leases_on_the_former_one_have_ended(shop, has_passed):
    taken = await snapshot_of_records(shop)
    for host in b"elsewhere", b"localhost":
        for machine in shop.world.machines.values():
            restart(machine, host)
        await asyncio.sleep(8)
    await asyncio.sleep(LEASE_S * has_passed)
    restoring.destroy(shop.world)
    await restore(shop, taken)
    assert bool(await attempt(shop.try_to_erase("ada"))) == has_passed


def start_new_nodes_on(monkeypatch, host):
    monkeypatch.setattr(Member, "machine", host)


@simulated(bundle_lease_s=LEASE_S)
async def test_a_restore_on_a_clone_of_the_old_machine_waits_for_the_nodes_that_run_on_there(shop, monkeypatch):
    taken = await snapshot_of_records(shop)
    start_new_nodes_on(monkeypatch, "clone of localhost")
    with bundle_away(shop.world), snapshots_away(shop):
        old = await restore(shop, taken)
        await shop.erase("ada")
        assert not await within(10, lambda: old.once("get_record", id="a"))


@pytest.mark.parametrize("host", ["localhost", "clone of localhost"])
@simulated(bundle_lease_s=LEASE_S)
async def test_a_restart_puts_earlier_leases_in_doubt_only_if_it_is_on_a_clone(shop, monkeypatch, host):
    taken = await snapshot_of_records(shop)
    for machine in shop.world.machines.values():
        restart(machine, host.encode())
    await asyncio.sleep(8)
    restoring.destroy(shop.world)
    start_new_nodes_on(monkeypatch, host)
    await restore(shop, taken)
    assert bool(await attempt(shop.try_to_erase("ada"))) == (host == "localhost")


@simulated(apart=True, bundle_lease_s=20.0)
async def test_a_longer_lease_counts_only_once_the_bundle_knows_of_it(shop):
    async def read_only(*_):
        raise Unavailable("it is read-only")

    taken = await snapshot_of_records(shop)
    for store in (stores := list(shop.world.stores.values())):  # a restore takes entries from the snapshots' place too
        store.replace = read_only
    await attempt(shop.once("put_settings", {"bundle_lease_s": 300}))
    await asyncio.sleep(5)
    assert (await shop.ask("get_settings"))["bundle_lease_s"] == 300
    with bundle_away(shop.world), snapshots_away(shop):
        await asyncio.sleep(1)
        for store in stores:
            del store.replace
        old = await restore(shop, taken)
        await shop.erase("ada")
        assert not await within(10, lambda: old.once("get_record", id="a"))


@simulated(apart=True, bundle_lease_s=LEASE_S)
async def test_a_lease_that_was_longer_before_is_waited_out(shop):
    taken = await snapshot_of_records(shop)
    with bundle_away(shop.world, "n1"):
        await shop.ask("put_settings", {"bundle_lease_s": 10})
        with bundle_away(shop.world, "n2", "n3"), snapshots_away(shop):
            old = await restore(shop, taken)
            assert await old.once("get_record", id="a")
            await shop.erase("ada")
            assert not await within(10, lambda: old.once("get_record", id="a"))


@simulated(apart=True, bundle_lease_s=20.0)
async def test_a_replaced_node_that_starts_with_an_empty_disk_gets_no_lease(shop):
    taken, emptied = await snapshot_of_records(shop), shop.world.machines["n3"]
    with bundle_away(shop.world), snapshots_away(shop):
        old = await restore(shop, taken)
        await shop.erase("ada")
        assert not await within(10, lambda: old.once("get_record", id="a"))
        emptied.kill()
        emptied.swap_disk()
        emptied.start()
        assert not await within(30, lambda: old.once("get_record", id="a"))
