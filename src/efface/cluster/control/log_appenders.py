"""Lets one voter, the log appender, append for all, which spares them racing for the tip. It has no authority.

All nodes rank the voters alike, and use the first that says it can append. Each node keeps asking, so a proposal
seldom pays for finding that the appender has gone, and never for finding that it is still gone. A late reply to a
proposal is only a reason to ask again (journal/one-appender.md). The answer gives the log appender's clock, by which
a forwarded copy expires.
"""

import asyncio
import math
from collections import deque
from collections.abc import Container
from functools import partial
from typing import NoReturn

from msgspec.structs import replace

from efface.base.environment import Environment
from efface.base.net.rpc import Address, Call
from efface.base.single_flight import SingleFlight
from efface.base.tasks import attempt, now_s, to_tick_s
from efface.cluster.control import calls
from efface.cluster.control.proposals import PROPOSAL_S
from efface.cluster.control.state import ClusterState

FORWARD_S = 0.4  # the least time for which a voter may be silent, or stuck in one append
SLOW_FORWARD_S = 2.0  # the most for its silence, and the usual for a reply while it says that it can append
LATE_S = 0.15  # after which a forwarded proposal has its appender looked at, and then again and again
PATIENCE, TIMES_KEPT = 4, 8
LAST_RESORT_S = 2.0
ASIDE_S = 30.0
LOOK_S = 0.5
LOOKS_PER_S = 250  # from all nodes together


class PassOver(Call[None]):
    """From a store that has found this node down, and is about to propose that it be dropped."""

    own_node_only = True

    node: str


class Patience:
    """A multiple of the time that a step has lately taken. One late step, as in an election, does not count."""

    def __init__(self, least_s: float, most_s: float) -> None:
        self._least_s, self._most_s = least_s, most_s
        self.forget()

    def forget(self) -> None:
        self._times_s = deque([0.0], TIMES_KEPT)
        self.seconds = self._least_s

    def note(self, took_s: float) -> None:
        self._times_s.append(took_s)
        self.seconds = min(max(PATIENCE * sorted(self._times_s)[-2], self._least_s), self._most_s)


class LogAppenders:
    def __init__(self, env: Environment, state: ClusterState) -> None:
        self._env, self._state = env, state
        self._shunned: set[str] = set()
        self._refusing: set[str] = set()  # those of them that have answered
        self._ahead_s: dict[str, float] = {}  # how far at least each watched voter's clock is ahead of ours
        self._looks, self._looked_s = SingleFlight[str, None](), dict[str, float]()
        self._for_looks = Patience(FORWARD_S, SLOW_FORWARD_S)
        self.for_appends, self._for_replies = Patience(FORWARD_S, PROPOSAL_S), Patience(FORWARD_S, PROPOSAL_S)
        self._aside_until_s, self._shunned_s = 0.0, -math.inf
        self.change: asyncio.Future[None] = asyncio.get_running_loop().create_future()  # of whom to forward to
        env.net.handle(PassOver, lambda call: self._shun(call.node))

    def _before_me(self) -> tuple[list[str], bool]:
        """The voters that rank before this node, and whether it is one itself."""
        appenders, me = list(self._state.usable_voters or self._env.config.control), self._env.node
        unfit, slow = self._env.notices.unfit, self._env.notices.slow
        aside = me if now_s() < self._aside_until_s else None
        appenders.sort(key=lambda node: (node == aside, node in unfit, node in slow))
        return (appenders[: appenders.index(me)], True) if me in appenders else (appenders, False)

    def stand_aside(self) -> None:
        """This node cannot reach the store, so for a while it forwards even to those that rank after it."""
        self._aside_until_s = now_s() + ASIDE_S

    def first(self, but: Container[str] = ()) -> str | None:
        """The log appender, unless that is this node."""
        return next((node for node in self._before_me()[0] if node not in self._shunned and node not in but), None)

    def in_order(self) -> list[str]:
        """The control nodes, the log appender in use first."""
        first = [appender for appender in self._before_me()[0] if appender not in self._shunned] + [self._env.node]
        return [node for node in dict.fromkeys([*first, *self._state.control]) if node in self._state.control]

    @property
    def waits_for_voters(self) -> bool:
        """Voters that answer and cannot append are starting or wait for the store, so a node with no vote waits too.

        After a while it tries by itself, since it may reach an outside store that they do not.
        """
        appenders, has_vote = self._before_me()
        are_stuck = self._shunned.issuperset(appenders) and not self._refusing.isdisjoint(appenders)
        return not has_vote and are_stuck and now_s() < self._shunned_s + LAST_RESORT_S

    def note_reply(self, took_s: float) -> None:
        """Or the time for which none came. A prompt one shows that the store is slow no longer."""
        if took_s < LATE_S:
            self._for_replies.forget()
        self._for_replies.note(took_s)

    def note_append(self, took_s: float, has_won: bool) -> None:
        """Only a swap that is won shows the store to be slow. If another node was faster, this one's link may be."""
        self.for_appends.note(took_s if has_won else 0.0)

    def seems_lost_after_s(self, life_s: float) -> float:
        """Of a copy whose voter says that it can append. Unless the store is slow, that leaves time for another way."""
        return max(self._for_replies.seconds, min(SLOW_FORWARD_S, life_s / 2))

    def send(self, appender: str, call: calls.Forward) -> asyncio.Future[calls.Appended] | None:
        """None until a look has given the appender's clock. The call's deadline is by this node's."""
        if appender not in self._ahead_s:
            self.look(appender)
            return None
        copy = replace(call, deadline_s=call.deadline_s + self._ahead_s[appender])
        return asyncio.ensure_future(self._env.net.call(Address(appender, "log"), copy, call.deadline_s - now_s()))

    async def watch(self) -> NoReturn:
        """Looks at the log appender in use, and at the shunned voters."""
        while True:
            await asyncio.sleep(to_tick_s(max(LOOK_S, self._state.size / LOOKS_PER_S)))
            in_use = self.first()
            self._ahead_s = {node: ahead_s for node, ahead_s in self._ahead_s.items() if node == in_use}
            for appender in self._before_me()[0]:
                if appender == in_use or appender in self._shunned:
                    self.look(appender)

    def look_again(self, appender: str) -> None:
        """However many proposals are late, that costs the appender few calls."""
        if now_s() >= self._looked_s.get(appender, -math.inf) + LATE_S:
            self.look(appender)

    def look(self, appender: str) -> None:
        self._looks.start(appender, partial(self._look, appender))

    async def _look(self, appender: str) -> None:
        """A slow node must not blame the appender for its own lateness. It would race it for the tip, and lose."""

        async def ask() -> tuple[float | None]:
            return (await self._env.net.call(Address(appender, "log"), calls.CanAppend(), SLOW_FORWARD_S),)

        self._looked_s[appender] = began_s = now_s()
        patience_s = SLOW_FORWARD_S if self._env.node in self._env.notices.slow else self._for_looks.seconds
        timer = asyncio.get_running_loop().call_later(patience_s, self._shun, appender)
        answer = await attempt(ask())
        timer.cancel()
        if answer:
            self._for_looks.note(now_s() - began_s)
        if answer and answer[0] is not None:
            is_news = appender in self._shunned or appender not in self._ahead_s
            self._shunned.discard(appender)
            self._ahead_s[appender] = answer[0] - now_s()
            if is_news:
                self._note_change()
        else:
            self._shun(appender, has_answered=bool(answer))

    def _shun(self, appender: str, has_answered: bool = False) -> None:
        was_in_use = appender == self.first()
        self._shunned.add(appender)
        self._ahead_s.pop(appender, None)
        (self._refusing.add if has_answered else self._refusing.discard)(appender)
        if was_in_use:
            self._shunned_s = now_s()
            # Several may have gone together, and finding that out in turn would cost a time-out for each.
            for other in self._before_me()[0]:
                if other not in self._shunned:
                    self.look(other)
            self._note_change()

    def _note_change(self) -> None:
        self.change.set_result(None)
        self.change = asyncio.get_running_loop().create_future()
