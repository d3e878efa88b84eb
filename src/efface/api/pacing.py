"""Under load, a serving process works in beats, and sleeps through whatever arrives between them.

Being woken costs about as much CPU as a search does, and so does a freshness round. All that arrives in a beat shares
one of each. The price is about two beats of latency, which a client that is alone does not pay.
"""

import asyncio
import time
from collections.abc import Callable

_TURNS_A_BEAT = 6  # of the loop: what a search needs from the end of its round to the socket
_BEATS_A_CROWD = 10


class Pacer:
    def __init__(self, beat_s: float, crowd: int) -> None:
        self._beat_s, self._crowd = beat_s, crowd
        self._senders: list[Callable[[], None]] = []
        self._beats_left = 0
        self._woke_s = 0.0

    def send_soon(self, sender: Callable[[], None]) -> None:
        """Replies leave back to back, so that a client which waits for several is woken once."""
        if not self._senders:
            asyncio.get_running_loop().call_soon(self._send)
        self._senders.append(sender)

    def _send(self) -> None:
        senders, self._senders = self._senders, []
        if len(senders) >= self._crowd:
            if not self._beats_left:
                asyncio.get_running_loop().call_soon(self._turn, 0)
            self._beats_left = _BEATS_A_CROWD
        for sender in senders:
            sender()

    def _turn(self, left: int) -> None:
        if not left:
            if (rest_s := self._woke_s + self._beat_s - time.monotonic()) > 0:
                time.sleep(rest_s)  # blocks the loop on purpose: a timer would leave it listening
            self._woke_s, left = time.monotonic(), _TURNS_A_BEAT
            self._beats_left -= 1
        if self._beats_left:
            asyncio.get_running_loop().call_soon(self._turn, left - 1)
