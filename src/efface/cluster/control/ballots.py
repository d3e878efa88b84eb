"""The voters agree on each entry before it is sent to an outside etcd, by single-decree Paxos.

Such an etcd may be restored from a backup at any time. It then takes a request that a proxy or a paused node has held
since before the backup, and nothing in it can tell. So only one entry is ever sent for each position, and a request
that comes late writes what was there before.
"""

import asyncio
import logging
import math
import random
import zlib
from collections.abc import Awaitable, Callable, Sequence

import msgspec
from msgspec import Struct

from efface.base.disk import parent
from efface.base.environment import Environment
from efface.base.errors import Unavailable
from efface.base.net.rpc import Address, Call
from efface.base.tasks import attempt, now_s
from efface.cluster.control.model import majority
from efface.cluster.control.store import Tip

log = logging.getLogger(__name__)

VOTE = "control/vote"
ASK_S = 3.0
LEAST_BACKOFF_S = 0.02

Ballot = tuple[int, int]  # a round, and the proposer's boot
NO_BALLOT: Ballot = (0, 0)


class Vote(Struct, array_like=True, frozen=True):
    """A voter's word on the entry that follows a tip."""

    after: Tip
    promised: Ballot = NO_BALLOT
    accepted: Ballot = NO_BALLOT
    entry: bytes = b""


class Poll(Call[Vote]):
    """Asks for a promise to take no lower ballot, or with an entry to accept that."""

    after: Tip
    ballot: Ballot
    entry: bytes = b""


class _Outbid(Unavailable):
    pass


class Acceptor:
    """`stand_at` returns once this node's log ends at a tip and the node may vote, or raises Unavailable.

    `may_forget` says whether a vote that is damaged, or that is ahead of the log, no longer matters.
    """

    def __init__(
        self, env: Environment, stand_at: Callable[[Tip], Awaitable[None]], may_forget: Callable[[], bool]
    ) -> None:
        self._disk, self._stand_at, self._may_forget = env.disk, stand_at, may_forget
        self._vote = Vote(Tip(0, b""))
        self._voted_after = 0.0  # a position
        if (stored := self._disk.read_file(VOTE)) is not None:
            if stored == _with_checksum(stored[:-4]):
                self._vote = msgspec.msgpack.decode(stored[:-4], type=Vote)
                self._voted_after = self._vote.after.position
            else:
                log.error("%s is damaged, so this node votes again only once the others have logged its start", VOTE)
                self._voted_after = math.inf

    async def answer(self, poll: Poll) -> Vote:
        await self._stand_at(poll.after)
        if poll.after.position < self._voted_after and not self._may_forget():
            raise Unavailable("this node has lost its vote on that entry")
        vote = self._vote if self._vote.after == poll.after else Vote(poll.after)
        if poll.ballot >= vote.promised:
            accepted = (poll.ballot, poll.entry) if poll.entry else (vote.accepted, vote.entry)
            vote = Vote(poll.after, poll.ballot, *accepted)
            self._disk.write_file(VOTE, _with_checksum(msgspec.msgpack.encode(vote)))
            self._vote, self._voted_after = vote, poll.after.position
        return vote

    def forget(self) -> None:
        """For a node that gives its log up for another."""
        if self._voted_after:
            self._disk.remove(VOTE)
            self._disk.sync_folder(parent(VOTE))


def _with_checksum(body: bytes) -> bytes:
    return body + zlib.crc32(body).to_bytes(4, "big")


class Proposer:
    def __init__(self, env: Environment) -> None:
        self._env, self._random = env, random.Random(env.boot)
        self._round = 0  # it never goes down, so that a node which was outbid wins the next position
        self._chosen: tuple[Tip, bytes] | None = None

    async def choose(self, voters: Sequence[str], after: Tip, entry: bytes) -> bytes:
        """The only entry that may follow a tip. It is this one, unless the voters may have agreed on another."""
        if self._chosen and self._chosen[0] == after:
            return self._chosen[1]
        self._round += 1
        ballot, began_s = (self._round, self._env.boot), now_s()
        try:
            promises = await self._poll(voters, Poll(after, ballot))
            entry = max(promises, key=lambda vote: vote.accepted).entry or entry
            await self._poll(voters, Poll(after, ballot, entry))
        except _Outbid:  # the other proposer needs about as long, and must be left to finish
            await asyncio.sleep(self._random.uniform(0, 4 * max(now_s() - began_s, LEAST_BACKOFF_S)))
            raise
        self._chosen = after, entry
        return entry

    async def _poll(self, voters: Sequence[str], poll: Poll) -> list[Vote]:
        """The votes of a majority that is for this ballot."""
        asked = [asyncio.ensure_future(attempt(self._env.net.call(Address(v, "log"), poll, ASK_S))) for v in voters]
        votes: list[Vote] = []
        try:
            for answer in asyncio.as_completed(asked):
                if (vote := await answer) is None:
                    continue
                if vote.promised != poll.ballot:
                    self._round = max(self._round, vote.promised[0])
                    raise _Outbid("another node is appending")
                votes.append(vote)
                if len(votes) >= majority(len(voters)):
                    return votes
        finally:
            for pending in asked:
                pending.cancel()
        raise Unavailable("too few voters can agree on the next entry of the control log")
