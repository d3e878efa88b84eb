"""Chooses the node for each attempt: a replica of the tenant if one is known, in turn, of those that are quick.

Only configured URLs are ever used, so the token goes nowhere else and a client behind a load balancer stays behind it.
A wrong or stale route costs one hop inside the cluster and nothing more: any node answers any call.
"""

import random
import time
from collections.abc import Sequence
from dataclasses import dataclass
from typing import get_args

from efface.base.latency import Latencies
from efface.client.access import Node
from efface.client.node_health import NodeHealth
from efface.client.turns import AT_ONCE, Lane

ROUTE_S = 60.0
ROUTES = 100_000
# Asking for a route costs a call and saves a hop, so it pays only for tenants that are in use.
CALLS_BEFORE_LOOKUP = 8
CROWDED = AT_ONCE // 4  # a node with so many calls of one lane under way gets another only if no node has fewer
CROWDED_WAIT_S = 0.25  # for a probe to clear a node with room, since a call that is not hedged may hang with the crowd


@dataclass(slots=True)
class _Route:
    nodes: Sequence[Node]
    expires: float = 0.0
    calls_since_expiry: int = 0


class Router:
    def __init__(self, nodes: Sequence[Node], node_health: NodeHealth) -> None:
        self.nodes, self._node_health = nodes, node_health
        self._routes: dict[str, _Route] = {}
        self._turn = random.randrange(len(nodes))
        # Sets and not counts, since threads may share them.
        self.under_way = {lane: {node: set[object]() for node in nodes} for lane in get_args(Lane)}

    async def choose(self, tenant: str | None, tried: Sequence[Node], lane: Lane, was_shed: bool = False) -> Node:
        """`tried` are the nodes that this call has asked already. One that seems gone is asked only if all do.

        A call that `was_shed` stays with the tenant's replicas. Any other node would only pass it on to them.
        """
        if len(self.nodes) == 1:
            return self.nodes[0]
        if was_shed and len(replicas := self._ready_replicas(tenant)) > 1:
            return min(replicas, key=lambda node: (tried.count(node), self._node_health.reads.rank(node)))
        self._turn += 1
        node_health, turn, under_way = self._node_health, self._turn, self.under_way[lane]
        for nodes in (self._route(tenant), self.nodes):
            untried = [node for node in nodes if node not in tried] if tried else nodes
            if untried and (node := self._in_turn(untried[turn % len(untried)], untried, lane == "read")):
                if len(under_way[node]) < CROWDED:
                    return node
                node = min([node, *filter(node_health.is_prompt, untried)], key=lambda each: len(under_way[each]))
                if lane == "read" or len(under_way[node]) < CROWDED:
                    return node
                with_room = [each for each in untried if len(under_way[each]) < CROWDED]
                return await node_health.find(with_room, CROWDED_WAIT_S) or node
        if untried and (found := await node_health.find([*untried[turn % len(untried) :], *untried])):
            return found
        if untried and node_health.refusing:  # their refusal is believed only once all have been asked
            return min(untried, key=lambda node: not node_health.is_present(node))
        return min(self.nodes, key=lambda node: (not node_health.is_present(node), tried.count(node)))

    def _in_turn(self, its_turn: Node, nodes: Sequence[Node], is_hedged: bool) -> Node | None:
        """Only a call that will be hedged tries out a node that has been slow. For the others, a probe does."""
        node_health = self._node_health
        latencies = node_health.reads if is_hedged else node_health.probes
        node_health.keep_watching(its_turn)
        if not node_health.is_ready(its_turn):
            node_health.look_again(its_turn)
        elif latencies.takes_turn(its_turn, filter(node_health.is_ready, nodes)):
            return its_turn
        elif latencies.is_due_a_trial(its_turn):
            if is_hedged:
                return its_turn
            node_health.probe(its_turn)
        return _quick_one(list(filter(node_health.is_ready, nodes)), latencies)

    def stand_in(self, tenant: str | None, asked: Sequence[Node]) -> Node | None:
        """For a further copy of a read. If several replicas are late with it, no other node would be quicker."""
        replicas = self._ready_replicas(tenant)
        for nodes in (replicas, self.nodes if len(replicas) < 2 else ()):
            if ready := [node for node in nodes if node not in asked and self._node_health.is_ready(node)]:
                return _quick_one(ready, self._node_health.reads)
        return None

    def _ready_replicas(self, tenant: str | None) -> list[Node]:
        return list(filter(self._node_health.is_ready, self._route(tenant)))

    def _route(self, tenant: str | None) -> Sequence[Node]:
        route = self._routes.get(tenant) if tenant else None
        return route.nodes if route else ()

    def wants_route(self, tenant: str) -> bool:
        """Counts a call. True, for one caller only, when it is time to ask where the tenant lives."""
        if len(self.nodes) == 1:
            return False
        route = self._routes.get(tenant)
        if route is None:
            if len(self._routes) >= ROUTES:
                self._routes.clear()
            route = self._routes[tenant] = _Route(())
        now = time.monotonic()
        if now < route.expires:
            return False
        route.calls_since_expiry += 1
        if route.calls_since_expiry < CALLS_BEFORE_LOOKUP:
            return False
        route.expires, route.calls_since_expiry = now + ROUTE_S, 0
        return True

    def learn(self, tenant: str, urls: Sequence[str]) -> None:
        self._routes[tenant] = _Route([node for node in self.nodes if node.url in urls], time.monotonic() + ROUTE_S)


def _quick_one(nodes: list[Node], latencies: Latencies[Node]) -> Node | None:
    """Not always the quickest, which would then get all that the others are spared."""
    random.shuffle(nodes)
    quick = next((node for node in nodes if latencies.takes_turn(node, nodes)), None)
    return quick or min(nodes, key=latencies.rank, default=None)
