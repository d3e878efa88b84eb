"""Sets that verification asks about whole columns of digests or numbers at once."""

from functools import cached_property

import numpy as np
from numpy.typing import NDArray

from efface.base.digests import unpack
from efface.engine.heads import Keys, keys_in
from efface.engine.lineage.encoding import Numbers

ShortHashes = NDArray[np.uint32]  # of digests
Runs = NDArray[np.uint64]  # numbers, as sorted and separate rows of (first, end)


def hashes_of(digests: Keys) -> ShortHashes:
    words = digests.view(np.uint64)
    mixed = (words[::2] * np.uint64(0xD6E8FEB86659FD93) + words[1::2]) * np.uint64(0x9E3779B97F4A7C15)
    return mixed.view(np.uint32)[1::2].copy()


def ordered(hashes: ShortHashes) -> ShortHashes:
    """Each once."""
    rising, is_new = np.sort(hashes), np.ones(len(hashes), bool)
    np.not_equal(rising[1:], rising[:-1], out=is_new[1:])
    return rising.compress(is_new)


def among(some: ShortHashes, others: ShortHashes) -> NDArray[np.bool_]:
    """The others are ordered."""
    found: NDArray[np.bool_] = (
        others.take(others.searchsorted(some), mode="clip") == some if len(others) else np.zeros(len(some), bool)
    )
    return found


def meet(some: ShortHashes, others: ShortHashes) -> bool:
    """Both are ordered."""
    return bool((among(some, others) if len(some) < len(others) else among(others, some)).any())


def runs_of(numbers: Numbers) -> Runs:
    rising = np.sort(numbers, kind="stable")  # quick on numbers nearly in order
    jumps = (rising[1:] - rising[:-1] > 1).nonzero()[0]
    runs = np.empty((len(jumps) + bool(len(rising)), 2), np.uint64)
    runs[:1, 0], runs[1:, 0] = rising[:1], rising.take(jumps + 1)
    runs[:-1, 1], runs[-1:, 1] = rising.take(jumps) + 1, rising[-1:] + 1
    return runs


def joined(parts: list[Runs]) -> Runs:
    if len(parts) == 1:
        return parts[0]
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
        self._packed, self.short_hashes = packed, ordered(hashes_of(keys_in(packed)))

    @cached_property
    def _all(self) -> set[bytes]:
        return set(unpack(self._packed))

    def places_in(self, digests: Keys, hashes: ShortHashes, eligible: NDArray[np.bool_]) -> list[int]:
        places = (among(hashes, self.short_hashes) & eligible).nonzero()[0].tolist()
        return [place for place in places if digests[place].tobytes() in self._all]
