"""Takes new TLS connections, within a budget for their handshakes.

Most clients drop a connection when they give a call up. After a stall, the handshakes of their retries could then take
so much of the process that every call is given up again. So connections are accepted at once, which is cheap, and
wait here: those whose clients have gone are closed unanswered, and the newest of the rest go first.
"""

import asyncio
import select
import socket
import ssl
from collections import deque
from collections.abc import Callable
from contextlib import suppress

from efface.server.http.capacity import Capacity

_ACCEPTS_A_TURN = 256
_HANDSHAKES_A_TURN = 2
_NO_DESCRIPTORS_S = 0.1


class Greeter:
    def __init__(
        self,
        listeners: list[socket.socket],
        make: Callable[[], asyncio.Protocol],
        tls: ssl.SSLContext,
        capacity: Capacity,
        replies: Callable[[], int],
    ) -> None:
        """`replies` counts those that the process has given."""
        self.sockets, self._make, self._tls, self._capacity, self._replies = listeners, make, tls, capacity, replies
        self._loop = asyncio.get_running_loop()
        self._waiting: deque[socket.socket] = deque()
        self._arrived = asyncio.Event()
        self._handshakes: set[asyncio.Task[None]] = set()
        self._greeting = asyncio.create_task(self._greet())
        for listener in listeners:
            self._listen(listener)

    def close(self) -> None:
        for task in (self._greeting, *self._handshakes):
            task.cancel()
        for listener in self.sockets:
            self._loop.remove_reader(listener)
        for each in (*self.sockets, *self._waiting):
            each.close()

    def _listen(self, listener: socket.socket) -> None:
        if listener.fileno() >= 0:
            self._loop.add_reader(listener, self._accept, listener)

    def _accept(self, listener: socket.socket) -> None:
        for _ in range(_ACCEPTS_A_TURN):
            try:
                self._waiting.append(listener.accept()[0])
            except (BlockingIOError, ConnectionAbortedError):
                break
            except OSError:  # the listener stays readable, and would be tried without a pause
                self._loop.remove_reader(listener)
                self._loop.call_later(_NO_DESCRIPTORS_S, self._listen, listener)
                break
            if len(self._waiting) > self._capacity.waiting_handshakes:
                self._waiting.popleft().close()
        self._arrived.set()

    async def _greet(self) -> None:
        """While kept connections bring more requests than new ones do, handshakes get only a share of the time."""
        replies = self._replies()
        while True:
            await self._arrived.wait()
            begun = 0
            while self._waiting and begun < _HANDSHAKES_A_TURN:
                if _has_gone(client := self._waiting.pop()):
                    client.close()
                    continue
                begun += 1
                self._handshakes.add(handshake := asyncio.create_task(self._shake_hands(client)))
                handshake.add_done_callback(self._handshakes.discard)
            if not self._waiting:
                self._arrived.clear()
            before, replies = replies, self._replies()
            await asyncio.sleep(begun * self._capacity.handshake_gap_s if replies - before > 2 * begun else 0)

    async def _shake_hands(self, client: socket.socket) -> None:
        with suppress(OSError):
            client.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            await self._loop.connect_accepted_socket(
                self._make, client, ssl=self._tls, ssl_handshake_timeout=self._capacity.request_s
            )


def _has_gone(client: socket.socket) -> bool:
    events = select.poll()
    events.register(client, select.POLLRDHUP)
    return bool(events.poll(0))


async def listen_on(host: str, port: int, backlog: int) -> list[socket.socket]:
    """On each of the host's addresses, as asyncio would."""
    found = await asyncio.get_running_loop().getaddrinfo(host, port, type=socket.SOCK_STREAM, flags=socket.AI_PASSIVE)
    listeners = []
    for family, address in dict.fromkeys((family, address) for family, _, _, _, address in found):
        listeners.append(listener := socket.create_server(address, family=family, backlog=backlog, reuse_port=True))
        listener.setblocking(False)
    return listeners
