"""Chooses the node for each attempt: a replica of the tenant if one is known, in turn, and never one that just failed.

Only configured URLs are ever used, so the token goes nowhere else and a client behind a load balancer stays behind it.
A wrong or stale route costs one hop inside the cluster and nothing more: any node answers any call.
"""

import random
import time
from collections.abc import Sequence
from dataclasses import dataclass

from efface.client.access import Node

SHUN_S = 5.0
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
    def __init__(self, nodes: Sequence[Node]) -> None:
        self.nodes = nodes
        self._routes: dict[str, _Route] = {}
        self._shunned_until = dict.fromkeys(nodes, 0.0)
        self._turn = random.randrange(len(nodes))

    def choose(self, tenant: str | None, tried: Sequence[Node]) -> Node:
        """`tried` are the nodes that this call has asked already, in order."""
        self._turn += 1
        now = time.monotonic()
        route = self._routes.get(tenant) if tenant else None
        for nodes in (route.nodes if route else (), self.nodes):
            if usable := [node for node in nodes if self._shunned_until[node] <= now and node not in tried]:
                return usable[self._turn % len(usable)]
        return min(self.nodes, key=lambda node: (tried.count(node), self._shunned_until[node]))

    def shun(self, node: Node, waited_s: float) -> None:
        """A node that made a call wait is left alone for longer, since trying it again may cost that wait again."""
        self._shunned_until[node] = time.monotonic() + SHUN_S * (1 + min(waited_s, 5))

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
