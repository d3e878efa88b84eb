"""Searches in batches: each gets the answer that it would get alone."""

import asyncio
import json

import pytest

from efface.api import limits
from efface.base.read_index import ReadIndex
from tests.http.wire import erasure, request, search, until


def found(text):
    return json.dumps({"found": text}).encode()


@pytest.fixture
async def batched(site):
    """A service that answers in batches, but for the text `z`, and whose server knows the head of a search."""

    def search_many(searches, at, answer):
        site.batches.append([each.request.text for each in searches])
        taken = [each for each in searches if each.request.text != "z"]
        answer(taken, [found(each.request.text) for each in taken])
        return [each for each in searches if each not in taken]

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
    assert (batched.running, batched.server._server_state.reply_bytes) == (0, 0)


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
    batched.service.search_many = lambda searches, _, answer: answer(searches, [b"x" * (32 * limits.MIB)]) or []
    wire = await batched.connect()
    wire.send(search())
    await until(lambda: batched.server._server_state.reply_bytes == 32 * limits.MIB)
    assert len((await wire.reply()).body) == 32 * limits.MIB
    await until(lambda: not batched.server._server_state.reply_bytes)


async def test_a_batch_that_fails_is_searched_one_by_one(batched, caplog):
    batched.service.search_many = lambda *_: {}["ada@x"]
    assert (await batched.ask(search())).body == b'{"endpoint": "search"}'
    assert "KeyError" in caplog.text and "ada@x" not in caplog.text
    assert (await batched.ask(request("GET", "/healthz"))).status == 200


async def test_a_lone_search_needs_neither_its_connections_queues_nor_its_intake(batched, monkeypatch):
    wire = await batched.connect()
    assert (await wire.ask(search("z"))).status == 200
    with monkeypatch.context() as patch:
        for name in "_running", "_held", "_intake":
            patch.delattr([*batched.server._connections][-1], name)
        assert [(await wire.ask(search(text))).body for text in "ab"] == [found("a"), found("b")]


async def test_only_searches_with_no_cleared_value_wait_for_a_look(batched):
    values = {"a": "cleared", "b": "new", "c": "cleared", "d": ""}
    asked = [search(text, headers=[f"Efface-Recent: {value}"] * bool(value)) for text, value in values.items()]
    batched.service.looks.clear()
    wires = await hold(batched, *asked)
    await until(lambda: len(batched.service.rounds) == 2)
    assert batched.service.looks == [False, True]
    batched.service.end_rounds()
    assert [sorted(batch) for batch in batched.batches] == [["a", "c"], ["b", "d"]]
    assert [(await wire.reply()).body for wire in wires] == list(map(found, values))


async def test_other_requests_need_a_look_only_for_a_tenants_data(site):
    for path, value in ("tenants/t/records/r", "cleared"), ("tenants/t/records/r", "new"), ("cluster", "new"):
        assert (await site.ask(request("GET", f"/v1/{path}", headers=[f"efface-RECENT: {value}"]))).status == 200
    assert site.service.looks == [False, True, False]
