"""Holds requests until this process has looked for a restore's claim since they arrived.

A machine whose clocks stood still cannot tell that its lease has run out. Once a look has failed twice, the lease alone
counts, and no request waits until a look has succeeded again. It then looks unasked too, since most requests ask for
none, and the first one after a thaw would be let go for an outage that is long past.
"""

import asyncio
import contextlib
from collections.abc import Callable
from typing import Generic, NoReturn, TypeVar

from efface.base.errors import Unavailable
from efface.base.net.rpc import Address
from efface.base.tasks import Signal, TaskGroup, attempt, now_s
from efface.bundle.claims import ClaimReader
from efface.bundle.succession import HEARTBEAT_S
from efface.cluster.bundling.calls import SawClaim
from efface.cluster.control.follower import StateFollower
from efface.gate.recent import RecentValues

T = TypeVar("T")

CLAIM_CHECK_S = 2.0  # for each of two tries. A machine that has just thawed must connect again
SECOND_TRY_S = 1.0  # after the first began, unless that has failed. A kept connection may be dead, and say nothing
MIRRORS_S = 0.05  # after which the mirrors are read too
PAUSE_S = 0.05  # after a try that has failed
AGAIN_S = 0.25  # between looks that nobody waits for


class ClaimChecks(Generic[T]):
    def __init__(
        self, follower: StateFollower, reader: ClaimReader, recent: RecentValues, release: Callable[[list[T]], None]
    ) -> None:
        self._env, self._state = follower.env, follower.state
        self._reader, self._recent, self._release = reader, recent, release
        self._waiting: list[T] = []
        self._covered: list[T] = []  # by the look that is under way
        self._wanted = asyncio.Event()
        self._failed_s: float | None = None
        self._generation = 0  # the highest that it has seen

    def __len__(self) -> int:
        return len(self._waiting) + len(self._covered)

    @property
    def saw_claim(self) -> bool:
        return self._generation > self._state.bundle.generation

    def peek(self) -> bool:
        """Looks at once, if the bundle is on this machine's own disk. False if the request needs more than that."""
        found = self._reader.peek(self._env.settings.bundle_path, self._state.bundle.origin)
        if found is not None and found > self._generation:
            self._generation = found
            self._wanted.set()  # so that the log process hears of it
        return found is not None

    def hold(self, request: T) -> None:
        if self._failed_s is None:
            self._waiting.append(request)
        else:
            self._release([request])
        if self._failed_s is None or now_s() > self._failed_s + AGAIN_S:
            self._wanted.set()

    async def run(self) -> NoReturn:
        """One look serves all who came before it began."""
        while True:
            if not self._covered:  # else a bug has ended the last look
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(None if self._failed_s is None else HEARTBEAT_S):
                        await self._wanted.wait()
            self._wanted.clear()
            self._covered, self._waiting, values = self._covered + self._waiting, [], self._recent.pending()
            found = await self._look()
            self._failed_s = now_s() if found is None else None
            self._generation = max(self._generation, found or 0)
            released, self._covered = self._covered, []
            if found is None:
                released, self._waiting = released + self._waiting, []
                self._wanted.clear()
            elif not self.saw_claim:
                self._recent.clear(values)
            self._release(released)
            if self.saw_claim:
                await attempt(self._env.net.call(Address(self._env.node, "log"), SawClaim(self._generation), AGAIN_S))

    async def _look(self) -> int | None:
        """The generation of the bundle, by whichever try finds it first."""
        found, ended, known = list[int](), Signal(), self._state.bundle

        async def read() -> None:
            with contextlib.suppress(Unavailable, TimeoutError):
                async with asyncio.timeout(CLAIM_CHECK_S):
                    found.append(
                        await self._reader.read(self._env.settings.bundle_path, known.origin, known.generation)
                    )
            ended.notify()

        async def read_mirrors() -> None:
            await asyncio.sleep(MIRRORS_S)
            with contextlib.suppress(Unavailable):
                places = known.mirrors.written
                found.append(await self._reader.read_mirrors(places, known.origin, known.generation, CLAIM_CHECK_S))
            ended.notify()

        async with TaskGroup() as group:
            tries = [group.start(read()), *([group.start(read_mirrors())] if known.mirrors.written else [])]
            await ended.wait(SECOND_TRY_S)
            if not found:
                await asyncio.sleep(PAUSE_S)
                tries.append(group.start(read()))
            while not found and not all(one.done() for one in tries):
                await ended.wait()
            for one in tries:
                one.cancel()
        return max(found, default=None)
