"""A job is lost, is stale, or stays set aside."""

import asyncio

from efface.api import schemas as s
from efface.shard.jobs.nightly import DAY_MS
from tests.known_bugs.marks import known_bug, need
from tests.known_bugs.simulated import reach, simulated, within
from tests.simulation.machine import EPOCH_MS
from tests.simulation.plain import record, summary

NIGHT_S = 2 * 3600  # the default of `nightly_at`


async def reembed(shop):
    cursor = None
    while cursor := (await shop.ask("reembed", s.Reembed(cursor=cursor))).next:
        pass


@known_bug("reembed_keeps_old_model")
@simulated(nodes=1)
async def test_reembed_covers_a_record_that_is_leased(shop):
    await shop.store(record("t1", "text", embedded=False))
    [old] = await reach("a job", shop.lease)
    await reembed(shop)
    await shop.complete(old)
    assert await within(60, shop.lease), "the record keeps the vector of a lease from before `reembed`"


@known_bug("lost_embed_job")
@simulated(nodes=1)
async def test_a_dead_lease_does_not_swallow_a_new_job(shop):
    for tenant in shop, shop.other("second"):  # a sweep of dead leases may save one of them
        await tenant.store(record("t1", "text", embedded=False))
        await reach("a job", lambda: shop.lease(lease_s=1))
        await tenant.store(record("t1", "text"))
        await asyncio.sleep(1.2)
        await shop.lease()
        await reembed(tenant)
        jobs = await within(65, shop.lease)
        assert jobs, "the job is never offered"
        await shop.complete(*jobs)


@known_bug("new_text_set_aside")
@simulated(nodes=1)
async def test_failures_of_old_text_are_not_held_against_new_text(shop):
    failures = 0

    async def fail_the_bad_text():
        nonlocal failures
        for job in await shop.lease():
            if job.inputs[0].text == "bad":
                failures += 1
                await shop.ask("fail_jobs", s.FailJobs([job.token]))
            else:
                await shop.complete(job)

    async def is_set_aside():
        await fail_the_bad_text()
        return await shop.is_set_aside("t1")

    async def has_failed_as_often():
        await fail_the_bad_text()
        return failures == 2 * fatal

    async def is_embedded():
        return "good" in await shop.embedded()

    await shop.store(record("t1", "bad", embedded=False))
    await reach("a text to be set aside", is_set_aside, 0.1)
    fatal = failures
    await shop.store(record("t2", "bad", embedded=False))
    await reach("a second text to fail", has_failed_as_often, 0.1)
    await shop.store(record("t2", "good", embedded=False))
    shop.start_worker(refuses={"bad"})
    assert await within(60, is_embedded)


@known_bug("rollup_stays_short")
@simulated(nodes=1)
async def test_a_rollup_regains_a_summary_that_was_posted_again(shop):
    shop.start_worker(refuses := set())
    await shop.store(*(record(name, name, who=name) for name in ("ada", "ben", "cy")))
    await shop.store(summary("week1", ["ada", "ben"]), summary("week2", ["cy"]))
    weeks = [await reach(name, lambda name=name: shop.ask("get_artifact", id=name)) for name in ("week1", "week2")]
    await shop.store(summary("month", [], None, *(s.Parent(artifact=w.id, version=w.version) for w in weeks)))
    await reach("the roll-up", lambda: shop.has_text("month", "ada + ben + cy"))
    refuses.add("ben")
    await shop.erase("ada")
    await reach("a summary to be set aside", lambda: shop.is_set_aside("week1"))
    await reach("a roll-up without it", lambda: shop.has_text("month", "cy"))
    refuses.clear()
    await shop.store(summary("week1", ["ben"]))
    await reach("the summary", lambda: shop.has_text("week1", "ben"))
    await shop.ask("condense")
    assert await within(60, lambda: shop.has_text("month", "ben + cy")), await shop.text("month")


@known_bug("reembed_drops_set_aside")
@simulated(nodes=1)
async def test_reembed_keeps_a_rebuild_that_is_set_aside(shop):
    shop.start_worker(refuses := {"redacted"})
    await shop.store(record("t1", "card"), record("t2", "parcel"))
    await shop.store(summary("week", ["t1", "t2"]))
    await reach("the summary", lambda: shop.text("week"))
    await shop.store(record("t1", "redacted"))
    await shop.ask("condense")
    await reach("its rebuild to be set aside", lambda: shop.is_set_aside("week"))
    refuses.clear()
    await reembed(shop)
    await asyncio.sleep(5)
    await shop.ask("retry_jobs", s.RetryJobs(shop.name))
    await shop.ask("condense")
    assert await within(60, lambda: shop.has_text("week", "redacted + parcel")), await shop.text("week")


@known_bug("repeated_post_drops_summary")
@simulated(nodes=1)
async def test_the_same_post_again_keeps_a_summary(shop):
    await shop.store(record("t1", "refund"))
    await shop.store(summary("week", ["t1"]))
    await shop.complete(*await reach("its job", shop.lease))
    await shop.store(record("t1", "refund", meta={"status": "closed"}))
    need(await shop.text("week"), "the summary")
    await shop.store(summary("week", ["t1"]))
    assert await shop.text("week") == "refund"


@known_bug("edit_leaves_build_set_aside")
@simulated(nodes=1)
async def test_an_edit_queues_a_first_build_that_is_set_aside(shop):
    shop.start_worker(refuses={"unreadable"})
    await shop.ask("put_settings", {"refresh_after_s": 4})
    await shop.store(record("t1", "unreadable"))
    await shop.store(summary("week", ["t1"]))
    await reach("the build to be set aside", lambda: shop.is_set_aside("week"))
    await shop.store(record("t1", "mended"))
    await shop.ask("condense")
    assert await within(60, lambda: shop.has_text("week", "mended"))


def set_clock(world, second_of_day):
    """Forwards, to the next such time."""
    [machine] = world.machines.values()
    machine.skew_ms += (1000 * second_of_day - EPOCH_MS - machine.skew_ms - int(world.loop.now_s * 1000)) % DAY_MS


@known_bug("nightly_at_ignored")
@simulated(nodes=1)
async def test_a_change_of_nightly_at_needs_no_restart(shop):
    await shop.store(record("t1", "text"))
    await shop.ask("put_settings", {"nightly_at": "23:00"})
    set_clock(shop.world, 23 * 3600 - 30)
    assert await within(120, shop.lease), "nothing is condensed at the new time"


@known_bug("restart_skips_night")
@simulated(nodes=1)
async def test_a_restart_at_night_does_not_skip_the_nightly_job(shop):
    await shop.store(record("t1", "text"))
    set_clock(shop.world, NIGHT_S - 60)
    await asyncio.sleep(59.9)
    shop.world.machines["n1"].kill()
    await asyncio.sleep(2)
    shop.world.machines["n1"].start()
    assert await within(120, shop.lease), "nothing is condensed until the next night"
