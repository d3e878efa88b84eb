"""When a purger may delete a row, and when the cluster takes its receipt."""

import asyncio
from contextlib import nullcontext
from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace

from efface.api import outside as o
from efface.api import schemas as s
from efface.base.errors import Refused, Unavailable
from efface.base.tasks import attempt
from efface.erasure import outside_queries
from efface.outside import AsyncPurger, RowError, StoreError, WrongStore, purger, tenant_key
from tests.simulation.outside import Application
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
from tests.simulation.scripted import losing_writes, simulated


async def shared(shop):
    """A store whose rows name their tenants. It has yet to be swept."""
    app = await adopted(shop, swept=False, tenants=None)
    app.store.fields = replace(app.store.fields, tenant=None, tenant_field="tenant")
    return app


def row(tenant, who="ann"):
    return {"tenant": tenant, "sources": [{"id": who, "subjects": [who]}], "keys": []}


async def warnings(shop):
    return " ".join((await shop.world.ask("cluster")).warnings)


# Deletions


@simulated()
async def test_a_retired_key_condemns_no_row_that_may_be_newer_than_the_redaction(shop):
    await (app := await adopted(shop)).publish("older", source())
    for name, revision in ("undated", None), ("tied", 3), ("newer", 4):
        app.write(name, [source(revision=revision)], app.rows["older"]["keys"])
    [redacted] = (await shop.put(record("r", "less", who="ann", revision=3, redact=True))).results
    await tasks_of(app)
    assert "tied: it has a redaction's own revision" in (await app.purger.run_once()).fault
    assert (set(app.rows), await app.shown()) == ({"tied", "newer"}, {"newer"})
    assert await is_held(shop, redacted.erasure)
    await app.publish("tied", source(revision=3))
    await purged(shop, app, redacted.erasure)
    assert await app.shown() == {"tied", "newer"}


@pytest.mark.parametrize("is_checked_first", [False, True])
@simulated()
async def test_a_row_that_now_names_another_record_neither_goes_for_its_old_key_nor_loses_it(shop, is_checked_first):
    await (app := await adopted(shop)).publish("row", source())
    app.write("row", [source("b", "bob")], app.rows["row"]["keys"])
    if is_checked_first:
        await app.purger.run_once(check=True)
    erasure = await shop.erase("ann")
    await tasks_of(app)
    assert "does not name" in (await app.purger.run_once()).fault
    assert await is_held(shop, erasure) and app.rows and not await app.shown()
    await app.publish("row", source("b", "bob"))
    await purged(shop, app, erasure)
    assert await app.shown() == {"row"}


@simulated()
async def test_a_row_that_has_lost_its_subject_goes_only_with_its_record(shop):
    app = await adopted(shop)
    for who in "ann", "bob":
        await app.publish(who, source(who, who))
        app.rows[who]["sources"][0]["subjects"] = []
    app.rows["new"] = {"sources": [{"id": "new", "subjects": []}], "keys": []}
    await shop.erase("ann")
    await tasks_of(app)
    report = await app.purger.run_once()
    assert (set(app.rows), report.faults, report.fault) == ({"bob", "new"}, 2, "bob: it names no subject")
    assert not await app.client.get_record(shop.name, "new")


@pytest.mark.parametrize("events", [["deletion"], ["deletion", "write"], ["write", "deletion"]])
@simulated()
async def test_a_row_from_before_a_deletion_goes_though_the_record_lives_again(shop, events):
    app = await adopted(shop)
    sent = {"deletion": s.Record("r", deleted=True, revision=2), "write": record("r", "new", who="ann", revision=3)}
    for event in events:
        await shop.put(sent[event])
    app.write("new", [source(revision=3)], [])
    app.write("old", [source(revision=1)], [])
    await app.purger.run_once(check=True)
    assert set(app.rows) == await app.shown() == {"new"}


@simulated()
async def test_a_publisher_of_a_patch_deletes_the_row_of_a_record_that_is_deleted_meanwhile(shop):
    app, patch = await adopted(shop), s.Record("r", patch=True, meta={"a": 1}, revision=2)
    await shop.store(record("r", "text", who="ann", revision=1))
    assert not await app.publish("row", patch, meanwhile=lambda: shop.store(s.Record("r", deleted=True, revision=3)))
    assert not app.rows


@pytest.mark.parametrize(("outage_s", "left"), [(50, []), (70, ["row"])])
@simulated()
async def test_a_late_publisher_waits_a_minute_for_the_cluster(shop, outage_s, left):
    app = await adopted(shop)

    async def meanwhile():
        await purged(shop, app, await shop.erase("ann"))
        app.client.call = AsyncMock(side_effect=Unavailable)
        shop.world.loop.call_later(outage_s, delattr, app.client, "call")

    assert not await attempt(app.publish("row", source(), meanwhile=meanwhile))
    assert list(app.rows) == left


@simulated()
async def test_a_row_keeps_the_key_of_a_record_that_it_does_not_name_and_then_holds_its_erasure_up(shop):
    await (app := await adopted(shop)).publish("row", source(), source("b", "bob"))
    app.write("row", [source("b", "bob")], app.rows["row"]["keys"])
    assert not (await app.purger.run_once(check=True)).labelled
    erasure = await shop.erase("ann")
    await tasks_of(app)
    assert "does not name" in (await app.purger.run_once()).fault
    assert await is_held(shop, erasure) and app.rows and not await app.shown()


@simulated()
async def test_a_row_with_no_revision_outlives_the_loss_of_its_redacted_record(shop):
    app, snapshot = await adopted(shop), await shop.snapshot()
    [redacted] = (await shop.put(record("r", "less", who="ann", revision=3, redact=True))).results
    app.write("row", [source(revision=None)], [redacted.key])
    await go_back(shop, snapshot)
    await sweep(app)
    assert not (await app.purger.run_once(check=True)).hidden and await app.shown() == {"row"}


@losing_writes()
@pytest.mark.parametrize("loss", ["restore", "give-up"])
@simulated(nodes=7)
async def test_a_deletion_that_a_loss_has_brought_back_condemns_only_older_rows(shop, loss):
    app, revisions = await adopted(shop), {"older": 1, "tied": 2, "undated": None, "newer": 3}
    assert await app.publish("older", source("older"))
    await shop.store(*(s.Record(name, deleted=True, revision=2) for name in revisions))
    snapshot = await shop.snapshot()
    await shop.store(*(record(name, "back", who="ann") for name in revisions))
    for name, revision in list(revisions.items())[1:]:
        assert await app.publish(name, source(name, revision=revision))
    if loss == "restore":
        await go_back(shop, snapshot)
    else:
        shop.lose(*shop.shards[0].holders)
        await shop.give_up_first_shard()
    await sweep(app)
    assert (await shop.put(record("undated", "late", who="bob", revision=1))).results[0].status == "stale"
    assert (await app.purger.run_once(check=True)).hidden == 2
    assert (set(app.rows), await app.shown()) == ({"tied", "undated", "newer"}, {"newer"})
    await shop.store(record("undated", "back", who="ann"), s.Record("tied", deleted=True, revision=2))
    assert (await app.purger.run_once(check=True)).hidden == 1
    await shop.store(s.Record("tied", deleted=True, revision=3))
    await app.purger.run_once(check=True)
    assert set(app.rows) == await app.shown() == {"undated", "newer"}


@pytest.mark.parametrize("event", ["no gate", "restore", "deletion"])
@simulated()
async def test_a_publisher_deletes_its_row_only_for_what_condemns_it(shop, event):
    app, snapshot = await adopted(shop), await shop.snapshot()

    async def meanwhile():
        if event == "restore":
            await go_back(shop, snapshot)
        elif event == "deletion":
            await shop.store(s.Record("r", deleted=True))
        else:
            app.client.gate = AsyncMock(side_effect=Unavailable)

    outcome = await attempt(app.publish("row", source(), meanwhile=meanwhile))
    assert (outcome, list(app.rows)) == ((False, []) if event == "deletion" else (None, ["row"]))


@pytest.mark.parametrize("is_overtaken", [False, True])
@simulated()
async def test_a_repeated_try_to_add_a_tenant_drops_none_that_was_added_since(shop, is_overtaken):
    app, other = await adopted(shop), Application(shop.world, shop.name)
    call = app.client.call

    async def lose_a_reply(method, *arguments, **options):
        if method == b"PUT":
            app.client.call = call
            await call(method, *arguments)
            if is_overtaken:
                await other.client.put_custodian("store", [shop.name, "second", "third"])
            await sweep(other)
        return await call(method, *arguments)

    app.client.call = lose_a_reply
    with pytest.raises(Refused, match="another call") if is_overtaken else nullcontext():
        await app.client.put_custodian("store", [shop.name, "second"])
    assert len((await app.client.custodian("store")).tenants) == 2 + is_overtaken


@simulated()
async def test_whole_numbers_among_a_rows_sources_count_as_their_digits(shop):
    app = await adopted(shop)
    for number in 1, 2:
        app.rows[f"row{number}"] = {"sources": [{"id": number, "subjects": [number]}], "keys": []}
    await purged(shop, app, await shop.erase("1"))
    assert set(app.rows) == await app.shown() == {"row2"}


# Receipts


@simulated()
async def test_a_row_whose_tenant_only_the_store_takes_for_this_one_holds_it_up(shop):
    await sweep(app := await shared(shop))
    app.rows["row"], app.store.ignores_case = row(shop.name.upper()), lambda: True
    erasure = await shop.erase("ann")
    await tasks_of(app)
    assert "the store takes for" in (await app.purger.run_once()).fault and await is_held(shop, erasure)


@simulated()
async def test_a_receipt_for_other_fields_or_with_a_lower_serial_is_void(shop):
    await (app := await adopted(shop)).publish("row", source())
    erasure, client, fingerprint = await shop.erase("ann"), app.client, app.store.fingerprint
    receipts = [o.Attestation((await tasks_of(app))[0].token, 0)]
    for store, serial in ("other", 9), (fingerprint, 0):
        assert await client.custodian_receipts("store", receipts, store=store, serial=serial) == ["void"]
    for serial in 0, 9:
        with pytest.raises(Refused, match="upgrade the purger"):
            await client.custodian_receipts("store", receipts, serial=serial)
    await client.put_custodian("store", [shop.name], store="other")
    assert (await client.custodian("store")).owes_sweep
    with pytest.raises(WrongStore):
        await app.purger.run_once()
    assert await is_held(shop, erasure) and app.rows


@simulated()
async def test_a_store_of_one_tenant_confirms_no_other_tenants_task(shop):
    app, other = await adopted(shop, tenants=[shop.name, "other"]), shop.other("other")
    held = await other.erase(record="r")
    await purged(shop, app, await shop.erase(record="r"))
    assert "cannot speak for another" in (await app.purger.run_once()).failure and await is_held(other, held)


@simulated()
async def test_a_sweep_that_was_cut_short_reads_the_rows_that_came_behind_it(shop):
    app = await adopted(shop, swept=False)
    for number in range(20):
        app.write(f"row{number:02}", [source(f"r{number}", "bob")], [])
    with pytest.raises(ZeroDivisionError):
        await AsyncPurger(app.client, "store", app.store, progress=lambda report: 1 / (report.read - 16)).run_once()
    app.write("a row", [source()], [])
    erasure = await shop.erase("ann")
    await tasks_of(app)
    await app.purger.run_once()
    assert await shop.certificate(erasure) and "a row" not in app.rows


@simulated()
async def test_a_deletion_that_only_seems_to_have_happened_is_not_confirmed(shop):
    app = await adopted(shop)
    app.write("row", [source()], [])
    app.store.delete, app.store.reread = len, lambda _: []
    erasure = await shop.erase("ann")
    await tasks_of(app)
    assert (await app.purger.run_once()).remaining == 1 and await is_held(shop, erasure)


@pytest.mark.parametrize("sign", ["serial", "serial during a check", "epoch", "start", "none"])
@simulated()
async def test_erased_rows_that_come_back_are_soon_deleted_and_their_keys_barred_again(shop, sign):
    app, barred = await adopted(shop), set()
    if sign != "none":
        app.store.bar = lambda keys: barred.update(keys) or True
    await app.publish("row", source())
    rows, notes = {"row": app.rows.pop("row")}, dict(app.store.notes)
    await purged(shop, app, await shop.erase("ann"))
    await purged(shop, app, await shop.erase(everything=True))

    def restore(_=None):
        app.rows.update(rows)
        app.store.notes.update(notes if "serial" in sign else {})
        app.purger._progress = lambda _: None
        barred.clear()

    if sign == "serial during a check":
        app.purger._progress = restore
        with pytest.raises(StoreError, match="while it was read"):
            await app.purger.run_once(check=True)
    else:
        restore()
    if sign == "epoch":
        app.store.epoch = lambda: "restarted"
    if sign == "start":
        app.purger = AsyncPurger(app.client, "store", app.store)
    await asyncio.sleep(20)
    await app.purger.run_once()
    assert not app.rows
    assert sign == "none" or barred == {*rows["row"]["keys"], tenant_key(shop.name)}


# One tenant's trouble


@pytest.mark.parametrize("trouble", ["a faulty row", "an undeletable row", "no answer"])
@pytest.mark.parametrize("is_swept", [False, True])
@simulated()
async def test_trouble_holds_up_only_its_own_tenants_erasures_and_is_shown(shop, trouble, is_swept):
    app, other = await shared(shop), shop.other("other")
    if is_swept:
        await sweep(app)
    app.rows |= {"a": row(shop.name), "bad": row("other"), "good": row("other")}
    delete, register = app.store.delete, app.client.register

    def refuse_bad(rows):
        if "bad" in {each.id for each in rows}:
            raise RowError("a foreign key")
        return delete(rows)

    async def ignore_other(tenant, records):
        if tenant == "other":
            raise Unavailable
        return await register(tenant, records)

    if trouble == "a faulty row":
        app.rows["bad"]["sources"] = []
    elif trouble == "an undeletable row":
        app.store.delete = refuse_bad
    else:
        app.client.register = ignore_other
    held = await other.erase("ann")
    await purged(shop, app, await shop.erase("ann"))
    assert await is_held(other, held) and (await app.purger.run_once()).is_stuck
    assert set(app.rows) == ({"bad", "good"} if trouble == "no answer" else {"bad"})
    assert (await app.client.custodian("store")).stuck == {"other": 1}
    assert "the custodian store holds up erasures: its purger cannot clear" in await warnings(shop)
    assert not (await app.purger.run_once(retry=False)).read
    del app.rows["bad"]
    app.client.register = register
    await purged(other, app, held)
    assert not app.rows and not await warnings(shop)


@simulated()
async def test_a_sweep_that_leaves_a_tenant_out_releases_none_of_its_erasures(shop):
    app = await shared(shop)
    erasure = await shop.erase("ann")
    await confirm(app, (await tasks_of(app))[0].token)
    app.rows["bad"] = row(shop.name) | {"sources": []}
    await sweep(app)
    assert await is_held(shop, erasure)
    await purged(shop, app, await shop.erase(everything=True))
    assert await shop.certificate(erasure) and not app.rows


@simulated()
async def test_a_stuck_tenants_tasks_give_way_and_many_replies_share_one_read(shop, monkeypatch):
    monkeypatch.setattr(outside_queries, "KEYS_A_REPLY", 1)
    monkeypatch.setattr(purger, "REPLIES_A_ROUND", 2)
    await sweep(app := await shared(shop))
    app.rows["bad"] = row("other") | {"sources": []}
    for tenant in shop.other("other"), shop:
        for name in "ab":
            assert await is_held(tenant, await tenant.erase(record=name))
    assert [(await app.purger.run_once()).tasks for _ in range(2)] == [0, 2]


@pytest.mark.parametrize("is_swept", [False, True])
@simulated()
async def test_a_custodian_with_no_purger_is_shown(shop, is_swept):
    await adopted(shop, swept=is_swept)
    assert await is_held(shop, await shop.erase("ann")) and not await warnings(shop)
    await asyncio.sleep(60)
    assert "the custodian store holds up erasures: they have waited" in await warnings(shop)
    assert await shop.world.ask("delays") == s.Delays(healthy=True, custodians=["store"])
    for tenant, told in (shop.tenant, ["store"]), ("another", []):
        issued = await shop.world.ask("create_token", request=s.NewToken(role="erase", tenant=tenant))
        assert (await shop.world.ask("delays", token=issued.token.encode())).custodians == told
