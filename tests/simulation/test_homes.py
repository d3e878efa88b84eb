"""Artifacts that live beside their parents, and their way to the tenant's first shard."""

import asyncio

import pytest

from efface.api import schemas as s
from efface.base.items import Kind
from efface.base.tasks import attempt, insist
from tests.simulation.inspection import items_on
from tests.simulation.plain import Plain, record, summary
from tests.simulation.restoring import destroy, restore_and_wait, take_snapshot
from tests.simulation.scenarios import NEVER_S, TENANT, delay, is_a, scenario
from tests.simulation.test_lost_shards import bare, losing, switch_off


def shards_of(plain):
    return plain.world.etcd.state.tenants[plain.world.digests.tenant(TENANT)].shards


def kinds_on(plain, shard):
    world = plain.world
    machine = world.machines[world.etcd.state.shards[shard].primary]
    return [item.head.kind for item in items_on(machine, shard, world.digests.tenant(TENANT)).values()]


def artifacts_by_shard(plain):
    return [kinds_on(plain, shard).count(Kind.ARTIFACT) for shard in shards_of(plain)]


async def found(plain):
    uncached = [1.0 + plain.world.loop.now_s, *[1.0] * 7]
    hits = (await plain.ask("search", s.Search(uncached, k=100, kinds=["summary"]))).hits
    return sorted((hit.artifact, hit.text) for hit in hits)


async def away(plain):
    """A summary of two records, on the tenant's second shard."""
    names = [plain.named_in(shards_of(plain)[1], prefix) for prefix in "ab"]
    await plain.store(record(names[0], "a", who="ann"), record(names[1], "b", who="bo"))
    [version] = await plain.store(summary("s", names, "posted"))
    assert artifacts_by_shard(plain)[:2] == [0, 1]
    return names, version


@scenario(shards=3)
async def test_nightly_summaries_are_built_and_rebuilt_on_every_shard_with_no_remote_record(clients):
    plain = Plain(clients)
    await plain.store(*(record(f"r{number}", f"w{number}") for number in range(30)))
    assert (await plain.ask("condense")).queued == 3
    await plain.erase("of r7")
    await asyncio.sleep(5)
    assert artifacts_by_shard(plain) == [1, 1, 1]
    assert Kind.REMOTE_RECORD not in kinds_on(plain, shards_of(plain)[0])
    built = await found(plain)
    assert sorted(" ".join(text for _, text in built).split()) == sorted(f"w{n}" for n in range(30) if n != 7)
    assert [await plain.text(name) for name, _ in built] == [text for _, text in built]


@scenario(shards=2, builtin_workers=False)
async def test_one_that_is_cited_is_gathered_as_it_is_and_a_later_subject_reaches_its_child(clients):
    plain = Plain(clients)
    names, version = await away(plain)
    before = await plain.ask("get_artifact", id="s")
    await plain.store(summary("top", [], "above", s.Parent(artifact="s", version=version)))
    assert (artifacts_by_shard(plain), await plain.ask("get_artifact", id="s")) == ([2, 0], before)
    assert await found(plain) == [("s", "posted"), ("top", "above")]
    await plain.store(record(names[0], "a", who="later"))
    await plain.erase("later")
    assert await found(plain) == []
    await plain.work(5)
    assert await found(plain) == [("s", "b"), ("top", "b")]


@scenario(shards=2, builtin_workers=False)
async def test_one_that_is_posted_again_with_other_parents_has_one_copy_and_rising_versions(clients):
    plain = Plain(clients)
    names, version = await away(plain)
    await plain.store(record(other := plain.named_in(shards_of(plain)[0]), "c"))
    versions = [version]
    for parents in names, [other], names:
        versions += await plain.store(summary("s", parents, text := f"after {versions[-1]}"))
        assert await found(plain) == [("s", text)]
    assert (sorted(set(versions)), artifacts_by_shard(plain)) == (versions, [1, 0])


@scenario(shards=2, builtin_workers=False)
async def test_an_edit_has_it_rebuilt_at_its_home(clients):
    plain = Plain(clients)
    names, _ = await away(plain)
    await plain.store(record(names[0], "edited", who="ann"))
    await plain.ask("condense")
    await plain.work(2)
    assert await plain.text("s") == "edited + b"


@scenario(shards=2, builtin_workers=False)
async def test_one_that_a_snapshot_has_saved_on_both_shards_is_restored_once(clients):
    plain, first, held = Plain(clients), shards_of(Plain(clients))[0], []
    names, _ = await away(plain)
    await plain.store(record(other := plain.named_in(first), "c"))
    delay(clients, 1.5, lambda _, __, call: is_a(call, "ListSeqnos") and call.shard == first and not held.append(call))
    taking = asyncio.ensure_future(take_snapshot(clients))
    await clients.world.until(lambda: not held, 30)
    await plain.store(summary("s", [other, *names], "gathered"))
    snapshot = await taking
    destroy(clients.world)
    await restore_and_wait(clients, snapshot)
    await asyncio.sleep(3)
    assert (await found(plain), artifacts_by_shard(plain)) == ([("s", "gathered")], [1, 0])


@pytest.mark.parametrize("failing", [0, 1], ids=["the first shard", "its home"])
@pytest.mark.parametrize("lost", ["Describe", "RetireArtifacts"])
@pytest.mark.parametrize("erased", [False, True], ids=["", "erased meanwhile"])
def test_a_gathering_that_a_failover_cuts_short_is_finished(failing, lost, erased):
    @scenario(shards=2, stores=2, builtin_workers=False)
    async def script(clients):
        plain, world = Plain(clients), clients.world
        _, version = await away(plain)
        delay(clients, NEVER_S, lambda _, __, call: is_a(call, lost))
        top = summary("top", [], "above", s.Parent(artifact="s", version=version))
        top.recipe = None
        posting = asyncio.ensure_future(attempt(world.ask("write_artifacts", TENANT, s.WriteArtifacts([top]))))
        await asyncio.sleep(0.5)
        assert (await plain.text("s"), await found(plain)) == ("posted", [("s", "posted")])
        if erased:
            await plain.erase("ann")
            assert (await plain.text("s"), await found(plain)) == (None, [])
        world.wires.taps.clear()
        await plain.fail_over(shards_of(plain)[failing])
        await posting
        await plain.work(30)
        assert (await plain.text("s"), artifacts_by_shard(plain)[1]) == ("b" if erased else "posted", 0)

    script()


async def is_absent_and_can_be_posted(plain, names):
    async with asyncio.timeout(30):
        assert await plain.text("s") is None
    await plain.store(summary("s", names, "again"))
    assert (await plain.text("s"), await found(plain)) == ("again", [("s", "again")])


@scenario(shards=2, builtin_workers=False)
async def test_the_gathering_of_one_that_never_reached_its_home_is_finished_too(clients):
    plain, world = Plain(clients), clients.world
    first, home = shards_of(plain)
    names = [plain.named_in(shard) for shard in (home, first)]
    await plain.store(*(record(name, "a") for name in names))
    delay(clients, NEVER_S, lambda _, __, call: is_a(call, "WriteArtifacts") and call.shard == home)
    delay(clients, 0.5, lambda _, __, call: is_a(call, "Replicate") and call.shard == home)
    for name in names:
        posting = s.WriteArtifacts([summary("s", [name], "lost")])
        world.spawn(attempt(world.ask("write_artifacts", TENANT, posting, node=world.etcd.state.shards[first].primary)))
        await asyncio.sleep(0.2)
    world.wires.taps.clear()
    await plain.fail_over(first)
    await is_absent_and_can_be_posted(plain, names[:1])


@bare(shards=2, builtin_workers=False)
async def test_one_that_the_first_shard_had_gathered_and_has_lost_can_be_posted_again(clients):
    plain, world = Plain(clients), clients.world
    await clients.put_tenant(TENANT, 2)
    first, (names, _) = shards_of(plain)[0], await away(plain)
    await plain.store(record(other := plain.named_in(first), "c"))
    await take_snapshot(clients)
    await plain.store(summary("s", [other], "gathered"))
    switch_off(world, losing(world, first)[0])
    await asyncio.sleep(20)
    await insist(lambda: world.ask("give_up_shard", id=str(first)))
    await is_absent_and_can_be_posted(plain, names)
