"""The calls that simulated clients make. Each notes what it sends in the history, and has its reply judged."""

import asyncio
import itertools
import random
import zlib
from collections import Counter
from collections.abc import Container, Sequence
from typing import Any

import msgspec
from msgspec.structs import replace

from efface.api import schemas as s
from efface.base.config.trust import Trust
from efface.base.errors import Refused, Unavailable
from efface.base.tasks import attempt
from efface.proof import check
from efface.proof.documents import Certificate, ListedCustodian, rfc3339
from efface.server.vectors import unit
from tests.simulation import inspection
from tests.simulation.archive import words_in_snapshots
from tests.simulation.history import NEVER, Erasure, History, Post
from tests.simulation.loop import Violation
from tests.simulation.machine import Machine
from tests.simulation.models import Models
from tests.simulation.order import Call, WriteOrder
from tests.simulation.words import words_in
from tests.simulation.world import CLIENT_S, World

DIM = 8
SCAN_FAILURES = 6
COMMON = "common"  # a word in every text, so that one search finds them all
DOMAIN = "@example.org"
SPELLINGS = ("{}" + DOMAIN, "{}@Example.ORG ", "A Name <{}" + DOMAIN + ">", "\u200b{}\uff20example.org")


def vector_of(text: str) -> list[float]:
    bits = zlib.crc32(text.encode())
    return [1.0 + (bits >> 4 * at & 15) for at in range(DIM)]


class Clients:
    """A call that finds the cluster unavailable raises Unavailable."""

    def __init__(self, world: World) -> None:
        self.world, self.history = world, History()
        self.order = WriteOrder(self.history.tick)
        self.seen: dict[str, str] = {}  # by tenant
        self.counts: Counter[str] = Counter()
        self.damaged: dict[str, None] = {}  # machines that have lost something, and are not yet known to be repaired
        self.addressed: set[str] = set()  # subjects that go by an e-mail address, spelt in another way each time
        self._spellings = itertools.cycle(SPELLINGS)
        self.models = Models(world, random.Random(world.random.getstate()[1][1]))
        self._looked_for: set[str] = set()
        self._cluster_key = Trust(world.signing_key.public_key().public_bytes_raw())

    async def _ask(self, name: str, tenant: str = "", request: Any = None, id: str = "", node: str = "") -> Any:
        began_s = self.world.loop.now_s
        try:
            reply = await self.world.ask(name, tenant, request, id, node)
        except Refused as refusal:
            if refusal.status not in (404, 409):
                raise Violation(f"refusal: {name} got {refusal.status} {refusal.code}") from refusal
            reply = None
        except Unavailable as failure:
            self.counts["unavailable"] += 1
            self.world.note(f"{name} {tenant} {id} {request or ''} from {began_s:.4f} -> {failure}")
            raise
        self.counts[name] += 1
        shown = "a certificate" if isinstance(reply, dict) else reply
        self.world.note(f"{name} {node} {tenant} {id} {request or ''} from {began_s:.4f} -> {shown}")
        return reply

    async def read(self, name: str, tenant: str = "", request: Any = None, id: str = "", node: str = "") -> Any:
        began = self.history.tick()
        reply = await self._ask(name, tenant, request, id, node)
        self.history.saw(words_in(msgspec.json.encode(reply)), began, name)
        return reply

    async def _write(self, name: str, tenant: str, request: Any, call: Call, node: str, held_s: float | None) -> Any:
        """With `held_s` it gives `seen`, and a proxy passes a second copy of it on after that time, unless it is 0."""
        world, began_s = self.world, self.world.loop.now_s
        if held_s is not None:
            request.seen = self.seen.get(tenant, "")
        if held_s:
            world.later(held_s, lambda: world.spawn(attempt(self._ask(name, tenant, request))))
        try:
            reply = await self._ask(name, tenant, request, node=node)
        finally:
            call.is_bounded = held_s is not None or world.loop.now_s < began_s + CLIENT_S - 1
        self.seen[tenant] = reply.seen
        return reply

    async def put_tenant(self, tenant: str, shards: int) -> None:
        await self._ask("put_tenant", tenant, s.TenantSettings(shards, DIM))

    # Records

    def spelt(self, subject: str) -> str:
        return next(self._spellings).format(subject) if subject in self.addressed else subject

    def draft(self, name: str, subjects: Sequence[str], embedded: bool = True, **fields: Any) -> s.Record:
        history = self.history
        word = history.word("c", history.tenants[name], [name, *subjects])
        chunks = [s.Chunk(f"{word} {COMMON}", vector_of(word) if embedded else None), s.Chunk(word, vector_of(name))]
        return s.Record(name, list(subjects), chunks, [word], **{"meta": {"word": word}} | fields)

    async def write(
        self, records: Sequence[s.Record], node: str = "", held_s: float | None = None
    ) -> list[s.WriteResult]:
        history, began = self.history, self.history.tick()
        tenant = history.tenants[records[0].id]
        for record in records:
            history.records[record.id].perhaps_subjects |= dict.fromkeys(record.subjects)
        disks, machines = self.world.etcd.state.min_disks, list(self.world.machines.values())
        removals = [machine.disk.slices_destroyed for machine in machines]
        sent = [replace(record, subjects=list(map(self.spelt, record.subjects))) for record in records]
        with self.order.calling([(record.id, record.chunks[0].text) for record in records]) as call:
            reply = await self._write("write_records", tenant, s.WriteRecords(sent), call, node, held_s)
        # While the reply travels, a replica that two others make needless may be emptied on purpose.
        emptied = sum(
            machine.disk.slices_destroyed != before for machine, before in zip(machines, removals, strict=True)
        )
        disks = min(disks, self.world.etcd.state.min_disks)  # the cluster may have shrunk meanwhile
        disks = max(disks - emptied, min(disks, 2))
        for record, result in zip(records, reply.results, strict=True):
            history.wrote(record, result, began)
            if result.erasure:
                self.counts["merged"] += 1
                erasure = history.erasures.setdefault(record.id, Erasure(tenant, s.Target(record=record.id)))
                erasure.id, erasure.blocked = result.erasure, min(erasure.blocked, history.tick())
            if result.status == "stored":
                self.counts["stored"] += 1
                self.order.stored(call, record.id, record.chunks[0].text)
                inspection.check_durable(self.world, tenant, record.id, result.version, disks - len(self.damaged))
        return reply.results

    async def get_record(self, name: str, node: str = "") -> s.StoredRecord | None:
        began = self.history.tick()
        found = await self.read("get_record", self.history.tenants[name], id=name, node=node)
        self._saw_record(name, found, began)
        return found

    async def scan(self, tenant: str, limit: int, pause_s: float = 0, node: str = "") -> None:
        """A page that fails is asked for again, so a scan lasts across faults. It is judged like a get of each."""
        began, request, found, failures = self.history.tick(), s.Scan(limit=limit), {}, 0
        while True:
            try:
                page = await self.read("scan", tenant, request, node=node)
            except Unavailable:
                if (failures := failures + 1) == SCAN_FAILURES:
                    raise
                await asyncio.sleep(0.5)
                continue
            for record in page.records:
                if found.setdefault(record.id, record) is not record:
                    raise Violation(f"scan: {record.id} came twice")
                if record.id in self.history.records:  # a script may write others
                    self._saw_record(record.id, record, began)
            if page.next is None:
                break
            request.cursor = page.next
            await asyncio.sleep(pause_s)
        self.counts["scanned"] += 1
        for name, record in self.history.records.items():
            if record.tenant == tenant and name not in found:
                self._saw_record(name, None, began)

    def _saw_record(self, name: str, found: s.StoredRecord | None, began: int) -> None:
        if found:
            found.subjects = [subject.removesuffix(DOMAIN) for subject in found.subjects]
        self.history.saw_record(name, found, began)
        if found:
            self.order.saw(name, found.chunks[0].text, began)

    async def search(self, tenant: str, node: str = "", by_vector: bool = False, may_page: bool = False) -> s.Hits:
        """The same few queries come again and again, so that caches answer some."""
        request = s.Search(vector_of(COMMON), k=500) if by_vector else s.Search(text=COMMON, k=500)
        turn = int(asyncio.get_running_loop().time())  # a form lasts a second, or hardly any would be repeated
        if may_page and not turn % 3:  # a filter that everything passes
            request.filter, request.match = s.Filter(meta={"word": {"$ne": ""}}), "any" if by_vector else "all"
        if may_page and not turn % 4:
            request.collapse, request.with_meta, request.offset = True, True, turn % 8 // 4
        hits = await self.read("search", tenant, request, node=node)
        self.counts["cached"] += hits.cached
        return hits

    async def search_anew(self, tenant: str, node: str = "") -> None:
        """For a vector of length 1 that no cache knows, so that it is prepared once its process has met the like."""

        def prepared() -> int:
            envs = (env for machine in self.world.machines.values() for env in machine.envs.values())
            return sum(env.metrics["efface_prepared_searches_total"] for env in envs)

        before, vector = prepared(), unit(vector_of(str(self.history.tick())))
        await self.read("search", tenant, s.Search(vector, k=100), node=node)
        self.counts["prepared"] += prepared() > before

    # Artifacts and jobs

    async def get_artifact(self, name: str, node: str = "") -> s.StoredArtifact | None:
        began = self.history.tick()
        if found := await self.read("get_artifact", self.history.tenants[name], id=name, node=node):
            self.order.saw(name, found.text, began)
        return found

    async def post(
        self,
        name: str,
        records: Sequence[str],
        artifacts: Sequence[s.StoredArtifact] = (),
        recipe: str | None = None,
        with_content: bool = True,
        held_s: float | None = None,
    ) -> str:
        history, tenant = self.history, self.history.tenants[name]
        parents = [s.Parent(record=record) for record in records]
        parents += [s.Parent(artifact=parent.id, version=parent.version) for parent in artifacts]
        sources = history.origins_of([*records, *(word for parent in artifacts for word in words_in(parent.text))])
        word = history.word("d", tenant, sources)
        text = f"{word} {COMMON}" if with_content else None
        artifact = s.Artifact(name, "summary", parents, recipe, text, text and vector_of(text), meta={"word": word})
        # A rebuild keeps a parent's meta, and with it ancestors that its new text does not show.
        metas = msgspec.json.encode([parent.meta for parent in artifacts])
        post = Post(artifact, sources | history.origins_of(words_in(metas)))
        posts, began = history.posts.setdefault(name, []), history.tick()
        posts.append(post)
        history.attempts[name].append(post)
        with self.order.calling([(name, text or "")]) as call:
            reply = await self._write("write_artifacts", tenant, s.WriteArtifacts([post.artifact]), call, "", held_s)
        [result] = reply.results
        if result.status == "stored":
            if text:  # asking for a build may leave the content that is there
                self.order.stored(call, name, text)
            if history.blocked(word) < began:
                raise Violation(f"door: {name} was stored with an erased parent")
            post.acknowledged = history.tick()
            posts[:] = [other for other in posts if other.acknowledged > began]
        return result.status

    async def lease(self, recipes: list[str], lease_s: float) -> list[s.Job]:
        return (await self.read("lease_jobs", request=s.Lease(recipes, 4, lease_s))).jobs

    async def complete(self, job: s.Job) -> str:
        history, began = self.history, self.history.tick()
        word = history.word("d", job.tenant, history.origins_of(words_in(" ".join(i.text for i in job.inputs))))
        if job.recipe == "embed":
            outputs = [s.JobOutput(vector=vector_of(given.text)) for given in job.inputs]
        else:
            outputs = [s.JobOutput(f"{word} {COMMON}", vector_of(word))]
        [outcome] = (
            await self._ask("complete_jobs", request=s.CompleteJobs([s.JobResult(job.token, outputs)]))
        ).results
        if outcome.status == "stored" and history.blocked(word) < began:
            raise Violation(f"door: a result was stored after the erasure of one of {sorted(history.origins[word])}")
        return outcome.status

    # Erasures

    async def erase(self, name: str, node: str = "") -> Erasure:
        """Of a subject, a record or a tenant."""
        history = self.history
        tenant = history.tenants.get(name, name)
        kind = "everything" if name == tenant else "record" if name in history.records else "subject"
        target = s.Target(**{kind: name == tenant or name})
        erasure, began = history.erasures.setdefault(name, Erasure(tenant, target)), history.tick()
        sent = s.Target(subject=self.spelt(name)) if kind == "subject" else target
        [accepted] = (await self._ask("erase", tenant, s.Erase([sent]), node=node)).erasures
        erasure.id = accepted.id
        await self._saw_state(erasure, accepted.state, began)
        return erasure

    async def follow(self, erasure: Erasure, node: str = "") -> s.Erasure:
        began = self.history.tick()
        found = await self._ask("get_erasure", id=erasure.id, node=node)
        if found is None:
            raise Violation(f"status: the erasure of {erasure.target.name or erasure.tenant} is unknown again")
        await self._saw_state(erasure, found.state, began)
        if found.state == "complete":
            self._check_count(erasure, found)
            await self._check_certificate(erasure, node)
        elif not found.waiting_on:
            raise Violation(f"status: an erasure is {found.state}, and waits on nothing")
        return found

    async def find(self, name: str, node: str = "") -> None:
        """As for `erase`. The answer is its own erasure or its tenant's, once either is acknowledged."""
        history, tenant, began = self.history, self.history.tenants.get(name, name), self.history.tick()
        named = {"record": name} if name in history.records else {"subject": self.spelt(name)}
        target = s.Target(everything=True) if name == tenant else s.Target(**named)
        [found] = (await self._ask("find_erasures", tenant, s.Find([target]), node=node)).erasures
        if found is None:
            if any(history.erasures[each].blocked < began for each in (name, tenant) if each in history.erasures):
                raise Violation(f"status: {name} is blocked, and no erasure is found for it")
            return
        erasure = history.erasures.get(tenant if found.target == "everything" else name)
        if erasure is None:
            # A merge whose reply was lost may have erased the record unknown to the history.
            if not (target.record and found.target == "record" and history.perhaps_erased([name])):
                raise Violation(f"status: an erasure is found for {name}, which nobody asked for")
        elif erasure.id not in ("", found.id):
            raise Violation(f"status: the erasure that is found for {name} is another's")
        elif erasure.id:
            await self._saw_state(erasure, found.state, began)

    async def near(self, subject: str, node: str = "") -> None:
        """An id that looks like the subject's names it while it has a record, and never once it is blocked."""
        history, began = self.history, self.history.tick()
        is_address = subject in self.addressed
        stored, other = (subject + DOMAIN, f"{subject}+tag{DOMAIN}") if is_address else (subject, subject.upper())
        request = s.Preview([s.Target(subject=other)])
        [found] = (await self.read("near", history.tenants[subject], request, node=node)).near
        has_record = any(
            record.acknowledged
            and history.restored_at < record.subjects.get(subject, NEVER) < began
            and not history.perhaps_erased(history.origins[name])
            for name, record in history.records.items()
        )
        if found != [stored] and (found or has_record):
            raise Violation(f"near: {other} is near {found}, and not just {stored}")

    def _check_count(self, erasure: Erasure, found: s.Erasure) -> None:
        """Only for a subject that the history knows all about: scripts write other records past it."""
        if (who := erasure.target.subject) in self.addressed:
            most = sum(who in record.perhaps_subjects for record in self.history.records.values())
            if found.records is None or found.records > most:
                raise Violation(f"count: {who} had at most {most} records, and the erasure says {found.records}")
            least = sum(
                bool(record.acknowledged) and [*record.perhaps_subjects] == [who]
                for name, record in self.history.records.items()
                if self.history.erasures.keys().isdisjoint([name, record.tenant])
            )
            if found.records < least and not found.at_least:
                raise Violation(f"count: {who} had at least {least} records, and the erasure says {found.records}")

    async def wait_complete(self, erasure: Erasure, node: str = "") -> None:
        while (await self.follow(erasure, node)).state != "complete":
            await asyncio.sleep(0.2)

    async def _saw_state(self, erasure: Erasure, state: str, began: int) -> None:
        known = erasure.completed
        self.history.saw_state(erasure, state, began)
        if erasure.completed != known:
            self.counts["completed"] += 1
            if found := await self.remains(self.damaged, self._looked_for):
                raise Violation(f"remains: {found}, after its erasure is complete")

    async def remains(self, excused: Container[str] = (), skipped: Container[str] = ()) -> str | None:
        """Anything of a complete erasure on a machine that is not revoked. An old disk is excused until repaired."""
        history, state = self.history, self.world.etcd.state
        erased = [word for word in history.origins if word not in skipped and history.completed(word) != NEVER]
        self._looked_for.update(erased)
        if kept := sorted((await words_in_snapshots(self.world, unshown=True)).intersection(erased)):
            return f"{kept[0]} is in a snapshot"
        sound = [machine for name, machine in self.world.machines.items() if name not in excused]
        for machine in sound:
            node, keyless = state.nodes.get(machine.name), inspection.revoked_folders(self.world, machine.name)
            if (found := inspection.remains(machine, erased, keyless)) and not (node and node.revoked_at):
                return found
        return None

    def _check_disks_taken_out(self, erasure: Erasure, certificate: Certificate) -> None:
        """A node that has signed since its disk was swapped has spoken for the earlier one too."""
        history, world = self.history, self.world
        words = [word for word in history.origins if erasure.target.name in history.origins[word]]
        for custodian in certificate.custodians:
            if (machine := world.machines.get(custodian.name)) and custodian.receipts:
                disks = [disk for at, disk in machine.taken_out if at < min(r.position for r in custodian.receipts)]
                if found := inspection.remains_on(disks, machine, words, self._sound_machines()):
                    raise Violation(f"taken out: {found}, after its erasure is complete")

    async def _check_certificate(self, erasure: Erasure, node: str) -> None:
        document = await self._ask("certificate", id=erasure.id, node=node)
        if document is None:
            raise Violation("status: a complete erasure has no certificate")
        certificate = check.parse(msgspec.json.encode(document), Certificate)
        claim = certificate.completed_at, certificate.log.index, certificate.removed, certificate.custodians
        if erasure.proved not in (None, claim):
            raise Violation("certificate: two nodes tell different stories")
        if erasure.proved is None:
            try:
                check.check(certificate, self._cluster_key)
                check.check_target(
                    certificate,
                    self.world.digests,
                    erasure.tenant,
                    erasure.target.kind,
                    self.spelt(erasure.target.name),
                )
            except check.Invalid as invalid:
                raise Violation(f"certificate: {invalid}") from invalid
            for custodian in certificate.custodians:
                if custodian.outcome == "revoked" and custodian.name in self.world.machines:
                    self._check_revoked(custodian)
            self._check_disks_taken_out(erasure, certificate)
        erasure.proved = claim

    def _check_revoked(self, listed: ListedCustodian) -> None:
        """The node may have been revoked before or since, under other keys."""
        self.counts["revoked"] += 1
        revocations = self.world.etcd.revocations_of(listed.name)
        if not (secrets := [secret for at_ms, secret in revocations if rfc3339(at_ms) == listed.revoked_at]):
            raise Violation(f"certificate: the log has no revocation of {listed.name} at {listed.revoked_at}")
        for secret in secrets:
            inspection.check_unopenable(self.world.machines[listed.name], secret, self._sound_machines(), listed.shards)

    def _sound_machines(self) -> list[Machine]:
        """Also those that stay away, unless on an old image of their disk: no sweep can reach such a copy."""
        return [
            m for m in self.world.machines.values() if m.name not in self.damaged or (m.holds and m.disk_is_current)
        ]
