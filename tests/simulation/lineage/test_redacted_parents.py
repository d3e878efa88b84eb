"""A redacted record is one record, whatever keys it has had. Only a deleted or erased parent is lost to a summary."""

import asyncio
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from efface.api import schemas as s
from efface.shard.writes import redacting
from tests.simulation.bundling import Backup
from tests.simulation.folders import restore_folders
from tests.simulation.plain import record, summary
from tests.simulation.redactions import CARD, first_version, open_shop, redact, redacted, result_of
from tests.simulation.restores.test_after_give_ups import lose_and_give_up
from tests.simulation.scripted import losing_writes, simulated


async def texts(shop, *names):
    await shop.work(15)
    return [await shop.text(name) for name in names]


@pytest.mark.parametrize("is_remote", [False, True])
@simulated(shards=2, purge_interval_s=600.0)
async def test_a_summary_outlives_the_deletion_of_its_other_parent_before_the_purge(shop, is_remote):
    name = await open_shop(shop, is_remote)
    await shop.store(first_version(name), record("other", "kept"), record("third", "more"))
    note = s.Parent(artifact="note", version=(await result_of(shop, summary("note", ["third"], "text"))).version)
    await shop.store(summary("of records", [name, "other"], CARD), summary("of a note", [name], CARD, note))
    async with shop.purges_held():
        erasure = await redact(shop, name)
        await shop.store(s.Artifact("note", deleted=True))
        await shop.store(s.Record("other", deleted=True))
        await shop.ask("condense")  # which reports the deletion
    await shop.certificate(erasure)
    assert await texts(shop, "of records", "of a note") == ["clean", "clean"]


async def lose_redaction(shop, is_remote) -> str:
    """Restores a snapshot from before it, and lets a worker build what it can."""
    name = await open_shop(shop, is_remote)
    await shop.store(record("first", "one"), record("last", "two"), first_version(name))
    own = s.Parent(artifact="own", version=(await result_of(shop, summary("own", [name], CARD))).version)
    await shop.store(summary("shared", ["last", name, "first"], CARD), summary("roll-up", [], CARD, own))
    snapshot = await shop.snapshot()
    await shop.certificate(await redact(shop, name))
    await shop.restore(snapshot)
    assert await texts(shop, "own", "shared", "roll-up") == [None, "two + one", None]
    return name


@pytest.mark.parametrize("is_remote", [False, True])
@pytest.mark.parametrize("meanwhile", ["nothing", "a failover", "a restore", "an erasure", "a spread"])
@simulated(shards=3)
async def test_summaries_get_a_redacted_record_back_when_it_is_sent_again(shop, is_remote, meanwhile):
    name = await lose_redaction(shop, is_remote)
    assert (await shop.ask("get_artifact", id="shared")).parents == [s.Parent("last"), s.Parent("first")]
    match meanwhile:
        case "a failover":
            await shop.fail_over(0)
        case "a restore":
            await shop.restore(await shop.snapshot())
        case "an erasure":
            await shop.certificate(await shop.erase("of first"))
        case "a spread":
            await shop.spread(3)
    await shop.work(5)
    await redact(shop, name)
    shared = "two + clean" if meanwhile == "an erasure" else "two + clean + one"
    assert await texts(shop, "own", "shared", "roll-up") == ["clean", shared, "clean"]
    assert not await shop.work(15) and not await shop.set_aside()
    await shop.certificate(await shop.erase("right"))
    assert await texts(shop, "own", "shared", "roll-up") == [None, shared.replace(" + clean", ""), None]


@pytest.mark.parametrize("is_remote", [False, True])
@pytest.mark.parametrize("end", ["subject", "record", "deletion"])
@simulated(shards=2)
async def test_nothing_waits_for_an_absent_record_that_is_erased_or_deleted(shop, is_remote, end):
    name = await lose_redaction(shop, is_remote)
    if end == "deletion":
        await shop.store(s.Record(name, revision=3, deleted=True))
    else:
        await shop.certificate(await (shop.erase("right") if end == "subject" else shop.erase(record=name)))
    assert await texts(shop, "own", "shared", "roll-up") == [None, "two + one", None]
    assert not await shop.work(15) and not await shop.set_aside()


@pytest.mark.parametrize("is_remote", [False, True])
@simulated(nodes=7, shards=6)
async def test_a_give_up_takes_no_redacted_record_from_its_summary(shop, is_remote):
    name = await open_shop(shop, is_remote)
    await shop.store(first_version(name))
    await shop.store(summary("own", [name], CARD))
    await shop.snapshot()
    await shop.certificate(await redact(shop, name))
    await lose_and_give_up(shop, is_remote)
    await shop.work(15)
    await redact(shop, name)
    assert await texts(shop, "own") == ["clean"]


@losing_writes()
@simulated(nodes=7, shards=6)
async def test_a_rebuild_keeps_a_place_for_a_plain_record_that_a_give_up_has_lost(shop):
    name = await open_shop(shop, is_remote=True)
    await shop.store(record("other", "kept"), record("third", "more"))
    await shop.snapshot()
    await shop.store(record(name, "late"))
    await shop.store(summary("shared", [name, "other", "third"], "text"))
    await lose_and_give_up(shop, 1)
    await shop.erase("of third")
    assert await texts(shop, "shared") == ["kept"]
    await shop.store(record(name, "late"))
    assert await texts(shop, "shared") == ["late + kept"]


@simulated()
async def test_a_record_that_comes_back_is_in_one_nightly_summary(shop):
    await shop.store(first_version("t"), record("other", "kept"))
    await shop.ask("condense")
    await shop.serve()
    snapshot = await shop.snapshot()
    await shop.certificate(await redact(shop, "t"))
    await shop.restore(snapshot)
    await shop.serve()
    await redact(shop, "t")
    await shop.ask("condense")
    await shop.work(15)
    assert len([name for name in await shop.found("clean") if name.startswith("nightly/")]) == 1


@simulated(deleted_keep_s=1.0)
async def test_a_restore_from_folders_takes_no_redacted_record_for_a_forgotten_one(shop):
    await shop.store(first_version("t"), record("spam", "spam"))
    await shop.store(s.Record("spam", deleted=True))
    await asyncio.sleep(60)
    await shop.snapshot()
    await shop.certificate(await redact(shop, "t"))
    await restore_folders(shop, Backup(shop.world))
    assert await shop.text("t") == "clean"


@pytest.mark.parametrize("target", [{"subject": "ann"}, {"record": "t"}, {"everything": True}])
@simulated(purge_interval_s=600.0)
async def test_a_record_counts_once_with_the_chunks_of_its_last_version(shop, target):
    await shop.store(replace(first_version("t"), chunks=[s.Chunk("one"), s.Chunk("two")]))
    async with shop.purges_held():
        for revision in 2, 3:
            await redact(shop, "t", revision=revision)
        erasure = await shop.erase(**target)
    certificate = await shop.certificate(erasure)
    assert (certificate["records"], certificate["removed"]["records"], certificate["removed"]["chunks"]) == (1, 3, 3)


@simulated()
async def test_a_record_counts_once_while_the_tenants_first_redaction_is_staged(shop):
    log_redactions, is_staged, is_erased = redacting.log_redactions, asyncio.Event(), asyncio.Event()

    async def log_late(*arguments):
        is_staged.set()
        await is_erased.wait()
        await log_redactions(*arguments)

    await shop.store(first_version("t"))
    with patch.object(redacting, "log_redactions", log_late):
        writing = shop.world.spawn(shop.put(redacted("t")))
        await is_staged.wait()
        erasure = await shop.erase("ann")
        is_erased.set()
        await writing
    certificate = await shop.certificate(erasure)
    assert (certificate["records"], certificate.get("at_least", False)) == (1, False)


@pytest.mark.parametrize("shards", [1, 2])
@simulated(shards=2, purge_interval_s=600.0)
async def test_a_tenants_erasure_counts_markers_and_records_that_await_their_purge(shop, shards):
    await shop.ask("put_tenant", s.TenantSettings(shards))
    await shop.store(*(record(f"r{number}", "text") for number in range(10)))
    await shop.certificate(await shop.erase("of r0"))
    await shop.store(s.Record("r1", deleted=True))
    async with shop.purges_held():
        await shop.erase("of r2")
    certificate = await shop.certificate(await shop.erase(everything=True))
    assert (certificate["records"], certificate.get("at_least", False)) == (9, False)
