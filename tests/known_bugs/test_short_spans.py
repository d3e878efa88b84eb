"""What goes wrong only in the moments after a start, or while a very large person is hidden."""

import asyncio

from efface.api import schemas as s
from efface.base.tasks import attempt
from efface.cluster.control import commands as c
from efface.cluster.control.follower import StateFollower
from efface.engine import traces
from efface.engine.untagged import Addresses
from tests.known_bugs.marks import known_bug
from tests.set_up import need
from tests.simulation.plain import record
from tests.simulation.scripted import simulated
from tests.simulation.steps import calls_by_step
from tests.simulation.test_bystanders import restart


@known_bug("flip_hides_in_one_step")
@simulated(shards=2)
async def test_a_large_person_who_is_erased_just_before_a_change_of_owner_is_hidden_in_steps(shop, monkeypatch):
    propose, sleep, erased = StateFollower.propose, asyncio.sleep, []

    async def erase_first(follower, *commands, **term):
        if not erased and isinstance(commands[0], c.FlipMove):
            monkeypatch.setattr(asyncio, "sleep", lambda delay_s: sleep(delay_s or 0.001))  # so that steps take time
            erased.append(await shop.erase("ann"))
        return await propose(follower, *commands, **term)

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
