"""Snapshots, rebuilds and moves. A call only puts its wish in the log; the snapshot leader does the work."""

import hashlib
import os
import secrets
from typing import TypeVar

import msgspec

from efface.api import recovery
from efface.api import schemas as s
from efface.base.config import shared
from efface.base.config.settings import PLACE_KEYS, ConfigError
from efface.base.errors import Overloaded, Refused
from efface.base.tasks import attempt
from efface.cluster.control import commands as c
from efface.cluster.control.placement import REPLICAS
from efface.cluster.control.snapshots import Snapshot, describe_loss
from efface.cluster.keys.common_keys import GetSealedCommonKeys, TakeCommonKey
from efface.proof.documents import rfc3339
from efface.server.front import Front, not_found
from efface.snapshots.unlocking import GetSealedKey, TakeKey

T = TypeVar("T")

QUEUED_SNAPSHOTS = 16
NEEDLESS = "these places are in force already, and sound, so nothing more was given up"


class Snapshotting(Front):
    async def create_snapshot(self, grant: s.Grant) -> s.SnapshotStarted:
        if sum(snapshot.state == "running" for snapshot in self.state.snapshots.by_id.values()) >= QUEUED_SNAPSHOTS:
            raise Overloaded(f"{QUEUED_SNAPSHOTS} snapshots are already waiting to be taken")
        snapshot = secrets.token_hex(8)
        await self.decide(c.TakeSnapshot(snapshot, self.env.wall_ms(), grant.id))
        return s.SnapshotStarted(snapshot)

    async def list_snapshots(self) -> s.Snapshots:
        return await self.settled(s.Snapshots([self._snapshot(name) for name in reversed(self.state.snapshots.by_id)]))

    async def get_snapshot(self, snapshot: str) -> s.Snapshot:
        return await self.settled(self._snapshot(snapshot))

    async def delete_snapshot(self, grant: s.Grant, snapshot: str) -> s.Empty:
        self._snapshot(snapshot)
        await self.decide(c.DeleteSnapshot(snapshot, grant.id))
        if self.state.snapshots.is_last_base(snapshot) and not self.state.snapshots.in_use(snapshot):
            problem = "this snapshot has the only backup of some writes, since the bundle has no copies of them"
            raise Refused(409, "snapshot_in_use", f"{problem}. Take a newer snapshot first")
        if snapshot in self.state.snapshots.by_id:
            raise Refused(409, "snapshot_in_use", "replicas are being filled from this snapshot")
        return s.Empty()

    async def rebuild(self, grant: s.Grant, snapshot: str) -> s.OperationStarted:
        snapshots = self.state.snapshots
        if (state := self._snapshot(snapshot).state) != "ready":
            raise Refused(409, "snapshot_not_ready", f"the snapshot is {state}")
        if snapshots.moving:
            raise Refused(409, "busy", "the snapshots are being moved")
        if self.state.size < REPLICAS:
            raise Refused(409, "too_few_nodes", f"a rebuild rewrites live replicas, so it needs {REPLICAS} nodes")
        operation = secrets.token_hex(8)
        await self.decide(c.StartRebuild(operation, snapshot, grant.id))
        if operation in snapshots.rebuilds:
            return s.OperationStarted(operation)
        if (running := snapshots.rebuilding) and snapshots.rebuilds[running].snapshot == snapshot:
            return s.OperationStarted(running)
        raise Refused(409, "busy", "another rebuild or a restore is running, or the snapshot has just been deleted")

    async def move_snapshots(self, grant: s.Grant, request: s.Places) -> s.OperationStarted:
        snapshots, places = self.state.snapshots, self._new_places(request)
        digest = hashlib.blake2b(msgspec.json.encode(request), digest_size=8)
        operation = digest.hexdigest() if request.request_id else secrets.token_hex(8)
        if operation in snapshots.moves:
            return await self.settled(s.OperationStarted(operation))
        command = c.MoveArchive(operation, places, request.abandon, self.env.wall_ms(), grant.id, goes_on=True)
        earlier = snapshots.moving
        await self.decide(command)
        if operation in snapshots.moves:
            return s.OperationStarted(operation)
        name = snapshots.moving or earlier  # which may have ended just after it kept this one out
        running = snapshots.moves.get(name) if name else None
        is_alike = running and request.abandon == running.was_to_abandon
        if name and running and is_alike and places.items() <= running.target.items():
            return s.OperationStarted(name)
        raise Refused(409, "busy", "another move or a restore is running")

    def _new_places(self, request: s.Places) -> dict[str, str]:
        given = {name: place for name in PLACE_KEYS if (place := getattr(request, name))}
        if not given or not all("://" in place or os.path.isabs(place) for place in given.values()):
            raise Refused(400, "bad_place", "give snapshot_dir, bundle_path or both, as an absolute folder or s3://...")
        if not all(place.isprintable() for place in given.values()):
            raise Refused(400, "bad_place", "a place holds no control characters")
        present = {name: getattr(self.env.settings, name) for name in PLACE_KEYS}
        try:
            checked = shared.parsed(present | given)
        except ConfigError as error:
            raise Refused(400, "bad_place", str(error)) from None
        return {name: str(checked[name]) for name in given if request.abandon or checked[name] != present[name]}

    async def sealed_key(self) -> recovery.SealedKey:
        snapshots_key = await self.ask_coordinator(GetSealedKey(self.state.position))
        common_keys = await self.ask_coordinator(GetSealedCommonKeys())
        return recovery.SealedKey(*(sealed.hex() or None for sealed in (snapshots_key, *common_keys)))

    async def take_key(self, request: recovery.OpenedKey) -> s.Empty:
        if not await self.ask_coordinator(TakeCommonKey(key := bytes.fromhex(request.key))):
            await self.ask_coordinator(TakeKey(self.state.position, key))
        return s.Empty()

    async def get_operation(self, operation: str) -> s.Operation:
        if move := self.state.snapshots.moves.get(operation):
            if move.stage == "ended":
                if move.was_to_abandon and not move.failure:  # a restore doubts a bundle that lacks the outcome
                    await attempt(self.follower.bundled(self.state.position))
                detail = move.failure or (NEEDLESS if move.target and not move.source else "")
                return await self.settled(s.Operation(operation, "failed" if move.failure else "done", detail))
            return await self.settled(s.Operation(operation, "running", self.state.snapshots.trouble or move.stage))
        if (rebuild := self.state.snapshots.rebuilds.get(operation)) is None:
            raise not_found("operation")
        progress = f"{len(rebuild.shards_done)} of {len(self.state.shards)} shards rebuilt"
        return await self.settled(s.Operation(operation, rebuild.state, rebuild.detail or progress))

    async def cancel_operation(self, grant: s.Grant, operation: str) -> s.Operation:
        """One that has ended stays as it ended."""
        if operation == self.state.snapshots.rebuilding:
            await self.decide(c.EndRebuild(operation, "cancelled", grant.id))
        elif operation == self.state.snapshots.moving:
            if (stage := self.state.snapshots.moves[operation].stage) not in ("copying", "frozen"):
                raise Refused(409, "too_late", "the move has gone too far to be cancelled")
            await self.decide(c.AdvanceArchiveMove(operation, stage, "cancelled"))
        return await self.get_operation(operation)

    async def settled(self, answer: T) -> T:
        """So that no node gives an older answer afterwards."""
        await self._announcer.announce(self.state.position)
        return answer

    def _snapshot(self, name: str) -> s.Snapshot:
        snapshots = self.state.snapshots
        if (snapshot := snapshots.by_id.get(name)) is None:
            raise not_found("snapshot")
        if snapshot.damage and snapshot.state == "ready":
            return s.Snapshot(name, "failed", rfc3339(snapshot.at_ms), self._describe_damage(snapshot))
        detail = snapshot.detail or (snapshots.trouble if snapshot.state != "failed" else "")
        return s.Snapshot(name, snapshot.state, rfc3339(snapshot.at_ms), detail)

    def _describe_damage(self, snapshot: Snapshot) -> str:
        def tenant_of(loss: c.Loss) -> str:
            return self.env.sealer.open_name(self.state.tenants[loss.tenant].sealed_name) if loss.tenant else ""

        losses = "; ".join(describe_loss(loss, tenant_of(loss)) for loss in snapshot.damage.values())
        return f"damaged, and a restore would load all but this: {losses}"
