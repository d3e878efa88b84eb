"""Nodes that are removed."""

import asyncio

from efface.api import schemas as s
from efface.base.errors import Refused
from tests.simulation.test_lost_shards import bare


@bare(nodes=4, shards=2)
async def test_of_two_removals_at_once_that_would_leave_too_few_nodes_one_is_refused(clients):
    world = clients.world
    asked = (world.ask("remove_node", id=name, node=via) for name, via in (("n3", "n1"), ("n4", "n2")))
    [refusal] = [each for each in await asyncio.gather(*asked, return_exceptions=True) if isinstance(each, Refused)]
    assert (refusal.code, world.etcd.state.size) == ("too_few_nodes", 3)
    assert [entry.action for entry in (await world.ask("audit", request=s.Page())).entries].count("remove_node") == 1


@bare(nodes=5, shards=2, encrypt=False)
async def test_a_cluster_without_encryption_is_healthy_after_a_removal(clients):
    world = clients.world
    await world.ask("remove_node", id="n2", node="n1")
    await world.until(lambda: "n2" not in world.etcd.state.admissions.withdrawn, 60)
    await asyncio.sleep(10)
    assert (await world.ask("cluster", node="n1")).problems == []
