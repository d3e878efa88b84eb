"""A place has one use. Neither a mirror nor an empty mount point is given the bundle or the snapshots."""

import asyncio

import pytest

from efface.api import schemas as s
from efface.base.config.settings import ConfigError
from efface.bundle.recovery_log import gate
from efface.bundle.succession import POSITION
from efface.bundle.tail import Bundle
from efface.bundle.uses import use_of
from efface.snapshots.restore.drill import require_vacant
from tests.simulation.archive import SlowStore
from tests.simulation.archive_faults import move_to, unmounted
from tests.simulation.bundle.test_mirrors import FOLDER, joined, problems
from tests.simulation.mirror_faults import unsettled
from tests.simulation.scripted import simulated, within


@pytest.mark.parametrize("name", [FOLDER, "/link"])
@pytest.mark.parametrize("what", ["snapshot_dir", "bundle_path"])
@simulated(bundle_mirrors=FOLDER)
async def test_nothing_moves_into_a_mirror_under_any_name(shop, what, name):
    await joined(shop)
    await shop.snapshot()
    link = shop.world.stores["/link"] = SlowStore("/link", shop.world.random)
    link.objects = shop.world.stores[FOLDER].objects
    moved = await move_to(shop.world, s.Places(name) if what == "snapshot_dir" else s.Places(None, name))
    assert moved.state == "failed" and f"{name} is a mirror" in moved.detail
    assert not unsettled(shop.world)


@simulated(bundle_mirrors=FOLDER)
async def test_a_drill_is_not_given_a_mirror(shop):
    await joined(shop)
    with pytest.raises(ConfigError, match="it holds a mirror"):
        await require_vacant(Bundle.of(shop.world.config, shop.world.stores[FOLDER]))


@simulated(bundle_mirrors=FOLDER)
async def test_the_first_snapshot_is_not_put_into_a_mirror(shop):
    await joined(shop)
    shop.archive.objects = shop.world.stores[FOLDER].objects
    await shop.ask("create_snapshot")

    async def is_refused() -> bool:
        return "is a mirror" in " ".join((await shop.ask("cluster")).warnings)

    assert await within(60, is_refused) and not shop.world.etcd.state.snapshots.marker


@simulated(bundle_mirrors=FOLDER)
async def test_snapshots_that_an_earlier_release_has_put_into_a_mirror_leave_its_gate_alone(shop):
    await joined(shop)
    await shop.snapshot()
    mirror = shop.world.stores[FOLDER]
    before = shop.world.etcd.state.bundle.mirrors.written
    mirror.objects.update({name: data for name, data in shop.archive.objects.items() if gate.FOLDER not in name})
    shop.archive.objects = mirror.objects
    await shop.erase("p0")
    await asyncio.sleep(40)
    assert shop.world.etcd.state.bundle.mirrors.written == before and not unsettled(shop.world)


@simulated(bundle_mirrors=FOLDER)
async def test_a_mirror_in_a_former_folder_of_the_snapshots_is_a_mirror(shop):
    await joined(shop)
    mirror = shop.world.stores[FOLDER]
    mirror.objects[POSITION] = b"left by a move of the snapshots"
    assert await use_of(Bundle.of(shop.world.config, mirror)) == "a mirror"
    mirror.objects["markers/in-use"] = b"efface-marker-1\n"
    assert await use_of(Bundle.of(shop.world.config, mirror)) == "snapshots"


@simulated()
async def test_a_mirror_does_not_join_among_another_clusters_snapshots(shop):
    await joined(shop)
    taken = shop.world.stores[FOLDER] = SlowStore(FOLDER, shop.world.random)
    taken.objects["markers/another-cluster"] = b"efface-marker-1\n"
    await shop.ask("put_settings", {"bundle_mirrors": FOLDER})
    await asyncio.sleep(15)
    assert "snapshots" in await problems(shop) and len(taken.objects) == 1


@simulated(bundle_mirrors=FOLDER)
async def test_the_first_snapshot_waits_for_the_bundle_and_leaves_its_mount_point_empty(shop):
    await joined(shop)
    with unmounted(shop.world, shop.bundle.place) as [mount_point]:
        await shop.ask("create_snapshot")
        await asyncio.sleep(30)
        assert not mount_point.objects and not shop.world.etcd.state.snapshots.marker
    await shop.snapshot()
    await shop.certificate(await shop.erase("p0"))
