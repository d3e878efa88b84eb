"""Ways to write the recovery log to slow buckets, and the entries that one recorder takes (journal/recovery-log.md).

    PYTHONPATH=benchmarks python experiments/recovery_log.py [SECONDS]

It needs `minio` on PATH. The writers run in this process, so no call between processes is counted. `chain` is the
writing side of a numbered chain with fences: one PUT at a time, and no reading of the gate.
"""

import asyncio
import contextlib
import sys
import tempfile
import time
from collections import defaultdict
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import patch

import numpy as np
import uvloop
from bucket import Buckets

from efface.base.config.layout import Credentials
from efface.bundle.recovery_log import gate, segments
from efface.bundle.stores.places import open_store
from efface.bundle.tail import Bundle
from efface.cluster.control.state import ClusterState
from efface.cluster.recording import writer
from efface.cluster.recording.places import Control, Place
from efface.cluster.recording.recorder import enough


async def put_only(self, batch):
    await self._bundle.store.swap(segments.new_name(batch.mask), segments.frame(self._bundle, 0, batch.records), None)
    return True


NO_REPEAT = patch.object(writer.Writer, "_repeat", lambda *_: None)
WAYS = {
    "built": [],
    "no repeat": [NO_REPEAT],
    "one at a time": [NO_REPEAT, patch.multiple(writer, OVERLAPPING=1, PACE_S=1e-6)],
    "chain": [
        NO_REPEAT,
        patch.multiple(writer, OVERLAPPING=1, PACE_S=1e-6),
        patch.object(writer.Writer, "_put", put_only),
    ],
}


async def measure(places, rate, size, seconds):
    state, env, writers = ClusterState(), SimpleNamespace(metrics=defaultdict(float)), []
    state.bundle.origin = "origin"
    for path in places:
        bundle = Bundle(open_store(path), "cluster", Credentials(*[bytes(32)] * 3), bytes(32))
        await gate.change(bundle, lambda _: gate.Gate("origin", 0, True))
        writers.append(writer.Writer(Place(Control(env, state, None, None), bundle)))
        await writers[-1].submit()
    rng, took_ms, began_s, cpu_s = np.random.default_rng(), [], time.monotonic(), time.process_time()

    async def record(number):
        sent_s, entry = time.monotonic(), segments.Entry(number % 120, 0, 1, number, bytes(size))
        assert not await asyncio.shield(enough([each.submit(entry) for each in writers], 1))
        took_ms.append(1000 * (time.monotonic() - sent_s))

    async with asyncio.TaskGroup() as group:
        for number, at_s in enumerate(np.sort(rng.uniform(0, seconds, int(rate * seconds))).tolist()):
            if (wait_s := began_s + at_s - time.monotonic()) > 0.001:
                await asyncio.sleep(wait_s)
            group.create_task(record(number))
    puts = env.metrics["efface_recovery_log_writes_total"] / len(places) / seconds
    (p50, p99), cores = np.percentile(took_ms, [50, 99]), (time.process_time() - cpu_s) / seconds
    return f"p50 {p50:.0f} ms, p99 {p99:.0f} ms, {puts:.0f} PUTs a second, {cores:.2f} cores"


def main(seconds):
    with contextlib.ExitStack() as stack:
        buckets = Buckets(Path(stack.enter_context(tempfile.TemporaryDirectory())), 2, ["15", "30"], stack)
        both = ["s3://home/log", *buckets.mirrors]
        for places in both[:1], both:
            for name, patches in WAYS.items():
                with contextlib.ExitStack() as patched:
                    for each in patches:
                        patched.enter_context(each)
                    print(len(places), name, uvloop.run(measure(places, 120, 300, seconds)), flush=True)
        for rate, size in (500, 300), (500, 7000), (5000, 300):
            print(f"{rate} of {size} bytes:", uvloop.run(measure(both, rate, size, seconds / 2)), flush=True)


if __name__ == "__main__":
    main(float(sys.argv[1]) if sys.argv[1:] else 20)
