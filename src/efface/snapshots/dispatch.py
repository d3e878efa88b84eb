"""The snapshot leader's side of a task: which worker runs it, and when it is given up.

The node that holds the replica runs it. If that node cannot use the stores, the leader's own worker does, and calls
the replica from afar. It also does so before damage is believed, since the fault may be in the other node's mount.
"""

import asyncio
import math
from collections.abc import Awaitable, Callable
from typing import Any, TypeVar

from efface.base.errors import Refused, Unavailable
from efface.base.net.rpc import Address
from efface.base.tasks import attempt, now_s, together
from efface.bundle.stores.objects import ArchiveError, Full
from efface.cluster.control.commands import Loss
from efface.cluster.control.follower import StateFollower
from efface.snapshots import calls
from efface.snapshots.archive import Archive
from efface.snapshots.bundle import ManifestRef
from efface.snapshots.section import Ticket

A = TypeVar("A", bound=calls.Answer)

WAITING, FULL = "waiting", "place_full"  # the codes by which a worker passes `Waiting` and `Full` on
ASK_S = 2.0
UNANSWERED_MAX = 3
DOUBT_S = 10.0  # a task that takes longer may be waiting for a write that hangs
AWAIT_S = 10.0


class Waiting(Unavailable):
    """For other nodes, so another leader would do no better."""


class Dispatcher:
    def __init__(
        self, follower: StateFollower, archive: Archive, on_losses: Callable[[int, list[Loss]], Awaitable[None]]
    ) -> None:
        self.archive, self._env, self._state, self._on_losses = archive, follower.env, follower.state, on_losses
        self._follower = follower

    async def send(self, shard: int, replica: str, kind: Callable[..., calls.SnapshotTask[A]], *fields: Any) -> A:
        """Losses are in the log when it returns, unless the shard's manifest has changed, which explains them."""
        manifest = self.archive.catalog.manifests.get(shard)
        answer = await self.send_with(manifest, shard, replica, kind, *fields)
        if answer.losses and manifest == self.archive.catalog.manifests.get(shard):
            await self._on_losses(shard, answer.losses)
        return answer

    async def send_with(
        self,
        manifest: ManifestRef | None,
        shard: int,
        replica: str,
        kind: Callable[..., calls.SnapshotTask[A]],
        *fields: Any,
    ) -> A:
        def call() -> calls.SnapshotTask[A]:
            self.archive.require_sound()  # or the manifest may not be committed, and a worker drops what it lacks
            ticket = Ticket(self.archive.catalog.archive, shard, manifest, self.archive.next_turn())
            return kind(calls.Brief(ticket, self._state.position, replica, self.archive.heartbeat), *fields)

        me, look = self._env.node, calls.SeesArchive(self._state.snapshots.marker)
        sight = await self._env.net.call(Address(replica, "coordinator"), look, ASK_S) if replica != me else None
        if sight and sight.sees and not sight.unwritable:
            try:
                if not (answer := await self._run(replica, call())).losses:
                    return answer
            except ArchiveError:
                self._env.metrics["efface_snapshot_errands_failed_total"] += 1
            self.archive.has_litter = True
        return await self._run(me, call())

    async def _run(self, worker: str, call: calls.SnapshotTask[A]) -> A:
        """A step in a large slice may take long. So a task is given up only when its worker has.

        Or when another node than the leader cannot write any more, since the leader can do its part.
        """
        net, address, ticket = self._env.net, Address(worker, "coordinator"), call.brief.ticket
        answer, unanswered = asyncio.ensure_future(net.call(address, call, math.inf)), 0
        doubted_s = math.inf if worker == self._env.node else now_s() + DOUBT_S
        try:
            while not answer.done():
                if unanswered == UNANSWERED_MAX:
                    raise Unavailable(f"{worker} has stopped working on shard {ticket.shard}")
                await asyncio.wait([answer], timeout=ASK_S / 2)
                question = calls.IsRunning(ticket.turn, must_write=now_s() > doubted_s)
                running = answer.done() or await attempt(net.call(address, question, ASK_S))
                unanswered = 0 if running else unanswered + 1
            return answer.result()
        except Refused as refusal:
            raise {WAITING: Waiting, FULL: Full}.get(refusal.code, ArchiveError)(refusal.message) from refusal
        finally:
            if not answer.cancel():
                answer.exception()

    async def await_writers(self, shard: int) -> None:
        await await_writers(self._follower, self.archive, shard)


async def await_writers(follower: StateFollower, archive: Archive, shard: int) -> None:
    """A plain file needs no key, so none may still be on its way from a task that was given up.

    Without encryption no node is ever revoked, so erasures wait for each of these nodes anyway.
    """
    if archive.site.plain:
        env, state = follower.env, follower.state
        call, holders = calls.AwaitTasks(shard, state.position, archive.next_turn()), state.shards[shard].holders

        async def ask(node: str) -> None:
            try:
                await env.net.call(Address(node, "coordinator"), call, AWAIT_S)
            except Unavailable as failure:
                raise Waiting(str(failure)) from failure

        await together(*map(ask, dict.fromkeys([*holders, env.node])))
