"""From seven nodes up, a lost shard comes back by itself if no acknowledged write is missing, or else says why."""

import asyncio
import os
from contextlib import contextmanager, nullcontext
from dataclasses import replace
from functools import partial
from unittest.mock import AsyncMock, patch

import pytest

from efface.base.errors import Unavailable
from efface.base.tasks import insist
from efface.bundle.recovery_records import items_key, manifest_of, recovery_segment_of
from efface.placement.lost import LEAST_LOST_S
from efface.shard.recovery import completeness, replay, upkeep, write_backups
from efface.shard.recovery.saving import Saving
from efface.shard.recovery.witnessing import Witnessing
from efface.shard.replication.recruiting import RESTART_S
from efface.snapshots.restore.loading import Loader
from tests.set_up import need
from tests.simulation.bundle.test_recovery_records import checkpoint, fill_a_recovery_segment, manifests_of
from tests.simulation.bundle.test_write_backups import begin, copied
from tests.simulation.control_log.test_recovery import LOST, apart
from tests.simulation.control_log.test_restored_etcd import OUTSIDE_ETCD
from tests.simulation.erasure.test_markers import KEEP_S, is_forgotten
from tests.simulation.faults import Faults
from tests.simulation.mirror_faults import place_away, unsettled
from tests.simulation.plain import record
from tests.simulation.redactions import CARD, first_version, redact
from tests.simulation.schedule import FAULT_PHASE_S, shape_of, simulate
from tests.simulation.scripted import PATIENCE_S, reach, simulated, within, without_interim_snapshots
from tests.simulation.settling import RECOVERY_S, settle
from tests.simulation.workload import Workload
from tests.simulation.writes.test_following import deletion, note

SCHEDULES = int(os.environ.get("EFFACE_LOST_SHARD_SCHEDULES", "2"))
SEVEN = {"nodes": 7, "evict_after_s": 5.0}
LONG_S = 4 * LEAST_LOST_S


@pytest.fixture
def early_checkpoints():
    with patch("efface.shard.recovery.upkeep.TIDY_S", 4.0), patch("efface.cluster.recording.collector.COLLECT_S", 2.0):
        yield


def switch_off(shop, at: int = 0) -> list:
    """The machines of a shard's replicas."""
    machines = [shop.world.machines[name] for name in shop.shards[at].members]
    for machine in machines:
        machine.kill(power=True)
    return machines


def is_back(shop) -> bool:
    state = shop.world.etcd.state
    return bool(state.losses.reloaded_at) and not state.losses.unproven


async def says(shop, gap: str) -> bool:
    return any(gap in problem for problem in (await shop.ask("cluster")).problems)


def has_keys(shop, machines) -> bool:
    return all(machine.name in shop.shards[0].holders for machine in machines)


@simulated(**SEVEN)
async def test_a_lost_shards_erasure_completes_with_no_operator(shop):
    await begin(shop)
    await shop.store(record("a", CARD, who="ada"), record("b", "kept"), record("gone", "text"), first_version("r"))
    await shop.store(note("hers", CARD, "a", "b"), note("his", "summary", "b"))
    await shop.store(deletion("gone"), deletion("early"))
    await redact(shop, "r")
    shop.lose(*(lost := shop.shards[0].holders))
    erasure = await shop.erase("ada")
    assert (await shop.status_after(90, erasure)).state == "complete"
    assert {(name, "revoked") for name in lost} <= await shop.outcomes(erasure)
    assert [await shop.found(word) for word in (CARD, "text", "kept", "clean")] == [[], [], ["b"], ["r"]]
    assert await shop.found("summary") == ["his"] and await shop.embedded() >= {"kept", "summary"}
    assert CARD.encode() not in copied(shop) and not (await shop.ask("cluster")).warnings


@simulated(nodes=7)
async def test_a_shard_is_left_alone_for_as_long_as_a_restart_may_take(shop):
    await begin(shop)
    switch_off(shop)
    await asyncio.sleep(RESTART_S - 5)
    assert not shop.world.etcd.state.losses.reloaded_at
    assert await within(30, lambda: shop.has_text("early", "text"))
    assert await shop.is_stored(record("new", "text"))


@pytest.mark.parametrize("at", [0, 1])
@simulated(shards=2, **SEVEN)
async def test_a_tenant_that_has_spread_since_the_snapshot_loses_nothing(shop, at):
    names = sorted(f"r{number}" for number in range(40))
    await shop.store(*(record(name, "first") for name in names))
    await shop.snapshot()
    await shop.spread(2)
    await shop.store(*(record(name, "second") for name in names[:20]), deletion(names[-1]))
    shop.lose(*shop.shards[at].members)
    erasure = await shop.erase(f"of {names[-2]}")
    await shop.certificate(erasure)
    assert is_back(shop)
    assert (await shop.found("second"), await shop.found("first")) == (names[:20], names[20:-2])


@simulated(**SEVEN)
async def test_replicas_that_are_only_cut_off_lose_no_write_and_bring_nobody_back(shop):
    await begin(shop)
    await shop.store(record("a", CARD, who="ada"))
    world, cut_off = shop.world, set(shop.shards[0].members)
    shop = shop.through(min(world.machines.keys() - cut_off))
    with Faults(shop.clients).cut(lambda sender, to: (sender.node in cut_off) != (to.node in cut_off)):
        await shop.erase("ada")
        assert await within(60, lambda: is_back(shop), 0.01)
    await shop.store(record("later", "text"))
    await shop.settle()
    assert (await shop.found("text"), await shop.found(CARD)) == (["early", "later"], [])


async def damage_a_write_backup(shop):
    [(number, manifest)] = manifests_of(shop)
    for key in need(manifest.write_backups, "a carbon"):
        shop.bundle.objects[recovery_segment_of(number, items_key(key))] = b"damaged"


async def lose_a_recovery_segment(shop):
    [(number, manifest)] = manifests_of(shop)
    del shop.bundle.objects[recovery_segment_of(number, next(iter(need(manifest.recovery_segments, "a sheet"))))]


async def lose_the_manifest(shop):
    del shop.bundle.objects[manifest_of(0)]


async def lose_the_snapshots(shop):
    for name in [name for name in shop.archive.objects if name.startswith("content-")]:
        del shop.archive.objects[name]


DAMAGE = {
    "carbon": (damage_a_write_backup, completeness.DAMAGED),
    "sheet": (lose_a_recovery_segment, completeness.DAMAGED),
    "binder": (lose_the_manifest, completeness.NO_MANIFEST),
    "snapshot": (lose_the_snapshots, completeness.NO_SNAPSHOT),
}


async def write_around_a_snapshot(shop):
    """Afterwards only the snapshot has the first record, and only a write backup the second."""
    await begin(shop)
    await checkpoint(shop)
    await shop.snapshot()
    await reach("the copies to build on it", lambda: b"early" not in copied(shop))
    await fill_a_recovery_segment(shop)
    await shop.store(record("late", "text"))
    await checkpoint(shop)


@contextmanager
def after_the_first_look(harm):
    async def reload(loader, number, reload):
        await (harms.pop()() if harms else asyncio.sleep(0))
        await really_reload(loader, number, reload)

    really_reload, harms = Loader.reload, [harm]
    with patch.object(Loader, "reload", reload):
        yield


@pytest.mark.parametrize(
    ("what", "is_late", "then"),
    [
        *((what, True, "a replica returns") for what in DAMAGE),
        *((what, False, "the operator gives it up") for what in DAMAGE),
        ("carbon", False, "a replica returns"),
        ("carbon", True, "the operator gives it up"),
    ],
)
@pytest.mark.usefixtures("early_checkpoints")
@simulated(**SEVEN)
async def test_a_shard_that_may_lack_a_write_waits_and_keeps_its_keys(shop, what, is_late, then):
    await write_around_a_snapshot(shop)
    (harm, gap), machines = DAMAGE[what], switch_off(shop)
    with after_the_first_look(lambda: harm(shop)) if is_late else nullcontext(await harm(shop)):
        assert await within(LONG_S, lambda: says(shop, gap)), (await shop.ask("cluster")).problems
    await asyncio.sleep(LEAST_LOST_S)
    assert has_keys(shop, machines) and not await shop.is_stored(record("new", "text"))
    assert not await within(1, lambda: shop.once("get_record", id="early"))
    assert bool(shop.world.etcd.state.losses.reloaded_at) == (is_late or what == "snapshot")
    if then == "a replica returns":
        machines[-1].start()
        assert await within(60, lambda: shop.has_text("early", "text")) and await shop.has_text("late", "text")
    else:
        await shop.give_up_first_shard()
    await shop.store(record("new", "text"))
    assert await within(10, lambda: is_silent_about(shop, gap))


async def is_silent_about(shop, gap: str) -> bool:
    return not await says(shop, gap)


@pytest.mark.usefixtures("early_checkpoints")
@simulated(**SEVEN)
async def test_a_bundle_that_goes_back_to_an_older_copy_proves_nothing(shop):
    await write_around_a_snapshot(shop)
    older = dict(shop.bundle.objects)
    await shop.store(record("last", "text"))
    await checkpoint(shop)
    await asyncio.sleep(upkeep.TIDY_S)
    machines = switch_off(shop)
    shop.bundle.objects.clear()
    shop.bundle.objects.update(older)
    assert await within(LONG_S, lambda: says(shop, completeness.NO_MANIFEST)) and has_keys(shop, machines)
    for machine in machines:
        machine.start()
    assert await within(60, lambda: shop.has_text("last", "text"))


async def waits_for_its_replicas(shop, machines, gap: str) -> None:
    assert await within(LONG_S, lambda: says(shop, gap)), (await shop.ask("cluster")).problems
    assert not await within(LONG_S, lambda: shop.once("get_record", id="early")) and has_keys(shop, machines)
    for machine in machines:
        machine.start()
    assert await within(60, lambda: shop.has_text("last", "text"))


def put_back(store, older: dict) -> None:
    store.objects.clear()
    store.objects.update(older)


def witness_of(shop):
    named = shop.world.etcd.state.bundle.witnesses[0][shop.shards[0].term]
    return named.node and shop.world.machines[named.node]


@pytest.mark.parametrize("is_late", [False, True])
@pytest.mark.parametrize("goes_by", ["an entry", "a checkpoint"])
@simulated(**SEVEN)
async def test_a_bundle_that_goes_back_by_one_write_proves_nothing(shop, goes_by, is_late):
    async def go_back():
        put_back(shop.bundle, older)

    await begin(shop)
    await shop.snapshot()
    await shop.store(record("late", "text"))
    older = dict(shop.bundle.objects)
    with patch.object(write_backups, "ENTRY_ITEMS", 1) if goes_by == "a checkpoint" else nullcontext():
        await shop.store(record("last", "text"))
    machines = switch_off(shop)
    with after_the_first_look(go_back) if is_late else nullcontext(await go_back()):
        await waits_for_its_replicas(shop, machines, completeness.WENT_BACK)


@pytest.mark.parametrize("goes_back", [False, True])
@simulated(nodes=7)
async def test_an_operator_who_gives_the_shard_up_is_warned_of_an_older_bundle(shop, goes_back):
    await begin(shop)
    older = dict(shop.bundle.objects)
    await shop.store(record("last", "text"))
    shop.lose(*shop.shards[0].holders)
    if goes_back:
        put_back(shop.bundle, older)
    await shop.give_up_first_shard()
    await shop.store(record("new", "other"))
    await asyncio.sleep(5)
    assert await shop.found("text") == (["early"] if goes_back else ["early", "last"])
    assert any("has lost copies of writes" in each for each in (await shop.ask("cluster")).warnings) == goes_back


@simulated(bundle_mirrors="/mirror", **SEVEN)
async def test_a_mirror_that_goes_back_proves_nothing(shop):
    await begin(shop)
    await (world := shop.world).until(lambda: unsettled(world), PATIENCE_S)
    older = dict((mirror := world.stores["/mirror"]).objects)
    with place_away(world, shop.bundle.place):
        await shop.store(record("last", "text"))
        machines = switch_off(shop)
    put_back(mirror, older)
    await waits_for_its_replicas(shop, machines, completeness.WENT_BACK)


@simulated(nodes=9, evict_after_s=5.0)
async def test_a_new_primary_that_is_lost_at_once_does_not_hide_an_older_bundle(shop):
    await begin(shop)
    older, first = dict(shop.bundle.objects), shop.world.machines[shop.shards[0].primary]
    await shop.store(record("last", "text"))
    with patch.object(write_backups.WriteBackups, "_take_up", lambda _: asyncio.Event().wait()):
        first.kill(power=True)
        put_back(shop.bundle, older)
        await reach("a new fold", lambda: manifests_of(shop)[0][1].ends, 0.001)
        machines = {first, *switch_off(shop)}
    await waits_for_its_replicas(shop, sorted(machines, key=lambda each: each.name), completeness.WENT_BACK)


@simulated(nodes=9, evict_after_s=5.0)
async def test_a_shard_waits_if_its_witness_has_forgotten(shop):
    await begin(shop)
    await shop.store(record("last", "text"))
    witness, machines = witness_of(shop), switch_off(shop)
    witness.kill()
    witness.start()
    await waits_for_its_replicas(shop, machines, completeness.NO_WITNESS)


@pytest.mark.parametrize("then", ["a write comes", "the shard is idle"])
@simulated(nodes=9, evict_after_s=5.0)
async def test_a_witness_that_is_lost_earlier_holds_nothing_up(shop, then):
    await begin(shop)
    (witness := witness_of(shop)).kill()
    if then == "a write comes":
        assert await shop.is_stored(record("last", "text")) and witness_of(shop) is not witness
    else:
        witness.start()
        assert await within(3 * upkeep.TIDY_S, lambda: not witness_of(shop))
    switch_off(shop)
    assert await within(LONG_S, lambda: is_back(shop)) and await shop.has_text("early", "text")


@simulated(**SEVEN, **OUTSIDE_ETCD)
async def test_an_idle_shard_takes_writes_while_an_outside_etcd_is_down_though_its_witness_has_restarted(shop):
    await begin(shop)
    (witness := witness_of(shop)).kill()
    witness.start()
    await asyncio.sleep(3 * upkeep.TIDY_S)
    with patch.object(type(shop.world.etcd), "_has_quorum", lambda *_: False):
        assert await shop.is_stored(record("last", "text"))
    switch_off(shop)
    assert await within(LONG_S, lambda: is_back(shop)) and await shop.has_text("last", "text")


@pytest.mark.parametrize("is_late", [False, True])
@simulated(bundle_mirrors="/mirror", **SEVEN)
async def test_a_write_that_only_a_mirror_has_is_waited_for(shop, is_late):
    await begin(shop)
    await (world := shop.world).until(lambda: unsettled(world), PATIENCE_S)
    with place_away(world, shop.bundle.place):
        await shop.store(record("late", "text"))
        switch_off(shop)
    if is_late:
        await reach("a give-up", lambda: world.etcd.state.losses.unproven, 0.001)
    with place_away(world, "/mirror"):
        assert await within(LONG_S, lambda: says(shop, completeness.NO_ENTRIES))
        assert not await within(LONG_S, lambda: shop.once("get_record", id="early"))
    assert await within(PATIENCE_S, lambda: shop.has_text("late", "text"))


@without_interim_snapshots()
@patch.object(write_backups, "SMALL_SHARD_ITEMS", 0)
@simulated(**SEVEN)
async def test_writes_from_before_the_copies_began_are_waited_for(shop):
    with patch("efface.shard.recovery.write_backups.archive_for", lambda _: ""):
        await shop.store(record("early", "text"))
    await shop.store(record("late", "text"))
    machines = switch_off(shop)
    assert await within(LONG_S, lambda: says(shop, completeness.NO_SNAPSHOT))
    assert has_keys(shop, machines) and not shop.world.etcd.state.losses.reloaded_at


@simulated(**SEVEN)
async def test_a_shard_that_has_made_no_copies_waits(shop):
    with patch("efface.shard.recovery.write_backups.archive_for", lambda _: ""):
        await begin(shop)
        await shop.store(record("late", "text"))
        switch_off(shop)
    assert await within(LONG_S, lambda: says(shop, completeness.NO_COPIES))


@pytest.mark.usefixtures("early_checkpoints")
@simulated(**SEVEN)
async def test_a_replica_that_returns_with_an_empty_disk_proves_nothing(shop):
    await write_around_a_snapshot(shop)
    machines = switch_off(shop)
    with after_the_first_look(lambda: damage_a_write_backup(shop)):
        await reach("the gap", lambda: says(shop, completeness.DAMAGED))
    machines[0].swap_disk(None)
    machines[0].start()
    assert not await within(LONG_S, lambda: shop.once("get_record", id="early"))
    machines[1].start()
    assert await within(60, lambda: shop.has_text("late", "text"))


@pytest.mark.usefixtures("early_checkpoints")
@simulated(**SEVEN)
async def test_a_replica_that_returns_needs_no_snapshot_whose_place_hangs(shop):
    await write_around_a_snapshot(shop)
    machines = switch_off(shop)
    with after_the_first_look(asyncio.Event().wait):
        await reach("a give-up", lambda: shop.world.etcd.state.losses.unproven)
        with patch.object(Loader, "reload", AsyncMock()):
            machines[0].start()
            assert await within(30, lambda: shop.has_text("late", "text")) and await shop.has_text("early", "text")


@simulated(nodes=7)
async def test_replicas_that_return_late_bring_back_what_the_bundle_has_lost_without_a_trace(shop):
    await begin(shop)
    with patch.object(Saving, "_append", AsyncMock()), patch.object(Witnessing, "tell", AsyncMock()):
        await shop.store(record("late", "text"))
    machines = switch_off(shop)
    assert await within(RESTART_S + 30, lambda: is_back(shop)) and await shop.found("text") == ["early"]
    machines[0].start()
    assert await within(60, lambda: shop.has_text("late", "text"))


@simulated(shards=2, **SEVEN)
async def test_old_replicas_keep_their_keys_until_the_moved_records_are_loaded(shop):
    await shop.store(*(record(f"r{number}", "text") for number in range(20)))
    await shop.snapshot()
    await shop.spread(2)
    with patch.object(Loader, "_load_moved", side_effect=Unavailable("not yet")) as load:
        machines = switch_off(shop, 1)
        await reach("the rest to be loaded", lambda: load.called and shop.shards[1].trusted)
        await asyncio.sleep(LONG_S)
        assert all(machine.name in shop.shards[1].holders for machine in machines)
    await reach("the load to end", lambda: is_back(shop))
    assert len(await shop.found("text")) == 20


@simulated(nodes=9, evict_after_s=5.0)
async def test_a_second_loss_during_the_load_loses_nothing(shop):
    await begin(shop)
    await shop.store(record("late", "text"))
    shop.lose(*shop.shards[0].members)
    await reach("a give-up", lambda: shop.world.etcd.state.losses.unproven, 0.001)
    shop.lose(shop.shards[0].primary)
    assert await within(PATIENCE_S, lambda: shop.has_text("late", "text")) and await shop.has_text("early", "text")


@simulated(nodes=11, evict_after_s=5.0)
async def test_a_shard_needs_no_second_give_up_if_its_new_primary_is_lost_before_its_first_merge(shop):
    await shop.store(record("a", "text"))
    await shop.snapshot()
    shop.lose(*shop.shards[0].members)
    with patch.object(replay, "replay_backups", side_effect=Unavailable("not yet")) as replay_backups:
        await shop.give_up_first_shard()
        await reach("the refill to end", lambda: replay_backups.called)
        shop.lose(shop.shards[0].primary)
    assert await within(60, lambda: shop.once("get_record", id="a"), 5), (await shop.ask("cluster")).problems


@patch("efface.base.config.voters.MOST_VOTERS", 3)
@simulated(nodes=7, voters=3)
async def test_a_shard_serves_without_its_third_node_after_the_other_two_have_left_a_fork(shop):
    await shop.store(record("a", "text"))
    with Faults(shop.clients).cut(apart(LOST)):  # these two voters log the first snapshot, and the rest do not hear
        await reach("a new era", lambda: shop.world.machines["n4"].era.number)
        await reach("a start in it", lambda: not {"n4", "n5"} <= set(shop.world.etcd.state.awaited))
        shop.lose("n3")
    assert await within(300, lambda: shop.once("get_record", id="a"), 5)


@simulated(deleted_keep_s=KEEP_S, **SEVEN)
async def test_markers_are_forgotten_again_once_the_old_replicas_are_revoked(shop):
    await shop.store(record("early", "text"))
    shop.lose(*shop.shards[0].members)
    await shop.store(deletion("early"))
    assert await within(PATIENCE_S, lambda: is_forgotten(shop, "early"))


async def lose_a_shard_under_faults(clients):
    """Its nodes never return, or return at some point of its load."""
    world, workload = clients.world, Workload(clients)
    faults, rng = Faults(clients), world.random
    for _ in range(2):
        await insist(workload.add_tenant)

    async def lose():
        await asyncio.sleep(rng.uniform(1, FAULT_PHASE_S))
        await world.until(lambda: is_exposed(world.etcd.state), PATIENCE_S)
        machines = [world.machines[name] for name in rng.choice(world.etcd.state.shards).members[:3]]
        await asyncio.gather(*map(stay_off, machines))

    async def stay_off(machine):
        if rng.random() < 0.7:
            machine.gone, machine.holds = True, machine.holds + 1
            machine.kill(power=True)
        else:
            async with faults.down(machine):
                await asyncio.sleep(LEAST_LOST_S + rng.uniform(3, 9))

    await asyncio.gather(workload.run(3 * FAULT_PHASE_S), faults.run(3 * FAULT_PHASE_S), lose())
    await workload.finish()
    ends_s = world.loop.now_s + RECOVERY_S
    async with asyncio.timeout(RECOVERY_S):  # any fault takes a bare majority. `settle` would repeat these one by one
        for name in [name for name, erasure in clients.history.erasures.items() if not erasure.id]:
            await insist(partial(clients.erase, name))
    await settle(clients, workload.recipes, ends_s - world.loop.now_s)
    clients.counts["given_up"] += len(world.etcd.state.losses.reloaded_at)


def is_exposed(state) -> str | None:
    snapshots = state.snapshots
    is_covered = (
        len(snapshots.write_backup_bases) == len(state.shards) and snapshots.newest_current >= snapshots.least_base
    )
    return None if is_covered and not state.undealt() else "the first snapshot or some key shares are awaited"


@pytest.mark.parametrize("seed", range(SCHEDULES))
@patch.object(Faults, "only", ("kill", "kill_process", "pause_process", "flaky_network", "flaky_archive", "skew_clock"))
def test_every_promise_is_kept_with_no_operator_when_a_shard_is_lost_under_load(seed):
    shape = replace(shape_of(seed), nodes=(7, 9)[seed % 2], encrypt=True, evict_after_s=5.0)
    assert simulate(seed, lose_a_shard_under_faults, shape).failure is None
