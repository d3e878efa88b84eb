"""One search reads too much in one step."""

import contextlib

import numpy as np

from tests.index import shapes
from tests.index.harness import Node
from tests.known_bugs.marks import known_bug


@known_bug("alike_vectors_stall")
async def test_no_step_of_a_search_reads_tens_of_thousands_of_rows_from_disk():
    with contextlib.closing(Node(memory_mb=1)) as node:
        await shapes.load(node, data := shapes.SHAPES["template"](np.random.default_rng(7), 1))
        before = node.shelves.reads
        node.search(data.queries[0])
        assert node.shelves.reads - before < 10_000
