"""What the cluster state knows of times at which replicas may have lost acknowledged writes.

While none has, a record's own head is the whole truth about its subjects and its erasure. The log repeats both
(`LogSubjects`, `LogReached`), and the door heeds what it said before a loss (models/subjects.py). So a change of
subjects that was logged and then refused does nothing in a cluster that has lost nothing.
"""

from collections.abc import Iterable, Sequence

from msgspec import Struct

from efface.cluster.control.commands import Restarted
from efface.cluster.control.model import Shard, without


class Losses(Struct):
    latest_at: int = 0  # a position
    reloaded_at: dict[int, int] = {}  # by shard: the position at which it last began again from a snapshot
    unmerged: dict[int, tuple[str, ...]] = {}  # by shard: holders that may have writes which the members lack
    write_sets: dict[int, list[tuple[str, ...]]] = {}  # by shard: each write is on all of one set (regrouping.py)
    emptied: dict[int, tuple[str, ...]] = {}  # by shard: holders that lost whole files, and are not whole again

    def reload(self, shards: Iterable[int], position: int) -> None:
        self.latest_at = position
        for shard in shards:
            self.reloaded_at[shard] = position
            for by_shard in self.unmerged, self.write_sets, self.emptied:
                by_shard.pop(shard, None)

    def doubt(self, node: str, shards: Sequence[Shard], position: int) -> None:
        """The node's disk may be old. So the other holders are merged when they are back, and never overwritten."""
        self.latest_at = position
        for number, shard in enumerate(shards):
            if node in shard.holders:
                self.owe_merge(number, shard, without(shard.holders, node))

    def owe_merge(self, number: int, shard: Shard, nodes: Iterable[str]) -> None:
        holders = (node for node in nodes if node in shard.holders)
        self.unmerged[number] = tuple(dict.fromkeys((*self.unmerged.get(number, ()), *holders)))

    def note_disk(self, start: Restarted, shards: Sequence[Shard]) -> None:
        lacks = set(start.lacks)
        for number, shard in enumerate(shards):
            if number not in lacks:
                self.filled(number, [start.node])
            elif start.is_blank and start.node in shard.holders:
                self.empty(number, start.node)

    def empty(self, shard: int, node: str) -> None:
        self.emptied[shard] = (*without(self.emptied.get(shard, ()), node), node)

    def filled(self, shard: int, nodes: Sequence[str]) -> None:
        if left := tuple(node for node in self.emptied.pop(shard, ()) if node not in nodes):
            self.emptied[shard] = left

    def merged(self, shard: int, node: str) -> None:
        if left := without(self.unmerged.pop(shard, ()), node):
            self.unmerged[shard] = left
