"""One sick node costs the client's reads almost nothing, and the client does not add to an overload."""

import asyncio
import itertools
import socket
import threading
import time

import pytest

from efface import AsyncClient, Client
from efface.base import latency
from efface.client import Refused, Unavailable, attempts, routing, session, turns
from tests.client.test_failover import HITS, problem, records, search_until


@pytest.fixture
def even_turns(monkeypatch):
    """Or on a busy machine, one scripted node would by chance seem slower than another."""
    monkeypatch.setattr(latency, "NEAR_S", 0.2)


def cluster(node, connect, count=2):
    nodes = [node(lambda _: (200, HITS)) for _ in range(count)]
    client = connect(urls=[each.url for each in nodes], token="t")
    search_until(client, lambda: all(each.requests for each in nodes))
    for each in nodes:
        each.requests.clear()
    return client, nodes


def test_a_read_that_hangs_is_answered_by_another_node(node, connect, monkeypatch):
    """The node answers probes, so nothing but a hedge ends the wait."""
    monkeypatch.setattr("efface.client.calls.READ_PATIENCE_S", 3600)
    client, (stuck, _) = cluster(node, connect)
    stuck.answer = lambda _: None
    search_until(client, lambda: sum(request.method == "POST" for request in stuck.requests) >= 3)


def test_a_hedge_that_fails_does_not_end_the_first_try(node, connect):
    hedged = threading.Event()

    def answer(request):
        if request.body is None:
            return problem(404)
        if sum(r.method == "POST" for each in nodes for r in each.requests) > 1:
            hedged.set()
            return problem(503)
        assert hedged.wait(60)
        time.sleep(0.05)
        return 200, HITS | {"cached": True}

    client, nodes = cluster(node, connect)
    nodes[0].answer = nodes[1].answer = answer
    assert client.search("new", "x").cached


def test_a_blocking_read_leaves_a_node_that_does_not_pick_up(node, monkeypatch, even_turns):
    client, (deaf, _) = cluster(node, Client)
    dial, dialled, done = socket.create_connection, threading.Event(), threading.Event()

    def hang(address, *arguments):
        if address[1] == deaf.server_port:
            dialled.set()
            done.wait()
        return dial(address, *arguments)

    monkeypatch.setattr(socket, "create_connection", hang)
    client.close()
    search_until(client, dialled.is_set)
    done.set()
    client.close()


def test_a_node_that_answers_slowly_or_with_503_gets_few_reads(node, connect):
    for sickness in lambda _: time.sleep(0.3) or (200, HITS), lambda _: problem(503):
        client, (sick, _, _) = cluster(node, connect, 3)
        sick.answer = sickness
        search_until(client, lambda sick=sick: len(sick.requests) >= 12 or time.sleep(0.002))
        sick.requests.clear()
        for _ in range(300):
            client.search("t", "x")
        assert len(sick.requests) <= 30


def test_a_node_that_is_not_ready_is_used_only_if_none_is(node, connect):
    unready, ready = node(lambda _: (200, HITS)), node(lambda _: (200, HITS))
    unready.ready = False
    client = connect(urls=[unready.url, ready.url], token="t")
    search_until(client, lambda: ready.requests)
    unready.requests.clear()
    search_until(client, lambda: unready.probes >= 2)
    assert unready.requests == []
    unready.ready = True
    search_until(client, lambda: unready.requests)
    unready.ready = ready.ready = False
    assert connect(urls=[unready.url, ready.url], token="t").search("t", "x").hits == []


def test_a_node_that_has_failed_a_call_is_still_probed_once_it_answers_well(node, connect, even_turns, monkeypatch):
    monkeypatch.setattr(latency, "LEAST_HEDGE_S", 0.3)  # so that no chance delay causes a probe
    client, (sick, _) = cluster(node, connect)
    sick.answer, probes = lambda _: problem(503), sick.probes
    search_until(client, lambda: sick.probes > probes)
    sick.answer, probes = lambda _: (200, HITS), sick.probes
    search_until(client, lambda: sick.probes > probes + 2)


def test_when_all_nodes_are_slow_few_reads_are_sent_twice(node, connect, monkeypatch):
    monkeypatch.setattr(attempts, "SAVED_TRIES", 4)
    monkeypatch.setattr(latency, "LONGEST_HEDGE_S", latency.LEAST_HEDGE_S)  # so that only the budget holds them back
    client, nodes = cluster(node, connect)
    nodes[0].answer = nodes[1].answer = lambda _: time.sleep(0.04) or (200, HITS)
    for _ in range(40):
        client.search("t", "x")
    assert 40 < sum(request.method == "POST" for each in nodes for request in each.requests) <= 40 + 4 + 4


@pytest.mark.parametrize("overload", ["late", "shed"])
def test_overloaded_replicas_are_not_asked_again_through_other_nodes(node, connect, monkeypatch, overload):
    def answer(request):
        if request.method != "POST":
            return 200, {"shards": 1, "dim": 2, "urls": [each.url for each in replicas]}
        if request.body["text"] == "heavy" and overload == "late":
            time.sleep(0.3)
        elif request.body["text"] == "heavy" and next(tries) % 4:
            return problem(429)
        return 200, HITS

    monkeypatch.setattr(latency, "LONGEST_HEDGE_S", latency.LEAST_HEDGE_S)
    # This is what a crowded machine would cause.
    monkeypatch.setattr("efface.client.node_health.NodeHealth.doubt", lambda *_: None)
    client, (*replicas, other) = cluster(node, connect, 3)
    tries = itertools.count(1)
    for each in *replicas, other:
        each.answer = answer
    for _ in range(2 * routing.CALLS_BEFORE_LOOKUP):
        client.search("routed", "x")
    for _ in range(3):
        client.search("routed", "heavy")
    heavy = [sum((r.body or {}).get("text") == "heavy" for r in each.requests) for each in (*replicas, other)]
    assert min(heavy[:2]) >= 3 and not heavy[2]


def test_when_all_nodes_fail_a_call_pauses_before_it_tries_the_next(node, connect, monkeypatch):
    monkeypatch.setattr(session, "SAVED_TRIES", 2)
    nodes, pauses = [node(lambda _: problem(503)) for _ in range(5)], []

    async def pause(_, count):
        pauses.append(count)

    monkeypatch.setattr(session.Session, "pause", pause)
    client = connect(urls=[each.url for each in nodes], token="t", retry_s=0)
    with pytest.raises(Unavailable):
        client.cluster()
    assert len(pauses) == sum(len(each.requests) for each in nodes) - 1 - 2


async def test_writes_that_hang_keep_no_read_waiting(node, monkeypatch):
    monkeypatch.setattr(turns, "AT_ONCE", 2)
    scripted = node(lambda request: None if "records" in request.path else (200, HITS))
    async with AsyncClient(urls=[scripted.url], token="t") as client:
        writes = [asyncio.create_task(client.put_records("t", records("a"))) for _ in range(4)]
        while len(scripted.requests) < 2:
            await asyncio.sleep(0.01)
        await asyncio.wait_for(client.search("t", "x"), 10)
        for write in writes:
            write.cancel()
        await asyncio.wait(writes)


async def test_the_searches_of_a_lost_shard_keep_no_other_tenants_waiting(node, monkeypatch):
    monkeypatch.setattr(turns, "AT_ONCE", 4)
    monkeypatch.setattr("efface.client.calls.READ_PATIENCE_S", 1.5)
    nodes = [node(lambda request: None if "lost" in request.path else (200, HITS)) for _ in range(3)]
    async with AsyncClient(urls=[each.url for each in nodes], token="t") as client:
        lost = [asyncio.create_task(client.search("lost", "x")) for _ in range(100)]
        await asyncio.sleep(5)
        asked = sum(len(each.requests) for each in nodes)
        async with asyncio.timeout(10):
            for _ in range(100):
                await client.search("sound", "x")
        assert asked < 30
        assert sum(any("sound" in request.path for request in each.requests) for each in nodes) > 1
        for search in lost:
            search.cancel()
        await asyncio.wait(lost)


@pytest.mark.parametrize("hanging", ["search", "records", "scan"])
async def test_an_erasure_waits_behind_no_other_kind_of_call(node, monkeypatch, hanging):
    monkeypatch.setattr(turns, "AT_ONCE", 2)
    monkeypatch.setattr("efface.client.calls.READ_PATIENCE_S", 3600)
    scripted = node(lambda request: None if hanging in request.path else problem(403))
    async with AsyncClient(urls=[scripted.url], token="t") as client:
        start = {
            "search": lambda: client.search("t", "x"),
            "records": lambda: client.put_records("t", records("a")),
            "scan": lambda: client.scan_page("t"),
        }[hanging]
        others = [asyncio.create_task(start()) for _ in range(4)]
        while len(scripted.requests) < 2:
            await asyncio.sleep(0.01)
        with pytest.raises(Refused):
            await client.erase("t", "ada")
        assert sum(hanging in request.path for request in scripted.requests) == 2
        for other in others:
            other.cancel()
        await asyncio.wait(others)


async def test_a_node_that_answers_only_probes_cannot_take_all_the_turns_of_writes(node, monkeypatch, even_turns):
    monkeypatch.setattr(turns, "AT_ONCE", 16)
    monkeypatch.setattr(routing, "CROWDED", 4)
    monkeypatch.setitem(session.Session.call.__kwdefaults__, "patience_s", 3600)
    stuck = node(lambda request: None if "records" in request.path else problem(404))
    sound = node(lambda _: problem(403))

    def writes_at(*nodes):
        return sum("records" in request.path for each in nodes for request in each.requests)

    async with AsyncClient(urls=[stuck.url, sound.url], token="t") as client:
        writes = []
        while len(writes) < 60 or writes_at(stuck) < 4:
            hung = writes_at(stuck)
            writes.append(write := asyncio.create_task(client.put_records("t", records("a"))))
            while not write.done() and writes_at(stuck) == hung:
                await asyncio.sleep(0.001)
            assert writes_at(stuck) <= 4
        for write in writes:
            write.cancel()
        await asyncio.gather(*writes, return_exceptions=True)


async def test_a_write_waits_for_the_probe_of_a_node_in_doubt_rather_than_join_a_crowd(node, monkeypatch):
    monkeypatch.setattr(routing, "CROWDED_WAIT_S", 30)
    scripted = [node(lambda _: problem(403)) for _ in range(2)]
    async with AsyncClient(urls=[each.url for each in scripted], token="t") as client:
        router, _ = client._session._routing()
        (crowded, free), node_health = router.nodes, router._node_health
        router.under_way["write"][crowded].update(range(routing.CROWDED))
        for _ in range(4):
            node_health.doubt(time.monotonic())
            node_health.heard(crowded)
            assert await router.choose(None, (), "write") is free
