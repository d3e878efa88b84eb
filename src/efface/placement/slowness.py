"""Whether this node is slow, and why. It is the one place where that is decided (journal/slow-nodes.md).

A node judges only itself, and only against its peers, so what slows them all blames nobody. Taking the load off a slow
node makes it look well, so it must then pass a harder test, which a peer takes too.
"""

import asyncio
import logging
import math
import statistics
from collections.abc import Callable

from efface.base.environment import Environment
from efface.base.net.rpc import Address, Call
from efface.base.notices import Notice
from efface.base.probation import Probation
from efface.base.tasks import attempt, every, now_s, to_tick_s, together
from efface.placement.vitals import PING_S, CoreVital, DiskVital, LinkVital, Vital, Vitals

log = logging.getLogger(__name__)

NAMES = CoreVital.name, DiskVital.name, LinkVital.name
JUDGE_S = 0.25
QUICK_JUDGE_S = 0.05
TIMES_THE_PEERS = 4
LEAST_PEERS = 2  # with one, either end may be the slow one
EXAM_GAP_S = 2.0
PASSES = 2
DOUBT_GAP_S = 0.3
FAILURES = 2  # in a row
YARDSTICK_S = 2.0  # for how long a node gives the same result to peers that ask for it


class Examine(Call[float]):
    name: str
    asker: str


class Slowness:
    def __init__(self, env: Environment, peers: Callable[[], list[str]], on_change: Callable[[], None]) -> None:
        self._env, self._on_change = env, on_change
        self.vitals = Vitals(env, peers)
        self._ailing: Vital | None = None
        self._probation, self._passes = Probation(), 0
        self._found_s = math.inf  # since when something has stood out enough
        self._yardsticks: dict[str, tuple[float, float]] = {}
        env.net.handle(Examine, self._examine_for_peer)

    @property
    def notice(self) -> Notice | None:
        return Notice(self._ailing.name, self._ailing.text, True) if self._ailing else None

    async def run(self) -> None:
        await together(
            self.vitals.run(),
            self._keep_judging(),
            every(EXAM_GAP_S, self._try_to_clear),
            every(DOUBT_GAP_S, self._settle_doubts),
        )

    async def _keep_judging(self) -> None:
        while True:
            self._judge()
            is_urgent = self.vitals.links.is_watched and not self._ailing
            await asyncio.sleep(to_tick_s(QUICK_JUDGE_S if is_urgent else JUDGE_S))

    def _judge(self) -> None:
        links = self.vitals.links
        told = links.readings_of_peers()
        suspects = [vital for vital in self.vitals.all if len(told) >= LEAST_PEERS and _stands_out(vital, told)]
        # A verdict needs the peers' latest readings, and a link's losses show only in many probes.
        links.is_watched = self._ailing is links if self._ailing else bool(suspects)
        self.vitals.disk.is_watched = not self._ailing and self.vitals.disk in suspects
        lasting = [vital for vital in suspects if vital.read()[1] >= vital.enough_s]
        self._found_s = min(self._found_s, now_s()) if lasting else math.inf
        latest = links.readings_of_peers(self._found_s)  # older ones may be from before a cause that all share
        if found := [vital for vital in lasting if latest and _stands_out(vital, latest)]:
            self._lapse(found)

    async def _settle_doubts(self) -> None:
        """Clients leave a slow node within a second, so its probes may never be late enough for a verdict."""
        told = self.vitals.links.readings_of_peers()
        for vital in self.vitals.all if len(told) >= LEAST_PEERS else ():
            if not self._ailing and vital.is_doubtful(_usual(vital, told)):
                for _ in range(FAILURES):
                    if await self._passes_exam(vital):
                        await asyncio.sleep(EXAM_GAP_S)
                        break
                    await asyncio.sleep(DOUBT_GAP_S)
                else:
                    self._lapse([vital])

    def _lapse(self, found: list[Vital]) -> None:
        self._probation.lapse()
        self._passes = 0
        if self._ailing is None or (self._ailing not in found and self._ailing is not self.vitals.cores):
            self._declare(found[0])

    async def _try_to_clear(self) -> None:
        if (vital := self._ailing) is None:
            return
        self._passes += 1
        if self._passes > 1 and not await attempt(self._passes_exam(vital)):  # the first only shows no new lapse
            self._probation.lapse()
            self._passes = 1
        if self._passes > PASSES:
            self._probation.note(is_well=True)
            if not self._probation.is_running:
                self._declare(None)

    async def _passes_exam(self, vital: Vital) -> bool:
        env, told = self._env, self.vitals.links.readings_of_peers()
        if len(told) < LEAST_PEERS:
            return bool(told)  # with so few left, the cluster needs this one as it is
        peer = min(told, key=lambda peer: told[peer][vital.name])
        if await vital.examine(vital.good_exam, "") <= vital.good_exam:
            return True
        limit = TIMES_THE_PEERS * await env.net.call(Address(peer, "steward"), Examine(vital.name, env.node), PING_S)
        return limit > vital.good_exam and await vital.examine(limit, "") <= limit

    async def _examine_for_peer(self, call: Examine) -> float:
        result, at_s = self._yardsticks.get(call.name, (0.0, -math.inf))
        if now_s() > at_s + YARDSTICK_S:
            (vital,) = (vital for vital in self.vitals.all if vital.name == call.name)
            result = await vital.examine(PING_S / 2, call.asker)
            self._yardsticks[call.name] = result, now_s()
        return result

    def _declare(self, vital: Vital | None) -> None:
        log.warning("%s", vital.text if vital else "it is no longer slow")
        self._ailing = vital
        self._on_change()


def _stands_out(vital: Vital, told: dict[str, dict[str, float]]) -> bool:
    reading, late_s = vital.read()
    return late_s > 0 and reading > _usual(vital, told)


def _usual(vital: Vital, told: dict[str, dict[str, float]]) -> float:
    return TIMES_THE_PEERS * statistics.median_high(each[vital.name] for each in told.values())
