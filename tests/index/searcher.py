"""Searches an arena until told to stop, and checks every answer: `python -m tests.index.searcher ARENA COUNTERS SLOT`.

The shared counters hold how many records have been erased (they go in order), a stop flag, and each searcher's count.
"""

import json
import mmap
import sys
import zlib

import numpy as np

from efface.engine.index.reader import IndexReader
from tests.index.harness import TENANT, Shelves, clustered, digest, query

ERASED, STOP, SEARCHES = 0, 1, 2
ANCHORS = clustered(np.random.default_rng(1), 20, 64)


def text_of(id: str) -> str:
    return f"common {id} {zlib.crc32(id.encode())}"


def main(arena_fd: int, counters_fd: int, slot: int) -> None:
    counters, reader = np.frombuffer(mmap.mmap(counters_fd, 0), np.int64), IndexReader(arena_fd, slot, Shelves([]))
    rng = np.random.default_rng(slot)
    while not counters[STOP]:
        anchor, erased = int(rng.integers(len(ANCHORS))), int(counters[ERASED])
        asked = [
            query(ANCHORS[anchor], k=100),
            query(text=f"anchor{anchor} common", k=100),
            query(ANCHORS[anchor], text=f"anchor{anchor}", subject=digest("u")),
        ][counters[SEARCHES + slot] % 3]
        hits = json.loads(reader.search([(0, TENANT)], asked)[0])
        ids = [hit["record"] for hit in hits]
        assert ids[0] == f"anchor{anchor}", "a live record was missed"
        assert len(set(ids)) == len(ids), "a record came twice"
        assert [hit["text"] for hit in hits] == [*map(text_of, ids)], "a hit was torn"
        assert all(int(id) >= erased for id in ids if id.isdigit()), "an erased record came back"
        counters[SEARCHES + slot] += 1


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
