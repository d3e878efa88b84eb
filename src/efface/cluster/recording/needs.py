"""What checkpoints must cover before a segment may go."""

from collections import Counter
from collections.abc import Iterable, Mapping
from typing import NamedTuple

from efface.bundle.recovery_log.segments import Entry, Record, Stamp
from efface.cluster.control import commands as c
from efface.cluster.control.state import ClusterState
from efface.cluster.recording.calls import Cover

UNCOVERED_BYTES = 512 << 20  # of one shard's entries, in any number of terms. Its next primary must hold them all


class End(NamedTuple):
    """Of a run of the control log's entries. The link is empty if it has none."""

    origin: str
    generation: int
    position: int
    link: bytes


class Needs(NamedTuple):
    stamps: dict[int, Stamp]  # by shard
    ends: list[End]
    sizes: dict[int, int]  # of the entries, by shard

    @classmethod
    def of(cls, records: Iterable[Record]) -> "Needs":
        stamps, ends, sizes = dict[int, Stamp](), list[End](), dict[int, int]()
        for record in records:
            if isinstance(record, Entry):
                stamps[record.shard] = max(stamps.get(record.shard, record.stamp), record.stamp)
                sizes[record.shard] = sizes.get(record.shard, 0) + record.size
            else:
                link = c.link_of(record.entries[-1]) if record.entries else b""
                ends.append(End(record.origin, record.generation, record.last, link))
        return cls(stamps, ends, sizes)

    def are_covered(self, covers: Mapping[int, Cover]) -> bool:
        """The shards' part."""
        return all(shard in covers and stamp <= covers[shard].covered for shard, stamp in self.stamps.items())


def overdue(segments: Iterable[Needs], covers: Mapping[int, Cover]) -> dict[int, Stamp]:
    """The shards that have too much in these segments and in no checkpoint, each with its last entry."""
    sizes, last = Counter[int](), dict[int, Stamp]()
    for needs in segments:
        for shard, stamp in needs.stamps.items():
            if shard not in covers or stamp > covers[shard].covered:
                sizes[shard] += needs.sizes[shard]
                last[shard] = max(last.get(shard, stamp), stamp)
    return {shard: last[shard] for shard, size in sizes.items() if size > UNCOVERED_BYTES}


class Barrier:
    """Tells when checkpoints cover every entry that was begun before it was made, with no need to read them."""

    def __init__(self, state: ClusterState) -> None:
        self._state, self.position = state, state.position
        self._needs = Needs({}, [], {})

    def is_passed(self, covers: Mapping[int, Cover]) -> bool:
        """They must have been asked for since. A term's first cover takes in all earlier terms."""
        state, stamps = self._state, self._needs.stamps
        for shard, cover in covers.items():
            if cover.covered[:2] == (state.bundle.generation, state.shards[shard].term):
                stamps.setdefault(shard, max(cover.appended, cover.covered))
        return len(stamps) == len(state.shards) and self._needs.are_covered(covers)
