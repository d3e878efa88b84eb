"""What an earlier release has left behind, in a cluster whose operator has skipped the upgrade's steps."""

import asyncio
import contextlib
from unittest.mock import patch

from msgspec.structs import replace

from efface.cluster.control import commands as c
from efface.cluster.control.log import Log
from tests.known_bugs.marks import known_bug
from tests.set_up import need
from tests.simulation import inspection
from tests.simulation.archive_faults import flip
from tests.simulation.bundling import Backup
from tests.simulation.plain import record
from tests.simulation.scripted import reach, simulated
from tests.simulation.test_bystanders import trust_old_folders
from tests.simulation.test_given_up_moves import NAMES, give_up, held_by
from tests.simulation.test_stray_records import rebuild_as_an_earlier_release
from tests.simulation.test_unlogged_subjects import earlier_release, gain_after_a_snapshot
from tests.simulation.words import make_word


@known_bug("unlogged_subjects_without_later_snapshot")
@simulated()
async def test_a_restore_keeps_a_person_whom_a_record_gained_under_an_earlier_release(shop):
    earlier = await gain_after_a_snapshot(shop)
    await shop.store(record("since the upgrade", "text"))
    await asyncio.sleep(60)
    if await shop.try_to_restore(earlier):
        await shop.certificate(await shop.erase("lin"))
        assert not await shop.found("secret")


@known_bug("unlogged_subjects_in_give_up")
@simulated(nodes=7, evict_after_s=5.0)
async def test_a_give_up_keeps_a_person_whom_a_record_gained_under_an_earlier_release(shop):
    await gain_after_a_snapshot(shop)
    await (other := shop.other("other")).store(record("r", "text"))
    later, folder = await shop.snapshot(), shop.world.digests.tenant(other.name).hex()
    for name in [name for name in shop.archive.objects if folder in name]:
        flip(shop.archive, name, 100)
    await reach("the damage to be found", lambda: shop.world.etcd.state.snapshots.by_id[later].damage)
    shop.lose(*shop.shards[0].members)
    await shop.give_up_first_shard()
    await reach("the shard to serve", lambda: shop.has_text("other", "text"))
    await shop.certificate(await shop.erase("lin"))
    assert not await shop.found("secret")


@known_bug("unlogged_subjects_on_trusted_folders")
@simulated()
async def test_trusted_folders_keep_a_person_whom_a_record_gained_just_before_the_upgrade(shop):
    with earlier_release():
        await shop.store(record("r", "secret", who="bob"))
        backup = Backup(shop.world)
        await shop.store(record("r", "secret", who="lin"))
    trust_old_folders(shop, backup)
    await shop.certificate(await shop.erase("lin"))
    assert not await shop.found("secret")


@known_bug("earlier_rebuild_keeps_moved_records")
@simulated(nodes=9, shards=3, evict_after_s=5.0)
async def test_an_erasure_reaches_the_moved_records_that_an_earlier_release_has_rebuilt(shop):
    await shop.store(*(record(name, "canary") for name in NAMES))
    await shop.spread(2)
    earlier = await shop.snapshot()
    await shop.spread(3)
    shop.lose(*shop.shards[1].holders)
    await give_up(shop, 1)
    await rebuild_as_an_earlier_release(shop, earlier)
    await shop.store(*(record(name, "canary", who="lin") for name in held_by(shop, 2)))
    await shop.certificate(await shop.erase("lin"))
    assert await shop.found("canary") == sorted(held_by(shop, 0) + held_by(shop, 1))


@known_bug("earlier_swap_keeps_key")
@simulated()
async def test_a_disk_that_was_swapped_under_the_first_release_cannot_be_read_after_an_erasure(shop):
    def with_no_stray_key(*arguments):
        entry = c.decode(next_entry(*arguments))
        commands = [replace(one, stray_key=False) if isinstance(one, c.Restarted) else one for one in entry.commands]
        return c.encode(replace(entry, commands=commands, format=1))

    next_entry, (swapped, *others) = Log.next_entry, shop.world.machines.values()
    await shop.store(record("r", word := make_word("c", 1), who="ada"))
    swapped.kill()
    taken_out = swapped.disk
    swapped.swap_disk()
    with patch.object(Log, "next_entry", with_no_stray_key):
        swapped.start()
        await reach("the new disk to be noted", lambda: swapped.disk_is_current)
        await shop.settle()
    await shop.certificate(await shop.erase("ada"))
    assert not inspection.remains_on([taken_out], swapped, [word], others)


@known_bug("lost_shard_in_old_cluster_holds_neighbour")
def test_a_lost_shard_holds_up_no_other_tenant_of_a_cluster_that_an_earlier_release_founded():
    @simulated(nodes=9, shards=3, evict_after_s=5.0)
    async def script(shop):
        until_the_upgrade.close()
        await shop.store(*(record(name, "text", who=name) for name in NAMES))
        await shop.snapshot()
        await shop.spread(2)
        for neighbour in (others := [shop.other(f"t{number}") for number in range(3)]):
            await neighbour.store(record("r", "text", who="ann"))
        neighbour, *_ = need([each for each in others if each.shards[0] == shop.shards[0]], "a neighbour")
        need(set(shop.shards[0].holders).isdisjoint(shop.shards[1].holders), "shards apart")
        shop.lose(*shop.shards[1].holders)
        await shop.erase(NAMES[0])
        status = await neighbour.status_after(90, await neighbour.erase("ann"))
        assert status.state == "complete", status.waiting_on

    with contextlib.ExitStack() as until_the_upgrade:
        until_the_upgrade.enter_context(earlier_release())
        script()
