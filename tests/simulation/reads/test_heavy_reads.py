"""A preview or a list within every limit is answered, and holds up nobody else."""

import asyncio
import random

from efface.api import schemas as s
from efface.base.near import near_forms
from efface.base.net import wire
from efface.base.text import caseless
from efface.engine import traces
from tests.simulation.erasure.test_spellings import preview, subjects
from tests.simulation.plain import Plain, record
from tests.simulation.proof.test_reports import completed
from tests.simulation.scenarios import scenario
from tests.simulation.scripted import simulated
from tests.simulation.steps import calls_by_step


async def store(plain, records):
    for first in range(0, len(records), 1000):
        await plain.store(*records[first : first + 1000])


async def longest_step(plain, name, request):
    return max(await calls_by_step(plain.world, plain.ask(name, request)))


@scenario(nodes=1, builtin_workers=False, audit_pause_s=3600.0)
async def test_no_step_of_a_preview_or_a_page_grows_with_the_person(clients):
    plain, previewed, paged = Plain(clients, "other"), [], []
    for person, records in ("small", 4000), ("large", 32_000):
        await store(plain, [s.Record(f"{person}{n}", [person, f"{person} {n}"]) for n in range(records)])
        previewed.append(await longest_step(plain, "preview", s.Preview(subjects(person))))
        paged.append(await longest_step(plain, "lineage", s.LineageQuery(subject=person)))
        [reach] = (await preview(plain, person)).results
        assert (reach.records, reach.other_subjects) == (records, records)
    assert previewed[1] < 4 * previewed[0], previewed
    assert paged[1] < 4 * paged[0], paged
    await plain.ask("erase", s.Erase([s.Target(everything=True)]))


@scenario(nodes=1)
async def test_the_subjects_of_a_shared_record_are_read_and_sent_once(clients):
    plain, people, sizes = Plain(clients), [f"P{n}" for n in range(2000)], []
    for first in 0, 1000:
        await plain.store(s.Record("announcement", people[first : first + 1000]))
    encode, replies = wire.encode, []

    async def ask():
        replies.append(await preview(plain, *people[:1000]))

    try:
        wire.encode = lambda message: sizes.append(len(encoded := encode(message))) or encoded
        parsed = await calls_by_step(plain.world, ask(), lambda frame: frame.f_code is near_forms.__code__)
    finally:
        wire.encode = encode
    assert {reach.other_subjects for reach in replies[0].results} == {replies[0].total.other_subjects} == {1000}
    assert 16 * 1000 < max(sizes) < 100 * len(people)
    assert sum(parsed) <= 2 * len(people)


@scenario(shards=3)
async def test_other_subjects_count_once_over_records_of_any_size_and_shards(clients):
    plain, people, chance = Plain(clients), [f"p{n}" for n in range(200)], random.Random(0)
    lists = [chance.sample(people, chance.choice([1, 2, 5, 32, 33, 60])) for _ in range(30)]
    await plain.store(*(s.Record(f"r{n}", some) for n, some in enumerate(lists)))
    asked = people[:40]
    others = [{other for some in lists if person in some for other in some} - set(asked) for person in asked]
    reaches = await preview(plain, *asked)
    assert [reach.other_subjects for reach in reaches.results] == list(map(len, others))
    assert [reach.records for reach in reaches.results] == [sum(person in some for some in lists) for person in asked]
    assert reaches.total.other_subjects == len(set().union(*others))


@scenario(nodes=1)
async def test_a_preview_parses_no_ticket_that_quotes_thousands_of_addresses(clients):
    plain, lists = Plain(clients), [", ".join(f"first.last{n}@x.org" for n in range(count)) for count in (300, 2500)]
    await plain.store(record("some", lists[0]), record("many", lists[1], lists[1]))
    parsed = await calls_by_step(
        plain.world, preview(plain, "ada@x.org"), lambda frame: frame.f_code.co_name == "addresses_in"
    )
    reaches = await preview(plain, "first.last299@x.org", "first.last2499@x.org")
    assert (parsed, [reach.mentions for reach in reaches.results]) == ([], [["many", "some"], ["many"]])


@simulated()
async def test_a_ticket_with_too_many_addresses_to_tag_is_parsed_ahead_of_previews(shop, monkeypatch):
    async def mentions():
        return [reach.mentions for reach in (await preview(shop, "ada@x.org", "ben@x.org")).results]

    async def parsed_for_a_preview():
        return await calls_by_step(shop.world, mentions(), lambda frame: frame.f_code.co_name == "addresses_in")

    monkeypatch.setattr(traces, "MOST_MARKS", 2)
    await shop.store(record("crowd", "a@x.org b@x.org", "Ada@x.org"))
    assert await mentions() == [["crowd"], []]
    await shop.store(record("crowd", "a@x.org b@x.org", "ben@x.org"))
    assert await mentions() == [[], ["crowd"]]
    await shop.store(record("other", "a@x.org b@x.org", "ben@x.org"))
    await asyncio.sleep(10)
    assert (await parsed_for_a_preview(), await mentions()) == ([], [[], ["crowd", "other"]])
    await shop.certificate(await shop.erase(record="crowd"))
    assert await mentions() == [[], ["other"]]


@scenario(shards=16, builtin_workers=False, audit_pause_s=3600.0)
async def test_no_step_of_a_list_of_open_erasures_grows_with_both_rows_and_shards(clients):
    tenants, steps = {Plain(clients, "narrow"): 1, Plain(clients, "wide"): 16}, []
    for plain, shards in tenants.items():
        await plain.ask("put_tenant", s.TenantSettings(shards))
        await plain.store(*(s.Record(f"r{n}", ["somebody"]) for n in range(100)))
    (machine := clients.world.machines["n3"]).holds += 1
    machine.kill(power=True)
    for plain in tenants:
        await plain.ask("erase", s.Erase(subjects(*(f"p{n}" for n in range(1000)))))
        await asyncio.sleep(10)
        query = s.ErasureQuery(tenant=plain.tenant, limit=1000)
        steps.append(await longest_step(plain, "list_erasures", query))
        assert all("n3" in str(each.waiting_on) for each in (await plain.ask("list_erasures", query)).erasures)
    assert steps[1] < 2 * steps[0], steps
    machine.holds -= 1
    machine.start()


@scenario(builtin_workers=False, purge_interval_s=60.0)
async def test_an_erasure_removes_many_phrases_in_steps_and_none_is_suggested_meanwhile(clients):
    plain, erased = Plain(clients), []
    hers = [record(f"r{n}", who="ada", suggest=[f"order {n} {i}" for i in range(999)] + ["order"]) for n in range(15)]
    await plain.store(*hers, record("his", suggest=["order"]))

    async def erase_and_suggest():
        erased.extend((await plain.ask("erase", s.Erase(subjects("ada")))).erasures)
        assert (await plain.ask("suggest", s.Suggest("order"))).suggestions == [s.Suggestion("order", 1)]

    removed = await calls_by_step(plain.world, erase_and_suggest(), lambda frame: frame.f_code is caseless.__code__)
    assert sum(removed) >= 15 * 999
    assert max(removed) < 15 * 999 / 2
    await completed(plain, erased[0])
    assert (await plain.ask("certificate", id=erased[0].id))["removed"]["suggest_phrases"] == 3 * 15_000
