"""An update keeps what did not change, and has what descends from changed text rebuilt."""

import asyncio

import pytest

from efface.api import schemas as s
from tests.simulation.clients import vector_of
from tests.simulation.plain import Plain, record, summary
from tests.simulation.scenarios import delay, is_a, scenario
from tests.simulation.settling import unwhole

each_shard = pytest.mark.parametrize("shard", [0, 1], ids=["on the first shard", "on another"])
HARMLESS = {
    "a repeat": {},
    "meta": {"meta": {"status": "closed"}},
    "a subject": {"who": "another"},
    "phrases": {"suggest": ["a phrase"]},
}


def texts(jobs):
    return [[given.text for given in job.inputs] for job in jobs]


@scenario(builtin_workers=False)
async def test_text_that_stays_keeps_its_vector_wherever_it_now_stands(clients):
    plain = Plain(clients)
    await plain.store(record("r", "one", "two", "three"))
    await plain.store(record("r", "new", "three", "one", embedded=False, meta={"status": "closed"}))
    assert await plain.embedded() == {"one", "three"}
    assert texts(await plain.work(1)) == [["new"]]


@scenario(builtin_workers=False)
async def test_a_record_that_is_read_and_written_back_loses_nothing(clients):
    plain = Plain(clients)
    versions = await plain.store(record("r", "text", suggest=["a phrase"], meta={"n": 1}))
    read = await plain.ask("get_record", id="r")
    chunks = [s.Chunk(chunk.text) for chunk in read.chunks]
    assert await plain.store(s.Record("r", read.subjects, chunks, read.suggest, read.meta, read.version)) == versions
    assert (read.suggest, await plain.embedded()) == (["a phrase"], {"text"})


@each_shard
def test_only_changed_text_voids_a_result(shard):
    @scenario(shards=2, builtin_workers=False)
    async def script(clients):
        plain = Plain(clients)
        parent, bare = plain.named_in(shard), plain.named_in(shard, "bare")
        await plain.store(record(parent, "one"), record(bare, "one", embedded=False))
        await plain.store(summary("s", [parent]))
        jobs = await plain.lease()
        await plain.store(summary("s", [parent]))
        for fields in HARMLESS.values():
            await plain.store(record(parent, "one", **fields), record(bare, "one", embedded=False, **fields))
        await plain.store(record(parent, "one", "two"), record(bare, "one", "two", embedded=False))
        assert await plain.complete(*jobs) == await plain.complete(*jobs) == ["stored"] * 2
        assert (await plain.ask("condense")).queued == 1  # the nightly summary alone
        await plain.store(summary("t", [parent]))
        jobs = [job for job in await plain.lease() if job.recipe == "embed" or len(job.inputs) == 1]
        assert sorted(texts(jobs)) == [["one\ntwo"], ["two"]]
        await plain.store(record(parent, "one"), record(bare, "uno", "two", embedded=False))
        await plain.store(record(parent, "one", "two"))
        assert await plain.complete(*jobs) == ["expired"] * 2
        assert ["uno", "two"] in texts(await plain.lease())

    script()


@scenario(builtin_workers=False)
async def test_a_busy_record_keeps_its_place_in_the_queue(clients):
    plain = Plain(clients)
    await plain.store(*(record(f"r{number}", str(number), embedded=False) for number in range(40)))
    await plain.store(record("r0", "0", embedded=False, meta={"status": "closed"}))
    assert texts(await plain.lease())[0] == ["0"]


async def summarised(clients, shard):
    """A record with a card number, under a summary, a roll-up of that, and a note with no recipe."""
    plain = Plain(clients)
    name, other = plain.named_in(shard), plain.named_in(shard, "other")
    await plain.store(record(name, "card 4111"), record(other, "other"))
    await plain.ask("condense")
    await plain.store(summary("s", [name, other]), summary("apart", [other]))
    await plain.work(1)
    parent = s.Parent(artifact="s", version=(await plain.ask("get_artifact", id="s")).version)
    await plain.store(summary("top", [], None, parent), s.Artifact("note", "note", [parent], text="as posted"))
    await plain.work(1)
    assert await plain.text("top") == "card 4111 + other"
    return plain, name


@each_shard
def test_many_edits_cost_one_rebuild_within_the_set_time(shard):
    @scenario(shards=2, builtin_workers=False)
    async def script(clients):
        plain, name = await summarised(clients, shard)
        await plain.ask("put_settings", s.Settings(refresh_after_s=40))
        await asyncio.sleep(20 - clients.world.machines["n1"]._wall_ms() / 1000 % 20 + 2)
        for number in range(10):
            await plain.store(record(name, f"edit {number}"))
            assert await plain.text("top") == "card 4111 + other"
        assert len(await plain.work(39)) == 3  # with the nightly summary
        assert [await plain.text(each) for each in ("s", "top", "note")] == ["edit 9 + other"] * 2 + ["as posted"]
        for fields in HARMLESS.values():
            await plain.store(record(name, "edit 9", "appended", **fields))
        assert await plain.work(45) == []

    script()


@each_shard
@pytest.mark.parametrize("upset", ["before it is queued", "while it is queued", "after it is queued"])
def test_a_refresh_survives_a_failover_and_a_power_cut(shard, upset):
    @scenario(shards=2, builtin_workers=False)
    async def script(clients):
        world, (plain, name) = clients.world, await summarised(clients, shard)
        await plain.store(record(name))
        if upset == "after it is queued":
            assert (await plain.ask("condense")).queued == 3
            assert await plain.text("s") == "card 4111 + other"
        delay(clients, 100, lambda _, __, call: upset == "before it is queued" and is_a(call, "QueueRefresh"))
        await plain.fail_over(shard)
        for machine in world.machines.values():
            machine.kill(power=True)
            machine.start()
        world.wires.taps.clear()
        await world.until(lambda: unwhole(world), 60)
        await plain.work(5)
        assert await plain.text("top") == " + other"

    script()


@scenario(shards=3)
async def test_an_edit_is_followed_after_its_record_has_moved(clients):
    ask, names = clients.world.ask, [f"r{number}" for number in range(12)]
    await ask("write_records", "t", s.WriteRecords([record(name, "old") for name in names]))
    await ask("write_artifacts", "t", s.WriteArtifacts([summary(f"of {name}", [name], "old") for name in names]))
    await ask("write_records", "t", s.WriteRecords([record(name, "new") for name in names]))
    await ask("put_tenant", "t", s.TenantSettings(shards=3))
    await clients.world.until(lambda: clients.world.etcd.state.spreading, 60)
    await ask("condense", "t")
    await asyncio.sleep(2)
    assert {(await ask("get_artifact", "t", id=f"of {name}")).text for name in names} == {"new"}


@each_shard
def test_what_was_made_after_the_edit_is_left_alone(shard):
    @scenario(shards=2, builtin_workers=False)
    async def script(clients):
        plain, name = await summarised(clients, shard)
        await plain.store(record(name, "edited"))
        await plain.store(summary("later", [name], "as posted"))
        await plain.ask("condense")
        await plain.work(2)
        assert (await plain.text("s"), await plain.text("later")) == ("edited + other", "as posted")

    script()


@scenario(builtin_workers=False)
async def test_an_erasure_hides_what_waits_for_a_refresh_and_refuses_its_result(clients):
    plain, name = await summarised(clients, 0)
    await plain.store(record(name, "edited"))
    await plain.ask("condense")
    jobs = await plain.lease()
    await plain.erase(f"of {name}")
    assert (await plain.text("s"), await plain.text("top"), set(await plain.complete(*jobs))) == (
        None,
        None,
        {"erased"},
    )
    await plain.work(5)
    assert await plain.text("top") == "other"


@scenario(builtin_workers=False)
async def test_a_parent_whose_recipe_has_no_worker_holds_up_no_rebuild_and_is_followed_later(clients):
    plain = Plain(clients)
    await plain.store(record("r", "old"), record("gone", "gone"))
    [version] = await plain.store(s.Artifact("p", "note", [s.Parent(record="r")], "rare", "old", vector_of("old")))
    await plain.store(summary("top", ["gone"], "posted", s.Parent(artifact="p", version=version)))
    await plain.store(record("r", "new"))
    await plain.ask("condense")
    await plain.erase("of gone")
    await plain.work(5)
    assert await plain.text("top") == "old"
    await plain.complete(*await plain.lease("rare"))
    await plain.work(1)
    assert await plain.text("top") == "new"


@scenario(builtin_workers=False)
async def test_an_edit_is_followed_through_a_parent_that_is_gone(clients):
    plain = Plain(clients)
    await plain.store(record("r", "old"), record("other", "other"), record("gone", "gone"))
    [version] = await plain.store(summary("p", ["r"], "old"))
    parent = s.Parent(artifact="p", version=version)
    await plain.store(summary("mixed", ["other"], "old and other", parent), summary("alone", [], "old", parent))
    await plain.store(summary("p", ["gone"], "gone"))
    await plain.erase("of gone")
    await plain.work(5)
    assert [await plain.text(each) for each in ("p", "mixed", "alone")] == [None, "old and other", "old"]
    await plain.store(record("r", "new"))
    await plain.ask("condense")
    await plain.work(5)
    assert [await plain.text(each) for each in ("mixed", "alone")] == ["other", "old"]
    assert await plain.set_aside() == {"alone"}  # it has nothing to be made from, and only an erasure may remove it
    await plain.store(summary("p", ["r"]))
    await plain.work(5)
    assert (await plain.text("alone"), await plain.set_aside()) == ("new", set())


@scenario(shards=2, builtin_workers=False)
async def test_a_tenant_is_embedded_again_and_found_by_its_words_meanwhile(clients):
    plain, names = Plain(clients), [f"r{number}" for number in range(20)]
    await plain.store(*(record(name, name) for name in names))
    await plain.store(summary("s", names[:2], "posted"))

    async def embed_again(rebuild):
        assert await plain.ask("change_model", s.Reembed(rebuild)) == s.Reembedding(20, 1)
        hits = (await plain.ask("search", s.Search(text=" ".join([*names, "posted"]), k=100))).hits
        assert {hit.text for hit in hits} == {*names, "posted"} and not await plain.embedded()

    await embed_again(rebuild=False)
    another_model, jobs = [1.0, *[0.0] * 7], []
    while more := await plain.lease():
        jobs += more
        results = [s.JobResult(job.token, [s.JobOutput(vector=another_model)]) for job in more]
        await plain.ask("complete_jobs", s.CompleteJobs(results))
    hits = (await plain.ask("search", s.Search(another_model, k=100))).hits
    assert len(jobs) == sum(hit.score > 0.99 for hit in hits) == 21
    await embed_again(rebuild=True)
    await plain.work(3)
    assert await plain.text("s") == "r0 + r1"


@scenario(builtin_workers=False)
async def test_the_simulated_workers_follow_their_setting_without_a_restart(clients):
    plain = Plain(clients)
    for text, is_on in ("one", False), ("two", True), ("three", False):
        await plain.ask("put_settings", s.Settings(builtin_workers=is_on))
        await plain.store(record("r", text, embedded=False))
        await asyncio.sleep(3)
        assert await plain.embedded() == ({text} if is_on else set())
