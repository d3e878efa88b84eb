"""Remembers how far the recovery log has come for other nodes' shards, in case the bundle goes back to an older copy.

It keeps that in memory, under a token that the control log names (journal/write-witnesses.md). One that has restarted
knows no token, and so vouches for nothing.
"""

import secrets
from dataclasses import dataclass, field
from typing import ClassVar

from msgspec.structs import replace

from efface.base.environment import Environment
from efface.base.net.rpc import Address, Call
from efface.cluster.control import commands as c
from efface.cluster.control.follower import StateFollower

TOKENS_A_SHARD = 16
RECALL_S = 1.0


class BeginWitnessing(Call[bytes]):
    """The reply is a new token."""

    since: ClassVar[int] = 7
    shard: int


class WitnessWrites(Call[bool]):
    """False if the token is unknown or recalled."""

    since: ClassVar[int] = 7
    shard: int
    token: bytes
    saved: c.Saved


class RecallWitness(Call[c.Saved | None]):
    """The last that it has been told, after which it takes no more. None if the token is unknown."""

    since: ClassVar[int] = 7
    shard: int
    token: bytes


@dataclass
class _Heard:
    saved: c.Saved = field(default_factory=c.Saved)
    is_recalled: bool = False


class WriteWitness:
    def __init__(self, env: Environment) -> None:
        self._heard: dict[int, dict[bytes, _Heard]] = {}  # by shard and token
        env.net.handle(BeginWitnessing, self._begin)
        env.net.handle(WitnessWrites, self._note)
        env.net.handle(RecallWitness, self._recall)

    def _begin(self, call: BeginWitnessing) -> bytes:
        its = self._heard.setdefault(call.shard, {})
        its[token := secrets.token_bytes(8)] = _Heard()
        if len(its) > TOKENS_A_SHARD:
            del its[next(iter(its))]
        return token

    def _note(self, call: WitnessWrites) -> bool:
        if not (heard := self._heard.get(call.shard, {}).get(call.token)) or heard.is_recalled:
            return False
        heard.saved = heard.saved.joined(call.saved)
        return True

    def _recall(self, call: RecallWitness) -> c.Saved | None:
        if not (heard := self._heard.get(call.shard, {}).get(call.token)):
            return None
        heard.is_recalled = True
        return heard.saved


async def recall(follower: StateFollower, named: c.SetWitness) -> None:
    """Moves what it knows into the log. A primary that is only cut off must then name another before it goes on."""
    saved = await follower.env.net.call(Address(named.node, "log"), RecallWitness(named.shard, named.token), RECALL_S)
    if saved is not None:
        last = replace(named, revision=named.revision + 1, saved=named.saved.joined(saved), node="", token=b"")
        await follower.propose(last)
