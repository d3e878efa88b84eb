"""Damage to every copy of a segment cannot be mended, so the cluster must say so."""

import pytest

from tests.damage import DAMAGES
from tests.known_bugs.simulated import PATIENCE_S, simulated, within
from tests.simulation.plain import record


@pytest.mark.parametrize("damage", DAMAGES)
@simulated(nodes=1)
async def test_a_lone_node_says_that_it_has_lost_records(shop, damage):
    async def says_so():
        return any("writes may be missing" in warning for warning in (await shop.once("cluster")).warnings)

    await shop.store(*(record(f"r{number}", "words " * 100) for number in range(60)))
    await shop.other("neighbour").store(record("r", "text"))  # a shard with nothing left would be lost
    await shop.settle()
    [machine] = shop.world.machines.values()
    machine.holds += 1
    machine.kill(power=False)
    [path] = [path for path in machine.disk.paths() if shop.world.digests.tenant(shop.name).hex() in path]
    data = damage(machine.disk.read_file(path))
    machine.disk.shred_file(path) if data is None else machine.disk.write_file(path, data)
    machine.holds -= 1
    machine.start()
    assert await within(PATIENCE_S, says_so)
    assert len(await shop.found("words")) < 60
