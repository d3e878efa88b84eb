"""Whatever bytes arrive, and however they are split, a connection answers or hangs up, and no call is left waiting."""

import asyncio
import socket
from itertools import pairwise

from hypothesis import example, given
from hypothesis import strategies as st

from efface.api import stream as search_stream
from efface.base.errors import Refused, Unavailable
from efface.base.net import wire
from efface.base.net.connection import Connection as PeerConnection
from efface.base.net.handshake import Identity
from efface.base.net.listener import Listener
from efface.base.net.rpc import Call
from efface.server.http.capacity import Capacity
from efface.server.http.connection import Connection
from efface.server.http.exchange import ServerState
from efface.server.http.router import Router
from efface.server.http.stream import SWITCHED, Stream
from tests.fuzz.damage import damaged, fuzz, in_memory_of
from tests.http.wire import Recorder, erasure, request, search

NAME = "n1/log"
LISTENER, CALLER = (Identity("c", b"s" * 32, node, node.encode() * 16, None) for node in ("n1", "n2"))
cuts = st.sets(st.integers(0, 300), max_size=4)


class Pair(Call[list[tuple[int, str]]]):
    numbers: list[int]
    text: str


class Transport(asyncio.Transport):
    """Also stands in for its own socket."""

    family = socket.AF_INET

    def __init__(self, protocol):
        super().__init__({"socket": self})
        self.protocol, self.sent, self.closed = protocol, b"", False
        protocol.connection_made(self)

    def feed(self, stream, cuts=()):
        for start, stop in pairwise([0, *sorted(cuts), None]):
            if stream[start:stop] and not self.closed:
                self.protocol.data_received(stream[start:stop])

    def write(self, data):
        self.sent += data

    def close(self):
        if not self.closed:
            self.closed = True
            asyncio.get_running_loop().call_soon(self.protocol.connection_lost, None)

    def is_closing(self):
        return self.closed

    def get_write_buffer_size(self):
        return 0

    def _nothing(self, *_):
        pass

    abort = close
    setsockopt = pause_reading = resume_reading = can_write_eof = _nothing


def run(scenario):
    async def watched():
        asyncio.get_running_loop().set_exception_handler(lambda _, context: escaped.append(context))
        await scenario()
        await settle()

    escaped = []
    with in_memory_of():
        asyncio.run(watched())
    assert not escaped


async def settle():
    for _ in range(30):
        await asyncio.sleep(0)


def listen():
    calls, listener = [], Listener(NAME, LISTENER)
    listener.handle(Pair, lambda call: calls.append(call) or [])
    return Transport(listener.accept()), calls


async def call_out():
    async def dial(protocol):
        transports.append(Transport(protocol()))

    transports, link = [], PeerConnection(NAME, CALLER, dial, lambda: None)
    answer = link.call(Pair([1], "a"), 3600)
    await settle()
    return transports[0], answer, link


HELLO = wire.frame(0, wire.VERSION, bytes(wire.NONCE_BYTES))
CALL = wire.frame(1, wire.codec(Pair).code, wire.encode(Pair([1, 300], "text")))
REPLIES = [wire.frame(1, wire.OK, wire.encode([(1, "a")])), wire.frame(1, *wire.encode_failure(Refused(400, "a", "b")))]


@fuzz
@given(damaged(HELLO + wire.frame(0, wire.VERSION, CALLER.greet(b"caller", NAME, b"")) + CALL, CALL), cuts)
def test_a_stranger_reaches_no_handler(stream, cuts):
    async def scenario():
        transport, calls = listen()
        transport.feed(stream + CALL, cuts)
        assert not calls

    run(scenario)


@fuzz
@given(damaged(CALL * 2), cuts)
def test_a_listener_outlives_a_peers_bad_frames(stream, cuts):
    async def scenario():
        transport, calls = listen()
        transport.feed(HELLO)
        nonces = bytes(wire.NONCE_BYTES) + transport.sent[wire.HEADER.size :][: wire.NONCE_BYTES]
        transport.feed(wire.frame(0, wire.VERSION, CALLER.greet(b"caller", NAME, nonces)))
        transport.feed(CALL + stream, cuts)
        assert calls[0] == Pair([1, 300], "text")

    run(scenario)


@fuzz
@given(damaged(wire.frame(0, wire.VERSION, bytes(16) + LISTENER.greet(b"listener", NAME, b""))), cuts)
def test_nothing_is_sent_to_a_stranger(stream, cuts):
    async def scenario():
        transport, answer, link = await call_out()
        greeting = transport.sent
        transport.feed(stream + REPLIES[0], cuts)
        await settle()
        link.close()
        assert transport.sent == greeting
        assert isinstance(answer.exception(), Unavailable)

    run(scenario)


@fuzz
@given(damaged(*REPLIES), cuts)
@example(wire.frame(1, wire.OK, b"\x91\x92\x01\xa1\xff"), set())
def test_a_call_ends_whatever_its_reply_is(stream, cuts):
    async def scenario():
        transport, answer, link = await call_out()
        nonces = transport.sent[wire.HEADER.size :] + bytes(wire.NONCE_BYTES)
        shown = bytes(wire.NONCE_BYTES) + LISTENER.greet(b"listener", NAME, nonces)
        transport.feed(wire.frame(0, wire.VERSION, shown))
        await settle()
        transport.feed(stream, cuts)
        link.close()
        assert isinstance(answer.exception() or answer.result(), list | Refused | Unavailable)

    run(scenario)


ROUTER = Router({})
REQUESTS = [
    search() + search() + erasure(),
    search(headers=["Connection: Upgrade", "Upgrade: h2c", "Expect: 100-continue"]),
    request("CONNECT", "host:1") + search(),
    request("GET", "/v1/erasures?cursor=12&limit=5&tenant=%C3%A9") + request("HEAD", "/v1/tenants/t/records/a%2Fb"),
    request("POST", "/v1/jobs/lease", headers=["Transfer-Encoding: chunked"]) + b"2;a=b\r\n{}\r\n0\r\nX: y\r\n\r\n",
    request(
        "POST", "/v1/tenants/t/records", {"records": [{"id": "r", "subjects": [], "chunks": [], "meta": {"a": 1}}]}
    ),
]


@fuzz
@given(damaged(*REQUESTS), cuts)
def test_the_http_server_answers_or_refuses_and_gives_its_allowance_back(stream, cuts):
    async def scenario():
        server_state = ServerState(Recorder(), ROUTER, Capacity())
        transport = Transport(Connection(server_state, {}))
        transport.feed(stream, cuts)
        await settle()
        transport.close()
        await settle()
        unused = ServerState(Recorder(), ROUTER, Capacity())
        assert b"HTTP/1.1 5" not in transport.sent
        assert (server_state.ordinary, server_state.urgent, server_state.backlog_bytes) == (
            unused.ordinary,
            unused.urgent,
            0,
        )

    run(scenario)


FRAMES = st.builds(
    search_stream.search_frame,
    st.integers(0, 3),
    st.sampled_from([b"", b"t", b"\xff", b"a/b"]),
    st.sampled_from([b"", b"{", b'{"text":"a"}', b'{"vector":[1]}']),
    st.binary(max_size=9),
    st.integers(0, 0xFFFF),
)


@fuzz
@given(st.lists(FRAMES, max_size=12), st.binary(max_size=11), st.lists(st.integers(0, 300), max_size=6), st.booleans())
def test_each_search_on_a_stream_gets_one_reply_and_leaves_nothing_reserved(frames, tail, cuts, leaves_early):
    async def scenario():
        server_state = ServerState(Recorder(), ROUTER, Capacity(pipeline=3))
        transport = Transport(Stream(server_state, {}, b"read"))
        transport.feed(b"".join(frames) + tail, cuts)
        if leaves_early:
            transport.close()
        for _ in range(len(frames) + 1):
            await settle()
        replies = search_stream.Replies().feed(SWITCHED + transport.sent)
        searches = [frame for frame in frames if not search_stream.SEARCH.unpack_from(frame)[1] & search_stream.RECENT]
        assert leaves_early or len(replies) == sum(len(frame) > search_stream.SEARCH.size for frame in searches)
        assert (server_state.ordinary.requests, server_state.reply_bytes) == (server_state.capacity.requests, 0)

    run(scenario)
