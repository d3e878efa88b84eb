"""Lets one control node, the log appender, append for all, which spares them racing for the tip. It has no authority.

Each node keeps asking its appender whether it can append. So a proposal seldom pays for finding that it has gone, and
never for finding that it is still gone. The answer gives the log appender's clock, by which a forwarded copy expires.
"""

import asyncio
from typing import NoReturn

from msgspec.structs import replace

from efface.base.environment import Environment
from efface.base.net.rpc import Address, Call
from efface.base.tasks import attempt, attempt_all, now_s, to_tick_s
from efface.cluster.control import calls
from efface.cluster.control.state import ClusterState

FORWARD_S = 0.4
SLOW_FORWARD_S = 2.0
LATE_APPENDS, LATE_MEMORY_S = 3, 10.0  # so many in a row show a slow store, and not just an election
ASIDE_S = 30.0
LOOK_S = 0.5
LOOKS_PER_S = 250  # from all nodes together


class PassOver(Call[None]):
    """From a store that has found this node down, and is about to propose that it be dropped."""

    own_node_only = True

    node: str


class LogAppenders:
    def __init__(self, env: Environment, state: ClusterState) -> None:
        self._env, self._state = env, state
        self._shunned: set[str] = set()
        self._ahead_s: dict[str, float] = {}  # how far at least each log appender's clock is ahead of ours
        self._late_appends, self._appended_s = 0, 0.0
        self._aside_until_s = 0.0
        env.net.handle(PassOver, lambda call: self._shunned.add(call.node))

    def _before_me(self) -> tuple[list[str], bool]:
        """The control nodes that rank before this node, and whether it is one itself."""
        appenders, me = list(self._state.usable_voters or self._env.config.control), self._env.node
        unfit, slow = self._env.notices.unfit, self._env.notices.slow
        aside = me if now_s() < self._aside_until_s else None
        appenders.sort(key=lambda node: (node == aside, node in unfit, node in slow))
        return (appenders[: appenders.index(me)], True) if me in appenders else (appenders, False)

    @property
    def _is_slow(self) -> bool:
        """This node is, or else the store."""
        is_store_slow = self._late_appends >= LATE_APPENDS and now_s() < self._appended_s + LATE_MEMORY_S
        return is_store_slow or self._env.node in self._env.notices.slow

    def stand_aside(self) -> None:
        """This node cannot reach the store, so for a while it forwards even to those that rank after it."""
        self._aside_until_s = now_s() + ASIDE_S

    def note_append(self, took_s: float) -> None:
        """If this node's own are late too, no appender is to blame. A prompt one, by either way, ends that."""
        self._late_appends, self._appended_s = self._late_appends + 1 if took_s > FORWARD_S / 2 else 0, now_s()

    @property
    def patience_s(self) -> float:
        """A slow node must not blame the appender for its own lateness. It would race it for the tip, and lose."""
        return SLOW_FORWARD_S if self._is_slow else FORWARD_S

    @property
    def should_give_way(self) -> bool:
        """Whether this node should forward what it had begun to append by itself."""
        return self._is_slow and not self._shunned.issuperset(self._before_me()[0])

    def in_order(self) -> list[str]:
        """The control nodes, the log appender in use first."""
        first = [appender for appender in self._before_me()[0] if appender not in self._shunned] + [self._env.node]
        return [node for node in dict.fromkeys([*first, *self._state.control]) if node in self._state.control]

    async def forward(self, call: calls.Forward) -> calls.Appended | None:
        """None if this node should append by itself. The call's deadline is by this node's clock.

        Other nodes try every control node first: a hundred that race slow the appender, so more give up on it.
        """
        appenders, controls = self._before_me()
        for appender in appenders:
            if appender not in self._shunned and appender not in self._ahead_s:
                await self._look(appender)
            if appender not in self._shunned:
                ends_s = min(call.deadline_s, (began_s := now_s()) + 2 * self.patience_s)
                copy = replace(call, deadline_s=ends_s + self._ahead_s[appender])
                if appended := await attempt(self._env.net.call(Address(appender, "log"), copy, self.patience_s)):
                    self.note_append(now_s() - began_s)
                    return appended
                self._shunned.add(appender)
                # Several may have gone together, and finding that out in turn would cost a time-out for each.
                await attempt_all(self._look(other) for other in appenders if other not in self._shunned)
                if controls:
                    break
        return None

    async def watch(self) -> NoReturn:
        """Looks at the log appender in use, and at the shunned ones that rank before it."""
        while True:
            await asyncio.sleep(to_tick_s(max(LOOK_S, self._state.size / LOOKS_PER_S)))
            appenders = self._before_me()[0]
            in_use = next(
                (at for at, appender in enumerate(appenders) if appender not in self._shunned), len(appenders)
            )
            await attempt_all(map(self._look, appenders[: in_use + 1]))

    async def _look(self, appender: str) -> None:
        clock_s = await attempt(self._env.net.call(Address(appender, "log"), calls.CanAppend(), self.patience_s))
        if clock_s is None:
            self._shunned.add(appender)
        else:
            self._shunned.discard(appender)
            self._ahead_s[appender] = clock_s - now_s()
