"""A shard goes on without a replica that has uncommitted writes, and is later made whole from that replica's copy."""

import asyncio
from functools import partial
from unittest import mock

import pytest
from msgspec.structs import replace

from efface.api import schemas as s
from efface.api.holds import NewHold
from efface.cluster.control import commands as c
from efface.shard.intake import Intake
from efface.shard.replica import Replica
from efface.shard.replication.commit import Commits
from efface.shard.replication.recruiting import RESTART_S
from efface.shard.upkeep import SWEEP_S
from efface.shard.writes.fence import Fence
from tests.set_up import need
from tests.simulation import inspection
from tests.simulation.bundling import bundled
from tests.simulation.lineage.test_inherited_lineage import answer
from tests.simulation.plain import record, summary
from tests.simulation.scenarios import is_a
from tests.simulation.scripted import reach, simulated, within
from tests.simulation.settling import owes_merges
from tests.simulation.writes.test_following import as_parent

NAMES = "r", "q", "gone", "new", "digest", "note", "reply", "child"
TICKET = s.Chunk("ticket")


def post(name, parent, text):
    return replace(summary(name, [parent], text), recipe=None)


UNCOMMITTED = {
    "an edit": [record("r", "edited", who="ann", revision=2)],
    "a deletion": [s.Record("r", deleted=True, revision=2)],
    "a cascade": [s.Record("r", deleted=True, cascade=True, revision=2)],
    "a subject": [s.Record("r", ["ann", "bob"], [TICKET], revision=2)],
    "a redaction": [record("r", "redacted", who="ann", revision=2, redact=True)],
    "a revival": [record("gone", "again", who="ann", revision=3)],
    "a post": [post("digest", "q", "of bob")],
    "an artifact's deletion": [s.Artifact("digest", deleted=True)],
    "a new answer": [post("reply", "q", "quotes bob")],
}


async def hold(shop, **target):
    need((await shop.ask("put_hold", NewHold([s.Target(**target)]), "LIT-1")).in_force, "a hold")


async def cascade(shop):
    await shop.store(s.Record("q", deleted=True, cascade=True, revision=2))
    await asyncio.sleep(3)


async def post_child(shop):
    await answer(shop, "child", await as_parent(shop, "digest"))


LATER = {
    "a hold": partial(hold, subject="ann"),
    "a hold on everything": partial(hold, everything=True),
    "an erasure": lambda shop: shop.erase("bob"),
    "a cascade": cascade,
    "a child": post_child,
}


async def texts(shop):
    return {name: await shop.text(name) for name in NAMES}


async def begin(shop):
    """Returns the shard's machines, the primary first."""
    await shop.store(record("r", "ticket", who="ann", revision=1), record("q", "other", who="bob", revision=1))
    await shop.store(record("gone", "old", who="ann", revision=1), s.Record("gone", deleted=True, revision=2))
    await shop.store(post("digest", "r", "of ann"))
    await answer(shop, "note", await as_parent(shop, "digest"))
    return list(map(shop.world.machines.get, shop.shards[0].members))


async def leave_uncommitted(shop, items, missed_by=None):
    """The primary stores them, and those members get none: by default, all."""
    shop.world.wires.taps.append(
        lambda _, to, call: 1e6 if is_a(call, "Replicate") and (not missed_by or to.node in missed_by) else None
    )
    with mock.patch.object(Fence, "refuses", return_value=False):  # as with a `seen`
        for item in items:
            sending = shop.world.spawn(shop.through(shop.shards[0].primary).is_stored(item))
            await asyncio.sleep(0.4)
            need(not sending.done(), "a write to wait for its commit")


async def go_on_without(shop, lost, others=(), power=True):
    """The others lose power with it, and start again."""
    for machine in lost, *others:
        machine.kill(power=power)
    shop.world.wires.taps.clear()
    for machine in others:
        machine.start()
    await reach("the shard to go on", lambda: lost.name not in shop.shards[0].members)
    await shop.store(record("later", "text"))


async def make_whole_from(shop, former, trusted, all_restart=False):
    """The spare has only the writes since the former member was dropped."""
    need(set(shop.shards[0].trusted) == {machine.name for machine in trusted}, "the spare to be unfilled")
    for machine in shop.world.machines.values() if all_restart else trusted:
        machine.kill(power=True)
    for machine in shop.world.machines.values():
        if machine not in trusted and not machine.running:
            machine.start()
    assert await within(60, lambda: former.name in shop.shards[0].trusted), "the merge does not end"
    await asyncio.sleep(5)


async def take_back(shop, machines):
    for machine in machines:
        machine.start()
    await reach("the merge", lambda: not owes_merges(shop.world))
    await shop.settle()
    await asyncio.sleep(5)


def but_new(found):
    """A write that replaces nothing may take effect however late."""
    return {name: text for name, text in found.items() if name != "reply"}


@pytest.mark.parametrize("later", LATER)
@pytest.mark.parametrize("write", UNCOMMITTED)
@simulated(nodes=5, evict_after_s=3600.0)
async def test_a_merge_of_partial_copies_changes_nothing_that_a_later_reply_rested_on(shop, write, later):
    primary, *backups = await begin(shop)
    await leave_uncommitted(shop, UNCOMMITTED[write])
    await go_on_without(shop, primary)
    await LATER[later](shop)
    before = await texts(shop)
    need((before["r"], before["digest"]) == ("ticket", "of ann"), "the write to be lost")
    compared = dict if later in ("an erasure", "a cascade") else but_new
    await make_whole_from(shop, primary, backups, all_restart=len(write) % 2)
    assert compared(await texts(shop)) == compared(before)
    await take_back(shop, backups)
    assert compared(await texts(shop)) == compared(before)
    if "hold" not in later:
        await shop.certificate(await shop.erase("ann"))
        assert {await shop.text(name) for name in ("r", "digest", "note", "child")} == {None}
        assert not any(inspection.remains(machine, ["of ann", "edited"]) for machine in shop.world.machines.values())


@pytest.mark.parametrize(
    ("write", "later"),
    [
        *(("a subject", "an erasure"), ("a post", "an erasure"), ("a post", "a cascade"), ("a post", "a child")),
        *(("an artifact's deletion", "a child"), ("a new answer", "a cascade")),
    ],
)
@simulated(nodes=5, evict_after_s=3600.0)
async def test_after_a_power_cut_such_a_write_is_taken_only_as_a_late_one(shop, write, later):
    """Nothing tells it from an acknowledged write that the two old disks lack."""
    primary, *backups = await begin(shop)
    with mock.patch("efface.shard.replication.rollback.TAIL_BYTES", 0):  # as in a shard of a real size
        await leave_uncommitted(shop, UNCOMMITTED[write])
        await go_on_without(shop, primary, backups)
    await LATER[later](shop)
    before = await texts(shop)
    await make_whole_from(shop, primary, backups)
    if (write, later) == ("a post", "a child"):
        before["digest"] = "of bob"
    assert await texts(shop) == before
    await take_back(shop, backups)
    assert await texts(shop) == before


@pytest.mark.parametrize("is_probed", [False, True])
@simulated(nodes=5, evict_after_s=3600.0)
async def test_the_replaced_versions_outlast_the_sweeps_of_a_replica_that_is_left_out(shop, is_probed):
    primary, *backups = await begin(shop)
    await leave_uncommitted(shop, UNCOMMITTED["a subject"] + UNCOMMITTED["a post"])
    await go_on_without(shop, primary)
    await shop.erase("bob")
    before = await texts(shop)
    if not is_probed:
        shop.world.wires.taps.append(
            lambda _, to, call: 1e6 if to.node == primary.name and is_a(call, "Probe") else None
        )
    is_stopped = Intake._is_stopped
    with mock.patch.object(  # as if its disk had no room for the copy
        Intake, "_is_stopped", lambda intake, *rest: intake._env.node == primary.name or is_stopped(intake, *rest)
    ):
        primary.start()
        await asyncio.sleep(SWEEP_S + 10)
    need(primary.name not in shop.shards[0].members, "the replica to stay out")
    shop.world.wires.taps.clear()
    await make_whole_from(shop, primary, backups)
    assert await texts(shop) == before


@simulated(nodes=5, evict_after_s=3600.0)
async def test_a_write_is_rolled_back_though_the_shard_has_a_later_one_of_another_tenant(shop):
    primary, *backups = await begin(shop)
    other = shop.other("other")
    await other.store(*(record(f"r{number}", "text") for number in range(50)))
    await leave_uncommitted(shop, UNCOMMITTED["an edit"])
    await go_on_without(shop, primary)
    await hold(shop, subject="ann")
    await make_whole_from(shop, primary, backups)
    assert await shop.text("r") == "ticket"
    assert len(await other.found("text")) == 50


@simulated(nodes=5, evict_after_s=3600.0)
async def test_a_write_is_rolled_back_though_a_power_cut_has_left_the_others_a_later_one(shop):
    primary, *backups = await begin(shop)
    other = shop.other("other")
    await other.store(record("first", "text"))
    with mock.patch.object(Fence, "refuses", return_value=False), mock.patch.object(Commits, "commit"):
        with mock.patch.object(Replica, "_overwrite"):  # which is what a power cut leaves of an unsynced change
            shop.world.spawn(shop.through(primary.name).is_stored(*UNCOMMITTED["a post"]))
            await asyncio.sleep(0.4)
        shop.world.spawn(other.through(primary.name).is_stored(record("second", "text")))
        await asyncio.sleep(0.4)
        for machine in primary, *backups:
            machine.kill(power=True)
    await go_on_without(shop, primary, backups)
    need((await other.text("second"), await shop.text("digest")) == ("text", "of ann"), "only the later write to stay")
    await shop.erase("bob")
    await make_whole_from(shop, primary, backups)
    assert (await other.text("second"), await shop.text("digest")) == ("text", "of ann")


@pytest.mark.parametrize("is_power_cut", [False, True])
@simulated(nodes=5, evict_after_s=3600.0)
async def test_a_write_that_the_next_term_keeps_is_not_lost_with_a_former_primary_that_lacks_it(shop, is_power_cut):
    primary, *backups = await begin(shop)
    image = primary.disk.image()
    await leave_uncommitted(shop, [record("new", "kept")], missed_by=[backups[1].name])
    await go_on_without(shop, primary, backups * is_power_cut)
    primary.disk = image  # it had not synced the write
    need(await shop.text("new") == "kept", "the write to take effect")
    await shop.store(post("reply", "new", "quotes it"))
    await make_whole_from(shop, primary, backups)
    assert (await shop.text("new"), await shop.text("reply")) == ("kept", "quotes it")


@pytest.mark.parametrize("is_revived", [False, True])
@pytest.mark.parametrize("parent", ["a record", "an artifact", "another shard's record"])
@simulated(nodes=3, shards=2)
async def test_a_late_answer_does_not_outlive_a_cascade(shop, parent, is_revived):
    await shop.ask("put_tenant", s.TenantSettings(2))
    first, second = shop.world.etcd.state.tenants[shop.world.digests.tenant(shop.name)].shards
    name = shop.named_in(second if "shard" in parent else first)
    await shop.store(record(name, "ticket", revision=1))
    late = post("reply", name, "quotes it")
    if parent == "an artifact":
        await shop.store(summary("digest", [name], "of it"))
        late = replace(late, parents=[await as_parent(shop, "digest")])
    await shop.store(record(shop.named_in(first, "other"), "text"))
    primary, *backups = map(shop.world.machines.get, shop.shards[0].members)
    shop.world.wires.taps.append(lambda _, __, call: 1e6 if is_a(call, "Replicate") and call.shard == first else None)
    shop.world.spawn(shop.through(primary.name).is_stored(late))
    await asyncio.sleep(0.4)
    await go_on_without(shop, primary, backups)
    await shop.store(s.Record(name, deleted=True, cascade=True, revision=2))
    await asyncio.sleep(5)
    if is_revived:
        await shop.store(record(name, "reopened", revision=3))
    need(primary.name in shop.shards[0].unmerged, "a merge to be owed")
    await take_back(shop, [primary])
    assert await within(55, lambda: shop.has_text("reply", None))


@pytest.mark.parametrize("asker", ["the cluster", "the operator"])
@pytest.mark.parametrize(
    ("write", "later"), [("an edit", "a hold"), ("a subject", "an erasure"), ("a post", "a child")]
)
@simulated(nodes=7, evict_after_s=3600.0)
async def test_a_give_up_takes_no_uncommitted_write_from_a_former_primary(shop, write, later, asker):
    primary, *_ = await begin(shop)
    await shop.snapshot()
    await leave_uncommitted(shop, UNCOMMITTED[write])
    await go_on_without(shop, primary)
    await LATER[later](shop)
    before, lost = await texts(shop), shop.shards[0].members
    for name in lost:
        shop.world.machines[name].kill(power=True)
    primary.start()
    if asker == "the operator":
        await shop.give_up_first_shard()
    await asyncio.sleep(RESTART_S * (asker == "the cluster"))
    assert await within(60, lambda: set(shop.shards[0].trusted).difference(lost)), "the merge does not end"
    need(primary.name in (await bundled(shop.world, c.GiveUp))[-1].copies, "its copy to be merged")
    assert await texts(shop) == before
