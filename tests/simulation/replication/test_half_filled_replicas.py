"""A replica that was emptied and is half filled again does not pass for the one that was lost."""

import asyncio

import pytest

from efface.api import schemas as s
from efface.base.tasks import attempt
from efface.cluster.etcd.calls import Standing
from efface.cluster.etcd.rollback_counters import LEAP
from efface.cluster.keys.replica_keys import FOLDER
from tests.simulation import inspection
from tests.simulation.plain import record
from tests.simulation.scripted import reach, simulated


@pytest.mark.parametrize("how", ["disk", "folder"])
@simulated(nodes=7, evict_after_s=3600.0, encrypt=False)
async def test_a_half_filled_replica_that_restarts_gives_no_short_answer_as_whole(shop, how):
    world, tenants = shop.world, [shop, *(shop.other(f"t{n}") for n in range(23))]
    for tenant in tenants:
        await tenant.store(record("r", "text"))
    first = world.machines[shop.shards[0].members[0]]

    def empty(machine):
        machine.kill(power=True)
        if how == "disk":
            machine.swap_disk()
            machine.standing = Standing(lost_counter=100)
        else:
            machine.disk.remove_tree(FOLDER)

    def held():
        return sum(bool(inspection.items_on(first, 0, world.digests.tenant(tenant.name))) for tenant in tenants)

    empty(first)
    first.start()
    await reach("the copy to begin", held, 0.0005)
    first.kill()
    assert held() < len(tenants)
    first.standing = Standing(rollback_counter=101 + LEAP * (how == "disk"))
    others = [world.machines[name] for name in shop.shards[0].holders if name != first.name]
    for machine in others:
        empty(machine)
    for machine in first, *others:
        machine.start()
    await asyncio.sleep(40)
    assert any(problem.startswith("lost: ") for problem in (await shop.ask("cluster")).problems)
    hits = await attempt(shop.once("search", s.Search(text="text")))
    assert hits is None or hits.partial
