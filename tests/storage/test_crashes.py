"""A segment store against a dict, with the power cut or the process killed at any write."""

import asyncio
import errno
import random
from collections.abc import Callable, Coroutine
from contextlib import suppress
from itertools import product
from typing import Any

import pytest
from hypothesis import settings
from hypothesis import strategies as st
from hypothesis.stateful import RuleBasedStateMachine, initialize, invariant, rule
from msgspec.structs import replace

from efface.base.items import Item
from efface.engine.heads import Heads
from efface.engine.storage.cipher import Cipher
from efface.engine.storage.layout import slot_offset
from efface.engine.storage.manifest import Listing, Manifest
from tests.fakes.disk import MemoryDisk, PowerCut
from tests.storage.direct import inspect, put_stubs
from tests.storage.samples import (
    FOLDER,
    PLAIN,
    by_key,
    digest,
    frames_of,
    index_marker,
    marker,
    record,
    reopen,
    reopen_quickly,
)

NUMBERS = range(6)
numbers = st.sampled_from(NUMBERS)
shapes = st.tuples(numbers, st.integers(0, 4), st.sampled_from([1, 64, 384]), st.sampled_from([0, 1, 1, 2, 25, 70]))
batches = st.lists(shapes, min_size=1, max_size=5)
cuts = st.none() | st.integers(0, 14)


class SegmentStoreAgainstDict(RuleBasedStateMachine):
    @initialize(seed=st.integers(0, 1 << 30), has_manifest=st.booleans())
    def start(self, seed: int, has_manifest: bool) -> None:
        self.has_manifest = has_manifest
        self.disk, self.cipher = MemoryDisk(seed), Cipher(None, random.Random(seed).randbytes)
        self.segment_store, _ = reopen(self.disk, self.cipher, self.listing())
        self.rng = random.Random(seed)
        self.now: dict[int, Item] = {}
        self.allowed: dict[int, list[Item | None]] = {number: [None] for number in NUMBERS}  # after a power loss
        self.written: list[tuple[int, int]] = []

    def make(self, batch: list[tuple[int, int, int, int]]) -> list[Item]:
        items = []
        for number, chunks, dim, subjects in batch:
            self.written.append((number, seqno := len(self.written)))
            items.append(record(number, seqno, chunks, dim, subjects))
            self.allowed[number].append(items[-1])
        return items

    def listing(self) -> Listing | None:
        """With one, a load leaves most files unsynced."""
        return Listing(Manifest(self.disk, "manifest"), bytes(16)) if self.has_manifest else None

    def attempt(self, cut: int | None, kill_only: bool, action: Callable[[], Coroutine[Any, Any, None]]) -> None:
        self.disk.cut_power_after = cut
        try:
            asyncio.run(action())
        except PowerCut:
            self.restart(kill_only)
        self.disk.cut_power_after = None

    @rule(kill_only=st.booleans())
    def restart(self, kill_only: bool) -> None:
        self.disk.cut_power_after = self.disk.capacity_bytes = None
        if not kill_only:
            self.disk.power_loss()
        self.segment_store, items = self.rng.choice([reopen, reopen_quickly])(self.disk, self.cipher, self.listing())
        self.now = {item.head.number: item for item in items.values()}
        assert not self.segment_store.damaged
        for number in NUMBERS:
            assert self.now.get(number) in self.allowed[number]
            if not kill_only:
                self.allowed[number] = [self.now.get(number)]

    @rule(batch=batches, cut=cuts, kill_only=st.booleans(), free_bytes=st.none() | st.integers(0, 8000))
    def put(
        self, batch: list[tuple[int, int, int, int]], cut: int | None, kill_only: bool, free_bytes: int | None
    ) -> None:
        async def action() -> None:
            items = self.make(batch)
            if free_bytes is not None:
                self.disk.fill(free_bytes)
            with suppress(OSError):
                self.segment_store.put(items, frames_of(items) if self.rng.random() < 0.7 else ())
                self.now |= {item.head.number: item for item in items}
            self.disk.capacity_bytes = None

        self.attempt(cut, kill_only, action)

    @rule(some=st.sets(numbers), names_one=st.booleans(), cut=cuts, kill_only=st.booleans())
    def put_stubs(self, some: set[int], names_one: bool, cut: int | None, kill_only: bool) -> None:
        async def action() -> None:
            heads = [self.now[number].head for number in sorted(some & self.now.keys())]
            stubs = [replace(head, subjects=head.subjects[: 16 * names_one], purged=True) for head in heads]
            for stub in stubs:
                self.allowed[stub.number].append(Item(stub, None))
            put_stubs(self.segment_store, Heads.of(stubs))
            self.now |= {stub.number: Item(stub, None) for stub in stubs}

        self.attempt(cut, kill_only, action)

    @rule(number=numbers)
    def drop(self, number: int) -> None:
        self.segment_store.drop([digest(number)])
        self.now.pop(number, None)
        self.allowed[number].append(None)

    @rule(cut=cuts, kill_only=st.booleans())
    def sync(self, cut: int | None, kill_only: bool) -> None:
        async def action() -> None:
            await self.segment_store.sync()
            for number, item in self.now.items():  # a stub has its record's seqno, and only a shred makes it durable
                self.allowed[number] = [
                    one for one in self.allowed[number] if one and one.head.seqno == item.head.seqno
                ]

        self.attempt(cut, kill_only, action)

    @rule()
    def fail_a_sync(self) -> None:
        self.disk.failing_syncs = 1
        with suppress(OSError):
            asyncio.run(self.segment_store.sync())
        self.disk.failing_syncs = 0
        if self.segment_store.failed:
            self.restart(kill_only=True)

    @rule(cut=cuts, kill_only=st.booleans())
    def shred(self, cut: int | None, kill_only: bool) -> None:
        async def action() -> None:
            await self.segment_store.shred()
            self.allowed = {number: [self.now.get(number)] for number in NUMBERS}
            image = self.disk.copy()
            image.power_loss()
            live = {(number, item.head.seqno) for number, item in self.now.items() if item.body}
            assert {version for version in self.written if image.holds(marker(*version))} == live
            assert {version for version in self.written if image.holds(index_marker(*version))} <= live
            for upto in (None, self.segment_store.shredded):
                assert (await inspect(image, FOLDER, self.cipher, b"", audit=True, upto=upto)).clean

        self.attempt(cut, kill_only, action)

    @rule()
    def compact(self) -> None:
        self.segment_store.put(self.segment_store.get_many(self.segment_store.sparse_keys(3)))

    @invariant()
    def holds_what_the_dict_does(self) -> None:
        assert len(self.segment_store) == len(self.now)
        assert self.segment_store.get_many([digest(number) for number in self.now]) == list(self.now.values())


TestSegmentStoreAgainstDict = SegmentStoreAgainstDict.TestCase
TestSegmentStoreAgainstDict.settings = settings(max_examples=200, stateful_step_count=40, deadline=None)


def started(seed: int) -> SegmentStoreAgainstDict:
    (steps := SegmentStoreAgainstDict()).start(seed, has_manifest=True)
    return steps


def test_a_header_that_a_failed_sync_lost_is_on_the_disk_before_the_manifest_lists_its_file() -> None:
    for seed, cut in product([2001075, *range(40)], range(12)):
        steps = started(seed)
        steps.put([(1, 3, 1, 25), (2, 2, 64, 70), (3, 2, 64, 70), (5, 3, 1, 1)], None, True, None)
        steps.fail_a_sync()
        steps.shred(cut, kill_only=False)
        assert not steps.segment_store.damaged


@pytest.mark.parametrize("cut", range(12))
def test_a_file_that_a_killed_process_had_deleted_stays_deleted_after_the_next_shred(cut: int) -> None:
    for seed in range(20):
        steps = started(seed)
        steps.put([(0, 1, 64, 1)], None, False, None)
        steps.sync(None, False)
        steps.drop(0)
        steps.shred(cut, kill_only=True)
        steps.drop(0)
        steps.shred(None, False)
        steps.disk.power_loss()
        assert not steps.disk.listdir(FOLDER)


def test_a_stub_is_on_the_disk_before_a_start_shreds_the_rest_of_its_record() -> None:
    for seed in range(200):
        steps = started(seed)
        steps.put([(0, 1, 64, 1)], None, False, None)
        steps.put([(0, 1, 64, 25)], None, False, None)
        steps.sync(2, kill_only=False)
        steps.put_stubs({0}, True, None, False)
        steps.restart(kill_only=True)
        stub = steps.now.get(0)
        steps.restart(kill_only=False)
        assert not stub or steps.now[0].head.seqno == stub.head.seqno


@pytest.mark.parametrize("load", [reopen, reopen_quickly])
async def test_a_start_writes_into_no_page_of_slots_that_a_power_loss_took(load, monkeypatch) -> None:
    """Such a page is a hole in the file, and a full disk has no block for it."""

    def listing() -> Listing:
        return Listing(Manifest(disk, "manifest"), bytes(16))

    segment_store, _ = reopen(disk := MemoryDisk(), PLAIN, listing())
    segment_store.put(synced := [record(number) for number in range(2000)])
    await segment_store.sync()
    segment_store.put([record(number) for number in range(2000, 2300)])
    segment = segment_store.segments[-1]
    hole = (slot_offset(segment.slots) // 4096 - 1) * 4096
    assert slot_offset(listing().slots().get(segment.id, 0)) < hole
    disk.write(segment.path, hole, bytes(4096))
    write = disk.write

    def write_on_full_disk(path: str, offset: int, data: bytes) -> None:
        if path == segment.path and offset < hole + 4096 and hole < offset + len(data):
            raise OSError(errno.ENOSPC, "No space left on device", path)
        write(path, offset, data)

    monkeypatch.setattr(disk, "write", write_on_full_disk)
    for _ in range(2):
        segment_store, items = load(disk, PLAIN, listing())
        assert by_key(synced).items() <= items.items() and not segment_store.damaged
        await segment_store.shred()
        assert (await inspect(disk, FOLDER, PLAIN, b"", audit=True)).clean
        assert not disk.holds(marker(2299, 1))
        disk.power_loss()


@pytest.mark.parametrize("sector_bytes", [512, 7])
async def test_a_cut_at_each_write_of_a_shred_brings_back_nothing_older(sector_bytes: int) -> None:
    """With sectors smaller than a slot, which no disk has, only the verdict on damage may be wrong."""
    finished = 0
    for seed in range(400):
        segment_store, _ = reopen(disk := MemoryDisk(seed, sector_bytes=sector_bytes))
        segment_store.put([record(1, subjects=20), record(2, subjects=20), record(3)])
        segment_store.put([record(1, seqno=2, subjects=20), record(2, seqno=2)])
        await segment_store.sync()
        segment_store.drop([digest(1)])
        segment_store.put([record(3, seqno=2)])
        disk.cut_power_after = seed % 14
        with suppress(PowerCut):
            finished += await segment_store.shred() > 0
        disk.power_loss()
        segment_store, items = reopen(disk)
        assert items.get(digest(1)) in (None, record(1, seqno=2, subjects=20))
        assert items[digest(2)] == record(2, seqno=2)
        assert items[digest(3)] in (record(3), record(3, seqno=2))
        assert not segment_store.damaged or sector_bytes < 512
        await segment_store.shred()
        assert (await inspect(disk, FOLDER, PLAIN, b"", audit=True)).clean
    assert 0 < finished < 400


async def test_a_cut_at_each_write_of_a_destroy_leaves_all_or_nothing() -> None:
    outcomes = set()
    for seed in range(100):
        segment_store, _ = reopen(disk := MemoryDisk(seed))
        items = [record(number % 70, seqno=number) for number in range(100)]
        for item in items:
            segment_store.put([item])
        await segment_store.sync()
        disk.cut_power_after = seed % 20
        with suppress(PowerCut):
            await segment_store.destroy()
        disk.power_loss()
        segment_store, found = reopen(disk)
        assert found in ({}, by_key(items)) and not segment_store.damaged
        outcomes.add(bool(found))
        segment_store.put([record(500)])
        await segment_store.shred()
        assert reopen(disk)[1] == found | by_key([record(500)])
        assert disk.holds(b"record-1-") == bool(found)
    assert outcomes == {True, False}


def test_part_of_a_header_left_by_a_full_disk_is_not_damage() -> None:
    segment_store, _ = reopen(disk := MemoryDisk())
    disk.fill(1)
    disk.cut_power_after = 2
    with pytest.raises(PowerCut):
        segment_store.put([record(1)])
    segment_store, items = reopen(disk)
    assert (items, segment_store.damaged, segment_store.dirty) == ({}, False, True)


async def test_puts_and_drops_go_on_during_shredding_and_inspection() -> None:
    rng = random.Random(1)
    segment_store, _ = reopen(disk := MemoryDisk())
    now: dict[bytes, Item] = {}

    async def write() -> None:
        for seqno in range(3000):
            item = record(rng.randrange(8), seqno)
            if rng.random() < 0.4:
                segment_store.drop([item.head.key])
                now.pop(item.head.key, None)
            else:
                segment_store.put([item])
                now[item.head.key] = item
            await (segment_store.sync() if rng.random() < 0.1 else asyncio.sleep(0))

    writer, passes = asyncio.create_task(write()), 0
    while not writer.done():
        await segment_store.shred()
        assert (await inspect(disk, FOLDER, PLAIN, b"", audit=True, upto=segment_store.shredded)).clean
        passes += 1
    await writer
    await segment_store.shred()
    disk.power_loss()
    assert passes > 20 and reopen(disk)[1] == now


@pytest.mark.parametrize("load", [reopen, reopen_quickly])
async def test_a_stub_that_a_killed_process_had_shredded_does_not_outlive_its_successor(load, monkeypatch) -> None:
    def listing() -> Listing:
        return Listing(Manifest(disk, "manifest"), bytes(16))

    for seed in range(20):
        disk = MemoryDisk(seed)
        segment_store, _ = reopen(disk, PLAIN, listing())
        for number in range(100):  # in two files
            segment_store.put([record(number)])
        put_stubs(segment_store, Heads.of([replace(record(1).head, subjects=b"", purged=True)]))
        await segment_store.shred()
        segment_store.put([record(1, seqno=2)])
        await segment_store.sync()
        with monkeypatch.context() as killed:
            killed.setattr(disk, "sync", lambda _: None)
            await segment_store.shred()
        segment_store, _ = load(disk, PLAIN, listing())
        segment_store.drop([digest(1)])
        await segment_store.shred()
        disk.power_loss()
        assert digest(1) not in load(disk, PLAIN, listing())[1]
