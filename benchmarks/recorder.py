"""How many entries a second one recorder of the recovery log takes. It needs `minio` on PATH.

    python benchmarks/recorder.py [--places 1] [--load 500:7000] [--load 10000:300] ...

A load is its entries a second and their bytes. They come over TLS to the first node's log process, as the primaries of
a large cluster would send them, and go to buckets as slow as those of bucket.py. They hold nothing, so no disk or
commit is counted. The load is open, and latency counts from the scheduled time.
"""

import argparse
import asyncio
import itertools
import time

import numpy as np
import uvloop
from bucket import Buckets, metered, on_buckets

from efface.base.errors import Unavailable
from efface.base.net.rpc import Address
from efface.base.net.tcp import TcpNetwork
from efface.bundle.recovery_log.segments import Entry
from efface.cluster.recording.calls import RecordEntry
from efface.cluster.recording.client import APPEND_S
from efface.node.local import LocalCluster

SHARDS, MOST_TERMS = 8, 20
LOADS = ["500:300", "500:7000", "2000:7000", "5000:300", "10000:300", "20000:300", "500:100000"]


class Sender:
    """It calls as a store process of the last node."""

    def __init__(self, cluster: LocalCluster) -> None:
        first, last = cluster.configs[0], cluster.configs[-1]
        self._net, self._recorder = TcpNetwork(last, Address(last.me.name, "store")), Address(first.me.name, "log")
        self._numbers, self._terms = itertools.count(1), [0] * SHARDS

    async def send(self, shard: int, sealed: bytes) -> bool:
        entry = Entry(shard, 0, self._terms[shard], next(self._numbers), sealed)
        try:
            await self._net.call(self._recorder, RecordEntry(0, entry), APPEND_S)
        except Unavailable:
            return False
        return True

    async def find_terms(self) -> None:
        for shard in range(SHARDS):
            while not await self.send(shard, b""):
                self._terms[shard] += 1
                assert self._terms[shard] < MOST_TERMS, "the recorder takes no entry"

    async def offer(self, rate: int, size: int, seconds: float) -> str:
        random, took_ms, began_s = np.random.default_rng(), list[float](), time.monotonic()
        sealed, count = random.bytes(size), int(rate * seconds)

        async def timed(shard: int, due_s: float) -> None:
            if await self.send(shard, sealed):
                took_ms.append(1000 * (time.monotonic() - due_s))

        async with asyncio.TaskGroup() as group:
            for number, at_s in enumerate(np.sort(random.uniform(0, seconds, count)).tolist()):
                if (wait_s := began_s + at_s - time.monotonic()) > 0 or not number % 64:
                    await asyncio.sleep(wait_s)
                group.create_task(timed(number % SHARDS, began_s + at_s))
        return "p50 {:.0f}, p99 {:.0f} ms, {} failed".format(
            *np.percentile(took_ms or [0], [50, 99]), count - len(took_ms)
        )


async def measure(cluster: LocalCluster, buckets: Buckets, given: argparse.Namespace) -> None:
    await (sender := Sender(cluster)).find_terms()
    for load in given.load or LOADS:
        rate, size = map(int, load.split(":"))
        with metered(cluster, buckets):
            print(f"{rate:,} a second of {size:,} bytes:", await sender.offer(rate, size, given.seconds))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--places", type=int, choices=(1, 2, 3), default=2)
    parser.add_argument("--seconds", type=float, default=10)
    parser.add_argument("--load", action="append", metavar="ENTRIES:BYTES")
    given = parser.parse_args()
    with on_buckets(3, SHARDS, given.places, ["15", "30"], {"tls": "true"}) as (cluster, buckets):
        uvloop.run(measure(cluster, buckets, given))


if __name__ == "__main__":
    main()
