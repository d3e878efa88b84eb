"""A node serves only for a fixed time after it has seen that the bundle is still its cluster's (models/restart.py).

If it cannot look, a control node's look does as well. If nobody can, so does the word of a majority of all nodes that
have stayed up: a cluster that was stopped or frozen may have been replaced meanwhile, and one that ran on was not.

But a restore may replace a cluster that runs on, cut off. So that word serves only the operator, and tenants' data
needs a lease (leasing.py). A claim in the snapshots' place gives none, and only tells such a cluster to stop sooner.
All times here go by a clock that runs on while the machine is suspended.
"""

import asyncio
import math
from collections.abc import Awaitable, Callable
from typing import NoReturn

from efface.base.environment import Environment, Reboot
from efface.base.errors import Unavailable
from efface.base.net.rpc import Address
from efface.base.tasks import Signal, attempt, attempt_all, to_tick_s, together
from efface.bundle.recovery_log.mirrors import generation_in
from efface.bundle.succession import HEARTBEAT_S, LOOK_LASTS_S, Claimed, require_unclaimed
from efface.bundle.tail import Bundle, Tail
from efface.cluster.bundling import calls
from efface.cluster.bundling.appender import UNWRITABLE, Appender
from efface.cluster.bundling.leasing import Lease
from efface.cluster.bundling.provenance import Provenance
from efface.cluster.bundling.site import Behind, Contradicted, Site
from efface.cluster.control.log import Log
from efface.cluster.control.model import majority
from efface.cluster.etcd.calls import ShowBundle

LOOK_S = 3.0
COMPARE_S = 60.0
ASK_S = 1.0
RENEWED_AFTER = 0.25  # of a lease, by a look at the mirrors
AGAIN_S = 0.25  # between tries, while the node may not serve
UNSEEN, CONTRADICTED = "bundle_unseen", "bundle_contradicts"


class LeaseMonitor:
    def __init__(
        self,
        env: Environment,
        own: Log,
        site: Site,
        appender: Appender,
        provenance: Provenance,
        hold: Callable[[int], Awaitable[int]],
    ) -> None:
        self._env, self._log, self._state, self._site, self._appender = env, own, own.state, site, appender
        self._provenance, self._hold = provenance, hold
        self.seen: tuple[Bundle, Tail] | None = None  # by the last look, if it succeeded
        self.last_seen: tuple[Bundle, Tail] | None = None  # by the last look that let the node serve
        self.trouble = ""
        self._claims: dict[int, str] = {}  # by generation: how the snapshots' place says that it has been replaced
        self._shown = 0  # how far the log went in the last tail that it has read
        self._contradicted, self._sound_s = False, self._now_s()
        self._admitted = asyncio.Event()
        self._looked_until_s = self._until_s = -math.inf
        self._heard_until_s = -math.inf  # the end of the last look that this node knows of, its own or another's
        self._lease = Lease(env, own)
        self._stayed_up, self._awake_s = False, self._now_s()
        self._unchanged: tuple[str | None, float] = None, 0.0
        self._wake = Signal()
        env.net.handle(calls.Vouch, lambda _: self._word())
        env.net.handle(calls.SawClaim, self._hear_of_claim)

    def _now_s(self) -> float:
        return self._env.uptime_s()

    @property
    def _claim(self) -> str:
        """A node that catches up passes through the generations before its own."""
        return self._claims.get(self._state.bundle.generation, "")

    @property
    def _must_stop(self) -> bool:
        return self._contradicted or bool(self._claim)

    @property
    def look_lasts(self) -> bool:
        return self._now_s() < self._looked_until_s

    @property
    def _lacks_terms(self) -> bool:
        """Whether the bundle has yet to get the terms of a whole lease."""
        terms = self._state.leases
        is_known = terms.knows(self._env.node, self._env.presence.trace)
        return bool(self.seen and (not is_known or self.seen[1].position < terms.changed_at))

    async def run(self) -> None:
        await together(self._keep_looking(), self._keep_asking(), self._heed_snapshots())

    def gauges(self) -> dict[str, float]:
        return {"efface_bundle_lease_seconds": max(self._lease.ends_s - self._now_s(), 0.0)}

    async def admit(self) -> None:
        """Returns once this start of the node may append to the log."""
        self._wake.notify()
        await self._admitted.wait()

    async def _keep_looking(self) -> NoReturn:
        env = self._env
        while True:
            began_s, earlier = self._now_s(), self.trouble
            try:
                await self._look()
                self.trouble, self._claims, self._contradicted, self._sound_s = "", {}, False, self._now_s()
                env.notices.clear(UNSEEN)
                env.notices.clear(CONTRADICTED)
            except Unavailable as failure:
                self.seen, self.trouble = None, self._claim or str(failure)
                self._failed(failure)
                await attempt(self._look_at_mirrors())
            is_urgent = self._until_s < self._now_s() or (self.trouble and not earlier) or self._lacks_terms
            pause_s = AGAIN_S if is_urgent else HEARTBEAT_S
            await self._wake.wait(max(began_s + pause_s - self._now_s(), AGAIN_S / 5))

    def _hear_of_claim(self, call: calls.SawClaim) -> None:
        self._site.generation = max(self._site.generation, call.generation)
        if call.generation > self._state.bundle.generation:
            self._lease.end()
            self._wake.notify()

    def _failed(self, failure: Unavailable) -> None:
        env, state = self._env, self._state
        is_replaced = self._claim or self._site.generation > state.bundle.generation
        if self._site.booted and is_replaced and not self._log.has_seceded:
            raise Reboot(self.trouble)  # and is not admitted again, so that it leaves the snapshots alone too
        if isinstance(failure, Behind) and self._admitted.is_set():  # it only lags, and its last look may run out
            return
        self._contradicted = self._contradicted or isinstance(failure, Contradicted)
        if self._must_stop:
            self._looked_until_s = self._until_s = -math.inf
            env.counters.serve_until(0)
        elif not state.bundle.shared:
            self._await_bundle(self._now_s())
        # A node that starts is behind the bundle until its etcd member has a leader.
        lasts = self._now_s() > self._sound_s + (
            LOOK_LASTS_S if isinstance(failure, Contradicted) else 1.5 * HEARTBEAT_S
        )
        if (
            lasts
            and not self._log.has_seceded
            and (self._must_stop or (state.bundle.shared and env.node in state.control))
        ):
            if self._claim or isinstance(failure, Contradicted):
                env.notices.problem(CONTRADICTED, self.trouble)
            else:
                env.notices.problem(
                    UNSEEN, f"cannot read the recovery bundle: {self.trouble}. {self._lease.describe()}"
                )

    async def _look(self) -> None:
        await self._provenance.require_known()
        began_s, site, state = self._now_s(), self._site, self._state
        async with site.within(LOOK_S):
            bundle, tail = await site.find()
        self._shown = tail.position if tail else self._shown
        async with site.within(COMPARE_S):
            contained = tail is None or await site.contains(bundle, tail)
        if not state.bundle.shared:
            self._await_bundle(began_s)
            return
        tail = site.require_ours(bundle, tail)
        self.seen = bundle, tail
        self._provenance.see(tail)
        self._admitted.set()
        await self._show_rollback_counters(bundle, tail)
        site.require_owner()  # a claim check may have seen a claim since
        if contained:  # else it may hold tombstones that we lack, until an appender has united the two
            self._appender.held = max(self._appender.held, tail.position)
            self.last_seen, self._looked_until_s = self.seen, began_s + LOOK_LASTS_S
            self._heard_until_s = max(self._heard_until_s, self._looked_until_s)
            self._lease.grant(began_s, tail.position)
            self._serve_until(self._looked_until_s)
        else:
            self._until_s = -math.inf
            self._env.counters.serve_until(0)
        self._keep_beating(tail, contained)

    async def _look_at_mirrors(self) -> None:
        """They renew the lease while the bundle is away. A node that is cut off may not know that they were dropped,
        and that no claim will come there. So the look counts only with an entry of the log after it.
        """
        env, known, began_s = self._env, self._state.bundle, self._now_s()
        if self._must_stop or not self._site.booted or not (written := known.mirrors.written):
            return
        mirrors = {mark: Bundle.of(env.config, self._site.open_store(place)) for mark, place in written.items()}
        self._hear_of_claim(calls.SawClaim(await generation_in(mirrors, known.origin, known.generation, ASK_S)))
        self._site.require_owner()
        if self._lease.ends_s < began_s + env.settings.bundle_lease_s * (1 - RENEWED_AFTER):
            async with self._site.within(LOOK_S):
                await self._log.reach(await self._log.propose([]))
                held = await self._hold(self._state.leases.changed_at)
            self._site.require_owner()
            if written == known.mirrors.written and not self._must_stop:
                self._lease.grant(began_s, held)

    def _await_bundle(self, began_s: float) -> None:
        """The node runs for the operator. A new cluster has a lease too, which lasts until the first look.

        Before its start is logged, a node with an empty disk may only have yet to learn of the bundle.
        """
        self._admitted.set()
        if self._site.booted:
            self._serve_until(began_s + LOOK_LASTS_S)
            if not self._state.tenants:
                self._lease.extend(began_s + LOOK_LASTS_S)

    async def _show_rollback_counters(self, bundle: Bundle, tail: Tail) -> None:
        env, place = self._env, bundle.store.place
        call = ShowBundle(
            "" if place == env.config.settings.bundle_path else place, tail.rollback_counters.get(env.node, 0)
        )
        if rollback_counters := await attempt(env.net.call(Address(env.node, "supervisor"), call, ASK_S)):
            self._appender.rollback_counters = rollback_counters

    def _keep_beating(self, tail: Tail, contained: bool) -> None:
        """The last writer goes on. If it does not, the other control nodes take over, one after another."""
        me, control = self._env.node, self._state.control
        if tail.tag != self._unchanged[0]:
            self._unchanged = tail.tag, self._now_s()
            self._env.counters.see_beat()
            self._env.notices.clear(UNWRITABLE)
        if me in control and self._site.booted:
            others = [node for node in control if node != tail.writer]
            patience_s = HEARTBEAT_S * (1.5 * (tail.writer in control) + others.index(me) / 4) if me in others else 0.0
            if self._now_s() >= self._unchanged[1] + patience_s or not contained or self._lacks_terms:
                self._appender.beat()

    def _serve_until(self, until_s: float) -> None:
        self._notice_pause()
        if until_s > max(self._until_s, self._now_s()):
            self._until_s, self._stayed_up = until_s, True
            self._env.counters.serve_until(until_s)
            self._admitted.set()

    async def _heed_snapshots(self) -> NoReturn:
        """While nobody sees that the bundle is still ours, a claim in their place counts like one of the bundle."""
        while True:
            await asyncio.sleep(to_tick_s(ASK_S))
            snapshots, generation = self._state.snapshots, self._state.bundle.generation
            if (snapshots.marker or snapshots.abandoned) and self._heard_until_s < self._now_s() + LOOK_LASTS_S / 2:
                try:
                    if await self._sees_snapshots():
                        self._claims = {}
                except Claimed as claim:
                    if self._heard_until_s < self._now_s():
                        self._claims[generation] = str(claim)
                except Unavailable:
                    pass

    async def _sees_snapshots(self) -> bool:
        """The marker, before and after, shows that this is the place and not an empty mount point."""
        snapshots, store = self._state.snapshots, self._site.open_store(place := self._env.settings.snapshot_dir)
        async with self._site.within(LOOK_LASTS_S / 2, place):
            was_there = (marker := snapshots.marker) and await store.get(marker)
            await require_unclaimed(store, snapshots.own_markers)
            return bool(was_there and await store.get(marker))

    # The word of others

    def _notice_pause(self) -> None:
        if self._now_s() > self._awake_s + LOOK_LASTS_S:
            self._stayed_up = False
        self._awake_s = self._now_s()

    def _word(self) -> calls.Word:
        self._notice_pause()
        if self._log.has_seceded:
            return calls.Word(0.0, False, self._site.generation)
        left_s = max(self._looked_until_s - self._now_s(), 0.0)
        leased = max(self._lease.ends_s - self._now_s(), 0.0), self._lease.host
        return calls.Word(left_s, self._stayed_up and not self._must_stop, self._site.generation, *leased)

    async def _keep_asking(self) -> NoReturn:
        while True:
            await asyncio.sleep(AGAIN_S if self._until_s < self._now_s() else ASK_S)
            self._notice_pause()
            ends_s = min(self._until_s, self._lease.ends_s)
            ends_soon = ends_s < self._now_s() + LOOK_LASTS_S / 2
            cannot_look = self._state.bundle.shared and not self.seen
            if self._must_stop:
                self._lease.give_up()
            elif ends_soon and cannot_look and not self._awaits_look:
                await attempt(self._ask_others())

    @property
    def _awaits_look(self) -> bool:
        """At a start, the word of others stands in only for a look that has failed. All their disks may be old."""
        return not self._admitted.is_set() and (not self.trouble or self._log.tip.position < self._shown)

    async def _ask_others(self) -> None:
        began_s, state = self._now_s(), self._state
        self._lease.announce()
        words = await self._words([node for node in state.control if node != self._env.node])
        for word in words:
            self._lease.borrow(began_s, word)
        left_s = max((word.look_left_s for word in words), default=0)
        self._heard_until_s = max(self._heard_until_s, began_s + left_s)
        if left_s > LOOK_LASTS_S / 2:
            self._provenance.take_word_of_peers()
            self._serve_until(began_s + left_s)
            return
        nodes = [name for name, node in state.nodes.items() if node.started and not node.leaving]
        words += await self._words([node for node in nodes if node != self._env.node and node not in state.control])
        if sum(word.stayed_up for word in (*words, self._word())) >= majority(len(nodes)) and not self._must_stop:
            self._provenance.take_word_of_peers()
            self._serve_until(began_s + LOOK_LASTS_S)

    async def _words(self, nodes: list[str]) -> list[calls.Word]:
        asked = (self._env.net.call(Address(node, "log"), calls.Vouch(), ASK_S) for node in nodes)
        words = [word for word in await attempt_all(asked) if word]
        self._site.generation = max([self._site.generation, *(word.generation for word in words)])
        self._site.require_owner()
        return words
