"""One erasure holds a store for longer the more it reaches."""

from efface.api import schemas as s
from tests.known_bugs.marks import known_bug
from tests.simulation.scripted import simulated
from tests.simulation.steps import calls_by_step


@known_bug("big_person")
@simulated(nodes=1)
async def test_no_step_of_an_erasure_grows_with_the_person(shop):
    async def erase(person):
        await shop.erase(person)
        await shop.found("anything")  # once the store has applied it

    steps = []
    for person, records in ("small", 4000), ("large", 64_000):
        await shop.store(*(s.Record(f"{person}{n}", [person]) for n in range(records)))
        steps.append(max(await calls_by_step(shop.world, erase(person))))
    assert steps[1] < 4 * steps[0], steps
