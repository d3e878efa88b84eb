"""An asynchronous client whose callers give up: it neither reconnects for each nor serves the stalest first."""

import asyncio
import contextlib
import threading

import pytest

from efface import AsyncClient
from efface.base.errors import Overloaded
from efface.client import turns


async def test_a_call_that_is_given_up_costs_no_connection_and_answers_no_later_one(node):
    arrived, thawed = threading.Semaphore(0), threading.Semaphore(0)

    def answer(request):
        arrived.release()
        thawed.acquire()
        return 200, {"hits": [], "partial": False, "cached": request.body["k"] == 2}

    scripted = node(answer)
    async with AsyncClient(urls=[scripted.url], token="t") as client:
        for _ in range(5):
            call = asyncio.create_task(client.search("t", text="stale", k=1))
            await asyncio.to_thread(arrived.acquire)
            call.cancel()
            thawed.release(2)
            with contextlib.suppress(asyncio.CancelledError):
                await call
            assert (await client.search("t", text="fresh", k=2)).cached
            arrived.acquire()
    assert scripted.connections <= 3


async def test_a_queue_that_moves_keeps_its_order_and_one_that_stands_serves_the_newest(monkeypatch):
    monkeypatch.setattr(turns, "AT_ONCE", 1)
    for standing_s, expected in (1e9, [0, 1, 2]), (-1.0, [2, 1, 0]):
        monkeypatch.setattr(turns, "STANDING_S", standing_s)
        queue, order = turns.Turns(), []

        async def call(number, queue=queue, order=order):
            await queue.take()
            order.append(number)
            queue.give_back()

        await queue.take()
        calls = [asyncio.create_task(call(number)) for number in range(3)]
        await asyncio.sleep(0)
        queue.give_back()
        await asyncio.gather(*calls)
        assert order == expected


async def test_the_queue_is_bounded_and_a_turn_that_comes_to_a_cancelled_call_passes_on(monkeypatch):
    monkeypatch.setattr(turns, "AT_ONCE", 1)
    monkeypatch.setattr(turns, "WAITING", 2)
    monkeypatch.setattr(turns, "STANDING_S", 1e9)
    queue = turns.Turns()
    await queue.take()
    oldest, cancelled, last = (asyncio.create_task(queue.take()) for _ in range(3))
    with pytest.raises(Overloaded, match="more than 2 calls wait"):
        await oldest
    queue.give_back()
    cancelled.cancel()
    await last
    assert cancelled.cancelled()


async def test_callers_that_never_give_up_do_not_keep_the_oldest_waiting(monkeypatch):
    monkeypatch.setattr(turns, "AT_ONCE", 1)
    monkeypatch.setattr(turns, "STANDING_S", -1.0)
    queue, served = turns.Turns(), []

    async def caller(number):
        while len(served) < 100:
            await queue.take()
            served.append(number)
            await asyncio.sleep(0)
            queue.give_back()

    await asyncio.gather(*map(caller, range(10)))
    assert set(served[:50]) == set(range(10))
