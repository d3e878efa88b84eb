"""A redaction erases a record's earlier versions and all that was made from them, and the record lives on."""

import msgspec
import pytest
from msgspec.structs import replace

from efface.api import schemas as s
from tests.simulation.archive import words_in_snapshots
from tests.simulation.bundling import Backup
from tests.simulation.clients import vector_of
from tests.simulation.folders import remains_on_disks, restore_folders
from tests.simulation.plain import record, summary
from tests.simulation.redactions import CARD, first_version, open_shop, redact, redacted, result_of, ticket
from tests.simulation.scripted import losing_writes, simulated, within, without_interim_snapshots

layouts = pytest.mark.parametrize("is_remote", [False, True])


async def assert_is_gone(shop, word=CARD):
    assert not remains_on_disks(shop, word)
    assert word not in await words_in_snapshots(shop.world, unshown=True)


@layouts
@pytest.mark.parametrize("encrypt", [True, False])
def test_the_text_is_hidden_at_once_and_purged_from_every_copy(is_remote, encrypt):
    @simulated(shards=2, encrypt=encrypt)
    async def run(shop):
        name = await open_shop(shop, is_remote)
        await shop.store(first_version(name), record("other", "kept"))
        digest = replace(summary("digest", [name, "other"], CARD), meta={"card": CARD})
        version = (await result_of(shop, digest)).version
        rollup = replace(summary("rollup", [], CARD, s.Parent(artifact="digest", version=version)), meta={"a": CARD})
        queued = replace(summary("queued", [name]), meta={"card": CARD})
        await shop.store(rollup, queued, s.Artifact("answer", "answer", [s.Parent(name)], text=CARD))
        await shop.snapshot()
        before = await shop.ask("get_record", id=name)
        assert await shop.found(CARD) == sorted(["answer", "digest", "rollup", name])

        erasure = await redact(shop, name)
        for node in map(shop.through, shop.world.machines):
            assert (await node.found(CARD), await node.found("clean")) == ([], [name])
            assert not (await node.ask("suggest", s.Suggest("qz"))).suggestions
            assert [each.text for each in (await node.ask("suggest", s.Suggest("cl"))).suggestions] == ["clean"]
        after = await shop.ask("get_record", id=name)
        assert (after.subjects, after.revision, after.version > before.version) == (["ann", "right"], 2, True)

        certificate = await shop.certificate(erasure)
        assert (certificate["target"], certificate["records"]) == ("redaction", 1)
        assert (certificate["removed"]["summaries_removed"], certificate["removed"]["summaries_rebuilt"]) == (9, 6)
        await assert_is_gone(shop)
        await shop.serve()
        texts = [await shop.text(each) for each in ("digest", "rollup", "queued", "answer")]
        assert texts == ["clean + kept", "clean + kept", "clean", None]
        assert (await shop.ask("get_artifact", id="digest")).parents == [s.Parent(name), s.Parent("other")]
        await shop.erase("right")
        assert await shop.found("clean") == []

    run()


@layouts
@simulated(shards=2, purge_interval_s=30.0)
async def test_a_build_that_comes_before_the_purge_reads_the_new_version_and_drops_the_meta(shop, is_remote):
    name = await open_shop(shop, is_remote)
    await shop.store(first_version(name))
    await shop.store(replace(summary("digest", [name]), meta={"card": CARD}))
    [fenced] = await shop.lease()
    async with shop.purges_held():
        erasure = await redact(shop, name)
        assert await shop.complete(fenced) == ["erased"]
        await shop.serve()
        assert (await shop.ask("get_erasure", id=erasure)).state == "blocked"
    built = await shop.ask("get_artifact", id="digest")
    assert (built.text, built.meta) == ("clean", {})


@simulated(nodes=1)
async def test_it_is_refused_below_a_later_text_and_a_repeat_names_the_same_erasure(shop):
    await shop.store(first_version("t"))
    refused = await result_of(shop, replace(redacted("t"), revision=0))
    assert (refused.status, refused.erasure, await shop.text("t")) == ("stale", None, CARD)
    first = await result_of(shop, redacted("t"))
    assert await result_of(shop, redacted("t")) == first
    await shop.store(ticket("t", "later", 3, "ann"))
    late = await result_of(shop, redacted("t"))
    assert (late.status, late.erasure, await shop.text("t")) == ("stale", first.erasure, "later")
    assert len((await shop.ask("list_erasures", s.ErasureQuery())).erasures) == 1


@simulated(nodes=1)
async def test_only_its_repeat_or_its_vectors_are_taken_at_its_revision(shop):
    await shop.store(first_version("t"))
    erasure = await redact(shop, "t")
    old_text, more = replace(first_version("t"), revision=2), redacted("t", "cleaner")
    vectors = replace(redacted("t"), chunks=[s.Chunk("clean", vector_of("other"))], redact=False)
    results = (await shop.put(old_text, more, redacted("t"), vectors)).results
    said = [(result.status, result.erasure) for result in results]
    assert said == [("stale", None), ("stale", None), ("stored", erasure), ("stored", None)]
    assert results[3].version > results[2].version
    assert (await shop.text("t"), (await shop.ask("get_record", id="t")).subjects) == ("clean", ["ann", "right"])


@layouts
@simulated(shards=2)
async def test_one_that_a_patch_has_overtaken_keeps_the_patch_and_bars_readers_of_the_old_text(shop, is_remote):
    name = await open_shop(shop, is_remote)
    await shop.store(first_version(name))
    await shop.store(s.Record(name, ["cc"], meta={"status": "solved"}, revision=3, patch=True))
    await shop.snapshot()
    erasure = await redact(shop, name)
    after = await shop.ask("get_record", id=name)
    assert (after.subjects, after.meta) == (["ann", "right", "cc"], {"note": "clean", "status": "solved"})
    for revision, text, status in (3, CARD, "stale_parent"), (after.revision, "clean", "stored"):
        answer = s.Artifact("answer", "answer", [s.Parent(name, revision=revision)], text=text)
        assert (await result_of(shop, answer)).status == status
    await shop.certificate(erasure)
    await assert_is_gone(shop)
    await shop.store(ticket(name, "next", 4, "ann"))
    assert await shop.text(name) == "next"
    await shop.erase("cc")
    assert await shop.text(name) is None


@pytest.mark.parametrize("redaction", [redacted("t"), s.Record("t", revision=2, deleted=True, redact=True)])
@simulated(nodes=1)
async def test_a_try_whose_reply_was_lost_passes_the_fence_again(shop, redaction):
    seen = (await shop.put(first_version("t"))).seen
    [first], [again] = [(await shop.put(redaction, seen=seen)).results for _ in range(2)]
    assert first == again and again.erasure


@layouts
@simulated(shards=2)
async def test_a_late_event_is_stale_and_gives_the_dropped_person_no_hold_on_the_record(shop, is_remote):
    name = await open_shop(shop, is_remote)
    await shop.store(first_version(name))
    redaction = await redact(shop, name)
    late = [first_version(name), replace(first_version(name), revision=None)]
    late += [s.Record(name, meta={"card": CARD}, patch=True), s.Record(name, deleted=True)]
    assert {(await result_of(shop, event)).status for event in late} == {"stale"}
    await shop.certificate(await shop.erase("wrong"))
    assert (await shop.ask("get_erasure", id=redaction)).state == "complete"
    assert (await result_of(shop, first_version(name))).status == "stale"
    assert await shop.text(name) == "clean"


@layouts
@simulated(shards=2)
async def test_an_artifact_with_content_must_cite_a_revision_from_the_redaction_on(shop, is_remote):
    name = await open_shop(shop, is_remote)
    await shop.store(first_version(name))
    await redact(shop, name)

    async def status(*revisions, **fields):
        parents = [s.Parent(name, revision=revision) for revision in revisions]
        return (await result_of(shop, s.Artifact("answer", "answer", parents, **fields))).status

    assert {await status(*cited, text=CARD) for cited in ([None], [1], [1, 2], [2, None])} == {"stale_parent"}
    assert await status(None, recipe="summary", meta={"card": CARD}) == "stale_parent"
    assert [await status(None, recipe="summary"), await status(2, text="clean")] == ["stored", "stored"]
    await shop.erase(record=name)
    assert (await shop.found("clean"), await status(2, text="clean")) == ([], "erased")


@layouts
@pytest.mark.parametrize("target", ["id", "right", "later"])
@simulated(shards=2)
async def test_a_later_erasure_takes_the_new_version_and_what_waits_to_be_built_from_it(shop, is_remote, target):
    name = await open_shop(shop, is_remote)
    await shop.store(first_version(name))
    await shop.store(summary("qza00002x", [name], CARD))
    await shop.certificate(await redact(shop, name))
    await shop.certificate(await redact(shop, name, "qzt00003x", revision=3))
    await shop.store(ticket(name, "qzt00003x", 4, "later"))
    await shop.snapshot()
    asked = {"record": name} if target == "id" else {"subject": target}
    preview = await shop.ask("preview", s.Preview([s.Target(**asked)]))
    assert preview.results[0].records == 1
    assert (await shop.certificate(await shop.erase(**asked)))["records"] == 1
    for word in "qzt00003x", "qza00002x":
        await assert_is_gone(shop, word)
    assert (await result_of(shop, ticket(name, "again", 5, "somebody"))).status == "erased"


@layouts
@simulated(shards=2)
async def test_a_deletion_with_a_certificate_leaves_the_id_free_for_later_revisions(shop, is_remote):
    name = await open_shop(shop, is_remote)
    await shop.store(first_version(name), record("other", "kept"))
    await shop.store(summary("qza00002x", [name], CARD), summary("digest", [name, "other"], CARD))
    result = await result_of(shop, s.Record(name, revision=2, deleted=True, redact=True))
    assert (await shop.certificate(result.erasure))["target"] == "redaction"
    for word in CARD, "qza00002x":
        await assert_is_gone(shop, word)
    assert (await shop.text(name), (await result_of(shop, first_version(name))).status) == (None, "stale")
    await shop.store(ticket(name, "new", 3, "bob"))
    await shop.erase("ann")
    await shop.serve()
    assert [await shop.text(name), await shop.text("digest")] == ["new", "kept"]


@pytest.mark.parametrize("redaction_is", ["open", "complete", "uncounted"])
@simulated()
async def test_only_a_person_whom_it_dropped_cannot_be_told_that_nothing_was_found(shop, redaction_is):
    await shop.store(first_version("t"))
    redaction = await redact(shop, "t")
    for machine in shop.world.machines.values() if redaction_is == "uncounted" else ():
        machine.kill()
        machine.start()
    if redaction_is != "open":
        assert ("at_least" in await shop.certificate(redaction)) == (redaction_is == "uncounted")
    reply = await shop.ask("erase", s.Erase([s.Target(subject="nobody"), s.Target(subject="wrong")]))
    for nobody, dropped in reply.erasures, [await shop.status_after(60, each.id) for each in reply.erasures]:
        assert nobody.found is False
        assert dropped.found is None or (dropped.found and redaction_is == "open")  # her version was still there


@simulated(nodes=1, deleted_keep_s=2.0)
async def test_the_marker_of_a_redacted_record_stays(shop):
    await shop.store(s.Record("t", revision=2, deleted=True, redact=True), s.Record("t", revision=7, deleted=True))
    await shop.work(10)
    assert (await result_of(shop, ticket("t", "late", 5, "ann"))).status == "stale"


@simulated(nodes=1)
async def test_one_batch_may_write_and_redact_a_record_several_times(shop):
    second = replace(redacted("t", "cleaner"), revision=4)
    events = [first_version("t"), redacted("t"), first_version("t"), ticket("t", CARD, 3, "ann"), second, second]
    others = [redacted(f"r{number}") for number in range(200)]
    results = (await shop.put(*events, *others)).results
    assert [each.status for each in results[:6]] == ["stored", "stored", "stale", "stored", "stored", "stored"]
    assert len({each.erasure for each in results} - {None}) == 202
    assert (await shop.text("t"), len(await shop.found("clean"))) == ("cleaner", 200)
    assert (await shop.ask("list_tenants", s.Page())).tenants[0].records == 201


@layouts
@simulated(shards=2)
async def test_the_nightly_job_does_not_summarise_a_redacted_record_twice(shop, is_remote):
    name = await open_shop(shop, is_remote)
    await shop.store(first_version(name))
    await shop.ask("condense")
    await shop.serve()
    await redact(shop, name)
    await shop.ask("condense")
    await shop.serve()
    assert len(await shop.found("clean")) == 2


@simulated(nodes=1, purge_interval_s=30.0)
async def test_no_summary_follows_an_id_across_a_deletion_however_soon_it_is_redacted_again(shop):
    await shop.store(first_version("t"))
    await shop.ask("condense")
    await shop.serve()
    async with shop.purges_held():
        await shop.store(redacted("t"), s.Record("t", revision=3, deleted=True, redact=True))
        erasure = await redact(shop, "t", "another", revision=4)
    await shop.certificate(erasure)
    await shop.ask("condense")
    await shop.serve()
    assert len(await shop.found("another")) == 2


@simulated(nodes=1)
async def test_a_redacted_version_with_no_vector_is_embedded(shop):
    await shop.store(first_version("t"))
    await shop.store(replace(redacted("t"), chunks=[s.Chunk("clean")]))
    await shop.serve()
    assert await shop.embedded() == {"clean"}


@simulated(shards=3)
async def test_records_keep_their_new_keys_across_a_spread_a_restart_and_a_scan(shop):
    names = [f"r{number}" for number in range(30)]
    await shop.store(*map(first_version, names))
    await shop.store(summary("digest", names, CARD))
    page = await shop.ask("scan", s.Scan(limit=10))
    await shop.store(*map(redacted, names[::2]))
    await shop.ask("put_tenant", s.TenantSettings(3))
    await shop.store(*map(redacted, names[1::2]))
    await shop.spread(3)
    for machine in shop.world.machines.values():
        machine.kill()
        machine.start()
    rest = await shop.ask("scan", s.Scan(cursor=page.next))
    assert sorted(each.id for each in page.records + rest.records) == sorted(names)

    async def whole_answer():
        found = await shop.ask("search", s.Search(text="clean", k=1000))
        return None if found.partial else found  # a shard may still be starting

    assert sorted(hit.record or hit.artifact for hit in (await within(10, whole_answer)).hits) == sorted(names)
    assert {each.status for each in (await shop.put(*map(first_version, names))).results} == {"stale"}
    await shop.serve()
    assert await shop.text("digest") == " + ".join(["clean"] * 30)


@losing_writes()
@without_interim_snapshots()  # one that ran after the redaction would keep the record
@layouts
@pytest.mark.parametrize("way", ["snapshot", "unpurged snapshot", "folders", "give-up"])
def test_after_going_back_the_record_is_absent_until_it_is_sent_again(is_remote, way):
    @simulated(shards=2, nodes=7 if way == "give-up" else 3, evict_after_s=5.0)
    async def run(shop):
        name = await open_shop(shop, is_remote)
        await shop.store(ticket(name, CARD, 0, "ann"), first_version(name), record("other", "kept"))
        await shop.store(replace(summary("digest", [name, "other"], CARD), meta={"card": CARD}))
        snapshot, backup = await shop.snapshot(), Backup(shop.world)
        erasure = await redact(shop, name)
        if way != "unpurged snapshot":
            await shop.certificate(await shop.erase("wrong"))
        if way == "folders":
            await restore_folders(shop, backup)
        elif way == "give-up":
            shop.lose(*shop.shards[0].holders)
            await shop.give_up_first_shard()
            await shop.settle()
        else:
            await shop.restore(snapshot)
        is_kept = way == "give-up" and is_remote
        assert (await shop.text(name), await shop.found(CARD)) == ("clean" if is_kept else None, [])
        awaited = "unordered", "awaits_redaction"
        for revision, refusal in (1, ("stale", "before_lost_redaction")), (2, awaited), (None, awaited):
            result = await result_of(shop, replace(first_version(name), revision=revision))
            assert (result.status, result.reason or None) == (("stale", None) if is_kept else refusal)
            assert bool(result.message) != is_kept
        assert await redact(shop, name) == erasure
        await shop.certificate(await shop.erase("wrong"))
        await shop.serve()
        assert await shop.text(name) == "clean"
        digest = await shop.ask("get_artifact", id="digest")
        assert (digest.text.endswith("kept"), digest.meta) == (True, {})
        assert CARD not in await words_in_snapshots(shop.world, unshown=True)

    run()


@pytest.mark.parametrize("deletion", [{"revision": 3}, {"revision": 3, "redact": True}])
@simulated()
async def test_a_record_that_was_deleted_since_awaits_no_redaction(shop, deletion):
    await shop.store(first_version("t"))
    snapshot = await shop.snapshot()
    await redact(shop, "t")
    await shop.store(s.Record("t", deleted=True, **deletion))
    await shop.restore(snapshot)
    for revision in 1, 2, 3:
        result = await result_of(shop, replace(first_version("t"), revision=revision))
        assert result.status == "stale" and not result.message


@pytest.mark.parametrize("way", ["snapshot", "folders"])
@simulated()
async def test_a_later_backup_restores_the_redacted_version(shop, way):
    await shop.store(first_version("t"))
    await redact(shop, "t")
    await (shop.restore(await shop.snapshot()) if way == "snapshot" else restore_folders(shop, Backup(shop.world)))
    assert (await shop.text("t"), await shop.found("clean"), await shop.found(CARD)) == ("clean", ["t"], [])


@simulated()
async def test_a_person_whom_a_lost_redaction_added_still_takes_the_record(shop):
    await shop.store(first_version("t"))
    snapshot = await shop.snapshot()
    await redact(shop, "t")
    await shop.restore(snapshot)
    await shop.store(ticket("t", "later", 3, "ann"))
    await shop.erase("right")
    assert await shop.text("t") is None


@pytest.mark.parametrize(
    ("fields", "named"),
    [({}, "revision"), ({"revision": 1, "patch": True}, "patch"), ({"revision": 1, "merge": True}, "merge")],
)
def test_a_bad_redaction_is_refused_by_name(fields, named):
    with pytest.raises(msgspec.ValidationError, match=f"`redact` .* `{named}`"):
        msgspec.convert({"id": "t", "subjects": ["ann"], "redact": True, **fields}, s.Record)
