"""Tells the audit trail of look-ups and refusals, which change nothing and so are in no other command.

A call is noted before its reply. But every entry of the log is kept for ever and read by every process, so a flood of
one token's calls is counted here and noted together, at gaps that double up to a minute. A power cut may lose that
count, so the lines of a flood say "at least", and the first of them is noted before any call goes unnoted.
"""

import asyncio
from collections import Counter, defaultdict, deque
from dataclasses import dataclass, field
from typing import NoReturn

from efface.api import schemas as s
from efface.base.tasks import Signal, attempt, now_s
from efface.cluster.control import commands as c
from efface.cluster.control.follower import StateFollower
from efface.server.draft_notes import DraftNote, Names
from efface.server.front import Front

FIRST_GAP_S, LONGEST_GAP_S = 0.25, 60.0
WRITE_WAIT_S = 1.0
TALLIES_A_NOTE = 500
FLOOD = 60  # calls of one token in a minute: its refusals, or one kind of look-up
HURRIES = 10  # the notes that a flood can call for in a minute, by lines that the last minute lacks
SEVERAL = "several"  # in place of a token, a route or a reason
SEARCH = "search"

Line = tuple[str, str, str, str]  # a token, a route, a tenant, and why it was refused


@dataclass
class _Count:
    names: Names
    calls: int = 0
    targets: int = 0
    at_least: bool = False


class _Recent:
    """When something has last happened, as often as it may in a minute."""

    def __init__(self, most: int) -> None:
        self.times_s = deque[float](maxlen=most)

    @property
    def is_full(self) -> bool:
        return len(self.times_s) == self.times_s.maxlen and self.times_s[0] > now_s() - LONGEST_GAP_S


@dataclass
class _Caller:
    calls: _Recent = field(default_factory=lambda: _Recent(FLOOD))
    hurries: _Recent = field(default_factory=lambda: _Recent(HURRIES))
    note: int = 0  # the last that it has waited for


class Noting(Front):
    def __init__(self, follower: StateFollower) -> None:
        super().__init__(follower)
        self._tallies: dict[Line, _Count] = {}
        self._lines = Counter[bool]()  # those of searches apart, so that they crowd out no other look-up
        self._draft = DraftNote(self.env)
        self._unsent = deque((draft, note, list[Line]()) for draft, note in DraftNote.left_over(self.env))
        self._noted_s: dict[Line, float] = {}
        self._callers = defaultdict[tuple[str, str], _Caller](_Caller)  # by token and route; no route for refusals
        self._sent_s = -FIRST_GAP_S
        self._made = self._landed = self._awaited = 0  # notes, by their numbers
        self._counted, self._hurried, self._noted, self._sending = Signal(), Signal(), Signal(), asyncio.Lock()

    def _add_to_tally(self, grant: s.Grant, route: str, tenant: str, targets: int, refusal: str) -> Line:
        """A tenant is named only if it exists or is the token's own: any other text in a path might be anything."""
        exists = tenant and not self.digests.is_locked and self.tenant_key(tenant) in self.state.tenants
        named = grant.tenant or (tenant if exists else "")
        line = grant.id, route, named, refusal
        is_search = route == SEARCH and not refusal
        if line not in self._tallies and self._lines[is_search] >= TALLIES_A_NOTE:
            is_full = self._lines[is_search] >= 2 * TALLIES_A_NOTE
            line = SEVERAL if is_full else grant.id, route if is_search else SEVERAL, "", refusal and SEVERAL
        self._lines[is_search] += line not in self._tallies
        if (tally := self._tallies.get(line)) is None:
            sealed = self.sealer.seal_name(line[2]) if line[2] else None
            tally = self._tallies[line] = _Count((line[0], line[1], sealed, line[3]))
        tally.calls += 1
        tally.targets += targets
        self._counted.notify()
        return line

    def _keep(self, line: Line, is_flood: bool) -> None:
        tally = self._tallies[line]
        tally.at_least |= is_flood
        if tally.at_least:
            self._draft.keep(tally.names, tally.calls, tally.targets)

    def note_search(self, grant: s.Grant, tenant: str) -> None:
        """A search must not need the control store, so each is counted as in a flood."""
        self._keep(self._add_to_tally(grant, SEARCH, tenant, 1, ""), is_flood=True)

    def note_call(self, grant: s.Grant, route: str, tenant: str, targets: int = 0, refusal: str = "") -> int:
        line = self._add_to_tally(grant, route, tenant, targets, refusal)
        caller = self._callers[grant.id, "" if refusal else route]
        is_flood = caller.calls.is_full
        caller.calls.times_s.append(now_s())
        self._keep(line, caller.calls.is_full)
        if is_flood:
            since_s = now_s() - LONGEST_GAP_S
            if self._noted_s.get(line, since_s) > since_s or caller.hurries.is_full:
                return caller.note if caller.note > self._landed else 0
            if self._awaited <= self._made:  # else it shares a note that is called for already, as all do in an outage
                caller.hurries.times_s.append(now_s())
        caller.note = self._awaited = self._made + 1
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
            await self._send_unsent()
            if self._tallies:
                if self._awaited <= self._made:  # a reader of the trail may hurry it, so far
                    await self._hurried.wait(self._sent_s + FIRST_GAP_S - now_s())
                self._sent_s = now_s()
                counted, self._tallies = self._tallies, {}
                self._lines.clear()
                tallies = [c.Tally(*one.names, one.calls, one.targets, one.at_least) for one in counted.values()]
                draft, self._draft = self._draft, DraftNote(self.env)
                self._unsent.append((draft, c.Note(draft.id, tallies), list(counted)))
                self._made += 1
                await self._send_unsent()

    async def _send_unsent(self) -> None:
        while self._unsent:
            draft, note, lines = self._unsent[0]
            await self.follower.propose(note)
            recent = {line: at_s for line, at_s in self._noted_s.items() if now_s() < at_s + LONGEST_GAP_S}
            self._noted_s = recent | dict.fromkeys(lines, now_s())
            self._unsent.popleft()
            self._landed = self._made
            self._noted.notify()
            await draft.discard()
