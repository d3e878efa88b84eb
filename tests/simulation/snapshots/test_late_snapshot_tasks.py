"""Without encryption, a step of a snapshot that was given up must leave no file behind an erasure's purge."""

import asyncio
from unittest.mock import patch

import pytest

from efface.api import schemas as s
from efface.bundle.stores.objects import RESERVED, ArchiveError
from efface.snapshots.erase import verify
from tests.set_up import need
from tests.simulation.loop import current
from tests.simulation.sabotage import counted
from tests.simulation.scenarios import delay, is_a
from tests.simulation.scripted import reach, simulated

LATE_S = 40


def ticket(name):
    return s.Record(name, [name], [s.Chunk(f"text of {name}", [1.0] * 8)])


def coordinator_of(world, node):
    return next(end.process for address, end in world.machines[node].ends.items() if address.role == "coordinator")


@pytest.mark.parametrize("is_deposed", [False, True])
@simulated(encrypt=False)
async def test_a_step_that_arrives_between_a_purge_and_its_verification_writes_nothing(shop, is_deposed):
    world, late, verified = shop.world, [], []
    await shop.store(ticket("alice"), ticket("bob"))
    await shop.snapshot()
    await shop.store(ticket("carol"))

    def is_first_step(sender, _, call):
        return is_a(call, "SaveSlices") and not late and not late.append((sender.node, world.loop.time()))

    async def after_the_step(*given, leftovers=verify.leftovers):
        verified.append(world.loop.time())
        await asyncio.sleep(began_s + LATE_S + 2 - world.loop.time())
        return await leftovers(*given)

    delay(shop.clients, LATE_S, is_first_step)
    await shop.ask("create_snapshot")
    [(leader, began_s)] = await reach("a step to be sent", lambda: late, 0.01)
    with patch.object(verify, "leftovers", after_the_step):
        erasure = await shop.erase("alice")
        if is_deposed:
            delay(shop.clients, 1e6, lambda _, to, call: to.node == leader and is_a(call, "SeesArchive"))
        await shop.certificate(erasure)
    need(verified[0] < began_s + LATE_S, "the purge to come before the step")
    assert not any([await counted(world, node, "efface_leftovers_found_total") for node in world.machines])


@simulated(encrypt=False, nodes=5, shards=5)
async def test_a_leader_that_stalls_with_her_text_puts_none_into_a_bucket_after_her_certificate(shop):
    world, bucket, stalled = shop.world, shop.archive, []
    bucket.place, put, leader = "s3://snapshots", bucket.put, coordinator_of(world, "n1")
    for name in "abcde":
        await (tenant := shop.other(name)).store(ticket("bob"))
        if "n1" not in tenant.shards[0].holders:
            break
    need("n1" not in tenant.shards[0].holders, "a tenant of which the leader has no replica")
    await tenant.store(ticket("alice"))

    async def stall(name, data):
        if data == RESERVED and world.digests.tenant(tenant.name).hex() in name and not stalled:
            if current() is not leader:
                raise ArchiveError("the bucket does not answer")  # so the leader does the step itself
            stalled.append(name)
            leader.pauses += 1
            await asyncio.sleep(0)
        await put(name, data)

    bucket.put = stall
    await shop.ask("create_snapshot")
    await reach("the leader to stall", lambda: stalled)
    await tenant.through("n2").certificate(await tenant.through("n2").erase("alice"))
    world.loop.resume(leader)
    for _ in range(200):
        await asyncio.sleep(0.05)
        assert not bucket.holds("text of alice")
