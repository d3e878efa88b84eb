"""The memory and folder of one etcd member while it is fed entries of 10,000 tombstones each.

Run it from the repository's root: python -m experiments.etcd_memory [--no-filler]
"""

import argparse
import asyncio
import os
import statistics
import tempfile
import time
from pathlib import Path

import psutil
import uvloop

from efface.cluster.etcd import filler
from efface.node.ports import reserve_block
from tests.etcd.rig import Rig

ENTRY_BYTES = 170_000
ENTRIES = 3000
A_SECOND = 10
MB = 1e6


async def main() -> None:
    port, marker = reserve_block()
    rig = Rig(Path(tempfile.mkdtemp()), [f"127.0.0.1:{port}"], 1)
    try:
        await rig.start()
        await rig.settle()
        etcd, began, took = psutil.Process(rig.nodes[0].member.pid), time.monotonic(), []
        for count in range(1, ENTRIES + 1):
            await asyncio.sleep(began + count / A_SECOND - time.monotonic())
            started = time.perf_counter()
            await rig.append(os.urandom(ENTRY_BYTES))
            took.append(time.perf_counter() - started)
            rig.entries.clear()
            if count % 100 == 0:
                await rig.store.trim(count - 1)
            if count % 300 == 0:
                memory = etcd.memory_info()
                wal = sum(path.stat().st_size for path in rig.nodes[0].raft.glob("member/wal/*.wal"))
                print(
                    f"{count:5} entries: resident {memory.rss / MB:.0f} MB, of which files {memory.shared / MB:.0f};"
                    f" write-ahead log {wal / MB:.0f} MB",
                    flush=True,
                )
        print(f"append: median {1000 * statistics.median(took):.1f} ms; etcd's CPU {sum(etcd.cpu_times()[:2]):.0f} s")
    finally:
        await rig.close()
        marker.close()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--no-filler", action="store_true", help="send no empty entries after the large ones")
    if parser.parse_args().no_filler:
        filler.BYTES_A_FILLER = 1 << 62
    uvloop.run(main())
