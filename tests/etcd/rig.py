"""Supervisors with real etcd members and real sockets, all in the test's own event loop."""

import asyncio
import contextlib
import errno
import hashlib
import os
import shutil
import signal
from collections.abc import Awaitable, Callable
from pathlib import Path

from efface.base.config import pki
from efface.base.config.layout import add_node
from efface.base.config.settings import NodeConfig
from efface.base.errors import Unavailable
from efface.base.net.rpc import Address
from efface.base.net.tcp import open_network
from efface.bundle import founding
from efface.cluster.control.store import Tip
from efface.cluster.etcd.calls import BootWitnessed, DiskRecovered, GetStanding, SetControl
from efface.cluster.etcd.client import EtcdStore
from efface.cluster.etcd.gateway import Gateway
from efface.cluster.etcd.member import EtcdMember
from efface.cluster.etcd.notes import memory_path
from efface.cluster.etcd.roster import Registrar, Status, client_url
from tests.set_up import init_any_cluster

PATIENCE_S = 120


async def eventually(condition: Callable[[], Awaitable[object]]) -> None:
    async with asyncio.timeout(PATIENCE_S):
        while True:
            with contextlib.suppress(Unavailable):
                if await condition():
                    return
            await asyncio.sleep(0.05)


class Node:
    def __init__(self, config: NodeConfig) -> None:
        self.config = config
        self.url = client_url(config.me)
        self.raft = config.data / "etcd" / "raft"
        self.task: asyncio.Task[None] | None = None

    async def start(self) -> None:
        await eventually(self._listen)
        self.member = EtcdMember(self.config, self.net)
        self.checked = asyncio.create_task(self.member.check_disk())
        self.task = asyncio.create_task(self._run())

    async def _listen(self) -> bool:
        """A child that another thread is starting has a copy of the closed listener until it runs its program."""
        try:
            self.net = await open_network(self.config, Address(self.config.me.name, "supervisor"))
        except OSError as error:
            if error.errno != errno.EADDRINUSE:
                raise
            return False
        return True

    async def _run(self) -> None:
        await self.checked
        await self.member.run()

    async def kill(self) -> None:
        if self.task is not None:
            task, self.task = self.task, None
            task.cancel()
            if self.member.pid is not None:
                with contextlib.suppress(ProcessLookupError):
                    self.signal(signal.SIGKILL)
            await self.net.close()
            with contextlib.suppress(asyncio.CancelledError):
                await task

    def signal(self, number: int) -> None:
        assert self.member.pid is not None
        os.kill(self.member.pid, number)

    def forget_memory(self) -> None:
        """What a reboot does."""
        memory_path(self.config.cluster_id, self.config.me.name).unlink(missing_ok=True)

    def wipe(self) -> None:
        shutil.rmtree(self.config.data)

    def copy_disk(self) -> None:
        shutil.copytree(self.config.data, self.config.folder / "copy", ignore=shutil.ignore_patterns("*.tmp"))

    def restore_disk(self) -> None:
        self.wipe()
        (self.config.folder / "copy").rename(self.config.data)

    async def tell(self, call: SetControl | DiskRecovered | GetStanding | BootWitnessed) -> object:
        return await self.net.call(Address(self.config.me.name, "supervisor"), call, 5)


class Rig:
    def __init__(self, root: Path, addresses: list[str], founders: int, **settings: object) -> None:
        self._root, self._spare_addresses = root, addresses[founders:]
        self.nodes = [Node(config) for config in init_any_cluster(root, addresses[:founders], settings=settings)]
        founding.allow(self.nodes[0].config)
        self.control = [node for node in self.nodes if node.config.me.name in node.config.control]
        self.position = 0
        self.gateway = Gateway(pki.peer_context(self.nodes[0].config.folder, server=False))
        self.registrar = Registrar(self.gateway)
        self.stores: list[EtcdStore] = []
        self.store = self.open_store(self.nodes[0])
        self.tip = Tip(0, b"")
        self.entries: list[tuple[int, bytes]] = []

    def open_store(self, node: Node) -> EtcdStore:
        self.stores.append(EtcdStore(node.config))
        return self.stores[-1]

    def add_node(self) -> Node:
        self.nodes.append(Node(add_node(self._root, self._spare_addresses.pop(0))))
        return self.nodes[-1]

    async def start(self) -> None:
        for node in self.nodes:
            if node.task is None:
                await node.start()

    async def settle(self, control: list[Node] | None = None) -> None:
        """Plays every running node's coordinator, until each says that the wanted nodes vote."""
        self.control = control or self.control
        self.position += 1
        call = SetControl([node.config.me for node in self.control], self.position)
        self.store.use(call.members)

        async def all_agree() -> bool:
            running = [node for node in self.nodes if node.task is not None]
            for node in running:
                if node.task is not None and node.task.done():
                    node.task.result()
            return all([await node.tell(call) for node in running])

        await eventually(all_agree)

    async def status(self, node: Node) -> Status:
        return await self.registrar.status(node.url)

    async def identity(self, node: Node) -> str:
        return (await self.status(node)).header.member_id

    async def leader(self) -> Node:
        async with asyncio.timeout(PATIENCE_S):
            while True:
                for node in self.control:
                    with contextlib.suppress(Unavailable):
                        if (await self.status(node)).is_leader:
                            return node

    async def append(self, entry: bytes = b"") -> None:
        entry = entry or os.urandom(40)
        tip = Tip(self.tip.position + 1, hashlib.sha256(self.tip.link + entry).digest())

        async def is_stored() -> bool:
            assert await self.store.append(self.tip, entry, tip.link) == tip
            return True

        await eventually(is_stored)
        self.tip = tip
        self.entries.append((tip.position, entry))

    async def check_holds_everything(self, node: Node) -> None:
        """Reads from this node's member alone."""
        store = self.open_store(node)
        store._members, store._former = [node.url], []
        found: list[tuple[int, bytes]] = []

        async def has_all() -> bool:
            found.extend(await store.read(found[-1][0] if found else 0))
            return len(found) >= len(self.entries)

        await eventually(has_all)
        assert found == self.entries

    async def close(self) -> None:
        for closing in (*self.stores, self.gateway):
            await closing.close()
        await asyncio.gather(*(node.kill() for node in self.nodes))
        for node in self.nodes:
            node.forget_memory()
        shutil.rmtree(self._root)
