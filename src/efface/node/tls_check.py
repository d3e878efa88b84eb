"""Finds out that a node's `tls` is wrong. On an empty folder the log cannot say so, since the node reaches no peer."""

import asyncio

from msgspec.structs import replace

from efface.base.config import ownership
from efface.base.config.settings import NODE_FILE, NodeConfig
from efface.base.disk import RealDisk
from efface.base.net.rpc import Address
from efface.base.net.tcp import TcpNetwork
from efface.base.tasks import attempt_all
from efface.node.calls import Usage

ASK_S = 2.0


class WrongTls(Exception):
    """The node cannot run until its file is corrected."""


async def require_peers_tls(network: TcpNetwork, config: NodeConfig) -> None:
    """Raises if most founders answer only under the other setting. Returns once the log has told the node."""
    tls = config.settings.tls
    otherwise = TcpNetwork(
        replace(config, settings=replace(config.settings, tls=not tls)), _etcd_manager(config.me.name)
    )
    peers = [member.name for member in config.founders if member.name != config.me.name]
    try:
        while True:
            await asyncio.sleep(ASK_S)
            if _is_told(config):
                return
            reached = await _answering(network, peers)
            others = await _answering(otherwise, [name for name in peers if name not in reached])
            if 2 * len(others) > len(config.founders):
                value = str(not tls).lower()
                raise WrongTls(
                    f"{', '.join(others)} run with another tls: put `tls = {value}` in {config.folder / NODE_FILE}"
                )
    finally:
        await otherwise.close()


def _is_told(config: NodeConfig) -> bool:
    try:
        return ownership.knows_fixed(RealDisk(config.data), config)
    except OSError:
        return False


async def _answering(network: TcpNetwork, nodes: list[str]) -> list[str]:
    replies = await attempt_all(network.call(_etcd_manager(node), Usage(), ASK_S) for node in nodes)
    return [node for node, reply in zip(nodes, replies, strict=True) if reply]


def _etcd_manager(node: str) -> Address:
    return Address(node, "supervisor")
