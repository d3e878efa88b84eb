"""The transport under a connection, with and without TLS."""

import asyncio
import socket
import ssl

import pytest

from efface.api import limits
from efface.base.config.layout import init_cluster
from efface.base.config.pki import public_context
from efface.server.http.connection import Connection
from tests.http.wire import request, search, until


@pytest.fixture
def contexts(tmp_path):
    """The server's and the client's."""
    (config,) = init_cluster(tmp_path / "c", ["127.0.0.1:27000"], 1, {})
    return public_context(config.folder), ssl.create_default_context(cafile=config.folder / "ca.pem")


@pytest.mark.parametrize("tls", [False, True])
async def test_a_large_body_and_a_large_last_reply_arrive_whole(site, contexts, tls, caplog):
    await site.start(contexts[0] if tls else None)
    reply = bytes(range(256)) * (limits.MIB // 16)
    site.service.write_records = lambda *_: reply
    body = b'{"records": [' + b" " * (8 * limits.MIB) + b"]}"
    wire = await site.connect(contexts[1] if tls else None)
    assert (await wire.ask(request("POST", "/v1/tenants/t/records", body, headers=["Connection: close"]))).body == reply
    assert await wire.is_closed()
    await until(lambda: not site.server._clients._watched)
    assert not caplog.records


async def test_all_the_records_of_one_read_are_decrypted(site, contexts):
    await site.start(contexts[0])
    wire = await site.connect(contexts[1])
    for byte in search() * 3:
        wire.send(bytes([byte]))
    assert [(await wire.reply()).status for _ in range(3)] == [200] * 3
    wire.writer.close()
    await until(lambda: not site.server._connections)


@pytest.mark.parametrize("sent", [b"", b"\x16\x03\x01", search()], ids=["silence", "half a hello", "plain HTTP"])
async def test_a_handshake_that_fails_or_never_ends_costs_its_connection(site, contexts, sent, caplog):
    await site.start(contexts[0], request_s=0.05)
    reader, writer = await asyncio.open_connection("127.0.0.1", site.server.port)
    writer.write(sent)
    assert b"HTTP" not in await reader.read()
    writer.close()
    await until(lambda: not site.server._connections)
    assert not site.service.calls and not caplog.records


async def test_more_sockets_than_one_turn_reads_are_all_served(site):
    await site.start()
    clients = [socket.create_connection(("127.0.0.1", site.server.port)) for _ in range(300)]
    await until(lambda: len(site.server._connections) == len(clients))
    for client in clients:
        client.sendall(search())
    await until(lambda: site.server.reply_counts() == {("search", 200): len(clients)})
    for client in clients:
        client.close()


async def test_a_bug_closes_its_own_connection_and_logs_nothing_of_the_request(site, monkeypatch, caplog):
    received = Connection.data_received
    monkeypatch.setattr(
        Connection, "data_received", lambda c, data: {}[data] if b"ada@x" in data else received(c, data)
    )
    doomed, sound = await site.connect(), await site.connect()
    doomed.send(search("ada@x"))
    assert (await sound.ask(search())).status == 200
    assert await doomed.is_closed()
    assert "KeyError" in caplog.text and "ada@x" not in caplog.text


async def test_no_connection_gets_bytes_that_another_has_left_in_the_buffers_of_tls(site, contexts):
    await site.start(contexts[0])
    sound = await site.connect(contexts[1])
    for left in b"\x17\x03\x03\x00\x40half", b"\x17\x03\x03\x00\x20" + b"x" * 200, b"GET / HTTP/1.1\r\n\r\n" * 9:
        for tls in contexts[1], None:
            other = await site.connect(tls)
            await until(lambda: len(site.server._connections) == 2)
            if tls:
                assert (await other.ask(search())).status == 200
            with other.writer.get_extra_info("socket").dup() as raw:
                raw.send(left)
            assert [(await sound.ask(search())).status for _ in range(2)] == [200] * 2
            other.writer.transport.abort()
            await until(lambda: len(site.server._connections) == 1)
    assert not site.server._clients.incoming.pending + site.server._clients.outgoing.pending
