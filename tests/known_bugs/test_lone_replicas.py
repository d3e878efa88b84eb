"""A replica that starts while both its peers are down has nobody to be compared with."""

import asyncio

from efface.api import schemas as s
from efface.base.tasks import attempt
from tests.known_bugs.marks import known_bug
from tests.simulation.plain import record
from tests.simulation.scenarios import is_a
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


@known_bug("lone_replica_shows_uncommitted")
@simulated(nodes=5)
async def test_a_replica_that_starts_alone_shows_no_record_that_was_never_committed(shop):
    await shop.store(record("first", "text"))
    machine, *peers = map(shop.world.machines.get, shop.shards[0].members)
    shop.world.wires.taps.append(lambda _, __, call: 1e6 if is_a(call, "Replicate") else None)
    writing = shop.world.spawn(shop.through(machine.name).is_stored(record("uncommitted", "text")))
    await asyncio.sleep(0.3)
    writing.cancel()
    for each in machine, *peers:
        each.kill()
    assert await found_alone(shop, machine) in (None, ["first"])
