"""The births of a slice's records (base/row_keys.py). Only those after a loss or a deletion have an entry."""

import numpy as np

from efface.base.digests import DIGEST_BYTES
from efface.base.row_keys import KEY_BYTES, packed_birth
from efface.engine.digest_index import DigestIndex
from efface.engine.heads import KEY, Keys, Rows

ROW_KEY = np.dtype([("key", KEY), ("birth", "<u8")])  # with its life


class Births:
    __slots__ = ("_index",)

    def __init__(self) -> None:
        self._index = DigestIndex(KEY_BYTES)

    def set(self, key: bytes, position: int, life: int) -> None:
        at = self._index.add(key) * KEY_BYTES
        self._index.entries[at + DIGEST_BYTES : at + KEY_BYTES] = packed_birth(position, life)

    def discard(self, key: bytes) -> None:
        if self._index.find(key):
            self._index.remove(key)

    def of(self, key: bytes) -> bytes:
        at = self._index.find(key) * KEY_BYTES
        return bytes(self._index.entries[at + DIGEST_BYTES : at + KEY_BYTES])

    def of_all(self, keys: Keys) -> Rows:
        words = np.frombuffer(self._index.entries, ROW_KEY["birth"])
        return words.take((self._index.find_all(keys) * KEY_BYTES + DIGEST_BYTES) // words.itemsize)
