"""A dropped spare, or a wanted replica that is being filled, may be the only disk that still has a write."""

import asyncio

import pytest

from efface.api import schemas as s
from efface.base.tasks import attempt
from efface.cluster.control.holders import Doubt
from efface.cluster.control.reloads import is_emptied
from efface.cluster.keys import replica_keys
from tests.set_up import need
from tests.simulation.engine_faults import put_back, shards_of
from tests.simulation.plain import record
from tests.simulation.scenarios import NEVER_S, delay, is_a
from tests.simulation.scripted import reach, simulated


def hold_copies(shop, *but):
    delay(shop.clients, NEVER_S, lambda _, to, call: is_a(call, "Buckets") and to.node not in but)


@pytest.mark.parametrize("backup", ["old too", "emptied", "down"])
@pytest.mark.parametrize("third", ["dropped spare", "wanted replica"])
@simulated(nodes=7)
async def test_an_old_primary_is_compared_with_the_third_disk_of_its_last_writes(shop, third, backup):
    await shop.store(record("early", "word"), record("ticket", "word"))
    first, second, away = (shop.world.machines[name] for name in shop.shards[0].in_sync)
    hold_copies(shop, first.name, second.name)
    away.kill(power=True)
    await reach("a spare", lambda: shop.shards[0].joining and len(shop.shards[0].trusted) == 2)
    spare = shop.world.machines[shop.shards[0].joining[0]]

    async def drop_the_spare():
        spare.kill(power=True)
        await reach("the spare to be dropped", lambda: spare.name not in shop.shards[0].members, 0.01)

    if third == "wanted replica":
        await shop.store(record("missed", "other"))
        away.start()
        await reach("the replica's return", lambda: away.name in shop.shards[0].joining)
        await drop_the_spare()
    copies = [shards_of(machine, manifests=True) for machine in (first, second)]
    await shop.store(record("late", "word"), s.Record("ticket", ["ada"], [s.Chunk("word")]))
    await shop.erase("ada")
    need(len(shop.shards[0].trusted) == 2 and len(shop.shards[0].joining) == 1, "the third disk to be unfilled")
    if third == "dropped spare":
        await drop_the_spare()
    for machine in first, second:
        machine.kill(power=True)
    shop.world.wires.taps.clear()
    put_back(first, copies[0])
    for machine in spare, first:
        machine.start()
    if backup != "down":
        put_back(second, copies[1] if backup == "old too" else {})
        second.start()
    answers = set()
    for _ in range(200):
        found = await attempt(shop.through(first.name).once("search", s.Search(text="word")))
        if found and not found.partial:
            answers.add(tuple(sorted(hit.record for hit in found.hits)))
        await asyncio.sleep(0.1)
    for machine in second, away:
        machine.start()
    await shop.settle()
    assert await shop.found("word") == ["early", "late"]
    assert answers == {("early", "late")}


@pytest.mark.parametrize("spare_loses", [None, "folder"])
@simulated(nodes=7, evict_after_s=3600.0)
async def test_a_spare_that_lost_an_earlier_copy_counts_for_the_writes_that_it_has_taken_since(shop, spare_loses):
    async def restart_without(machine, lost):
        machine.kill(power=True)
        machine.swap_disk() if lost == "disk" else machine.disk.remove_tree(replica_keys.FOLDER)
        machine.start()
        await asyncio.sleep(20)

    await shop.store(record("early", "word"))
    first, second, away = (shop.world.machines[name] for name in shop.shards[0].in_sync)
    spare, *others = (machine for machine in shop.world.machines.values() if machine not in (first, second, away))
    passed_over = [machine.name for machine in others]
    delay(shop.clients, NEVER_S, lambda _, to, call: is_a(call, "Probe") and to.node in passed_over)
    hold_copies(shop, first.name, second.name)
    away.kill(power=True)
    await reach("a spare", lambda: spare.name in shop.shards[0].joining)
    await shop.store(record("between", "word"))
    await restart_without(spare, "disk")
    shop.world.wires.taps.pop()
    away.start()
    await reach("the replica's return", lambda: away.name in shop.shards[0].trusted)
    await asyncio.sleep(20)
    away.kill(power=True)
    await reach("the same spare", lambda: spare.name in shop.shards[0].joining)
    await shop.store(record("late", "word"))
    need(spare.name in shop.shards[0].doubted(Doubt.EMPTIED), "a doubt from the spare's earlier copy")
    for machine in first, second:
        machine.kill(power=True)
        machine.disk.remove_tree(replica_keys.FOLDER)
    shop.world.wires.taps.clear()
    away.start()
    if spare_loses:
        await restart_without(spare, spare_loses)
    for machine in first, second:
        machine.start()
    await asyncio.sleep(60)
    assert is_emptied(shop.world.etcd.state, 0) == bool(spare_loses)
    if not spare_loses:
        assert await shop.found("word") == ["between", "early", "late"]
