"""A node that lost its folder of replicas as a shard's spare may be chosen as that shard's spare again."""

import asyncio

from efface.cluster.control.reloads import is_emptied
from efface.cluster.keys import replica_keys
from tests.simulation.plain import record
from tests.simulation.scenarios import NEVER_S, delay, is_a
from tests.simulation.scripted import reach, simulated


def lose_replicas(machine):
    machine.kill(power=True)
    machine.disk.remove_tree(replica_keys.FOLDER)


@simulated(nodes=7, evict_after_s=3600.0)
async def test_a_spare_that_lost_an_earlier_copy_counts_for_the_writes_that_it_has_taken_since(shop):
    await shop.store(record("early", "word"))
    first, second, away = (shop.world.machines[name] for name in shop.shards[0].in_sync)
    spare, *others = (machine for machine in shop.world.machines.values() if machine not in (first, second, away))
    whole, passed_over = (first.name, second.name), [machine.name for machine in others]
    delay(shop.clients, NEVER_S, lambda _, to, call: is_a(call, "Probe") and to.node in passed_over)
    delay(shop.clients, NEVER_S, lambda _, to, call: is_a(call, "Buckets") and to.node not in whole)
    away.kill(power=True)
    await reach("a spare", lambda: spare.name in shop.shards[0].joining)
    await shop.store(record("between", "word"))
    lose_replicas(spare)
    spare.start()
    await asyncio.sleep(20)
    shop.world.wires.taps.pop()  # copies go on
    away.start()
    await reach("the replica's return", lambda: away.name in shop.shards[0].trusted)
    await asyncio.sleep(20)
    away.kill(power=True)
    await reach("the same spare", lambda: spare.name in shop.shards[0].joining)
    await shop.store(record("late", "word"))
    for machine in first, second:
        lose_replicas(machine)
    shop.world.wires.taps.clear()
    for machine in away, first, second:
        machine.start()
    await asyncio.sleep(60)
    assert not is_emptied(shop.world.etcd.state, 0)
    assert await shop.found("word") == ["between", "early", "late"]
