"""Writes into the log how long nodes have been silent, so that no restart of the voters begins the wait again."""

from efface.base.tasks import every
from efface.cluster.control import commands as c
from efface.cluster.control.follower import StateFollower
from efface.placement.health import BEAT_S, Health

NOTES = 60  # of one absence, at most
LEAST_GAP_S = 2.0


class AbsenceNotes:
    def __init__(self, mirror: StateFollower, health: Health) -> None:
        self._mirror, self._state, self._health = mirror, mirror.state, health
        self._unlogged_s: dict[tuple[str, int], float] = {}  # by node and the position of its mark

    async def run(self) -> None:
        await every(BEAT_S, self._step)

    async def _step(self) -> None:
        """Every node counts, in its own beats, so that the next leader has its count ready."""
        state, absences, notes = self._state, self._state.absences, list[c.Command]()
        silent = [node for node in self._health.silent if state.may_hold_key(node) and state.nodes[node].started]
        marks = [(node, absences.mark(node).position) for node in silent]
        self._unlogged_s = {mark: self._unlogged_s.get(mark, -BEAT_S) + BEAT_S for mark in marks}
        for (node, follows), unlogged_s in self._unlogged_s.items():
            limit_s = self._health.limit_s(node)
            if unlogged_s >= max(limit_s / NOTES, LEAST_GAP_S) and absences.mark(node).away_s < limit_s:
                notes.append(c.Away(node, follows, unlogged_s if follows else 0))
        if notes and self._health.leads and self._mirror.booted:
            await self._mirror.propose(*notes)
