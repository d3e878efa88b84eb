"""Keeps a preview's lists within what one reply can carry. They grow with its targets, so a client can halve it."""

from collections.abc import Iterable

from efface.api.limits import LISTED_BYTES, MIB
from efface.base.errors import Refused

AN_ID_BYTES = 64  # besides its text, since a short id takes as long to read


class ListedSize:
    def __init__(self) -> None:
        self._size = 0

    def add(self, size_bytes: int) -> None:
        self._size += size_bytes
        if self._size > LISTED_BYTES:
            problem = f"the ids and people that this preview lists take over {LISTED_BYTES // MIB} MiB"
            raise Refused(413, "too_large", f"{problem}; send fewer targets")

    def expect(self, ids: int) -> None:
        """Before they are read, so that a refusal comes early."""
        self.add(ids * AN_ID_BYTES)

    def add_text(self, ids: Iterable[str]) -> None:
        self.add(len("".join(ids).encode()))

    def add_ids(self, ids: list[str]) -> None:
        self.expect(len(ids))
        self.add_text(ids)
