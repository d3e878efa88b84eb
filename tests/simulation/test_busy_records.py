"""Jobs whose records are written more often than a worker can do them."""

import asyncio
import itertools

import pytest

from efface.api import schemas as s
from tests.simulation.clients import vector_of
from tests.simulation.plain import record, summary
from tests.simulation.scripted import reach, simulated, within

NAMES = [f"t{number}" for number in range(12)]


def start_slow_worker(shop, recipe, takes_s):
    async def work():
        while True:
            jobs = await shop.lease(recipe)
            await asyncio.sleep(takes_s if jobs else 0.25)
            if jobs:
                await shop.complete(*jobs)

    shop.world.spawn(work())


def keep_writing(shop, write):
    async def writing():
        for turn in itertools.count():
            await shop.store(write(turn))
            await asyncio.sleep(0.5)

    return shop.world.spawn(writing())


@pytest.mark.parametrize("shards", [1, 2])
@pytest.mark.parametrize("use", ["edits", "appends", "appends to one"])
@simulated(shards=2)
async def test_a_summary_and_its_roll_up_come_back_though_their_records_are_in_constant_use(shop, use, shards):
    texts = {name: [f"about {name}"] for name in NAMES}

    def write(turn):
        name = NAMES[1 if use == "appends to one" else 1 + turn % 11]
        texts[name] = [*texts[name] * (use != "edits"), f"reply {turn}"]
        return record(name, *texts[name], embedded=use == "edits")

    async def is_current():
        week = await shop.text("week")
        return week == await shop.text("month") and all(some[-1] in week for some in map(texts.get, NAMES[1:]))

    await shop.spread(shards)
    await shop.store(*(record(name, *texts[name]) for name in NAMES))
    await shop.store(summary("week", NAMES, "first"))
    await shop.store(summary("month", [], "first", s.Parent(artifact="week", version=1)))
    start_slow_worker(shop, "summary", 2)
    start_slow_worker(shop, "embed", 1)
    writing = keep_writing(shop, write)
    await asyncio.sleep(3)
    await shop.erase("of t0")
    assert (month := await within(400, lambda: shop.text("month"))) and "about t0" not in month

    writing.cancel()
    await shop.store(*(record(name, *texts[name], embedded=use == "edits") for name in NAMES[1:]))
    assert await within(200, is_current)


@simulated()
async def test_an_overdue_build_is_refused_if_an_input_is_erased(shop):
    await shop.store(record("busy", "first"), record("ada's", "secret", who="ada"))
    await shop.store(summary("week", ["busy", "ada's"]))
    for turn in range(4):
        [job] = await reach("a build", shop.lease)
        await shop.store(record("busy", f"edit {turn}"))
        await asyncio.sleep(8)
        if turn == 3:
            await shop.erase("ada")
        assert await shop.complete(job) == ["erased" if turn == 3 else "expired"]
    assert not await shop.text("week")


@simulated()
async def test_the_unchanged_chunks_of_a_record_in_constant_use_get_their_own_vectors(shop):
    stay = [f"message {number}" for number in range(5)]
    keep_writing(
        shop, lambda turn: record("chat", *stay[turn % 5 :], f"draft {turn}", *stay[: turn % 5], embedded=False)
    )
    start_slow_worker(shop, "embed", 2)

    async def are_embedded():
        return await shop.embedded() >= set(stay)

    assert await within(60, are_embedded)
    for text in stay:
        assert (await shop.ask("search", s.Search(vector_of(text), k=1))).hits[0].text == text
