"""The child that answers as the node's `supervisor`: it judges the disk, runs the etcd member and measures usage."""

import asyncio
import os
from multiprocessing.connection import Connection

from efface.base.config.settings import NodeConfig
from efface.base.net.rpc import Address
from efface.base.net.tcp import open_network
from efface.base.notices import Notices
from efface.base.tasks import together
from efface.cluster.etcd.binary import NoEtcd
from efface.cluster.etcd.member import EraEnded, EtcdMember
from efface.cluster.etcd.vigil import Vigil
from efface.node import enrolment
from efface.node.calls import Usage
from efface.node.tls_check import WrongTls, require_peers_tls
from efface.node.usage import Meter


async def run(config: NodeConfig, parent: Connection) -> None:
    """Answers each message from `parent` with whether the disk is current, or sends the text of a fatal error."""
    network = await open_network(config, Address(config.me.name, "supervisor"))
    notices = Notices(network)
    enrolment.keep_roll(network, config)
    meter = Meter(os.getppid(), config.data)
    network.handle(Usage, lambda _: asyncio.to_thread(meter.read))

    def answer() -> None:
        parent.recv()
        parent.send(member.disk_is_current)

    async def tend() -> None:
        await member.check_disk()
        asyncio.get_running_loop().add_reader(parent.fileno(), answer)
        await together(member.run(), Vigil(config, notices, lambda: member.pid).run())

    try:
        member = EtcdMember(config, network)
        await together(tend(), enrolment.leave_once_withdrawn(network, config), require_peers_tls(network, config))
    except (NoEtcd, WrongTls) as error:
        parent.send(str(error))
    except EraEnded:
        pass
    finally:
        await network.close()
