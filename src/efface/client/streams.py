"""Which searches go on a stream, and on which.

A stream is opened in the background, once searches overlap and the node has answered one with no proxy in between. So
no search waits for one: until it is open, and whenever it is lost or declined, searches go as plain HTTP. One serving
process answers a stream, so further ones are opened while all are behind.
"""

import math
import time
from collections.abc import Callable
from contextlib import suppress
from operator import attrgetter
from typing import Protocol

from efface.api.stream import HURRIED
from efface.client.access import Node
from efface.client.response import Response
from efface.client.searches import Search
from efface.client.stream import Stream
from efface.client.waiting import Chore, ReplyWatcher

BEHIND_S = 0.02  # less than a full serving process lets a search wait, or its siblings would stay idle
STREAMS_A_NODE = 8
DIAL_GAP_S = 0.1
DECLINED_S = 30.0
AT_ONCE_S = 0.0003  # a search that comes so soon after a reply has probably waited for it
HURRIED_SHARE = 0.75  # of the recent searches


class Carrier(Protocol):
    @property
    def is_open(self) -> bool: ...

    @property
    def oldest_s(self) -> float: ...

    async def search(self, search: Search, timeout_s: float, watcher: ReplyWatcher) -> Response: ...

    def retire(self) -> None: ...


class Streams:
    """Threads may share it."""

    def __init__(self, start: Callable[[Chore], None], adopt: Callable[[Stream], Carrier] = lambda own: own) -> None:
        """`start` runs a chore on the streams' event loop."""
        self._start, self._adopt = start, adopt
        self._open: dict[Node, tuple[Carrier, ...]] = {}
        self._dial_at: dict[Node, float] = {}
        self._is_closed = False
        self._answered_s, self._waited_share = -math.inf, 0.0

    @property
    def are_in_use(self) -> bool:
        return any(stream.is_open for streams in list(self._open.values()) for stream in streams)

    def to(self, node: Node) -> Carrier | None:
        if not (streams := self._open.get(node)):
            return None
        since_s = time.monotonic() - BEHIND_S
        for stream in streams:
            if stream.is_open and stream.oldest_s > since_s:
                return stream
        if not (streams := tuple(stream for stream in streams if stream.is_open)):
            return None
        if len(streams) < STREAMS_A_NODE:
            self.want(node)
        return max(streams, key=attrgetter("oldest_s"))

    async def search(self, stream: Carrier, search: Search, timeout_s: float, watcher: ReplyWatcher) -> Response:
        """Tells the node if the callers ask again as soon as they are answered."""
        self._waited_share += ((time.monotonic() < self._answered_s + AT_ONCE_S) - self._waited_share) / 64
        search.flags = HURRIED if self._waited_share > HURRIED_SHARE else 0
        response = await stream.search(search, timeout_s, watcher)
        self._answered_s = time.monotonic()
        return response

    def want(self, node: Node) -> None:
        if time.monotonic() >= self._dial_at.get(node, -math.inf) and not self._is_closed:
            self._dial_at[node] = time.monotonic() + DECLINED_S
            self._start(lambda: self._dial(node))

    async def _dial(self, node: Node) -> None:
        with suppress(OSError):
            stream = self._adopt(await Stream.open(node))
            self._open[node] = *(each for each in self._open.get(node, ()) if each.is_open), stream
            self._dial_at[node] = time.monotonic() + DIAL_GAP_S
            if self._is_closed:
                self.close()

    def close(self) -> None:
        """Searches that are under way go on."""
        self._is_closed, opened, self._open = True, self._open, {}
        for streams in list(opened.values()):
            for stream in streams:
                stream.retire()
