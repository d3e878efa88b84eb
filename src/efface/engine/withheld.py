"""Artifacts that name a source which has yet to reach their replica. No erasure could find them, so none is shown.

They are not killed, since a replica that is being compared may hold the last copy of one.
"""

from collections.abc import Iterable, Sequence


class Withheld:
    def __init__(self) -> None:
        self._held: dict[bytes, tuple[int, Sequence[int]]] = {}  # by key: one missing number, and its locators
        self._by_number: dict[int, dict[bytes, None]] = {}
        self.ended = 0  # how many waits have, by a source's arrival or a newer version

    def __len__(self) -> int:
        return len(self._held)

    def __contains__(self, key: bytes) -> bool:
        return key in self._held

    def add(self, key: bytes, missing: int, locators: Sequence[int]) -> None:
        self._held[key] = missing, locators
        self._by_number.setdefault(missing, {})[key] = None

    def discard(self, key: bytes) -> None:
        if held := self._held.pop(key, None):
            self.ended += 1
            del self._by_number[held[0]][key]
            if not self._by_number[held[0]]:
                del self._by_number[held[0]]

    def release(self, numbers: Iterable[int]) -> list[tuple[bytes, Sequence[int]]]:
        """Those that waited for these numbers, with their locators. Each may lack another source too."""
        keys = [key for number in numbers for key in self._by_number.pop(number, ())]
        self.ended += len(keys)
        return [(key, self._held.pop(key)[1]) for key in keys]
