"""What a simulated node measures of its machine."""

import asyncio

from efface.base.sensors import Sensors, Totals
from tests.simulation.loop import VirtualLoop
from tests.simulation.storage import PAGE_BYTES, Throttle

HEAVY_BYTES = 256 << 10


class SimulatedSensors(Sensors):
    def __init__(self, loop: VirtualLoop, throttle: Throttle) -> None:
        self._loop, self._throttle = loop, throttle
        self._totals, self._counted_s = Totals(), 0.0
        self.rates = Totals(cpu_s=0.1)  # of the node's own work, in a second
        self.loss = 0.0  # the share of its packets that it must send again
        self.rivals = 0  # busy processes on each of its cores

    def totals(self) -> Totals:
        passed_s, self._counted_s = self._loop.now_s - self._counted_s, self._loop.now_s
        rates = self.rates._replace(core_wait_s=self.rates.core_wait_s + self.rates.cpu_s * self.rivals)
        rates = rates._replace(sent_packets=1.0, resent_packets=self.loss)
        self._totals = Totals(*(total + rate * passed_s for total, rate in zip(self._totals, rates, strict=True)))
        return self._totals

    def spin(self, cpu_s: float) -> float:
        return cpu_s * self.rivals

    async def time_disk(self, is_heavy: bool) -> float:
        def use() -> None:
            throttle.sync(HEAVY_BYTES if is_heavy else PAGE_BYTES)
            throttle.read()

        if waits_s := (throttle := self._throttle).in_thread(use)[1]:
            await asyncio.sleep(waits_s)
        return waits_s
