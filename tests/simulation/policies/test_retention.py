"""A tenant's rules of retention: what they take, when they run, and when they must not."""

import asyncio
import contextlib
from datetime import UTC, datetime
from unittest.mock import patch

import msgspec
import pytest
from msgspec.structs import astuple

from efface.api import retention as r
from efface.api import schemas as s
from efface.base.errors import Refused
from efface.base.versions import SPOKEN, Versions
from efface.shard.retention import expiring
from efface.shard.retention.policy import DAY_MS
from tests.simulation.bundling import Backup
from tests.simulation.faults import Faults
from tests.simulation.folders import restore_folders
from tests.simulation.lineage.test_cascades import CARD, answer
from tests.simulation.machine import EPOCH_MS
from tests.simulation.outside_stores.test_outside_stores import adopted, source
from tests.simulation.plain import record, summary
from tests.simulation.scripted import losing_writes, reach, simulated, within

RULE = r.Rule("closed_at", 30)


def ago(days):
    return datetime.fromtimestamp((EPOCH_MS - days * DAY_MS) / 1000, UTC).isoformat()


def ticket(name, closed_at, **fields):
    return record(name, "ticket", meta={"closed_at": closed_at} | fields.pop("meta", {}), **fields)


def pass_days(shop, days, *nodes):
    for name in nodes or shop.world.machines:
        shop.world.machines[name].skew_ms += days * DAY_MS


async def put(shop, *rules, **fields):
    return await shop.ask("put_retention", r.PutRetention(list(rules), **fields))


async def run(shop):
    return astuple(await shop.ask("run_retention", r.RunRetention()))[:4]


async def left(shop):
    return sorted(each.id for each in (await shop.ask("scan", s.Scan(limit=1000))).records)


async def refusal_of(work):
    with pytest.raises(Refused) as refusal:
        await work
    return refusal.value.status, refusal.value.code


@pytest.mark.parametrize("shards", [1, 2])
@simulated(shards=2)
async def test_a_run_takes_what_is_due_with_its_answers_and_a_dry_run_counts_the_same(shop, shards):
    await shop.ask("put_tenant", s.TenantSettings(shards))
    due = {"time": ago(31), "date": ago(32)[:10], "zoned": "2001-02-03 04:05:06 CET", "first": "1971-01-01"}
    young = {"recent": ago(29), "day not over": ago(30)[:10]}
    unreadable = {"number": 5, "list": [ago(99)], "never": "1970-01-01", "local": "12/30/2001", "year": "2001"}
    await shop.store(*(ticket(name, at) for name, at in (due | young | unreadable).items()))
    await shop.store(record("absent", "text"), s.Record("registered", ["ada"], register=True))
    await shop.store(answer("quoting", "time", "recent"), answer("other", "recent"))
    dry = await put(shop, RULE, dry_run=True)
    assert (dry.rules, dry.deleted, dry.skipped, dry.held, len(await left(shop))) == ([], 4, 7, 0, 13)
    assert await refusal_of(run(shop)) == (409, "no_rules")
    assert astuple(await put(shop, RULE))[:4] == ([RULE], None, False, None)
    assert await run(shop) == (4, 7, 0, 0)
    assert await left(shop) == sorted([*young, *unreadable, "absent", "registered"])
    await asyncio.sleep(5)
    assert await shop.found(CARD) == ["other"]
    assert astuple((await shop.ask("get_retention")).last_run)[:4] == (4, 7, 0, 0)
    assert "put_retention" in [each.action for each in (await shop.ask("audit", s.Period())).entries]


@simulated(nodes=1)
async def test_any_rule_whose_filter_a_record_passes_takes_it(shop):
    await shop.store(ticket("spam", ago(3), meta={"kind": "spam"}), ticket("mail", ago(3), meta={"kind": "mail"}))
    await shop.store(ticket("hers", ago(9), who="ada"), ticket("his", ago(9)), record("open", "text"))
    spam = r.Rule("closed_at", 1, s.Filter(meta={"kind": {"$in": ["spam"]}}))
    shown = await put(shop, spam, r.Rule("closed_at", 5, s.Filter("ada")))
    assert (shown.rules[0], shown.rules[1].filter.subject) == (spam, r.SUBJECT_AS_DIGEST)
    assert (await run(shop), await left(shop)) == ((2, 0, 0, 0), ["his", "mail", "open"])


@pytest.mark.parametrize(
    ("rule", "cause"),
    [
        ({"after_days": 0}, ">= 1"),
        ({"filter": {"meta": {"status": {"$ne": "open"}}}}, r"no `\$ne`"),
        ({"filter": {"meta": {"status": {"$nin": ["open"]}}}}, r"no `\$nin`"),
        ({"filter": {"meta": {"hold": {"$exists": False}}}}, "false"),
        ({"filter": {}}, "empty"),
        ({"filter": {"subject": r.SUBJECT_AS_DIGEST}}, "give that again"),
        ({"filter": {"meta": {"a": "x" * 5000}}}, "4096 bytes"),
    ],
)
def test_a_doubtful_rule_is_refused(rule, cause):
    with pytest.raises(msgspec.ValidationError, match=cause):
        msgspec.convert({"rules": [{"field": "closed_at", "after_days": 1} | rule]}, r.PutRetention)


@simulated(nodes=1)
async def test_repeats_stay_stale_and_a_higher_revision_revives_also_after_a_redaction(shop):
    await shop.store(ticket("t", ago(99), revision=5), ticket("redacted", ago(99), revision=1))
    await shop.store(ticket("redacted", ago(98), revision=2, redact=True))
    await put(shop, RULE)
    assert await run(shop) == (2, 0, 0, 0)
    shop.tenant = shop.name
    assert (await shop.put(ticket("t", ago(99), revision=5))).results[0].status == "stale"
    await shop.store(ticket("t", ago(0), revision=6))
    assert (await run(shop), await left(shop)) == ((0, 0, 0, 0), ["t"])


@simulated()
async def test_a_record_that_is_reopened_after_it_was_read_stays(shop):

    write = expiring.write_records

    async def late(primary, call):
        await asyncio.sleep(1)
        return await write(primary, call)

    await shop.store(ticket("t", ago(99)), ticket("u", ago(99)))
    await put(shop, RULE)
    with patch.object(expiring, "write_records", late):
        running = shop.world.spawn(run(shop))
        await asyncio.sleep(0.5)
        await shop.store(ticket("t", None))
        assert await running == (1, 0, 0, 0)
    assert await left(shop) == ["t"]


@simulated()
async def test_outside_rows_follow_their_record_and_one_that_is_only_registered_is_skipped(shop):
    app = await adopted(shop)
    await shop.store(ticket("due", ago(99), who="ann", revision=1))
    for name in "due", "registered":
        await app.publish(name, source(name))
    assert await app.shown() == {"due", "registered"}
    await put(shop, r.Rule("closed_at", 30, s.Filter(meta={"closed_at": {"$exists": True}})))
    assert (await run(shop), await app.shown()) == ((1, 1, 0, 0), {"registered"})


@simulated()
async def test_one_wrong_clock_deletes_nothing_early_and_holds_nothing_up(shop):
    await shop.store(ticket("due", ago(31)), ticket("young", ago(1)))
    await put(shop, RULE)
    primary = shop.shards[0].primary
    pass_days(shop, 999, primary)
    pass_days(shop, -999, next(name for name in shop.world.machines if name != primary))
    await asyncio.sleep(30)
    await run(shop)
    assert await left(shop) == ["young"]


@simulated(shards=2)
async def test_it_runs_each_night_for_each_tenant_also_across_a_failover(shop):
    shops = [shop, *(shop.other(f"t{number}") for number in range(12))]
    await shop.ask("put_tenant", s.TenantSettings(2))
    for each in shops:
        await each.store(*(ticket(f"t{days}", ago(days)) for days in (20, 27, 28, 29)), record("open", "text"))
        await each.store(answer("a", "t29"))
    for each in shops[:-1]:
        await put(each, RULE)
    await asyncio.sleep(30)
    pass_days(shop, 4)
    await shop.fail_over(0)
    await asyncio.sleep(60)
    for each in shops[:-1]:
        last = (await each.ask("get_retention")).last_run
        assert (await left(each), await each.found(CARD), last.skipped) == (["open", "t20"], [], 1)
    assert (len(await left(shops[-1])), await shops[-1].found(CARD)) == (5, ["a"])


@simulated(shards=4)
async def test_a_paged_run_misses_nothing_in_a_spread(shop):
    await shop.store(*(ticket(f"t{number}", ago(99) if number % 3 else None) for number in range(900)))
    await put(shop, RULE)
    with patch("efface.shard.retention.expiring.STRETCH_S", -1), patch("efface.server.retaining.STRETCH_S", 1e-9):
        page = await shop.ask("run_retention", r.RunRetention(paged=True))
        assert 0 < page.deleted < 600
        await shop.spread(4)
        while page.next:
            page = await shop.ask("run_retention", r.RunRetention(True, page.next))
    assert (page.deleted, page.skipped, len(await left(shop))) == (600, 300, 300)
    assert await refusal_of(shop.ask("run_retention", r.RunRetention(cursor="00"))) == (400, "bad_cursor")


@simulated()
async def test_artifacts_without_a_recipe_go_by_their_last_post(shop):
    alone = s.Artifact("alone", "answer", [], None, CARD, subjects=["ada"])
    await shop.store(record("r", "text"))
    await shop.store(alone, answer("again", "r"), summary("built", ["r"], CARD))
    await shop.store(*(answer(f"old {number}", "r") for number in range(300)))
    await shop.ask("put_settings", {"nightly_at": ""})
    await put(shop, artifacts_after_days=10)
    assert "`nightly_at` is empty" in str((await shop.ask("cluster")).warnings)
    pass_days(shop, 8)
    await shop.store(answer("again", "r"), answer("new", "r"))
    assert await run(shop) == (0, 0, 0, 0)
    snapshot = await shop.snapshot()
    pass_days(shop, 3)
    assert (await put(shop, artifacts_after_days=10, dry_run=True)).artifacts == 301
    with patch("efface.shard.retention.expiring.KEYS_A_LISTING", 100):
        assert await run(shop) == (0, 0, 0, 301)
    assert await shop.found(CARD) == ["again", "built", "new"]
    await shop.restore(snapshot)
    assert await shop.found(CARD) == ["again", "built", "new"]


@simulated(speaks=Versions(6, 6))
async def test_artifacts_from_before_posts_were_dated_count_from_the_upgrade(shop):
    await shop.store(record("r", "text"))
    with patch("efface.shard.writes.artifacts._minute_now_s", return_value=0):
        await shop.store(answer("a", "r"))
    pass_days(shop, 100)
    async with contextlib.AsyncExitStack() as stopped:
        for machine in shop.world.machines.values():
            await stopped.enter_async_context(Faults(shop.clients).down(machine, power=False))
            machine.speaks = SPOKEN
    await asyncio.sleep(20)
    pass_days(shop, 9)
    assert (await put(shop, artifacts_after_days=10, dry_run=True)).artifacts == 0
    pass_days(shop, 2)
    assert (await put(shop, artifacts_after_days=10, dry_run=True)).artifacts == 1


async def reopened_after(shop, copy):
    """A ticket that is due in the copy, and open since."""
    await shop.store(ticket("t", ago(99), revision=1))
    made = await copy()
    await shop.store(ticket("t", None, revision=2))
    await put(shop, RULE)
    return made


async def check_paused_until_the_next_put(shop):
    shown = await shop.ask("get_retention")
    assert (shown.rules, shown.paused) == ([RULE], True)
    assert "retention is paused for 1 tenant," in str((await shop.ask("cluster")).warnings)
    assert await refusal_of(run(shop)) == (409, "paused")
    pass_days(shop, 2)
    await asyncio.sleep(60)
    assert await left(shop) == ["t"]
    await shop.store(ticket("t", None, revision=2))
    assert not (await put(shop, RULE)).paused
    assert await run(shop) == (0, 1, 0, 0)
    assert "retention" not in str((await shop.ask("cluster")).warnings)


@pytest.mark.parametrize("is_from_folders", [False, True])
@simulated()
async def test_a_restore_pauses_it(shop, is_from_folders):
    async def back_up():
        return Backup(shop.world)

    copy = await reopened_after(shop, back_up if is_from_folders else shop.snapshot)
    await (restore_folders(shop, copy) if is_from_folders else shop.restore(copy))
    await check_paused_until_the_next_put(shop)


@losing_writes()
@simulated(shards=2, nodes=7, evict_after_s=5.0)
async def test_a_give_up_pauses_it_for_that_shards_tenants(shop):
    await reopened_after(shop, shop.snapshot)
    await (other := shop.other("other")).store(record("r", "text"))
    await put(other, RULE)
    shop.lose(*shop.shards[0].holders)
    await shop.give_up_first_shard()
    await reach("the shard to be back", lambda: shop.once("get_record", id="t"))
    await check_paused_until_the_next_put(shop)


@simulated(shards=2, nodes=7, evict_after_s=5.0)
async def test_a_shard_that_the_cluster_brings_back_by_itself_pauses_nothing(shop):
    await reopened_after(shop, shop.snapshot)
    shop.lose(*shop.shards[0].holders)
    assert await within(1200, lambda: shop.once("get_record", id="t"), 5)
    assert shop.world.etcd.state.losses.reloaded_at
    assert (await run(shop), (await shop.ask("get_retention")).paused) == ((0, 1, 0, 0), False)


@simulated(nodes=1)
async def test_a_tenants_erasure_takes_its_rules(shop):
    assert await put(shop, RULE) is None
    await shop.store(record("r", "text"))
    await put(shop, RULE)
    await shop.erase(everything=True)
    assert (await shop.ask("get_retention"), shop.world.etcd.state.retention.tenants) == (None, {})
