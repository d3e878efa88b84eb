"""Asks the voters whether the log goes on past this node's end, which a control store that has gone back cannot say.

Whatever was acknowledged is with a majority of them. So a node that has heard a majority before it appends writes over
nothing: it takes the entries that it lacks, and gives them back to the store.
"""

import asyncio
from collections.abc import Callable, Sequence

from efface.base.environment import Environment
from efface.base.errors import Unavailable
from efface.base.net.rpc import Address
from efface.base.tasks import attempt, now_s
from efface.cluster.control.calls import Beyond
from efface.cluster.control.model import majority
from efface.cluster.control.store import Tip

ASK_S = 1.0


async def entries_beyond(
    env: Environment, voters: Sequence[str], tip: Tip, on_abstention: Callable[[str], None]
) -> list[bytes]:
    """Some entries that follow the tip, or none if a majority of the voters has none."""
    call, votes, asked_s = Beyond(*tip, env.boot), 0, now_s()

    async def ask(voter: str) -> list[bytes] | None:
        if (entries := await env.net.call(Address(voter, "log"), call, ASK_S)) is None:
            on_abstention(voter)
        return entries

    asked = [asyncio.ensure_future(attempt(ask(name))) for name in voters]
    try:
        for answer in asyncio.as_completed(asked):
            if entries := await answer:
                return entries
            if now_s() > asked_s + ASK_S:  # this process was paused, and the log may have grown since they answered
                break
            if (votes := votes + (entries is not None)) >= majority(len(voters)):
                return []
    finally:
        for pending in asked:
            pending.cancel()
    raise Unavailable("too few voters can say where the control log ends")
