"""An officer finds an erasure without erasing again, lists a period, and fetches the certificates of a case."""

import asyncio

import pytest

from efface.api import schemas as s
from efface.base.errors import Refused
from tests.simulation.access.test_tokens import ask_as, new_token
from tests.simulation.erasure.test_spellings import refusal, subjects
from tests.simulation.plain import Plain, record
from tests.simulation.proof.test_reports import completed
from tests.simulation.scenarios import TENANT, scenario


async def erase(plain, *targets, reference=None):
    return (await plain.ask("erase", s.Erase(list(targets), reference))).erasures


async def found(plain, *targets):
    return [each and each.id for each in (await plain.ask("find_erasures", s.Find(list(targets)))).erasures]


@scenario()
async def test_find_gives_the_erasure_that_first_blocked_each_target(clients):
    plain, world = Plain(clients, "shop"), clients.world
    await plain.store(record("r", "text", who="ada@x.org"), record("ada@x.org", "text", who="ben"))
    [ada] = await erase(plain, *subjects("ada@x.org"), reference="CASE-1")
    status = await completed(plain, ada)
    asked = [*subjects("Ada <ADA@x.org>", "ben", "ada@x.org"), s.Target(record="ada@x.org"), s.Target(everything=True)]
    assert (await plain.ask("find_erasures", s.Find(asked))).erasures == [status, None, status, None, None]
    assert await plain.text("ada@x.org") == "text"
    assert await refusal(world.ask("find_erasures", "shop", s.Find(subjects("a@x.org, b@x.org")))) == (
        400,
        "several_people",
    )

    assert await Plain(clients, "mistyped").ask("find_erasures", s.Find(asked[:1])) == s.Found([None], True)
    assert world.digests.tenant("mistyped") not in world.etcd.state.tenants
    entries = (await plain.ask("audit", s.Period())).entries
    assert [entry.action for entry in entries].count("erase") == 1
    assert any(entry.action == "look_up" and entry.detail.startswith("find_erasures") for entry in entries)

    [whole] = await erase(plain, s.Target(everything=True))
    await erase(plain, *subjects("ben"))
    assert await found(plain, *asked) == [ada.id, whole.id, ada.id, whole.id, whole.id]


@scenario()
async def test_a_period_holds_its_start_and_not_its_end(clients):
    plain, times = Plain(clients), []
    for people, reference in (["a"], "CASE"), (["b", "c"], None), (["d", "e"], "CASE"), (["b", "f"], "CASE"):
        erasures = await erase(plain, *subjects(*people), reference=reference)
        times.append((await completed(plain, erasures[-1])).blocked_at)
        await asyncio.sleep(1)
    every = (await plain.ask("list_erasures", s.ErasureQuery())).erasures
    trail = (await plain.ask("audit", s.Period())).entries

    async def pages(name, kind, **wanted):
        listed = [await plain.ask(name, kind(limit=1, **wanted))]
        while listed[-1].next:
            listed.append(await plain.ask(name, kind(listed[-1].next, 1, **wanted)))
        return listed

    bounds = [None, *times]
    for since, until in ((a, b) for a in bounds for b in bounds if not (a and b and a > b)):
        inside = [each for each in every if (since or "") <= each.blocked_at < (until or "z")]
        for more in {}, {"reference": "CASE"}, {"tenant": TENANT, "state": "complete"}:
            listed = await pages("list_erasures", s.ErasureQuery, since=since, until=until, **more)
            wanted = [each for each in inside if "reference" not in more or "CASE" in each.references]
            assert ([each for page in listed for each in page.erasures], listed[0].total) == (wanted, len(wanted))
        listed = await pages("audit", s.Period, since=since, until=until)
        wanted = [entry for entry in trail if (since or "") <= entry.at < (until or "z")]
        assert [entry for page in listed for entry in page.entries] == wanted


@pytest.mark.parametrize(
    ("since", "start_ms"),
    [("1970-01-02", 86_400_000), ("1970-01-01T02:00:00+02:00", 0), ("1970-01-01T00:00:00.0001Z", 1)],
)
def test_a_bound_is_a_date_or_a_time_with_its_offset(since, start_ms):
    assert s.Period(since=since).span == (start_ms, None)


@pytest.mark.parametrize("since", ["", "yesterday", "2027-02-30", "2027-01-01T09:00:00", "1799413200", "2028-01-01"])
def test_any_other_bound_is_refused(since):
    with pytest.raises(ValueError, match="`since`"):
        s.ErasureQuery(since=since, until="2027-06-01")


@scenario()
async def test_a_case_gives_all_its_certificates_or_none(clients):
    plain, other, world = Plain(clients), Plain(clients, "other"), clients.world
    await plain.store(record("r", "text", who="ada"))
    earlier, _ = await erase(plain, *subjects("earlier", "stranger"), reference="ANOTHER")
    await completed(plain, earlier)
    case = await erase(plain, *subjects("earlier", "ada", "ben"), reference="CASE")
    with pytest.raises(Refused, match="no certificate yet"):
        await plain.ask("certificates", s.CaseQuery("CASE"))
    case += await erase(other, *subjects("cy"), reference="CASE")
    for erasure in case:
        await completed(plain, erasure)
    first = await plain.ask("certificates", s.CaseQuery(" CASE ", limit=3))
    second = await plain.ask("certificates", s.CaseQuery("CASE", cursor=first.next))
    assert [each["erasure"] for each in first.certificates + second.certificates] == [e.id for e in reversed(case)]
    assert (first.reference, second.next) == ("CASE", None)
    own = await ask_as(clients, await new_token(clients, "audit", "other"), "certificates", request=s.CaseQuery("CASE"))
    assert [each["erasure"] for each in own.certificates] == [case[-1].id]
    assert (await world.ask("certificates", request=s.CaseQuery("case"))).certificates == []
