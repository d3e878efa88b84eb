"""Which nodes a primary could take on: those that should join its shard, and spares if it has too few disks."""

import asyncio

from efface.base.probation import Probation
from efface.base.tasks import attempt, now_s
from efface.cluster.control.placement import ranked, spare_order
from efface.shard import calls
from efface.shard.replica import Replica

PROBE_S = 0.4
GRACE_S = 0.1  # for a better spare to answer too. One that is silent must not hold up the rest for its whole time-out
SPARES_A_ZONE = 4
SLOW_RETRY_S = 60.0  # a slow node that has fallen too far behind would soon do so again


class Recruiter:
    def __init__(self, replica: Replica, probations: dict[str, Probation]) -> None:
        self._replica, self._env, self._state = replica, replica.env, replica.state
        self._probations = probations
        self._probing: dict[str, asyncio.Future[None]] = {}
        self._answered: set[str] = set()  # their latest probe
        self._slow_since_s: dict[str, float] = {}  # of those that are outside

    async def available(self, needed: list[str], lacking: int) -> list[str]:
        """Those that are not members and answer a probe, the best first. With disks `lacking`, spares follow."""
        candidates = [name for name in dict.fromkeys(needed) if self._may_join(name)]
        if lacking > 0:
            candidates += self._spares(candidates)
        self._answered.intersection_update(candidates)
        slow = [name for name in candidates if name in self._env.notices.slow]
        self._slow_since_s = {name: self._slow_since_s.get(name, now_s()) for name in slow}
        new = {name: asyncio.ensure_future(self._probe(name)) for name in candidates if name not in self._probing}
        self._probing |= new
        if new:
            await asyncio.wait(new.values(), timeout=GRACE_S)
        return self._steady([name for name in candidates if name in self._answered], lacking)

    def _may_join(self, name: str) -> bool:
        state = self._state
        return name not in self._replica.shard.members and state.usable(name) and not state.nodes[name].stopping

    def _spares(self, besides: list[str]) -> list[str]:
        state, shard, nodes = self._state, self._replica.shard, self._state.nodes
        outside = [name for name in nodes if self._may_join(name) and name not in besides and not nodes[name].leaving]
        order = spare_order(self._replica.number, outside)
        if state.size >= 3 * len(state.control):  # every search and erasure waits for these few
            order |= dict.fromkeys(state.control, 1 << 64)
        order |= dict.fromkeys(shard.holders, -1)  # they have the least to copy
        by_zone: dict[str, list[str]] = {}
        beside = [nodes[name].member for name in shard.members if name not in self._env.notices.slow]
        for member in ranked([nodes[name].member for name in outside], beside, order):
            by_zone.setdefault(member.zone, []).append(member.name)
        return [name for names in by_zone.values() for name in names[:SPARES_A_ZONE]]

    async def _probe(self, node: str) -> None:
        async def ask() -> bool:
            call = calls.Probe(self._replica.number, self._state.position)
            await self._env.net.call(self._env.store_of(node, self._replica.number), call, PROBE_S)
            return True

        has_answered = bool(await attempt(ask()))
        del self._probing[node]
        (self._answered.add if has_answered else self._answered.discard)(node)
        if node in self._probations:
            self._probations[node].note(has_answered)

    def _is_held_back(self, node: str) -> bool:
        if node in self._slow_since_s and now_s() < self._slow_since_s[node] + SLOW_RETRY_S:
            return True
        return node in self._probations and self._probations[node].is_running

    def _steady(self, found: list[str], lacking: int) -> list[str]:
        """Without the ones that keep dropping out, unless the shard cannot do without them."""
        held_back = list(filter(self._is_held_back, found))
        steady = [node for node in found if node not in held_back]
        return steady + held_back if len(steady) < lacking or not self._replica.shard.trusted else steady
