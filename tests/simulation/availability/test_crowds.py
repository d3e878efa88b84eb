"""Crowds of calls for one tenant, which once kept primaries from their heartbeats and so fed on failovers."""

import asyncio
from unittest.mock import patch

from efface.api import schemas as s
from efface.base.net.rpc import Address
from efface.base.tasks import attempt_all
from efface.shard.calls import GetRecord
from efface.shard.replication import admission
from efface.shard.replication.turns import PUBLISHERS
from tests.simulation.scenarios import TENANT, delay, is_a, scenario, write


@scenario(shards=2, stores=2)
async def test_only_a_few_artifact_calls_of_a_tenant_work_at_once(clients):
    record, described = await write(clients, shard=1), []
    delay(clients, 3.0, lambda _, __, call: is_a(call, "Describe") and not described.append(call))
    names = [clients.history.word("a", TENANT) for _ in range(5 * PUBLISHERS)]
    posting = clients.world.spawn(attempt_all(clients.post(name, [record], [], "summary") for name in names))
    await asyncio.sleep(1.0)
    assert len(described) == PUBLISHERS
    assert set(await posting) == {"stored", None}


@scenario()
async def test_a_crowd_of_writers_is_served_in_order_and_another_tenant_does_not_wait_for_it(clients):
    world, done = clients.world, []

    async def put(tenant, number):
        await asyncio.sleep(number / 100)
        record = s.Record(f"r{number}", ["u"], [s.Chunk("word " * 12_000)] * 5)
        await world.ask("write_records", tenant, s.WriteRecords([record]), node="n1")
        done.append((tenant, number))

    await asyncio.gather(put("crowd", 0), put("other", 0))
    done.clear()
    delay(clients, 0.5, lambda _, __, call: is_a(call, "Replicate") and call.changes)
    with patch.object(admission, "WINDOW_BYTES", 1), patch.object(admission, "UNCOMMITTED_BYTES", 3 << 20):
        await asyncio.gather(*(put("crowd", number) for number in range(1, 21)), put("other", 30))
    order = [number for tenant, number in done if tenant == "crowd"]
    assert all(abs(number - place) < 8 for place, number in enumerate(order, 1))  # several share each commit
    assert done.index(("other", 30)) < 10
    for tenant in "crowd", "other":
        await world.ask("erase", tenant, s.Erase([s.Target(everything=True)]))


@scenario()
async def test_a_store_answers_a_get_before_it_takes_the_next(clients):
    """Otherwise a crowd of gets for a large record would all be in its memory at once."""
    world, record = clients.world, await write(clients)
    tenant = world.digests.tenant(TENANT)
    call = GetRecord(0, 0, tenant, world.digests.of(tenant, "record", record))
    handler = world.machines["n1"].ends[Address("n1", "store")].handlers[GetRecord]
    assert handler(call).body.id == record
