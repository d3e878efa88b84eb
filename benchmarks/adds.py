"""What adding records costs the index, upkeep included, in calls of several sizes.

    python benchmarks/adds.py [--dim 64]

A primary makes each record's inputs, unless the serving process has. A replica is given them.
"""

import asyncio
import time
from itertools import islice

import click
from index import at_once, digest, entries

from efface.bench.workload import Workload
from efface.engine.index.arena import create_arena
from efface.engine.index.inputs import with_inputs
from efface.engine.index.writer import IndexHeap

RECORDS, TENANTS = 20_000, 4


async def measure(workload: Workload, records_a_call: int, is_replica: bool) -> float:
    heap = IndexHeap(create_arena(1, 1, 4000), 0, at_once)
    slices = [heap.open(0, digest(tenant), "") for tenant in range(TENANTS)]
    stored = list(islice((entry for block in workload.blocks(0) for entry in entries(block)), RECORDS))
    if is_replica:
        items = with_inputs([item for item, _ in stored], lambda *_: [])
        stored = [(item, locators) for item, (_, locators) in zip(items, stored, strict=True)]
    began_s = time.process_time()
    for turn, first in enumerate(range(0, RECORDS, records_a_call)):
        (index := slices[turn % TENANTS]).add(stored[first : first + records_a_call])
        while await index.maintain():
            pass
    spent_s = time.process_time() - began_s
    for index in slices:
        index.close()
        await index.wait_closed()
    return spent_s * 1e6 / RECORDS


@click.command(help=__doc__)
@click.option("--dim", default=64)
def main(dim: int) -> None:
    workload = Workload(4 * RECORDS, 1, dim)
    for name, is_replica in ("primary", False), ("replica", True):
        costs = [min(asyncio.run(measure(workload, size, is_replica)) for _ in range(3)) for size in (1, 10, 250)]
        click.echo("{}: us a record at 1, 10 and 250 a call: {:.0f}, {:.0f}, {:.0f}".format(name, *costs))


if __name__ == "__main__":
    main()
