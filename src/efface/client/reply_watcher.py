"""What a client does while one try waits for its reply: it probes the node, and may send a read to another."""

import time
from collections.abc import Callable

from efface.client.access import Node
from efface.client.node_health import NodeHealth
from efface.client.response import Response
from efface.client.waiting import TICK_S

QUICK_TICK_S = 0.002
STUCK_S = 1.0
MOST_HEDGES = 2  # a zone may hold two of a tenant's replicas


class Patience:
    """For a client with one URL, which has no other node to turn to."""

    tick_s = TICK_S

    def is_worth_waiting(self) -> bool:
        return True


class NodeReplyWatcher:
    """It tells a slow call from a silent node. Time is counted in ticks, so that our own pause blames nobody."""

    def __init__(self, node_health: NodeHealth, node: Node, limit_s: float, hedge: "Hedge | None") -> None:
        """`hedge` may start a copy of the call elsewhere, which then sets `answer`. It says whether it has."""
        self._node_health, self.node, self._limit_s, self._hedge = node_health, node, limit_s, hedge
        self.tick_s = self._hedge_at_s = node_health.reads.hedge_s(node) if hedge else TICK_S
        self.began = self._since = time.monotonic()
        self._quiet_s = self._waited_s = 0.0
        self._hedges = 0
        self.answer: tuple[Node, Response] | None = None

    @property
    def is_past_hedging(self) -> bool:
        return self._hedges >= MOST_HEDGES or self._waited_s >= STUCK_S

    def is_worth_waiting(self) -> bool:
        if self.answer:
            return False
        tick_s, node_health, node = self.tick_s, self._node_health, self.node
        if not self._waited_s:
            node_health.suspect(node)
        self._waited_s += tick_s
        if self._hedge and self._waited_s >= self._hedge_at_s:
            self._hedges, self._hedge_at_s = self._hedges + self._hedge(self), 3 * self._waited_s
        self.tick_s = min(max(self._waited_s / 16, QUICK_TICK_S), TICK_S) if self._hedges else TICK_S
        if node_health.was_heard(node, self._since):
            self._since, self._quiet_s = time.monotonic(), 0.0
            return True
        grace_s = node_health.grace_s(node)
        if self._quiet_s >= TICK_S + grace_s:
            node_health.doubt(self._since)
        self._quiet_s += tick_s
        if self._quiet_s >= TICK_S:
            node_health.probe(node)
        return self._quiet_s < self._limit_s + grace_s


Hedge = Callable[[NodeReplyWatcher], bool]
