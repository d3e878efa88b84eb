"""What the supervisor promises about its children, checked on real processes."""

import asyncio
import contextlib
import json
import os
import signal
import socket
import subprocess
import sys
from pathlib import Path

import psutil
import pytest

from efface.base.errors import Unavailable
from efface.base.net.rpc import Address
from efface.base.net.tcp import TcpNetwork
from efface.node.calls import Usage
from efface.node.local import LocalCluster
from tests.node import stand_in
from tests.node.stand_in import Burn, Crash, Look, Mark

CHILDREN = [("log", 0), ("coordinator", 0), ("store", 0), ("store", 1), ("serve", 0), ("serve", 1)]


class Node:
    def __init__(self, config, process, network, log):
        self.config, self.process, self.network, self.log = config, process, network, log

    async def ask(self, child, request):
        async with asyncio.timeout(90):
            while True:
                assert self.process.poll() is None, self.log.read_text()
                with contextlib.suppress(Unavailable):
                    return await self.network.call(Address("n1", *child), request, 30)
                await asyncio.sleep(0.02)

    async def look(self):
        return {child: await self.ask(child, Look()) for child in CHILDREN}

    async def replacement(self, child, pid):
        while (report := await self.ask(child, Look())).pid == pid:
            await asyncio.sleep(0.02)
        return report

    async def etcd(self):
        """The member, and not the `etcd --version` that runs for a moment before it."""
        while True:
            for child in psutil.Process(self.process.pid).children(True):
                with contextlib.suppress(psutil.NoSuchProcess):
                    if any(word.startswith("--data-dir=") for word in child.cmdline()):
                        return child
            await asyncio.sleep(0.02)


@pytest.fixture
def place(tmp_path):
    with contextlib.closing(LocalCluster(tmp_path, nodes=1, workers=2, stores=2)) as cluster:
        yield cluster.configs[0]


@pytest.fixture
async def node(place, tmp_path):
    network = TcpNetwork(place, Address("n1", "coordinator"))
    with (tmp_path / "log").open("wb") as log:
        process = subprocess.Popen([sys.executable, stand_in.__file__, place.folder], stderr=log, process_group=0)
    yield Node(place, process, network, tmp_path / "log")
    with contextlib.suppress(ProcessLookupError):
        os.killpg(process.pid, signal.SIGKILL)
    process.wait()
    await network.close()


async def all_end(processes):
    for process in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            async with asyncio.timeout(30):
                while process.status() != psutil.STATUS_ZOMBIE:
                    await asyncio.sleep(0.02)


async def test_a_serving_process_is_replaced_alone_and_its_cpu_time_is_kept(node):
    before = await node.look()
    await node.ask(("log", 0), Mark())
    used = await node.ask(("supervisor", 0), Usage())
    await node.ask(("serve", 1), Burn(0.3))
    os.kill(before["serve", 1].pid, signal.SIGKILL)
    report = await node.replacement(("serve", 1), before["serve", 1].pid)
    assert (report.boot, report.counters) == (before["log", 0].boot, 1)
    after = await node.look()
    assert [child for child in CHILDREN if after[child].pid != before[child].pid] == [("serve", 1)]
    later = await node.ask(("supervisor", 0), Usage())
    assert later.cpu_s > used.cpu_s + 0.25 and later.memory_bytes > 10 << 20


async def test_a_failed_store_begins_a_new_boot_under_the_same_etcd(node):
    before, etcd = await node.look(), await node.etcd()
    await node.ask(("log", 0), Mark())
    await asyncio.gather(
        node.network.call(Address("n1", "store", 1), Crash("ada@example.com"), 30), return_exceptions=True
    )
    await node.replacement(("store", 1), before["store", 1].pid)
    after = await node.look()
    assert not {report.pid for report in before.values()} & {report.pid for report in after.values()}
    ((boot, counters),) = {(report.boot, report.counters) for report in after.values()}
    assert boot != before["log", 0].boot and counters == 0 and etcd.is_running()
    lines = [json.loads(line) for line in node.log.read_text().splitlines()]
    assert [line["errors"][0]["type"] for line in lines if line["process"] == "store1"] == ["ValueError"]
    assert "ada@" not in node.log.read_text()


async def test_a_node_that_meets_a_later_format_exits_with_the_reason(node):
    await node.look()
    tree = psutil.Process(node.process.pid).children(recursive=True)
    crash = node.network.call(Address("n1", "log"), Crash("the control log", 200), 30)
    await asyncio.gather(crash, return_exceptions=True)
    assert node.process.wait(60) == 1
    await all_end(tree)
    said = node.log.read_text()
    assert "the control log has format version 200" in said and "install that release" in said


async def test_a_dead_etcd_manager_comes_back_with_a_new_etcd(node):
    before, etcd = await node.look(), await node.etcd()
    etcd.parent().kill()
    await node.replacement(("log", 0), before["log", 0].pid)
    await all_end([etcd])
    assert (await node.etcd()).pid != etcd.pid


async def test_an_interrupt_stops_the_serving_processes_first(node):
    await node.look()
    await node.etcd()
    tree = psutil.Process(node.process.pid).children(recursive=True)
    assert {os.getpgid(process.pid) for process in tree} == {node.process.pid}
    os.killpg(node.process.pid, signal.SIGINT)
    assert node.process.wait(60) == 0
    await all_end(tree)
    stopped = (node.config.data / "stopped").read_text().split()
    assert stopped[:2] == ["serve", "serve"] and sorted(stopped[2:]) == ["coordinator", "log", "store", "store"]


async def test_no_process_outlives_a_killed_supervisor(node):
    await node.look()
    await node.etcd()
    tree = psutil.Process(node.process.pid).children(recursive=True)
    node.process.kill()
    await all_end(tree)
    assert len(tree) > len(CHILDREN)


def refusal(config):
    result = subprocess.run(
        [sys.executable, stand_in.__file__, config.folder], capture_output=True, text=True, timeout=90
    )
    assert result.returncode == 1
    return result.stderr


async def test_a_data_folder_has_one_node(node):
    await node.look()
    assert "another node is running" in refusal(node.config)


def test_a_taken_port_is_named(place):
    with socket.create_server(("127.0.0.1", place.me.port)):
        assert f"cannot listen on 127.0.0.1:{place.me.port}" in refusal(place)


async def test_a_child_that_is_stuck_is_started_again_and_one_that_is_busy_is_not(node):
    before = await node.look()
    await node.ask(("store", 0), Burn(5.0))
    assert await node.look() == before
    os.kill(before["log", 0].pid, signal.SIGSTOP)
    assert (await node.replacement(("store", 0), before["store", 0].pid)).boot != before["store", 0].boot
    assert "log is stuck, and is killed" in node.log.read_text()


async def test_a_child_that_cannot_be_killed_keeps_no_other_alive_and_no_index(node):
    before = await node.look()
    stuck = before.pop(("store", 0))
    (spared := node.config.folder / f"spare-{stuck.pid}").touch()
    os.kill(stuck.pid, signal.SIGSTOP)
    await all_end([psutil.Process(report.pid) for report in before.values()])
    (index,) = {fd for fd in Path(f"/proc/{node.process.pid}/fd").iterdir() if "efface-index" in os.readlink(fd)}
    async with asyncio.timeout(30):
        while index.stat().st_size:
            await asyncio.sleep(0.02)
    spared.unlink()
    os.kill(stuck.pid, signal.SIGKILL)
    assert (await node.replacement(("store", 0), stuck.pid)).boot != stuck.boot
