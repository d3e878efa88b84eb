"""The lineages of one slice's artifacts, joined up: what an erasure reaches, and what has yet to find its ancestors.

A lineage is
- *dead* if one of its records is, or one that it cites is dead or has been given up, or its artifact is purged;
- else *waiting* while any ancestor has yet to reach this replica, since no erasure could find it;
- else *whole*.

That is worked out when something changes and passed down to the children, so no read ever walks the graph.
"""

from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass
from sys import getsizeof

import numpy as np

from efface.base.items import Head
from efface.engine.lineage.ancestry import Ancestry
from efface.engine.lineage.edges import Edges
from efface.engine.lineage.encoding import Numbers, decode
from efface.engine.lineage.sources import REF_BYTES, Lineage, Ref, key_of, name_of, parents_first, unpack
from efface.engine.table import Table


@dataclass(slots=True)
class _Lack:
    records: Numbers
    parents: set[Ref]


class LineageGraph:
    __slots__ = (
        *("_absent", "_by_number", "_citations", "_completed", "_current", "_dead", "_earlier", "_fallen", "_heads"),
        *("_records", "_released", "_waiting"),
    )

    def __init__(self, heads: Table) -> None:
        self._heads = heads
        self._current: dict[bytes, Ref] = {}  # by artifact
        self._earlier: dict[bytes, list[Ref]] = {}
        self._records, self._citations = Ancestry(), Edges()
        self._dead: set[Ref] = set()
        self._waiting: dict[Ref, _Lack] = {}
        self._by_number: dict[int, list[Ref]] = {}  # each waiting one, under one of the records that it lacks
        self._absent: dict[bytes, set[Ref]] = {}  # by artifact: what is cited and is not here yet
        self._released: dict[Ref, int] = {}  # the seqno at which a living child last ceased to cite it
        self._fallen: list[Ref] = []
        self._completed: list[Ref] = []

    # Questions

    def reached(self, numbers: Numbers | Sequence[int]) -> set[bytes]:
        """The artifacts that descend from any of these records, dead ones too."""
        return self._artifacts(self._citations.below(self._records.reached(numbers)))

    def is_waiting(self, artifact: bytes) -> bool:
        return bool(self._waiting) and self._current.get(artifact) in self._waiting

    def citable(self, artifact: bytes) -> Ref | None:
        """None for one of an earlier release, whose lineage has no name yet."""
        return ref if (ref := self._current.get(artifact)) and name_of(ref) else None

    def needed(self, artifact: bytes, is_final: Callable[[int], bool]) -> set[Ref]:
        """Its lineages that a living child cites, or did until a change that is not final: that child may come back."""
        return {
            ref
            for ref in self._refs_of(artifact)
            if not all(map(self._dead.__contains__, self._citations.children(ref)))
            or (ref in self._released and ref not in self._dead and not is_final(self._released[ref]))
        }

    def doomed(self, heads: Sequence[Head]) -> set[tuple[bytes, int]]:
        """The keys and seqnos of those of these artifacts that would be dead if all were entered."""
        dead, seqnos, doomed = dict[Ref, bool](), {head.key: head.seqno for head in heads}, set()

        def is_lost(ref: Ref) -> bool:
            if ref in dead:
                return dead[ref]
            return name_of(ref) <= seqnos[key_of(ref)] if key_of(ref) in seqnos else self._is_lost(ref)

        lineages = parents_first(heads)
        listed = [lineage.records for lineage, head, is_current in lineages if not (is_current and head.purged)]
        any_dead = bool(
            listed and self._heads.dead_numbers and self._heads.tally(np.concatenate(list(map(decode, listed))))[1]
        )
        for lineage, head, is_current in lineages:
            is_dead = dead[lineage.ref(head.key)] = (
                (is_current and head.purged)
                or any(map(is_lost, lineage.cited()))
                or (any_dead and self._heads.tally(decode(lineage.records))[1] > 0)
            )
            if is_dead and is_current:
                doomed.add((head.key, head.seqno))
        return doomed

    def orphans(self, heads: Iterable[Head]) -> set[bytes]:
        """The artifacts that lack an ancestor, as far as these heads show."""
        lost = [each.ref(head.key) for head in heads for each in unpack(head.sources) if self._lacks_parents(each)]
        return self._artifacts(self._citations.below(lost, self._dead))

    def lacks_ancestors(self, head: Head) -> bool:
        """Whether it would have to wait if it were entered, among others that do not."""
        return any(map(self._lacks_parents, unpack(head.sources)))

    def _lacks_parents(self, lineage: Lineage) -> bool:
        numbers = decode(lineage.records)
        absent = (ref for ref in lineage.cited() if not self._has(ref))
        return sum(self._heads.tally(numbers)) < len(numbers) or not all(map(self._is_lost, absent))

    def _artifacts(self, refs: Iterable[Ref]) -> set[bytes]:
        current = self._current
        return {key for ref in refs if current.get(key := key_of(ref)) == ref}

    def _has(self, ref: Ref) -> bool:
        return self._current.get(key := key_of(ref)) == ref or ref in self._earlier.get(key, ())

    def _is_lost(self, ref: Ref) -> bool:
        """Dead, or given up by its artifact, which happens only once nothing alive cites it."""
        if self._has(ref):
            return ref in self._dead
        return (head := self._heads.get(key_of(ref))) is not None and head.seqno >= name_of(ref)

    # Changes

    def enter(self, key: bytes, head: Head) -> None:
        """In place of what the artifact had. The table has the head already."""
        lineages = unpack(head.sources) if head.sources else []
        refs = [lineage.ref(key) for lineage in lineages]
        # One with no name may differ from the last that had none.
        kept = {ref: ref for ref in self._refs_of(key) if ref in refs and name_of(ref)}
        self._take_out(key, kept, head.seqno)
        refs = [kept.get(ref, ref) for ref in refs]
        if refs:
            self._current[key] = refs[0]
        if refs[1:]:
            self._earlier[key] = refs[1:]
        for ref, lineage in zip(reversed(refs), reversed(lineages), strict=True):
            is_purged = head.purged and ref is refs[0]
            if ref not in kept:
                self._add(ref, lineage, is_purged)
            elif is_purged:
                self._kill([ref])
            elif ref in self._dead:  # an earlier copy was purged here, for a cause that the shard never committed
                self._dead.remove(ref)
                self._judge(ref, decode(lineage.records))
        if absent := self._absent.pop(key, None):
            absent.difference_update(refs)
            given_up = {ref for ref in absent if name_of(ref) <= head.seqno}
            self._kill(child for ref in given_up for child in self._citations.children(ref))
            if absent := absent - given_up:
                self._absent[key] = absent

    def remove(self, key: bytes) -> None:
        self._take_out(key, {}, 0)

    def _refs_of(self, key: bytes) -> list[Ref]:
        return [self._current[key], *self._earlier.get(key, ())] if key in self._current else []

    def _take_out(self, key: bytes, kept: dict[Ref, Ref], seqno: int) -> None:
        for ref in self._refs_of(key):
            if ref not in kept:
                if ref not in self._dead:
                    self._released |= dict.fromkeys(filter(self._has, self._citations.parents(ref)), seqno)
                    self._kill(self._citations.children(ref))
                self._records.remove(ref)
                self._citations.remove(ref)
                self._dead.discard(ref)
                self._waiting.pop(ref, None)
                self._released.pop(ref, None)
        self._current.pop(key, None)
        self._earlier.pop(key, None)

    def _add(self, ref: Ref, lineage: Lineage, is_purged: bool) -> None:
        numbers = decode(lineage.records)
        self._records.set(ref, numbers)
        if lineage.parents:
            own = self._current.get  # so that all that names a lineage shares one object
            parents = [known if (known := own(key_of(each))) == each else each for each in lineage.cited()]
            self._citations.link(ref, parents)
            for parent in filter(self._released.__contains__, parents if self._released else ()):
                del self._released[parent]
        if is_purged:
            self._kill([ref])
        else:
            self._judge(ref, numbers)

    def _judge(self, ref: Ref, numbers: Numbers) -> None:
        parents, (alive, dead) = self._citations.parents(ref), self._heads.tally(numbers)
        if dead or any(map(self._is_lost, parents)):
            self._kill([ref])
            return
        absent = [parent for parent in parents if not self._has(parent)]
        for parent in absent:
            self._absent.setdefault(key_of(parent), set()).add(parent)
        lack = _Lack(numbers if alive < len(numbers) else numbers[:0], {*absent, *(self._waiting.keys() & parents)})
        self._waiting[ref] = lack
        self._look_again(ref)

    def _look_again(self, ref: Ref) -> None:
        if lack := self._waiting.get(ref):
            if len(lack.records):
                lack.records = lack.records[self._heads.rows_numbered(lack.records) == 0]
            if len(lack.records):  # the middle one halves the rest, whether the oldest come first or the newest
                self._by_number.setdefault(int(lack.records[len(lack.records) // 2]), []).append(ref)
            elif not lack.parents:
                self._complete(ref)

    def _complete(self, first: Ref) -> None:
        queue = [first]
        while queue:
            del self._waiting[ref := queue.pop()]
            self._completed.append(ref)
            for child in self._citations.children(ref):
                if (lack := self._waiting.get(child)) and ref in lack.parents:
                    lack.parents.remove(ref)
                    if not lack.parents and not len(lack.records):
                        queue.append(child)

    def _kill(self, refs: Iterable[Ref]) -> None:
        dying = self._citations.below(refs, self._dead)
        self._dead |= dying
        self._fallen += dying
        for ref in self._waiting.keys() & dying:
            del self._waiting[ref]

    def note_records(self, numbers: Iterable[int] | None = None) -> None:
        """These have been entered, or else any may have. Those that came dead must go to `kill` too."""
        for number in list(self._by_number) if numbers is None else numbers if self._by_number else ():
            for ref in self._by_number.pop(number, ()):
                self._look_again(ref)

    def kill(self, numbers: Numbers) -> set[bytes]:
        """These records have died. Returns what `reached` would."""
        reached = self._citations.below(self._records.reached(numbers)) if len(numbers) else set()
        self._dead |= reached
        for ref in self._waiting.keys() & reached:
            del self._waiting[ref]
        return self._artifacts(reached)

    def take_changes(self) -> tuple[set[bytes], set[bytes]]:
        """The artifacts that have died of other artifacts' coming and going, and those that have become whole."""
        fallen, completed = self._fallen, self._completed
        self._fallen, self._completed = [], []
        whole = (ref for ref in completed if ref not in self._dead and ref not in self._waiting)
        return self._artifacts(filter(self._dead.__contains__, fallen)), self._artifacts(whole)

    @property
    def nbytes(self) -> int:
        """Apart from the artifacts' keys, which the catalog holds anyway."""
        tables = self._current, self._earlier, self._dead, self._waiting, self._by_number, self._absent, self._released
        refs = len(self._current) + sum(map(len, self._earlier.values()))
        own = sum(map(getsizeof, (self, *tables, self._fallen, self._completed))) + refs * getsizeof(bytes(REF_BYTES))
        return own + self._records.nbytes + self._citations.nbytes
