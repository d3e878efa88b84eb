"""Outside rows whose ids or revisions may not mean what they say."""

import pytest
from msgspec.structs import replace

from efface.api import schemas as s
from tests.simulation.plain import record
from tests.simulation.scripted import simulated
from tests.simulation.test_outside_stores import adopted, is_held, purged, tasks_of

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


@pytest.mark.parametrize(("own", "clusters"), [(1, 10**6), (10**3, 10**6), (1, 10**3), (1, 1), (10**3, 10**3)])
@pytest.mark.parametrize("is_deletion", [False, True])
@simulated()
async def test_a_row_is_not_deleted_for_counting_time_in_a_coarser_unit(shop, own, clusters, is_deletion):
    app, at = await adopted(shop), MARCH_2 * clusters
    await shop.put(record("r", "more", who="ann", revision=MARCH_1 * clusters))
    await shop.put(
        s.Record("r", deleted=True, revision=at)
        if is_deletion
        else record("r", "less", who="ann", revision=at, redact=True)
    )
    app.rows |= {"old": row("r", "ann", revision=MARCH_1 * own), "new": row("r", "ann", revision=MARCH_3 * own)}
    report = await app.purger.run_once(check=True)
    assert "new" in app.rows and ("coarser unit" in report.fault) == (own != clusters)
    assert "old" not in app.rows or (own, clusters) == (1, 10**3)


@simulated()
async def test_an_iso_time_is_compared_as_an_import_counts_it(shop):
    app = await adopted(shop)
    await shop.put(record("r", "more", who="ann", revision=MARCH_1 * 10**6))
    [redacted] = (await shop.put(record("r", "less", who="ann", revision=MARCH_2 * 10**6, redact=True))).results
    app.rows["old"] = row("r", "ann", revision="2026-03-02T10:30:00+01:00")
    app.rows["new"] = row("r", "ann", revision="2026-03-02 10:30:00")
    await purged(shop, app, redacted.erasure)
    assert await app.shown() == set(app.rows) == {"new"}
