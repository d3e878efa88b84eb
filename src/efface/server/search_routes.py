"""Where a client's search goes when its turn comes. Batches and single searches ask the same question."""

from enum import Enum

from efface.cluster.control.model import Tenant
from efface.gate.gate import Verdict
from efface.server.local_shards import LAG_POLLS


class Route(Enum):
    LOCAL = "local"  # this node has all of the tenant, and the gate is open
    WAIT = "wait"  # it soon will be, or this process has yet to learn of a move
    SCATTER = "scatter"  # other nodes search some or all of the shards


_LOCAL, _OPEN = Route.LOCAL, Verdict.OPEN  # looking a member up costs as much as the rest


def route(tenant: Tenant, gate: Verdict, is_pinned_elsewhere: bool = False, awaited: int = 0, polls: int = 0) -> Route:
    """`gate` is for all the tenant's shards. `awaited` is the position of a move that another node has told of."""
    if awaited > tenant.moved_at:
        return Route.WAIT
    if tenant.passing or is_pinned_elsewhere:
        return Route.SCATTER
    if gate is _OPEN:
        return _LOCAL
    return Route.WAIT if gate is Verdict.LAGGING and polls < LAG_POLLS else Route.SCATTER
