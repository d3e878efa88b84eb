"""Has replicas filled from a snapshot: all at once in a restore, and in a rebuild one on each node at a time.

A replica is rebuilt in place and never leaves its shard, so a rebuild may stop at any point and costs no copy.
"""

import asyncio
import math

from efface.base.errors import Unavailable
from efface.base.tasks import attempt_all, now_s, together
from efface.bundle.stores.objects import ArchiveError
from efface.cluster.control import commands as c
from efface.cluster.control import ranges, reloads
from efface.cluster.control.follower import StateFollower
from efface.cluster.control.model import without
from efface.cluster.control.snapshots import Reload
from efface.shard.calls import Probe
from efface.snapshots import calls
from efface.snapshots.dispatch import Dispatcher

GIVE_UP_S = 10.0  # of errors from the stores
SILENT_S = 10.0  # then a restore goes on without the node
PROBE_S = 2.0
STUCK_S = 600.0
PAUSE_S = 0.2


class Loader:
    def __init__(self, follower: StateFollower, dispatcher: Dispatcher, number: int) -> None:
        self._follower, self._env, self._state = follower, follower.env, follower.state
        self._dispatcher, self._number = dispatcher, number
        self._cursors: dict[tuple[int, str], calls.Cursor | None] = {}  # by shard and node; None once it is filled
        self._troubled_s: dict[tuple[int, str], float] = {}
        self._silent_s: dict[str, float] = {}  # since when each node's steps fail
        self._taken: set[tuple[bytes, int]] = set()  # the slices whose moved records are back
        self._busy: set[str] = set()
        self._progress_s, self._has_losses = now_s(), False
        self._repairing: tuple[int, set[str]] = 0, set()  # as of a position

    async def restore(self) -> None:
        """No replica takes a role, answers or signs until this has ended."""

        shards = range(len(self._state.shards))

        async def fill(node: str) -> None:
            for number in shards:
                while self._is_due(number, node):
                    await self._step(number, node)
                    if self._is_silent(node):
                        await self._do_without(number, node)

        while due := [node for node in self._state.nodes if any(self._is_due(number, node) for number in shards)]:
            await together(*map(fill, due))
        await self._follower.propose(c.RestoreLoaded())

    def _is_due(self, shard: int, node: str) -> bool:
        return node in self._state.shards[shard].members and not self._is_filled(shard, node)

    def _is_silent(self, node: str) -> bool:
        return now_s() > self._silent_s.get(node, math.inf) + SILENT_S

    async def _do_without(self, number: int, node: str) -> None:
        """The snapshot has all that the node would bring to the merge. It stays a holder, and catches up later."""
        state, shard = self._state, self._state.shards[number]
        members = without(shard.members, node)
        spares = [name for name in state.members if name not in shard.members and state.usable(name)]

        async def probe(spare: str) -> str:
            await self._env.net.call(self._env.store_of(spare, number), Probe(number, state.position), PROBE_S)
            self._silent_s.pop(spare, None)  # it may have been left out itself
            self._cursors.pop((number, spare), None)
            return spare

        if (lacking := state.min_disks - len(members)) > 0:
            members += tuple(filter(None, await attempt_all(map(probe, spares))))[:lacking]
        if len(members) >= state.min_disks:
            await self._follower.propose(c.Configure(number, shard.epoch, members[0], members, (), members))

    async def reload(self, number: int, reload: Reload) -> None:
        """Each replica of a shard that was given up is filled by itself, since none can copy to another yet."""

        async def fill(node: str) -> None:
            while not self._is_filled(number, node):
                await self._step(number, node)

        if not reload.is_loaded:
            await together(*map(fill, self._state.shards[number].members))
        if self._moved_to(number, reload):
            if not reload.is_loaded:
                await self._follower.propose(c.Reloaded(number, reload.position, lacks_moved=True))
            await self._load_moved(number, reload)
        shard, loaded = self._state.shards[number], self._state.snapshots.by_id[reload.snapshot]
        if (older := reloads.fallback(self._state, number, loaded)) is not None:
            now_ms, is_lossless = self._env.wall_ms(), number in self._state.losses.unproven
            again = c.GiveUp(
                number, shard.epoch, shard.wanted, older, "cluster", shard.members, "", now_ms, is_lossless
            )
            await self._follower.propose(again, c.Uncompared(number, shard.unmerged))
            raise Unavailable(f"shard {number} begins again, since its snapshot is damaged")
        await self._follower.propose(c.Reloaded(number, reload.position))

    def _moved_to(self, number: int, reload: Reload) -> list[tuple[bytes, int]]:
        """The slices, by tenant and shard, whose files in the snapshot may hold records that are now this shard's."""
        slices = []
        for key, (starts, owners) in self._state.snapshots.by_id[reload.snapshot].ranges.items():
            if not (tenant := self._state.tenants[key]).gone:
                slices += [(key, source) for source in ranges.former_owners(tenant, number, starts, owners)]
        return slices

    async def _load_moved(self, number: int, reload: Reload) -> None:
        for tenant, source in self._moved_to(number, reload):
            if (tenant, source) not in self._taken:
                async with self._dispatcher.archive.turns[source]:  # or a purge might replace the keys that it reads
                    fields = self._number, tenant, number, reload.position
                    await self._dispatcher.send(source, self._env.node, calls.LoadMoved, *fields)
                self._taken.add((tenant, source))

    async def rebuild(self, operation: str) -> None:
        """Goes on after the shards that are done. An error of the archive is left to the caller."""

        async def rebuild_shard(shard: int) -> None:
            await self._rebuild(shard)
            await self._follower.propose(c.RebuiltShard(operation, shard))

        done = set(self._state.snapshots.rebuilds[operation].shards_done)
        await together(*(rebuild_shard(shard) for shard in range(len(self._state.shards)) if shard not in done))
        await self._follower.propose(c.EndRebuild(operation, "the snapshot is damaged" if self._has_losses else ""))

    async def _rebuild(self, number: int) -> None:
        """Follows the shard's replicas as they are lost and made again, until it has all and each is filled."""
        while True:
            shard = self._state.shards[number]
            left = [node for node in shard.trusted if not self._is_filled(number, node)]
            if not left and len(shard.trusted) >= len(shard.wanted):
                return
            if self._in_repair():
                self._progress_s = now_s()
            elif not self._busy and now_s() > self._progress_s + STUCK_S:
                raise ArchiveError(f"shard {number} does not have all its replicas in sync")
            if node := next((node for node in left if node not in self._busy and node not in self._in_repair()), None):
                await self._take_turn(number, node)
            else:
                await asyncio.sleep(PAUSE_S)

    async def _take_turn(self, shard: int, node: str) -> None:
        self._busy.add(node)
        try:
            while await self._step(shard, node):
                if self._is_filled(shard, node) or node in self._in_repair():
                    return
        finally:
            self._busy.remove(node)
        await asyncio.sleep(PAUSE_S)

    def _in_repair(self) -> set[str]:
        """The nodes that send or receive a replica that is being made again, which comes before a rebuild."""
        if self._repairing[0] != self._state.position:
            short = (shard for shard in self._state.shards if shard.joining or shard.suspect)
            nodes = {node for shard in short for node in (shard.primary, *shard.joining, *shard.suspect)}
            self._repairing = self._state.position, nodes
        return self._repairing[1]

    def _is_filled(self, shard: int, node: str) -> bool:
        return self._cursors.get((shard, node), calls.Cursor()) is None

    async def _step(self, shard: int, node: str) -> bool:
        """Returns whether it went without a hitch. Raises ArchiveError once the same place has long been unreadable."""
        manifests, replica = self._dispatcher.archive.catalog.manifests, (shard, node)
        start, manifest = self._cursors.get(replica) or calls.Cursor(), manifests.get(shard)
        try:
            loaded = await self._dispatcher.send(shard, node, calls.LoadSlices, self._number, start)
        except ArchiveError as failure:
            loaded = calls.Loaded([], start, start, str(failure))
        except Unavailable:
            self._silent_s.setdefault(node, now_s())
            await asyncio.sleep(PAUSE_S)
            return False
        self._silent_s.pop(node, None)
        was_replaced = manifests.get(shard) != manifest  # a purge takes away the keys that it replaces
        self._cursors[replica] = loaded.again if loaded.losses and was_replaced else loaded.next
        self._has_losses |= bool(loaded.losses) and not was_replaced
        if loaded.next != start or was_replaced:
            self._progress_s = now_s()
            self._troubled_s.pop(replica, None)
        elif loaded.obstacle:
            if now_s() > self._troubled_s.setdefault(replica, now_s()) + GIVE_UP_S:
                raise ArchiveError(loaded.obstacle)
            await asyncio.sleep(PAUSE_S)
        return not loaded.obstacle
