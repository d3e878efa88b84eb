"""Deletes the recovery segments that land in a bucket after the bundle has left it.

Their sender may be dead by then.
"""

from efface.base.tasks import attempt_all, now_s
from efface.bundle import recovery_records
from efface.bundle.stores.objects import ObjectStore
from efface.bundle.tail import Bundle
from efface.cluster.control.follower import StateFollower
from efface.snapshots.sites import Sites

WATCH_S = 3600.0  # far beyond the time for which S3 accepts a request's signature


class LateRecoverySegments:
    def __init__(self, follower: StateFollower, sites: Sites) -> None:
        self._follower, self._state, self._sites = follower, follower.state, sites
        self._since_s: dict[str, float] = {}  # by move
        self._done: set[str] = set()

    @property
    def watched(self) -> dict[str, str]:
        """The buckets, by the move that has left each."""
        return {
            name: place
            for name, move in self._state.snapshots.moves.items()
            if move.has_switched and "://" in (place := move.source.get("bundle_path", "")) and name not in self._done
        }

    async def look(self) -> None:
        """A drill writes nothing in its cluster's places."""
        if not self._state.snapshots.is_drill:
            await attempt_all(self._watch(name, place) for name, place in self.watched.items())

    async def _watch(self, move: str, place: str) -> None:
        is_last = now_s() > self._since_s.setdefault(move, now_s()) + WATCH_S
        store = self._sites.at({"bundle_path": place}).bundle
        names = await recovery_records.names_in(store) if self._is_left(store) else []
        if names and await self._is_signpost(store):
            await self._follower.propose()  # this node may have missed a move back
            if self._is_left(store):
                await store.delete(list(map(str, names)))
        elif is_last:
            self._done.add(move)

    def _is_left(self, store: ObjectStore) -> bool:
        snapshots = self._state.snapshots
        target = snapshots.moves[snapshots.moving].target if snapshots.moving else None
        return store not in (self._sites.at().bundle, self._sites.at(target).bundle)

    async def _is_signpost(self, store: ObjectStore) -> bool:
        """If that holds after the listing, no other cluster had taken the place, and it has no second name in force."""
        tail = await Bundle.of(self._follower.env.config, store).read()
        return bool(tail and tail.moved_to and not tail.is_incoming and tail.origin == self._state.bundle.origin)
