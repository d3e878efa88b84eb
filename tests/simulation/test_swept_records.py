"""A loss has taken a redacted record, and a sweep may register it before its source sends it again."""

import pytest

from efface.api import schemas as s
from tests.simulation.plain import record, summary
from tests.simulation.scripted import simulated
from tests.simulation.test_facts import restored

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
