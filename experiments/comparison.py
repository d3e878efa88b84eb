"""CPU and bytes for two replicas of a large slice to find the few keys in which they differ, as after a failover.

python experiments/comparison.py [RECORDS [DIFFERING ...]]
"""

import asyncio
import random
import sys
import time
from typing import NamedTuple

import msgspec

from efface.base.items import Head, Item, Kind
from efface.engine.catalog import Catalog
from efface.shard.replica import Replica
from efface.shard.replication.peer_stream import PeerStream

TENANT = bytes(16)
FIRST = 1 << 32


class Held(NamedTuple):
    catalog: Catalog


async def nothing(*_: object) -> None:
    pass


def replica_of(catalog: Catalog) -> Replica:
    replica = Replica.__new__(Replica)
    replica._slices = {TENANT: Held(catalog)}
    replica.follow = replica.sync = nothing
    replica._check_link = lambda _: None
    return replica


async def compare(ours: Catalog, theirs: Catalog) -> str:
    link, member, sent = PeerStream.__new__(PeerStream), replica_of(theirs), []

    async def call(kind: type, *fields: object) -> object:
        reply = await getattr(member, kind.__name__.lower())(kind(0, 0, 0, 0, *fields))
        sent.append(len(encoded := msgspec.msgpack.encode((fields, reply))))
        return msgspec.msgpack.decode(encoded)[1]

    link._replica, link._call = replica_of(ours), call
    start, found = time.thread_time(), 0
    async for _, our_states, their_states in link._differences():
        found += sum(their_states.get(key) != state for key, state in our_states.items())
    return f"{found} differ: {time.thread_time() - start:.3f} s, {sum(sent) / 1e6:.2f} MB in {len(sent)} calls"


def main(records: int = 4_000_000, *differing: int) -> None:
    ours, theirs = Catalog(), Catalog()

    def write(*catalogs: Catalog) -> None:
        number = max(ours.last_number, FIRST) + 1
        item = Item(Head(random.randbytes(16), Kind.RECORD, number, 1, number, (number // 12).to_bytes(16)), None)
        for catalog in catalogs:
            catalog.enter(item)

    for _ in range(records):
        write(ours, theirs)
    for count in differing or (1, 200, 10_000):
        while len(ours.heads) < records + count:
            write(ours)
        print(asyncio.run(compare(ours, theirs)))


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
