"""The manifest shows every file that is old or missing, and no crash makes it accuse a sound one."""

import asyncio
import itertools

import pytest

from efface.base.items import Body, Chunk, Head, Item, Kind
from efface.engine.storage.cipher import Cipher
from efface.engine.storage.manifest import Listing, Manifest
from efface.engine.storage.segment_store import SegmentStore
from tests.fakes.disk import MemoryDisk, PowerCut

TENANT, MANIFEST = bytes(16), "control/manifest"


def items(numbers: range) -> list[Item]:
    return [Item(Head(n.to_bytes(16), Kind.RECORD, n, chunks=1), Body("r", "", [Chunk("text")], b"")) for n in numbers]


def loaded(disk: MemoryDisk) -> SegmentStore:
    store = SegmentStore(disk, "slice", Cipher(None), listing=Listing(Manifest(disk, MANIFEST), TENANT))
    list(store.load())
    return store


async def fill(store: SegmentStore) -> None:
    for first in range(1, 100, 20):
        store.put(items(range(first, first + 20)))
        await store.sync()


@pytest.mark.parametrize("seed", range(4))
def test_no_power_cut_makes_sound_files_look_old(seed):
    async def life(store: SegmentStore) -> None:
        await fill(store)
        await fill(store)
        await store.shred()
        await store.destroy()
        await fill(store)

    for changes in itertools.count():
        disk = MemoryDisk(seed)
        disk.cut_power_after = changes
        try:
            asyncio.run(life(loaded(disk)))
            break
        except PowerCut:
            disk.power_loss()
        assert not loaded(disk).damaged
    assert changes > 50


@pytest.mark.parametrize("harm", ["deleted", "emptied", "one write behind"])
@pytest.mark.parametrize("segment", [0, -1])
def test_a_file_that_lacks_a_synced_write_is_damage_until_it_has_been_purged(segment, harm):
    async def scenario() -> None:
        disk, copies = MemoryDisk(), {}
        store = loaded(disk)
        for number in range(1, 100):
            before = {path: disk.read_file(path) for path in disk.paths()}
            store.put(items(range(number, number + 1)))
            await store.sync()
            copies |= {path: raw for path, raw in before.items() if raw != disk.read_file(path)}
        path = f"slice/{disk.listdir('slice')[segment]}"
        disk.remove(path) if harm == "deleted" else disk.write_file(path, b"" if harm == "emptied" else copies[path])
        for _ in range(2):
            store = loaded(disk)
            assert store.damaged and store.outdated
            await fill(store)
        await store.shred()
        assert not loaded(disk).damaged

    asyncio.run(scenario())


def test_a_damaged_manifest_accuses_nobody_and_is_written_again():
    async def scenario() -> None:
        disk = MemoryDisk()
        await fill(loaded(disk))
        listed = Manifest(disk, MANIFEST).slots(TENANT)
        for offset in range(disk.size(MANIFEST)):
            disk.flip_bit(MANIFEST, offset)
            store = loaded(disk)
            assert not store.damaged
            await store.sync()
            assert Manifest(disk, MANIFEST).slots(TENANT) == listed

    asyncio.run(scenario())


def test_a_load_does_not_wipe_out_the_signs_of_damage():
    """The replica logs the damage only after all its slices have loaded, and may be killed before that."""

    async def scenario() -> None:
        disk = MemoryDisk()
        await fill(loaded(disk))
        disk.write(f"slice/{disk.listdir('slice')[0]}", 0, disk.random.randbytes(4096))
        for _ in range(2):
            store = loaded(disk)
            assert store.damaged
            await store.sync()

    asyncio.run(scenario())


def test_the_thread_of_a_cancelled_sync_neither_lowers_a_count_nor_brings_a_segment_back():
    async def scenario() -> None:
        manifest = Manifest(disk := MemoryDisk(), MANIFEST)
        await manifest.note(TENANT, {1: 5, 2: 5, 3: 5})
        await manifest.strike(TENANT, [1])
        manifest.raise_listed({TENANT: {1: 6, 2: 4, 3: 6}})
        disk.power_loss()
        assert Manifest(disk, MANIFEST).slots(TENANT) == {2: 5, 3: 6}

    asyncio.run(scenario())


def neighbours(disk: MemoryDisk) -> list[SegmentStore]:
    manifest = Manifest(disk, MANIFEST)
    stores = [SegmentStore(disk, f"s{n}", Cipher(None), listing=Listing(manifest, bytes([n]) * 16)) for n in range(3)]
    for store in stores:
        list(store.load())
    return stores


async def with_unsynced_item(disk: MemoryDisk) -> list[SegmentStore]:
    for store in (stores := neighbours(disk)):
        store.put(items(range(1, 2)))
        await store.sync()
        store.put(items(range(2, 3)))
    return stores


@pytest.mark.parametrize("seed", range(4))
async def test_slices_that_are_synced_together_share_one_sync_of_the_manifest(seed):
    stores = await with_unsynced_item(disk := MemoryDisk(seed))
    before = disk.syncs
    await SegmentStore.sync_together(stores)
    for store in stores:
        await store.sync()
    assert disk.syncs - before == len(stores) + 1
    disk.power_loss()
    assert [(len(store), store.damaged) for store in neighbours(disk)] == [(2, False)] * len(stores)
    assert [list(Manifest(disk, MANIFEST).slots(bytes([n]) * 16).values()) for n in range(3)] == [[2]] * 3


@pytest.mark.parametrize("seed", range(4))
async def test_a_failure_in_a_shared_sync_is_raised_by_its_own_slice_alone(seed):
    failing, *others = stores = await with_unsynced_item(disk := MemoryDisk(seed))
    disk.failing_syncs = 1
    await SegmentStore.sync_together(stores)
    with pytest.raises(OSError):
        await failing.sync()
    for store in others:
        await store.sync()
    disk.power_loss()
    assert [len(store) for store in neighbours(disk)[1:]] == [2] * len(others)
