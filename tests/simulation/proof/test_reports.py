"""What replies, statuses, lists and reports say of an erasure."""

import asyncio
import hashlib

import pytest

from efface.api import schemas as s
from efface.base.errors import Refused
from efface.erasure import driver
from efface.server.erasing import MATCHED_WAIT_S
from tests.simulation.erasure.test_spellings import preview, refusal, subjects
from tests.simulation.plain import Plain, record
from tests.simulation.scenarios import TENANT, delay, is_a, scenario


async def completed(plain, erasure):
    while (status := await plain.ask("get_erasure", id=erasure.id)).state != "complete":
        assert (status.found, status.records) == (None, None)
        await asyncio.sleep(0.2)
    return status


@pytest.mark.parametrize("counts_bytes", [driver.COUNTS_BYTES, 1])
def test_records_and_people_count_once(counts_bytes, monkeypatch):
    monkeypatch.setattr(driver, "COUNTS_BYTES", counts_bytes)

    @scenario(shards=3)
    async def script(clients):
        plain = Plain(clients)
        await plain.store(*(s.Record(f"r{n}", ["ada", "ada's other id", "ben"]) for n in range(11)))
        reaches = await preview(plain, "ada", "ada's other id")
        assert [reach.other_subjects for reach in reaches.results] == [1, 1]
        assert reaches.total == s.ReachTotals(2, 11, 0, 0, 1, 0, shared_records=11)
        [erasure] = (await plain.ask("erase", s.Erase(subjects("ada")))).erasures
        status = await completed(plain, erasure)
        certificate = await plain.ask("certificate", id=erasure.id)
        assert (erasure.found, status.found, status.records) == (True, True, 11)
        assert (certificate["records"], certificate["removed"]["records"]) == (11, 33)
        assert "<strong>11 records</strong>" in await plain.ask("report", id=erasure.id)

    script()


@scenario()
async def test_an_erasure_that_found_nothing_says_so(clients):
    plain, world = Plain(clients), clients.world
    await plain.store(record("r", "ticket", who="ada@x.org"))
    hashed = await plain.ask("erase", s.Erase(subjects(hashlib.sha256(b"ada@x.org").hexdigest())))
    assert await refusal(world.ask("erase", "*", s.Erase(subjects("u"), require_tenant=True))) == (
        404,
        "unknown_tenant",
    )
    assert world.digests.tenant("*") not in world.etcd.state.tenants
    assert (await world.ask("preview", "*", s.Preview(subjects("ada@x.org")))).unknown_tenant
    starred = await world.ask("erase", "*", s.Erase(subjects("ada@x.org")))
    assert (hashed.unknown_tenant, starred.unknown_tenant) == (False, True)
    for [erasure] in hashed.erasures, starred.erasures:
        status, page = await completed(plain, erasure), await plain.ask("report", id=erasure.id)
        assert (erasure.found, status.found, status.records) == (False, False, 0)
        assert "Nothing was found" in page and "has been erased" not in page
    assert await plain.text("r") == "ticket"


@scenario()
async def test_a_silent_store_does_not_hold_up_the_acknowledgement(clients):
    plain, loop = Plain(clients), clients.world.loop
    await plain.store(record("r", "ticket", who="ada"))
    delay(clients, 2, lambda _, __, call: is_a(call, "Matched"))
    began_s = loop.now_s
    [erasure] = (await plain.ask("erase", s.Erase(subjects("ada")))).erasures
    assert loop.now_s - began_s < MATCHED_WAIT_S + 0.25
    assert (erasure.found, (await completed(plain, erasure)).found) == (None, True)


@scenario()
async def test_the_wait_for_a_silent_store_is_not_added_to_that_for_the_log(clients):
    plain, loop, times_s = Plain(clients), clients.world.loop, []
    await plain.store(record("r", "ticket", who="ada"), record("s", "ticket", who="bob"))
    delay(clients, 0.08, lambda _, __, call: is_a(call, "Propose"))
    for person in "ada", "bob":
        await asyncio.sleep(5)
        began_s = loop.now_s
        await plain.ask("erase", s.Erase(subjects(person)))
        times_s.append(loop.now_s - began_s)
        delay(clients, 2, lambda _, __, call: is_a(call, "Matched"))
    assert times_s[1] < times_s[0] + MATCHED_WAIT_S / 2


@scenario()
async def test_a_second_reference_is_kept_and_a_repeat_shows_the_true_state(clients):
    plain = Plain(clients)
    await plain.store(record("r", "ticket", who="ada"))
    ada, ben = (await plain.ask("erase", s.Erase(subjects("ada", "ben"), "CASE-1"))).erasures
    await completed(plain, ada)
    await asyncio.sleep(60)  # by now the purged record no longer names her
    for reference in " CASE-99 ", "CASE-99", "CASE-1":
        again, cy = (await plain.ask("erase", s.Erase(subjects("ada", "cy"), reference))).erasures
        assert again == s.Accepted(ada.id, "complete", True)
    assert (await plain.ask("get_erasure", id=ada.id)).references == ["CASE-1", "CASE-99"]
    assert "again in</th><td>CASE-99<" in await plain.ask("report", id=ada.id)

    async def listed(reference, **more):
        ids, cursor = [], None
        while True:
            page = await plain.ask("list_erasures", s.ErasureQuery(cursor, 1, reference=reference, **more))
            ids += [erasure.id for erasure in page.erasures]
            if (cursor := page.next) is None:
                assert page.total == len(ids)
                return ids

    await completed(plain, cy)
    assert await listed("CASE-99") == await listed("CASE-99", tenant=TENANT, state="complete") == [cy.id, ada.id]
    assert await listed("CASE-1") == [cy.id, ben.id, ada.id]
    assert await listed("CASE-99", tenant="other") == await listed("CASE-99", state="blocked") == []


def test_a_cursor_from_another_history_is_refused(tmp_path):
    def history(*people):
        @scenario()
        async def script(clients):
            plain = Plain(clients)
            for person in people:
                await completed(plain, (await plain.ask("erase", s.Erase(subjects(person)))).erasures[0])
            for name, page in {"events": s.Page, "list_erasures": s.ErasureQuery, "audit": s.Period}.items():
                own = (await plain.ask(name, page(limit=2))).next
                assert await plain.ask(name, page(own))
                earlier = [path.read_text() for path in tmp_path.glob(name)]
                (tmp_path / name).write_text(own)
                for foreign in *earlier, own.partition("-")[0], "99999999", "99999999-" + own[-16:]:
                    assert await refusal(plain.ask(name, page(foreign))) == (409, "foreign_cursor")
                with pytest.raises(Refused, match="`next` of an earlier page"):
                    await plain.ask(name, page("-1"))

        script()

    history("ada", "ben", "cy")
    assert len(list(tmp_path.iterdir())) == 3
    history("dan", "eve", "fay", "gus")


@scenario(shards=2)
async def test_hits_carry_their_records_meta_if_asked(clients):
    plain = Plain(clients)
    await plain.store(*(record(f"r{n}", "ticket", meta={"n": n, "tags": ["a", f"t{n % 2}"]}) for n in range(80)))
    await plain.store(record("bare", "ticket"))
    wanted = s.Filter(meta={"n": {"$gte": 3}, "tags": {"$in": ["t1"]}})
    hits = (await plain.ask("search", s.Search(text="ticket", k=100, filter=wanted, with_meta=True))).hits
    assert {hit.record: hit.meta["n"] for hit in hits} == {f"r{n}": n for n in range(3, 80, 2)}
    hits = (await plain.ask("search", s.Search(text="ticket", k=100, with_meta=True))).hits
    assert (len(hits), [hit.record for hit in hits if hit.meta == {}]) == (81, ["bare"])
    assert {hit.meta for hit in (await plain.ask("search", s.Search(text="ticket"))).hits} == {None}


@scenario(shards=2)
async def test_search_and_suggestions_fold_text_alike(clients):
    plain = Plain(clients)
    pairs = {
        "cr\u00e9dit note": "CRE\u0301DIT",
        "\uff32\uff45\uff46\uff55\uff4e\uff44": "refund",
        "\u0130stanbul": "istanbul",
        "\u0131\u015f\u0131k": "I\u015eIK",
        "Stra\u00dfe": "STRASSE",
        "\u03bf\u03b4\u03cc\u03c2": "\u039f\u0394\u039f\u03a3",
    }
    await plain.store(*(record(stored, stored, suggest=[stored]) for stored in pairs))
    for stored, asked in pairs.items():
        assert [hit.text for hit in (await plain.ask("search", s.Search(text=asked))).hits] == [stored]
        assert (await plain.ask("look_up_phrases", s.Suggest(asked[:-1]))).suggestions == [s.Suggestion(stored, 1)]
