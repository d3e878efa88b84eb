"""The lists in which a copy's sender has its rows. The receiver puts each row in the same one, and so trains nothing.

No centroid is sent: each is the mean of rows that have passed the receiver's door. See journal/columns-at-a-start.md.
"""

import numpy as np

from efface.engine.index.calibration import Rule
from efface.engine.index.heap import Blocks
from efface.engine.index.kernel import Array, Pointer, ffi
from efface.engine.index.lanes import Code, rows_in
from efface.engine.index.lists import Centroids, Lists
from efface.engine.index.restoring import LEAST_ROWS_A_LIST, lists_in


class GivenLists:
    """For one part and one of the sender's trainings. `rule` is the sender's for that, if it can be used here."""

    def __init__(self, training: int, rule: Rule | None) -> None:
        self.training, self.rule, self.count = training, rule, lists_in(training)
        self.rows = 0  # that came with a list
        self._homes = np.zeros(0, np.uint16)  # by row: its list + 1, or 0

    @property
    def has_enough_rows(self) -> bool:
        return self.rows >= LEAST_ROWS_A_LIST * self.count

    def note(self, numbers: Array, homes: Array) -> None:
        if (end := int(numbers.max()) + 1) > len(self._homes):
            self._homes = np.pad(self._homes, (0, end + end // 2 - len(self._homes)))
        self._homes[numbers] = (homes + 1) * (homes <= self.count)
        self.rows += len(numbers)

    def forget(self, numbers: Array) -> None:
        self._homes[numbers[numbers < len(self._homes)]] = 0

    def _of(self, numbers: Array) -> tuple[Array, Array]:
        """The list of each, and whether it has none. A thread may ask, so the array is looked up once."""
        known = self._homes
        homes = known.take(numbers, mode="clip") * (numbers < len(known)) if len(known) else np.zeros_like(numbers)
        return homes.astype(np.uint32) - 1, homes == 0

    def assign(self, centroids: Centroids, rows: Array, numbers: Array, work: Pointer, least_fit: float) -> Array:
        """As `Centroids.assign`, which is left only the rows that came with no list."""
        homes, has_none = self._of(numbers)
        if has_none.any():
            homes[has_none] = centroids.assign(rows[has_none], work, least_fit)
        return homes

    def lists(self, blocks: Blocks, code: Code, lanes: Array) -> Lists:
        """In place of `train`."""
        (rows, numbers, _), lists = rows_in(blocks.arena, lanes), Lists(blocks, Centroids(blocks, code, self.count))
        homes, has_none = self._of(numbers)
        lists.insert(rows[~has_none], homes[~has_none])
        lists.average_grown()
        if has_none.any():
            lists.insert(rows[has_none], lists.centroids.assign(rows[has_none], ffi.new("Work *")))
        return lists
