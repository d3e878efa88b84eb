"""Times the snapshot archive in a folder: a full snapshot, an incremental one, a burst's purge and a tenant leaving.

python benchmarks/snapshots.py [RECORDS] [TENANTS] [ERASURES]
"""

import asyncio
import contextlib
import os
import random
import sys
import tempfile
import time
from collections import defaultdict
from pathlib import Path

import msgspec
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey

from efface.config.layout import Credentials
from efface.items import ArtifactDetail, Body, Chunk, Head, Item, Kind
from efface.lineage.encoding import encode
from efface.snapshots import purge, slices, verify
from efface.snapshots.archive import Archive, Site, for_each
from efface.snapshots.bundle import SliceName
from efface.snapshots.folder import FolderStore

RECORDS_A_PERSON = 12
RECORDS_A_SUMMARY = 200


def make_slice(records, rng):
    people = [rng.randbytes(16) for _ in range(records // RECORDS_A_PERSON + 1)]
    record = Body("record", "chunk", [Chunk("t" * 120, bytes(256))] * 4, b"d" * 40)
    summary = Body(
        "s", "summary", [Chunk("t" * 2000, bytes(256))], msgspec.msgpack.encode(ArtifactDetail("s", None, []))
    )
    items = [Item(Head(rng.randbytes(16), Kind.RECORD, n, 1, n, rng.choice(people)), record) for n in range(records)]
    for n in range(4 * records // RECORDS_A_SUMMARY):
        sources = encode(rng.sample(range(records), min(records, RECORDS_A_SUMMARY)))
        items.append(Item(Head(rng.randbytes(16), Kind.ARTIFACT, records + n, 1, sources=sources), summary))
    return {item.head.key: item for item in items}


def size_mb(folder):
    return sum(path.stat().st_size for path in folder.rglob("*") if path.is_file()) / 1e6


async def main(root, records=1_000_000, tenants=1000, erasures=8000):
    rng, secret = random.Random(1), os.urandom(32)
    weight = sum(1 / rank for rank in range(1, tenants + 1))
    live = {SliceName(0, rng.randbytes(16)): make_slice(int(records / n / weight), rng) for n in range(1, tenants + 1)}
    operator = X25519PrivateKey.generate().public_key().public_bytes_raw()
    site = Site(
        FolderStore(root / "content"),
        FolderStore(root / "bundle"),
        "c",
        Credentials(secret, secret, secret),
        operator,
        False,
        asyncio.to_thread,
    )
    archive = await Archive.open(site, secret, create=True)

    @contextlib.contextmanager
    def timed(what):
        wall_s, cpu_s = time.perf_counter(), time.process_time()
        yield
        times = f"{time.perf_counter() - wall_s:6.2f} s, {time.process_time() - cpu_s:6.2f} CPU-s"
        print(
            f"{what:24} {times}; content {size_mb(root / 'content'):.0f} MB, bundle {size_mb(root / 'bundle'):.2f} MB"
        )

    async def save(number, name):
        async def fetch(keys):
            yield [live[name][key] for key in keys]

        await slices.save(archive, number, name, {key: item.head.stamp for key, item in live[name].items()}, fetch)

    for number, what in ((1, "full snapshot"), (2, "unchanged snapshot")):
        with timed(what):
            await for_each(live, lambda name, number=number: save(number, name))
            await archive.commit()
    with timed("read everything"):
        for name in live:
            async for _ in slices.read(archive, 2, name):
                pass
    people = sorted({(name, i.head.subjects) for name in live for i in live[name].values() if i.head.subjects})
    for count in (1, erasures):
        tombstones = defaultdict(set)
        for name, person in rng.sample(people, count):
            tombstones[name].add(person)
        erased = {
            name: purge.Erased(
                frozenset(gone), [item.head for item in live[name].values() if item.head.subjects in gone]
            )
            for name, gone in tombstones.items()
        }
        with timed(f"purge {count}"):
            await for_each(erased, lambda name, erased=erased: purge.purge(archive, name, erased[name]))
            await archive.commit()
        with timed(f"verify {len(erased)} slices"):
            if await verify.leftovers(site, secret, erased):
                raise SystemExit("the purge left something")
    with timed("largest tenant leaves"):
        await archive.drop_slice(next(iter(live)))
        await archive.commit()


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as folder:
        asyncio.run(main(Path(folder), *map(int, sys.argv[1:])))
