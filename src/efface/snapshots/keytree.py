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
        for node, key in self.nodes.items():
            levels, first = self._reach(node)
            layer = [key]
            for below in reversed(range(levels)):
                needed = ((self.rows - first - 1) >> below) + 1
                layer = [child for parent in layer for child in _children(parent)][:needed]
            keys[first : first + len(layer)] = layer
        return keys

    def held(self) -> NDArray[np.bool_]:
        """Which rows still have a key."""
        held = np.zeros(self.rows, np.bool_)
        for node in self.nodes:
            levels, first = self._reach(node)
            held[first : first + (1 << levels)] = True
        return held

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
                nodes[2 * node], right = _children(key)
                if self._reach(2 * node + 1)[1] < self.rows:
                    nodes[2 * node + 1] = right
        return KeyTree(self.rows, nodes)

    @property
    def _depth(self) -> int:
        return (self.rows - 1).bit_length()

    def _reach(self, node: int) -> tuple[int, int]:
        """How many levels lie below a node, and its first row."""
        depth = self._depth
        levels = depth + 1 - node.bit_length()
        return levels, (node << levels) - (1 << depth)


def _children(key: bytes) -> tuple[bytes, bytes]:
    both = blake2b(key=key, person=b"efface-tree-v1").digest()
    return both[:KEY_BYTES], both[KEY_BYTES:]
