"""Whether a node whose disk stays within its reserve should leave its shards, so that their writes go on."""

from collections.abc import Callable, Collection
from functools import partial

from efface.base.disk import Disk
from efface.base.environment import Environment
from efface.base.net.rpc import Address, Call
from efface.base.room import Room, room_on
from efface.base.tasks import attempt_all, every
from efface.cluster.control.model import majority
from efface.cluster.control.placement import REPLICAS
from efface.cluster.control.state import ClusterState
from efface.cluster.etcd.process import ROOM_BYTES
from efface.cluster.keys.replica_keys import FOLDER

LOOK_S = 1.0
FULL_S = 60.0  # in which the operator, a purge or a merge may make room
ASK_S = 2.0
ASK_AGAIN_S = 10.0


class GetRoom(Call[Room]):
    pass


class FullDisk:
    def __init__(self, env: Environment, state: ClusterState, roomy: Callable[[], Collection[str]]) -> None:
        """`roomy` gives the other nodes that are well, and above their reserve."""
        self._env, self._state, self._roomy = env, state, roomy
        self._wait_s = FULL_S
        self._fits = False  # asked only until it does, since the copies then take the room that was found
        env.net.handle(GetRoom, lambda _: room_on(env.disk))

    @property
    def should_leave(self) -> bool:
        state = self._state
        return self._fits and len(self._roomy()) >= max(majority(state.size), state.min_disks)

    async def run(self) -> None:
        await every(LOOK_S, self._look)

    async def _look(self) -> None:
        self._wait_s -= LOOK_S
        if room_on(self._env.disk).spare_bytes > 0:
            self._wait_s, self._fits = FULL_S, False
        elif self._wait_s <= 0 and not self._fits:
            self._wait_s = ASK_AGAIN_S
            self._fits = self._state.size <= REPLICAS or await self._fits_on_any_other()

    async def _fits_on_any_other(self) -> bool:
        """Any one node may be sent all its replicas. If they filled that disk, its shards would stop in turn."""
        env, state = self._env, self._state
        others = [name for name in state.members if name != env.node and state.usable(name)]
        rooms = await attempt_all(env.net.call(Address(name, "steward"), GetRoom(), ASK_S) for name in others)
        spare = {name: room.spare_bytes for name, room in zip(others, rooms, strict=True) if room}
        try:
            needed = await env.disk.run(partial(_bytes_in, env.disk, FOLDER))
        except OSError:  # a file has gone meanwhile
            return False
        needed += ROOM_BYTES * (env.node in state.control)  # its vote may pass on too
        return spare.keys() >= set(self._roomy()) and min(spare.values(), default=0) > needed


def _bytes_in(disk: Disk, path: str) -> int:
    if not disk.is_folder(path):
        return 0 if path == FOLDER else disk.size(path)
    return sum(_bytes_in(disk, f"{path}/{name}") for name in disk.listdir(path))
