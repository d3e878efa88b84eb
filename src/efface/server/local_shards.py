"""What this node's replicas add to a search, whoever has asked, and how often each slice is searched."""

import asyncio
from collections import Counter, defaultdict
from collections.abc import Sequence

from efface.base.read_index import ReadIndex
from efface.cluster.control.model import Tenant
from efface.engine.query import Query, TooLong
from efface.engine.search import Finished, LocalIndex, Outcome, SearchView
from efface.gate.gate import Verdict
from efface.placement.load import CountSearches, SliceId
from efface.server.front import Front
from efface.server.long_searches import LongSearches
from efface.server.scatter import Share

LAG_POLL_S = 0.001
LAG_POLLS = 25  # then another replica is asked
_UNCOUNTED = 4096  # searches, before they are added to their slices' counts


class LocalShards:
    def __init__(self, front: Front, index: LocalIndex) -> None:
        self._index, self._gate, self._state, self._metrics = index, index.gate, front.state, front.env.metrics
        self._node = front.env.node
        self.long = LongSearches()
        self._searches: defaultdict[SliceId, int] = defaultdict(int)
        self._searched: list[bytes] = []  # the tenants of further ones, which were of all their shards
        front.env.net.handle(CountSearches, self._count_searches)

    def has_all(self, tenant: Tenant) -> bool:
        """If not, the gate cannot be open for all its shards."""
        return len(self._trusted_here(tenant.shards)) == len(tenant.shards)

    def _trusted_here(self, shards: Sequence[int]) -> list[int]:
        known, node = self._state.shards, self._node
        return [shard for shard in shards if node in known[shard].trusted]

    def lags(self, at: ReadIndex, tenant: Tenant, shards: Sequence[int]) -> bool:
        return Verdict.LAGGING in [self._gate.check(at, tenant, shard) for shard in shards]

    def why_shut(self, at: ReadIndex, tenant: Tenant) -> Verdict:
        """Of a tenant that has just got no view."""
        return Verdict.LAGGING if self.lags(at, tenant, tenant.shards) else Verdict.CLOSED

    async def outwait_lag(self, at: ReadIndex, tenant: Tenant, shards: Sequence[int], most_polls: int) -> None:
        for polls in range(most_polls):
            if not self.lags(at, tenant, shards):
                break
            self._metrics["efface_gate_waits_total"] += not polls
            await asyncio.sleep(LAG_POLL_S)

    def share(
        self, at: ReadIndex, key: bytes, tenant: Tenant, shards: Sequence[int], query: Query, whole: bool
    ) -> Share:
        if not (view := self._view_of_open(at, key, tenant, shards)):
            return Share([])
        here = list(view.shards)
        if whole and not query.only_count and len(here) == len(shards) and (hits := self._index.search(view, query)):
            return Share(here, hits=hits)
        return Share(here, found) if (found := self._index.gather(view, query)) else Share([])

    def _view_of_open(self, at: ReadIndex, key: bytes, tenant: Tenant, shards: Sequence[int]) -> SearchView | None:
        if not (view := self._index.view(at, key, tenant, here := self._trusted_here(shards))):
            here = [shard for shard in here if self._gate.check(at, tenant, shard) is Verdict.OPEN]
            view = self._index.view(at, key, tenant, here)
        for shard in here:
            self._searches[shard, key] += 1
        return view

    async def long_share(
        self, at: ReadIndex, key: bytes, tenant: Tenant, shards: Sequence[int], query: Query, whole: bool
    ) -> Share:
        if not (view := self._view_of_open(at, key, tenant, shards)):
            return Share([])
        found = await self._index.search_long(
            view, query, whole and not query.only_count and len(view.shards) == len(shards)
        )
        return _share_of(view, found)

    def count_whole(self, tenants: list[bytes]) -> None:
        """One search of all the shards of each."""
        self._searched += tenants
        if len(self._searched) >= _UNCOUNTED:
            self._tally()

    def _tally(self) -> None:
        for key, count in Counter(self._searched).items():
            for shard in self._state.tenants[key].shards:
                self._searches[shard, key] += count
        self._searched.clear()

    def _count_searches(self, _: CountSearches) -> list[tuple[SliceId, int]]:
        self._tally()
        counted, self._searches = self._searches, defaultdict(int)
        return list(counted.items())


def resumed_share(view: SearchView, outcome: asyncio.Future[Outcome]) -> Share:
    """Of a search that was parked. Raises `TooLong` if it is to be made again, as a long one."""
    if (found := outcome.result()) is None:
        raise TooLong
    return _share_of(view, found)


def _share_of(view: SearchView, found: Outcome) -> Share:
    if isinstance(found, Finished):
        return Share(list(view.shards), hits=found.hits, is_cut=found.is_cut)
    return Share(list(view.shards), found) if found else Share([])
