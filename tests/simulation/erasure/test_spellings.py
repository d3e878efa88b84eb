"""One person under many spellings, and what an erasure of them would leave."""

import asyncio

import pytest

from efface.api import schemas as s
from efface.base.errors import Refused, Unavailable
from efface.cluster.control import commands as c
from efface.engine import traces
from efface.engine.storage.segment_store import SegmentStore
from tests.simulation.plain import Plain, record, summary
from tests.simulation.scenarios import TENANT, delay, is_a, scenario

ANN = "ann@x.org"


def subjects(*names):
    return [s.Target(subject=name) for name in names]


async def preview(plain, *names):
    return await plain.ask("preview", s.Preview(subjects(*names)))


async def refusal(call):
    with pytest.raises(Refused) as caught:
        await call
    return caught.value.status, caught.value.code


@scenario()
async def test_an_address_that_each_folding_changes_is_refused_in_every_call(clients):
    plain, dotted = Plain(clients), "\u0130\u0307PEK@x.org"
    await plain.store(record("plain", "ticket", who="\u0130PEK@x.org"))
    for name, request in [
        ("write_records", s.WriteRecords([record("dotted", "ticket", who=dotted)])),
        ("search", s.Search(text="ticket", filter=s.Filter(subject=dotted))),
        ("preview", s.Preview(subjects(dotted))),
        ("erase", s.Erase(subjects(dotted))),
    ]:
        assert await refusal(plain.ask(name, request)) == (400, "bad_address")
    assert (await preview(plain, "ipek@x.org")).results[0].records == 1


@scenario()
async def test_capitals_that_may_be_of_an_address_with_a_dotless_i_are_not_erased_as_another(clients):
    plain, hers, capitals = Plain(clients), "y\u0131ld\u0131z.ali@gmail.com", "YILDIZ.ALI@GMAIL.COM"
    await plain.store(record("hers", "ticket", who=hers), record("his", "ticket", who="ian@gmail.com"))
    for sent in capitals, f"Yildiz <{capitals}>":
        assert await refusal(plain.ask("erase", s.Erase(subjects("IAN@GMAIL.COM", sent)))) == (400, "bad_address")
    delay(clients, 10, lambda _, __, call: is_a(call, "ListNear"))
    with pytest.raises(Unavailable, match="lower case"):
        await clients.world.ask("erase", TENANT, s.Erase(subjects(capitals)))
    clients.world.wires.taps.clear()
    assert await plain.text("his")
    await plain.ask("erase", s.Erase(subjects("IAN@GMAIL.COM", capitals, hers)))
    await plain.erase(capitals)
    assert not await plain.text("hers") and not await plain.text("his")


@scenario(shards=2)
async def test_an_address_names_one_person_in_every_call(clients):
    plain = Plain(clients)
    spellings = [ANN, "Ann@X.org", "Ann Lee <ANN@x.org>", f"\u200b{ANN} "]
    await plain.store(*(record(f"r{n}", "ticket", who=who) for n, who in enumerate(spellings)))
    await plain.store(record("tagged", "ticket", who="ann+x@x.org"), s.Record("twice", spellings[1:3]))
    assert (await plain.ask("get_record", id="twice")).subjects == [ANN]
    for who in spellings:
        hits = await plain.ask("search", s.Search(text="ticket", filter=s.Filter(subject=who)))
        assert sorted(hit.record for hit in hits.hits) == ["r0", "r1", "r2", "r3"]
        assert (await plain.ask("lineage", s.LineageQuery(subject=who))).totals.records == 5
    reaches = await preview(plain, *spellings)
    assert (reaches.total.targets, reaches.total.records, reaches.results[1].near) == (1, 5, ["ann+x@x.org"])
    assert len({each.id for each in (await plain.ask("erase", s.Erase(subjects(*spellings[1:])))).erasures}) == 1
    assert [hit.record for hit in (await plain.ask("search", s.Search(text="ticket"))).hits] == ["tagged"]
    assert (await plain.put(record("late", "ticket", who="aNN@x.org"))).results[0].status == "erased"


@pytest.mark.parametrize("first", ["put_tenant", "erase", "write_records"])
def test_the_first_to_reach_the_log_fixes_the_matching_and_the_others_follow_it(first):
    @scenario()
    async def script(clients):
        world, key = clients.world, clients.world.digests.tenant("raced")
        calls = {
            "put_tenant": s.TenantSettings(subject_match="exact"),
            "erase": s.Erase(subjects("Ann@x.org")),
            "write_records": s.WriteRecords([record("r", "ticket", who=ANN)]),
        }
        nodes = dict(zip(calls, world.machines, strict=True))

        def is_late(sender, _, call):
            return is_a(call, "Propose") and sender.role == "serve" and sender.node != nodes[first]

        delay(clients, 0.3, is_late)  # every node has seen the tenant unknown before any is heard
        asked = (world.ask(name, "raced", request, node=nodes[name]) for name, request in calls.items())
        put, erased, written = await asyncio.gather(*asked, return_exceptions=True)
        assert erased.erasures and written.results
        is_exact = first == "put_tenant"
        assert world.etcd.state.tenants[key].subject_match == ("exact" if is_exact else "email")
        assert put.subject_match == "exact" if is_exact else (put.status, put.code) == (409, "subject_match_fixed")
        hits = await world.ask("search", "raced", s.Search(text="ticket"))
        assert len(hits.hits) == is_exact

    script()


def test_a_tenant_in_an_earlier_log_is_exact():
    for raw in (
        b"\x95\xa9PutTenant\xc4\x01t\xc4\x01n\x01\x00",
        b"\x97\xa5Erase\xc4\x01t\xc4\x01n\xc4\x00\xc4\x00\xc0\xa1a",
    ):
        [command] = c.decode(b"\x96\x01\x01\xc4\x00\x00\x00\x91" + raw).commands
        assert command.subject_match == "exact"


@scenario(shards=2)
async def test_an_exact_tenant_erases_one_spelling_and_shows_the_others(clients):
    world = clients.world
    await world.ask("put_tenant", "exact", s.TenantSettings(2, subject_match="exact"))
    others = [ANN, "ANN@x.org ", "Ann Lee <ann@x.org>"]
    records = [record(f"r{n}", "ticket", who=who) for n, who in enumerate(["Ann@x.org", *others, *others])]
    await world.ask("write_records", "exact", s.WriteRecords([*records, record("quote", "ANN@x.org wrote")]))
    [reach] = (await world.ask("preview", "exact", s.Preview(subjects("Ann@x.org")))).results
    assert (reach.records, reach.near, reach.near_count, reach.mentions) == (1, sorted(others), 3, ["quote"])
    await world.ask("erase", "exact", s.Erase(subjects("Ann@x.org", ANN)))
    [reach] = (await world.ask("preview", "exact", s.Preview(subjects("Ann@x.org")))).results
    assert reach.near == sorted(others[1:])


@scenario()
async def test_other_ids_stay_exact_and_are_near(clients):
    plain = Plain(clients)
    await plain.store(*(record(who, "ticket", who=who) for who in ("u1", "U1", "8052.0", "80520")))
    await plain.store(s.Record("no chunks", ["u1 ", "other"]))
    reaches = (await preview(plain, "u1", "U1", "8052", "80520.0")).results
    assert [reach.near for reach in reaches] == [["U1", "u1 "], ["u1", "u1 "], ["8052.0"], ["80520"]]
    assert [reach.records for reach in reaches] == [1, 1, 0, 0]


@scenario()
async def test_a_list_of_people_is_refused_with_nothing_changed(clients):
    plain, both = Plain(clients), "p1@example.com, p2@example.com"
    await plain.store(record("r", "ticket", who="p1@example.com"))
    for name, request in {
        "write_records": s.WriteRecords([record("fine", "ticket"), record("T-2", "ticket", who=both)]),
        "erase": s.Erase(subjects("p1@example.com", both)),
        "preview": s.Preview(subjects(both)),
        "lineage": s.LineageQuery(subject=both),
        "search": s.Search(text="ticket", filter=s.Filter(subject=both)),
    }.items():
        assert await refusal(plain.ask(name, request)) == (400, "several_people")
    assert (await plain.text("r"), await plain.text("fine")) == ("ticket", None)


@pytest.mark.parametrize(("match", "mark"), [("exact", ", "), ("email", "\N{IDEOGRAPHIC COMMA}")])
def test_a_list_that_an_earlier_release_stored_as_one_person_is_near_and_can_be_erased(monkeypatch, match, mark):
    @scenario()
    async def script(clients):
        world, both = clients.world, f"p1@example.com{mark}p2@example.com"
        await world.ask("put_tenant", "old", s.TenantSettings(subject_match=match))
        with monkeypatch.context() as earlier:
            earlier.setattr("efface.server.record_drafts.names_several", lambda _: False)
            await world.ask("write_records", "old", s.WriteRecords([record("T-2", "ticket", who=both)]))
        [reach] = (await world.ask("preview", "old", s.Preview(subjects("p1@example.com")))).results
        assert reach.near == [both]
        await world.ask("preview", "old", s.Preview(subjects(both)))  # `efface erase` begins with that
        unknown = s.Erase(subjects("p1@example.com;p2@example.com"))
        assert await refusal(world.ask("erase", "old", unknown)) == (400, "several_people")
        for _ in range(2):
            assert (await world.ask("erase", "old", s.Erase(subjects(both)))).erasures[0].found
            await asyncio.sleep(60)
        assert not (await world.ask("search", "old", s.Search(text="ticket"))).hits

    script()


@scenario(shards=2)
async def test_what_holds_the_address_is_named_before_the_erasure_and_after_it(clients):
    plain = Plain(clients)
    crowd = ["p@x.org " + "@" * (traces.MOST_MARKS // 2)] * 2
    await plain.store(
        record("own", f"I am {ANN}", who=ANN),
        record("own too", f"I am {ANN}", who="ann's other id"),
        record("quote", "Noted.", "Ann@X.org wrote:", f"> {ANN}"),
        record("cc", "Hello", meta={"cc": [f"Ann\n{ANN}"]}),
        record("crowd", *crowd, ANN),
        record("crowd without her", *crowd, "joann@x.org"),
        record("longer", f"jo{ANN} {ANN}.uk"),
        record("edited", ANN),
    )
    await plain.store(record("edited", "no more"))
    await plain.store(summary(f"profile/{ANN}", ["cc", "quote"], "of both"), summary(f"only-{ANN}", ["own"], "hers"))
    await plain.store(summary("profile/joann@x.org", ["longer"]))
    reaches = await preview(plain, "ANN@x.org", "ann's other id")
    reach, left = reaches.results[0], ["cc", "crowd", "quote"]
    assert (reach.mentions, reach.mentions_count, reaches.total.mentions) == (left, 3, 3)
    assert (reach.named_artifacts, reach.named_artifacts_count) == ([f"only-{ANN}", f"profile/{ANN}"], 2)

    erasure, _ = (await plain.ask("erase", s.Erase(subjects(ANN, "ann's other id")))).erasures
    while (await plain.ask("get_erasure", id=erasure.id)).state != "complete":
        await asyncio.sleep(0.2)
    for _ in "waiting", "rebuilt":
        assert await plain.ask("remains", id=erasure.id) == s.Remains(3, 1, left, [f"profile/{ANN}"])
        await plain.work(2)
    page = await plain.ask("report", id=erasure.id)
    assert "3 other records hold the address" in page and "quote" in page and "profile/[address]" in page
    assert ANN not in page + repr(await plain.ask("certificate", id=erasure.id))


@scenario(builtin_workers=False)
async def test_an_artifact_that_still_has_its_id_is_named_before_its_purge(clients):
    plain = Plain(clients)
    await plain.store(record("own", "hello", who=ANN), record("other", "hello"))
    await plain.store(summary(f"profile/{ANN}", ["own", "other"], "of both"))
    delay(clients, 5, lambda _, __, call: is_a(call, "Flush"))  # which comes before any purge
    (erasure,) = (await plain.ask("erase", s.Erase(subjects(ANN)))).erasures
    assert (await plain.ask("remains", id=erasure.id)).named_artifacts == [f"profile/{ANN}"]
    assert (await plain.ask("get_erasure", id=erasure.id)).state in ("blocked", "purging")


def test_a_preview_reads_only_what_it_names(monkeypatch):
    @scenario(builtin_workers=False)
    async def script(clients):
        plain = Plain(clients)
        await plain.store(*(record(f"r{n}", f"ann p{n}@x.org", who=f"U{n % 2}", embedded=False) for n in range(400)))
        reads, get = [], SegmentStore.get
        monkeypatch.setattr(SegmentStore, "get", lambda store, key: reads.append(key) or get(store, key))
        reaches = await clients.world.ask("preview", TENANT, s.Preview(subjects("p7@x.org", "u1", ANN)))
        assert [(reach.mentions, reach.near) for reach in reaches.results] == [(["r7"], []), ([], ["U1"]), ([], [])]
        assert len(reads) <= 2

    script()


@scenario(nodes=1)
async def test_capitals_are_doubted_however_many_of_their_letters_are_an_i(clients):
    plain, hers = Plain(clients), "ibrahim.ismail.y\u0131ld\u0131r\u0131m@x.org"
    await plain.store(record("hers", "text", who=hers), record("his", "text", who="ibrahim.ismail.yildirim@x.org"))
    with pytest.raises(Refused, match="dotless i"):
        await plain.ask("erase", s.Erase(subjects(hers.upper())))
    await plain.erase("IBRAHIM.ISMAIL.YiLDIRIM@X.ORG")
    assert (await plain.text("hers"), await plain.text("his")) == ("text", None)


@scenario()
async def test_an_i_in_a_display_name_needs_no_shards_answer(clients):
    await Plain(clients).store(record("hers", "text", who="ines@x.org"))
    delay(clients, 10, lambda _, __, call: is_a(call, "ListNear"))
    assert (await clients.world.ask("erase", TENANT, s.Erase(subjects("Ines Meyer <ines@x.org>")))).erasures


@scenario(shards=2)
async def test_the_spellings_of_a_phone_number_are_near_and_what_quotes_it_is_named(clients):
    plain, hers = Plain(clients), "+1 (202) 555-0142"
    others = ["+12025550142", "202-555-0142"]
    people = [hers, *others, "+12025550143", "+442025550142"]
    await plain.store(*(record(f"r{n}", "call me", who=who) for n, who in enumerate(people)))
    await plain.store(record("quote", "She is on 202.555.0142."), record("field", "Hi", meta={"to": 12025550142}))
    [reach] = (await preview(plain, hers)).results
    assert (reach.near, reach.mentions) == (others, ["field", "quote"])
    (erasure,) = (await plain.ask("erase", s.Erase(subjects(hers)))).erasures
    assert (await plain.ask("near", s.Preview(subjects(hers, "u1")))).near == [others, []]
    await plain.ask("erase", s.Erase([s.Target(record="r4")]))
    assert (await plain.ask("remains", id=erasure.id)).mentions == ["field", "quote", "r1", "r2"]


@scenario(shards=2, builtin_workers=False)
async def test_every_place_that_serves_the_address_is_searched(clients):
    plain, crowd = Plain(clients), "@" * (traces.MOST_MARKS - 10)
    await plain.store(record("own", "hello", who=ANN), record("ben's", f"write to {ANN}"), record("other", "hello"))
    await plain.store(record(f"reply-to-{ANN}", "hello"), record("phrase", "hello", suggest=[f"mail {ANN}"]))
    await plain.store(record("wrapped", "hello", who=f"Ann Lee ({ANN})"), record("marked down", r"ann\@x\.org"))
    await plain.store(summary("week", ["ben's"], f"Ben wrote to {ANN}"), summary("hers", ["own"], f"about {ANN}"))
    await plain.store(summary("crowded", ["other"], f"{crowd} {ANN}"))
    [reach] = (await preview(plain, ANN)).results
    left = ["ben's", "marked down", "phrase", f"reply-to-{ANN}"]
    assert (reach.mentions, reach.named_artifacts) == (left, ["crowded", "week"])
    (erasure,) = (await plain.ask("erase", s.Erase(subjects(ANN)))).erasures
    assert (await plain.ask("remains", id=erasure.id)).mentions == [*left, "wrapped"]
    await plain.ask("erase", s.Erase([s.Target(record=name) for name in (*left[1:], "wrapped", "other")]))
    await plain.store(record("ben's", "write to [removed]"))
    while (await plain.ask("get_erasure", id=erasure.id)).state != "complete":
        await asyncio.sleep(0.2)
    assert await plain.ask("remains", id=erasure.id) == s.Remains(0, 1, [], ["week"])
    assert "None holds it" not in await plain.ask("report", id=erasure.id)
    await plain.store(summary("week", ["ben's"], "Ben wrote"))
    assert "None holds it" in await plain.ask("report", id=erasure.id)


@scenario()
async def test_a_report_does_not_say_that_nothing_holds_an_id_that_cannot_be_searched_for(clients):
    plain = Plain(clients)
    await plain.store(record("own", "hello", who="cust-77"), record("quote", "as cust-77 said"))
    (erasure,) = (await plain.ask("erase", s.Erase(subjects("cust-77")))).erasures
    while (await plain.ask("get_erasure", id=erasure.id)).state != "complete":
        await asyncio.sleep(0.2)
    page = await plain.ask("report", id=erasure.id)
    assert "were not searched" in page and "None holds it" not in page


@scenario()
async def test_a_reference_that_holds_a_target_is_refused_with_nothing_logged(clients):
    plain, ticket = Plain(clients), s.Target(record="T-1006")
    await plain.store(record("own", "hello", who="+12025550142"))
    for reference in "DSR (202) 555-0142", "about t1006":
        for check in False, True:
            request = s.Erase([*subjects("u1", "+12025550142"), ticket], reference, check=check)
            assert await refusal(plain.ask("erase", request)) == (400, "bad_reference")
    assert await plain.text("own") and not (await plain.ask("list_erasures", s.ErasureQuery())).erasures
