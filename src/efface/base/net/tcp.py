"""The real network: TCP between nodes, with mutual TLS if the settings ask for it, and Unix sockets within a node."""

import asyncio
import functools
import math
import socket
import time
from collections.abc import Callable
from typing import Any

from efface.base.config import pki
from efface.base.config.settings import ROLE_PORTS, NodeConfig
from efface.base.errors import Unavailable
from efface.base.net import wire
from efface.base.net.allow_list import AllowList, read_allow_list
from efface.base.net.connection import Connection
from efface.base.net.handshake import Identity
from efface.base.net.listener import Listener
from efface.base.net.rpc import ANY, Address, C, Call, Reply
from efface.base.tasks import Signal

BACKLOG = 1024


async def open_network(config: NodeConfig, me: Address, era: int = 0) -> "TcpNetwork":
    """Starts to listen as `me`. A call that comes before its handler is registered ends as Unavailable."""
    network = TcpNetwork(config, me, era)
    try:
        await network.listen()
    except OSError:
        await network.close()
        raise
    return network


class TcpNetwork:
    def __init__(self, config: NodeConfig, me: Address, era: int = 0) -> None:
        self._config, self._me = config, me
        self._loop = asyncio.get_running_loop()
        self._places = {member.name: (member.host, member.port) for member in (*config.founders, config.me)}
        self._caller_tls = pki.peer_context(config.folder, server=False) if config.settings.tls else None
        self._identity = Identity(
            config.cluster_id, config.cluster_secret, me.node, config.node_signing_key, config.admissions.get(me.node)
        )
        self._identity.allow_list, self._identity.era = read_allow_list(config.data), era
        self._dismissed_by: set[str] = set()
        self.allow_list_changed = Signal()
        self._listener = Listener(_name(me), self._identity)
        self._servers: list[asyncio.Server] = []
        self._links: dict[Address, Connection] = {}
        self._is_closed = False

    async def listen(self) -> None:
        config, me, accept = self._config, self._me, self._listener.accept
        tls = pki.peer_context(config.folder, server=True) if config.settings.tls else None
        self._identity.listens_since_s = math.inf
        between_nodes = await self._loop.create_server(
            accept,
            config.listening_host,
            config.me.port + _port_offset(me),
            backlog=BACKLOG,
            reuse_port=me.role == "serve",
            ssl=tls,
            ssl_handshake_timeout=wire.HANDSHAKE_S if tls else None,
        )
        self._servers.append(between_nodes)
        self._servers.append(await self._loop.create_unix_server(accept, self._local_path(me), backlog=BACKLOG))
        self._identity.listens_since_s = time.monotonic()

    def call(self, to: Address, request: Call[Reply], timeout_s: float) -> asyncio.Future[Reply]:
        link = self._links.get(to)
        if link is None:
            if self._is_closed or to.node not in self._places:
                future = self._loop.create_future()
                future.set_exception(Unavailable(f"there is no way to {to.node} from here"))
                return future
            dial, on_dismissed = functools.partial(self._dial, to), functools.partial(self._dismissed_by.add, to.node)
            link = self._links[to] = Connection(_name(to), self._identity, dial, on_dismissed)
        return link.call(request, timeout_s)

    def handle(self, kind: type[C], handler: Callable[[C], Any]) -> None:
        self._listener.handle(kind, handler)

    def learn(self, node: str, host: str, port: int) -> None:
        if self._places.get(node) != (host, port):
            self._places[node] = (host, port)
            for address in [address for address in self._links if address.node == node]:
                self._links.pop(address).close()

    @property
    def allow_list(self) -> AllowList:
        return self._identity.allow_list

    def admit(self, allow_list: AllowList) -> None:
        if (merged := self.allow_list.including(allow_list)) != self.allow_list:
            self._identity.allow_list = merged
            self._listener.check_callers()
            for link in self._links.values():
                link.check_listener()
            self.allow_list_changed.notify()

    @property
    def is_withdrawn(self) -> bool:
        """By this node's log, or else by two others' word: one alone may be a removed node, of which we know not."""
        others = len(self._places) - 1
        return self._me.node in self.allow_list.withdrawn or len(self._dismissed_by) >= (2 if others > 1 else 1)

    async def close(self) -> None:
        self._is_closed = True
        for server in self._servers:
            server.close()
        ending = [task for link in self._links.values() if (task := link.close())]
        await asyncio.gather(self._listener.close(), *ending, return_exceptions=True)

    async def _dial(self, to: Address, make: Callable[[], asyncio.Protocol]) -> None:
        if to.node == self._me.node and to.slot != ANY:
            # uvloop cannot dial an abstract name. A Unix socket connects, or fails, at once.
            with socket.socket(socket.AF_UNIX, socket.SOCK_STREAM | socket.SOCK_NONBLOCK) as local:
                local.connect(self._local_path(to))
                connected = local.dup()
            await self._loop.create_unix_connection(make, sock=connected)
        else:
            host, port = self._places[to.node]
            await self._loop.create_connection(make, host, port + _port_offset(to), ssl=self._caller_tls)

    def _local_path(self, address: Address) -> str:
        """An abstract socket: it has no file, and goes when its process does."""
        return f"\0efface/{self._config.cluster_id}/{address.node}/{address.role}/{address.slot}"


def _port_offset(address: Address) -> int:
    return ROLE_PORTS[address.role] + (address.slot if address.role == "store" else 0)


def _name(address: Address) -> str:
    """What a listener proves itself to be. The serving processes of a node stand in for one another."""
    return f"{address.node}/{address.role}" + (str(address.slot) if address.role == "store" else "")
