"""Another tenant's small calls beside an import. Work takes virtual time, so a busy machine changes nothing."""

import asyncio
import itertools

from efface.api import schemas as s
from efface.engine.storage.segment_store import SegmentStore
from efface.server import record_drafts
from tests.simulation.loop import current
from tests.simulation.plain import record
from tests.simulation.scripted import simulated
from tests.simulation.writes.test_writes_at_the_limits import time_s

BATCHES_AT_ONCE, RECORDS = 4, 1000


def charge(monkeypatch, loop, owner, name, seconds_of):
    """After each call, its process stands still. Calls that are due in the same turn of its loop still come first."""
    real = getattr(owner, name)

    def charged(*arguments, **options):
        loop.block(current(), seconds_of(*arguments))
        return real(*arguments, **options)

    monkeypatch.setattr(owner, name, charged)


@simulated()
async def test_small_writes_and_searches_wait_for_few_steps_of_an_import(shop, monkeypatch):
    await (quiet := shop.other("quiet").through("n1")).store(record("first", "hello"))
    await shop.store(record("first", "hello"))
    charge(monkeypatch, shop.world.loop, SegmentStore, "put", lambda _, items, *__: 150e-6 * len(items))
    charge(monkeypatch, shop.world.loop, record_drafts, "frames_of_drafts", lambda *_: 0.004)
    names, writes_s, searches_s = itertools.count(), [], []
    batches = [[record(f"r{next(names)}", "some words") for _ in range(RECORDS)] for _ in range(BATCHES_AT_ONCE)]
    importing = asyncio.gather(*(shop.through("n1").is_stored(*batch) for batch in batches))
    while not importing.done():
        writes_s.append(shop.world.spawn(time_s(quiet.store(record(f"r{len(writes_s)}", "hello")))))
        searches_s.append(await time_s(quiet.ask("search", s.Search(text="hello"))))
        await asyncio.sleep(0.05)
    assert all(await importing)
    assert max(await asyncio.gather(*writes_s)) < 0.25, [each.result() for each in writes_s]
    assert max(searches_s) < 0.05, searches_s
