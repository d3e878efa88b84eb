"""A body that holds too much is refused before its objects are built, and one that holds just enough is not."""

import json
import tracemalloc

import pytest

from efface.api import limits
from efface.base.errors import Refused
from efface.server.http.router import Router

MANY = 600_000
RECORD = b'{"id":"r","subjects":["u"]'
RECORDS = b"[" + b",".join([RECORD + b"}"] * MANY) + b"]"


def decode(path, body):
    return Router({}).find(b"POST", b"/v1/" + path).decode(body)


def write(fields):
    return b'{"records":[%b},%b,%b}]}' % (RECORD, RECORD, fields)


OVERSIZED = {
    "records": (b"tenants/t/records", lambda: b' {"records":%b}' % RECORDS, "<= 1000 - at `$.records`"),
    "given twice": (b"tenants/t/records", lambda: b'{"records":%b,"records":[]}' % RECORDS, "twice - at `$`"),
    "cut short": (b"tenants/t/records", lambda: b'{"records":%b' % RECORDS, "not valid JSON"),
    "meta": (
        b"tenants/t/records",
        lambda: write(b'"meta":{%b}' % b",".join(b'"%d":0' % n for n in range(MANY))),
        "`meta` is larger than 65536 bytes - at `$.records[1].meta`",
    ),
    "vector": (
        b"tenants/t/records",
        lambda: write(b'"chunks":[{"text":"","vector":[%b1]}]' % (b"1.5," * 2 * MANY)),
        "<= 4096 - at `$.records[1].chunks[0].vector`",
    ),
    "targets": (
        b"tenants/t/erasures",
        lambda: b'{"targets":[%b{}]}' % (b'{"subject":"u"},' * MANY),
        "<= 10000 - at `$.targets`",
    ),
}


@pytest.mark.parametrize("name", OVERSIZED)
def test_it_is_refused_with_its_place_in_little_more_memory_than_its_bytes(name):
    path, build, message = OVERSIZED[name]
    body = build()
    with pytest.raises(Refused):
        decode(path, body)  # makes the decoders
    tracemalloc.start()
    try:
        with pytest.raises(Refused) as refused:
            decode(path, body)
        peak_bytes = tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()
    assert refused.value.status == 400 and message in refused.value.message
    assert peak_bytes < 2 * len(body) + limits.MIB


def test_a_dense_body_at_the_limits_is_decoded():
    chunks = [{"text": ",[{" * 100, "vector": [0.5] * 64}] * limits.CHUNKS
    meta = {"a": [[]] * (limits.META_BYTES - 10)}
    records = [{"id": "r", "subjects": ["u"]}] * (limits.BATCH - 1)
    body = json.dumps({"records": [*records, records[0] | {"chunks": chunks, "meta": meta}]}, indent=2).encode()
    request = decode(b"tenants/t/records", body + b" " * limits.MIB)
    assert (len(request.records), len(request.records[-1].chunks)) == (limits.BATCH, limits.CHUNKS)
