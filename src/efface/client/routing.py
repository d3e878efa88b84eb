"""Chooses the node for each attempt: a replica of the tenant if one is known, in turn, of those that are there.

Only configured URLs are ever used, so the token goes nowhere else and a client behind a load balancer stays behind it.
A wrong or stale route costs one hop inside the cluster and nothing more: any node answers any call.
"""

import random
import time
from collections.abc import Sequence
from dataclasses import dataclass

from efface.client.access import Node
from efface.client.lookout import Lookout

ROUTE_S = 60.0
ROUTES = 100_000
# Asking for a route costs a call and saves a hop, so it pays only for tenants that are in use.
CALLS_BEFORE_LOOKUP = 8


@dataclass(slots=True)
class _Route:
    nodes: Sequence[Node]
    expires: float = 0.0
    calls_since_expiry: int = 0


class Router:
    def __init__(self, nodes: Sequence[Node], lookout: Lookout) -> None:
        self.nodes, self._lookout = nodes, lookout
        self._routes: dict[str, _Route] = {}
        self._turn = random.randrange(len(nodes))

    async def choose(self, tenant: str | None, tried: Sequence[Node]) -> Node:
        """`tried` are the nodes that this call has asked already. One that seems gone is asked only if all do."""
        if len(self.nodes) == 1:
            return self.nodes[0]
        self._turn += 1
        lookout, turn = self._lookout, self._turn
        route = self._routes.get(tenant) if tenant else None
        for nodes in (route.nodes if route else (), self.nodes):
            if untried := [node for node in nodes if node not in tried] if tried else nodes:
                if lookout.is_present(its_turn := untried[turn % len(untried)]):
                    return its_turn
                lookout.probe(its_turn)
                if present := list(filter(lookout.is_present, untried)):
                    return random.choice(present)
        if untried and (found := await lookout.find([*untried[turn % len(untried) :], *untried])):
            return found
        return min(self.nodes, key=lambda node: (not lookout.is_present(node), tried.count(node)))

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
