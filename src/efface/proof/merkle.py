"""An append-only Merkle tree with the hashes and proofs of RFC 9162, section 2.1.

Only every fifth level is stored, in tiles of 32 hashes; a node between two stored levels is hashed from one tile.
Nothing is kept in memory, so the log is always what the caller's transaction makes it.
"""

from collections.abc import Sequence
from hashlib import sha256

import apsw

_HASH_BYTES = 32
_TILE_LEVELS = 5
_TILE_HASHES = 1 << _TILE_LEVELS
_TILE_BYTES = _TILE_HASHES * _HASH_BYTES
_TIER_SHIFT = 56  # a row's id is its tier, then its place in that tier


def leaf_hash(entry: bytes) -> bytes:
    return sha256(b"\0" + entry).digest()


class MerkleLog:
    def __init__(self, db: apsw.Connection) -> None:
        self._db = db
        db.execute("CREATE TABLE IF NOT EXISTS merkle_tiles_v1 (id INTEGER PRIMARY KEY, hashes BLOB NOT NULL)")

    @property
    def size(self) -> int:
        query = "SELECT id, length(hashes) FROM merkle_tiles_v1 WHERE id < ? ORDER BY id DESC LIMIT 1"
        tile, length = self._db.execute(query, (1 << _TIER_SHIFT,)).get or (0, 0)
        return int(tile * _TILE_HASHES + length // _HASH_BYTES)

    def append(self, leaves: Sequence[bytes]) -> int:
        """Adds leaf hashes and returns the index of the first."""
        if any(len(leaf) != _HASH_BYTES for leaf in leaves):
            raise ValueError(f"a leaf hash has {_HASH_BYTES} bytes")
        first = held = self.size
        added, tier = b"".join(leaves), 0
        while added:
            tile, partial = divmod(held, _TILE_HASHES)
            hashes = self._tile(tier, tile) + added if partial else added
            tiles = [hashes[at : at + _TILE_BYTES] for at in range(0, len(hashes), _TILE_BYTES)]
            rows = enumerate(tiles, (tier << _TIER_SHIFT) + tile)
            self._db.executemany("INSERT OR REPLACE INTO merkle_tiles_v1 VALUES (?, ?)", rows)
            added = b"".join(_fold(full) for full in tiles if len(full) == _TILE_BYTES)
            held, tier = tile, tier + 1
        return first

    def root(self, size: int) -> bytes:
        self._require(0 <= size <= self.size)
        return self._subtree(0, size) if size else sha256().digest()

    def inclusion(self, index: int, size: int) -> list[bytes]:
        self._require(0 <= index < size <= self.size)
        path, start, end = [], 0, size
        while end - start > 1:
            middle = _middle(start, end)
            if index < middle:
                path.append(self._subtree(middle, end))
                end = middle
            else:
                path.append(self._subtree(start, middle))
                start = middle
        return path[::-1]

    def consistency(self, first: int, second: int) -> list[bytes]:
        self._require(0 <= first <= second <= self.size)
        if first == 0:
            return []
        path, start, end = [], 0, second
        while end != first:
            middle = _middle(start, end)
            if first <= middle:
                path.append(self._subtree(middle, end))
                end = middle
            else:
                path.append(self._subtree(start, middle))
                start = middle
        if start:
            path.append(self._subtree(start, end))
        return path[::-1]

    def _require(self, in_range: bool) -> None:
        if not in_range:
            raise ValueError(f"the range is reversed or lies outside the log, which has {self.size} entries")

    def _subtree(self, start: int, end: int) -> bytes:
        width = end - start
        if width & (width - 1):
            middle = _middle(start, end)
            return _parent(self._subtree(start, middle), self._subtree(middle, end))
        tier, levels_above = divmod(width.bit_length() - 1, _TILE_LEVELS)
        tile, at = divmod(start >> (tier * _TILE_LEVELS), _TILE_HASHES)
        return _fold(self._tile(tier, tile)[at * _HASH_BYTES : (at + (1 << levels_above)) * _HASH_BYTES])

    def _tile(self, tier: int, tile: int) -> bytes:
        query = "SELECT hashes FROM merkle_tiles_v1 WHERE id = ?"
        hashes: bytes = self._db.execute(query, ((tier << _TIER_SHIFT) + tile,)).get
        return hashes


def includes(root: bytes, size: int, index: int, leaf: bytes, path: Sequence[bytes]) -> bool:
    """RFC 9162, 2.1.3.2."""
    if not 0 <= index < size:
        return False
    sides = _sibling_is_left(index, size - 1)
    if len(sides) != len(path):
        return False
    for left, sibling in zip(sides, path, strict=True):
        leaf = _parent(sibling, leaf) if left else _parent(leaf, sibling)
    return leaf == root


def extends(first_root: bytes, first: int, second_root: bytes, second: int, path: Sequence[bytes]) -> bool:
    """RFC 9162, 2.1.4.2, for a first tree that is not empty."""
    if not 0 < first < second:
        return 0 < first == second and not path and first_root == second_root
    if first & (first - 1) == 0:
        path = [first_root, *path]
    shared_levels = (first & -first).bit_length() - 1
    sides = _sibling_is_left((first - 1) >> shared_levels, (second - 1) >> shared_levels)
    if len(sides) != len(path) - 1:
        return False
    old = new = path[0]
    for left, sibling in zip(sides, path[1:], strict=True):
        if left:
            old, new = _parent(sibling, old), _parent(sibling, new)
        else:
            new = _parent(new, sibling)
    return old == first_root and new == second_root


def _sibling_is_left(node: int, last: int) -> list[bool]:
    """For each level at which a node has a sibling on its way to the root, that sibling's side."""
    sides = []
    while last:
        if node & 1 or node < last:
            sides.append(bool(node & 1))
        node, last = node >> 1, last >> 1
    return sides


def _parent(left: bytes, right: bytes) -> bytes:
    return sha256(b"\1" + left + right).digest()


def _fold(hashes: bytes) -> bytes:
    """The root over a power of two of hashes."""
    pair = 2 * _HASH_BYTES
    while len(hashes) > _HASH_BYTES:
        hashes = b"".join([sha256(b"\1" + hashes[at : at + pair]).digest() for at in range(0, len(hashes), pair)])
    return hashes


def _middle(start: int, end: int) -> int:
    return start + (1 << (end - start - 1).bit_length() - 1)
