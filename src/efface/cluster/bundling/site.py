"""Where a node finds the bundle, and how what it finds there stands to its own log."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Callable
from functools import cache

from efface.base.environment import Environment
from efface.base.tasks import attempt
from efface.bundle.stores.objects import ArchiveError, ObjectStore
from efface.bundle.succession import follow_moves
from efface.bundle.tail import Bundle, Tail
from efface.cluster.control import commands as c
from efface.cluster.control.log import Log


class Contradicted(ArchiveError):
    """The bundle was read, and shows that this node must not act. No word of its peers outweighs that."""


class Behind(Contradicted):
    """The bundle has entries that neither the control store nor a peer could give."""


class Site:
    def __init__(self, env: Environment, log: Log, open_store: Callable[[str], ObjectStore]) -> None:
        self._env, self._log, self._state, self.open_store = env, log, log.state, cache(open_store)
        self.generation = 0  # the highest that this node has heard of

    @property
    def booted(self) -> bool:
        return self._log.booted

    @contextlib.asynccontextmanager
    async def within(self, timeout_s: float, place: str = "") -> AsyncIterator[None]:
        """A mount that hangs gives no error."""
        try:
            async with asyncio.timeout(timeout_s):
                yield
        except TimeoutError:
            raise ArchiveError(f"{place or self._env.settings.bundle_path} does not answer") from None

    async def find(self, only_reads: bool = False) -> tuple[Bundle, Tail | None]:
        first = Bundle.of(self._env.config, self.open_store(self._env.settings.bundle_path))
        bundle, tail = await follow_moves(first, self.open_store, only_reads)
        self.generation = max(self.generation, tail.generation if tail else 0)
        self.require_owner()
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
        """
        if not (is_contained := await self._follow(bundle, tail)):
            await self._require_no_stray(bundle, tail)
        return is_contained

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


def _behind(tail: Tail, position: int) -> Behind:
    return Behind(
        f"the recovery bundle holds the control log through entry {tail.position}, and the nodes only"
        f" through {position}. Their data folders are old or empty: put the right ones back,"
        " or restore the cluster. `efface restore --folder` takes the records of old folders too"
    )
