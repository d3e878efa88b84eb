"""A ControlStore in memory that is as unhelpful as its contract allows."""

import asyncio
import random
from collections.abc import Callable

from efface.base.errors import Unavailable
from efface.cluster.control.signed_store import split
from efface.cluster.control.store import Tip

TIMEOUT_S = 3.0
POLL_S = 1.0
_as_stored: dict[bytes, bytes] = {}  # each signed entry with its signature, which so goes with every copy of a log


class Entries:
    """What the members have agreed on."""

    def __init__(self) -> None:
        self.raw: list[bytes] = []
        self.tip = Tip(0, b"")
        self.trimmed = 0
        self.nonces: dict[str, bytes] = {}
        self.watchers: dict[asyncio.Event, None] = {}
        self.on_append: Callable[[bytes], None] = lambda _: None

    def begin(self, after: Tip) -> None:
        """`raw` has been given what came before, for those who look at the whole log."""
        if not self.tip.position:
            self.tip, self.trimmed = after, after.position

    def swap(self, after: Tip, entry: bytes, link: bytes) -> Tip:
        if self.tip == after:
            _as_stored[split(entry)[-1]] = entry
            self.raw.append(entry := split(entry)[-1])
            self.tip = Tip(after.position + 1, link)
            self.on_append(entry)
            for watcher in self.watchers:
                watcher.set()
        return self.tip


class MemoryControlStore:
    """One client. `trouble()` is the share of reads that are stale, of events lost, and of appends that time out.

    `later(delay_s, action)` must outlive this client, since a request does that has left it.
    `distance_s()` is added to each way.
    """

    def __init__(
        self,
        entries: Entries,
        rng: random.Random,
        has_quorum: Callable[[], bool],
        trouble: Callable[[], float],
        later: Callable[[float, Callable[[], object]], object],
        distance_s: Callable[[], float] = lambda: 0.0,
    ) -> None:
        self._entries, self._random = entries, rng
        self._has_quorum, self._trouble, self._later = has_quorum, trouble, later
        self._distance_s, self._seen = distance_s, 0

    def _troubled(self) -> bool:
        return self._random.random() < self._trouble()

    async def _travel(self) -> None:
        await asyncio.sleep(self._random.uniform(0.0002, 0.003) + self._distance_s())

    async def _reach_quorum(self) -> None:
        await self._travel()
        for _ in range(10):
            if self._has_quorum():
                return
            await asyncio.sleep(TIMEOUT_S / 10)
        raise Unavailable("no quorum")

    async def append(self, after: Tip, entry: bytes, link: bytes, *, is_first: bool = False) -> Tip:
        await self._reach_quorum()
        if is_first:
            self._entries.begin(after)
        if self._troubled():
            self._later(8 * self._random.random() ** 3, lambda: self._entries.swap(after, entry, link))
            await asyncio.sleep(self._random.uniform(0, TIMEOUT_S))
            raise Unavailable("no answer")
        tip = self._entries.swap(after, entry, link)
        await self._travel()
        return tip

    async def read(self, after: int) -> list[tuple[int, bytes]]:
        await self._travel()
        if self._has_quorum() and not self._troubled():
            self._seen = self._entries.tip.position
        elif self._random.random() < 0.3:
            raise Unavailable("no answer")
        first = max(after, self._entries.trimmed)
        page = self._entries.raw[first : min(self._seen, first + self._random.choice((1, 16, 128)))]
        return [(position, _as_stored.get(raw, raw)) for position, raw in enumerate(page, first + 1)]

    async def wait(self, after: int, timeout_s: float) -> list[tuple[int, bytes]]:
        if self._entries.tip.position <= after or not self._has_quorum():
            woken = asyncio.Event()
            timer = asyncio.get_running_loop().call_later(min(timeout_s, POLL_S), woken.set)
            if self._has_quorum() and not self._troubled():
                self._entries.watchers[woken] = None
            await woken.wait()
            timer.cancel()
            self._entries.watchers.pop(woken, None)
        return await self.read(after)

    async def leave_nonce(self, name: str, nonce: bytes) -> None:
        await self._reach_quorum()
        self._entries.nonces[name] = nonce

    async def find_nonce(self, name: str) -> bytes:
        await self._reach_quorum()
        return self._entries.nonces.get(name, b"")

    async def trim(self, through: int) -> None:
        await self._reach_quorum()
        self._entries.trimmed = max(self._entries.trimmed, through)
