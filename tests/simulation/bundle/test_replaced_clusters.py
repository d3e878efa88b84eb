"""A cluster that runs on without its bundle serves tenants only while no restore can have replaced it."""

import asyncio
import contextlib
from unittest.mock import patch

import pytest

from efface.api import schemas as s
from efface.base.errors import Unavailable
from efface.base.tasks import attempt
from efface.bundle import succession
from efface.bundle.stores.objects import ArchiveError
from tests.fakes.objects import MemoryStore
from tests.simulation import restoring
from tests.simulation.archive import SlowStore
from tests.simulation.bundling import bundle_away
from tests.simulation.plain import record
from tests.simulation.scripted import Tenant, reach, simulated, within

LEASE_S = 40.0
RECORDS = [record("a", "canary", who="ada"), record("b", "text")]


@contextlib.contextmanager
def snapshots_away(shop, *nodes, how="failing"):
    place, machines = shop.archive.place, [shop.world.machines[name] for name in nodes or shop.world.machines]
    instead = SlowStore(place, shop.world.random)
    instead.trouble = float(how == "failing")
    for machine in machines if how != "there" else ():
        machine.mounts[place] = instead
    yield
    for machine in machines:
        machine.mounts.pop(place, None)


@pytest.mark.parametrize("how", ["there", "failing", "unmounted"])
@simulated(bundle_lease_s=LEASE_S)
async def test_a_replaced_cluster_that_cannot_see_the_bundle_serves_nobody_erased(shop, how):
    await shop.store(*RECORDS)
    taken = await shop.snapshot()
    with bundle_away(shop.world), snapshots_away(shop, how=how):
        old = Tenant(await restoring.restore(shop.clients, (taken, 0)))
        await shop.erase("ada")
        assert not await within(20, lambda: old.once("get_record", id="a"))
        assert not await within(20, lambda: old.once("search", s.Search(text="canary")))
        assert not await within(20, lambda: old.is_stored(record("c", "text")))
        await shop.certificate(await shop.erase("ada"))


@simulated(bundle_lease_s=LEASE_S)
async def test_a_cluster_that_is_replaced_from_a_copy_of_its_snapshots_serves_nobody_erased(shop):
    await shop.store(*RECORDS)
    taken, own = await shop.snapshot(), shop.archive
    for machine in shop.world.machines.values():
        machine.mounts[own.place] = own
    shop.world.stores[own.place] = own.copy()
    with bundle_away(shop.world):
        old = await restoring.restore(shop.clients, (taken, 0))
        await shop.erase("ada")
        assert not await within(30, lambda: Tenant(old).once("get_record", id="a"))


@pytest.mark.parametrize("how", ["failing", "unmounted"])
@simulated()
async def test_no_erasure_is_acknowledged_that_an_old_bundle_and_the_snapshots_would_not_show(shop, how):
    await shop.store(*RECORDS)
    taken = await shop.snapshot()
    with snapshots_away(shop, how=how):
        await asyncio.sleep(5)
        older = shop.bundle.copy()
        assert not await within(30, lambda: shop.try_to_erase("ada"))
        assert not await shop.ask("get_record", id="a")
        assert "snapshots" in " ".join((await shop.ask("cluster")).problems)
    await shop.erase("ada")
    restoring.destroy(shop.world)
    shop.bundle.objects = older.objects
    assert not await shop.try_to_restore(taken)


@simulated()
async def test_erasures_go_on_while_one_control_node_sees_the_snapshots(shop):
    await shop.store(*RECORDS)
    await shop.snapshot()
    with snapshots_away(shop, "n1", "n2"):
        for node in shop.world.machines:
            await shop.through(node).try_to_erase(f"by {node}")


@simulated(nodes=5, bundle_lease_s=10.0)
async def test_no_search_fails_while_one_control_node_sees_the_bundle(shop):
    await shop.store(*RECORDS)
    await shop.snapshot()
    with bundle_away(shop.world, "n1", "n2", "n3", "n4"), snapshots_away(shop):
        for _ in range(600):
            assert (await shop.once("search", s.Search(text="canary"))).hits
            await asyncio.sleep(0.1)


@simulated(bundle_lease_s=LEASE_S)
async def test_with_the_bundle_away_tenants_are_served_for_the_lease_and_the_operator_for_good(shop):
    await shop.store(*RECORDS)
    await shop.snapshot()
    with bundle_away(shop.world):
        with snapshots_away(shop):
            for _ in range(int(LEASE_S) - 4):
                assert (await shop.once("search", s.Search(text="canary"))).hits
                await asyncio.sleep(1)
            assert "Tenants are served until 20" in " ".join((await shop.once("cluster")).problems)
        await asyncio.sleep(5)
        with pytest.raises(Unavailable, match="no restore has replaced"):
            await shop.once("get_record", id="b")
        assert (await shop.once("list_snapshots")).snapshots
        await attempt(shop.try_to_erase("ada"))
    assert await within(3, lambda: shop.once("get_record", id="b"))
    assert await shop.ask("get_record", id="a") is None


@simulated(bundle_lease_s=LEASE_S)
async def test_machines_that_resume_from_suspension_answer_nothing_before_they_have_looked(shop):
    await shop.store(*RECORDS)
    await shop.snapshot()
    with bundle_away(shop.world):
        for env in (env for machine in shop.world.machines.values() for env in machine.envs.values()):
            env.uptime_s = lambda: shop.world.loop.now_s + 3600  # which the loop's clock has not counted
        assert not await within(20, lambda: shop.once("get_record", id="a"))
    assert await within(3, lambda: shop.once("get_record", id="a"))


@simulated(bundle_lease_s=LEASE_S)
async def test_tenants_are_served_again_once_both_lost_places_are_abandoned(shop):
    await shop.store(*RECORDS)
    await shop.snapshot()
    with bundle_away(shop.world), snapshots_away(shop):
        await asyncio.sleep(LEASE_S + 5)
        places = {place: SlowStore(place, shop.world.random) for place in ("/elsewhere/snapshots", "/elsewhere/bundle")}
        shop.world.stores |= places
        await shop.ask("move_snapshots", s.Places(*places, abandon=True))
        assert await within(60, lambda: shop.once("get_record", id="b"))
        await shop.certificate(await shop.erase("ada"))


async def abandon_bundle(tenant):
    tenant.world.stores["/elsewhere/bundle"] = SlowStore("/elsewhere/bundle", tenant.world.random)
    await attempt(tenant.once("move_snapshots", s.Places(None, "/elsewhere/bundle", abandon=True)))


@simulated(bundle_lease_s=LEASE_S)
async def test_a_replaced_cluster_cannot_go_on_with_a_new_bundle(shop):
    await shop.store(*RECORDS)
    taken = await shop.snapshot()
    with bundle_away(shop.world):
        old = Tenant(await restoring.restore(shop.clients, (taken, 0)))
        await shop.certificate(await shop.erase("ada"))
        await abandon_bundle(old)
        assert not await within(30, lambda: old.once("get_record", id="a"))
        assert "a restore has replaced this cluster" in " ".join(shop.world.notes)
    await shop.certificate(await shop.erase("bob"))


@simulated(bundle_lease_s=LEASE_S)
async def test_a_replaced_cluster_that_gave_its_snapshots_up_leaves_its_successors_alone(shop):
    await shop.store(*RECORDS)
    taken = await shop.snapshot()
    with bundle_away(shop.world, unmounted=True):
        with snapshots_away(shop, how="unmounted"):
            old = Tenant(await restoring.restore(shop.clients, (taken, 0)))
            await shop.certificate(await shop.erase("ada"))
            await old.ask("delete_snapshot", id=taken)
            await reach("the archive to be abandoned", lambda: old.world.etcd.state.snapshots.abandoned)
        await attempt(old.once("create_snapshot", s.Empty()))
        await asyncio.sleep(30)
        assert not await attempt(old.once("get_record", id="a"))
    await shop.restore(taken)
    assert await shop.ask("get_record", id="b")


@simulated(bundle_lease_s=LEASE_S)
async def test_a_restore_that_cannot_write_to_the_bundle_leaves_no_claim(shop):
    async def read_only(*_):
        raise ArchiveError("it is read-only")

    await shop.store(*RECORDS)
    taken = await shop.snapshot()
    for machine in shop.world.machines.values():
        machine.kill()
    with patch.object(shop.bundle, "swap", read_only), pytest.raises(ArchiveError, match="read-only"):
        await restoring.run_command(shop.world, shop.world.config, taken)
    for machine in shop.world.machines.values():
        machine.start()
    await shop.settle()
    envs = [env for machine in shop.world.machines.values() for env in machine.envs.values()]
    assert await within(1, lambda: all(env.counters.lease_ends_s() > env.uptime_s() + 20 for env in envs))
    with bundle_away(shop.world):
        await asyncio.sleep(20)
        assert await attempt(shop.once("get_record", id="a"))


@simulated(bundle_lease_s=LEASE_S)
async def test_a_node_that_has_just_thawed_does_not_call_its_cluster_healthy(shop):
    await shop.store(record("a", "text"))
    await shop.snapshot()
    await asyncio.sleep(10)
    machines = list(shop.world.machines.values())
    assert (await shop.ask("cluster")).healthy
    for machine in machines:
        machine.freeze()
    await asyncio.sleep(30)
    machines[0].thaw()
    process, service = machines[0].services[0]
    await asyncio.wait([asked := shop.world.loop.start(process, service.cluster())])
    for machine in machines[1:]:
        machine.thaw()
    assert not asked.result().healthy


@pytest.mark.parametrize("bundle", [None, "/elsewhere/bundle"])
@simulated(bundle_lease_s=LEASE_S)
async def test_a_cluster_whose_lease_still_lasts_cannot_abandon_the_places_that_a_restore_has_claimed(shop, bundle):
    await shop.store(*RECORDS)
    await shop.snapshot()
    shop.world.stores |= {place: SlowStore(place, shop.world.random) for place in ("/elsewhere/snapshots", bundle)}
    with bundle_away(shop.world, unmounted=True):
        await asyncio.sleep(15)
        await succession.claim_snapshots(shop.archive, shop.world.etcd.state.snapshots.marker)
        await attempt(shop.once("move_snapshots", s.Places("/elsewhere/snapshots", bundle, abandon=True)))
        await asyncio.sleep(succession.LOOK_LASTS_S)
        assert not await within(30, lambda: shop.once("get_record", id="a"))
        del shop.archive.objects[f"{succession.CLAIMS}/{shop.world.etcd.state.snapshots.marker}"]


@simulated(bundle_lease_s=LEASE_S)
async def test_a_bundle_that_the_cluster_has_just_lost_does_not_pass_for_a_copy(shop):
    async def fail_slowly(*_):
        await asyncio.sleep(0.2)
        raise ArchiveError("it is read-only")

    await shop.store(*RECORDS)
    taken = await shop.snapshot()
    for machine in shop.world.machines.values():
        machine.mounts[shop.bundle.place] = mount = MemoryStore(shop.bundle.objects, shop.bundle.place)
        mount.replace = fail_slowly
    await asyncio.sleep(0.1)
    await restoring.restore(shop.clients, (taken, 0))
    assert await shop.ask("get_record", id="b")
