"""A node with no room for a whole shard takes its new writes for want of others, and gets a copy once that fits."""

import asyncio

import pytest

from efface.base.room import room_on
from efface.shard.replication.recruiting import RESTART_S
from tests.simulation.availability.test_full_disks import leave_room, store_a_megabyte
from tests.simulation.inspection import check_durable
from tests.simulation.plain import record
from tests.simulation.scripted import simulated, within


async def take_an_out_of_space_spare(shop):
    """Returns the machines of the replica that is away, of the spare, and of the other node with little room."""
    await store_a_megabyte(shop)
    machines, members = shop.world.machines, shop.shards[0].members
    for name in (small := sorted(set(machines) - set(members))):
        leave_room(shop, name, 400_000)
    (away := machines[members[-1]]).kill(power=True)
    assert await within(10, lambda: shop.is_stored(record("new", "word")))
    check_durable(shop.world, shop.tenant, "new", 1, disks=3)
    [spare] = shop.shards[0].joining
    [other] = set(small) - {spare}
    return away, machines[spare], machines[other]


def is_unfilled(machine):
    return room_on(machine.disk).spare_bytes > 300_000


@pytest.mark.parametrize("restarted", [None, "primary", "spare"])
@simulated(nodes=5, evict_after_s=3600.0)
async def test_a_spare_that_is_out_of_space_takes_writes_and_no_copy_until_the_replica_is_back(shop, restarted):
    away, spare, other = await take_an_out_of_space_spare(shop)
    if restarted:
        (machine := spare if restarted == "spare" else shop.world.machines[shop.shards[0].primary]).kill(power=True)
        machine.start()
    await asyncio.sleep(RESTART_S + 20)
    assert is_unfilled(spare) and is_unfilled(other) and await shop.is_stored(record("later", "word", who="ada"))
    erasure = await shop.erase("ada")
    away.start()
    await shop.certificate(erasure)
    assert await within(60, lambda: set(shop.shards[0].holders) == set(shop.shards[0].wanted))
    assert await shop.found("word") == ["new"]


@pytest.mark.parametrize("evict_after_s", [20.0, 3600.0])
@pytest.mark.parametrize("grown", ["spare", "other"])
def test_the_copy_goes_to_the_node_that_gets_room_for_it(grown, evict_after_s):
    @simulated(nodes=5, evict_after_s=evict_after_s)
    async def script(shop):
        away, *small = await take_an_out_of_space_spare(shop)
        await asyncio.sleep(40)
        assert all(map(is_unfilled, small)) and await shop.is_stored(record("later", "word"))
        (taker := small.pop(grown == "other")).disk.remove("ballast")
        assert await within(RESTART_S + 20, lambda: taker.name in shop.shards[0].trusted)
        assert is_unfilled(small[0]) and await within(30, lambda: small[0].name not in shop.shards[0].holders)
        assert await shop.found("word") == ["later", "new"]
        away.start()

    script()


@simulated(nodes=5, evict_after_s=3600.0)
async def test_a_spare_out_of_space_that_new_writes_fill_is_relieved(shop):
    away, _, other = await take_an_out_of_space_spare(shop)
    for number in range(11):
        large = record(f"large{number}", "more " * 10_000)
        assert await within(10, lambda large=large: shop.is_stored(large))
    assert shop.shards[0].joining == (other.name,)
    away.start()
