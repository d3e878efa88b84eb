"""The queue of searches: too many are refused, not left waiting, and no tenant waits for another's backlog."""

import asyncio
import itertools
from dataclasses import dataclass

import pytest

from efface.server.fair_queue import SLICE_S, WIDEST_BATCH, FairQueue


@dataclass
class Search:
    key: bytes
    sent_s: float
    is_plain: bool
    since_s: float = 0.0


class Crowd:
    """Searches at a steady rate, on a clock that moves as they are served or, when none waits, to the next one."""

    def __init__(self, cost_s, reading_s=0.0, busy_tenants=1, is_plain=True):
        self._busy = itertools.cycle([b"%d" % number for number in range(busy_tenants)])
        self._reading_s, self.neighbours = reading_s, set()  # the times of another tenant's searches
        self.cost_s, self.neighbours_cost_s, self._is_plain = cost_s, cost_s, is_plain
        self.now_s, self.served, self.refused, self.longest_turn_s, self.calls = 0.0, [], [], 0.0, 0
        self._queue = FairQueue(
            self._do,
            lambda work: self._end(work, self.refused),
            lambda: self.now_s,
            lambda: self.now_s - self.preempted_s,
            lambda: self.has_help,
        )
        self.preempted_s = self.preemption_s = 0.0  # in all, and in each call
        self.has_help, self.busy_s = False, self._queue.busy_s

    def _do(self, work):
        self.calls += 1
        self.now_s, self.preempted_s = self.now_s + self.preemption_s, self.preempted_s + self.preemption_s
        self.now_s += sum(self.cost_s if each.key != b"neighbour" else self.neighbours_cost_s for each in work)
        self._end(work, self.served)

    def _end(self, work, outcomes):
        outcomes += [(each.sent_s, self.now_s - each.sent_s) for each in work]

    async def offer(self, times_s):
        waiting, settled = sorted(times_s, reverse=True), len(self.served) + len(self.refused)
        while (ended := len(self.served) + len(self.refused) - settled) < len(times_s):
            if ended + len(waiting) == len(times_s):
                self.now_s = max(self.now_s, waiting[-1])
            now_s, arrived = self.now_s, []
            while waiting and waiting[-1] <= now_s:
                self.now_s += self._reading_s
                if (sent_s := waiting.pop()) in self.neighbours:
                    arrived.append(Search(b"neighbour", sent_s, True))
                else:
                    arrived.append(Search(next(self._busy), sent_s, self._is_plain))
            began_s = self.now_s
            self._queue.add(arrived)
            await asyncio.sleep(0)
            self.longest_turn_s = max(self.longest_turn_s, self.now_s - began_s)


@pytest.mark.parametrize("cost_s", [0.0002, 0.003])
async def test_at_twice_its_peak_it_serves_its_peak_refuses_the_rest_soon_and_stops_with_the_cause(cost_s):
    crowd, peak = Crowd(cost_s), round(1 / cost_s)
    await crowd.offer([n / (2 * peak) for n in range(2 * peak * 3)])
    assert len([sent_s for sent_s, _ in crowd.served if 1 <= sent_s < 3]) >= 0.98 * 2 * peak
    assert max(waited_s for sent_s, waited_s in crowd.served + crowd.refused if sent_s > 0.5) < 0.05
    assert crowd.longest_turn_s < 0.01
    refused = len(crowd.refused)
    await crowd.offer([3.1 + n / (0.9 * peak) for n in range(peak)])
    assert len(crowd.refused) == refused


@pytest.mark.parametrize("cost_s", [0.00005, 0.0003])
async def test_the_tenant_that_overloads_it_is_the_one_that_is_refused(cost_s):
    crowd = Crowd(cost_s)
    crowd.neighbours = {0.5 + n * 0.00731 for n in range(200)}
    await crowd.offer([n * cost_s / 2 for n in range(round(4 / cost_s))] + list(crowd.neighbours))
    assert len(crowd.refused) > 1 / cost_s
    assert len(crowd.neighbours & {sent_s for sent_s, _ in crowd.served}) >= 0.99 * len(crowd.neighbours)


@pytest.mark.parametrize("busy_tenants", [1, 3, 10])
@pytest.mark.parametrize("at_once", [1, 4])
@pytest.mark.parametrize("cost_s", [0.0003, 0.0015])
async def test_a_quiet_tenant_is_served_however_many_others_overload_it(cost_s, at_once, busy_tenants):
    crowd = Crowd(cost_s, busy_tenants=busy_tenants)
    crowd.neighbours = {1 + n * 0.1731 + k * 1e-7 for n in range(20) for k in range(at_once)}
    await crowd.offer([n * cost_s / 4 for n in range(round(20 / cost_s))] + list(crowd.neighbours))
    assert len(crowd.refused) > 10 / cost_s
    assert crowd.neighbours <= {sent_s for sent_s, _ in crowd.served}
    assert max(waited_s for sent_s, waited_s in crowd.served + crowd.refused if sent_s > 1) < 0.05


async def test_some_are_served_even_if_reading_them_takes_so_long_that_all_are_overdue():
    crowd = Crowd(0.0002, reading_s=0.0001)
    await crowd.offer([n / 10_000 for n in range(30_000)])
    assert {int(sent_s) for sent_s, _ in crowd.served} == {0, 1, 2}


async def test_what_a_short_stall_has_left_is_served():
    crowd = Crowd(0.0002)
    await crowd.offer([0.0] * 500 + [n / 2000 for n in range(2000)])
    assert not crowd.refused


@pytest.mark.parametrize("tenants", [1, 30])
async def test_a_busy_process_that_is_working_a_stall_off_refuses_nothing(tenants):
    """At 85% of its peak, a stall of 0.1 s takes over half a second to work off."""
    crowd = Crowd(0.0001, busy_tenants=tenants)
    await crowd.offer([0.0] * 850 + [n / 8500 for n in range(8500)])
    assert not crowd.refused


async def test_beside_a_process_with_room_it_refuses_only_if_no_connections_have_left_after_a_second():
    for overload_s, refuses in (0.7, False), (2, True):
        crowd, count = Crowd(0.0002), round(6500 * overload_s)
        crowd.has_help = True
        await crowd.offer([n / 6500 for n in range(count)] + [overload_s + n / 3000 for n in range(3000)])
        assert bool(crowd.refused) == refuses
        assert crowd.busy_s() == pytest.approx(0.0002 * len(crowd.served))


async def test_cheap_searches_enter_the_index_in_few_calls():
    crowd = Crowd(0.00004, busy_tenants=100)
    await crowd.offer([0.0] * 1000)
    crowd.calls = 0
    await crowd.offer([1.0] * 10 * WIDEST_BATCH)
    assert crowd.calls <= 11


@pytest.mark.parametrize("is_plain", [True, False])
@pytest.mark.parametrize("busy_tenants", [1, 30])
@pytest.mark.parametrize("cost_s", [0.00004, 0.003])
async def test_a_small_tenant_waits_for_no_backlog_of_large_ones(cost_s, busy_tenants, is_plain):
    crowd = Crowd(cost_s, busy_tenants=busy_tenants, is_plain=is_plain)
    crowd.neighbours, crowd.neighbours_cost_s = {0.3000007 + n * 0.00731 for n in range(90)}, 0.00004
    await crowd.offer([n * cost_s / 2 for n in range(round(2 / cost_s))] + list(crowd.neighbours))
    waits_s = [waited_s for sent_s, waited_s in crowd.served if sent_s in crowd.neighbours]
    assert len(waits_s) == 90 and max(waits_s) < 2 * SLICE_S


async def test_a_burst_of_searches_that_prove_dear_holds_the_loop_for_only_one_small_batch():
    crowd = Crowd(0.001)
    await crowd.offer([0.0] * 200)
    assert crowd.longest_turn_s < 0.01


async def test_waiting_for_a_core_does_not_break_batches_up():
    crowd = Crowd(0.00004, busy_tenants=100)
    await crowd.offer([0.0] * 1000)
    crowd.calls, crowd.preemption_s = 0, 0.01
    await crowd.offer([1.0] * 10 * WIDEST_BATCH)
    assert crowd.calls <= 11 and not crowd.refused


async def test_a_process_that_shares_its_core_keeps_enough_late_work_to_stay_busy():
    crowd = Crowd(0.00004, busy_tenants=10)
    await crowd.offer([n * 0.00002 for n in range(50_000)])
    assert (refused := len(crowd.refused))
    crowd.preemption_s = 0.03
    await crowd.offer([crowd.now_s] * 3 * WIDEST_BATCH)
    assert len(crowd.refused) == refused


async def test_after_a_stall_a_lot_that_fits_one_slice_is_still_one_batch():
    crowd = Crowd(0.00004, busy_tenants=8)
    await crowd.offer([0.0] * 1000)
    crowd.cost_s = 0.002
    await crowd.offer([1.0] * 8)
    crowd.cost_s, crowd.calls = 0.00004, 0
    await crowd.offer([2 + n // 8 / 100 for n in range(80)])
    assert crowd.calls == 10
