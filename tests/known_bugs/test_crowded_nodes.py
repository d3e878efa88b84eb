"""One tenant's valid calls take more of a node than they should."""

from tests.known_bugs.marks import known_bug
from tests.simulation.plain import record
from tests.simulation.scripted import simulated
from tests.simulation.test_backlogs import embed_slowly, load


@known_bug("restart_buries_ticket")
@simulated(nodes=1)
async def test_a_small_write_in_the_midst_of_an_import_is_embedded_first_after_a_restart(shop):
    await load(shop, "old", 500)
    await shop.store(record("new", "new", embedded=False))
    await load(shop, "later", 500)
    shop.world.machines["n1"].kill()
    shop.world.machines["n1"].start()
    assert "new" in await embed_slowly(shop, 20)
