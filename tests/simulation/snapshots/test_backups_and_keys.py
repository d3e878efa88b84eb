"""Only the recovery key opens the snapshots once the nodes have lost their shares of their key."""

import pytest

from efface.cluster.keys.keeper import FOLDER
from tests.simulation.archive_faults import adopt_places, move
from tests.simulation.plain import record
from tests.simulation.scripted import reach, simulated, within


async def lose_the_snapshots_key(shop):
    await shop.store(record("a", "word", who="ada"))
    await shop.snapshot()
    await shop.settle()
    shares = shop.world.etcd.state.dealings["archive/0"].share_hashes
    for machine in shop.world.machines.values():
        machine.kill()
        for share in shares:
            machine.disk.remove(f"{FOLDER}/{share.hex()}")
    for machine in shop.world.machines.values():
        machine.start()


@simulated()
async def test_an_erasure_says_that_the_snapshots_key_is_lost_and_completes_once_they_are_abandoned(shop):
    await lose_the_snapshots_key(shop)
    status = await shop.status_after(30, erasure := await shop.erase("ada"))
    assert "lost their shares" in str(status.waiting_on)
    await move(shop.world, abandon=True)
    assert ("snapshots", "abandoned") in await shop.outcomes(erasure)


@pytest.mark.parametrize("places", [(True, True), (True, False), (False, True)])
@simulated()
async def test_a_cluster_that_has_lost_the_snapshots_key_takes_snapshots_again_once_they_are_abandoned(shop, places):
    await lose_the_snapshots_key(shop)
    await reach("a move to begin", lambda: move(shop.world, *places, abandon=True))
    await reach("the move to end", lambda: not shop.world.etcd.state.snapshots.moving)
    taken = await shop.ask("create_snapshot")
    assert await within(120, lambda: shop.world.etcd.state.snapshots.is_ready(taken.id))
    await shop.store(record("b", "word", who="ben"))
    latest = await shop.snapshot()
    assert ("snapshots", "verified") in await shop.outcomes(await shop.erase("ada"))
    await shop.settle()
    assert (await shop.ask("cluster")).healthy
    adopt_places(shop.world)
    await shop.restore(latest)
    await shop.settle()
    assert await shop.found("word") == ["b"]
