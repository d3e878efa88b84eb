"""A table of blobs that is only appended to, and whose older rows are compressed together.

Entries of the log and proofs repeat the same names and keys from row to row, which no row alone can gain from.
"""

import hashlib
import zlib
from collections.abc import Generator, Iterator
from contextlib import closing
from typing import Any

import apsw
import msgspec

LOOSE_ROWS = 2048  # the newest stay as they are, since nearly all reads are of those
BLOCK_BYTES = 64 << 10  # which take about 2 ms to compress
ROWS_A_BLOCK = 1024  # at most
LARGE_BYTES = 4 * BLOCK_BYTES  # a row that makes a block this large is a list of digests, which do not compress

_Row = tuple[bytes, bytes | None]  # what comes before and after the hash of the row before; or the row, and None
_decode = msgspec.msgpack.Decoder(list[_Row]).decode


class PackedRows:
    """Rows are numbered from 1 with no gaps. They only ever move into a block, so others may read meanwhile."""

    def __init__(self, db: apsw.Connection, table: str, column: str) -> None:
        self._db, self._table, self._column = db, table, column

    def create_blocks(self) -> None:
        self._db.execute(
            f"CREATE TABLE IF NOT EXISTS packed_{self._table} (last INTEGER PRIMARY KEY, block BLOB NOT NULL)"
        )

    def get(self, number: int) -> bytes | None:
        row: bytes | None = self._db.execute(f"SELECT {self._column} FROM {self._table} WHERE rowid = ?", (number,)).get
        return row if row is not None or number < 1 else next(iter(self._packed_after(number - 1)), None)

    def page(self, after: int, most_bytes: int, most_rows: int) -> list[bytes]:
        """The rows that follow, until they reach either limit."""
        page: list[bytes] = []
        with closing(self._rows_after(after)) as rows:
            for row in rows:
                page.append(row)
                if (most_bytes := most_bytes - len(row)) <= 0 or len(page) >= most_rows:
                    break
        return page

    def pack_a_block(self) -> bool:
        """False if too few old rows are left to fill one."""
        query = f"SELECT (SELECT min(rowid) FROM {self._table}), (SELECT max(rowid) FROM {self._table})"
        first, newest = self._db.execute(query).get
        if first is None or (old := newest - first + 1 - LOOSE_ROWS) <= 0:
            return False
        rows = self.page(first - 1, BLOCK_BYTES, min(old, ROWS_A_BLOCK))
        if len(rows) < ROWS_A_BLOCK and sum(map(len, rows)) < BLOCK_BYTES:
            return False
        with self._db:
            self._db.execute(f"INSERT INTO packed_{self._table} VALUES (?, ?)", (first + len(rows) - 1, _pack(rows)))
            self._db.execute(f"DELETE FROM {self._table} WHERE rowid < ?", (first + len(rows),))
        return True

    def _rows_after(self, after: int) -> Generator[bytes, None, None]:
        query = f"SELECT rowid, {self._column} FROM {self._table} WHERE rowid > ? ORDER BY rowid"
        while True:
            with closing(self._db.execute(query, (after,))) as cursor:
                loose: Iterator[Any] = cursor
                if (first := next(loose, None)) is None:
                    return
                if first[0] == after + 1 or not (packed := self._packed_after(after)):
                    yield first[1]
                    yield from (row for _, row in loose)
                    return
            yield from packed
            after += len(packed)

    def _packed_after(self, after: int) -> list[bytes]:
        """Up to the end of one block."""
        query = f"SELECT last, block FROM packed_{self._table} WHERE last > ? ORDER BY last LIMIT 1"
        found = self._db.execute(query, (after,)).get
        return _unpack(found[1])[after - found[0] :] if found else []


def _pack(rows: list[bytes]) -> bytes:
    """The links of a hash chain would be most of what is left of small entries, and can be worked out again."""
    cut: list[_Row] = []
    for before, row in zip([b"", *rows], rows, strict=False):
        head, link, rest = row.partition(hashlib.sha256(before).digest())
        cut.append((head, rest if link else None))
    plain = msgspec.msgpack.encode(cut)
    return zlib.compress(plain, 0 if len(plain) > LARGE_BYTES else zlib.Z_DEFAULT_COMPRESSION)


def _unpack(block: bytes) -> list[bytes]:
    rows = [b""]
    for head, rest in _decode(zlib.decompress(block)):
        rows.append(head if rest is None else head + hashlib.sha256(rows[-1]).digest() + rest)
    return rows[1:]
