"""Carries the allow list from the log to the etcd manager, the disk and etcd, and stops a node that is off it."""

import asyncio
import logging
import os
import signal
from functools import partial

from msgspec import field

from efface.base.config.secrets_file import SecretsFile
from efface.base.config.settings import ConfigError, NodeConfig
from efface.base.disk import Disk, RealDisk
from efface.base.errors import Unavailable
from efface.base.net.allow_list import AllowList, read_allow_list, write_allow_list
from efface.base.net.rpc import Address, Call
from efface.base.net.tcp import TcpNetwork
from efface.base.tasks import insist
from efface.cluster.etcd.process import bar_withdrawn
from efface.cluster.keys import keeper, replica_keys
from efface.server import draft_notes

LOOK_S = 0.5
REMOVED = "this node has been removed from the cluster and its key destroyed; its folder can be deleted"

log = logging.getLogger(__name__)


class Enrol(Call[None]):
    """To the etcd manager, which follows no log."""

    own_node_only = True
    allow_list: AllowList = field(name="roll")


async def report_allow_list(network: TcpNetwork, node: str) -> None:
    """In the log process."""
    while True:
        told = network.allow_list
        await insist(partial(network.call, Address(node, "supervisor"), Enrol(told), 10.0))
        while network.allow_list is told:
            await network.allow_list_changed.wait(60)


def keep_allow_list(network: TcpNetwork, config: NodeConfig) -> None:
    """In the etcd manager."""
    turn = asyncio.Lock()

    def store(allow_list: AllowList) -> None:
        if allow_list != read_allow_list(config.data):
            write_allow_list(config.data, allow_list)
        if allow_list.withdrawn:
            bar_withdrawn(config)

    async def enrol(call: Enrol) -> None:
        network.admit(call.allow_list)
        try:
            async with turn:
                await asyncio.to_thread(store, network.allow_list)
        except OSError as error:
            raise Unavailable(f"the roll of members cannot be stored: {error.strerror}") from error

    network.handle(Enrol, enrol)


async def report_dismissal(network: TcpNetwork, node: str) -> None:
    """In the coordinator, which calls every node. It is for one that was down or cut off during its own removal."""
    await _withdrawn(network)
    await insist(partial(network.call, Address(node, "supervisor"), Enrol(AllowList(withdrawn={node: b""})), 10.0))


async def leave_once_withdrawn(network: TcpNetwork, config: NodeConfig) -> None:
    """In the etcd manager, which is the last process to be stopped, so that nothing writes while it wipes."""
    await _withdrawn(network)
    leave(config)
    try:
        await asyncio.Event().wait()
    finally:
        wipe(RealDisk(config.data))


def leave(config: NodeConfig) -> None:
    """An auditor's cluster.pub from before the removal would go on taking this node's signature."""
    try:
        SecretsFile(config.folder).destroy_keys()
    except (OSError, ConfigError) as error:
        log.error("cannot destroy this node's own key, which can still sign: %s. Destroy that file", error)
    log.warning(REMOVED)
    os.kill(os.getppid(), signal.SIGTERM)


def wipe(disk: Disk) -> None:
    for name in disk.listdir(keeper.FOLDER):
        disk.shred_file(f"{keeper.FOLDER}/{name}")
    replica_keys.remove_replicas(disk, replica_keys.FOLDER)
    if disk.is_folder(draft_notes.FOLDER):  # no log takes them now
        disk.remove_tree(draft_notes.FOLDER)


async def _withdrawn(network: TcpNetwork) -> None:
    while not network.is_withdrawn:
        await network.allow_list_changed.wait(LOOK_S)
