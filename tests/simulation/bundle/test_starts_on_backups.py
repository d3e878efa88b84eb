"""Nodes start on a copy of the bundle, with old folders or with their own (bundle/backups.py)."""

import asyncio
from unittest.mock import patch

import pytest

from efface.base.config.settings import ConfigError
from efface.base.tasks import attempt
from efface.base.versions import SPOKEN, Versions
from efface.bundle import backups
from efface.bundle.recovery_records import manifest_of, open_manifest
from efface.bundle.stores.objects import Times
from efface.bundle.tail import TAIL, Bundle
from efface.cluster.control import commands as c
from efface.proof.documents import RESTORE
from efface.shard.recovery import upkeep
from tests.set_up import need
from tests.simulation import restoring
from tests.simulation.bundle.test_bundle import restart_all
from tests.simulation.bundle.test_mirrors import FOLDER, joined, problems
from tests.simulation.bundling import Backup, bundle_away, bundled, copy_of_bundle, running_on
from tests.simulation.mirror_faults import unsettled
from tests.simulation.plain import record
from tests.simulation.scripted import reach, simulated, within


def put_back(store, objects) -> None:
    """As `cp -a` does: the tail is born after it was modified, until somebody writes it."""

    async def times(name: str) -> Times:
        return Times(made_ns=store.objects.get(name) == objects[TAIL])

    store.objects, store.times = dict(objects), times


async def serves(shop) -> bool:
    return bool(await within(40, lambda: shop.once("get_record", id="a")))


async def is_doubted(shop) -> bool:
    return any(each["kind"] == RESTORE for each in (await shop.certificate(await shop.erase("of b")))["custodians"])


def stop_all(shop) -> None:
    for machine in shop.world.machines.values():
        machine.kill(power=True)


@simulated()
async def test_nodes_do_not_serve_from_a_backup_that_includes_the_bundle(shop):
    await shop.store(record("a", "secret"))
    backup, objects = Backup(shop.world), dict(shop.bundle.objects)
    await shop.certificate(await shop.erase("of a"))
    stop_all(shop)
    latest = shop.bundle.objects
    put_back(shop.bundle, objects)
    with running_on(shop.world, backup):
        assert not await serves(shop)
        assert shop.bundle.objects[TAIL] == objects[TAIL]
        stop_all(shop)
        shop.bundle.objects = latest


@pytest.mark.parametrize("comes_late", [False, True])
@simulated()
async def test_a_copy_needs_the_word_which_certificates_list_and_which_covers_no_later_copy(shop, comes_late):
    await shop.store(record("a", "text"), record("b", "text"))
    stop_all(shop)
    put_back(shop.bundle, shop.bundle.objects)
    with bundle_away(shop.world, unmounted=True):
        await restart_all(shop.clients)
        await asyncio.sleep(20 * comes_late)
    assert not await serves(shop)
    assert await backups.trust(Bundle.of(shop.world.config, shop.bundle))
    trusted = dict(shop.bundle.objects)
    assert await serves(shop) and await is_doubted(shop)

    async def warns():
        return "copy of the recovery bundle" in " ".join((await shop.ask("cluster")).warnings)

    assert await within(3, warns)  # which heartbeats carry
    assert not await backups.trust(Bundle.of(shop.world.config, shop.bundle))
    stop_all(shop)
    put_back(shop.bundle, trusted)
    await restart_all(shop.clients)
    assert not await serves(shop)
    assert await backups.trust(Bundle.of(shop.world.config, shop.bundle)) and await serves(shop)


@simulated(speaks=Versions(5, 5))
async def test_during_an_upgrade_too_the_word_is_logged_before_any_start(shop):
    need(shop.world.etcd.state.version < SPOKEN.oldest, "a cluster of an earlier version")
    stop_all(shop)
    put_back(shop.bundle, shop.bundle.objects)
    need(await backups.trust(Bundle.of(shop.world.config, shop.bundle)), "a copy")
    before = len(await bundled(shop.world, c.BundleAdopted | c.Restarted))
    for machine in shop.world.machines.values():
        machine.speaks = SPOKEN
    await restart_all(shop.clients)
    await shop.store(record("b", "text"))
    assert await is_doubted(shop)
    assert isinstance((await bundled(shop.world, c.BundleAdopted | c.Restarted))[before], c.BundleAdopted)


@simulated()
async def test_a_node_that_has_run_on_lets_the_others_start_with_no_word(shop):
    await shop.store(record("a", "text"), record("b", "text"))
    restarted = [shop.world.machines[name] for name in ("n1", "n2")]
    for machine in restarted:
        machine.kill(power=True)
    put_back(shop.bundle, shop.bundle.objects)
    for machine in restarted:
        machine.start()
    assert await serves(shop.through("n1")) and not await is_doubted(shop)


@simulated()
async def test_after_a_copy_the_recovery_records_that_it_lacks_are_saved_again(shop):
    async def has_gap() -> bool:
        bundle = copy_of_bundle(shop.world)
        return open_manifest(bundle, 0, await bundle.store.get(manifest_of(0))).has_gap

    await shop.store(record("a", "text"))
    stop_all(shop)
    put_back(shop.bundle, shop.bundle.objects)
    need(await backups.trust(Bundle.of(shop.world.config, shop.bundle)), "a copy")
    with patch.object(upkeep, "_fill_gap", wraps=upkeep._fill_gap) as fill:
        await restart_all(shop.clients)
        assert await within(30, lambda: fill.called)
    await reach("a read", lambda: attempt(shop.once("get_record", id="a")))
    await asyncio.sleep(5)
    assert not await has_gap()


@simulated()
async def test_a_restore_says_why_a_snapshot_from_before_a_trusted_copy_is_gone_and_takes_its_successor(shop):
    await shop.store(record("a", "secret"), record("b", "text"))
    taken, objects = await shop.snapshot(), dict(shop.bundle.objects)
    await shop.certificate(await shop.erase("of a"))
    stop_all(shop)
    put_back(shop.bundle, objects)
    need(await backups.trust(Bundle.of(shop.world.config, shop.bundle)), "a copy")
    await restart_all(shop.clients)
    assert await within(60, lambda: shop.world.etcd.state.snapshots.by_id[taken].state == "failed")
    await asyncio.sleep(5)
    restoring.destroy(shop.world)
    with pytest.raises(ConfigError, match=f"{taken} cannot be restored .*went back to an old copy.*these can: auto-2"):
        await restoring.restore(shop.clients, (taken, 0))
    await shop.restore("auto-2")
    await shop.settle()
    assert await shop.text("b") == "text" and not await shop.found("secret")


async def adopt_as_copy(shop) -> None:
    """As nodes do that find their bundle at another path."""
    stop_all(shop)
    copy = Bundle.of(shop.world.config, shop.bundle)
    await backups.adopt(copy, await copy.require(), is_trusted=False)


@simulated(bundle_mirrors=FOLDER)
async def test_a_copy_of_the_cluster_leaves_the_originals_mirror_alone(shop):
    await joined(shop)
    await asyncio.sleep(5)
    stop_all(shop)
    original, mirror = dict(shop.bundle.objects), dict(shop.world.stores[FOLDER].objects)
    await adopt_as_copy(shop)
    with running_on(shop.world, Backup(shop.world)):
        await shop.erase("p0")
        stop_all(shop)
        assert shop.world.stores[FOLDER].objects == mirror
        shop.bundle.objects = original
    for number in range(20, 30):
        await shop.erase(f"p{number}")
        await asyncio.sleep(4)
    assert await shop.text("r0")


@simulated(bundle_mirrors=FOLDER)
async def test_a_copy_of_the_cluster_gets_the_mirror_once_that_is_emptied(shop):
    await joined(shop)
    await adopt_as_copy(shop)
    await restart_all(shop.clients)
    await asyncio.sleep(20)
    assert "another copy of the bundle" in await problems(shop) and not shop.world.etcd.state.bundle.mirrors.read
    shop.world.stores[FOLDER].objects.clear()
    assert await within(120, lambda: not unsettled(shop.world))
