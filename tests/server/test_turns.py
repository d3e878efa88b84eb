"""The queue of searches: too many are refused, not left waiting, and by what each tenant's cost."""

import asyncio
from dataclasses import dataclass

import pytest

from efface.server.turns import Turns, Worker

BUSY, NEIGHBOUR = b"busy", b"neighbour"


@dataclass
class Search:
    sent_s: float
    key: bytes = BUSY
    steps: int = 0  # if it is heavy
    is_begun: bool = False
    is_wanted: bool = True


class Crowd:
    """Searches on a clock that moves as they are served or, when none waits, to the next one."""

    def __init__(self, cost_s, reading_s=0.0, neighbours_cost_s=None):
        self._reading_s, self._costs_s = reading_s, {BUSY: cost_s, NEIGHBOUR: neighbours_cost_s or cost_s}
        self.now_s, self.served, self.refused, self.longest_turn_s = 0.0, [], [], 0.0
        worker = Worker(self._do_light, self._step, lambda work: self._end(work, self.refused), self._wanted)
        self._turns = Turns(worker, lambda: self.now_s, lambda: self.now_s)

    def _end(self, work, outcomes):
        outcomes += [(each, self.now_s - each.sent_s) for each in work]

    def _wanted(self, work):
        self._end([each for each in work if not each.is_wanted], self.refused)
        return [each for each in work if each.is_wanted]

    def _do_light(self, work):
        light = [each for each in work if not each.steps]
        self.now_s += sum(self._costs_s[each.key] for each in light)
        self._end(light, self.served)
        return [each for each in work if each.steps]

    def _step(self, search):
        self.now_s, search.steps = self.now_s + self._costs_s[search.key], search.steps - 1
        if search.steps <= 0:
            self._end([search], self.served)
        return search.steps > 0

    async def offer(self, searches):
        waiting = sorted(searches, key=lambda each: -each.sent_s)
        settled = len(self.served) + len(self.refused)
        while (ended := len(self.served) + len(self.refused) - settled) < len(searches):
            if ended + len(waiting) == len(searches):
                self.now_s = max(self.now_s, waiting[-1].sent_s)
            now_s, arrived = self.now_s, []
            while waiting and waiting[-1].sent_s <= now_s:
                self.now_s += self._reading_s
                arrived.append(waiting.pop())
            self._turns.add(arrived)
            began_s = self.now_s
            await asyncio.sleep(0)
            self.longest_turn_s = max(self.longest_turn_s, self.now_s - began_s)


def steadily(rate, seconds, key=BUSY, from_s=0.0, **fields):
    return [Search(from_s + n / rate, key, **fields) for n in range(round(rate * seconds))]


@pytest.mark.parametrize("cost_s", [0.00005, 0.0002, 0.003])
async def test_at_twice_its_peak_it_serves_its_peak_refuses_the_rest_soon_and_stops_with_the_cause(cost_s):
    crowd, peak = Crowd(cost_s), round(1 / cost_s)
    await crowd.offer(steadily(2 * peak, 3))
    assert len([each for each, _ in crowd.served if 1 <= each.sent_s < 3]) >= 0.98 * 2 * peak
    assert max(waited_s for each, waited_s in crowd.served + crowd.refused if each.sent_s > 0.5) < 0.05
    assert crowd.longest_turn_s < 0.01
    refused = len(crowd.refused)
    await crowd.offer(steadily(0.9 * peak, 1, from_s=3.1))
    assert len(crowd.refused) == refused


@pytest.mark.parametrize("cost_s", [0.00005, 0.0003, 0.03])
async def test_the_tenant_that_overloads_it_is_the_one_that_is_refused(cost_s):
    crowd = Crowd(cost_s, neighbours_cost_s=min(cost_s, 0.0003))
    await crowd.offer(steadily(2 / cost_s, 3) + steadily(137, 1.5, NEIGHBOUR, 1.0))
    assert len(crowd.refused) > 1 / cost_s
    assert [each for each, _ in crowd.refused if each.key == NEIGHBOUR] == []


async def test_tenants_share_its_time_and_not_its_searches():
    crowd = Crowd(0.002, neighbours_cost_s=0.0001)
    await crowd.offer(steadily(1000, 3) + steadily(20_000, 3, NEIGHBOUR))
    dear = sum(each.key == BUSY for each, _ in crowd.served if each.sent_s > 1)
    assert 0.3 < dear * 0.002 / 2 < 0.7


async def test_a_tenants_long_searches_hold_up_no_other():
    crowd = Crowd(0.002, neighbours_cost_s=0.0001)
    neighbours = steadily(200, 0.2, NEIGHBOUR) + steadily(50, 0.2, NEIGHBOUR, steps=1)
    await crowd.offer(steadily(1000, 0.005, steps=20) + neighbours)
    assert not crowd.refused
    assert max(waited_s for each, waited_s in crowd.served if each.key == NEIGHBOUR) < 0.01


@pytest.mark.parametrize("cost_s", [0.003, 0.008, 0.02])
async def test_a_tenants_long_searches_that_are_under_way_leave_room_for_another(cost_s):
    crowd = Crowd(cost_s, neighbours_cost_s=0.0001)
    await crowd.offer(steadily(100, 3, steps=10) + steadily(100, 3, NEIGHBOUR))
    assert {each.key for each, _ in crowd.refused} == {BUSY}


async def test_some_are_served_even_if_reading_them_takes_so_long_that_all_are_overdue():
    crowd = Crowd(0.0002, reading_s=0.0001)
    await crowd.offer(steadily(10_000, 3))
    assert {int(each.sent_s) for each, _ in crowd.served} == {0, 1, 2}


async def test_what_a_short_stall_has_left_is_served():
    crowd = Crowd(0.0002)
    await crowd.offer([Search(0.0) for _ in range(500)] + steadily(2000, 1))
    assert not crowd.refused


async def test_searches_that_have_waited_and_whose_callers_have_gone_are_not_made():
    crowd = Crowd(0.0002)
    await crowd.offer([Search(0.0, is_wanted=n >= 300) for n in range(500)])
    assert len(crowd.served) == 200
