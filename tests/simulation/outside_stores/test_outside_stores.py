"""Stores outside the cluster. Each flaw that models/outside_keys.py catches has its case here."""

import asyncio
from collections import Counter
from unittest import mock

import msgspec
import pytest

from efface.api import outside as o
from efface.api import schemas as s
from efface.base.errors import Refused, Unavailable
from efface.base.items import record_detail
from efface.base.tasks import attempt, insist
from efface.client import NotRedacted
from efface.cluster.control import commands as c
from efface.erasure.preparation import Preparation
from efface.outside import StoreError
from efface.proof.documents import Certificate
from tests.simulation import inspection
from tests.simulation.earlier import without_recovery_records
from tests.simulation.outside import Application
from tests.simulation.plain import record
from tests.simulation.replication.test_late_merges import go_on_with
from tests.simulation.scripted import reach, simulated, within

LONG_S = 30


def source(name="r", who="ann", revision=1):
    return s.Record(name, [who], revision=revision, register=True)


async def adopted(shop, name="store", swept=True, tenants=()):
    app = Application(shop.world, shop.name, name)
    await insist(lambda: app.client.put_custodian(name, tenants if tenants != () else [shop.name]))
    if swept:
        await sweep(app)
    return app


async def sweep(app):
    async def is_done():
        await app.purger.run_once()
        return not (await app.client.custodian(app.name)).owes_sweep

    await reach("a sweep", is_done)


async def tasks_of(app, count=1):
    async def offered():
        tasks = (await app.client.custodian_work(app.name)).tasks
        return len(tasks) >= count and tasks

    return await reach("tasks", offered)


async def sweep_token(app):
    async def offered():
        return (await app.client.custodian_work(app.name)).sweep

    return await reach("a sweep's token", offered)


async def confirm(app, *tokens, remaining=0, level="logical"):
    last, receipts = await app.client.custodian_work(app.name), [o.Attestation(one, remaining, level) for one in tokens]
    return await app.client.custodian_receipts(app.name, receipts, store=last.store, serial=last.serial)


async def listed(shop, erasure):
    custodians = msgspec.convert(await shop.certificate(erasure), Certificate).custodians
    return [(each.name, each.outcome, each.level or None) for each in custodians if each.kind == "outside"]


async def is_held(shop, erasure, *names):
    status = await shop.status_after(LONG_S, erasure)
    return [(each.name, each.kind) for each in status.waiting_on] == [(name, "outside") for name in names or ["store"]]


async def purged(shop, app, erasure):
    async def is_complete():
        await app.purger.run_once()
        return (await shop.once("get_erasure", id=erasure)).state == "complete"

    await reach("the erasure to complete", is_complete)


async def refusal_of(call):
    with pytest.raises(Refused) as caught:
        await call
    return caught.value.status, caught.value.code


async def go_back(shop, snapshot):
    await shop.restore(snapshot)
    await shop.settle()


# Keys, registration and the gate


@pytest.mark.parametrize("shards", [1, 3])
@simulated(shards=3)
async def test_the_gate_allows_only_living_keys_and_lists_only_refusals_that_are_for_good(shop, shards):
    await shop.spread(shards)
    client = (await adopted(shop)).client
    names = ["kept", "of ann", "by id", "deleted"]
    written = await shop.put(*(record(name, "text", who="ann" if name == "of ann" else "bob") for name in names))
    keys = [result.key for result in written.results]
    assert await client.gate(shop.name, keys) == o.Verdicts([True] * 4, [])
    await shop.store(s.Record("deleted", deleted=True))
    await shop.erase("ann")
    await shop.erase(record="by id")
    strange = ["", "x", "0" * 40, "f" * 40, keys[0].upper(), keys[0][:32] + "01000000", keys[0][:38] + "  ", keys[1]]
    for _ in range(2):
        assert await client.gate(shop.name, keys + strange) == o.Verdicts([True] + [False] * 11, [1, 2, 11])
        await asyncio.sleep(LONG_S)
    await (await adopted(other := shop.other("other"), "second")).client.register("other", [source("kept", "bob")])
    for tenant in other.name, "unknown":
        assert await client.gate(tenant, keys[:1]) == o.Verdicts([False], [])


@simulated(shards=3)
async def test_a_key_outlives_updates_a_spread_and_restarts(shop):
    app = await adopted(shop)
    await go_back(shop, await shop.snapshot())
    records = [record(f"r{number}", "text " * 200) for number in range(40)]
    keys = [result.key for result in (await shop.put(*records)).results]
    assert [result.key for result in (await shop.put(record("r0", "other", who="bob"))).results] == keys[:1]
    await shop.spread(3)
    for machine in shop.world.machines.values():
        machine.kill(power=False)
        machine.start()
        await shop.settle()
    for node in shop.world.machines:
        assert all((await shop.through(node).ask("gate", o.RowKeys(keys))).allow)
    again = await app.client.register(shop.name, [s.Record(each.id, each.subjects) for each in records])
    assert [result.key for result in again] == keys


@simulated()
async def test_a_registration_adds_subjects_and_changes_nothing_else(shop):
    client = (await adopted(shop)).client
    [written] = (await shop.put(record("r", "text", who="bob", revision=5, meta={"a": 1}, suggest=["te"]))).results
    before, position = await shop.ask("get_record", id="r"), shop.world.etcd.state.position
    assert await client.register(shop.name, [source("r", "bob", 1)]) == [written]
    assert shop.world.etcd.state.position == position
    [widened, made] = await client.register(shop.name, [source("r", "ann", 9), source("new", "ann", 9)])
    assert (widened.status, widened.key, made.status) == ("stored", written.key, "stored")
    expected = msgspec.structs.replace(before, version=widened.version, subjects=["bob", "ann"])
    assert await shop.ask("get_record", id="r") == expected
    assert await shop.embedded() == {"text"}
    assert (await shop.put(record("new", "filled", who="ann", revision=1))).results[0].key == made.key


@simulated()
async def test_a_registration_is_refused_for_the_deleted_and_the_erased(shop):
    client = (await adopted(shop)).client
    await shop.store(record("living", "text", who="bob"), s.Record("deleted", deleted=True))
    await shop.erase("ann")
    results = await client.register(shop.name, [source("deleted", "bob"), source("living"), source("new")])
    assert [(each.status, each.key or None) for each in results] == [
        *(("unknown", None), ("has_erased_subject", None), ("erased", None))
    ]
    assert [await shop.text(name) for name in ("deleted", "living")] == [None, "text"]


@simulated()
async def test_a_tenant_with_no_custodian_has_no_keys_tasks_or_waits(shop):
    app = await adopted(shop.other("covered"), swept=False)
    [result] = (await shop.put(record("r", "text", who="ann"))).results
    assert result.key is msgspec.UNSET
    assert await listed(shop, await shop.erase("ann")) == []
    assert not (await app.client.custodian_work("store")).tasks
    assert await refusal_of(Application(shop.world, shop.name).publish("row", source(who="bob", name="b"))) == (
        409,
        "no_custodian",
    )


@simulated()
async def test_a_reader_still_gets_k_rows_and_omits_those_without_keys(shop):
    app, asked = await adopted(shop), []
    app.write("unkeyed", [source()], [])
    for number in range(30):
        await app.publish(f"row{number}", source(f"r{number}", "ann" if number < 12 else "bob"))
    await shop.erase("ann")

    def fetch(count):
        asked.append(count)
        return list(app.rows)[:count]

    shown = await app.client.allowed(shop.name, fetch, keys=lambda name: app.rows[name]["keys"], k=4)
    assert (shown, asked) == (["row12", "row13", "row14", "row15"], [5, 20])


@simulated()
async def test_nothing_is_called_erased_or_offered_before_the_bundle_has_it(shop):
    await (app := await adopted(shop)).publish("row", source())
    shop.bundle.trouble = 1.0
    assert not await attempt(shop.try_to_erase("ann"))
    await asyncio.sleep(10)
    assert await app.client.gate(shop.name, app.rows["row"]["keys"]) == o.Verdicts([False], [], partial=True)
    await attempt(app.purger.run_once(check=True))
    assert "row" in app.rows


# Tasks, receipts and certificates


@pytest.mark.parametrize("target", [{"subject": "ann"}, {"record": "r"}, {"everything": True}])
@simulated(shards=2)
async def test_an_erasure_waits_until_each_custodian_has_said_0(shop, target):
    await shop.spread(2)
    first, second = await adopted(shop, "first"), await adopted(shop, "second", tenants=None)
    await first.publish("row", source())
    erasure = await shop.erase(**target)
    [task], [other] = await tasks_of(first), await tasks_of(second)
    keys = [] if "everything" in target else first.rows["row"]["keys"]
    assert (task.tenant, task.keys, task.everything) == (shop.name, keys, not keys)
    assert await refusal_of(confirm(first, other.token)) == (400, "bad_token")
    assert await confirm(first, task.token, remaining=1) == ["remaining"]
    assert await is_held(shop, erasure, "first", "second")
    assert await confirm(first, task.token, task.token, level="physical") == ["confirmed"] * 2
    assert await is_held(shop, erasure, "second")
    assert [(each.tasks, each.erasures) for each in await first.client.custodians()] == [(0, 1), (1, 1)]
    await confirm(second, other.token)
    assert await listed(shop, erasure) == [("first", "attested", "physical"), ("second", "attested", "logical")]


@simulated()
async def test_many_keys_come_in_pages_and_the_certificate_has_the_lowest_level(shop):
    app = await adopted(shop)
    results = await app.client.register(shop.name, [source(f"r{number}") for number in range(2500)])
    erasure = await shop.erase("ann")
    first, *others = await tasks_of(app)
    assert sorted(key for task in (first, *others) for key in task.keys) == sorted(each.key for each in results)
    assert (await app.client.custodian_work("store", most=1)).tasks == [first]
    await confirm(app, *(task.token for task in others))
    assert await is_held(shop, erasure)
    await confirm(app, first.token, level="physical")
    assert await listed(shop, erasure) == [("store", "attested", "logical")]
    erasure = await shop.erase(record="another")
    await confirm(app, (await tasks_of(app))[0].token, level="physical")
    assert await listed(shop, erasure) == [("store", "attested", "physical")]
    await purged(shop, app, erasure := await shop.erase("nobody"))
    assert await listed(shop, erasure) == [("store", "attested", "logical")]


@simulated()
async def test_no_task_is_offered_before_the_nodes_have_signed(shop):
    await (app := await adopted(shop)).publish("row", source())
    shop.lose("n3")
    erasure = await shop.erase("ann")
    assert {"n3", "store"} <= {each.name for each in (await shop.status_after(LONG_S, erasure)).waiting_on}
    assert not (await insist(lambda: app.client.custodian_work("store"))).tasks


@simulated(evict_after_s=5.0)
async def test_an_erasure_waits_however_long_and_costs_the_nodes_nothing_meanwhile(shop):
    await (app := await adopted(shop)).publish("row", source())
    erasure = await shop.erase("ann")
    assert await is_held(shop, erasure)
    for machine in shop.world.machines.values():
        machine.kill(power=True)
        machine.start()
        await shop.settle()
    logged = []
    shop.world.etcd.entries.on_append = lambda raw: logged.extend(c.decode(raw).commands)
    await asyncio.sleep(200)
    assert not [each for each in logged if isinstance(each, c.Receipted | c.Revoke | c.RevokeReplicas)]
    assert "\nefface_erasures_open 1" in await shop.ask("metrics")
    await purged(shop, app, erasure)
    assert not app.rows


@simulated()
async def test_a_custodian_that_owes_work_is_only_abandoned_and_later_certificates_say_so(shop):
    app, other = await adopted(shop, swept=False, tenants=[shop.name, "other"]), shop.other("other")
    client = app.client
    assert await refusal_of(client.retire_custodian("store")) == (409, "owes_work")
    await sweep(app)
    await app.publish("row", source())
    await other.store(record("r", "text"))
    erasure = await shop.erase("ann")
    for _ in range(2):
        assert await refusal_of(client.retire_custodian("store")) == (409, "owes_work")
        assert await refusal_of(client.put_custodian("store", ["other"])) == (409, "owes_work")
        await tasks_of(app)
    await client.put_custodian("store", ["other"], abandon=True)
    for each in erasure, await shop.erase("bob"):
        assert await listed(shop, each) == [("store", "abandoned", None)]
    erasure = await other.erase("bob")
    await confirm(app, (await tasks_of(app))[0].token)
    assert await listed(other, erasure) == [("store", "attested", "logical")]
    await client.retire_custodian("store")
    assert await listed(other, await other.erase("cy")) == []
    assert [grant.role for grant in await client.tokens()] == ["admin"]


@simulated()
async def test_a_new_tenant_owes_a_sweep_that_no_earlier_token_confirms(shop):
    app = await adopted(shop, swept=False)
    early = await sweep_token(app)
    await app.client.put_custodian("store", [shop.name])
    assert await sweep_token(app) == early
    await app.client.put_custodian("store", [shop.name, "other"])
    assert await confirm(app, early) == ["void"]
    assert await is_held(shop, await shop.erase("ann"))


# The traces of the model


@without_recovery_records
@simulated()
async def test_a_lost_record_that_is_written_again_has_another_key(shop):
    app, snapshot = await adopted(shop), await shop.snapshot()
    for who in "ann", "bob":
        await app.publish(who, source(who=who))
        await go_back(shop, snapshot)
    await app.publish("cy", source(who="cy"))
    await shop.erase("ann")
    await shop.erase("bob")
    assert await app.shown() == {"cy"}
    await shop.erase("cy")
    assert {row["keys"][0] for row in app.rows.values()} == set((await tasks_of(app))[0].keys)


@simulated(deleted_keep_s=4.0)
async def test_a_marker_stays_while_a_store_may_hold_its_rows(shop):
    await (app := await adopted(shop)).publish("row", source())
    await shop.store(s.Record("r", deleted=True))
    await asyncio.sleep(LONG_S)
    await shop.store(record("r", "bob's", who="bob"))
    erasure = await shop.erase("ann")
    assert not await app.shown()
    await purged(shop, app, erasure)
    assert not app.rows


@pytest.mark.parametrize("is_restored", [False, True])
@simulated()
async def test_a_slow_publisher_deletes_its_row_whether_or_not_the_key_is_known_to_be_erased(shop, is_restored):
    app, snapshot = await adopted(shop), await shop.snapshot()

    async def meanwhile():
        if is_restored:
            await go_back(shop, snapshot)
        await purged(shop, app, await shop.erase("ann"))

    assert not await app.publish("row", source(), meanwhile=meanwhile)
    assert not app.rows


@pytest.mark.parametrize("is_restored", [False, True])
@simulated()
async def test_the_row_of_a_dead_publisher_or_an_old_backup_is_refused_and_goes_within_a_day(shop, is_restored):
    app, snapshot = await adopted(shop), await shop.snapshot()
    await app.publish("ann's", source())
    await app.publish("bob's", source("b", "bob"))
    backup = dict(app.rows)
    if is_restored:
        await go_back(shop, snapshot)
    await purged(shop, app, await shop.erase("ann"))
    app.rows.update(backup)
    assert "ann's" not in await app.shown()
    assert (await app.purger.run_once()).passed is None
    app.purger._clock = lambda: shop.world.loop.time() + 86_400
    await app.purger.run_once()
    assert await app.shown() == set(app.rows) == {"bob's"}


@simulated()
async def test_an_erasure_waits_for_the_tenants_earlier_tasks(shop):
    await (app := await adopted(shop)).publish("row", record("r", "text", who="ann", revision=1))
    [redacted] = (await shop.put(record("r", "less", who="bob", revision=2, redact=True))).results
    assert await app.client.gate(shop.name, [*app.rows["row"]["keys"], redacted.key]) == o.Verdicts([False, True], [0])
    assert (await tasks_of(app))[0].keys == app.rows["row"]["keys"]
    erasure = await shop.erase("ann")
    assert await is_held(shop, erasure)
    await purged(shop, app, erasure)
    assert not app.rows
    await app.publish("new", source(who="bob", revision=2))
    await purged(shop, app, await shop.erase(record="r"))
    assert not app.rows


@simulated()
async def test_an_old_row_does_not_get_the_key_of_a_redacted_record(shop):
    await shop.store(record("r", "less", who="bob", revision=2, redact=True))
    app = await adopted(shop, swept=False)
    for name, revision in ("old", 1), ("undated", None), ("new", 2):
        app.write(name, [source(who="bob" if revision == 2 else "ann", revision=revision)], [])
    with pytest.raises(StoreError, match="undated: its record has been redacted"):
        await app.purger.run_once()
    assert not app.rows.pop("undated")["keys"]
    await sweep(app)
    assert set(app.rows) == await app.shown() == {"new"}
    assert (await shop.ask("get_record", id="r")).subjects == ["bob"]
    app.write("published undated", [source(who="bob", revision=None)], app.rows["new"]["keys"])
    await go_back(shop, await shop.snapshot())
    await sweep(app)
    assert await app.shown() == {"new", "published undated"}


@simulated()
async def test_a_sweep_undoes_no_write_and_no_deletion(shop):
    await shop.store(record("r", "text", who="bob", revision=2), s.Record("deleted", deleted=True))
    app = await adopted(shop, swept=False)
    for name in "r", "deleted":
        app.write(name, [source(name)], [])
    await sweep(app)
    assert [await shop.text(name) for name in ("r", "deleted")] == ["text", None]
    assert set(app.rows) == await app.shown() == {"r"}


@simulated()
async def test_a_sweep_asks_the_gate_after_it_has_stored_the_keys(shop):
    app, erasures = await adopted(shop, swept=False), []
    app.write("row", [source()], [])
    register = app.client.register

    async def slowly(*arguments):
        results, app.client.register = await register(*arguments), register
        erasures.append(await shop.erase("ann"))
        await confirm(app, (await tasks_of(app))[0].token)
        return results

    app.client.register = slowly
    await sweep(app)
    assert await listed(shop, erasures[0]) and not app.rows


@pytest.mark.parametrize("loss", ["restore", "give-up"])
@simulated(nodes=7)
async def test_a_loss_owes_a_sweep_which_erasures_wait_for_and_voids_earlier_tokens(shop, loss):
    await shop.store(record("first", "text"))
    app, snapshot = await adopted(shop, swept=False), await shop.snapshot()
    await app.publish("ann's", source())
    await app.publish("bob's", source("b", "bob"))
    await shop.erase(record="first")
    tokens = await sweep_token(app), (await tasks_of(app))[0].token
    if loss == "restore":
        await go_back(shop, snapshot)
    else:
        shop.lose(*shop.shards[0].holders)
        await shop.give_up_first_shard()
    erasure = await shop.erase("ann")
    assert await insist(lambda: confirm(app, *tokens)) == ["void", "void"]
    assert "store" in {each.name for each in (await shop.status_after(LONG_S, erasure)).waiting_on}
    await sweep(app)
    assert set(app.rows) == await app.shown() == {"bob's"}


@simulated()
async def test_a_sweep_deletes_nothing_while_the_cluster_cannot_answer_and_is_resumed(shop):
    app = await adopted(shop, swept=False)
    for number in range(20):
        app.write(f"row{number:02}", [source(f"r{number}")], [])
    down = list(shop.world.machines.values())[:2]
    app.purger._progress = lambda _: [machine.kill(power=False) for machine in down]
    with pytest.raises(Unavailable):
        await app.purger.run_once()
    assert sum(bool(row["keys"]) for row in app.rows.values()) == 8
    for machine in down:
        machine.start()
    await shop.settle()
    app.purger._progress = lambda _: None
    assert (await within(LONG_S, app.purger.run_once)).labelled == 12
    assert len(await app.shown()) == 20


@simulated()
async def test_no_sweep_begins_while_an_absent_disk_may_hold_records_that_its_empty_ones_would_outrank(shop):
    await (app := await adopted(shop)).publish("row", source())
    for machine in (machines := list(shop.world.machines.values())):
        machine.kill(power=True)
    await go_on_with(shop, machines[1:])
    await asyncio.sleep(LONG_S)
    assert (await insist(lambda: app.client.custodian("store"))).owes_sweep
    assert (await insist(lambda: app.purger.run_once(check=True))).passed is None
    machines[0].start()
    await sweep(app)


@simulated()
async def test_a_running_purger_sees_its_store_go_back_to_a_backup(shop):
    await (app := await adopted(shop)).publish("row", source())
    rows, notes = dict(app.rows), dict(app.store.notes)
    await purged(shop, app, await shop.erase("ann"))
    app.rows.update(rows)
    app.store.notes.update(notes)
    assert [(await app.purger.run_once()).passed for _ in range(2)] == ["check", None]
    assert not app.rows


@simulated()
async def test_a_publisher_is_told_of_a_redaction_that_has_not_happened(shop):
    await (app := await adopted(shop)).publish("row", record("r", "text", who="ann", revision=2))
    with pytest.raises(NotRedacted):
        await app.publish("row", record("r", "less", who="bob", revision=2, redact=True))


# Rows that nobody has published


@simulated()
async def test_a_row_that_was_written_without_a_key_is_registered_before_any_task_is_confirmed(shop):
    await (app := await adopted(shop)).publish("row", source())
    app.write("ann's", [source("a")], [])
    app.write("bob's", [source("b", "bob")], [])
    await purged(shop, app, await shop.erase("ann"))
    assert set(app.rows) == await app.shown() == {"bob's"}


@pytest.mark.parametrize(
    ("name", "target"), [("a", {"subject": "ann"}), ("b", {"subject": "ann"}), ("a", {"record": "a"})]
)
@pytest.mark.parametrize("is_checked_first", [False, True])
@simulated()
async def test_an_erasure_that_reaches_no_record_still_takes_rows_and_does_not_say_that_it_found_nothing(
    shop, name, target, is_checked_first
):
    await (app := await adopted(shop)).publish("bob's", source("b", "bob"))
    app.write("ann's", [source(name)], [])
    async with shop.purges_held():
        erasure, idle = await shop.erase(**target), await shop.erase("nobody")
        if is_checked_first:
            await app.purger.run_once(check=True)
    assert await is_held(shop, erasure)
    await purged(shop, app, idle)
    assert set(app.rows) == {"bob's"}
    assert [(await shop.ask("get_erasure", id=each)).found for each in (erasure, idle)] == [None, False]


@simulated()
async def test_an_erasure_takes_a_row_that_has_gained_its_person_under_its_old_key(shop):
    await (app := await adopted(shop)).publish("row", source(who="bob"))
    app.write("row", [source()], app.rows["row"]["keys"])
    await purged(shop, app, await shop.erase("ann"))
    assert not app.rows


@pytest.mark.parametrize("subjects", [[], ["a@example.com, b@example.com"], ["x" * 600], [1.5]])
@simulated()
async def test_a_row_that_cannot_be_registered_is_named_and_kept_and_holds_the_sweep_up(shop, subjects):
    app = await adopted(shop, swept=False)
    app.write("good", [source()], [])
    app.rows["bad"] = {"sources": [{"id": "b", "subjects": subjects}], "keys": []}
    with pytest.raises(StoreError, match=r"1 of the rows cannot be registered.* bad: "):
        await app.purger.run_once()
    assert await app.shown() == {"good"} and (await app.client.custodian("store")).owes_sweep
    del app.rows["bad"]
    await sweep(app)


@simulated()
async def test_the_rows_of_one_record_are_registered_together_and_each_goes_only_for_its_own_person(shop):
    await shop.store(record("living", "text", who="bob"))
    await shop.certificate(await shop.erase("ann"))
    app, logged = await adopted(shop, swept=False), []
    for name, who in ("living", "ann"), ("living", "bob"), ("new", "bob"), ("new", "cy"), ("new", "dee"):
        app.write(f"{name} {who}", [source(name, who)], [])
    shop.world.etcd.entries.on_append = lambda raw: logged.extend(c.decode(raw).commands)
    await sweep(app)
    assert set(app.rows) == await app.shown() == {"living bob", "new bob", "new cy", "new dee"}
    assert not [each for each in logged if isinstance(each, c.LogSubjects)]


# Costs


@simulated()
async def test_calls_that_come_together_share_a_message_and_later_ones_remember_an_erased_key(shop):
    client, tenants = (await adopted(shop, tenants=None)).client, [f"t{number}" for number in range(8)]
    keys = {name: [r.key for r in await client.register(name, [source(), source("b", "bob")])] for name in tenants}
    await shop.other("t0").erase("ann")
    await asyncio.sleep(LONG_S)
    sent = Counter()
    shop.world.wires.taps.append(lambda _sender, _to, call: sent.update([type(call).__name__]))
    for _ in range(2):
        asked = (shop.other(name).through("n1").ask("gate", o.RowKeys(keys[name])) for name in tenants * 4)
        assert [each.erased for each in await asyncio.gather(*asked)] == ([[0]] + [[]] * 7) * 4
    assert (sent["AllowKeysOfTenants"], sent["AllowKeys"], sent["FindErased"]) == (2, 0, 4)


@simulated()
async def test_a_tenant_that_holds_only_lineage_gets_no_nightly_summaries(shop):
    await (await adopted(shop)).publish("row", source())
    assert (await shop.ask("condense")).queued == 0
    await shop.store(record("r", "text", who="ann"))
    assert (await shop.ask("condense")).queued == 1


@simulated()
async def test_a_tenant_with_no_custodian_stores_no_births_after_a_loss(shop):
    await adopted(covered := shop.other("covered"))
    await go_back(shop, await shop.snapshot())
    for tenant in shop, covered:
        await tenant.store(record("r", "text"))
        machine, digest = shop.world.machines[tenant.shards[0].primary], shop.world.digests.tenant(tenant.name)
        [item] = [item for item in inspection.items_on(machine, 0, digest).values() if item.head.chunks]
        assert bool(record_detail(item.body.detail).birth) == (tenant is covered)


@simulated()
async def test_a_note_that_may_be_shared_stops_a_purger_only_while_another_tenants_store_is_unknown(shop):
    app, other = await adopted(shop, swept=False), Application(shop.world, "other", "other")
    await other.client.put_custodian(other.name, [other.tenant])
    app.store.doubtful_note = lambda: "the note"
    with pytest.raises(StoreError, match="may be another custodian's"):
        await sweep(app)
    await sweep(other)
    await sweep(app)


@simulated(shards=2)
async def test_a_persons_erasure_has_the_key_of_a_record_that_a_later_erasure_names(shop):
    """The record's shard signs for both at once, and the other one only for the first."""
    await shop.spread(2)
    app = await adopted(shop)
    assert await app.publish("row", source("r", "ann"))
    [key] = app.rows["row"]["keys"]
    world, prepare = shop.world, Preparation.prepare
    known = world.etcd.state.tenants[tenant := world.digests.tenant(shop.name)]
    slow = {home := known.shard_of(world.digests.of(tenant, "record", "r"))}

    async def unless_slow(self, purge_task):
        if purge_task.shard in slow:
            raise Unavailable("this shard is slow")
        await prepare(self, purge_task)

    with mock.patch.object(Preparation, "prepare", unless_slow):
        erasure = await shop.erase("ann")
        await asyncio.sleep(LONG_S)
        slow.update(known.shards)
        await shop.erase(record="r")
        await asyncio.sleep(LONG_S)
        slow.remove(home)
        tasks = await tasks_of(app)
        await purged(shop, app, erasure)
    assert not app.rows
    assert key in [each for task in tasks for each in task.keys]
