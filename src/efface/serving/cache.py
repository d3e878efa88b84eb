"""One serving process's search results.

An entry names the position of its tenant's latest tombstone when it was made, and is a hit only while that is still the
latest. So it passes the gate on every hit, for everything that it holds. A tombstone also drops the tenant's entries.
"""

from collections.abc import Callable
from typing import NamedTuple

from efface.control.model import Tenant

GENERATION_BYTES = 8 << 20
STALE_S = 0.5  # the longest that an entry hides a write


class Entry(NamedTuple):
    erased_at: int
    writes: int | None  # a number that changes with any write to the tenant; None if its shards are elsewhere
    made_s: float
    hits: bytes


class ResultCache:
    """Two generations bound its size: when the young one is full, the old one is dropped."""

    def __init__(self) -> None:
        self._young: dict[bytes, dict[bytes, Entry]] = {}
        self._old: dict[bytes, dict[bytes, Entry]] = {}
        self._young_bytes = 0

    def get(self, key: bytes, tenant: Tenant, query: bytes, writes: int | None, now_s: float) -> bytes | None:
        for generation in self._young, self._old:
            if key in generation and (entry := generation[key].get(query)):
                recent = now_s - entry.made_s < STALE_S or (writes is not None and entry.writes == writes)
                return entry.hits if recent and entry.erased_at == tenant.erased_at else None
        return None

    def put(self, key: bytes, tenant: Tenant, query: bytes, entry: Entry) -> None:
        if entry.erased_at != tenant.erased_at:  # a tombstone came while it was being made
            return
        if key not in self._young:
            self._young[key] = {}
        self._young[key][query] = entry
        self._young_bytes += len(query) + len(entry.hits) + 200
        if self._young_bytes > GENERATION_BYTES:
            self._young, self._old, self._young_bytes = {}, self._young, 0

    def drop(self, key: bytes) -> None:
        self._young.pop(key, None)
        self._old.pop(key, None)

    def drop_unless(self, keep: Callable[[bytes], bool]) -> None:
        for key in [key for key in (*self._young, *self._old) if not keep(key)]:
            self.drop(key)

    def find_stale(self, erased_at: Callable[[bytes], int]) -> list[bytes]:
        """For verification: the tenant of each entry that is older than a tombstone."""
        return [
            key
            for generation in (self._young, self._old)
            for key, entries in generation.items()
            for latest in [erased_at(key)]
            for entry in entries.values()
            if entry.erased_at != latest
        ]
