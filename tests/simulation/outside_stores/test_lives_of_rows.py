"""What tells an outside row of a deleted record from a row of the record that is then written under its id."""

from unittest import mock

import pytest

from efface.api import schemas as s
from efface.base.errors import Refused
from efface.cluster.control.outside import LISTED_LIVES
from efface.outside import stem_of
from tests.simulation import world
from tests.simulation.outside_stores.test_outside_stores import (
    adopted,
    confirm,
    go_back,
    is_held,
    purged,
    source,
    sweep,
    tasks_of,
)
from tests.simulation.plain import record
from tests.simulation.scripted import simulated


async def revive(shop, deleted=None, written=None, who="ann"):
    await shop.store(s.Record("r", deleted=True, revision=deleted))
    return (await shop.put(record("r", "new", who=who, revision=written))).results[0].key


@pytest.mark.parametrize(
    ("row", "deleted", "written", "is_kept"),
    [(1, 2, 3, False), (2, 2, 3, False), (0, 0, 1, False), (1, None, 3, False), (1, 2, None, True), (None, 2, 3, True),
     (None, None, None, True)],
)  # fmt: skip
@simulated()
async def test_a_deleted_records_row_is_never_shown_again_and_goes_if_revisions_date_it(
    shop, row, deleted, written, is_kept
):
    await (app := await adopted(shop)).publish("old", source(revision=row))
    await revive(shop, deleted, written)
    assert await app.publish("new", source(revision=written)) and await app.shown() == {"new"}
    report = await app.purger.run_once(check=True)
    assert (await app.shown(), "old" in app.rows, report.hidden, report.is_stuck) == ({"new"}, is_kept, is_kept, False)
    await purged(shop, app, await shop.erase("ann"))
    assert not app.rows


@simulated()
async def test_a_row_that_is_updated_under_its_old_key_gets_the_new_one_by_its_revision(shop):
    await (app := await adopted(shop)).publish("row", source())
    await revive(shop, 2, 3)
    app.write("row", [source(revision=3)], app.rows["row"]["keys"])
    await app.purger.run_once(check=True)
    assert await app.shown() == {"row"}


@simulated()
async def test_a_rows_keys_date_it_in_whatever_order_it_has_them(shop):
    app, sources = await adopted(shop), [source(revision=None), source("b", "bob")]
    await app.publish("old", *sources)
    await revive(shop)
    await app.publish("new", *sources)
    for row in app.rows.values():
        row["keys"].reverse()
    await app.purger.run_once(check=True)
    assert await app.shown() == {"new"}


@pytest.mark.parametrize("then", ["repeats", "restore", "earlier restore"])
@simulated()
async def test_a_published_row_stays_though_its_record_was_once_deleted_at_a_higher_revision(shop, then):
    app, deletion = await adopted(shop), s.Record("r", deleted=True, revision=4)
    await shop.store(record("r", "old", who="ann", revision=3))
    snapshots = {"earlier restore": await shop.snapshot()}
    await shop.store(deletion)
    snapshots["restore"] = await shop.snapshot()
    assert await app.publish("row", s.Record("r", ["ann"]))
    app.rows["row"]["sources"][0]["revision"] = 3
    if then in snapshots:
        await go_back(shop, snapshots[then])
        await sweep(app)
        await shop.store(s.Record("r", ["ann"]))
    else:
        await shop.put(deletion, record("r", "newer", who="ann", revision=5), deletion)
    await app.purger.run_once(check=True)
    assert await app.shown() == {"row"}


@pytest.mark.parametrize("has_key", [False, True])
@simulated()
async def test_a_sweep_undoes_no_deletion_that_has_no_revision_and_a_publisher_does(shop, has_key):
    await (app := await adopted(shop)).publish("row", source())
    app.write("row", [source(revision=2)], app.rows["row"]["keys"] * has_key)
    await shop.store(s.Record("r", deleted=True))
    assert (await app.purger.run_once(check=True)).hidden == 1
    assert not await app.shown() and not await app.client.get_record(shop.name, "r")
    assert await app.publish("row", source(revision=3))


@simulated(shards=3)
async def test_a_life_outlasts_a_new_subject_a_spread_restarts_and_a_restore(shop):
    await (app := await adopted(shop)).publish("first", source(revision=None))
    for name, who in ("second", "ann"), ("third", "bob"):
        app.write(name, [source(revision=None)], [await revive(shop, who=who)])
    await shop.spread(3)
    for machine in shop.world.machines.values():
        machine.kill(power=False)
        machine.start()
        await shop.settle()
    assert await app.shown() == {"third"}
    await go_back(shop, await shop.snapshot())
    await sweep(app)
    assert await app.shown() == {"third"}
    await shop.erase("ann")
    assert {stem_of(row["keys"][0]) for row in app.rows.values()} <= set((await tasks_of(app))[0].keys)


@simulated()
async def test_a_redaction_takes_the_rows_of_every_life(shop):
    await (app := await adopted(shop)).publish("first", source(revision=None))
    app.write("second", [source(revision=None)], [await revive(shop)])
    app.write("tied", [source(revision=3)], app.rows["first"]["keys"])
    [redacted] = (await shop.put(record("r", "less", who="ann", revision=3, redact=True))).results
    assert await app.publish("new", source(revision=3))
    await tasks_of(app)
    assert "tied: it has a redaction's own revision" in (await app.purger.run_once()).fault
    del app.rows["tied"]
    await purged(shop, app, redacted.erasure)
    assert set(app.rows) == await app.shown() == {"new"}


@simulated()
async def test_the_second_look_finds_an_erased_key_of_a_later_life(shop):
    await (app := await adopted(shop)).publish("row", source())
    key = await revive(shop)
    await shop.erase("ann")
    await tasks_of(app)
    app.store.settle = lambda: app.write("late", [source()], [key])
    assert (await app.purger.run_once()).remaining == 1


@pytest.mark.parametrize("is_restored", [False, True])
@simulated()
async def test_a_purger_with_no_fingerprint_is_given_the_very_keys_that_rows_carry(shop, is_restored):
    await (app := await adopted(shop, swept=False)).publish("row", source())
    snapshot, keys = await shop.snapshot(), [*app.rows["row"]["keys"], await revive(shop), await revive(shop)]
    if is_restored:
        await go_back(shop, snapshot)
    await shop.erase("ann")
    [task] = await tasks_of(app)
    assert task.keys[:3] == keys and len(task.keys) == (6 if is_restored else 3)
    assert await confirm(app, task.token) == ["confirmed"]


@pytest.mark.parametrize("is_revived", [False, True])
@pytest.mark.parametrize("has_own_key", [False, True])
@simulated()
async def test_a_row_keeps_the_key_of_a_deleted_record_that_it_does_not_name(shop, is_revived, has_own_key):
    await (app := await adopted(shop)).publish("row", source(), *[source("b", "bob")] * has_own_key)
    app.write("row", [source("b", "bob")], app.rows["row"]["keys"])
    await (revive(shop, 2, 3) if is_revived else shop.store(s.Record("r", deleted=True, revision=2)))
    assert "does not name" in (await app.purger.run_once(check=True)).why_hidden and not await app.shown()
    erasure = await shop.erase("ann")
    await tasks_of(app)
    assert "does not name" in (await app.purger.run_once()).fault and await is_held(shop, erasure)


@simulated()
async def test_a_row_that_was_copied_from_another_cluster_gets_keys_of_this_one(shop):
    (app := await adopted(shop)).write("row", [source()], ["ab" * 16 + "00" * 4])
    await app.purger.run_once(check=True)
    assert await app.shown() == {"row"}


@pytest.mark.parametrize("earlier_lives", [0, 1])
@simulated()
async def test_a_publisher_deletes_its_row_if_the_record_is_deleted_and_written_again_meanwhile(shop, earlier_lives):
    app = await adopted(shop)
    for _ in range(earlier_lives):
        await revive(shop)
    assert not await app.publish("row", source(revision=None), meanwhile=lambda: revive(shop)) and not app.rows


@pytest.mark.parametrize("first", ["stays", "is retired", "had all tenants"])
@simulated()
async def test_a_purger_with_no_fingerprint_is_refused_once_lives_have_been_counted(shop, first):
    app = await adopted(shop, tenants=None if first == "had all tenants" else ())
    key = await revive(shop)
    if first != "stays":
        await app.client.retire_custodian(app.name)
    later = await adopted(shop, "later", swept=False)
    assert await later.publish("row", source()) and later.rows["row"]["keys"] == [key] != [stem_of(key)]
    erasure = await shop.erase("ann")
    with pytest.raises(Refused, match="upgrade the purger"):
        await confirm(later, (await tasks_of(later))[0].token)
    if first == "stays":
        await app.purger.run_once()
    await purged(shop, later, erasure)
    assert not later.rows


@simulated()
async def test_a_sweep_that_revives_a_restored_marker_keeps_the_rows_of_a_lost_undeletion(shop):
    await (app := await adopted(shop)).publish("deleted", source(revision=3))
    await shop.store(s.Record("r", deleted=True, revision=4))
    snapshot = await shop.snapshot()
    assert await app.publish("question", s.Record("r", ["ann"])) and await app.publish("reply", source(revision=5))
    app.rows["question"]["sources"][0]["revision"] = 3
    await go_back(shop, snapshot)
    await sweep(app)
    assert not (await app.purger.run_once(check=True)).hidden
    assert set(app.rows) == await app.shown() == {"question", "reply"}


@pytest.mark.parametrize("deletions", [[2], [4], [2, 4], [None]], ids=str)
@simulated()
async def test_a_lost_lifes_row_outlasts_a_repeat_of_the_deletion_before_it_and_no_later_one(shop, deletions):
    app, snapshot, last = await adopted(shop), await shop.snapshot(), deletions[-1]
    app.write("row", [source(revision=None)], [await revive(shop, last and 2, last and 3)])
    await go_back(shop, snapshot)
    await sweep(app)
    for revision in deletions:
        await shop.store(s.Record("r", deleted=True, revision=revision))
    if is_repeat := last == 2:
        await app.purger.run_once(check=True)
    await shop.store(record("r", "new", who="ann", revision=last and last + 1))
    await app.purger.run_once(check=True)
    assert await app.shown() == ({"row"} if is_repeat else set())


@simulated()
async def test_a_lost_lifes_key_spares_its_row_in_whatever_order_that_has_its_keys(shop):
    app, snapshot = await adopted(shop), await shop.snapshot()
    await revive(shop, 2, 3)
    await app.publish("row", source(revision=None), source("b", "bob"))
    app.rows["row"]["keys"].reverse()
    await go_back(shop, snapshot)
    await shop.store(s.Record("r", deleted=True, revision=2))
    await sweep(app)
    assert app.rows


@pytest.mark.parametrize("revivals", [1, 2])
@simulated()
async def test_no_sweep_deletes_a_lost_lifes_row_while_its_events_are_repeated_without_revisions(shop, revivals):
    await (app := await adopted(shop)).publish("deleted", source(revision=None))
    snapshot = await shop.snapshot()
    for _ in range(revivals):
        app.write("row", [source(revision=None)], [await revive(shop)])
    await go_back(shop, snapshot)
    for _ in range(revivals):
        for event in *[s.Record("r", deleted=True)] * 2, record("r", "new", who="ann"):
            await shop.store(event)
            await sweep(app)
            assert "publish both again" in (await app.purger.run_once(check=True)).why_hidden
            assert set(app.rows) == {"row"}
    await purged(shop, app, await shop.erase("ann"))
    assert not app.rows


@pytest.mark.parametrize(("written", "shown"), [(3, {"row"}), (4, set()), (None, set())], ids=str)
@simulated()
async def test_a_lost_lifes_row_is_shown_again_if_the_write_after_a_deletion_has_its_revision(shop, written, shown):
    await (app := await adopted(shop)).publish("deleted", source())
    snapshot = await shop.snapshot()
    app.write("row", [source(revision=3)], [await revive(shop, None, 3)])
    await go_back(shop, snapshot)
    await revive(shop, None, written)
    await sweep(app)
    assert await app.shown() == shown


@pytest.mark.parametrize("is_reversed", [False, True])
@pytest.mark.parametrize("is_sent_again", [False, True])
@simulated()
async def test_a_redacted_records_row_with_no_revision_is_shown_again_after_a_restore(shop, is_sent_again, is_reversed):
    app, redaction = await adopted(shop), record("r", "less", who="ann", revision=2, redact=True)
    await app.publish("old", record("r", "more", who="ann"))
    snapshot = await shop.snapshot()
    keys = [each.key for each in (await shop.put(redaction, source("b", "bob"))).results]
    app.write("new", [source(revision=None), source("b", "bob")], keys[::-1] if is_reversed else keys)
    await go_back(shop, snapshot)
    if is_sent_again:
        await shop.store(redaction)
    await sweep(app)
    assert set(app.rows) == await app.shown() == {"new"}
    await shop.store(redaction)
    assert (await app.client.get_record(shop.name, "r")).chunks[0].text == "less" and await app.shown() == {"new"}
    [again] = (await shop.put(record("r", "least", who="ann", revision=3, redact=True))).results
    await purged(shop, app, again.erasure)
    assert not app.rows


@simulated()
async def test_the_gate_hides_a_revived_records_old_row_though_a_custodian_has_no_fingerprint(shop):
    await (app := await adopted(shop, swept=False)).publish("row", source())
    await revive(shop, 2, 3)
    assert not await app.shown()


@simulated()
async def test_a_purger_with_no_fingerprint_is_refused_once_a_record_has_more_lives_than_tasks_list(shop):
    app = await adopted(shop, swept=False)
    keys = [await revive(shop) for _ in range(LISTED_LIVES)]
    await shop.erase("ann")
    [task] = await tasks_of(app)
    assert task.keys == [stem_of(keys[-1])]
    with pytest.raises(Refused, match="upgrade the purger"):
        await confirm(app, task.token)


@pytest.mark.parametrize("is_restored", [False, True])
@simulated()
async def test_a_row_with_no_revision_and_keys_from_both_sides_of_a_redaction_goes(shop, is_restored):
    await (app := await adopted(shop)).publish("old", source(revision=None))
    snapshot, [old] = await shop.snapshot(), app.rows["old"]["keys"]
    [new] = (await shop.put(record("r", "less", who="ann", revision=2, redact=True))).results
    for count in 1, 2:
        app.write(f"old first {count}", [source(revision=None)] * count, [old, new.key])
        app.write(f"new first {count}", [source(revision=None)] * count, [new.key, old])
    if is_restored:
        await go_back(shop, snapshot)
    await purged(shop, app, new.erasure)
    assert not app.rows


@simulated()
async def test_another_records_key_does_not_date_a_row_after_a_redaction(shop):
    await (app := await adopted(shop)).publish("row", source("former"))
    app.write("row", [source(revision=None)], app.rows["row"]["keys"])
    [redacted] = (await shop.put(record("r", "less", who="ann", revision=2, redact=True))).results
    await tasks_of(app)
    assert "no revision or key" in (await app.purger.run_once()).fault and await is_held(shop, redacted.erasure)


@pytest.mark.parametrize("has_fingerprint", [False, True])
@pytest.mark.parametrize("is_admin", [False, True])
@pytest.mark.parametrize("is_revived", [False, True])
@simulated()
async def test_a_purger_of_0_2_0_begins_no_round(shop, has_fingerprint, is_admin, is_revived):
    await (app := await adopted(shop, swept=False)).publish("row", source(revision=None))
    if has_fingerprint:
        await sweep(app)
    if is_revived:
        await revive(shop)
    issued = await app.client.put_custodian(app.name, [app.tenant])
    with (
        mock.patch.object(world, "TOKEN", world.TOKEN if is_admin else issued.token.encode()),
        pytest.raises(Refused, match="upgrade the purger"),
    ):
        await app.client.call(b"POST", f"/v1/custodians/{app.name}/work", dict, b'{"max": 1000}')
    await app.purger.run_once(check=True)
    assert await app.shown() == (set() if is_revived else {"row"})
