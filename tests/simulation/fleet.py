"""A steady load on many nodes whose etcd and bucket have a finite capacity, and what it costs them."""

import asyncio
import itertools
import os
import statistics
from collections.abc import Awaitable, Callable
from typing import Any, NamedTuple

from efface.api import schemas as s
from efface.base.errors import Unavailable
from efface.base.tasks import now_s
from tests.simulation import loop, schedule
from tests.simulation.plain import record
from tests.simulation.scripted import Tenant, simulated

# The target has 45 nodes and 120 shards, which take some minutes for each fault: EFFACE_FLEET=45,120
NODES, SHARDS = map(int, os.environ.get("EFFACE_FLEET", "15,24").split(","))
ERASURES_PER_S, WRITES_PER_S, SEARCHES_PER_S = 20, 30, 10
ETCD_WRITES_PER_S, ETCD_LATENCY_S = 5 * NODES, 0.04  # so it is saturated if each node has one append under way
BUCKET_CALLS_PER_S = 1000


def in_fleet(script: Callable[..., Any]) -> Callable[..., None]:
    return simulated(
        nodes=NODES,
        shards=SHARDS,
        apart=True,
        purge_interval_s=10.0,
        bundle_path="s3://bucket/bundle",
        snapshot_dir="s3://bucket/snapshots",
        bucket_calls_per_s=BUCKET_CALLS_PER_S,
        etcd_writes_per_s=ETCD_WRITES_PER_S,
    )(script)


def give_each_node_a_core(monkeypatch: Any) -> None:
    """All simulated processes spend one clock's time, which so many would use up."""
    monkeypatch.setattr(loop, "STEP_S", loop.STEP_S / NODES)
    monkeypatch.setattr(schedule, "MOST_STEPS", schedule.MOST_STEPS * NODES)
    monkeypatch.setattr(schedule, "MOST_CPU_S", schedule.MOST_CPU_S * SHARDS / 24)


class Rates(NamedTuple):
    """The calls are those of a second."""

    swaps: float
    bucket_calls: float
    calls_between_nodes: float
    blocked_s: float  # at the median
    failures: list[str]  # of the calls that began and ended in that time


class Fleet:
    def __init__(self, shop: Tenant) -> None:
        self._shop, self._world = shop, shop.world
        self._tenants = [f"t{number}" for number in range(SHARDS)]
        self._calls, self._blocked_s = 0, list[float]()
        self._failures: list[tuple[float, str]] = []  # with the time at which each call began

    async def start(self) -> None:
        """Its load never changes, and no call is sent twice."""
        world = self._world
        world.etcd_capacity.latency_s = ETCD_LATENCY_S
        await self._shop.snapshot()
        await asyncio.gather(*(self._shop.other(name).store(record("first", "first")) for name in self._tenants))
        world.wires.taps.append(self._count)
        for call, rate in (self._erase, ERASURES_PER_S), (self._write, WRITES_PER_S), (self._search, SEARCHES_PER_S):
            world.spawn(self._send(call, rate))

    async def rates(self, seconds: float) -> Rates:
        """Of the time from now."""

        def counts() -> tuple[float, ...]:
            return self._world.etcd_capacity.calls, self._world.bucket_capacity.calls, self._calls

        before, began_s, self._blocked_s = counts(), now_s(), []
        await asyncio.sleep(seconds)
        rates = ((now - earlier) / seconds for now, earlier in zip(counts(), before, strict=True))
        failures = [failure for at_s, failure in self._failures if at_s >= began_s]
        return Rates(*rates, statistics.median(self._blocked_s or [seconds]), failures)

    def _count(self, sender: Any, to: Any, _: Any) -> None:
        self._calls += sender.node != to.node

    async def _send(self, call: Callable[[Tenant, int], Awaitable[object]], rate: float) -> None:
        async def one(number: int) -> None:
            tenant, began_s = self._shop.other(self._world.random.choice(self._tenants)), now_s()
            try:
                if not await call(tenant, number):
                    raise Unavailable("it has found or stored nothing")
            except Unavailable as failure:
                self._failures.append((began_s, f"{call.__name__}: {failure}"))

        for number in itertools.count():
            self._world.spawn(one(number))
            await asyncio.sleep(1 / rate)

    async def _erase(self, tenant: Tenant, number: int) -> str:
        began_s = now_s()
        try:
            return await tenant.try_to_erase(f"p{number}")
        finally:
            self._blocked_s.append(now_s() - began_s)

    async def _write(self, tenant: Tenant, number: int) -> bool:
        return await tenant.is_stored(record(f"r{number}", "later"))

    async def _search(self, tenant: Tenant, _: int) -> bool:
        return bool((await tenant.once("search", s.Search(text="first"))).hits)
