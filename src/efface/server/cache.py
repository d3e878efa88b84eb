"""One serving process's search results.

An entry names the position of its tenant's latest tombstone when it was made, and is a hit only while that is still the
latest. So it passes the gate on every hit, for everything that it holds. A tombstone also drops the tenant's entries.

A write that adds a subject can reach a replica after that subject's tombstone, and only the replica learns what died
of it. So an entry is made only from this node's replicas, and is void once the shared counters say that they have
changed.
"""

from collections.abc import Callable, Iterable
from itertools import repeat
from operator import itemgetter

import msgspec

from efface.engine.query import Bytes, Query
from efface.engine.search import SearchView

GENERATION_BYTES = 8 << 20
MOST_CREDIT = 4096  # entries that are stored before any is asked for again
FILLS_A_REPEAT = 64
SAMPLED_ONE_IN = 31
STALE_S = 0.5  # the longest that an entry hides a write

_HINTED = slice(16)
_hinted = itemgetter(_HINTED)
key_of = msgspec.msgpack.Encoder().encode  # of a query


class Entry(msgspec.Struct, gc=False):
    erased_at: int
    opened: int  # what the shared counters said of the tenant's shards
    writes: int  # a number that changes with any write to the tenant
    made_s: float
    hits: bytes
    is_repeated: bool  # its query has come again, which has earned credit once


def hint_of(query: Query) -> int:
    """Equal for equal queries, and far cheaper than their key, which holds the whole vector."""
    return hash((query.text, query.vector and query.vector[_HINTED]))


def hints_of(vectors: Iterable[Bytes]) -> list[int]:
    """The same, of queries with no words."""
    return list(map(hash, zip(repeat(None), map(bytes, map(_hinted, vectors)))))


class ResultCache:
    """Two generations bound its size: when the young one is full, the old one is dropped."""

    def __init__(self, writes: Callable[[SearchView], int], now_s: Callable[[], float]) -> None:
        self._writes, self._now_s, self._credit = writes, now_s, MOST_CREDIT
        self._young: dict[bytes, dict[bytes, Entry]] = {}
        self._old: dict[bytes, dict[bytes, Entry]] = {}
        self._young_bytes = self._unsampled = 0  # the last are the misses until the next sample
        self.hints: set[int] = set()  # of all entries, so a query that has none of them need not be looked up
        self._young_hints: set[int] = set()

    def get(self, view: SearchView, query: bytes) -> bytes | None:
        key = view.key
        for generation in self._young, self._old:
            if key in generation and (entry := generation[key].get(query)):
                if not entry.is_repeated:  # or a few hot queries would have every other result stored, and pushed out
                    self._credit, entry.is_repeated = min(MOST_CREDIT, self._credit + FILLS_A_REPEAT), True
                recent = self._now_s() - entry.made_s < STALE_S or entry.writes == self._writes(view)
                return (
                    entry.hits if recent and entry.erased_at == view.erased_at and entry.opened == view.opened else None
                )
        return None

    def places_to_fill(self, misses: int) -> list[int]:
        """Which of so many results to store. While no query comes twice, only a sample is stored."""
        paid = min(self._credit, misses)
        sampled = range(paid + self._unsampled, misses, SAMPLED_ONE_IN)
        self._credit, self._unsampled = self._credit - paid, (sampled.start - misses) % SAMPLED_ONE_IN
        return [*range(paid), *sampled]

    def put(self, view: SearchView, query: bytes, writes: int, hits: bytes, hint: int = 0) -> None:
        """`writes` is from before the search."""
        key, entry = view.key, Entry(view.erased_at, view.opened, writes, self._now_s(), hits, hint in self.hints)
        if key not in self._young:
            self._young[key] = {}
        self._young[key][query] = entry
        self.hints.add(hint)
        self._young_hints.add(hint)
        self._young_bytes += len(query) + len(entry.hits) + 200
        if self._young_bytes > GENERATION_BYTES:
            self._young, self._old, self._young_bytes = {}, self._young, 0
            self.hints, self._young_hints = self._young_hints, set()

    def drop(self, key: bytes) -> None:
        self._young.pop(key, None)
        self._old.pop(key, None)

    def tenants(self) -> list[bytes]:
        """Those that have entries."""
        return list(self._young | self._old)
