"""A place of the snapshots runs into its quota, so that not even a heartbeat can be written there."""

import asyncio

import pytest

from efface.api import schemas as s
from efface.bundle.stores.objects import Full
from tests.set_up import need
from tests.simulation.archive import SlowStore, words_in_snapshots
from tests.simulation.bundle.test_recovery_records import checkpoint
from tests.simulation.plain import record
from tests.simulation.scripted import reach, simulated, within


async def fill_tenants(shop, count=120):
    for number in range(count):
        await shop.other(f"t{number}").store(record("a", f"later text {number}"))


async def fail_a_snapshot(shop):
    async def has_ended():
        return (await shop.ask("get_snapshot", id=taken)).state != "running"

    taken = (await shop.ask("create_snapshot")).id
    assert await within(60, has_ended)
    need((await shop.ask("get_snapshot", id=taken)).state == "failed", "a failed snapshot")


@pytest.mark.parametrize("place", ["archive", "bundle"])
@pytest.mark.parametrize("encrypt", [True, False])
def test_a_snapshot_that_fills_its_place_frees_it_and_spares_the_one_before(place, encrypt):
    @simulated(encrypt=encrypt)
    async def script(shop):
        await shop.store(record("a", "secret", who="ada"), record("b", "text"))
        whole = await shop.snapshot()
        await shop.store(record("c", "newer"))
        await fill_tenants(shop)
        await asyncio.sleep(5)
        store = getattr(shop, place)
        store.quota = store.used + 25_000  # less than the snapshot needs, and enough for the log
        await fail_a_snapshot(shop)
        await shop.certificate(await shop.erase("ada"))
        assert "secret" not in await words_in_snapshots(shop.world)
        store.quota = float("inf")
        await shop.restore(whole)
        await reach("the restored cluster", lambda: shop.has_text("b", "text"))

    script()


@pytest.mark.parametrize(
    ("place", "step"),
    [("archive", "content-"), ("bundle", "keys/"), ("bundle", "manifests/"), ("bundle", "head"), ("bundle", "pulses/")],
)
@simulated()
async def test_erasures_go_on_at_whichever_step_of_a_snapshot_the_quota_is_reached(shop, place, step):
    await shop.store(record("a", "secret", who="ada"), record("b", "text"))
    whole = await shop.snapshot()
    await shop.store(record("c", "newer"))
    await fill_tenants(shop, 60)
    store, before = getattr(shop, place), set(shop.archive.objects)
    write = store.replace

    async def fill(name, data, tag):
        tag = await write(name, data, tag)
        if name.startswith(step) and len(set(shop.archive.objects) - before) >= 50:
            store.quota, store.replace = store.used, write
        return tag

    store.replace = fill
    taken = (await shop.ask("create_snapshot")).id
    await reach("the quota", lambda: store.replace is write)
    assert await within(60, lambda: not shop.world.etcd.state.snapshots.taking)
    if shop.world.etcd.state.snapshots.is_ready(taken):  # it has just fitted, and then the operator must make room
        await shop.ask("delete_snapshot", id=taken)
    await shop.certificate(await shop.erase("ada"))
    assert "secret" not in await words_in_snapshots(shop.world)
    store.quota = float("inf")
    await shop.restore(whole)
    await reach("the restored cluster", lambda: shop.has_text("b", "text"))


@simulated()
async def test_second_copies_make_room_for_a_checkpoint_though_smaller_writes_still_fit(shop):
    async def refuse_checkpoints(name, data, tag):
        if name.startswith("facts/") and any(each in store.objects for each in copies):
            raise Full("the quota is used up")
        return await swap(name, data, tag)

    await shop.store(record("a", "secret", who="ada"))
    await checkpoint(shop)
    await shop.store(record("b", "secret", who="ada"))
    store, swap = shop.bundle, shop.bundle.swap
    copies = need([name for name in store.objects if name.startswith("recovery-copies/")], "a second copy")
    store.swap = refuse_checkpoints
    assert (await shop.status_after(60, await shop.erase("ada"))).state == "complete"


@pytest.mark.parametrize("place", ["archive", "bundle"])
@simulated()
async def test_deleting_every_snapshot_frees_a_place_that_something_else_has_filled(shop, place):
    await shop.store(record("a", "secret", who="ada"))
    await fill_tenants(shop)
    taken, store = await shop.snapshot(), getattr(shop, place)
    store.quota = store.used - 1000
    await reach("the trouble", lambda: shop.world.etcd.state.snapshots.trouble)
    await shop.ask("delete_snapshot", id=taken)
    await shop.certificate(await shop.erase("ada"))


@simulated()
async def test_a_deletion_that_arrives_after_the_next_snapshot_takes_nothing_from_it(shop):
    await shop.store(record("a", "first"))
    first = await shop.snapshot()
    await shop.store(record("b", "second"))
    second, store, late = await shop.snapshot(), shop.archive, []
    delete = store.delete

    async def delayed(names):
        late.extend(names)

    store.quota, store.delete = 0, delayed
    await reach("the trouble", lambda: shop.world.etcd.state.snapshots.trouble)
    await shop.ask("delete_snapshot", id=second)
    await reach("a deletion", lambda: late)
    shed, third = list(late), (await shop.ask("create_snapshot")).id  # before the deleted one's view is thinned
    store.quota = float("inf")
    await reach("the snapshot", lambda: shop.world.etcd.state.snapshots.is_ready(third))
    await delete(shed)
    store.delete = delete
    assert shop.world.etcd.state.snapshots.is_ready(first)
    await shop.restore(third)
    await reach("the restored cluster", lambda: shop.has_text("a", "first"))
    assert await shop.has_text("b", "second")


@simulated()
async def test_a_move_that_fills_its_target_fails_and_erasures_go_on(shop):
    await shop.store(record("a", "secret", who="ada"))
    await fill_tenants(shop)
    await shop.snapshot()
    world = shop.world
    world.stores["/small"] = small = SlowStore("/small", world.random)
    operation = (await shop.ask("move_snapshots", request=s.Places(None, "/small"))).operation
    await reach("the first keys", lambda: any(name.startswith("keys/") for name in small.objects), 0.001)
    small.quota = small.used
    await reach("the move to end", lambda: not world.etcd.state.snapshots.moving)
    assert "quota" in world.etcd.state.snapshots.moves[operation].failure
    await shop.certificate(await shop.erase("ada"))
