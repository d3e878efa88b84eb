"""New records that are stored, and not known to be committed. No search or get shows one.

If it were shown and then lost, its id could be written again without its subjects. What a reader had made from it would
then descend from a record that their erasure does not reach.
"""

from collections.abc import Iterable, Mapping, Sequence
from itertools import islice

from efface.base.items import Item
from efface.engine.storage.index_frames import IndexFrame

Put = tuple[int, int]  # the term, and the primary's ticket
New = Mapping[bytes, Put]  # by key. Only the primary can tell, since a member that is being copied lacks old ones too
Stored = tuple[Item, Sequence[int]]  # with the locators of its chunks
Held = tuple[Stored, IndexFrame | None]


class Unconfirmed:
    def __init__(self) -> None:
        self._held: dict[bytes, tuple[Put, Stored, IndexFrame | None]] = {}  # in the order in which they were first put

    def __len__(self) -> int:
        return len(self._held)

    def __contains__(self, key: bytes) -> bool:
        return key in self._held

    def add(self, put: Put, stored: Stored, frame: IndexFrame | None) -> None:
        key = stored[0].head.key
        if key in self._held and self._held[key][0] != put:  # from a lost write; what came since must not wait for this
            del self._held[key]
        self._held[key] = put, stored, frame

    def add_unknown(
        self, keys: list[bytes], new: New, stored: Iterable[Stored], frames: Iterable[IndexFrame | None]
    ) -> None:
        """As `add`, for keys that the slice does not have."""
        self._held.update(zip(keys, zip(map(new.__getitem__, keys), stored, frames, strict=True), strict=True))

    def replace(self, stored: Stored, frame: IndexFrame | None) -> None:
        """A later version waits only as long as the first."""
        self.add(self._held[stored[0].head.key][0], stored, frame)

    def discard(self, keys: Sequence[bytes]) -> None:
        for key in keys if self._held else ():
            self._held.pop(key, None)

    def clear(self) -> None:
        self._held.clear()

    def put_in(self, term: int) -> list[bytes]:
        return [key for key, (put, _, _) in self._held.items() if put[0] == term]

    def due(self, through: Put, most: int) -> list[Held]:
        due = []
        for put, stored, frame in islice(self._held.values(), most):
            if put > through:
                break
            due.append((stored, frame))
        return due
