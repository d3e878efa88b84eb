"""The half of a client that only looks. Each node has its own loop, so a silent node does not slow the others."""

import asyncio
import random
import secrets
import time
from collections import deque
from collections.abc import Sequence

from efface.chaos import requests
from efface.chaos.history import UNDECIDED, Call
from efface.chaos.requests import Request
from efface.chaos.wire import Nodes

_BATCH = 32
_FLOOD_CONNECTIONS, _FLOOD_DEPTH = 16, 256
_OLD_PROBES = 50_000
_SCAN_FAILURES = 15


class Reader:
    def __init__(self, nodes: Nodes, tasks: asyncio.TaskGroup, rng: random.Random) -> None:
        self._nodes, self._tasks, self._rng = nodes, tasks, rng
        self._just_erased: deque[Request] = deque(maxlen=300)
        self._just_written: deque[Request] = deque(maxlen=300)
        self._old: list[Request] = []
        self._states: dict[str, str] = {}
        self._open: deque[str] = deque()
        self._complete: list[str] = []

    def watch_live(self, probes: list[Request]) -> None:
        self._just_written += probes
        self._remember(probes)

    def watch_erased(self, probes: list[Request]) -> None:
        self._just_erased += probes
        self._remember(probes)

    def _remember(self, probes: list[Request]) -> None:
        for probe in probes:
            if len(self._old) < _OLD_PROBES:
                self._old.append(probe)
            else:
                self._old[self._rng.randrange(_OLD_PROBES)] = probe

    def ask_everywhere(self, probes: Sequence[Request]) -> list[asyncio.Task[list[Call]]]:
        return [self._tasks.create_task(self._nodes.send(node, probes or [requests.HEAD])) for node in self._nodes.all]

    async def fill_caches(self, probes: Sequence[Request]) -> None:
        await asyncio.wait(self.ask_everywhere(probes), timeout=0.1)

    def _batch(self, size: int) -> list[Request]:
        pools = (self._just_erased, self._just_erased, self._just_written, self._old)
        return [probe for pool in pools if pool for probe in self._rng.choices(pool, k=size // len(pools))]

    async def read(self, node: int, rate_per_s: float) -> None:
        """One batch, and the pause after it."""
        due = time.monotonic() + _BATCH / rate_per_s
        if (batch := self._batch(_BATCH)) and (await self._nodes.send(node, batch))[-1].status in UNDECIDED:
            due = max(due, time.monotonic() + 0.05)
        await asyncio.sleep(due - time.monotonic())

    async def flood(self, node: int) -> None:
        if batch := self._batch(_FLOOD_DEPTH):
            await asyncio.gather(*(self._nodes.send(node, batch) for _ in range(_FLOOD_CONNECTIONS)))

    async def scan(self, tenant: str) -> None:
        """Each page from any node. One that fails is asked for again, so that a scan lasts across a fault."""
        name, cursor, limit, failures = f"scan-{secrets.token_hex(6)}", None, self._rng.choice((20, 200, 1000)), 0
        while failures < _SCAN_FAILURES:
            if (page := await self._nodes.ask(requests.scan(tenant, name, cursor, limit))) is None:
                failures += 1
                await asyncio.sleep(0.2)
            elif (cursor := page["next"]) is None:
                return

    def follow(self, erasures: list[str]) -> None:
        self._open += erasures
        self.ask_everywhere([requests.erasure(erasure) for erasure in erasures])

    async def poll_erasures(self, tenant: str) -> None:
        """When one node shows a new state, asks all the others at once, since that is when one could lag."""
        asked = [self._open.popleft() for _ in range(min(len(self._open), 10))]
        finished = self._rng.choices(self._complete, k=2) if self._complete else []
        extra = self._rng.choice([requests.erasures(tenant), requests.HEAD])
        probes = [*map(requests.erasure, asked + finished), extra]
        calls = await self._nodes.send(self._nodes.pick(), probes, timeout_s=1)
        for erasure, call in zip(asked, calls, strict=False):
            state = call.json()["state"] if call.status == 200 else self._states.get(erasure, "")
            if state != self._states.get(erasure, ""):
                self._states[erasure] = state
                self.ask_everywhere([requests.erasure(erasure)])
                self._tasks.create_task(self._nodes.ask(requests.certificate(erasure)))
            (self._complete if state == "complete" else self._open).append(erasure)
