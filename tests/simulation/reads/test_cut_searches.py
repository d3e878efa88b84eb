"""A vector search that may not read all the rows on disk that could be among its hits says so."""

import asyncio

from efface.api import schemas as s
from tests.simulation.scripted import simulated


@simulated(nodes=1, index_memory_mb=1)
async def test_a_search_that_reaches_its_bound_on_disk_is_partial(shop):
    """The vectors are equal, since codes across an axis tell even very alike ones apart."""
    for n in range(100):
        await shop.store(s.Record(f"r{n}", ["ada"], [s.Chunk("t", [1.0] * 64)] * 450))
    await asyncio.sleep(1)
    for _ in range(2):  # it is not cached as whole
        reply = await shop.ask("search", s.Search([1.0] * 64, k=10))
        assert (len(reply.hits), reply.partial) == (10, True)
