"""Only the recovery key opens the snapshots once the nodes have lost their shares of their key."""

from efface.cluster.keys.keeper import FOLDER
from tests.simulation.archive_faults import move
from tests.simulation.plain import record
from tests.simulation.scripted import simulated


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
