"""Legal holds in a random schedule. Nothing that is held is lost, and each deferred target is erased after its release.

In each matter Ann is held, while erasures and writes race with the hold, with each other and with the release.
Some writes fail after their guards, and nobody whom only those name stays deferred.
"""

import asyncio
import itertools
import random
from dataclasses import dataclass, field
from typing import Any

from efface.api import holds as h
from efface.api import schemas as s
from efface.base.errors import Refused
from efface.base.tasks import insist
from tests.simulation.clients import Clients
from tests.simulation.loop import Violation

TENANTS = "court-a", "court-b"


@dataclass
class Matter:
    tenant: str
    name: str
    written: dict[str, tuple[int, list[str]]] = field(default_factory=dict)  # by id: when it began, and its subjects
    kept: set[str] = field(default_factory=set)
    erased: list[s.Target] = field(default_factory=list)

    def __getitem__(self, word: str) -> str:
        return f"{word}-of-{self.name}"


class Holding:
    def __init__(self, clients: Clients) -> None:
        self._clients, self._history, self._counts = clients, clients.history, clients.counts
        self._random, self._numbers = random.Random(f"holds {clients.world.seed}"), itertools.count(100)
        self._matters: list[Matter] = []

    async def open(self) -> "Holding":
        for tenant in TENANTS:
            await self._ask("put_tenant", tenant, s.TenantSettings())
        return self

    async def run(self, duration_s: float) -> None:
        end_s = (clock := asyncio.get_running_loop().time)() + duration_s

        async def litigate() -> None:
            while clock() < end_s:
                self._matters.append(matter := Matter(self._random.choice(TENANTS), f"M{next(self._numbers)}"))
                await self._litigate(matter)

        await asyncio.gather(litigate(), litigate(), litigate())

    async def finish(self) -> None:
        if left := (await self._ask("list_holds", "", h.HoldsQuery())).holds:
            raise Violation(f"hold: {left} have outlived their release")
        for matter in self._matters:
            for erasure in await self._erasures_of(matter):
                while (await self._ask("get_erasure", id=erasure.id)).state != "complete":
                    await asyncio.sleep(1)

    async def _ask(self, name: str, tenant: str = "", request: Any = None, id: str = "") -> Any:
        return await insist(lambda: self._clients.world.ask(name, tenant, request, id))

    async def _race(self, *calls: Any) -> None:
        async def late(call: Any) -> None:
            await asyncio.sleep(self._random.random() * self._random.choice((0.005, 0.05, 1)))
            await call

        await asyncio.gather(*map(late, calls))

    async def _litigate(self, matter: Matter) -> None:
        ann, tenant = s.Target(matter["ann"]), matter.tenant
        if self._random.random() < 0.2:
            await self._ask("put_tenant", tenant, s.TenantSettings(self._clients.world.shape.shards))
        people = {"hers": ["ann"], "shared": ["ann", "bob"], "his": ["bob"], "early": ["ann", "cy"], "joined": ["di"]}
        await self._race(*(self._write(matter, name, *who) for name, who in people.items()))
        await self._race(
            self._ask("put_hold", tenant, h.NewHold([ann]), matter.name), self._erase(matter, s.Target(matter["cy"]))
        )
        for name in "hers", "shared", "early":
            if await self._text(matter, name):
                matter.kept.add(name)
        await self._race(
            *(self._erase(matter, s.Target(matter[who])) for who in self._random.sample(["ann", "di", "ed", "flo"], 3)),
            self._erase(matter, s.Target(record=matter[self._random.choice(["hers", "new"])])),
            self._erase_bob(matter),
            *(
                self._write(matter, name, *who, is_held=True)
                for name, who in {"hers": ["ann", "ed"], "joined": ["di", "ann"], "new": ["ann", "flo"]}.items()
            ),
            self._destroy(matter, "shared"),
        )
        await self._fail_after_guard(matter)
        await asyncio.sleep(self._random.expovariate(0.5))
        await self._check_kept(matter)
        await self._race(self._ask("release_hold", tenant, id=matter.name), self._erase(matter, ann))
        await self._check_erased(matter)

    async def _fail_after_guard(self, matter: Matter) -> None:
        """Gus' erasure may come between the guard and the write that adds Ann to his ticket with Hal."""
        await self._write(matter, "raced", "gus", "hal")
        hal = s.Target(matter["hal"])
        joining = self._write(matter, "raced", "gus", "hal", "ann", is_held=True)
        await asyncio.gather(joining, self._erase(matter, s.Target(matter["gus"])))
        [gone] = (await self._ask("find_erasures", matter.tenant, s.Find([s.Target(matter["gus"])]))).erasures
        if await self._erase(matter, hal) and gone:
            self._counts["slow_verdicts"] += 1
            while not (await self._ask("find_erasures", matter.tenant, s.Find([hal]))).erasures[0]:
                await asyncio.sleep(1)
        self._counts["failed_joins"] += bool(gone)

    async def _send(self, matter: Matter, record: s.Record) -> str:
        while True:
            reply = await self._ask("write_records", matter.tenant, s.WriteRecords([record], s.LAST_WINS))
            if (status := reply.results[0].status) != "unavailable":
                return str(status)
            await asyncio.sleep(0.2)

    async def _write(self, matter: Matter, name: str, *who: str, is_held: bool = False) -> None:
        began, subjects = self._history.tick(), [matter[each] for each in who]
        if await self._send(matter, s.Record(matter[name], subjects, [s.Chunk(name)])) == "stored":
            matter.written[name] = began, subjects
            matter.kept |= {name} if is_held else set()

    async def _destroy(self, matter: Matter, name: str) -> None:
        text, subjects = [s.Chunk("other")], [matter["ann"]]
        record = self._random.choice(
            [
                s.Record(matter[name], deleted=True),
                s.Record(matter[name], subjects, text),
                s.Record(matter[name], subjects, text, revision=9, redact=True),
            ]
        )
        self._counts["held_writes"] += await self._send(matter, record) == "held"

    async def _erase(self, matter: Matter, target: s.Target) -> bool:
        [answer] = (await self._ask("erase", matter.tenant, s.Erase([target], f"CASE {matter.name}"))).erasures
        matter.erased.append(target)
        self._counts["deferred"] += answer.id is None
        return answer.id is None

    async def _erase_bob(self, matter: Matter) -> None:
        await self._erase(matter, s.Target(matter["bob"]))
        if await self._text(matter, "his"):
            raise Violation(f"leak: no hold keeps {matter['his']}, which has outlived the reply to its erasure")

    async def _text(self, matter: Matter, name: str) -> str | None:
        try:
            return " ".join(
                each.text for each in (await self._ask("get_record", matter.tenant, id=matter[name])).chunks
            )
        except Refused:
            return None

    async def _check_kept(self, matter: Matter) -> None:
        """A restore may lose a record, since a hold is no backup. But no erasure may have reached it."""
        for name in sorted(matter.kept):
            began, subjects = matter.written[name]
            targets = [s.Target(record=matter[name]), *map(s.Target, subjects)]
            if any((await self._ask("find_erasures", matter.tenant, s.Find(targets))).erasures):
                raise Violation(f"lost: an erasure has reached {matter[name]}, which is held")
            if await self._text(matter, name) != name and began > self._history.restored_at:
                raise Violation(f"lost: {matter[name]} is held, and no longer has its text")
            self._counts["kept"] += 1

    async def _erasures_of(self, matter: Matter) -> list[s.Erasure]:
        found: list[s.Erasure] = (await self._ask("find_erasures", matter.tenant, s.Find(matter.erased))).erasures
        if not all(each and f"CASE {matter.name}" in each.references for each in found):
            raise Violation(f"leak: after the release, the erasures of {matter.erased} are {found}")
        return found

    async def _check_erased(self, matter: Matter) -> None:
        await self._erasures_of(matter)
        for name in sorted(matter.kept):
            if await self._text(matter, name) and matter.written[name][0] > self._history.restored_at:
                raise Violation(f"leak: {matter[name]} has outlived the release")
