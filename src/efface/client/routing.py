"""Chooses the node for each attempt: a replica of the tenant if one is known, in turn, of those that are quick.

Only configured URLs are ever used, so the token goes nowhere else and a client behind a load balancer stays behind it.
A wrong or stale route costs one hop inside the cluster and nothing more: any node answers any call.
"""

import random
import time
from collections.abc import Sequence

from efface.base.latency import Latencies
from efface.client.access import Node
from efface.client.lookout import Lookout

ROUTES = 100_000
# Only a node that does not hold the tenant corrects a route, so one that lacks a node has to run out.
WHOLE_ROUTE, WHOLE_ROUTE_S, SHORT_ROUTE_S = 3, 600.0, 5.0


class Router:
    def __init__(self, nodes: Sequence[Node], lookout: Lookout) -> None:
        self.nodes, self._lookout = nodes, lookout
        self._routes: dict[str | None, tuple[Sequence[Node], float]] = {}
        self._turn = random.randrange(len(nodes))

    async def choose(self, tenant: str | None, tried: Sequence[Node], is_hedged: bool = False) -> Node:
        """`tried` are the nodes that this call has asked already. One that seems gone is asked only if all do, and
        only a call that will be hedged tries out one that has been slow."""
        if len(self.nodes) == 1:
            return self.nodes[0]
        self._turn += 1
        lookout, turn = self._lookout, self._turn
        latencies = lookout.reads if is_hedged else lookout.probes
        for nodes in (self._route(tenant), self.nodes):
            if untried := [node for node in nodes if node not in tried] if tried else nodes:
                if not lookout.is_ready(its_turn := untried[turn % len(untried)]):
                    lookout.look_again(its_turn)
                elif latencies.takes_turn(its_turn, filter(lookout.is_ready, untried)):
                    return its_turn
                elif latencies.is_due_a_trial(its_turn):
                    if is_hedged:
                        return its_turn
                    lookout.probe(its_turn)
                if ready := list(filter(lookout.is_ready, untried)):
                    return _quick_one(ready, latencies)
        if untried and (found := await lookout.find([*untried[turn % len(untried) :], *untried])):
            return found
        return min(self.nodes, key=lambda node: (not lookout.is_present(node), tried.count(node)))

    def stand_in(self, tenant: str | None, asked: Sequence[Node]) -> Node | None:
        """For a second copy of a read."""
        for nodes in (self._route(tenant), self.nodes):
            if ready := [node for node in nodes if node not in asked and self._lookout.is_ready(node)]:
                return _quick_one(ready, self._lookout.reads)
        return None

    def _route(self, tenant: str | None) -> Sequence[Node]:
        route, expires = self._routes.get(tenant, ((), 0.0))
        return route if route and time.monotonic() < expires else ()

    def learn(self, tenant: str, urls: Sequence[str]) -> None:
        if len(self._routes) >= ROUTES:
            self._routes.clear()
        lasts_s = WHOLE_ROUTE_S if len(urls) >= WHOLE_ROUTE else SHORT_ROUTE_S
        self._routes[tenant] = [node for node in self.nodes if node.url in urls], time.monotonic() + lasts_s


def _quick_one(nodes: list[Node], latencies: Latencies[Node]) -> Node:
    """Not always the quickest, which would then get all that the others are spared."""
    random.shuffle(nodes)
    return next((node for node in nodes if latencies.takes_turn(node, nodes)), None) or min(nodes, key=latencies.rank)
