"""Times one shard's part of the archive in a folder: snapshots, a burst's purge and a tenant leaving.

python experiments/benchmarks/snapshots.py [RECORDS] [TENANTS] [ERASURES]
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
from types import SimpleNamespace

import msgspec
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey

from efface.base.config.layout import Credentials
from efface.base.items import ArtifactDetail, Body, Chunk, Head, Item, Kind
from efface.bundle.stores.folder import FolderStore
from efface.engine.lineage.encoding import encode
from efface.snapshots import slices
from efface.snapshots.archive import Archive
from efface.snapshots.erase import purge, verify
from efface.snapshots.erase.reach import Erased
from efface.snapshots.section import Section, Ticket
from efface.snapshots.sites import Site, for_each
from efface.snapshots.take import saving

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
    live = {rng.randbytes(16): make_slice(int(records / n / weight), rng) for n in range(1, tenants + 1)}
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

    def ticket():
        return Ticket(archive.catalog.archive, 0, archive.catalog.manifests.get(0), archive.next_turn())

    async def task(tenants, work):
        section = await Section.claim(site, ticket())
        await for_each(tenants, lambda tenant: work(section, tenant))
        await archive.apply(0, await section.finish())

    async def save(section, number, tenant):
        async def states():
            return {key: item.head.seqno << 2 for key, item in live[tenant].items()}

        async def items(keys):
            yield [live[tenant][key] for key in keys]

        await saving.save(section, number, tenant, SimpleNamespace(states=states, items=items, owns=lambda _: True))

    for number, what in ((1, "full snapshot"), (2, "unchanged snapshot")):
        with timed(what):
            await task(live, lambda section, tenant, number=number: save(section, number, tenant))
    with timed("read everything"):
        section = await Section.read(site, ticket())
        for tenant in live:
            for file, _ in slices.files_in(keys := await section.key_file(tenant), 2):
                async for _ in slices.read(section, tenant, keys, file, 2):
                    pass
    people = sorted({(name, i.head.subjects) for name in live for i in live[name].values() if i.head.subjects})
    for count in (1, erasures):
        tombstones = defaultdict(set)
        for name, person in rng.sample(people, count):
            tombstones[name].add(person)
        erased = {
            tenant: Erased(
                frozenset(gone), {k: [i.head.subjects] for k, i in live[tenant].items() if i.head.subjects in gone}, b""
            )
            for tenant, gone in tombstones.items()
        }
        with timed(f"purge {count}"):
            await task(erased, lambda section, tenant, erased=erased: purge.purge(section, tenant, erased[tenant]))
        with timed(f"verify {len(erased)} slices"):
            if await verify.leftovers(site, ticket(), erased, lambda t, erased=erased: asyncio.sleep(0, erased[t])):
                raise SystemExit("the purge left something")
    with timed("largest tenant leaves"):
        await task(list(live)[:1], Section.drop_slice)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as folder:
        asyncio.run(main(Path(folder), *map(int, sys.argv[1:])))
