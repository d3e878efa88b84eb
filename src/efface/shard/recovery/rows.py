"""What a primary remembers of each item in a write backup: enough to compare it with the slice, and no content."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from efface.base.items import Item, Kind
from efface.engine.catalog import TERM_SHIFT
from efface.engine.heads import KEY, Mask
from efface.engine.slice import Slice

_ROW = np.dtype([("key", KEY), ("seqno", "<i8"), ("kind", "u1"), ("is_bare", "?")])  # with no body and no subjects


def rows_of(items: list[Item]) -> bytes:
    rows = [(i.head.key, i.head.seqno, i.head.kind, not (i.body or i.head.subjects)) for i in items]
    return np.array(rows, _ROW).tobytes()


def count(rows: bytes) -> int:
    return len(rows) // _ROW.itemsize


def keys_of(rows: bytes) -> list[bytes]:
    keys: list[bytes] = np.frombuffer(rows, _ROW)["key"].tolist()
    return keys


class Comparison:
    """Of some rows with a slice, as it is in this step."""

    def __init__(self, rows: bytes, slice_: Slice) -> None:
        self._rows: NDArray[Any] = np.frombuffer(rows, _ROW)
        heads = slice_.catalog.heads
        found = heads.find(self._rows["key"].copy())
        self._is_absent, self._is_dead = found == 0, heads.dead_at(found)
        self._seqnos, self._kinds = heads.column("seqno", found).astype(np.int64), heads.column("kind", found)

    @property
    def has_dropped(self) -> bool:
        return bool(self._is_absent.any())

    @property
    def has_more_than_the_living(self) -> bool:
        """An earlier version may have had other ancestors, and a remote record may have the seqno of its record."""
        is_same = (self._seqnos == self._rows["seqno"]) & (self._kinds == self._rows["kind"])
        return not (self._rows["is_bare"] | (is_same & ~self._is_absent & ~self._is_dead)).all()

    def has_term(self, term: int) -> bool:
        """Whether the slice has any of them under a seqno of this term."""
        return bool((self._seqnos >> TERM_SHIFT == term).any())

    def may_be_better(self, artifacts: bool) -> bool:
        """As `Slice.is_better`, for any of the artifacts, or of the other items."""
        is_newer: Mask = self._is_absent | (self._seqnos < self._rows["seqno"])
        is_revivable = self._is_dead & (self._seqnos == self._rows["seqno"]) & artifacts
        return bool(((is_newer | is_revivable) & ((self._rows["kind"] == int(Kind.ARTIFACT)) == artifacts)).any())
