"""The facts that a primary has noted and no checkpoint has yet. Each note has the next number."""

from collections import deque
from collections.abc import Iterable
from itertools import chain
from typing import NamedTuple

from efface.bundle.facts import Fact, Facts
from efface.shard.facts.sheets import weight_of

ENTRY_BYTES = 256 << 10
FACTS_A_NOTE = 2048


class _Note(NamedTuple):
    number: int
    tenant: bytes
    facts: list[Fact]
    nbytes: int


def _united(notes: Iterable[_Note]) -> Facts:
    united = Facts()
    for note in notes:
        united.setdefault(note.tenant, []).extend(note.facts)
    return united


class Notes:
    def __init__(self) -> None:
        self.noted = self.recorded = 0  # the last, and the last that is sealed in an entry
        self.unsaved_bytes = self.unfolded_bytes = 0
        self._unrecorded, self._recorded, self._saved = deque[_Note](), deque[_Note](), deque[_Note]()
        self._unsaved_keys: dict[bytes, int] = {}

    def add(self, tenant: bytes, facts: list[Fact]) -> None:
        for first in range(0, len(facts), FACTS_A_NOTE):
            self.noted, some = self.noted + 1, facts[first : first + FACTS_A_NOTE]
            self._unrecorded.append(note := _Note(self.noted, tenant, some, sum(map(weight_of, some))))
            self._unsaved_keys |= {fact.key: note.number for fact in some}
            self.unsaved_bytes += note.nbytes
            self.unfolded_bytes += note.nbytes

    def are_unsaved(self, keys: Iterable[bytes]) -> bool:
        """Whether any of these items has a fact that is not durable yet."""
        return bool(self._unsaved_keys) and not self._unsaved_keys.keys().isdisjoint(keys)

    def take_for_entry(self) -> Facts:
        taken, nbytes = list[_Note](), 0
        while self._unrecorded and nbytes < ENTRY_BYTES:
            taken.append(note := self._unrecorded.popleft())
            self.recorded, nbytes = note.number, nbytes + note.nbytes
        self._recorded += taken
        return _united(taken)

    def note_saved(self, number: int) -> None:
        self.recorded = max(self.recorded, number)
        for notes in self._recorded, self._unrecorded:
            while notes and notes[0].number <= number:
                self._saved.append(note := notes.popleft())
                self.unsaved_bytes -= note.nbytes
                for fact in note.facts:
                    if self._unsaved_keys.get(fact.key) == note.number:
                        del self._unsaved_keys[fact.key]

    def unfolded(self) -> Facts:
        return _united(chain(self._saved, self._recorded, self._unrecorded))

    def note_folded(self, number: int) -> None:
        self.note_saved(number)
        while self._saved and self._saved[0].number <= number:
            self.unfolded_bytes -= self._saved.popleft().nbytes
