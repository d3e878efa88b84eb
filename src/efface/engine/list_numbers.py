"""Keeps the list numbers in a slice's files close to those of its index, so that its next start need not train."""

from efface.engine.index.writer import SliceIndex
from efface.engine.storage.segment_store import SegmentStore

_MOST_UNLISTED_SHARE = 1 / 64  # of the segments. Each round reads the row numbers of every list.
_SEGMENTS_A_ROUND = 128  # A purge waits for the round.


class ListNumberKeeper:
    def __init__(self, store: SegmentStore, index: SliceIndex) -> None:
        self._store, self._index = store, index
        self._asked_at: tuple[int, set[int]] | None = None
        self._are_due = False

    @property
    def are_due(self) -> bool:
        """Asked after every write, so it looks only when there is a new segment or a new training."""
        store, trainings = self._store, self._index.trainings
        if (store.serial, trainings) != self._asked_at:
            self._asked_at = store.serial, trainings
            unlisted = len(store.unlisted(trainings)) if trainings else 0
            self._are_due = unlisted > _MOST_UNLISTED_SHARE * store.segment_count
        return self._are_due

    async def write_some(self) -> None:
        """The caller holds the slice's upkeep lock."""
        trainings = self._index.trainings
        segments = self._store.unlisted(trainings)[:_SEGMENTS_A_ROUND]
        numbers_of = await self._index.list_numbers()
        for segment in segments:
            if self._index.trainings == trainings:  # or else the slice has been closed
                await self._store.write_list_numbers(segment, numbers_of)
                segment.listed_by = trainings
        self._asked_at = None
