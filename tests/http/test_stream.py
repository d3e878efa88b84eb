"""The node's side of a search stream."""

import asyncio
import json
import struct
from urllib.parse import quote

import pytest

from efface.api import limits, stream
from efface.api.schemas import Grant
from efface.server.http.pacing import Pacer
from tests.http.wire import erasure, request, search, until

TEXT = b'{"text":"a"}'


class Streamed:
    def __init__(self, wire):
        self.wire = wire

    @classmethod
    async def over(cls, wire, token=b"read"):
        assert (await wire.ask(stream.opening(b"", b"Authorization: Bearer %b\r\n" % token))).status == 101
        return cls(wire)

    def send(self, number, body=TEXT, tenant=b"t", vector=b""):
        self.wire.send(stream.search_frame(number, tenant, body, vector))

    async def reply(self):
        number, status, size = stream.REPLY.unpack(await self.wire.reader.readexactly(stream.REPLY.size))
        return number, status, await self.wire.reader.readexactly(size)

    async def ask(self, *given):
        self.send(1, *given)
        return (await self.reply())[1:]


@pytest.fixture
async def streamed(site):
    return await Streamed.over(await site.connect())


def hold_searches(site):
    """Returns the list that gets each search, with the function that answers it."""
    held = []
    site.service.search_many = lambda searches, _, answer: held.extend((each, answer) for each in searches) or []
    return held


async def test_searches_share_a_round_and_each_reply_leaves_when_it_is_made(site, streamed):
    site.service.rounds, held = [], hold_searches(site)
    streamed.wire.send(b"".join(stream.search_frame(number, b"t", TEXT) for number in (7, 8, 9)))
    await until(lambda: site.running == 3 and site.service.rounds)
    assert len(site.service.rounds) == 1 and not held
    site.service.end_rounds()
    for each, answer in reversed(held):
        answer([each], [b"%d" % each.number])
        assert await streamed.reply() == (each.number, 200, b"%d" % each.number)
    assert (site.running, site.server._server_state.reply_bytes) == (0, 0)
    await site.ask(erasure())
    timed = site.server.latencies()
    assert [timed[f"efface_{name}_duration_seconds{{+Inf}}"] for name in ("search", "blocked", "write")] == [3, 1, 0]


async def test_the_replies_of_a_batch_leave_in_one_write(site, streamed):
    held, writes = hold_searches(site), []
    for number in range(50):
        streamed.send(number)
    await until(lambda: len(held) == 50)
    [peer] = site.server._connections
    peer._transport.write = writes.append
    held[0][1]([each for each, _ in held], [b"{}"] * 50)
    assert len(writes) == 1


async def test_a_frames_vector_takes_the_place_of_the_bodys(site, streamed):
    vector = struct.pack("<2f", 3, 4)
    for byte in stream.search_frame(1, "zoë/..".encode(), b"{%b}" % stream.STAND_IN, vector):
        streamed.wire.send(bytes([byte]))
        await asyncio.sleep(0)
    assert (await streamed.reply())[1] == 200
    [(_, tenant, asked, _)] = site.service.calls
    assert (tenant, asked.vector) == ("zoë/..", vector)
    assert (await streamed.ask(TEXT, b"t", bytes(stream.VECTOR_BYTES + 4)))[0] == 400


WRONG = [(b"t", body) for body in (b"", b"{", b"{}", b'{"text":"a","k":0}', b'{"txet":1}', b'{"text":"\xff"}', b"[]")]
WRONG += [(tenant, TEXT) for tenant in (b"", b"\xff", b"t" * 513, b"t" * 9000, b"other")]


@pytest.mark.parametrize(("tenant", "body"), WRONG, ids=range(len(WRONG)))
async def test_bad_input_gets_the_error_of_plain_http_and_the_stream_goes_on(site, tenant, body):
    site.service.grants[b"own"] = Grant("own", "read", "t")
    streamed = await Streamed.over(await site.connect(), b"own")
    plain = await site.ask(request("POST", f"/v1/tenants/{quote(tenant)}/search", body, "own"))
    assert plain.status in (400, 403) and await streamed.ask(body, tenant) == (plain.status, plain.body)
    assert (await streamed.ask())[0] == 200
    assert len(site.service.notes) == 2 * (plain.status == 403)


async def test_the_token_is_judged_after_each_searchs_own_round(site, streamed):
    assert (await streamed.ask())[0] == 200
    for ends_well, status in (False, 503), (True, 401):
        site.service.rounds = []
        streamed.send(1)
        await until(lambda: site.service.rounds)
        site.service.grants.pop(b"read", None)
        site.service.end_rounds(ends_well)
        assert (await streamed.reply())[1] == status


async def test_a_cancelled_search_is_not_made(site, streamed):
    site.service.rounds = []
    streamed.wire.send(stream.search_frame(1, b"t", TEXT) + stream.cancel_frame(1) + stream.cancel_frame(5))
    streamed.send(2)
    await until(lambda: site.running == 2 and site.service.rounds)
    site.service.end_rounds()
    assert sorted([(await streamed.reply())[:2] for _ in range(2)]) == [(1, 408), (2, 200)]
    assert (len(site.service.calls), site.running) == (1, 0)


async def test_only_so_many_run_at_once_and_a_full_process_refuses(site):
    await site.start(pipeline=4, requests=6)
    first, second = [await Streamed.over(await site.connect()) for _ in range(2)]
    site.service.rounds = []
    for number in range(100):
        first.send(number)
    await until(lambda: site.running == 4)
    for number in range(3):
        second.send(number)
    assert (await second.reply())[:2] == (2, 429) and site.running == 6
    site.service.end_rounds()
    assert sorted([(await first.reply())[:2] for _ in range(100)]) == [(number, 200) for number in range(100)]


@pytest.mark.parametrize("size", [16 * limits.KIB, 4 * limits.MIB])
async def test_a_client_that_does_not_read_holds_little_and_is_cut_off(site, size):
    await site.start(pipeline=4, stall_s=0.3, tick_s=0.05)
    made = []
    site.service.search_many = lambda some, _, answer: (
        made.extend(some) or answer(some, [bytes(size)] * len(some)) or []
    )
    streamed = await Streamed.over(await site.connect())
    for number in range(5000):
        streamed.send(number)
    await until(lambda: made and not site.server._connections)
    await until(lambda: (site.running, site.server._server_state.reply_bytes) == (0, 0))
    assert len(made) * size < 48 * limits.MIB


async def test_a_large_reply_arrives_whole_and_nothing_of_it_stays(site, streamed):
    site.service.search = lambda *_: b"x" * (20 * limits.MIB)
    assert await streamed.ask() == (200, b"x" * (20 * limits.MIB))
    [peer] = site.server._connections
    assert not any([peer._unread, peer._made, peer._unsent, peer._numbered, peer._transport._unsent])


async def test_a_node_that_stops_says_so_and_answers_what_has_begun(site):
    await site.start(drain_s=60)
    streamed, site.service.rounds = await Streamed.over(await site.connect()), []
    streamed.send(1)
    await until(lambda: site.service.rounds)
    draining = asyncio.create_task(site.server.drain())
    assert (await streamed.reply())[1] == stream.GO_AWAY
    site.service.end_rounds()
    assert (await streamed.reply())[:2] == (1, 200) and await streamed.wire.is_closed()
    await draining


async def test_it_is_declined_without_the_upgrade_or_behind_another_request(site):
    reply = await site.ask(request("GET", stream.PATH))
    assert (reply.status, json.loads(reply.body)["error"]["code"]) == (426, "upgrade_required")
    wire = await site.connect()
    wire.send(search() + stream.opening(b"", b""))
    assert [(await wire.reply()).status for _ in range(2)] == [200, 426]


@pytest.mark.parametrize(("flags", "counted"), [(0, (10, 4097)), (stream.HURRIED, (0, 1))])
async def test_each_search_counts_towards_a_batch_unless_it_is_hurried(streamed, monkeypatch, flags, counted):
    seen = []
    monkeypatch.setattr(Pacer, "rest_s", lambda *given: seen.append(given[2:4]) or 0.0)
    streamed.wire.send(b"".join(stream.search_frame(number, b"t", TEXT, flags=flags) for number in range(10)))
    await streamed.reply()
    assert seen == [counted]


async def test_a_recent_value_holds_for_the_searches_that_follow_it(site, streamed):
    for value in None, b"cleared", None, b"new":
        streamed.wire.send(stream.recent_frame(value) if value else b"")
        assert (await streamed.ask())[0] == 200
    assert site.service.looks == [True, False, False, True]
