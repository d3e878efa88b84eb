"""One process's share of the search load: open loop, with Poisson arrivals and latency counted from the due time."""

import asyncio
import gc
import itertools
import math
import time
from binascii import b2a_base64
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field

import numpy as np

from efface.bench.connections import TIMED_OUT, Call, Pool
from efface.bench.crew import Stop
from efface.bench.histogram import Histogram
from efface.bench.plan import CANDIDATES, Clock, K, Plan
from efface.bench.recall import Sampled
from efface.bench.results import Evidence, Tally
from efface.bench.victims import Victims, Watch
from efface.bench.workload import Stream, Vectors, tenant_name
from efface.client.access import Node, find_nodes

QUERIES_PER_BATCH = 100
REASON_BYTES = 200
TICK_S = 0.001
SWEEP_S = 0.1
IN_FLIGHT_S = 0.025  # There are connections enough for every search to take this long.
LEAST_CONNECTIONS = 8
RECALL_SAMPLES = 4000
MOST_SAMPLED_SHARE = 0.02  # Samples are vector searches, so in the other modes they must stay rare.


@dataclass(frozen=True)
class Share:
    index: int
    of: int  # Search processes in this part.
    routes: list[list[int]]
    begins_s: int = 0
    repeats: bool = False  # Sends one batch of queries over and over, for the cache to answer.


@dataclass
class Searched:
    seconds: dict[int, Tally] = field(default_factory=dict)
    samples: list[Sampled] = field(default_factory=list)
    evidence: Evidence = field(default_factory=Evidence)
    cpu_s: float = 0.0


async def search(plan: Plan, share: Share, victims: Victims, clock: Clock, stop: Stop) -> Searched:
    return await _Searcher(plan, share, victims, clock).run(stop)


class _Searcher:
    def __init__(self, plan: Plan, share: Share, victims: Victims, clock: Clock) -> None:
        self._plan, self._share, self._zero = plan, share, clock.zero
        self._rate = plan.rate / plan.parts / share.of
        self._rng = plan.workload.random(Stream.QUERIES, plan.round, plan.part, share.index, share.repeats)
        self._nodes = find_nodes(plan.client_toml, None, None, None)
        self._pool = Pool(self._nodes, share.routes, self._settle)
        self._result = Searched()
        self._watch = Watch(victims, self._result.evidence)
        self._sampled: list[Vectors] = []
        self._unsettled = 0
        self._open: defaultdict[int, _Second] = defaultdict(_Second)

    async def run(self, stop: Stop) -> Searched:
        per_node = math.ceil(self._rate * IN_FLIGHT_S / len(self._nodes))
        keepers = self._pool.keep_connected(max(LEAST_CONNECTIONS, per_node))
        begins = self._zero + self._share.begins_s
        await stop.comes_within(begins - time.monotonic())
        gc.freeze()
        cpu_began = time.process_time()
        calls = self._calls(max(begins, time.monotonic()))
        call, sweep_at, stopping = next(calls), 0.0, False
        while self._unsettled or not stopping:
            now = time.monotonic()
            while call.due <= now and not stopping:
                self._unsettled += 1
                self._open[int(call.due - self._zero)].lags_s.append(time.monotonic() - call.due)
                self._pool.send(call)
                call = next(calls)
            if now >= sweep_at:
                sweep_at, stopping = now + SWEEP_S, stop.is_set()
                self._pool.sweep()
                self._close_seconds(before=int(now - self._zero) - 1)
            await asyncio.sleep(TICK_S)
        for keeper in keepers:
            keeper.cancel()
        self._close_seconds(before=math.inf)
        self._watch.finish()
        self._result.cpu_s = time.process_time() - cpu_began
        return self._result

    def _settle(self, call: Call, status: int, body: bytes) -> None:
        self._unsettled -= 1
        second = self._open[int(call.due - self._zero)]
        second.latencies_s.append(time.monotonic() - call.due)
        if status != 200:
            second.failed["time-out" if status == TIMED_OUT else f"HTTP {status} {body[:REASON_BYTES]!r}"] += 1
            return
        self._watch.see(body, call.tenant, call.sent - self._zero)
        if body.rfind(b'"partial":false') < 0:
            second.failed["partial"] += 1
        elif body.rfind(b'"cached":false') < 0:
            second.cached += 1
        if call.sample >= 0:
            self._result.samples.append(Sampled(call.tenant, self._sampled[call.sample], body))

    def _close_seconds(self, before: float) -> None:
        for at_s in [at_s for at_s in self._open if at_s < before]:
            stragglers_too = [self._open.pop(at_s).tally(), self._result.seconds.get(at_s, Tally())]
            self._result.seconds[at_s] = Tally.total(stragglers_too)

    def _calls(self, due: float) -> Iterator[Call]:
        plan, rng = self._plan, self._rng
        burst_at = self._zero + plan.burst_at_s
        sampled_share = RECALL_SAMPLES / (plan.rate * plan.burst_s)
        if plan.mode != "vector":
            sampled_share = min(sampled_share, MOST_SAMPLED_SHARE)
        batches = itertools.repeat(self._batch()) if self._share.repeats else iter(self._batch, None)
        for tenants, vectors, requests in batches:
            gaps_s = rng.exponential(1 / self._rate, len(requests)).tolist()
            chosen = (rng.random(len(requests)) < sampled_share).tolist()
            for row, request in enumerate(requests):
                due += gaps_s[row]
                if chosen[row] and burst_at <= due < burst_at + plan.burst_s and not self._share.repeats:
                    self._sampled.append(vectors[row].copy())
                    request = _request(self._nodes[0], tenants[row], _vector_field(vectors[row]))
                    yield Call(request, tenants[row], due, len(self._sampled) - 1)
                else:
                    yield Call(request, tenants[row], due)

    def _batch(self) -> tuple[list[int], Vectors, list[bytes]]:
        workload, mode = self._plan.workload, self._plan.mode
        tenants = workload.query_tenants(self._rng, QUERIES_PER_BATCH).tolist()
        vectors = workload.query_vectors(self._rng, QUERIES_PER_BATCH).astype("<f4", copy=False)
        fields = [b""] * QUERIES_PER_BATCH if mode == "keyword" else [_vector_field(vector) for vector in vectors]
        if mode != "vector":
            texts = workload.query_texts(self._rng, QUERIES_PER_BATCH)
            fields = [b'%b"text":"%b",' % (start, text.tobytes()) for start, text in zip(fields, texts, strict=True)]
        node = self._nodes[0]  # Its headers serve for all: the token is the same, and no node reads the host.
        return tenants, vectors, [_request(node, *query) for query in zip(tenants, fields, strict=True)]


class _Second:
    def __init__(self) -> None:
        self.cached = 0
        self.failed: defaultdict[str, int] = defaultdict(int)
        self.latencies_s: list[float] = []
        self.lags_s: list[float] = []

    def tally(self) -> Tally:
        answered = len(self.latencies_s) - sum(self.failed.values())
        return Tally(answered, self.cached, self.failed, Histogram.of(self.latencies_s), Histogram.of(self.lags_s))


def _vector_field(vector: np.ndarray) -> bytes:
    return b'"vector":"%b",' % b2a_base64(vector.data, newline=False)


def _request(node: Node, tenant: int, fields: bytes) -> bytes:
    body = b'{%b"k":%d,"candidates":%d}' % (fields, K, CANDIDATES)
    head = (node.base_path, tenant_name(tenant).encode(), node.headers, len(body), body)
    return b"POST %b/v1/tenants/%b/search HTTP/1.1\r\n%bcontent-length: %d\r\n\r\n%b" % head
