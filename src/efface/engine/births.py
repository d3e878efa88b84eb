"""The births of a slice's records (base/row_keys.py). Only records that came after a loss have an entry."""

import numpy as np

from efface.base.digests import DIGEST_BYTES
from efface.base.row_keys import BIRTH_BYTES, packed_birth
from efface.engine.digest_index import DigestIndex
from efface.engine.heads import KEY, Keys, Rows

ROW_KEY = np.dtype([("key", KEY), ("birth", "<u4")])
_WIDTH = 24  # an entry is whole words long


class Births:
    __slots__ = ("_index",)

    def __init__(self) -> None:
        self._index = DigestIndex(_WIDTH)

    def set(self, key: bytes, position: int) -> None:
        at = self._index.add(key) * _WIDTH + DIGEST_BYTES
        self._index.entries[at : at + BIRTH_BYTES] = packed_birth(position)

    def discard(self, key: bytes) -> None:
        if self._index.find(key):
            self._index.remove(key)

    def of(self, key: bytes) -> bytes:
        at = self._index.find(key) * _WIDTH + DIGEST_BYTES
        return bytes(self._index.entries[at : at + BIRTH_BYTES])

    def of_all(self, keys: Keys) -> Rows:
        words = np.frombuffer(self._index.entries, ROW_KEY["birth"])
        return words.take((self._index.find_all(keys) * _WIDTH + DIGEST_BYTES) // BIRTH_BYTES)
