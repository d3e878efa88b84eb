"""A subject that an artifact gains reaches its earlier versions and what was made from them, as a record's does."""

import asyncio
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from efface.api import requests as r
from efface.api import schemas as s
from efface.shard.writes import artifact_subjects, citing
from tests.set_up import SetUpFailed
from tests.simulation.answers import Answers
from tests.simulation.archive import words_in_snapshots
from tests.simulation.bundling import Backup
from tests.simulation.clients import vector_of
from tests.simulation.folders import restore_folders
from tests.simulation.lineage.test_artifact_subjects import CARD, answer, anywhere, asker, deletion, is_traceless
from tests.simulation.plain import record, summary
from tests.simulation.policies.test_requests import data
from tests.simulation.redactions import open_shop
from tests.simulation.scripted import losing_writes, reach, simulated, within
from tests.simulation.writes.test_following import as_parent, note, told

FAMILY = "a", "copy", "second copy", "digest", "his"
LEFT = [None, None, None, "kept", "kept"]


async def found_a_family(shop):
    await shop.store(record("his", "kept"))
    await shop.store(note("a", CARD, "his"))
    parent = await as_parent(shop, "a")
    await shop.store(note("copy", CARD, parent), summary("digest", ["his"], CARD, parent))
    await shop.store(note("second copy", CARD, await as_parent(shop, "copy")))


def naming(*people):
    return answer("a", CARD, *people, parents=["his"])


async def texts(shop):
    await shop.serve()
    return [await shop.text(name) for name in FAMILY]


@anywhere
@pytest.mark.parametrize("then", ["nothing", "posted again", "deleted", "failover"])
@simulated(shards=2)
async def test_her_erasure_reaches_what_was_made_before_she_was_named(shop, is_remote, then):
    ada = await asker(shop, is_remote)
    await found_a_family(shop)
    await shop.snapshot()
    versions = [(await shop.ask("get_artifact", id=name)).version for name in FAMILY[1:4]]
    await shop.store(naming(ada))
    assert [(await shop.ask("get_artifact", id=name)).version for name in FAMILY[1:4]] == versions
    assert not await shop.lease()
    assert (await shop.ask("preview", s.Preview([s.Target(subject=ada)]))).results[0].artifacts == 4
    if then == "posted again":
        await shop.store(note("a", "other", "his"))
    elif then == "deleted":
        await shop.store(deletion("a"))
    elif then == "failover":
        await shop.fail_over(shop.world.etcd.state.shards.index(shop.shards[0]))
    erasure = await shop.erase(ada)
    assert await shop.found(CARD) == []
    await shop.certificate(erasure)
    assert await is_traceless(shop, CARD, ada)
    assert await texts(shop) == LEFT


@simulated()
async def test_no_snapshot_keeps_an_older_version_of_an_id_that_is_posted_again_before_its_purge(shop):
    await found_a_family(shop)
    snapshot = await shop.snapshot()
    await shop.store(note("copy", "its own words", "his"), naming("ada"))
    async with shop.purges_held():
        erasure = await shop.erase("ada")
        await shop.store(note("a", "clean", "his"), note("second copy", "clean", "his"))
    await shop.certificate(erasure)
    assert await is_traceless(shop, CARD)
    assert await texts(shop) == ["clean", "its own words", "clean", await shop.text("digest"), "kept"]
    await shop.restore(snapshot)
    await shop.settle()
    assert await shop.found(CARD) == []


@simulated()
async def test_a_snapshot_keeps_what_was_posted_after_her_erasure(shop):
    await found_a_family(shop)
    await shop.snapshot()
    await shop.store(naming("ada"))
    async with shop.purges_held():
        erasure = await shop.erase("ada")
        await shop.store(note("a", "clean", "his"))
        await shop.store(note("copy", "clean", await as_parent(shop, "a")))
        snapshot = await shop.snapshot()
    await shop.certificate(erasure)
    assert await is_traceless(shop, CARD)
    await shop.restore(snapshot)
    assert {"a", "copy"} <= set(await shop.found("clean"))


@anywhere
@pytest.mark.parametrize("is_erased", [False, True])
@pytest.mark.parametrize("loss", ["restore", "old folders"])
@simulated(shards=2)
async def test_also_once_a_loss_has_brought_it_back_as_it_was(shop, is_remote, is_erased, loss):
    ada = await asker(shop, is_remote)
    await found_a_family(shop)
    snapshot, backup = await shop.snapshot(), Backup(shop.world)
    await shop.store(naming(ada))
    if is_erased:
        await shop.erase(ada)
    await (shop.restore(snapshot) if loss == "restore" else restore_folders(shop, backup))
    await shop.settle()
    assert await shop.found(CARD) == ([] if is_erased else sorted(FAMILY[:4]))
    await shop.certificate(await shop.erase(ada))
    assert await is_traceless(shop, CARD)
    assert await texts(shop) == LEFT


@anywhere
@losing_writes()
@simulated(shards=2, nodes=7, evict_after_s=5.0)
async def test_or_a_give_up(shop, is_remote):
    ada = await asker(shop, is_remote)
    await found_a_family(shop)
    await shop.snapshot()
    await shop.store(naming(ada))
    shop.lose(*shop.shards[0].holders)
    await shop.give_up_first_shard()
    await reach("the shard to be back", lambda: shop.once("get_artifact", id="a"))
    erasure = await shop.erase(ada)
    assert await texts(shop) == LEFT
    await shop.certificate(erasure)
    assert CARD not in await words_in_snapshots(shop.world, unshown=True)


@pytest.mark.parametrize("is_restored", [False, True])
@simulated()
async def test_a_post_anew_after_a_deletion_or_a_refused_one_reaches_nothing_earlier(shop, is_restored):
    await found_a_family(shop)
    snapshot = await shop.snapshot()
    assert await told(shop, answer("a", "text", "ben", parents=["unknown"])) == ["unknown_parent"]
    await shop.store(deletion("a"))
    for _ in "first try", "repeat":
        await shop.store(answer("a", "text", "ben"))
    await shop.certificate(await shop.erase("ben"))
    if is_restored:
        await shop.restore(snapshot)
    assert (await texts(shop))[:3] == [None, CARD, CARD]


@simulated(nodes=1)
async def test_many_descendants_and_many_posts_in_one_call(shop):
    await shop.store(record("his", "kept"))
    await shop.store(*(note(f"a{n}", CARD, "his") for n in range(100)))
    parent = await as_parent(shop, "a0")
    await shop.store(*(note(f"copy {n}", CARD, parent) for n in range(700)))
    posts = [replace(note(f"a{n}", CARD, "his"), subjects=["ada"]) for n in range(100)]
    assert await told(shop, *posts) == ["stored"] * 100
    await shop.erase("ada")
    assert await shop.found(CARD) == []


@pytest.mark.parametrize("after_s", [0.005, 0.02, 0.05, 0.1])
@pytest.mark.parametrize("meanwhile", ["failover", "snapshot", "spread"])
@simulated(shards=2, encrypt=False)
async def test_a_post_that_is_under_way(shop, meanwhile, after_s):
    await found_a_family(shop)
    parent = await as_parent(shop, "a")
    await shop.store(*(note(f"copy {n}", CARD, parent) for n in range(150)))
    snapshot = await shop.snapshot()
    posting = shop.world.spawn(shop.store(naming("ada", "ben", "cy")))
    await asyncio.sleep(after_s)
    if meanwhile == "failover":
        await shop.fail_over(shop.world.etcd.state.shards.index(shop.shards[0]))
    elif meanwhile == "spread":
        await shop.spread(2)
    else:
        snapshot = await shop.snapshot()
    await posting
    if meanwhile != "failover":
        await shop.restore(snapshot)
    await shop.certificate(await shop.erase("ada"))
    assert await shop.found(CARD) == [] and await is_traceless(shop, CARD)


@simulated(shards=2, nodes=7, evict_after_s=5.0)
async def test_a_shard_that_is_given_up_by_itself_keeps_the_gain(shop):
    await found_a_family(shop)
    await shop.snapshot()
    await shop.store(naming("ada"))
    shop.lose(*shop.shards[0].holders)
    assert (await within(900, lambda: shop.once("get_artifact", id="a"), 5)).subjects == ["ada"]
    await shop.certificate(await shop.erase("ada"))
    assert await texts(shop) == LEFT
    assert CARD not in await words_in_snapshots(shop.world, unshown=True)


@simulated()
async def test_a_build_that_was_leased_before_the_gain_and_a_redaction_after_it(shop):
    await shop.store(record("his", "kept", revision=1), record("third", "too", revision=1))
    await shop.store(note("a", CARD, "his"))
    await shop.store(summary("digest", ["third"], None, await as_parent(shop, "a")))
    await shop.store(summary("week", ["third"], CARD, await as_parent(shop, "a")))
    jobs = await reach("a build", shop.lease)
    await shop.store(naming("ada"))
    await shop.complete(*jobs)
    await shop.store(record("third", "clean", revision=2, redact=True))
    await shop.serve()
    assert await shop.found(CARD) == ["a", "digest", "week"]
    await shop.certificate(await shop.erase("ada"))
    assert await is_traceless(shop, CARD)
    await shop.serve()
    assert [await shop.text("digest"), await shop.text("week")] == ["clean", "clean"]


@anywhere
@pytest.mark.parametrize("is_hidden_remote", [False, True])
@pytest.mark.parametrize("is_restored", [False, True])
@simulated(shards=2)
async def test_a_nightly_summary_that_is_posted_over(shop, is_remote, is_restored, is_hidden_remote):
    await shop.store(record(his := await open_shop(shop, is_remote), "kept"))
    await shop.ask("condense")
    [job] = await reach("a build", shop.lease)
    await shop.ask("complete_jobs", s.CompleteJobs([s.JobResult(job.token, [s.JobOutput(CARD, vector_of(CARD))])]))
    [name] = await shop.found(CARD)
    ada, snapshot = await asker(shop, is_hidden_remote), await shop.snapshot()
    await shop.store(answer(name, CARD, ada, parents=[his]))
    if is_restored:
        await shop.restore(snapshot)
        await shop.settle()
        assert await shop.found(CARD) == [name]
    async with shop.purges_held():
        erasure = await shop.erase(ada)
        assert await shop.found(CARD) == []
        await shop.store(note(name, "clean", his))
    await shop.certificate(erasure)
    assert await is_traceless(shop, CARD)


def test_the_schedules_checker_notices_a_gain_that_is_not_passed_down():
    @simulated(nodes=1)
    async def run(shop):
        await (await Answers(shop.clients).open()).run(40)

    run()
    with patch.object(artifact_subjects, "gained_by", return_value={}), pytest.raises(SetUpFailed, match="outlived"):
        run()


@pytest.mark.parametrize("is_full", [False, True])
@pytest.mark.parametrize("is_lost", [False, True])
@simulated()
async def test_it_reaches_no_child_of_a_version_that_was_made_from_something_else(shop, is_full, is_lost):
    """A child of a full parent holds a copy of its lineage, and cites none."""
    with patch.object(citing, "FULL_BYTES", 1 if is_full else citing.FULL_BYTES):
        await shop.store(record("his", "kept"), record("other", "kept"), record("monday", "kept"))
        await shop.store(note("digest", "kept", "monday"), note("a", CARD, "other"))
        await shop.store(note("of monday", "kept", await as_parent(shop, "digest")))
        await shop.store(note("first copy", CARD, await as_parent(shop, "a")))
        await shop.store(note("a", CARD, "his"))
        await shop.store(note("digest", CARD, await as_parent(shop, "a")))
        await shop.store(note("of tuesday", CARD, await as_parent(shop, "digest")))
        await shop.store(note("digest", CARD, "other", await as_parent(shop, "a")))
        snapshot = await shop.snapshot()
        await shop.store(naming("ada"))
        if is_lost:
            await shop.restore(snapshot)
            await shop.settle()
    await shop.ask("create_request", r.NewRequest(id="DSR-1", type="access", subjects=["ada"], tenants=[shop.name]))
    assert [name for _, name, _ in await data(shop)] == ["a", "digest", "first copy", "of tuesday"]
    await shop.certificate(await shop.erase("ada"))
    assert (await shop.found(CARD), await shop.text("of monday")) == ([], "kept")
