"""Where each tenant is searched whole: here, or on another node. It is worked out again only when the gate's may be."""

from collections.abc import Sequence

from efface.base.read_index import ReadIndex
from efface.engine.search import LocalIndex, SearchView
from efface.gate.gate import Basis, Verdict
from efface.server.directions import header_for
from efface.server.front import Front


class Elsewhere(Basis, gc=False):
    key: bytes
    holders: tuple[str, ...]  # the other nodes that have all of its shards
    header: bytes  # that tells a client so


Route = SearchView | Elsewhere


class Routes:
    def __init__(self, front: Front, index: LocalIndex) -> None:
        self._front, self._index, self._gate = front, index, index.gate
        self._known: dict[str | bytes, Route] = {}

    def of(self, at: ReadIndex, tenants: Sequence[str] | Sequence[bytes]) -> list[Route | None]:
        """By names or by keys. None for a tenant that is unknown, waits for the gate, or is whole on no node."""
        routes = list(map(self._known.get, tenants))
        if not all(standing := self._gate.standing(at, routes)):
            found: dict[str | bytes, Route | None] = {}
            for place, stands in enumerate(standing):
                if not stands:
                    if (tenant := tenants[place]) not in found:
                        found[tenant] = self._find(at, tenant)
                    routes[place] = found[tenant]
        return routes

    def _find(self, at: ReadIndex, named: str | bytes) -> Route | None:
        front, gate = self._front, self._gate
        self._known.pop(named, None)
        if not (tenant := front.living(key := front.tenant_key(named) if isinstance(named, str) else named)):
            return None
        basis = gate.basis(tenant)
        route: Route | None = self._index.view(at, key, tenant, tenant.shards)
        if not route and any(gate.check(at, tenant, shard) is Verdict.CLOSED for shard in tenant.shards):
            first, *rest = (front.state.shards[shard].trusted for shard in tenant.shards)
            holders = [node for node in first if node != front.env.node and all(node in nodes for nodes in rest)]
            if holders:
                route = Elsewhere(*basis, key, tuple(sorted(holders)), header_for(front, tenant))
        if route:
            self._known[named] = route
        return route
