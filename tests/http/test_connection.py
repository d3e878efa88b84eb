"""HTTP/1.1 as clients really speak it, and the bounds on clients that misbehave."""

import asyncio
import json
import socket
import ssl
import struct

import pytest

from efface.api import limits
from efface.base.config.layout import init_cluster
from efface.base.config.pki import public_context
from efface.base.errors import Internal, Overloaded, Refused, Unavailable
from efface.base.read_index import ReadIndex
from tests.http.wire import GRANTS, erasure, request, search, until

RECORDS = "/v1/tenants/t/records"
QUICK = {"tick_s": 0.01}
TCP_CLOSE_WAIT = 8


def head_only(path, size, **options):
    return request("POST", path, headers=[f"Content-Length: {size}"], **options)


def padded_write(size, **options):
    return request("POST", RECORDS, b'{"records": []}'.ljust(size), **options)


def echo(site):
    site.service.search = lambda tenant, query, at: json.dumps([tenant, query.text]).encode()


async def test_a_connection_serves_many_requests_and_counts_them(site):
    wire = await site.connect()
    statuses = [(await wire.ask(data)).status for data in (search(), search(token="no"), search(), search())]
    assert statuses == [200, 401, 200, 200]
    assert site.server.reply_counts() == {("search", 200): 3, ("search", 401): 1}


async def test_pipelined_reads_run_together_and_are_answered_in_order(site):
    echo(site)
    site.service.get_record = lambda tenant, name, at: json.dumps([tenant, name]).encode()
    site.service.rounds = []
    wire = await site.connect()
    wire.send(b"".join(request("GET", f"{RECORDS}/{n:03}") if n % 2 else search(f"{n:03}") for n in range(100)))
    await until(lambda: site.running == 100)
    site.service.rounds.reverse()
    site.service.end_rounds()
    assert [json.loads((await wire.reply()).body)[1] for _ in range(100)] == [f"{n:03}" for n in range(100)]


async def test_a_pipelined_write_runs_alone(site):
    release = asyncio.Event()

    async def erase(*_):
        site.service.calls.append(("erase",))
        await release.wait()
        return b"{}"

    site.service.erase = erase
    wire = await site.connect()
    wire.send(search() + erasure() + search())
    await wire.reply()
    await site.ask(request("GET", "/v1/whoami"))
    assert [call[0] for call in site.service.calls] == ["search", "erase"]
    release.set()
    assert [(await wire.reply()).status for _ in range(2)] == [200, 200]


async def test_a_pipeline_deeper_than_the_limit_is_served(site):
    await site.start(pipeline=4)
    wire = await site.connect()
    wire.send(search() * 3000)
    assert {(await wire.reply()).status for _ in range(3000)} == {200}


async def test_a_backlog_past_its_bound_is_dropped(site):
    await site.start(pipeline=1, backlog_bytes=10_000)
    wire = await site.connect()
    wire.send(search() * 50)
    assert [(await wire.reply()).status for _ in range(2)] == [200, 429]
    assert await wire.is_closed()
    wire = await site.connect()
    wire.send(search() * 3)
    assert [(await wire.reply()).status for _ in range(3)] == [200] * 3


async def test_a_repeated_head_is_judged_afresh(site):
    wire = await site.connect()
    assert [(await wire.ask(search(token="read"))).status for _ in range(2)] == [200, 200]
    del site.service.grants[b"read"]
    assert (await wire.ask(search(token="read"))).status == 401


async def test_a_chunked_body_with_a_trailer(site):
    head = request("POST", "/v1/tenants/t/search", token="read", headers=["Transfer-Encoding: chunked"])
    reply = await site.ask(head + b'8\r\n{"text":\r\n4;x=y\r\n"a"}\r\n0\r\nAuthorization: Bearer no\r\n\r\n')
    assert reply.status == 200
    assert site.service.calls[0][2].text == "a"


async def test_continue_follows_earlier_replies(site):
    head, _, body = padded_write(100_000, headers=["Expect: 100-continue"]).partition(b"\r\n\r\n")
    wire = await site.connect()
    wire.send(search() + head + b"\r\n\r\n")
    assert [(await wire.reply()).status for _ in range(2)] == [200, 100]
    assert (await wire.ask(body)).status == 200


async def test_head_has_the_length_and_no_body(site):
    wire = await site.connect()
    wire.send(request("HEAD", "/healthz") + request("GET", "/healthz"))
    head, full = await wire.reply(head_only=True), await wire.reply()
    assert (head.status, int(head.headers["content-length"])) == (200, len(full.body))


async def test_an_offer_to_upgrade_is_declined(site):
    wire = await site.connect()
    offer = search(headers=["Connection: Upgrade, HTTP2-Settings", "Upgrade: h2c", "HTTP2-Settings: AAEAAEAA"])
    wire.send(offer * 2 + search())
    assert [(await wire.reply()).status for _ in range(3)] == [200] * 3


@pytest.mark.parametrize("data", [search(headers=["Connection: close"]), b"GET /healthz HTTP/1.0\r\n\r\n"])
async def test_a_last_request_closes(site, data):
    wire = await site.connect()
    reply = await wire.ask(data + search())
    assert (reply.status, reply.headers["connection"]) == (200, "close")
    assert await wire.is_closed()


async def test_a_client_that_has_closed_its_side_is_still_answered(site):
    wire = await site.connect()
    wire.send(search() * 2)
    wire.writer.write_eof()
    assert [(await wire.reply()).status for _ in range(2)] == [200, 200]
    assert await wire.is_closed()


UNREADABLE = {
    "not http": (b"\x16\x03\x01\x02\x00\x01", 400),
    "connect": (b"CONNECT test:1 HTTP/1.1\r\n\r\n", 400),
    "two lengths": (search(headers=["Content-Length: 1"]), 400),
    "length and chunks": (search(headers=["Transfer-Encoding: chunked"]), 400),
    "long header": (search(headers=["X: " + "x" * limits.HEAD_BYTES]), 431),
    "endless header": (b"GET / HTTP/1.1\r\nX: " + b"x" * (4 * limits.MIB), 431),
    "endless url": (b"GET /" + b"x" * (4 * limits.MIB), 431),
    "announced batch": (head_only(RECORDS, limits.BATCH_BODY_BYTES + 1), 413),
    "announced search": (head_only("/v1/tenants/t/search", limits.BODY_BYTES + 1), 413),
    "large, no token": (head_only(RECORDS, limits.MIB, token=""), 401),
    "large, wrong role": (head_only(RECORDS, limits.MIB, token="read"), 403),
    "large, no route": (head_only("/nowhere", limits.MIB), 404),
    "endless chunks": (
        request("POST", "/v1/tenants/t/search", headers=["Transfer-Encoding: chunked"])
        + (b"10000\r\n" + b" " * 0x10000 + b"\r\n") * 20,
        413,
    ),
}


@pytest.mark.parametrize("name", UNREADABLE)
async def test_an_unreadable_request_is_refused_after_earlier_replies(site, name):
    data, status = UNREADABLE[name]
    wire = await site.connect()
    assert (await wire.ask(search() + data)).status == 200
    reply = await wire.reply()
    assert (reply.status, reply.headers["connection"]) == (status, "close")
    assert reply.error["message"]
    assert await wire.is_closed()


async def test_a_client_that_sends_all_before_reading_sees_its_refusal(site):
    wire = await site.connect()
    wire.send(padded_write(32 * limits.MIB, token="no"))
    await wire.writer.drain()
    assert (await wire.reply()).status == 401


async def test_a_new_token_with_a_large_body_is_told_to_try_again(site):
    site.service.rounds = []
    wire = await site.connect()
    wire.send(padded_write(100_000, token="new"))
    await until(lambda: site.service.rounds)
    site.service.grants[b"new"] = GRANTS[b"write"]
    site.service.end_rounds()
    assert (await wire.reply()).status == 503


async def test_bodies_share_a_bound_that_erasures_are_outside(site):
    await site.start(body_bytes=150_000)
    hog = await site.connect()
    assert (await hog.ask(padded_write(100_000, headers=["Expect: 100-continue"])[:-1])).status == 100
    assert (await site.ask(padded_write(100_000))).status == 429
    targets = {"targets": [{"subject": f"person-{n}"} for n in range(8000)]}
    assert (await site.ask(request("POST", "/v1/tenants/t/erasures", targets))).status == 200
    hog.writer.write_eof()
    assert await hog.is_closed()
    assert [(await site.ask(padded_write(100_000))).status for _ in range(2)] == [200, 200]


async def test_slow_uploads_hold_only_what_they_have_sent(site):
    for _ in range(4):
        slow = await site.connect()
        head = head_only(RECORDS, limits.BATCH_BODY_BYTES).replace(b"Host:", b"Expect: 100-continue\r\nHost:")
        assert (await slow.ask(head)).status == 100
        slow.send(b" " * 64 * limits.KIB)
    assert {(await site.ask(padded_write(40_000))).status for _ in range(40)} == {200}
    assert (await site.ask(padded_write(limits.BATCH_BODY_BYTES))).status == 200


async def test_large_uploads_that_stop_near_their_end_leave_room_for_ordinary_writes(site):
    await site.start(body_bytes=4 * limits.MIB, large_body_bytes=100_000)
    uploads, room = [await site.connect() for _ in range(8)], site.server._server_state.ordinary
    for wire in uploads:
        wire.send(padded_write(limits.MIB)[:-1])
    await until(lambda: site.server.reply_counts().get(("other", 429), 0) >= 5)
    assert room.body_bytes >= limits.MIB
    assert {(await site.ask(padded_write(40_000))).status for _ in range(40)} == {200}
    for wire in uploads:
        wire.writer.transport.abort()
    await until(lambda: room.body_bytes == 4 * limits.MIB)


async def test_overload_is_refused_at_once_and_spares_erasures(site):
    await site.start(requests=2)
    site.service.rounds = []
    searcher, eraser = await site.connect(), await site.connect()
    searcher.send(search() * 2)
    await until(lambda: site.running == 2)
    for data in (search(), erasure(token="no")):
        reply = await site.ask(data)
        assert (reply.status, reply.headers["retry-after"]) == (429, "1")
    assert (await site.ask(request("GET", "/healthz"))).status == 200
    eraser.send(erasure())
    await until(lambda: len(site.service.rounds) == 2)
    assert [urgent for _, urgent in site.service.rounds] == [False, True]
    site.service.end_rounds()
    assert ((await eraser.reply()).status, (await site.ask(search())).status) == (200, 200)


async def test_a_call_that_can_do_without_a_round_still_learns_of_a_revocation(site):
    site.service.rounds = []
    asking = asyncio.ensure_future(site.ask(request("GET", "/v1/cluster")))
    await until(lambda: site.service.rounds or asking.done())
    site.service.grants.clear()
    site.service.end_rounds()
    assert (await asking).status == 401


async def test_a_failed_round_serves_nothing_but_health(site):
    site.service.when_fresh = lambda callback, *_: callback(False)
    assert (await site.ask(search())).status == 503
    assert site.service.calls == []
    assert (await site.ask(request("GET", "/v1/cluster"))).status == 200


@pytest.mark.parametrize("later", [False, True])
@pytest.mark.parametrize(
    ("error", "status"),
    [
        (Refused(409, "conflict", "no"), 409),
        (Overloaded(), 429),
        (Unavailable(), 503),
        (KeyError("ada@x"), 500),
        (Internal(), 500),
        (OSError("ada@x"), 503),
        (MemoryError(), 503),
    ],
)
async def test_errors_become_statuses_and_their_text_stays_private(site, caplog, error, status, later):
    def fail(*_):
        raise error

    async def fail_later(*_):
        fail()

    site.service.search = fail_later if later else fail
    reply = await site.ask(search())
    assert reply.status == status
    assert reply.error["code"] and reply.error["message"]
    assert "ada@x" not in caplog.text + reply.body.decode()
    assert ("KeyError" in caplog.text) == isinstance(error, KeyError)


async def test_a_slow_request_is_cut_off(site):
    await site.start(request_s=0.05, **QUICK)
    assert (await site.ask(search()[:-1])).status == 408


async def test_an_idle_connection_is_closed(site):
    await site.start(idle_s=0.05, **QUICK)
    assert await (await site.connect()).is_closed()


async def test_a_client_that_reads_nothing_stops_being_served_and_is_dropped(site):
    await site.start(pipeline=2, stall_s=0.1, **QUICK)
    site.service.search = lambda *_: site.service.calls.append("search") or b" " * limits.MIB
    wire = await site.connect()
    wire.send(search() * 200)
    await until(lambda: site.service.calls and not site.server._connections)
    assert len(site.service.calls) < 50


async def test_the_oldest_idle_connection_gives_way(site):
    await site.start(connections=2)
    site.service.rounds = []
    busy = await site.connect()
    busy.send(search())
    await until(lambda: site.service.rounds)
    idle, new = await site.connect(), await site.connect()
    assert await idle.is_closed()
    site.service.end_rounds()
    assert ((await busy.reply()).status, (await new.ask(search())).status) == (200, 200)


async def test_drain_answers_what_has_begun(site):
    await site.start(drain_s=60)
    idle, sending, waiting = [await site.connect() for _ in range(3)]
    assert (await sending.ask(search() + search()[:-1])).status == 200
    site.service.rounds = []
    waiting.send(search())
    await until(lambda: site.service.rounds)
    draining = asyncio.create_task(site.server.drain())
    assert await idle.is_closed()
    site.service.end_rounds()
    for reply in (await waiting.reply(), await sending.ask(b"}")):
        assert (reply.status, reply.headers["connection"]) == (200, "close")
    await draining


async def test_tls(site, tmp_path):
    (config,) = init_cluster(tmp_path / "c", ["127.0.0.1:27000"], 1, {})
    await site.start(tls=public_context(config.folder))
    wire = await site.connect(ssl.create_default_context(cafile=config.folder / "ca.pem"))
    assert (await wire.ask(search())).status == 200
    assert (await wire.ask(padded_write(limits.MIB, token="no"))).status == 401


@pytest.mark.parametrize("tls", [False, True])
async def test_unread_replies_are_bounded_in_bytes_and_crowd_out_no_small_one(site, tmp_path, tls):
    (config,) = init_cluster(tmp_path / "c", ["127.0.0.1:27000"], 1, {})
    await site.start(public_context(config.folder) if tls else None, reply_bytes=128 * limits.MIB)
    context = ssl.create_default_context(cafile=config.folder / "ca.pem") if tls else None
    sizes, counts = {"large": 30 * limits.MIB, "ordinary": 100_000}, site.server.reply_counts
    site.service.search = lambda _, query, at: b"x" * sizes[query.text]
    readers = [await site.connect(context) for _ in range(6)]
    for wire in readers:
        wire.send(search("large"))
    await until(lambda: sum(counts().values()) == 6)
    assert counts() == {("search", 200): 2, ("search", 429): 4}
    assert (await (await site.connect(context)).ask(search("ordinary"))).status == 200

    replies = [await wire.reply() for wire in readers]
    assert [reply.body for reply in replies if reply.status == 200] == [b"x" * sizes["large"]] * 2
    readers[0].send(search("large") * 2)
    await until(lambda: counts()["search", 200] == 5)
    readers[0].writer.transport.abort()
    await until(lambda: site.server._server_state.reply_bytes == 0)
    sizes["large"] = 130 * limits.MIB  # more than the whole allowance
    assert (await readers[1].ask(search("large"))).status == 200


@pytest.mark.parametrize("resets", [True, False], ids=["a reset", "end of input"])
async def test_a_write_whose_client_has_gone_is_dropped_and_an_erasure_is_not(site, resets, caplog):
    async def send_and_leave(data, has_arrived, resets=resets):
        wire = await site.connect()
        wire.send(data)
        await until(has_arrived)
        linger = struct.pack("ii", resets, 0)
        wire.writer.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, linger)
        wire.writer.transport.abort()
        await until(lambda: not site.server._connections)

    async def write_for_ever(*_):
        site.service.calls.append(("write_records",))
        await asyncio.Event().wait()

    site.service.write_records, site.service.rounds = write_for_ever, []
    await send_and_leave(padded_write(20), lambda: site.service.rounds)
    await send_and_leave(erasure(), lambda: len(site.service.rounds) == 2, resets=True)
    site.service.end_rounds()
    assert [call[0] for call in site.service.calls] == ["erase"]
    await send_and_leave(padded_write(20), lambda: len(site.service.calls) == 2)
    await until(lambda: site.server.reply_counts().get(("write_records", 408)) == 2)
    assert not caplog.records


async def test_a_read_ends_when_its_client_has_gone(site):
    async def list_for_ever(*_):
        site.service.calls.append(("events",))
        await asyncio.Event().wait()

    site.service.events = list_for_ever
    wire = await site.connect()
    wire.writer.write(request("GET", "/v1/events"))
    await until(lambda: site.service.calls)
    wire.writer.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    wire.writer.transport.abort()
    await until(lambda: site.server.reply_counts().get(("events", 408)))


CHANGES = {
    "a write": padded_write(20),
    "a snapshot's deletion": request("DELETE", "/v1/snapshots/s"),
    "a change of settings": request("PUT", "/v1/settings", {"snapshot_keep": 1}),
}


@pytest.mark.parametrize("change", CHANGES.values(), ids=CHANGES)
@pytest.mark.parametrize("is_read", [True, False], ids=["read", "still unread"])
async def test_a_pipelined_change_is_dropped_when_its_client_goes_while_it_waits_for_its_turn(site, change, is_read):
    site.service.rounds = []
    wire = await site.connect()
    wire.send(erasure() * 2 + change * is_read)
    await until(lambda: site.service.rounds)
    wire.send(change * (not is_read) + search())
    wire.writer.write_eof()
    [connection] = site.server._connections
    await until(lambda: has_hung_up(connection))
    assert (
        await site.ask(request("GET", "/healthz", headers=["Connection: close"]))
    ).status == 200  # a turn of reading
    site.service.end_rounds()
    await until(lambda: not site.server._connections)
    assert {call[0] for call in site.service.calls} == {"erase"}


def has_hung_up(connection):
    """By the kernel's word."""
    client = connection._transport.get_extra_info("socket")
    return client.fileno() < 0 or client.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 1)[0] == TCP_CLOSE_WAIT


@pytest.mark.parametrize("change", CHANGES.values(), ids=CHANGES)
async def test_a_change_is_dropped_whose_client_went_while_the_node_stood_still(site, change):
    await site.start()
    site.service.when_fresh = lambda callback, *_: callback(ReadIndex(1))  # as on a lone node
    with socket.create_connection(("127.0.0.1", site.server.port)) as client:
        await until(lambda: site.server._connections)
        client.sendall(change)
    await until(lambda: not site.server._connections)
    assert site.service.calls == []


async def test_with_no_idle_connection_the_token_that_holds_most_gives_way(site):
    await site.start(connections=8)

    async def upload(token):
        wire = await site.connect()
        wire.send(padded_write(100_000, token=token)[:50_000])
        await until(lambda: all(connection._is_busy() for connection in site.server._connections))
        assert (await site.ask(request("GET", "/healthz", headers=["Connection: close"]))).status == 200
        return wire

    modest, first, *_ = [await upload(token) for token in ["admin", *["write"] * 7]]
    assert (await site.ask(erasure())).status == 200
    assert await first.is_closed()
    assert (await modest.ask(padded_write(100_000)[50_000:])).status == 200


async def test_a_client_that_reads_slowly_and_steadily_gets_its_whole_reply(site):
    await site.start(stall_s=1.0, **QUICK)
    site.service.search = lambda *_: b" " * (16 * limits.MIB)
    loop, read = asyncio.get_running_loop(), 0
    with socket.socket() as client:
        client.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16 * limits.KIB)
        client.connect(("127.0.0.1", site.server.port))
        client.sendall(search(headers=["Connection: close"]))
        client.setblocking(False)
        while part := await loop.sock_recv(client, 8 * limits.KIB):
            read += len(part)
            await asyncio.sleep(0.04 if read < 600_000 else 0)
    assert read > 16 * limits.MIB


async def test_an_erasure_that_is_too_large_to_read_is_in_the_audit_trail(site):
    assert (await site.ask(head_only("/v1/tenants/t/erasures", limits.BATCH_BODY_BYTES + 1))).status == 413
    assert site.service.notes == [("admin", "erase", "t", 0, "too_large")]


async def test_an_empty_prefix_in_a_url_is_refused(site):
    reply = await site.ask(request("GET", "/v1/tenants/t/suggest?prefix="))
    assert (reply.status, reply.error["message"]) == (400, "the parameter `prefix` is empty")
