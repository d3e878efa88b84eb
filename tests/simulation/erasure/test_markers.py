"""When the marker of a deleted record is forgotten. Each flaw that models/markers.py catches has its case here."""

import asyncio

import pytest

from efface.api import schemas as s
from tests.set_up import need
from tests.simulation import inspection
from tests.simulation.plain import record, summary
from tests.simulation.scripted import reach, simulated, within
from tests.simulation.writes.test_following import deletion, get, note, on_last_shard, patch, told

KEEP_S = 8.0
LONG_S = 4 * KEEP_S


async def is_forgotten(shop, name: str) -> bool:
    """A marker's subjects make a stranger's write `unrelated`. This one is refused either way."""
    return await told(shop, s.Record(name, ["a stranger"], if_related=True, if_version=10**15)) == ["conflict"]


async def forgotten(shop, name: str) -> bool:
    return bool(await within(LONG_S, lambda: is_forgotten(shop, name)))


async def lives_for_bob_alone(shop, name: str) -> bool:
    """Whether the id can be used for Bob, and his record and its note outlive Ann's erasure and a restore."""
    await shop.store(record(name, "bob's", who="bob", revision=0))
    await shop.store(note("of bob", "made", name))
    snapshot = await shop.snapshot()
    await shop.certificate(await shop.erase("ann"))
    await shop.restore(snapshot)
    await shop.settle()
    found = await get(shop, name)
    return bool(found) and found.subjects == ["bob"] and await shop.text("of bob") == "made"


@pytest.mark.parametrize("shards", [1, 2])
@simulated(shards=2, deleted_keep_s=KEEP_S)
async def test_a_marker_goes_after_its_time_and_its_id_is_then_new_but_for_its_versions(shop, shards):
    name = await on_last_shard(shop, shards)
    await shop.store(record(name, "ann's", who="ann", revision=5))
    await shop.store(summary("s", [name], "ann's"))
    await shop.store(patch(name, meta={"a": 1}))
    [deleted] = (await shop.put(deletion(name))).results
    await shop.ask("condense")
    await asyncio.sleep(KEEP_S - 2)
    assert await told(shop, record(name, "late", who="ann", revision=4)) == ["stale"]
    assert await forgotten(shop, name)
    assert await told(shop, record(name, "new", who="bob", revision=0)) == ["stored"]
    assert (await get(shop, name)).version > deleted.version
    assert await lives_for_bob_alone(shop, name)


@simulated(deleted_keep_s=KEEP_S)
async def test_the_disks_keep_nothing_of_forgotten_records(shop):
    names = [f"r{number}" for number in range(300)]
    await shop.store(*(record(name, "text") for name in names))
    await shop.store(*map(deletion, names))
    tenant = shop.world.digests.tenant(shop.name)

    def left() -> int:
        return max(len(inspection.items_on(machine, 0, tenant)) for machine in shop.world.machines.values())

    assert await within(200, lambda: left() == 2, 5)  # the watermarks
    await shop.certificate(await shop.erase("somebody"))
    counted = [env.metrics for machine in shop.world.machines.values() for env in machine.envs.values()]
    assert sum(metrics["efface_markers_forgotten_total"] for metrics in counted) == len(names)
    assert not any(metrics["efface_corruption_total"] for metrics in counted)


@pytest.mark.parametrize("shards", [1, 2])
@simulated(shards=2, deleted_keep_s=KEEP_S)
async def test_a_marker_stays_while_an_artifact_descends_from_it(shop, shards):
    name = await on_last_shard(shop, shards)
    await shop.store(record(name, "ann's", who="ann"))
    await shop.store(note("n", "quoted", name))
    await shop.store(deletion(name))
    assert not await forgotten(shop, name)
    assert (await shop.ask("lineage", s.LineageQuery(subject="ann"))).artifacts == ["n"]
    await shop.store(s.Artifact("n", deleted=True))
    assert await forgotten(shop, name)
    assert await lives_for_bob_alone(shop, name)


@simulated(deleted_keep_s=KEEP_S)
async def test_a_marker_stays_if_its_subjects_ever_changed_but_not_for_a_deletion_that_lists_fewer(shop):
    await shop.store(record("changed", "text", who="ann"), s.Record("same", ["ann", "cat"]))
    await shop.store(record("changed", "text", who="cat"), patch("same", subjects=["ann"]))
    await shop.store(deletion("changed"), deletion("same", subjects=["cat"]))
    assert await forgotten(shop, "same")
    assert not await forgotten(shop, "changed")


@simulated(deleted_keep_s=KEEP_S, evict_after_s=3600.0)
async def test_a_marker_stays_while_a_replica_is_away(shop):
    await shop.store(record("r", "ann's", who="ann"))
    [shard] = shop.shards
    away = shop.world.machines[next(node for node in shard.members if node != shard.primary)]
    away.kill()
    await shop.store(deletion("r"))
    assert not await forgotten(shop, "r")
    away.start()
    assert await forgotten(shop, "r")
    await shop.fail_over(0)
    await shop.settle()
    assert await get(shop, "r") is None


@simulated(shards=2, deleted_keep_s=KEEP_S)
async def test_a_marker_stays_until_the_snapshots_from_before_its_last_artifact_went_are_gone(shop):
    name = await on_last_shard(shop, 2)
    await shop.store(record(name, "ann's", who="ann"))
    await shop.store(note("n", "quoted", name))
    first = await shop.snapshot()
    await shop.store(deletion(name))
    await asyncio.sleep(KEEP_S)
    second = await shop.snapshot()
    await shop.ask("delete_snapshot", id=first)
    await shop.store(s.Artifact("n", deleted=True))
    assert not await forgotten(shop, name)
    await shop.snapshot()
    assert not await forgotten(shop, name)
    await shop.ask("delete_snapshot", id=second)
    assert await forgotten(shop, name)


@simulated(shards=2, deleted_keep_s=KEEP_S)
async def test_a_loss_voids_a_stamp(shop):
    name = await on_last_shard(shop, 2)
    await shop.store(record(name, "ann's", who="ann"), deletion(name))
    await asyncio.sleep(KEEP_S / 2)
    snapshot = await shop.snapshot()
    await shop.restore(snapshot)
    await shop.settle()
    assert not await forgotten(shop, name)
    await shop.snapshot()
    await shop.ask("delete_snapshot", id=snapshot)
    assert await forgotten(shop, name)


@simulated(deleted_keep_s=KEEP_S)
async def test_a_record_that_is_written_again_is_not_forgotten_by_its_old_stamp(shop):
    await shop.store(record("r", "first", who="ann"), deletion("r"))
    await asyncio.sleep(KEEP_S / 2)
    await shop.store(record("r", "second", who="ann"))
    snapshot = await shop.snapshot()
    assert not await forgotten(shop, "r")
    await shop.store(deletion("r"))
    assert not await forgotten(shop, "r")
    await shop.ask("delete_snapshot", id=snapshot)
    assert await forgotten(shop, "r")


@pytest.mark.parametrize("recipe", ["embed", "summary"])
@pytest.mark.parametrize("shards", [1, 2])
@simulated(shards=2, deleted_keep_s=KEEP_S)
async def test_no_result_from_a_forgotten_record_lands_on_the_next_one_with_its_id(shop, shards, recipe):
    name = await on_last_shard(shop, shards)
    await shop.store(record(name, "ann's", who="ann", embedded=recipe == "summary"))
    if recipe == "summary":
        await shop.store(summary("s", [name]))
    [job] = await reach("a job", lambda: shop.lease(recipe, lease_s=600))
    await shop.store(deletion(name))
    await shop.ask("condense")
    need(await forgotten(shop, name), "a marker that is forgotten")
    await shop.store(record(name, "bob's", who="bob", embedded=recipe == "summary"))
    if recipe == "summary":
        await shop.store(summary("s", [name]))
    assert await shop.complete(job) == ["expired"]


@simulated(shards=2, deleted_keep_s=KEEP_S)
async def test_no_version_comes_again_after_a_spread_and_a_failover(shop):
    names = [f"r{number}" for number in range(8)]
    for text in "abc":
        await shop.store(*(record(name, text) for name in names))
    await shop.spread(2)
    for text in "def":
        await shop.store(*(record(name, text) for name in names))
    last = [result.version for result in (await shop.put(*map(deletion, names))).results]
    for name in names:
        need(await forgotten(shop, name), "a marker that is forgotten")
    await shop.fail_over(1)
    await shop.store(*(record(name, "new") for name in names))
    assert all([(await get(shop, name)).version > version for name, version in zip(names, last, strict=True)])


@pytest.mark.parametrize("days", [(0, 8), (-8, 0)])
@simulated()
async def test_a_clock_that_leaps_lets_no_late_event_undo_a_deletion(shop, days):
    await shop.store(late := record("a", "canary", revision=1))
    primary = shop.world.machines[shop.shards[0].primary]
    primary.skew_ms = days[0] * 86_400_000
    await shop.store(deletion("a", revision=2))
    primary.skew_ms = days[1] * 86_400_000
    await asyncio.sleep(10)
    assert await told(shop, late) == ["stale"]


@simulated(deleted_keep_s=KEEP_S)
async def test_a_preview_finds_a_deleted_person_for_as_long_as_a_snapshot_names_her(shop):
    await shop.store(record("a", "canary", who="ada"), *(record(f"r{number}", "text") for number in range(20)))
    with_record = await shop.snapshot()
    await shop.store(deletion("a"))
    await asyncio.sleep(KEEP_S / 2)
    with_marker = await shop.snapshot()
    await shop.ask("delete_snapshot", id=with_record)
    assert not await forgotten(shop, "a")
    assert (await shop.ask("preview", s.Preview([s.Target("ada")]))).results[0].deleted_records
    await shop.snapshot()
    await shop.ask("delete_snapshot", id=with_marker)
    assert await forgotten(shop, "a")
    assert not (await shop.certificate(await shop.erase("ada")))["removed"]["snapshot_items"]


@simulated(shards=1, deleted_keep_s=KEEP_S)
async def test_a_rebuild_leaves_a_marker_whole_that_its_snapshot_has_blank(shop):
    await shop.store(record("other", "ann's", who="ann"))
    await shop.snapshot()  # it keeps the marker from being forgotten
    await shop.store(s.Record("r", deleted=True, revision=2))
    await asyncio.sleep(LONG_S)
    [tenant] = shop.world.etcd.state.tenants

    def markers():
        held = (inspection.items_on(machine, 0, tenant) for machine in shop.world.machines.values())
        return [(item.body.id, item.body.revision) for items in held for item in items.values() if item.head.deleted]

    assert markers() == [("r", 2)] * 3
    started = await shop.ask("rebuild", id=await shop.snapshot())

    async def is_done():
        return (await shop.ask("get_operation", id=started.operation)).state == "done"

    await reach("the rebuild", is_done)
    assert markers() == [("r", 2)] * 3
