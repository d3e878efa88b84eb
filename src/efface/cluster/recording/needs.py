"""What checkpoints must cover before a segment may go."""

from collections.abc import Iterable, Mapping
from typing import NamedTuple

from efface.bundle.recovery_log.segments import Entry, Record, Stamp
from efface.cluster.control import commands as c
from efface.cluster.control.state import ClusterState
from efface.cluster.recording.calls import Cover


class End(NamedTuple):
    """Of a run of the control log's entries. The link is empty if it has none."""

    origin: str
    generation: int
    position: int
    link: bytes


class Needs(NamedTuple):
    stamps: dict[int, Stamp]  # by shard
    ends: list[End]

    @classmethod
    def of(cls, records: Iterable[Record]) -> "Needs":
        stamps, ends = dict[int, Stamp](), list[End]()
        for record in records:
            if isinstance(record, Entry):
                stamps[record.shard] = max(stamps.get(record.shard, record.stamp), record.stamp)
            else:
                link = c.link_of(record.entries[-1]) if record.entries else b""
                ends.append(End(record.origin, record.generation, record.last, link))
        return cls(stamps, ends)

    def are_covered(self, covers: Mapping[int, Cover]) -> bool:
        """The shards' part."""
        return all(shard in covers and stamp <= covers[shard].covered for shard, stamp in self.stamps.items())


class Barrier:
    """Tells when checkpoints cover every entry that was begun before it was made, with no need to read them."""

    def __init__(self, state: ClusterState) -> None:
        self._state, self.position = state, state.position
        self._needs = Needs({}, [])

    def is_passed(self, covers: Mapping[int, Cover]) -> bool:
        """They must have been asked for since. A term's first cover takes in all earlier terms."""
        state, stamps = self._state, self._needs.stamps
        for shard, cover in covers.items():
            if cover.covered[:2] == (state.bundle.generation, state.shards[shard].term):
                stamps.setdefault(shard, max(cover.appended, cover.covered))
        return len(stamps) == len(state.shards) and self._needs.are_covered(covers)
