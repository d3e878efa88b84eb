"""A replica that starts while both its peers are down has nobody to be compared with."""

import asyncio

from efface.api import schemas as s
from efface.base.tasks import attempt
from tests.known_bugs.marks import known_bug
from tests.simulation.plain import record
from tests.simulation.scripted import simulated


async def found_alone(shop, machine):
    """None unless a whole search is answered."""
    machine.start()
    await asyncio.sleep(30)
    reply = await attempt(shop.through(machine.name).once("search", s.Search(text="text")))
    return None if reply is None or reply.partial else sorted(hit.record for hit in reply.hits)


@known_bug("just_old_disk_answers_alone")
@simulated(nodes=5)
async def test_a_disk_from_just_before_the_last_write_does_not_answer_alone(shop):
    await shop.store(record("first", "text"))
    await asyncio.sleep(5)
    machine, *peers = map(shop.world.machines.get, shop.shards[0].members)
    image = machine.disk.image(), machine.databases.after_kill()
    await shop.store(record("last", "text"))
    for each in machine, *peers:
        each.kill(power=True)
    machine.swap_disk(image)
    machine.disk_is_current = True  # no stamp was written between the two
    assert await found_alone(shop, machine) in (None, ["first", "last"])
