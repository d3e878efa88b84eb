"""The folders that a restore is given, and what the operator has agreed to do without."""

from collections.abc import Collection, Sequence
from dataclasses import dataclass
from functools import cached_property

from efface.base.config.settings import NodeConfig
from efface.base.disk import Disk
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
        state = self.log.last_checkpoint() if self.log else ClusterState()
        for entry in self.log.entries(state.position) if self.log else ():
            state.position = entry.position
            for command in entry.commands:
                state.apply(command)
        return state

    @property
    def lost_at(self) -> int:
        """The position of the last loss of acknowledged writes that its data is known to be from after, or 0."""
        return 0 if self.was_doubted else max(self.state.losses.latest_at, self.state.losses.trusted_at)

    @cached_property
    def logged_at_ms(self) -> int:
        """The time of its log's last entry, or 0 if that says nothing of its data."""
        last = self.log.entries(self.state.position - 1) if self.log and not self.was_doubted else ()
        return max((entry.at_ms for entry in last), default=0)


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
