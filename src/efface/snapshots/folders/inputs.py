"""The folders that a restore is given, and what the operator has agreed to do without."""

from collections.abc import Collection, Sequence
from dataclasses import dataclass
from functools import cached_property

from efface.base.config.settings import NodeConfig
from efface.base.disk import Disk
from efface.cluster.control import commands as c
from efface.cluster.control.local_log import LocalLog
from efface.cluster.control.state import ClusterState

SNAPSHOTS, BUNDLE = "snapshots", "bundle"  # `--without` takes these beside the nodes' names


@dataclass(frozen=True)
class Folder:
    path: str  # as the operator gave it
    cluster: str
    node: str
    disk: Disk
    log: LocalLog | None  # None if it is missing or damaged
    was_doubted: bool = False  # at its node's last start, which may have fetched a log that is ahead of the data
    longer_log: LocalLog | None = None  # with the entries that only its etcd had synced

    @cached_property
    def state(self) -> ClusterState:
        """What the node knew when the folder was last written."""
        return self._replayed(self.log.last_checkpoint() if self.log else ClusterState())

    @cached_property
    def state_at_stop(self) -> ClusterState:
        """The same, but from before its node handed its shards over, if it was stopping."""
        if not (self.log and (node := self.state.nodes.get(self.node)) and node.stopping):
            return self.state
        stopping, position = c.Stopping(self.node, node.boot), 0
        for entry in self.log.entries(0):
            if any(isinstance(command, c.Restarted) and command.node == self.node for command in entry.commands):
                position = 0
            elif stopping in entry.commands:
                position = position or entry.position
        checkpoint = self.log.last_checkpoint()
        return self._replayed(checkpoint if checkpoint.position < position else ClusterState(), position)

    def _replayed(self, state: ClusterState, until: int | None = None) -> ClusterState:
        """The entry at `until` gives it only its position."""
        for entry in self.log.entries(state.position) if self.log else ():
            state.position = entry.position
            if entry.position == until:
                break
            for command in entry.commands:
                state.apply(command)
        return state

    @property
    def lost_at(self) -> int:
        """The position of the last loss of acknowledged writes that its data is known to be from after, or 0."""
        return 0 if self.was_doubted else max(self.state.losses.latest_at, self.state.losses.trusted_at)

    def logged_at_ms(self, position: int) -> int:
        """The time of an entry of its log, or 0 if that says nothing of its data."""
        entries = self.log.entries(position - 1) if self.log and not self.was_doubted else ()
        return next((entry.at_ms for entry in entries), 0)


@dataclass(frozen=True)
class Inputs:
    folders: Sequence[Folder]
    without: Collection[str] = ()
    given_up: Collection[int] = ()
    config: NodeConfig | None = None  # of any node. Without a bundle, only this has the cluster's secrets

    @property
    def logs(self) -> list[LocalLog]:
        """The furthest first, since that one prevails if they have forked beyond the bundle's."""
        logs = {log: one.state.bundle.generation for one in self.folders if (log := one.longer_log or one.log)}
        return sorted(logs, key=lambda log: (-logs[log], -log.tip().position))
