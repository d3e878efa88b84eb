"""Tells the audit trail of look-ups and refusals, which change nothing and so are in no other command.

Every entry of the log is kept for ever and read by every process, so calls are counted here and noted together. The
first after a quiet minute is noted at once, and the gap between notes then doubles, up to a minute.
"""

import asyncio
import secrets
from typing import NoReturn

from efface.api import schemas as s
from efface.base.tasks import Signal, attempt, now_s
from efface.cluster.control import commands as c
from efface.cluster.control.follower import StateFollower
from efface.server.front import Front

FIRST_GAP_S, LONGEST_GAP_S = 0.25, 60.0
TALLIES_A_NOTE = 500
SEVERAL = "several"  # in place of a token, a route or a reason


class Noting(Front):
    def __init__(self, mirror: StateFollower) -> None:
        super().__init__(mirror)
        self._tallies: dict[tuple[str, str, str, str], list[int]] = {}  # the calls and targets of each
        self._unsent: c.Note | None = None
        self._sent_s = -FIRST_GAP_S
        self._counted, self._sending = Signal(), asyncio.Lock()

    def note_call(self, grant: s.Grant, route: str, tenant: str, targets: int = 0, refusal: str = "") -> None:
        """A tenant is named only if it exists or is the token's own: any other text in a path might be anything."""
        named = grant.tenant or (tenant if tenant and self.tenant_key(tenant) in self.state.tenants else "")
        key = grant.id, route, named, refusal
        if key not in self._tallies and len(self._tallies) >= TALLIES_A_NOTE:
            is_full = len(self._tallies) >= 2 * TALLIES_A_NOTE
            key = SEVERAL if is_full else grant.id, SEVERAL, "", refusal and SEVERAL
        tally = self._tallies.setdefault(key, [0, 0])
        tally[0] += 1
        tally[1] += targets
        self._counted.notify()

    async def keep_noting(self) -> NoReturn:
        gap_s = FIRST_GAP_S
        while True:
            if self._tallies or self._unsent:
                await attempt(self.send_note())
                await asyncio.sleep(gap_s)
                gap_s = min(2 * gap_s, LONGEST_GAP_S)
            else:
                await self._counted.wait(LONGEST_GAP_S)
                gap_s = gap_s if self._tallies else FIRST_GAP_S

    async def send_note(self) -> None:
        """A note that may have been appended is sent again as it was, so that the trail can tell."""
        async with self._sending:
            if self._tallies and not self._unsent:
                await asyncio.sleep(self._sent_s + FIRST_GAP_S - now_s())  # a reader of the trail may hurry it, so far
                self._sent_s = now_s()
                counted, self._tallies = self._tallies, {}
                tallies = [
                    c.Tally(by, route, self.sealer.seal_name(tenant) if tenant else None, refusal, *counts)
                    for (by, route, tenant, refusal), counts in counted.items()
                ]
                self._unsent = c.Note(secrets.token_bytes(12), tallies)
            if self._unsent:
                await self.mirror.propose(self._unsent)
                self._unsent = None
