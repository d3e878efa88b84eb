"""A set of keys that judges thousands of others in one call."""

import numpy as np
from numpy.typing import NDArray

from efface.base.digests import DIGEST_BYTES

_SLOTS_A_KEY = 3


def _words(packed: bytes) -> NDArray[np.uint64]:
    """Half of each key. It is a keyed digest, so nobody can make two halves agree."""
    return np.frombuffer(packed, np.uint64)[1::2]


class KeySet:
    """Hash tables with no probing: the keys that lose their slot in one go into the next, which is smaller."""

    def __init__(self, packed: list[bytes]) -> None:
        self._tables: list[NDArray[np.uint64]] = []
        rest = np.concatenate([_words(some) for some in (b"", *packed)])
        while len(rest):
            table = np.zeros(_SLOTS_A_KEY * len(rest) + 1, np.uint64)
            slots = (rest % len(table)).view(np.int64)
            table[slots] = rest
            self._tables.append(table)
            rest = rest[table.take(slots) != rest]

    def members(self, packed: bytes) -> list[bytes]:
        """Those of the concatenated keys that are in the set."""
        if not packed:
            return []
        inside = np.ones(len(packed) // DIGEST_BYTES, bool)
        inside[self._outside(packed)] = False
        return _picked(packed, np.flatnonzero(inside))

    def others(self, packed: bytes) -> list[bytes]:
        return _picked(packed, self._outside(packed)) if packed else []

    def _outside(self, packed: bytes) -> NDArray[np.intp]:
        words = _words(packed)
        places = np.arange(len(words))
        for table in self._tables:
            missed = (table.take((words % len(table)).view(np.int64)) != words) | (words == 0)
            words, places = words[missed], places[missed]
            if not len(places):
                break
        return places


def _picked(packed: bytes, places: NDArray[np.intp]) -> list[bytes]:
    return [packed[at : at + DIGEST_BYTES] for at in (DIGEST_BYTES * places).tolist()]
