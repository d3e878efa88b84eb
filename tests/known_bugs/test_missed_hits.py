"""A reply that is not `partial` lacks a hit."""

import asyncio

import numpy as np

from efface.api import schemas as s
from tests.index.harness import numbered, unit
from tests.known_bugs.marks import known_bug
from tests.set_up import need
from tests.simulation.plain import summary
from tests.simulation.scenarios import delay, is_a
from tests.simulation.scripted import simulated
from tests.simulation.test_spread_summaries import condensed


@known_bug("cited_summary_left_out")
@simulated(nodes=6, shards=2, builtin_workers=True)
async def test_a_search_finds_a_nightly_summary_that_is_cited_meanwhile(shop):
    made = await condensed(shop)
    first, home = shop.shards
    asker = min(need({*first.members} - {*home.members}, "a node with only the first shard"))
    delay(shop.clients, 0.3, lambda _, __, call: is_a(call, "Gather") or is_a(call, "GatherMany"))
    search = shop.world.spawn(shop.through(asker).ask("search", s.Search([1.0] * 8, kinds=["summary"])))
    await asyncio.sleep(0.05)
    cited = s.Parent(artifact=made.id, version=made.version)
    await shop.through(home.primary).store(summary("digest", [], "a digest", cited))
    found = await search
    assert found.partial or made.id in [hit.artifact for hit in found.hits]


@known_bug("recall_falls_for_new_topics")
async def test_recall_holds_for_vectors_that_are_unlike_the_earlier_ones(node, rng):
    topics = rng.normal(size=(100, 64))[rng.integers(100, size=10_000)]
    earlier, later = unit(topics + 0.2 * rng.normal(size=topics.shape)), unit(rng.normal(size=(8000, 64)))
    await node.load(numbered(earlier))
    await node.load(numbered(later, len(earlier)))
    recall = node.recall(np.vstack([earlier, later]), unit(rng.normal(size=(100, 64))))
    assert recall >= 0.9
