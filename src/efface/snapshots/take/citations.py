"""Keeps a snapshot of a slice closed under lineage, though its artifacts are saved at different moments.

A child may cite a version of its parent that came after the parent had been saved. The parent is then saved again.
That serves its older children too, since no primary gives up a cited lineage while a snapshot is being taken.
"""

from efface.base.items import Head
from efface.engine.catalog import seqno_in
from efface.engine.lineage.sources import key_of, unpack


class Citations:
    def __init__(self) -> None:
        self._saved: dict[bytes, int] = {}  # the seqno of each artifact
        self._read_at: dict[bytes, int] = {}  # by artifact, the highest seqno at which a saved one has cited it
        self.superseded: set[tuple[bytes, int]] = set()  # the keys and seqnos of rows that must not be shown

    def note_reused(self, artifact: Head) -> None:
        """It is older than the snapshot, so any saved version of its parents serves it."""
        self._saved[artifact.key] = artifact.seqno

    def admit(self, artifact: Head) -> bool:
        """False if the snapshot has this version already."""
        if (before := self._saved.get(artifact.key)) is not None:
            if before >= artifact.seqno:
                return False
            self.superseded.add((artifact.key, before))
        self._saved[artifact.key] = artifact.seqno
        for lineage in unpack(artifact.sources):
            for parent, seqno in zip(map(key_of, lineage.cited()), lineage.read_at, strict=True):
                self._read_at[parent] = max(seqno, self._read_at.get(parent, 0))
        return True

    def outdated(self, states: dict[bytes, int]) -> list[bytes]:
        """The saved artifacts that have changed since."""
        return [key for key, seqno in self._saved.items() if seqno_in(states.get(key, 0)) > seqno]

    def take_lacking(self) -> list[bytes]:
        """The parents, of those admitted since the last call, that are not saved in a version as late as was read."""
        read_at, self._read_at = self._read_at, {}
        return [parent for parent, seqno in read_at.items() if self._saved.get(parent, 0) < seqno]
