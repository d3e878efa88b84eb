"""Retention in the random schedules: tickets that are quoted, and then deleted with `cascade`, expired or reopened.

No answer may outlive such a deletion, through any loss. Nothing else may go, unless a loss has come between.
"""

import asyncio
import contextlib
import random
from dataclasses import dataclass, field
from typing import Any

from efface.api import retention as r
from efface.api import schemas as s
from efface.base.errors import Refused
from efface.base.tasks import attempt, insist
from tests.simulation.clients import Clients, vector_of
from tests.simulation.loop import Violation

TENANT = "retention"
RULES = r.PutRetention([r.Rule("closed_at", 365)])
CASCADE_S = 60


@dataclass
class Ticket:
    name: str
    began: int
    lives: bool | None = None  # in the end. None while that is in doubt
    staying: list[str] = field(default_factory=list)
    going: list[str] = field(default_factory=list)


class Retaining:
    def __init__(self, clients: Clients) -> None:
        self._clients, self._world, self._history = clients, clients.world, clients.history
        self._random, self._tickets = random.Random(f"retention {clients.world.seed}"), list[Ticket]()

    async def open(self) -> "Retaining":
        await insist(lambda: self._clients.put_tenant(TENANT, self._random.randint(1, self._world.shape.shards)))
        await insist(lambda: self._ask("put_retention", RULES))
        return self

    async def run(self, duration_s: float) -> None:
        actions = {self._kept: 1, self._deleted: 3, self._expired: 2, self._run: 1, self._spread: 0.2}
        clock, tasks = asyncio.get_running_loop().time, []
        end_s = clock() + duration_s
        while clock() < end_s:
            [action] = self._random.choices(list(actions), list(actions.values()))
            tasks.append(self._world.spawn(attempt(action())))
            await asyncio.sleep(0.5 * self._random.expovariate(1))
        await asyncio.gather(*tasks)

    async def finish(self) -> None:
        await insist(lambda: self._ask("put_retention", RULES))
        await insist(lambda: self._ask("run_retention", r.RunRetention()))
        end_s = self._world.loop.now_s + CASCADE_S
        for ticket in self._tickets:
            is_untouched = self._history.restored_at < ticket.began
            for name in ticket.going if is_untouched or ticket.lives is None else ():
                while await self._has("get_artifact", name):
                    if self._world.loop.now_s > end_s:
                        raise Violation(f"leak: {name} has outlived the deletion of {ticket.name}")
                    await asyncio.sleep(1)
            for name in ticket.staying if is_untouched else ():
                if not await self._has("get_artifact", name):
                    raise Violation(f"bystander: {name} has gone, though no deletion of {ticket.name} followed it")
            if is_untouched and ticket.lives is not None and ticket.lives != await self._has("get_record", ticket.name):
                raise Violation(f"{'lost write' if ticket.lives else 'leak'}: retention has misjudged {ticket.name}")

    async def _kept(self) -> None:
        if await self._write(ticket := self._new(), 1):
            ticket.lives, ticket.staying = True, await self._quote(ticket, "a")

    async def _deleted(self) -> None:
        if not await self._write(ticket := self._new(), 1):
            return
        answers = await self._quote(ticket, "a")
        if await self._store(s.Record(ticket.name, revision=2, deleted=True, cascade=True)):
            ticket.going = answers
            self._clients.counts["cascaded"] += 1
            await asyncio.sleep(self._random.choice((0, 0, 2)))
            if self._random.random() < 0.6 and await self._write(ticket, 3):
                ticket.staying = await self._quote(ticket, "b")

    async def _expired(self) -> None:
        if not await self._write(ticket := self._new(), 1):
            return
        answers = await self._quote(ticket, "a")
        if await self._write(ticket, 2, closed_at="2001-02-03"):
            if self._random.random() < 0.6:
                ticket.lives, ticket.going = False, answers
            elif await self._write(ticket, 3):
                ticket.lives, ticket.staying = True, await self._quote(ticket, "b")

    async def _run(self) -> None:
        try:
            await self._ask("run_retention", r.RunRetention())
        except Refused as refusal:
            if refusal.code != "paused":
                raise

    async def _spread(self) -> None:
        await self._clients.put_tenant(TENANT, self._world.shape.shards)

    def _new(self) -> Ticket:
        self._tickets.append(Ticket(f"ticket {len(self._tickets)}", self._history.tick()))
        return self._tickets[-1]

    async def _write(self, ticket: Ticket, revision: int, **meta: str) -> bool:
        chunks = [s.Chunk("ticket", vector_of(ticket.name))]
        return await self._store(s.Record(ticket.name, [f"of {ticket.name}"], chunks, meta=meta, revision=revision))

    async def _quote(self, ticket: Ticket, round_: str) -> list[str]:
        """A chain of answers. Returns those that were acknowledged."""
        parent, posted = s.Parent(ticket.name), list[str]()
        for depth in range(self._random.randint(1, 3)):
            name = f"{ticket.name} {round_}{depth}"
            post = s.WriteArtifacts([s.Artifact(name, "answer", [parent], None, "answer", vector_of(name))])
            if not (reply := await attempt(self._ask("write_artifacts", post))) or reply.results[0].status != "stored":
                break
            posted.append(name)
            parent = s.Parent(artifact=name, version=reply.results[0].version)
        return posted

    async def _store(self, record: s.Record) -> bool:
        return (await self._ask("write_records", s.WriteRecords([record]))).results[0].status == "stored"

    async def _has(self, call: str, name: str) -> bool:
        with contextlib.suppress(Refused):
            return bool(await insist(lambda: self._clients.read(call, TENANT, id=name)))
        return False

    async def _ask(self, call: str, request: Any) -> Any:
        return await self._clients.read(call, TENANT, request)
