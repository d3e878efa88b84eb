"""A majority of the nodes is up, and none of them has a shard's last writes."""

import asyncio

from tests.known_bugs.marks import known_bug
from tests.simulation.plain import record
from tests.simulation.scripted import simulated, within


@known_bug("only_whole_copy_is_gone")
@simulated(evict_after_s=5.0)
async def test_a_shard_whose_only_whole_copy_is_gone_serves_again_with_no_operator(shop):
    world = shop.world
    await shop.store(record("early", "text"))
    await shop.snapshot()
    lagging = {m: (m.disk.image(), m.databases.after_kill()) for name, m in world.machines.items() if name != "n3"}
    await shop.store(record("late", "text"))
    world.wires.cuts.append(lambda one, to: "store" in (one.role, to.role) and "n3" in (one.node, to.node))
    for machine, image in lagging.items():
        machine.kill()
        machine.swap_disk(image)
        machine.start()
    await asyncio.sleep(3)
    shop.lose("n3")
    await shop.erase("nobody")  # the other two are a working majority
    assert await within(60, lambda: shop.once("get_record", id="late")), (await shop.ask("cluster")).problems
