"""The recovery log as the primaries of one store process use it.

A bucket charges for each request, so there the whole cluster shares one recorder, for reads too: the log process of
the voter that appends to the control log. In folders each store process records for itself, which saves a hop. Each
stands in for the other, as when a node cannot reach a place.
"""

import asyncio
from collections.abc import Awaitable, Callable
from functools import partial
from typing import TypeVar

from efface.base.errors import Unavailable
from efface.base.net.rpc import Address
from efface.base.single_flight import SingleFlight
from efface.base.tasks import attempt
from efface.bundle.recovery_log import gate as gates
from efface.bundle.recovery_log.reading import Entries
from efface.bundle.recovery_log.segments import Entry, Stamp
from efface.bundle.stores.objects import ObjectStore
from efface.cluster.control.follower import StateFollower
from efface.cluster.recording import calls
from efface.cluster.recording.long_calls import HERE, LongCalls
from efface.cluster.recording.places import Control, Places
from efface.cluster.recording.recorder import Recorder
from efface.cluster.recording.routing import SHARED_PATIENCE_S, Router

T = TypeVar("T")

APPEND_S = 5.0
PROMPT_S = 1.0  # for one read
OWN_PATIENCE_S = 0.5  # then the next recorder is asked too


class RecoveryLog:
    def __init__(self, follower: StateFollower, open_store: Callable[[str], ObjectStore]) -> None:
        self._follower, self._env, self._state = follower, follower.env, follower.state
        self._own = Recorder(Places(Control(self._env, self._state, follower.reach, follower.propose), open_store))
        self._to_buckets, self._to_folders = Router(SHARED_PATIENCE_S), Router(OWN_PATIENCE_S)
        self._reads = LongCalls(self._env, lambda: gates.read(self._own.places.home.bundle))
        self._looks = SingleFlight[None, bool]()
        self._appended: dict[int, Stamp] = {}
        self._covered: dict[int, Stamp] = {}
        self._overdue: dict[int, Stamp] = {}
        self._env.net.handle(calls.GetCovers, self._covers)

    async def append(self, shard: int, term: int, number: int, sealed: bytes) -> None:
        """Returns once every later `read` finds it, or a checkpoint has it. One that fails may have landed."""
        entry = Entry(shard, self._state.bundle.generation, term, number, sealed)
        self._appended[shard] = max(self._appended.get(shard, entry.stamp), entry.stamp)
        call, router = (
            calls.RecordEntry(self._state.position, entry),
            self._to_buckets if self._has_bucket else self._to_folders,
        )

        def send(node: str) -> Awaitable[None]:
            return self._record_here(call) if node == HERE else self._env.net.call(Address(node, "log"), call, APPEND_S)

        await _in_bundle(router.ask(self._routes(), send, APPEND_S))

    async def _record_here(self, call: calls.RecordEntry) -> None:
        """If the voters are late since a bucket is, a series of writes from each process would keep it so."""
        if self._has_bucket and not await self._looks.run(None, self._find_prompt_place):
            raise Unavailable("it does not answer")
        await self._own.record_entry(call)

    async def _find_prompt_place(self) -> bool:
        looks = [asyncio.ensure_future(attempt(gates.read(place.bundle))) for place in self._own.places.written]
        try:
            for look in asyncio.as_completed(looks, timeout=PROMPT_S):
                if await look is not None:
                    return True
        except TimeoutError:
            pass
        finally:
            for pending in looks:
                pending.cancel()
        return False

    async def read(self, shard: int, fence: bool, after: Stamp = (0, 0, 0)) -> Entries:
        """At least those after this stamp.

        With `fence`, no entry of an earlier term than the shard's present one is acknowledged unless it is here.
        """
        call = calls.ReadEntries(self._state.position, shard, fence, after)
        return await _in_bundle(self._reads.ask(self._routes(), call, partial(self._own.read_entries, call)))

    def cover(self, shard: int, term: int, number: int) -> None:
        """A checkpoint has the shard's entries through this one, and those of all earlier terms."""
        stamp = self._state.bundle.generation, term, number
        self._covered[shard] = max(self._covered.get(shard, stamp), stamp)

    def is_overdue(self, shard: int) -> bool:
        """Whether the recovery log has so much of the shard that it must not grow before the next checkpoint."""
        return shard in self._overdue and self._covered.get(shard, (0, 0, 0)) < self._overdue[shard]

    async def _covers(self, call: calls.GetCovers) -> dict[int, calls.Cover]:
        await self._follower.reach(call.position)
        self._overdue |= call.overdue
        return {shard: calls.Cover(stamp, self._appended.get(shard, stamp)) for shard, stamp in self._covered.items()}

    @property
    def _has_bucket(self) -> bool:
        places = self._env.settings.bundle_path, *self._state.bundle.mirrors.written.values()
        return any("://" in place for place in places)

    def _routes(self) -> list[str]:
        """The voters are in the order in which they append to the control log."""
        unfit, slow = self._env.notices.unfit, self._env.notices.slow
        voters = sorted(self._state.usable_voters, key=lambda node: (node in unfit, node in slow))
        return [*voters, HERE] if self._has_bucket else [HERE, *voters]


async def _in_bundle(work: Awaitable[T]) -> T:
    try:
        return await work
    except Unavailable as failure:
        raise Unavailable(f"the recovery bundle cannot be used: {failure}") from None
