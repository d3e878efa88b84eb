"""The CPU that one replica takes to hide, purge and verify a person in each of many small tenants, on a real disk.

python benchmarks/small_slices.py [--tenants 160] [--group 32] [--rounds 3]

Each tenant has 40 records like the help desk's, of which a person has five. With `--group 1`, each slice goes alone.
"""

import asyncio
import tempfile
import time
from pathlib import Path

import click
import numpy as np
from slices import Rig, digest

from efface.base.items import Body, Chunk, Head, Item, Kind, RecordDetail, encode_detail
from efface.engine import groups
from efface.engine.loading import load
from efface.engine.purge import purge_all
from efface.engine.slice import Slice
from efface.engine.verify import first_leftovers, verify_from

RECORDS, PEOPLE, CHUNKS, WORDS, DIM = 40, 8, 4, 144, 768


async def fill(rig: Rig, tenant: int) -> Slice:
    rng, slice_ = np.random.default_rng(tenant), Slice(rig.context, 0, digest("t", tenant))

    def chunk() -> Chunk:
        text = " ".join(f"w{word % 20_000}" for word in rng.zipf(1.3, WORDS))
        return Chunk(text, rng.normal(size=DIM).astype("<f4").tobytes())

    def record(at: int) -> Item:
        key, person = digest(f"r{tenant}", at), digest(f"p{tenant}", at % PEOPLE)
        body = Body(f"r{at}", "chunk", [chunk() for _ in range(CHUNKS)], encode_detail(RecordDetail([], [], b"{}")))
        return Item(Head(key, Kind.RECORD, version=1, subjects=person, chunks=CHUNKS), body)

    await load(slice_)
    rig.admit(slice_, list(map(record, range(RECORDS))), "admit")
    await slice_.sync()
    while await slice_.index.maintain():
        pass
    return slice_


async def erase_in_each(rig: Rig, slices: list[Slice], person: int) -> None:
    targets = {slice_: digest(f"p{tenant}", person) for tenant, slice_ in enumerate(slices)}
    rig.erased.update(targets.values())
    rig.tenant.erased_at, times_s = 1, [time.process_time()]
    for slice_, target in targets.items():
        slice_.erase([target])
    times_s.append(time.process_time())
    before = {slice_: verify_from(slice_) for slice_ in slices}
    await purge_all(slices, set(targets.values()))
    times_s.append(time.process_time())
    assert not await groups.in_groups(slices, lambda some: first_leftovers([(before[s], targets[s]) for s in some]))
    hide, purge, verify = np.diff([*times_s, time.process_time()]) * 1e6 / len(slices)
    print(f"µs a slice: hide {hide:.0f}, purge {purge:.0f}, verify {verify:.0f}")


@click.command(help=__doc__)
@click.option("--tenants", default=160)
@click.option("--group", default=groups.SLICES_A_GROUP)
@click.option("--rounds", type=click.IntRange(1, PEOPLE - 1), default=3)
def main(tenants: int, group: int, rounds: int) -> None:
    async def measure(rig: Rig) -> None:
        slices = [await fill(rig, tenant) for tenant in range(tenants)]
        for person in range(rounds):
            await erase_in_each(rig, slices, person)

    groups.SLICES_A_GROUP = group
    with tempfile.TemporaryDirectory() as root:
        asyncio.run(measure(Rig(Path(root))))


if __name__ == "__main__":
    main()
