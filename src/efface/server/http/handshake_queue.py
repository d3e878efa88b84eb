"""Takes new connections, within a budget for their TLS handshakes.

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

from efface.base.tasks import lasting
from efface.server.http.capacity import Capacity
from efface.server.http.sockets import Client, Plain, Sockets, Tls

_ACCEPTS_A_TURN = 256
_HANDSHAKES_A_TURN = 2
_NO_DESCRIPTORS_S = 0.1


class HandshakeQueue:
    def __init__(
        self,
        listeners: list[socket.socket],
        make: Callable[[bytes | None], Client],
        clients: Sockets,
        tls: ssl.SSLContext | None,
        capacity: Capacity,
        replies: Callable[[], int],
    ) -> None:
        """`make` is given the token of a stream that another process has opened. `replies` counts those given."""
        self.sockets, self._make, self._tls, self._capacity, self._replies = listeners, make, tls, capacity, replies
        self._clients, self._loop = clients, asyncio.get_running_loop()
        self._waiting: deque[socket.socket] = deque()
        self._arrived = asyncio.Event()
        self.passes_on: Callable[[socket.socket], bool] = lambda _: False  # to another process
        self._greeting = lasting(self._greet())
        for listener in listeners:
            self._listen(listener)

    def close(self) -> None:
        self._greeting.cancel()
        for listener in self.sockets:
            if listener.fileno() >= 0:
                self._loop.remove_reader(listener)
        for each in (*self.sockets, *self._waiting):
            each.close()

    def _listen(self, listener: socket.socket) -> None:
        if listener.fileno() >= 0:
            self._loop.add_reader(listener, self._accept, listener)

    def _accept(self, listener: socket.socket) -> None:
        for _ in range(_ACCEPTS_A_TURN):
            try:
                client = listener.accept()[0]
            except (BlockingIOError, ConnectionAbortedError):
                break
            except OSError:  # the listener stays readable, and would be tried without a pause
                self._loop.remove_reader(listener)
                self._loop.call_later(_NO_DESCRIPTORS_S, self._listen, listener)
                break
            if self._tls and self.passes_on(client):
                client.close()
            else:
                self.take(client)

    def take(self, client: socket.socket, token: bytes | None = None) -> None:
        if not self._tls:
            self._shake_hands(client, token)
            return
        self._waiting.append(client)
        self._arrived.set()
        if len(self._waiting) > self._capacity.waiting_handshakes:
            self._waiting.popleft().close()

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
                self._shake_hands(client)
            if not self._waiting:
                self._arrived.clear()
            before, replies = replies, self._replies()
            await asyncio.sleep(begun * self._capacity.handshake_gap_s if replies - before > 2 * begun else 0)

    def _shake_hands(self, client: socket.socket, token: bytes | None = None) -> None:
        try:
            if self._tls:
                Tls(self._clients, client, self._make(None), self._tls, self._capacity.request_s)
            else:
                Plain(self._clients, client, self._make(token))
        except OSError:  # the kernel has no room to watch it
            client.close()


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
