"""The freshness round: afterwards, this process has applied all that was announced before the round began.

All requests that wait share one round. Rounds overlap when they are slow, and one that succeeds also stands for those
that began before it. A large cluster spaces its rounds out, so that more requests share each and the witnesses' load
is bounded. It runs on callbacks, since it is on the path of every search.
"""

import asyncio
from collections import deque
from collections.abc import Callable
from functools import partial

from efface.base.errors import Overloaded
from efface.base.read_index import ReadIndex
from efface.cluster.control import local_log
from efface.cluster.control.follower import StateFollower
from efface.cluster.control.marks import Marks, position_of
from efface.gate.quorum import Quorum
from efface.gate.relayed import AskThrough, Relayed

WAITING = 4096
WAITING_URGENT = 4096
CROWD = 3
GAP_S = 0.002  # from the start of a round that a crowd shared to the start of the next
OVERLAP_S = 0.004  # from the start of a round that is still open to the start of the next
OPEN_ROUNDS = 32
CLUSTER_ROUNDS_PER_S = 16_000  # over all serving processes, as long as that leaves each a round in LONGEST_SPACING_S
LONGEST_SPACING_S = 0.02
UNSPACED_ROUNDS = 8  # after a quiet time, so many may follow each other at once
RELEASED_A_TURN = 48  # between turns, this process answers as a witness of other processes' rounds
CATCH_UP_S = 1.0

Callback = Callable[[ReadIndex | None], None]


class _Round:
    __slots__ = ("callbacks", "control", "head", "marks", "timer")

    def __init__(self, callbacks: list[Callback]) -> None:
        self.callbacks = callbacks  # none once it has ended
        self.control: tuple[str, ...] = ()
        self.head = 0
        self.marks: list[int] = []
        self.timer: asyncio.TimerHandle | None = None  # while it waits for the log


class Rounds:
    def __init__(self, mirror: StateFollower) -> None:
        self._mirror, self._env, self._state = mirror, mirror.env, mirror.state
        self._loop, self._quorum = asyncio.get_running_loop(), Quorum(mirror.env)
        self._relayed = Relayed(self._env, self._state)
        self._marks = Marks(self._env.open_database(local_log.DATABASE))
        self._urgent: list[Callback] = []
        self._waiting: list[Callback] = []
        self._open: list[_Round] = []  # oldest first
        self._starter: asyncio.Handle | None = None
        self._is_due, self._began_s, self._next_s = False, 0.0, 0.0
        self._spaced_s = 0.0  # when the next round would be due if all had been spaced out
        self._cleared: deque[tuple[Callback, ReadIndex]] = deque()  # their round has succeeded
        self.head = 0  # the highest position that a round has learnt
        self.succeeded_s: float | None = None
        mirror.on_entry.append(self._entry_applied)

    def when_fresh(self, callback: Callback, urgent: bool = False) -> None:
        """Calls back, after a round that begins after this call: with its read index, or None if it failed."""
        queue, limit = (self._urgent, WAITING_URGENT) if urgent else (self._waiting, WAITING)
        if len(queue) + (0 if urgent else len(self._cleared)) >= limit:
            raise Overloaded("too many requests wait for a freshness round")
        queue.append(callback)
        if len(queue) == 1:
            self._schedule()

    def hurry(self) -> None:
        """Begins the next round now if it is due, and not after the work that the caller is about to do."""
        if self._starter and self._is_due:
            self._starter.cancel()
            self._start()

    def _schedule(self) -> None:
        if self._starter:
            self._starter.cancel()
            self._starter = None
        if len(self._open) < OPEN_ROUNDS:
            due_s = max(self._next_s, 0.0 if self._urgent else self._spaced_s)
            wait_s = (max(due_s, self._began_s + OVERLAP_S) if self._open else due_s) - self._loop.time()
            self._is_due = is_due = wait_s <= GAP_S / 4
            self._starter = self._loop.call_soon(self._start) if is_due else self._loop.call_later(wait_s, self._start)

    def _start(self) -> None:
        this, self._urgent, self._waiting = _Round(self._urgent + self._waiting), [], []
        self._began_s = now = self._loop.time()
        self._next_s, self._starter = now + GAP_S if len(this.callbacks) >= CROWD else 0.0, None
        if (spacing_s := self._state.size * self._env.settings.workers / CLUSTER_ROUNDS_PER_S) > GAP_S:
            spacing_s = min(spacing_s, LONGEST_SPACING_S)
            self._spaced_s = min(max(self._spaced_s, now - UNSPACED_ROUNDS * spacing_s), now) + spacing_s
        self._env.metrics["efface_freshness_rounds_total"] += 1
        self._open.append(this)
        self._ask(this)

    def _ask(self, this: _Round) -> None:
        this.control = self._state.control
        if self._relayed.is_needed:
            asking = self._relayed.call(AskThrough(this.control), partial(self._quorum.marks, this.control))
            asyncio.ensure_future(asking).add_done_callback(
                lambda done: self._heard(this, None if done.cancelled() else done.result())
            )
        elif this.control:
            self._quorum.ask(this.control, partial(self._heard, this))
        else:
            self._end(this, False)

    def _heard(self, this: _Round, marks: list[int] | None) -> None:
        if not marks:
            self._end(this, False)
        elif this.callbacks:
            this.marks, this.head = marks, position_of(max(marks))
            self.head = max(self.head, this.head)
            if self._state.position >= this.head:
                self._applied(this)
            else:
                self._mirror.chase(this.head)
                this.timer = self._loop.call_later(CATCH_UP_S, self._end, this, False)

    def _entry_applied(self) -> None:
        for this in self._open:
            if this.timer and self._state.position >= this.head:
                this.timer.cancel()
                this.timer = None
                self._loop.call_soon(self._applied, this)

    def _applied(self, this: _Round) -> None:
        if self._state.control == this.control:
            fresh = False
            try:
                replaced = self._state.bundle.shared and self._loop.time() >= self._env.board.look_ends_s()  # perhaps
                fresh = self._mirror.booted and not replaced and all(map(self._marks.is_ours, this.marks))
            finally:  # that reads the disk, and a round that never ended would hold its requests for ever
                self._end(this, fresh)
        elif this.callbacks:  # later announcements may have gone to the new control nodes alone
            self._ask(this)

    def _end(self, this: _Round, fresh: bool) -> None:
        if not this.callbacks:
            return
        end = self._open.index(this) + 1
        first, callbacks = 0 if fresh else end - 1, []
        for each in self._open[first:end]:
            if each.timer:
                each.timer.cancel()
            callbacks += each.callbacks
            each.callbacks = []
        del self._open[first:end]
        if self._urgent or self._waiting:
            self._schedule()
        if fresh:
            self.succeeded_s, at, is_releasing = self._loop.time(), ReadIndex(this.head), bool(self._cleared)
            self._cleared += [(callback, at) for callback in callbacks]
            if not is_releasing:
                self._release()
        else:
            self._env.metrics["efface_freshness_failures_total"] += 1
            for callback in callbacks:
                self._loop.call_soon(callback, None)

    def _release(self) -> None:
        cleared = self._cleared
        released = [cleared.popleft() for _ in range(min(len(cleared), RELEASED_A_TURN))]
        if cleared:
            self._loop.call_soon(self._release)
        for callback, at in released:
            callback(at)
