"""Opens a connection on an event loop."""

import asyncio
import socket
from collections.abc import Callable
from typing import TypeVar

from efface.client.access import Node
from efface.client.forks import keep_from_children

P = TypeVar("P", bound=asyncio.Protocol)


async def open_connection(node: Node, protocol: Callable[[], P]) -> P:
    """The loop does not make the socket, since a child that is forked during the handshakes would inherit that."""
    loop, name = asyncio.get_running_loop(), node.host if node.tls else None
    try:  # an address does not wait for a thread of the loop's executor
        found = socket.getaddrinfo(node.host, node.port, type=socket.SOCK_STREAM, flags=socket.AI_NUMERICHOST)
    except socket.gaierror:
        found = await loop.getaddrinfo(node.host, node.port, type=socket.SOCK_STREAM)
    failure = OSError(f"{node.host} has no address")
    for family, kind, _, _, address in found:
        try:
            connected = await _connect(socket.socket(family, kind), address)
        except OSError as error:
            failure = error
        else:
            return (await loop.create_connection(protocol, sock=connected, ssl=node.tls, server_hostname=name))[1]
    raise failure


async def _connect(stream: socket.socket, address: tuple[object, ...]) -> socket.socket:
    try:
        keep_from_children(stream)
        stream.setblocking(False)
        stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        await asyncio.get_running_loop().sock_connect(stream, address)
    except BaseException:
        stream.close()
        raise
    return stream
