"""While a tenant has two models, a write keeps the other's vectors, and a search that lacks items says so."""

import asyncio
from unittest.mock import patch

import pytest

from efface.api import schemas as s
from efface.base.tasks import attempt
from efface.chaos.models import vector
from efface.cluster.control import commands as c
from efface.server.backlog import Backlog
from tests.simulation.jobs.test_keep_serving import begin, embed, finish, write
from tests.simulation.jobs.test_model_changes import (
    LARGER,
    NAMES,
    OLD,
    change,
    complete,
    fail_over,
    is_idle,
    lease,
    records,
    search,
)
from tests.simulation.scripted import reach, simulated, within

each_direction = pytest.mark.parametrize(("writer", "other"), [(LARGER, OLD), (OLD, LARGER)])
PROMISED_S = 60


async def put(shop, model, *items):
    await write(shop, model, *items, named=model != OLD)


async def found(shop, model):
    return await search(shop, model, named=model != OLD)


async def work(shop, model):
    if jobs := await lease(shop, None if model == OLD else model):
        await complete(shop, model, jobs)
    return jobs


async def is_whole_after_work(shop, model):
    await work(shop, model)
    return not (await found(shop, model))[1]


def note(model, parents=("a",), text="ticket", **more):
    return s.Artifact("note", "note", [s.Parent(record=it) for it in parents], text=text, vector=vector(model), **more)


async def with_both(shop, *items):
    """Each is a function of the model."""
    await shop.store(*records(OLD, ["a", "b"]))
    await begin(shop, LARGER)
    await put(shop, LARGER, *records(LARGER, ["a", "b"]))
    for model in OLD, LARGER:
        for item in items:
            await put(shop, model, item(model))


@each_direction
@pytest.mark.parametrize("news", [{"meta": {"n": 1}}, {"parents": "ab"}, {"subjects": ["ada"]}, {"recipe": "summary"}])
@simulated(nodes=1)
async def test_a_post_with_the_same_text_keeps_the_other_models_vector(shop, writer, other, news):
    await with_both(shop, note)
    await put(shop, writer, note(writer, **news))
    assert await found(shop, writer) == await found(shop, other) == ({"a", "b", "note"}, False)
    await (shop.ask("cancel_reembed") if other == OLD else finish(shop, LARGER))
    assert await found(shop, other) == ({"a", "b", "note"}, False)


@each_direction
@simulated(nodes=1)
async def test_a_post_that_drops_a_parent_keeps_no_vector_that_may_be_made_from_it(shop, writer, other):
    await with_both(shop, lambda model: note(model, "ab"))
    await put(shop, writer, note(writer, "a"))
    assert (await found(shop, other))[0] == {"a", "b"}
    assert [job.inputs[0].text for job in await work(shop, other)] == ["ticket"]


@simulated()
async def test_a_post_that_the_finish_overtakes_keeps_the_new_vector_of_its_text(shop):
    await with_both(shop, note)
    shop.world.wires.taps.append(lambda _, __, call: 1.0 if type(call).__name__ == "WriteArtifacts" else None)
    posting = shop.world.spawn(attempt(shop.once("write_artifacts", s.WriteArtifacts([note(OLD, meta={"n": 1})]))))
    await asyncio.sleep(0.1)
    await finish(shop, LARGER)
    await posting
    assert (await shop.ask("get_artifact", id="note")).vector


def axis(model, number):
    return [float(at == number) for at in range(len(vector(model)))]


def photos(model, numbers):
    return s.Record("photos", ["ada"], [s.Chunk("", axis(model, number)) for number in numbers])


async def photos_of(shop, model):
    """The chunk at which each photo is found."""
    places = {}
    for number in range(3):
        hits = (await shop.ask("search", s.Search(axis(model, number), model=None if model == OLD else model))).hits
        for hit in hits:
            if hit.record == "photos" and hit.score > 0.99:
                places[number] = hit.chunk
    return places


@each_direction
@pytest.mark.parametrize(("edit", "kept"), [([1], {1: 0}), ([1, 0], {}), ([2, 0, 1], {0: 1, 1: 2}), ([2, 1], {1: 1})])
@simulated(nodes=1)
async def test_a_chunk_with_no_text_keeps_only_its_own_other_vector(shop, writer, other, edit, kept):
    await with_both(shop, lambda model: photos(model, [0, 1]))
    await put(shop, writer, photos(writer, edit))
    assert await photos_of(shop, other) == kept
    assert not await work(shop, other), "no worker can embed a chunk with no text"


@simulated(nodes=1)
async def test_a_first_write_of_the_next_model_with_fewer_chunks_keeps_no_vector_on_a_guess(shop):
    await shop.store(photos(OLD, [0, 1]))
    await begin(shop, LARGER)
    await put(shop, LARGER, photos(LARGER, [1]))
    assert await photos_of(shop, OLD) == {} and await shop.set_aside() == {"photos"}


@pytest.mark.parametrize(("edit", "kept"), [([2, 0, 1], {2: 0, 0: 1, 1: 2}), ([1, 0], {})])
@simulated(nodes=1)
async def test_a_first_write_of_the_next_model_that_moves_chunks_crosses_no_vectors(shop, edit, kept):
    await shop.store(photos(OLD, [0, 1]))
    await begin(shop, LARGER)
    for model in LARGER, OLD:
        await put(shop, model, photos(model, edit))
    assert await photos_of(shop, OLD) == {number: at for at, number in enumerate(edit)}
    assert await photos_of(shop, LARGER) == kept


@simulated(nodes=1)
async def test_the_serving_model_says_partial_while_it_lacks_a_chunk_with_no_text(shop):
    await with_both(shop)
    await put(shop, LARGER, photos(LARGER, [0]))
    await asyncio.sleep(PROMISED_S)
    assert await found(shop, OLD) == ({"a", "b"}, True)
    await put(shop, OLD, photos(OLD, [0]))
    assert await within(PROMISED_S, lambda: is_whole_after_work(shop, OLD))


@simulated(nodes=1)
async def test_an_item_with_only_the_next_models_vector_and_no_text_is_left_to_its_writer(shop):
    await with_both(shop)
    await put(shop, LARGER, photos(LARGER, [0]))
    for _ in range(2):
        await put(shop, LARGER, note(LARGER, text=None))
    assert not await work(shop, OLD) and await shop.set_aside() == {"photos", "note"}
    await finish(shop, LARGER)
    assert await within(5, lambda: has_nothing_aside(shop)) and await photos_of(shop, LARGER) == {0: 0}


async def has_nothing_aside(shop):
    return not await shop.set_aside()


@simulated()
async def test_a_write_between_the_count_and_the_finish_is_waited_for(shop):
    await with_both(shop)
    decide = Backlog.decide

    async def after_a_write(front, command, *others):
        if isinstance(command, c.FinishNextModel):
            await shop.world.spawn(shop.store(*records(OLD, ["late"])))
        return await decide(front, command, *others)

    with patch.object(Backlog, "decide", after_a_write):
        await finish(shop, LARGER)
    await asyncio.sleep(5)
    assert await found(shop, LARGER) == ({"a", "b"}, True)
    assert await within(5, lambda: is_whole_after_work(shop, LARGER))


@simulated(nodes=1)
async def test_the_next_model_is_partial_until_it_has_what_was_written_during_the_change(shop):
    await shop.store(*records(OLD, ["a"]))
    await shop.store(note(OLD))
    await begin(shop, LARGER)
    await asyncio.sleep(2)
    await shop.store(s.Artifact("later", "note", [s.Parent(record="a")], text="ticket", vector=vector(OLD)))
    await put(shop, LARGER, *records(LARGER, ["a"]))
    await put(shop, LARGER, note(LARGER))
    await asyncio.sleep(5)
    assert await found(shop, LARGER) == ({"a", "note"}, True)


@each_direction
@pytest.mark.parametrize("fails_over", [False, True])
@simulated()
async def test_a_model_that_falls_behind_is_partial_again_within_a_minute(shop, writer, other, fails_over):
    await with_both(shop)
    assert await within(5, lambda: is_whole_after_work(shop, LARGER))
    await put(shop, writer, *records(writer, ["late"]))
    written_s = shop.world.loop.now_s
    if fails_over:
        await asyncio.sleep(30)
        await fail_over(shop)
    await asyncio.sleep(written_s + PROMISED_S - 2 - shop.world.loop.now_s)
    assert await found(shop, other) == ({"a", "b"}, True)
    assert await found(shop, writer) == ({"a", "b", "late"}, False)
    assert await within(5, lambda: is_whole_after_work(shop, other))
    assert await found(shop, other) == ({"a", "b", "late"}, False)


@simulated(nodes=1)
async def test_steady_writes_leave_the_next_model_whole_while_its_worker_keeps_up(shop):
    await shop.store(*records(OLD))
    await begin(shop, LARGER)
    for number in range(150):
        held = await lease(shop, LARGER)
        await shop.store(*records(OLD, [f"new{number}"]))
        if held:
            await complete(shop, LARGER, held)
        await asyncio.sleep(1)
        assert number < 15 or not (await found(shop, LARGER))[1]


@pytest.mark.parametrize("item", [records(LARGER, ["late"])[0], note(LARGER)], ids=["record", "artifact"])
@simulated(nodes=1)
async def test_a_cancel_waits_for_an_item_that_had_only_the_cancelled_models_vector(shop, item):
    await with_both(shop)
    await put(shop, LARGER, item)
    await shop.ask("cancel_reembed")
    await asyncio.sleep(5)
    assert await found(shop, OLD) == ({"a", "b"}, True)
    assert await within(5, lambda: is_whole_after_work(shop, OLD))
    assert await found(shop, OLD) == ({"a", "b", item.id}, False)


@pytest.mark.parametrize("worker_s", [0, 30])
@pytest.mark.parametrize("embedded", [0, 1])
@simulated(nodes=1)
async def test_a_change_waits_for_the_backlog_once_there_is_an_embedder(shop, worker_s, embedded):
    await shop.store(*records(OLD, NAMES[:embedded]), *(s.Record(it, [it], [s.Chunk("x")]) for it in NAMES[embedded:]))
    await change(shop, LARGER)
    await asyncio.sleep(worker_s)
    jobs = await reach("jobs", lambda: lease(shop, LARGER, 100))
    await complete(shop, LARGER, [job for job in jobs if job.inputs[0].record == "r0"])
    await asyncio.sleep(5)
    assert await found(shop, LARGER) == ({"r0"}, True)
    await complete(shop, LARGER, [job for job in jobs if job.inputs[0].record != "r0"])
    assert await within(5, lambda: is_whole_after_work(shop, LARGER))
    assert await found(shop, LARGER) == (set(NAMES), False)


@pytest.mark.parametrize("recipe", [None, "summary"])
@pytest.mark.parametrize("keeps_serving", [False, True])
@simulated(nodes=1)
async def test_a_change_gives_no_vector_to_an_artifact_that_was_posted_without_one(shop, keeps_serving, recipe):
    await shop.store(*records(OLD, ["a"]))
    await shop.store(s.Artifact("answer", "answer", [s.Parent(record="a")], recipe, "ticket"))
    if keeps_serving:
        await begin(shop, LARGER)
        await embed(shop, LARGER)
        await finish(shop, LARGER)
    else:
        await change(shop, LARGER)
    await asyncio.sleep(2)
    await reach("the jobs to be done", lambda: is_idle(shop, LARGER), 0.05)
    await asyncio.sleep(2)
    assert await found(shop, LARGER) == ({"a"}, False) and await shop.found("ticket") == ["a", "answer"]
