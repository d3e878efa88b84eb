"""A holder comes back with a write that the shard has gone on without."""

import asyncio
import contextlib
from unittest import mock

import pytest

from efface.api import schemas as s
from efface.api.holds import NewHold
from efface.base.errors import Unavailable
from efface.base.tasks import attempt
from efface.cluster.etcd.calls import Standing
from efface.shard.writes.fence import Fence
from tests.set_up import need
from tests.simulation import inspection
from tests.simulation.bundling import Backup
from tests.simulation.earlier import entries_of, without_recovery_records
from tests.simulation.lineage.test_inherited_lineage import answer
from tests.simulation.plain import record, summary
from tests.simulation.scenarios import is_a
from tests.simulation.scripted import reach, simulated, within
from tests.simulation.settling import owes_merges
from tests.simulation.world import PREVIOUS
from tests.simulation.writes.test_following import as_parent

GAINS_BOB = s.Record("r", ["ann", "bob"], [s.Chunk("ticket")])
UNCOMMITTED = {
    "a subject": [GAINS_BOB],
    "an update and a subject": [record("r", "edited ticket", who="ann"), GAINS_BOB],
    "an artifact": [summary("digest", ["q"], "of bob")],
}


async def begin(shop):
    await shop.store(record("r", "ticket", who="ann"), record("q", "other", who="bob"))
    await shop.store(summary("digest", ["r"], "summary"))
    return list(map(shop.world.machines.get, shop.shards[0].members))


def start_bare(shop, machines):
    for machine in machines:
        machine.standing = Standing(unvouched=len(shop.world.machines) == 3)
        machine.start()


async def go_on_with(shop, machines):
    start_bare(shop, machines)
    await shop.store(record("later", "text"))


async def take_back(shop, machine, erasure):
    need(machine.name in shop.world.etcd.state.shards[0].unmerged, "a merge to be owed")
    machine.start()
    await shop.certificate(erasure)
    await reach("the merge", lambda: not owes_merges(shop.world))
    await shop.settle()


@pytest.mark.parametrize("write", UNCOMMITTED)
@pytest.mark.parametrize("nodes", [3, 5])
def test_a_write_that_was_never_committed_takes_nothing_that_an_erasure_has_left(nodes, write):
    @simulated(nodes=nodes)
    async def run(shop):
        primary, *backups = await begin(shop)
        shop.world.wires.taps.append(lambda _, __, call: 1e6 if is_a(call, "Replicate") else None)
        with mock.patch.object(Fence, "refuses", return_value=False):  # as after a reply that came between the two
            for item in UNCOMMITTED[write]:
                shop.world.spawn(shop.through(primary.name).is_stored(item))
                await asyncio.sleep(0.4)
        for machine in primary, *backups:
            machine.kill(power=True)
        shop.world.wires.taps.clear()
        await go_on_with(shop, backups)
        erasure = await shop.erase("bob")
        await asyncio.sleep(10)
        need(await shop.found("ticket summary") == ["digest", "r"], "both to be served")
        await take_back(shop, primary, erasure)
        for node in shop.world.machines:
            assert await shop.through(node).found("ticket summary") == ["digest", "r"]

    run()


@pytest.mark.parametrize("is_earlier", [False, True])
@simulated()
async def test_an_acknowledged_subject_that_an_old_disk_has_lost_still_takes_its_record(shop, is_earlier):
    """An earlier release's entry does not prove the disk old, so the shard then goes on from it."""
    old, behind, whole = await begin(shop)
    behind.kill()
    await shop.store(record("first", "text"))
    backup = Backup(shop.world)
    with contextlib.ExitStack() as release:
        for habit in (entries_of(3), without_recovery_records) if is_earlier else ():
            release.enter_context(habit)
        await shop.store(GAINS_BOB)
    for machine in old, whole:
        machine.kill(power=True)
    old.disk, old.databases = backup.images[old.name]
    if is_earlier:
        await go_on_with(shop, [old, behind])
        await take_back(shop, whole, await shop.erase("bob"))
    else:
        start_bare(shop, [old, behind])
        erasure = await shop.erase("bob")
        assert not await within(30, lambda: shop.once("get_record", id="r"))
        assert (await shop.status_after(1, erasure)).state != "complete"
        whole.start()
        await shop.certificate(erasure)
        await shop.settle()
    for node in shop.world.machines:
        assert await shop.through(node).found("ticket summary") == []
        assert await shop.through(node).has_text("first", "text")


@simulated(nodes=5, evict_after_s=3600.0, speaks=PREVIOUS)
async def test_those_that_have_signed_sign_again_if_a_former_primary_makes_the_shard_whole(shop):
    """Before version 8 its uncommitted write is not rolled back."""
    primary, *backups = await begin(shop)
    await shop.snapshot()
    shop.world.wires.taps.append(
        lambda sender, _, call: 1e6 * (sender.node == primary.name and is_a(call, "Replicate"))
    )
    shop.world.spawn(shop.through(primary.name).is_stored(GAINS_BOB))
    await asyncio.sleep(0.4)
    primary.kill()
    names = [machine.name for machine in backups]
    shop.world.wires.taps[:] = [lambda _, to, call: 1e6 * (to.node not in names and is_a(call, "Fingerprints"))]
    await shop.store(record("later", "text"))
    erasure = await shop.erase("bob")
    await asyncio.sleep(30)
    for machine in backups:
        machine.kill()
    shop.world.wires.taps.clear()
    primary.start()
    await reach("the shard to be made whole", lambda: primary.name in shop.shards[0].trusted)
    need(await shop.found("ticket") == [], "the write to take effect")
    assert (await shop.status_after(30, erasure)).state != "complete"
    for machine in backups:
        machine.start()
    await shop.certificate(erasure)
    assert not any(inspection.remains(machine, ["ticket"]) for machine in backups)


@simulated()
async def test_a_late_version_of_a_parent_leaves_the_child_that_was_made_meanwhile_its_lineage(shop):
    primary, *backups = await begin(shop)
    shop.world.wires.taps.append(lambda _, __, call: 1e6 if is_a(call, "Replicate") else None)
    shop.world.spawn(shop.through(primary.name).is_stored(summary("digest", ["q"], "of bob")))
    await asyncio.sleep(0.4)
    for machine in primary, *backups:
        machine.kill(power=True)
    shop.world.wires.taps.clear()
    await go_on_with(shop, backups)
    await answer(shop, "answer", await as_parent(shop, "digest"))
    await take_back(shop, primary, await shop.erase("nobody"))
    need(await shop.text("digest") == "of bob", "the late version to be taken")
    assert {await shop.through(node).text("answer") for node in shop.world.machines} == {"text"}
    await shop.certificate(await shop.erase("ann"))
    assert (await shop.text("answer"), await shop.text("digest")) == (None, "of bob")


async def go_on_without(shop, item):
    """Only the first primary has the item. Returns that machine, which is down."""
    await shop.ask("put_settings", s.Settings(refresh_after_s=4))
    await shop.store(record("r", "first", who="ann"))
    primary, *backups = map(shop.world.machines.get, shop.shards[0].members)
    shop.world.wires.taps.append(lambda _, __, call: 1e6 if is_a(call, "Replicate") else None)
    shop.world.spawn(shop.through(primary.name).is_stored(item))
    await asyncio.sleep(0.4)
    for machine in primary, *backups:
        machine.kill(power=True)
    shop.world.wires.taps.clear()
    await go_on_with(shop, backups)
    return primary


@pytest.mark.parametrize(
    ("change", "text"), [(record("r", "second", who="ann"), "second"), (s.Record("r", deleted=True), None)]
)
@simulated()
async def test_a_late_summary_follows_the_change_that_its_record_has_had_meanwhile(shop, change, text):
    primary = await go_on_without(shop, summary("digest", ["r"], "first"))
    shop.start_worker()
    await shop.store(change)
    await asyncio.sleep(10)  # in which the change is reported
    await take_back(shop, primary, await shop.erase("nobody"))
    assert await within(60, lambda: shop.has_text("digest", text))


@simulated()
async def test_a_summary_follows_a_late_edit_of_a_record_that_had_none(shop):
    with mock.patch.object(Fence, "refuses", return_value=False):
        primary = await go_on_without(shop, record("r", "second", who="ann"))
    shop.start_worker()
    await shop.store(summary("digest", ["r"], "first"))
    await take_back(shop, primary, await shop.erase("nobody"))
    need(await shop.has_text("r", "second"), "the late edit to be taken")
    assert await within(60, lambda: shop.has_text("digest", "second"))


@simulated()
async def test_a_summary_goes_with_the_late_deletion_of_a_record_that_had_none(shop):
    with mock.patch.object(Fence, "refuses", return_value=False):
        primary = await go_on_without(shop, s.Record("r", deleted=True))
    shop.start_worker()
    await shop.store(summary("digest", ["r"], "first"))
    await take_back(shop, primary, await shop.erase("nobody"))
    need(await shop.has_text("r", None), "the late deletion to be taken")
    assert await within(60, lambda: shop.has_text("digest", None))


@simulated()
async def test_a_late_merge_deletes_no_held_record_and_guards_what_it_brings(shop):
    primary, *backups = await begin(shop)
    shop.world.wires.taps.append(lambda _, __, call: 1e6 if is_a(call, "Replicate") else None)
    uncommitted = s.Record("r", deleted=True), s.Record("new", ["ann", "cy"], [s.Chunk("ticket")])
    shop.world.spawn(shop.through(primary.name).is_stored(*uncommitted))
    await asyncio.sleep(0.4)
    for machine in primary, *backups:
        machine.kill(power=True)
    shop.world.wires.taps.clear()
    await go_on_with(shop, backups)
    await attempt(shop.once("put_hold", NewHold([s.Target("ann")]), "LIT-1"))
    await take_back(shop, primary, await shop.erase("bob"))
    assert (await shop.ask("erase", s.Erase([s.Target("cy")]))).erasures[0].state == "held"
    for node in shop.world.machines:
        assert await shop.through(node).found("ticket") == ["new", "r"]


@pytest.mark.parametrize("returns", [True, False])
@simulated(evict_after_s=60.0)
async def test_a_hold_is_not_acknowledged_while_a_late_merge_may_yet_replace_its_text(shop, returns):
    with mock.patch.object(Fence, "refuses", return_value=False):
        primary = await go_on_without(shop, record("r", "second", who="ann"))
    asked = "put_hold", NewHold([s.Target("ann")]), "LIT-1"
    with pytest.raises(Unavailable, match=f"{primary.name} may have earlier writes"):
        await shop.once(*asked)
    if returns:
        primary.start()
    assert (await shop.ask(*asked)).in_force
    assert await shop.text("r") == ("second" if returns else "first")
