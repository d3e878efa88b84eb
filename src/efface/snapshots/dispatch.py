"""The snapshot leader's side of an errand: which clerk runs it, and when it is given up.

The node that holds the replica runs it. If that node cannot use the stores, the leader's own worker does, and calls
the replica from afar.
"""

import asyncio
from collections.abc import Callable
from typing import Any, TypeVar

from efface.base.errors import Refused, Unavailable
from efface.base.net.rpc import Address
from efface.base.tasks import attempt, together
from efface.bundle.stores.objects import ArchiveError
from efface.cluster.control.follower import StateFollower
from efface.snapshots import calls
from efface.snapshots.archive import Archive
from efface.snapshots.bundle import ManifestRef
from efface.snapshots.section import Ticket

T = TypeVar("T")

TASK_S = 3600.0  # one large slice is one step
ASK_S = 2.0
UNANSWERED_MAX = 3
AWAIT_S = 10.0


class Dispatcher:
    def __init__(self, mirror: StateFollower, archive: Archive) -> None:
        self.archive, self._env, self._state = archive, mirror.env, mirror.state

    async def send(self, shard: int, replica: str, kind: Callable[..., calls.SnapshotTask[T]], *fields: Any) -> T:
        me, manifests = self._env.node, self.archive.catalog.manifests
        sight = calls.SeesArchive(self._state.snapshots.marker)
        if replica != me and await self._env.net.call(Address(replica, "steward"), sight, ASK_S):
            try:
                return await self.send_to(replica, shard, replica, manifests.get(shard), kind, *fields)
            except ArchiveError:
                self._env.metrics["efface_snapshot_errands_failed_total"] += 1
        return await self.send_to(me, shard, replica, manifests.get(shard), kind, *fields)

    async def send_to(
        self,
        clerk: str,
        shard: int,
        replica: str,
        manifest: ManifestRef | None,
        kind: Callable[..., calls.SnapshotTask[T]],
        *fields: Any,
    ) -> T:
        self.archive.require_sound()  # or the manifest may not be committed, and a worker drops what it does not list
        ticket = Ticket(self.archive.catalog.archive, shard, manifest, self.archive.next_turn())
        net, address = self._env.net, Address(clerk, "steward")
        call = kind(calls.Brief(ticket, self._state.position, replica), *fields)
        answer, unanswered = asyncio.ensure_future(net.call(address, call, TASK_S)), 0
        try:
            while not answer.done():
                if unanswered == UNANSWERED_MAX:
                    raise Unavailable(f"{clerk} has stopped working on shard {shard}")
                await asyncio.wait([answer], timeout=ASK_S / 2)
                running = answer.done() or await attempt(net.call(address, calls.IsRunning(ticket.turn), ASK_S))
                unanswered = 0 if running else unanswered + 1
            return answer.result()
        except Refused as refusal:
            raise ArchiveError(refusal.message) from refusal
        finally:
            if not answer.cancel():
                answer.exception()

    async def await_writers(self, shard: int) -> None:
        """A plain file needs no key, so none may still be on its way from an errand that was given up.

        Without encryption no node is ever revoked, so erasures wait for each of these nodes anyway.
        """
        if self.archive.site.plain:
            call, holders = calls.AwaitTasks(shard, self._state.position), self._state.shards[shard].holders

            async def ask(node: str) -> None:
                await self._env.net.call(Address(node, "steward"), call, AWAIT_S)

            await together(*map(ask, dict.fromkeys([*holders, self._env.node])))
