"""A rebuild stores a second copy of each item, and the first stays until a sweep. So a replica needs its size again.

That is asked before the replica is begun: a file that is no more than half dead is never compacted.
"""

import asyncio

from efface.base.errors import Refused, Unavailable
from efface.base.room import room_on
from efface.base.tasks import now_s
from efface.shard.replica import Replica
from efface.shard.upkeep import SWEEP_S

MARGIN_SHARE = 0.01  # of the disk, above its reserve, for the writes that go on meanwhile
PATIENCE_S = 2 * SWEEP_S
LOOK_S = 1.0


class Headroom:
    """Of one replica, in one rebuild."""

    def __init__(self, replica: Replica, operation: str) -> None:
        self._replica, self.operation = replica, operation
        self._is_begun, self._ends_s = False, now_s() + PATIENCE_S

    async def require(self) -> None:
        """At first it waits, since a sweep may free what the node's other replicas have left."""
        replica, env = self._replica, self._replica.env
        while replica.state.snapshots.rebuilding == self.operation:
            needed = 0 if self._is_begun else replica.nbytes + int(MARGIN_SHARE * env.disk.space()[1])
            if (lacking := needed - room_on(env.disk).spare_bytes) < 0:
                self._is_begun = True
                return
            if self._is_begun or now_s() > self._ends_s:
                more = f"{lacking // 1_000_000 + 1:,} MB more"
                raise Refused(507, "no_room", f"the disk of {env.node} needs {more} to rebuild shard {replica.number}")
            await asyncio.sleep(LOOK_S)
        raise Unavailable("the rebuild has ended")
