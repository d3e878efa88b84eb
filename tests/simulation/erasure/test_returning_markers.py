"""A marker is dropped without a purge, so a crash may bring back what was last stored under its key."""

import pytest

from efface.base.items import Kind
from tests.set_up import need
from tests.simulation import inspection
from tests.simulation.erasure.test_markers import KEEP_S, forgotten, lives_for_bob_alone
from tests.simulation.plain import record
from tests.simulation.scripted import simulated, within
from tests.simulation.writes.test_following import deletion, on_last_shard, told


async def forget_and_crash(shop, name: str, power: bool) -> None:
    await shop.store(record(name, "ann's", who="ann", revision=5))
    await shop.store(deletion(name))
    need(await forgotten(shop, name), "a marker that is forgotten")
    shop.configure(deleted_keep_s=100.0)  # so that it is not forgotten again at once
    for machine in shop.world.machines.values():
        machine.kill(power=power)
    for machine in shop.world.machines.values():
        machine.start()
    await shop.settle()


@pytest.mark.parametrize(("shards", "power"), [(1, False), (2, True)])
@simulated(shards=2, deleted_keep_s=KEEP_S)
async def test_the_next_record_of_a_forgotten_id_inherits_nothing_after_a_crash(shop, shards, power):
    await forget_and_crash(shop, name := await on_last_shard(shop, shards), power)
    assert await told(shop, record(name, "new", who="bob", revision=0, if_related=True)) == ["stored"]
    assert await lives_for_bob_alone(shop, name)


@simulated(deleted_keep_s=KEEP_S)
async def test_what_a_crash_has_brought_back_of_a_marker_is_forgotten_again(shop):
    await forget_and_crash(shop, "r", power=False)
    tenant = shop.world.digests.tenant(shop.name)

    def left() -> list[Kind]:
        held = (inspection.items_on(machine, 0, tenant) for machine in shop.world.machines.values())
        return [item.head.kind for items in held for item in items.values()]

    assert await within(400, lambda: left() == [Kind.WATERMARK] * 6, 5)  # two on each replica
