"""A replica's files do not say which of its records were committed."""

import asyncio
from unittest import mock

import pytest

from efface.api import schemas as s
from efface.base.tasks import attempt
from efface.shard.replica import Replica
from efface.shard.replication.reconfiguring import Reconfiguring
from tests.set_up import need
from tests.simulation.inspection import items_on
from tests.simulation.plain import record
from tests.simulation.scenarios import is_a
from tests.simulation.scripted import PATIENCE_S, reach, simulated, within


def carries_items(call):
    return is_a(call, "Fetch") or (is_a(call, "Replicate") and call.changes)


async def leave_uncommitted(shop):
    """Only the primary gets the record. Returns the replicas' machines, the primary's first."""
    await shop.store(record("first", "text"))
    machines = list(map(shop.world.machines.get, shop.shards[0].members))
    shop.world.wires.taps.append(lambda _, __, call: 1e6 if carries_items(call) else None)
    writing = shop.world.spawn(shop.through(machines[0].name).is_stored(record("uncommitted", "text")))
    await asyncio.sleep(0.3)
    tenant = shop.world.digests.tenant(shop.name)
    key = shop.world.digests.of(tenant, "record", "uncommitted")
    holding = [machine for machine in machines if key in items_on(machine, 0, tenant)]
    need(holding == machines[:1] and not writing.done(), "an unanswered write that only the primary has synced")
    writing.cancel()
    return machines


async def is_shown(shop):
    reply = await attempt(shop.once("search", s.Search(text="text")))
    found = [hit.record for hit in reply.hits] if reply else []
    return "uncommitted" in found or await attempt(shop.once("get_record", id="uncommitted"))


@pytest.mark.parametrize("started", [1, 2, 3])
@simulated(nodes=5)
async def test_a_replica_that_starts_shows_no_record_that_was_never_committed(shop, started):
    machines = await leave_uncommitted(shop)
    for machine in machines:
        machine.kill()
    for machine in machines[:started]:
        machine.start()
    assert not await within(30, lambda: is_shown(shop.through(machines[0].name)), 0.1)


@simulated(nodes=5)
async def test_a_record_that_a_lone_replica_has_shown_outlasts_that_replica(shop):
    alone, *peers = await leave_uncommitted(shop)
    for machine in alone, *peers:
        machine.kill()
    shop.world.wires.taps.clear()
    alone.start()
    assert await within(PATIENCE_S, lambda: is_shown(shop.through(alone.name)), 0.01)
    shop.lose(alone.name)
    for machine in peers:
        machine.start()
    await asyncio.sleep(30)
    assert await shop.found("text") == ["first", "uncommitted"]


@simulated(nodes=2)
async def test_of_two_nodes_the_voter_answers_after_a_restart_while_the_other_is_dead(shop):
    await shop.store(record("first", "text"))
    for machine in shop.world.machines.values():
        machine.kill()
    shop.world.machines["n1"].start()
    assert await shop.through("n1").found("text") == ["first"]


@simulated(nodes=2)
async def test_of_two_nodes_a_record_that_one_has_shown_stays_though_the_other_leads_next(shop):
    first, other = await leave_uncommitted(shop)
    need(first.name == "n1", "the voter as the primary")
    first.kill()
    shop.world.wires.taps[:] = [lambda sender, to, _: 1e6 if other.name in (sender[0], to.node) else None]
    first.start()
    assert await within(PATIENCE_S, lambda: is_shown(shop.through(first.name)), 0.01)
    first.kill()
    shop.world.wires.taps.clear()
    load = Replica.load

    async def load_once_deposed(replica):
        await reach("the other to lead", lambda: shop.shards[0].primary == other.name)
        await load(replica)

    with mock.patch.object(Replica, "load", load_once_deposed):
        first.start()
        await reach("the other to lead", lambda: shop.shards[0].primary == other.name)
        await shop.settle()
    assert await shop.found("text") == ["first", "uncommitted"]


@simulated(nodes=5)
async def test_a_snapshot_waits_until_a_new_record_is_committed(shop):
    await shop.store(record("first", "text"))
    sync, mended = Replica.sync, asyncio.Event()

    async def sync_but_on_the_primary(replica, *arguments):
        if replica.env.node == replica.shard.primary:
            await mended.wait()
        await sync(replica, *arguments)

    stays = mock.patch.object(Reconfiguring, "_relief", return_value=None)  # a successor would commit it
    with stays, mock.patch.object(Replica, "sync", sync_but_on_the_primary):
        need(not await shop.is_stored(record("uncommitted", "text")), "a write with no answer")
        taking = shop.world.spawn(shop.snapshot())
        await asyncio.wait([taking], timeout=30)
        assert not taking.done()
    mended.set()
    await shop.restore(await taking)
    assert await shop.found("text") == ["first", "uncommitted"]
