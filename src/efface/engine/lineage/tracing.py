"""Verification's own view of lineage, from stored heads alone. It shares no state with the graph that hides."""

from collections.abc import Callable, Sequence

from efface.engine.lineage.encoding import Numbers, decode
from efface.engine.lineage.sources import Lineage, Ref, name_of


class Tracing:
    """Follows each lineage back to its records. What cannot be followed all the way may hide anything."""

    def __init__(self) -> None:
        self._sound: set[Ref] = set()  # those whose own records may be used
        self._citing: dict[Ref, list[Ref]] = {}

    def add(self, key: bytes, lineages: Sequence[Lineage], may_use: Callable[[Numbers], bool]) -> list[Numbers]:
        """Returns the records that it has relied on."""
        relied = []
        for lineage in lineages:
            if may_use(numbers := decode(lineage.records)):
                relied.append(numbers)
                self._sound.add(ref := lineage.ref(key))
                if lineage.parents:
                    self._citing[ref] = lineage.cited()
        return relied

    def remove(self, key: bytes, lineages: Sequence[Lineage]) -> list[Numbers]:
        """Returns the records that it no longer relies on."""
        known = [lineage for lineage in lineages if lineage.ref(key) in self._sound]
        for lineage in known:
            self._sound.remove(ref := lineage.ref(key))
            self._citing.pop(ref, None)
        return [decode(lineage.records) for lineage in known]

    def traceable(self) -> set[Ref]:
        found = self._sound.difference(self._citing)
        for ref in sorted(self._citing, key=name_of):  # a lineage's name is later than all that it cites
            if found.issuperset(self._citing[ref]):
                found.add(ref)
        return found
