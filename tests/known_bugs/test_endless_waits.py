"""A wait has no end, or no way back."""

from tests.known_bugs.marks import known_bug
from tests.known_bugs.simulated import reach, simulated
from tests.simulation.plain import record

RECORDS = [record(f"r{n}", "text", who="ada" if n else "ben") for n in range(40)]


@known_bug("restarts_reset_eviction")
@simulated(nodes=5, shards=5, evict_after_s=30.0)
async def test_rolling_restarts_do_not_put_off_the_eviction_of_a_dead_node(shop):
    await shop.spread(5)
    await shop.store(*RECORDS)
    shop.lose("n5")
    erasure = await shop.erase("ada")
    for name in 8 * ["n1", "n2", "n3", "n4"]:
        if (status := await shop.status_after(4, erasure)).state == "complete":
            break
        (machine := shop.world.machines[name]).kill()
        machine.start()
        await reach("a restart", lambda machine=machine: any(each.ready() for _, each in machine.services.values()))
    assert status.state == "complete", status.waiting_on
