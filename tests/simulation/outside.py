"""A store outside a simulated cluster, with the real helpers and the real purger. Only the client's session is a fake.

In a schedule, publishers are slow or die, purgers are killed, and the store goes back to its own backups.
"""

import asyncio
import random
from dataclasses import dataclass
from itertools import count
from typing import Any, Self

import msgspec

from efface.api import schemas as s
from efface.base.errors import Unavailable
from efface.base.tasks import attempt, insist
from efface.client import AsyncClient
from efface.client.writing import Writer
from efface.outside import AsyncPurger, Fields
from efface.outside.memory import MemoryStore
from efface.server.http.router import Router
from tests.simulation.clients import Clients
from tests.simulation.loop import Violation
from tests.simulation.settling import PATIENCE_S
from tests.simulation.world import World

NAME, TENANT = "store", "outside"
_ROUTER = Router({})


class SimulatedClient(AsyncClient):
    """Each call is one try at any node."""

    retry_s = 0.0

    def __init__(self, world: World) -> None:
        self._world, self._session, self._writer = world, self, Writer(self)
        self._writer._forgotten_at = float("inf")  # it reads the real clock
        self._clock = world.loop.time

    async def call(self, method: bytes, path: str, reply: Any, body: bytes = b"", **_: object) -> Any:
        match = _ROUTER.find(method, path.encode())
        answer = await self._world.ask(match.route.name, match.tenant, match.decode(body), match.id)
        return msgspec.json.decode(msgspec.json.encode(answer), type=reply)

    async def pause(self, *_: object) -> None:
        await asyncio.sleep(0.05)


class Application:
    """It keeps rows of one tenant."""

    def __init__(self, world: World, tenant: str = TENANT, name: str = NAME) -> None:
        self.world, self.tenant, self.name, self.client = world, tenant, name, SimulatedClient(world)
        self.rows: dict[str, dict[str, Any]] = {}
        self.store = MemoryStore(self.rows, Fields(tenant=tenant, sources="sources", keys="keys"), page_rows=8)
        self.purger = AsyncPurger(self.client, name, self.store, clock=world.loop.time)

    def write(self, row: str, records: list[s.Record], keys: list[str]) -> None:
        sources = [{"id": each.id, "subjects": each.subjects, "revision": each.revision} for each in records]
        self.rows[row] = {"sources": sources, "keys": keys}

    async def publish(self, row: str, *records: s.Record, meanwhile: Any = lambda: asyncio.sleep(0)) -> bool:
        """`meanwhile` comes between the keys and the row."""

        async def write(keys: list[str]) -> None:
            await meanwhile()
            self.write(row, list(records), keys)

        return await self.client.publish(self.tenant, records, write=write, delete=lambda: self.rows.pop(row, None))

    async def shown(self) -> set[str]:
        rows = list(self.rows.items())
        found = await self.client.allowed(self.tenant, lambda _: rows, keys=lambda row: row[1]["keys"], k=len(rows) + 1)
        return {name for name, _ in found}


@dataclass
class Ticket:
    """Its rows are made from revision 1. They must go with its person, with its id, or by its redaction."""

    record: s.Record
    is_doomed: bool = False  # an erasure or a deletion has been sent
    erasure: str = ""  # once that is acknowledged


class OutsideLoad(Application):
    def __init__(self, clients: Clients) -> None:
        super().__init__(clients.world)
        self._clients, self._random, self._serials = clients, random.Random(f"outside {clients.world.seed}"), count()
        self._tickets: list[Ticket] = []
        self._made_from: dict[str, list[Ticket]] = {}  # by row
        self._published: set[str] = set()
        self._excused: set[str] = set()  # rows that may outlast a certificate, until the next daily check

    async def open(self) -> Self:
        await insist(lambda: self.client.put_tenant(TENANT, shards=self._random.randint(1, self.world.shape.shards)))
        self.write(*self._new_row(), [])
        self._published.update(self.rows)
        await insist(lambda: self.client.put_custodian(NAME, [TENANT]))
        return self

    async def run(self, duration_s: float) -> None:
        end_s = self.world.loop.now_s + duration_s

        async def repeat(step: Any, pause_s: float) -> None:
            while self.world.loop.now_s < end_s:
                await attempt(step())
                await asyncio.sleep(2 * pause_s * self._random.random())

        steps = {self._publish: 1.5, self._doom: 4, self._purge: 3, self._look: 2, self._go_back: 10}
        await asyncio.gather(*map(repeat, steps, steps.values()))

    def _new_row(self) -> tuple[str, list[s.Record]]:
        serial, is_lineage = next(self._serials), self._random.random() < 0.7
        self._tickets.append(Ticket(s.Record(f"ticket{serial}", [f"person{serial}"], revision=1, register=is_lineage)))
        tickets = self._made_from[row := f"row{serial}"] = self._tickets[-self._random.choice((1, 1, 2)) :]
        return row, [ticket.record for ticket in tickets]

    async def _publish(self) -> None:
        (row, records), dies = self._new_row(), self._random.random() < 0.2
        delay_s = self._random.choice((0, 0, 3))
        self._excused.add(row)
        if dies:
            keys = [result.key for result in await self.client.register(TENANT, records)]
            if all(keys):
                await asyncio.sleep(delay_s)
                self.write(row, records, keys)
            return
        if await attempt(self.publish(row, *records, meanwhile=lambda: asyncio.sleep(delay_s))):
            self._published.add(row)
        self._excused.discard(row)

    async def _doom(self) -> None:
        if (ticket := self._random.choice(self._tickets[-4:])).erasure:
            return
        record, ticket.is_doomed = ticket.record, True
        match self._random.choice(("subject", "subject", "record", "redact", "delete", "spread")):
            case "subject" | "record" as kind:
                target = s.Target(record.subjects[0]) if kind == "subject" else s.Target(record=record.id)
                ticket.erasure = (await self.world.ask("erase", TENANT, s.Erase([target]))).erasures[0].id
            case "redact":
                redaction = s.Record(record.id, ["somebody else"], revision=2, redact=True)
                [result] = (await self.world.ask("write_records", TENANT, s.WriteRecords([redaction]))).results
                ticket.erasure = (result.status == "stored" and result.erasure) or ""
            case "delete":
                await self.client.put_records(TENANT, [s.Record(record.id, deleted=True)])
            case "spread":
                await self.client.put_tenant(TENANT, shards=self.world.shape.shards)

    async def _purge(self) -> None:
        purging = asyncio.ensure_future(attempt(self.purger.run_once()))
        await asyncio.wait([purging], timeout=self._random.choice((0.02, 30, 30)))
        purging.cancel() or purging.result()

    async def _go_back(self) -> None:
        """To a backup of the store that is from after its first sweep. The application writes the later rows again."""
        backup = {name: row for name, row in self.rows.items() if row["keys"] and name in self._published}
        await asyncio.sleep(6 * self._random.random())
        returned = {name: row for name, row in backup.items() if name not in self.rows}
        self._excused.update(returned)
        self.rows.update(returned)

    async def _look(self) -> None:
        hidden = {row: ticket.erasure for row in self.rows for ticket in self._made_from[row] if ticket.erasure}
        if leaked := await self.shown() & hidden.keys():
            raise Violation(f"leak: the gate allows the outside rows {sorted(leaked)}")
        self._clients.counts["outside_rows_refused"] += len(hidden)
        for row, erasure in hidden.items():
            is_complete = row not in self._excused and await self._is_complete(erasure)
            if is_complete and row in self.rows and row not in self._excused:
                raise Violation(f"remains: the erasure {erasure} is complete, and the outside store has {row}")
        if lost := self._innocent() - self.rows.keys():
            raise Violation(f"bystander: the outside rows {sorted(lost)} were deleted")

    def _innocent(self) -> set[str]:
        return {row for row in self._published if not any(ticket.is_doomed for ticket in self._made_from[row])}

    async def _is_complete(self, erasure: str) -> bool:
        return (await self.world.ask("get_erasure", id=erasure)).state == "complete"

    async def finish(self) -> None:
        """Every erasure completes, a daily check leaves no erased row, and every other row is shown."""
        deadline_s = self.world.loop.now_s + PATIENCE_S
        waiting = [ticket.erasure for ticket in self._tickets if ticket.erasure]

        async def step() -> bool:
            await self._look()
            await self.purger.run_once()
            waiting[:] = [erasure for erasure in waiting if not await self._is_complete(erasure)]
            if waiting or (await self.client.custodian(NAME)).owes_sweep:
                raise Unavailable
            await self._look()
            await self.purger.run_once(check=True)
            self._excused.clear()
            await self._look()
            return self._innocent() <= await self.shown()

        while not await attempt(step()):
            if self.world.loop.now_s > deadline_s:
                raise Violation(f"progress: the outside store is not settled, and {waiting} are not complete")
            await asyncio.sleep(1)
