"""Crowds of calls for one tenant, which once kept primaries from their heartbeats and so fed on failovers."""

import asyncio

from efface.shard.slice import PUBLISHERS
from efface.tasks import attempt_all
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
