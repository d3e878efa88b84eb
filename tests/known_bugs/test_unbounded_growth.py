"""Lineage on disk grows faster than the parents that were declared."""

from tests.known_bugs.marks import known_bug
from tests.simulation.plain import summary
from tests.simulation.scripted import simulated
from tests.simulation.test_compaction import disk_bytes
from tests.simulation.test_inherited_lineage import extend_chain, groups_of_records, post


@known_bug("chain_memory")
@simulated(nodes=1)
async def test_each_link_of_a_chain_of_summaries_costs_about_the_same(shop):
    groups, last, sizes = await groups_of_records(shop, 200, 100), (), []
    for first in range(0, 200, 20):
        before = disk_bytes(shop)
        last = await extend_chain(shop, groups[first : first + 20], last)
        sizes.append(disk_bytes(shop) - before)
    assert sizes[-1] < 3 * sizes[0], sizes


@known_bug("cited_rollup")
@simulated(nodes=1)
async def test_citing_a_large_rollup_costs_no_more_than_citing_a_small_summary(shop):
    groups, sizes = await groups_of_records(shop, 100, 200), []
    parts = [await post(shop, f"part{n}", records) for n, records in enumerate(groups)]
    for cited in parts[0], await post(shop, "top", [], parts):
        before = disk_bytes(shop)
        await shop.store(*(summary(f"{cited.artifact}-answer{n}", [], "text", cited) for n in range(100)))
        sizes.append(disk_bytes(shop) - before)
    assert sizes[1] < 3 * sizes[0], sizes
