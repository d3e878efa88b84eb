"""What the cluster state knows of times at which replicas may have lost acknowledged writes.

While none has, a record's own head is the whole truth about its subjects and its erasure. The log repeats both
(`LogSubjects`, `LogReached`), and the door heeds what it said before a loss (models/subjects.py).
"""

from collections.abc import Iterable, Sequence

from msgspec import Struct

from efface.cluster.control.commands import Restarted
from efface.cluster.control.model import Shard, without

SAME_HISTORY = 1 << 31  # a disk's stamp never rises by as much, and a replacement's leaps by more (etcd/stamps.py)
OUTDATED = -SAME_HISTORY  # in place of a lost disk's stamp, once it lacks later writes: no disk matches it


class TrustedStart(Struct, array_like=True):
    whole_since: int  # the position of the loss before it
    position: int
    proven_through: int  # all erasures up to this position were proven by then


class Losses(Struct):
    latest_at: int = 0  # a position
    trusted_at: int = 0  # the same, of the last start on the operator's word, or `rescue` since
    trusted_starts: list[TrustedStart] = []
    reloaded_at: dict[int, int] = {}  # by shard: the position at which it last began again from a snapshot
    unmerged: dict[int, tuple[str, ...]] = {}  # by shard: holders that may have writes which the members lack
    write_sets: dict[int, list[tuple[str, ...]]] = {}  # by shard: each write is on all of one set (regrouping.py)
    emptied: dict[int, tuple[str, ...]] = {}  # by shard: holders that came back with nothing, and are not whole again
    incomplete: dict[int, tuple[str, ...]] = {}  # the same of those that lack items. No start ends this, but a load
    outdated: dict[int, tuple[str, ...]] = {}  # the same of those on an old disk
    stamps: dict[int, dict[str, int]] = {}  # by shard and holder: the last of the disk that it lost, until it is whole
    returned: dict[int, dict[str, int]] = {}  # the same of the disk that made way for the lost one, while that is back

    def went_back_at(self, shard: int) -> int:
        """The last position at which all of the shard's replicas may have gone back to older records, or 0."""
        return max(self.reloaded_at.get(shard, 0), self.trusted_at)

    def trust(self, position: int, proven_through: int) -> None:
        self.trusted_starts.append(TrustedStart(max(self.latest_at, self.trusted_at), position, proven_through))
        self.trusted_at = position

    def rescue(self, position: int) -> None:
        """What a fork had logged comes in only here. Trusted folders may lack those writes, so it counts as earlier."""
        if self.trusted_at:
            self.latest_at = self.trusted_at = position

    def lacking(self, shard: int) -> set[str]:
        """The holders that may lack something which they had synced."""
        return {node for each in (self.emptied, self.incomplete, self.outdated) for node in each.get(shard, ())}

    def may_return(self, shard: int) -> tuple[str, ...]:
        """The holders whose lost disk or folder would still be taken back as whole."""
        nodes = self.emptied.get(shard, ()) + self.outdated.get(shard, ())
        return tuple(node for node in dict.fromkeys(nodes) if self.stamps.get(shard, {}).get(node) != OUTDATED)

    def outdate(self, shard: int, nodes: Iterable[str]) -> None:
        for node in nodes:
            self.stamps.setdefault(shard, {})[node] = OUTDATED
            self.returned.get(shard, {}).pop(node, None)
            _note(self.outdated, shard, node, True)

    def reload(self, shards: Iterable[int], position: int) -> None:
        self.latest_at = position
        for shard in shards:
            self.reloaded_at[shard] = position
            for by_shard in self.unmerged, self.write_sets, self.emptied, self.incomplete, self.outdated, self.stamps:
                by_shard.pop(shard, None)
            self.returned.pop(shard, None)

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
            is_holder = start.node in shard.holders
            if start.lost_stamp and is_holder:
                self._note_lost_stamp(start, number)
            if number not in lacks and self._is_back(start, number):
                for by_shard in self.emptied, self.outdated:
                    _note(by_shard, number, start.node, False)
                if start.lost_stamp and is_holder:
                    self.returned.setdefault(number, {}).setdefault(start.node, start.lost_stamp)
            elif start.is_blank and is_holder:
                _note(self.emptied if number in lacks else self.outdated, number, start.node, True)
                self.returned.get(number, {}).pop(start.node, None)

    def _note_lost_stamp(self, start: Restarted, shard: int) -> None:
        """A disk that is put back leaps too. It is known by its new stamp only if that has been heard."""
        stamps, returned = self.stamps.setdefault(shard, {}), self.returned.get(shard, {})
        if start.node in returned and start.lost_stamp >= returned[start.node] + SAME_HISTORY:
            del stamps[start.node], returned[start.node]
        stamps.setdefault(start.node, start.lost_stamp)

    def _is_back(self, start: Restarted, shard: int) -> bool:
        """Whether these are the files that the node lost. Where only their folder went, its manifest judges them."""
        if last := self.stamps.get(shard, {}).get(start.node):
            return last <= start.stamp < last + SAME_HISTORY
        return start.node in self.emptied.get(shard, ())

    def note_files(self, shard: int, node: str, lacks_items: bool) -> None:
        _note(self.incomplete, shard, node, lacks_items)

    def filled(self, shard: int, nodes: Sequence[str]) -> None:
        for node in nodes:
            for by_shard in self.emptied, self.incomplete, self.outdated:
                _note(by_shard, shard, node, False)
        for stamps in self.stamps, self.returned:
            if left := {node: stamp for node, stamp in stamps.pop(shard, {}).items() if node not in nodes}:
                stamps[shard] = left

    def merged(self, shard: int, node: str) -> None:
        if left := without(self.unmerged.pop(shard, ()), node):
            self.unmerged[shard] = left


def _note(by_shard: dict[int, tuple[str, ...]], shard: int, node: str, is_listed: bool) -> None:
    if nodes := without(by_shard.pop(shard, ()), node) + (node,) * is_listed:
        by_shard[shard] = nodes
