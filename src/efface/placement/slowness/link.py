"""Whether the node's link is late, lossy or narrow, or drops out. Only what is late to every peer is its own doing."""

import asyncio
import math
from collections.abc import Callable
from dataclasses import dataclass

from msgspec import Struct

from efface.base.environment import Environment
from efface.base.errors import Unavailable
from efface.base.net.rpc import Address, Call
from efface.base.notices import Notice
from efface.base.sensors import Totals
from efface.base.tasks import attempt, every, insist, now_s
from efface.placement.slowness.resource import PROBE_S
from efface.placement.slowness.stalls import LONG_S, Awake, Stalls

LEAST_PEERS = 2  # with one, either end may be the slow one
PROBE_PING_S = 1.0
WORST_S = 0.4  # among lossy links, a longer round trip is only worse luck
QUEUED_S = 0.02  # a narrow link delays a probe only a little, once the clients have left it
RESENT_SHARE = 0.03  # the few probes may miss the losses for seconds
OUTAGE_MEMORY_S = 4.0
TEST_PINGS, TEST_S = 48, 0.2
LOSING_TEST_S = 0.8  # or one loss that a stall excuses would use up the test
BALLAST_BYTES = 128 << 10  # there and back, a link of 10 Mbit/s needs 0.2 s for them
BALLAST_TRIPS = 10  # that TCP may need for so many bytes, whatever the bandwidth


class Pong(Struct, array_like=True):
    awake: Awake
    ballast: bytes


class Ping(Call[Pong]):
    is_test: bool = False
    ballast: bytes = b""


@dataclass
class _Path:
    """What the probes have shown of the way to one peer."""

    probing: asyncio.Task[None] | None = None
    asked_s: float = math.inf  # when the probe that is under way began
    trip_s: float = 0.0
    least_s: float = math.inf
    stood_s: float = 0.0  # the peer's, at its last answer to a test
    outage_s: float = 0.0
    outage_ended_s: float = -math.inf

    @property
    def recent_outage_s(self) -> float:
        return self.outage_s if now_s() < self.outage_ended_s + OUTAGE_MEMORY_S else 0.0


class Link:
    notice = Notice("slow_network", "it is slow: its link to the other nodes is late, lossy or unsteady", True)
    good_result, bad_result, heavy_load, times_peers_load = 0.1, WORST_S, 8e6, 2.0

    def __init__(
        self, env: Environment, stalls: Stalls, peers: Callable[[], list[str]], rates: Callable[[], Totals]
    ) -> None:
        self._env, self._stalls, self._peers, self._rates = env, stalls, peers, rates
        self._paths: dict[str, _Path] = {}
        env.net.handle(Ping, self._pong)

    async def run(self) -> None:
        await every(PROBE_S, self._probe_all)

    async def _probe_all(self) -> None:
        before, self._paths = self._paths, {}
        for peer in self._peers():
            self._paths[peer] = path = before.pop(peer, None) or _Path()
            if path.asked_s == math.inf:
                path.asked_s, path.probing = now_s(), asyncio.create_task(self._probe(peer, path))
        for path in before.values():
            if path.probing:
                path.probing.cancel()

    async def _probe(self, peer: str, path: _Path) -> None:
        pong = await insist(lambda: self._env.net.call(Address(peer, "coordinator"), Ping(), PROBE_PING_S), PROBE_S / 2)
        path.trip_s, path.asked_s = now_s() - path.asked_s, math.inf
        was_reached = path.least_s < math.inf
        if was_reached and path.trip_s >= LONG_S and self._were_both_awake(pong, path.trip_s):
            path.outage_s, path.outage_ended_s = path.trip_s, now_s()
        path.least_s = min(path.least_s, path.trip_s)

    def _pong(self, call: Ping) -> Pong:
        if call.is_test:
            self._stalls.be_alert()
        return Pong(self._stalls.awake(), call.ballast)

    def _were_both_awake(self, pong: Pong, trip_s: float) -> bool:
        return pong.awake.covers(trip_s) and self._stalls.awake().covers(trip_s)

    def trips_s(self) -> dict[str, float]:
        return {peer: max(path.trip_s, now_s() - path.asked_s) for peer, path in self._paths.items()}

    def _silences(self) -> list[bool]:
        """For each peer, whether it is or has just been silent for long. It may only have stood still."""
        return [max(self._paths[peer].recent_outage_s, trip_s) >= LONG_S for peer, trip_s in self.trips_s().items()]

    @property
    def seems_down(self) -> bool:
        return 2 * sum(self._silences()) > len(self._paths)

    @property
    def was_down(self) -> bool:
        return all(self._silences()) and any(path.recent_outage_s for path in self._paths.values())

    @property
    def _is_losing(self) -> bool:
        return (rates := self._rates()).resent_packets > RESENT_SHARE * rates.sent_packets

    def is_doubtful(self) -> bool:
        paths = self._paths.values()
        if self._is_losing:
            return True
        is_late = any(path.trip_s > self.good_result or path.recent_outage_s for path in paths)
        return is_late or min((path.trip_s - path.least_s for path in paths), default=0.0) > QUEUED_S

    async def test(self) -> float:
        """The seconds of the worst round trip to the best peer."""
        return min(await self._worst_to_best_peer_s(), WORST_S)

    async def _worst_to_best_peer_s(self) -> float:
        if len(paths := dict(self._paths)) < LEAST_PEERS:
            return min((path.trip_s for path in paths.values()), default=0.0)
        if self.was_down:
            return WORST_S
        best = sorted(paths, key=self.trips_s().__getitem__)[:LEAST_PEERS]
        tests = [asyncio.ensure_future(attempt(self._worst_trip_s(peer, paths[peer]))) for peer in best]
        try:
            results = []
            for test in asyncio.as_completed(tests):
                if (result := await test) is not None:
                    if result <= self.good_result:
                        return result
                    results.append(result)
        finally:
            for unneeded in tests:
                unneeded.cancel()
        if len(results) < LEAST_PEERS:
            raise Unavailable("too few peers answer")
        return min(results)

    async def _worst_trip_s(self, peer: str, path: _Path) -> float:
        if await self._trip_s(peer, path) == WORST_S:  # only from this ping on does the peer notice its short stalls
            return WORST_S
        ends_s, worst_s = now_s() + (LOSING_TEST_S if self._is_losing else TEST_S), 0.0
        for _ in range(TEST_PINGS):
            if (worst_s := max(worst_s, await self._trip_s(peer, path))) > self.good_result:
                return worst_s
            if now_s() > ends_s:
                break
        least_s = min(path.least_s, self.good_result)
        return max(worst_s, await self._trip_s(peer, path, bytes(BALLAST_BYTES), least_s) - BALLAST_TRIPS * least_s)

    async def _trip_s(self, peer: str, path: _Path, ballast: bytes = b"", least_s: float = 0.0) -> float:
        """It is zero if either end has stood still meanwhile.

        A ping that is sent again takes so long that it may always meet a stall. So while the kernel sends many packets
        again, only the length of the stalls is taken off.
        """
        self._stalls.be_alert()
        began_s, stood_s, peer_stood_s = now_s(), self._stalls.awake().stood_s, path.stood_s
        patience_s = WORST_S + (BALLAST_TRIPS * least_s if ballast else 0.0)
        try:
            pong = await self._env.net.call(Address(peer, "coordinator"), Ping(True, ballast), patience_s)
        except Unavailable:
            waited_s, awake = now_s() - began_s, self._stalls.awake()
            is_lost = self._is_losing and waited_s - (awake.stood_s - stood_s) >= patience_s / 2
            if not is_lost and (waited_s < patience_s / 2 or not awake.covers(waited_s)):
                raise
            return patience_s  # a peer that has stood still says so when it is asked for its own result
        trip_s, path.stood_s = now_s() - began_s, pong.awake.stood_s
        if self._were_both_awake(pong, trip_s):
            return trip_s
        stalled_s = self._stalls.awake().stood_s - stood_s + abs(path.stood_s - peer_stood_s)  # it may have restarted
        return max(0.0, trip_s - stalled_s) if self._is_losing else 0.0

    def load(self, totals: Totals) -> float:
        return totals.sent_bytes
