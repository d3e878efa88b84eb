"""Rows read the same before and after they are packed, and take far less room."""

import hashlib
import random

import apsw
import pytest

from efface.base import packed_rows
from efface.base.packed_rows import PackedRows


def filled(rows: list[bytes]) -> tuple[apsw.Connection, PackedRows]:
    db = apsw.Connection(":memory:")
    db.execute("CREATE TABLE things (id INTEGER PRIMARY KEY, raw BLOB NOT NULL)")
    db.executemany("INSERT INTO things VALUES (NULL, ?)", zip(rows))
    (table := PackedRows(db, "things", "raw")).create_blocks()
    while table.pack_a_block():
        pass
    return db, table


def chain(bodies: list[bytes]) -> list[bytes]:
    rows = [b"first"]
    for body in bodies:
        rows.append(b"head" + hashlib.sha256(rows[-1]).digest() + body)
    return rows


@pytest.mark.parametrize("seed", range(5))
def test_every_row_and_page_reads_as_it_was_written(monkeypatch, seed):
    monkeypatch.setattr(packed_rows, "LOOSE_ROWS", 5)
    monkeypatch.setattr(packed_rows, "ROWS_A_BLOCK", 7)
    rng = random.Random(seed)
    rows = [b"", *chain([rng.randbytes(rng.choice([0, 10, 1000, 30_000, 300_000])) for _ in range(60)])]
    db, table = filled(rows)
    assert 5 <= db.execute("SELECT count(*) FROM things").get < 12
    assert [table.get(number) for number in range(len(rows) + 2)] == [None, *rows, None]
    for after in range(len(rows) + 2):
        assert table.page(after, 1 << 30, 20) == rows[after : after + 20]
    assert table.page(1, 1, 20) == [b"first"]


def test_a_chain_keeps_little_but_what_is_new_in_each_row():
    rng = random.Random(1)
    names_and_keys = rng.randbytes(300)
    db, _ = filled(chain([names_and_keys + rng.randbytes(64) for _ in range(5000)]))
    count, size = db.execute("SELECT max(last), sum(length(block)) FROM packed_things").get
    assert count > 2700 and size / count < 80
