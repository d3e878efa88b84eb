"""The child that answers as the node's `supervisor`: it judges the disk, runs the etcd member and measures usage."""

import asyncio
import os
from multiprocessing.connection import Connection

from efface.base.config.settings import Member, NodeConfig
from efface.base.net.rpc import Address
from efface.base.net.tcp import open_network
from efface.base.notices import Notices
from efface.base.tasks import every, together
from efface.cluster.etcd.binary import Binary, NoEtcd
from efface.cluster.etcd.member import EraEnded, EtcdMember
from efface.cluster.etcd.monitor import EtcdMonitor
from efface.node import enrolment
from efface.node.calls import Usage
from efface.node.tls_check import WrongTls, require_peers_tls
from efface.node.usage import Meter

LOOK_S = 2.0


def warn_of_old_etcd(notices: Notices, me: Member, running: Binary | None) -> None:
    """No other machine can reach a node on loopback, and for such trials only an old etcd can be fetched."""
    if running and running.past_end_of_life and not me.is_loopback:
        notices.warning("old_etcd", running.past_end_of_life)
    else:
        notices.clear("old_etcd")


async def run(config: NodeConfig, parent: Connection) -> None:
    """Answers each message from `parent` with whether the disk is current, or sends the text of a fatal error."""
    network = await open_network(config, Address(config.me.name, "supervisor"))
    notices = Notices(network)
    enrolment.keep_allow_list(network, config)
    meter = Meter(os.getppid(), config.data)
    network.handle(Usage, lambda _: asyncio.to_thread(meter.read))

    def answer() -> None:
        parent.recv()
        parent.send(member.disk_is_current)

    async def judge_release() -> None:
        warn_of_old_etcd(notices, config.me, member.binary)

    async def tend() -> None:
        await member.check_disk()
        asyncio.get_running_loop().add_reader(parent.fileno(), answer)
        await together(
            member.run(), EtcdMonitor(config, notices, lambda: member.pid).run(), every(LOOK_S, judge_release)
        )

    try:
        member = EtcdMember(config, network)
        await together(tend(), enrolment.leave_once_withdrawn(network, config), require_peers_tls(network, config))
    except (NoEtcd, WrongTls) as error:
        parent.send(str(error))
    except EraEnded:
        pass
    finally:
        await network.close()
