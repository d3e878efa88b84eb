"""Sets that verification asks about whole columns of digests or numbers at once."""

import numpy as np
from numpy.typing import NDArray

from efface.engine.lineage.encoding import Numbers

Digests = NDArray[np.uint64]  # two words a row
ShortHashes = NDArray[np.uint32]  # sorted short hashes of digests
Runs = NDArray[np.uint64]  # numbers, as sorted and separate rows of (first, end)

_FILTER_BITS = 18


def hashes_of(digests: Digests) -> NDArray[np.uint64]:
    return (digests[:, 0] * np.uint64(0xD6E8FEB86659FD93) + digests[:, 1]) * np.uint64(0x9E3779B97F4A7C15)


def short_hashes_of(digests: Digests) -> ShortHashes:
    short_hashes = np.sort((hashes_of(digests) >> 32).astype(np.uint32))
    return np.append(short_hashes[:1], short_hashes[1:][short_hashes[1:] != short_hashes[:-1]])


def among(some: ShortHashes, others: ShortHashes) -> NDArray[np.bool_]:
    found: NDArray[np.bool_] = (
        others.take(others.searchsorted(some), mode="clip") == some if len(others) else np.zeros(len(some), bool)
    )
    return found


def meet(some: ShortHashes, others: ShortHashes) -> bool:
    return bool((among(some, others) if len(some) < len(others) else among(others, some)).any())


def runs_of(numbers: Numbers) -> Runs:
    return joined([np.column_stack([numbers, numbers + 1])])


def joined(parts: list[Runs]) -> Runs:
    runs = np.concatenate([np.empty((0, 2), np.uint64), *parts])
    if not len(runs):
        return runs
    runs = runs[runs[:, 0].argsort(kind="stable")]  # quick on numbers nearly in order
    ends = np.maximum.accumulate(runs[:, 1])
    jumps = np.flatnonzero(runs[1:, 0] > ends[:-1])
    return np.column_stack([runs[np.append(0, jumps + 1), 0], ends[np.append(jumps, -1)]])


def all_within(numbers: Numbers, runs: Runs) -> bool:
    """An odd number of edges lie at or below a number that is inside a run."""
    return int(np.count_nonzero(runs.ravel().searchsorted(numbers, "right") & 1)) == len(numbers)


class Tombstones:
    """Exact membership, with Python work only for the digests that are found."""

    def __init__(self, packed: bytes) -> None:
        self._digests = np.frombuffer(packed, "<u8").reshape(-1, 2)
        self.short_hashes = short_hashes_of(self._digests)
        hashes = hashes_of(self._digests)
        self._order = np.argsort(hashes)
        self._hashes = hashes[self._order]
        self._filter = np.zeros(1 << _FILTER_BITS, bool)
        self._filter[(hashes >> 64 - _FILTER_BITS).view(np.int64)] = True

    def rows_of(self, digests: Digests, eligible: NDArray[np.bool_]) -> list[int]:
        hashes = hashes_of(digests)
        rows = np.flatnonzero(self._filter[(hashes >> 64 - _FILTER_BITS).view(np.int64)] & eligible)
        first, end = (np.searchsorted(self._hashes, hashes[rows], side) for side in ("left", "right"))
        return [
            int(rows[at])
            for at in np.flatnonzero(first < end)
            if (self._digests[self._order[first[at] : end[at]]] == digests[rows[at]]).all(axis=1).any()
        ]
