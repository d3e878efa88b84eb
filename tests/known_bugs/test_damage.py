"""Damage is believed, or makes a `ready` snapshot impossible to restore."""

import asyncio
import errno

from efface.api import schemas as s
from tests.known_bugs.marks import known_bug
from tests.known_bugs.simulated import reach, simulated, within
from tests.simulation.plain import record
from tests.simulation.storage import Drive

RECORDS = [record(f"r{n}", f"canary {n} " + "words " * 20) for n in range(300)]


@known_bug("zeroed_block_erases_records")
@simulated(encrypt=False)
async def test_records_in_a_zeroed_block_of_a_snapshot_can_be_written_again(shop):
    await shop.store(*RECORDS)
    taken = await shop.snapshot()
    [(name, data)] = [(name, data) for name, data in shop.archive.objects.items() if b"canary" in data]
    shop.archive.objects[name] = data[:8192] + bytes(4096) + data[12288:]
    await shop.restore(taken)
    await reach("the restored cluster", lambda: shop.is_stored(record("new", "text")))
    assert {result.status for result in (await shop.put(*RECORDS)).results} == {"stored"}


def overwrite_first_segment(machine, data):
    """Returns its path."""
    path = min(path for path in machine.disk.paths() if path.endswith(".seg"))
    machine.disk.write_file(path, data + machine.disk.read_file(path)[len(data) :])
    return path


@known_bug("load_hides_its_damage", strict=False)
@simulated()
async def test_damage_is_still_known_after_a_crash_during_the_load(shop):
    def restart_all():
        for machine in machines:
            machine.kill()
            machine.start()

    machines, tenants = shop.world.machines.values(), [shop.other(f"shop{n}") for n in range(12)]
    for tenant in tenants:
        await tenant.store(*RECORDS)
        await tenant.store(s.Artifact("note", "note", [s.Parent(record="r0")], text="a note"))
    primary, garbage = shop.world.machines[tenants[0].shards[0].primary], shop.world.random.randbytes(4096)
    restart_all()
    path = overwrite_first_segment(primary, garbage)
    await within(60, lambda: not primary.disk.read_file(path).startswith(garbage[:16]), 0.001)
    await asyncio.sleep(0.005)
    restart_all()
    await asyncio.sleep(30)
    assert [tenant.name for tenant in tenants if not await tenant.text("note")] == []


@known_bug("bad_sector_crash_loop", strict=False)
@simulated()
async def test_a_sector_that_cannot_be_read_is_mended_from_the_peers(shop):
    read, bad = Drive.read, b"a bad sector"

    def read_or_fail(*arguments):
        if bad in (data := read(*arguments)):
            raise OSError(errno.EIO, "Input/output error")
        return data

    await shop.store(*RECORDS)
    (machine := shop.world.machines["n3"]).kill()
    overwrite_first_segment(machine, bad)
    Drive.read = read_or_fail
    machine.start()
    status = await shop.status_after(120, await shop.through("n1").erase("of r0"))
    assert status.state == "complete", status.waiting_on
