"""The half of a client that changes things: records, summaries, erasures, and writes that come too late.

Clients share tenants, but each writes and erases only its own items. What a client remembers only steers the load.
No verdict depends on it.
"""

import asyncio
import itertools
import random
from collections import defaultdict, deque
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass, field
from typing import Any, TypeVar

from efface.chaos import canaries, requests, worker
from efface.chaos.reader import Reader
from efface.chaos.requests import Json, Request
from efface.chaos.wire import Nodes
from efface.chaos.worker import Tenant

_QUOTED = 20  # words of its ancestors, in an artifact's `meta`
_RECENT = 24
_RESENDERS = 4
_Item = TypeVar("_Item")


@dataclass
class Plot:
    """One client's items in one tenant."""

    tenant: Tenant
    people: list[str] = field(default_factory=list)
    records: list[str] = field(default_factory=list)
    lasting_records: list[str] = field(default_factory=list)
    artifacts: list[str] = field(default_factory=list)
    erased_people: list[str] = field(default_factory=list)
    erased_records: list[str] = field(default_factory=list)


class Writer:
    def __init__(
        self, number: int, tenants: list[Tenant], nodes: Nodes, unrecorded: Nodes, reader: Reader, rng: random.Random
    ) -> None:
        self._plots = [Plot(tenant) for tenant in tenants]
        self._own_plot: Plot | None = None
        self._number, self._nodes, self._unrecorded, self._reader, self._rng = number, nodes, unrecorded, reader, rng
        self._serials = itertools.count()
        self._revisions: defaultdict[str, int] = defaultdict(int)
        self._words: dict[str, str] = {}
        self._erased: set[str] = set()
        self._outlines: dict[str, tuple[str | None, list[str]]] = {}
        self._below: defaultdict[str, list[str]] = defaultdict(list)
        self._sent: deque[Request] = deque(maxlen=400)
        self._seen: defaultdict[str, str] = defaultdict(str)
        self._registers: deque[tuple[Plot, str, str]] = deque(maxlen=2)
        self._held: list[tuple[set[str], Request]] = []
        self._actions: dict[Callable[[Plot], Awaitable[None]], int] = {
            self._add_records: 22,
            self._add_bystander: 6,
            self._update_record: 8,
            self._summarise: 22,
            self._summarise_again: 3,
            self._erase_person: 8,
            self._erase_record: 3,
            self._write_for_the_erased: 4,
            self._repeat_a_write: 5,
            self._work: 14,
        }

    async def step(self) -> None:
        (action,) = self._rng.choices(list(self._actions), list(self._actions.values()))
        await action(self._rng.choice([*self._plots, self._own_plot or self._plots[0]]))
        if len(self._held) > 20:
            await self._write(self._held.pop(0)[1])

    async def merge(self) -> None:
        """Names an erased person in a record, which may be stored or new, with `merge` or without."""
        plot = self._rng.choice(self._plots)
        for person in self._some(plot.erased_people, 1):
            for record in self._some(plot.records, 1) if self._rng.random() < 0.8 else [self._name(canaries.RECORD)]:
                await self._put(plot, {record: [person]})
                item = self._record(plot.tenant.name, record, self._next_word(record), [person]) | {"merge": True}
                for result in await self._write(requests.put_records(plot.tenant.name, [item])):
                    probes = [probe for name in self._reach([record]) for probe in self._probes(plot, name)]
                    self._reader.ask_everywhere(probes[:12])
                    self._reader.watch_erased(probes)
                    self._reader.follow([result["erasure"]] if result.get("erasure") else [])
                    plot.erased_records.append(record)
                    plot.records = [other for other in plot.records if other != record]

    async def erase_a_namesake(self) -> None:
        """An address with a `+tag` is somebody else's. The judge knows of no erasure, so the person has to stay."""
        for plot, _, person in list(self._registers)[-1:]:
            local, at, domain = canaries.subject_id(person).partition("@")
            request = requests.erase(plot.tenant.name, [f"{local}+tag{at}{domain}"])
            await self._nodes.ask(request._replace(op="erase_namesake"))

    async def rewrite(self) -> None:
        """Writes one record over and over, never waiting for a try that has failed, and holds some tries up."""
        if not self._registers or self._rng.random() < 0.05:
            names = self._name(canaries.RECORD), self._name(canaries.SUBJECT)
            self._registers.append((self._rng.choice(self._plots), *names))
        plot, record, person = self._rng.choice(self._registers)
        tenant = plot.tenant.name
        first, second = (
            requests.put_records(tenant, [self._record(tenant, record, self._next_word(record), [person])])
            for _ in range(2)
        )
        if is_held := self._rng.random() < 0.3:
            first = requests.with_seen(first, self._seen[tenant])
        else:
            await self._write(first, tries=1)
        await self._write(second)
        if is_held:
            await self._nodes.ask(first)
        await self._nodes.ask(requests.get_record(tenant, record))

    async def send_again(self) -> None:
        """What a source does after a restore, and badly: only some of its last calls, and in any order."""
        calls = self._rng.sample(self._sent, len(self._sent) * 4 // 5)

        async def send_some() -> None:
            while calls:
                await self._write(calls.pop())

        await asyncio.gather(*(send_some() for _ in range(_RESENDERS)))

    async def replace_own_tenant(self) -> None:
        """A tenant that no other client writes to is quiet enough for its searches to be cached. It ends erased."""
        name = f"{self._plots[0].tenant.name}-{self._number}-{next(self._serials)}"
        old = self._own_plot
        self._own_plot = Plot(await worker.open_tenant(self._unrecorded, name, self._rng.choice([1, 3])))
        await self._retire(old)

    async def _retire(self, plot: Plot | None) -> None:
        """The judge expects a lease to be refused only if it has seen the tenant's erasure."""
        if plot and await self._erase(plot, [plot.tenant.name], plot.people[-6:]):
            await worker.revoke_token(self._unrecorded, plot.tenant)

    async def finish(self) -> None:
        await self._retire(self._own_plot)
        await asyncio.gather(*(self._write(request) for _, request in self._held))

    async def _write(self, request: Request, tries: int = 3) -> list[Any]:
        """The results, or nothing if the outcome stays unknown."""
        self._sent.append(request)
        is_fenced = request.op.startswith("put_") and self._rng.random() < 0.5
        for _ in range(tries):
            seen = self._seen[request.tenant]
            reply = await self._nodes.ask(requests.with_seen(request, seen) if is_fenced else request)
            if reply and "seen" in reply:
                self._seen[request.tenant] = reply["seen"]
            results = reply.get("results", reply.get("erasures")) if reply else []
            if results and all(result.get("status") != "unavailable" for result in results):
                return results
            await asyncio.sleep(0.1)
        return []

    def _name(self, kind: str) -> str:
        return canaries.name(kind, self._number, next(self._serials))

    def _next_word(self, item: str) -> str:
        self._revisions[item] += 1
        return canaries.word(item, self._revisions[item])

    def _some(self, items: Sequence[_Item], most: int) -> list[_Item]:
        """Mostly recent items, so that erasures, summaries and writes meet."""
        pool = items[-_RECENT:] if self._rng.random() < 0.9 else items
        return self._rng.sample(pool, min(len(pool), self._rng.randint(1, most)))

    def _person(self, plot: Plot) -> str:
        if not plot.people or self._rng.random() < 0.25:
            plot.people.append(self._name(canaries.SUBJECT))
        return self._rng.choice(plot.people[-8:])

    async def _put(self, plot: Plot, subjects_by_record: dict[str, list[str]]) -> None:
        words = {record: self._next_word(record) for record in subjects_by_record}
        records = [
            self._record(plot.tenant.name, record, words[record], subjects)
            for record, subjects in subjects_by_record.items()
        ]
        for result in await self._write(requests.put_records(plot.tenant.name, records)):
            if result["status"] == "stored":
                record = result["id"]
                if record not in self._words and self._erased.isdisjoint(subjects_by_record[record]):
                    plot.records.append(record)
                self._words[record] = words[record]
                for subject in subjects_by_record[record]:
                    self._below[subject].append(record)
                self._reader.watch_live(self._probes(plot, record))

    def _record(self, tenant: str, record: str, word: str, subjects: list[str]) -> Json:
        chunks = [{"text": f"{word} {record} {subjects[0]} part{part}"} for part in range(self._rng.randint(1, 2))]
        if self._rng.random() < 0.8:
            for part, chunk in enumerate(chunks):
                chunk["vector"] = canaries.vector(tenant, record + "+" * part)
        return {"id": record, "subjects": self._spelt(subjects), "chunks": chunks, "suggest": [record, subjects[0]]}

    def _spelt(self, names: list[str]) -> list[str]:
        return [canaries.spelling(name, self._rng) for name in names]

    async def _add_records(self, plot: Plot) -> None:
        def subjects() -> list[str]:
            return list(dict.fromkeys(self._person(plot) for _ in range(self._rng.choice([1, 1, 1, 2]))))

        await self._put(plot, {self._name(canaries.RECORD): subjects() for _ in range(self._rng.randint(1, 5))})

    async def _add_bystander(self, plot: Plot) -> None:
        """A record that no erasure aims at, so that the summaries which it is in have to come back."""
        record = self._name(canaries.RECORD)
        await self._put(plot, {record: [self._name(canaries.SUBJECT)]})
        if record in plot.records:
            plot.records.remove(record)
            plot.lasting_records.append(record)

    async def _update_record(self, plot: Plot) -> None:
        """Names one subject only, which is often new to the record. The others must stay."""
        for record in self._some(plot.records, 1):
            await self._put(plot, {record: [self._person(plot)]})

    async def _write_for_the_erased(self, plot: Plot) -> None:
        for person in self._some(plot.erased_people, 1):
            record = self._rng.choice([self._name(canaries.RECORD), *self._some(plot.records, 1)])
            await self._put(plot, {record: [person]})
            self._reader.watch_erased(self._probes(plot, record))
        for record in self._some(plot.erased_records, 1):
            await self._put(plot, {record: [self._person(plot)]})

    async def _repeat_a_write(self, plot: Plot) -> None:
        if self._sent:
            await self._write(self._rng.choice(self._sent))

    async def _summarise(self, plot: Plot) -> None:
        parents = self._some(plot.records, 3) + (
            self._some(plot.lasting_records, 2) if self._rng.random() < 0.7 else []
        )
        if self._rng.random() < 0.4:
            # Some have no record of their own, so that only the nested lineage can reach them.
            shallow = [artifact for artifact in plot.artifacts[-_RECENT:] if self._depth(artifact) < 3]
            parents = parents[: self._rng.randint(0, 1)] + self._some(shallow, 2)
        artifact = self._name(canaries.ARTIFACT)
        self._outlines[artifact] = self._rng.choice(["summary", "summary", worker.OUTSIDE_RECIPE, None]), parents
        await self._post(plot, artifact)

    def _depth(self, item: str) -> int:
        return 1 + max(map(self._depth, self._outlines[item][1])) if item in self._outlines else 0

    async def _summarise_again(self, plot: Plot) -> None:
        for artifact in self._some(plot.artifacts, 1):
            await self._post(plot, artifact)

    async def _post(self, plot: Plot, artifact: str) -> None:
        """An artifact keeps its recipe and parents for life, so the judge can tell what must come back."""
        recipe, names = self._outlines[artifact]
        parents: list[Json] = []
        words: list[str] = []
        for name in names:
            if name in self._words:
                parents.append({"record": name})
                words.append(self._words[name])
            elif parent := await self._nodes.ask(requests.get_artifact(plot.tenant.name, name)):
                parents.append({"artifact": name, "version": parent["version"]})
                words += canaries.record_words(parent["text"])
            else:
                return
        if not parents:
            return
        body: Json = {"id": artifact, "kind": "summary", "parents": parents} | ({"recipe": recipe} if recipe else {})
        body["meta"] = {"quote": words[:_QUOTED]}
        is_new = artifact not in self._revisions
        text = " ".join(dict.fromkeys([self._next_word(artifact), *words]))
        if not (recipe and is_new and self._rng.random() < 0.3):
            body |= {"text": text, "vector": canaries.vector(plot.tenant.name, artifact)}
        request = requests.put_artifact(plot.tenant.name, body)
        if is_new:
            for name in names:
                self._below[name].append(artifact)
        if self._rng.random() < 0.15:
            self._held.append((set(map(canaries.item_of, words)), request))
        elif any(result["status"] == "stored" for result in await self._write(request)) and is_new:
            plot.artifacts.append(artifact)
            self._reader.watch_live(self._probes(plot, artifact))

    async def _work(self, plot: Plot) -> None:
        prompt = []
        for result in await worker.lease(self._nodes, plot.tenant):
            if self._rng.random() < 0.15:
                self._held.append((set(map(canaries.item_of, result.about.split())), result))
            else:
                prompt.append(result)
        await asyncio.gather(*map(self._write, prompt))

    async def _erase_person(self, plot: Plot) -> None:
        people = self._some(plot.people, self._rng.choice([1, 1, 1, 3]))
        racing = [self._put(plot, {self._name(canaries.RECORD): [person]}) for person in people[:1]]
        await asyncio.gather(self._erase(plot, people, people), *racing)

    async def _erase_record(self, plot: Plot) -> None:
        """Prefers a record behind a result that is being held back."""
        behind_held = {record for records, _ in self._held for record in records}
        records = self._some([r for r in plot.records[-200:] if r in behind_held] or plot.records, 1)
        await self._erase(plot, records, records)

    async def _erase(self, plot: Plot, targets: list[str], roots: list[str]) -> bool:
        """Returns whether it was acknowledged.

        Asks every node for what lies below `roots`, just before the erasure to fill caches, and just after.
        """
        if not targets:
            return False
        reached = self._reach(roots)
        probes = [probe for name in reached for probe in self._probes(plot, name)]
        sample = self._rng.sample(probes, min(len(probes), 24))
        await self._reader.fill_caches(sample)
        request = requests.erase(plot.tenant.name, self._spelt(targets))
        erasures = await self._write(request, tries=self._rng.choice([1, 20, 20]))
        if not erasures:
            return False
        self._reader.ask_everywhere(sample)
        self._reader.watch_erased(probes)
        self._reader.ask_everywhere(
            [find := requests.find(plot.tenant.name, self._spelt(targets[:4] + plot.people[-2:]))]
        )
        self._reader.watch_erased([find])
        self._reader.follow([erasure["id"] for erasure in erasures])
        self._erased.update(roots)
        gone = {*reached, *(raced for root in roots for raced in self._below[root])}
        plot.erased_people += [person for person in plot.people if person in gone]
        plot.erased_records += [record for record in plot.records if record in gone]
        plot.people = [person for person in plot.people if person not in gone]
        plot.records = [record for record in plot.records if record not in gone]
        late = [request for records, request in self._held if records & gone and self._rng.random() < 0.5]
        await asyncio.gather(*map(self._write, late), self._work(plot))
        return True

    def _reach(self, roots: list[str]) -> list[str]:
        reached = list(roots)
        for name in reached:
            reached += [below for below in dict.fromkeys(self._below[name]) if below not in reached]
        return reached

    def _probes(self, plot: Plot, name: str) -> list[Request]:
        """Every way to read an item."""
        tenant = plot.tenant.name
        if name.startswith(canaries.ARTIFACT):
            return [requests.get_artifact(tenant, name), requests.search_vector(tenant, name, kinds=["summary"])]
        spelt = canaries.spelling(name, self._rng)
        probes = [requests.search_words(tenant, name), requests.suggest(tenant, name), requests.lineage(tenant, spelt)]
        if name.startswith(canaries.SUBJECT):
            narrowed = requests.search_vector(tenant, name, filter={"subject": spelt})
            return [*probes, narrowed, requests.near(tenant, name)]
        word = self._words.get(name, name)
        return [
            *probes,
            requests.get_record(tenant, name),
            requests.search_words(tenant, word),
            requests.search_vector(tenant, name),
            requests.search_vector(tenant, name, filter={"meta": {"spam": {"$exists": False}}}),
            requests.search_both(tenant, name, word),
        ]
