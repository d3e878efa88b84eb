"""The cluster stops, or calls a shard lost, though most nodes are up and it has every write."""

import itertools

from efface.api import schemas as s
from tests.damage import flipped
from tests.known_bugs.marks import known_bug
from tests.simulation.plain import record
from tests.simulation.scripted import reach, simulated, within
from tests.simulation.test_damaged_replicas import NAMES, fill, restart_all

SLOT_BYTES = 64


@known_bug("slots_damaged_on_each_replica")
@simulated()
async def test_replicas_that_are_damaged_in_different_slots_mend_each_other(shop):
    slots = itertools.count(10, 10)

    def flipped_in_another_slot(data):
        at = SLOT_BYTES * next(slots) + 20
        return data[:at] + flipped(data[at : at + 1]) + data[at + 1 :]

    async def finds_all():
        return len((await shop.once("search", s.Search(text="words", k=100))).hits) == len(NAMES)

    await fill(shop)
    restart_all(shop, flipped_in_another_slot)
    assert await within(150, finds_all)


@known_bug("half_replaced_never_completes")
@simulated(nodes=4, evict_after_s=8.0)
async def test_erasures_complete_once_two_dead_nodes_of_four_are_replaced(shop):
    await shop.store(record("a", "text", who="ada"), record("b", "text", who="ben"))
    shop.lose("n4")
    await shop.certificate(await shop.erase("ada"))
    shop.lose("n3")
    for dead in "n3", "n4":
        (new := await shop.admit(replaces=dead)).start()
        await reach("a new node to serve", lambda new=new: any(each.ready() for _, each in new.services.values()))
    status = await shop.status_after(180, await shop.erase("ben"))
    assert status.state == "complete", status.waiting_on
