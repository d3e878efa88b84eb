"""What faults are made of."""

import asyncio
import contextlib
import random
import signal
import time
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, replace

from efface.chaos import probes
from efface.chaos.facts import SERVED_S
from efface.chaos.history import Event, Recorder
from efface.chaos.lab import Lab
from efface.chaos.load import Load
from efface.chaos.wire import Nodes

EVERYTHING = (probes.ERASE, probes.WRITE, probes.SEARCH)


@dataclass
class Scene:
    """What one fault may use. `victim` is its own; `up` are all the nodes that have not gone for good."""

    lab: Lab
    nodes: Nodes
    recorder: Recorder
    load: Load
    rng: random.Random
    name: str
    victim: int
    up: list[int]

    @property
    def others(self) -> list[int]:
        return self.without([self.victim])

    def as_(self, name: str) -> "Scene":
        """For a part of the fault that is recorded under its own name."""
        return replace(self, name=name)

    def without(self, nodes: list[int]) -> list[int]:
        return [node for node in self.up if node not in nodes]

    @contextlib.contextmanager
    def recorded(self, nodes: list[int], detail: str = "") -> Iterator[Event]:
        event = Event("fault", self.name, time.monotonic(), 0, nodes, f"{time.strftime('%T', time.gmtime())} {detail}")
        yield event
        event.end = event.end or time.monotonic()
        self.recorder.note(event)

    async def hold(self) -> None:
        """Mostly about as long as a failover takes, since that is when the order of events matters."""
        await asyncio.sleep(self.rng.uniform(*self.rng.choices([(0, 0.5), (0.5, 2.5), (2.5, 7)], [7, 11, 2])[0]))

    async def hold_past_eviction(self) -> None:
        await asyncio.sleep(self.lab.settings["evict_after_s"] + self.rng.uniform(0, 6))

    @contextlib.contextmanager
    def down(self, nodes: list[int], reboot: bool = False) -> Iterator[Event]:
        with self.recorded(nodes, "reboot " * reboot) as event:
            self.signal(nodes, signal.SIGKILL)
            for node in nodes:
                self.lab.kill(node)
                if reboot:
                    self.lab.forget_memory(node)
            yield event
        for node in nodes:
            self.lab.start(node)

    @contextlib.contextmanager
    def frozen(self, nodes: list[int]) -> Iterator[None]:
        with self.recorded(nodes):
            self.signal(nodes, signal.SIGSTOP)
            yield
        self.signal(nodes, signal.SIGCONT)

    def signal(self, nodes: list[int], number: int) -> None:
        for node in nodes:
            self.lab.signal(node, number)

    async def copy_disks(self, nodes: list[int]) -> None:
        self.signal(nodes, signal.SIGSTOP)
        await asyncio.sleep(0.05)
        await asyncio.gather(*(asyncio.to_thread(self.lab.disks[node].take_copy) for node in nodes))
        self.signal(nodes, signal.SIGCONT)

    async def cut_power(self, nodes: list[int]) -> None:
        await asyncio.gather(*(asyncio.to_thread(self.lab.disks[node].lose_power) for node in nodes))

    @contextlib.contextmanager
    def cut(self, links: list[tuple[int, int]], ports: str | None = None, nodes: Sequence[int] = ()) -> Iterator[None]:
        """`nodes` are those that it harms, if not the victim."""
        if self.lab.sandbox is None:
            raise ValueError("links can be cut only in a sandbox")
        with self.recorded(list(nodes or [self.victim]), f"{[(a + 1, b + 1) for a, b in links]} {ports or ''}"):
            rules = self.lab.sandbox.cut(links, ports)
            yield
            self.lab.sandbox.mend(rules)

    def apart(self, few: list[int]) -> contextlib.AbstractContextManager[None]:
        return self.cut([link for a in few for b in self.without(few) for link in ((a, b), (b, a))], nodes=few)

    def both_ways(self, others: list[int]) -> list[tuple[int, int]]:
        return [link for other in others for link in ((self.victim, other), (other, self.victim))]

    @contextlib.contextmanager
    def span(self, kind: str, nodes: list[int], detail: str = "") -> Iterator[None]:
        start = time.monotonic()
        yield
        self.recorder.note(Event(kind, self.name, start, time.monotonic(), list(nodes), detail))

    async def until_served(self, majority: list[int], owed: Sequence[str] = EVERYTHING) -> None:
        """Keeps the harm up until each of these nodes has passed each probe, or has had its time."""
        deadline = time.monotonic() + SERVED_S

        async def insist(node: int, op: str) -> None:
            while time.monotonic() < deadline:
                (call,) = await self.nodes.send(node, [self.load.probes.of(op)])
                if probes.passed(call):
                    return
                await asyncio.sleep(0.3)

        with self.span("outage", majority, " ".join(owed)):
            await asyncio.gather(*(insist(node, op) for node in majority for op in owed))

    async def knock(self, closed: list[int], seconds: float) -> None:
        """Tries writes and erasures too on nodes that must serve nothing, since the load turns away from them."""
        deadline = time.monotonic() + seconds

        async def keep_trying(node: int, op: str) -> None:
            while time.monotonic() < deadline:
                await self.nodes.send(node, [self.load.probes.of(op)])
                await asyncio.sleep(0.05)

        await asyncio.gather(*(keep_trying(node, op) for node in closed for op in EVERYTHING))
