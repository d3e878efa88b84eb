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

    return shop.world.spawn(work())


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
async def test_a_busy_summary_that_is_built_as_text_gets_its_vector_and_its_last_edit(shop):
    async def build():
        while True:
            jobs = await shop.lease("summary")
            await asyncio.sleep(2 if jobs else 0.25)
            for job in jobs:
                result = s.JobResult(job.token, [s.JobOutput(f"of {job.inputs[0].text}")])
                await shop.ask("complete_jobs", s.CompleteJobs([result]))

    async def has_vector():
        return any(text.startswith("of edit") for text in await shop.embedded())

    await shop.store(record("busy", "first"))
    await shop.store(summary("week", ["busy"]))
    writing = keep_writing(shop, lambda turn: record("busy", f"edit {turn}"))
    shop.world.spawn(build())
    await reach("an overdue result", lambda: shop.text("week"))
    start_slow_worker(shop, "embed", 1)
    assert await within(60, has_vector, 0.1)
    writing.cancel()
    await asyncio.sleep(1)
    last = await shop.text("busy")
    assert await within(60, lambda: shop.has_text("week", f"of {last}"))


@simulated()
async def test_a_roll_up_comes_though_some_busy_parent_is_always_being_embedded(shop):
    async def build():
        while True:
            jobs = await shop.lease("summary")
            await asyncio.sleep(2 if jobs else 0.25)
            if results := [s.JobResult(job.token, [s.JobOutput("only text")]) for job in jobs]:
                await shop.ask("complete_jobs", s.CompleteJobs(results))

    names = NAMES[:3]
    await shop.store(*(record(name, "first") for name in names))
    keep_writing(shop, lambda turn: record(names[turn % 3], f"edit {turn}"))
    shop.world.spawn(build())
    for name in names:
        start_slow_worker(shop, "embed", 25)
        await shop.store(summary(f"day of {name}", [name]))
        await asyncio.sleep(16)
    await asyncio.sleep(30)
    days = [await shop.ask("get_artifact", id=f"day of {name}") for name in names]
    await shop.store(summary("month", [], None, *(s.Parent(artifact=day.id, version=day.version) for day in days)))
    assert await within(150, lambda: shop.text("month"))


@pytest.mark.parametrize("days_get_vectors", [False, True])
@simulated()
async def test_a_roll_up_gets_its_vector_though_its_busy_parents_keep_being_rebuilt(shop, days_get_vectors):
    async def build():
        while True:
            jobs = (await shop.ask("lease_jobs", s.Lease(["summary"], 1))).jobs
            await asyncio.sleep(1 if jobs else 0.25)
            for job in jobs:
                text = " ".join(given.text for given in job.inputs)
                vector = vector_of(text) if days_get_vectors and len(job.inputs) == 1 else None
                await shop.ask("complete_jobs", s.CompleteJobs([s.JobResult(job.token, [s.JobOutput(text, vector)])]))

    async def has_vector():
        return (await shop.ask("get_artifact", id="month")).vector

    async def lacks_vector():
        return not await has_vector()

    async def is_current():
        texts = [await shop.text(name) for name in NAMES]  # a cancelled write that was under way may follow "last"
        return await shop.text("month") == " ".join(texts) and await has_vector()

    await shop.store(*(record(name, "first") for name in NAMES))
    days = [s.Parent(artifact=f"day of {name}", version=1) for name in NAMES]
    writing = []
    for name in NAMES:
        shop.world.spawn(build())
        start_slow_worker(shop, "embed", 6)
        await shop.store(summary(f"day of {name}", [name], "first"))
    await shop.store(summary("month", [], "first", *days))
    for name in NAMES:
        writing.append(keep_writing(shop, lambda turn, name=name: record(name, f"edit {turn}")))
        await asyncio.sleep(2.5)
        await shop.ask("condense")
    for _ in range(2):
        assert await within(90, lacks_vector)
        assert await within(15, has_vector)

    for task in writing:
        task.cancel()
    await shop.store(*(record(name, "last") for name in NAMES))
    await shop.ask("condense")
    assert await within(120, is_current)


@simulated()
async def test_an_overdue_build_is_not_set_aside_for_want_of_a_vector(shop):
    async def build():
        while True:
            for job in await shop.lease("summary"):
                if all(given.vector for given in job.inputs):
                    await shop.complete(job)
                else:
                    failed.append(await shop.ask("fail_jobs", s.FailJobs([job.token])))
            await asyncio.sleep(0.25)

    failed = []
    await shop.store(*(record(name, "text") for name in NAMES))
    writing = keep_writing(shop, lambda turn: record(NAMES[turn % 12], f"edit {turn}", embedded=False))
    embedding = start_slow_worker(shop, "embed", 1)
    await asyncio.sleep(1)
    await shop.store(summary("week", NAMES))
    shop.world.spawn(build())
    await reach("an overdue build to fail", lambda: failed, 0.1)
    embedding.cancel()
    writing.cancel()
    await asyncio.sleep(200)
    assert not await shop.is_set_aside("week")
    start_slow_worker(shop, "embed", 1)
    assert await within(120, lambda: shop.text("week"))


@simulated()
async def test_a_bad_build_is_set_aside_though_its_other_records_keep_gaining_replies(shop):
    texts = {name: ["hello"] for name in NAMES}

    def write(turn):
        texts[name := NAMES[turn % 12]].append(f"reply {turn}")
        return record(name, *texts[name], embedded=False)

    async def build():
        while True:
            for job in await shop.lease("summary"):
                if any(given.text == "poison" for given in job.inputs):
                    await shop.ask("fail_jobs", s.FailJobs([job.token]))
                else:
                    await shop.complete(job)
            await asyncio.sleep(0.25)

    await shop.store(record("bad", "poison"), *(record(name, "hello") for name in NAMES))
    keep_writing(shop, write)
    start_slow_worker(shop, "embed", 1)
    await asyncio.sleep(1)
    await shop.store(summary("week", ["bad", *NAMES]))
    shop.world.spawn(build())
    assert await within(300, lambda: shop.is_set_aside("week"))


@pytest.mark.parametrize("last", ["the same records", "other records", "an erasure"])
@simulated()
async def test_an_overdue_roll_up_is_stored_only_if_its_parent_has_kept_its_records(shop, last):
    await shop.store(record("busy", "first"), record("ada's", "secret", who="ada"))
    await shop.store(summary("day", ["busy", "ada's"], "secret 0"))
    await shop.store(summary("month", [], None, s.Parent(artifact="day", version=1)))
    for turn in range(1, 5):
        [job] = await reach("a build", shop.lease)
        await asyncio.sleep(11)
        if turn == 4 and last == "an erasure":
            await shop.erase("ada")
        is_changed = turn == 4 and last != "the same records"
        await shop.store(
            summary("day", ["busy"], "clean") if is_changed else summary("day", ["busy", "ada's"], f"secret {turn}")
        )
        [status] = await shop.complete(job)
        assert (status == "stored") == (turn == 4 and not is_changed)
    assert await shop.text("month") == (None if is_changed else "secret 3")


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
