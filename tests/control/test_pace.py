"""The pace of background work, on a virtual clock where each step costs a known amount of CPU."""

import asyncio
import itertools
import resource
import time

import pytest

from efface.base.counters import ServerLoad, SharedCounters
from efface.base.disk import RealDisk
from efface.base.pace import (
    CORES_SHARE,
    DISK_CALLS,
    LEAST_DISK_CALLS,
    LEAST_SHARE,
    MOST_OWED_S,
    Pace,
    Priority,
    at_callers_pace,
    in_thread,
)
from efface.node.context import SHARED_COUNTERS_BYTES
from tests.simulation.loop import VirtualLoop

STORES, STEPS, STEP_S = 8, 1000, 0.002
MOST_TURNS = 10**6


class Node:
    """Each store's steps pass as waits, as if it had a core of its own."""

    def __init__(self, busy, cores=STORES / CORES_SHARE):
        self.counters = SharedCounters(bytearray(SHARED_COUNTERS_BYTES), workers=2)
        for worker in range(2):
            self.counters.set_load(worker, ServerLoad(busy))
        self.cpu_s = [0.0] * (STORES + 1)
        self.paces = [Pace(self.counters, n, STORES, cores, lambda n=n: self.cpu_s[n]) for n in range(STORES + 1)]

    async def work(self, slot, others_s=0.0, wait_s=0.0):
        for _ in range(STEPS):
            self.cpu_s[slot] += STEP_S
            asyncio.get_running_loop().call_soon(self._use, slot, others_s)
            await asyncio.sleep(STEP_S + wait_s)
        return slot

    def _use(self, slot, cpu_s):
        self.cpu_s[slot] += cpu_s


def slowdown(node, stores, **options):
    async def all_work():
        done = await asyncio.gather(*(node.paces[slot].run(node.work(slot, **options)) for slot in range(stores)))
        assert done == list(range(stores))

    loop = VirtualLoop()
    loop.run(all_work(), MOST_TURNS)
    return loop.time() / (STEPS * STEP_S)


@pytest.mark.parametrize(("busy", "expected"), [(0.0, 1), (0.5, 4), (0.9, 8), (1.0, 8)])
def test_the_busier_the_servers_the_longer_the_rests_up_to_a_limit(busy, expected):
    assert slowdown(Node(busy), STORES) == pytest.approx(expected, rel=0.1)


def test_a_store_that_works_alone_has_the_whole_allowance():
    assert slowdown(Node(1.0), 1) == pytest.approx(1, rel=0.1)


@pytest.mark.parametrize(("busy", "expected"), [(0.5, 4), (1.0, 1 / LEAST_SHARE)])
def test_the_process_s_other_work_is_not_charged_to_it(busy, expected):
    assert slowdown(Node(busy), STORES, others_s=1.0) == pytest.approx(expected, rel=0.1)


def test_the_coordinator_and_all_kinds_of_work_share_one_allowance():
    node = Node(1.0)

    async def with_a_task_of_its_own(slot):
        await asyncio.create_task(at_callers_pace(node.work(slot)))

    async def all_work():
        stores = [node.paces[slot].run(with_a_task_of_its_own(slot)) for slot in (0, 1, 1)]
        await asyncio.gather(*stores, node.paces[STORES].run(node.work(STORES)))

    (loop := VirtualLoop()).run(all_work(), MOST_TURNS)
    assert sum(node.cpu_s) / loop.time() == pytest.approx(STORES * LEAST_SHARE, rel=0.1)


@pytest.mark.parametrize(("thread_s", "waits_s"), [(0.025, 0.8), (60, MOST_OWED_S)])
def test_later_work_waits_until_a_thread_s_time_is_paid_for_up_to_a_limit(monkeypatch, thread_s, waits_s):
    counters, loop, clock = SharedCounters(bytearray(SHARED_COUNTERS_BYTES), workers=1), VirtualLoop(), [0.0]
    counters.set_load(0, ServerLoad(1.0))
    pace = Pace(counters, 0, 1, 1, lambda: 0.0)
    monkeypatch.setattr(time, "thread_time", lambda: clock[0])

    def start(work):
        (done := loop.create_future()).set_result(work())
        return done

    async def train_and_then_purge():
        await pace.run(in_thread(start, lambda: clock.__setitem__(0, thread_s)))
        await pace.run(asyncio.sleep(0))

    loop.run(train_and_then_purge(), MOST_TURNS)
    assert loop.time() == pytest.approx(waits_s, abs=0.01)


def test_waiting_counts_as_rest():
    assert slowdown(Node(0.5), STORES, wait_s=4 * STEP_S) == pytest.approx(5, rel=0.1)


async def test_a_failure_of_what_the_work_awaits_reaches_the_work():
    async def work():
        failing = asyncio.get_running_loop().create_future()
        asyncio.get_running_loop().call_soon(failing.set_exception, KeyError())
        with pytest.raises(KeyError):
            await failing
        raise OSError

    with pytest.raises(OSError):
        await Node(0.0).paces[0].run(work())


@pytest.mark.parametrize("after_s", [0.0105, 0.05, 0.1])
def test_work_that_is_cancelled_gives_back_its_lock_even_from_a_rest(after_s):
    counters = SharedCounters(bytearray(SHARED_COUNTERS_BYTES), workers=1)
    counters.set_load(0, ServerLoad(1.0))
    loop, lock = VirtualLoop(), asyncio.Lock()

    async def work():
        async with lock:
            while True:
                await asyncio.sleep(0.01)

    async def cancel():
        task = asyncio.create_task(Pace(counters, 0, 1, 1, itertools.count(0, 0.01).__next__).run(work()))
        await asyncio.sleep(after_s)
        assert lock.locked()
        task.cancel()
        await asyncio.wait([task])
        assert task.cancelled()
        assert not lock.locked()

    loop.run(cancel(), MOST_TURNS)


@pytest.mark.parametrize(("write_s", "gap_s", "most_slowdown"), [(0.01, 0.1, 1.12), (0.03, 0.001, 1.1), (100, 0, 1.05)])
def test_work_gives_way_to_a_write_but_to_no_flood_of_them(write_s, gap_s, most_slowdown):
    node, used_meanwhile = Node(0.0), []

    async def write():
        while True:
            with node.paces[0].giving_way():
                before_s = node.cpu_s[0]
                await asyncio.sleep(write_s)
                used_meanwhile.append(node.cpu_s[0] - before_s)
            await asyncio.sleep(gap_s)

    async def both():
        writing = asyncio.ensure_future(write())
        await node.paces[0].run(node.work(0))
        writing.cancel()
        await asyncio.wait([writing])

    loop = VirtualLoop()
    loop.run(both(), MOST_TURNS)
    assert loop.time() / (STEPS * STEP_S) < most_slowdown
    assert write_s > gap_s or max(used_meanwhile[1:]) == 0


@pytest.mark.parametrize(("busy", "slows_others"), [(0.0, False), (0.9, True)])
def test_work_would_slow_other_processes_purges_only_when_the_allowance_is_short(busy, slows_others):
    node = Node(busy)

    async def purge():
        purges = [asyncio.create_task(node.paces[slot].run_purge(node.work(slot))) for slot in range(4)]
        await asyncio.sleep(1)
        assert node.paces[0].would_slow_a_purge()
        assert node.paces[-1].would_slow_a_purge() == slows_others
        await asyncio.wait(purges)
        await asyncio.sleep(1)
        assert not any(pace.would_slow_a_purge() for pace in node.paces)

    VirtualLoop().run(purge(), MOST_TURNS)


async def test_a_turn_of_the_loop_has_one_step_however_many_tasks_work_and_they_take_turns():
    pace, steps = Node(0.0).paces[0], list[int]()

    async def work(number):
        for _ in range(10):
            await asyncio.sleep(0)
            steps.append(number)

    tasks = [asyncio.ensure_future(pace.run(work(number))) for number in range(5)]
    while not all(task.done() for task in tasks):
        if (before := len(steps)) == 20:
            tasks[2].cancel()
        await asyncio.sleep(0)
        assert len(steps) <= before + 1
    assert sorted(steps[:5]) == list(range(5))
    assert [steps.count(number) for number in (0, 1, 3, 4)] == [10] * 4


def test_work_rests_seldom_since_it_comes_back_to_cold_caches():
    node, began_s = Node(0.5), []

    async def work():
        for _ in range(STEPS):
            began_s.append(asyncio.get_running_loop().time())
            node.cpu_s[0] += STEP_S
            await asyncio.sleep(STEP_S)

    async def all_work():
        await asyncio.gather(node.paces[0].run(work()), *(node.paces[n].run(node.work(n)) for n in range(1, STORES)))

    VirtualLoop().run(all_work(), MOST_TURNS)
    assert 0 < sum(after - before > 2 * STEP_S for before, after in itertools.pairwise(began_s)) < STEPS / 10


@pytest.mark.parametrize(("share", "thread_s", "took_s"), [(0.99, 0.005, 0.02), (0.99, 1.0, 1.06), (2, 0.005, 0.005)])
def test_threads_take_turns_while_the_share_is_short_but_a_slow_one_holds_up_no_other(share, thread_s, took_s):
    pace = Node(0.0).paces[0]
    pace.share = lambda _: share

    async def work():
        await asyncio.sleep(0)
        await in_thread(lambda _: asyncio.ensure_future(asyncio.sleep(thread_s)), lambda: None)

    async def all_work():
        pace.charge(STEP_S * 2)
        await asyncio.sleep(1)
        await asyncio.gather(*(pace.run(work()) for _ in range(4)))

    (loop := VirtualLoop()).run(all_work(), MOST_TURNS)
    assert loop.time() - 1 == pytest.approx(took_s, abs=0.002)


@pytest.mark.parametrize(("cores", "busy", "used"), [(4, 0.0, 3), (4, 0.5, 0.75), (0.5, 0.0, 1)])
def test_the_allowance_goes_by_the_node_s_cores_and_not_by_its_processes(cores, busy, used):
    assert STORES / slowdown(Node(busy, cores), STORES) == pytest.approx(used, rel=0.1)


@pytest.mark.parametrize(
    ("cores", "busy", "share"), [(3, 1.0, 1 / 8), (2, 0.8, 1 / 8), (2, 0.95, 0.05), (2, 1.0, 1 / 32)]
)
def test_the_least_share_yields_to_full_servers_only_if_they_could_use_its_cores(cores, busy, share):
    assert Node(busy, cores).paces[0].spare_cores_share(LEAST_SHARE) == pytest.approx(share)


def used_in(seconds, *work):
    async def for_a_while():
        tasks = list(map(asyncio.ensure_future, work))
        await asyncio.sleep(seconds)
        for task in tasks:
            task.cancel()
        await asyncio.wait(tasks)

    VirtualLoop().run(for_a_while(), MOST_TURNS)


def test_a_process_that_purges_has_more_of_a_short_allowance_and_maintenance_goes_on():
    node = Node(1.0, cores=4)
    used_in(5, node.paces[0].run_purge(node.work(0)), node.paces[1].run(node.work(1)))
    assert node.cpu_s[0] / node.cpu_s[1] == pytest.approx(Priority.PURGE, rel=0.2)
    assert sum(node.cpu_s) == pytest.approx(5 * 3 * LEAST_SHARE, rel=0.1)


async def test_classes_share_the_loop_by_their_weights_however_many_tasks_each_has():
    pace, steps = Node(0.0).paces[0], list[Priority]()

    async def work(priority):
        while len(steps) < 100 * sum(Priority):
            await asyncio.sleep(0)
            steps.append(priority)

    classes = [*Priority, *Priority, *Priority, *[Priority.MAINTENANCE] * 20]
    await asyncio.gather(*(pace.run(work(priority), priority) for priority in classes))
    assert [steps.count(priority) for priority in Priority] == pytest.approx([100 * one for one in Priority], abs=30)


def test_a_large_write_never_rests_for_background_work():
    node = Node(1.0, cores=1)
    used_in(1, node.paces[0].run(node.work(0)), node.paces[0].run_bulk(node.work(1)))
    assert node.cpu_s[0] < 0.2
    assert node.cpu_s[1] == pytest.approx(1, rel=0.05)


@pytest.mark.parametrize(
    ("busy", "call_bytes", "calls"), [(0.0, 4 << 20, DISK_CALLS), (1.0, 4 << 20, LEAST_DISK_CALLS), (1.0, 4096, STORES)]
)
def test_the_node_has_few_large_calls_in_its_disk_at_once_and_any_number_of_small_ones(busy, call_bytes, calls):
    node, waited_s = Node(busy), []

    async def overwrite(pace):
        while True:
            await asyncio.sleep(0.01)
            waited_s.append(0.01)
            pace.charge_disk(call_bytes, 0.01)
            await asyncio.sleep(0)

    used_in(10, *(pace.run_purge(overwrite(pace)) for pace in node.paces[:STORES]))
    assert sum(waited_s) / 10 == pytest.approx(calls, rel=0.15)


async def test_a_thread_s_bytes_are_counted_without_its_caller_s_help(tmp_path):
    pace, disk, charged = Node(0.0).paces[0], RealDisk(tmp_path), []
    pace.charge_disk = lambda nbytes, _: charged.append(nbytes)
    before = resource.getrusage(resource.RUSAGE_SELF).ru_oublock
    await pace.run(disk.run(lambda: disk.write_file("file", bytes(1 << 20))))
    if resource.getrusage(resource.RUSAGE_SELF).ru_oublock == before:
        pytest.skip("this file system counts no blocks")
    assert 1 << 20 <= sum(charged) < 4 << 20


def test_work_that_moves_no_bytes_does_not_rest_for_another_s_since_it_may_hold_a_lock():
    node = Node(0.0)

    async def overwrite():
        while True:
            await asyncio.sleep(0.01)
            node.paces[0].charge_disk(4 << 20, 0.25)

    used_in(1, node.paces[0].run_purge(node.work(1)), node.paces[0].run_purge(overwrite()))
    assert node.cpu_s[1] == pytest.approx(1, rel=0.05)
