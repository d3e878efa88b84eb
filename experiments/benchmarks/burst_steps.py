"""The CPU of each step of a burst on one replica, in one process, multiplied up to 8,000 erasures on three replicas.

python experiments/benchmarks/burst_steps.py [--chunks N] [--tenants N] [--dim N]
"""

import asyncio
import gc
import random
import tempfile
import time
from collections import defaultdict
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import click
from slices import Rig, digest

from efface.bench.people import Roster
from efface.bench.workload import Workload
from efface.cluster.control.model import Tenant
from efface.engine.purge import _write_stubs, purge
from efface.engine.rebuilds import coming_back
from efface.engine.verify import find_leftovers, verify_from

CHUNKS_AN_ERASURE, ERASURES_ON_REPLICAS = 250, 3 * 8000


async def measure(root: Path, workload: Workload) -> None:
    gc.set_threshold(50_000, 50, 1000)
    rig, cpu_s = Rig(root), defaultdict[str, float](float)
    rig.tenant = Tenant(b"")

    @contextmanager
    def timing(step: str) -> Iterator[None]:
        start_s = time.process_time()
        yield
        cpu_s[step] += time.process_time() - start_s

    rosters = [Roster(workload, tenant) for tenant in range(workload.tenants)]
    slices = [(await rig.fill(roster, shards=1, phrases=False))[0] for roster in rosters]
    people = [(one.tenant, digest("p", owner)) for one in rosters for owner in sorted(set(one.owners.tolist()))]
    erased, rig.tenant.erased_at = random.Random(1).sample(people, workload.chunks // CHUNKS_AN_ERASURE), 1
    with timing("hide"):
        for tenant, person in erased:
            slices[tenant].erase([person])
    for tenant, slice_ in enumerate(slices):
        rig.erased, before = {person for its, person in erased if its == tenant}, verify_from(slice_)
        with timing("judge summaries"):
            await coming_back(slice_, set(slice_.lost_artifacts), lambda keys: asyncio.sleep(0, keys))
        with timing("stubs"):
            await _write_stubs(slice_, rig.erased)
        with timing("overwrite"):
            await slice_.segment_store.shred()
        with timing("index"):
            await purge(slice_, rig.erased)
        with timing("verify"):
            assert not await find_leftovers(before, b"".join(rig.erased))
    print(", ".join(f"{step} {used_s * ERASURES_ON_REPLICAS / len(erased):.1f}" for step, used_s in cpu_s.items()))


@click.command(help=__doc__)
@click.option("--chunks", default=120_000)
@click.option("--tenants", default=60)
@click.option("--dim", default=384)
def main(chunks: int, tenants: int, dim: int) -> None:
    with tempfile.TemporaryDirectory() as root:
        asyncio.run(measure(Path(root), Workload(chunks, tenants, dim)))


if __name__ == "__main__":
    main()
