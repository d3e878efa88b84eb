"""However the bytes are split, and whichever heads are already known, the same requests come out."""

from collections import deque
from itertools import pairwise

from hypothesis import given, settings
from hypothesis import strategies as st

from efface.server.http.capacity import Capacity
from efface.server.http.exchange import ServerState
from efface.server.http.intake import Intake, lone_search
from efface.server.http.known_heads import KnownHeads
from efface.server.http.router import Router
from tests.http.wire import Recorder, erasure, request, search

ROUTER = Router({})
PIECES = [
    search(),
    search("b"),
    search(token="read"),
    search("longer", headers=["Efface-Recent: 12"]),
    erasure(),
    search(headers=["Connection: close"]),
    search(headers=["Connection: Upgrade", "Upgrade: h2c"]),
    request("POST", "/v1/snapshots"),
    request("GET", "/v1/whoami"),
    request("POST", "/v1/tenants/t/records", search()),
    request("POST", "/v1/jobs/lease", headers=["Transfer-Encoding: chunked"]) + b"2\r\n{}\r\n0\r\n\r\n",
    search().replace(b"\r\n", b"\n"),
    search()[:30],
    search()[:-3],
    b"\r\n",
]


class Forgetful(KnownHeads):
    def remember(self, *_):
        pass


def parse(server_state, reads):
    arrived = deque()
    intake = Intake(server_state, arrived, lambda: None)
    for data in reads:
        intake.feed(data)
    return [(getattr(e.match, "status", e.match), e.token, e.recent, bytes(e.body)) for e in arrived], intake.ended


@settings(max_examples=500, deadline=None)
@given(st.lists(st.sampled_from(PIECES) | st.binary(max_size=3), max_size=8), st.sets(st.integers(0, 800), max_size=4))
def test_the_parser_alone_agrees(pieces, cuts):
    stream = b"".join(pieces)
    plain, primed = ServerState(Recorder(), ROUTER, Capacity()), ServerState(Recorder(), ROUTER, Capacity())
    plain.known_heads = Forgetful()
    for piece in [*PIECES, stream]:
        parse(primed, [piece])
    assert primed.known_heads.whole
    reads = [stream[start:stop] for start, stop in pairwise([0, *sorted(cuts), None])]
    assert parse(primed, reads) == parse(primed, pieces) == parse(plain, [stream])


def lone(server_state, data):
    found = lone_search(server_state, None, data)
    return found and (found.match, found.token, found.recent, found.body)


def test_a_search_needs_no_parser_once_its_tenant_and_its_sender_have_each_been_seen():
    def asked(tenant, text, recent):
        return request("POST", f"/v1/tenants/{tenant}/search", {"text": text}, headers=[f"Efface-Recent: {recent}"])

    server_state = ServerState(Recorder(), ROUTER, Capacity())
    parse(server_state, [asked("t", "a", "x"), asked("u", "a", "y")])
    match = ROUTER.find(b"POST", b"/v1/tenants/t/search")
    assert lone(server_state, asked("t", "longer", "y")) == (match, b"admin", b"y", b'{"text": "longer"}')
    assert not lone(server_state, asked("v", "a", "x")) and not lone(server_state, asked("t", "a", "z"))


LINES = [b"Content-Length: 13", b"content-length: 9", b"X-Length: 13", b"X-Length: 9", b"Content-Length: 130", b"A: b"]
LINES += [b"Content-L", b"Content-Length: 13 ", b"Content-Length:13", b"Transfer-Encoding: chunked", b"Expect: a"]
SEARCHES = st.builds(
    lambda lines, size: b"\r\n".join([b"POST /v1/tenants/t/search HTTP/1.1", *lines, b"", b"x" * size]),
    st.lists(st.sampled_from(LINES), max_size=2),
    st.sampled_from([0, 9, 13, 130]),
)


@settings(max_examples=500, deadline=None)
@given(st.lists(SEARCHES, min_size=4, max_size=20))
def test_a_search_that_skips_the_parser_is_what_the_parser_would_make_of_it(searches):
    server_state = ServerState(Recorder(), ROUTER, Capacity())
    for data in searches:
        parse(server_state, [data])
    for data in searches:
        if found := lone(server_state, data):
            assert parse(ServerState(Recorder(), ROUTER, Capacity()), [data]) == ([found], False)
