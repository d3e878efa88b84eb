"""Whether the node's disk is slow."""

import contextlib
import math
import statistics

from efface.base.errors import Unavailable
from efface.base.notices import Notice
from efface.base.sensors import Sensors, Totals
from efface.base.tasks import every, now_s
from efface.placement.slowness.resource import PROBE_S
from efface.placement.slowness.stalls import Stalls

DOUBTFUL_S = 0.04
TEST_SYNCS, TEST_S = 6, 0.25  # a throttled disk may have saved up for the first few


class Disk:
    notice = Notice("slow_disk", "it is slow: its disk takes far longer than other nodes' disks do", True)
    good_result, bad_result, heavy_load, times_peers_load = 0.04, 0.16, 16e6, 0.8

    def __init__(self, sensors: Sensors, stalls: Stalls) -> None:
        self._sensors, self._stalls = sensors, stalls
        self._took_s, self._probing_since_s = 0.0, math.inf

    async def run(self) -> None:
        await every(PROBE_S, self._probe)

    async def _probe(self) -> None:
        self._probing_since_s, took_s = now_s(), 0.0
        with contextlib.suppress(OSError):  # a full or failing disk has notices of its own
            took_s = await self._sensors.time_disk(is_heavy=False)
        self._took_s, self._probing_since_s = took_s, math.inf

    @property
    def probe_s(self) -> float:
        """How long the last probe took, or the present one has taken so far."""
        return max(self._took_s, now_s() - self._probing_since_s)

    def is_doubtful(self) -> bool:
        return self.probe_s > DOUBTFUL_S

    async def test(self) -> float:
        """The mean seconds of a heavy sync."""
        ends_s, samples = now_s() + TEST_S, []
        with contextlib.suppress(OSError):
            for _ in range(TEST_SYNCS):
                self._stalls.be_alert()
                took_s = await self._sensors.time_disk(is_heavy=True)
                if self._stalls.awake().covers(took_s):
                    samples.append(took_s)
                if samples and now_s() > ends_s:
                    break
        if not samples:
            raise Unavailable("no sync could be timed")
        return statistics.fmean(samples)

    def load(self, totals: Totals) -> float:
        return totals.stored_bytes
