"""Opens a connection, blocking or on an event loop. It is handed out only once its other end is known to be a node."""

import asyncio
import socket
import ssl
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import TypeVar

from efface.client.access import Node
from efface.client.forks import keep_from_children
from efface.client.strangers import REPLY_BYTES, Challenge
from efface.client.waiting import timed_out

P = TypeVar("P", bound=asyncio.Protocol)


async def open_connection(node: Node, protocol: Callable[[], P]) -> P:
    """The loop does not make the socket, since a child that is forked during the handshakes would inherit that."""
    loop, name = asyncio.get_running_loop(), node.host if node.tls else None
    with _closed_on_failure(await _connect_to_any(node)) as stream:
        family, address = stream.family, stream.getpeername()
        if challenge := Challenge.of(node, stream):
            await loop.sock_sendall(stream, challenge.request)
            while not challenge.is_met(await loop.sock_recv(stream, REPLY_BYTES)):
                pass
    if challenge and not challenge.response.keep_alive:
        stream.close()
        stream = await _connect(socket.socket(family), address)
    return (await loop.create_connection(protocol, sock=stream, ssl=node.tls, server_hostname=name))[1]


async def _connect_to_any(node: Node) -> socket.socket:
    try:  # an address does not wait for a thread of the loop's executor
        found = socket.getaddrinfo(node.host, node.port, type=socket.SOCK_STREAM, flags=socket.AI_NUMERICHOST)
    except socket.gaierror:
        found = await asyncio.get_running_loop().getaddrinfo(node.host, node.port, type=socket.SOCK_STREAM)
    failure = OSError(f"{node.host} has no address")
    for family, kind, _, _, address in found:
        try:
            return await _connect(socket.socket(family, kind), address)
        except OSError as error:
            failure = error
    raise failure


async def _connect(stream: socket.socket, address: tuple[object, ...]) -> socket.socket:
    with _closed_on_failure(stream):
        _prepare(stream).setblocking(False)
        await asyncio.get_running_loop().sock_connect(stream, address)
    return stream


def dial(node: Node, timeout_s: float) -> socket.socket:
    """Blocks, and returns a socket that does not."""
    deadline = time.monotonic() + timeout_s
    try:
        with _closed_on_failure(socket.create_connection((node.host, node.port), timeout_s)) as stream:
            address = _prepare(stream).getpeername()[:2]
            if challenge := Challenge.of(node, stream):
                stream.sendall(challenge.request)
                while not challenge.is_met(stream.recv(REPLY_BYTES)):
                    if time.monotonic() > deadline:
                        raise timed_out()
        if challenge and not challenge.response.keep_alive:
            stream.close()
            stream = _prepare(socket.create_connection(address, timeout_s))
        if node.tls:
            stream = _with_tls(stream, node.tls, node.host)
    except TimeoutError:
        if time.monotonic() < deadline:
            raise
        raise timed_out() from None
    stream.setblocking(False)
    return stream


def _with_tls(plain: socket.socket, tls: ssl.SSLContext, host: str) -> socket.socket:
    keep_from_children(stream := tls.wrap_socket(plain, server_hostname=host, do_handshake_on_connect=False))
    with _closed_on_failure(stream):
        stream.do_handshake()
    return stream


def _prepare(stream: socket.socket) -> socket.socket:
    keep_from_children(stream)
    stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return stream


@contextmanager
def _closed_on_failure(stream: socket.socket) -> Iterator[socket.socket]:
    try:
        yield stream
    except BaseException:
        stream.close()
        raise
