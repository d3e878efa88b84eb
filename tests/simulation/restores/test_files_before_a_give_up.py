"""Files come back that lack a subject which their shard has been given back since."""

from efface.api import schemas as s
from tests.damage import deleted
from tests.simulation.plain import record, summary
from tests.simulation.replication.test_damaged_replicas import is_lost, restart_all
from tests.simulation.scripted import reach, simulated


async def give_up_after(shop, damage):
    restart_all(shop, damage)
    await reach("the shard to be lost", lambda: is_lost(shop))
    await shop.give_up_first_shard()
    await shop.settle()


@simulated(nodes=1)
async def test_a_record_that_has_gained_a_person_outlasts_old_files_and_goes_with_her(shop):
    await shop.store(record("r", "ticket", who="ann"), record("other", "ticket"))
    await shop.store(summary("s", ["r"], "digest"))
    await shop.snapshot()
    [disk] = (machine.disk for machine in shop.world.machines.values())
    [path] = (path for path in disk.paths() if shop.world.digests.tenant(shop.name).hex() in path)
    old = disk.read_file(path)
    await shop.store(s.Record("r", ["ann", "zoe"], [s.Chunk("ticket")]))
    await give_up_after(shop, deleted)
    await shop.snapshot()
    [machine] = shop.world.machines.values()
    machine.kill()
    for each in machine.disk.paths():
        if shop.world.digests.tenant(shop.name).hex() in each:
            machine.disk.shred_file(each)
    machine.disk.write_file(path, old)
    machine.start()
    await give_up_after(shop, None)
    assert await shop.found("ticket digest") == ["other", "r", "s"]
    await shop.certificate(await shop.erase("zoe"))
    assert await shop.found("ticket digest") == ["other"]
