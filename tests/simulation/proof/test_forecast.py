"""A preview and a lineage say which records are shared, and which artifacts are lost for good. The erasure agrees."""

import random

import pytest

from efface.api import schemas as s
from tests.simulation.erasure.test_spellings import preview, subjects
from tests.simulation.plain import Plain
from tests.simulation.proof.test_reports import completed
from tests.simulation.reads.test_heavy_reads import longest_step, store
from tests.simulation.scenarios import scenario


def ticket(name, *people):
    return s.Record(name, list(people), [s.Chunk(name)])


async def post(plain, name, records=(), artifacts=(), recipe="digest"):
    parents = [*(s.Parent(record=each) for each in records), *(s.Parent(artifact=a, version=1) for a in artifacts)]
    await plain.store(s.Artifact(name, "summary", parents, recipe, name))


def losses(reply):
    return reply.shared_records, reply.lost_artifacts, reply.lost_shared_artifacts


@scenario(shards=3, builtin_workers=False)
async def test_what_other_people_lose_is_named(clients):
    plain = Plain(clients)
    await plain.store(ticket("a", "ada"), ticket("ab", "ada", "ben"), ticket("b", "ben"), ticket("c", "cy"))
    await post(plain, "rebuilt", ["a", "c"])
    await post(plain, "posted", ["a", "c"], recipe=None)
    await post(plain, "only hers", ["a", "ab"])
    await post(plain, "on the posted one", artifacts=["posted"])
    await post(plain, "on the rebuilt one", artifacts=["posted", "rebuilt"])
    await post(plain, "of both", ["a", "b"])

    reaches = await preview(plain, "ada")
    named = ["ab"], ["on the posted one", "only hers", "posted"], ["on the posted one", "posted"]
    assert losses(reaches) == named
    assert losses(reaches.total) == losses(reaches.results[0]) == (1, 3, 2)

    paged, query = ([], [], []), s.LineageQuery(subject="ada", limit=2)
    while True:
        page = await plain.ask("lineage", query)
        assert losses(page.totals) == (1, 3, 2) and {*page.shared_records} <= {*page.records}
        paged = tuple(sorted(ids + more) for ids, more in zip(paged, losses(page), strict=True))
        if (cursor := page.next) is None:
            break
        query = s.LineageQuery(subject="ada", limit=2, cursor=cursor)
    assert paged == named

    both = await preview(plain, "ada", "ben")
    assert losses(both)[:2] == ([], ["of both", *named[1]])
    assert [losses(reach) for reach in both.results] == [(0, 4, 2), (0, 2, 0)]
    by_record = await plain.ask("preview", s.Preview([s.Target(record="ab"), s.Target(record="c")]))
    assert by_record.shared_records == ["ab"]
    assert losses((await plain.ask("preview", s.Preview([s.Target(everything=True)]))).total) == (0, 6, 0)


@scenario(nodes=1, builtin_workers=False)
async def test_an_artifact_that_is_named_after_the_person_is_lost(clients):
    plain = Plain(clients)
    await plain.store(ticket("a", "ada@x.org"), ticket("b", "ben@x.org"))
    await post(plain, "profile/ada@x.org", ["a", "b"])
    assert (await preview(plain, "ada@x.org")).lost_artifacts == ["profile/ada@x.org"]
    assert (await preview(plain, "ben@x.org")).lost_artifacts == []


@pytest.mark.parametrize("seed", range(8))
def test_exactly_the_artifacts_that_are_called_lost_do_not_come_back(seed):
    @scenario(nodes=1, shards=2, builtin_workers=False)
    async def script(clients):
        plain, chance = Plain(clients), random.Random(seed)
        people, records, artifacts = [f"p{n}" for n in range(6)], [f"r{n}" for n in range(8)], []
        await plain.store(*(ticket(name, *chance.sample(people, chance.choice([1, 1, 2]))) for name in records))
        for name in (f"a{n}" for n in range(16)):
            parents = chance.sample(artifacts, min(len(artifacts), chance.randint(0, 2)))
            sources = chance.sample(records, chance.randint(not parents, 2))
            await post(plain, name, sources, parents, chance.choice(["summary"] * 4 + [None]))
            artifacts.append(name)
        for targets in people[:1], people[1:3]:
            lost = (await preview(plain, *targets)).lost_artifacts
            for erasure in (await plain.ask("erase", s.Erase(subjects(*targets)))).erasures:
                await completed(plain, erasure)
            await plain.serve()
            assert {name for name in artifacts if await plain.text(name) is None} == set(lost)
            artifacts = [name for name in artifacts if name not in lost]

    script()


@scenario(nodes=1, builtin_workers=False, audit_pause_s=3600.0)
async def test_no_step_reads_all_of_a_persons_artifacts(clients):
    plain, steps = Plain(clients, "other"), []
    for person, count in ("small", 1000), ("large", 8000):
        await plain.store(ticket(person, person))
        parents = [s.Parent(record=person)]
        await store(plain, [s.Artifact(f"{person}{n}", "summary", parents, text="text") for n in range(count)])
        steps.append(await longest_step(plain, "preview", s.Preview(subjects(person))))
        reaches = await preview(plain, person)
        assert (reaches.total.lost_artifacts, len(reaches.lost_artifacts)) == (count, 1000)
    assert steps[1] < 2 * steps[0], steps
    await plain.ask("erase", s.Erase([s.Target(everything=True)]))


@scenario(nodes=1, builtin_workers=False)
async def test_a_tenants_preview_counts_its_markers(clients):
    plain = Plain(clients)
    await plain.store(ticket("a", "ada"), ticket("b", "ben"), ticket("c", "cy"))
    await plain.store(s.Record("a", deleted=True))
    reaches = await plain.ask("preview", s.Preview([s.Target(everything=True)]))
    assert [(each.records, each.deleted_records) for each in (reaches.total, *reaches.results)] == [(2, 1)] * 2
