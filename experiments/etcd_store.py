"""Latency, idle cost, failover and repair of the control store, on real etcd members on loopback.

Run it from the repository's root: python -m experiments.etcd_store [--send-once] [--strict]
"""

import argparse
import asyncio
import os
import signal
import statistics
import tempfile
import time
from pathlib import Path

import uvloop

from efface.base.config.layout import loopback_addresses
from efface.cluster.etcd import client, process
from tests.etcd.rig import Node, Rig, eventually

TRIALS = 10


def show(name: str, seconds: list[float]) -> None:
    low, middle, high = (1000 * pick(seconds) for pick in (min, statistics.median, max))
    print(f"{name}: median {middle:.1f} ms ({low:.1f} to {high:.1f}, {len(seconds)} trials)", flush=True)


def cpu_s(node: Node) -> float:
    fields = Path(f"/proc/{node.member.pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


async def latency(rig: Rig) -> None:
    follower, stored, delivered = rig.open_store(rig.nodes[1]), [], []

    async def arrival(after: int) -> float:
        await follower.wait(after, 5)
        return time.perf_counter()

    for _ in range(500):
        arriving = asyncio.create_task(arrival(rig.tip.position))
        await asyncio.sleep(0.005)
        started = time.perf_counter()
        await rig.append()
        stored.append(time.perf_counter() - started)
        delivered.append(await arriving - started)
    show("append", stored)
    show("start of append to delivery on another node", delivered)


async def idle(rig: Rig, duration_s: float = 20) -> None:
    etcd_s, python_s = sum(map(cpu_s, rig.nodes)), time.process_time()
    await asyncio.gather(*(rig.open_store(node).wait(rig.tip.position, duration_s) for node in rig.nodes))
    etcd_s, python_s = sum(map(cpu_s, rig.nodes)) - etcd_s, time.process_time() - python_s
    share = len(rig.nodes) * duration_s
    print(f"idle, of a core for each node: etcd {etcd_s / share:.1%}, stamps and follower {python_s / share:.1%}")


async def failover(rig: Rig, number: signal.Signals) -> None:
    gaps = []
    for _ in range(TRIALS):
        leader = await rig.leader()
        rig.store = rig.open_store(next(node for node in rig.nodes if node is not leader))
        await rig.append()
        leader.signal(number)
        started = time.perf_counter()
        await rig.append()
        gaps.append(time.perf_counter() - started)
        if number == signal.SIGSTOP:
            leader.signal(signal.SIGCONT)
        await rig.check_holds_everything(leader)
        await asyncio.sleep(1)
    show(f"next append after {number.name} of the leader", gaps)


async def repair(rig: Rig, name: str, emptied: list[Node], trials: int) -> None:
    took = []
    for _ in range(trials):
        for node in emptied:
            await node.kill()
            node.wipe()
        started = time.perf_counter()
        for node in emptied:
            await node.start()
        for node in emptied:

            async def votes(node: Node = node) -> bool:
                return not (await rig.status(node)).is_learner

            try:
                await asyncio.wait_for(eventually(votes), 40)
            except TimeoutError:
                print(f"{name}: no vote after 40 s")
                return
        took.append(time.perf_counter() - started)
    show(name, took)


async def main(port: int) -> None:
    for size in (3, 5):
        rig = Rig(Path(tempfile.mkdtemp()), loopback_addresses(port, size), size)
        try:
            started = time.perf_counter()
            await rig.start()
            await rig.append()
            show(f"{size} founders to the first append", [time.perf_counter() - started])
            await rig.settle()
            await latency(rig)
            await idle(rig)
            await failover(rig, signal.SIGKILL)
            await failover(rig, signal.SIGSTOP)
            await repair(rig, "one emptied node to its vote", rig.nodes[:1], 5)
            if size == 5:
                await repair(rig, "two emptied nodes to their votes", rig.nodes[:2], 5)
                await rig.nodes[4].kill()
                await repair(rig, "one emptied node to its vote, with another dead", rig.nodes[:1], 5)
        finally:
            await rig.close()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--send-once", action="store_true", help="send an append again only after it has timed out")
    parser.add_argument("--strict", action="store_true", help="turn etcd's strict reconfiguration check on")
    parser.add_argument("--port", type=int, default=26000)
    options = parser.parse_args()
    if options.send_once:
        client.WRITE_HEDGE_S = client.TIMEOUT_S
    if options.strict:
        flags = process._flags
        process._flags = lambda *arguments: flags(*arguments) | {"strict-reconfig-check": "true"}
    uvloop.run(main(options.port))
