"""Answers nearly every question about a tombstone from memory that a node's processes share.

A Bloom filter has all tombstones, and rules other digests out. A table has the positions of recent ones. Whatever
neither can tell is left to the database. Only the log process writes here, and it adds an entry's tombstones before
any other process can learn of that entry.
"""

import struct
from collections.abc import Iterable, Sequence

import numpy as np
from numpy.typing import NDArray

TOMBSTONES_A_WORD = 4  # at most, until the filter has all its memory. It then passes one other digest in 200

_HALVES = struct.Struct("<QQ")
_TWO_BITS = [1 << (choice & 63) | 1 << (choice >> 6) for choice in range(4096)]
_TWO_BITS_ARRAY = np.array(_TWO_BITS, np.uint64)


def _places_and_bits(packed: bytes, words: int) -> tuple[NDArray[np.int64], NDArray[np.uint64]]:
    low, high = np.frombuffer(packed, "<u8").reshape(-1, 2).T
    first, second = (high & 4095).view(np.int64), (high >> 52).view(np.int64)
    return (low % words).view(np.int64), _TWO_BITS_ARRAY.take(first) | _TWO_BITS_ARRAY.take(second)


class TombstoneFilter:
    def __init__(self, memory: memoryview) -> None:
        cells = memory.cast("Q")
        self._slots = len(cells) // 48
        # The first cell is the number of the filter's words, or 0 while it lacks some tombstones. It never falls back.
        self._head, self._recent, self._filter = cells[:1], cells[1:][: 3 * self._slots], cells[1 + 3 * self._slots :]
        self._words = self._count = 0  # as the writer knows them

    def sift(self, digests: Sequence[bytes]) -> tuple[dict[bytes, int], Sequence[bytes]]:
        """The positions of those that it knows to be erased, and the others that may be."""
        if not self._slots or not (words := self._head[0]):
            return {}, digests
        known, doubtful, bloom, recent = dict[bytes, int](), list[bytes](), self._filter, self._recent
        for digest in digests:
            low, high = _HALVES.unpack(digest)
            bits = _TWO_BITS[high & 4095] | _TWO_BITS[high >> 52]
            if bloom[low % words] & bits == bits:
                at = low % self._slots * 3
                position = recent[at + 2]  # 0 in an empty slot. It is mixed into both halves, so no torn slot fits
                if position and recent[at] ^ position == low and recent[at + 1] ^ position == high:
                    known[digest] = position
                else:
                    doubtful.append(digest)
        return (known, doubtful) if self._head[0] == words else ({}, digests)

    def may_have(self, digests: NDArray[np.void]) -> NDArray[np.bool_]:
        """False for most of a column's digests that are not erased, and for none that is."""
        if self._slots and (words := self._head[0]):
            places, bits = _places_and_bits(digests.tobytes(), words)
            passes: NDArray[np.bool_] = np.frombuffer(self._filter, np.uint64).take(places) & bits == bits
            if self._head[0] == words:
                return passes
        return np.ones(len(digests), bool)

    # The log process

    def add(self, digests: Iterable[bytes], position: int) -> None:
        """Tombstones that this entry is the first to have."""
        for low, high in map(_HALVES.unpack, digests) if self._words else ():
            self._filter[low % self._words] |= _TWO_BITS[high & 4095] | _TWO_BITS[high >> 52]
            at, self._count = low % self._slots * 3, self._count + 1
            self._recent[at], self._recent[at + 1], self._recent[at + 2] = low ^ position, high ^ position, position

    @property
    def is_crowded(self) -> bool:
        return self._words < len(self._filter) and self._count >= TOMBSTONES_A_WORD * self._words

    def clear(self, expected: int) -> None:
        """Begins a larger filter. It answers again after `fill` has had all tombstones, and then `publish`."""
        wanted = max(2 * max(expected, self._count) // TOMBSTONES_A_WORD, len(self._filter) // 512, self._words + 1)
        self._head[0], self._words, self._count = 0, min(wanted, len(self._filter)), 0
        np.frombuffer(self._filter, np.uint64, self._words).fill(0)

    def fill(self, packed: bytes) -> None:
        places, bits = _places_and_bits(packed, self._words)
        np.bitwise_or.at(np.frombuffer(self._filter, np.uint64), places, bits)
        self._count += len(places)

    def publish(self) -> None:
        self._head[0] = self._words
