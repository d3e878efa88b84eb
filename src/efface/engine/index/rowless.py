"""The tags of items with no chunks, such as artifacts that wait to be built. The kernel knows only rows."""

from collections.abc import Iterable


class Rowless:
    def __init__(self) -> None:
        self.tags: dict[bytes, set[bytes]] = {}
        self.keys: dict[bytes, dict[bytes, None]] = {}

    def add(self, key: bytes, tags: list[bytes]) -> None:
        for tag in tags:
            self.tags.setdefault(key, set()).add(tag)
            self.keys.setdefault(tag, {})[key] = None

    def remove(self, keys: Iterable[bytes]) -> None:
        for key in filter(self.tags.__contains__, keys):
            for tag in self.tags.pop(key):
                del self.keys[tag][key]
                if not self.keys[tag]:
                    del self.keys[tag]
