"""Measures a call between two processes: round-trip time, and the CPU that each side spends.

Run: python experiments/rpc.py [FIRST_PORT]
"""

import asyncio
import multiprocessing
import sys
import tempfile
import time
from pathlib import Path

import uvloop

from efface.base.config.layout import init_cluster, loopback_addresses
from efface.base.config.settings import NodeConfig
from efface.base.errors import Unavailable
from efface.base.net.rpc import Address, Call
from efface.base.net.tcp import open_network

CALLS = 16_000


class Echo(Call[bytes]):
    payload: bytes


class CpuSeconds(Call[float]):
    pass


async def answer(config: NodeConfig) -> None:
    network = await open_network(config, Address(config.me.name, "log"))
    network.handle(Echo, lambda call: call.payload)
    network.handle(CpuSeconds, lambda _: time.process_time())
    await asyncio.Event().wait()


async def measure(label: str, config: NodeConfig, peer: Address) -> None:
    network = await open_network(config, Address(config.me.name, "coordinator"))
    while isinstance((await asyncio.gather(network.call(peer, Echo(b""), 5), return_exceptions=True))[0], Unavailable):
        await asyncio.sleep(0.1)

    async def lane(calls: int) -> None:
        for _ in range(calls):
            await network.call(peer, Echo(b"12345678"), 1)

    for lanes in (1, 16):
        theirs, ours, began = await network.call(peer, CpuSeconds(), 5), time.process_time(), time.perf_counter()
        await asyncio.gather(*(lane(CALLS // lanes) for _ in range(lanes)))
        trip_s, ours = (time.perf_counter() - began) * lanes, time.process_time() - ours
        theirs = await network.call(peer, CpuSeconds(), 5) - theirs
        trip, caller, listener = (seconds / CALLS * 1e6 for seconds in (trip_s, ours, theirs))
        print(
            f"{label:5} {lanes:2} in flight: trip {trip:6.1f} us, caller {caller:5.1f} us, listener {listener:5.1f} us"
        )
    await network.close()


def main(first_port: int) -> None:
    for label, tls, listener in (("local", False, 0), ("tcp", False, 1), ("tls", True, 1)):
        with tempfile.TemporaryDirectory() as folder:
            configs = init_cluster(Path(folder), loopback_addresses(first_port, 2), settings={"tls": tls})
            process = multiprocessing.get_context("fork").Process(
                target=lambda config: uvloop.run(answer(config)), args=(configs[listener],), daemon=True
            )
            process.start()
            uvloop.run(measure(label, configs[0], Address(configs[listener].me.name, "log")))
            process.kill()
            process.join()


if __name__ == "__main__":
    main(int(sys.argv[1]) if len(sys.argv) > 1 else 7700)
