"""Changes of the control set, and the life of the etcd process."""

import asyncio
import os
import signal
import sys
from pathlib import Path

from efface.cluster.etcd.calls import SetControl
from efface.cluster.etcd.notes import read_notes
from tests.etcd.rig import eventually


async def check_left(node):
    async def is_gone():
        return node.member.pid is None and not node.raft.exists()

    await eventually(is_gone)


async def test_a_new_vote_survives_a_crash_of_all_members_with_no_write_since(make_rig):
    rig = make_rig(1, spares=2)
    await rig.start()
    for _ in range(2):
        await rig.add_node().start()
        await rig.settle(list(rig.nodes))
    for node in rig.nodes:
        node.signal(signal.SIGSTOP)
    await asyncio.gather(*(node.kill() for node in rig.nodes))
    for node in rig.nodes[1:]:
        await node.start()
    await asyncio.wait_for(rig.append(), 20)


async def test_the_set_grows_to_five_and_shrinks_to_a_node_that_is_no_founder(make_rig):
    rig = make_rig(1, spares=4)
    await rig.start()
    await rig.append()
    for size in (3, 5):
        while len(rig.nodes) < size:
            await rig.add_node().start()
        await rig.settle(list(rig.nodes))
        await rig.append()
    *leaving, last = rig.nodes
    await rig.settle([last])
    await rig.append()
    for node in leaving:
        await check_left(node)

    # Every founder is gone, and nothing but the disk says where etcd is now.
    await asyncio.gather(*(node.kill() for node in rig.nodes))
    last.forget_memory()
    await last.start()
    assert await last.checked
    store = rig.open_store(last)
    await eventually(lambda: store.read(0))
    assert await store.read(0) == rig.entries


async def test_the_only_member_moves_to_another_node(make_rig):
    rig = make_rig(2)
    await rig.start()
    await rig.append()
    await rig.settle(rig.nodes[1:])
    await check_left(rig.nodes[0])
    await rig.append()
    await rig.check_holds_everything(rig.nodes[1])


async def test_a_lost_node_is_replaced_and_wipes_its_member_when_it_returns(three):
    lost, *kept = three.nodes
    stale = SetControl([node.config.me for node in three.nodes], three.position)
    await lost.kill()
    spare = three.add_node()
    await spare.start()
    assert await spare.checked
    await three.settle([*kept, spare])
    await three.append()
    await three.check_holds_everything(spare)

    await lost.start()
    await check_left(lost)
    for node in three.nodes:
        assert not await node.tell(stale)
    await three.settle()
    await lost.kill()
    assert read_notes(lost.config).control.members == [node.config.me for node in three.control]


SUPERVISOR = """
import asyncio, sys
from pathlib import Path
from efface.base.config.settings import load
from efface.cluster.etcd.member import EtcdMember
from efface.base.net.rpc import Address
from efface.base.net.tcp import open_network

async def main():
    config = load(Path(sys.argv[1]))
    member = EtcdMember(config, await open_network(config, Address("n1", "supervisor")))
    await member.check_disk()
    running = asyncio.create_task(member.run())
    while member.pid is None and not running.done():
        await asyncio.sleep(0.01)
    print(member.pid, flush=True)
    await running

asyncio.run(main())
"""


async def test_etcd_is_in_its_supervisors_group_and_dies_with_it(make_rig):
    rig = make_rig(1)
    supervisor = await asyncio.create_subprocess_exec(
        sys.executable, "-c", SUPERVISOR, rig.nodes[0].config.folder, stdout=asyncio.subprocess.PIPE, process_group=0
    )
    try:
        pid = int(await supervisor.stdout.readline())
        await rig.append()
        assert os.getpgid(pid) == supervisor.pid
    finally:
        supervisor.send_signal(signal.SIGKILL)
        await supervisor.wait()

    async def is_dead():
        try:
            return ") Z " in Path(f"/proc/{pid}/stat").read_text()
        except OSError:
            return True

    await eventually(is_dead)
    await rig.start()
    assert await rig.nodes[0].checked
    await rig.check_holds_everything(rig.nodes[0])
