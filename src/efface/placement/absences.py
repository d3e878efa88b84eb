"""Writes into the log how long nodes have been silent, sick or owing, so that no restart begins the wait again."""

from collections.abc import Callable, Iterator

from efface.base.tasks import every
from efface.cluster.control import commands as c
from efface.cluster.control.follower import StateFollower
from efface.placement.health import HEARTBEAT_S, RELAPSE_S, Health

NOTES = 60  # of one absence, at most
LEAST_GAP_S = 2.0


class AbsenceNotes:
    def __init__(self, follower: StateFollower, health: Health, owing: Callable[[], list[c.Waited]]) -> None:
        self._follower, self._state, self._health, self._owing = follower, follower.state, health, owing
        self._well_s: dict[str, float] = {}  # of those that the log calls sick
        self._unlogged_s: dict[tuple[str, int], float] = {}  # by node and the position of its mark

    async def run(self) -> None:
        await every(HEARTBEAT_S, self._step)

    async def _step(self) -> None:
        """Every node counts, in its own beats, so that the next leader has its count ready."""
        state, absences, notes = self._state, self._state.absences, list[c.Command]()
        silent = [node for node in self._health.silent if state.may_hold_key(node) and state.nodes[node].started]
        marks = [(node, absences.mark(node).position) for node in silent]
        self._unlogged_s = {mark: self._unlogged_s.get(mark, -HEARTBEAT_S) + HEARTBEAT_S for mark in marks}
        for (node, follows), unlogged_s in self._unlogged_s.items():
            if unlogged_s >= self._gap_s(node) and absences.mark(node).away_s < self._limit_s(node):
                notes.append(c.Away(node, follows, unlogged_s if follows else 0))
        notes += [*filter(self._is_news, [*self._sicknesses(), *self._owing()]), *self._recoveries()]
        if notes and self._health.leads and self._follower.booted:
            await self._follower.propose(*notes)

    def _gap_s(self, node: str) -> float:
        return max(self._limit_s(node) / NOTES, LEAST_GAP_S)

    def _limit_s(self, node: str) -> float:
        return self._state.absences.awaited_s(self._state.nodes[node], self._follower.env.settings.evict_after_s)

    def _is_news(self, wait: c.Waited) -> bool:
        logged_s = self._state.absences.waited_s(wait.node, wait.what, wait.case)
        return wait.waited_s >= logged_s + max(self._gap_s(wait.node), logged_s / NOTES)

    def _sickness(self, node: str, sick_s: float) -> c.Waited:
        return c.Waited(node, "sick", (self._state.nodes[node].incarnation,), sick_s)

    def _sicknesses(self) -> list[c.Waited]:
        return [self._sickness(*each) for each in self._health.sick_s.items() if self._state.usable(each[0])]

    def _recoveries(self) -> Iterator[c.Waited]:
        health = self._health
        logged = filter(health.logged_sick_s, self._state.absences.waits.get("sick", ()))
        well = [node for node in logged if health.in_touch and not health.is_away(node) and not health.is_sick(node)]
        self._well_s = {node: self._well_s.get(node, 0) + HEARTBEAT_S for node in well}
        return (self._sickness(node, 0) for node, well_s in self._well_s.items() if well_s >= RELAPSE_S)
