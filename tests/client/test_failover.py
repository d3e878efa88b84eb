"""Retries, failover, routing and batching, against scripted nodes."""

import asyncio
import base64
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext
from types import SimpleNamespace
from unittest.mock import patch

import numpy as np
import pytest

from efface import AsyncClient, Client
from efface.base import latency
from efface.client import PartlyRefused, Refused, Unavailable, encoding, session
from efface.client.node_health import NodeHealth

HITS = {"hits": [], "partial": False, "cached": False}


def problem(status):
    return status, {"error": {"code": "nope", "message": "it went wrong"}}


def stored(request):
    return 200, {"results": [{"id": r["id"], "status": "stored", "version": 1} for r in request.body["records"]]}


def records(*ids):
    return [{"id": name, "subjects": ["u"], "chunks": [{"text": str(number)}]} for number, name in enumerate(ids)]


def sent(scripted):
    return [[record["id"] for record in request.body["records"]] for request in scripted.requests]


def search_until(client, holds):
    """A node gets calls only once it has answered a probe, which runs in the background."""
    deadline = time.monotonic() + 60
    while not holds():
        assert client.search("t", "x").hits == []
        assert time.monotonic() < deadline


@pytest.fixture
def equally_quick(monkeypatch):
    """For a test that counts requests. On a busy machine a sound node would get hedged, probed and passed over."""
    monkeypatch.setattr(latency, "LEAST_HEDGE_S", 600)
    monkeypatch.setattr(latency, "NEAR_S", 600)


@pytest.mark.parametrize(
    "fault",
    [
        problem(503),
        problem(429),
        (502, "a proxy"),
        (200, {}),
        b"",
        b"garbage\r\n",
        b"HTTP/1.1 200 OK\r\ncontent-le",
        None,
    ],
)
def test_a_bad_node_is_passed_over(node, connect, monkeypatch, fault):
    monkeypatch.setattr("efface.client.calls.READ_PATIENCE_S", 0.2)
    bad, good = node(lambda _: fault), node(lambda _: (200, HITS))
    client = connect(urls=[bad.url, good.url], token="t")
    search_until(client, lambda: bad.requests)


@pytest.mark.usefixtures("equally_quick")
def test_a_node_that_hung_up_is_left_alone_for_a_while(node, connect, monkeypatch):
    monkeypatch.setattr("efface.client.node_health.SHUN_S", 600)
    bad, good = node(lambda _: b""), node(lambda _: (200, HITS))
    client = connect(urls=[bad.url, good.url], token="t")
    with patch.object(NodeHealth, "shun", autospec=True, side_effect=NodeHealth.shun) as shun:
        search_until(client, lambda: shun.called)  # the loss of a kept connection is not yet the node's fault
    asked = len(bad.requests)
    assert asked <= 2  # on the connection that its probe left open, and on a new one
    for _ in range(6):
        client.search("t", "x")
    assert len(bad.requests) == asked


def test_no_call_goes_to_a_silent_node_until_it_answers_a_probe(node, connect, monkeypatch):
    monkeypatch.setattr("efface.client.node_health.CONNECT_TIMEOUT_S", 0.5)
    monkeypatch.setattr("efface.client.node_health.PROBE_GAP_S", 0)
    silent, good = node(lambda _: (200, HITS)), node(lambda _: (200, HITS))
    silent.frozen = True
    client = connect(urls=[silent.url, good.url], token="t")
    search_until(client, lambda: silent.probes >= 2)
    assert silent.requests == []
    silent.frozen = False
    search_until(client, lambda: silent.requests)


@pytest.mark.usefixtures("equally_quick")
def test_when_many_nodes_fall_silent_one_erasure_finds_out_and_does_not_wait_out_its_patience(
    node, connect, monkeypatch
):
    def answer(request):
        if request.path.endswith("/near"):
            return 200, {"near": [[]]}
        return 200, {"erasures": [{"id": "e", "state": "blocked"}]} if "erasures" in request.path else HITS

    monkeypatch.setitem(session.Session.call.__kwdefaults__, "patience_s", 3600)
    *zone, survivor = nodes = [node(answer) for _ in range(5)]
    client = connect(urls=[each.url for each in nodes], token="t")
    search_until(client, lambda: all(each.requests for each in nodes))
    for each in nodes:
        each.requests.clear()
        each.frozen = each is not survivor
    for _ in range(10):
        assert client.erase("t", "u").ids == ["e"]
    assert sum(len(each.requests) for each in zone) == 1


@pytest.mark.parametrize("tenant", ["new", "t"])
def test_a_write_leaves_a_silent_node_and_does_not_wait_out_its_patience(node, connect, monkeypatch, request, tenant):
    """The route of `t` is asked for, which may find the silence first. A new tenant's is not."""

    def answer(request):
        return stored(request) if "records" in request.path else (200, HITS)

    monkeypatch.setitem(session.Session.call.__kwdefaults__, "patience_s", 3600)
    if tenant == "new":
        request.getfixturevalue("equally_quick")
    silent, _ = nodes = [node(answer), node(answer)]
    client = connect(urls=[each.url for each in nodes], token="t")
    search_until(client, lambda: all(each.requests for each in nodes))
    silent.requests.clear()
    silent.frozen = True
    for name in "abcd":
        assert [result.status for result in client.put_records(tenant, records(name))] == ["stored"]
    if tenant == "new":
        assert ["seen" in request.body for request in silent.requests] == [True]
    else:
        assert ["seen" in request.body for request in silent.requests if "records" in request.path] in ([], [True])


def test_a_slow_call_is_not_sent_again_while_its_node_answers_probes(node, connect, monkeypatch):
    def answer(_):
        probes = sum(each.probes for each in nodes)
        while sum(each.probes for each in nodes) < probes + 6:
            time.sleep(0.01)
        return 200, {"erasures": [{"id": "e", "state": "blocked"}]}

    nodes = [node(answer), node(answer)]
    connect(urls=[each.url for each in nodes], token="t").erase("t", "u", near="ignore")
    assert sum(len(each.requests) for each in nodes) == 1


def test_a_refusal_is_never_repeated(node, connect):
    scripted = node(lambda _: problem(400))
    with pytest.raises(Refused, match="it went wrong") as raised:
        connect(urls=[scripted.url], token="t").search("t", "x")
    assert (raised.value.status, raised.value.code, len(scripted.requests)) == (400, "nope", 1)


def test_it_gives_up_and_names_the_node_and_the_cause(node, connect):
    scripted = node(lambda _: problem(503))
    with pytest.raises(Unavailable, match=f"{scripted.url}: it went wrong"):
        connect(urls=[scripted.url], token="t", retry_s=0.1).search("t", "x")


def test_connections_are_kept_and_a_closed_one_is_replaced_without_a_retry(node, connect):
    body = b'{"hits":[],"partial":false,"cached":false}'
    closing = b"HTTP/1.1 200 OK\r\ncontent-length: %d\r\n\r\n%b" % (len(body), body)
    answers = iter([(200, HITS), (200, HITS), closing, (200, HITS)])
    scripted = node(lambda _: next(answers))
    client = connect(urls=[scripted.url], token="t", retry_s=0)
    for _ in range(4):
        client.search("t", "x")
    assert scripted.connections == 2


def test_a_partial_search_is_tried_elsewhere_and_returned_if_none_does_better(node, connect):
    partial, whole = node(lambda _: (200, HITS | {"partial": True})), node(lambda _: (200, HITS))
    client = connect(urls=[partial.url, whole.url], token="t")
    assert not any(client.search("t", "x").partial for _ in range(4))
    partial = node(partial.answer)  # the first client's hedges may still be on their way
    assert connect(urls=[partial.url], token="t").search("t", "x").partial
    assert len(partial.requests) == session.PARTIAL_ATTEMPTS


def test_a_hedges_partial_reply_does_not_count_as_that_of_a_slow_node_with_a_whole_one(node, connect):
    partial, whole = nodes = [node(lambda _: (200, HITS)) for _ in range(2)]
    client = connect(urls=[partial.url, whole.url], token="t")
    with patch.object(latency, "NEAR_S", 600):
        search_until(client, lambda: all(each.requests for each in nodes))
        partial.answer = lambda _: (200, HITS | {"partial": True})
        whole.answer = lambda _: time.sleep(0.1) or (200, HITS)
        assert not any(client.search(tenant, "x").partial for tenant in "abcdefgh")


def test_only_unavailable_items_are_sent_again_and_results_keep_their_order(node, connect):
    def answer(request):
        status, reply = stored(request)
        if len(reply["results"]) == 3:
            reply["results"][0]["status"], reply["results"][1]["status"] = "unavailable", "erased"
        return status, reply

    scripted = node(answer)
    results = connect(urls=[scripted.url], token="t").put_records("t", records("a", "b", "c"))
    assert [(result.id, result.status) for result in results] == [("a", "stored"), ("b", "erased"), ("c", "stored")]
    assert sent(scripted) == [["a", "b", "c"], ["a"]]


def test_an_item_that_stays_unavailable_raises(node, connect):
    scripted = node(lambda _: (200, {"results": [{"id": "a", "status": "unavailable"}]}))
    with pytest.raises(Unavailable, match="still unavailable"):
        connect(urls=[scripted.url], token="t", retry_s=0.1).put_records("t", records("a"))


@pytest.mark.parametrize(("status", "is_stored"), [(429, True), (503, False)])
def test_a_write_outlasts_a_crowd_and_not_an_outage(node, connect, monkeypatch, status, is_stored):
    clock = SimpleNamespace(monotonic=lambda: 10.0 * len(scripted.requests))
    monkeypatch.setattr(session, "time", clock)
    scripted = node(lambda request: problem(status) if len(scripted.requests) < 5 else stored(request))
    with nullcontext() if is_stored else pytest.raises(Unavailable):
        connect(urls=[scripted.url], token="t", retry_s=15).put_records("t", records("a"))


def test_batches_are_cut_by_count_by_size_and_at_a_repeated_id(node, connect):
    scripted = node(stored)
    client = connect(urls=[scripted.url], token="t")
    client.put_records("t", iter(records(*map(str, range(2001)))))
    client.put_records("t", records("a", "b", "a"))
    text = "x" * (encoding.BATCH_BYTES // 3)
    client.put_records("t", [{"id": name, "subjects": ["u"], "chunks": [{"text": text}]} for name in "xyz"])
    assert [len(ids) for ids in sent(scripted)] == [1000, 1000, 1, 2, 1, 2, 1]


@pytest.mark.usefixtures("equally_quick")
@pytest.mark.parametrize("takes_progress", [True, False], ids=["this release", "an earlier one"])
def test_calls_go_to_the_tenants_replicas_and_never_to_an_unlisted_url(node, connect, takes_progress):
    def answer(request):
        if request.method == "GET" and request.path.endswith("?progress=false") != takes_progress:
            return problem(400)
        return 200, HITS if request.method == "POST" else {"shards": 1, "dim": 2, "urls": [replica.url, unlisted.url]}

    replica, other, unlisted = node(answer), node(answer), node(answer)
    client = connect(urls=[replica.url, other.url], token="t")
    search_until(client, lambda: replica.requests and len(replica.requests + other.requests) > 10)
    other.requests.clear()
    for _ in range(10):
        client.search("t", "x")
    assert other.requests == unlisted.requests == []
    replica.answer = lambda _: b""
    assert client.search("t", "x").hits == []


@pytest.mark.parametrize(("status", "raised"), [(400, PartlyRefused), (401, Unavailable)])
def test_a_refusal_after_some_of_a_batch_was_stored_does_not_say_that_nothing_changed(node, connect, status, raised):
    def answer(request):
        if request.body.get("check") or len(ids := [record["id"] for record in request.body["records"]]) > 1:
            return (413, "too large") if len(request.body["records"]) > 1 else (200, {"results": []})
        return stored(request) if ids == ["a"] else problem(status)

    with pytest.raises(raised, match="taken effect"):
        connect(urls=[node(answer).url], token="t").put_records("t", records("a", "b"))


def test_a_time_out_ends_the_connections_that_were_idle_meanwhile(node):
    """A balancer has forgotten them all, with no reset."""
    together, forgotten = threading.Barrier(4), set()

    def answer(request):
        if request.body["text"] == "before":
            forgotten.add(threading.current_thread())
            together.wait()
        elif threading.current_thread() in forgotten:
            return None
        return 200, HITS

    async def search_with_asyncio(url):
        async with AsyncClient(urls=[url], token="t") as client:
            await asyncio.gather(*(client.search("t", "before") for _ in range(4)))
            await client.search("t", "after")

    asyncio.run(search_with_asyncio((first := node(answer)).url))
    with Client(urls=[(second := node(answer)).url], token="t") as client, ThreadPoolExecutor(4) as threads:
        list(threads.map(client.search, "tttt", ["before"] * 4))
        client.search("t", "after")
    assert [[r.body["text"] for r in each.requests].count("after") for each in (first, second)] == [2, 2]


def test_a_404_from_something_else_is_not_taken_for_an_erased_record(node, connect):
    with pytest.raises(Refused, match="other than an efface node"):
        connect(urls=[node(lambda _: (404, "no")).url], token="t").get_record("t", "r")


def test_numpy_vectors_travel_as_base64_float32(node):
    scripted = node(lambda _: (200, HITS))
    with Client(urls=[scripted.url], token="t") as client:
        client.search("t", vector=np.array([1.0, 9.0, 2.0])[::2])
        with pytest.raises(ValueError, match="one dimension"):
            client.search("t", vector=np.ones((2, 2)))
    assert base64.b64decode(scripted.requests[0].body["vector"]) == np.array([1, 2], "<f4").tobytes()


@pytest.mark.parametrize("bad", ["", ["a", "b"], None, 7])
def test_a_bad_target_stops_the_erasure_before_anything_is_sent(node, connect, bad):
    scripted = node(lambda _: problem(400))
    with pytest.raises((TypeError, ValueError)):
        connect(urls=[scripted.url], token="t").erase("t", *map(str, range(10_001)), bad)
    assert scripted.requests == []


async def test_a_cancelled_call_cannot_answer_the_next(node):
    scripted = node(lambda request: None if request.body["text"] == "slow" else (200, HITS))
    async with AsyncClient(urls=[scripted.url], token="t") as client:
        slow = asyncio.create_task(client.search("t", "slow"))
        while not scripted.requests:
            await asyncio.sleep(0.01)
        slow.cancel()
        await asyncio.wait([slow])
        await client.search("t", "quick")
    assert scripted.connections == 2


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        ({}, "give the path"),
        ({"config": "absent.toml"}, "cannot read absent.toml"),
        ({"urls": ["host:7700"], "token": "t"}, "not a node's URL"),
        ({"urls": ["http://127.0.0.1:1"], "token": "t\r\nx: y"}, "line break"),
        ({"urls": ["https://127.0.0.1:1"], "token": "t", "ca": "absent.pem"}, "cannot load the CA"),
    ],
)
def test_bad_settings_name_their_cause(arguments, message):
    with pytest.raises(ValueError, match=message):
        Client(**arguments)


def test_both_clients_have_the_same_calls():
    def calls(client):
        return {name for name in dir(client) if not name.startswith("_")}

    assert calls(Client) == calls(AsyncClient)


def test_servers_do_not_import_the_client_and_the_client_does_not_import_numpy():
    script = "import sys, efface; assert 'efface.client' not in sys.modules\n"
    script += "efface.Client; assert 'numpy' not in sys.modules"
    assert subprocess.run([sys.executable, "-c", script], check=False).returncode == 0


@pytest.mark.parametrize("fault", [problem(503), None], ids=["503", "silence"])
def test_a_wait_for_an_erasure_ends_on_time_while_no_node_can_answer(node, connect, monkeypatch, fault):
    monkeypatch.setitem(session.Session.call.__kwdefaults__, "patience_s", 3600)
    blocked = 200, {"erasures": [{"id": "e" * 32, "state": "blocked"}]}
    scripted = node(lambda request: blocked if request.method == "POST" else fault)
    with pytest.raises(TimeoutError, match="1 of 1 erasures are blocked"):
        connect(urls=[scripted.url], token="t", retry_s=3600).erase("t", "u").wait(0.2)
