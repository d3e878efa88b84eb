"""A hold keeps exactly the outside rows that nothing had condemned before it, whether or not a purger had read them."""

import pytest

from efface.api import schemas as s
from tests.simulation.outside_stores.test_outside_stores import adopted, is_held, purged, tasks_of
from tests.simulation.policies.test_holds import EVERYTHING, erase, hold, of, release
from tests.simulation.scripted import simulated


def row_of(name, *who, revision=1):
    return s.Record(name, list(who), revision=revision, register=True)


@simulated()
async def test_an_unread_row_goes_with_a_deferred_person_unless_a_hold_keeps_it(shop):
    app = await adopted(shop)
    for name, who in ("shared", ("ann", "bob")), ("joined", ("cy",)):
        await app.publish(name, row_of(name, *who))
    app.write("unread", [row_of("unread", "bob")], [])
    app.write("unread and held", [row_of("other", "bob", "ann")], [])
    app.write("gained him", [row_of("joined", "cy", "bob")], app.rows["joined"]["keys"])
    await hold(shop)
    assert await erase(shop, "bob") == [["LIT-1"]]
    await app.publish("later", row_of("later", "bob"))
    await app.purger.run_once(check=True)
    assert set(app.rows) == await app.shown() == {"shared", "joined", "unread and held", "later"}


@pytest.mark.parametrize("target", [s.Target("ann"), s.Target(record="r")], ids=lambda each: each.kind)
@pytest.mark.parametrize("event", ["deletion", "redaction"])
@pytest.mark.parametrize("revision", [1, None])
@simulated()
async def test_a_row_that_was_condemned_before_the_hold_holds_up_no_erasure(shop, event, revision, target):
    await (app := await adopted(shop)).publish("row", row_of("r", "ann", "bob", revision=revision))
    if event == "deletion":
        await shop.store(s.Record("r", deleted=True, revision=2))
    else:
        await shop.store(of("r", "cy", revision=2, redact=True))
    await hold(shop, target)
    await erase(shop, "bob", "cy")
    await purged(shop, app, await shop.erase("di"))
    assert not app.rows


@pytest.mark.parametrize("target", [s.Target("ann"), s.Target(record="r"), EVERYTHING], ids=lambda each: each.kind)
@pytest.mark.parametrize("is_hold_first", [False, True])
@simulated()
async def test_an_unread_row_outlasts_a_deletion_that_follows_the_hold(shop, is_hold_first, target):
    (app := await adopted(shop)).write("row", [row_of("r", "ann")], [])
    await hold(shop, target if is_hold_first else "zed", id="LIT-1" if is_hold_first else "LIT-2")
    await shop.store(s.Record("r", deleted=True, revision=2))
    await hold(shop, target)
    report = await app.purger.run_once(check=True)
    assert (bool(app.rows), await app.shown(), bool(report.fault)) == (is_hold_first, set(), False)
    await release(shop)
    await app.purger.run_once(check=True)
    assert not app.rows


@simulated()
async def test_such_a_row_holds_up_no_erasure_of_others(shop):
    (app := await adopted(shop)).write("row", [row_of("r", "ann")], [])
    await hold(shop)
    await shop.store(s.Record("r", deleted=True, revision=2))
    await purged(shop, app, await shop.erase("di"))
    assert set(app.rows) == {"row"}


@simulated()
async def test_a_redaction_that_follows_the_hold_waits_for_the_release_of_an_unread_row(shop):
    await (app := await adopted(shop)).publish("his", row_of("r", "bob"))
    app.write("hers", [row_of("r", "ann")], [])
    await hold(shop)
    [redacted] = (await shop.put(of("r", "bob", revision=2, redact=True))).results
    assert "a legal hold keeps it" in (await app.purger.run_once(check=True)).fault
    assert (set(app.rows), await is_held(shop, redacted.erasure)) == ({"hers"}, True)
    await release(shop)
    await purged(shop, app, redacted.erasure)
    assert not app.rows


@pytest.mark.parametrize("is_read", [False, True])
@pytest.mark.parametrize("is_hold_first", [False, True])
@simulated()
async def test_the_order_of_a_hold_and_a_deletion_outlasts_the_records_erasure(shop, is_hold_first, is_read):
    await (app := await adopted(shop)).publish("row", row_of("r", "bob"))
    app.write("row", [row_of("r", "bob", "ann")], app.rows["row"]["keys"] * is_read)
    await hold(shop, "ann" if is_hold_first else "zed", id="LIT-2")
    await shop.store(s.Record("r", deleted=True, revision=2))
    await hold(shop)
    await shop.erase("bob")
    await tasks_of(app)
    await app.purger.run_once()
    assert bool(app.rows) == is_hold_first


@pytest.mark.parametrize("revision", [1, None])
@simulated()
async def test_a_held_record_keeps_no_row_from_before_a_redaction_that_came_first(shop, revision):
    await (app := await adopted(shop)).publish("row", row_of("r", "ann", "bob", revision=revision))
    await shop.store(of("r", "ann", revision=2, redact=True))
    erasure = await shop.erase("bob")
    await hold(shop)
    await purged(shop, app, erasure)
    assert not app.rows


@simulated()
async def test_the_first_sweep_keeps_a_row_whose_record_was_deleted_after_the_hold(shop):
    await shop.store(of("r", "bob", revision=1))
    await hold(shop)
    await shop.store(s.Record("r", deleted=True, revision=2))
    (app := await adopted(shop)).write("row", [row_of("r", "ann")], [])
    await app.purger.run_once(check=True)
    assert (set(app.rows), await app.shown()) == ({"row"}, set())
