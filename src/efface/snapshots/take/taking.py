"""Takes one snapshot: each shard a step at a time, so that its erasures are served between the steps.

Items leave a replica through its gate, at a position no older than any that the archive has signed for. Whatever is
erased later is found by a later purge, because a shard's step is committed before its next purge begins.
"""

import logging
from collections import Counter
from collections.abc import Sequence
from itertools import islice

from efface.base.errors import Unavailable
from efface.base.tasks import now_s
from efface.bundle.stores.objects import ArchiveError
from efface.cluster.control import commands as c
from efface.cluster.control.follower import StateFollower
from efface.snapshots import calls
from efface.snapshots.dispatch import Dispatcher

log = logging.getLogger(__name__)

TENANTS_A_STEP = 512
GIVE_UP_S = 10.0  # of errors from the stores
STUCK_S = 600.0


async def fail_snapshot(follower: StateFollower, snapshot: str, reason: str) -> None:
    log.error("a snapshot failed: %s", reason)
    follower.env.metrics["efface_snapshots_failed_total"] += 1
    await follower.propose(c.EndSnapshot(snapshot, reason))


class Taking:
    def __init__(self, follower: StateFollower, dispatcher: Dispatcher, snapshot: str) -> None:
        self._state, self._dispatcher = follower.state, dispatcher
        self.snapshot, self.number = snapshot, self._state.snapshots.by_id[snapshot].number
        self._due: dict[int, dict[bytes, None]] = {}  # by shard
        # Last the tenant's first shard: its stand-ins for other shards' records then have all their subjects.
        self._before_first: Counter[bytes] = Counter()
        for tenant, known in self._state.tenants.items():
            if known.shards and not known.gone:
                self._before_first[tenant] = len(known.shards) - 1
                for shard in known.shards[1:] or known.shards:
                    self._due.setdefault(shard, {})[tenant] = None
        self._saved: dict[int, set[bytes]] = {}  # by shard
        self._saving: set[str] = set()  # a node saves one shard at a time
        self._paused_on: dict[int, str] = {}  # by shard, the node that has partly saved a slice
        self._failed_s: dict[tuple[int, str], float] = {}  # by shard and node
        self._troubled_s: dict[int, float] = {}
        self._progress_s, self._obstacle, self._trouble = now_s(), "", ""

    @property
    def done(self) -> bool:
        return not self._due

    @property
    def idle_s(self) -> float:
        return now_s() - self._progress_s

    @property
    def failure(self) -> str:
        is_stuck = not self._saving and self.idle_s > STUCK_S
        return self._trouble or (self._obstacle or "no replica of some shard is in sync" if is_stuck else "")

    def has_saved(self, shard: int, tenant: bytes) -> bool:
        """With no tenant, anything of the shard."""
        return shard in self._saved and (not tenant or tenant in self._saved[shard])

    def has_step(self, shard: int) -> bool:
        return shard in self._due and not self._saving.issuperset(self._savers(shard))

    def _savers(self, shard: int) -> Sequence[str]:
        trusted, node = self._state.shards[shard].trusted, self._paused_on.get(shard)
        return [node] if node and node in trusted else trusted

    async def step(self, shard: int) -> None:
        free = [node for node in self._savers(shard) if node not in self._saving]
        if not free or shard not in self._due:
            return
        node = min(free, key=lambda node: self._failed_s.get((shard, node), float("-inf")))
        self._saving.add(node)
        self._paused_on.pop(shard, None)
        try:
            await self._save(shard, node)
            self._troubled_s.pop(shard, None)
        except Unavailable as failure:
            self._obstacle, self._failed_s[shard, node] = str(failure), now_s()
            if isinstance(failure, ArchiveError) and now_s() > self._troubled_s.setdefault(shard, now_s()) + GIVE_UP_S:
                self._trouble = str(failure)
            raise
        finally:
            self._saving.remove(node)

    async def _save(self, shard: int, node: str) -> None:
        due, known = self._due[shard], self._state.tenants
        # No other move begins until the snapshot has ended.
        tenants = list(islice((tenant for tenant in due if not known[tenant].move), TENANTS_A_STEP))
        if not tenants:
            raise Unavailable("some records are being moved between shards")
        if not self._saved:  # so that no worker writes to a copy of the places that was made before it began
            await self._dispatcher.archive.beat(self._state.snapshots.marker)
        saved = await self._dispatcher.send(shard, node, calls.SaveSlices, self.snapshot, tenants)
        await self._dispatcher.archive.apply(shard, saved.change)
        if saved.paused:
            self._progress_s, self._paused_on[shard] = now_s(), node
        for tenant in saved.tenants:
            self._progress_s, first = now_s(), known[tenant].shards[0]
            del due[tenant]
            self._saved.setdefault(shard, set()).add(tenant)
            self._before_first[tenant] -= 1
            if not self._before_first[tenant]:
                self._due.setdefault(first, {})[tenant] = None
        if not due:
            del self._due[shard]
        if saved.obstacle:
            raise Unavailable(saved.obstacle)
