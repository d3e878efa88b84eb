"""Revisions, patches and deletions of records and artifacts."""

import asyncio

import pytest

from efface.api import limits
from efface.api import schemas as s
from efface.base.tasks import insist
from tests.simulation import following
from tests.simulation.clients import vector_of
from tests.simulation.faults import Faults
from tests.simulation.plain import record, summary
from tests.simulation.schedule import simulate
from tests.simulation.scripted import reach, simulated, within
from tests.simulation.settling import settle
from tests.simulation.world import Shape
from tests.simulation.writes.test_whole_writes import begin, bundle_away, hold_subjects


def deletion(name: str, **fields) -> s.Record:
    return s.Record(name, deleted=True, **fields)


def patch(name: str, **fields) -> s.Record:
    return s.Record(name, patch=True, **fields)


def note(name: str, text: str, *parents: str | s.Parent) -> s.Artifact:
    """It has no recipe."""
    named = [s.Parent(each) if isinstance(each, str) else each for each in parents]
    return s.Artifact(name, "note", named, None, text, vector_of(text))


async def told(shop, *items) -> list[str]:
    return [result.status for result in (await shop.put(*items)).results]


async def get(shop, name: str) -> s.StoredRecord | None:
    return await shop.ask("get_record", id=name)


async def on_last_shard(shop, shards: int) -> str:
    """An id whose record is not with the artifacts, if the tenant has several shards."""
    await shop.ask("put_tenant", s.TenantSettings(shards))
    digests = shop.world.digests
    known = shop.world.etcd.state.tenants[tenant := digests.tenant(shop.name)]
    names = (f"r{number}" for number in range(99))
    return next(name for name in names if known.shard_of(digests.of(tenant, "record", name)) == known.shards[-1])


async def as_parent(shop, name: str) -> s.Parent:
    return s.Parent(artifact=name, version=(await shop.ask("get_artifact", id=name)).version)


# Revisions


@pytest.mark.parametrize("memory_mb", [64, 0])
def test_a_lower_revision_is_stale_an_equal_one_replaces_and_none_keeps_the_number(memory_mb):
    @simulated(index_memory_mb=memory_mb)
    async def run(shop):
        long = ["word " + "x" * 3000] * 3  # so that each chunk has a block of its own
        await shop.store(record("r", "five", revision=5), record("plain", "word"))
        version = (await get(shop, "r")).version
        [late] = (await shop.put(record("r", "four", revision=4))).results
        assert (late.status, late.version, await shop.text("r")) == ("stale", version, "five")
        await shop.store(record("r", "five again", revision=5))
        await shop.store(record("r", *long))
        assert await told(shop, record("r", "zero", revision=0)) == ["stale"]
        assert [(await get(shop, name)).revision for name in ("r", "plain")] == [5, None]
        before = await get(shop, "r")
        await shop.store(record("r", *long, revision=limits.VERSION))
        assert (await get(shop, "r")).version > before.version
        await shop.fail_over(0)
        hits = (await shop.ask("search", s.Search(text="word"))).hits
        assert {(hit.record, hit.revision) for hit in hits} == {("r", limits.VERSION), ("plain", None)}

    run()


@simulated(shards=3, nodes=5)
async def test_hits_from_several_nodes_show_their_revisions_and_that_of_their_meta(shop):
    await shop.ask("put_tenant", s.TenantSettings(3))
    await shop.store(*(record(f"r{number}", "word", revision=number) for number in range(9)))
    for query in s.Search(text="word"), s.Search(vector_of("any")), s.Search(vector_of("any"), "word"):
        assert {(hit.record, hit.revision) for hit in (await shop.ask("search", query)).hits} == {
            (f"r{number}", number) for number in range(9)
        }
    for revision in 10, 11:  # the second search may be cached
        await shop.store(patch("r0", meta={"at": revision}, revision=revision))
        hits = (await shop.through("n1").ask("search", s.Search(text="word", with_meta=True))).hits
        assert [(hit.revision, hit.meta) for hit in hits if hit.record == "r0"] == [(revision, {"at": revision})]


@simulated()
async def test_a_stale_write_adds_its_subjects_and_nothing_else(shop):
    await shop.store(record("r", "new", who="ann", revision=2, meta={"a": 1}, suggest=["phrase"]))
    before, snapshot = await get(shop, "r"), await shop.snapshot()
    late = record("r", "old", who="bob", revision=1)
    with bundle_away(shop):
        assert await told(shop, late) == await told(shop, late) == ["unavailable"]
    [result] = (await reach("the bundle", lambda: shop.put(late))).results
    after = await get(shop, "r")
    assert (result.status, result.version) == ("stale", after.version)
    assert after == s.StoredRecord("r", after.version, ["ann", "bob"], before.chunks, {"a": 1}, ["phrase"], 2)
    assert after.version > before.version
    assert await shop.embedded() == {"new"}
    await shop.restore(snapshot)
    await reach("the record to be back", lambda: shop.has_text("r", "new"))
    await shop.erase("bob")
    assert await get(shop, "r") is None


@simulated()
async def test_a_stale_write_whose_reply_was_lost_is_told_the_same_again(shop):
    seen = (await shop.put(record("r", "new", who="ann", revision=2), seen="")).seen
    first, second = [(await shop.put(record("r", "old", who="bob", revision=1), seen=seen)).results for _ in range(2)]
    assert first == second
    assert first[0].status == "stale"


@simulated()
async def test_the_checks_come_in_their_order(shop):
    old = (await shop.put(record("r", "first", who="ann", revision=1), record("gone", "text"), seen="")).seen
    await shop.store(record("r", "second", who="ann", revision=5))
    await shop.erase("eve")
    await shop.erase(record="gone")
    wrong = {"who": "eve", "if_version": 1, "revision": 2}
    results = (await shop.put(record("gone", "x", **wrong), record("r", "x", **wrong), seen=old)).results
    assert [result.status for result in results] == ["erased", "unavailable"]
    assert await told(shop, record("r", "x", **wrong)) == ["has_erased_subject"]
    assert await told(shop, record("r", "x", **wrong | {"who": "bob"})) == ["conflict"]
    assert (await get(shop, "r")).subjects == ["ann"]
    assert await told(shop, record("r", "x", who="ann", revision=2)) == ["stale"]


# Patches


@simulated()
async def test_a_patch_keeps_what_it_leaves_out_and_merges_meta(shop):
    meta = {"status": "open", "agent": "kim", "tags": ["a"], "big": 2**63, "none": None}
    await shop.store(record("r", "one", "two", who="ann", meta=meta, suggest=["phrase"], revision=1))
    [first, again] = (
        await shop.put(*[patch("r", meta={"status": "closed", "agent": None, "new": {"x": None}})] * 2)
    ).results
    found = await get(shop, "r")
    assert found.meta == {"status": "closed", "tags": ["a"], "big": 2**63, "none": None, "new": {"x": None}}
    assert (found.subjects, found.suggest, found.revision) == (["ann"], ["phrase"], 1)
    assert first.version == again.version == found.version
    assert await shop.embedded() == {"one", "two"}
    assert not await shop.lease()
    closed = s.Search(text="one", filter=s.Filter(meta={"status": "closed"}))
    assert [hit.record for hit in (await shop.ask("search", closed)).hits] == ["r"]

    await shop.store(patch("r", subjects=["bob"], suggest=[], revision=2))
    await shop.store(patch("r", chunks=[s.Chunk("two")]))
    found = await get(shop, "r")
    assert (found.subjects, found.suggest, found.revision, found.meta["status"]) == (["ann", "bob"], [], 2, "closed")
    uncached = s.Search(vector_of("another query"), k=1000)  # a cached result may hide a write for half a second
    assert [hit.text for hit in (await shop.ask("search", uncached)).hits] == ["two"]
    assert await told(shop, patch("r", meta={"status": "late"}, revision=1)) == ["stale"]
    await shop.store(patch("r", chunks=[]))
    assert (await get(shop, "r")).chunks == []


@simulated()
async def test_a_patch_of_what_is_absent_deleted_or_too_large_changes_nothing(shop):
    half = "x" * (limits.META_BYTES // 2)
    await shop.store(record("r", "text", meta={"a": half}), record("deleted", "text"), deletion("deleted"))
    patches = patch("absent", subjects=["bob"]), patch("deleted", subjects=["bob"]), patch("r", meta={"b": half})
    assert await told(shop, *patches) == ["unknown", "unknown", "too_large"]
    assert await told(shop, patch("r", meta={"a": None, "b": half})) == ["stored"]
    assert (await shop.status_after(60, await shop.erase("bob"))).found is False


@simulated()
async def test_a_patch_leaves_an_embedding_under_way_and_the_summaries_alone(shop):
    await shop.store(record("r", "text"), record("bare", "unembedded", embedded=False))
    await shop.store(summary("s", ["r"], "made"))
    [job] = await reach("a job", shop.lease)
    await shop.store(patch("r", meta={"a": 1}), patch("bare", meta={"a": 1}))
    assert await shop.complete(job) == ["stored"]
    assert (await shop.ask("condense")).queued == 1  # the nightly summary alone


@simulated()
async def test_a_patch_that_adds_a_person_is_finished_by_the_next_primary(shop):
    await shop.store(record("r", "text", who="ann", meta={"a": 1}))
    hold_subjects(shop)
    await begin(
        shop.through(shop.shards[0].primary), patch("r", meta={"b": 2}), patch("r", subjects=["bob"], revision=7)
    )
    shop.world.wires.taps.clear()
    await shop.fail_over(0)
    await shop.store(record("other", "other"))
    found = await get(shop, "r")
    assert (found.subjects, found.meta, found.revision) == (["ann", "bob"], {"a": 1, "b": 2}, 7)
    assert await shop.embedded() == {"text", "other"}


# Deleted records


@pytest.mark.parametrize("shards", [1, 2])
@simulated(shards=2)
async def test_a_deleted_record_is_gone_from_every_read_also_after_a_restart(shop, shards):
    name = await on_last_shard(shop, shards)
    await shop.store(record(name, "word", who="ann", suggest=["phrase"]), record("other", "text"))
    await shop.store(note("n", "made", name, "other"))
    assert await told(shop, deletion(name)) == ["stored"]
    await shop.ask("condense")
    for _ in range(2):
        assert await get(shop, name) is None
        assert await shop.found("word") == []
        assert (await shop.ask("suggest", s.Suggest("ph"))).suggestions == []
        assert [each.id for each in (await shop.ask("scan", s.Scan())).records] == ["other"]
        assert [(each.records, each.chunks) for each in (await shop.ask("list_tenants", s.Page())).tenants] == [(1, 1)]
        lineage = await shop.ask("lineage", s.LineageQuery(subject="ann"))
        assert (lineage.records, lineage.artifacts) == ([], ["n"])
        assert (await shop.ask("get_artifact", id="n")).parents == [s.Parent("other")]
        assert await told(shop, note("late", "text", name)) == ["unknown_parent"]
        for machine in shop.world.machines.values():
            machine.kill()
            machine.start()
        await shop.settle()
    assert (await shop.certificate(await shop.erase("ann")))["records"] == 1
    assert await shop.text("n") is None
    assert await told(shop, record(name, "again", who="bob")) == ["erased"]


@pytest.mark.parametrize("shards", [1, 2])
@simulated(shards=2)
async def test_a_preview_knows_the_people_of_deleted_records_and_their_spellings(shop, shards):
    name = await on_last_shard(shop, shards)
    await shop.store(record(name, "word", who="ann"), record("second", "text", who="Ann"))
    await shop.store(deletion(name), deletion("second"))
    targets = [s.Target("ann"), s.Target("Ann"), s.Target(record=name), s.Target("bob")]
    preview = await shop.ask("preview", s.Preview(targets))
    assert [(each.records, each.deleted_records) for each in preview.results] == [(0, 1), (0, 1), (0, 1), (0, 0)]
    assert (preview.total.records, preview.total.deleted_records) == (0, 2)
    assert [each.near for each in preview.results] == [["Ann"], ["ann"], [], []]
    await shop.erase("ann")
    after = (await shop.ask("preview", s.Preview(targets))).results
    assert [(each.deleted_records, each.near) for each in after[:2]] == [(0, ["Ann"]), (1, [])]


@simulated()
async def test_a_marker_keeps_the_revision_and_the_subjects_also_of_an_unknown_id(shop):
    await shop.store(record("r", "text", who="ann", revision=3))
    version = (await get(shop, "r")).version
    assert await told(shop, deletion("r", revision=2), deletion("r", if_version=version + 1)) == ["stale", "conflict"]
    first, again = (await shop.put(deletion("r", if_version=version), deletion("r"))).results
    assert version < first.version == again.version
    await shop.store(deletion("unknown", revision=9), deletion("bare"))
    late = record("r", "late", who="ann", revision=2), record("unknown", "late", who="cat", revision=8)
    assert await told(shop, *late) == ["stale", "stale"]
    [refused] = (await shop.put(record("r", "again", who="bob", if_version=version))).results
    assert (refused.status, refused.version) == ("conflict", None)
    assert await shop.found("late") == []

    await shop.store(record("r", "again", who="bob", if_version=0), record("bare", "new", who="dan", if_related=True))
    found = await get(shop, "r")
    assert (found.subjects, found.revision, found.version > first.version) == (["ann", "bob"], 3, True)
    await shop.erase("cat")
    assert await told(shop, record("unknown", "new", who="dan", revision=10)) == ["erased"]


@simulated()
async def test_a_write_that_names_an_erased_person_leaves_a_deleted_id_free(shop):
    await shop.store(record("r", "text", who="ann"), deletion("r"))
    await shop.erase("eve")
    assert await told(shop, record("r", "text", who="eve"), record("r", "text", who="ann")) == ["erased", "stored"]


@pytest.mark.parametrize("shards", [1, 2])
@simulated(shards=2)
async def test_summaries_are_rebuilt_without_a_deleted_record_or_go_with_their_last_parent(shop, shards):
    name = await on_last_shard(shop, shards)
    await shop.store(record(name, "secret", who="ann"), record("other", "plain"))
    await shop.store(summary("both", [name, "other"], "secret + plain"), summary("only", [name], "secret"))
    only = await as_parent(shop, "only")
    await shop.store(summary("top", [], "secret", only), summary("mixed", ["other"], "secret + plain", only))
    await shop.store(note("kept", "quoted", only))
    await shop.store(deletion(name))
    await shop.ask("condense")
    assert [await shop.text(each) for each in ("only", "top", "kept")] == [None, None, "quoted"]  # with no worker
    shop.start_worker()
    assert await within(30, lambda: shop.has_text("both", "plain"))
    assert await within(30, lambda: shop.has_text("mixed", "plain"))
    await asyncio.sleep(1)  # a job's result shows on the primary first
    assert await shop.found("secret") == []
    assert (await shop.ask("lineage", s.LineageQuery(subject="ann"))).artifacts == ["kept"]
    await shop.certificate(await shop.erase("ann"))
    assert [await shop.text(each) for each in ("both", "kept")] == ["plain", None]


@simulated()
async def test_a_lease_that_read_a_deleted_record_is_not_extended(shop):
    await shop.store(s.Record("gone", ["ann"], [s.Chunk("secret")]))
    [embedding] = await reach("an embedding", lambda: shop.lease("embed"))
    await shop.store(record("parent", "secret"), record("other", "plain"))
    await shop.store(summary("s", ["parent", "other"]))
    [build] = await reach("a build", lambda: shop.lease("summary"))
    extend = s.ExtendLeases([embedding.token, build.token])
    assert [each.status for each in (await shop.ask("extend_leases", extend)).results] == ["extended"] * 2
    await shop.store(deletion("gone"), deletion("parent"))
    assert [each.status for each in (await shop.ask("extend_leases", extend)).results] == ["expired"] * 2
    shop.start_worker()
    assert await within(30, lambda: shop.has_text("s", "plain"))


@pytest.mark.parametrize("shards", [1, 2])
@simulated(shards=2)
async def test_a_lease_that_read_a_deleted_record_expires_however_overdue_it_is(shop, shards):
    name = await on_last_shard(shop, shards)
    await shop.store(record(name, "secret"), record("other", "plain"))
    await shop.store(summary("s", [name, "other"]))
    for edit in range(99):
        [job] = await reach("a build", lambda: shop.lease("summary"))
        await shop.store(record(name, f"secret {edit}"))
        if await shop.complete(job) == ["stored"]:
            break
        await asyncio.sleep(5)
    [job] = await reach("a build", lambda: shop.lease("summary"))
    await shop.store(deletion(name))
    assert await shop.complete(job) == ["expired"]
    shop.start_worker()
    assert await within(30, lambda: shop.has_text("s", "plain"))


@simulated(shards=3)
async def test_markers_move_in_a_spread_and_come_back_in_a_restore(shop):
    names = [f"r{number}" for number in range(12)]
    await shop.store(*(record(name, "word", who="ann", revision=1) for name in names))
    await shop.store(note("n", "made", *names))
    await shop.store(*(deletion(name, revision=3) for name in names))
    await shop.spread(3)
    await shop.restore(await shop.snapshot())
    await shop.settle()
    assert set(await told(shop, *(record(name, "word", who="ann", revision=2) for name in names))) == {"stale"}
    assert set(await told(shop, *(note(name, "text", name) for name in names))) == {"unknown_parent"}
    assert (await shop.found("word"), await shop.text("n")) == ([], "made")
    await shop.certificate(await shop.erase("ann"))
    assert await shop.text("n") is None


@simulated()
async def test_a_record_that_is_written_again_is_condensed_again(shop):
    await shop.store(deletion("early"), record("r", "first"))
    shop.start_worker()
    await shop.ask("condense")
    await reach("a summary", lambda: shop.ask("search", s.Search(text="first", kinds=["summary"])))
    await shop.store(deletion("r"))
    await shop.ask("condense")
    await shop.store(record("r", "second"), record("early", "third"))
    await shop.ask("condense")
    await asyncio.sleep(5)
    [hit] = (await shop.ask("search", s.Search(text="first second third", kinds=["summary"]))).hits
    assert sorted(hit.text.split(" + ")) == ["second", "third"]  # one gains a subject, so either may be first


@simulated()
async def test_a_disk_that_is_nearly_full_takes_deletions(shop):
    await shop.store(record("r", "text"))
    await shop.store(note("n", "text", "r"))
    shop.nearly_fill(shop.shards[0].primary)
    await asyncio.sleep(2)
    await shop.store(deletion("r"))
    await shop.store(s.Artifact("n", deleted=True))
    assert await shop.found("text") == []


# Deleted artifacts


@simulated()
async def test_what_was_built_on_a_deleted_artifact_keeps_its_lineage(shop):
    await shop.store(record("r", "secret", who="ann"), record("other", "plain"))
    await shop.store(note("a", "secret", "r"))
    parent = await as_parent(shop, "a")
    await shop.store(note("kept", "quoted", parent), summary("top", [], "secret", parent))
    await shop.store(summary("mixed", ["other"], "secret + plain", parent))
    deleted = s.Artifact("a", deleted=True)
    assert await told(shop, deleted, deleted, s.Artifact("unknown", deleted=True)) == ["stored"] * 3
    assert [await shop.text(each) for each in ("a", "top", "kept")] == [None, None, "quoted"]
    assert await told(shop, note("late", "text", parent)) == ["unknown_parent"]
    shop.start_worker()
    assert await within(30, lambda: shop.has_text("mixed", "plain"))
    await asyncio.sleep(1)
    assert await shop.found("secret") == ["r"]

    await shop.store(note("a", "anew", "other"))
    assert (await as_parent(shop, "a")).version > parent.version
    await shop.certificate(await shop.erase("ann"))
    assert [await shop.text(each) for each in ("a", "mixed", "kept")] == ["anew", "plain", None]


@simulated()
async def test_neither_a_build_nor_a_late_post_brings_a_deleted_artifact_back(shop):
    await shop.store(record("r", "text"))
    seen = (await shop.put(summary("s", ["r"]), note("a", "text", "r"), seen="")).seen
    await shop.store(summary("child", ["r"], None, await as_parent(shop, "a")))
    jobs = await reach("the builds", lambda: shop.lease("summary"))
    await shop.store(s.Artifact("s", deleted=True), s.Artifact("a", deleted=True))
    assert await shop.complete(*jobs) == ["expired"] * 2
    [late] = (await shop.put(note("a", "text", "r"), seen=seen)).results
    assert (late.status, late.doubt) == ("unavailable", "replaced")
    assert (await shop.put(s.Artifact("a", deleted=True), seen=seen)).results[0].status == "stored"
    assert [await shop.text(each) for each in ("s", "a")] == [None, None]


# Against a plain model


@pytest.mark.parametrize("seed", range(4))
def test_events_in_any_order_with_repeats_faults_and_a_spread_end_as_the_source_is(seed):
    async def script(clients):
        source = following.Source(clients, erases=False)
        await source.open(1)

        async def spread():
            await asyncio.sleep(4)
            await insist(lambda: clients.put_tenant(following.TENANT, 3))

        await asyncio.gather(source.run(16, pause_s=0.1), Faults(clients).run(14), spread())
        await source.catch_up()
        await clients.world.until(lambda: clients.world.etcd.state.spreading, 120)
        await settle(clients, ["digest"])
        page = await clients.read("scan", following.TENANT, s.Scan(limit=1000))
        held = {each.id: (each.revision, each.chunks[0].text, each.subjects) for each in page.records}
        living = [ticket for ticket in source.tickets if ticket.texts[-1]]
        assert held == {each.name: (len(each.texts) - 1, each.texts[-1], [each.person]) for each in living}
        assert len(source.tickets) > len(living) > 0 < clients.counts["events_stale"]

    assert simulate(seed, script, Shape(shards=3)).failure is None
