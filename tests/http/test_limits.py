"""Input at each stated limit is served by a real node, and input past it is refused within a memory cap."""

import base64
import json
import resource
import struct
import uuid

import psutil
import pytest

from efface.api import limits
from efface.api.schemas import Record
from efface.node.local import LocalCluster
from tests.http.live import Caller

HEADROOM_BYTES = 1024 * limits.MIB


def record(**fields):
    return "records", {"records": [{"id": "r", "subjects": ["u"], "chunks": [{"text": "x"}]} | fields]}


def artifact(**fields):
    plain = {"id": "a", "kind": "summary", "parents": [{"record": "r"}], "text": "x"}
    return "artifacts", {"artifacts": [plain | fields]}


def names(count):
    return [f"n{n}" for n in range(count)]


def text(size):
    return "é" * (size // 2) + "x" * (size % 2)


def packed(dim):
    return base64.b64encode(struct.pack("<f", 1) * dim).decode()


def nest(depth):
    return {"a": nest(depth - 1)} if depth else 1


SIZED = {
    "id": (limits.ID_BYTES, lambda n: record(id=text(n))),
    "subject": (limits.ID_BYTES, lambda n: record(subjects=[text(n)])),
    "text": (limits.TEXT_BYTES, lambda n: record(chunks=[{"text": text(n)}])),
    "chunks": (limits.CHUNKS, lambda n: record(chunks=[{"text": "x", "vector": [1, 2]}] * n)),
    "subjects": (limits.SUBJECTS_IN_ALL, lambda n: record(subjects=names(n))),
    "phrases": (limits.PHRASES, lambda n: record(suggest=names(n))),
    "phrase": (limits.PHRASE_BYTES, lambda n: record(suggest=[text(n)])),
    "meta": (limits.META_BYTES, lambda n: record(meta={"a": text(n - 6)})),
    "meta depth": (limits.META_DEPTH, lambda n: record(meta=nest(n))),
    "version": (limits.VERSION, lambda n: record(if_version=n)),
    "list vector": (limits.DIMENSIONS, lambda n: record(chunks=[{"text": "x", "vector": [1] * n}])),
    "base64 vector": (limits.DIMENSIONS, lambda n: record(chunks=[{"text": "x", "vector": packed(n)}])),
    "records": (limits.BATCH, lambda n: ("records", {"records": [record(id=i)[1]["records"][0] for i in names(n)]})),
    "body": (limits.BATCH_BODY_BYTES, lambda n: ("records", b'{"records": []}'.ljust(n))),
    "artifacts": (limits.BATCH, lambda n: ("artifacts", {"artifacts": artifact()[1]["artifacts"] * n})),
    "parents": (limits.PARENTS, lambda n: artifact(parents=[{"record": name} for name in names(n)])),
    "kind": (limits.LABEL_BYTES, lambda n: artifact(kind=text(n))),
    "k": (limits.HITS, lambda n: ("search", {"text": "x", "k": n})),
    "candidates": (limits.HITS, lambda n: ("search", {"text": "x", "candidates": n})),
    "query": (limits.QUERY_TEXT_BYTES, lambda n: ("search", {"text": text(n)})),
    "kinds": (limits.LABELS, lambda n: ("search", {"text": "x", "kinds": names(n)})),
    "filter": (
        limits.FILTER_FIELDS,
        lambda n: ("search", {"text": "x", "filter": {"meta": dict.fromkeys(names(n), 1)}}),
    ),
    "search body": (limits.BODY_BYTES, lambda n: ("search", b'{"text": "x"}'.ljust(n))),
    "preview": (limits.TARGETS, lambda n: ("lineage", {"targets": [{"subject": name} for name in names(n)]})),
    "targets": (limits.TARGETS, lambda n: ("erasures", {"targets": [{"subject": name} for name in names(n)]})),
    "reference": (limits.REFERENCE_BYTES, lambda n: ("erasures", {"targets": [{"record": "r"}], "reference": text(n)})),
}

# Bodies whose decoded form is many times their size: what comes before, the unit that is repeated, and what ends it.
RECORD = b'{"records": [{"id": "r", "subjects": ["u"], '
SWELLING = {
    "numbers": (RECORD + b'"chunks": [{"text": "", "vector": [', b"1,", b"1]}]}]}"),
    "chunks": (RECORD + b'"chunks": [', b'{"text":""},', b'{"text":""}]}]}'),
    "lists": (RECORD + b'"meta": {"a": [', b"[[]],", b"1]}}]}"),
    "objects": (RECORD + b'"meta": {"a": [', b'{"":{"":{"":{"":0}}}},', b"1]}}]}"),
    "brackets": (RECORD + b'"meta": {"a": ', b"[", b""),
    "records": (b'{"records": [', b'{"id":"r","subjects":["u"]},', b"{}]}"),
}


@pytest.fixture(scope="module")
def capped(tmp_path_factory):
    """One node whose processes may each allocate little more than they have at the start."""
    with LocalCluster(tmp_path_factory.mktemp("capped"), nodes=1, workers=1, stores=1) as cluster:
        cluster.wait_healthy()
        children = psutil.Process(cluster.pid(0)).children(recursive=True)
        for child in children:
            cap = child.memory_info().data + HEADROOM_BYTES
            child.rlimit(resource.RLIMIT_DATA, (cap, cap))
        yield Caller(cluster)
        assert all(child.is_running() for child in children)


@pytest.mark.parametrize("name", SIZED)
def test_at_the_limit_and_past_it(capped, name):
    limit, build = SIZED[name]
    tenant = f"/v1/tenants/{uuid.uuid4().hex}"
    if build(1)[0] != "records":
        capped.ok("POST", f"{tenant}/records", record()[1])
    path, body = build(limit + 1)
    status, reply = capped.ask("POST", f"{tenant}/{path}", body)
    assert (status, json.loads(reply)["error"]["code"]) in {(400, "invalid_request"), (413, "too_large")}
    capped.ok("POST", f"{tenant}/{path}", build(limit)[1])


@pytest.mark.parametrize("name", SWELLING)
def test_a_body_that_swells_when_decoded(capped, name):
    before, unit, after = SWELLING[name]
    fitting = (limits.BATCH_BODY_BYTES - 100) // len(unit)
    by_commas = (limits.BODY_COMMAS - 10) // max(1, unit.count(b","))
    brackets = unit.count(b"[") + unit.count(b"{")
    by_brackets = (limits.BODY_BRACKETS - 10) // brackets if brackets else fitting
    for repeats in (fitting, min(fitting, by_commas, by_brackets)):
        status, reply = capped.ask("POST", "/v1/tenants/t/records", before + unit * repeats + after)
        assert status in (400, 413), reply


def test_a_meta_within_the_limit_as_json_is_taken():
    assert Record("r", ["ada"], meta={"readings": [1.5] * 16_000}).meta
    with pytest.raises(ValueError, match="larger than"):
        Record("r", ["ada"], meta={"readings": [1.5] * 17_000})
