"""How many syncs, reads, writes and calls of a thread an erasure costs a slice."""

from collections import Counter

import pytest

from efface.engine.purge import purge
from efface.engine.verify import find_leftovers, mark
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
        before = mark(rig.slice)
        await purge(rig.slice, set(tombstones))
        assert not await find_leftovers(before, b"".join(tombstones))
    return work


async def test_a_lone_erasure_takes_one_call_to_overwrite_and_one_to_verify(rig):
    rig.slice.admit([record(number, f"p{number % 20}") for number in range(1, 41)])
    size = rig.slice.segment_store.nbytes
    for person in "p1", "p7":
        assert await work_of_erasing(rig, person) == {"run": 2, "sync": 2, "write": 4, "read": 3}
    assert rig.slice.segment_store.nbytes == size


async def test_a_burst_shares_its_syncs_and_reads_a_summary_once_to_purge_and_once_to_verify(rig):
    rig.slice.admit([record(number, f"p{number % 100}") for number in range(1, 1001)])
    rig.slice.admit([artifact(f"s{first}", *range(first, 1001, 50), recipe="summary") for first in range(1, 51)])
    work = await work_of_erasing(rig, *(f"p{person}" for person in range(50)))
    # Two for the summaries' stubs, one for the slots, and five for the frames, since the file still takes appends.
    assert (work["run"], work["sync"]) == (3, 8)
    assert work["read"] <= 2 * 2 * 50 + 20
