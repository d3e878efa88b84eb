"""A loss has taken a record, and a sweep may register it before its source sends it again."""

import pytest

from efface.api import schemas as s
from tests.set_up import need
from tests.simulation.bundle.test_recovery_records import restored
from tests.simulation.plain import record, summary
from tests.simulation.scripted import simulated
from tests.simulation.writes.test_following import deletion

REFRESH_S = 4
REDACTION = record("r", "card ####", who="ada", revision=2, redact=True)


async def lose_a_redaction(shop) -> None:
    await shop.ask("put_settings", s.Settings(refresh_after_s=REFRESH_S))
    await shop.store(record("r", "card 4111", who="ada", revision=1))
    await shop.store(summary("digest", ["r"], "posted"))
    taken = await shop.snapshot()
    await shop.store(REDACTION)
    await restored(shop, taken)


@pytest.mark.parametrize(("people", "revision"), [(["ada"], 2), (["ada", "bob"], 3)])
@simulated()
async def test_a_swept_record_gets_its_text_back_and_its_summary_follows(shop, people, revision):
    await lose_a_redaction(shop)
    await shop.store(s.Record("r", people, revision=revision, register=True))
    await shop.work(2 * REFRESH_S)
    assert await shop.is_stored(REDACTION)
    await shop.work(2 * REFRESH_S)
    assert await shop.text("r") == await shop.text("digest") == "card ####"
    assert sorted((await shop.ask("get_record", id="r")).subjects) == people


@simulated()
async def test_a_preview_counts_a_redacted_record_that_a_loss_has_taken(shop):
    async def counts() -> list[int]:
        targets = [s.Target(subject="ada"), s.Target(record="r"), s.Target(subject="bob")]
        return [each.deleted_records for each in (await shop.ask("preview", s.Preview(targets))).results]

    await lose_a_redaction(shop)
    assert await counts() == [1, 1, 0]
    await shop.certificate(await shop.erase("ada"))
    assert await counts() == [0, 0, 0]


@pytest.mark.parametrize("shards", [1, 2])
@pytest.mark.parametrize("idle_s", [0, 2 * REFRESH_S], ids=["swept at once", "swept after builds"])
@simulated(shards=2)
async def test_builds_leave_out_a_lost_redaction_that_is_only_registered(shop, shards, idle_s):
    await shop.ask("put_tenant", s.TenantSettings(shards))
    await shop.ask("put_settings", s.Settings(refresh_after_s=REFRESH_S))
    name = shop.named_in(shop.world.etcd.state.tenants[shop.world.digests.tenant(shop.name)].shards[-1])
    await shop.store(record(name, "card 4111", who="ada", revision=1), record("other", "kept"))
    await shop.store(summary("alone", [name], "posted"), summary("both", [name, "other"], "posted"))
    taken = await shop.snapshot()
    await shop.store(redaction := record(name, "card ####", who="ada", revision=2, redact=True))
    await restored(shop, taken)
    if idle_s:
        await shop.work(idle_s)
    await shop.store(s.Record(name, ["ada"], revision=2, register=True))
    await shop.work(4 * REFRESH_S)
    assert await shop.text("both") == "kept" and len(await shop.set_aside()) == 1
    assert not await shop.work(4 * REFRESH_S)
    assert await shop.is_stored(redaction)
    await shop.work(4 * REFRESH_S)
    assert [await shop.text("alone"), await shop.text("both")] == ["card ####", "card #### + kept"]
    await shop.certificate(await shop.erase("ada"))
    assert not await shop.found("card")


@pytest.mark.parametrize("shards", [1, 2])
@pytest.mark.parametrize("then", ["nothing", "another subject", "a restart", "another restore"])
@simulated(shards=2)
async def test_builds_leave_out_a_lost_revival_that_is_only_registered(shop, shards, then):
    await shop.ask("put_tenant", s.TenantSettings(shards))
    await shop.ask("put_settings", s.Settings(refresh_after_s=REFRESH_S))
    name = shop.named_in(shop.world.etcd.state.tenants[shop.world.digests.tenant(shop.name)].shards[-1])
    await shop.store(record(name, "first", who="ada", revision=1), record("other", "kept"))
    await shop.store(summary("both", [name, "other"], "posted"))
    taken = await shop.snapshot()
    await shop.store(deletion(name, revision=2))
    await shop.store(revival := record(name, "again", who="ada", revision=3))
    await restored(shop, taken)
    await shop.work(4 * REFRESH_S)
    need(await shop.text("both") == "kept", "a build without the lost record")
    await shop.store(s.Record(name, ["ada"], revision=3, register=True))
    assert not await shop.work(4 * REFRESH_S)
    if then == "another subject":
        await shop.store(s.Record(name, ["ada", "bob"], revision=3, register=True))
    elif then == "a restart":
        for machine in shop.world.machines.values():
            machine.kill()
            machine.start()
        await shop.settle()
    elif then == "another restore":
        await restored(shop, taken)
        await shop.store(s.Record(name, ["ada"], revision=3, register=True))
    await shop.work(4 * REFRESH_S)
    assert await shop.text("both") == "kept"
    await shop.store(revival)
    await shop.work(4 * REFRESH_S)
    assert await shop.text("both") == "again + kept"


@simulated()
async def test_builds_get_a_lost_revival_that_never_had_text_once_it_is_registered(shop):
    await shop.ask("put_settings", s.Settings(refresh_after_s=REFRESH_S))
    await shop.store(s.Record("r", ["ada"], revision=1, register=True), record("other", "kept"))
    await shop.store(summary("both", ["r", "other"], "posted"))
    taken = await shop.snapshot()
    await shop.store(deletion("r", revision=2))
    await shop.store(revival := s.Record("r", ["ada"], revision=3, register=True))
    await restored(shop, taken)
    await shop.work(4 * REFRESH_S)
    await shop.store(revival)
    assert await shop.work(4 * REFRESH_S)
