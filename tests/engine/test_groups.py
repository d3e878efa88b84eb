"""A replica's slices are purged and verified in groups: they share their thread calls, and keep their own failures."""

import asyncio
import errno
from collections import Counter, defaultdict

import pytest
from msgspec.structs import replace

from efface.base.errors import Unavailable
from efface.base.items import Item
from efface.cluster.control.model import Tenant
from efface.engine import groups, purge
from efface.engine.groups import in_groups
from efface.engine.purge import purge_all
from efface.engine.slice import Slice
from efface.engine.storage.segment import Segment
from efface.engine.storage.segment_store import SegmentStore
from efface.engine.verify import first_leftovers, verify_from
from tests.engine.rig import Rig, artifact, record
from tests.storage.samples import digest

TENANTS = 20


class Replica(Rig):
    """Each tenant has ten records of its own numbers. The first two are of a person who is then erased."""

    async def fill(self) -> None:
        self.slices, self.people = list[Slice](), dict[Slice, bytes]()
        for at, tenant in enumerate(sorted(digest(f"t{n}") for n in range(TENANTS))):
            self.state.tenants[tenant] = Tenant(b"")
            self.slices.append(slice_ := Slice(self.slice.context, 0, tenant))
            slice_.admit([record(100 * (at + 10) + n, f"p{at}" if n < 2 else "other") for n in range(10)])
            await slice_.sync()
            self.people[slice_] = digest(f"p{at}")

    def erase_all(self) -> None:
        self.erase(*(f"p{at}" for at in range(TENANTS)))
        for slice_, person in self.people.items():
            slice_.erase([person])
        self.before = {slice_: verify_from(slice_) for slice_ in self.slices}

    async def purge(self) -> None:
        await purge_all(self.slices, set(self.people.values()))

    async def verify(self):
        return await in_groups(
            self.slices, lambda some: first_leftovers([(self.before[s], self.people[s]) for s in some])
        )

    def holders(self) -> list[int]:
        return [at for at in range(TENANTS) if self.disk.holds(b"text-of-r%d" % (100 * (at + 10)))]


@pytest.fixture
async def replica():
    await (made := Replica()).fill()
    yield made
    for slice_ in made.slices:
        slice_.close()
    made.close()


async def test_twenty_slices_take_a_call_to_overwrite_and_two_to_verify(replica, monkeypatch):
    work = Counter[str]()
    for name in "run", "sync":
        real = getattr(replica.disk, name)
        monkeypatch.setattr(replica.disk, name, lambda given, n=name, do=real: (work.update([n]), do(given))[1])
    replica.erase_all()
    await replica.purge()
    assert not await replica.verify() and not replica.holders()
    assert work == {"run": 3, "sync": 3 * TENANTS}
    assert all(slice_.catalog.records == 8 for slice_ in replica.slices)


async def test_each_slice_gets_its_own_stubs_though_some_records_need_a_frame(replica):
    for at, slice_ in enumerate(replica.slices[::3]):
        huge = record(9000 + at, f"p{3 * at}")
        slice_.admit([Item(replace(huge.head, version=1 << 60), huge.body), artifact(f"s{at}", 9000 + at)])
    replica.erase_all()
    await replica.purge()
    assert not await replica.verify() and not replica.disk.holds(b"text-of-r900")
    for slice_ in replica.slices:
        stored = [item for item, _ in SegmentStore(replica.disk, slice_.folder, slice_.context.cipher).load()]
        assert {item.head.key: item for item in stored} == {
            item.head.key: item for item in slice_.copies(list(slice_.catalog.heads))
        }
        assert not slice_.catalog.hidden


async def test_no_frame_is_zeroed_before_every_stub_over_its_slot_is_durable(replica, monkeypatch):
    steps, sync, zero = defaultdict(list), replica.disk.sync, Segment.zero

    def note_and_zero(segment, disk, places):
        steps[segment.path] += ["zero"] * bool(places)
        return zero(segment, disk, places)

    monkeypatch.setattr(replica.disk, "sync", lambda path: (steps[path].append("sync"), sync(path)))
    monkeypatch.setattr(Segment, "zero", note_and_zero)
    replica.erase_all()
    await replica.purge()
    assert list(steps.values()) == [["sync", "zero", "sync"]] * TENANTS


@pytest.mark.parametrize("at", [0, 7, TENANTS - 1])
@pytest.mark.parametrize("step", ["write_stubs", "zero"])
async def test_a_step_that_is_skipped_in_any_one_slice_is_found_there(replica, monkeypatch, step, at):
    sound, folder = getattr(Segment, step), replica.slices[at].folder
    monkeypatch.setattr(Segment, step, lambda one, *given: 0 if one.path.startswith(folder) else sound(one, *given))
    replica.erase_all()
    await replica.purge()
    slice_, found = await replica.verify()
    assert slice_ is replica.slices[at] and found["row"]


@pytest.mark.parametrize(
    ("step", "call"), [("purge", "sync"), ("purge", "prefetch"), ("verify", "sync"), ("verify", "read")]
)
async def test_a_failure_of_the_disk_closes_the_slice_that_met_it_and_no_other(replica, monkeypatch, step, call):
    sound, bad = getattr(replica.disk, call), replica.slices[7]

    def fail(path, *given):
        if path.startswith(bad.folder):
            raise OSError(errno.EIO, "a bad sector")
        return sound(path, *given)

    replica.erase_all()
    if step == "verify":
        await replica.purge()
    monkeypatch.setattr(replica.disk, call, fail)
    with pytest.raises(Unavailable):
        await getattr(replica, step)()
    assert replica.failures == [(bad, False)] and not any(slice_.upkeep.locked() for slice_ in replica.slices)
    replica.slices.remove(bad)
    await replica.purge()
    assert not await replica.verify() and set(replica.holders()) <= {7}


async def test_a_busy_slice_keeps_no_other_locked_and_a_large_one_goes_alone(replica, monkeypatch):
    monkeypatch.setattr(groups, "ITEMS_A_GROUP", 100)
    replica.slices[15].admit([record(number, "other") for number in range(9000, 9100)])
    sizes = []

    async def note(group):
        sizes.append(len(group))

    async with replica.slices[3].upkeep:
        work = asyncio.ensure_future(in_groups(replica.slices[::-1], note))
        await asyncio.sleep(0)
        assert [slice_.upkeep.locked() for slice_ in replica.slices].count(True) == 1
    await work
    assert sizes == [3, 10, 2, 1, 4]


async def test_a_slice_that_waits_for_a_commit_keeps_no_other_locked(replica, monkeypatch):
    waiting, locked = replica.slices[3], []

    async def until_confirmed(_):
        locked.extend(slice_ for slice_ in replica.slices if slice_.upkeep.locked())

    monkeypatch.setattr(purge, "has_replaced_rows", lambda slice_: slice_ is waiting)
    monkeypatch.setattr(purge, "until_confirmed", until_confirmed)
    replica.erase_all()
    await replica.purge()
    assert locked == [waiting] and not await replica.verify()
