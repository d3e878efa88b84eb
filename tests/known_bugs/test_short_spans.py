"""What goes wrong only in the moments after a start, during a sweep, or while a very large person is hidden."""

import asyncio

from efface.api import schemas as s
from efface.base.tasks import attempt
from efface.cluster.control import commands as c
from efface.cluster.control.follower import StateFollower
from efface.engine import traces
from efface.engine.untagged import Addresses
from efface.shard.calls import LogReached
from tests.known_bugs.marks import known_bug
from tests.set_up import need
from tests.simulation.plain import record
from tests.simulation.scripted import simulated, within
from tests.simulation.steps import calls_by_step
from tests.simulation.test_bystanders import UNKNOWN, is_purged, restart
from tests.simulation.test_counts import no_purge, told
from tests.simulation.test_large_erasures import NAMES, held, under_way

__all__ = ["held", "under_way"]  # fixtures


@known_bug("bystander_lost_in_a_crash")
@simulated(purge_interval_s=120.0)
async def test_a_person_is_listed_though_all_replicas_crash_after_a_sweep_that_reached_no_primary(shop):
    def cut(_, __, call):
        return 1e6 if isinstance(call, LogReached) else None

    await shop.store(s.Record("shared", ["ada", "ben"]))
    with no_purge():
        shop.world.wires.taps.append(cut)
        erasure = await shop.erase("ada")
        need(await within(300, lambda: is_purged(shop)), "a sweep")
        await restart(shop)
        shop.world.wires.taps.remove(cut)
    await shop.certificate(erasure)
    assert await told(shop, await shop.erase("ben")) == UNKNOWN


@known_bug("bystander_lost_in_a_crash")
@simulated(nodes=1)
async def test_a_person_is_listed_though_all_replicas_crash_after_a_call_has_made_a_stub(shop, held, under_way):
    await shop.store(*(s.Record(name, ["ann", f"with {name}"], [s.Chunk("canary")]) for name in NAMES))
    jobs = await shop.lease("embed", lease_s=600)
    with no_purge():
        erasure = await shop.erase("ann")
        await asyncio.sleep(0.1)
        await shop.complete(*jobs)
        held.clear()
        await restart(shop)
    await shop.certificate(erasure)
    assert {await told(shop, await shop.erase(f"with {name}")) for name in NAMES} == {UNKNOWN}


@known_bug("flip_hides_in_one_step")
@simulated(shards=2)
async def test_a_large_person_who_is_erased_just_before_a_change_of_owner_is_hidden_in_steps(shop, monkeypatch):
    propose, sleep, erased = StateFollower.propose, asyncio.sleep, []

    async def erase_first(mirror, *commands):
        if not erased and isinstance(commands[0], c.FlipMove):
            monkeypatch.setattr(asyncio, "sleep", lambda delay_s: sleep(delay_s or 0.001))  # so that steps take time
            erased.append(await shop.erase("ann"))
        return await propose(mirror, *commands)

    monkeypatch.setattr("efface.engine.slice.HIDDEN_AT_ONCE", 2)
    monkeypatch.setattr("efface.engine.slice.STEP_HIDDEN", 2)
    monkeypatch.setattr(StateFollower, "propose", erase_first)
    await shop.store(*(s.Record(f"r{at}", ["ann"]) for at in range(2000)))
    steps = await calls_by_step(shop.world, shop.spread(2), lambda frame: frame.f_code.co_name == "hide_some")
    assert max(need(steps, "an erasure in steps")) < 10


@known_bug("preview_waits_for_parsing")
@simulated(nodes=1)
async def test_a_preview_is_answered_just_after_a_start_with_dozens_of_huge_records(shop, monkeypatch):
    """Each of these stands for one with over 65,536 addresses, which takes about a second to parse."""
    parse = Addresses.parse

    async def parse_for_a_second(addresses):
        if addresses._unparsed:
            await asyncio.sleep(1)
        await parse(addresses)

    def preview():
        return attempt(shop.once("preview", s.Preview([s.Target("ada@x.org")])))

    monkeypatch.setattr(traces, "MOST_MARKS", 2)
    monkeypatch.setattr(Addresses, "parse", parse_for_a_second)
    await shop.store(*(record(f"r{at}", "a@x.org b@x.org ada@x.org") for at in range(60)))
    await asyncio.sleep(120)
    need(await preview(), "a preview before the start")
    await restart(shop)
    await shop.ask("get_record", id="r0")
    assert await preview()
