"""The beat, on a clock that moves only while the process rests."""

import asyncio

import pytest

from efface.server.http import pacing

BEAT_S, CROWD = 1.0, 16


class Process:
    def __init__(self, monkeypatch, connections=100, woken_after_s=BEAT_S):
        self.now_s, self.rests, self._woken_after_s = 0.0, 0, woken_after_s
        monkeypatch.setattr(pacing, "monotonic", lambda: self.now_s)
        self.pacer = pacing.Pacer(BEAT_S, self._rest, range(connections))

    def _rest(self, timeout_s):
        self.now_s += min(timeout_s, self._woken_after_s)
        self.rests += 1

    async def answer(self, at_once):
        sent = []
        for number in range(at_once):
            self.pacer.send_soon(lambda number=number: sent.append(number))
        await asyncio.sleep(0)
        assert sent == list(range(at_once))

    async def take_up(self, at_once):
        """When each of so many requests is taken up."""
        taken_s = []
        self.pacer.held += [lambda: taken_s.append(self.now_s)] * at_once
        for _ in range(100):
            if taken_s:
                break
            await asyncio.sleep(0)
        return taken_s


async def settle():
    for _ in range(200):
        await asyncio.sleep(0)


@pytest.mark.parametrize(("connections", "at_once"), [(100, 1), (100, 6), (CROWD, CROWD), (100, 60)])
async def test_a_lone_request_or_clients_that_all_wait_start_no_beat(monkeypatch, connections, at_once):
    process = Process(monkeypatch, connections)
    await process.answer(at_once)
    await settle()
    assert not process.rests


async def test_a_crowd_keeps_the_beat_going_and_it_stops_after_them(monkeypatch):
    process = Process(monkeypatch)
    await process.answer(CROWD)
    for beat in range(1, 20):
        assert await process.take_up(CROWD) == [beat * BEAT_S] * CROWD
    await settle()
    assert not process.pacer.beats_left
    rests = process.rests
    await settle()
    assert process.rests == rests


async def test_the_last_beat_leaves_no_request_behind(monkeypatch):
    process = Process(monkeypatch)
    await process.answer(CROWD)
    while process.pacer.beats_left:
        assert await process.take_up(1)
    assert not process.pacer.held


async def test_being_woken_does_not_bring_the_beat_forward(monkeypatch):
    process = Process(monkeypatch, woken_after_s=BEAT_S / 4)
    await process.answer(CROWD)
    assert await process.take_up(1) == [BEAT_S]
    assert process.rests == 4


async def test_a_process_does_not_rest_while_its_loop_has_work(monkeypatch):
    process = Process(monkeypatch)
    await process.answer(CROWD)
    for _ in range(100):
        process.now_s += BEAT_S / 1000
        await asyncio.sleep(0)
    assert not process.rests
