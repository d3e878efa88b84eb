"""A tenant on several shards gets a wrong answer."""

from efface.api import schemas as s
from tests.known_bugs.marks import known_bug
from tests.known_bugs.simulated import simulated


@known_bug("suggest_partial_when_healthy")
@simulated(nodes=1, shards=2)
async def test_suggestions_among_many_distinct_phrases_are_not_partial(shop):
    await shop.spread(2)
    await shop.store(*(s.Record(f"t{n}", [f"p{n}"], suggest=[f"Order {n} is late"]) for n in range(40_000)))
    assert not (await shop.ask("suggest", s.Suggest("order"))).partial
