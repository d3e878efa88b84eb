"""Keepers that are dead hold up no key's destruction for good, and one that was only away has lost no share."""

import asyncio

import pytest

from tests.simulation.bundling import Backup
from tests.simulation.folders import only, restore_folders
from tests.simulation.plain import record
from tests.simulation.proof.test_keys import opens
from tests.simulation.scripted import reach, simulated, within


async def grow_without_n3(shop):
    await shop.store(record("r1", "text", who="ada"), record("r2", "text"))
    await shop.spread(2)
    added = [await shop.admit() for _ in range(2)]
    shop.lose("n3")
    for machine in added:
        machine.start()
    await reach("n4 and n5 to vote", lambda: {"n1", "n4", "n5"} <= set(shop.world.etcd.state.control))
    await asyncio.sleep(10)


@simulated(shards=2, evict_after_s=120.0)
async def test_nodes_that_first_start_while_one_is_dead_can_destroy_keys(shop):
    await grow_without_n3(shop)
    shop.lose("n2")
    status = await shop.status_after(180, erasure := await shop.erase("ada"))
    assert status.state == "complete", status.waiting_on
    assert ("n2", "revoked") in await shop.outcomes(erasure)
    assert not opens(shop.world, "n2", shop.world.machines)


@simulated(shards=2, evict_after_s=120.0)
async def test_a_restore_from_folders_counts_a_share_that_its_keeper_never_took(shop):
    await grow_without_n3(shop)
    await restore_folders(shop, only(Backup(shop.world), "n1", "n3", "n4"), without=("n2", "n5"))
    assert await shop.found("text") == ["r1", "r2"]


@pytest.mark.parametrize("size", [5, 7])
@simulated(evict_after_s=3600.0)
async def test_a_node_that_was_away_while_the_cluster_grew_gives_its_shares_in_a_bare_majority(shop, size):
    etcd, machines = shop.world.etcd, shop.world.machines
    await shop.store(record("r1", "text"))
    added = [await shop.admit() for _ in range(size - 3)]
    machines["n3"].kill()
    for machine in added:
        machine.start()
        await asyncio.sleep(30)
    [dealing] = etcd.state.living("node/n1/1")
    assert len(dealing.carried) == len(added) // 2
    keepers = ["n3", *(machine.name for machine in added[: size // 2])]
    for machine in machines.values():
        machine.kill()
    for name in "n1", *keepers:
        machines[name].start()
    await asyncio.sleep(60)
    assert etcd.state.living("node/n1/1") == [dealing] and "n3" not in etcd.state.shares_lost_at
    assert opens(shop.world, "n1", keepers) and not opens(shop.world, "n1", keepers[:-1])


@pytest.mark.parametrize("order", [("n3", "n4"), ("n4", "n3")])
@simulated(nodes=4, evict_after_s=8.0)
async def test_erasures_complete_once_two_dead_nodes_of_four_are_replaced(shop, order):
    await shop.store(record("a", "text", who="ada"), record("b", "text", who="ben"))
    shop.lose("n4")
    await shop.certificate(await shop.erase("ada"))
    shop.lose("n3")
    for dead in order:
        await asyncio.sleep(30)
        assert not shop.world.etcd.state.abandoned_keepers
        (new := await shop.admit(replaces=dead)).start()
        await reach("a new node to serve", lambda new=new: any(each.ready() for _, each in new.services.values()))
    status = await shop.status_after(180, erasure := await shop.erase("ben"))
    assert status.state == "complete", status.waiting_on
    assert {one for one in await shop.outcomes(erasure) if one[0] in order} == {(name, "abandoned") for name in order}
    await shop.ask("rotate_data_key", id="n1")
    assert await within(120, lambda: shop.world.etcd.state.nodes["n1"].incarnation == 2)
    assert await within(60, lambda: sorted(shop.world.etcd.state.admissions.withdrawn) == ["n3", "n4"])
