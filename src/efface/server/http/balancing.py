"""Keeps a node's searches on as few of its serving processes as can carry them.

A process pays for its wake-ups and rounds however few searches share them. So the first process sets a width, and
those beyond it hand those within their connections that search or make small writes. It widens at once when they are
nearly full, and one that is far fuller than the others gives them some connections. Otherwise connections stay where
the kernel put them, as on a quiet node. See journal/search-path.md and journal/low-rates.md.

A plain connection moves between two requests, and its client cannot tell. A TLS connection cannot move, so its client
is asked to make a new one, which is handed over before its handshake.
"""

import asyncio
import math
import os
import random
import socket
from collections import deque
from collections.abc import Callable, Collection, Sequence
from contextlib import suppress
from typing import NamedTuple, Protocol

from efface.base import memory
from efface.base.counters import ServerLoad, SharedCounters
from efface.base.tasks import now_s

FILL = 0.7  # of a process's time
OVERHEAD = 0.1  # the least that one pays for searching at all
IDLE = 0.02
UNBATCHED = 400  # searches a second. With fewer, a process is woken for each, and runs a round for each
WAKING_S = 0.0015  # the most that this takes, with the waits for a CPU
TOO_FULL = 0.1  # above the fill
CHEAP_SEARCH_S = 0.0005  # Dearer ones queue for longer at the same fill, so it falls with their cost, down to half.
SATURATED = 0.95  # it cannot tell how much more is wanted
UNEVEN = 0.15  # above the mean of those that take searches
WORTH_NARROWING = 300  # searches a second, on the node
SURGE_S, SURGE_REQUESTS = 0.02, 64  # the least time and count that show a sudden rise
RISE = 1.5  # times the searches of the look before
# In looks at the load, of which there are five a second:
CALM_LOOKS = 5
CALM_LOOKS_AFTER_WIDENING = 50
SETTLING_LOOKS = 3
_LOOKS_A_STALL = 8  # one in so many may show more load than there is
SILENT_S = 0.7  # a process that has not reported for so long is given nothing, and decides nothing

HandOver = Callable[[socket.socket, bytes | None], bool]  # with what a search stream takes along, if it is one


class Inbox(NamedTuple):
    """Carries connections to one serving process. It outlives the process, so its successor gets what is on the way."""

    reader: socket.socket
    writer: socket.socket

    @classmethod
    def create(cls) -> "Inbox":
        ends = socket.socketpair(socket.AF_UNIX, socket.SOCK_SEQPACKET | socket.SOCK_NONBLOCK)
        return cls(*ends)

    def put(self, client: socket.socket, stream: bytes | None) -> None:
        """What a stream takes along may not fit in a message, so it goes in nameless memory."""
        if stream is None:
            socket.send_fds(self.writer, [b"c"], [client.fileno()])
            return
        with open(memory.create_shared("efface-stream"), "wb") as carried:
            carried.write(stream)
            carried.flush()
            socket.send_fds(self.writer, [b"s"], [client.fileno(), carried.fileno()])

    def pass_to(self, take: Callable[[socket.socket, bytes | None], None]) -> None:
        with suppress(BlockingIOError):
            match socket.recv_fds(self.reader, 1, 2)[:2]:
                case b"c", [client]:
                    take(socket.socket(fileno=client), None)
                case b"s", [client, stream]:
                    with open(stream, "rb") as carried:
                        carried.seek(0)
                        take(socket.socket(fileno=client), carried.read())
                case _, [client]:  # this process has run out of descriptors
                    os.close(client)

    def close(self) -> None:
        self.reader.close()
        self.writer.close()


class Siblings(NamedTuple):
    """What the serving processes of a node share, and which of them this is."""

    counters: SharedCounters
    slot: int
    inboxes: Sequence[Inbox]


class Movable(Protocol):
    has_searched: bool
    writes_little: bool

    def leave(self, hand_over: HandOver) -> None: ...


class Width:
    """How many processes should take searches."""

    def __init__(self, processes: int) -> None:
        self.value = self._processes = processes
        self._needs: deque[float] = deque(maxlen=CALM_LOOKS_AFTER_WIDENING)  # in processes, since the last change
        self._calm_looks, self._was_too_full = CALM_LOOKS, False
        self._searches = 0
        self._before_alarm = 0  # the width, until a look shows that more were needed

    def look(self, loads: Sequence[ServerLoad], is_glimpse: bool = False) -> int:
        """A glimpse covers only a moment, in which a sender that has stalled may just be catching up."""
        busy, searches = _mean_busy(loads[: self.value]), sum(load.searches_per_s for load in loads)
        # Not by all the time spent: searches that are spread thinly seem dear, and would then never be gathered.
        search_s = sum(load.searching for load in loads) / max(searches, 1)
        fill = FILL / min(max(search_s / CHEAP_SEARCH_S, 1), 2)
        work, batching = sum(map(_work, loads)), searches // UNBATCHED
        need = work / (fill - OVERHEAD)
        if need > batching >= work / (FILL - OVERHEAD):  # on more, each search would pay for a wake-up and a round
            need, fill = batching, FILL
        self._needs.append(need)
        # One saturated process may show only a stall, so it brings one more, and not all.
        any_saturated = any(load.busy >= SATURATED for load in loads[: self.value])
        is_too_full = busy > fill + TOO_FULL
        stays_too_full, self._was_too_full = self._was_too_full and is_too_full, is_too_full
        has_risen, self._searches = not is_glimpse and searches > RISE * self._searches, searches
        if 0 < self._before_alarm < need and len(self._needs) >= SETTLING_LOOKS:
            self._before_alarm, self._calm_looks = 0, CALM_LOOKS_AFTER_WIDENING
        if busy >= SATURATED and (has_risen or self.value == self._processes):
            self._change(self._processes, CALM_LOOKS_AFTER_WIDENING)
        elif busy >= SATURATED:  # spread thinly, searches cost thrice as much, so a false alarm must be over soon
            self._change(self._processes, CALM_LOOKS, before_alarm=self.value)
        elif (stays_too_full or any_saturated) and len(self._needs) >= SETTLING_LOOKS:
            self._change(max(self.value + 1, math.ceil(need)), CALM_LOOKS_AFTER_WIDENING)
        elif searches < WORTH_NARROWING / (1 if self.value == self._processes else 3):
            self._change(self._processes, CALM_LOOKS)
        elif len(self._needs) >= self._calm_looks:
            needs = sorted(list(self._needs)[-self._calm_looks :])
            needed = max(1, math.ceil(needs[-1 - len(needs) // _LOOKS_A_STALL]))
            if needed < self.value:
                self._change(needed, CALM_LOOKS)
        return self.value

    def _change(self, value: int, calm_looks: int, before_alarm: int = 0) -> None:
        self.value, self._calm_looks, self._before_alarm = min(value, self._processes), calm_looks, before_alarm
        self._needs.clear()


def _work(load: ServerLoad) -> float:
    """What would be left of it in a process that searches anyway."""
    waking = load.searches_per_s * WAKING_S if load.searches_per_s < UNBATCHED else 0.0
    return max(0.0, min(load.busy - OVERHEAD, max(load.searching, load.busy - waking)))


def _mean_busy(loads: Sequence[ServerLoad]) -> float:
    return sum(load.busy for load in loads) / len(loads)


def sibling_has_room(counters: SharedCounters, slot: int) -> bool:
    others = (load for other, load in enumerate(counters.loads()) if other != slot)
    return any(load.busy < FILL and 0 < load.at_s > now_s() - SILENT_S for load in others)


class Balancer:
    def __init__(self, siblings: Siblings, connections: Collection[Movable], moves: int) -> None:
        """`moves` are the most connections that it gives up at one look, unless it is too full."""
        self._counters, self._slot, self._inboxes = _, slot, inboxes = siblings
        self._connections, self._moves = connections, moves
        self._decider = Width(len(inboxes)) if slot == 0 else None
        self._width = len(inboxes)
        self._random = random.Random()  # the module's was seeded before the fork
        self._has_given = False  # connections at the last look, so this one's load is partly from before
        self._room: dict[int, float] = {}  # of those that may be given connections
        self._requests, self._counted_from_s, self._surge_per_s = 0, 0.0, math.inf
        self._is_outdated = False  # that and the width, since it was idle at the last look

    def listen(self, take: Callable[[socket.socket, bytes | None], None]) -> None:
        inbox = self._inboxes[self._slot]
        asyncio.get_running_loop().add_reader(inbox.reader.fileno(), inbox.pass_to, take)

    def close(self) -> None:
        asyncio.get_running_loop().remove_reader(self._inboxes[self._slot].reader.fileno())
        self._counters.set_load(self._slot, ServerLoad(0.0))

    def count(self, at_s: float, requests: int) -> None:
        """A process that has all the searches does not wait for its next look, if they have surged past its means.

        It goes by how fast they arrive, which a stall does not change.
        """
        if self._width > 1 or not self._decider:
            return
        self._requests += requests
        if (passed_s := at_s - self._counted_from_s) >= SURGE_S:
            count, self._requests, self._counted_from_s = self._requests, 0, at_s
            if count >= max(SURGE_REQUESTS, passed_s * self._surge_per_s):
                self.look(1.0, count / passed_s, is_glimpse=True)

    def look(self, busy: float, searches_per_s: float, searching: float = 0.0, is_glimpse: bool = False) -> None:
        self._counters.set_load(self._slot, ServerLoad(busy, round(searches_per_s), now := now_s(), searching))
        if not (self._decider or searches_per_s) and busy < IDLE:  # most processes are idle, most of the time
            self._is_outdated, self._has_given = True, False
            return
        loads, before = self._counters.loads(), self._counters.width() if self._is_outdated else self._width
        if self._decider:
            self._counters.set_width(self._decider.look(loads, is_glimpse))
            self._surge_per_s = searches_per_s / min(max(busy, OVERHEAD), 0.5) if len(loads) > 1 else math.inf
        width = self._survey(loads, now)
        leaving: list[Movable] = []
        if self._slot >= width:
            leaving = [each for each in self._connections if each.has_searched or each.writes_little][: self._moves]
        elif self._slot < before < width and busy > FILL / 2:
            self._room = {slot: room for slot, room in self._room.items() if slot >= before}
            share = len(self._room) / (before + len(self._room))
            leaving = self._random.sample(list(self._connections), round(share * len(self._connections)))
        elif busy > max(FILL, (mean := _mean_busy(loads[:width])) + UNEVEN) and not self._has_given:
            self._room = {slot: mean - loads[slot].busy for slot in self._room if loads[slot].busy < mean}
            searchers = [connection for connection in self._connections if connection.has_searched]
            # One connection that fills a process would fill any other too.
            count = min(round((1 - mean / busy) * len(searchers)), len(searchers) // 2, self._moves)
            leaving = self._random.sample(searchers, count if self._room else 0)
        self._has_given = bool(leaving)
        for connection in leaving:
            connection.leave(self.hand_over)

    def _survey(self, loads: Sequence[ServerLoad], now: float) -> int:
        heard = [now - load.at_s < SILENT_S for load in loads]
        self._width, self._is_outdated = self._counters.width() if heard[0] else len(loads), False
        self._room = {slot: max(0.05, 1 - loads[slot].busy) ** 2 for slot in range(self._width) if heard[slot]}
        return self._width

    def passes_on(self, client: socket.socket) -> bool:
        """Whether another process has taken this new connection, which could not move later."""
        if self._is_outdated:
            self._survey(self._counters.loads(), now_s())
        return self._width < len(self._inboxes) and self.hand_over(client)

    def hand_over(self, client: socket.socket, stream: bytes | None = None) -> bool:
        """Whether another process has a copy of the socket now. The emptier ones are likelier to get it."""
        if self._room:
            (slot,) = self._random.choices(list(self._room), list(self._room.values()))
            with suppress(OSError):
                if slot != self._slot:
                    self._inboxes[slot].put(client, stream)
                    return True
        return False
