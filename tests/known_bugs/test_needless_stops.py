"""The cluster stops, or calls a shard lost, though most nodes are up and it has every write."""

from tests.known_bugs.marks import known_bug
from tests.simulation.plain import record
from tests.simulation.scripted import reach, simulated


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
