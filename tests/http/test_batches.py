"""Searches in batches: each gets the answer that it would get alone, and too many are refused, not left waiting."""

import asyncio
import itertools
import json

import pytest

from efface.api import limits
from efface.base.read_index import ReadIndex
from efface.server.http.batches import Batches, Clocks
from efface.server.http.capacity import Capacity
from efface.server.http.router import Router
from tests.http.wire import Recorder, erasure, request, search, until


def found(text):
    return json.dumps({"found": text}).encode()


@pytest.fixture
async def batched(site):
    """A service that answers in batches, but for the text `z`, and whose server knows the head of a search."""

    def search_many(tenants, requests, at):
        site.batches.append([each.text for each in requests])
        return [b"" if each.text == "z" else found(each.text) for each in requests]

    site.service.search_many, site.batches = search_many, []
    for token in ("admin", "read", "write", "nobody"):
        await site.ask(search(token=token))
    site.batches.clear()
    return site


async def hold(site, *requests):
    """A connection for each of these, which then waits for its round."""
    wires, before = [await site.connect() for _ in requests], site.running
    site.service.rounds = site.service.rounds or []
    for wire, data in zip(wires, requests, strict=True):
        wire.send(data)
    await until(lambda: site.running == before + len(requests) and site.service.rounds)
    return wires


async def test_a_search_that_fails_gets_its_own_error_and_spoils_no_other(batched):
    malformed = search().replace(b'"a"}', b'"a"]')
    asked = [
        search("a"),
        search(token="write"),
        malformed,
        search("z"),
        search(token="nobody"),
        search("b", token="read"),
    ]
    wires = await hold(batched, *asked)
    assert len(batched.service.rounds) == 1
    batched.service.end_rounds()
    replies = [await wire.reply() for wire in wires]
    assert [reply.status for reply in replies] == [200, 403, 400, 200, 401, 200]
    assert [replies[n].body for n in (0, 3, 5)] == [found("a"), b'{"endpoint": "search"}', found("b")]
    assert [sorted(batch) for batch in batched.batches] == [["a", "b", "z"]]
    assert ("write", "search", "t", 0, "forbidden") in batched.service.notes
    assert (batched.running, batched.server._desk.reply_bytes) == (0, 0)


async def test_a_token_is_judged_after_the_round(batched):
    (wire,) = await hold(batched, search(token="read"))
    del batched.service.grants[b"read"]
    batched.service.end_rounds()
    assert (await wire.reply()).status == 401


async def test_a_search_that_arrives_after_a_round_began_waits_for_the_next(batched):
    (early,), (late,) = await hold(batched, search("a")), await hold(batched, search("b"))
    await until(lambda: len(batched.service.rounds) == 2)
    batched.service.rounds.pop(0)[0](ReadIndex(1))
    assert (await early.reply()).body == found("a")
    assert batched.batches == [["a"]]
    batched.service.end_rounds(ok=False)
    assert (await late.reply()).status == 503
    assert batched.batches == [["a"]]


async def test_what_follows_a_search_on_its_connection_follows_its_reply(batched):
    (wire,) = await hold(batched, search("a"))
    wire.send(search("b") + erasure())
    await until(lambda: batched.running == 2)
    wire.writer.write_eof()
    batched.service.end_rounds()
    assert [(await wire.reply()).body for _ in range(3)] == [found("a"), found("b"), b'{"endpoint": "erase"}']
    assert await wire.is_closed()


async def test_a_search_whose_client_has_gone_is_not_made(batched):
    await hold(batched, search("a"))
    for connection in list(batched.server._connections):
        connection.abort()
    await asyncio.sleep(0)
    batched.service.end_rounds()
    await until(lambda: batched.server.reply_counts().get(("search", 408)))
    assert not any(batched.batches) and not batched.running


async def test_a_large_reply_counts_against_the_bound_until_it_is_read(batched):
    batched.service.search_many = lambda *_: [b"x" * (32 * limits.MIB)]
    wire = await batched.connect()
    wire.send(search())
    await until(lambda: batched.server._desk.reply_bytes == 32 * limits.MIB)
    assert len((await wire.reply()).body) == 32 * limits.MIB
    await until(lambda: not batched.server._desk.reply_bytes)


async def test_a_batch_that_fails_is_searched_one_by_one(batched, caplog):
    batched.service.search_many = lambda *_: {}["ada@x"]
    assert (await batched.ask(search())).body == b'{"endpoint": "search"}'
    assert "KeyError" in caplog.text and "ada@x" not in caplog.text
    assert (await batched.ask(request("GET", "/healthz"))).status == 200


NEIGHBOUR, *BUSY = (Router({}).find(b"POST", b"/v1/tenants/t%d/search" % number) for number in range(11))


class Crowd:
    """Searches at a steady rate, on a clock that moves as they are served or, when none waits, to the next one."""

    def __init__(self, cost_s, reading_s=0.0, busy_tenants=1):
        self._busy = itertools.cycle(BUSY[:busy_tenants])
        self._reading_s, self.neighbours = reading_s, set()  # the times of another tenant's searches
        self.now_s, self.served, self.refused, self.longest_turn_s = 0.0, [], [], 0.0
        service = Recorder()
        service.when_fresh = lambda callback, _: asyncio.get_running_loop().call_soon(callback, ReadIndex(1))
        service.search_many = lambda tenants, *_: [self._spend(cost_s) for _ in tenants]
        self._batches = Batches(service, Capacity(), Clocks(lambda: self.now_s, lambda: self.now_s))

    def _spend(self, cost_s):
        self.now_s += cost_s
        return b"{}"

    async def offer(self, times_s):
        waiting, settled = sorted(times_s, reverse=True), len(self.served) + len(self.refused)
        while (ended := len(self.served) + len(self.refused) - settled) < len(times_s):
            if ended + len(waiting) == len(times_s):
                self.now_s = max(self.now_s, waiting[-1])
            now_s = self.now_s
            while waiting and waiting[-1] <= now_s:
                self.now_s += self._reading_s
                sent_s = waiting.pop()
                self._batches.add(
                    (
                        Asker(self, sent_s),
                        NEIGHBOUR if sent_s in self.neighbours else next(self._busy),
                        b"read",
                        b'{"text": "a"}',
                    )
                )
            began_s = self.now_s
            await asyncio.sleep(0)
            self.longest_turn_s = max(self.longest_turn_s, self.now_s - began_s)


class Asker:
    abandoned = False

    def __init__(self, crowd, sent_s):
        self._crowd, self._sent_s = crowd, sent_s

    def answer(self, reply):
        crowd = self._crowd
        (crowd.served if reply else crowd.refused).append((self._sent_s, crowd.now_s - self._sent_s))
        return True


@pytest.mark.parametrize("cost_s", [0.0002, 0.003])
async def test_at_twice_its_peak_it_serves_its_peak_refuses_the_rest_soon_and_stops_with_the_cause(cost_s):
    crowd, peak = Crowd(cost_s), round(1 / cost_s)
    await crowd.offer([n / (2 * peak) for n in range(2 * peak * 3)])
    assert len([sent_s for sent_s, _ in crowd.served if 1 <= sent_s < 3]) >= 0.98 * 2 * peak
    assert max(waited_s for sent_s, waited_s in crowd.served + crowd.refused if sent_s > 0.5) < 0.05
    assert crowd.longest_turn_s < 0.01
    refused = len(crowd.refused)
    await crowd.offer([3.1 + n / (0.9 * peak) for n in range(peak)])
    assert len(crowd.refused) == refused


@pytest.mark.parametrize("cost_s", [0.00005, 0.0003])
async def test_the_tenant_that_overloads_it_is_the_one_that_is_refused(cost_s):
    crowd = Crowd(cost_s)
    crowd.neighbours = {0.5 + n * 0.00731 for n in range(200)}
    await crowd.offer([n * cost_s / 2 for n in range(round(4 / cost_s))] + list(crowd.neighbours))
    assert len(crowd.refused) > 1 / cost_s
    assert len(crowd.neighbours & {sent_s for sent_s, _ in crowd.served}) >= 0.99 * len(crowd.neighbours)


@pytest.mark.parametrize("busy_tenants", [1, 3, 10])
@pytest.mark.parametrize("at_once", [1, 4])
@pytest.mark.parametrize("cost_s", [0.0003, 0.0015])
async def test_a_quiet_tenant_is_served_however_many_others_overload_it(cost_s, at_once, busy_tenants):
    crowd = Crowd(cost_s, busy_tenants=busy_tenants)
    crowd.neighbours = {1 + n * 0.1731 + k * 1e-7 for n in range(20) for k in range(at_once)}
    await crowd.offer([n * cost_s / 4 for n in range(round(20 / cost_s))] + list(crowd.neighbours))
    assert len(crowd.refused) > 10 / cost_s
    assert crowd.neighbours <= {sent_s for sent_s, _ in crowd.served}
    assert max(waited_s for sent_s, waited_s in crowd.served + crowd.refused if sent_s > 1) < 0.05


async def test_some_are_served_even_if_reading_them_takes_so_long_that_all_are_overdue():
    crowd = Crowd(0.0002, reading_s=0.0001)
    await crowd.offer([n / 10_000 for n in range(30_000)])
    assert {int(sent_s) for sent_s, _ in crowd.served} == {0, 1, 2}


async def test_what_a_short_stall_has_left_is_served():
    crowd = Crowd(0.0002)
    await crowd.offer([0.0] * 500 + [n / 2000 for n in range(2000)])
    assert not crowd.refused
