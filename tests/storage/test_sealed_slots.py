"""Without the node's key, a segment shows no digest. Segments of version 1 get there too, through any crash."""

import random
from itertools import count

import pytest

from efface.base.digests import unpack
from efface.engine.storage import layout
from efface.engine.storage.cipher import Cipher
from tests.fakes.disk import MemoryDisk, PowerCut
from tests.storage.direct import inspect
from tests.storage.samples import FOLDER, KEY, by_key, contents, purged, record, reopen, segment_paths, summary

ITEMS = [record(number, subjects=number % 5) for number in range(1, 150)] + [summary("s", [2]), purged(record(200))]
DIGESTS = [digest for item in ITEMS for digest in (item.head.key, *unpack(item.head.subjects))]


def cipher() -> Cipher:
    return Cipher(KEY, random.Random(0).randbytes)


async def stocked(disk: MemoryDisk, cipher: Cipher) -> MemoryDisk:
    store, _ = reopen(disk, cipher)
    store.put([record(1, seqno=0, subjects=3)])  # replaced, and not shredded
    for item in ITEMS:
        store.put([item])
    await store.sync()
    for path in segment_paths(disk):
        disk.sync(path)
    return disk


async def of_version_1(seed: int, monkeypatch: pytest.MonkeyPatch) -> MemoryDisk:
    old = cipher()
    old.digests = None
    with monkeypatch.context() as patch:
        patch.setattr(layout, "FORMAT_VERSION", 1)
        return await stocked(MemoryDisk(seed), old)


def shown(disk: MemoryDisk) -> int:
    stored = contents(disk)
    return sum(digest in stored for digest in DIGESTS)


async def test_no_digest_shows_and_verification_still_finds_each():
    disk = await stocked(MemoryDisk(), cipher())
    assert shown(disk) == 0
    assert reopen(disk, cipher())[1] == by_key(ITEMS)
    for item in ITEMS[3:5]:
        for digest in item.head.key, *unpack(item.head.subjects):
            assert (await inspect(disk, FOLDER, cipher(), digest, audit=False)).erased == [item.head.key]


def test_two_records_of_one_person_share_no_sealed_digest():
    one = record(1).head
    other = type(one)(record(2).head.key, one.kind, subjects=one.subjects)
    slots = [layout.pack_slots(head, layout.HAS_BODY, 0, 0, cipher()) for head in (one, other)]
    assert len({slot[at : at + 16] for slot in slots for at in (0, 16)}) == 4


async def test_verification_reports_a_slot_that_is_not_sealed(monkeypatch):
    disk = await of_version_1(0, monkeypatch)
    assert shown(disk) == len(DIGESTS)
    assert (await inspect(disk, FOLDER, cipher(), b"", audit=False)).leftovers > len(ITEMS)


@pytest.mark.parametrize("seed", range(4))
async def test_old_slots_are_sealed_wherever_the_power_is_cut(seed, monkeypatch):
    for changes in count():
        disk = await of_version_1(seed, monkeypatch)
        disk.cut_power_after, was_cut = changes, False
        try:
            await reopen(disk, cipher())[0].sync()
        except PowerCut:
            was_cut = True
        disk.power_loss()
        assert was_cut or shown(disk) == 0
        store, items = reopen(disk, cipher())
        assert items == by_key(ITEMS) and not store.damaged
        await store.shred()
        disk.power_loss()
        assert shown(disk) == 0
        assert (await inspect(disk, FOLDER, cipher(), b"", audit=True)).clean
        if not was_cut:
            break
    assert changes > 2


@pytest.mark.parametrize("key", [KEY, None], ids=["sealed", "plain"])
@pytest.mark.parametrize("subjects", [33, 34, 1001])
def test_many_subjects_are_packed_as_few_are(monkeypatch, key, subjects):
    head, sealing = record(1, subjects=subjects).head, Cipher(key, random.Random(0).randbytes)
    packed = layout.pack_slots(head, layout.HAS_BODY, 4096, 100, sealing)
    monkeypatch.setattr(layout, "_FEW_SUBJECTS", subjects)
    assert packed == layout.pack_slots(head, layout.HAS_BODY, 4096, 100, sealing)
    opened = layout.opened(packed, sealing)
    assert layout.further_subjects(opened, subjects) == head.subjects[16:]
    assert layout.further_subjects(opened[: -layout.SLOT_BYTES], subjects) is None
