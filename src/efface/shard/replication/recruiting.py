"""Which nodes a primary could take on as members now, and when a spare among them gets a whole copy.

A spare syncs every new write from the start, so each is on as many disks as ever. The older writes are on the disk
of the replica that is away, and between them the two have all (cluster/control/merge_partial.py). So the copy can wait
for about as long as a restart takes.

A node with no room for the copy is taken only for want of others. The log marks it as out of space until the copy fits.
"""

import asyncio
from collections.abc import Collection

from efface.base.tasks import attempt, attempt_all, now_s
from efface.cluster.control.placement import ranked, spare_order
from efface.shard import calls
from efface.shard.replica import Replica
from efface.shard.replication.returning import Returning
from efface.shard.replication.startup_comparison import ASK_S, WillCompare

PROBE_S = 0.4
BETTER_S = 0.05  # that writes wait for a better node, once enough have answered
FEW = 4
NEW_WRITES_BYTES = 1  # any room will do that is above the reserve, and is not set aside for a copy
ROOM_LOOK_S = 2.0
RESTART_S = 120.0
LOADING_S = 900.0


def restart_s(evict_after_s: float) -> float:
    """For how long a node that is away is taken to be restarting. Its eviction will have to wait for the copies."""
    return min(RESTART_S, evict_after_s / 2)


class Recruiter:
    def __init__(self, replica: Replica, returning: Returning) -> None:
        self._replica, self._returning = replica, returning
        self._next_look_s = 0.0

    async def look(self, needed: list[str], sound: list[str], down: Collection[str]) -> tuple[list[str], list[str]]:
        """The nodes that could join, the best first, and which of these and of the holders have no room for a copy."""
        replica, shard, min_disks = self._replica, self._replica.shard, self._replica.state.min_disks
        may_probe = shard.out_of_space or len(sound) < min_disks or set(needed).difference(shard.members)
        nbytes, relieved = replica.nbytes if may_probe else 0, []  # that walks over all its tenants
        if now_s() >= self._next_look_s:
            relieved, self._next_look_s = [node for node in sound if node in shard.out_of_space], now_s() + ROOM_LOOK_S
        whole_bytes = nbytes if shard.trusted else max(nbytes, shard.nbytes)
        grown = await probed(replica, relieved, whole_bytes) if relieved else []
        staying = [node for node in sound if node in grown or node not in relieved]
        found = await _available(replica, self._returning, needed, staying, down, nbytes)
        out_of_space = [node for node in shard.out_of_space if node not in (*grown, *found)]
        # A holder may use its reserve.
        if nbytes and len({*sound, *found}.difference(out_of_space)) < min(2, min_disks):
            behind = (node for node in shard.holders if node not in (*shard.members, *found, *out_of_space, *down))
            found += await probed(replica, [node for node in behind if node in needed and _may_join(replica, node)])
        if nbytes and len(sound) + len(found) < min_disks:
            placed = (node for node in (*shard.holders, *needed) if node not in shard.out_of_space)
            but = [*down, *found, *placed]
            small = await _available(replica, self._returning, [], sound + found, but, NEW_WRITES_BYTES)
            found, out_of_space = found + small, list(dict.fromkeys(out_of_space + small))
        if owed := [node for node in out_of_space if node in needed and node not in (*shard.members, *found, *down)]:
            found += await probed(replica, [n for n in owed if replica.state.usable(n)])  # it may have to be merged
        return found, out_of_space


def _may_join(replica: Replica, node: str) -> bool:
    return replica.state.usable(node) and not replica.state.nodes[node].stopping


async def _available(
    replica: Replica,
    returning: Returning,
    needed: list[str],
    sound: list[str],
    down: Collection[str],
    nbytes: int,
) -> list[str]:
    """Nodes that should join and answer a probe: those `needed`, and spares if too few members are `sound`."""
    state, shard, nodes = replica.state, replica.shard, replica.state.nodes
    lacking = state.min_disks - len(sound)
    considered = (name for name in (nodes if lacking > 0 else needed) if name not in (*shard.members, *down))
    outside = [name for name in considered if _may_join(replica, name)]
    candidates = [name for name in needed if name in outside]
    rest: list[str] = []
    if lacking > 0:
        best, rest = _spares(replica, [name for name in outside if name not in candidates], sound)
        candidates += best
    found = await probed(replica, candidates, nbytes, lacking) if candidates else []
    if rest and len(found) < lacking:  # not sooner, since each that agrees sets room aside
        found += await probed(replica, rest, nbytes)
        candidates += rest
    held_back = await returning.held_back(candidates, found)
    steady = [node for node in found if node not in held_back]
    return steady + held_back if len(steady) < lacking or not replica.shard.trusted else steady


async def probed(replica: Replica, nodes: list[str], nbytes: int = 0, enough: int = 0) -> list[str]:
    """Those that could join at once, and take a copy of this size."""
    found = set()

    async def probe(node: str) -> None:
        call = calls.Probe(replica.number, replica.state.position, nbytes, replica.settled)
        await replica.env.net.call(replica.env.store_of(node, replica.number), call, PROBE_S)
        found.add(node)

    waiting = {asyncio.ensure_future(attempt(probe(node))) for node in nodes}
    while waiting and not 0 < enough <= len(found):
        _, waiting = await asyncio.wait(waiting, return_when=asyncio.FIRST_COMPLETED)
    if waiting:
        await asyncio.wait(waiting, timeout=BETTER_S)
    return [node for node in nodes if node in found]


async def spares_to_fill(replica: Replica, silent: Collection[str]) -> list[str]:
    """As many as the shard lacks, once those are not expected back. Writes wait for a second whole copy."""
    shard, env = replica.shard, replica.env
    answering = [node for node in shard.writers if node not in (*silent, *shard.out_of_space)]
    spares = [node for node in answering if node in shard.joining and node not in shard.wanted]
    coming = len(answering) - len(spares)
    if not spares or sum(node in shard.trusted for node in answering) < 2:
        return spares
    if (waited_s := now_s() - replica.short_since_s) < restart_s(env.settings.evict_after_s):
        return []
    if waited_s < LOADING_S:
        call = WillCompare(replica.number, replica.state.position)
        missing = (env.store_of(node, replica.number) for node in shard.wanted if node not in shard.members)
        coming += sum(map(bool, await attempt_all(env.net.call(store, call, ASK_S) for store in missing)))
    return spares[: max(0, replica.state.min_disks - coming)]


def _spares(replica: Replica, outside: list[str], sound: list[str]) -> tuple[list[str], list[str]]:
    """The best few of each zone, and the rest."""
    state, shard, nodes = replica.state, replica.shard, replica.state.nodes
    order = spare_order(replica.number, outside)
    if state.size >= 3 * len(state.control):  # every search and erasure waits for these few
        order |= dict.fromkeys(state.control, 1 << 64)
    order |= dict.fromkeys(shard.holders, -1)  # they have the least to copy
    spares = [nodes[name].member for name in outside if not nodes[name].leaving]
    by_zone: dict[str, list[str]] = {}
    for member in ranked(spares, [nodes[name].member for name in sound], order):
        by_zone.setdefault(member.zone, []).append(member.name)
    zones = by_zone.values()
    return [name for names in zones for name in names[:FEW]], [name for names in zones for name in names[FEW:]]
