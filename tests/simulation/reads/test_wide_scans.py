"""However many parts a scan has, and however long its filter is, a replica gets little of it at a time."""

import asyncio
from unittest.mock import Mock

from efface.api import schemas as s
from efface.engine.index import tags
from efface.server import listing
from tests.simulation.plain import record
from tests.simulation.scripted import simulated


@simulated(nodes=1)
async def test_a_scan_in_many_parts_takes_few_steps_at_once_and_hashes_no_list(shop, monkeypatch):
    async def counted(*arguments):
        running.append(running[-1] + 1)
        try:
            return await across_moves(*arguments)
        finally:
            running.append(running[-1] - 1)

    await shop.store(*(record(f"r{number}", meta={"account": number}) for number in range(300)))
    running, across_moves = [0], listing.across_moves
    monkeypatch.setattr(listing, "across_moves", counted)
    monkeypatch.setattr(tags, "tag", hashed := Mock(wraps=tags.tag))
    narrowing, parts = s.Filter(meta={"account": {"$in": [*range(100, 20_000), 99.0, True, "5"]}}), 32
    pages = await asyncio.gather(*(shop.ask("scan", s.Scan(narrowing, part=n, parts=parts)) for n in range(parts)))
    assert sorted(each.meta["account"] for page in pages for each in page.records) == list(range(99, 300))
    assert max(running) == listing.STEPS_AT_ONCE and hashed.call_count < 2000
