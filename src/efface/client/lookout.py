"""Which nodes are there. Probes in the background find that out, so that no call waits for a machine that is gone.

A node is *present* once it has answered, *gone* once a connection to it has failed, and otherwise in doubt. Machines
fail in groups, so one that falls silent puts in doubt all that have not been heard since.
"""

import math
import time
from collections.abc import Sequence
from functools import partial

from efface.client.access import Node
from efface.client.pool import CONNECT_TIMEOUT_S
from efface.client.transport import TICK_S, Transport, Vigil

SHUN_S = 5.0  # from a failed call to the next probe
PROBE_GAP_S = 1.0  # from a failed probe to the next
STAGGER_S = 0.02
POLL_S = 0.001
SLOW_PATH = 3  # a distant node is given this many times as long as its last probe took


class Lookout:
    def __init__(self, nodes: Sequence[Node], transport: Transport) -> None:
        self._transport = transport
        self._heard_at = dict.fromkeys(nodes, -math.inf)
        self._probe_at = dict.fromkeys(nodes, -math.inf)
        self._probe_s = dict.fromkeys(nodes, 0.0)
        self._gone: set[Node] = set()
        self._doubt_at = -math.inf

    def is_present(self, node: Node) -> bool:
        return self._heard_at[node] > self._doubt_at

    def heard(self, node: Node) -> None:
        """When all had gone, it was no one node's fault. Left alone, the rest would leave this one all the load."""
        self._heard_at[node] = time.monotonic()
        if node in self._gone:
            for forgiven in list(self._probe_at) if len(self._gone) == len(self._probe_at) else [node]:
                self._probe_at[forgiven] = -math.inf
            self._gone.discard(node)

    def shun(self, node: Node, waited_s: float) -> None:
        """A node that made a call wait is left alone for longer: it may answer probes and still keep calls waiting."""
        self._failed(node, SHUN_S * (1 + min(waited_s, 5)))

    def _failed(self, node: Node, pause_s: float) -> None:
        self._heard_at[node], self._probe_at[node] = -math.inf, time.monotonic() + pause_s
        self._gone.add(node)

    def probe(self, node: Node) -> None:
        """Starts a probe, unless one is under way or the node is being left alone."""
        if (now := time.monotonic()) >= self._probe_at[node]:
            self._probe_at[node] = now + 2 * CONNECT_TIMEOUT_S
            self._transport.start(partial(self._probe, node, now))

    async def _probe(self, node: Node, began: float) -> None:
        try:
            await self._transport.exchange(node, node.request(b"GET", "/healthz"), CONNECT_TIMEOUT_S)
        except OSError:
            if self._heard_at[node] < began:
                self._failed(node, PROBE_GAP_S)
        else:
            self.heard(node)
            self._probe_at[node], self._probe_s[node] = -math.inf, time.monotonic() - began

    async def find(self, nodes: Sequence[Node]) -> Node | None:
        """Probes those in doubt, one shortly after another, and returns the first that is present."""
        began = next_at = time.monotonic()
        unprobed = list(reversed(nodes))
        while True:
            if found := next(filter(self.is_present, nodes), None):
                return found
            if self._gone.issuperset(nodes) or (now := time.monotonic()) > began + CONNECT_TIMEOUT_S:
                return None
            while unprobed and now >= next_at:
                self.probe(node := unprobed.pop())
                next_at = now if node in self._gone else now + STAGGER_S
            await self._transport.sleep(POLL_S)

    def vigil(self, node: Node, limit_s: float) -> Vigil:
        """For one call. It tells a slow call from a silent node, by probing the node while the call waits."""
        since, quiet_s = time.monotonic(), 0.0

        def is_worth_waiting() -> bool:
            nonlocal since, quiet_s
            if self._heard_at[node] > since:
                since, quiet_s = time.monotonic(), 0.0
                return True
            grace_s = SLOW_PATH * self._probe_s[node]
            if quiet_s > grace_s:
                self._doubt_at = max(self._doubt_at, since)
            quiet_s += TICK_S  # counting ticks, not seconds, keeps our own pause from blaming the node
            self.probe(node)
            return quiet_s < limit_s + grace_s

        return is_worth_waiting
