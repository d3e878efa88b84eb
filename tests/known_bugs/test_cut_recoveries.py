"""A recovery that has been acknowledged does not end."""

import asyncio
from functools import partial
from unittest.mock import patch

from efface.base.tasks import insist
from tests.known_bugs.marks import known_bug
from tests.simulation.control_log.test_recovery import LOST, SHAPE, begin, history
from tests.simulation.scenarios import leave_for_good, scenario


@known_bug("key_lease_ends_a_recovery")
@patch("efface.base.config.voters.MOST_VOTERS", 3)
@scenario(**SHAPE)
async def test_a_recovery_ends_in_time_though_the_keys_lease_ends_meanwhile(clients):
    world = clients.world
    await history(clients)
    for name in LOST:
        leave_for_good(clients, world.machines[name])
    await asyncio.sleep(17)
    await insist(partial(begin, world, "n6"))
    await asyncio.sleep(20)
    assert world.machines["n6"].era.number
