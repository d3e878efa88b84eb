"""When a node that was dropped from a shard may come back. Every replica keeps this record, since any may lead next."""

from efface.base.net.rpc import Address
from efface.base.probation import Probation
from efface.base.tasks import attempt, now_s
from efface.cluster.control.model import Shard
from efface.shard import calls
from efface.shard.replica import Replica

ASK_S = 0.4
LEAST_WAIT_S = 900.0  # for erasures, however low `evict_after_s` is


class Returning:
    def __init__(self, replica: Replica) -> None:
        self._replica, self._state, self._env = replica, replica.state, replica.env
        self._probations: dict[str, Probation] = {}
        self._released: dict[str, tuple[int, float]] = {}  # the position and the time at which it deleted its copy

    def note_change(self, before: Shard, after: Shard) -> None:
        """A node that stops in order is no lapse."""
        state = self._state
        dropped = [node for node in after.wanted if node not in after.members and state.usable(node)]
        for node in dropped:
            if node in before.members and not state.nodes[node].stopping:
                self._probations.setdefault(node, Probation()).lapse()
            if node in before.holders and node not in after.holders:
                self._released[node] = state.position, now_s()
        for node in after.members:
            self._released.pop(node, None)
            if node in self._probations:
                self._probations[node].end()

    async def held_back(self, probed: list[str], found: list[str]) -> list[str]:
        """Those of the nodes that have answered the probe which should stay out, if the shard can do without them."""
        for node in self._probations.keys() & probed:
            self._probations[node].note(node in found)
        unsteady = [node for node in found if node in self._probations and self._probations[node].is_running]
        return [node for node in found if node in unsteady or await self._would_owe_again(node)]

    async def _would_owe_again(self, node: str) -> bool:
        """It has deleted its copy so that erasures can complete. As a holder, it would have to sign for them again."""
        if node not in self._released:
            return False
        env, (position, at_s) = self._env, self._released[node]
        if now_s() > at_s + max(env.settings.evict_after_s, LEAST_WAIT_S):
            return False
        call = calls.HasOpenErasure(self._replica.number, position)
        return await attempt(env.net.call(Address(env.node, "coordinator"), call, ASK_S)) is not False
