"""Begins the recovery of the control store when a majority of all nodes has long been without the voters.

It only does what `efface cluster recover` would, so it affects time and never safety.
"""

import logging

from msgspec import Struct

from efface.base.errors import Refused, Unavailable
from efface.base.net.rpc import Address, Call
from efface.base.tasks import attempt_all, every
from efface.cluster import recovery
from efface.cluster.control.follower import StateFollower
from efface.cluster.control.model import majority
from efface.placement.health import Health

log = logging.getLogger(__name__)

LOOK_S = 1.0
STRANDED_S = 30.0  # longer than a restart takes. A recovery has every node load its replicas again
TURN_S = 20.0  # how long it is left to each node before this one, which may be unable to
MOST_TURNS = 5


class Plight(Struct, array_like=True):
    stranded_s: float  # out of touch with the voters, or seceded from them
    has_seceded: bool
    is_recovering: bool


class GetPlight(Call[Plight]):
    pass


class Stranding:
    """Time is counted in this process's own looks, so that a pause of all nodes begins nothing."""

    def __init__(self, mirror: StateFollower, health: Health) -> None:
        self._env, self._state, self._health = mirror.env, mirror.state, health
        self._stranded_s = self._due_s = 0.0
        self._env.net.handle(GetPlight, lambda _: self._plight())

    async def run(self) -> None:
        await every(LOOK_S, self._look)

    def _plight(self) -> Plight:
        said = [notice.text for notice in self._health.checkups.notices if notice.name == recovery.NOTICE]
        return Plight(self._stranded_s, bool(said), recovery.MAKING in said)

    async def _look(self) -> None:
        state, me, has_seceded = self._state, self._env.node, self._plight().has_seceded
        is_stranded = has_seceded or (state.outnumbers_voters and not self._health.in_touch)
        self._stranded_s = self._stranded_s + LOOK_S if is_stranded else 0.0
        if self._stranded_s < STRANDED_S or me not in state.members:
            self._due_s = 0.0
            return
        members = state.members
        answers = await attempt_all(
            self._env.net.call(Address(name, "steward"), GetPlight(), LOOK_S) for name in members
        )
        plights = {name: plight for name, plight in zip(members, answers, strict=True) if plight}
        stranded = [name for name, plight in plights.items() if plight.stranded_s >= STRANDED_S / 2]
        if me not in stranded or not self._is_needed(plights, stranded):
            self._due_s = 0.0
        elif self._due_s < TURN_S * min(stranded.index(me), MOST_TURNS):
            self._due_s += LOOK_S
        else:
            self._due_s = -TURN_S
            await self._begin()

    def _is_needed(self, plights: dict[str, Plight], stranded: list[str]) -> bool:
        """One node's word is not enough, since the fault may be in its own links."""
        state = self._state
        if len(stranded) < majority(state.size) or any(plight.is_recovering for plight in plights.values()):
            return False
        voters_answer = len(plights.keys() & set(state.control)) >= majority(len(state.control))
        return not voters_answer or any(plight.has_seceded for plight in plights.values())

    async def _begin(self) -> None:
        log.warning("a majority of all nodes is without the voters, so this node begins a recovery")
        try:
            outset = await self._env.net.call(Address(self._env.node, "log"), recovery.Recover(), recovery.OUTSET_S)
            if outset.refusal:
                raise Unavailable(outset.refusal[1])
        except (Refused, Unavailable) as failure:
            log.warning("the recovery has not begun: %s", failure)
