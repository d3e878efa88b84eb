"""The heads of one slice, in memory: who is alive, what descends from what, and a fingerprint to compare replicas by.

An item is *hidden* from the moment that a tombstone reaches it until it is purged on disk. Either way it is dead.
Its *state* is its seqno and whether it is dead: replicas that have the same state for a key hold the same item.
"""

import sys
from collections.abc import Iterable, Iterator, Sequence

import numpy as np
from msgspec.structs import replace

from efface.base.items import LEAVING, SET_ASIDE, Head, Item, Kind, artifact_detail
from efface.cluster.control.model import Move
from efface.engine.heads import HAS_JOB, PURGED, Heads, Rows, keys_in
from efface.engine.lineage.edges import Edges
from efface.engine.lineage.encoding import Numbers
from efface.engine.lineage.graph import LineageGraph
from efface.engine.table import BUCKET_BYTE, Table
from efface.engine.table import BUCKETS as BUCKETS
from efface.engine.waiting import Waiting
from efface.engine.withheld import Withheld

TERM_SHIFT = 32
WATERMARK_KEY = bytes(16)
SUMMARISED = 1 << 62  # numbers from here are for records that were summarised before they moved to this shard
_WORD = (1 << 64) - 1
_NUMBERS_A_STEP = 4096


def bucket_of(key: bytes) -> int:
    return key[BUCKET_BYTE]


def seqno_in(state: int) -> int:
    return state >> 2


def _column(numbers: Numbers | Sequence[int]) -> Numbers:
    return np.asarray(numbers, np.uint64)


class DeadNumbers:
    """The numbers of dead records and remote records, as a set."""

    __slots__ = ("_heads",)

    def __init__(self, heads: Table) -> None:
        self._heads = heads

    def __len__(self) -> int:
        return self._heads.dead_numbers

    def __contains__(self, number: int) -> bool:
        return self._heads.is_dead_number(number)

    def isdisjoint(self, numbers: Numbers | Sequence[int]) -> bool:
        return not self._heads.tally(_column(numbers))[1]

    def issuperset(self, numbers: Numbers | Sequence[int]) -> bool:
        if len(numbers) and int(numbers[0]) not in self:  # as nearly always
            return False
        return self._heads.tally(_column(numbers))[1] == len(numbers)


class Catalog:
    def __init__(self) -> None:
        self.heads = Table()  # without `sources`, which `lineage` holds more compactly
        self.hidden: dict[bytes, None] = {}
        self.naming_stubs: dict[bytes, None] = {}  # purged records that still name the people who were erased
        self.withheld = Withheld()
        self.dead_numbers = DeadNumbers(self.heads)
        self.lineage = LineageGraph(self.heads)
        self.artifact_keys: dict[bytes, bytes] = {}  # each to itself, so that all that names it shares one object
        self.recipes: dict[bytes, str] = {}
        self.declared = Edges()  # between artifacts, as each now names its parents
        self.leaving: dict[bytes, None] = {}  # artifacts that take no change, on their way to the first shard
        self.waiting = Waiting(self.heads)
        self.set_aside: dict[bytes, str] = {}  # the recipes of jobs that are no longer offered
        self.unreported: dict[bytes, None] = {}  # records whose descendants have yet to follow a change of text
        self.last_numbers: dict[int, int] = {}  # by term
        self.last_number = 0
        self.encoded_sources_bytes = 0

    @property
    def records(self) -> int:
        """How many are alive, as for `chunks` and `artifacts`."""
        return self.heads.records

    @property
    def chunks(self) -> int:
        return self.heads.chunks

    @property
    def artifacts(self) -> int:
        return self.heads.artifacts

    @property
    def last_seqno(self) -> int:
        return self.heads.last_seqno

    def is_dead(self, head: Head) -> bool:
        return head.purged or head.key in self.hidden

    def readable(self, key: bytes) -> Head | None:
        """The head, if the item has content that may be shown."""
        head = self.heads.get(key)
        is_unready = head and head.kind is Kind.ARTIFACT and (not head.chunks or key in self.withheld)
        return None if head is None or self.is_dead(head) or is_unready or head.kind is Kind.POINTER else head

    def living(self, keys: Iterable[bytes]) -> tuple[Numbers, Numbers]:
        """Their versions, and the numbers of records and remote records. Zeros for a key that is unknown or dead."""
        rows = self.heads.find(keys_in(b"".join(keys)))
        rows[self.heads.dead_at(rows)] = 0
        return self.heads.column("version", rows), self.heads.numbers_at(rows)

    def kept_by(self, artifact: bytes) -> int | None:
        """The shard that a pointer names. None for an artifact that is here, or unknown."""
        return head.chunks if (head := self.heads.get(artifact)) and head.kind is Kind.POINTER else None

    def has_future(self, artifact: bytes) -> bool:
        if artifact in self.recipes:
            return True
        head = self.heads.get(artifact)
        return head is None or not self.is_dead(head)  # None: not copied here yet

    def states(self, buckets: Iterable[int]) -> dict[bytes, int]:
        return self.heads.states(bytes(buckets))

    @property
    def fingerprints(self) -> list[int]:
        """One for each bucket."""
        return self.heads.fingerprints()

    def fingerprint(self) -> int:
        return sum(self.fingerprints) & _WORD

    def keys_of(self, numbers: Numbers | Sequence[int]) -> list[bytes]:
        """The keys of those numbers that are alive."""
        return self.heads.living_keys(_column(numbers))

    def numbered_after(self, number: int) -> Iterator[bytes]:
        """The living, in the order of their numbers."""
        for term in sorted(self.last_numbers):
            if term < SUMMARISED >> TERM_SHIFT:
                end = self.last_numbers[term] + 1
                for first in range(max(number + 1, term << TERM_SHIFT), end, _NUMBERS_A_STEP):
                    yield from self.keys_of(np.arange(first, min(first + _NUMBERS_A_STEP, end), dtype=np.uint64))

    def last_summarised(self, term: int) -> int:
        first = SUMMARISED + (term << TERM_SHIFT)
        return self.last_numbers.get(first >> TERM_SHIFT, first)

    def records_in(self, move: Move) -> list[bytes]:
        """The keys of the range's records, dead ones too."""
        return self.heads.records_between(move.first, move.end)

    def covered_by(self, target: bytes) -> list[Head]:
        """The records and remote records, dead ones too, of a subject or of a record's own digest."""
        return [self.heads[key] for key in self.heads.covered(target, True)]

    def descendants(self, artifact: bytes) -> dict[bytes, None]:
        """The artifact, and all that name it as a parent, at any depth. Not through one that only awaits its purge."""
        found, queue = {artifact: None}, [artifact]
        while queue:
            children = self.declared.children(queue.pop())
            fresh = [child for child in children if child not in found and self.has_future(child)]
            found |= dict.fromkeys(fresh)
            queue += fresh
        return found

    def enter(self, item: Item) -> None:
        """Adds an item in place of any other with its key."""
        head = item.head
        key, number = head.key, head.number
        if self.waiting.records or self.waiting.by_key or self.set_aside or self.unreported:
            self._forget_work(key)
        if head.kind is Kind.ARTIFACT:
            key = self._enter_artifact(item)
        else:
            if key in self.artifact_keys:
                self._leave_artifact(key)
            self.heads.enter(head)
            if head.kind is Kind.POINTER and head.version == LEAVING:
                self.leaving[key] = None
            elif self.leaving:
                self.leaving.pop(key, None)
            if head.purged and head.subjects:
                self.naming_stubs[key] = None
            elif self.naming_stubs:
                self.naming_stubs.pop(key, None)
            self._note_number(number)
        if self.hidden:
            self.hidden.pop(key, None)
        if head.job:
            self._note_job(head)

    def enter_records(self, heads: Heads, rows: Rows | None = None) -> Rows:
        """As `enter`, for distinct keys that are no artifacts'. A caller may know their rows in the table already."""
        table, fields = self.heads, heads.fields
        rows = table.add(heads.keys) if rows is None else rows
        if known := table.keys_at(rows[table.column("kind", rows) != 0]):
            self._forget_work_of(known)
            for key in filter(self.artifact_keys.__contains__, known):
                self._leave_artifact(key)
            for marked in self.hidden, self.naming_stubs:
                for key in filter(marked.__contains__, known if marked else ()):
                    del marked[key]
        table.enter_all(heads, rows)
        self.naming_stubs |= dict.fromkeys(
            heads.keys[(fields["flags"] & PURGED != 0) & (fields["subjects"] != 0)].tolist()
        )
        numbers = np.sort(fields["number"])
        terms = numbers >> TERM_SHIFT
        for last in numbers[:-1][terms[1:] != terms[:-1]].tolist() + numbers[-1:].tolist():
            self._note_number(last)
        if (has_job := fields["flags"] & HAS_JOB != 0).any():
            to_embed = has_job & (fields["kind"] == Kind.RECORD) & (fields["number"] != 0)
            to_embed[list(heads.jobs)] = False
            self.waiting.add_numbers(fields["number"][to_embed])
            for key in heads.keys[has_job & ~to_embed].tolist():
                self._note_job(table[key])
        return rows

    def _note_number(self, number: int) -> None:
        if number > self.last_numbers.get(number >> TERM_SHIFT, 0):
            self.last_numbers[number >> TERM_SHIFT] = number
            if self.last_number < number < SUMMARISED:
                self.last_number = number

    def _note_job(self, head: Head) -> None:
        if head.job.startswith(SET_ASIDE):
            self.set_aside[head.key] = head.job.removeprefix(SET_ASIDE)
        else:
            self.waiting.add(head)

    def _forget_work_of(self, keys: list[bytes]) -> None:
        for key in self.waiting.among(keys):
            self._forget_work(key)
        for work in self.set_aside, self.unreported:
            for key in filter(work.__contains__, keys if work else ()):
                self._forget_work(key)

    def _forget_work(self, key: bytes) -> None:
        self.waiting.discard(key)
        self.set_aside.pop(key, None)
        self.unreported.pop(key, None)

    def _enter_artifact(self, item: Item) -> bytes:
        head, size = item.head, len(item.head.sources)
        key = self.artifact_keys.get(head.key, head.key)
        if key in self.artifact_keys:
            self._forget_artifact(key)
        self.heads.enter(replace(head, number=size))  # artifacts have no number of their own
        self.lineage.enter(key, head)
        self.encoded_sources_bytes += size
        self.artifact_keys[key] = key
        if head.number == LEAVING:
            self.leaving[key] = None
        if item.body:
            detail = artifact_detail(item.body.detail)
            if detail.recipe:
                self.recipes[key] = sys.intern(detail.recipe)
            if detail.artifacts:
                self.declared.link(key, (self.artifact_keys.get(parent, parent) for parent, _ in detail.artifacts))
        return key

    def sources_bytes(self, artifact: bytes) -> int:
        return self.heads[artifact].number if artifact in self.artifact_keys else 0

    def _forget_artifact(self, key: bytes) -> None:
        """All but its lineages, which its next version may keep."""
        self.encoded_sources_bytes -= self.sources_bytes(key)
        del self.artifact_keys[key]
        self.withheld.discard(key)
        self.recipes.pop(key, None)
        self.leaving.pop(key, None)
        self.declared.remove(key)

    def _leave_artifact(self, key: bytes) -> None:
        self._forget_artifact(key)
        self.lineage.remove(key)

    def remove(self, key: bytes) -> None:
        if key in self.artifact_keys:
            self._leave_artifact(key)
        self._forget_work(key)
        self.heads.remove(key)
        self.naming_stubs.pop(key, None)
        self.leaving.pop(key, None)
        self.hidden.pop(key, None)

    def hide(self, keys: list[bytes], rows: Rows | None = None) -> Numbers:
        """Of distinct keys, whose rows the caller may know. Returns the numbers of the records and remote records.

        A purged artifact that waits for a rebuild can be hidden again, since its last parent may have gone.
        """
        if rows is None:
            rows = self.heads.find(keys_in(b"".join(keys)))
        numbers = self.heads.hide_rows(rows)
        self.hidden |= dict.fromkeys(keys)
        self._forget_work_of(keys)
        self.waiting.by_key |= {key: self.recipes[key] for key in filter(self.recipes.__contains__, keys)}
        return numbers.compress(numbers)
