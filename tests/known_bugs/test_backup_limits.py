"""What a lost key can still do to the snapshots."""

from tests.known_bugs.marks import known_bug
from tests.simulation.archive_faults import move
from tests.simulation.scripted import reach, simulated, within
from tests.simulation.test_backups_and_keys import lose_the_snapshots_key


@known_bug("trust_disk_before_first_snapshot")
@simulated()
async def test_a_cluster_that_has_lost_the_snapshots_key_takes_snapshots_again_once_they_are_abandoned(shop):
    await lose_the_snapshots_key(shop)
    await move(shop.world, abandon=True)
    await reach("the move to end", lambda: not shop.world.etcd.state.snapshots.moving)
    taken = await shop.ask("create_snapshot")
    assert await within(120, lambda: shop.world.etcd.state.snapshots.is_ready(taken.id))
