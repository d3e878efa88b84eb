"""The lease under which a node serves tenants, and the wait for a replaced cluster's leases (models/leases.py).

Only a look at the bundle gives a lease, since a restore or a recovery must claim the bundle, whatever else it is
given. A lease lasts for `bundle_lease_s` from the start of that look, and a node may pass what is left of it to
another. It lives only in memory. So the new cluster acknowledges no erasure until that time has passed, or until it
has seen that no process is left on the one host where the old cluster could hold a lease (base/presence.py).
"""

import asyncio
import math
from collections.abc import Callable
from typing import NoReturn

from efface.api import recent
from efface.base.environment import Environment
from efface.base.errors import Unavailable
from efface.base.tasks import attempt, now_s, to_tick_s
from efface.bundle.succession import LOOK_LASTS_S
from efface.cluster.bundling.calls import Word
from efface.cluster.control import commands as c
from efface.cluster.control.leases import Predecessor
from efface.cluster.control.log import Log
from efface.proof.documents import rfc3339

TICK_S = 0.5
PATIENCE_S = 2.0
LONG_LEASE_S = 2 * recent.VALUE_LASTS_S  # under a shorter one, `Efface-Recent` is ignored
UNACKNOWLEDGED = "no erasure is acknowledged yet"  # a problem, which commands look for
AWAITED = "predecessor_awaited"


class Lease:
    """Its times go by a clock that runs on while the machine is suspended."""

    def __init__(self, env: Environment, log: Log) -> None:
        self._env, self._state = env, log.state
        self.ends_s = -math.inf
        self.host = b""  # to which it is confined, if any

    def grant(self, began_s: float, position: int) -> None:
        """A look that began then has found the bundle ours, with the log through this position."""
        env, terms = self._env, self._state.leases
        self.extend(began_s + LOOK_LASTS_S)
        if terms.knows(env.node, env.presence.trace) and terms.changed_at <= position and self._may_hold(terms.host):
            self.announce()
            if env.uptime_s() < began_s + LOOK_LASTS_S:  # else a claim may have found the host vacant meanwhile
                lease_s = min(env.settings.bundle_lease_s, terms.longest_s)
                self.extend(began_s + lease_s, terms.host)
                env.counters.set_long_lease_began_s(began_s if lease_s >= LONG_LEASE_S else 0)

    def announce(self) -> None:
        self._env.presence.hold(self._state.bundle.generation)

    def borrow(self, began_s: float, word: Word) -> None:
        """`announce` must have come before the question, or both nodes could be missed."""
        self.extend(began_s + word.look_left_s)
        if self._may_hold(word.lease_host):
            self.extend(began_s + word.lease_left_s, word.lease_host)

    def extend(self, ends_s: float, host: bytes = b"") -> None:
        if ends_s >= self.ends_s:
            self.ends_s, self.host = ends_s, host
            self._env.counters.lease_until(ends_s)

    def end(self) -> None:
        self.ends_s = -math.inf
        self._env.counters.lease_until(0)
        self._env.counters.set_long_lease_began_s(0)

    def give_up(self) -> None:
        """Not while a question is under way."""
        self.end()
        self._env.presence.release()

    def _may_hold(self, host: bytes) -> bool:
        return host in (b"", self._env.presence.host)

    def describe(self) -> str:
        if (left_s := self.ends_s - self._env.uptime_s()) <= 0:
            return "Tenants are not served until it is back"
        if self._state.bundle.mirrors.written:
            return "Tenants are served while its mirrors answer"
        return f"Tenants are served until {_minute(self._env, left_s, math.floor)}, unless another node reads it"


class Outwaiting:
    """Logs on which host this node runs, and when the leases that are in doubt have ended. Any node may."""

    def __init__(self, env: Environment, log: Log, bundled: Callable[[], int]) -> None:
        self._env, self._log, self._state, self._bundled = env, log, log.state, bundled
        self._timed = 0, math.inf  # the position in doubt, and since when the bundle is known to have it

    async def run(self) -> NoReturn:
        while True:
            if self._log.booted:
                await attempt(self._step())
            if self._log.booted and self._state.leases.predecessor and self._env.node in self._state.control:
                self._env.notices.problem(AWAITED, f"{UNACKNOWLEDGED}: {self._explain()}")
            else:
                self._env.notices.clear(AWAITED)
            await (asyncio.sleep(to_tick_s(TICK_S)) if self._log.booted else self._log.grown.wait(TICK_S))

    async def _step(self) -> None:
        me, presence, leases = self._env.node, self._env.presence, self._state.leases
        if leases.hosts.get(me) != presence.host or not leases.knows(me, presence.trace):
            has_moved = me in leases.traces and not presence.has_trace(leases.traces[me])
            await self._decide(c.RunsOn(me, presence.host, presence.trace, has_moved))
        if (old := self._neighbour) and presence.is_vacant(old.generation):
            await self._decide(c.LeasesLapsed(old.claimed_at))
        if leases.doubted_at and self._left_s() <= 0:
            await self._decide(c.LeasesLapsed(leases.doubted_at))

    @property
    def _neighbour(self) -> Predecessor | None:
        """The predecessor, if it could hold leases only on this node's host."""
        old, here = self._state.leases.predecessor, self._env.presence
        return old if old and old.host and old.host == here.host and all(map(here.has_trace, old.traces)) else None

    async def _decide(self, command: c.Command) -> None:
        await self._log.reach(await self._log.propose([command]))

    def _left_s(self) -> float:
        leases = self._state.leases
        if self._timed[0] != leases.doubted_at:
            if self._bundled() < leases.doubted_at:
                return leases.longest_s
            self._timed = leases.doubted_at, now_s()
        return self._timed[1] + leases.longest_s - now_s()

    async def require_ended(self) -> None:
        """Returns once no cluster that this one has replaced can serve a tenant."""
        try:
            await self._log.grown.until(lambda: not self._state.leases.predecessor, PATIENCE_S, "")
        except Unavailable:
            raise Unavailable(self._explain()) from None

    def _explain(self) -> str:
        end = _minute(self._env, max(self._left_s(), 0), math.ceil)
        return (
            "nodes from before the restore or recovery may still serve tenants, until their lease of the recovery"
            f" bundle (bundle_lease_s) runs out by {end}{', or until they are stopped' if self._neighbour else ''}"
        )


def _minute(env: Environment, after_s: float, rounded: Callable[[float], int]) -> str:
    """So that the nodes mostly say the same."""
    return rfc3339(60_000 * rounded((env.wall_ms() / 1000 + after_s) / 60)).replace(":00.000Z", "Z")
