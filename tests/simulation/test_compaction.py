"""The disk that old versions took comes back."""

import asyncio

from tests.simulation.plain import record
from tests.simulation.scripted import simulated


def disk_bytes(shop):
    disk = shop.world.machines["n1"].disk
    return sum(disk.size(path) for path in disk.paths() if path.endswith(".seg"))


@simulated(nodes=1)
async def test_a_tenant_that_keeps_erasing_is_compacted(shop):
    sizes = []
    for turn in range(30):
        if turn < 15:
            await shop.store(*(record(f"r{n}", f"edition {turn} " * 300) for n in range(500)))
        await shop.store(record(f"new{turn}", "text"))
        await shop.erase(f"person{turn}")
        sizes.append(disk_bytes(shop))
        await asyncio.sleep(20)
    assert sizes[-1] < 4 * sizes[0], sizes
