"""Other ways to make a read fresh, patched into a real node. None of them is fit for use."""

import asyncio
import time
from collections.abc import Callable
from functools import partial

from efface.base.net.rpc import ANY, Address, Call
from efface.base.tasks import attempt_all, every, together
from efface.cluster.control import commands as c
from efface.cluster.control.follower import StateFollower
from efface.cluster.control.log import Log
from efface.cluster.control.store import Tip
from efface.gate import rounds
from efface.gate.rounds import Callback, Rounds, _Round
from efface.gate.witness import Announcer
from efface.server import service
from efface.server.front import Front

LEDGER_S = 3.0
LEASE_S = 1.0
RENEW_S = 0.25
TICK_S = 0.05


class NoRounds(Rounds):
    """The floor: a request is served from whatever state the process has."""

    def when_fresh(self, callback: Callback, urgent: bool = False) -> None:
        self.succeeded_s = self._loop.time()
        if not self._cleared:
            self._loop.call_soon(self._release)
        self._cleared.append(callback)


class ReadHead(Call[int]):
    pass


class LedgerRounds(Rounds):
    """Learns the head from a write through etcd, so nothing need be announced."""

    def _ask_quorum(self, callbacks: list[Callback]) -> None:
        self._round = this = _Round(callbacks)
        this.control, this.missing, this.asked = self._state.control, 1, ["log"]
        reply = asyncio.ensure_future(self._env.net.call(Address(self._env.node, "log"), ReadHead(), LEDGER_S))
        reply.add_done_callback(partial(self._answered, this, "log"))


def _install_ledger() -> None:
    run = Log.run

    async def run_with_heads(log: Log) -> None:
        # A swap that fails still passes through Raft, and adds no entry for every process to apply.
        log._env.net.handle(ReadHead, lambda _: read_head(log))
        await run(log)

    async def read_head(log: Log) -> int:
        tip = await log._store.append(Tip(1, bytes(32)), b"never stored", bytes(32))
        await log._reach(tip.position)
        return log._marks.at(tip.position)

    async def announce_nothing(announcer: Announcer, position: int) -> None:
        announcer.announced = max(announcer.announced, position)

    Log.run, Announcer.announce, service.Rounds = run_with_heads, announce_nothing, LedgerRounds


class Reach(Call[bool]):
    """Answered once the callee has applied this position, and with `whole_node` all its siblings too."""

    position: int
    whole_node: bool


class LeaseRounds(NoRounds):
    """A witness round buys LEASE_S of reads with no round. An erasure waits for every holder, or for that long."""

    def __init__(self, follower: StateFollower, clock_s: Callable[[], float]) -> None:
        super().__init__(follower)
        self._clock_s, self._until_s = clock_s, 0.0
        self._renewer = asyncio.create_task(together(every(RENEW_S, self._renew), every(TICK_S, self._tick)))
        self._env.net.handle(Reach, self._reach)

    def when_fresh(self, callback: Callback, urgent: bool = False) -> None:
        (NoRounds if self._clock_s() < self._until_s else Rounds).when_fresh(self, callback, urgent)

    async def _tick(self) -> None:
        self._clock_s()

    async def _renew(self) -> None:
        Rounds.when_fresh(self, partial(self._renewed, self._clock_s() + LEASE_S))

    def _renewed(self, until_s: float, fresh: bool) -> None:
        self._until_s = until_s if fresh else self._until_s

    async def _reach(self, call: Reach) -> bool:
        env = self._env
        slots = range(env.settings.workers) if call.whole_node else ()
        for slot in slots:
            await env.net.call(Address(env.node, "serve", slot), Reach(call.position, False), LEASE_S)
        await self._follower.reach(call.position)
        return True


class StoppingClock:
    """Stands still while its process is frozen, as a suspended machine's clock does. SIGSTOP alone stops none."""

    def __init__(self) -> None:
        self._real_s, self._own_s = time.monotonic(), 0.0

    def __call__(self) -> float:
        before_s, self._real_s = self._real_s, time.monotonic()
        self._own_s += min(self._real_s - before_s, 2 * TICK_S)
        return self._own_s


def _install_lease(clock_s: Callable[[], float]) -> None:
    decide = Front.decide

    async def decide_and_outwait(front: Front, *commands: c.Command) -> int:
        position = await decide(front, *commands)
        expiry_s = time.monotonic() + LEASE_S  # a lease that is renewed after this knows the position
        asked = (
            front.env.net.call(Address(node, "serve", ANY), Reach(position, True), LEASE_S)
            for node in front.state.nodes
        )
        if not all(await attempt_all(asked)):
            await asyncio.sleep(expiry_s - time.monotonic())
        return position

    Front.decide, service.Rounds = decide_and_outwait, partial(LeaseRounds, clock_s=clock_s)


class Relay(Call[int]):
    pass


class RelayedRounds(Rounds):
    """A node's first serving process runs the rounds of all. The others have no way round it when it is stuck."""

    def __init__(self, follower: StateFollower) -> None:
        super().__init__(follower)
        self._env.net.handle(Relay, self._relay)

    def _relay(self, _: Relay) -> asyncio.Future[int]:
        head: asyncio.Future[int] = self._loop.create_future()
        self.when_fresh(lambda fresh: head.set_result(self._marks.at(self.head) if fresh else 0))
        return head

    def _start(self) -> None:
        super()._start()
        if self._env.me.slot:
            self._spaced_s = 0.0
            self._env.metrics["efface_freshness_rounds_total"] -= 1

    def _ask_quorum(self, callbacks: list[Callback]) -> None:
        if not self._env.me.slot:
            return super()._ask_quorum(callbacks)
        self._round = this = _Round(callbacks)
        this.control, this.missing, this.asked = self._state.control, 1, ["relay"]
        reply = asyncio.ensure_future(self._env.net.call(Address(self._env.node, "serve", 0), Relay(), LEDGER_S))
        return reply.add_done_callback(partial(self._answered, this, "relay"))


def _install_spacing(kind: type[Rounds]) -> None:
    """Five nodes space their rounds as 45 would."""
    service.Rounds, rounds.CLUSTER_ROUNDS_PER_S = kind, rounds.CLUSTER_ROUNDS_PER_S * 5 // 45


INSTALL: dict[str, Callable[[], None]] = {
    "none": lambda: setattr(service, "Rounds", NoRounds),
    "witness": lambda: None,
    "spaced": lambda: _install_spacing(Rounds),
    "relayed": lambda: _install_spacing(RelayedRounds),
    "ledger": _install_ledger,
    "lease": lambda: _install_lease(time.monotonic),
    "lease-stopped-clock": lambda: _install_lease(StoppingClock()),
}
