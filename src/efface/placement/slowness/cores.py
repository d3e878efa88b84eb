"""Whether the node gets a core when it has work. Other programs may take the cores, or a quota may stop the node."""

import asyncio
import math
from collections import deque
from typing import NamedTuple

from efface.base.notices import Notice
from efface.base.sensors import Sensors, Totals
from efface.base.tasks import every, now_s
from efface.placement.slowness.resource import PROBE_S
from efface.placement.slowness.stalls import Stalls

DOUBTFUL_RATIO, DOUBTFUL_STALLS_S = 1.0, 0.05
FULL_SHARE = 0.75  # a node that gets so much of its cores is not starved, and cannot spare the time for tests
KNOWN_S = 30.0  # for so long after a good test, the waits that the node had then raise no doubt
WORST_RATIO = 8.0  # among nodes that are all stopped now and then, a higher one is only worse luck
SPINS, SPIN_S, REST_S = 4, 0.01, 0.03  # a test is longer than a quota's period, and never holds the event loop for long


class _Sample(NamedTuple):
    at_s: float
    totals: Totals
    stalled_s: float  # less the CPU time of the process, whose own long steps are stalls too


class Cores:
    notice = Notice("slow_cpu", "it is slow: its processes wait far longer for a core than other nodes' do", True)
    good_result, bad_result, heavy_load, times_peers_load = 2.0, 4.0, 0.5, 0.8

    def __init__(self, sensors: Sensors, stalls: Stalls, cores: float) -> None:
        """`cores` is the node's part of its machine's, or 0 if that is not known."""
        self._sensors, self._stalls = sensors, stalls
        self._full_load = max(self.heavy_load, FULL_SHARE * cores) if cores else math.inf
        self._samples = deque([self._sample()], maxlen=3)
        self._known_ratio, self._known_until_s = 0.0, 0.0

    async def run(self) -> None:
        await every(PROBE_S, self._probe)

    async def _probe(self) -> None:
        self._samples.append(self._sample())

    def _sample(self) -> _Sample:
        return _Sample(now_s(), self._sensors.totals(), self._stalls.total_s - self._sensors.process_cpu_s())

    @property
    def rates(self) -> Totals:
        """How much each of the node's totals has lately risen in a second."""
        first, last = self._samples[0], self._samples[-1]
        span_s = max(last.at_s - first.at_s, PROBE_S)
        return Totals(*((now - then) / span_s for now, then in zip(last.totals, first.totals, strict=True)))

    @property
    def wait_ratio(self) -> float:
        """How long the node has lately waited for each second of work."""
        rates = self.rates
        return rates.core_wait_s / max(rates.cpu_s, SPIN_S)

    def is_doubtful(self) -> bool:
        """The kernel counts no wait while a process, or the whole machine, is stopped.

        On few cores, a node's processes always wait for each other, since they wake together.
        """
        if self.rates.cpu_s >= self._full_load:
            return False
        stalled_s = self._samples[-1].stalled_s - self._samples[0].stalled_s
        known_ratio = self._known_ratio if now_s() < self._known_until_s else 0.0
        return stalled_s > DOUBTFUL_STALLS_S or self.wait_ratio > DOUBTFUL_RATIO + 1.5 * known_ratio

    async def test(self) -> float:
        """The wait for each second of work. A rest that ends late for the process's own work is no wait."""
        sensors, waited_s, ratio = self._sensors, 0.0, self.wait_ratio
        for _ in range(SPINS):
            waited_s += sensors.spin(SPIN_S)
            await asyncio.sleep(0)  # which sets the loop's clock
            began_s, used_s = now_s(), sensors.process_cpu_s()
            await asyncio.sleep(REST_S)
            waited_s += max(0.0, now_s() - began_s - REST_S - (sensors.process_cpu_s() - used_s))
            if waited_s >= WORST_RATIO * SPINS * SPIN_S:
                break
        if (result := waited_s / (SPINS * SPIN_S)) <= self.good_result:
            self._known_ratio, self._known_until_s = ratio, now_s() + KNOWN_S
        return min(result, WORST_RATIO)

    def load(self, totals: Totals) -> float:
        return totals.cpu_s
