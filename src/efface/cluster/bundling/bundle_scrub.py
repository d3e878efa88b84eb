"""Reads the bundle's log back, and writes whatever is damaged again from this node's own."""

import asyncio
import contextlib
import logging
from typing import NoReturn

from efface.base.environment import Environment
from efface.base.tasks import attempt, every, now_s, to_tick_s, together
from efface.bundle.copies import Damaged
from efface.bundle.tail import TAIL, Bundle, Part, Tail
from efface.cluster.bundling.appender import CALL_S, Appender
from efface.cluster.bundling.lease_monitor import LeaseMonitor
from efface.cluster.bundling.site import Site
from efface.cluster.control.log import Log

log = logging.getLogger(__name__)

TICK_S = 0.5
REST_S = 10.0  # at least, between two parts
SCRUB_BYTES_S = 64 << 10


class BundleScrub:
    def __init__(self, env: Environment, own: Log, site: Site, lease_monitor: LeaseMonitor, appender: Appender) -> None:
        self._env, self._log, self._state, self._site = env, own, own.state, site
        self._lease_monitor, self._appender = lease_monitor, appender

    async def run(self) -> None:
        await together(self._scrub(), every(TICK_S, self._mend_tail))

    async def _scrub(self) -> NoReturn:
        """The tail's writer reads the parts in turn, and all at once when a snapshot begins."""
        after, due_s, taken = 0, now_s() + REST_S, self._state.snapshots.taken
        while True:
            await asyncio.sleep(to_tick_s(TICK_S))
            if not (seen := self._lease_monitor.seen) or not self._holds(seen[1]):
                continue
            (bundle, tail), begun = seen, self._state.snapshots.taken
            if tail.writer == self._env.node and tail.parts and (begun != taken or now_s() >= due_s):
                self._appender.recount()
                following = next((part for part in tail.parts if part.last > after), tail.parts[0])
                for part in tail.parts if begun != taken else [following]:
                    await attempt(self._mend_part(bundle, tail, part))
                after, due_s = following.last, now_s() + max(REST_S, 2 * following.size / SCRUB_BYTES_S)
            taken = begun

    def _holds(self, tail: Tail) -> bool:
        return self._log.local_log.link(tail.position) == tail.link

    async def _mend_part(self, bundle: Bundle, tail: Tail, part: Part) -> None:
        """One that is missing has been merged away, or is the appender's to notice."""
        async with self._site.within(CALL_S):
            if await bundle.is_worn(part):
                first = max((other.last for other in tail.parts if other.last < part.last), default=0)
                await bundle.rewrite_part(part, self._appender.entries(first, part.last))

    async def _mend_tail(self) -> None:
        """The damage may hide a restore's claim, so it must be seen while the last look lasts.

        A claim since that look is still waiting for it to run out, and then finds that the tail is not its own.
        """
        lease_monitor = self._lease_monitor
        if (
            lease_monitor.seen
            or not (last := lease_monitor.last_seen)
            or not lease_monitor.look_lasts
            or not self._site.booted
        ):
            return
        bundle, tail = last
        async with self._site.within(CALL_S):
            stored = await bundle.store.get(TAIL)
        if not stored or not lease_monitor.look_lasts:
            return
        with contextlib.suppress(Damaged):
            bundle.decode(stored)
            return
        await self._log.propose([])  # so that our log has all that the tail had, and any move that has marked it
        state, stays = self._state, bundle.store is self._site.open_store(self._env.settings.bundle_path)
        is_ours = (tail.origin, tail.generation) == (state.bundle.origin, state.bundle.generation) and self._holds(tail)
        if is_ours and stays and not state.snapshots.is_frozen:
            await self._appender.write_over(bundle, tail, stored.tag)
            log.error("the tail of the recovery bundle was damaged, and has been written again")
