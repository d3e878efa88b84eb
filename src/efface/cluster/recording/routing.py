"""Asks one recorder after another, with no wait for one that is dead and a short one for one that is slow.

Each recorder in use costs a bucket its own series of writes, so callers soon return to the first one that is well.
"""

import asyncio
from collections.abc import Awaitable, Callable, Sequence
from functools import partial
from typing import NamedTuple, TypeVar

from efface.base.errors import Unavailable
from efface.base.tasks import now_s

T = TypeVar("T")

SHARED_PATIENCE_S = 0.2  # at least, with a recorder that all nodes share
PATIENCE = 4  # times the usual time
# A recorder that was passed by gets a copy of a call after each pause, until it answers one in time. The pause doubles.
FIRST_PAUSE_S, LONGEST_PAUSE_S = 0.125, 2.0


class _Retry(NamedTuple):
    pause_s: float
    since_s: float


class Router:
    def __init__(self, least_patience_s: float) -> None:
        self._least_s, self._usual_s = least_patience_s, 0.0
        self._passed_by: dict[str, _Retry] = {}
        self._trials: set[asyncio.Future[object]] = set()

    @property
    def _patience_s(self) -> float:
        return max(self._least_s, PATIENCE * self._usual_s)

    def in_order(self, routes: Sequence[str]) -> list[str]:
        return sorted(routes, key=self._passed_by.__contains__)

    async def ask(self, routes: Sequence[str], send: Callable[[str], Awaitable[T]], timeout_s: float) -> T:
        """The first answer. If all fail, the error has the reason of the first that was asked."""
        if self._passed_by:
            routes = self._reordered(routes, send)
        asked: dict[asyncio.Future[T], tuple[str, float]] = {}
        unasked, running, end_s = list(reversed(routes)), set[asyncio.Future[T]](), now_s() + timeout_s
        try:
            while (unasked or running) and (left_s := end_s - now_s()) > 0:
                if unasked:
                    answer: asyncio.Future[T] = asyncio.ensure_future(send(route := unasked.pop()))
                    running.add(answer)
                    asked[answer] = route, now_s()
                wait_s = min(self._patience_s, left_s) if unasked else left_s
                _, running = await asyncio.wait(running, timeout=wait_s, return_when=asyncio.FIRST_COMPLETED)
                for answer, (route, began_s) in asked.items():
                    if answer.done() and not isinstance(answer.exception(), Unavailable):
                        self._note_answer(route, now_s() - began_s, routes)
                        return answer.result()
        finally:
            for answer in asked:
                if not answer.cancel() and not answer.cancelled():
                    answer.exception()  # taken, or the loop would report it
        first = next(iter(asked))
        raise Unavailable(str(first.exception()) if first not in running else "it does not answer")

    def _note_answer(self, route: str, took_s: float, routes: Sequence[str]) -> None:
        self._usual_s += (min(took_s, self._patience_s) - self._usual_s) / 16
        self._passed_by.pop(route, None)
        for earlier in routes[: routes.index(route)]:
            self._passed_by.setdefault(earlier, _Retry(FIRST_PAUSE_S, now_s()))

    def _reordered(self, routes: Sequence[str], send: Callable[[str], Awaitable[object]]) -> list[str]:
        for route in routes:
            if not (retry := self._passed_by.get(route)):
                break
            if now_s() >= retry.since_s + retry.pause_s:
                self._passed_by[route] = _Retry(min(2 * retry.pause_s, LONGEST_PAUSE_S), now_s())
                self._trials.add(trial := asyncio.ensure_future(send(route)))
                trial.add_done_callback(partial(self._end_trial, route, now_s()))
        return self.in_order(routes)

    def _end_trial(self, route: str, began_s: float, trial: asyncio.Future[object]) -> None:
        self._trials.remove(trial)
        if not trial.cancelled() and not trial.exception() and now_s() < began_s + self._patience_s:
            self._passed_by.pop(route, None)
