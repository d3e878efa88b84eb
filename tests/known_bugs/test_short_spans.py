"""What goes wrong only in the moments after a start."""

import asyncio

from efface.api import schemas as s
from efface.base.tasks import attempt
from efface.engine import traces
from efface.engine.untagged import Addresses
from tests.known_bugs.marks import known_bug
from tests.set_up import need
from tests.simulation.plain import record
from tests.simulation.scripted import simulated
from tests.simulation.test_bystanders import restart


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
