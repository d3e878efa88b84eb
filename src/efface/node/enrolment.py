"""Carries the roll of members from the log to the etcd manager, the disk and etcd, and stops a node that is off it."""

import asyncio
import logging
import os
import signal
from functools import partial

from efface.base.config.secrets_file import SecretsFile
from efface.base.config.settings import ConfigError, NodeConfig
from efface.base.disk import Disk, RealDisk
from efface.base.errors import Unavailable
from efface.base.net.roll import Roll, read_roll, write_roll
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
    roll: Roll


async def report_roll(network: TcpNetwork, node: str) -> None:
    """In the log process."""
    while True:
        told = network.roll
        await insist(partial(network.call, Address(node, "supervisor"), Enrol(told), 10.0))
        while network.roll is told:
            await network.roll_changed.wait(60)


def keep_roll(network: TcpNetwork, config: NodeConfig) -> None:
    """In the etcd manager."""
    turn = asyncio.Lock()

    def store(roll: Roll) -> None:
        if roll != read_roll(config.data):
            write_roll(config.data, roll)
        if roll.withdrawn:
            bar_withdrawn(config)

    async def enrol(call: Enrol) -> None:
        network.admit(call.roll)
        try:
            async with turn:
                await asyncio.to_thread(store, network.roll)
        except OSError as error:
            raise Unavailable(f"the roll of members cannot be stored: {error.strerror}") from error

    network.handle(Enrol, enrol)


async def report_dismissal(network: TcpNetwork, node: str) -> None:
    """In the coordinator, which calls every node. It is for one that was down or cut off during its own removal."""
    await _withdrawn(network)
    await insist(partial(network.call, Address(node, "supervisor"), Enrol(Roll(withdrawn={node: b""})), 10.0))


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
        await network.roll_changed.wait(LOOK_S)
