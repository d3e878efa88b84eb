"""Every request is settled exactly once, whatever its node does."""

import asyncio
import time

import pytest

from efface.bench import connections
from efface.bench.connections import TIMED_OUT, Call, LeastBusyPool, Pool
from efface.client.access import find_nodes
from tests.fakes.proofs import proof_reply

CALLS = 40


async def greets(reader, writer):
    writer.write(proof_reply(await reader.readuntil(b"\r\n\r\n")))
    await reader.readuntil(b"\r\n\r\n")
    writer.write(b"HTTP/1.1 200 OK\r\ncontent-length: 0\r\n\r\n")


async def answers(reader, writer):
    await greets(reader, writer)
    while request := await reader.readline():
        writer.write(b"HTTP/1.1 200 OK\r\ncontent-length: %d\r\n\r\n%b" % (len(request), request[:1]))
        await asyncio.sleep(0.001)
        writer.write(request[1:])


async def hangs_up(reader, writer):
    await greets(reader, writer)
    await reader.readline()
    writer.close()


async def stays_silent(reader, writer):
    await greets(reader, writer)
    await reader.read()


async def is_loading(reader, writer):
    writer.write(proof_reply(await reader.readuntil(b"\r\n\r\n")))
    status = 503 if b"/readyz" in await reader.readuntil(b"\r\n\r\n") else 200
    writer.write(b"HTTP/1.1 %d X\r\ncontent-length: 0\r\n\r\n" % status)
    await reader.read()


async def is_frozen(reader, writer):
    await reader.read()


async def outcomes(behaviours, route, kind=Pool, lanes=2):
    servers = [await asyncio.start_server(behaviour, "127.0.0.1") for behaviour in behaviours]
    urls = [f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}" for server in servers]
    settled = []
    pool = kind(
        find_nodes(None, urls, "token", None), [route], lambda call, *reply: settled.append((call.request, *reply))
    )
    keepers = pool.keep_connected([lanes] * len(urls))
    await asyncio.sleep(0.1)
    for number in range(CALLS):
        pool.send(Call(b"%02d\n" % number, 0, time.monotonic()))
        while kind is LeastBusyPool and len(settled) < number:
            await asyncio.sleep(0.001)
    while len(settled) < CALLS:
        await asyncio.sleep(0.01)
        pool.sweep()
    for keeper in keepers:
        keeper.cancel()
    for server in servers:
        server.close()
    return sorted(settled)


@pytest.mark.parametrize("behaviour", [hangs_up, is_frozen])
async def test_a_node_that_hangs_up_or_only_accepts_connections_is_passed_over(monkeypatch, behaviour):
    monkeypatch.setattr(connections, "TIME_OUT_S", 60)
    assert await outcomes([behaviour, answers], [0, 1]) == [(b"%02d\n" % n, 200, b"%02d\n" % n) for n in range(CALLS)]


@pytest.mark.parametrize("behaviour", [stays_silent, hangs_up, is_frozen])
async def test_requests_that_no_node_answers_time_out(monkeypatch, behaviour):
    monkeypatch.setattr(connections, "TIME_OUT_S", 0.3)
    assert await outcomes([behaviour], [0]) == [(b"%02d\n" % n, TIMED_OUT, b"") for n in range(CALLS)]


async def test_a_node_that_does_not_answer_gets_no_second_request_while_another_is_less_busy():
    settled = await outcomes([answers, stays_silent], [0, 1], LeastBusyPool, lanes=8)
    assert [status for _, status, _ in settled].count(200) >= CALLS - 1


async def test_the_least_busy_node_is_not_one_that_is_still_loading():
    settled = await outcomes([answers, is_loading], [0, 1], LeastBusyPool)
    assert {status for _, status, _ in settled} == {200}
