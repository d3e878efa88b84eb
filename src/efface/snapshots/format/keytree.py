"""A key for each row of a content file, from which single keys can be taken away for good.

This is the tree of Goldreich, Goldwasser and Micali: a node's two children are the halves of a keyed hash under that
node's key, and a row's key is its leaf. A new tree is one key. Puncturing a row replaces the node above it by the
siblings of the path down to it, from which every other leaf follows and that one does not.
Nodes are numbered as in a heap: the root is 1, and the children of n are 2n and 2n + 1.
"""

import secrets
from collections.abc import Iterable
from hashlib import blake2b

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

KEY_BYTES = 32


class KeyTree(Struct, array_like=True, frozen=True):
    rows: int
    nodes: dict[int, bytes]

    @classmethod
    def new(cls, rows: int) -> "KeyTree":
        return cls(rows, {1: secrets.token_bytes(KEY_BYTES)})

    def __repr__(self) -> str:
        return f"KeyTree({self.rows} rows, {len(self.nodes)} nodes)"

    def keys(self) -> list[bytes | None]:
        """The key of each row, or None where it was punctured."""
        keys: list[bytes | None] = [None] * self.rows
        depth = self._depth
        for node, key in self.nodes.items():
            levels = depth + 1 - node.bit_length()
            first = (node << levels) - (1 << depth)
            layer = [key] if first < self.rows else []
            for below in reversed(range(levels)):
                needed = ((self.rows - first - 1) >> below) + 1
                layer = [child for parent in layer for child in _children(parent)][:needed]
            keys[first : first + len(layer)] = layer
        return keys

    def held(self) -> NDArray[np.bool_]:
        """Which rows still have a key."""
        nodes = np.fromiter(self.nodes, np.int64, len(self.nodes))
        levels = self._depth + 1 - np.frexp(nodes)[1]
        firsts = (nodes << levels) - (1 << self._depth)
        edges = np.zeros((1 << self._depth) + 1, np.int8)
        edges[firsts] += 1
        edges[firsts + (1 << levels)] -= 1
        return edges.cumsum()[: self.rows] > 0

    def without(self, rows: Iterable[int]) -> "KeyTree":
        first_leaf = 1 << self._depth
        paths: set[int] = set()
        for row in rows:
            node = first_leaf + row
            while node and node not in paths:
                paths.add(node)
                node >>= 1
        nodes = dict(self.nodes)
        for node in sorted(paths):  # parents first
            key = nodes.pop(node, None)
            if key is not None and node < first_leaf:
                nodes[2 * node], nodes[2 * node + 1] = _children(key)
        return KeyTree(self.rows, nodes)

    @property
    def _depth(self) -> int:
        return (self.rows - 1).bit_length()


def _children(key: bytes) -> tuple[bytes, bytes]:
    both = blake2b(key=key, person=b"efface-tree-v1").digest()
    return both[:KEY_BYTES], both[KEY_BYTES:]
