"""Artifacts with an ancestor that has yet to reach their replica. No erasure could find them, so none is shown.

They are not killed, since a replica that is being compared may hold the last copy of one.
"""


class Withheld:
    def __init__(self) -> None:
        self._keys: set[bytes] = set()
        self.ended = 0  # how many waits have, by an ancestor's arrival or a newer version

    def __len__(self) -> int:
        return len(self._keys)

    def __contains__(self, key: bytes) -> bool:
        return key in self._keys

    def add(self, key: bytes) -> None:
        self._keys.add(key)

    def discard(self, key: bytes) -> None:
        self.ended += key in self._keys
        self._keys.discard(key)
