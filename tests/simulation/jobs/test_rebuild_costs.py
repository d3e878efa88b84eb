"""What builds cost, in reads, puts and bytes, and that the copies which make them cheap end with their items."""

import asyncio
from unittest.mock import patch

from efface.api import schemas as s
from efface.engine import opened
from efface.engine.door import Door
from efface.engine.index.writer import SliceIndex
from efface.engine.namesakes import Namesakes
from efface.engine.opened import Opened
from efface.engine.slice import Slice
from efface.engine.storage.segment_store import SegmentStore
from efface.shard.jobs import inputs, service
from efface.shard.jobs.calls import ReadInputs
from efface.shard.replication.primary import Primary
from tests.fakes.disk import MemoryDisk
from tests.simulation.plain import record
from tests.simulation.scripted import simulated

NAMES = [f"r{n}" for n in range(40)]


def spy(owner, name):
    return patch.object(owner, name, autospec=True, side_effect=getattr(owner, name))


def build(name, parents, recipe="own"):
    return s.Artifact(name, "summary", [s.Parent(record=parent) for parent in parents], recipe)


async def lease(shop, **fields):
    return await shop.ask("lease_jobs", s.Lease(["own"], 100, **fields))


async def post_builds(shop, count):
    await shop.store(*(record(name, f"text of {name}") for name in NAMES))
    await shop.store(*(build(f"s{n}", NAMES[n % 4 :]) for n in range(count)))


async def cache_after_a_lease(shop):
    await post_builds(shop, 1)
    with spy(Opened, "keep") as keep:
        await lease(shop)
    return keep.call_args.args[0]


def count_read(get):
    return sum(len(call.args[1]) for call in get.call_args_list)


def texts_in(cache):
    return {one.text for one in cache.find(list(cache))}


@simulated(shards=2)
async def test_builds_open_each_parent_once_and_share_their_puts(shop):
    await shop.spread(2)
    await post_builds(shop, 32)
    with spy(Slice, "stored_bodies") as get:
        jobs = (await lease(shop)).jobs
    assert (len(jobs), count_read(get)) == (32, len(NAMES))
    with spy(Primary, "put") as put:
        assert set(await shop.complete(*jobs)) == {"stored"}
    assert put.call_count <= 2


@simulated(shards=2)
async def test_an_outside_worker_s_builds_share_their_calls_to_the_parents_shards(shop):
    await shop.spread(2)
    await post_builds(shop, 32)
    calls = []
    shop.world.wires.taps.append(lambda _, __, call: calls.append(call) if isinstance(call, ReadInputs) else None)
    jobs = (await lease(shop)).jobs
    assert len(calls) == 2
    assert sorted(len(job.inputs) for job in jobs) == sorted(len(NAMES[n % 4 :]) for n in range(32))


@simulated(nodes=1)
async def test_builds_that_pass_a_limit_only_together_get_their_whole_inputs(shop):
    await shop.store(*(record(f"r{n}", f"{n:<100}.") for n in range(8)))
    await shop.store(*(build(f"s{n}", [f"r{n}"]) for n in range(8)))
    with patch.object(inputs, "JOB_INPUT_BYTES", 250):
        jobs = (await lease(shop)).jobs
    assert sorted((one.text, job.truncated) for job in jobs for one in job.inputs) == [
        (f"{n:<100}.", False) for n in range(8)
    ]


@simulated(nodes=1)
async def test_builds_for_which_a_reply_has_no_room_go_to_the_next_at_once(shop):
    await shop.store(record("short", "text"), record("long", "text " * 2000))
    await shop.store(build("first", ["short"]), *(build(f"s{n}", ["long"]) for n in range(6)))
    with patch.object(service, "LEASE_BYTES", 15_000):
        assert [len((await lease(shop)).jobs) for _ in range(3)] == [3, 2, 2]


@simulated()
async def test_a_result_is_prepared_once_and_backups_only_pass_it_through_the_door(shop):
    await post_builds(shop, 32)
    jobs = (await lease(shop)).jobs
    with spy(SliceIndex, "frames_of") as parsed, spy(Namesakes, "noted") as named, spy(Door, "screen") as screened:
        assert set(await shop.complete(*jobs)) == {"stored"}
    assert count_read(parsed) == named.call_count == len(jobs)
    assert sum(len(call.args[2]) for call in screened.call_args_list) == 3 * len(jobs)
    assert screened.call_count <= 3 * 2


@simulated(nodes=1)
async def test_parents_that_are_not_in_memory_are_fetched_by_a_thread_before_they_are_read(shop):
    await post_builds(shop, 2)
    with spy(SegmentStore, "warm") as warm:
        await shop.ask("lease_jobs", s.Lease(["own"], 1))
        assert not warm.call_count
        await shop.store(record("r1", "edited"))
        with patch.object(MemoryDisk, "read_cached", return_value=b""):
            await lease(shop)
    assert count_read(warm) == 1


@simulated(nodes=1)
async def test_a_tenant_with_no_more_builds_leaves_its_memory_to_the_next(shop):
    cache = await cache_after_a_lease(shop)
    with patch.object(opened, "UNAWAITED_BYTES", 0):
        await cache_after_a_lease(shop.other("other"))
    assert not texts_in(cache)


@simulated(nodes=1)
async def test_embeddings_share_their_puts(shop):
    await shop.store(*(record(name, "text", embedded=False) for name in NAMES))
    jobs = (await shop.ask("lease_jobs", s.Lease(["embed"], 100))).jobs
    with spy(Primary, "put") as put:
        assert await shop.complete(*jobs, jobs[-1]) == ["stored"] * (len(NAMES) + 1)
    assert put.call_count <= 2
    assert sum(len(call.args[2]) for call in put.call_args_list) == len(NAMES)


@simulated(nodes=1)
async def test_an_opened_parent_goes_when_it_is_erased_edited_or_deleted_and_all_go_when_idle(shop):
    cache = await cache_after_a_lease(shop)
    await shop.erase("of r0")
    await shop.store(record("r1", "edited"), s.Record("r2", deleted=True))
    assert texts_in(cache) == {f"text of {name}" for name in NAMES[3:]}
    await asyncio.sleep(3 * opened.IDLE_S)
    assert not texts_in(cache)


@simulated(nodes=1)
async def test_a_new_model_drops_the_opened_vectors(shop):
    cache = await cache_after_a_lease(shop)
    await shop.ask("reembed", s.Reembed(model="next"))
    assert not texts_in(cache)


@simulated(nodes=1)
async def test_no_erasure_completes_while_its_record_is_still_opened(shop):
    """Only verification can notice that the tombstone left it. That closes the slice, which clears it."""
    discard = Opened.discard
    with (
        patch.object(opened, "IDLE_S", 1e6),
        patch.object(Opened, "discard"),
        patch.object(Opened, "clear", lambda cache: discard(cache, list(cache))),
    ):
        cache = await cache_after_a_lease(shop)
        erasure = await shop.erase("of r0")
        assert (await shop.status_after(120, erasure)).state == "complete"
        assert "text of r0" not in texts_in(cache)


@simulated(nodes=1)
async def test_opened_parents_keep_to_their_budget(shop):
    names = [f"r{n}" for n in range(600)]
    await shop.store(*(record(name, f"text of {name}") for name in names))
    await shop.store(*(build(f"s{at}", names[at : at + 50]) for at in range(0, 600, 50)))
    with patch.object(opened, "BUDGET_BYTES", 80_000 // opened.SPARE_BUDGETS), spy(Opened, "keep") as keep:
        jobs = (await lease(shop)).jobs
    assert [one.text for job in jobs for one in job.inputs] == [f"text of {name}" for name in names]
    assert 50 <= len(texts_in(keep.call_args.args[0])) <= 200


@simulated(nodes=1)
async def test_parents_stay_opened_while_a_tenants_builds_wait_for_their_turn(shop):
    await post_builds(shop, 8)
    with spy(Slice, "stored_bodies") as get, spy(Opened, "keep") as keep:
        for _ in range(2):
            await shop.complete(*(await shop.ask("lease_jobs", s.Lease(["own"], 3))).jobs)
            await asyncio.sleep(4 * opened.IDLE_S)
    assert count_read(get) <= len(NAMES)
    await asyncio.sleep(opened.AWAITED_S)
    assert not texts_in(keep.call_args.args[0])
