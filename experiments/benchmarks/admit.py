"""What one replica's loop spends on a new record, from the primary's message to the index, in one process.

    python experiments/benchmarks/admit.py [--dim 384] [--words 16] [--step 64]

Each figure is the lowest quarter of the steps, in microseconds a record, so that other work on the machine counts less.
"""

import asyncio
import gc
import tempfile
import time
from itertools import islice
from pathlib import Path

import click
import msgspec
import numpy as np
from msgspec.structs import replace
from slices import FIRST, Rig, digest, records_of

from efface.bench.people import Roster
from efface.bench.workload import Workload
from efface.engine.loading import load
from efface.engine.parsing import frames_of_drafts
from efface.engine.slice import Slice
from efface.shard.calls import Change


async def measure(root: Path, workload: Workload, step: int) -> None:
    gc.set_threshold(20_000, 20, 1000)
    slice_, decode = Slice(Rig(root).context, 0, digest("t")), msgspec.msgpack.Decoder(Change).decode
    await load(slice_)
    records, times_us = enumerate(records_of(Roster(workload, 0), phrases=False), FIRST + 1), []
    while items := [replace(item, head=replace(item.head, seqno=n, number=n)) for n, item in islice(records, step)]:
        frames = frames_of_drafts(slice_.context.env.digests, slice_.tenant, items, "")
        message = msgspec.msgpack.encode(Change(slice_.tenant, items, [], frames={each.key: each for each in frames}))
        put, marks_s = (1, len(times_us)), [time.thread_time()]
        change = decode(message)
        marks_s.append(time.thread_time())
        slice_.admit(change.items, dict.fromkeys(change.frames, put), change.frames)
        marks_s.append(time.thread_time())
        del change
        await slice_.confirm(put)
        times_us.append(np.diff([*marks_s, time.thread_time()]) * 1e6 / len(items))
        await slice_.maintain_index()
    assert slice_.catalog.records == workload.records
    print("decode {:.1f}, admit {:.1f}, show {:.1f}".format(*np.percentile(times_us, 25, axis=0)))


@click.command(help=__doc__)
@click.option("--chunks", default=60_000)
@click.option("--dim", default=384)
@click.option("--words", default=16)
@click.option("--step", default=64, help="records in a message")
def main(chunks: int, dim: int, words: int, step: int) -> None:
    with tempfile.TemporaryDirectory() as root:
        asyncio.run(measure(Path(root), Workload(chunks, 1, dim, words=words), step))


if __name__ == "__main__":
    main()
