"""When a process is deaf to its clients."""

import asyncio

import pytest

from efface.server.http.pacing import Pacer
from tests.http.wire import search, until

BEAT_S, CROWD, CONNECTIONS = 0.01, 16, 100


@pytest.mark.parametrize(("connections", "at_once"), [(100, 1), (100, 3), (CROWD, CROWD), (100, 60)])
def test_a_few_requests_or_clients_that_all_wait_start_no_beat(connections, at_once):
    pacer = Pacer(BEAT_S)
    assert not any(pacer.rest_s(2 * BEAT_S * n, at_once, connections) for n in range(20))


def test_a_crowd_keeps_the_beat_going_and_it_stops_after_them():
    pacer = Pacer(BEAT_S)
    assert {pacer.rest_s(BEAT_S * n, CROWD, CONNECTIONS) for n in range(20)} == {BEAT_S}
    assert [pacer.rest_s(BEAT_S * n, 0, CONNECTIONS) for n in range(20, 25)] == [BEAT_S] * 3 + [0, 0]
    assert pacer.rest_s(BEAT_S * 25, CROWD, CONNECTIONS) == BEAT_S


def test_one_quick_client_among_idle_ones_is_hardly_slowed():
    pacer, now_s, requests, each_s = Pacer(BEAT_S), 0.0, 0, BEAT_S / 20
    while now_s < 10:
        now_s += each_s + pacer.rest_s(now_s, 1, CONNECTIONS)
        requests += 1
    assert requests > 0.9 * 10 / each_s


async def test_between_beats_no_client_is_heard_and_the_loop_runs_on(site, monkeypatch):
    await site.start()
    wire, rests = await site.connect(), [3600.0]
    monkeypatch.setattr(Pacer, "rest_s", lambda *_: rests.pop() if rests else 0.0)
    assert (await wire.ask(search())).status == 200
    wire.send(search())
    await asyncio.sleep(0.05)
    assert len(site.service.calls) == 1
    site.server._clients._beat.cancel()
    site.server._clients._read()  # the next beat, which is the last
    await until(lambda: len(site.service.calls) == 2)
    assert [(await wire.reply()).status, (await wire.ask(search())).status] == [200, 200]
