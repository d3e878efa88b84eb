"""Recall against an exact scan, on kinds of data and of filter that the stopping rule was not made for.

Run from the project's root: `python -m experiments.recall_kinds [KIND ...]`. Each cell is the recall, and then the
microseconds of one search.
"""

import asyncio
import sys
import time

import numpy as np

from tests.index.harness import Node
from tests.index.shapes import SHAPES, load, recall

QUERIES = 120
FILTERS = {
    "none": lambda groups, near: None,
    "all but near": lambda groups, near: sorted(set(groups.tolist()) - {near}),
    "one far": lambda groups, near: [(near + 1) % (groups.max().item() + 1)],
}


async def main(names: list[str]) -> None:
    print("data, memory", *(f"{name}, k={k}" for name in FILTERS for k in (1, 10, 100)), sep=" | ")
    for name in names:
        data = SHAPES[name](np.random.default_rng(7), QUERIES)
        for memory_mb in 1024, 1:
            node, cells = Node(memory_mb), []
            await load(node, data)
            nearest = data.groups[np.argmax(data.queries @ data.vectors.T, axis=1)].tolist()
            for kept in FILTERS.values():
                for k in 1, 10, 100:
                    spent, search = [], node.reader.search

                    def timed(*arguments, spent=spent, search=search):
                        began = time.process_time()
                        reply = search(*arguments)
                        spent.append(time.process_time() - began)
                        return reply

                    node.reader.search = timed
                    pairs = zip(data.queries, nearest, strict=True)
                    found = [recall(node, data, query, k, kept(data.groups, near)) for query, near in pairs]
                    node.reader.search = search
                    cells.append(f"{np.mean(found):.3f} {np.median(spent) * 1e6:6.0f}")
            print(f"{name:10} {memory_mb:4}", *cells, sep=" | ", flush=True)
            node.close()


if __name__ == "__main__":
    asyncio.run(main(sys.argv[1:] or list(SHAPES)))
