"""Whether this node has room for one more replica. A copy into the reserve would stop all its shards' writes."""

import math
from collections.abc import Mapping

from efface.base.errors import Unavailable
from efface.base.room import Room, room_on
from efface.base.tasks import every, now_s
from efface.cluster.control.follower import StateFollower
from efface.cluster.control.model import Shard
from efface.cluster.etcd import log_files
from efface.shard import calls
from efface.shard.replica import Replica

LOOK_S = 1.0
OFFER_S = 3.0  # in which a primary takes up an offer, or asks again
RELIEF_S = 60.0  # in which the leader sends a replica elsewhere, if any node has room
NO_ROOM = "no_room"


class Intake:
    """The room for each copy is set aside on the board, since all store processes share the disk.

    It stays so until the copy has ended or is needed no more. A start clears the board, so the log has the size too.
    """

    def __init__(self, follower: StateFollower, replicas: Mapping[int, Replica]) -> None:
        self._follower, self._env, self._replicas = follower, follower.env, replicas
        self._offers: dict[int, tuple[int, float]] = {}  # by shard: its size, and when the offer ends
        self._refused_until_s = 0.0
        self._unfitting_since_s: dict[int, float] = {}  # by shard that it holds, and has no room to catch up with

    async def run(self) -> None:
        await every(LOOK_S, self._look)

    def room(self) -> Room:
        return room_on(self._env.disk, self._env.node in self._env.notices.unfit, self._env.is_short_of_memory())

    async def probe(self, call: calls.Probe) -> None:
        await self._follower.reach(call.position)
        (replica := self._replicas[call.shard]).require_open()
        me, room, shard = self._env.node, self.room(), replica.shard
        has_place = me in shard.holders and not (me in shard.cramped and call.nbytes)
        has_place = has_place and not self._awaits_relief(call, room)
        if room.is_exhausted or not (has_place or self._offer(call.shard, call.nbytes, room)):
            if self._is_needed_in(shard) and room.spare_bytes > 0:
                self._refused_until_s = now_s() + OFFER_S
                self._env.notices.warning(NO_ROOM, "its disk has no room for a replica that it should hold")
            raise Unavailable(f"the disk of {me} has no room for shard {call.shard}")

    def _awaits_relief(self, call: calls.Probe, room: Room) -> bool:
        """A holder catches up out of its reserve only if its shard has too few whole replicas, and gets no other."""
        me, state, shard = self._env.node, self._follower.state, self._replicas[call.shard].shard
        if not call.nbytes:
            return False
        can_wait = len(shard.trusted) >= 2 and len(shard.roomy) >= state.min_disks
        is_behind = me in shard.wanted and me not in (*shard.members, *shard.unmerged)
        if not (can_wait and is_behind and room.spare_bytes > 0) or self._offer_to_catch_up(call, room):
            self._unfitting_since_s.pop(call.shard, None)
            return False
        self._env.board.set_incoming_bytes(call.shard, 1)  # it takes no room from those that fit
        since_s = self._unfitting_since_s.setdefault(call.shard, now_s())
        return len(shard.trusted) >= state.min_disks or now_s() < since_s + RELIEF_S

    def _offer_to_catch_up(self, call: calls.Probe, room: Room) -> bool:
        if (lacking := call.nbytes - self._replicas[call.shard].nbytes) <= 0:
            return True
        self._offers[call.shard] = call.nbytes, now_s() + OFFER_S
        self._env.board.set_incoming_bytes(call.shard, lacking)
        return room.spare_bytes > self._env.board.incoming_bytes()

    def is_outgrown(self, call: calls.IsOutgrown) -> bool:
        """One that only waits for other copies may yet fit."""
        if now_s() < self._unfitting_since_s.get(call.shard, math.inf) + RELIEF_S:
            return False
        replica = self._replicas[call.shard]
        return replica.open and self._offers[call.shard][0] - replica.nbytes >= self.room().spare_bytes

    def _is_needed_in(self, shard: Shard) -> bool:
        return self._env.node in (*shard.members, *shard.wanted) or len(shard.roomy) < self._follower.state.min_disks

    def _is_copying(self, shard: Shard) -> bool:
        """Or was, and will be taken back with no look at its room."""
        me = self._env.node
        is_due = me in shard.holders and me not in (*shard.trusted, *shard.cramped)
        return is_due and bool(shard.trusted) and self._is_needed_in(shard)

    def _unlisted_bytes(self) -> int:
        """Of the copies that began before this start, and that their own process has yet to put on the board."""
        shards, board = enumerate(self._follower.state.shards), self._env.board
        return sum(
            shard.nbytes for number, shard in shards if self._is_copying(shard) and not board.is_incoming(number)
        )

    def _offer(self, shard: int, nbytes: int, room: Room) -> bool:
        if not nbytes:
            return room.spare_bytes > 0
        board = self._env.board
        lacking = max(1, nbytes - self._replicas[shard].nbytes)
        board.set_incoming_bytes(shard, lacking)  # first, so that of two processes at least one sees the other
        if room.spare_bytes > board.incoming_bytes() + self._unlisted_bytes() + log_files.lacking_bytes(self._env.disk):
            self._offers[shard] = nbytes, now_s() + OFFER_S
            return True
        board.set_incoming_bytes(shard, self._offers[shard][0] if shard in self._offers else 0)
        return False

    async def _look(self) -> None:
        for number, replica in self._replicas.items():
            is_copying = self._is_copying(replica.shard)
            if not is_copying or self._env.node in replica.shard.members:
                self._unfitting_since_s.pop(number, None)
            if is_copying:
                self._offers.setdefault(number, (replica.shard.nbytes, 0.0))
        for number, (nbytes, ends_s) in list(self._offers.items()):
            replica = self._replicas[number]
            if self._is_copying(replica.shard):  # 0 says that its size is unknown, as it is while it loads
                lacking = 1 if number in self._unfitting_since_s else max(1, nbytes - replica.nbytes)
                self._env.board.set_incoming_bytes(number, lacking if replica.open else 0)
            elif now_s() >= ends_s:
                del self._offers[number]
                self._env.board.set_incoming_bytes(number, 0)
        if now_s() >= self._refused_until_s:
            self._env.notices.clear(NO_ROOM)
