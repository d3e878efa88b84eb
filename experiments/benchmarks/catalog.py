"""What the catalog's table costs, one key at a time and in columns.

python experiments/benchmarks/catalog.py [RECORDS]
"""

import sys
import time
from collections.abc import Callable
from functools import partial

import numpy as np

from efface.base.items import Head, Item, Kind
from efface.engine.catalog import Catalog
from efface.engine.heads import Heads

RECORDS_A_PERSON = 12
BATCH = 8192
SAMPLE = 20_000


def report(name: str, count: int, work: Callable[[], object]) -> None:
    began = time.process_time()
    work()
    print(f"{name:44} {(time.process_time() - began) / count * 1e6:10.2f} us")


def main(records: int) -> None:
    rng = np.random.default_rng(0)
    keys: list[bytes] = np.frombuffer(rng.bytes(16 * records), "V16").tolist()
    people: list[bytes] = np.frombuffer(rng.bytes(16 * (records // RECORDS_A_PERSON)), "V16").tolist()
    owners = rng.integers(len(people), size=records).tolist()
    heads = [Head(key, Kind.RECORD, n + 1, 1, n + 1, people[owners[n]], chunks=4) for n, key in enumerate(keys)]
    catalog, sample = Catalog(), [keys[at] for at in rng.integers(records, size=SAMPLE)]
    table = catalog.heads
    report("enter, singly", records, lambda: [catalog.enter(Item(head, None)) for head in heads])
    report("a head by its key", SAMPLE, lambda: list(map(table.get, sample)))
    report("is a key there?", SAMPLE, lambda: list(map(table.__contains__, sample)))
    report("versions of 200 keys", 100, lambda: [catalog.living(sample[at::100]) for at in range(100)])
    lineages = np.sort(rng.integers(1, records, (100, 200), np.uint64))
    report("is any of 200 numbers dead?", 100, lambda: list(map(catalog.dead_numbers.isdisjoint, lineages)))
    report("find and hide a person", 100, lambda: [catalog.hide(table.covered(one, False)) for one in people[:100]])
    report("find 1,000 people at once", 1, lambda: table.covered(b"".join(people[100:1100]), False))
    report("the states of one bucket", 20, lambda: [catalog.states([bucket]) for bucket in range(20)])
    report("the keys of a range", 1, lambda: table.records_between(100, 110))
    print(f"{'bytes a record':44} {(table.row_bytes + table.link_bytes) / records:10.1f}")
    in_columns(heads)


def in_columns(heads: list[Head]) -> None:
    catalog, longest_s = Catalog(), 0.0
    batches = [Heads.of(heads[at : at + BATCH]) for at in range(0, len(heads), BATCH)]

    def enter(batches: list[Heads]) -> None:
        nonlocal longest_s
        for batch in batches:
            began = time.process_time()
            catalog.heads.enter_all(batch)
            longest_s = max(longest_s, time.process_time() - began)

    report(f"enter, {BATCH} at once", len(heads), partial(enter, batches))
    print(f"{'the longest of those steps':44} {longest_s * 1e6:10.0f} us")
    report("enter 10 at once again, for the call", 100, partial(enter, [Heads.of(heads[:10])] * 100))


if __name__ == "__main__":
    main(int(sys.argv[1]) if len(sys.argv) > 1 else 100_000)
