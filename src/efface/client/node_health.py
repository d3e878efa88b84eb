"""Which nodes are there and quick. Probes in the background find that out, so that no call waits for one that is not.

A node is *present* once it has answered, *gone* once a connection to it has failed, and otherwise in doubt. Machines
fail in groups, so one that falls silent puts in doubt all that have not been heard since. One that is present
may say that it is not ready, and is then used only if no other will do.
"""

import math
import time
from collections.abc import Sequence
from functools import partial

from efface.base.latency import Latencies
from efface.client.access import Node
from efface.client.pool import CONNECT_TIMEOUT_S
from efface.client.strangers import Unproven
from efface.client.transport import Transport

SHUN_S = 5.0  # from a failed call to the next probe
PROBE_GAP_S = 1.0  # from a probe that failed, or found the node not ready, to the next
SUSPICION_GAP_S = 0.25  # between the probes that late calls cause
WATCH_S, WATCH_GAP_S = 10.0, 0.5  # a node that has been late may find itself slow only some seconds afterwards
STAGGER_S = 0.02
POLL_S = 0.001
SLOW_PATH = 3  # a distant node is given this many times as long as its last probe took


class NodeHealth:
    def __init__(self, nodes: Sequence[Node], transport: Transport) -> None:
        self._transport = transport
        self._heard_at = dict.fromkeys(nodes, -math.inf)
        self._probe_at = dict.fromkeys(nodes, -math.inf)
        self._probe_s = dict.fromkeys(nodes, 0.0)
        self._probed_at = dict.fromkeys(nodes, -math.inf)
        self._watched_until = dict.fromkeys(nodes, -math.inf)
        self._probing: set[Node] = set()
        self._gone: set[Node] = set()
        self.refusing: set[Node] = set()  # gone only in that they know no such token, and so give no proof
        self._unready: set[Node] = set()
        # The time of a write or an erasure says little about the node that passed it on, so those go by the probes'.
        self.reads, self.probes = Latencies(time.monotonic, nodes), Latencies(time.monotonic, nodes)
        self._doubt_at = -math.inf

    def is_present(self, node: Node) -> bool:
        return self._heard_at[node] > self._doubt_at

    def is_ready(self, node: Node) -> bool:
        return self._heard_at[node] > self._doubt_at and node not in self._unready

    def is_prompt(self, node: Node) -> bool:
        return self.is_ready(node) and not self.reads.is_overdue(node)

    def was_heard(self, node: Node, since: float) -> bool:
        return self._heard_at[node] > since

    def grace_s(self, node: Node) -> float:
        return SLOW_PATH * self._probe_s[node]

    def doubt(self, since: float) -> None:
        self._doubt_at = max(self._doubt_at, since)

    def suspect(self, node: Node) -> None:
        """A call is late, or has failed. The node gets no more until a probe has shown how it is."""
        self._watched_until[node] = time.monotonic() + WATCH_S
        if time.monotonic() >= self._probed_at[node] + SUSPICION_GAP_S:
            self.probe(node)
        if node in self._probing:
            self._set_overdue(node, True)
            if node not in self._probing:  # another thread has just ended the probe
                self._set_overdue(node, False)

    def _set_overdue(self, node: Node, is_overdue: bool) -> None:
        self.reads.set_overdue(node, is_overdue)
        self.probes.set_overdue(node, is_overdue)

    def keep_watching(self, node: Node) -> None:
        """Probes a node whose turn has come, if it has lately left a call waiting."""
        if self._probed_at[node] + WATCH_GAP_S <= time.monotonic() < self._watched_until[node]:
            self.probe(node)

    def look_again(self, node: Node) -> None:
        """At one that is not ready."""
        if not self.is_present(node) or time.monotonic() >= self._probed_at[node] + PROBE_GAP_S:
            self.probe(node)

    def heard(self, node: Node) -> None:
        """When all had gone, it was no one node's fault. Left alone, the rest would leave this one all the load."""
        self._heard_at[node] = time.monotonic()
        if node in self._gone:
            for forgiven in list(self._probe_at) if len(self._gone) == len(self._probe_at) else [node]:
                self._probe_at[forgiven] = -math.inf
            self._gone.discard(node)
            self.refusing.discard(node)

    def shun(self, node: Node, waited_s: float, error: OSError) -> None:
        """A node that made a call wait is left alone for longer: it may answer probes and still keep calls waiting."""
        self._failed(node, SHUN_S * (1 + min(waited_s, 5)), error)

    def _failed(self, node: Node, pause_s: float, error: OSError) -> None:
        self._heard_at[node], self._probe_at[node] = -math.inf, time.monotonic() + pause_s
        self._gone.add(node)
        refuses = isinstance(error, Unproven) and error.response.status == 401
        (self.refusing.add if refuses else self.refusing.discard)(node)

    def probe(self, node: Node) -> None:
        """Starts a probe, unless one is under way or the node is being left alone."""
        if (now := time.monotonic()) >= self._probe_at[node]:
            self._probe_at[node] = now + 2 * CONNECT_TIMEOUT_S
            self._probing.add(node)
            self._transport.start(partial(self._probe, node, now))

    async def _probe(self, node: Node, began: float) -> None:
        try:
            reply = await self._transport.exchange(node, node.request(b"GET", "/readyz"), CONNECT_TIMEOUT_S)
        except OSError as error:
            if self._heard_at[node] < began:
                self._failed(node, PROBE_GAP_S, error)
        else:
            (self._unready.add if reply.status >= 500 else self._unready.discard)(node)
            self.heard(node)
            self._probe_at[node], self._probe_s[node] = -math.inf, time.monotonic() - began
            self.probes.note(node, self._probe_s[node])
        finally:
            self._probed_at[node] = time.monotonic()
            self._probing.discard(node)
            self._set_overdue(node, False)

    async def find(self, nodes: Sequence[Node], limit_s: float = CONNECT_TIMEOUT_S) -> Node | None:
        """Probes those in doubt, one shortly after another, and returns the first that is ready."""
        began = next_at = time.monotonic()
        unprobed = list(reversed(nodes))
        while True:
            if found := next(filter(self.is_ready, nodes), None):
                return found
            if self._gone.issuperset(nodes) or (now := time.monotonic()) > began + limit_s:
                return None
            if not unprobed and now >= next_at and any(map(self.is_present, nodes)):
                return None
            while unprobed and now >= next_at:
                self.look_again(node := unprobed.pop())
                next_at = now if node in self._gone or self.is_present(node) else now + STAGGER_S
            await self._transport.sleep(POLL_S)
