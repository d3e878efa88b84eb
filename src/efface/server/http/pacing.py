"""Under load, a serving process takes up its clients' requests in beats, and is deaf to clients between them.

Being woken costs about as much CPU as a search does, and a freshness round several times that. All that arrives in a
beat shares one of each. Other processes can still wake it, so the round ends, and the replies leave, in the same beat.
"""

import asyncio
from collections.abc import Callable, Sized
from time import monotonic

_WORTH_A_BEAT = 14  # requests in the time of one
_THIN_BEATS = 4  # so many in a row end the beats
_FEW_CLIENTS = 32  # connections
# The loop does not say whether it has work left. It is taken to have none after some nearly empty turns.
_EMPTY_TURN_S = 20e-6
_EMPTY_TURNS = 4

Rest = Callable[[float], object]  # blocks for so long, or until a process of the cluster sends something


class Pacer:
    def __init__(self, beat_s: float, rest: Rest, connections: Sized) -> None:
        self._beat_s, self._rest, self._connections = beat_s, rest, connections
        self._senders: list[Callable[[], None]] = []
        self.beats_left = 0
        self.held: list[Callable[[], None]] = []  # while beats are left, what is put here is called at the next
        self._due_s = self._turned_s = 0.0
        self._replies = 0  # between beats: in the time of one that ends at `_due_s`

    def send_soon(self, sender: Callable[[], None]) -> None:
        """Replies leave back to back, so that a client which waits for several is woken once."""
        if not self._senders:
            asyncio.get_running_loop().call_soon(self._send)
        self._senders.append(sender)

    def _send(self) -> None:
        senders, self._senders = self._senders, []
        if not self.beats_left:
            self._weigh(len(senders))
        for sender in senders:
            sender()

    def _weigh(self, replies: int) -> None:
        if (now := monotonic()) >= self._due_s:
            self._due_s, self._replies = now + self._beat_s, 0
        self._replies += replies
        if self._replies >= _WORTH_A_BEAT and self._more_may_come(self._replies):
            self.beats_left, self._due_s, self._replies = _THIN_BEATS, now + self._beat_s, 0
            asyncio.get_running_loop().call_soon(self._turn, _EMPTY_TURNS)

    def _more_may_come(self, requests: int) -> bool:
        """Clients that each wait for a reply before they ask again would only be slowed."""
        return len(self._connections) > max(_FEW_CLIENTS, 2 * requests)

    def _turn(self, left: int) -> None:
        now = monotonic()
        left = left - 1 if now - self._turned_s < _EMPTY_TURN_S else _EMPTY_TURNS
        if now >= self._due_s:
            self._beat(now)
            left = _EMPTY_TURNS
        elif not left:
            self._rest(self._due_s - now)  # blocks the loop on purpose: a timer would leave it listening to clients
            left = _EMPTY_TURNS
        if self.beats_left:
            asyncio.get_running_loop().call_soon(self._turn, left)
            self._turned_s = monotonic()

    def _beat(self, now: float) -> None:
        held, self.held, self._due_s = self.held, [], now + self._beat_s
        self.beats_left = _THIN_BEATS if len(held) >= _WORTH_A_BEAT else self.beats_left - 1
        if not self._more_may_come(len(held)):
            self.beats_left = 0
        for take_up in held:
            take_up()
