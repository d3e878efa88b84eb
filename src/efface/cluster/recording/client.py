"""The recovery log as the primaries of one store process use it.

A bucket charges for each request, so there the whole cluster shares one recorder: the log process of the voter that
appends to the control log. In folders each store process records for itself, which saves a hop. Each stands in for the
other, as when a node cannot reach a place.
"""

from collections.abc import Awaitable, Callable
from typing import Any, TypeVar

from efface.base.errors import Unavailable
from efface.base.net.rpc import Address, Call
from efface.bundle.recovery_log.reading import Entries
from efface.bundle.recovery_log.segments import Entry, Stamp
from efface.bundle.stores.objects import ObjectStore
from efface.cluster.control.follower import StateFollower
from efface.cluster.recording import calls
from efface.cluster.recording.places import Control, Places
from efface.cluster.recording.recorder import READ_S, Recorder
from efface.cluster.recording.routing import SHARED_PATIENCE_S, Router

T = TypeVar("T")

APPEND_S = 5.0
OWN_PATIENCE_S, READ_PATIENCE_S = 0.5, 5.0  # then the next recorder is asked too
_HERE = ""


class RecoveryLog:
    def __init__(self, follower: StateFollower, open_store: Callable[[str], ObjectStore]) -> None:
        self._follower, self._env, self._state = follower, follower.env, follower.state
        self._own = Recorder(Places(Control(self._env, self._state, follower.reach, follower.propose), open_store))
        self._to_buckets, self._to_folders = Router(SHARED_PATIENCE_S), Router(OWN_PATIENCE_S)
        self._reads = Router(READ_PATIENCE_S)
        self._appended: dict[int, Stamp] = {}
        self._covered: dict[int, Stamp] = {}
        self._env.net.handle(calls.GetCovers, self._covers)

    async def append(self, shard: int, term: int, number: int, sealed: bytes) -> None:
        """Returns once every later `read` finds it, or a checkpoint has it. One that fails may have landed."""
        entry = Entry(shard, self._state.bundle.generation, term, number, sealed)
        self._appended[shard] = max(self._appended.get(shard, entry.stamp), entry.stamp)
        call, places = calls.RecordEntry(self._state.position, entry), self._state.bundle.mirrors.written.values()
        if any("://" in place for place in (self._env.settings.bundle_path, *places)):
            await self._ask(self._to_buckets, [*self._voters(), _HERE], call, self._own.record_entry, APPEND_S)
        else:
            await self._ask(self._to_folders, [_HERE, *self._voters()], call, self._own.record_entry, APPEND_S)

    async def read(self, shard: int, fence: bool) -> Entries:
        """With `fence`, no entry of an earlier term than the shard's present one is acknowledged unless it is here."""
        call = calls.ReadEntries(self._state.position, shard, fence)
        return await self._ask(self._reads, [_HERE, *self._voters()], call, self._own.read_entries, READ_S)

    def cover(self, shard: int, term: int, number: int) -> None:
        """A checkpoint has the shard's entries through this one, and those of all earlier terms."""
        stamp = self._state.bundle.generation, term, number
        self._covered[shard] = max(self._covered.get(shard, stamp), stamp)

    async def _covers(self, call: calls.GetCovers) -> dict[int, calls.Cover]:
        await self._follower.reach(call.position)
        return {shard: calls.Cover(stamp, self._appended.get(shard, stamp)) for shard, stamp in self._covered.items()}

    def _voters(self) -> list[str]:
        """In the order in which they append to the control log."""
        unfit, slow = self._env.notices.unfit, self._env.notices.slow
        return sorted(self._state.usable_voters, key=lambda node: (node in unfit, node in slow))

    async def _ask(
        self, router: Router, routes: list[str], call: Call[T], here: Callable[[Any], Awaitable[T]], timeout_s: float
    ) -> T:
        def send(node: str) -> Awaitable[T]:
            return here(call) if node == _HERE else self._env.net.call(Address(node, "log"), call, timeout_s)

        try:
            return await router.ask(routes, send, timeout_s)
        except Unavailable as failure:
            raise Unavailable(f"the recovery bundle cannot be used: {failure}") from None
