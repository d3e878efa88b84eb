"""The recovery records that a primary has noted and no checkpoint has yet. Each note has the next number."""

from collections import deque
from collections.abc import Iterable
from itertools import chain
from typing import NamedTuple

from efface.bundle.recovery_records import RecoveryRecord, RecoveryRecords, weight_of

ENTRY_BYTES = 256 << 10
RECORDS_A_NOTE = 2048


class _Note(NamedTuple):
    number: int
    tenant: bytes
    recovery_records: list[RecoveryRecord]
    nbytes: int


def _united(notes: Iterable[_Note]) -> RecoveryRecords:
    united = RecoveryRecords()
    for note in notes:
        united.setdefault(note.tenant, []).extend(note.recovery_records)
    return united


class Notes:
    def __init__(self) -> None:
        self.noted = self.recorded = 0  # the last, and the last that is sealed in an entry
        self.unsaved_bytes = self.unfolded_bytes = 0
        self._unrecorded, self._recorded, self._saved = deque[_Note](), deque[_Note](), deque[_Note]()
        self._unsaved_keys: dict[bytes, int] = {}

    def add(self, tenant: bytes, recovery_records: list[RecoveryRecord]) -> None:
        for first in range(0, len(recovery_records), RECORDS_A_NOTE):
            self.noted, some = self.noted + 1, recovery_records[first : first + RECORDS_A_NOTE]
            self._unrecorded.append(note := _Note(self.noted, tenant, some, sum(map(weight_of, some))))
            self._unsaved_keys |= {recovery_record.key: note.number for recovery_record in some}
            self.unsaved_bytes += note.nbytes
            self.unfolded_bytes += note.nbytes

    def are_unsaved(self, keys: Iterable[bytes]) -> bool:
        """Whether any of these items has a recovery record that is not durable yet."""
        return bool(self._unsaved_keys) and not self._unsaved_keys.keys().isdisjoint(keys)

    def take_for_entry(self) -> RecoveryRecords:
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
                for recovery_record in note.recovery_records:
                    if self._unsaved_keys.get(recovery_record.key) == note.number:
                        del self._unsaved_keys[recovery_record.key]

    def unfolded(self) -> RecoveryRecords:
        return _united(chain(self._saved, self._recorded, self._unrecorded))

    def note_folded(self, number: int) -> None:
        self.note_saved(number)
        while self._saved and self._saved[0].number <= number:
            self.unfolded_bytes -= self._saved.popleft().nbytes
