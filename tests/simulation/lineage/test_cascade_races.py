"""Cascades beside late replies, handovers, overdue builds and losses."""

import asyncio
import itertools
from contextlib import contextmanager
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from efface.api import schemas as s
from efface.shard import calls
from efface.shard.jobs import cascading, deleting
from efface.shard.spread import handover, remote_parents
from efface.snapshots.take import saving
from tests.simulation.bundling import Backup
from tests.simulation.folders import restore_folders
from tests.simulation.lineage.test_cascades import CARD, answer, anywhere, deletion, only_found, quoted
from tests.simulation.plain import record, summary
from tests.simulation.scripted import reach, simulated, within
from tests.simulation.writes.test_following import as_parent, note


@contextmanager
def late(module, kind, before_s=0.0, after_s=0.0):
    """The module's next call of that kind is held up on its way there or back."""
    ask, delays = module.ask_primary, [(before_s, after_s)]

    async def held(follower, shard, its_kind, *fields):
        there_s, back_s = delays.pop() if delays and its_kind is kind else (0, 0)
        await asyncio.sleep(there_s)
        reply = await ask(follower, shard, its_kind, *fields)
        await asyncio.sleep(back_s)
        return reply

    with patch.object(module, "ask_primary", held):
        yield
    assert not delays


@simulated(shards=2)
async def test_a_late_reply_does_not_bring_back_a_parent_whose_sweep_is_over(shop):
    name = await quoted(shop, is_remote=True)
    await shop.store(record(name, "ticket", "more", revision=2))
    with late(remote_parents, calls.Describe, after_s=4):
        posting = shop.world.spawn(shop.is_stored(answer("late", name)))
        await asyncio.sleep(0.5)
        await shop.store(deletion(name))
        await posting
    await only_found(shop)


@pytest.mark.parametrize("is_revived", [False, True])
@pytest.mark.parametrize("slow", ["reply", "summary"])
@simulated(shards=2)
async def test_it_takes_a_nightly_summary_that_is_on_its_way_to_the_first_shard(shop, slow, is_revived):
    await quoted(shop, is_remote=False)
    second = shop.world.etcd.state.tenants[shop.world.digests.tenant(shop.name)].shards[1]
    name = shop.named_in(second, "q")
    await shop.store(record(name, "zebra", revision=1), record(shop.named_in(second, "p"), "plain"))
    await shop.ask("condense", s.Condense())
    await shop.serve()
    [nightly] = set(await shop.found("zebra")) - {name}
    citing = note("copy", "zebra", await as_parent(shop, nightly))
    with (
        late(remote_parents, calls.Describe, after_s=4)
        if slow == "reply"
        else late(handover, handover.TakeSummaries, before_s=4)
    ):
        posting = shop.world.spawn(shop.is_stored(citing))
        await asyncio.sleep(0.5)
        await shop.store(deletion(name, revision=2), *[record(name, "reopened", revision=3)] * is_revived)
        await posting
    await asyncio.sleep(60)
    assert await shop.found("zebra") == []
    await shop.serve()
    assert "plain" in await shop.text(nightly)


@simulated(nodes=1)
async def test_a_summary_that_is_posted_again_during_the_sweep_is_taken_again(shop):
    await shop.store(record("t", "ticket"), record("other", "kept"))
    await shop.store(answer("bystander", "other", text="stays"), answer("link 0", "t"))
    await shop.store(summary("digest", ["t", "other"], CARD))
    for number in range(1, 6):
        await shop.store(note(f"link {number}", CARD, await as_parent(shop, f"link {number - 1}")))
    again = replace(summary("digest", ["other"], CARD, await as_parent(shop, "link 5")), meta={"quote": CARD})
    paced = deleting.paced

    async def slowly(*fields):
        async for some in paced(*fields):
            yield some
            await asyncio.sleep(0.5)

    with patch.object(deleting, "ARTIFACTS_A_STEP", 1), patch("efface.shard.jobs.cascading.paced", slowly):
        await shop.store(deletion("t"))
        await reach("the summary to be withdrawn", lambda: is_absent(shop, "digest"), 0.1)
        await shop.store(again)
        await only_found(shop)
    await shop.serve()
    assert (await shop.ask("get_artifact", id="digest")).meta == {}


async def is_absent(shop, name):
    return await shop.text(name) is None


@anywhere
@pytest.mark.parametrize("is_built", [False, True])
@simulated(shards=2)
async def test_an_overdue_build_that_read_the_record_before_its_revival_is_refused(shop, is_remote, is_built):
    name = await quoted(shop, is_remote)
    await shop.store(record(name, CARD, revision=2))
    await shop.store(summary("digest", [name, "other"]))
    if is_built:
        await shop.serve()
        await shop.reembed(rebuild=True)
        await asyncio.sleep(5)
        await shop.complete(*await shop.lease("embed"))
    with patch("efface.shard.jobs.setbacks.Setbacks.is_overdue", lambda *_: True):
        jobs = await reach("a build", lambda: shop.lease("summary", lease_s=60))
    await shop.store(deletion(name, revision=3), record(name, "reopened", revision=4))
    await asyncio.sleep(5)
    await shop.complete(*jobs)
    await only_found(shop)


@simulated(nodes=1)
async def test_so_is_one_that_read_a_summary_of_it(shop):
    await shop.store(record("t", CARD, revision=1), record("other", "kept"))
    await shop.store(answer("bystander", "other", text="stays"), summary("digest", ["t"], CARD))
    await shop.store(replace(summary("top", [], None, await as_parent(shop, "digest")), recipe="top"))
    with patch("efface.shard.jobs.setbacks.Setbacks.is_overdue", lambda *_: True):
        jobs = await reach("a build", lambda: shop.lease("top", lease_s=60))
    await shop.store(deletion("t", revision=2), record("t", "reopened", revision=3))
    await shop.complete(*await reach("its rebuild", lambda: shop.lease("summary")))
    await asyncio.sleep(3)
    await shop.complete(*await shop.lease("summary"))
    await shop.complete(*jobs)
    await only_found(shop)


async def revived_and_quoted_again(shop, name):
    await shop.store(deletion(name, revision=2), record(name, "reopened", revision=3))
    await shop.store(answer("new", name))
    await only_found(shop, "new")


@anywhere
@pytest.mark.parametrize("is_spread", [False, True])
@simulated(shards=3)
async def test_a_restore_from_folders_keeps_the_answers_that_followed_a_revival(shop, is_remote, is_spread):
    await revived_and_quoted_again(shop, await quoted(shop, is_remote))
    if is_spread:
        await shop.spread(3)
    await restore_folders(shop, Backup(shop.world))
    await only_found(shop, "new")


@anywhere
@pytest.mark.parametrize("lost", [0, 1])
@pytest.mark.parametrize("snapshot", ["before", "unswept"])
@simulated(shards=2, nodes=7, evict_after_s=5.0)
async def test_so_does_a_shard_that_the_cluster_brings_back_by_itself(shop, is_remote, lost, snapshot):
    name = await quoted(shop, is_remote)
    await shop.store(replace(summary("digest", [name, "other"], CARD), meta={"quote": CARD}))
    if snapshot == "unswept":
        with patch("efface.shard.jobs.cascading.Cascades.__bool__", lambda _: False):
            await shop.store(deletion(name, revision=2))
            await shop.snapshot()
    else:
        await shop.snapshot()
    await revived_and_quoted_again(shop, name)
    shop.lose(*shop.shards[lost].holders)
    assert await within(1200, lambda: shop.world.etcd.state.losses.reloaded_at, 5)
    assert await within(1200, lambda: shop.once("get_record", id=name), 5)
    await only_found(shop, "new")


@anywhere
@simulated(shards=2)
async def test_no_summary_returns_from_a_snapshot_that_was_being_saved_during_the_sweep(shop, is_remote):
    name = await quoted(shop, is_remote)
    await shop.store(replace(summary("digest", [name, "other"], CARD), meta={"quote": CARD}))
    await shop.snapshot()
    await shop.store(record(name, "closed", revision=2))
    await shop.store(answer("last", name))
    write, has_listed, may_write = saving._Step.write_records, asyncio.Event(), asyncio.Event()

    async def held(step):
        if step._progress.citations._saved:
            has_listed.set()
            await may_write.wait()
        return await write(step)

    with patch.object(saving._Step, "write_records", held):
        taking = shop.world.spawn(shop.snapshot())
        await reach("the summary's row to be reused", has_listed.is_set)
        await shop.store(deletion(name, revision=3))
        await asyncio.sleep(3)
        assert await shop.found(CARD) == []
        may_write.set()
        snapshot = await taking
    await shop.restore(snapshot)
    await only_found(shop)
    await shop.serve()
    assert (await shop.ask("get_artifact", id="digest")).meta == {}


@anywhere
@simulated(shards=2)
async def test_nor_one_of_a_record_that_came_and_went_while_it_was_being_saved(shop, is_remote):
    await quoted(shop, is_remote)
    await shop.store(summary("digest", ["other"], "clean"))
    first = shop.world.etcd.state.tenants[shop.world.digests.tenant(shop.name)].shards
    name = shop.named_in(first[is_remote], "new")
    write, add = saving._Step.write_dependent, saving._Step._add
    has_listed, has_posted, has_saved, has_swept = (asyncio.Event() for _ in range(4))

    async def held_write(step):
        if step._progress.dependent and step._section.shard == first[0]:
            has_listed.set()
            await has_posted.wait()
        return await write(step)

    async def held_add(step, item):
        await add(step, item)
        if item.body and item.body.id == "digest":
            has_saved.set()
            await has_swept.wait()

    with patch.object(saving._Step, "write_dependent", held_write), patch.object(saving._Step, "_add", held_add):
        taking = shop.world.spawn(shop.snapshot())
        await reach("the listing", has_listed.is_set)
        await shop.store(record(name, "ticket", revision=1))
        await shop.store(summary("digest", [name, "other"], CARD))
        has_posted.set()
        await reach("the summary to be saved", has_saved.is_set)
        await shop.store(deletion(name, revision=2))
        await asyncio.sleep(3)
        assert await shop.found(CARD) == ["old"]
        has_swept.set()
        snapshot = await taking
    await shop.restore(snapshot)
    await only_found(shop, "old")


@simulated()
async def test_a_snapshot_ends_though_new_records_keep_going_with_cascades(shop):
    write, steps = saving._Step.write_dependent, itertools.count()

    async def come_and_go(worker: int):
        for name in (f"r{worker}-{number}" for number in itertools.count()):
            await shop.store(record(name, "ticket", revision=1))
            await shop.store(summary("digest", [name, "other"], CARD))
            await shop.store(deletion(name, revision=2))

    async def as_in_a_large_slice(step):
        next(steps)
        await asyncio.sleep(1.5)
        return await write(step)

    await shop.store(record("other", "text"))
    for worker in range(2):
        shop.world.spawn(come_and_go(worker))
    await asyncio.sleep(0.5)
    with patch.object(saving._Step, "write_dependent", as_in_a_large_slice):
        assert await within(15, shop.world.spawn(shop.snapshot()).done), f"after {next(steps)} steps"


@simulated(shards=3)
async def test_a_record_may_move_away_while_other_shards_are_told_of_its_cascade(shop):
    await quoted(shop, is_remote=True)
    names = [f"ticket {number}" for number in range(30)]
    await shop.store(*(record(name, "ticket") for name in names))
    await shop.store(answer("of all", *names))
    ask_each, has_moved = cascading.ask_each, asyncio.Event()

    async def slowly(*given):
        await ask_each(*given)
        await has_moved.wait()

    with patch.object(cascading, "ask_each", slowly):
        await shop.store(*map(deletion, names))
        await asyncio.sleep(2)
        await shop.spread(3)
        await asyncio.sleep(5)
        has_moved.set()
    await only_found(shop, "old")
