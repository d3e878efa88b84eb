import asyncio

import pytest

from efface.api import pacing


@pytest.fixture
def rests(monkeypatch):
    rests = []
    monkeypatch.setattr(pacing.time, "sleep", rests.append)
    return rests


async def answer(pacer, at_once):
    sent = []
    for number in range(at_once):
        pacer.send_soon(lambda number=number: sent.append(number))
    for _ in range(200):
        await asyncio.sleep(0)
    assert sent == list(range(at_once))


async def test_a_lone_client_never_waits_for_a_beat(rests):
    pacer = pacing.Pacer(beat_s=3600, crowd=3)
    for _ in range(20):
        await answer(pacer, 1)
    assert not rests


async def test_a_crowd_starts_the_beat_and_it_stops_after_them(rests):
    pacer = pacing.Pacer(beat_s=3600, crowd=3)
    await answer(pacer, 3)
    beats = len(rests)
    await answer(pacer, 1)
    assert len(rests) == beats > 0


async def test_a_process_with_no_time_to_spare_does_not_rest(rests):
    await answer(pacing.Pacer(beat_s=0, crowd=3), 50)
    assert not rests
