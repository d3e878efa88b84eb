"""Whether a node whose disk stays within its reserve should leave its shards, so that their writes go on."""

from collections.abc import Callable, Collection

from efface.base.environment import Environment
from efface.base.room import room_on
from efface.base.tasks import every
from efface.cluster.control.model import majority
from efface.cluster.control.state import ClusterState

LOOK_S = 1.0
FULL_S = 60.0  # in which the operator, a purge or a merge may make room
MISSED_S = 15.0  # in which each shard that it has left finds a spare with room
AGAIN_S = 600.0


class FullDisk:
    def __init__(self, env: Environment, state: ClusterState, roomy: Callable[[], Collection[str]]) -> None:
        """`roomy` gives the other nodes that are well, and above their reserve."""
        self._env, self._state, self._roomy = env, state, roomy
        self._wait_s, self._missed_s = FULL_S, 0.0
        self._was_missed = False

    @property
    def should_leave(self) -> bool:
        state = self._state
        return self._wait_s <= 0 and len(self._roomy()) >= max(majority(state.size), state.min_disks)

    @property
    def must_stay(self) -> bool:
        """It has tried to leave, and was missed."""
        return self._was_missed and not self.should_leave

    async def run(self) -> None:
        await every(LOOK_S, self._look)

    async def _look(self) -> None:
        self._wait_s -= LOOK_S
        self._missed_s = self._missed_s + LOOK_S if self.should_leave and self._is_missed() else 0.0
        if room_on(self._env.disk).spare_bytes > 0:
            self._wait_s, self._was_missed = FULL_S, False
        elif self._missed_s >= MISSED_S:
            self._wait_s, self._was_missed = AGAIN_S, True

    def _is_missed(self) -> bool:
        """Such a shard takes no write without this node either, and its erasures would wait for good."""
        me, state = self._env.node, self._state
        return any(me in shard.holders and len(shard.roomy) < state.min_disks for shard in state.shards)
