"""What a steward measures of its own node: how long a sync takes, a round trip, and the wait for a core.

The probes are few while all is well, and come quickly once one has been late, so that a verdict takes seconds.
"""

import asyncio
import contextlib
import math
from collections import deque
from collections.abc import Callable
from typing import NoReturn, Protocol

from msgspec import Struct

from efface.base.environment import Environment
from efface.base.errors import Unavailable
from efface.base.net.rpc import Address, Call
from efface.base.tasks import Signal, insist, now_s, together

WINDOW_S = 4.0
CALM_PAUSE_S = 0.5
ALERT_PAUSE_S = 0.025
LATE_SYNC_S, LATE_TRIP_S = 0.05, 0.1
QUEUED_S = 0.02
TICK_S = 0.05
STALL_S = 0.025
PING_S = 5.0
BELIEVED_S = 10.0  # a peer's readings; longer than a link that flaps is down
PROBE_BYTES = 4096
# An exam must fail on a link of 10 Mbit/s, and on a disk of 100 IOPS or 1 MiB/s that has saved up for a burst.
EXAM_BYTES, EXAM_SYNCS, EXAM_ECHO_BYTES, EXAM_CPU_S = 256 << 10, 16, 128 << 10, 0.02
EXAM_TRIPS = 10  # that TCP may need for so many bytes each way, whatever the bandwidth
# A node that uses this share of its cores waits for its own work, which seldom makes it wait twice as long as it runs.
OWN_LOAD, STARVED_RATIO = 0.6, 2.0


class Pong(Struct, array_like=True):
    awake_s: float
    readings: dict[str, float]
    ballast: bytes


class Ping(Call[Pong]):
    ballast: bytes = b""


class Window:
    """The latest samples of one thing."""

    def __init__(self, late_from_s: float) -> None:
        self._late_from_s = late_from_s
        self._samples: deque[tuple[float, float]] = deque()  # when each ended, and how long it took
        self.pending_since_s = self.least_s = math.inf

    def add(self, took_s: float) -> None:
        self.least_s = min(self.least_s, took_s)
        self._samples.append((now_s(), took_s))

    @property
    def most_s(self) -> float:
        return max((took_s for _, took_s in self._samples), default=0.0)

    def summary(self, most_pending_s: float = 0.0) -> tuple[float, float]:
        """The mean, and how much of the window went on late ones. One that has yet to end counts up to a limit."""
        now, samples = now_s(), self._samples
        pending_s = min(now - self.pending_since_s, most_pending_s)
        while samples and samples[0][0] < now - WINDOW_S:
            samples.popleft()
        counted = [*samples, (now, pending_s)] if pending_s > self._late_from_s else samples
        late_s = sum(min(took_s, at_s - now + WINDOW_S) for at_s, took_s in counted if took_s > self._late_from_s)
        return sum(took_s for _, took_s in counted) / max(1, len(counted)), late_s


class Wakefulness:
    """For how long this process has not stood still. What it timed across a stall says nothing about anything else."""

    def __init__(self) -> None:
        self._since_s = self._ticked_s = now_s()

    @property
    def for_s(self) -> float:
        now = now_s()
        return 0.0 if now > self._ticked_s + TICK_S + STALL_S else now - self._since_s

    def tick(self) -> None:
        self._since_s, self._ticked_s = now_s() - self.for_s, now_s()
        asyncio.get_running_loop().call_later(TICK_S, self.tick)


class Vital(Protocol):
    name: str  # of its notice
    text: str
    enough_s: float  # of lateness in a window, for a verdict
    good_exam: float  # whatever the peers' is

    async def run(self) -> None: ...

    def read(self) -> tuple[float, float]:
        """A reading that peers can compare, and the seconds of lateness."""

    def is_doubtful(self, usual: float) -> bool:
        """Whether it should take exams. `usual` is as much as its reading may be, going by the peers'."""

    async def examine(self, limit: float, without: str) -> float:
        """The result of a harder test, which may stop at the limit and does not involve the node `without`."""


class CoreVital:
    name, text = "slow_cpu", "it is slow: its processes wait for a core, which something else takes"
    enough_s, good_exam = 1.6, STARVED_RATIO

    def __init__(self, env: Environment) -> None:
        self._env = env
        self._has_own_load = False
        self._samples: deque[tuple[float, float, bool]] = deque(maxlen=round(WINDOW_S / CALM_PAUSE_S))

    async def run(self) -> None:
        self._env.core_use()
        while True:
            began_s = now_s()
            await asyncio.sleep(CALM_PAUSE_S)
            ran_s, waited_s, cores = self._env.core_use()
            self._has_own_load = ran_s > OWN_LOAD * cores * (now_s() - began_s)
            self._samples.append((ran_s, waited_s, waited_s > STARVED_RATIO * ran_s and not self._has_own_load))

    def read(self) -> tuple[float, float]:
        """The wait for each second of work, which is the same for a busy node and an idle one."""
        ran_s, waited_s = (sum(sample[column] for sample in self._samples) for column in (0, 1))
        late_s = sum(min(waited_s, CALM_PAUSE_S) for _, waited_s, is_starved in self._samples if is_starved)
        return waited_s / ran_s if ran_s else 0.0, late_s

    def is_doubtful(self, usual: float) -> bool:
        """A process that mostly sleeps is let in ahead of busy ones, so an idle node waits little."""
        return not self._has_own_load and self.read()[0] > max(usual, 1 / STARVED_RATIO)

    async def examine(self, limit: float, without: str) -> float:
        return 0.0 if self._has_own_load else self._env.spin(EXAM_CPU_S) / EXAM_CPU_S


class DiskVital:
    name, text = "slow_disk", "it is slow: its disk takes far longer to sync than the other nodes' do"
    enough_s, good_exam = 1.2, 0.1
    is_watched = False  # whether the judge wants quick probes

    def __init__(self, env: Environment, awake: Wakefulness) -> None:
        self._disk, self._awake = env.disk, awake
        self._window = Window(LATE_SYNC_S)

    async def run(self) -> None:
        while True:
            self._window.pending_since_s = now_s()
            with contextlib.suppress(OSError):  # a full or failing disk has its own notices
                self._window.add(await self._disk.probe(PROBE_BYTES))
            self._window.pending_since_s = math.inf
            await asyncio.sleep(ALERT_PAUSE_S if self.is_watched else CALM_PAUSE_S)

    def read(self) -> tuple[float, float]:
        return self._window.summary(self._awake.for_s)

    def is_doubtful(self, usual: float) -> bool:
        return False  # a disk that slows the writes slows the probes

    async def examine(self, limit: float, without: str) -> float:
        took_s = 0.0
        with contextlib.suppress(OSError):
            for _ in range(EXAM_SYNCS):
                if (took_s := took_s + await self._disk.probe(EXAM_BYTES)) > limit:
                    break
        return took_s


class LinkVital:
    """Only what is late to every peer is this node's doing. The replies also bring the peers' readings."""

    name, text = "slow_network", "it is slow: its link to the other nodes is late, loses packets or keeps dropping out"
    enough_s, good_exam = 0.6, 0.1
    is_watched = False

    def __init__(self, env: Environment, awake: Wakefulness, peers: Callable[[], list[str]]) -> None:
        self._env, self._awake, self._peers = env, awake, peers
        self._windows: dict[str, Window] = {}
        self._told: dict[str, tuple[float, dict[str, float]]] = {}
        self._was_late = Signal()
        self._alert_until_s = 0.0

    async def run(self) -> NoReturn:
        pinging: dict[str, asyncio.Task[None]] = {}
        async with asyncio.TaskGroup() as tasks:
            while True:
                peers = self._peers()
                for peer in [peer for peer in pinging if peer not in peers]:
                    pinging.pop(peer).cancel()
                    del self._windows[peer]
                    self._told.pop(peer, None)
                for peer in [peer for peer in peers if peer not in pinging]:
                    self._windows[peer] = window = Window(LATE_TRIP_S)
                    pinging[peer] = tasks.create_task(self._keep_pinging(peer, window))
                await asyncio.sleep(1.0)

    async def _keep_pinging(self, peer: str, window: Window) -> None:
        while True:
            window.pending_since_s = began_s = now_s()
            pong = await insist(lambda: self._ping(peer), CALM_PAUSE_S)
            self._told[peer], took_s = (began_s, pong.readings), now_s() - began_s
            window.pending_since_s = math.inf
            if took_s < min(pong.awake_s, self._awake.for_s):
                window.add(took_s)
                if took_s > LATE_TRIP_S:
                    self._alert_until_s = now_s() + WINDOW_S / 2
                    self._was_late.notify()
            if not self.is_watched and now_s() > self._alert_until_s:
                await self._was_late.wait(CALM_PAUSE_S - ALERT_PAUSE_S)
            await asyncio.sleep(ALERT_PAUSE_S)

    async def _ping(self, peer: str, ballast: bytes = b"") -> Pong:
        return await self._env.net.call(Address(peer, "steward"), Ping(ballast), PING_S)

    def readings_of_peers(self, since_s: float = 0.0) -> dict[str, dict[str, float]]:
        since_s = max(since_s, now_s() - BELIEVED_S)
        return {peer: readings for peer, (asked_s, readings) in self._told.items() if asked_s >= since_s}

    def by_peer(self) -> dict[str, tuple[float, float]]:
        return {peer: window.summary() for peer, window in self._windows.items()}

    def read(self) -> tuple[float, float]:
        """A peer that has yet to answer may stand still, so that counts only once one that was awake has been late."""
        is_vouched = any(late_s >= self.enough_s for _, late_s in self.by_peer().values())
        summaries = [window.summary(self._awake.for_s * is_vouched) for window in self._windows.values()]
        means_s, lates_s = (sorted(summary[column] for summary in summaries) or [0.0] for column in (0, 1))
        return means_s[0], sum(lates_s[:-1]) if lates_s[0] else 0.0

    def is_doubtful(self, usual: float) -> bool:
        """A narrow link delays pings only a little, once the clients have left it. The exam costs little."""
        return any(window.most_s > window.least_s + QUEUED_S for window in self._windows.values())

    async def examine(self, limit: float, without: str) -> float:
        """The better of two peers', since one of them may be the slow end."""
        means = {peer: mean_s for peer, (mean_s, _) in self.by_peer().items() if mean_s and peer != without}
        windows, results = dict(self._windows), list[float]()
        for peer in sorted(means, key=means.__getitem__)[:2]:
            began_s, distance_s = now_s(), EXAM_TRIPS * windows[peer].least_s
            pong = await self._ping(peer, bytes(EXAM_ECHO_BYTES))
            if (took_s := now_s() - began_s) - distance_s <= min(limit, self.good_exam):
                return max(0.0, took_s - distance_s)
            results += [took_s - distance_s] * (took_s < min(pong.awake_s, self._awake.for_s))
        if len(results) < (1 if without else 2):
            raise Unavailable("too few peers were awake for the exam")
        return min(results)


class Vitals:
    def __init__(self, env: Environment, peers: Callable[[], list[str]]) -> None:
        self._awake = awake = Wakefulness()
        self.cores, self.disk, self.links = CoreVital(env), DiskVital(env, awake), LinkVital(env, awake, peers)
        self.all: tuple[Vital, ...] = self.cores, self.disk, self.links  # a starved node seems slow in the others too
        env.net.handle(Ping, self._pong)

    async def run(self) -> None:
        self._awake.tick()
        await together(*(vital.run() for vital in self.all))

    def _pong(self, call: Ping) -> Pong:
        return Pong(self._awake.for_s, {vital.name: vital.read()[0] for vital in self.all}, call.ballast)

    def gauges(self) -> dict[str, float]:
        trips = {f'efface_round_trip_seconds{{peer="{peer}"}}': s for peer, (s, _) in self.links.by_peer().items()}
        return trips | {"efface_disk_sync_seconds": self.disk.read()[0], "efface_core_wait_ratio": self.cores.read()[0]}
