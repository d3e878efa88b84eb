"""A serving process's way to its node's replicas: it searches them in shared memory, and only through a view.

The gate is asked before the index is read, and again after, since the store process may close a replica at any moment.
"""

from collections.abc import Sequence

from efface.base.read_index import ReadIndex
from efface.cluster.control.model import Tenant
from efface.engine.index.kernel import lib
from efface.engine.index.merging import merge
from efface.engine.index.reader import IndexReader, Steps, finished
from efface.engine.query import Gathered, Query
from efface.gate.gate import Basis, Gate

__all__ = ["LocalIndex", "SearchView", "Steps", "finished", "merged", "squared_length"]

squared_length = lib.squared_length  # of packed float32s; a quarter of what numpy takes to get started


class SearchView(Basis, gc=False):
    """Some of a tenant's shards, as they were when the gate was open for all of them. Only `LocalIndex` makes one."""

    key: bytes
    shards: Sequence[int]
    opened: int  # changes if one of them ever closes
    erased_at: int
    place: tuple[bytes, tuple[int, ...]]  # its key and shards


class LocalIndex:
    def __init__(self, gate: Gate, reader: IndexReader) -> None:
        self.gate, self._reader = gate, reader

    def view(self, at: ReadIndex, key: bytes, tenant: Tenant, shards: Sequence[int]) -> SearchView | None:
        basis, place = self.gate.basis(tenant), (key, tuple(shards))
        opened = self.gate.opened(at, tenant, shards)
        return SearchView(*basis, *place, opened, tenant.erased_at, place) if opened else None

    def search_plain(self, views: Sequence[SearchView], queries: Sequence[Query]) -> list[bytes]:
        """The hits of many searches in one call. Empty for each that needs `search` after all."""
        found = self._reader.search_plain(views, queries)
        footing = self.gate.footing()
        for place, view in enumerate(views):
            if view.footing is not footing and not self._stayed(view):
                found[place] = b""
        return found

    def _stayed(self, view: SearchView) -> bool:
        """A view may have waited for its turn, and the tenant have gained a shard meanwhile."""
        return self.gate.stayed(view.shards, view.opened) and view.tenant.flipped_at <= view.position

    def search(self, view: SearchView, query: Query) -> Steps[bytes]:
        """The JSON array of hits. Empty if a shard has closed meanwhile, or a row could not be read."""
        hits, is_partial = yield from self._reader.search_in_steps([(shard, view.key) for shard in view.shards], query)
        return hits if not is_partial and self._stayed(view) else b""

    def gather(self, view: SearchView, query: Query) -> Steps[Gathered | None]:
        """This node's part of a search of several. None where `search` would be empty."""
        found = yield from self._reader.gather_in_steps([(shard, view.key) for shard in view.shards], query)
        return found if not found.partial and self._stayed(view) else None

    def writes(self, view: SearchView) -> int:
        """A number that changes with any write to these slices."""
        return sum([self._reader.generation(shard, view.key) for shard in view.shards])

    def wipe(self) -> None:
        self._reader.wipe()

    def unwiped_buffers(self) -> int:
        return self._reader.unwiped_buffers()


def merged(parts: Sequence[Gathered], query: Query) -> bytes:
    """The JSON array of hits."""
    return merge(parts, query)[0]
