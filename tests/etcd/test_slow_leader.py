"""The lead of etcd passes on from a node that is slow."""

import asyncio
from types import SimpleNamespace

from efface.base.notices import Checkup, Notices
from efface.cluster.etcd.monitor import EtcdMonitor
from tests.etcd.rig import eventually


async def test_another_member_takes_the_lead_from_a_slow_node(three):
    leader, handlers = await three.leader(), {}
    other = next(node for node in three.nodes if node is not leader)
    notices = Notices(SimpleNamespace(handle=handlers.__setitem__))
    watching = asyncio.create_task(EtcdMonitor(other.config, notices, lambda: other.member.pid).run())

    async def has_passed_on() -> bool:
        handlers[Checkup](Checkup((), (leader.config.me.name,)))
        return await three.leader() is not leader

    try:
        await eventually(has_passed_on)
    finally:
        watching.cancel()
        await asyncio.wait([watching])
    await three.append()
