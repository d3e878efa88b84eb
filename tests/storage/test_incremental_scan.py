"""A look that goes on from the last one's notes reads little, and passes nothing that a full scan would find."""

import asyncio
import random

import pytest

from efface.base.disk import Disk
from efface.base.items import Item
from efface.engine.lineage.encoding import decode
from efface.engine.storage import appending
from efface.engine.storage.inspect import Findings
from efface.engine.storage.segment import Segment
from efface.engine.storage.segment_store import SegmentStore
from tests.fakes.disk import MemoryDisk
from tests.storage.direct import inspect
from tests.storage.samples import FOLDER, PLAIN, digest, purged, record, reopen, segment_paths, summary

TERM = 3 << 32


@pytest.fixture(autouse=True)
def small_segments(monkeypatch):
    monkeypatch.setattr(appending, "_MAX_SLOTS", 64)


class Tenant:
    """Records in two terms, each in about two summaries of ten."""

    def __init__(self, disk: Disk, records: int) -> None:
        self.disk, self.segment_store, self.rng = disk, reopen(disk)[0], random.Random(records)
        self.numbers = [*range(1, records // 2), *range(TERM, TERM + records // 2)]
        self.summaries: dict[str, Item] = {}
        self.segment_store.put([record(number) for number in self.numbers])
        for at in range(records // 5):
            self.summarise(f"s{at}", self.rng.sample(self.numbers, 10))

    def summarise(self, name: str, numbers: list[int]) -> None:
        self.summaries[name] = summary(name, numbers)
        self.segment_store.put([self.summaries[name]])

    def erase(self, number: int, *, spare: int = 0) -> bytes:
        """Buries a record and its summaries, but for `spare` of them. Returns its subject."""
        reached = [name for name, item in self.summaries.items() if number in decode(item.head.sources).tolist()]
        self.numbers.remove(number)
        self.segment_store.put(
            [purged(record(number)), *(purged(self.summaries.pop(name)) for name in reached[spare:])]
        )
        return digest(f"person {number} 0")

    async def look(self, tombstones: bytes = b"") -> Findings:
        await self.segment_store.shred()
        return await self.inspect(tombstones, self.segment_store)

    async def inspect(self, tombstones: bytes, noted: SegmentStore | None) -> Findings:
        notes = noted.notes if noted is not None else None
        return await inspect(
            self.disk, FOLDER, PLAIN, tombstones, audit=False, upto=self.segment_store.shredded, notes=notes
        )


async def seen(disk: Disk, records: int = 400) -> Tenant:
    tenant = Tenant(disk, records)
    tenant.summarise("a", [5, 6, TERM + 1])
    tenant.summarise("b", [5, 7, TERM + 1])
    tenant.segment_store.put([record(number) for number in range(10_000, 10_070)])  # so that their segment is closed
    found = await tenant.look()
    assert found.full and found.clean
    return tenant


async def test_one_erasure_reads_no_more_of_a_tenant_twenty_times_as_large() -> None:
    read = []
    for records in (400, 8000):
        tenant = await seen(MemoryDisk(), records)
        found = await tenant.look(tenant.erase(5))
        assert found.clean and not found.full
        assert digest(5) in b"".join(found.dead)
        read.append(found.bytes_read)
    assert read[1] < 2 * read[0]


async def test_a_record_that_the_purge_never_touched(disk: Disk) -> None:
    tenant = await seen(disk)
    assert digest(9) in (await tenant.look(digest("person 9 0"))).erased


@pytest.mark.parametrize("number", [5, TERM + 1])
async def test_a_summary_that_the_purge_missed(disk: Disk, number: int) -> None:
    tenant = await seen(disk)
    assert len((await tenant.look(tenant.erase(number, spare=1))).erased) == 1


async def test_one_missed_among_more_summaries_than_are_counted() -> None:
    tenant = await seen(MemoryDisk())
    for at in range(300):
        tenant.summarise(f"many{at}", [8])
    assert (await tenant.look()).clean
    assert len((await tenant.look(tenant.erase(8, spare=1))).erased) == 1


async def test_a_summary_that_the_segment_store_said_it_would_shred_and_did_not(monkeypatch) -> None:
    tenant = await seen(MemoryDisk())
    tenant.summarise("a", [6])
    for name in ("shred_slots", "zero"):
        monkeypatch.setattr(Segment, name, lambda *_: 0)
    assert (await tenant.look()).leftovers == 1


async def test_an_old_version_in_a_file_that_nothing_has_touched(monkeypatch) -> None:
    tenant = await seen(MemoryDisk())
    tenant.segment_store.put([record(9, seqno=2)])
    extent = tenant.segment_store.extent()
    tenant.segment_store.shredded = extent._replace(items=extent.items + 1)  # the segment store has lost track of it
    assert (await tenant.inspect(b"", tenant.segment_store)).leftovers == 1


async def test_a_file_that_someone_else_has_written_to(disk: Disk) -> None:
    tenant = await seen(disk)
    await asyncio.sleep(0.02)  # past a tick of the file system's clock
    disk.write(segment_paths(disk)[0], 100, b"PLANTED")
    assert not (await tenant.look()).clean


async def test_a_file_that_has_vanished(disk: Disk) -> None:
    tenant = await seen(disk)
    disk.remove(segment_paths(disk)[0])
    assert not (await tenant.look()).clean


async def test_a_dropped_key_leaves_no_stub_so_the_look_is_whole() -> None:
    tenant = await seen(MemoryDisk())
    tenant.segment_store.drop([digest(10_001)])
    assert (await tenant.look()).full


@pytest.mark.parametrize("seed", range(20))
async def test_it_agrees_with_a_full_scan_and_stays_near_while_all_is_well(seed: int) -> None:
    tenant, rng = await seen(MemoryDisk(), 200), random.Random(seed)
    for step in range(40):
        tombstones, spare = b"", int(step > 25)
        for _ in range(rng.randrange(4)):
            match rng.randrange(5):
                case 0:
                    tombstones += tenant.erase(rng.choice(tenant.numbers), spare=spare)
                case 1:
                    tenant.summarise(f"s{rng.randrange(60)}", rng.sample(tenant.numbers, 10))
                case 2:
                    tenant.segment_store.put([record(rng.choice(tenant.numbers), seqno=step + 2)])
                case 3:
                    tenant.segment_store.put(tenant.segment_store.get_many(tenant.segment_store.sparse_keys(100)))
                case _:
                    await tenant.segment_store.shred()
        near, whole = await tenant.look(tombstones), await tenant.inspect(tombstones, None)
        assert near.erased == whole.erased
        assert near.clean == whole.clean != near.full
        if not whole.clean:
            break
