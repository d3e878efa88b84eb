"""A key for each row of a content file, from which single keys can be taken away for good.

This is the tree of Goldreich, Goldwasser and Micali: a node's two children are one-way functions of that node's key,
and a row's key is its leaf. A new tree is one key. Puncturing a row replaces the node above it by the siblings of the
path down to it, from which every other leaf follows and that one does not.
Nodes are numbered as in a heap: the root is 1, and the children of n are 2n and 2n + 1.

The function is AES under a fixed key with its input fed forward (Matyas, Meyer and Oseas), as in the libraries for
distributed point functions. One call then derives a whole level, and a purge can afford the keys of all rows.
"""

import secrets
from collections.abc import Callable, Iterable
from hashlib import blake2b

import numpy as np
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes
from msgspec import Struct
from numpy.typing import NDArray

BLOCK_BYTES = 16
_FIRST_MASK = 2  # the tweaks below it give a node's children

Blocks = NDArray[np.uint64]  # a row of words for each key, digest or mask


class KeyTree(Struct, array_like=True, frozen=True):
    rows: int
    nodes: dict[int, bytes]
    # The fixed key, and then the second half of every row's key. Earlier releases had none, and used BLAKE2b.
    salt: bytes = b""

    @classmethod
    def new(cls, rows: int) -> "KeyTree":
        return cls(rows, {1: secrets.token_bytes(BLOCK_BYTES)}, secrets.token_bytes(2 * BLOCK_BYTES))

    def __repr__(self) -> str:
        return f"KeyTree({self.rows} rows, {len(self.nodes)} nodes)"

    def keys(self) -> list[bytes | None]:
        """The key of each row, or None where it was punctured."""
        leaves, half = _as_bytes(self._leaves()), self.salt[BLOCK_BYTES:]
        return [leaf + half if is_held else None for leaf, is_held in zip(leaves, self.held().tolist(), strict=True)]

    def masks(self, rows: NDArray[np.intp]) -> Blocks:
        """A secret block for each place in `rows`, which goes with that row's key. It is noise once that has gone."""
        seeds = self._leaves().take(rows, axis=0)
        seeds[:, 0] ^= np.arange(_FIRST_MASK, _FIRST_MASK + len(rows), dtype=np.uint64)
        return self._one_way()(seeds)

    def held(self) -> NDArray[np.bool_]:
        """Which rows still have a key."""
        if 1 in self.nodes:
            return np.ones(self.rows, np.bool_)
        nodes = np.fromiter(self.nodes, np.int64, len(self.nodes))
        levels = self._depth + 1 - np.frexp(nodes)[1]
        firsts = (nodes << levels) - (1 << self._depth)
        edges = np.sort(np.concatenate([[0], firsts, firsts + (1 << levels), [1 << self._depth]]))
        return (np.arange(len(edges) - 1) % 2 == 1).repeat(np.diff(edges))[: self.rows]  # type: ignore[no-any-return]

    def without(self, rows: Iterable[int]) -> "KeyTree":
        leaves, nodes, children_of = {(1 << self._depth) + row for row in rows}, dict(self.nodes), self._expander()
        for up in range(self._depth, 0, -1):
            if parents := sorted(nodes.keys() & {leaf >> up for leaf in leaves}):
                children = _as_bytes(children_of(self._blocks(map(nodes.pop, parents))))
                nodes.update(zip([2 * parent + side for parent in parents for side in (0, 1)], children, strict=True))
        return KeyTree(self.rows, {node: key for node, key in nodes.items() if node not in leaves}, self.salt)

    @property
    def _depth(self) -> int:
        return (self.rows - 1).bit_length()

    def _leaves(self) -> Blocks:
        """Those of punctured rows descend from a root of zeros."""
        nodes = sorted(self.nodes)
        numbers, keys = np.array(nodes, np.int64), self._blocks(map(self.nodes.__getitem__, nodes))
        starts = numbers.searchsorted(1 << np.arange(self._depth + 2)).tolist()
        layer, children_of = np.zeros((1, keys.shape[1]), np.uint64), self._expander()
        for level in range(self._depth + 1):
            if level:
                layer = children_of(layer)
            if (start := starts[level]) < (end := starts[level + 1]):
                layer[numbers[start:end] - (1 << level)] = keys[start:end]
            layer = layer[: ((self.rows - 1) >> self._depth - level) + 1]
        return layer

    def _blocks(self, keys: Iterable[bytes]) -> Blocks:
        return np.frombuffer(b"".join(keys), "<u8").reshape(-1, 2 if self.salt else 4)

    def _one_way(self) -> Callable[[Blocks], Blocks]:
        """It works in place."""
        encrypt = Cipher(algorithms.AES(self.salt[:BLOCK_BYTES]), modes.ECB()).encryptor().update

        def one_way(seeds: Blocks) -> Blocks:
            seeds ^= np.frombuffer(encrypt(seeds.tobytes()), "<u8").reshape(-1, 2)
            return seeds

        return one_way

    def _expander(self) -> Callable[[Blocks], Blocks]:
        """Gives the two children of each key in turn."""
        if not self.salt:
            return _hashed_children
        one_way = self._one_way()

        def children_of(parents: Blocks) -> Blocks:
            seeds = parents.repeat(2, axis=0)
            seeds[1::2, 0] ^= np.uint64(1)
            return one_way(seeds)

        return children_of


def _hashed_children(parents: Blocks) -> Blocks:
    both = bytearray().join([blake2b(key=key, person=b"efface-tree-v1").digest() for key in _as_bytes(parents)])
    return np.frombuffer(both, "<u8").reshape(-1, 4)


def _as_bytes(blocks: Blocks) -> list[bytes]:
    return np.frombuffer(blocks, f"V{8 * blocks.shape[1]}").tolist()  # type: ignore[no-any-return]
