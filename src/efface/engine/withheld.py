"""Artifacts with an ancestor that has yet to reach their replica. No erasure could find them, so none is shown.

They are not killed, since a replica that is being compared may hold the last copy of one.
"""

from collections.abc import Iterable, Sequence


class Withheld:
    def __init__(self) -> None:
        self._locators: dict[bytes, Sequence[int]] = {}
        self.ended = 0  # how many waits have, by an ancestor's arrival or a newer version

    def __len__(self) -> int:
        return len(self._locators)

    def __contains__(self, key: bytes) -> bool:
        return key in self._locators

    def add(self, key: bytes, locators: Sequence[int]) -> None:
        self._locators[key] = locators

    def discard(self, key: bytes) -> None:
        self.ended += self._locators.pop(key, None) is not None

    def release(self, whole: Iterable[bytes]) -> list[tuple[bytes, Sequence[int]]]:
        """Those that were held, with their locators."""
        keys = sorted(filter(self._locators.__contains__, whole))
        self.ended += len(keys)
        return [(key, self._locators.pop(key)) for key in keys]
