"""Each status that a cluster can give, from a mock of its client."""

import asyncio
import contextlib
from unittest import mock

import aiohttp
import msgspec
import pytest
from aiohttp import test_utils, web

from efface.api.requests import RequestData, RequestStatus
from efface.bridge import relay as relaying
from efface.bridge.cases import Callback, Case, claimed
from efface.bridge.fides import CALLBACK_PATH, Fides
from efface.bridge.relay import Relay
from efface.client import AsyncClient, Unavailable

COMPLETE = RequestStatus("r", "erasure", "complete", True, 1, ["e"], 0, 0, 1, 0, "2027-01-02T15:00:00Z")


@pytest.fixture
def relay(tmp_path, monkeypatch):
    monkeypatch.setattr(relaying, "FIRST_PAUSE_S", 0.001)
    with claimed(tmp_path, "fides") as cases:
        yield Relay(mock.create_autospec(AsyncClient, instance=True), cases, [])


async def submit(relay, receiver, **changes):
    status = msgspec.structs.replace(COMPLETE, **changes)
    relay.client.get_request.return_value = relay.client.create_request.return_value = status
    await relay.submit(Case("r", "r", "erasure", 0, [Callback(receiver.url + CALLBACK_PATH, "t")]), ["a@example.org"])


async def run_until(relay, url, holds):
    running = asyncio.create_task(relay.run(Fides(relay, url)))
    async with asyncio.timeout(120):
        while not running.done() and not holds(relay.find("r")):
            await asyncio.sleep(0.005)
    running.cancel()
    with contextlib.suppress(asyncio.CancelledError):
        await running


@pytest.mark.parametrize(
    ("changes", "problem"),
    [
        ({"state": "held", "held": 1}, "held"),
        ({"state": "unmatched"}, "unmatched"),
        ({"state": "blocked"}, None),
        ({"state": "verifying"}, None),
        ({"near": 1}, "near"),
        ({"unknown_tenants": 1}, "unknown_tenants"),
        ({"type": "access"}, "wrong_type"),
    ],
)
async def test_only_a_complete_erasure_is_reported(relay, receiver, changes, problem):
    await submit(relay, receiver, **changes)
    await run_until(relay, receiver.url, lambda case: case.tries >= 3)
    relay.client.get_request.side_effect = Unavailable("no node answers")
    tries = relay.find("r").tries
    await run_until(relay, receiver.url, lambda case: case.tries > tries)
    assert (relay.find("r").problem, receiver.calls) == (problem, [])
    if problem in relaying.CONFIRMABLE:
        relay.cases.confirm(relay.find("r"))
    else:
        relay.client.get_request.return_value = COMPLETE
    relay.client.get_request.side_effect = None
    await run_until(relay, receiver.url, lambda case: not case.callbacks)
    assert len(receiver.calls) == 1


async def test_an_address_that_is_allowed_no_more_is_not_called_and_the_case_stays_listed(relay, receiver, monkeypatch):
    monkeypatch.setattr(relaying, "MOST_TRIES", 3)
    await submit(relay, receiver)
    await run_until(relay, f"{receiver.url}/moved", lambda case: not case.callbacks)
    assert ([case.problem for case in relay.cases.unfinished()], receiver.calls) == (["undelivered"], [])
    await submit(relay, receiver)
    await run_until(relay, receiver.url, lambda case: not case.callbacks)
    assert (relay.cases.unfinished(), len(receiver.calls)) == ([], 1)


async def test_data_that_breaks_off_is_a_failed_reply(relay):
    status = msgspec.structs.replace(COMPLETE, type="access")
    relay.client.get_request.return_value = relay.client.create_request.return_value = status
    relay.client.request_data_page.side_effect = [RequestData([], [], "more"), Unavailable("no node answers")]
    (application := web.Application()).add_routes(Fides(relay, "http://localhost").routes())
    async with test_utils.TestClient(test_utils.TestServer(application)) as fides:
        with pytest.raises(aiohttp.ClientError):
            await (await fides.post("/access", json={"privacy_request_id": "r", "email": "a@example.org"})).read()
    assert relay.client.request_data_page.await_count == 2
