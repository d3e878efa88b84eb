"""The log can say where a term ends only from version 8 on."""

from tests.known_bugs.marks import known_bug
from tests.simulation.replication import test_rollbacks as rollbacks
from tests.simulation.scripted import simulated
from tests.simulation.world import PREVIOUS


@known_bug("until an upgrade is finished, a merge brings back a dead primary's uncommitted writes")
@simulated(nodes=5, evict_after_s=3600.0, speaks=PREVIOUS)
async def test_a_merge_of_partial_copies_deletes_no_held_record(shop):
    primary, *backups = await rollbacks.begin(shop)
    await rollbacks.leave_uncommitted(shop, rollbacks.UNCOMMITTED["a deletion"])
    await rollbacks.go_on_without(shop, primary)
    await rollbacks.hold(shop, subject="ann")
    await rollbacks.make_whole_from(shop, primary, backups)
    assert await shop.text("r") == "ticket"
