"""A try's time limit is on silence, not on the whole reply."""

import asyncio

from efface.client import AsyncClient
from efface.client.pool import Connection
from tests.fakes.proofs import proof_reply

PAGE = b'{"records": [], "next": null}'


async def test_the_async_client_waits_for_a_reply_that_is_still_arriving(monkeypatch):
    """The loop's clock jumps by two seconds for each byte."""

    async def answer(reader, writer):
        writer.write(proof_reply(await reader.readuntil(b"\r\n\r\n")))
        is_scan = b"/scan" in await reader.readuntil(b"\r\n\r\n")
        scans.append(is_scan)
        head = b"HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: %d\r\n\r\n" % len(PAGE)
        for part in [head, *(bytes([byte]) for byte in PAGE)] if is_scan else [head + PAGE]:
            heard.clear()
            writer.write(part)
            await heard.wait()
            skipped_s.append(2.0 * is_scan)
            await asyncio.sleep(0.001)
        await reader.read()
        writer.close()

    def hear(connection, data):
        data_received(connection, data)
        heard.set()

    loop, skipped_s, scans, heard = asyncio.get_running_loop(), [], [], asyncio.Event()
    clock, data_received = loop.time, Connection.data_received
    monkeypatch.setattr(loop, "time", lambda: clock() + sum(skipped_s))
    monkeypatch.setattr(Connection, "data_received", hear)
    async with await asyncio.start_server(answer, "127.0.0.1", 0) as server:
        url = f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"
        async with AsyncClient(urls=[url], token="token", retry_s=1) as client:
            assert (await client.scan_page("t")).next is None
    assert sum(scans) == 1
