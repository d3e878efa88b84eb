"""A change of members sticks, or a node cannot return."""

import asyncio
import contextlib

from tests.known_bugs.marks import known_bug
from tests.simulation.plain import record
from tests.simulation.scripted import simulated, within


@known_bug("two_voters_while_growing")
async def test_two_of_three_go_on_if_the_second_voter_is_lost_before_the_third_votes(make_rig):
    rig = make_rig(1, spares=2)
    await rig.start()
    second, third = rig.add_node(), rig.add_node()
    await second.start()
    await rig.settle([rig.nodes[0], second])
    await second.kill()
    await third.start()
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(20) as limit:
            await rig.settle([rig.nodes[0], third])
            await rig.append()
    assert not limit.expired()


@known_bug("first_of_two_never_returns")
@simulated(nodes=2)
async def test_the_first_node_of_two_comes_back_on_an_empty_disk(shop):
    await shop.store(record("r1", "text"))
    (first := shop.world.machines["n1"]).kill()
    first.swap_disk()
    first.start()
    assert await within(120, lambda: shop.through("n2").is_stored(record("r2", "text")))
