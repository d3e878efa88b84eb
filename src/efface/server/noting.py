"""Tells the audit trail of look-ups and refusals, which change nothing and so are in no other command.

Every entry of the log is kept for ever and read by every process, so calls are counted here and noted together, at gaps
that double up to a minute. A call is noted before its reply, unless the last minute has a line for the same token,
route, tenant and outcome, or ten for that token.
So a process that is killed can lose how often a token looked, and not that it did.
"""

import asyncio
import secrets
from collections import deque
from typing import NoReturn

from efface.api import schemas as s
from efface.base.tasks import Signal, attempt, now_s
from efface.cluster.control import commands as c
from efface.cluster.control.follower import StateFollower
from efface.server.front import Front

FIRST_GAP_S, LONGEST_GAP_S = 0.25, 60.0
WRITE_WAIT_S = 1.0
TALLIES_A_NOTE = 500
HURRIES = 10  # the notes that one token can call for in a minute by its refusals, and by each kind of look-up
SEVERAL = "several"  # in place of a token, a route or a reason

Line = tuple[str, str, str, str]  # a token, a route, a tenant, and why it was refused


class Noting(Front):
    def __init__(self, mirror: StateFollower) -> None:
        super().__init__(mirror)
        self._tallies: dict[Line, list[int]] = {}  # the calls and targets of each
        self._unsent: tuple[c.Note, list[Line]] | None = None
        self._noted_s: dict[Line, float] = {}
        self._hurried_s: dict[tuple[str, str], deque[float]] = {}  # when such calls have last called for a note
        self._sent_s = -FIRST_GAP_S
        self._made = self._landed = self._awaited = 0  # notes, by their numbers
        self._counted, self._hurried, self._noted, self._sending = Signal(), Signal(), Signal(), asyncio.Lock()

    def note_call(self, grant: s.Grant, route: str, tenant: str, targets: int = 0, refusal: str = "") -> int:
        """A tenant is named only if it exists or is the token's own: any other text in a path might be anything."""
        named = grant.tenant or (tenant if tenant and self.tenant_key(tenant) in self.state.tenants else "")
        line = grant.id, route, named, refusal
        if line not in self._tallies and len(self._tallies) >= TALLIES_A_NOTE:
            is_full = len(self._tallies) >= 2 * TALLIES_A_NOTE
            line = SEVERAL if is_full else grant.id, SEVERAL, "", refusal and SEVERAL
        tally = self._tallies.setdefault(line, [0, 0])
        tally[0] += 1
        tally[1] += targets
        self._counted.notify()
        since_s, alike = now_s() - LONGEST_GAP_S, (grant.id, "" if refusal else route)
        hurried_s = self._hurried_s.setdefault(alike, deque(maxlen=HURRIES))
        if self._noted_s.get(line, since_s) > since_s or (len(hurried_s) == HURRIES and hurried_s[0] > since_s):
            return 0
        if self._awaited <= self._made:  # else it shares a note that is called for already, as all do in an outage
            hurried_s.append(now_s())
        self._awaited = self._made + 1
        self._hurried.notify()
        return self._awaited

    async def until_noted(self, note: int, timeout_s: float) -> None:
        await self._noted.until(lambda: self._landed >= note, timeout_s, "the audit trail cannot be written now")

    async def note_erased(self, grant: s.Grant, route: str, tenant: str, reply: s.WriteResults) -> s.WriteResults:
        """Results that tell who is erased count as a look-up. The rest is stored, so the reply goes anyway."""
        met = sum(result.status in ("erased", "has_erased_subject") for result in reply.results)
        if met and (note := self.note_call(grant, route, tenant, met)):
            await attempt(self.until_noted(note, WRITE_WAIT_S))
        return reply

    async def keep_noting(self) -> NoReturn:
        gap_s = FIRST_GAP_S
        while True:
            if self._tallies or self._unsent:
                await attempt(self.send_note())
                if self._awaited <= self._landed:
                    await self._hurried.wait(gap_s)
                elif self._unsent:
                    await asyncio.sleep(FIRST_GAP_S)
                gap_s = min(2 * gap_s, LONGEST_GAP_S)
            else:
                await self._counted.wait(LONGEST_GAP_S)
                gap_s = gap_s if self._tallies else FIRST_GAP_S

    async def send_note(self) -> None:
        """A note that may have been appended is sent again as it was, so that the trail can tell."""
        async with self._sending:
            if self._tallies and not self._unsent:
                if self._awaited <= self._made:  # a reader of the trail may hurry it, so far
                    await self._hurried.wait(self._sent_s + FIRST_GAP_S - now_s())
                self._sent_s = now_s()
                counted, self._tallies = self._tallies, {}
                tallies = [
                    c.Tally(by, route, self.sealer.seal_name(tenant) if tenant else None, refusal, *counts)
                    for (by, route, tenant, refusal), counts in counted.items()
                ]
                self._unsent = c.Note(secrets.token_bytes(12), tallies), list(counted)
                self._made += 1
            if self._unsent:
                note, lines = self._unsent
                await self.mirror.propose(note)
                recent = {line: at_s for line, at_s in self._noted_s.items() if now_s() < at_s + LONGEST_GAP_S}
                self._noted_s = recent | dict.fromkeys(lines, now_s())
                self._unsent, self._landed = None, self._made
                self._noted.notify()
