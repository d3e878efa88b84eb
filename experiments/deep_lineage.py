"""Three ways to store deep lineage, on a chain and on the children of its last link.

    python -m experiments.deep_lineage [LINKS]

`Flattened` is what earlier releases did. `SharedBlocks` keeps each artifact's full set of ancestors too, but cut into
blocks of numbers that are stored once under their hash. `Cited` is the product's.
journal/lineage-depth.md has the figures.
"""

import sys
import time
from hashlib import blake2b

import numpy as np

from efface.base.items import Head, Item, Kind
from efface.engine.catalog import Catalog
from efface.engine.heads import Heads
from efface.engine.lineage.ancestry import Ancestry
from efface.engine.lineage.encoding import Numbers, decode, encode
from efface.engine.lineage.sources import Lineage, pack

PARENTS, BLOCK_BITS, CHILDREN = 200, 12, 100
NONE = np.empty(0, np.uint64)


class Flattened:
    def __init__(self, records: int) -> None:
        self._sets: dict[bytes, bytes] = {}
        self._index = Ancestry()

    def post(self, key: bytes, records: Numbers, parents: list[bytes]) -> None:
        self._sets[key] = encode(np.concatenate([*(decode(self._sets[parent]) for parent in parents), records]))
        self._index.set(key, decode(self._sets[key]))

    def reached(self, number: int) -> set[bytes]:
        return self._index.reached([number])

    def sizes(self) -> tuple[int, int]:
        return sum(map(len, self._sets.values())), self._index.nbytes


class SharedBlocks:
    """It has none of the counting that would let an unused block go, which flatters it."""

    def __init__(self, records: int) -> None:
        self._blocks: dict[bytes, bytes] = {}
        self._users: dict[bytes, list[bytes]] = {}
        self._sets: dict[bytes, dict[int, bytes]] = {}  # by artifact: the hash of each block
        self._index = Ancestry()

    def post(self, key: bytes, records: Numbers, parents: list[bytes]) -> None:
        blocks: dict[int, bytes] = {}
        for parent in parents:
            for place, name in self._sets[parent].items():
                blocks[place] = self._add(blocks.get(place), decode(self._blocks[name])) if place in blocks else name
        places = records >> BLOCK_BITS
        for place in set(places.tolist()):
            blocks[place] = self._add(blocks.get(place), records[places == place])
        self._sets[key] = blocks
        for name in blocks.values():
            self._users[name].append(key)

    def _add(self, block: bytes | None, numbers: Numbers) -> bytes:
        encoded = encode(np.concatenate([decode(self._blocks[block]) if block else NONE, numbers]))
        if (name := blake2b(encoded, digest_size=16).digest()) not in self._blocks:
            self._blocks[name], self._users[name] = encoded, []
            self._index.set(name, decode(encoded))
        return name

    def reached(self, number: int) -> set[bytes]:
        return {key for name in self._index.reached([number]) for key in self._users[name]}

    def sizes(self) -> tuple[int, int]:
        uses = sum(map(len, self._users.values()))
        return sum(16 + len(block) for block in self._blocks.values()) + 16 * uses, self._index.nbytes + 8 * uses


class Cited:
    def __init__(self, records: int) -> None:
        self._catalog, self._seqno = Catalog(), records
        heads = [Head(key_of(f"record {at}"), Kind.RECORD, at, 1, at) for at in range(1, records + 1)]
        self._catalog.enter_records(Heads.of(heads))

    def post(self, key: bytes, records: Numbers, parents: list[bytes]) -> None:
        graph, self._seqno = self._catalog.lineage, self._seqno + 1
        lineage = Lineage(self._seqno, encode(records), b"".join(graph.citable(parent) or b"" for parent in parents))
        head = Head(key, Kind.ARTIFACT, self._seqno, 1, sources=pack([lineage]), chunks=1)
        assert not graph.doomed([head])
        self._catalog.enter(Item(head, None))
        graph.take_changes()

    def reached(self, number: int) -> set[bytes]:
        return self._catalog.lineage.reached([number])

    def sizes(self) -> tuple[int, int]:
        return self._catalog.encoded_sources_bytes, self._catalog.lineage.nbytes


def key_of(name: str) -> bytes:
    return blake2b(name.encode(), digest_size=16).digest()


def measure(store: Flattened | SharedBlocks | Cited, groups: Numbers) -> str:
    keys, clock_s = [key_of(f"link {at}") for at in range(len(groups))], []
    for at, group in enumerate(groups):
        store.post(keys[at], group, keys[max(at - 1, 0) : at])
        clock_s.append(time.process_time())
    store.reached(0)
    link_ms, (disk, memory) = (clock_s[-1] - clock_s[-51]) * 1000 / 50, store.sizes()
    began_s = time.process_time()
    assert store.reached(int(groups[len(groups) // 2, 0])) == set(keys[len(groups) // 2 :])
    reach_ms, began_s = (time.process_time() - began_s) * 1000, time.process_time()
    for child in range(CHILDREN):
        store.post(key_of(f"child {child}"), NONE, keys[-1:])
    child_ms, child_bytes = (time.process_time() - began_s) * 1000 / CHILDREN, sum(store.sizes()) - disk - memory
    return (
        f"disk {disk / 1e6:.2f} MB, memory {memory / 1e6:.2f} MB, a late link {link_ms:.2f} ms, an erasure"
        f" {reach_ms:.2f} ms; a child of the last link {child_ms:.3f} ms and {child_bytes // CHILDREN:,} bytes"
    )


def main(links: int) -> None:
    numbers = np.arange(1, links * PARENTS + 1, dtype=np.uint64)
    for shape, order in ("in order", numbers), ("scattered", np.random.default_rng(1).permutation(numbers)):
        for kind in Flattened, SharedBlocks, Cited:
            found = measure(kind(len(numbers)), np.sort(order.reshape(links, PARENTS)))
            print(f"{shape:<10}{kind.__name__:<13}{found}", flush=True)


if __name__ == "__main__":
    main(int(sys.argv[1]) if sys.argv[1:] else 1000)
