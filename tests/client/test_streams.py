"""Both clients put searches that overlap on a stream, and fall back to plain HTTP."""

import asyncio
import math
import os
import threading
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta
from types import SimpleNamespace
from unittest.mock import patch

import numpy as np
import pytest

from efface import AsyncClient, Client
from efface.api import stream as wire
from efface.base.backlog import LATE_S
from efface.client import Chunk, Record, Refused, streams
from efface.client.attempts import Attempts
from efface.client.searches import Search
from efface.client.stream import Stream
from tests.cluster.live import own_cluster, within
from tests.proxies import KINDS, proxy

COUNT = 24
VECTORS = np.eye(COUNT)


def fill(client, tenant):
    records = (Record(f"r{n}", [f"p{n}"], [Chunk(f"word{n}", VECTORS[n])], meta={"n": n}) for n in range(COUNT))
    client.put_records(tenant, records)
    assert within(60, lambda: all(len(client.search(tenant, vector=[1] * COUNT, k=99).hits) == COUNT for _ in range(9)))


def kinds_of_search(n):
    vector = VECTORS[n]
    return [
        {"text": f"word{n}"},
        {"vector": vector},
        {"vector": vector.tolist(), "text": f"word{n}"},
        {"vector": tuple(vector * 1e300), "with_meta": True},
        {"vector": [1] * COUNT, "subject": f"p{n}"},
        {"vector": np.ones(COUNT, "<f4").tobytes(), "meta": {"n": n}, "kinds": ["chunk"]},
    ]


class Crowd:
    """Makes many searches at once through one client, and sees which of them go on a stream."""

    def __init__(self, kind, monkeypatch):
        self._kind, self._runner, self._threads = kind, asyncio.Runner(), ThreadPoolExecutor(16)
        self.streamed, send = [], Stream.send
        monkeypatch.setattr(Stream, "send", lambda *given: self.streamed.append(given[0]) or send(*given))

    def connect(self, *given, **named):
        self.client = self._kind(*given, **named)

    def search(self, tenant, searches):
        """Each one's first record, or its refusal."""

        async def on_the_loop():
            calls = (self.client.search(tenant, **each) for each in searches)
            return await asyncio.gather(*calls, return_exceptions=True)

        if self._kind is Client:
            calls = [self._threads.submit(self.client.search, tenant, **each) for each in searches]
            ends = [call.exception() or call.result() for call in calls]
        else:
            ends = self._runner.run(on_the_loop())
        return [(end.status, end.code, end.message) if isinstance(end, Refused) else end.hits[0].record for end in ends]

    def finds_all(self, tenant):
        """Returns whether all went on a stream."""
        self.streamed.clear()
        asked = [(f"r{n}", each) for n in range(COUNT) for each in kinds_of_search(n)]
        assert self.search(tenant, [each for _, each in asked]) == [record for record, _ in asked]
        return len(self.streamed) >= len(asked)

    def close(self):
        self.client.close() if self._kind is Client else self._runner.run(self.client.close())
        self._runner.close()
        self._threads.shutdown()


@pytest.fixture(params=[Client, AsyncClient])
def crowd(request, monkeypatch):
    yield (crowd := Crowd(request.param, monkeypatch))
    crowd.close()


@pytest.fixture
def admin(cluster, tenant):
    with Client(cluster.client_toml) as client:
        fill(client, tenant)
        yield client


def test_a_cursor_from_plain_http_goes_on_over_a_stream(cluster, admin, crowd, tenant):
    crowd.connect(cluster.client_toml)
    assert within(60, lambda: crowd.finds_all(tenant))
    vector = list(range(COUNT))
    cursor = admin.search(tenant, vector=vector, k=3, paged=True).next
    crowd.streamed.clear()
    assert set(crowd.search(tenant, [{"vector": vector, "cursor": cursor}] * 30)) == {f"r{COUNT - 4}"}
    assert crowd.streamed


def test_every_kind_of_search_and_every_refusal_is_as_over_plain_http(cluster, admin, crowd, tenant):
    issued = admin.create_token("read", tenant=tenant)
    crowd.connect(cluster.client_toml, token=issued.token)
    wrong = [{}, {"vector": [1.0]}, {"vector": np.zeros(COUNT)}, {"vector": b"12345"}, {"vector": np.ones(5000)}]
    wrong += [{"text": "w", "k": 0}, {"text": "w" * 70_000}, {"vector": VECTORS[0], "model": "m"}, {"vector": []}]
    with patch.object(Attempts, "_hedge", return_value=False):  # a hedge overlaps its search, and so opens a stream
        plain = [crowd.search(tenant, [each])[0] for each in wrong]
    assert not crowd.streamed and {status for status, _, _ in plain} == {400, 409}
    assert within(60, lambda: crowd.finds_all(tenant))
    assert crowd.search(tenant, wrong) == plain
    assert {end[0] for end in crowd.search("another", [{"text": "w"}] * 9)} == {403}
    admin.erase(tenant, "p0")
    assert "r0" not in crowd.search(tenant, [{"vector": VECTORS[0]}] * 30)
    admin.revoke_token(issued.id)
    crowd.streamed.clear()
    assert {end[0] for end in crowd.search(tenant, [{"text": "word1"}] * 30)} == {401} and crowd.streamed


def test_a_token_expires_for_prepared_searches_on_a_stream_that_is_open(cluster, admin, crowd, tenant):
    expiry = datetime.now(UTC) + timedelta(seconds=10)
    crowd.connect(cluster.client_toml, token=admin.create_token("read", expires_at=expiry.isoformat()).token)
    random, served_on = np.random.default_rng(), set()
    while True:
        crowd.streamed.clear()
        is_late = datetime.now(UTC) > expiry + timedelta(milliseconds=1)
        ends = crowd.search(tenant, [{"vector": VECTORS[0] + random.normal(size=COUNT) / 100} for _ in range(30)])
        if is_late:
            break
        served_on.update(crowd.streamed if set(ends) == {"r0"} else ())
    assert {end[0] for end in ends} == {401} and served_on.intersection(crowd.streamed)


@pytest.mark.parametrize("kind", KINDS)
def test_behind_a_proxy_searches_stay_plain_http(cluster, admin, crowd, tenant, tmp_path, kind):
    with proxy(kind, cluster.urls[0], tmp_path) as front:
        crowd.connect(urls=[front.url], token=cluster.token)
        assert not any(crowd.finds_all(tenant) or crowd.streamed for _ in range(3))
        assert wire.PATH not in front.log.read_text()


def test_a_stream_that_is_declined_fails_no_search(cluster, admin, crowd, tenant, monkeypatch):
    monkeypatch.setattr(wire, "UPGRADE", b"")
    crowd.connect(cluster.client_toml, retry_s=0)
    assert not any(crowd.finds_all(tenant) or crowd.streamed for _ in range(3))


def test_streams_use_tls_and_the_loss_of_a_node_fails_no_search(crowd, tenant, tmp_path):
    with own_cluster(tmp_path, 3, tls=True) as (nodes, client):
        fill(client, tenant)
        crowd.connect(nodes.client_toml)
        assert within(60, lambda: crowd.finds_all(tenant))
        assert all(stream._transport.get_extra_info("ssl_object") for stream in crowd.streamed)
        (killing := threading.Thread(target=nodes.kill, args=[0])).start()
        assert within(60, lambda: crowd.finds_all(tenant) and not killing.is_alive())


@pytest.mark.filterwarnings("ignore:.*fork")
def test_a_forked_child_leaves_its_parents_stream_alone_and_closing_ends_the_thread(
    cluster, admin, tenant, monkeypatch
):
    crowd, threads = Crowd(Client, monkeypatch), set(threading.enumerate())
    crowd.connect(cluster.client_toml)
    assert within(60, lambda: crowd.finds_all(tenant))
    used = set(crowd.streamed)
    if not (child := os.fork()):
        try:
            with crowd.client as client:
                found = client.search(tenant, "word3").hits[0].record
            os._exit(found != "r3")
        finally:
            os._exit(2)
    assert os.waitpid(child, 0)[1] == 0
    crowd.finds_all(tenant)
    assert all(stream.is_open for stream in used)
    crowd.close()
    assert within(60, lambda: "efface-streams" not in {each.name for each in set(threading.enumerate()) - threads})


async def test_a_caller_that_gives_up_cancels_its_search_and_no_other_gets_its_reply(
    cluster, admin, tenant, monkeypatch
):
    cancelled, cancel = [], Stream.cancel
    monkeypatch.setattr(Stream, "cancel", lambda *given: cancelled.append(given) or cancel(*given))
    async with AsyncClient(cluster.client_toml) as client, asyncio.timeout(60):
        while len(cancelled) < 50:
            calls = [asyncio.create_task(client.search(tenant, f"word{n}")) for n in range(COUNT)]
            await asyncio.sleep(0)
            for call in calls[1::2]:
                call.cancel()
            assert [(await call).hits[0].record for call in calls[::2]] == [f"r{n}" for n in range(0, COUNT, 2)]


@pytest.mark.parametrize(("pause_s", "flags"), [(0.0001, wire.HURRIED), (0.001, 0)])
async def test_only_callers_that_ask_again_at_once_are_hurried(monkeypatch, pause_s, flags):
    async def answer(*_):
        clock.now_s += 0.005

    clock, search, shared = SimpleNamespace(now_s=0.0), Search(b"t", b"{}", b""), streams.Streams(print)
    monkeypatch.setattr(streams, "time", SimpleNamespace(monotonic=lambda: clock.now_s))
    for _ in range(200):
        clock.now_s += pause_s
        await shared.search(SimpleNamespace(search=answer), search, 1, None)
    assert search.flags == flags


async def test_another_stream_is_opened_before_a_full_serving_process_would_refuse(monkeypatch):
    async def open_one(_):
        return SimpleNamespace(is_open=True, oldest_s=math.inf)

    chores, clock = [], SimpleNamespace(now_s=0.0)
    monkeypatch.setattr(streams, "time", SimpleNamespace(monotonic=lambda: clock.now_s))
    monkeypatch.setattr(Stream, "open", open_one)
    (shared := streams.Streams(chores.append)).want("node")
    await chores.pop()()
    first, clock.now_s = shared.to("node"), 1.0
    assert shared.to("node") is first and not chores
    first.oldest_s = clock.now_s - LATE_S
    assert shared.to("node") is first
    await chores.pop()()
    assert shared.to("node") is not first
