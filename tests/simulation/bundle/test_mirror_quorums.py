"""Only the operator changes how many places a reply waits for, and an erasure outlasts one place that goes back."""

import asyncio
import contextlib
from pathlib import Path
from unittest.mock import patch

import pytest

from efface.base.config.settings import ConfigError
from efface.base.tasks import attempt
from efface.bundle.recovery_log.gate import GATE
from efface.bundle.recovery_records import manifest_of
from efface.cli.restore import Stop, _check
from efface.cluster.control.mirrors import Mirrors
from efface.cluster.recording.needs import Barrier
from efface.snapshots.restore import restoration
from tests.simulation.archive import SlowStore
from tests.simulation.bundle.test_mirrors import BUCKET, FOLDER, joined, problems, require_nothing_undone, work_on
from tests.simulation.mirror_faults import place_away, unsettled
from tests.simulation.plain import record
from tests.simulation.restoring import at_once, destroy
from tests.simulation.scripted import PATIENCE_S, reach, simulated, within
from tests.simulation.writes.test_following import deletion

BOTH = f"{FOLDER},{BUCKET}"


def known(shop) -> Mirrors:
    return shop.world.etcd.state.bundle.mirrors


async def require_no_reply_from_one_mirror(shop):
    with place_away(shop.world, shop.bundle.place):
        assert not await attempt(shop.try_to_erase("p30"))
        assert not await attempt(shop.is_stored(deletion("r30")))


@simulated(bundle_mirrors=BOTH)
async def test_one_of_two_mirrors_acknowledges_nothing_alone_however_long_the_other_is_away(shop):
    await joined(shop)
    with place_away(shop.world, BUCKET):
        await work_on(shop, 10, 12)
        assert f"mirror {BUCKET} takes no writes" in await problems(shop)
        await require_no_reply_from_one_mirror(shop)


@pytest.mark.parametrize("before", ["", FOLDER, f"{FOLDER},/former"])
def test_a_second_mirror_that_has_never_worked_counts_as_away(before):
    @simulated(bundle_mirrors=before)
    async def script(shop):
        world = shop.world
        await joined(shop)
        world.stores.setdefault(FOLDER, SlowStore(FOLDER, world.random))
        foreign = world.stores[BUCKET] = SlowStore(BUCKET, world.random)
        foreign.objects[GATE] = b"sealed by another cluster"
        await shop.ask("put_settings", {"bundle_mirrors": BOTH})
        await work_on(shop, 10, 12)
        await require_no_reply_from_one_mirror(shop)
        assert foreign.objects == {GATE: b"sealed by another cluster"}
        foreign.objects.clear()
        await asyncio.sleep(15)
        with place_away(world, shop.bundle.place):
            assert await shop.try_to_erase("p31")

    script()


@pytest.mark.parametrize("how", ["failing", "hanging"])
@simulated(bundle_mirrors=BOTH)
async def test_the_operator_takes_out_two_mirrors_that_are_both_away(shop, how):
    await joined(shop)
    await shop.snapshot()
    with place_away(shop.world, FOLDER, how=how), place_away(shop.world, BUCKET, how=how):
        await asyncio.sleep(60)
        assert "or you take them out of bundle_mirrors" in await problems(shop)
        await shop.ask("put_settings", {"bundle_mirrors": ""})
        assert await within(30, lambda: not known(shop).written)
        await shop.store(deletion("r0"))


@pytest.mark.parametrize("fate", ["away", "emptied"])
@simulated(bundle_mirrors=BOTH, nodes=7, evict_after_s=45.0)
async def test_a_shard_that_is_lost_along_with_one_of_two_mirrors_comes_back_whole(shop, fate):
    world = shop.world
    await joined(shop)
    await shop.snapshot()
    await shop.store(record("late", "written"))
    await asyncio.sleep(5)
    shop.lose(*shop.shards[0].in_sync)
    world.stores[BUCKET].trouble = float(fate == "away")
    if fate == "emptied":
        world.stores[BUCKET].objects.clear()
    assert await within(200, lambda: shop.once("get_record", id="late"), 2)
    world.stores[BUCKET].trouble = 0.0


@pytest.mark.parametrize("is_logged", [False, True])
@pytest.mark.parametrize("mirrors", [FOLDER, BOTH])
def test_a_loss_while_an_emptied_mirror_joins_again_needs_the_word_only_if_there_is_no_other(mirrors, is_logged):
    @simulated(bundle_mirrors=mirrors)
    async def script(shop):
        world, mirror = shop.world, shop.world.stores[FOLDER]
        await joined(shop)
        taken = await shop.snapshot()
        await work_on(shop, 2, 0)
        before = known(shop).written
        with patch.object(Barrier, "is_passed", return_value=False):
            mirror.objects.clear()
            assert await within(PATIENCE_S, lambda: GATE in mirror.objects, 0.001)
            await asyncio.sleep(5 * is_logged)
            assert unsettled(world) and (known(shop).written != before) == is_logged
            destroy(world)
        if mirrors == FOLDER:
            with pytest.raises(ConfigError, match=r"not given as it left it.*--trust-backup"):
                await shop.restore(taken)
            world.trusts_backups = True
        await shop.restore(taken)
        await require_nothing_undone(shop, 2)

    script()


@simulated(bundle_mirrors=BOTH)
async def test_a_restore_reads_a_former_mirror_too_and_keeps_the_two_of_the_setting(shop):
    world = shop.world
    await joined(shop)
    taken, world.stores["/third"] = await shop.snapshot(), SlowStore("/third", world.random)
    with patch.object(Barrier, "is_passed", return_value=False):
        await shop.ask("put_settings", {"bundle_mirrors": f"{FOLDER},/third"})
        await reach("the change", lambda: "/third" in known(shop).written.values())
        await work_on(shop, 2, 0)
        destroy(world)
    source = restoration.Source
    with patch.object(restoration, "Source", lambda *a, **k: source(*a, **k | {"mirrors": [BUCKET, FOLDER, "/third"]})):
        await shop.restore(taken)
    await require_nothing_undone(shop, 2)


def test_a_mirror_that_has_joined_again_has_all_of_the_control_log_that_its_reader_lacks():
    both, sets = {"3-old": FOLDER, "12-new": FOLDER}, [["3-old"], ["12-new"]]
    joined_again, joining = (Mirrors({mark: FOLDER}, both, False, write_sets=sets) for mark in ("12-new", "3-old"))
    assert joined_again.suffice_for_control_log(["12-new"]) and not joined_again.suffice(["12-new"])
    assert not joined_again.suffice_for_control_log(["3-old"]) and not joining.suffice_for_control_log(["12-new"])


@pytest.mark.parametrize("lack", ["nothing", "the mirror", "a recovery manifest"])
@simulated(bundle_mirrors=FOLDER)
async def test_the_check_of_a_restore_fails_if_the_restore_would_need_the_word(shop, lack):
    world, settings = shop.world, shop.world.config.settings
    await joined(shop)
    await shop.snapshot()
    await shop.store(deletion("r0"))
    await asyncio.sleep(70)
    destroy(world)
    if lack == "a recovery manifest":
        del shop.bundle.objects[manifest_of(0)]
    places, mirrors = (settings.snapshot_dir, settings.bundle_path), [FOLDER] * (lack != "the mirror")

    def open_store(place):
        return next(store for its, store in world.stores.items() if Path(its).name == Path(place).name)

    failure = contextlib.nullcontext() if lack == "nothing" else pytest.raises(Stop, match="needs --trust-backup")
    with patch.object(restoration, "open_store", open_store), at_once(), failure:
        await _check(restoration.Source(*places, world.recovery_key, None, mirrors=mirrors))


def test_readers_need_a_mirror_of_each_set_that_writers_may_have_used():
    read = {"a": FOLDER, "old": BUCKET, "new": BUCKET}
    replacing = Mirrors({"a": FOLDER, "new": BUCKET}, read, False, write_sets=[["a", "old"], ["a", "new"]])
    assert replacing.suffice(["a"]) and replacing.suffice(["old", "new"]) and not replacing.suffice(["new"])
    of_version_7 = Mirrors(replacing.written, read, False)
    assert of_version_7.suffice(read) and not of_version_7.suffice(["a", "new"])


@pytest.mark.parametrize("how", ["failing", "hanging"])
@simulated(bundle_mirrors=FOLDER)
async def test_a_restore_has_the_erasures_of_the_only_mirror_that_has_gone_back(shop, how):
    world = shop.world
    await joined(shop)
    taken = await shop.snapshot()
    with place_away(world, shop.bundle.place, how=how):
        older = dict(world.stores[FOLDER].objects)
        for number in range(3):
            await shop.erase(f"p{number}")
        destroy(world)
    world.stores[FOLDER].objects = older
    await shop.restore(taken)
    await reach("the restored cluster", lambda: shop.text("r20"))
    assert [n for n in range(4) if await shop.text(f"r{n}")] == [3]


@simulated(bundle_mirrors=FOLDER)
async def test_a_restore_needs_the_word_if_the_notes_show_entries_that_no_place_has(shop):
    world = shop.world
    await joined(shop)
    taken = await shop.snapshot()
    with place_away(world, shop.bundle.place):
        older = dict(world.stores[FOLDER].objects)
        with place_away(world, shop.archive.place):
            await shop.erase("p0")
        await shop.erase("p1")
        destroy(world)
    world.stores[FOLDER].objects = older
    with pytest.raises(ConfigError, match=r"has gone back.*--trust-backup"):
        await shop.restore(taken)


@simulated(bundle_mirrors=BOTH)
async def test_an_erasure_that_neither_mirror_has_taken_shows_an_old_copy_of_the_bundle(shop):
    world = shop.world
    await joined(shop)
    taken = await shop.snapshot()
    with place_away(world, FOLDER), place_away(world, BUCKET):
        older = dict(shop.bundle.objects)
        await shop.erase("p0")
        destroy(world)
    shop.bundle.objects = older
    assert not await shop.try_to_restore(taken)
