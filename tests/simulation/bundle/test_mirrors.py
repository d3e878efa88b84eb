"""Mirrors of the recovery log: any one place may be away, and a restore still undoes nothing."""

import asyncio
import itertools
from unittest.mock import patch

import pytest

from efface.api import schemas as s
from efface.base.config.settings import ConfigError
from efface.base.errors import Refused, Unavailable
from efface.base.net.rpc import Address
from efface.base.tasks import attempt
from efface.bundle.recovery_log.gate import GATE
from efface.cluster.bundling.revocations import IsRevoked
from efface.cluster.control.mirrors import Mirrors
from efface.cluster.recording.collector import Collector
from efface.cluster.recording.mirrors import MirrorKeeper
from tests.simulation import archive_faults
from tests.simulation.archive import SlowStore
from tests.simulation.bundling import Backup, running_on
from tests.simulation.mirror_faults import place_away, unsettled
from tests.simulation.plain import record
from tests.simulation.restoring import as_input, destroy, restore
from tests.simulation.scripted import PATIENCE_S, reach, simulated, within
from tests.simulation.writes.test_following import deletion

FOLDER, BUCKET = "/mirror", "s3://bucket/second"


async def joined(shop):
    await shop.store(*(record(f"r{n}", f"text{n}", who=f"p{n}") for n in range(40)))
    await shop.world.until(lambda: unsettled(shop.world), PATIENCE_S)


async def problems(shop) -> str:
    return " ".join((await shop.ask("cluster")).problems)


async def work_on(shop, count, pause_s):
    """Each call at its first try. It erases the people of the first records, and deletes the last."""
    for n in range(count):
        began_s = shop.world.loop.now_s
        assert await shop.is_stored(record(f"new{n}", "fresh"))
        assert await shop.is_stored(deletion(f"r{39 - n}"))
        assert await shop.try_to_erase(f"p{n}")
        assert await shop.once("get_record", id="r20")
        assert shop.world.loop.now_s - began_s < 1
        await asyncio.sleep(pause_s)


async def require_nothing_undone(shop, count):
    await reach("the restored cluster", lambda: shop.text("r20"))
    assert [n for n in range(40) if await shop.text(f"r{n}")] == list(range(count, 40 - count))


@pytest.mark.parametrize("how", ["failing", "hanging", "unmounted"])
@pytest.mark.parametrize("mirrors", [FOLDER, BUCKET, f"{FOLDER},{BUCKET}"])
@pytest.mark.parametrize("away", ["the bundle and the snapshots", "a mirror"])
def test_with_one_place_away_all_is_acknowledged_and_a_restore_undoes_nothing(away, mirrors, how):
    @simulated(bundle_mirrors=mirrors, bundle_lease_s=20.0)
    async def script(shop):
        world, settings = shop.world, shop.world.config.settings
        await joined(shop)
        taken, empty = await shop.snapshot(), SlowStore("nowhere", world.random)
        first, second = (
            (settings.mirrors[0], empty.place) if away == "a mirror" else (shop.bundle.place, shop.archive.place)
        )
        world.stores[empty.place] = empty
        with place_away(world, first, how=how), place_away(world, second, how=how):
            await work_on(shop, 10, 2 if away == "a mirror" else 6)
            destroy(world)
        world.trusts_backups = (away, how) == ("a mirror", "unmounted")  # a new mirror was begun on the mount point
        await shop.restore(taken)
        await require_nothing_undone(shop, 10)

    script()


@simulated(bundle_mirrors=BUCKET, nodes=7)
async def test_seven_nodes_fail_over_while_the_bundle_is_away(shop):
    await joined(shop)
    taken = await shop.snapshot()
    with place_away(shop.world, shop.bundle.place):
        await work_on(shop, 1, 0)
        shop.lose(*{"n1", shop.shards[0].primary})
        await shop.store(record("later", "written"))
        await shop.erase("p1")
        await shop.store(deletion("r38"))
        destroy(shop.world)
    await shop.restore(taken)
    await require_nothing_undone(shop, 2)
    assert await shop.text("later") == "written"


@simulated(bundle_mirrors=FOLDER)
async def test_a_restore_without_the_mirror_needs_the_word(shop):
    await joined(shop)
    taken = await shop.snapshot()
    destroy(shop.world)
    shop.world.stores[FOLDER].objects.clear()
    with pytest.raises(ConfigError, match=f"Give {FOLDER} with --mirror.*--trust-backup"):
        await shop.restore(taken)
    shop.world.trusts_backups = True
    await shop.restore(taken)
    await require_nothing_undone(shop, 0)


@simulated(bundle_mirrors=FOLDER)
async def test_a_restored_cluster_that_never_wrote_to_the_bundle_leaves_the_mirror_fit_for_the_next_restore(shop):
    await joined(shop)
    taken = await shop.snapshot()
    await work_on(shop, 2, 0)
    await shop.restore(taken)
    with place_away(shop.world, shop.bundle.place, how="read-only"):
        await asyncio.sleep(10)
        destroy(shop.world)
    await shop.restore(taken)
    await require_nothing_undone(shop, 2)


@pytest.mark.parametrize("mirrors", [FOLDER, f"{FOLDER},{BUCKET}"])
def test_nodes_that_all_take_charge_after_a_restore_leave_the_mirrors_fit_for_the_next(mirrors):
    @simulated(bundle_mirrors=mirrors)
    async def script(shop):
        world = shop.world
        await joined(shop)
        taken = await shop.snapshot()
        await work_on(shop, 2, 0)
        destroy(world)
        await shop.restore(taken)
        offer, step, turns = MirrorKeeper._offer, MirrorKeeper._step, itertools.count()

        async def offer_in_turn(keeper, place):
            """Each finds the gate that the one before has opened, while the log still lacks that mark."""
            await asyncio.sleep(next(turns) % 6 * 0.3)
            return await offer(keeper, place)

        async def step_late(keeper):
            await asyncio.sleep(2 * (not keeper._state.bundle.mirrors.read))
            return await step(keeper)

        with (
            patch.object(Collector, "is_in_charge", property(lambda collector: collector._log.booted)),
            patch.multiple(MirrorKeeper, _offer=offer_in_turn, _step=step_late),
        ):
            assert await within(PATIENCE_S, lambda: world.etcd.state.bundle.mirrors.written, 0.01)
            destroy(world)
        await shop.restore(taken)
        await require_nothing_undone(shop, 2)

    script()


@simulated(bundle_mirrors=FOLDER, apart=True, bundle_lease_s=60.0)
async def test_a_claim_reaches_a_cluster_that_sees_only_the_mirror(shop):
    await joined(shop)
    taken = await shop.snapshot()
    with place_away(shop.world, shop.bundle.place), place_away(shop.world, shop.archive.place):
        await asyncio.sleep(70)
        assert await shop.once("get_record", id="r0")
        old = type(shop)(await restore(shop.clients, (taken, 0)))
        assert not await attempt(old.try_to_erase("p1"))
        assert not await within(5, lambda: old.once("get_record", id="r0"))


@simulated(bundle_mirrors=f"{FOLDER},{BUCKET}", bundle_lease_s=20.0)
async def test_one_mirror_of_two_gives_no_lease_since_a_restore_may_skip_it(shop):
    await joined(shop)
    with place_away(shop.world, shop.bundle.place), place_away(shop.world, BUCKET):
        await asyncio.sleep(21)
        assert not await within(60, lambda: shop.once("get_record", id="r0"))
        assert not await attempt(shop.try_to_erase("p1"))


@pytest.mark.parametrize("how", ["failing", "hanging", "read-only"])
@simulated(bundle_mirrors=BUCKET)
async def test_a_mirror_that_stays_away_is_shown_and_dropped_and_joins_again(shop, how):
    world = shop.world
    await joined(shop)
    with place_away(world, BUCKET, how=how):
        await work_on(shop, 10, 2)
        assert f"mirror {BUCKET} takes no writes" in await problems(shop)
        assert await within(PATIENCE_S, lambda: not world.etcd.state.bundle.mirrors.read)
        await asyncio.sleep(10)
        assert f"mirror {BUCKET} does not count" in await problems(shop)
    await world.until(lambda: unsettled(world), PATIENCE_S)
    await asyncio.sleep(5)
    assert not await problems(shop)


@pytest.mark.parametrize("is_emptied", [False, True])
@simulated(bundle_mirrors=FOLDER)
async def test_a_mirror_that_is_emptied_or_put_back_costs_no_answer(shop, is_emptied):
    await joined(shop)
    taken, older = await shop.snapshot(), dict((mirror := shop.world.stores[FOLDER]).objects)
    await asyncio.sleep(40)
    mirror.objects = {} if is_emptied else older
    await work_on(shop, 5, 3)
    await shop.world.until(lambda: unsettled(shop.world), PATIENCE_S)
    with place_away(shop.world, shop.bundle.place):
        await shop.erase("p5")
        await shop.store(deletion("r34"))
        destroy(shop.world)
    await shop.restore(taken)
    await require_nothing_undone(shop, 6)


@simulated()
async def test_a_mirror_is_added_and_dropped_while_the_cluster_runs(shop):
    world = shop.world
    await joined(shop)
    taken = await shop.snapshot()
    mirror = world.stores[FOLDER] = SlowStore(FOLDER, world.random)
    await shop.ask("put_settings", {"bundle_mirrors": FOLDER})
    assert await within(10, lambda: world.etcd.state.bundle.mirrors.written)
    with place_away(world, shop.bundle.place):
        await work_on(shop, 5, 0)
        await shop.ask("put_settings", {"bundle_mirrors": ""})
        await asyncio.sleep(100)
        assert world.etcd.state.bundle.mirrors.written, "it alone has the last erasures"
        assert "keep the former mirror" in " ".join((await shop.ask("cluster")).warnings)
    assert await within(PATIENCE_S, lambda: not mirror.objects)
    await shop.restore(taken)
    await require_nothing_undone(shop, 5)


@simulated()
async def test_a_place_that_is_in_use_or_that_a_node_cannot_see_does_not_join(shop):
    world = shop.world
    await joined(shop)
    for bad in "relative", "http://host", "/a,/b,/c":
        with pytest.raises(Refused, match="bundle_mirrors"):
            await shop.once("put_settings", {"bundle_mirrors": bad})
    world.stores["/alias"], foreign = shop.bundle, SlowStore("/foreign", world.random)
    world.stores["/foreign"], foreign.objects[GATE] = foreign, b"sealed by another cluster"
    await shop.ask("put_settings", {"bundle_mirrors": "/alias,/foreign"})
    await asyncio.sleep(15)
    assert "holds a bundle" in await problems(shop) and "another cluster's" in await problems(shop)
    assert foreign.objects == {GATE: b"sealed by another cluster"}
    world.stores[FOLDER] = SlowStore(FOLDER, world.random)
    with place_away(world, FOLDER, "n2", how="unmounted"):
        await shop.ask("put_settings", {"bundle_mirrors": FOLDER})
        await asyncio.sleep(15)
        assert "n2 cannot see it" in await problems(shop) and not world.etcd.state.bundle.mirrors.read
    await work_on(shop, 1, 0)


@simulated()
async def test_a_place_that_cannot_join_does_not_fill_with_the_tries(shop):
    mirror = shop.world.stores[BUCKET] = SlowStore(BUCKET, shop.world.random)
    with place_away(shop.world, BUCKET, "n2", how="unmounted"):
        await shop.ask("put_settings", {"bundle_mirrors": BUCKET})
        await asyncio.sleep(60)
        assert "n2 cannot see it" in await problems(shop) and len(mirror.objects) < 10


@simulated(bundle_mirrors=BUCKET)
async def test_the_bundle_moves_and_keeps_its_mirror(shop):
    world = shop.world
    await joined(shop)
    taken = await shop.snapshot()
    await archive_faults.move(world, True, True)
    await shop.settle()
    archive_faults.adopt_places(world)
    await asyncio.sleep(5)
    with place_away(world, shop.bundle.place):
        for machine in world.machines.values():  # so that none has seen the new tail
            machine.kill(power=True)
            machine.start()
            await asyncio.sleep(15)
        await shop.store(record("first", "text"))
        await work_on(shop, 3, 0)
        destroy(world)
    await shop.restore(taken)
    await require_nothing_undone(shop, 3)


@pytest.mark.parametrize("what", ["the snapshots", "the bundle"])
@simulated(bundle_mirrors=FOLDER)
async def test_a_move_that_is_tried_while_the_bundle_is_away_stops_no_erasure(shop, what):
    await joined(shop)
    taken = await shop.snapshot()
    with place_away(shop.world, shop.bundle.place):
        await archive_faults.move(shop.world, what == "the snapshots", what == "the bundle")
        await asyncio.sleep(5)
        await work_on(shop, 3, 5)
    await shop.restore(taken)
    await require_nothing_undone(shop, 3)


@pytest.mark.parametrize(("delay_s", "others"), [(0.4, 0), (2.5, 400)])
@simulated(bundle_mirrors=BUCKET)
async def test_old_disks_are_told_by_a_slow_mirror_however_long_it_takes_to_read(shop, delay_s, others):
    world = shop.world
    await joined(shop)
    await asyncio.sleep(5)
    with place_away(world, shop.bundle.place):
        backup = Backup(world)
        for number in range(1 + others):
            await shop.erase(f"p{number}")
        for machine in world.machines.values():
            machine.kill(power=True)
    world.stores[BUCKET]._travel = lambda: asyncio.sleep(delay_s)
    with running_on(world, backup):
        assert not await within(100, lambda: shop.once("get_record", id="r0"), 2)
    assert await within(100, lambda: shop.is_stored(record("later", "text")), 2)


@patch("efface.cluster.bundling.lease_monitor.COMPARE_S", 3.0)
@simulated(bundle_mirrors=FOLDER)
async def test_the_nodes_start_though_one_try_cannot_read_all_that_an_outage_of_the_snapshots_has_left(shop):
    world = shop.world
    await joined(shop)
    await shop.snapshot()
    with patch("efface.cluster.recording.writer.SEGMENT_S", 0.0), place_away(world, shop.archive.place):
        for number in range(300):
            await shop.erase(f"q{number}")
        for machine in world.machines.values():
            machine.kill(power=True)
    shop.bundle._travel = lambda: asyncio.sleep(0.2)
    for machine in world.machines.values():
        machine.start()
    assert await within(60, lambda: shop.once("get_record", id="r0"), 2)


@simulated(bundle_mirrors=FOLDER)
async def test_old_disks_are_told_by_an_erasure_that_only_the_mirror_has(shop):
    world = shop.world
    await joined(shop)
    await asyncio.sleep(5)
    with place_away(world, shop.bundle.place):
        backup = Backup(world)
        await shop.erase("p0")
        for machine in world.machines.values():
            machine.kill(power=True)
    with running_on(world, backup):
        assert not await within(30, lambda: shop.once("get_record", id="r0"))


@simulated(bundle_mirrors=FOLDER)
async def test_a_node_with_no_majority_finds_a_revocation_that_only_the_mirror_has(shop):
    world = shop.world
    await joined(shop)
    token = await shop.ask("create_token", s.NewToken("read"))
    await asyncio.sleep(5)
    world.machines["n3"].kill(power=True)
    with place_away(world, shop.bundle.place):
        await shop.ask("revoke_token", id=token.id)
        shop.lose("n1", "n2")
    world.machines["n3"].start()
    await asyncio.sleep(5)
    assert await is_revoked(world, token.id)
    with place_away(world, FOLDER), pytest.raises(Unavailable, match="cannot tell"):
        await is_revoked(world, "another")


@pytest.mark.parametrize("before", ["", BUCKET])
def test_a_node_that_has_missed_a_change_of_mirrors_finds_a_revocation_that_only_the_new_one_has(before):
    @simulated(bundle_mirrors=before)
    async def script(shop):
        world = shop.world
        await joined(shop)
        token = await shop.ask("create_token", s.NewToken("read"))
        await asyncio.sleep(5)
        world.machines["n3"].kill(power=True)
        world.stores[FOLDER] = SlowStore(FOLDER, world.random)
        await shop.ask("put_settings", {"bundle_mirrors": FOLDER})
        assert await within(PATIENCE_S, lambda: [*world.etcd.state.bundle.mirrors.read.values()] == [FOLDER])
        await asyncio.sleep(5)
        with place_away(world, shop.bundle.place):
            await shop.ask("revoke_token", id=token.id)
            shop.lose("n1", "n2")
        with place_away(world, FOLDER):
            world.machines["n3"].start()
            await asyncio.sleep(5)
            with pytest.raises(Unavailable, match="cannot tell"):
                await is_revoked(world, token.id)
        assert await is_revoked(world, token.id)
        assert not await is_revoked(world, "another")

    script()


def test_an_old_copy_of_a_mirror_does_not_stand_for_the_one_that_is_joining_in_its_place():
    both = {"3-old": FOLDER, "12-new": FOLDER}
    assert Mirrors({"12-new": FOLDER}, both).has_joined_again("3-old", "12-new")
    assert not Mirrors({"3-old": FOLDER}, both).has_joined_again("12-new", "3-old")
    assert not Mirrors({"3-old": FOLDER}, both).has_joined_again("3-old", "12-new")


async def is_revoked(world, token_id):
    log = world.machines["n3"].ends[Address("n3", "log")]
    return await world.loop.start(log.process, log.handlers[IsRevoked](IsRevoked(token_id)))


@simulated(bundle_mirrors=FOLDER)
async def test_a_restore_from_old_folders_with_no_bundle_keeps_the_erasures_that_a_mirror_has(shop):
    world = shop.world
    await joined(shop)
    await asyncio.sleep(15)
    backup = Backup(world)
    await shop.erase("p0")
    destroy(world)
    shop.bundle.objects.clear()
    world.trusts_backups = True
    await restore(shop.clients, (None, 0), folders=as_input(world, backup, without=["bundle"]))
    await reach("the restored cluster", lambda: shop.text("r1"))
    assert not await shop.text("r0")
