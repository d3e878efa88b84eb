"""A primary's links to the other members of its shard, as of one epoch. reconfiguring.py decides who those are."""

from collections.abc import Callable, Container, Iterable

from efface.base.room import Room, room_on
from efface.cluster.control.holders import Role
from efface.shard.replica import Replica
from efface.shard.replication.commit import Commits
from efface.shard.replication.peer_stream import PeerStream
from efface.shard.replication.steering import needed


class Members:
    def __init__(self, replica: Replica, commits: Commits, on_synced: Callable[[], None]) -> None:
        self._replica, self._term, self._commits, self._on_synced = replica, replica.shard.term, commits, on_synced
        self.links: dict[str, PeerStream] = {}
        self.awaited: list[PeerStream] = []  # all but the learners
        self.epoch = -1
        self.configured_at = 0  # a position of the log that has the epoch
        self._confirmable_at_epoch = self._link_count = 0

    @property
    def match_log(self) -> bool:
        return self._replica.shard.epoch == self.epoch

    def relink(self) -> tuple[list[PeerStream], list[PeerStream]]:
        """Takes up the log's epoch. Returns the links that have ended, and the new ones."""
        replica, shard, commits = self._replica, self._replica.shard, self._commits
        self.epoch, self.configured_at = shard.epoch, replica.state.position
        self._confirmable_at_epoch = commits.confirmable
        # A merge that is under way must not go on once writes have begun without its member.
        restarted = [link.node for link in self.awaited if link.node in shard.learners and not link.reconciled]
        ended = [self.links.pop(node) for node in list(self.links) if node not in shard.members or node in restarted]
        begun = []
        for node in self.others(shard.members):
            if node not in self.links:
                self._link_count += 1
                self.links[node] = link = PeerStream(replica, self._term, self._link_count, node, self._on_synced)
                link.synced, link.is_due_a_copy = commits.committed, self.is_due_a_copy(node)
                for waiting in commits.uncommitted:
                    link.push(*waiting)
                begun.append(link)
        self.awaited = [link for node, link in self.links.items() if node in shard.writers]
        return ended, begun

    def others(self, nodes: Iterable[str]) -> list[str]:
        return [node for node in nodes if node != self._replica.env.node]

    @property
    def can_commit(self) -> bool:
        return self.match_log and len(self._replica.shard.writers) >= self._replica.state.min_disks

    @property
    def are_trusted_copied(self) -> bool:
        trusted = self._replica.shard.trusted
        return all(link.is_copied or link.node not in trusted for link in self.awaited)

    @property
    def are_trusted_reconciled(self) -> bool:
        return all(self.links[node].reconciled for node in self.others(self._replica.shard.trusted))

    @property
    def has_silent_trusted(self) -> bool:
        return any(link.is_silent and link.node in self._replica.shard.trusted for link in self.awaited)

    def keeps_up(self, link: PeerStream) -> bool:
        """False for a former learner, until it has the writes that were acknowledged without it and shows them."""
        return link.synced >= self._commits.committed and link.confirmed >= self._confirmable_at_epoch

    def unmerged(self) -> list[str]:
        """After a start with a bare majority, or of a replica that went on alone (cluster/control/holders.py)."""
        shard, usable = self._replica.shard, self._replica.state.usable
        return [node for node in shard.unmerged if node in shard.holders and usable(node)]

    def may_have_more(self) -> list[str]:
        """The holders that may have writes which the primary lacks."""
        replica = self._replica
        return [*self.unmerged(), *(node for node in replica.uncompared if node in replica.shard.holders)]

    def needed(self) -> list[str]:
        return needed(self._replica.shard, self._replica.state.min_disks, self.may_have_more())

    def is_spare(self, node: str) -> bool:
        return self._replica.shard.holder(node).role is Role.JOINING and node not in self.needed()

    def is_due_a_copy(self, node: str, spares_to_fill: Container[str] = ()) -> bool:
        return node not in self._replica.shard.out_of_space and (node in spares_to_fill or not self.is_spare(node))

    def rooms(self) -> dict[str, Room]:
        """On each member's disk, the primary's too."""
        env, rooms = self._replica.env, {node: link.room for node, link in self.links.items() if link.room}
        return {env.node: room_on(env.disk, is_short_of_memory=env.is_short_of_memory())} | rooms
