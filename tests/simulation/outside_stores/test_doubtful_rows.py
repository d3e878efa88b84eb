"""Outside rows whose ids or revisions may not mean what they say."""

import pytest
from msgspec.structs import replace

from efface.api import schemas as s
from tests.simulation.outside_stores.test_outside_stores import adopted, is_held, purged, source, tasks_of
from tests.simulation.plain import record
from tests.simulation.scripted import simulated

MARCH_1, MARCH_2, MARCH_3 = (1772359200 + day * 86_400 for day in range(3))  # in seconds


def row(ticket, *people, revision=None):
    return {"sources": [{"id": ticket, "subjects": list(people), "revision": revision}], "keys": []}


@pytest.mark.parametrize("named", ["4417,4423", "4417; 4423", "4417|4423", "{4417}", "4417.0", "b'4417'"])
@simulated()
async def test_a_row_with_a_doubtful_id_gets_no_key_and_holds_up_the_certificate(shop, named):
    (app := await adopted(shop)).rows["row"] = row("t", named)
    erasure = await shop.erase("4417")
    await tasks_of(app)
    assert named in (await app.purger.run_once()).fault
    assert await is_held(shop, erasure) and not app.rows["row"]["keys"]


@simulated()
async def test_a_doubtful_row_goes_with_its_other_person_and_ties_nobody_to_a_lost_record_id(shop):
    app = await adopted(shop)
    app.rows |= {"joined": row("t", "ann", "a,b"), "hers": row("NULL", "ann"), "his": row("NULL", "bob")}
    await app.purger.run_once(check=True)
    await shop.erase("ann")
    await tasks_of(app)
    assert "--literal-ids" in (await app.purger.run_once()).fault and list(app.rows) == ["his"]


@simulated()
async def test_ids_are_taken_as_they_stand_on_the_operators_word(shop):
    app = await adopted(shop, swept=False)
    app.store.fields = replace(app.store.fields, subject_separator="", literal_ids=True)
    app.rows |= {"hers": row("a", "Lee, Ann"), "nobody's": row("b", "unknown")}
    await purged(shop, app, await shop.erase("Lee, Ann"))
    assert await app.shown() == set(app.rows) == {"nobody's"}


@simulated()
async def test_a_word_for_nobody_holds_up_no_erasure_in_a_row_that_has_keys(shop):
    await (app := await adopted(shop)).publish("guest's", source("a", "anonymous"))
    await app.publish("hers", source("b", "ann"))
    await purged(shop, app, await shop.erase("ann"))
    assert await app.shown() == set(app.rows) == {"guest's"}
    app.rows["unkeyed"] = row("c", "NULL")
    assert "missing value" in (await app.purger.run_once(check=True)).fault


def removal(is_deletion, revision):
    if is_deletion:
        return s.Record("r", deleted=True, revision=revision)
    return record("r", "less", who="ann", revision=revision, redact=True)


@pytest.mark.parametrize("own", [1, 10**3, 10**6])
@pytest.mark.parametrize("clusters", [1, 10**3, 10**6])
@pytest.mark.parametrize("is_deletion", [False, True])
@simulated()
async def test_a_row_is_ordered_by_its_time_in_any_unit_and_bars_no_later_event(shop, own, clusters, is_deletion):
    app = await adopted(shop)
    await shop.put(record("r", "more", who="ann", revision=MARCH_1 * clusters))
    await shop.put(removal(is_deletion, MARCH_2 * clusters))
    app.rows |= {"old": row("r", "ann", revision=MARCH_1 * own), "new": row("r", "ann", revision=MARCH_3 * own)}
    assert not (await app.purger.run_once(check=True)).fault
    assert await app.shown() == set(app.rows) == {"new"}
    await shop.put(removal(True, (MARCH_3 + 1) * clusters))
    assert not await app.shown()


@pytest.mark.parametrize("is_deletion", [False, True])
@simulated()
async def test_a_row_is_not_misplaced_if_its_record_has_changed_its_unit(shop, is_deletion):
    app = await adopted(shop)
    await shop.put(record("r", "more", who="ann", revision=MARCH_1))
    await shop.put(removal(is_deletion, MARCH_2))
    await shop.put(record("r", "later", who="ann", revision=MARCH_3 * 10**6))
    app.rows |= {f"old {unit}": row("r", "ann", revision=MARCH_1 * unit) for unit in (1, 10**6)}
    await app.purger.run_once(check=True)
    assert not await app.shown()


@simulated()
async def test_a_coarser_row_is_a_fault_and_stays_if_its_record_has_several_units(shop):
    app = await adopted(shop)
    await shop.put(record("r", "first", who="ann", revision=MARCH_1 - 1))
    await shop.put(removal(True, MARCH_1))
    await shop.put(record("r", "more", who="ann", revision=(MARCH_1 + 1) * 10**6))
    await shop.put(removal(False, MARCH_2 * 10**6))
    app.rows["new"] = row("r", "ann", revision=MARCH_3)
    assert "coarser unit" in (await app.purger.run_once(check=True)).fault and "new" in app.rows


@simulated()
async def test_a_row_that_stores_only_the_day_stays_if_it_has_the_key_of_that_days_redaction(shop):
    app = await adopted(shop)
    await shop.put(record("r", "more", who="ann", revision=MARCH_1 * 10**6))
    [redacted] = (await shop.put(removal(False, MARCH_2 * 10**6))).results
    app.rows["new"] = row("r", "ann", revision="2026-03-02") | {"keys": [redacted.key]}
    await purged(shop, app, redacted.erasure)
    assert await app.shown() == {"new"}


@pytest.mark.parametrize("day", ["2026-03-02", MARCH_2 - 36_000, 20260302])
@pytest.mark.parametrize("unit", [1, 10**6])
@pytest.mark.parametrize("is_deletion", [False, True])
@simulated()
async def test_a_row_with_no_keys_and_only_the_day_of_a_removal_is_neither_deleted_nor_shown(
    shop, day, unit, is_deletion
):
    app = await adopted(shop)
    await shop.put(record("r", "more", who="ann", revision=MARCH_1 * unit))
    await shop.put(removal(is_deletion, MARCH_2 * unit))
    await shop.put(record("r", "later", who="ann", revision=(MARCH_2 + 60) * unit))
    app.rows |= {"old": row("r", "ann", revision="2026-03-01"), "either": row("r", "ann", revision=day)}
    report = await app.purger.run_once(check=True)
    assert set(app.rows) == {"either"} and not await app.shown()
    assert is_deletion or "has been redacted" in report.fault
    await purged(shop, app, await shop.erase("ann"))
    assert not app.rows


@pytest.mark.parametrize(("old", "new"), [(20260301, 20260303), (20260302095959, 20260302100001)])
@pytest.mark.parametrize("is_deletion", [False, True])
@simulated()
async def test_a_row_whose_number_spells_a_date_is_ordered_by_that(shop, old, new, is_deletion):
    app = await adopted(shop)
    await shop.put(record("r", "more", who="ann", revision=MARCH_1 * 10**6))
    await shop.put(removal(is_deletion, MARCH_2 * 10**6))
    app.rows |= {"old": row("r", "ann", revision=old), "new": row("r", "ann", revision=new)}
    assert not (await app.purger.run_once(check=True)).fault
    assert await app.shown() == set(app.rows) == {"new"}


@pytest.mark.parametrize("stored", [MARCH_2, MARCH_2 * 1000 + 123, "2026-03-02T10:00:00", "2026-03-02T10:00:00.123"])
@pytest.mark.parametrize("is_deletion", [False, True])
@pytest.mark.parametrize("has_keys", [False, True])
@simulated()
async def test_a_row_is_not_deleted_for_storing_its_time_less_precisely(shop, stored, is_deletion, has_keys):
    app, at = await adopted(shop), MARCH_2 * 10**6 + 123_456
    await shop.put(record("r", "more", who="ann", revision=MARCH_1 * 10**6))
    await shop.put(removal(is_deletion, at))
    [written] = (await shop.put(record("r", "later", who="ann", revision=at + 1))).results
    app.rows["new"] = row("r", "ann", revision=stored) | {"keys": [written.key] * has_keys}
    app.rows["old"] = row("r", "ann", revision=MARCH_2 - 1)
    assert not (await app.purger.run_once(check=True)).fault
    assert await app.shown() == set(app.rows) == {"new"}


@pytest.mark.parametrize("has_keys", [False, True])
@simulated()
async def test_a_row_whose_time_was_rounded_past_a_deletion_does_not_undo_that(shop, has_keys):
    await (app := await adopted(shop)).publish("old", source("r", "ann", revision=MARCH_2 * 10**6 + 600_000))
    app.rows["old"] = row("r", "ann", revision="2026-03-02T10:00:01") | {"keys": app.rows["old"]["keys"] * has_keys}
    await shop.put(removal(True, MARCH_2 * 10**6 + 800_000))
    await app.purger.run_once(check=True)
    assert not await app.shown()


@pytest.mark.parametrize("stored", [MARCH_2, "2026-03-02T10:00:00", "2026-03-02T10:00:01"])
@simulated()
async def test_a_rounded_time_takes_no_row_with_a_retired_key_past_its_redaction(shop, stored):
    await (app := await adopted(shop)).publish("old", source("r", "ann", revision=MARCH_2 * 10**6 + 600_000))
    app.rows["old"]["sources"][0]["revision"] = stored
    [redacted] = (await shop.put(removal(False, MARCH_2 * 10**6 + 800_000))).results
    await tasks_of(app)
    await app.purger.run_once()
    assert not await app.shown() and ("old" not in app.rows or await is_held(shop, redacted.erasure))


@simulated()
async def test_an_iso_time_is_compared_as_an_import_counts_it(shop):
    app = await adopted(shop)
    await shop.put(record("r", "more", who="ann", revision=MARCH_1 * 10**6))
    [redacted] = (await shop.put(record("r", "less", who="ann", revision=MARCH_2 * 10**6, redact=True))).results
    app.rows["old"] = row("r", "ann", revision="2026-03-02T10:30:00+01:00")
    app.rows["new"] = row("r", "ann", revision="2026-03-02 10:30:00")
    await purged(shop, app, redacted.erasure)
    assert await app.shown() == set(app.rows) == {"new"}
