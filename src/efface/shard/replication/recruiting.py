"""Which nodes a primary could take on as members now."""

from collections.abc import Iterable

from efface.base.probation import Probation
from efface.base.tasks import attempt_all
from efface.cluster.control.placement import ranked, spare_order
from efface.shard import calls
from efface.shard.replica import Replica

PROBE_S = 0.4
FEW = 4


async def available(
    replica: Replica, probations: dict[str, Probation], owed: Iterable[str], answering: int
) -> list[str]:
    """Nodes that should join and answer a probe: those wanted or `owed` a merge, and spares if disks are too few."""
    state, shard, nodes = replica.state, replica.shard, replica.state.nodes
    needed = dict.fromkeys([*shard.wanted, *owed])
    considered = nodes if answering < state.min_disks else needed
    outside = [n for n in considered if n not in shard.members and state.usable(n) and not nodes[n].stopping]
    candidates = [name for name in needed if name in outside]
    rest: list[str] = []
    if answering < state.min_disks:
        best, rest = _spares(replica, [name for name in outside if name not in candidates])
        candidates += best
    found = await probed(replica, candidates, replica.nbytes) if candidates else []
    if rest and answering + len(found) < state.min_disks:  # not sooner, since each that agrees sets room aside
        found += await probed(replica, rest, replica.nbytes)
        candidates += rest
    for node in probations.keys() & candidates:
        probations[node].note(node in found)
    # Those that keep dropping out are left out, unless the shard cannot do without them.
    held_back = [node for node in found if node in probations and probations[node].is_running]
    steady = [node for node in found if node not in held_back]
    return steady + held_back if len(steady) < state.min_disks - answering or not replica.shard.trusted else steady


async def probed(replica: Replica, nodes: list[str], nbytes: int = 0) -> list[str]:
    """Those that could join at once, and take a copy of this size."""

    async def probe(node: str) -> str:
        call = calls.Probe(replica.number, replica.state.position, nbytes)
        await replica.env.net.call(replica.env.store_of(node, replica.number), call, PROBE_S)
        return node

    return [node for node in await attempt_all(map(probe, nodes)) if node] if nodes else []


def _spares(replica: Replica, outside: list[str]) -> tuple[list[str], list[str]]:
    """The best few of each zone, and the rest."""
    state, shard, nodes = replica.state, replica.shard, replica.state.nodes
    order = spare_order(replica.number, outside)
    if state.size >= 3 * len(state.control):  # every search and erasure waits for these few
        order |= dict.fromkeys(state.control, 1 << 64)
    order |= dict.fromkeys(shard.holders, -1)  # they have the least to copy
    spares = [nodes[name].member for name in outside if not nodes[name].leaving]
    by_zone: dict[str, list[str]] = {}
    for member in ranked(spares, [nodes[name].member for name in shard.members], order):
        by_zone.setdefault(member.zone, []).append(member.name)
    zones = by_zone.values()
    return [name for names in zones for name in names[:FEW]], [name for names in zones for name in names[FEW:]]
