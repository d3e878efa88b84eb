"""One watch on one member. It only makes delivery quick: it may stall or skip, and its owner then reads instead."""

import asyncio
import contextlib

from msgspec import Struct

from efface.base.errors import Unavailable
from efface.cluster.etcd.gateway import Gateway
from efface.cluster.etcd.keys import Keys, KeyValue, unpack

LINGER_S = 0.02  # before a broken watch says so: a member that refuses watches must not make its owner spin
HELD_BYTES_MAX = 8 << 20
HELD_ENTRIES_MAX = 4096


class _Event(Struct):
    kv: KeyValue


class _Result(Struct):
    canceled: bool = False
    events: list[_Event] = []


class _Message(Struct):
    result: _Result | None = None  # absent in an error


class Watch:
    """Delivers what was stored after a revision of the member at `url`, at which it had nothing past `position`."""

    def __init__(self, gateway: Gateway, keys: Keys, url: str, revision: int, position: int) -> None:
        self.url = url
        self._gone_through = position  # entries up to here cannot be had from this watch
        self._held: dict[int, bytes] = {}
        self._held_bytes = 0
        self._changed = asyncio.Event()
        self._task = asyncio.create_task(self._follow(gateway, keys, revision))
        self._task.add_done_callback(lambda _: self._changed.set())

    async def wait(self, after: int, timeout_s: float) -> list[tuple[int, bytes]] | None:
        """The entries that follow `after`; none if the time ran out; None if this watch cannot tell."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(timeout_s):
                while after >= self._gone_through and after + 1 not in self._held and not self._task.done():
                    self._changed.clear()
                    await self._changed.wait()
        while self._held and self._gone_through < after:
            self._drop_oldest()
        if after + 1 in self._held:
            return list(self._held.items())
        return None if after < self._gone_through or self._task.done() else []

    def close(self) -> None:
        self._task.cancel()

    async def _follow(self, gateway: Gateway, keys: Keys, revision: int) -> None:
        span = {"key": keys.entry(0), "range_end": keys.past_entries}
        request = {"create_request": span | {"start_revision": revision + 1, "filters": ["NODELETE"]}}
        with contextlib.suppress(Unavailable):
            async with contextlib.aclosing(gateway.stream(self.url, "watch", request, _Message)) as messages:
                async for message in messages:
                    if message.result is None or message.result.canceled:
                        break
                    for event in message.result.events:
                        self._hold(event.kv.value)
                    self._changed.set()
        await asyncio.sleep(LINGER_S)

    def _hold(self, value: bytes) -> None:
        tip, entry = unpack(value)
        expected = self._gone_through + len(self._held) + 1
        if tip.position > expected:
            raise Unavailable("the watch skipped an entry")
        if tip.position == expected:
            self._held[tip.position] = entry
            self._held_bytes += len(entry)
        while self._held_bytes > HELD_BYTES_MAX or len(self._held) > HELD_ENTRIES_MAX:
            self._drop_oldest()

    def _drop_oldest(self) -> None:
        self._gone_through += 1
        self._held_bytes -= len(self._held.pop(self._gone_through))
