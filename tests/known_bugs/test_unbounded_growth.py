"""Lineage on disk grows faster than the parents that were declared, or a summary does not come back."""

from efface.client import Artifact, Parent
from tests.cluster.live import own_cluster
from tests.cluster.live import within as in_real_time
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


@known_bug("chain_trickle", strict=False)
def test_the_end_of_a_long_chain_comes_back_between_erasures(tmp_path):
    """8,000 erasures a day are one in 10.8 s."""
    with own_cluster(tmp_path, shards=1, builtin_workers=True) as (_, client):
        client.put_records("shop", ({"id": f"r{n}", "subjects": [f"p{n}"]} for n in range(200_000)))
        last = []
        for link in range(1000):
            parents = [*(Parent(record=f"r{200 * link + n}") for n in range(200)), *last]
            [result] = client.put_artifacts(
                "shop", [Artifact(f"a{link}", "rolling", parents, "summary", "x", [1] * 64)]
            )
            last = [Parent(artifact=result.id, version=result.version)]

        def comes_back(person):
            client.erase("shop", person)
            return in_real_time(10.8, lambda: client.get_artifact("shop", "a999"))

        assert any(map(comes_back, ["p0", "p20000", "p40000"]))
