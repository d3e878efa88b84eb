"""Size and speed of lineage on the reference shape: records of 4 chunks, each in four summaries of 200 records, under a
second level of summaries over 20 each.

python experiments/lineage.py [RECORDS ...]
"""

import gc
import sys
import time
from collections.abc import Callable
from typing import Any

import numpy as np

from efface.engine.lineage.ancestry import Ancestry
from efface.engine.lineage.encoding import Numbers, decode, encode

FIRST = 3 << 32


def summaries(records: int, scattered: bool) -> list[Numbers]:
    rng = np.random.default_rng(0)
    first: list[Numbers] = []
    for _ in range(4):
        order = rng.permutation(records) if scattered else np.roll(np.arange(records), rng.integers(200))
        first += map(np.sort, np.array_split(order.astype(np.uint64) + FIRST, -(-records // 200)))
    return first + [np.unique(np.concatenate(first[at : at + 20])) for at in range(0, len(first), 20)]


def times_us(fn: Callable[[Any], object], inputs: list[Any]) -> np.ndarray:
    """CPU time, so that other programs on the machine do not show up as pauses."""
    gc.freeze()  # a collection of this script's own sets is not a pause of the code being timed
    taken = []
    for value in inputs:
        start = time.thread_time()
        fn(value)
        taken.append(time.thread_time() - start)
    return np.array(taken) * 1e6


def measure_encoding(sets: list[Numbers], records: int, pack: Callable[..., bytes], unpack: Callable[..., Any]) -> str:
    size = sum(len(pack(one)) for one in sets) / records / 4
    speeds = []
    for one in (sets[0], sets[-min(2, len(sets) // 20 + 1)]):
        packing, unpacking = times_us(pack, [one] * 200), times_us(unpack, [pack(one)] * 200)
        speeds.append(f"{len(one)} numbers {np.median(packing):.0f}/{np.median(unpacking):.0f}")
    return f"{size:.2f} B/chunk; encode/decode us: {', '.join(speeds)}"


def measure_ancestry(sets: list[Numbers], records: int, ancestry: Any) -> str:
    rng = np.random.default_rng(1)
    entries = [(index.to_bytes(16), encode(one)) for index, one in enumerate(sets)]
    loading = times_us(lambda entry: ancestry.set(*entry), entries)
    loaded_bytes = ancestry.nbytes
    churn = times_us(lambda entry: ancestry.set(*entry), [entries[at] for at in rng.permutation(len(entries))])
    asking = times_us(ancestry.reached, (rng.integers(records, size=(100, 12)) + FIRST).tolist())
    return (
        f"{loaded_bytes / records / 4:.2f} B/chunk, {ancestry.nbytes / records / 4:.2f} after all are replaced; "
        f"load {loading.sum() / 1e6:.2f} s; replace mean {churn.mean():.0f} us, "
        f"p99.9 {np.percentile(churn, 99.9):.0f}, max {max(churn.max(), loading.max()):.0f}; "
        f"reached(12) median {np.median(asking):.0f} us, max {asking.max():.0f}"
    )


def sizes() -> list[int]:
    return [int(word) for word in sys.argv[1:]] or [130, 5000, 130_000, 4_000_000]


def main() -> None:
    for records in sizes():
        for scattered in (True, False):
            sets = summaries(records, scattered)
            print(f"{records} records, {'scattered' if scattered else 'in runs'}")
            print("  encoded: ", measure_encoding(sets, records, encode, decode))
            print("  ancestry:", measure_ancestry(sets, records, Ancestry()))


if __name__ == "__main__":
    main()
