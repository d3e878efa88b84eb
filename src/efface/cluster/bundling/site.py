"""Where a node finds the bundle, and how what it finds there stands to its own log."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Callable
from functools import cache
from itertools import chain

from efface.base.environment import Environment
from efface.base.tasks import attempt, attempt_all, now_s
from efface.bundle.recovery_log import reading
from efface.bundle.recovery_log.gate import GATE
from efface.bundle.recovery_log.runs import continued, counting
from efface.bundle.recovery_log.segments import Run
from efface.bundle.stores.objects import ArchiveError, ObjectStore
from efface.bundle.succession import follow_moves
from efface.bundle.tail import Bundle, Tail
from efface.cluster.control import commands as c
from efface.cluster.control.log import Log

MIRROR_S, MIRROR_STEP_S = 3.0, 30.0  # for its first answer, and for each later one


class Contradicted(ArchiveError):
    """The bundle was read, and shows that this node must not act. No word of its peers outweighs that."""


class Behind(Contradicted):
    """The bundle has entries that neither the control store nor a peer could give."""


class Site:
    def __init__(self, env: Environment, log: Log, open_store: Callable[[str], ObjectStore]) -> None:
        self._env, self._log, self._state, self.open_store = env, log, log.state, cache(open_store)
        self.generation = 0  # the highest that this node has heard of
        self._seen: tuple[ObjectStore | None, int] = (
            None,
            0,
        )  # a place, and how far its tail was when last read or written
        self._has_compared = False  # this start has found all of the recovery log's entries in its own log
        self._runs: dict[str, list[Run]] = {}  # by segment, until a reading of them all has ended

    @property
    def booted(self) -> bool:
        return self._log.booted

    @property
    def checkpointed(self) -> int:
        """How far the tail in force goes."""
        return self._seen[1] if self._seen[0] is self.open_store(self._env.settings.bundle_path) else 0

    def see(self, bundle: Bundle, tail: Tail | None) -> None:
        is_ours = tail and not tail.moved_to and tail.origin == self._state.bundle.origin
        self._seen = bundle.store, tail.position if tail and is_ours else 0

    @contextlib.asynccontextmanager
    async def within(self, timeout_s: float, place: str = "") -> AsyncIterator[asyncio.Timeout]:
        """A mount that hangs gives no error."""
        try:
            async with asyncio.timeout(timeout_s) as limit:
                yield limit
        except TimeoutError:
            raise ArchiveError(f"{place or self._env.settings.bundle_path} does not answer") from None

    async def find(self, only_reads: bool = False) -> tuple[Bundle, Tail | None]:
        first = Bundle.of(self._env.config, self.open_store(self._env.settings.bundle_path))
        try:
            bundle, tail = await follow_moves(first, self.open_store, only_reads, self._state.bundle.generation)
        except ArchiveError:
            self.see(first, None)
            raise
        self.generation = max(self.generation, tail.generation if tail else 0)
        self.require_owner()
        self.see(bundle, tail)
        return bundle, tail

    def require_owner(self) -> None:
        if self.generation > self._state.bundle.generation:
            raise Contradicted("another cluster has taken over the recovery bundle, so this one must stay stopped")

    def require_ours(self, bundle: Bundle, tail: Tail | None) -> Tail:
        if tail is None or tail.origin != self._state.bundle.origin:
            raise ArchiveError(
                f"the recovery bundle is missing from {bundle.store.place}. Bring it back, or if it is destroyed,"
                " make a new one with `efface snapshot move --abandon --bundle PLACE`"
            )
        return tail

    async def contains(self, bundle: Bundle, tail: Tail) -> bool:
        """Whether our log holds all that the tail does. If not, the two have forked.

        What our log only lacks must come from the cluster: if the cluster lacks it too, all its disks are old.
        So a start goes by the recovery log too.
        """
        is_contained = await self._follow(bundle, tail)
        if not self._has_compared:
            tail = await self.whole(bundle, tail.position)
            self._has_compared = is_contained = is_contained and await self._follow(bundle, tail)
        if not is_contained:
            await self._require_no_stray(bundle, tail)
        return is_contained

    async def whole(self, bundle: Bundle, after: int = 0) -> Tail:
        """The tail, which has been seen at this position, continued by the recovery log.

        A mirror that is away must not keep the nodes from starting.
        """
        known, found = self._state.bundle, self._runs
        mirrors = (bundle.at(self.open_store(place)) for place in dict.fromkeys(known.mirrors.read.values()))
        await attempt_all(self._read_mirror(mirror, found, after) for mirror in mirrors)
        await _read_runs(bundle, found, after)
        tail, self._runs = await bundle.require(), {}
        if tail.position < after:
            raise ArchiveError(f"the recovery bundle in {bundle.store.place} has just gone back")
        return continued(tail, counting(tail, chain(*found.values()), known.generation))

    async def _read_mirror(self, mirror: Bundle, found: dict[str, list[Run]], after: int) -> None:
        """To its end, while it answers. It takes longest after an outage of the bundle, when it alone has the most."""
        async with self.within(MIRROR_S, mirror.store.place):
            await mirror.store.get(GATE)
        async with self.within(MIRROR_STEP_S, mirror.store.place) as limit:
            await _read_runs(mirror, found, after, lambda: limit.reschedule(now_s() + MIRROR_STEP_S))

    async def _require_no_stray(self, bundle: Bundle, tail: Tail) -> None:
        """Copies of the nodes' own etcd may commit one entry that was under way, and that the cluster then dropped.

        That is no second history: the disks are old. A node that started on it would write it over the bundle's.
        """
        log, last = self._log, self._log.tip
        if self.booted or self._env.settings.etcd_endpoints or tail.generation != self._state.bundle.generation:
            return
        if not 1 < last.position < tail.position or log.has_left_fork:
            return
        raw = (await anext(bundle.pages(tail, last.position - 1)))[0]
        if c.decode(raw).previous == log.local_log.link(last.position - 1) and c.link_of(raw) != last.link:
            await attempt(log.leave_stray(last))
            raise _behind(tail, last.position - 1)

    async def _follow(self, bundle: Bundle, tail: Tail) -> bool:
        log = self._log
        if tail.position > log.tip.position:
            await log.fetch(tail.position, lambda after: anext(bundle.pages(tail, after), list[bytes]()))
        if tail.position > (own := log.tip.position):
            async for page in bundle.pages(tail, own):
                first = c.decode(page[0])
                if first.previous != log.local_log.link(first.position - 1):
                    return False
                if tail.position > log.tip.position:
                    raise _behind(tail, log.tip.position)
        return log.local_log.link(tail.position) == tail.link


async def _read_runs(
    place: Bundle, found: dict[str, list[Run]], after: int, note_answer: Callable[[], None] = lambda: None
) -> None:
    """It goes on where a try was cut short, since no segment is deleted until the nodes have started."""
    names = [name for name in await reading.control_names(place.store, after) if name not in found]
    async for name, opened in reading.read(place, names):
        found[name] = [record for record in opened.records if isinstance(record, Run)]
        note_answer()


def _behind(tail: Tail, position: int) -> Behind:
    return Behind(
        f"the recovery bundle holds the control log through entry {tail.position}, and the nodes only"
        f" through {position}. Their data folders are old or empty: put the right ones back,"
        " or restore the cluster. `efface restore --folder` takes the records of old folders too"
    )
