"""The lineages of one slice's artifacts, joined up: what an erasure reaches, and what has yet to find its ancestors.

A lineage is
- *dead* if one of its records is, or one that it cites is dead or has been given up by its artifact;
- *incomplete* while an ancestor has yet to reach this replica, since no erasure of that ancestor could find it.

These pass down to the children when something changes, so no read ever walks the graph. They can also end, since a
replica that is compared with its primary may get an older version of an item in place of its own.
"""

from collections.abc import Callable, Iterable, Mapping, Sequence
from itertools import filterfalse
from sys import getsizeof
from typing import NamedTuple

import numpy as np

from efface.base.items import Head
from efface.engine.lineage.ancestry import Ancestry
from efface.engine.lineage.edges import Edges, generations, with_descendants
from efface.engine.lineage.encoding import Numbers, decode
from efface.engine.lineage.sources import Lineage, Ref, by_ref, key_of, unpack
from efface.engine.table import Table


class Verdict(NamedTuple):
    is_dead: bool = False
    is_incomplete: bool = False


_WHOLE, _DEAD, _INCOMPLETE = Verdict(), Verdict(is_dead=True), Verdict(is_incomplete=True)


class _Flaw:
    """The lineages that have a flaw of their own, or that descend from one which has."""

    __slots__ = ("_citations", "causes", "changed", "own")

    def __init__(self, citations: Edges[Ref]) -> None:
        self._citations = citations
        self.own: dict[Ref, None] = {}
        self.causes: dict[Ref, int] = {}  # one for itself, and one for each flawed lineage that it cites
        self.changed: list[Ref] = []

    def set_own(self, ref: Ref, is_flawed: bool) -> None:
        if is_flawed and ref not in self.own:
            self.add_own([ref])
        elif not is_flawed and ref in self.own:
            del self.own[ref]
            self.count([ref], -1)

    def add_own(self, refs: list[Ref]) -> None:
        self.own |= dict.fromkeys(refs)
        self.count(refs, 1)

    def count(self, refs: list[Ref], by: int) -> None:
        """Adds a cause to each of them, or takes one away."""
        causes, children = self.causes, self._citations.children
        while refs:
            ref = refs.pop()
            count = causes[ref] = causes.get(ref, 0) + by
            if count == (by > 0):  # it has gained its first cause, or lost its last
                if not count:
                    del causes[ref]
                self.changed.append(ref)
                refs += children.get(ref, ())
        if not causes:  # a dict that is emptied key by key keeps its size
            causes.clear()
            self.own.clear()


class LineageGraph:
    __slots__ = (
        *("_absent", "_artifact_of", "_ancestry", "_awaited", "_citations", "_current", "_dead", "_heads"),
        *("_incomplete", "_flaws", "_records", "_released", "_retained"),
    )

    def __init__(self, heads: Table) -> None:
        self._heads = heads
        self._current: dict[bytes, Ref] = {}  # by artifact
        self._artifact_of: dict[Ref, bytes] = {}  # the reverse, which spares an erasure a slice and a hash for each
        self._retained: dict[bytes, dict[Ref, None]] = {}
        self._absent: dict[bytes, dict[Ref, int]] = {}  # by artifact: what is cited and not here, with its `read_at`
        self._ancestry, self._citations = Ancestry(), Edges[Ref]()
        self._dead, self._incomplete = self._flaws = [_Flaw(self._citations) for _ in _WHOLE]
        self._records: dict[Ref, bytes] = {}  # of those that are retained or lack a record, to judge them again
        self._awaited = Edges[int]()  # for each of those that is flawed, a record whose arrival would matter
        self._released: dict[Ref, int] = {}  # the seqno at which a living child last ceased to cite it

    # Questions

    def reached(self, numbers: Numbers | Sequence[int]) -> set[bytes]:
        """The artifacts that descend from any of these records, dead ones too."""
        return self._artifacts(with_descendants(self._citations, self._ancestry.reached(numbers)))

    def made_from(self, artifact: bytes, children: Mapping[bytes, Iterable[bytes]]) -> set[bytes]:
        """The artifacts that descend from any version of this one, dead ones too, and itself.

        `children` name their parents by id, and may have read another version. So they count only where nothing is
        cited: a child may hold a copy of this one's lineage, and an earlier release's lineage cites no parent.
        """
        found, direct = {artifact}, list(children.get(artifact, ()))
        refs = {*self._refs_of(artifact), *filter(None, map(self.current, direct))}
        refs.update(ref for child in direct for ref in self._copies_in(child))
        while refs:
            found |= (fresh := self._artifacts(with_descendants(self._citations, refs)) - found)
            below = (self.current(child) for key in fresh for child in children.get(key, ()) if child not in found)
            refs = {ref for ref in below if ref and not self.cited_by(ref)}
        return found

    def _copies_in(self, artifact: bytes) -> list[Ref]:
        """Of full parents' lineages (shard/writes/citing.py), which its own cite under its own key."""
        return [ref for own in self._refs_of(artifact) for ref in self.cited_by(own) if key_of(ref) == artifact]

    def is_used(self, number: int) -> bool:
        """Whether any artifact descends from the record. It walks no further than to the first."""
        return any(map(self._artifacts, generations(self._citations, self._ancestry.reached([number]))))

    def current(self, artifact: bytes) -> Ref | None:
        return self._current.get(artifact)

    def cited_by(self, ref: Ref) -> tuple[Ref, ...]:
        return self._citations.parents.get(ref, ())

    def retained_records(self, ref: Ref) -> bytes:
        return self._records.get(ref, b"")

    def retains_any(self, artifact: bytes) -> bool:
        return artifact in self._retained

    def is_incomplete(self, artifact: bytes) -> bool:
        return self._current.get(artifact) in self._incomplete.causes

    def needed(self, artifact: bytes, is_final: Callable[[int], bool]) -> set[Ref]:
        """Its lineages that a living child cites, or cited until a change that is not final and so may be undone."""
        dead, released = self._dead.causes, self._released

        def is_cited(ref: Ref) -> bool:
            has_living_child = not all(map(dead.__contains__, self._citations.children.get(ref, ())))
            return has_living_child or (ref in released and not is_final(released[ref]))

        return {ref for ref in self._refs_of(artifact) if ref not in dead and is_cited(ref)}

    def is_cited_after(self, artifact: bytes, seqno: int) -> bool:
        """Whether an artifact with a later seqno cites one of its lineages."""
        children = (child for ref in self._refs_of(artifact) for child in self._citations.children.get(ref, ()))
        return any(self._heads[key_of(child)].seqno > seqno for child in children)

    def judge(self, artifact: Head) -> Verdict:
        """What its current lineage would be if it were entered."""
        current, *retained = unpack(artifact.sources)
        if not current.citations:
            return self._judge_records(decode(current.records))
        held, verdicts = {lineage.ref(artifact.key): lineage for lineage in retained}, set[Verdict]()
        queue, seen = [current], set[Ref]()
        while queue:
            lineage = queue.pop()
            verdicts.add(self._judge_records(decode(lineage.records)) if lineage.records else _WHOLE)
            for ref, read_at in zip(lineage.cited(), lineage.read_at, strict=True):
                if ref not in held:
                    verdicts.add(self._judge_cited(ref, read_at))
                elif ref not in seen:
                    seen.add(ref)
                    queue.append(held[ref])
        return Verdict(*map(any, zip(*verdicts, strict=True)))

    def descends(self, artifact: Head, numbers: Numbers) -> bool:
        """Whether any of these records would reach it if it were entered."""
        current, *retained = unpack(artifact.sources)
        held, queue = {lineage.ref(artifact.key): lineage for lineage in retained}, [current]
        cited = set[Ref]()
        while queue:
            if np.isin(decode((lineage := queue.pop()).records), numbers).any():
                return True
            cited.update(refs := lineage.cited())
            queue += (held.pop(ref) for ref in refs if ref in held)
        return bool(cited and cited & with_descendants(self._citations, self._ancestry.reached(numbers)))

    def _judge_records(self, numbers: Numbers) -> Verdict:
        alive, dead = self._heads.tally(numbers)
        return Verdict(dead > 0, alive + dead < len(numbers))

    def _judge_cited(self, ref: Ref, read_at: int) -> Verdict:
        """An artifact gives a lineage up only when that is dead, or nothing alive cites it."""
        if self._has(ref):
            return Verdict(ref in self._dead.causes, ref in self._incomplete.causes)
        return _DEAD if (head := self._heads.get(key_of(ref))) and head.seqno >= read_at else _INCOMPLETE

    def _artifacts(self, refs: Iterable[Ref]) -> set[bytes]:
        """Those whose current lineages these are."""
        return set(filter(None, map(self._artifact_of.get, refs)))

    def _has(self, ref: Ref) -> bool:
        return ref in self._artifact_of or ref in self._retained.get(key_of(ref), ())

    def _refs_of(self, artifact: bytes) -> list[Ref]:
        return list(filter(None, [self._current.get(artifact), *self._retained.get(artifact, ())]))

    # Changes of artifacts

    def enter(self, key: bytes, head: Head, old_seqno: int) -> None:
        """In place of what the artifact had at `old_seqno`. The table has the new head already."""
        old = {ref: ref for ref in self._refs_of(key)}
        (current, own), *others = ((old.get(ref, ref), its) for ref, its in by_ref(key, head.sources).items())
        lineages = dict([(current, own), *others] if own else others)
        self._take_out(key, [ref for ref in old if ref not in lineages], old_seqno, head.seqno)
        if own:
            self._current[key], self._artifact_of[current] = current, key
        if others:
            self._retained[key] = dict.fromkeys(ref for ref, _ in others)
        for ref, lineage in lineages.items():
            if ref not in old:
                self._add(ref, lineage)
            if ref not in old or ref in self._incomplete.own or ref in self._dead.own:  # a whole one hears of a death
                self._look_at_records(ref, lineage.records)
            elif ref is not current:
                self._records[ref] = lineage.records
        self._judge_absent(key)
        if own and not head.purged and current in self._dead.causes:
            self._dead.changed.append(current)

    def remove(self, key: bytes, old_seqno: int) -> None:
        """The table has no artifact with this key any more."""
        self._take_out(key, self._refs_of(key), old_seqno, 0)
        self._judge_absent(key)

    def _take_out(self, key: bytes, refs: list[Ref], old_seqno: int, seqno: int) -> None:
        for ref in refs:
            self._ancestry.remove(ref)
            self._awaited.unlink(ref)
            self._records.pop(ref, None)
            if ref not in self._dead.causes:
                self._released |= dict.fromkeys(filter(self._has, self.cited_by(ref)), seqno)
            if ref in self._citations.children:
                self._absent.setdefault(key, {})[ref] = old_seqno
            # Its children stay as they are until it is judged as absent, or a long chain would be walked twice.
            self._set(ref, self._judge_cited(ref, 0) if ref in self._citations.children else _WHOLE)
            self._inherit(ref, -1)
            for parent in self._citations.unlink(ref):
                if parent not in self._citations.children and self._end_absence(parent):
                    self._set(parent, _WHOLE)
        for ref in refs:
            self._released.pop(ref, None)
        self._artifact_of.pop(self._current.pop(key, b""), None)
        self._retained.pop(key, None)

    def _add(self, ref: Ref, lineage: Lineage) -> None:
        self._end_absence(ref)
        self._ancestry.set(ref, lineage.records)
        if not lineage.citations:
            return
        parents, known = [], self._current.get
        for parent, read_at in zip(lineage.cited(), lineage.read_at, strict=True):
            parents.append(same if (same := known(key_of(parent))) == parent else parent)  # one object for all uses
            if not self._has(parent):
                absent = self._absent.setdefault(key_of(parent), {})
                absent[parent] = max(read_at, absent.get(parent, 0))
                self._set(parent, self._judge_cited(parent, absent[parent]))
        self._citations.link(ref, parents)
        self._inherit(ref, 1)

    def _inherit(self, ref: Ref, by: int) -> None:
        for flaw in self._flaws:
            if flaw.causes:
                flaw.count([ref for parent in self.cited_by(ref) if parent in flaw.causes], by)

    def _end_absence(self, ref: Ref) -> bool:
        """Returns whether it was absent."""
        if ref not in (absent := self._absent.get(key := key_of(ref), {})):
            return False
        del absent[ref]
        if not absent:
            del self._absent[key]
        return True

    def _judge_absent(self, artifact: bytes) -> None:
        for ref, read_at in self._absent.get(artifact, {}).items():
            self._set(ref, self._judge_cited(ref, read_at))

    def _set(self, ref: Ref, own: Verdict) -> None:
        self._dead.set_own(ref, own.is_dead)
        self._incomplete.set_own(ref, own.is_incomplete)

    # Changes of records

    def _look_at_records(self, ref: Ref, records: bytes) -> None:
        numbers, heads = decode(records), self._heads
        self._set(ref, own := self._judge_records(numbers) if records else _WHOLE)
        self._awaited.unlink(ref)
        self._records.pop(ref, None)
        if own.is_incomplete or ref not in self._artifact_of:
            self._records[ref] = records
            if any(own):
                rows = heads.rows_numbered(numbers)
                lacking = numbers[rows == 0 if own.is_incomplete else heads.dead_at(rows)]
                # The middle one halves the rest, whether the oldest records come first or the newest.
                self._awaited.link(ref, [int(lacking[len(lacking) // 2])])

    def look_again(self, artifact: Head) -> None:
        """At its records, as stored. The graph is not told of one that is dropped."""
        for ref, lineage in by_ref(artifact.key, artifact.sources).items():
            if self._has(ref):
                self._look_at_records(ref, lineage.records)

    def awaited_numbers(self) -> list[int]:
        return list(self._awaited.children)

    def note_records(self, numbers: Iterable[int]) -> None:
        """These may have been entered. Those that came dead must go to `kill` too."""
        for number in numbers if (awaited := self._awaited.children) else ():
            for ref in list(awaited.get(number, ())):
                self._look_at_records(ref, self._records[ref])

    def kill(self, numbers: Sequence[int]) -> set[bytes]:
        """These records have died. Returns what `reached` would, and `take_changes` leaves those artifacts out."""
        listing, told = self._ancestry.reached(numbers), len(self._dead.changed)
        for ref in filter(self._records.__contains__, listing if self._records else ()):
            self._look_at_records(ref, self._records[ref])
        self._dead.add_own(list(filterfalse(self._dead.own.__contains__, listing)))
        del self._dead.changed[told:]
        return self._artifacts(with_descendants(self._citations, listing))

    def take_changes(self) -> tuple[list[bytes], list[bytes]]:
        """The artifacts that since the last call have died, and those that have become complete or incomplete."""
        dead, incomplete = self._flaws
        if not (dead.changed or incomplete.changed):
            return [], []
        died = sorted(self._artifacts(filter(dead.causes.get, dead.changed)))
        others = sorted(self._artifacts(incomplete.changed))
        dead.changed, incomplete.changed = [], []
        return died, others

    @property
    def nbytes(self) -> int:
        """Apart from the artifacts' keys, which the catalog holds anyway."""
        if not self._current and not self._retained:
            return 0
        flaws = (table for flaw in self._flaws for table in (flaw.own, flaw.causes))
        tables = self._current, self._artifact_of, self._retained, self._absent, self._records, self._released, *flaws
        parts = *self._retained.values(), *self._absent.values(), *self._records, *self._records.values()
        refs = len(self._current) * getsizeof(next(iter(self._current.values()), b""))
        sizes = sum(map(getsizeof, tables + parts)) - len(tables) * getsizeof({})
        return sizes + refs + self._ancestry.nbytes + self._citations.nbytes
