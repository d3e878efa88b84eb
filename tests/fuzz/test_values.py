"""Small encoded values are read as they were written or refused, with the error that their callers expect."""

import contextlib

import pytest
from hypothesis import given
from hypothesis import strategies as st

from efface.base.errors import Refused, Unavailable
from efface.base.sealing import Sealer
from efface.cluster.control import commands as c
from efface.cluster.control.store import Tip
from efface.cluster.etcd import keys
from efface.engine.lineage import encoding
from efface.server.fence import decode_seen, encode_seen
from efface.server.front import number_in
from efface.server.previewing import _key_in
from efface.shard.jobs.calls import Ticket
from tests.fuzz.damage import damaged, fuzz, in_memory_of

SEALER = Sealer(b"s" * 32)
TICKET = Ticket(1, 2, 3, bytes(16), False, 1)
ENTRY = c.encode(c.Entry(c.FORMAT, 7, bytes(32), 1, 2, [c.Erase(bytes(16), b"t", bytes(32), bytes(2), "case", "me")]))


@fuzz
@given(damaged(*(encoding.encode(range(5, 5 + 40 * gap, gap)) for gap in (1, 100, 1000, 1 << 20, 1 << 40))))
def test_lineage(encoded):
    with in_memory_of(), contextlib.suppress(ValueError):
        assert len(encoding.decode(encoded)) <= 8 * len(encoded)


@fuzz
@given(damaged(ENTRY, ENTRY.replace(b"\x96\x01", b"\x97\x01", 1) + b"\x91\x00"))
def test_log_entries(raw):
    with in_memory_of(), contextlib.suppress(ValueError, RecursionError):
        entry = c.decode(raw)
        assert c.decode(c.encode(entry)) == entry


@fuzz
@given(damaged(keys.pack(Tip(7, bytes(32)), ENTRY)))
def test_values_in_etcd(value):
    with in_memory_of(), contextlib.suppress(Unavailable):
        assert keys.unpack(value) == (Tip(7, bytes(32)), ENTRY)


@fuzz
@given(damaged(TICKET.seal(SEALER).encode()).map(lambda raw: raw.decode("latin-1")) | st.text())
def test_job_tokens(token):
    with contextlib.suppress(ValueError):
        assert Ticket.open(SEALER, token) == TICKET


@fuzz
@given(damaged(encode_seen(bytes(16), {0: 1 << 33, 70: 5}).encode()).map(lambda raw: raw.decode("latin-1")) | st.text())
def test_seen_tokens(token):
    with contextlib.suppress(Refused):
        assert all(0 <= seqno < 1 << 64 for seqno in decode_seen(bytes(16), token).values())


def test_a_sealed_name_is_no_job_token():
    with pytest.raises(ValueError, match="not a job"):
        Ticket.open(SEALER, SEALER.seal_name("acme").hex())


@fuzz
@given(damaged(b"123456789012345678", b"ab" * 20).map(lambda raw: raw.decode(errors="replace")) | st.text())
def test_cursors(cursor):
    with contextlib.suppress(Refused):
        assert 0 <= number_in(cursor) < 1 << 63
    with contextlib.suppress(Refused):
        assert len(_key_in(cursor, b"\xab" * 16)) == 16
