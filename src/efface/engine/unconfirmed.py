"""Changes of records and artifacts that are stored, and not known to be committed. models/shown.py checks the rules.

A failover may lose one, so no reader is shown it. The files and the catalog have it at once, since later writes and
erasures go by them. The index and the suggest list keep the version before it, and so do gets, which find that here.
"""

import asyncio
from collections.abc import Iterable, Iterator, Mapping, Sequence
from itertools import islice

import numpy as np

from efface.base.digests import DIGEST_BYTES
from efface.base.items import Item, Kind
from efface.base.tasks import Signal
from efface.engine.heads import Keys, among, keys_in
from efface.engine.storage.index_frames import IndexFrame

Put = tuple[int, int]  # the term, and the primary's ticket. That is 0 for the copy with which a term begins
New = Mapping[bytes, Put]  # by key. Only the primary can tell, since a member that is being copied lacks old ones too
Stored = tuple[Item, Sequence[int]]  # with the locators of its chunks
Held = tuple[Stored, IndexFrame | None]


class Unconfirmed:
    def __init__(self) -> None:
        self._held: dict[tuple[Put, bytes], Held] = {}  # in the order in which they were put
        self._puts: dict[bytes, tuple[Put, ...]] = {}  # by key. One may be acknowledged while the next is under way
        # What readers get instead, for each key but those of new records. None if that is nothing.
        self.shown: dict[bytes, Item | None] = {}
        self.last: Put = (0, 0)
        self.confirmed: Put = (0, 0)  # all through this have been shown
        self.confirming, self.newly_confirmed = asyncio.Lock(), Signal()

    def __len__(self) -> int:
        return len(self._puts)

    def __contains__(self, key: object) -> bool:
        return key in self._puts

    def __iter__(self) -> Iterator[bytes]:
        return iter(self._puts)

    @property
    def first(self) -> Put:
        return next(iter(self._held))[0]

    def add(self, put: Put, stored: Stored, frame: IndexFrame | None) -> None:
        puts = self._puts.get(key := stored[0].head.key, ())
        if puts and puts[-1][0] != put[0]:  # those of an earlier term may be of lost writes
            self._drop(key)
            puts = ()
        if not puts or puts[-1] < put:
            self._puts[key], self.last = (*puts, put), max(self.last, put)
        self.replace(stored, frame)

    def add_unknown(
        self, keys: list[bytes], new: New, stored: Iterable[Stored], frames: Iterable[IndexFrame | None]
    ) -> None:
        """As `add`, for keys that the slice does not have."""
        puts = list(map(new.__getitem__, keys))
        self._puts.update(zip(keys, zip(puts), strict=True))
        self._held.update(zip(zip(puts, keys, strict=True), zip(stored, frames, strict=True), strict=True))
        self.last = max(self.last, *puts)

    def replace(self, stored: Stored, frame: IndexFrame | None) -> None:
        """It takes the place of the key's last change, and waits as long as that."""
        key = stored[0].head.key
        self._held[self._puts[key][-1], key] = stored, frame

    def _drop(self, key: bytes) -> None:
        for put in self._puts.pop(key, ()):
            del self._held[put, key]

    def discard(self, keys: Iterable[bytes]) -> None:
        for key in filter(self._puts.__contains__, keys) if self._puts else ():
            self._drop(key)
            self.shown.pop(key, None)

    def clear(self) -> None:
        self._held, self._puts, self.shown = {}, {}, {}

    def is_new(self, key: bytes) -> bool:
        return key in self._puts and key not in self.shown

    def new_in(self, term: int) -> list[bytes]:
        return [key for key, puts in self._puts.items() if puts[0][0] == term and key not in self.shown]

    def due(self, through: Put, most: int) -> list[Held]:
        due = []
        for (put, _), held in islice(self._held.items(), most):
            if put > through:
                break
            due.append(held)
        return due

    def confirm(self, items: Iterable[Item]) -> None:
        """The first of those that are due."""
        for item in items:
            puts = self._puts.pop(key := item.head.key)
            del self._held[puts[0], key]
            if len(puts) > 1:
                self._puts[key], self.shown[key] = puts[1:], item if _has_content(item) else None
            else:
                self.shown.pop(key, None)

    def replaced(self) -> list[Item]:
        """The versions that are or will be shown, and that the catalog has no more."""
        earlier = (self._held[put, key][0][0] for key, puts in self._puts.items() for put in puts[:-1])
        return [item for item in (*self.shown.values(), *earlier) if item and item.body]

    def erase(self, item: Item) -> bool:
        """One of those. Returns whether it was being shown."""
        key = item.head.key
        for put in self._puts[key][:-1]:
            if self._held[put, key][0][0] is item:
                self._held[put, key] = (Item(item.head, None), ()), None
        if was_shown := self.shown.get(key) is item:
            self.shown[key] = None
        return was_shown

    def masked(self, keys: Keys) -> Keys:
        """With a key that has no rows in the place of each whose rows in the index are not of its stored version."""
        if not self.shown:
            return keys
        return np.where(among(keys.tolist(), self.shown.keys()), keys_in(bytes(DIGEST_BYTES)), keys)


def _has_content(item: Item) -> bool:
    return bool(item.body and not item.head.deleted and (item.head.chunks or item.head.kind is Kind.RECORD))
