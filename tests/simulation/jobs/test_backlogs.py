"""Jobs that come faster than workers do them, and erasures that never pause."""

import asyncio
import gc
import random
from unittest.mock import patch

from efface.api import schemas as s
from efface.shard.jobs.lease import Lease
from efface.shard.jobs.leases import Jobs
from efface.shard.jobs.queue import JobQueue
from efface.shard.jobs.results import Results
from tests.simulation.faults import Faults
from tests.simulation.plain import Plain, record, summary
from tests.simulation.scenarios import NEVER_S, TENANT, delay, is_a, scenario
from tests.simulation.scripted import simulated

DEPTH = 1500  # five minutes of the worker below


async def load(plain, prefix, count):
    for first in range(0, count, 250):
        await plain.store(*(record(f"{prefix}{n}", f"{prefix}{n}", embedded=False) for n in range(first, first + 250)))


async def embed_slowly(plain, duration_s, importing=False):
    """Five jobs a second. Returns their texts."""
    done = []
    for second in range(duration_s):
        if importing and not second % 10:
            await load(plain, f"more{second}-", 250)
        jobs = (await plain.ask("lease_jobs", s.Lease(["embed"], 5, 3600))).jobs
        assert set(await plain.complete(*jobs) if jobs else ()) <= {"stored"}
        done += [job.inputs[0].text for job in jobs]
        await asyncio.sleep(1)
    return done


async def leave(plain):
    await plain.ask("erase", s.Erase([s.Target(everything=True)]))


def made_from_now(kind):
    """Gives a way to list the objects of a kind that are still in memory, without those of earlier tests."""
    earlier = {id(thing): thing for thing in gc.get_objects() if isinstance(thing, kind)}
    return lambda: [thing for thing in gc.get_objects() if isinstance(thing, kind) and id(thing) not in earlier]


@scenario(builtin_workers=False)
async def test_new_writes_are_embedded_behind_a_backlog_while_the_oldest_jobs_drain(clients):
    plain = Plain(clients)
    await load(plain, "old", DEPTH)
    await plain.store(record("new", "new", embedded=False), record("old700", "edited", embedded=False))
    done = await embed_slowly(plain, 20)
    assert {"new", "edited"} <= await plain.embedded()
    assert {f"old{n}" for n in range(10)} <= set(done)
    await leave(plain)


@scenario(builtin_workers=False)
async def test_a_small_write_is_embedded_in_the_midst_of_an_import_and_across_a_failover(clients):
    plain = Plain(clients)
    await load(plain, "old", 500)
    await plain.store(record("new", "new", embedded=False))
    await load(plain, "later", 500)
    async with Faults(clients).down(clients.world.machines[clients.world.etcd.state.shards[0].primary]):
        assert "new" in await embed_slowly(plain, 20, importing=True)
    await leave(plain)


@scenario(builtin_workers=False)
async def test_the_last_write_before_a_restart_of_every_node_is_not_buried(clients):
    plain = Plain(clients)
    await load(plain, "old", 500)
    await plain.store(record("new", "new", embedded=False))
    for machine in clients.world.machines.values():
        machine.kill()
        machine.start()
    assert "new" in await embed_slowly(plain, 20)
    await leave(plain)


@scenario(builtin_workers=False)
async def test_a_new_primary_takes_up_a_backlog_without_a_step_for_each_record_and_loses_none(clients):
    plain, queues = Plain(clients), made_from_now(JobQueue)
    await load(plain, "old", DEPTH)
    await plain.erase("of old7")
    with patch.object(Jobs, "_changed", autospec=True, side_effect=Jobs._changed) as changed:
        await plain.fail_over(0)
        await plain.store(record("new", "new"))
    assert changed.call_count < 10
    assert {len(queue) for queue in queues()} == {0}
    await asyncio.sleep(10)
    done = []
    while jobs := (await plain.ask("lease_jobs", s.Lease(["embed"], 100, 3600))).jobs:
        assert set(await plain.complete(*jobs)) == {"stored"}
        done += [job.inputs[0].text for job in jobs]
    assert sorted(done) == sorted(f"old{n}" for n in range(DEPTH) if n != 7)
    await leave(plain)


@scenario(builtin_workers=False)
async def test_a_finished_lease_is_let_go_and_its_result_may_still_be_handed_in_again(clients):
    plain, leases = Plain(clients), made_from_now(Lease)
    await plain.store(*(record(name, name, embedded=False) for name in ("kept", "edited", "erased", "fenced")))
    jobs = await plain.lease(lease_s=3600)
    await plain.erase("of fenced")
    assert await plain.complete(*jobs) == ["stored", "stored", "stored", "erased"]
    assert not leases()
    await plain.store(record("edited", "other"))
    await plain.erase("of erased")
    await asyncio.sleep(60)
    assert await plain.complete(*jobs) == ["stored", "expired", "erased", "erased"]
    await leave(plain)


@scenario(builtin_workers=False)
async def test_a_worker_that_fails_every_job_does_not_bring_the_backlog_into_memory(clients):
    plain = Plain(clients)
    await load(plain, "old", 500)
    with patch.object(JobQueue, "take", autospec=True, side_effect=JobQueue.take) as take:
        jobs = (await plain.ask("lease_jobs", s.Lease(["embed"], 100, 3600))).jobs
    with patch("efface.shard.jobs.leases.RETRIES_KEPT", 20):
        await plain.ask("fail_jobs", s.FailJobs([job.token for job in jobs]))
        await asyncio.sleep(15)
    assert len(take.call_args.args[0]) == 20
    assert len(await plain.work(15)) == 500
    await leave(plain)


async def erase_steadily(plain, summaries, every_s, erasures):
    """Each person is in one summary. Returns the share of them that was away, and whether their roll-up was there."""
    draw, names = random.Random(0), [f"s{n}" for n in range(summaries)]
    each = 4 * erasures // summaries + 4
    for name in names:
        await plain.store(*(record(f"{name}-{n}", f"w{n}") for n in range(each)))
    versions = await plain.store(*(summary(name, [f"{name}-{n}" for n in range(each)], "text") for name in names))
    parents = (s.Parent(artifact=name, version=version) for name, version in zip(names, versions, strict=True))
    await plain.store(summary("all", [], "text", *parents))

    async def erase():
        for person in draw.sample([f"{name}-{n}" for name in names for n in range(1, each)], erasures):
            await asyncio.gather(plain.erase(f"of {person}"), asyncio.sleep(every_s))

    erasing, away, rolled_up = plain.world.spawn(erase()), [], []
    while not erasing.done():
        await asyncio.sleep(draw.uniform(0, 1))
        found = (await plain.ask("search", s.Search(text="w0 text", k=1000, kinds=["summary"]))).hits
        away.append(len(set(names) - {hit.artifact for hit in found}) / summaries)
        rolled_up.append(await plain.text("all") is not None)
    return sum(away) / len(away), rolled_up


@scenario()
async def test_summaries_and_their_roll_up_keep_returning_under_a_trickle_of_erasures(clients):
    plain = Plain(clients)
    away, rolled_up = await erase_steadily(plain, 50, 0.7, 40)
    assert away < 0.05
    assert sum(rolled_up) > len(rolled_up) / 2
    await leave(plain)


@scenario()
async def test_a_burst_rebuilds_each_summary_about_once(clients):
    plain = Plain(clients)
    with patch.object(Results, "_results", autospec=True, side_effect=Results._results) as built:
        await erase_steadily(plain, 20, 0.02, 200)
        await asyncio.sleep(20)
    assert await plain.text("all")
    assert built.call_count <= 1.3 * 21
    await leave(plain)


@scenario(builtin_workers=False, shards=2)
async def test_a_backlog_is_reported_with_its_age_until_it_is_done_and_a_silent_shard_holds_no_report_up(clients):
    plain = Plain(clients)

    async def report():
        reply = await plain.ask("backlogs", s.BacklogsQuery(TENANT))
        return [
            (one.recipe, one.waiting, round(one.oldest_s, -1), one.unserved) for one in reply.recipes
        ], reply.partial

    await plain.store(record(plain.named_in(0), "a", embedded=False))
    await asyncio.sleep(30)
    await plain.store(
        record(plain.named_in(1), "b", embedded=False), record(plain.named_in(0, "s"), "c", embedded=False)
    )
    assert await report() == ([("embed", 3, 30, 3)], False)
    jobs = await plain.lease(lease_s=3600)
    await plain.complete(*(job for job in jobs if job.inputs[0].text == "b"))
    assert await report() == ([("embed", 2, 30, 0)], False)
    delay(clients, NEVER_S, lambda _, __, call: is_a(call, "CountJobs") and call.shard == 0)
    assert await report() == ([], True)
    await leave(plain)


@simulated(nodes=1)
async def test_a_small_write_in_the_midst_of_an_import_is_embedded_first_after_a_restart(shop):
    await load(shop, "old", 500)
    await shop.store(record("new", "new", embedded=False))
    await load(shop, "later", 500)
    shop.world.machines["n1"].kill()
    shop.world.machines["n1"].start()
    assert "new" in await embed_slowly(shop, 20)
