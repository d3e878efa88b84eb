"""Random histories of artifacts whose `meta` quotes a parent. No quote may outlive its erasure or redaction."""

import asyncio
import random

import pytest
from msgspec.structs import replace

from efface.api import schemas as s
from tests.simulation.plain import record, summary
from tests.simulation.redactions import result_of
from tests.simulation.scripted import simulated

TICKETS = 8


@pytest.mark.parametrize("seed", range(4))
@simulated(shards=3, purge_interval_s=2.0)
async def test_no_meta_quotes_an_erased_or_redacted_version(shop, seed):
    chance, revisions, redacted = random.Random(seed), dict.fromkeys(range(TICKETS), 1), set()

    def quote(number):
        return f"t{number}r{revisions[number]}"

    def ticket(number, **fields):
        return record(f"t{number}", quote(number), revision=revisions[number], **fields)

    async def post(number):
        parents = [s.Parent(f"t{number}", revision=revisions[number])]
        if other := await shop.ask("get_artifact", id=f"a{chance.randrange(TICKETS)}"):
            parents.append(s.Parent(artifact=other.id, version=other.version))
        if not other or other.id != f"a{number}":
            await result_of(shop, replace(summary(f"a{number}", [], "text", *parents), meta={"quote": quote(number)}))

    async def redact(number):
        old, revisions[number] = quote(number), revisions[number] + 1
        deletion = s.Record(f"t{number}", revision=revisions[number], deleted=True, redact=True)
        assert (await result_of(shop, deletion if chance.random() < 0.3 else ticket(number, redact=True))).erasure
        redacted.add(old)

    async def erase(number):
        if len(revisions) > 3:
            await (shop.erase(f"of t{number}") if chance.random() < 0.5 else shop.erase(record=f"t{number}"))
            redacted.add(quote(number))
            del revisions[number]

    async def restore(_):
        await shop.restore(await shop.snapshot())
        await shop.settle()

    async def spread(_):
        await shop.ask("put_tenant", s.TenantSettings(3))

    async def check():
        found = [await shop.ask("get_artifact", id=f"a{number}") for number in range(TICKETS)]
        assert not [each for each in found if each and each.meta.get("quote") in redacted]

    await shop.spread(2)
    await shop.store(*map(ticket, revisions))
    worker = shop.start_worker()
    for step in chance.choices([post, redact, erase, restore, spread], [50, 30, 8, 1.5, 2], k=60):
        await step(chance.choice(list(revisions)))
        await asyncio.sleep(chance.choice([0, 0, 0.3, 1.5]))
        await check()
    await asyncio.sleep(10)
    await check()
    worker.cancel()
