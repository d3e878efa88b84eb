"""What the cluster state knows of snapshots: which exist, whether their archive is a custodian, and rebuilds."""

from typing import Literal

from msgspec import Struct

from efface.cluster.control import commands as c

CUSTODIAN = "snapshots"
REBUILDS_KEPT = 100


class Snapshot(Struct):
    number: int  # rises; the archive knows a snapshot by it
    at_ms: int
    scheduled: bool
    state: Literal["running", "ready", "failed"] = "running"
    detail: str = ""
    ranges: dict[bytes, tuple[tuple[int, ...], tuple[int, ...]]] = {}  # starts and owners of tenants moved since


class Rebuild(Struct):
    snapshot: str
    state: Literal["running", "done", "failed"] = "running"
    detail: str = ""
    shards_done: list[int] = []


class Snapshots(Struct):
    by_id: dict[str, Snapshot] = {}  # oldest first
    taken: int = 0
    last_scheduled_ms: int = 0
    marker: str = ""  # set while the archive is a custodian; an object of this name shows that a node sees it
    trouble: str = ""
    rebuilds: dict[str, Rebuild] = {}
    restored_at: int = 0  # the position of the latest restore
    restoring: str = ""  # the snapshot that a restored cluster is loading

    @property
    def kept(self) -> list[int]:
        """The snapshots that may have bytes in the archive."""
        return [snapshot.number for snapshot in self.by_id.values() if snapshot.state != "failed"]

    @property
    def taking(self) -> str | None:
        return next((name for name, snapshot in self.by_id.items() if snapshot.state == "running"), None)

    @property
    def rebuilding(self) -> str | None:
        return next((name for name, rebuild in self.rebuilds.items() if rebuild.state == "running"), None)

    def is_ready(self, snapshot: str) -> bool:
        return snapshot in self.by_id and self.by_id[snapshot].state == "ready"

    def in_use(self, snapshot: str) -> bool:
        operation = self.rebuilding
        return snapshot == self.restoring or (operation is not None and self.rebuilds[operation].snapshot == snapshot)

    def predates_move(self, tenant: bytes) -> bool:
        """Whether a snapshot may hold one of the tenant's records under a shard that no longer owns it."""
        return any(tenant in snapshot.ranges for snapshot in self.by_id.values())

    def apply(self, command: c.SnapshotCommand) -> None:
        match command:
            case c.TakeSnapshot() if command.id not in self.by_id:
                self.taken += 1
                self.by_id[command.id] = Snapshot(self.taken, command.at_ms, command.by is None)
                if command.by is None:
                    self.last_scheduled_ms = command.at_ms
            case c.EndSnapshot() if command.id == self.taking:
                snapshot = self.by_id[command.id]
                snapshot.state, snapshot.detail = "failed" if command.failure else "ready", command.failure
            case c.DeleteSnapshot() if not self.in_use(command.id):
                self.by_id.pop(command.id, None)
            case c.OpenArchive() if not self.marker:
                self.marker = command.marker
            case c.CloseArchive() if command.taken == self.taken and not self.kept:
                self.marker = ""
            case c.ArchiveTrouble():
                self.trouble = command.reason
            case c.StartRebuild() if self.is_ready(command.snapshot) and not self.rebuilding and not self.restoring:
                self.rebuilds.setdefault(command.id, Rebuild(command.snapshot))
                if len(self.rebuilds) > REBUILDS_KEPT:
                    del self.rebuilds[next(iter(self.rebuilds))]
            case c.RebuiltShard() if command.id == self.rebuilding:
                rebuild = self.rebuilds[command.id]
                rebuild.shards_done = sorted({*rebuild.shards_done, command.shard})
            case c.EndRebuild() if command.id == self.rebuilding:
                rebuild = self.rebuilds[command.id]
                rebuild.state, rebuild.detail = "failed" if command.failure else "done", command.failure
            case c.RestoreLoaded():
                self.restoring = ""
        if not self.marker and not self.taking:  # nobody keeps the archive then, so nobody would take a report back
            self.trouble = ""

    def restore(self, command: c.Restored, position: int) -> None:
        self.by_id = {name: snapshot for name, snapshot in self.by_id.items() if name in command.whole}
        for snapshot in self.by_id.values():
            snapshot.state = "ready"
        if operation := self.rebuilding:
            self.apply(c.EndRebuild(operation, "the cluster was lost"))
        self.marker, self.trouble = command.marker, ""
        self.restored_at, self.restoring = position, command.snapshot
