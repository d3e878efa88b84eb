"""A stored time such as `23:30 PST` is placed by no guess: a range whose answer depends on its zone is refused."""

import pytest

from efface.api import schemas as s
from efface.base.errors import Refused
from tests.simulation.clients import vector_of
from tests.simulation.plain import record
from tests.simulation.scripted import simulated


@pytest.mark.parametrize(("nodes", "shards"), [(1, 1), (3, 2), (6, 4)])
def test_every_node_refuses_it_until_the_record_has_gone(nodes, shards):
    @simulated(nodes=nodes, shards=shards)
    async def run(shop):
        async def answers(bound, node):
            """Of a search by words, by vector and by both, and of a scan."""
            narrowing = s.Filter(meta={"at": {"$gte": bound}})
            for vector, text in (None, "word"), (vector_of("word"), None), (vector_of("word"), "word"):
                try:
                    reply = await shop.world.ask(
                        "search", shop.name, s.Search(vector, text, filter=narrowing), node=node
                    )
                    yield sorted(hit.record for hit in reply.hits)
                except Refused as refusal:
                    yield refusal.code
            try:
                page, found = None, []
                while page is None or page.next:
                    page = await shop.ask("scan", s.Scan(filter=narrowing, cursor=page and page.next))
                    found += [each.id for each in page.records]
                yield sorted(found)
            except Refused as refusal:
                yield refusal.code

        async def expect(bound, expected):
            for node in shop.world.machines:
                assert [answer async for answer in answers(bound, node)] == [expected] * 4, (bound, node)

        await shop.ask("put_tenant", s.TenantSettings(shards))
        times = {"clear": "2026-01-06T05:00:00Z", "unclear": "2026-01-05 23:30 PST"}
        await shop.store(*(record(name, "word", meta={"at": time}) for name, time in times.items()))
        await shop.settle()
        await expect("2026-01-06T00:00:00Z", "ambiguous_zone")
        await expect("2026-01-06", ["clear"])
        await expect("2026-01-01T00:00:00Z", ["clear", "unclear"])
        assert (await shop.ask("get_record", id="unclear")).meta == {"at": times["unclear"]}
        await shop.erase("of unclear")
        await expect("2026-01-06T00:00:00Z", ["clear"])

    run()
