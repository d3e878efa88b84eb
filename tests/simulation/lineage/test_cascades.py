"""Deletions with `cascade`, which reach what was made from their records."""

import asyncio
from unittest.mock import AsyncMock, patch

import pytest
from msgspec.structs import replace

from efface.api import schemas as s
from efface.shard import calls
from efface.shard.spread import remote_parents
from tests.simulation.bundling import Backup
from tests.simulation.folders import restore_folders
from tests.simulation.plain import record, summary
from tests.simulation.scripted import losing_writes, reach, simulated, within
from tests.simulation.words import make_word
from tests.simulation.writes.test_following import as_parent, note

CARD = make_word("t", 1)
anywhere = pytest.mark.parametrize("is_remote", [False, True])


def answer(name, *records, text=CARD):
    return s.Artifact(name, "answer", list(map(s.Parent, records)), None, text)


def deletion(name, **fields):
    return s.Record(name, deleted=True, **{"cascade": True} | fields)


async def quoted(shop, is_remote):
    """A record at revision 1 that the answer `old` quotes, on the tenant's first shard or on its other one."""
    await shop.ask("put_tenant", s.TenantSettings(2))
    shop.tenant = shop.name
    shards = shop.world.etcd.state.tenants[shop.world.digests.tenant(shop.name)].shards
    name = shop.named_in(shards[is_remote])
    await shop.store(record(name, "ticket", revision=1), record("other", "kept"))
    await shop.store(answer("old", name, "other"), answer("bystander", "other", text="stays"))
    return name


async def only_found(shop, *names):
    async def is_so():
        return await shop.found(CARD) == sorted(names)

    assert await within(60, is_so), await shop.found(CARD)
    await asyncio.sleep(15)
    assert (await shop.found(CARD), await shop.text("bystander")) == (sorted(names), "stays")


async def status_of(shop, item):
    return (await shop.put(item)).results[0].status


@anywhere
@simulated(shards=2)
async def test_descendants_without_a_recipe_go_at_any_depth_and_the_others_are_rebuilt_without_meta(shop, is_remote):
    name = await quoted(shop, is_remote)
    await shop.store(replace(summary("digest", [name, "other"], CARD), meta={"quote": CARD}))
    await shop.store(summary("alone", [name], CARD), replace(summary("unbuilt", [name, "other"]), meta={"a": CARD}))
    await shop.store(note("copy", CARD, await as_parent(shop, "old")))
    await shop.store(note("of digest", CARD, await as_parent(shop, "digest")))
    await shop.store(replace(summary("top", ["other"], CARD, await as_parent(shop, "copy")), meta={"quote": CARD}))
    await shop.store(deletion(name))
    await only_found(shop)
    await shop.serve()
    rebuilt = [await shop.ask("get_artifact", id=each) for each in ("digest", "top", "unbuilt")]
    assert [(each.text, each.meta) for each in rebuilt] == [("kept", {})] * 3
    assert [await shop.text(each) for each in ("old", "copy", "of digest", "alone")] == [None] * 4
    await shop.certificate(await shop.erase(f"of {name}"))
    assert await shop.text("digest") == "kept"


def test_it_needs_deleted():
    with pytest.raises(ValueError, match="`cascade` needs `deleted`"):
        record("r", "text", cascade=True)


@anywhere
@simulated(shards=2)
async def test_nothing_cascades_from_a_stale_or_plain_deletion_but_a_marker_still_does(shop, is_remote):
    name = await quoted(shop, is_remote)
    assert await status_of(shop, deletion(name, revision=0)) == "stale"
    assert await status_of(shop, deletion(name, if_version=7)) == "conflict"
    await shop.store(deletion(name, revision=2, cascade=False))
    await only_found(shop, "old")
    [first] = (await shop.put(deletion(name, revision=2))).results
    await only_found(shop)
    assert (await shop.put(deletion(name, revision=2))).results == [first]


@anywhere
@pytest.mark.parametrize("is_one_call", [False, True])
@simulated(shards=2)
async def test_a_revival_neither_stops_it_nor_loses_later_answers(shop, is_remote, is_one_call):
    name = await quoted(shop, is_remote)
    events = deletion(name, revision=2), record(name, "reopened", revision=3)
    for some in [events] if is_one_call else zip(events):
        await shop.store(*some)
    await shop.store(answer("new", name))
    await only_found(shop, "new")
    await shop.store(record(name, "edited", revision=4), deletion(name, revision=5, cascade=False))
    await only_found(shop, "new")
    await shop.store(record(name, "again", revision=6))
    await shop.store(deletion(name, revision=7, cascade=False), deletion(name, revision=7))
    await only_found(shop)


@simulated(shards=2)
async def test_it_takes_a_post_that_had_already_heard_that_the_record_lives(shop):
    await quoted(shop, is_remote=True)
    name = shop.named_in(shop.world.etcd.state.tenants[shop.world.digests.tenant(shop.name)].shards[1], "q")
    await shop.store(record(name, "ticket"))
    ask, delays = remote_parents.ask_primary, [4.0]

    async def late(follower, shard, kind, *fields):
        reply = await ask(follower, shard, kind, *fields)
        await asyncio.sleep(delays.pop() if delays and kind is calls.Describe else 0)
        return reply

    with patch.object(remote_parents, "ask_primary", late):
        posting = shop.world.spawn(shop.is_stored(answer("late", name)))
        await asyncio.sleep(0.5)
        await shop.store(deletion(name))
        assert await posting
    await only_found(shop, "old")


@anywhere
@simulated(shards=2)
async def test_it_outlasts_a_failover_and_a_restart(shop, is_remote):
    name = await quoted(shop, is_remote)
    with patch("efface.shard.jobs.cascading.LOOK_S", 1e6):
        for machine in shop.world.machines.values():
            machine.kill()
            machine.start()
        await asyncio.sleep(10)
        await shop.store(deletion(name, revision=2), record(name, "reopened", revision=3))
        await asyncio.sleep(5)
        assert await shop.found(CARD) == ["old"]
    for machine in shop.world.machines.values():
        machine.kill(power=True)
        machine.start()
    await only_found(shop)


@simulated(shards=4)
async def test_it_outlasts_a_spread(shop):
    names = [f"r{number}" for number in range(24)]
    await shop.store(record("other", "kept"), *(record(name, "ticket", revision=1) for name in names))
    await shop.store(answer("bystander", "other", text="stays"), *(answer(f"old {name}", name) for name in names))
    await shop.store(*(deletion(name, revision=2) for name in names[:8]))
    await shop.store(*(record(name, "reopened", revision=3) for name in names[:8]))
    await shop.store(*(answer(f"new {name}", name) for name in names[:8]))
    with patch("efface.shard.jobs.cascading._sweep", AsyncMock(return_value=[])):
        await shop.store(*(deletion(name, revision=2) for name in names[8:16]))
        await shop.spread(4)
    await shop.store(*(deletion(name, revision=2) for name in names[16:]))
    await shop.store(*(record(name, "edited", revision=4) for name in names[:8]))
    await shop.store(*(answer(f"newer {name}", name) for name in names[:8]))
    await only_found(shop, *(f"{age} {name}" for name in names[:8] for age in ("new", "newer")))


@anywhere
@pytest.mark.parametrize("history", ["at once", "swept", "revived", "marker", "folders"])
@simulated(shards=2)
async def test_no_answer_returns_with_a_restore(shop, is_remote, history):
    name = await quoted(shop, is_remote)
    await shop.store(replace(summary("digest", [name, "other"], CARD), meta={"quote": CARD}))
    if history == "marker":
        await shop.store(deletion(name, revision=2, cascade=False))
    copy = Backup(shop.world) if history == "folders" else await shop.snapshot()
    await shop.store(deletion(name, revision=2), *[record(name, "reopened", revision=3)] * (history == "revived"))
    if history == "swept":
        await only_found(shop)
    await (restore_folders(shop, copy) if history == "folders" else shop.restore(copy))
    if history == "swept":
        assert await shop.text("old") is None
    await only_found(shop)
    await shop.store(record(name, "back", revision=4))
    await shop.store(answer("new", name))
    await shop.serve()
    await only_found(shop, "new")
    assert (await shop.ask("get_artifact", id="digest")).meta == {}


@anywhere
@simulated(shards=2)
async def test_a_restore_keeps_the_answers_that_followed_a_revival(shop, is_remote):
    name = await quoted(shop, is_remote)
    await shop.store(deletion(name, revision=2), record(name, "reopened", revision=3))
    await shop.store(answer("new", name))
    snapshot = await shop.snapshot()
    await shop.store(deletion(name, revision=4, cascade=False))
    await shop.restore(snapshot)
    await only_found(shop, "new")


@anywhere
@losing_writes()
@simulated(shards=2, nodes=7, evict_after_s=5.0)
async def test_nor_does_one_return_with_a_give_up_though_the_cascade_never_met_it(shop, is_remote):
    name = await quoted(shop, is_remote)
    await shop.store(answer("replaced", name))
    await shop.snapshot()
    await shop.store(answer("replaced", "other", text="clean"))
    await shop.store(deletion(name))
    await only_found(shop)
    shop.lose(*shop.shards[0].holders)
    await shop.give_up_first_shard()
    await reach("the shard to be back", lambda: shop.once("get_artifact", id="bystander"))
    await only_found(shop)
