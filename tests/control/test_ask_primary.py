import asyncio
from types import SimpleNamespace

import pytest

from efface.base.errors import Unavailable
from efface.shard import routing


async def test_a_call_does_not_follow_failovers_for_ever(monkeypatch):
    monkeypatch.setattr(routing, "PRIMARY_S", 0.2)
    monkeypatch.setattr(routing, "NEW_PRIMARY_S", 0.1)
    shards = [SimpleNamespace(term=0, primary="n1")]

    async def depose(*_):
        shards[0] = SimpleNamespace(term=shards[0].term + 1, primary="n1")
        await asyncio.Event().wait()

    env = SimpleNamespace(detours=SimpleNamespace(call=depose, doubt=lambda *_: None), store_of=lambda *_: None)
    follower = SimpleNamespace(env=env, state=SimpleNamespace(shards=shards, position=0, members=()))
    with pytest.raises(Unavailable, match="keeps changing"):
        await asyncio.wait_for(routing.ask_primary(follower, 0, lambda *_: None), 30)
