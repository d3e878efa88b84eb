"""The disk that old versions took comes back."""

import asyncio
from unittest.mock import patch

from efface.engine import purge
from efface.engine.storage import appending
from tests.set_up import need
from tests.simulation.plain import record
from tests.simulation.scripted import simulated, within


def disk_bytes(shop):
    disk = shop.world.machines["n1"].disk
    return sum(disk.size(path) for path in disk.paths() if path.endswith(".seg"))


@simulated(nodes=1)
async def test_a_tenant_that_keeps_erasing_is_compacted(shop):
    sizes = []
    for turn in range(30):
        if turn < 15:
            await shop.store(*(record(f"r{n}", f"edition {turn} " * 300) for n in range(500)))
        await shop.store(record(f"new{turn}", "text"))
        await shop.erase(f"person{turn}")
        sizes.append(disk_bytes(shop))
        await asyncio.sleep(20)
    assert sizes[-1] < 4 * sizes[0], sizes


async def erase_most_people(shop, monkeypatch, free_bytes):
    """Of 12 MB in files of 1 MiB, 45% stay. Returns a list that gets the free bytes after each later write."""
    monkeypatch.setattr(appending, "SEGMENT_BYTES", 1 << 20)
    await shop.store(*(record(f"r{n}", "." * 30_000 + " text", who=f"p{n % 20}") for n in range(400)))
    await asyncio.sleep(5)  # past the first sweep
    erasures = [await shop.erase(f"p{n}") for n in range(11)]
    await shop.certificate(erasures[-1])
    need(disk_bytes(shop) > 12_000_000, "files that have yet to be compacted")
    (disk := shop.world.machines["n1"].disk).fill(free_bytes)
    write, free = disk.write, [free_bytes]

    def watched_write(*arguments):
        try:
            write(*arguments)
        finally:
            free.append(disk.space()[0])

    monkeypatch.setattr(disk, "write", watched_write)
    return free


@simulated(nodes=1)
async def test_a_compaction_needs_no_room_for_all_that_it_moves(shop, monkeypatch):
    free = await erase_most_people(shop, monkeypatch, 3_000_000)
    await asyncio.sleep(130)
    assert min(free) > 2_000_000
    assert disk_bytes(shop) < 9_000_000 and len(await shop.found("text")) == 180
    assert await shop.is_stored(record("new", "text"))


@simulated(nodes=1)
async def test_a_compaction_waits_while_most_of_the_reserve_is_gone(shop, monkeypatch):
    free = await erase_most_people(shop, monkeypatch, 300_000)
    await asyncio.sleep(130)
    assert min(free) > 250_000 and len(await shop.found("text")) == 180
    shop.world.machines["n1"].disk.capacity_bytes = None
    assert await within(130, lambda: disk_bytes(shop) < 9_000_000)


@simulated(nodes=1, encrypt=False)
async def test_small_tenants_are_swept_together_and_keep_their_zeros_until_room_is_short(shop):
    tenants, disk = [shop.other(f"t{number}") for number in range(20)], shop.world.machines["n1"].disk
    await asyncio.sleep(5)  # past the first sweep
    for text in "first", "second", "third":
        for one in tenants:
            await one.store(record("a", f"{text} " * 8000))
    before = disk_bytes(shop)
    with patch.object(purge, "overwrite", side_effect=purge.overwrite) as overwrite:
        assert await within(130, lambda: not disk.holds(b"first first") and not disk.holds(b"second second"))
    assert overwrite.call_count == 1 and disk_bytes(shop) == before
    disk.write_file("ballast", bytes(40 << 20))
    disk.fill(disk.used_bytes // 10)  # under a tenth is free, and a compaction still has room
    assert await within(130, lambda: disk_bytes(shop) < before and disk.space()[0] > disk.space()[1] / 10)
