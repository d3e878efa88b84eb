"""Aliases, and privacy requests across tenants."""

import asyncio
from collections import Counter

import pytest
from msgspec.structs import replace

from efface.api import limits
from efface.api import requests as r
from efface.api import schemas as s
from efface.base.aliases import alias_digest
from efface.base.errors import Refused, Unavailable
from efface.base.hidden_records import hidden_key
from efface.bundle.recovery_records import DELETION_ORDER, Did, RecoveryRecord
from efface.bundle.recovery_segments import naming, recovery_records_in, rows_of, without_people
from efface.shard.matching import MatchSubjects
from tests.simulation.bundling import Backup
from tests.simulation.folders import restore_folders
from tests.simulation.lineage.test_artifact_subjects import (
    KEEP_S,
    answer,
    anywhere,
    asker,
    copies_of_hidden,
    is_traceless,
)
from tests.simulation.plain import record, summary
from tests.simulation.scripted import losing_writes, reach, simulated, waiting_for_operator, within
from tests.simulation.words import make_word
from tests.simulation.writes.test_following import as_parent, note

ADA = "ada@example.org"


async def alias(shop, subject, *aliases, revision=1):
    return (await shop.ask("put_aliases", r.Aliases(subject, list(aliases), revision))).status


def erasure(*subjects, id="DSR-1", tenants="*", type="erasure"):
    return r.NewRequest(id=id, type=type, subjects=list(subjects or [ADA]), tenants=tenants)


async def dry_run(shop, *subjects, tenants="*"):
    return await shop.ask(
        "create_request", r.NewRequest(subjects=list(subjects or [ADA]), tenants=tenants, dry_run=True)
    )


async def matches(shop, *subjects, tenants="*"):
    return [(each.tenant, each.subject) for each in (await dry_run(shop, *subjects, tenants=tenants)).matches]


async def completed(shop, id="DSR-1"):
    async def look():
        return (status := await shop.once("get_request", id=id)).state == "complete" and status

    return await reach("a request to complete", look)


async def refusal(asking):
    with pytest.raises(Refused) as caught:
        await asking
    return caught.value.status, caught.value.code


async def data(shop, id="DSR-1", limit=100):
    """Each item's tenant and id, and whether it is shared."""
    found, cursor = [], None
    while True:
        page = await shop.ask("request_data", r.DataPage(cursor=cursor, limit=limit), id)
        assert len(page.records + page.artifacts) <= limit
        found += [(each.tenant, each.id, each.shared) for each in page.records + page.artifacts]
        if (cursor := page.next) is None:
            return sorted(found)


async def as_token(shop, token, name, request=None, id=""):
    return await shop.world.ask(name, shop.name, request, id, token=token.token.encode())


@anywhere
@simulated(shards=2)
async def test_her_address_erases_her_in_each_tenant_that_has_it_as_a_subject_or_an_alias(shop, is_remote):
    ada, by_address, other = await asker(shop, is_remote), shop.other("by address"), shop.other("other")
    await shop.store(*(record(f"hers{n}", "text", who=ada) for n in range(5)), record("his", "text"))
    await by_address.store(record("hers", "text", who="Ada@Example.org"))
    await other.store(record("another's", "text", who=ada))
    assert await alias(shop, ada, "Ada <ADA@example.org>") == "stored"
    assert await matches(shop) == [("by address", ADA), ("tenant", ada)]
    assert await shop.ask("get_request", id="DSR-1") is None
    status = await shop.ask("create_request", erasure())
    assert (status.found, status.records, status.tenants, status.held, len(status.erasures)) == (True, 6, 2, 0, 2)
    assert [await each.found("text") for each in (shop, by_address, other)] == [["his"], [], ["another's"]]
    assert await completed(shop) == replace(status, state="complete")
    case = await shop.ask("certificates", s.CaseQuery(reference="DSR-1"))
    assert len(case.certificates) == 2
    events = (await shop.ask("events", s.Page())).events
    assert {(each.erasure, *each.references) for each in events} == {(each, "DSR-1") for each in status.erasures}
    assert "request" in [each.action for each in (await shop.ask("audit", s.Period())).entries]
    assert await other.is_stored(record("new", "text", who=ADA))  # a tenant with no match has no tombstone


@simulated(encrypt=False)
async def test_an_alias_is_nowhere_in_the_clear_and_its_digest_goes_with_her(shop):
    word = make_word("u", 77)
    await alias(shop, "user-17", address := f"{word}@example.org")
    await shop.snapshot()
    await shop.ask("create_request", erasure(address, id="LOOK", type="access"))
    assert await is_traceless(shop, word)
    digest = alias_digest(shop.world.digests, shop.world.digests.tenant(shop.name), address)

    def copies():
        disks = [machine.disk for machine in shop.world.machines.values()]
        return sum(digest in disk.read_file(path) for disk in disks for path in disk.paths())

    assert copies()
    await shop.ask("create_request", erasure(address))
    await completed(shop)
    assert not copies()
    assert await is_traceless(shop, word)


def test_her_erasure_takes_her_aliases_out_of_the_recovery_records_and_leaves_a_cascade():
    tenant, her, order = b"t" * 16, b"h" * 16, tuple(range(DELETION_ORDER))
    hidden = RecoveryRecord(hidden_key(her), Did.DELETE, 1, her, (*order, 1, 111, 222))
    cascaded = RecoveryRecord(b"k" * 16, Did.DELETE, 1, her, (*order, 1))
    rows = rows_of([(tenant, hidden), (tenant, cascaded)])
    left = [replace(hidden, subjects=None, order=order), replace(cascaded, subjects=None)]
    assert recovery_records_in(without_people(rows, naming(rows, {her}))) == {tenant: left}


@simulated(nodes=1)
async def test_aliases_are_replaced_by_revision_and_refused_once_she_is_erased(shop):
    assert await alias(shop, "u1", "old@example.org", revision=2) == "stored"
    assert await alias(shop, "u1", ADA, "+44 20 7946 0958", revision=4) == "stored"
    assert await alias(shop, "u1", "old@example.org", revision=3) == "stale"
    assert await alias(shop, "u1", ADA, "+44 20 7946 0958", revision=4) == "stored"
    assert [await matches(shop, each) for each in (ADA, "+442079460958")] == 2 * [[("tenant", "u1")]]
    assert await matches(shop, "old@example.org") == []
    assert await alias(shop, "u1", revision=5) == "stored"
    assert (await alias(shop, "u1", ADA, revision=4), await matches(shop)) == ("stale", [])
    await shop.erase("u1")
    assert (await alias(shop, "u1", ADA, revision=6), await matches(shop)) == ("erased", [])
    await shop.erase(everything=True)
    assert await alias(shop, "u2", ADA) == "erased"


@simulated(nodes=1)
async def test_an_id_matches_itself_and_its_owner_in_one_step_and_near_subjects_are_only_counted(shop):
    await shop.ask("put_tenant", s.TenantSettings(subject_match="exact"))
    await shop.store(record("deleted", "text", who=ADA), record("near", "text", who="a.da@example.org"))
    await shop.store(record("capitals", "text", who="Ada@example.org"), s.Record("deleted", deleted=True))
    await alias(shop, "u1", "ADA@example.org")
    await alias(shop, "u2", "u1")
    assert await matches(shop) == [("tenant", ADA), ("tenant", "u1")]
    status = await shop.ask("create_request", erasure())
    assert (status.near, status.records, len(status.erasures)) == (3, 0, 2)  # the third has her id as an alias
    assert await shop.found("text") == ["capitals", "near"]
    assert await matches(shop, "u1", tenants=["tenant"]) == [("tenant", "u2")]


@simulated(shards=2)
async def test_an_alias_of_two_subjects_is_refused_until_the_officer_names_one(shop):
    one, two = await asker(shop, False), await asker(shop, True)
    for who in one, two:
        await shop.store(record(f"of {who}", "text", who=who))
        await alias(shop, who, ADA)
    with pytest.raises(r.Ambiguous) as caught:
        await shop.ask("create_request", erasure())
    assert caught.value.matches == [s.Match("tenant", who) for who in sorted([one, two])]
    assert (await dry_run(shop)).ambiguous
    assert (await shop.ask("get_request", id="DSR-1"), len(await shop.found("text"))) == (None, 2)
    await shop.ask("create_request", erasure(one, tenants=["tenant"]))
    assert (await shop.found("text"), await matches(shop)) == ([f"of {two}"], [("tenant", two)])


@simulated(nodes=1)
async def test_bad_input_is_refused_and_changes_nothing(shop):
    await shop.store(record("hers", "text", who="user-1717"))
    await alias(shop, "user-1717", ADA)
    good = {"id": "DSR-1", "type": "erasure", "subjects": [ADA], "tenants": "*"}
    for wrong, code in [
        ({"subjects": ["user-1717"]}, "invalid_request"),
        ({"subjects": [ADA, "020 7946 0958"], "tenants": ["tenant", "other"]}, "invalid_request"),
        ({"subjects": [f"{ADA}, ben@example.org"]}, "several_people"),
        ({"subjects": [ADA] * (limits.REQUEST_SUBJECTS + 1)}, "invalid_request"),
        ({"id": "for ben@example.org"}, "invalid_request"),
        ({"id": "about user-1717"}, "bad_reference"),
        *(({name: value}, "invalid_request") for name, value in [("id", " "), ("id", None), ("type", None)]),
        *(({"tenants": value}, "invalid_request") for value in ([], ["*"], "tenant")),
    ]:
        assert await refusal(shop.ask("create_request", good | wrong)) == (400, code), wrong
    for wrong in {"subject": "u1", "aliases": [ADA]}, {"subject": "u1", "aliases": [" "], "revision": 1}:
        assert await refusal(shop.ask("put_aliases", wrong)) == (400, "invalid_request")
    assert await refusal(alias(shop, "u1", f"{ADA}; ben@example.org")) == (400, "several_people")
    assert (await shop.found("text"), await shop.ask("get_request", id="DSR-1")) == (["hers"], None)


@simulated(nodes=1)
async def test_a_request_that_matches_nobody_is_never_complete_and_blocks_nothing(shop):
    await shop.store(record("hers", "text", who="user-17"))
    await shop.erase(ADA)  # as a privacy tool did before
    status = await shop.ask("create_request", erasure(ADA, "ben@example.org", tenants=["tenant", "tenatn"]))
    assert (status.state, status.found, status.erasures, status.unknown_tenants) == ("unmatched", False, [], 1)
    assert await shop.is_stored(record("his", "text", who="ben@example.org"))
    assert await shop.ask("create_request", erasure("ben@example.org", ADA, tenants=["tenatn", "tenant"])) == status
    await shop.ask("put_custodian", {"tenants": ["tenant"]}, id="table")
    assert (await shop.ask("create_request", erasure(id="DSR-2"))).found is None
    assert (await shop.ask("create_request", erasure(id="DSR-3", tenants=["other"]))).found is False


@simulated()
async def test_a_repeat_never_matches_again_and_another_body_is_refused(shop):
    await alias(shop, "u1", ADA)
    first = await shop.ask("create_request", erasure())
    await shop.store(record("back", "text", who="u2"))
    assert await alias(shop, "u2", ADA) == "stored"
    assert (await shop.ask("create_request", erasure())).erasures == first.erasures
    for other in erasure(type="access"), erasure(tenants=["tenant"]), erasure(ADA, "ben@example.org"):
        assert await refusal(shop.ask("create_request", other)) == (409, "request_differs")
    assert await shop.found("text") == ["back"]


@simulated()
async def test_of_requests_that_race_for_an_id_only_one_erases(shop):
    people = [f"p{number}@example.org" for number in range(6)]
    await shop.store(*(record(who, "text", who=who) for who in people))
    nodes = 2 * list(shop.world.machines)
    asking = [shop.through(node).ask("create_request", erasure(who)) for node, who in zip(nodes, people, strict=True)]
    replies = await asyncio.gather(*asking, return_exceptions=True)
    losers = [
        who for who, reply in zip(people, replies, strict=True) if getattr(reply, "code", "") == "request_differs"
    ]
    assert (len(losers), await shop.found("text")) == (5, losers)


@simulated()
async def test_its_state_is_that_of_its_least_advanced_erasure(shop):
    await shop.other("outside").store(record("hers", "text", who=ADA))
    await shop.store(record("hers", "text", who=ADA))
    await shop.ask("put_custodian", {"tenants": ["outside"]}, id="table")
    erasures = (await shop.ask("create_request", erasure())).erasures
    states = sorted([(await shop.status_after(20, each)).state for each in erasures])
    assert (states, (await shop.ask("get_request", id="DSR-1")).state) == (["complete", "verifying"], "verifying")


@pytest.mark.parametrize(
    ("aliases", "tenants", "state"),
    [([ADA], "*", "verifying"), ([ADA], ["tenant"], "complete"), ([], "*", "complete")],
)
@simulated()
async def test_it_waits_for_an_earlier_erasure_that_may_have_taken_the_alias(shop, aliases, tenants, state):
    await (outside := shop.other("outside")).store(record("hers", "text", who="u1"))
    await shop.store(record("hers", "text", who=ADA))
    await alias(outside, "u1", *aliases)
    await shop.ask("put_custodian", {"tenants": ["outside"]}, id="table")
    assert (await outside.status_after(20, await outside.erase("u1"))).state == "verifying"
    [own] = (await shop.ask("create_request", erasure(tenants=tenants))).erasures
    assert (await shop.status_after(20, own)).state == "complete"
    while sweep := (await shop.ask("custodian_work", {"skip": 0}, id="table")).sweep:  # and none of its tasks
        await shop.ask("custodian_receipts", {"results": [{"token": sweep, "remaining": 0}]}, id="table")
    assert (await shop.ask("get_request", id="DSR-1")).state == state
    await shop.ask("retire_custodian", {"abandon": True}, id="table")
    await completed(shop)


@pytest.mark.parametrize("limit", [1, 3, 100])
@anywhere
@simulated(shards=2)
async def test_access_gives_her_records_and_artifacts_and_marks_what_stems_from_others(shop, is_remote, limit):
    ada = await asker(shop, is_remote)
    await alias(shop, ada, ADA)
    await shop.other("second").store(record("hers", "text", who=ADA))
    await shop.store(*(record(f"hers{n}", "text", who=ada) for n in range(5)), record("his", "text"))
    await shop.store(
        s.Record("both", [ada, "ben"]), s.Record("article", impersonal=True), s.Record("hers4", deleted=True)
    )
    await shop.store(answer("asked", "text", ada, parents=["article"]), answer("asked by two", "text", ada, "ben"))
    await shop.store(
        summary("mixed", ["hers0", "his"], "text"), note("own", "text", "hers1"), note("of his", "x", "his")
    )
    await shop.store(note("copy", "text", await as_parent(shop, "mixed")), summary("unbuilt", ["hers0"]))
    status = await shop.ask("create_request", erasure(type="access"))
    assert (status.state, status.records, status.erasures) == ("complete", 6, [])
    own, shared = ["asked", "own", *(f"hers{n}" for n in range(4))], ["asked by two", "both", "copy", "mixed"]
    expected = [("second", "hers", False), *(("tenant", name, name in shared) for name in sorted(own + shared))]
    assert await data(shop, limit=limit) == expected
    await shop.erase(ada)
    assert await data(shop) == expected[:1]
    await shop.ask("create_request", erasure(id="DSR-2"))
    assert await refusal(data(shop, "DSR-2")) == (409, "not_access")
    assert await refusal(shop.ask("request_data", r.DataPage(cursor="00"), "DSR-1")) == (400, "bad_cursor")


@simulated(nodes=1)
async def test_she_is_matched_by_an_answer_alone(shop):
    await shop.store(answer("asked", "text", ADA))
    status = await shop.ask("create_request", erasure())
    assert (status.found, status.records, await shop.found("text")) == (True, 0, [])


@simulated(nodes=1)
async def test_a_plain_erasure_follows_no_alias_but_shows_its_owner_as_near(shop):
    await shop.store(record("hers", "text", who="user-17"), record("his", f"ask {ADA}"))
    await alias(shop, "user-17", ADA)
    asked = s.Preview([s.Target("Ada@example.org")])
    assert (await shop.ask("preview", asked)).results[0].near == ["user-17"]
    await shop.certificate(await shop.erase(ADA))
    assert (await shop.found("text"), (await shop.ask("near", asked)).near) == (["hers"], [["user-17"]])
    [its] = (await shop.ask("create_request", erasure())).erasures
    assert (await shop.found("text"), (await shop.ask("remains", id=its)).mentions) == ([], ["his"])


@simulated(deleted_keep_s=KEEP_S)
async def test_aliases_outlast_markers_restarts_and_answers_until_they_are_cleared(shop):
    await alias(shop, "u1", ADA)
    await shop.store(answer("asked", "text", "u1"))
    await shop.store(s.Artifact("asked", deleted=True))
    await asyncio.sleep(5 * KEEP_S)
    for machine in shop.world.machines.values():
        machine.kill(power=True)
        machine.start()
    assert await matches(shop) == [("tenant", "u1")]
    await alias(shop, "u1", revision=2)
    assert await within(200, lambda: not copies_of_hidden(shop, "u1"), 2)


@simulated(shards=3)
async def test_matches_are_whole_while_a_tenant_is_spread(shop):
    people = [f"u{number:02}" for number in range(16)]
    for who in people:
        await alias(shop, who, f"{who}@example.org")
    spreading, revision = shop.world.spawn(shop.spread(3)), 1
    while not spreading.done():
        who = people[revision % 16]
        assert await alias(shop, who, f"{who}@example.org", revision=revision) == "stored"
        assert await matches(shop, *(f"{who}@example.org" for who in people)) == [("tenant", who) for who in people]
        revision += 1
    assert revision > 2


@simulated(shards=2)
async def test_a_range_that_moves_between_two_shards_answers_is_asked_for_again(shop):
    people = [f"u{number:02}" for number in range(16)]
    for who in people:
        await alias(shop, who, f"{who}@example.org")
    known = shop.world.etcd.state.tenants[shop.world.digests.tenant(shop.name)]
    source, rounds = known.shards[0], []

    def hold_up_the_source(_, __, call):
        if type(call) is MatchSubjects and call.shard == source:
            rounds.append(call.tenants)
            return 4.0 if call.tenants is None else 0
        return 0

    shop.world.wires.taps.append(hold_up_the_source)
    matching = shop.world.spawn(matches(shop, *(f"{who}@example.org" for who in people)))
    await reach("the match to begin", lambda: rounds, 0.05)
    await shop.spread(2)
    assert await matching == [("tenant", who) for who in people]
    assert rounds[-1] == [shop.world.digests.tenant(shop.name)]


async def change_after_a_copy(shop, is_remote, take_copy):
    ada = await asker(shop, is_remote)
    await shop.store(record("hers", "text", who=ada))
    await alias(shop, ada, "old@example.org")
    await alias(shop, "cleared", "cleared@example.org")
    await alias(shop, "gone", "gone@example.org")
    copy = await take_copy()
    await alias(shop, ada, ADA, revision=5)
    await alias(shop, "cleared", revision=2)
    await alias(shop, "new", "new@example.org")
    return ada, copy, await shop.ask("create_request", erasure("gone@example.org", id="EARLIER"))


async def check_nothing_is_undone(shop, ada, earlier):
    await shop.settle()
    assert await matches(shop, "old@example.org", "cleared@example.org", "gone@example.org") == []
    assert await alias(shop, ada, "old@example.org", revision=4) == "stale"
    assert await matches(shop) == [("tenant", ada)]
    assert await matches(shop, "new@example.org") in ([("tenant", None)], [("tenant", "new")])
    assert await completed(shop, "EARLIER") == replace(earlier, state="complete")
    assert len((await shop.ask("create_request", erasure(ADA, "new@example.org"))).erasures) == 2
    assert (await shop.found("text"), await alias(shop, "new", revision=9)) == ([], "erased")
    assert (await shop.ask("create_request", erasure("nobody@example.org", id="LATER"))).found is None
    await completed(shop)


@anywhere
@simulated(shards=2)
async def test_a_restore_undoes_no_request_and_no_change_of_aliases(shop, is_remote):
    ada, snapshot, earlier = await change_after_a_copy(shop, is_remote, shop.snapshot)
    await shop.restore(snapshot)
    await shop.settle()
    await shop.restore(snapshot)
    await check_nothing_is_undone(shop, ada, earlier)


@anywhere
@simulated(shards=2)
async def test_nor_do_old_folders(shop, is_remote):
    async def back_up():
        return Backup(shop.world)

    ada, backup, earlier = await change_after_a_copy(shop, is_remote, back_up)
    await restore_folders(shop, backup)
    await check_nothing_is_undone(shop, ada, earlier)


@losing_writes()
@simulated(shards=2, nodes=7, evict_after_s=5.0)
async def test_nor_does_a_give_up(shop):
    ada, _, earlier = await change_after_a_copy(shop, False, shop.snapshot)
    shop.lose(*shop.shards[0].holders)
    await shop.give_up_first_shard()
    await check_nothing_is_undone(shop, ada, earlier)


@waiting_for_operator()
@simulated(shards=2, nodes=7)
async def test_an_erased_tenant_is_skipped_and_a_silent_shard_stops_the_request(shop):
    erased, silent = shop.other("erased"), shop.other("silent")
    for each in shop, silent, erased:
        await each.store(record("hers", "text", who=ADA))
    await erased.erase(everything=True)
    assert await matches(shop) == [("silent", ADA), ("tenant", ADA)]
    shop.lose(*silent.shards[0].holders)
    await asyncio.sleep(20)
    with pytest.raises(Unavailable, match="cannot say now"):
        await shop.once("create_request", erasure())
    assert (await shop.ask("get_request", id="DSR-1"), await shop.found("text")) == (None, ["hers"])
    assert (await shop.ask("create_request", erasure(tenants=["tenant", "erased"]))).tenants == 1


@simulated(nodes=1)
async def test_a_confined_token_has_its_own_tenant_and_its_own_ids(shop):
    for each in shop, (other := shop.other("other")):
        await each.store(record("hers", "text", who="u1"))
        await alias(each, "u1", ADA)
    own, others = [
        await shop.ask("create_token", {"roles": ["erase", "read"], "tenant": n}) for n in ("tenant", "other")
    ]
    assert (await shop.ask("create_request", erasure(type="access"))).tenants == 2
    assert await refusal(as_token(shop, own, "get_request", id="DSR-1")) == (404, "unknown_request")
    assert await refusal(as_token(shop, own, "create_request", erasure(tenants=["other"]))) == (403, "forbidden")
    await as_token(shop, others, "create_request", erasure("u1", type="access"))
    page = await as_token(shop, others, "request_data", r.DataPage(), "DSR-1")
    assert [each.tenant for each in page.records] == ["other"]
    assert await refusal(as_token(shop, own, "request_data", r.DataPage("other"), "DSR-1")) == (403, "forbidden")
    assert await refusal(as_token(shop, own, "get_request", r.Owner("other"), "DSR-1")) == (403, "forbidden")
    status = await as_token(shop, own, "create_request", erasure())
    assert (await shop.ask("get_request", r.Owner("tenant"), "DSR-1")).erasures == status.erasures
    assert (await shop.found("text"), await other.found("text")) == ([], ["hers"])
    for role in "erase", "read", "audit":
        token = await shop.ask("create_token", {"role": role})
        assert await refusal(as_token(shop, token, "request_data", r.DataPage(), "DSR-1")) == (403, "forbidden")
    assert await refusal(as_token(shop, token, "create_request", erasure())) == (403, "forbidden")
    assert (await as_token(shop, token, "get_request", id="DSR-1")).type == "access"


@simulated(shards=3)
async def test_a_match_is_one_call_to_each_shard_and_is_bounded(shop):
    await asyncio.gather(*(alias(shop.other(f"t{number}"), "u1", ADA) for number in range(30)))
    asked = Counter()
    shop.world.wires.taps.append(lambda _, __, call: asked.update([call.shard] if type(call) is MatchSubjects else []))
    assert (await shop.ask("create_request", erasure(type="access"))).tenants == 30
    assert asked == {0: 1, 1: 1, 2: 1}
    limits.REQUEST_MATCHES = 29  # the script has a process of its own
    assert await refusal(shop.ask("create_request", erasure(id="DSR-2"))) == (413, "too_many_matches")
