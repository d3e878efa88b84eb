"""What neither the upgrade's pass nor a restore can tell from the log of an earlier release."""

import asyncio
from unittest.mock import patch

from efface.upgrade import replicas
from tests.known_bugs.marks import known_bug
from tests.known_bugs.test_old_bundles import has_doubt
from tests.set_up import need
from tests.simulation.earlier import founded_by, start_this_release
from tests.simulation.scripted import reach
from tests.simulation.test_upgrade_pass import erasure_takes_record_after_unvouched_start, gain_after_a_snapshot


@known_bug("pass_counts_failed_subjects")
@founded_by(2)
async def test_a_failed_subject_takes_no_record_though_a_node_of_the_bare_majority_once_changed_its_disk(shop):
    assert not await erasure_takes_record_after_unvouched_start(shop, leaps=2)


@known_bug("restore_within_the_pass_has_no_doubt")
@founded_by(1)
async def test_after_a_loss_within_the_pass_an_erasure_is_whole_or_its_certificate_has_a_doubt(shop):
    async def take_long(*_):  # as in a large shard
        await asyncio.sleep(60)

    taken = await gain_after_a_snapshot(shop)
    with patch.object(replicas, "_log_slice", take_long):
        start_this_release(shop)
        await reach("the pass to begin", lambda: shop.world.etcd.state.upgrade.began_at)
        await asyncio.sleep(10)  # until the bundle has that entry
    need(shop.world.etcd.state.upgrade.is_running, "a loss within the pass")
    shop.world.trusts_backups = True
    await shop.restore(taken)
    await shop.settle()
    assert await has_doubt(shop, await shop.erase("lin")) or not await shop.found("secret")
