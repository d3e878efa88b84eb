"""Whether this node has room for one more replica. A copy into the reserve would stop all its shards' writes."""

import math
from collections import defaultdict
from collections.abc import Mapping
from dataclasses import dataclass

from efface.base.errors import Unavailable
from efface.base.room import Room, room_on
from efface.base.tasks import every, now_s
from efface.cluster.control.follower import StateFollower
from efface.cluster.control.model import Shard, without
from efface.cluster.etcd import log_files
from efface.engine.slice import size_of
from efface.shard import calls
from efface.shard.replica import Replica
from efface.shard.replication.recruiting import NEW_WRITES_BYTES

LOOK_S = 1.0
OFFER_S = 3.0  # in which a primary takes up an offer, or asks again
RELIEF_S = 60.0  # in which the leader sends a replica elsewhere, if any node has room
FEW_BYTES = 256 << 10  # that a replica may take of the reserve, since the other way is to delete it
NEEDED_SHARE = 3 / 4  # of the reserve, for a replica that its shard cannot do without
NO_ROOM = "no_room"


@dataclass
class _Copy:
    """What a copy has asked of the reserve."""

    is_needed: bool = False
    borrowed_bytes: int = 0
    refused_bytes: int = 0  # of the batch at which it has stopped
    first_refused_s: float = math.inf  # each sweep may make room for a little more, and no erasure waits for all


class Intake:
    """The room for each copy is set aside in the shared counters, since all store processes share the disk.

    It stays so until the copy has ended or is needed no more. A start clears the shared counters, so the log has the
    size too.
    """

    def __init__(self, follower: StateFollower, replicas: Mapping[int, Replica]) -> None:
        self._follower, self._env, self._replicas = follower, follower.env, replicas
        self._offers: dict[int, tuple[int, float]] = {}  # by shard: its size, and when the offer ends
        self._refused_until_s = 0.0
        self._unfitting_since_s: dict[int, float] = {}  # by shard that it holds, and has no room to catch up with
        self._copies = defaultdict[int, _Copy](_Copy)

    async def run(self) -> None:
        await every(LOOK_S, self._look)

    def room(self) -> Room:
        return room_on(self._env.disk, self._env.node in self._env.notices.unfit, self._env.is_short_of_memory())

    async def probe(self, call: calls.Probe) -> None:
        await self._follower.reach(call.position)
        (replica := self._replicas[call.shard]).require_open()
        replica.settled = max(replica.settled, call.settled)
        me, room, shard = self._env.node, self.room(), replica.shard
        self._copies[call.shard].is_needed = not call.nbytes  # the log may still trust a replica that is lost
        has_place = me in shard.holders and not (me in shard.out_of_space and call.nbytes)
        has_place = has_place and not self._awaits_relief(call, room)
        is_stopped = self._is_stopped(call.shard, room) and call.nbytes != NEW_WRITES_BYTES
        if room.is_exhausted or is_stopped or not (has_place or self._offer(call.shard, call.nbytes, room)):
            if self._is_needed_in(shard) and room.spare_bytes > 0:
                self._refused_until_s = now_s() + OFFER_S
                self._env.notices.warning(NO_ROOM, "its disk has no room for a replica that it should hold")
            raise Unavailable(f"the disk of {me} has no room for shard {call.shard}")

    def require_room(self, call: calls.Replicate) -> None:
        """A probe tells only of growth, and edits take room too. After a refusal the primary drops this node."""
        if self._env.node not in self._replicas[call.shard].shard.joining:
            return
        copied = (change for change in call.changes if not change.ticket)
        nbytes = sum(each.raw_batch.nbytes if each.raw_batch else sum(map(size_of, each.items)) for each in copied)
        if not nbytes:
            return
        copy, room = self._copies[call.shard], self.room()
        if not self._fits(call.shard, nbytes, room):
            if copy.borrowed_bytes + nbytes > FEW_BYTES:
                copy.refused_bytes, copy.first_refused_s = nbytes, min(copy.first_refused_s, now_s())
                raise Unavailable(f"the disk of {self._env.node} has no room for the rest of shard {call.shard}")
            copy.borrowed_bytes += nbytes
        copy.refused_bytes = 0

    def _fits(self, number: int, nbytes: int, room: Room) -> bool:
        is_needed = self._copies[number].is_needed or not self._can_wait(self._replicas[number].shard)
        return room.fits(nbytes, NEEDED_SHARE if is_needed else 0.0)

    def _is_stopped(self, number: int, room: Room) -> bool:
        refused = self._copies[number].refused_bytes
        return bool(refused) and not self._fits(number, refused, room)

    def _can_wait(self, shard: Shard) -> bool:
        me, min_disks = self._env.node, self._follower.state.min_disks
        return len(shard.trusted) >= 2 and len(without(shard.roomy, me)) >= min_disks and me not in shard.unmerged

    def _awaits_relief(self, call: calls.Probe, room: Room) -> bool:
        """A holder catches up out of its reserve only if its shard has too few whole replicas, and gets no other."""
        me, state, shard = self._env.node, self._follower.state, self._replicas[call.shard].shard
        if not call.nbytes:
            return False
        is_behind = me in shard.wanted and me not in shard.members
        if not (is_behind and self._can_wait(shard)) or self._offer_to_catch_up(call, room):
            self._unfitting_since_s.pop(call.shard, None)
            return False
        self._env.counters.set_incoming_bytes(call.shard, 1)  # it takes no room from those that fit
        since_s = self._unfitting_since_s.setdefault(call.shard, min(now_s(), self._copies[call.shard].first_refused_s))
        is_needed = len(shard.trusted) < state.min_disks and now_s() >= since_s + RELIEF_S
        self._copies[call.shard].is_needed = is_needed
        return not is_needed

    def _lacking_bytes(self, number: int, nbytes: int) -> int:
        """At least, if a copy is of that size."""
        return max(nbytes - self._replicas[number].nbytes, self._copies[number].refused_bytes)

    def _offer_to_catch_up(self, call: calls.Probe, room: Room) -> bool:
        if (lacking := self._lacking_bytes(call.shard, call.nbytes)) <= 0:
            return True
        if not room.fits(0) and lacking <= FEW_BYTES and not self._copies[call.shard].refused_bytes:
            return True
        self._offers[call.shard] = call.nbytes, now_s() + OFFER_S
        self._env.counters.set_incoming_bytes(call.shard, lacking)
        return room.spare_bytes > self._env.counters.incoming_bytes()

    def is_outgrown(self, call: calls.IsOutgrown) -> bool:
        """One that only waits for other copies may yet fit."""
        if now_s() < self._unfitting_since_s.get(call.shard, math.inf) + RELIEF_S:
            return False
        lacking = self._lacking_bytes(call.shard, self._offers[call.shard][0])
        return self._replicas[call.shard].open and not self.room().fits(lacking)

    def _is_needed_in(self, shard: Shard) -> bool:
        return self._env.node in (*shard.members, *shard.wanted) or len(shard.roomy) < self._follower.state.min_disks

    def _is_copying(self, shard: Shard) -> bool:
        """Or was, and will be taken back with no look at its room."""
        me = self._env.node
        is_due = me in shard.holders and me not in (*shard.trusted, *shard.out_of_space)
        return is_due and bool(shard.trusted) and self._is_needed_in(shard)

    def _unlisted_bytes(self) -> int:
        """Of the copies that began before this start, and that their own process has yet to put in
        the shared counters.
        """
        shards, counters = enumerate(self._follower.state.shards), self._env.counters
        return sum(
            shard.nbytes for number, shard in shards if self._is_copying(shard) and not counters.is_incoming(number)
        )

    def _offer(self, shard: int, nbytes: int, room: Room) -> bool:
        if not nbytes:
            return room.spare_bytes > 0
        counters = self._env.counters
        lacking = max(1, nbytes - self._replicas[shard].nbytes)
        counters.set_incoming_bytes(shard, lacking)  # first, so that of two processes at least one sees the other
        if room.spare_bytes > counters.incoming_bytes() + self._unlisted_bytes() + log_files.lacking_bytes(
            self._env.disk
        ):
            self._offers[shard] = nbytes, now_s() + OFFER_S
            return True
        counters.set_incoming_bytes(shard, self._offers[shard][0] if shard in self._offers else 0)
        return False

    async def _look(self) -> None:
        for number, replica in self._replicas.items():
            is_copying = self._is_copying(replica.shard)
            if not is_copying or self._env.node in replica.shard.members:
                self._unfitting_since_s.pop(number, None)
            if is_copying:
                self._offers.setdefault(number, (replica.shard.nbytes, 0.0))
            elif self._env.node in replica.shard.trusted or self._env.node not in replica.shard.holders:
                self._copies.pop(number, None)
        for number, (nbytes, ends_s) in list(self._offers.items()):
            replica = self._replicas[number]
            if self._is_copying(replica.shard):  # 0 says that its size is unknown, as it is while it loads
                lacking = 1 if number in self._unfitting_since_s else max(1, nbytes - replica.nbytes)
                self._env.counters.set_incoming_bytes(number, lacking if replica.open else 0)
            elif now_s() >= ends_s:
                del self._offers[number]
                self._env.counters.set_incoming_bytes(number, 0)
        if now_s() >= self._refused_until_s:
            self._env.notices.clear(NO_ROOM)
