"""Legal holds: what they keep, what they defer, and what a release erases."""

import asyncio
import os
from functools import partial
from unittest.mock import AsyncMock, patch

import pytest
from msgspec.structs import replace

from efface.api import holds as h
from efface.api import limits, outside
from efface.api import retention as rt
from efface.api import schemas as s
from efface.base.digests import unpack
from efface.base.errors import Unavailable
from efface.base.tasks import attempt
from efface.cluster.control import commands as c
from efface.cluster.control.calls import Propose
from efface.cluster.control.local_log import LocalLog
from efface.cluster.control.rescue import rescued
from efface.cluster.control.state import ClusterState
from efface.shard import guarding
from efface.shard.guarding import GuardRecords, ListUnheld
from tests.simulation.bundle.test_recorder import forked_erasure
from tests.simulation.bundling import Backup
from tests.simulation.folders import restore_folders
from tests.simulation.holds import Holding
from tests.simulation.plain import record, summary
from tests.simulation.policies.test_requests import ADA, alias, as_token, completed, erasure, refusal
from tests.simulation.schedule import faults_then_calm, simulate
from tests.simulation.scripted import losing_writes, reach, simulated, waiting_for_operator, within

EVERYTHING = s.Target(everything=True)


def of(name, *who, texts=("text",), **fields):
    return s.Record(name, list(who), list(map(s.Chunk, texts)), **fields)


def targets(given):
    return [s.Target(each) if isinstance(each, str) else each for each in given]


async def hold(shop, *given, id="LIT-1"):
    return await shop.ask("put_hold", h.NewHold(targets(given or ["ann"])), id)


async def release(shop, id="LIT-1"):
    return (await shop.ask("release_hold", id=id)).erasures


async def holds(shop, **query):
    return (await shop.ask("list_holds", h.HoldsQuery(**query))).holds


async def erase(shop, *given, reference="CASE-1"):
    """For each target, the holds that defer it."""
    reply = await shop.ask("erase", s.Erase(targets(given), reference))
    assert all((each.id is None) == (each.state == "held") for each in reply.erasures)
    return [getattr(each, "held_by", []) for each in reply.erasures]


async def statuses(shop, *records, **fields):
    reply = await shop.ask("write_records", s.WriteRecords(list(records), s.LAST_WINS, **fields))
    return [each.status for each in reply.results]


async def ticket_of_two(shop):
    await shop.store(of("hers", "ann"), of("shared", "ann", "bob"), of("his", "bob"), of("other", "cy"))


async def case(shop, reference="CASE-1"):
    for each in (await shop.ask("list_erasures", s.ErasureQuery(reference=reference))).erasures:
        await shop.certificate(each.id)
    return (await shop.ask("certificates", s.CaseQuery(reference=reference))).certificates


@pytest.mark.parametrize("shards", [1, 3])
@simulated(shards=3)
async def test_another_participants_erasure_waits_for_the_release_and_takes_his_other_records_now(shop, shards):
    await shop.ask("put_tenant", s.TenantSettings(shards))
    await ticket_of_two(shop)
    await shop.store(of("redacted", "bob"), of("deleted", "bob"))
    await shop.store(summary("of his", ["deleted"], "text"))
    await shop.store(of("redacted", "bob", revision=1, redact=True), s.Record("deleted", deleted=True))
    placed = await hold(shop)
    assert (placed.in_force, placed.already_erased, placed.unmatched, placed.unknown_tenant) == (True, [], [], False)
    previewed = (await shop.ask("preview", s.Preview(targets(["bob", "cy", EVERYTHING])))).results
    assert [each.held_by for each in previewed] == [["LIT-1"], [], ["LIT-1"]]
    assert await erase(shop, "bob", "cy", s.Target(record="hers")) == [["LIT-1"], [], ["LIT-1"]]
    assert await shop.found("text") == ["hers", "shared"]
    assert await refusal(case(shop)) == (409, "held")
    await shop.store(of("new", "bob"))
    assert await erase(shop, "bob") == [["LIT-1"]]
    assert await shop.found("text") == ["hers", "new", "shared"]
    assert await holds(shop) == [h.Hold("LIT-1", "tenant", placed.placed_at, 2, True, False)]
    begun = await release(shop)
    assert (len(begun), await shop.found("text"), await holds(shop), await release(shop)) == (2, [], [], begun)
    assert [(await shop.ask("get_erasure", id=each)).references for each in begun] == [["CASE-1"]] * 2
    assert len(await case(shop)) == 6  # his three records too
    actions = [each.action for each in (await shop.ask("audit", s.Period())).entries]
    assert [actions.count(each) for each in ("place_hold", "defer", "release_hold")] == [1, 2, 1]


@pytest.mark.parametrize("target", [s.Target("ann"), s.Target(record="r"), EVERYTHING], ids=lambda each: each.kind)
@simulated(nodes=1)
async def test_held_text_cannot_be_taken_by_any_write_and_all_else_may_change(shop, target):
    await shop.store(of("r", "ann", "bob", texts=["before"]))
    await shop.store(of("r", "ann", "bob", texts=["one", "two"], revision=2, redact=True))
    await shop.erase("gone")
    await hold(shop, target)
    before = await shop.ask("get_record", id="r")
    destroying = [
        s.Record("r", deleted=True, revision=9),
        s.Record("r", deleted=True, cascade=True, revision=9),
        s.Record("r", deleted=True, redact=True, revision=9),
        of("r", "ann", texts=["one", "two"], revision=9, redact=True),
        of("r", "ann", "new", texts=["one"], revision=9),
        of("r", "ann", texts=["two", "one"], revision=9),
        s.Record("r", chunks=[s.Chunk("one two")], patch=True, revision=9),
        of("r", "gone", merge=True, revision=9),
    ]
    for is_dry in True, False:
        assert await statuses(shop, *destroying, dry_run=is_dry) == ["held"] * len(destroying)
    refused = (
        s.Record("r", deleted=True, if_version=1, revision=9),
        of("r", "gone", revision=9),
        of("r", "x", revision=1),
    )
    assert await statuses(shop, *refused) == ["conflict", "has_erased_subject", "stale"]
    assert await shop.ask("get_record", id="r") == before
    await shop.store(of("r", "di", texts=["one", "new", "two"], revision=3, meta={"a": 1}, suggest=["p"]))
    await shop.store(s.Record("r", meta={"a": None}, patch=True, revision=4))
    assert await erase(shop, "bob", "di", s.Target(record="r")) == [["LIT-1"]] * 3
    assert await refusal(erase(shop, "cy", EVERYTHING)) == (409, "held")
    assert (await shop.text("r"), await erase(shop, "gone")) == ("one\nnew\ntwo", [[]])
    assert (len(await release(shop)), await shop.text("r")) == (3, None)
    assert await erase(shop, EVERYTHING) == [[]]


@simulated(shards=2)
async def test_earlier_erasures_win_and_unmatched_targets_keep_later_writes(shop):
    await shop.ask("put_tenant", s.TenantSettings(2))
    await ticket_of_two(shop)
    await shop.erase("bob")
    placed = await hold(shop, "ann", "bob", s.Target(record="shared"), "later", s.Target(record="next"))
    assert (placed.already_erased, placed.unmatched) == ([1, 2], [3, 4])
    created = of("new", "later", "di"), of("next", "ed"), s.Record("new", deleted=True), of("other", "ann")
    assert await statuses(shop, *created) == ["stored", "stored", "held", "stored"]
    assert await erase(shop, "di", "ed", "cy", "bob") == [["LIT-1"]] * 3 + [[]]
    assert await shop.found("text") == ["hers", "new", "next", "other"]
    unknown = shop.other("unknown")
    assert ((placed := await hold(unknown, EVERYTHING)).unknown_tenant, placed.unmatched) == (True, [0])
    assert await statuses(unknown, of("r", "x"), s.Record("r", deleted=True)) == ["stored", "held"]
    await (gone := shop.other("gone")).erase(everything=True)
    assert (await hold(gone)).already_erased == [0]


@simulated(nodes=1)
async def test_a_target_waits_for_its_last_hold_and_each_release_frees_its_own_records(shop):
    await shop.store(of("with ann", "ann", "bob"), of("with cy", "cy", "bob"))
    await hold(shop, "ann")
    await hold(shop, "cy", id="LIT-2")
    assert await erase(shop, "bob") == await erase(shop, "bob", reference="CASE-2") == [["LIT-1", "LIT-2"]]
    assert (await release(shop), await shop.found("text")) == ([], ["with cy"])
    assert (len(await release(shop, "LIT-2")), await release(shop), await shop.found("text")) == (1, [], [])
    [found] = (await shop.ask("find_erasures", s.Find(targets(["bob"])))).erasures
    assert found.references == ["CASE-1", "CASE-2"]


@simulated(shards=2)
async def test_a_request_is_held_and_completes_after_the_release(shop):
    await ticket_of_two(shop)
    await (other := shop.other("other")).store(of("elsewhere", ADA))
    await alias(shop, "bob", ADA)
    await alias(shop, "ann", "ann@example.org")
    assert (await hold(shop, "Ann@example.org")).unmatched == []
    await alias(shop, "cy", "ann@example.org")
    assert (await hold(shop, "ann@example.org")).unmatched == []
    status = await shop.ask("create_request", erasure())
    assert (status.state, status.held, len(status.erasures), status.tenants) == ("held", 1, 1, 2)
    assert (await shop.found("text"), await other.found("text")) == (["hers", "other", "shared"], [])
    assert await shop.ask("get_request", id="DSR-1") == await shop.ask("create_request", erasure()) == status
    assert (await refusal(case(shop, "DSR-1")), await erase(shop, "cy")) == ((409, "held"), [["LIT-1"]])
    begun = await release(shop)
    [own] = set((done := await completed(shop)).erasures) - set(status.erasures)
    assert (len(done.erasures), len(begun), own in begun) == (2, 2, True)
    assert (done.held, len(await case(shop, "DSR-1"))) == (0, 3)


@simulated(nodes=1)
async def test_retention_counts_what_is_held_and_nothing_cascades(shop):
    old = {"at": "1999-01-01"}
    await shop.store(of("hers", "ann", meta=old), of("his", "bob", meta=old), of("r", "ann", meta=old, revision=1))
    await shop.store(s.Artifact("answer", "answer", [s.Parent("hers")], text="text"))
    await shop.store(of("r", "ann", meta=old, revision=2, redact=True))
    await hold(shop)
    rules = [rt.Rule(field="at", after_days=1)]
    dry = await shop.ask("put_retention", rt.PutRetention(rules=rules, dry_run=True))
    await shop.ask("put_retention", rt.PutRetention(rules=rules))
    run = await shop.ask("run_retention", rt.RunRetention())
    await asyncio.sleep(70)
    assert (dry.deleted, dry.held, run.deleted, run.held) == (1, 2, 1, 2)
    assert await shop.found("text") == ["answer", "hers", "r"]
    await release(shop)
    assert (await shop.ask("run_retention", rt.RunRetention())).deleted == 2


@simulated(nodes=1)
async def test_an_outside_row_of_a_held_and_an_erased_person_is_held(shop):
    await shop.ask("put_custodian", outside.Coverage(["tenant"]), "table")
    await shop.store(of("hers", "ann"), of("shared", "ann", "BoB"))
    await shop.erase("gone")
    await hold(shop)
    rows = ("hers", ["gone"]), ("new", ["ann", "gone"]), ("other", ["cy", "gone"]), ("row", ["ann", "di"])
    registered = await statuses(shop, *(s.Record(name, who, register=True) for name, who in rows))
    assert registered == ["held", "held", "erased", "stored"]
    assert await erase(shop, "di", "BoB") == [["LIT-1"]] * 2
    asked = s.Record("x", ["bob"], register=True, patch=True, caseless=["bob"])
    assert await statuses(shop, asked) != ["erased"]
    await release(shop)
    assert await statuses(shop, asked, s.Record("hers", ["gone"], register=True)) == ["erased", "has_erased_subject"]


@simulated(nodes=1)
async def test_an_unread_row_is_held_against_the_later_erasure_of_its_record(shop):
    await shop.ask("put_custodian", outside.Coverage(["tenant"]), "table")
    await shop.store(of("early", "ann", "gone"), of("late", "bob"))
    await shop.erase("gone")
    await asyncio.sleep(30)  # in which its stub forgets her
    await hold(shop, "ann", s.Target(record="named"))
    assert await erase(shop, "bob", s.Target(record="unread")) == [[], []]
    rows = [("early", ["ann"]), ("late", ["ann", "bob"]), ("unread", ["ann"]), ("named", ["bob"]), ("late", ["bob"])]
    registrations = [s.Record(name, who, register=True) for name, who in rows]
    assert await statuses(shop, *registrations) == ["erased", "held", "held", "held", "erased"]
    await release(shop)
    assert await statuses(shop, *registrations) == ["erased"] * 5


@simulated(nodes=1)
async def test_bad_and_late_calls_change_nothing(shop):
    await ticket_of_two(shop)
    assert await refusal(hold(shop, "user-4711", id="about user-4711")) == (400, "bad_reference")
    assert await refusal(hold(shop, id=ADA)) == await refusal(hold(shop, id=" ")) == (400, "invalid_request")
    assert await refusal(hold(shop, "a@x.org, b@x.org")) == (400, "several_people")
    assert await refusal(holds(shop, cursor="x")) == (400, "bad_cursor")
    assert (await shop.ask("release_hold", id="LIT-1"), await holds(shop)) == (None, [])
    assert await hold(shop, "ann", "di") == replace(await hold(shop, "di", "ann"), unmatched=[1])
    assert await refusal(hold(shop, "cy")) == (409, "hold_differs")
    with patch.multiple(limits, HOLDS=1, DEFERRALS=1):
        assert await refusal(hold(shop, "cy", id="LIT-2")) == (413, "too_many_holds")
        assert await refusal(erase(shop, "bob", "ann", "cy")) == (413, "too_many_deferrals")
        assert await erase(shop, "bob", "cy") == [["LIT-1"], []]
        assert await erase(shop, "bob") == [["LIT-1"]]
    await release(shop)
    assert await refusal(hold(shop, "ann", "di")) == (409, "hold_released")
    assert await statuses(shop, s.Record("hers", deleted=True)) == ["stored"]


@simulated(shards=3)
async def test_an_id_that_names_the_owner_of_an_alias_is_refused(shop):
    await shop.ask("put_tenant", s.TenantSettings(3))
    await shop.store(of("hers", "user-4711"))
    await alias(shop, "user-4711", ADA)
    assert await refusal(hold(shop, "cy", ADA, id="about user-4711")) == (400, "bad_reference")
    assert await holds(shop) == []
    assert (await hold(shop, "cy", ADA)).unmatched == [0]
    assert await erase(shop, "user-4711") == [["LIT-1"]]


@simulated(nodes=1)
async def test_of_two_holds_with_one_id_only_the_first_counts(shop):
    await ticket_of_two(shop)
    both = await asyncio.gather(hold(shop, "ann"), hold(shop, "cy"), return_exceptions=True)
    assert sorted(getattr(each, "code", "") for each in both) == ["", "hold_differs"]
    assert await erase(shop, "ann", "cy") == [["LIT-1"] * isinstance(each, h.PlacedHold) for each in both]


@simulated(nodes=1)
async def test_only_the_legal_role_places_or_releases_and_a_confined_token_sees_its_tenant(shop):
    for number in range(3):
        await hold(shop.other("other"), id=f"LIT-{number}")
    legal, others = [
        await shop.ask("create_token", {"roles": roles, "tenant": "tenant"})
        for roles in (["legal"], ["read", "write", "erase", "audit"])
    ]
    await as_token(shop, legal, "put_hold", asked := h.NewHold(targets(["ann"])), "LIT-1")
    for token in legal, others:
        assert [each.tenant for each in (await as_token(shop, token, "list_holds", h.HoldsQuery())).holds] == ["tenant"]
    for call in ("put_hold", asked, "LIT-2"), ("release_hold", None, "LIT-1"):
        assert await refusal(as_token(shop, others, *call)) == (403, "forbidden")
        assert await refusal(as_token(shop.other("other"), legal, *call)) == (403, "forbidden")
    first = await shop.ask("list_holds", h.HoldsQuery(limit=3))
    assert first.holds + await holds(shop, cursor=first.next) == await holds(shop)
    assert [(each.tenant, each.id) for each in await holds(shop)][2:] == [("other", "LIT-2"), ("tenant", "LIT-1")]


def delaying(shop, delay_s, matches):
    """Holds up the first such call. The list then has it."""
    seen = []

    def tap(_, __, call):
        if not seen and matches(call):
            seen.append(call)
            return delay_s
        return 0

    shop.world.wires.taps.append(tap)
    return seen


def proposes(kind):
    return lambda call: type(call) is Propose and any(type(each) is kind for each in call.commands)


@pytest.mark.parametrize("late", [c.Erase, c.Guard], ids=["erasure", "guard"])
@simulated(shards=2)
async def test_of_an_erasure_and_a_write_that_adds_him_to_a_held_record_the_first_in_the_log_wins(shop, late):
    await shop.store(of("hers", "ann"), of("his", "bob"))
    await hold(shop)
    seen = delaying(shop, 2.0, proposes(late))
    calls = [partial(erase, shop, "bob"), partial(statuses, shop, of("hers", "bob"))]
    first, second = calls if late is c.Erase else calls[::-1]
    slow = shop.world.spawn(first())
    await reach("a proposal", lambda: seen, 0.01)
    expected = (["stored"], [["LIT-1"]]) if late is c.Erase else ([[]], ["has_erased_subject"])
    assert (await second(), await slow) == expected
    assert (await shop.found("text"), (await holds(shop))[0].breached) == (["hers"], False)


@simulated()
async def test_a_redaction_that_was_staged_before_the_hold_ends_before_its_reply(shop):
    await shop.store(of("hers", "ann", "bob", texts=["before"]))
    seen = delaying(shop, 3.0, proposes(c.Redact))
    redacting = shop.world.spawn(statuses(shop, of("hers", "ann", "cy", texts=["after"], revision=1, redact=True)))
    await reach("a proposal", lambda: seen, 0.01)
    await hold(shop)
    assert (await shop.text("hers"), await redacting) == ("after", ["stored"])
    assert (await erase(shop, "bob", "cy"), await shop.text("hers")) == ([[], ["LIT-1"]], "after")


@simulated()
async def test_a_deferral_that_lands_after_the_release_is_erased_by_its_own_call(shop):
    await ticket_of_two(shop)
    await hold(shop)
    seen, erasing = delaying(shop, 2.0, proposes(c.Defer)), shop.world.spawn(erase(shop, "bob"))
    await reach("a proposal", lambda: seen, 0.01)
    assert (await release(shop), await erasing, await shop.found("text")) == ([], [[]], ["hers", "other"])


@simulated()
async def test_records_that_a_new_hold_has_yet_to_guard_are_not_taken_for_unheld(shop):
    await ticket_of_two(shop)
    seen, placing = delaying(shop, 3.0, lambda call: type(call) is GuardRecords), shop.world.spawn(hold(shop))
    await reach("a hold", lambda: seen, 0.01)
    assert (await erase(shop, "ann"), (await holds(shop))[0].in_force) == ([["LIT-1"]], False)
    assert ((await placing).deferred, len(await shop.found("text"))) == (1, 4)


@pytest.mark.parametrize("step", ["guarding", "his other records", "the rest of a release"])
@simulated()
async def test_the_cluster_finishes_what_a_call_has_left_when_its_node_dies(shop, step):
    await shop.store(of("shared", "ann", "bob", "cy"), of("his", "bob"))
    asked = shop.through("n1")
    if step == "guarding":
        matches, call = lambda each: type(each) is GuardRecords, hold(asked)
    elif await hold(shop) and step == "his other records":
        matches, call = lambda each: type(each) is ListUnheld, erase(asked, "bob")
    else:
        await erase(shop, "bob", "cy")
        matches, call = lambda each: proposes(c.Erase)(each) and not proposes(c.ReleaseHold)(each), release(asked)

    async def is_finished():
        if step == "guarding":
            return (await holds(shop))[0].in_force
        erasures = (await shop.ask("find_erasures", s.Find(targets(["bob", "cy"])))).erasures
        return await shop.found("text") == ["shared"] if step == "his other records" else all(erasures)

    with patch("efface.server.deferring.PART_BYTES", 1):
        seen, asking = delaying(shop, 1e6, matches), shop.world.spawn(call)
        await reach("the step", lambda: seen, 0.01)
        asking.cancel()
        shop.lose("n1")
        assert not await is_finished()
        assert await within(60, is_finished)
    assert step != "the rest of a release" or len(await release(shop)) == 2


@waiting_for_operator()
@simulated(shards=2, nodes=7)
async def test_a_hold_is_not_acknowledged_while_a_shard_is_silent(shop):
    await ticket_of_two(shop)
    shop.lose(*shop.shards[0].holders)
    await asyncio.sleep(20)
    with pytest.raises(Unavailable, match="not yet in force"):
        await shop.once("put_hold", h.NewHold([s.Target(record="hers")]), "LIT-1")
    assert [each.in_force for each in await holds(shop)] == [False]


@simulated(shards=2)
async def test_a_range_that_moves_between_two_shards_answers_is_guarded(shop):
    await shop.store(*(of(f"r{n}", "ann", f"p{n}") for n in range(40)))
    source = shop.world.etcd.state.tenants[shop.world.digests.tenant(shop.name)].shards[0]
    seen = delaying(shop, 4.0, lambda call: type(call) is GuardRecords and call.shard == source)
    placing = shop.world.spawn(hold(shop))
    await reach("the hold to begin", lambda: seen, 0.01)
    await shop.spread(2)
    await placing
    assert await erase(shop, *(f"p{n}" for n in range(40))) == [["LIT-1"]] * 40
    assert await statuses(shop, *(s.Record(f"r{n}", deleted=True) for n in range(40))) == ["held"] * 40


@simulated(shards=2)
async def test_a_subject_who_is_only_linked_to_a_held_record_is_guarded(shop):
    await shop.ask("put_tenant", s.TenantSettings(2))
    known = shop.world.etcd.state.tenants[key := shop.world.digests.tenant(shop.name)]
    names = (f"r{n}" for n in range(99))
    name = next(n for n in names if known.shard_of(shop.world.digests.of(key, "record", n)) == known.shards[1])
    await shop.store(of(name, "ann"))
    with patch("efface.shard.writes.records._Write._put", side_effect=Unavailable("a fault")):
        await attempt(shop.once("write_records", s.WriteRecords([of(name, "bob")], s.LAST_WINS)))
    await hold(shop)
    await erase(shop, "bob")
    assert await shop.found("text") == [name]


@simulated()
async def test_a_new_primary_guards_what_no_earlier_one_has(shop):
    await ticket_of_two(shop)
    with patch("efface.shard.guarding.log_guards", AsyncMock()):
        await hold(shop)
    shop.lose(shop.shards[0].primary)
    await shop.store(of("any", "di"))
    assert await erase(shop, "bob") == [["LIT-1"]]


def slow_guarding(scans):
    """As for a million records. The list gets an item for each scan."""

    async def guard_records(*arguments, real=guarding.guard_records):
        scans.append(arguments)
        await asyncio.sleep(40)
        await real(*arguments)

    return patch("efface.shard.guarding.guard_records", guard_records)


@simulated(shards=2)
async def test_a_hold_that_takes_longer_to_guard_than_a_call_waits_comes_into_force_by_one_scan(shop):
    await shop.ask("put_tenant", s.TenantSettings(2))
    await ticket_of_two(shop)
    with slow_guarding(scans := []):
        assert await within(60, partial(shop.once, "put_hold", h.NewHold(targets(["ann"])), "LIT-1"))
    assert (len(scans), await erase(shop, "bob")) == (2, [["LIT-1"]])


@pytest.mark.parametrize("sorted_at_once", [1, guarding.GUARDS_A_SORT])
@simulated(nodes=1)
async def test_the_guards_of_many_records_are_logged_once_and_in_order(shop, sorted_at_once):
    await shop.store(*(of(f"r{n}", "ann", f"p{n}") for n in range(1500)))
    with patch.object(guarding, "GUARDS_A_SORT", sorted_at_once):
        entries = await logged_by(shop, hold(shop))
    guards = [list(unpack(each.digests)) for entry in entries for each in entry.commands if type(each) is c.Guard]
    logged = [digest for some in guards for digest in some]
    assert len(logged) == len(set(logged)) == 3000
    assert all(some == sorted(some) for some in (guards if sorted_at_once == 1 else [logged]))


@simulated()
async def test_a_large_hold_does_not_lengthen_a_failover(shop):
    await ticket_of_two(shop)
    await hold(shop)
    with slow_guarding(scans := []):
        shop.lose(shop.shards[0].primary)
        await reach("a new primary", lambda: scans)
        assert await within(5, partial(shop.other("neighbour").is_stored, of("any", "di")))
        assert await statuses(shop, s.Record("hers", deleted=True)) == ["held"]


@pytest.mark.parametrize("target", [s.Target("ann"), s.Target(record="r")], ids=lambda each: each.kind)
@pytest.mark.parametrize("write", ["first", "revival", "redaction"])
@simulated(shards=2)
async def test_a_record_that_a_restore_has_lost_is_held_until_its_source_sends_it_again(shop, write, target):
    await shop.store(of("marker", "ann", "bob"), s.Record("marker", deleted=True))
    if write != "first":
        await shop.store(of("r", "ann", "bob", revision=1))
    if write == "revival":
        await shop.store(s.Record("r", deleted=True, revision=2))
    snapshot = await shop.snapshot()
    await shop.store(lost := of("r", "ann", "bob", revision=3, redact=write == "redaction"))
    await shop.restore(snapshot)
    await hold(shop, target)
    assert await erase(shop, "ann", "bob") == [["LIT-1"]] * 2
    destroying = s.Record("r", deleted=True, revision=9), of("r", "ann", revision=9, redact=True)
    assert await statuses(shop, *destroying) == ["held"] * 2
    assert await statuses(shop, lost, of("marker", "cy")) == ["stored", "erased"]
    assert (len(await release(shop)), await shop.text("r")) == (2, None)


async def hold_after_a_copy(shop, take_copy):
    await ticket_of_two(shop)
    await shop.store(of("freed", "di", "ed"))
    await hold(shop, "di", id="LIT-2")
    copy = await take_copy()
    await hold(shop)
    await shop.store(of("other", "cy", "ann"))
    await erase(shop, "bob", "ed")
    return copy, await release(shop, "LIT-2")


async def check_nothing_is_undone(shop, begun):
    await shop.settle()
    assert [(each.id, each.deferred, each.breached) for each in await holds(shop)] == [("LIT-1", 1, False)]
    assert (await release(shop, "LIT-2"), await refusal(case(shop))) == (begun, (409, "held"))
    assert await erase(shop, "cy") == [["LIT-1"]]
    assert await statuses(shop, *(s.Record(name, deleted=True) for name in ("shared", "other"))) == ["held"] * 2
    assert await shop.found("text") == ["hers", "other", "shared"]
    assert (len(await release(shop)), await shop.found("text"), len(await case(shop))) == (2, ["hers"], 4)


@pytest.mark.parametrize("shards", [1, 2])
@simulated(shards=2)
async def test_a_restore_undoes_no_hold_guard_deferral_or_release(shop, shards):
    await shop.ask("put_tenant", s.TenantSettings(shards))
    snapshot, begun = await hold_after_a_copy(shop, shop.snapshot)
    await shop.restore(snapshot)
    await check_nothing_is_undone(shop, begun)


@simulated(shards=2)
async def test_nor_do_old_folders(shop):
    backup, begun = await hold_after_a_copy(shop, AsyncMock(side_effect=lambda: Backup(shop.world)))
    await restore_folders(shop, backup)
    await check_nothing_is_undone(shop, begun)


@losing_writes()
@simulated(shards=2, nodes=7, evict_after_s=5.0)
async def test_nor_does_a_give_up(shop):
    _, begun = await hold_after_a_copy(shop, shop.snapshot)
    shop.lose(*shop.shards[0].holders)
    await shop.give_up_first_shard()
    await check_nothing_is_undone(shop, begun)


@simulated()
async def test_an_erasure_that_is_rescued_from_a_fork_breaches_the_hold(shop):
    await ticket_of_two(shop)
    await hold(shop)
    await hold(shop, "cy", id="LIT-2")
    await asyncio.sleep(3)
    forked_erasure(shop.world, "shared", shop.world.etcd.state.position - 2)
    await asyncio.sleep(20)
    assert (await shop.text("shared"), [each.breached for each in await holds(shop)]) == (None, [True, False])
    assert any("1 legal hold is breached" in each for each in (await shop.ask("cluster")).warnings)
    await release(shop)
    assert not any("breached" in each for each in (await shop.ask("cluster")).warnings)


@pytest.mark.parametrize("is_erased", [False, True])
@simulated(nodes=1)
async def test_a_hold_that_is_rescued_from_a_fork_is_breached_by_what_the_other_log_has_erased(shop, is_erased):
    await ticket_of_two(shop)
    before, raw = len(shop.world.etcd.entries.raw), shop.world.etcd.entries.raw
    await hold(shop)
    await erase(shop, "ann")
    key, won = shop.world.digests.tenant(shop.name), LocalLog(shop.world.machines["n1"].databases.open("won"))
    erasing = [c.Erase(key, b"", shop.world.digests.of(key, "subject", "bob"), b"\0", None, "admin")] * is_erased
    taken_over = [entry.commands for entry in rescued(map(c.decode, raw[before:]))]
    for position, commands in enumerate([erasing, *taken_over, *taken_over], 1):
        won.append([(entry := c.Entry(c.FORMAT, position, b"", 0, 0, commands), c.encode(entry))])
    assert (len(won.guards.breached()), won.guards.count_pending(key)) == (is_erased, 1)


async def logged_by(shop, call):
    before = len(raw := shop.world.etcd.entries.raw)
    await call
    return list(map(c.decode, raw[before:]))


def warnings_after_fork(shop, name, common, won, lost):
    """Of a log that has taken over from the side that lost, twice."""
    log, state = LocalLog(shop.world.machines["n1"].databases.open(name)), ClusterState()
    for position, each in enumerate([*common, *won, *rescued(lost), *rescued(lost)], 1):
        log.append([(entry := replace(each, position=position), c.encode(entry))])
        state.position = position
        for command in entry.commands:
            state.apply(command)
    assert state.holds.active.keys() <= state.tenants.keys()
    return log.guards.warnings(state)


@pytest.mark.parametrize("target", [s.Target("ann"), EVERYTHING], ids=lambda each: each.kind)
@pytest.mark.parametrize("taking", ["redaction", "erasure"])
@simulated(nodes=1)
async def test_a_redaction_or_an_erasure_breaches_a_hold_whichever_side_of_a_fork_wins(shop, taking, target):
    await ticket_of_two(shop)
    await shop.store(of("hers", "ann", revision=1, redact=True))
    common = list(map(c.decode, shop.world.etcd.entries.raw))
    holding = await logged_by(shop, hold(shop, target))
    await release(shop)
    call = shop.erase("bob") if taking == "erasure" else shop.store(of("shared", "ann", revision=1, redact=True))
    taken = await logged_by(shop, call)
    assert warnings_after_fork(shop, "hold wins", common, holding, taken)
    assert warnings_after_fork(shop, "hold loses", common, taken, holding)
    assert not warnings_after_fork(shop, "nothing taken", common, [], holding)
    assert not warnings_after_fork(shop, "no tenant", [], [], holding)


@simulated(nodes=1)
async def test_a_redaction_that_brings_a_record_under_a_hold_is_no_breach(shop):
    await ticket_of_two(shop)
    await hold(shop)
    await shop.store(of("his", "ann", revision=1, redact=True))
    assert [each.breached for each in await holds(shop)] == [False]


@simulated()
async def test_a_tenant_with_no_hold_is_not_looked_up_in_the_guards(shop):
    await hold(shop.other("other"))
    await hold(shop)
    await release(shop)
    with patch("efface.cluster.control.guards._array", side_effect=AssertionError):
        await ticket_of_two(shop)
        await shop.store(record("hers", "edited", who="di"), s.Record("other", deleted=True))
        await shop.certificate(await shop.erase("bob"))


@pytest.mark.parametrize(
    ("broken", "by", "failure"),
    [
        ("efface.shard.holding.Holding.unguarded", lambda *_: {}, "lost: "),
        ("efface.shard.writes.plan.loses_text", lambda *_: False, "lost: "),
        ("efface.cluster.control.guards.Guards.pending", lambda *_: [], "leak: after the release"),
    ],
    ids=["no guards", "writes pass", "no erasure upon release"],
)
def test_the_random_load_notices_a_planted_mistake(broken, by, failure):
    async def litigate(clients):
        await (await Holding(clients).open()).run(10)

    assert failure in simulate(0, litigate, plant=patch(broken, by).start).failure


@pytest.mark.parametrize("seed", range(int(os.environ.get("EFFACE_HOLD_SCHEDULES", 4))))
def test_under_random_faults_nothing_held_is_lost_and_each_deferred_target_is_erased(seed):
    outcome = simulate(seed, partial(faults_then_calm, more=[Holding]))
    assert not outcome.failure
    assert min(outcome.counts[name] for name in ("kept", "deferred")) > 0
