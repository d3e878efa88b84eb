"""The checker of late writes excuses a repeat of an unanswered try. A real node shows what that hides, and what not."""

import contextlib
import random
import sys
from pathlib import Path
from types import SimpleNamespace

import pytest

from efface.chaos import requests
from efface.chaos.checks.writes import no_late_write_lands
from efface.chaos.history import NO_REPLY
from efface.chaos.wire import Nodes
from efface.node.local import LocalCluster
from tests.chaos.story import ADA, R1, R2, Story, T, text
from tests.cluster.live import own_cluster, ticket

R3 = "zqr000000008"


class Sender:
    """Writes one record, and keeps its history."""

    def __init__(self, nodes: Nodes, record: str) -> None:
        self.nodes, self.record, self.story, self.seen = nodes, record, Story(), ""

    def draft(self, revision: int) -> requests.Request:
        item = ticket(self.record, ADA, text=text(self.record, revision), suggest=[])
        return requests.with_seen(requests.put_records(T, [item]), self.seen)

    async def send(self, request: requests.Request) -> dict:
        self.story.calls += await self.nodes.send(0, [request], 60)
        self.seen = (reply := self.story.calls[-1].json()).get("seen", self.seen)
        return reply

    async def lose_reply(self, request: requests.Request, is_held: bool = False) -> None:
        """One that `is_held` does not arrive either."""
        (call,) = await self.nodes.send(0, [requests.get_tenant(T) if is_held else request], 60)
        call.op, call.sent, call.status, call.reply = request.op, request.body, NO_REPLY, b""
        self.story.calls.append(call)

    async def outcome(self) -> tuple[str, bool]:
        """The record's text, and whether the checker objects."""
        shown = await self.send(requests.get_record(T, self.record))
        return shown["chunks"][0]["text"], any(no_late_write_lands(self.story.facts()))


@pytest.mark.parametrize("is_planted", [False, True])
async def test_a_late_write_behind_an_unanswered_try_is_caught_and_a_repeat_is_not(tmp_path, monkeypatch, is_planted):
    if is_planted:  # the shell drops `python -P -m efface`
        planted = 'shift 4; exec "$0" -m tests.chaos.planted "no fence for late writes" "$@"'
        monkeypatch.setattr(LocalCluster, "prefix", lambda *_: ["sh", "-c", planted, sys.executable])
        monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parents[2]))
    with own_cluster(tmp_path) as (cluster, _):
        target = SimpleNamespace(urls=cluster.urls, token=cluster.token, first=0)
        with contextlib.closing(Nodes(target, None, random.Random())) as nodes:
            await nodes.insist(requests.put_records(T, [ticket("other", "other")]))
            arriving, repeated, landed = senders = [Sender(nodes, record) for record in (R1, R2, R3)]
            for sender in senders:
                await sender.send(sender.draft(1))

            for sender in arriving, repeated:
                await sender.lose_reply(late := sender.draft(2), is_held=True)
                await sender.send(sender.draft(3))
                await (nodes.insist(late) if sender is arriving else sender.send(late))
                assert await sender.outcome() == (text(sender.record, 2 if is_planted else 3), is_planted)

            stale = landed.draft(2)
            await landed.send(landed.draft(3))
            await landed.lose_reply(landed.draft(2))
            (result,) = (await landed.send(stale))["results"]
            assert (result["status"], result["version"]) == ("stored", 3)  # which the unanswered try has made
            assert await landed.outcome() == (text(R3, 2), False)
