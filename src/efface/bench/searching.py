"""One process's share of the search load: open loop, with Poisson arrivals and latency counted from the due time."""

import asyncio
import gc
import itertools
import math
import time
from abc import ABC, abstractmethod
from binascii import b2a_base64
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import Generic, TypeVar, cast

import numpy as np
from numpy.typing import NDArray

from efface.bench.client_pool import ClientPool
from efface.bench.connections import TIMED_OUT, Call, LeastBusyPool, Pool
from efface.bench.crew import Stop
from efface.bench.histogram import Histogram
from efface.bench.plan import CANDIDATES, Clock, K, Plan
from efface.bench.recall import Sampled
from efface.bench.results import Evidence, Tally
from efface.bench.streams import StreamPool, streamed
from efface.bench.victims import Victims, Watch
from efface.bench.workload import CHUNKS_PER_RECORD, Stream, Vectors, tenant_name
from efface.client.access import find_nodes
from efface.client.searches import Search

QUERIES_PER_BATCH = 100
REASON_BYTES = 200
TICK_S = 0.001
SWEEP_S = 0.1
LEAST_CONNECTIONS = 8
SLOW_S, SLOW_CONNECTIONS = 0.1, 48  # A low rate gets enough for searches that take so long, up to so many.
RECALL_SAMPLES = 4000
MOST_SCORES = 2e9  # Of one tenant's exact scan: its samples times its chunks.
MOST_SAMPLED_SHARE = 0.02  # Samples are vector searches, so in the other modes they must stay rare.

Sample = TypeVar("Sample")


@dataclass(frozen=True)
class Share:
    index: int
    of: int  # Search processes in this part.
    routes: list[list[int]]
    begins_s: int = 0
    repeats: bool = False  # Sends one batch of queries over and over, for the cache to answer.


@dataclass
class Searched(Generic[Sample]):
    seconds: dict[int, Tally] = field(default_factory=dict)
    samples: list[Sample] = field(default_factory=list)
    evidence: Evidence = field(default_factory=Evidence)
    cpu_s: float = 0.0


async def search(plan: Plan, share: Share, victims: Victims, clock: Clock, stop: Stop) -> Searched[Sampled]:
    return await _ReferenceSearcher(plan, share, victims, clock).run(stop)


class Searcher(ABC, Generic[Sample]):
    """Sends a workload's searches, times them, and scans every reply for erased records."""

    in_flight_s = 0.025  # There are connections enough for every search to take this long.

    def __init__(self, plan: Plan, share: Share, victims: Victims, clock: Clock) -> None:
        self.plan, self.share, self.zero = plan, share, clock.zero
        self.rate = plan.rate / plan.parts / share.of
        self.rng = plan.workload.random(Stream.QUERIES, plan.round, plan.part, share.index, share.repeats)
        self.result = Searched[Sample]()
        self._nodes = find_nodes(plan.client_toml, None, None, None)
        plain = LeastBusyPool if plan.least_busy else Pool
        kind = plain if plan.transport == "http" else StreamPool if plan.transport == "stream" else ClientPool
        self._pool = kind(self._nodes, share.routes, self._settle)
        self._watch = Watch(victims, self.result.evidence)
        self._unsettled = 0
        self._open: defaultdict[int, _Second] = defaultdict(_Second)

    @abstractmethod
    def calls(self, due: float) -> Iterator[Call]:
        """Endless, and due from this time on."""

    @abstractmethod
    def inspect(self, call: Call, reply: bytes) -> None:
        """Sees the reply to each call that has something `asked`."""

    def request(self, tenant: int, body: bytes) -> bytes | Search:
        if self.plan.transport != "http":
            return streamed(tenant_name(tenant).encode(), body)
        node = self._nodes[0]  # Its headers serve for all: the token is the same, and no node reads the host.
        head = (node.base_path, tenant_name(tenant).encode(), node.headers, len(body), body)
        return b"POST %b/v1/tenants/%b/search HTTP/1.1\r\n%bcontent-length: %d\r\n\r\n%b" % head

    def _connections(self) -> list[int]:
        """To each node, by its share of the searches. Those of a large tenant get several times the mean."""
        shares = [0.0] * len(self._nodes)
        for route, size in zip(self.share.routes, self.plan.workload.sizes.tolist(), strict=True):
            for node in route or range(len(shares)):
                shares[node] += size / len(route or shares) / self.plan.workload.records
        rates = [self.rate * share for share in shares]
        wanted = [max(rate * self.in_flight_s, min(rate * SLOW_S, SLOW_CONNECTIONS)) for rate in rates]
        return [max(LEAST_CONNECTIONS, math.ceil(count)) for count in wanted]

    async def run(self, stop: Stop) -> Searched[Sample]:
        keepers = self._pool.keep_connected(self._connections())
        begins = self.zero + self.share.begins_s
        await stop.comes_within(begins - time.monotonic())
        gc.freeze()
        cpu_began = time.process_time()
        calls = self.calls(max(begins, time.monotonic()))
        call, sweep_at, stopping = next(calls), 0.0, False
        while self._unsettled or not stopping:
            now = time.monotonic()
            while call.due <= now and not stopping:
                self._unsettled += 1
                self._open[int(call.due - self.zero)].lags_s.append(time.monotonic() - call.due)
                self._pool.send(call)
                call = next(calls)
            if now >= sweep_at:
                sweep_at, stopping = now + SWEEP_S, stop.is_set()
                self._pool.sweep()
                self._close_seconds(before=int(now - self.zero) - 1)
            await asyncio.sleep(TICK_S)
        for keeper in keepers:
            keeper.cancel()
        self._close_seconds(before=math.inf)
        self._watch.finish()
        self.result.cpu_s = time.process_time() - cpu_began
        return self.result

    def _settle(self, call: Call, status: int, body: bytes) -> None:
        self._unsettled -= 1
        second = self._open[int(call.due - self.zero)]
        second.latencies_s.append(time.monotonic() - call.due)
        if status != 200:
            second.failed["time-out" if status == TIMED_OUT else f"HTTP {status} {body[:REASON_BYTES]!r}"] += 1
            return
        self._watch.see(body, call.tenant, call.sent - self.zero)
        if body.rfind(b'"partial":false') < 0:
            second.failed["partial"] += 1
        elif body.rfind(b'"cached":false') < 0:
            second.cached += 1
        if call.asked is not None:
            self.inspect(call, body)

    def _close_seconds(self, before: float) -> None:
        for at_s in [at_s for at_s in self._open if at_s < before]:
            stragglers_too = [self._open.pop(at_s).tally(), self.result.seconds.get(at_s, Tally())]
            self.result.seconds[at_s] = Tally.total(stragglers_too)


class _ReferenceSearcher(Searcher[Sampled]):
    def inspect(self, call: Call, reply: bytes) -> None:
        self.result.samples.append(Sampled(call.tenant, cast(Vectors, call.asked), reply))

    def calls(self, due: float) -> Iterator[Call]:
        plan, rng = self.plan, self.rng
        burst_at = self.zero + plan.burst_at_s
        sampled_shares = _sampled_shares(plan)
        batches = itertools.repeat(self._batch()) if self.share.repeats else iter(self._batch, None)
        for tenants, vectors, requests in batches:
            gaps_s = rng.exponential(1 / self.rate, len(requests)).tolist()
            chosen = (rng.random(len(requests)) < sampled_shares[tenants]).tolist()
            for row, request in enumerate(requests):
                due += gaps_s[row]
                if chosen[row] and burst_at <= due < burst_at + plan.burst_s and not self.share.repeats:
                    request = self.request(tenants[row], _body(_vector_field(vectors[row])))
                    yield Call(request, tenants[row], due, vectors[row].copy())
                else:
                    yield Call(request, tenants[row], due)

    def _batch(self) -> tuple[list[int], Vectors, list[bytes | Search]]:
        workload, mode = self.plan.workload, self.plan.mode
        tenants = workload.query_tenants(self.rng, QUERIES_PER_BATCH, int(self.plan.tenant_has_left)).tolist()
        vectors = workload.query_vectors(self.rng, QUERIES_PER_BATCH).astype("<f4", copy=False)
        fields = [b""] * QUERIES_PER_BATCH if mode == "keyword" else [_vector_field(vector) for vector in vectors]
        if mode != "vector":
            texts = workload.query_texts(self.rng, QUERIES_PER_BATCH)
            fields = [b'%b"text":"%b",' % (start, text.tobytes()) for start, text in zip(fields, texts, strict=True)]
        return tenants, vectors, list(map(self.request, tenants, map(_body, fields)))


class _Second:
    def __init__(self) -> None:
        self.cached = 0
        self.failed: defaultdict[str, int] = defaultdict(int)
        self.latencies_s: list[float] = []
        self.lags_s: list[float] = []

    def tally(self) -> Tally:
        answered = len(self.latencies_s) - sum(self.failed.values())
        return Tally(answered, self.cached, self.failed, Histogram.of(self.latencies_s), Histogram.of(self.lags_s))


def _sampled_shares(plan: Plan) -> NDArray[np.float64]:
    """How many of each tenant's searches this part keeps for recall. A tenant is judged, and so scanned, by one."""
    workload = plan.workload
    scores = RECALL_SAMPLES * (workload.sizes / workload.records) * workload.sizes * CHUNKS_PER_RECORD
    share = plan.parts * RECALL_SAMPLES / (plan.rate * plan.burst_s)
    if plan.mode != "vector":
        share = min(share, MOST_SAMPLED_SHARE)
    is_own = np.arange(workload.tenants) % plan.parts == plan.part
    return np.where(is_own, share * np.minimum(1, MOST_SCORES / scores), 0)


def _vector_field(vector: np.ndarray) -> bytes:
    return b'"vector":"%b",' % b2a_base64(vector.data, newline=False)


def _body(fields: bytes) -> bytes:
    return b'{%b"k":%d,"candidates":%d}' % (fields, K, CANDIDATES)
