"""Large reads wait in bounded lines, are not sent twice for being slow, and end when their callers have gone."""

import asyncio
from collections import Counter
from unittest.mock import patch

import pytest

from efface.api import limits
from efface.api import requests as r
from efface.api import schemas as s
from efface.base.errors import Overloaded, Unavailable
from efface.base.tasks import insist, now_s
from efface.cluster.control import commands as c
from efface.erasure.calls import FindUnfinished
from efface.erasure.queries import StatusQueries
from efface.shard import lines, matching, previews
from efface.shard.recovery.access import Access, UseRecoverySegments
from tests.simulation.plain import record
from tests.simulation.policies.test_holds import erase, hold, holds, release
from tests.simulation.policies.test_requests import alias, completed, erasure
from tests.simulation.scripted import simulated
from tests.simulation.steps import calls_by_step

PREVIEW = s.Preview([s.Target("ada")])


class Slowed:
    """Makes a coroutine function of the product take so long, and counts its calls."""

    def __init__(self, owner, name, delay_s):
        work, self.began, self.running, self.most = getattr(owner, name), 0, 0, 0

        async def slowly(*given):
            self.began, self.running = self.began + 1, self.running + 1
            self.most = max(self.most, self.running)
            try:
                await asyncio.sleep(delay_s)
                return await work(*given)
            finally:
                self.running -= 1

        self.patch = patch.object(owner, name, slowly)


async def outcomes(asking):
    """Of calls that are made at once, by the type of the failure. Also the time of the last reply."""
    began_s, results = now_s(), await asyncio.gather(*asking, return_exceptions=True)
    return Counter(type(each) if isinstance(each, Exception) else "ok" for each in results), now_s() - began_s


def test_a_crowd_of_large_lists_is_built_a_few_at_a_time_and_spares_other_tenants():
    slowed = Slowed(StatusQueries, "_page", 1.0)

    @simulated(nodes=1)
    async def run(shop):
        await shop.erase("ada")
        token = await shop.ask("create_token", {"role": "audit", "tenant": shop.name})
        query = s.ErasureQuery(limit=10_000)
        crowd = (shop.world.ask("list_erasures", request=query, token=token.token.encode()) for _ in range(100))
        crowding = shop.world.spawn(outcomes(crowd))
        await asyncio.sleep(0.5)
        assert (await outcomes([shop.once("list_erasures", s.ErasureQuery())]))[1] < 1.5
        found, took_s = await crowding
        assert found.keys() == {"ok", Overloaded} and took_s < 6
        assert slowed.most == 2 and not slowed.running

    with slowed.patch:
        run()


@simulated()
async def test_a_preview_goes_on_from_a_silent_replica(shop):
    await shop.store(record("r", "text"))
    shop.world.wires.taps.append(lambda _, to, call: 60 * ((to.node, to.role) == ("n1", "store")))
    found, took_s = await outcomes([shop.through("n1").once("preview", PREVIEW)])
    assert found == {"ok": 1} and took_s < 1


def test_a_burst_of_requests_is_matched_a_few_at_a_time_and_no_match_is_wasted():
    slowed = Slowed(matching, "match_subjects", 0.2)

    @simulated(shards=2)
    async def run(shop):
        await shop.store(*(s.Record(f"r{n}", [f"p{n}@example.org"]) for n in range(300)))
        requests = [erasure(f"p{n}@example.org", id=f"DSR-{n}x") for n in range(300)]
        await asyncio.gather(*(insist(lambda one=one: shop.once("create_request", one), 3.0) for one in requests))
        assert slowed.began == 2 * 300 and slowed.most <= 3 * 2 * lines.MATCHES.places

    with slowed.patch:
        run()


@simulated()
async def test_requests_share_entries_of_the_log_and_no_try_looks_through_the_open_erasures(shop):
    await shop.store(*(s.Record(f"r{n}", [f"u{n}"]) for n in range(100)))
    for n in range(100):
        await alias(shop, f"u{n}", f"p{n}@example.org")
    asked = []
    shop.world.wires.taps.append(lambda _, __, call: asked.append(call) if type(call) is FindUnfinished else 0)
    twice = [erasure(f"p{n // 2}@example.org", id=f"DSR-{n // 2}x") for n in range(200)]
    await asyncio.gather(*(shop.ask("create_request", one) for one in twice))
    assert not asked
    entries = [c.decode(raw).commands for raw in shop.world.etcd.entries.raw if raw]
    opened = [ids for each in entries if (ids := [one.id for one in each if type(one) is c.OpenRequest])]
    assert sorted(one for ids in opened for one in ids) == sorted({one.id for one in twice}) and len(opened) < 50
    assert isinstance(await completed(shop, "DSR-99x"), r.RequestStatus)


def test_a_quiet_tenants_poll_of_the_feed_costs_no_more_as_others_erase():
    events, instructions = StatusQueries._events, []  # of SQLite, by poll

    async def counted(queries, call):
        steps = []
        queries._db.set_progress_handler(lambda: bool(steps.append(1)), 1)
        page = await events(queries, call)
        queries._db.set_progress_handler(None)
        instructions.append(len(steps))
        return page

    @simulated(nodes=1)
    async def run(shop):
        await shop.certificate(await shop.erase("ada"))
        token = (await shop.ask("create_token", {"role": "audit", "tenant": shop.name})).token.encode()
        page = await shop.world.ask("events", request=s.Page(), token=token)
        assert (page.events[0].state, page.events[-1].state) == ("blocked", "complete")
        for others in 1, 100:
            for n in range(others):
                await shop.other("busy").erase(f"p{n}")
            assert not (await shop.world.ask("events", request=s.Page(page.next), token=token)).events
        assert 0 < instructions[2] < 2 * instructions[1]

    with patch.object(StatusQueries, "_events", counted):
        run()


@simulated(nodes=1)
async def test_the_targets_of_a_call_share_a_bound_on_the_holds_that_they_list(shop):
    await shop.store(record("r", "text"))
    for n in range(10):
        await hold(shop, s.Target(everything=True), id=f"LIT-{n}")
    people = [f"p{n}" for n in range(limits.TARGETS)]
    assert [len(ids) for ids in await erase(shop, "ada")] == [10]
    assert {len(ids) for ids in await erase(shop, *people)} == {limits.HOLDS_LISTED // limits.TARGETS}


def test_a_slow_preview_is_not_sent_again_and_ends_with_its_caller():
    slowed = Slowed(previews, "preview", 8.0)

    @simulated()
    async def run(shop):
        await shop.store(record("r", "text"))
        await shop.once("preview", PREVIEW)
        assert slowed.began == 1
        with patch("efface.server.previewing.PREVIEW_S", 1.0), pytest.raises(Unavailable):
            await shop.once("preview", PREVIEW)
        await asyncio.sleep(0.5)
        assert not slowed.running

    with slowed.patch:
        run()


def test_a_crowd_of_previews_gets_429_and_not_503():
    slowed = Slowed(previews, "preview", 4.0)

    @simulated()
    async def run(shop):
        await shop.store(record("r", "text"))
        found, _ = await outcomes(shop.through("n1").once("preview", PREVIEW) for _ in range(200))
        assert found.keys() == {"ok", Overloaded} and slowed.began == found["ok"]
        assert slowed.most == lines.PREVIEWS.places

    with slowed.patch:
        run()


@simulated()
async def test_a_bundle_that_is_slow_for_all_is_not_asked_through_every_member(shop):
    await shop.store(*(s.Record(f"r{n}", [f"p{n}"]) for n in range(4)))
    slowed, passed_on = Slowed(Access, "_do", 2.5), []
    shop.world.wires.taps.append(lambda _, __, call: isinstance(call, UseRecoverySegments) and passed_on.append(call))
    with slowed.patch:
        for n in range(4):
            await shop.store(s.Record(f"r{n}", [f"p{n}", f"gained{n}"]))
            await shop.certificate(await shop.erase(f"p{n}"))
    assert slowed.began > 10 and len(passed_on) < slowed.began / 4


@simulated(nodes=1, workers=1)
async def test_a_page_of_holds_costs_no_more_as_holds_are_added_and_follows_their_changes(shop):
    async def cost():
        listing = holds(shop, limit=2)
        return sum(await calls_by_step(shop.world, listing, lambda frame: "hold" in frame.f_code.co_filename))

    for n in range(3):
        await hold(shop.other(f"t{n}"), id=f"LIT-{n}")
    await holds(shop)
    before = await cost()
    for n in range(3, 100):
        await hold(shop.other(f"t{n}"), id=f"LIT-{n}")
    await release(shop.other("t1"), "LIT-1")
    assert await cost() < 2 * before
    assert [each.id for each in await holds(shop, limit=1000)] == [f"LIT-{n}" for n in range(100) if n != 1]
