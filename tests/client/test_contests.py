"""Concurrent writes of one record by one client share their tries, against a node with the real fence's rule."""

import asyncio
import multiprocessing

import msgspec
import pytest

from efface.api.schemas import WriteResult
from efface.base.errors import Refused
from efface.client.tries import with_nonce, without_nonce
from efface.client.writing import Writer


async def turns(count: int) -> None:
    for _ in range(count):
        await asyncio.sleep(0)


class FencingSession:
    retry_s = pause_s = 60.0

    def __init__(self) -> None:
        self.stored, self.requests = list[int](), list[tuple[str, list[int]]]()
        self.writer, self.pauses, self.is_heard = Writer(self), 0, asyncio.Event()
        self.is_heard.set()
        self.held = 1  # the request that waits until then

    async def pause(self, rounds: int, unless=None) -> None:
        self.pauses += not unless
        await (asyncio.wait([asyncio.wrap_future(unless)], timeout=self.pause_s) if unless else turns(rounds))

    async def call(self, _method, _path, kind, body, **_):
        request = msgspec.json.decode(body)
        self.requests.append((request["seen"], numbers := [record["n"] for record in request["records"]]))
        if len(self.requests) == self.held:
            await self.is_heard.wait()
        await turns(20)
        if min(numbers) < 0:
            raise Refused(400, "invalid_request", "a bad record")
        results = [{"id": "hot", "status": "unavailable"}] * len(numbers)
        if not self.stored or without_nonce(request["seen"]) == f"after {len(self.stored)}":
            self.stored += numbers
            results = [{"id": "hot", "status": "stored", "version": number} for number in numbers]
        return msgspec.convert({"results": results, "seen": f"after {len(self.stored)}"}, kind)

    async def start(self, numbers) -> list[asyncio.Task]:
        """Ten in a round trip."""
        writes = []
        for number in numbers:
            write = self.writer.write("/records", b"records", [{"id": "hot", "n": number}], WriteResult, "desk")
            writes.append(asyncio.create_task(write))
            await turns(2)
        return writes


async def test_writes_that_come_faster_than_round_trips_do_not_pile_up():
    session = FencingSession()
    results = await asyncio.gather(*await session.start(range(300)))
    assert [result.version for [result] in results] == sorted(session.stored) == list(range(300))
    assert len(session.requests) <= 60


async def test_one_clients_writes_of_a_record_are_each_sent_once_and_wait_for_no_timer():
    session = FencingSession()
    await asyncio.wait_for(asyncio.gather(*await session.start(range(100))), session.pause_s / 2)
    assert [number for _, numbers in session.requests for number in numbers] == session.stored == list(range(100))
    assert not session.pauses


async def test_a_first_try_that_gets_no_answer_holds_later_writes_up_only_briefly():
    session = FencingSession()
    session.pause_s = 0.001
    session.is_heard.clear()
    first, *later = await session.start(range(3))
    await asyncio.wait_for(asyncio.gather(*later), 30)
    assert session.stored == [1, 2] and not first.done()
    first.cancel()


async def test_a_shared_try_that_gets_no_answer_is_passed_too_and_its_callers_hear_of_it_later():
    session = FencingSession()
    session.pause_s, session.held = 0.001, 2
    session.is_heard.clear()
    first, *shared = await session.start(range(3))
    await first
    while len(session.requests) < 2:
        await turns(1)
    await asyncio.wait_for(asyncio.gather(*await session.start([3, 4])), 30)
    assert session.stored == [0, 3, 4] and session.requests[1][1] == [1, 2]
    session.is_heard.set()
    await asyncio.wait_for(asyncio.gather(*shared), 30)
    assert session.stored == [0, 3, 4, 1, 2]


async def test_dry_runs_of_one_record_go_apart():
    session = FencingSession()
    items = ([{"id": "hot", "n": number}] for number in range(3))
    runs = (session.writer.write("/records", b"records", each, WriteResult, "desk", dry_run=True) for each in items)
    await asyncio.gather(*runs)
    assert {len(numbers) for _, numbers in session.requests} == {1}


async def test_a_forked_child_neither_sends_nor_waits_for_its_parents_writes():
    async def write_in_child() -> None:
        sent = len(session.requests)
        await asyncio.wait_for(asyncio.gather(*await session.start([100])), 10)
        assert {number for _, numbers in session.requests[sent:] for number in numbers} == {100}

    session = FencingSession()
    writes = await session.start(range(57))
    child = multiprocessing.get_context("fork").Process(target=lambda: asyncio.run(write_in_child()))
    child.start()
    child.join()
    await asyncio.gather(*writes)
    assert child.exitcode == 0


def test_two_conditional_writes_of_one_record_share_no_nonce():
    first, twin, other = b'{"id":"a","if_version":3}', b'{"if_version":3,"id":"a"}', b'{"id":"b","if_version":3}'
    assert with_nonce("token", [first, twin]) == "token" != with_nonce("token", [first, other])


async def test_a_bad_record_fails_only_its_own_call():
    session = FencingSession()
    writes = await session.start([*range(50), -1, *range(50, 60)])
    with pytest.raises(Refused):
        await writes.pop(50)
    await asyncio.gather(*writes)
    assert sorted(session.stored) == list(range(60))


async def test_a_write_that_was_given_up_gets_no_newer_seen_and_those_in_doubt_keep_theirs():
    session = FencingSession()
    writes = await session.start(range(57))
    writes[56].cancel()
    await asyncio.wait(writes[56:])
    sent, (seen, under_way) = len(session.requests), session.requests[-1]
    assert len(under_way) > 2 and 56 not in under_way
    for number in under_way[:-1]:
        writes[number].cancel()
    await asyncio.gather(*writes, return_exceptions=True)
    later = session.requests[sent:]
    assert not {56, *under_way[:-1]}.intersection(number for _, numbers in later for number in numbers)
    assert next(request for request in later if under_way[-1] in request[1]) == (seen, under_way[-1:])
