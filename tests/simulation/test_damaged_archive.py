"""Damage to any object of the snapshots or the bundle is not believed. It is mended, or the loss is reported."""

from tests.known_bugs.simulated import reach, simulated
from tests.simulation.plain import record

RECORDS = [record(f"r{n}", f"canary {n} " + "words " * 20) for n in range(300)]


@simulated(encrypt=False)
async def test_records_in_a_zeroed_block_of_a_snapshot_can_be_written_again(shop):
    await shop.store(*RECORDS)
    taken = await shop.snapshot()
    [(name, data)] = [(name, data) for name, data in shop.archive.objects.items() if b"canary" in data]
    shop.archive.objects[name] = data[:8192] + bytes(4096) + data[12288:]
    await shop.restore(taken)
    await reach("the restored cluster", lambda: shop.is_stored(record("new", "text")))
    assert {result.status for result in (await shop.put(*RECORDS)).results} == {"stored"}
