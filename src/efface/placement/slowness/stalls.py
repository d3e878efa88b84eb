"""Notices when this process stands still. What it has timed across a stall says nothing about a disk or a link."""

import asyncio
import math

from msgspec import Struct

from efface.base.tasks import now_s

CALM_TICK_S = 0.31  # no multiple of a quota's period, or every tick could fall where the process runs
ALERT_TICK_S = 0.025
ALERT_S = 2.0
STALL_S, LONG_STALL_S = 0.025, 0.25
LONG_S = 1.2  # well over any stall that the calm timer can miss


class Awake(Struct, array_like=True):
    """For how long a process has had no long stall, and for how long not even a short one."""

    roughly_s: float
    surely_s: float
    stood_s: float  # in all, at most. A stall may have begun a tick before it was noticed

    def covers(self, took_s: float) -> bool:
        """Whether no stall can explain that something, which has just ended, took so long."""
        return took_s < self.surely_s + STALL_S or LONG_S <= took_s < self.roughly_s


class Stalls:
    """It sets a timer again and again, and does so more often while a test needs that."""

    def __init__(self) -> None:
        self._due_s = self._stalled_s = self._long_stalled_s = now_s()
        self._alert_since_s, self._alert_until_s = math.inf, -math.inf
        self._timer: asyncio.TimerHandle | None = None
        self.total_s = self._stood_s = 0.0

    def start(self) -> None:
        self._tick()

    def be_alert(self) -> None:
        was_alert, self._alert_until_s = self._alert_since_s < math.inf, now_s() + ALERT_S
        if not was_alert:
            self._alert_since_s = now_s()
            self._tick()

    def awake(self) -> Awake:
        self._note_lateness(now := now_s())
        return Awake(
            now - self._long_stalled_s, max(0.0, now - max(self._stalled_s, self._alert_since_s)), self._stood_s
        )

    def _note_lateness(self, now: float) -> None:
        if (late_s := now - self._due_s) > STALL_S:
            self._due_s = self._stalled_s = now
            self._long_stalled_s = now if late_s > LONG_STALL_S else self._long_stalled_s
            self.total_s += late_s
            self._stood_s += late_s + ALERT_TICK_S

    def _tick(self) -> None:
        self._note_lateness(now := now_s())
        if now > self._alert_until_s:
            self._alert_since_s = math.inf
        if self._timer:
            self._timer.cancel()
        pause_s = CALM_TICK_S if now > self._alert_until_s else ALERT_TICK_S
        self._due_s, self._timer = now + pause_s, asyncio.get_running_loop().call_later(pause_s, self._tick)
