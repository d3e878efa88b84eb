"""A source whose events arrive late, twice and in any order, and a plain model of what the cluster must then hold.

Each event of a ticket has a revision of its own, which decides its content. Now and then a ticket's person is erased.
Some events are redactions, each of which the history takes for an erasure of the texts before it.
"""

import asyncio
import random
from collections.abc import Awaitable
from dataclasses import dataclass, field
from itertools import count
from types import SimpleNamespace

from efface.api import schemas as s
from efface.base.digests import redaction_name
from efface.base.tasks import attempt, attempt_all, insist
from tests.simulation.clients import Clients, vector_of
from tests.simulation.history import Erasure
from tests.simulation.loop import Violation

TENANT = "source"
TICKETS_AT_ONCE = 2


@dataclass
class Ticket:
    name: str
    person: str
    texts: list[str | None] = field(default_factory=list)  # by revision; None for a deletion
    sent: set[int] = field(default_factory=set)
    floor: int = -1  # the highest revision that a write was told is there, or has been passed
    is_erased: bool = False  # perhaps
    redactions: list[int] = field(default_factory=list)  # their revisions, in order
    stranger: str = ""  # who is named by mistake, until the first of them
    is_redacted: bool = False  # surely

    def event(self, revision: int) -> s.Record:
        if (text := self.texts[revision]) is None:
            return s.Record(self.name, revision=revision, deleted=True, redact=revision in self.redactions)
        chunks = [s.Chunk(text, vector_of(text) if revision % 3 else None)]
        people = [self.person, self.stranger] if self.stranger and revision < self.redactions[0] else [self.person]
        return s.Record(self.name, people, chunks, revision=revision, redact=revision in self.redactions)


class Source:
    def __init__(self, clients: Clients, erases: bool = True, redacts: bool = False) -> None:
        self._clients, self._world, self._history = clients, clients.world, clients.history
        self._random, self._serials = random.Random(f"source {self._world.seed}"), count()
        self._erases, self._redacts = erases, redacts
        self.tickets: list[Ticket] = []

    async def open(self, shards: int) -> None:
        await insist(lambda: self._clients.put_tenant(TENANT, shards))

    async def run(self, duration_s: float, pause_s: float = 1.0) -> None:
        end_s = self._world.loop.now_s + duration_s

        async def follow() -> None:
            while self._world.loop.now_s < end_s:
                self.tickets.append(ticket := self._new_ticket())
                events = self._random.choices(range(len(ticket.texts)), k=len(ticket.texts) + 2)
                if ticket.redactions:  # mostly in order, since a redaction fails once a later revision is stored
                    events = [*range(len(ticket.texts)), *events[:2]]
                while events and self._world.loop.now_s < end_s:
                    some, events = events[:2], events[2:]
                    sending = (self._send(ticket, revision) for revision in some)
                    await attempt_all([*sending, self._use(ticket), *self._race(ticket, some)])
                    await attempt(self._look(ticket))
                    await asyncio.sleep(pause_s * self._random.random())
                if ticket.stranger and ticket.is_redacted:
                    await attempt(self._clients.erase(ticket.stranger))
                if self._erases and self._random.random() < 0.3:
                    ticket.is_erased = True
                    await attempt(self._clients.erase(ticket.person))

        await asyncio.gather(*(follow() for _ in range(TICKETS_AT_ONCE)))

    def _new_ticket(self) -> Ticket:
        ticket = Ticket(f"ticket{next(self._serials)}", self._history.word("u", TENANT))
        events = self._random.randint(1, 5)
        if self._redacts and self._random.random() < 0.5:
            ticket.redactions = sorted(set(self._random.choices(range(1, events := events + 1), k=2)))
            ticket.stranger = self._history.word("u", TENANT) if self._random.random() < 0.6 else ""
        for revision in range(events):
            is_deletion = self._random.random() < 0.35
            origins = [ticket.person, *(redaction_name(ticket.name, at) for at in ticket.redactions if at > revision)]
            ticket.texts.append(None if is_deletion else self._history.word("t", TENANT, origins))
        return ticket

    def _race(self, ticket: Ticket, revisions: list[int]) -> list[Awaitable[None]]:
        """Perhaps an erasure of one of its people, in the middle of a redaction."""

        async def erase(who: str) -> None:
            await asyncio.sleep(self._random.choice((0.005, 0.1)) * self._random.random())
            await self._clients.erase(who)

        if set(revisions).isdisjoint(ticket.redactions) or self._random.random() < 0.85:
            return []
        ticket.is_erased = True
        return [erase(self._random.choice([ticket.person, ticket.stranger or ticket.person]))]

    def _note_redaction(self, ticket: Ticket, revision: int, result: s.WriteResult) -> None:
        if bool(result.erasure) != (revision in ticket.redactions) and (result.erasure or result.status == "stored"):
            raise Violation(f"redaction: {revision} of {ticket} got {result}")
        if result.erasure:
            name, ticket.is_redacted = redaction_name(ticket.name, revision), True
            erasure = Erasure(TENANT, SimpleNamespace(kind="redaction", name=name, subject=None), result.erasure)
            erasure.blocked = self._history.tick()
            if self._history.erasures.setdefault(name, erasure).id != result.erasure:
                raise Violation(f"redaction: {revision} of {ticket} has two erasures")
            self._clients.counts["redacted"] += 1

    def _is_ordered(self, ticket: Ticket) -> bool:
        """Not if a marker may have been forgotten by now, after which a late event counts as new."""
        may_be_forgotten = self._world.shape.deleted_keep_s < 3600 and any(not ticket.texts[at] for at in ticket.sent)
        return not ticket.is_erased and not may_be_forgotten

    async def _send(self, ticket: Ticket, revision: int) -> bool:
        ticket.sent.add(revision)
        floor = ticket.floor
        [result] = (await self._clients.read("write_records", TENANT, s.WriteRecords([ticket.event(revision)]))).results
        self._note_redaction(ticket, revision, result)
        if result.status == "unavailable" or ticket.is_erased:
            return result.status != "unavailable"
        self._clients.counts[f"events_{result.status}"] += 1
        allowed = {"stale": revision < max(ticket.sent), "stored": revision >= floor or not self._is_ordered(ticket)}
        if not allowed.get(result.status):
            raise Violation(f"revision: {revision} of {ticket} got {result.status}, after {floor} was acknowledged")
        ticket.floor = max(ticket.floor, revision + (result.status == "stale"))
        return True

    async def _use(self, ticket: Ticket) -> None:
        """Patches it, or makes an artifact of it, or deletes that. None of these may change its text."""
        clients, summary = self._clients, f"summary of {ticket.name}"
        match self._random.choice(("patch", "patch", "post", "post", "delete", "condense", "", "")):
            case "patch":
                patch = s.Record(ticket.name, meta={"read": self._random.choice((None, True))}, patch=True)
                await clients.read("write_records", TENANT, s.WriteRecords([patch]))
            case "post" if self._world.shape.deleted_keep_s >= 3600 or all(ticket.texts):
                if found := await clients.read("get_record", TENANT, id=ticket.name):
                    text = self._history.word("d", TENANT, self._history.origins[found.chunks[0].text])
                    recipe, parent = self._random.choice((None, "summary")), s.Parent(found.id, revision=found.revision)
                    meta = {"quote": text} if ticket.redactions and all(ticket.texts) else {}
                    post = s.Artifact(summary, "summary", [parent], recipe, text, vector_of(text), meta=meta)
                    await clients.read("write_artifacts", TENANT, s.WriteArtifacts([post]))
            case "post":  # a late post may name a forgotten id that is in use again, so a worker must read the text
                post = s.Artifact(summary, "summary", [s.Parent(ticket.name)], "summary")
                await clients.read("write_artifacts", TENANT, s.WriteArtifacts([post]))
            case "delete":
                await clients.read("write_artifacts", TENANT, s.WriteArtifacts([s.Artifact(summary, deleted=True)]))
            case "condense":
                await clients.read("condense", TENANT)

    async def _look(self, ticket: Ticket) -> bool:
        floor = ticket.floor
        found = await self._clients.read("get_record", TENANT, id=ticket.name)
        if found and (found.revision not in ticket.sent or found.chunks[0].text != ticket.texts[found.revision]):
            raise Violation(f"revision: nobody sent {found} for {ticket}")
        shown = [found.revision] if found else [-1, *(at for at in ticket.sent if ticket.texts[at] is None)]
        if self._is_ordered(ticket) and max(shown) < floor:
            raise Violation(f"revision: a get of {ticket} gave {found}, after {floor} was acknowledged")
        return True

    async def catch_up(self, after_a_loss: bool = False) -> None:
        """Sends every event again, in any order. Each ticket is then as its last event left it."""
        tickets = [ticket for ticket in self.tickets if not ticket.is_erased]
        for ticket in tickets:
            ticket.floor = -1 if after_a_loss else ticket.floor
            await insist(lambda ticket=ticket: self._look(ticket))

        async def send_all(ticket: Ticket) -> None:
            for revision in self._random.sample(range(len(ticket.texts)), len(ticket.texts)):
                while not await attempt(self._send(ticket, revision)):
                    await asyncio.sleep(0.1)
            await insist(lambda: self._look(ticket))

        await asyncio.gather(*map(send_all, tickets))
