"""A copy of a replica begins only if it will fit to its end."""

import asyncio
from unittest.mock import patch

from efface.base.room import room_on
from efface.cluster.etcd import log_files
from tests.set_up import need
from tests.simulation.availability.test_full_disks import leave_room, store_a_megabyte
from tests.simulation.plain import record
from tests.simulation.scenarios import NEVER_S, delay, is_a
from tests.simulation.scripted import reach, simulated


@patch.object(log_files, "FILE_BYTES", 900_000)
@simulated()
async def test_a_copy_does_not_take_the_room_that_etcd_frees_as_it_starts(shop):
    """The simulation's etcd has no files. So the test deletes its spare log file, and makes it again."""
    await store_a_megabyte(shop)
    new, spare_log = await shop.admit(replaces="n3"), bytes(900_000)
    new.disk.write_file(f"{log_files.FOLDER}/0.wal", b"")
    new.disk.write_file(f"{log_files.FOLDER}/0.tmp", spare_log)
    leave_room(shop, new.name, 400_000)
    new.start()
    await asyncio.sleep(30)
    need(new.name not in shop.shards[0].holders, "a disk with no room for the copy")
    new.disk.remove(f"{log_files.FOLDER}/0.tmp")
    await asyncio.sleep(1.5)
    new.disk.write_file(f"{log_files.FOLDER}/0.tmp", spare_log)
    await asyncio.sleep(30)
    assert room_on(new.disk).spare_bytes > 0


@simulated(shards=2)
async def test_a_copy_keeps_its_room_though_its_primary_is_silent_after_a_restart(shop):
    for tenant in shop, shop.other("other"):
        await store_a_megabyte(tenant)
    new = await shop.admit(replaces="n3")
    leave_room(shop, new.name, 1_600_000)
    delay(shop.clients, NEVER_S, lambda _, to, call: to.node == new.name and is_a(call, "Fingerprints"))
    new.start()
    await reach("a copy to begin", lambda: any(new.name in shard.holders for shard in shop.world.etcd.state.shards))
    new.kill()
    delay(shop.clients, NEVER_S, lambda sender, to, _: sender.node == new.name != to.node and to.role == "store")
    await asyncio.sleep(5)
    new.start()
    await asyncio.sleep(30)
    shop.world.wires.taps.clear()
    await asyncio.sleep(40)
    assert sum(new.name in shard.holders for shard in shop.world.etcd.state.shards) == 1
    for tenant in shop, shop.other("other"):
        assert await tenant.is_stored(record("c", "text"))
