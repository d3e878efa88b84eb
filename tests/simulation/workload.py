"""Few ids and much contention: every kind of call, aimed at what has just been written or erased."""

import asyncio
import random
from collections.abc import Coroutine
from dataclasses import dataclass, field
from itertools import count
from typing import Any

from efface.api import schemas as s
from efface.base.tasks import attempt, attempt_all
from tests.simulation.clients import COMMON, Clients
from tests.simulation.tokens import Tokens

OUTSIDE_RECIPE = "digest"
READS = (*["search"] * 3, *["prepared"] * 2, "record", "record", "artifact", "suggest", "lineage")


@dataclass
class Tenant:
    """Ids are drawn from the newest few, and each erasure brings new ones."""

    name: str
    records: list[str] = field(default_factory=list)
    subjects: list[str] = field(default_factory=list)
    artifacts: list[str] = field(default_factory=list)


class Workload:
    def __init__(self, clients: Clients) -> None:
        self._clients, self._world, self._history = clients, clients.world, clients.history
        self._random = random.Random(clients.world.random.random())
        self._numbers = count()
        self._pending: dict[asyncio.Task[object], None] = {}
        self.tenants: list[Tenant] = []
        self.most_shards = self._world.shape.shards  # of a new tenant
        self.recipes = [OUTSIDE_RECIPE] if self._world.shape.builtin_workers else [OUTSIDE_RECIPE, "embed", "summary"]
        tokens = Tokens(self._world, self._random)
        weights = {
            self._write: 20,
            self._add_subject_and_erase: 1.5,
            self._post: 12,
            self._work: 6,
            self._read: 25,
            self._scan: 1.5,
            self._erase: 2.5,
            self._follow: 10,
            self._condense: 0.5,
            self._embed_again: 0.2,
            clients.models.step: 6,
            self._replace_tenant: 0.3,
            tokens.churn: 0.4,
            tokens.try_revoked: 0.6,
        }
        if self._world.seed % 2:
            weights[lambda tenant: clients.models.add_second_vectors(tenant.name)] = 5
        if self._random.random() < 0.4:
            weights[self._use_snapshots] = 2.5
        self._weights = {action: weight * self._random.choice((0.3, 1, 1, 2)) for action, weight in weights.items()}

    def leave_snapshots_alone(self) -> None:
        self._weights.pop(self._use_snapshots, None)

    async def add_tenant(self) -> None:
        tenant = Tenant(f"tenant{next(self._numbers)}")
        await self._clients.put_tenant(tenant.name, self._random.randint(1, self.most_shards))
        for _ in range(3):
            self._add_ids(tenant)
        self.tenants.append(tenant)

    def _add_ids(self, tenant: Tenant) -> None:
        tenant.records += [self._history.word("r", tenant.name) for _ in range(2)]
        tenant.subjects.append(self._history.word("u", tenant.name))
        if len(tenant.subjects) % 2:
            self._clients.addressed.add(tenant.subjects[-1])
        tenant.artifacts.append(self._history.word("a", tenant.name))

    async def run(self, duration_s: float) -> None:
        """Open loop: a call that hangs holds up no other."""
        end_s = self._world.loop.now_s + duration_s
        while self._world.loop.now_s < end_s:
            [action] = self._random.choices(list(self._weights), list(self._weights.values()))
            self._beside(action(self._random.choice(self.tenants[-3:])))
            await asyncio.sleep(self._random.choice((0.002, 0.02, 0.2)) * self._random.expovariate(1))

    def _beside(self, work: Coroutine[Any, Any, object]) -> None:
        task = self._world.spawn(attempt(work))
        self._pending[task] = None
        task.add_done_callback(self._pending.pop)

    async def finish(self) -> None:
        while self._pending:
            await asyncio.wait(list(self._pending))

    def _some(self, ids: list[str], among: int, most: int = 1) -> list[str]:
        return self._random.sample(ids[-among:], self._random.randint(1, most))

    def _subjects_of(self, tenant: Tenant, record: str) -> list[str]:
        """Mostly those that it has, since a record with every subject would never outlive an erasure."""
        known = list(self._history.records[record].perhaps_subjects)
        return known[:1] if known and self._random.random() < 0.85 else self._some(tenant.subjects, 3)

    async def _write(self, tenant: Tenant) -> None:
        rng, drafts = self._random, []
        for name in self._some(tenant.records, 6, 3):
            versions = [version for _, version in self._history.records[name].acknowledged[-2:]]
            condition = rng.choice(versions or [0]) if rng.random() < 0.2 else None
            subjects = self._subjects_of(tenant, name)
            embedded, merge = rng.random() < 0.75, rng.random() < 0.15
            drafts.append(self._clients.draft(name, subjects, embedded, if_version=condition, merge=merge))
        held_s = self._held_s()
        results = await attempt(self._clients.write(drafts, held_s=held_s))
        if results and any(result.status == "unavailable" for result in results):
            await self._clients.write(drafts, held_s=held_s)
        elif results is None or rng.random() < 0.1:
            await asyncio.sleep(3 * rng.random() ** 2)
            await self._clients.write(drafts, held_s=held_s)

    def _held_s(self) -> float | None:
        """Some callers leave `seen` to the node. Of the others, some are behind a proxy that holds a try."""
        return self._random.choice((None, None, 0.0, 2 * self._random.random()))

    async def _add_subject_and_erase(self, tenant: Tenant) -> None:
        [name], subject = self._some(tenant.records, 6), self._history.word("u", tenant.name)
        self._beside(self._clients.write([self._clients.draft(name, [subject])]))
        await asyncio.sleep(self._random.choice((0.001, 0.01, 0.5)) * self._random.random())
        await self._erase_and_look(tenant, subject)

    async def _post(self, tenant: Tenant) -> None:
        rng, [name] = self._random, self._some(tenant.artifacts, 3)
        if self._history.attempts[name] and rng.random() < 0.3:
            tenant.artifacts.append(name := self._history.word("a", tenant.name))
        others = self._some(tenant.artifacts, 6, 2) if rng.random() < 0.6 else []
        parents = [found for other in others if (found := await self._clients.get_artifact(other))]
        known = [record for record in tenant.records[-6:] if self._history.records[record].acknowledged]
        records = self._some(known, 6, min(3, len(known))) if known and (not parents or rng.random() < 0.4) else []
        await asyncio.sleep(rng.choice((0, 0, 0, 2)) * rng.random())
        recipe = rng.choice((None, "summary", "summary", OUTSIDE_RECIPE))
        if parents or records:
            with_content = not recipe or rng.random() < 0.5
            await self._clients.post(name, records, parents, recipe, with_content, self._held_s())

    async def _work(self, _: Tenant) -> None:
        for job in await self._clients.lease(self.recipes, self._random.choice((1, 8))):
            self._beside(self._complete_late(job))

    async def _complete_late(self, job: s.Job) -> None:
        await asyncio.sleep(self._random.choice((0.01, 0.5, 6)) * self._random.random())
        await self._clients.complete(job)

    async def _condense(self, tenant: Tenant) -> None:
        """Then it has every second summary handed over, by a post that is refused for a wrong version."""
        await self._clients.read("condense", tenant.name)
        hits = (await self._clients.read("search", tenant.name, s.Search(text=COMMON, k=100))).hits
        nightly = [hit.artifact for hit in hits if hit.artifact and hit.artifact.startswith("nightly/")]
        if parents := [s.Parent(artifact=name, version=1 << 52) for name in nightly[::2]]:
            digest = s.Artifact("digest", "digest", parents, text="never stored")
            await self._clients.read("write_artifacts", tenant.name, s.WriteArtifacts([digest]))

    async def _embed_again(self, tenant: Tenant) -> None:
        await self._clients.models.embed_again(tenant.name, rebuild=self._random.random() < 0.5)

    async def _read(self, tenant: Tenant, node: str = "") -> None:
        clients, rng = self._clients, self._random
        match rng.choice(READS):
            case "prepared":
                await clients.search_anew(tenant.name, node)
            case "search":
                await clients.search(tenant.name, node, by_vector=rng.random() < 0.3, may_page=True)
            case "record":
                await clients.get_record(self._some(tenant.records, 10)[0], node)
            case "artifact":
                await clients.get_artifact(self._some(tenant.artifacts, 6)[0], node)
            case "suggest":
                await clients.read("suggest", tenant.name, s.Suggest("qz", 20), node=node)
            case "lineage":
                query = s.LineageQuery(subject=self._clients.spelt(self._some(tenant.subjects, 5)[0]))
                await clients.read("lineage", tenant.name, query, node=node)

    async def _scan(self, tenant: Tenant) -> None:
        await self._clients.scan(tenant.name, self._random.choice((1, 3, 100)), self._random.choice((0, 0.05, 0.3)))
        await self._clients.read("list_tenants", request=s.Page())

    async def _erase(self, tenant: Tenant) -> None:
        await self._erase_and_look(tenant, self._some(self._random.choice((tenant.records, tenant.subjects)), 4)[0])

    async def _erase_and_look(self, tenant: Tenant, name: str) -> None:
        self._add_ids(tenant)
        self._beside(self._clients.search(tenant.name))
        erasure = await self._clients.erase(name)
        self._beside(self._clients.find(name))
        if name in tenant.subjects:
            self._beside(self._clients.near(name))
        await attempt_all(self._read(tenant, node) for node in self._world.machines)
        state = None
        for _ in range(6):
            before, state = state, (await self._clients.follow(erasure)).state
            if state != before:
                await attempt_all(self._clients.follow(erasure, node) for node in self._world.machines)
            if state == "complete":
                break
            await asyncio.sleep(self._random.uniform(0, 0.6))

    async def _follow(self, tenant: Tenant) -> None:
        await self._clients.find(self._random.choice(tenant.records[-4:] + tenant.subjects[-4:]))
        await attempt_all(map(self._clients.near, tenant.subjects[-2:]))
        if known := [erasure for erasure in self._history.erasures.values() if erasure.id]:
            erasure = self._random.choice(known[-4:])
            await self._clients.follow(erasure)

    async def _use_snapshots(self, _: Tenant) -> None:
        taken = (await self._clients.read("list_snapshots")).snapshots
        action = self._random.choice(("create_snapshot", "rebuild", "rebuild", "delete_snapshot"))
        if not taken or action == "create_snapshot":
            await self._clients.read("create_snapshot")
        else:
            await self._clients.read(action, id=self._random.choice(taken).id)

    async def _replace_tenant(self, tenant: Tenant) -> None:
        await self.add_tenant()
        await self._erase_and_look(tenant, tenant.name)
