"""How many syncs, reads, writes and calls of a thread an erasure costs a slice."""

from collections import Counter
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from efface.base.items import Item
from efface.engine.footprint import lineage_bytes
from efface.engine.namesakes import Namesakes
from efface.engine.purge import purge
from efface.engine.storage.segment_store import SegmentStore
from efface.engine.stubs import _without
from efface.engine.verify import find_leftovers, verify_from
from tests.engine.rig import Rig, artifact, record
from tests.storage.samples import digest


@pytest.fixture
async def rig():
    yield (made := Rig())
    made.close()


async def work_of_erasing(rig: Rig, *people: str) -> Counter[str]:
    work, disk, tombstones = Counter[str](), rig.disk, list(map(digest, people))

    def counting(name: str):
        real = getattr(disk, name)
        return lambda *given: (work.update([name]), real(*given))[1]

    await rig.slice.sync()
    with pytest.MonkeyPatch.context() as patch:
        for name in "run", "sync", "sync_folder", "read", "write":
            patch.setattr(disk, name, counting(name))
        rig.erase(*people)
        before = verify_from(rig.slice)
        await purge(rig.slice, set(tombstones))
        assert not await find_leftovers(before, b"".join(tombstones))
    return work


async def test_a_lone_erasure_takes_one_call_to_overwrite_and_one_to_verify(rig):
    rig.slice.admit([record(number, f"p{number % 20}") for number in range(1, 41)])
    size = rig.slice.segment_store.nbytes
    for person in "p1", "p7":
        assert await work_of_erasing(rig, person) == {"run": 2, "sync": 3, "write": 3, "read": 3}
    assert rig.slice.segment_store.nbytes == size


async def test_a_burst_shares_its_syncs_and_reads_a_summary_once_to_purge_and_once_to_verify(rig):
    rig.slice.admit([record(number, f"p{number % 100}") for number in range(1, 1001)])
    rig.slice.admit([artifact(f"s{first}", *range(first, 1001, 50), recipe="summary") for first in range(1, 51)])
    work = await work_of_erasing(rig, *(f"p{person}" for person in range(50)))
    # Two for the summaries' stubs, one for the slots, and three for the frames, since the file still takes appends.
    # The last is the verifier's own.
    assert (work["run"], work["sync"]) == (4, 7)
    assert work["read"] <= 2 * 2 * 50 + 30


@pytest.mark.parametrize("forgotten", [(), ("ada",), ("ada", "ben", "r5")])
async def test_a_stub_in_its_slot_is_the_one_that_the_door_would_make_and_a_load_finds_it(rig, forgotten):
    items = [record(1, "ada"), record(2, "ada", "ben"), record(3, "cy", "ada"), record(4, "ben"), record(5, "cy")]
    items[0] = Item(replace(items[0].head, deleted=True, job="set aside"), items[0].body)
    items.append(Item(replace((huge := record(6, "ada")).head, version=1 << 60), huge.body))
    rig.slice.admit(items)
    rig.erase("ada", "ben")
    rig.erase("r5", kind="record")
    keys, gone, catalog = [item.head.key for item in items], set(map(digest, forgotten)), rig.slice.catalog
    wanted, fingerprint = [_without(stub, gone) for stub in rig.slice.copies(keys)], catalog.fingerprint()
    await purge(rig.slice, gone)
    assert [Item(catalog.heads[key], None) for key in keys] == wanted == rig.slice.copies(keys)
    assert catalog.fingerprint() == fingerprint and not catalog.hidden
    assert set(catalog.naming_stubs) == {stub.head.key for stub in wanted if stub.head.subjects}
    assert {item for item, _ in SegmentStore(rig.disk, rig.slice.folder, rig.slice.context.cipher).load()} == {*wanted}


async def test_a_slices_lineage_is_measured_again_only_after_a_change(rig):
    rig.slice.admit([record(1, "ada"), artifact("s", 1)])
    assert (before := lineage_bytes(rig.slice.catalog)) is lineage_bytes(rig.slice.catalog)
    await work_of_erasing(rig, "ada")
    assert lineage_bytes(rig.slice.catalog)[1] < before[1]


async def test_many_ids_take_one_read_each_unless_the_first_block_is_long(rig, monkeypatch):
    items = [record(number, "ada") for number in range(1, 201)]
    items[7] = Item(items[7].head, replace(items[7].body, id="long" * 1000))
    rig.slice.admit(items)
    store, read, reads = rig.slice.segment_store, rig.disk.read, []
    monkeypatch.setattr(rig.disk, "read", lambda *asked: reads.append(asked) or read(*asked))
    assert store.get_ids(b"".join(item.head.key for item in items)) == [item.body.id for item in items]
    assert len(reads) == len(items) + 1
    with pytest.raises(KeyError):
        store.get_ids(items[0].head.key + digest("unknown"))


async def test_the_names_of_a_summary_are_searched_for_people_once(rig):
    rig.slice.admit([record(1, "ada"), record(2, "ben"), artifact("searched-once-1", 1, 2, recipe="summary")])
    with patch.object(Namesakes, "_guesses", autospec=True, side_effect=Namesakes._guesses) as guesses:
        await work_of_erasing(rig, "ada")
    assert guesses.call_count <= 1 and rig.slice.has_future(digest("searched-once-1"))
