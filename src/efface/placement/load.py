"""How large and how busy each shard is. Every node measures itself, and reports to whichever control node leads.

A search costs one increment in the serving process that runs it. All else happens once in several seconds.
"""

import math
from collections import Counter, deque
from collections.abc import Collection, Iterable
from dataclasses import dataclass, field
from typing import TypeVar

from msgspec import Struct

from efface.base.net.rpc import Address, Call
from efface.base.room import room_on
from efface.base.tasks import attempt_all, every, now_s
from efface.cluster.control.follower import StateFollower
from efface.placement.health import Health, slowdown
from efface.shard.calls import Weigh

K = TypeVar("K")

REPORT_S = 5.0
MEMORY_S = 120.0  # of the search rates; a short spike is not worth copying a shard for
GROWTH_S = 30.0  # over which it is measured
BUSY_SHARE = 0.6  # of the time of a node's serving processes
BUSY_MEMORY_S = 3 * 86400.0  # so that shards do not move back every night, or over a weekend
FEW_SEARCHES_PER_S = 100.0
CALL_S = 2.0
LARGE_SHARE = 8  # a slice is reported by name from this fraction of `spread_at_chunks`

SliceId = tuple[int, bytes]  # the shard and the tenant


class Load(Struct, array_like=True):
    chunks: int = 0
    searches_per_s: float = 0.0
    nbytes: int = 0


class CountSearches(Call[list[tuple[SliceId, int]]]):
    """How often a serving process has searched each slice since it was last asked."""


class Report(Call[None]):
    node: str
    position: int
    shards: dict[int, Load]
    large: list[tuple[SliceId, Load]]
    spare_bytes: int
    incoming_bytes: int = 0  # of those, what copies under way have yet to take
    spare_chunks: float = math.inf  # that its memory would hold
    is_busy: bool = False  # with searches

    def may_come_from(self, node: str) -> bool:
        return node == self.node


@dataclass
class Survey:
    """A shard's size is that of one replica, and its searches are those of all of them."""

    shards: list[Load]
    large: dict[SliceId, Load]
    spare_bytes: dict[str, int] = field(default_factory=dict)  # by node
    spare_chunks: dict[str, float] = field(default_factory=dict)
    is_busy: bool = True  # searches have lately kept some node busy
    chunks_per_s: float = 0.0  # by which all shards together have lately grown

    def has_room(self, node: str, shard: int, times: int = 1) -> bool:
        """On disk and in memory."""
        load = self.shards[shard]
        has_memory = self.spare_chunks.get(node, math.inf) >= times * load.chunks
        return has_memory and self.spare_bytes.get(node, math.inf) > times * load.nbytes


class Meter:
    def __init__(self, follower: StateFollower, health: Health) -> None:
        self._env, self._state, self._health = follower.env, follower.state, health
        self._shard_rates: dict[int, float] = {}
        self._slice_rates: dict[SliceId, float] = {}
        self._counted_s = self._reported_s = now_s()
        self._busy_share, self._heard_busy_s = 0.0, -math.inf
        self._totals: deque[tuple[float, int]] = deque()  # the chunks of all shards, at each recent survey
        self._reports: dict[str, tuple[float, Report]] = {}
        self._env.net.handle(Report, self._hear)

    async def run(self) -> None:
        await every(REPORT_S, self._report)

    async def _report(self) -> None:
        env, position = self._env, self._state.position
        if (leader := self._health.leader) is None or now_s() < self._reported_s + self._interval_s() - REPORT_S:
            return
        self._reported_s = now_s()
        weigh = Weigh(position, env.settings.spread_at_chunks // LARGE_SHARE)
        stores = [Address(env.node, "store", slot) for slot in range(env.settings.stores)]
        sizes = list(filter(None, await attempt_all(env.net.call(store, weigh, CALL_S) for store in stores)))
        chunks = {shard: count for size in sizes for shard, count in size.shards.items()}
        large = {(shard, tenant): count for size in sizes for shard, tenant, count in size.large}
        await self._update_rates(large)
        nbytes = {shard: count for size in sizes for shard, count in size.nbytes.items()}
        shards = {
            n: Load(chunks.get(n, 0), self._shard_rates.get(n, 0), nbytes.get(n, 0))
            for n in sorted({*chunks, *self._shard_rates})
        }
        named = [(name, Load(count, self._slice_rates.get(name, 0))) for name, count in large.items()]
        disk = room_on(env.disk).spare_bytes, env.counters.incoming_bytes()
        spare_chunks = max(0.0, env.room_to_grow()) * held if (held := sum(chunks.values())) else math.inf
        report = Report(env.node, position, shards, named, *disk, spare_chunks, self._busy_share > BUSY_SHARE)
        await env.net.call(Address(leader, "coordinator"), report, CALL_S)

    async def _update_rates(self, large: Collection[SliceId]) -> None:
        env = self._env
        workers = [Address(env.node, "serve", slot) for slot in range(env.settings.workers)]
        answers = await attempt_all(env.net.call(worker, CountSearches(), CALL_S) for worker in workers)
        counts = [count for answer in answers for count in answer or ()]
        elapsed_s, self._counted_s = now_s() - self._counted_s, now_s()
        is_searched = sum(count for _, count in counts) > FEW_SEARCHES_PER_S * env.settings.workers * elapsed_s
        busy_s = env.counters.mean_busy() * elapsed_s if is_searched else 0.0  # an import keeps them busy too
        self._busy_share = (self._busy_share * MEMORY_S + busy_s) / (MEMORY_S + elapsed_s)
        self._shard_rates = _blend(self._shard_rates, ((name[0], count) for name, count in counts), elapsed_s)
        self._slice_rates = _blend(self._slice_rates, (each for each in counts if each[0] in large), elapsed_s)

    def _interval_s(self) -> float:
        return REPORT_S * slowdown(self._state)

    def _hear(self, report: Report) -> None:
        self._reports[report.node] = now_s(), report
        if report.is_busy:
            self._heard_busy_s = now_s()

    @property
    def unclaimed_bytes(self) -> dict[str, int]:
        """What each node has to spare once its copies have ended, as it last reported."""
        return {node: report.spare_bytes - report.incoming_bytes for node, (_, report) in self._reports.items()}

    def survey(self) -> Survey | None:
        """None until every shard has been weighed lately, as just after a change of leader."""
        state, oldest_s = self._state, now_s() - 4 * self._interval_s()
        self._reports = {node: heard for node, heard in self._reports.items() if heard[0] >= oldest_s}
        shards: dict[int, Load] = {}
        large: dict[SliceId, Load] = {}
        for _, report in self._reports.values():
            _add(shards, report.shards.items())
            # A size from before the tenant's last move would have it spread twice for one cause.
            known = ((name, load) for name, load in report.large if name[1] in state.tenants)
            _add(large, (each for each in known if report.position >= state.tenants[each[0][1]].shaped_at))
        if len(shards) < len(state.shards):
            return None
        spare_bytes = {node: report.spare_bytes for node, (_, report) in self._reports.items()}
        spare_chunks = {node: report.spare_chunks for node, (_, report) in self._reports.items()}
        is_busy = now_s() < self._heard_busy_s + BUSY_MEMORY_S
        loads = [shards[number] for number in range(len(shards))]
        return Survey(loads, large, spare_bytes, spare_chunks, is_busy, self._growth(loads))

    def _growth(self, loads: list[Load]) -> float:
        self._totals.append((now_s(), total := sum(load.chunks for load in loads)))
        while self._totals[0][0] < now_s() - GROWTH_S:
            self._totals.popleft()
        return max(0, total - self._totals[0][1]) / GROWTH_S


def _add(totals: dict[K, Load], loads: Iterable[tuple[K, Load]]) -> None:
    for name, load in loads:
        total = totals.setdefault(name, Load())
        total.chunks, total.nbytes = max(total.chunks, load.chunks), max(total.nbytes, load.nbytes)
        total.searches_per_s += load.searches_per_s


def _blend(rates: dict[K, float], counts: Iterable[tuple[K, int]], elapsed_s: float) -> dict[K, float]:
    """Moving averages. One that has faded to nothing is forgotten."""
    totals: Counter[K] = Counter()
    for name, count in counts:
        totals[name] += count
    window_s = MEMORY_S + elapsed_s
    blended = {name: (rates.get(name, 0) * MEMORY_S + totals[name]) / window_s for name in (*rates, *totals)}
    return {name: rate for name, rate in blended.items() if rate > 0.01}
