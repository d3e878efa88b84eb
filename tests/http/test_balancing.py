"""How many of a node's processes take searches, and connections on their way from one to another."""

import asyncio
import json
import ssl
from contextlib import closing

import pytest

from efface.api.stream import GO_AWAY, recent_frame, search_frame
from efface.base.config.layout import init_cluster
from efface.base.config.pki import public_context
from efface.base.counters import ServerLoad, SharedCounters
from efface.node.context import SHARED_COUNTERS_BYTES
from efface.server.http import balancing
from efface.server.http import server as http
from efface.server.http.balancing import Inbox, Siblings, Width
from efface.server.http.capacity import Capacity
from tests.http.test_stream import Streamed
from tests.http.wire import Recorder, Wire, request, search, until

PROCESSES = 8


def widths(width, rate, looks, search_s=50e-6):
    """A process costs 0.15 of a core if it searches at all."""
    found = []
    for _ in range(looks):
        searching = search_s * rate / width.value
        busy = ServerLoad(min(1.0, 0.15 + searching), rate // width.value, 0.0, min(1.0, searching))
        found.append(width.look([busy] * width.value + [ServerLoad(0.01)] * (PROCESSES - width.value)))
    return found


@pytest.mark.parametrize(("rate", "wanted"), [(100, 8), (1000, 1), (9000, 1), (12_000, 2), (40_000, 4), (120_000, 8)])
def test_it_settles_on_the_fewest_that_are_not_too_full(rate, wanted):
    assert set(widths(Width(PROCESSES), rate, 200)[25:]) == {wanted}


def test_dear_searches_are_packed_less_tightly():
    width = Width(PROCESSES)
    assert widths(width, 670, 25)[-1] == 1
    assert set(widths(width, 670, 200, search_s=0.001)[25:]) == {3}


@pytest.mark.parametrize("first", [1, PROCESSES])
def test_they_are_not_spread_so_thinly_that_none_is_batched_while_fewer_can_carry_them(first):
    (width := Width(PROCESSES)).value = first
    assert set(widths(width, 1000, 200, search_s=0.0008)[60:]) == {2}


@pytest.mark.parametrize(("rate", "search_s", "waking_s"), [(670, 0.0002, 0.0006), (1000, 0.0003, 0.0014)])
def test_cheap_searches_are_gathered_though_each_wakes_a_process_while_they_are_spread(rate, search_s, waking_s):
    width = Width(PROCESSES)
    for _ in range(2 * balancing.CALM_LOOKS):
        each = rate // width.value
        wakings = each if each < balancing.UNBATCHED else 100
        load = ServerLoad(each * search_s + wakings * waking_s, each, 0.0, each * search_s)
        width.look([load] * width.value + [ServerLoad(0.01)] * (PROCESSES - width.value))
    assert width.value == 1


def test_few_searches_are_not_gathered_on_processes_that_an_import_fills():
    width = Width(PROCESSES)
    assert {width.look([ServerLoad(0.7, 50, 0.0, 0.01)] * PROCESSES) for _ in range(50)} == {PROCESSES}


def test_it_follows_a_load_that_grows_and_narrows_only_after_a_long_calm():
    width = Width(PROCESSES)
    widths(width, 9000, 25)
    assert widths(width, 14_000, 4) == [1, 2, 2, 2]
    assert widths(width, 100_000, 1) == [PROCESSES]
    assert set(widths(width, 9000, balancing.CALM_LOOKS_AFTER_WIDENING - 1)) == {PROCESSES}
    assert widths(width, 9000, 25)[-1] == 1
    assert widths(width, 0, 1) == [PROCESSES]


@pytest.mark.parametrize(("alarm_rate", "is_glimpse"), [(6000, True), (900, False)], ids=["of a sender", "its own"])
@pytest.mark.parametrize(("rate_then", "wanted"), [(1000, 1), (30_000, PROCESSES)])
def test_it_narrows_soon_after_a_stall_unless_the_load_has_risen(alarm_rate, is_glimpse, rate_then, wanted):
    width = Width(PROCESSES)
    widths(width, 1000, 25)
    assert width.look([ServerLoad(1.0, alarm_rate)] + [ServerLoad(0.01)] * (PROCESSES - 1), is_glimpse) == PROCESSES
    widths(width, rate_then, balancing.SETTLING_LOOKS)
    assert widths(width, 1000, 2 * balancing.CALM_LOOKS)[-1] == wanted


def test_one_stalled_process_does_not_spread_the_searches_over_all():
    width = Width(PROCESSES)
    assert widths(width, 18_000, 25)[-1] == 2
    assert width.look([ServerLoad(1.0, 5000), ServerLoad(0.6, 9000)] + [ServerLoad(0.01)] * 6) == 3


class Node:
    """Two servers that share their counters. Each has a port of its own, and names itself in its replies."""

    def __init__(self):
        self.servers, self.services, self.wires = [], [], []
        self.counters, self.inboxes = (
            SharedCounters(bytearray(SHARED_COUNTERS_BYTES), 2),
            [Inbox.create(), Inbox.create()],
        )

    async def start(self, tls=None):
        for slot in range(2):
            self.services.append(service := Recorder())
            service.search = service.get_record = lambda _, asked, at, slot=slot: json.dumps(slot).encode()
            siblings = Siblings(self.counters, slot, self.inboxes)
            self.servers.append(await http.serve(service, "127.0.0.1", 0, tls, None, Capacity(drain_s=0.1), siblings))

    async def connect(self, slot, tls=None):
        self.wires.append(Wire(*await asyncio.open_connection("127.0.0.1", self.servers[slot].port, ssl=tls)))
        return self.wires[-1]

    def look(self, *busy, times=1):
        for _ in range(times):
            for server, share in zip(self.servers, busy, strict=True):
                server._balancer.look(share, 1000)

    def narrow(self):
        self.look(0.2, 0.2, times=balancing.CALM_LOOKS + 1)
        assert self.counters.width() == 1


@pytest.fixture
async def node(monkeypatch):
    node = Node()
    monkeypatch.setattr(balancing, "now_s", lambda: node.now_s)
    node.now_s = 100.0
    yield node
    for wire in node.wires:
        wire.writer.transport.abort()
    for server, inbox in zip(node.servers, node.inboxes, strict=True):
        with closing(inbox):
            await server.drain()


async def served_by(wires, data=None):
    return [json.loads((await wire.ask(data or search())).body) for wire in wires]


async def test_searching_connections_gather_unseen_and_spread_out_again(node):
    await node.start()
    *searchers, other = [await node.connect(1) for _ in range(21)]
    get = request("GET", "/v1/tenants/t/records/r")
    assert await served_by(searchers) + await served_by([other], get) == [1] * 21
    node.narrow()
    assert await served_by(searchers) + await served_by([other], get) == [0] * 20 + [1]
    node.look(1.0, 0.0)
    assert sorted(await served_by(searchers)) == [0] * 10 + [1] * 10


@pytest.mark.parametrize(("text_bytes", "slot"), [(1000, 0), (60_000, 1)])
async def test_small_writes_join_the_searches_and_an_import_stays(node, text_bytes, slot):
    await node.start()
    wire, get = await node.connect(1), request("GET", "/v1/tenants/t/records/r")
    body = {"records": [{"id": "r", "subjects": ["s"], "chunks": [{"text": "a" * text_bytes}]}]}
    assert (await wire.ask(request("POST", "/v1/tenants/t/records", body))).status == 200
    node.narrow()
    assert await served_by([wire], get) == [slot]


async def test_a_connection_moves_only_between_requests(node):
    await node.start()
    waiting, sending = await node.connect(1), await node.connect(1)
    assert json.loads((await sending.ask(search() + search()[:-1])).body) == 1
    node.services[1].rounds = []
    waiting.send(search())
    await until(lambda: node.services[1].rounds)
    node.narrow()
    node.services[1].end_rounds()
    assert [json.loads(reply.body) for reply in (await waiting.reply(), await sending.ask(b"}"))] == [1, 1]
    assert await served_by([waiting, sending]) == [0, 0]


async def test_a_process_that_has_gone_silent_is_given_nothing(node):
    await node.start()
    node.narrow()
    wire = await node.connect(1)
    assert await served_by([wire]) == [1]
    node.now_s += 2 * balancing.SILENT_S
    node.servers[1]._balancer.look(0.2, 1000)
    assert await served_by([wire]) == [1]


async def test_a_connection_that_cannot_be_handed_over_stays_and_is_served(node):
    await node.start()
    wire = await node.connect(1)
    await served_by([wire])
    node.inboxes[0].writer.close()
    node.narrow()
    assert await served_by([wire]) == [1]


async def test_a_tls_client_is_told_to_connect_again_and_then_reaches_the_other_process(node, tmp_path):
    (config,) = init_cluster(tmp_path / "c", ["127.0.0.1:27000"], 1, {})
    await node.start(public_context(config.folder))
    trust = ssl.create_default_context(cafile=config.folder / "ca.pem")
    wire = await node.connect(1, trust)
    await served_by([wire])
    node.narrow()
    reply = await wire.ask(search())
    assert (reply.body, reply.headers["connection"]) == (b"1", "close")
    assert await served_by([await node.connect(1, trust)]) == [0]


@pytest.mark.parametrize(("gap_s", "requests", "width"), [(0.01, 10, 1), (0.2, 200, 1), (0.01, 40, 1), (0.01, 60, 2)])
async def test_a_surge_is_spread_before_the_next_look_and_the_backlog_of_a_stall_is_not(node, gap_s, requests, width):
    await node.start()
    node.narrow()
    for batch in range(1, 6):
        node.servers[0]._balancer.count(batch * gap_s, requests)
    assert node.counters.width() == width


async def test_an_idle_process_passes_a_new_tls_connection_on(node, tmp_path):
    (config,) = init_cluster(tmp_path / "c", ["127.0.0.1:27000"], 1, {})
    await node.start(public_context(config.folder))
    for _ in range(balancing.CALM_LOOKS + 1):
        node.servers[0]._balancer.look(0.2, 1000)
        node.servers[1]._balancer.look(0.0, 0)
    assert await served_by([await node.connect(1, ssl.create_default_context(cafile=config.folder / "ca.pem"))]) == [0]


async def test_a_stream_moves_with_its_token_and_each_search_is_answered_once(node):
    await node.start()
    streamed, node.services[1].rounds = await Streamed.over(await node.connect(1)), []
    streamed.send(5)
    await until(lambda: node.services[1].rounds)
    node.narrow()
    node.services[1].end_rounds()
    assert [await streamed.reply(), await streamed.ask()] == [(5, 200, b"0"), (200, b"0")]
    del node.services[0].grants[b"read"]
    assert (await streamed.ask())[0] == 401


async def test_a_full_process_gives_connections_to_an_emptier_one_at_the_full_width(node):
    await node.start()
    searchers = [await node.connect(1) for _ in range(20)]
    await served_by(searchers)
    node.look(0.4, 1.0)
    assert sorted(await served_by(searchers)) == [0] * 6 + [1] * 14


async def test_a_stream_that_is_never_at_rest_moves_with_all_that_is_unanswered(node):
    await node.start()
    streamed, node.services[1].rounds = await Streamed.over(wire := await node.connect(1)), []
    frames = b"".join(search_frame(number, b"t", b'{"text":"%b"}' % (b"a" * 2000)) for number in range(1, 201))
    wire.send(frames[:-3])
    await until(lambda: [peer._running for peer in node.servers[1]._connections] == [199])
    node.narrow()
    wire.send(frames[-3:])
    assert sorted([await streamed.reply() for _ in range(200)]) == [(number, 200, b"0") for number in range(1, 201)]
    node.services[1].end_rounds()
    await until(lambda: node.servers[1]._server_state.ordinary.requests == Capacity().requests)


async def test_a_stream_under_tls_is_told_to_go_away_and_is_served_until_it_does(node, tmp_path):
    (config,) = init_cluster(tmp_path / "c", ["127.0.0.1:27000"], 1, {})
    await node.start(public_context(config.folder))
    streamed = await Streamed.over(await node.connect(1, ssl.create_default_context(cafile=config.folder / "ca.pem")))
    await streamed.ask()
    node.narrow()
    assert [await streamed.reply(), await streamed.ask()] == [(0, GO_AWAY, b""), (200, b"1")]


async def test_a_stream_takes_its_recent_value_along(node):
    await node.start()
    streamed = await Streamed.over(wire := await node.connect(1))
    wire.send(recent_frame(b"cleared"))
    await streamed.ask()
    node.narrow()
    assert (await streamed.ask(), node.services[0].looks) == ((200, b"0"), [False])
