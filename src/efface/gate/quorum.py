"""Hears from a majority of the witnesses.

It asks only as many as it needs, the fastest first, and the rest when one is slow. It runs on callbacks, since it is
on the path of every search.
"""

import asyncio
from collections.abc import Callable
from functools import partial

from efface.base.environment import Environment
from efface.base.net.rpc import ANY, Address
from efface.cluster.control.model import majority
from efface.gate.witness import Witness

HEDGE_S = 0.012  # at least. Well above a loaded round within a region, or most rounds would ask every witness
ROUND_S = 0.5
REVIEW_S = 1.0  # so often the order is looked at, and one witness that has been passed over is asked too
_ALIKE_S = 0.008  # quicker witnesses count as equal, and so keep their shares of the cluster's asking

_ASK = Witness(0)

Heard = Callable[[list[int] | None], None]


class _Asking:
    __slots__ = ("asked", "began_s", "heard", "marks", "missing", "timer", "unasked")

    def __init__(self, heard: Heard, marks: list[int], missing: int, began_s: float) -> None:
        self.heard, self.marks, self.missing, self.began_s = heard, marks, missing, began_s
        self.asked: list[str] = []  # and not yet answered
        self.unasked: list[str] = []
        self.timer: asyncio.TimerHandle | None = None


class Quorum:
    def __init__(self, env: Environment) -> None:
        self._env, self._loop = env, asyncio.get_running_loop()
        self._control: tuple[str, ...] = ()
        self._peers: list[str] = []  # those that answer promptly come first
        self._addresses: dict[str, Address] = {}
        self._takes_s: dict[str, float] = {}
        self._failed: dict[str, bool] = {}  # those whose last call failed, and whether another is under way
        self._hedge_s, self._review_at_s, self._reviews = HEDGE_S, 0.0, 0

    def ask(self, control: tuple[str, ...], heard: Heard) -> None:
        """Calls back once, perhaps at once: with the marks that a majority of these held after this call, or None."""
        if control != self._control:
            self._use(control)
        own = self._env.board.witnessed() if len(self._peers) < len(control) else 0
        this = _Asking(heard, [own] if own else [], majority(len(control)) - bool(own), self._loop.time())
        if not this.missing or len(self._peers) < this.missing:
            heard(None if this.missing else this.marks)
            return
        extra = self._review(this.missing) if this.began_s >= self._review_at_s else []
        this.unasked = [node for node in self._peers[this.missing :] if node not in extra]
        if this.unasked:
            this.timer = self._loop.call_later(self._hedge_s, self._hedge, this)
        self._ask(this, self._peers[: this.missing] + extra)

    def marks(self, control: tuple[str, ...]) -> asyncio.Future[list[int] | None]:
        heard: asyncio.Future[list[int] | None] = self._loop.create_future()
        self.ask(control, lambda marks: None if heard.done() else heard.set_result(marks))
        return heard

    def _use(self, control: tuple[str, ...]) -> None:
        peers = [name for name in control if name != self._env.node]
        turn = (self._env.boot + self._env.me.slot) % max(len(peers), 1)  # spreads the asking over the witnesses
        self._control, self._peers = control, peers[turn:] + peers[:turn]
        self._addresses |= {node: Address(node, "serve", ANY) for node in peers}
        self._takes_s |= {node: 0.0 for node in peers if node not in self._takes_s}

    def _rank(self, node: str) -> tuple[bool, bool, int]:
        return node in self._failed, node in self._env.notices.slow, int(self._takes_s[node] / _ALIKE_S).bit_length()

    def _sort(self) -> None:
        self._peers.sort(key=self._rank)
        first = self._peers[: majority(len(self._control)) - (len(self._peers) < len(self._control))]
        usual_s = max([self._takes_s[node] for node in first], default=0.0)
        self._hedge_s = min(max(HEDGE_S, 2 * usual_s), ROUND_S / 2)

    def _review(self, needed: int) -> list[str]:
        """A witness that was slow may be the quickest by now."""
        self._sort()
        self._review_at_s, self._reviews = self._loop.time() + REVIEW_S, self._reviews + 1
        doubtful = [node for node in self._peers[needed:] if any(self._rank(node)) and not self._failed.get(node)]
        is_content = not any(self._rank(self._peers[needed - 1]))
        return (
            [doubtful[self._reviews % len(doubtful)]] if doubtful and (not is_content or self._reviews % 8 == 0) else []
        )

    def _ask(self, this: _Asking, nodes: list[str]) -> None:
        this.asked += nodes
        call, now_s = self._env.net.call, self._loop.time()
        for node in nodes:
            if node in self._failed:
                self._failed[node] = True
            reply = asyncio.ensure_future(call(self._addresses[node], _ASK, ROUND_S))
            reply.add_done_callback(partial(self._answered, this, node, now_s))

    def _hedge(self, this: _Asking) -> None:
        """One that has failed is asked by one round at a time, and stays behind those that are only slow."""
        for node in this.asked:
            self._takes_s[node] = max(self._takes_s[node], self._loop.time() - this.began_s)
        self._sort()
        nodes = [node for node in this.unasked if not self._failed.get(node)]
        this.unasked = [node for node in this.unasked if node not in nodes]
        self._ask(this, nodes)

    def _answered(self, this: _Asking, node: str, asked_s: float, reply: asyncio.Future[int]) -> None:
        if mark := 0 if reply.cancelled() or reply.exception() else reply.result():
            self._takes_s[node] += (self._loop.time() - asked_s - self._takes_s[node]) / 2
            if self._failed:
                self._failed.pop(node, None)
        else:
            self._failed[node] = False
            self._sort()
        if not this.missing:
            return
        if mark:
            this.marks.append(mark)
            this.missing -= 1
        else:
            nodes, this.unasked = this.unasked, []
            self._ask(this, nodes)
        this.asked.remove(node)
        if not (missing := this.missing) or len(this.asked) + len(this.unasked) < missing:
            this.missing = 0
            if this.timer:
                this.timer.cancel()
            this.heard(None if missing else this.marks)
