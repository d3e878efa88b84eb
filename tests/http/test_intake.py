"""However the bytes are split, and whichever heads are already known, the same requests come out."""

from collections import deque
from itertools import pairwise

from hypothesis import given, settings
from hypothesis import strategies as st

from efface.server.http.capacity import Capacity
from efface.server.http.exchange import ServerState
from efface.server.http.intake import Intake
from efface.server.http.router import Router
from tests.http.wire import Recorder, erasure, request, search

ROUTER = Router({})
PIECES = [
    search(),
    search("b"),
    search(token="read"),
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


class Forgetful(dict):
    def __setitem__(self, key, value):
        pass


def parse(server_state, reads):
    arrived = deque()
    intake = Intake(server_state, arrived, lambda: None)
    for data in reads:
        intake.feed(data)
    return [(getattr(e.match, "status", e.match), e.token, bytes(e.body)) for e in arrived], intake.ended


@settings(max_examples=500, deadline=None)
@given(st.lists(st.sampled_from(PIECES) | st.binary(max_size=3), max_size=8), st.sets(st.integers(0, 800), max_size=4))
def test_the_parser_alone_agrees(pieces, cuts):
    stream = b"".join(pieces)
    plain, primed = ServerState(Recorder(), ROUTER, Capacity()), ServerState(Recorder(), ROUTER, Capacity())
    plain.known_heads = Forgetful()
    for piece in [*PIECES, stream]:
        parse(primed, [piece])
    assert primed.known_heads
    reads = [stream[start:stop] for start, stop in pairwise([0, *sorted(cuts), None])]
    assert parse(primed, reads) == parse(primed, pieces) == parse(plain, [stream])
