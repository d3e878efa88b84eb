"""Calls the witnesses for other processes (relayed.py). It runs in the log process, which scans nothing.

It answers only from calls that it began after the ask came, and never asks another relay. It judges nothing: the asker
names the voters, and checks the marks.
"""

import asyncio
import math

from efface.base.environment import Environment
from efface.base.errors import Unavailable
from efface.base.tasks import now_s
from efface.gate.quorum import Quorum
from efface.gate.relayed import AskThrough, TellThrough
from efface.gate.witness import tell

GAP_S = 0.004  # between its rounds, so that more share each


class Relay:
    def __init__(self, env: Environment) -> None:
        self._env, self._quorum = env, Quorum(env)
        self._rounds: dict[tuple[str, ...], asyncio.Future[list[int] | None]] = {}  # that have yet to begin
        self._announcements: dict[tuple[tuple[str, ...], ...], tuple[list[int], asyncio.Future[bool]]] = {}
        self._began_s = dict[str, float]()
        env.net.handle(AskThrough, self._ask)
        env.net.handle(TellThrough, self._tell)

    async def _turn(self, kind: str) -> None:
        await asyncio.sleep(max(0.0, self._began_s.get(kind, -math.inf) + GAP_S - now_s()))
        self._began_s[kind] = now_s()

    async def _ask(self, call: AskThrough) -> list[int]:
        async def share() -> list[int] | None:
            await self._turn("ask")
            del self._rounds[call.voters]
            return await self._quorum.marks(call.voters)

        if call.voters not in self._rounds:
            self._rounds[call.voters] = asyncio.ensure_future(share())
        if not (marks := await asyncio.shield(self._rounds[call.voters])):
            raise Unavailable("a majority of the witnesses cannot be reached")
        return sorted(set(marks))

    async def _tell(self, call: TellThrough) -> bool:
        async def share() -> bool:
            await self._turn("tell")
            return await tell(self._env, call.quorums, max(self._announcements.pop(call.quorums)[0]))

        if call.quorums not in self._announcements:
            self._announcements[call.quorums] = [], asyncio.ensure_future(share())
        marks, told = self._announcements[call.quorums]
        marks.append(call.mark)
        return await asyncio.shield(told)
