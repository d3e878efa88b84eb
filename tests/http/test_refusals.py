"""Refusals take little of an overloaded process's time, since those past a rate wait, and so do their connections."""

import asyncio
import itertools
from collections import Counter

import pytest

from efface.api import stream
from efface.base.errors import Overloaded
from efface.server.http import refusals
from tests.http.wire import erasure, request, search, until

AT_ONCE, SERVED_A_REFUSAL = 4, 16


@pytest.fixture
async def overloaded(site, monkeypatch):
    """A service that refuses the text `z`. No time passes for the refusals."""

    def search_many(searches, at, answer):
        answer(searches, [Overloaded() if each.request.text == "z" else b"{}" for each in searches])
        site.asked += len(searches)
        return []

    for name, value in {"AT_ONCE": AT_ONCE, "A_SECOND": 0, "LONGEST_S": 1e9, "STANDING_S": 1e9, "LATE_S": 1e9}.items():
        monkeypatch.setattr(refusals, name, value)
    await site.start(requests=16)
    site.service.search_many, site.asked = search_many, 0
    await site.ask(search())  # so that it knows the head
    return site


def refused(site):
    return site.server.reply_counts().get(("search", 429), 0)


async def flood(site, count):
    wires = [await site.connect() for _ in range(count)]
    for wire in wires:
        before = site.asked
        wire.send(search("z"))
        await until(lambda: site.asked > before)  # noqa: B023
    return wires


async def test_clients_that_ask_again_at_once_get_one_refusal_for_many_searches_served(overloaded):
    statuses = Counter()

    async def insist(wire):
        while True:
            statuses[(await wire.ask(search("z"))).status] += 1

    insisting = [asyncio.create_task(insist(await overloaded.connect())) for _ in range(8)]
    wire = await overloaded.connect()
    assert {(await wire.ask(search())).status for _ in range(20 * SERVED_A_REFUSAL)} == {200}
    await until(lambda: statuses[429] > AT_ONCE)
    for task in insisting:
        task.cancel()
    await asyncio.wait(insisting)
    assert set(statuses) == {429} and statuses[429] <= AT_ONCE + 20


async def test_refusals_that_wait_crowd_out_no_other_request(overloaded):
    await flood(overloaded, 40)
    assert (refused(overloaded), overloaded.running) == (AT_ONCE, 0)
    assert [(await overloaded.ask(each)).status for each in (search(), erasure())] == [200, 200]


@pytest.mark.parametrize("limit", ["LONGEST_S", "STANDING_S", "MOST_BYTES"])
async def test_every_refusal_is_sent_in_the_end_and_in_its_place(overloaded, monkeypatch, limit):
    *wires, leaving, pipelining = await flood(overloaded, 12)
    leaving.writer.transport.abort()
    pipelining.send(search())
    await until(lambda: overloaded.asked == 14)
    monkeypatch.setattr(refusals, limit, 0)
    assert [(await wire.reply()).status for wire in [*wires, pipelining, pipelining]] == [429] * 11 + [200]
    await until(lambda: overloaded.running == 0)
    assert {(await wire.ask(search())).status for wire in wires} == {200}


async def test_on_a_stream_most_refusals_are_made_on_arrival_and_only_of_the_tenant_that_is_refused(overloaded):
    wire, replies, numbers = await overloaded.connect(), stream.Replies(), itertools.count(1)
    headers = ["Connection: Upgrade", f"Upgrade: {stream.PROTOCOL.decode()}"]
    wire.send(request("GET", stream.PATH, headers=headers))
    assert not list(replies.feed(await wire.reader.readuntil(b"\r\n\r\n")))

    async def status(tenant, text):
        wire.send(stream.search_frame(next(numbers), tenant, b'{"text":"%b"}' % text, b""))
        while not (settled := list(replies.feed(await wire.reader.read(4096)))):
            pass
        return settled[0][1]

    assert await status(b"busy", b"z") == 429
    before = overloaded.asked
    statuses = [(await status(b"busy", b"a"), await status(b"quiet", b"a")) for _ in range(20)]
    assert Counter(statuses) == {(429, 200): refusals.EARLY_A_LATE, (200, 200): 20 - refusals.EARLY_A_LATE}
    assert (overloaded.asked - before, overloaded.running) == (40 - refusals.EARLY_A_LATE, 0)


async def test_refusals_on_arrival_end_with_the_overload(monkeypatch):
    early = refusals.EarlyRefusals()
    monkeypatch.setattr(refusals, "LATE_S", 0)
    early.note_late(["busy"] * 1000)
    assert not early.are_due() and not any(early.refuses("busy") for _ in range(4))
